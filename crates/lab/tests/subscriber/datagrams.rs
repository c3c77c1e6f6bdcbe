//! Updates by datagram keep every promise, whatever the network does to them.

use crate::network::{Conduct, Network, TABLE, TRADES, VWAP, ms};

/// One subscriber for each of a few small queries, all taking datagrams from relay 0.
fn by_datagram() -> Network {
    let mut network = Network::new(2);
    (network.options.datagrams, network.exchange.busy) = (true, 3);
    [&[VWAP][..], &[TRADES], &[TABLE], &[VWAP, TABLE]].iter().for_each(|queries| _ = network.join(queries));
    network.run(1500);
    network
}

fn assert_undisturbed(network: &Network, longest_wait: u64) {
    network.assert_well();
    for user in &network.users {
        assert_eq!((user.rejections(), user.switches()), (vec![], vec![]));
        assert!(user.longest_wait(0) < ms(longest_wait), "{:?}", user.longest_wait(0));
    }
}

#[test]
fn without_loss_nothing_is_asked_for_twice() {
    let mut network = by_datagram();
    network.run(45_000);
    assert_undisturbed(&network, 50);
    assert!(network.relays[0].counts.datagrams > 1000);
    assert_eq!(network.relays[0].counts.resends, 0);
}

#[test]
fn lost_repeated_late_and_damaged_datagrams_cost_under_a_quarter_second() {
    for conduct in [
        Conduct { loss: 0.2, ..Conduct::default() },
        Conduct { loss: 1.0, ..Conduct::default() },
        Conduct { repeats: 0.5, jitter: ms(400), ..Conduct::default() },
        Conduct { damage: 0.5, ..Conduct::default() },
    ] {
        let mut network = by_datagram();
        *network.conduct(0) = conduct;
        network.run(30_000);
        assert_undisturbed(&network, 250);
        assert!(network.relays[0].counts.resends > 50);
    }
}

#[test]
fn where_no_datagram_gets_through_all_stays_on_the_connection() {
    let mut network = Network::new(1);
    (network.options.datagrams, network.conduct(0).loss) = (true, 1.0);
    network.join(&[VWAP]);
    network.run(60_000);
    assert_undisturbed(&network, 50);
    assert!((3..10).contains(&network.relays[0].counts.datagrams), "knocks back off");
}

#[test]
fn a_strangers_datagrams_change_nothing() {
    let mut network = by_datagram();
    for length in 0..200 {
        let now = network.users[0].clock(network.now());
        network.users[0].subscriber.handle_datagram(&vec![length as u8; length], now);
        network.run(10);
    }
    assert_undisturbed(&network, 50);
    assert_eq!(network.relays[0].counts.resends, 0);
}
