//! Every result comes once and in order, whatever becomes of the relays.

use tickproof_core::Epoch;
use tickproof_failover::{QueryId, Start};
use tickproof_lab::liar::Mode;

use crate::network::{BARS, Network, QUERIES, TABLE, TRADES, VWAP, ms};

const LONG_WINDOW: &str = "SELECT * FROM trades WINDOW 20s";

/// Twenty seconds of a busy market, behind relays that send it in ten pieces over about ten seconds.
fn slow_links(relays: usize) -> Network {
    let mut network = Network::seeded(0, relays);
    network.exchange.busy = 400;
    network.run(21_000);
    network.exchange.busy = 2;
    for relay in 0..relays {
        (network.conduct(relay).bytes_per_second, network.conduct(relay).piece_epochs) =
            (Some(25_000), Some(20));
    }
    network
}

#[test]
fn a_relay_may_die_at_any_point_of_a_first_window_a_catch_up_or_a_message() {
    let mut network = Network::new(2);
    network.run(5000);
    (network.conduct(0).bytes_per_second, network.conduct(0).piece_epochs) = (Some(60_000), Some(7));
    for _ in 0..60 {
        let (user, first) = (network.join(&[]), Epoch(network.exchange.views.len() as u64 - 30));
        QUERIES.iter().for_each(|query| _ = network.subscribe(user, query, Start::At(first)));
        network.run(17);
    }
    let served =
        |network: &Network| network.users.iter().map(|user| user.results(0).len()).collect::<Vec<_>>();
    assert!(
        served(&network).contains(&0) && served(&network).iter().any(|count| (1..30).contains(count)),
        "{:?}",
        served(&network)
    );
    network.kill(0);
    network.run(1500);
    network.assert_well();
    assert!(network.users.iter().all(|user| user.switches() == [(0, 1)]));
}

#[test]
fn the_next_relay_may_be_behind_far_ahead_or_not_ready() {
    let mut network = Network::new(3);
    network.join(&QUERIES);
    network.conduct(1).lag = ms(5000);
    network.run(6000);
    network.kill(0);
    network.run(2000);
    network.assert_well();
    assert_eq!(network.users[0].relay(), Some(2));

    (0..3).for_each(|relay| network.kill(relay));
    network.run(60_000);
    network.conduct(0).refuses = Some(("", tickproof_core::wire::Refusal::Busy));
    network.restart(0);
    network.run(5000);
    network.conduct(0).refuses = None;
    network.run(9000);
    network.assert_well();
}

#[test]
fn the_old_relay_may_wake_and_keep_sending() {
    let mut network = Network::new(2);
    network.conduct(1).latency = ms(30);
    for pause in (300..900).step_by(20) {
        network.join(&QUERIES);
        network.run(1500);
        network.conduct(0).frozen = true;
        network.run(pause);
        network.conduct(0).frozen = false;
    }
    network.run(1500);
    network.assert_well();
    assert!(network.relays[1].counts.subscribes > 0);
}

#[test]
fn the_old_relay_may_wake_and_die_while_the_next_is_on_trial() {
    let mut network = Network::new(2);
    network.conduct(1).latency = ms(100);
    (0..20).for_each(|_| _ = network.join(&[VWAP]));
    network.run(1500);
    network.conduct(0).lag = ms(800);
    while network.relays[1].counts.subscribes < 10 {
        network.run(10);
    }
    network.kill(0);
    network.run(2000);
    network.assert_well();
}

#[test]
fn two_failovers_while_the_application_is_not_reading() {
    let mut network = Network::new(3);
    network.join(&QUERIES);
    network.run(1000);
    network.users[0].reading = false;
    for relay in 0..2 {
        network.kill(relay);
        network.run(3000);
    }
    network.users[0].reading = true;
    network.run(1000);
    network.assert_well();
    assert_eq!(network.users[0].switches(), [(0, 1), (1, 2)]);
}

#[test]
fn an_application_that_stops_reading_stops_the_subscriber_and_blames_no_relay() {
    let mut network = Network::new(2);
    network.exchange.busy = 400;
    network.join(&[LONG_WINDOW, VWAP]);
    network.run(1000);
    network.users[0].reading = false;
    network.run(30_000);
    assert!(!network.users[0].subscriber.wants_bytes() && network.users[0].unread() > 100);
    network.users[0].reading = true;
    network.run(1000);
    network.assert_well();
    assert_eq!(network.relays[1].counts.connections, 0);
}

#[test]
fn trades_that_enter_and_expire_during_an_outage_are_all_delivered() {
    let mut network = Network::new(3);
    network.join(&QUERIES);
    network.run(1000);
    (0..3).for_each(|relay| network.kill(relay));
    network.run(40_000);
    assert!((0..4).all(|id| network.users[0].stales(id).len() == 1));
    network.restart(2);
    network.run(2500);
    network.assert_well();
    assert_eq!(network.users[0].switches(), [(0, 2)]);
}

#[test]
fn a_first_window_on_a_slow_link_completes() {
    let mut network = slow_links(2);
    network.join(&[LONG_WINDOW]);
    network.run(20_000);
    network.assert_well();
    assert!((ms(8000)..ms(14_000)).contains(&network.users[0].results(0)[0].wait()));
}

#[test]
fn a_failover_does_not_start_a_slow_first_window_over() {
    for freeze in [false, true] {
        let mut network = slow_links(2);
        network.kill(1);
        network.join(&[LONG_WINDOW]);
        network.run(7000);
        assert!(network.users[0].results(0).is_empty());
        network.restart(1);
        network.kill(0);
        if freeze {
            network.restart(0);
            network.conduct(0).frozen = true;
        }
        network.run(15_000);
        network.assert_well();
        assert!(network.users[0].results(0)[0].wait() < ms(15_000));
    }
}

#[test]
fn every_kind_of_liar_is_left_before_anything_is_stale() {
    for mode in Mode::ALL {
        let mut network = Network::new(2);
        network.conduct(0).lie = Some(mode);
        QUERIES.iter().for_each(|query| _ = network.join(&[query]));
        network.run(8000);
        network.assert_well();
        for user in &network.users {
            assert_eq!(user.switches(), [(0, 1)], "{mode}: {}", user.queries[0]);
            assert!(user.stales(0).is_empty(), "{mode}");
            assert!(
                matches!(mode, Mode::Lag | Mode::Stall | Mode::Skip | Mode::Any)
                    || user.rejections().len() == 1
            );
        }
    }
}

#[test]
fn all_relays_but_one_lie() {
    let mut network = Network::new(Mode::ALL.len() + 1);
    Mode::ALL.into_iter().enumerate().for_each(|(relay, mode)| network.conduct(relay).lie = Some(mode));
    network.join(&QUERIES);
    network.run(30_000);
    network.assert_well();
    assert_eq!(network.users[0].relay(), Some(Mode::ALL.len()));
}

#[test]
fn a_proven_liar_is_shunned_unless_all_are() {
    let mut network = Network::new(2);
    network.conduct(0).lie = Some(Mode::Alter);
    network.join(&[VWAP]);
    network.run(3000);
    network.kill(1);
    network.run(20_000);
    assert_eq!(network.relays[0].counts.connections, 1);

    network.conduct(0).lie = None;
    network.conduct(1).lie = Some(Mode::Alter);
    network.restart(1);
    network.run(6000);
    network.assert_well();
    assert_eq!(network.users[0].relay(), Some(0));
}

#[test]
fn queries_come_and_go_on_one_connection() {
    let mut network = Network::new(2);
    network.join(&[VWAP]);
    for (index, query) in [TRADES, TABLE, BARS].into_iter().cycle().take(30).enumerate() {
        network.run(370);
        let (added_at, id) = (network.now(), network.subscribe(0, query, Start::Now));
        network.run(150);
        assert!(crate::network::end_of(network.users[0].results(id.0)[0].epoch()) + ms(50) >= added_at);
        if index > 0 {
            network.users[0].reading = false;
            network.run(300);
            let (gone, events) = (QueryId(id.0 - 1), network.users[0].events.len());
            network.unsubscribe(0, gone);
            network.users[0].reading = true;
            network.run(300);
            assert!(network.users[0].events[events..].iter().all(|(_, event)| event.query() != Some(gone)));
        }
    }
    network.assert_safe();
    network.assert_current(0, 0);
    assert_eq!((network.relays[0].counts.connections, network.relays[0].counts.nonces), (1, 1));

    [0, 30].into_iter().for_each(|id| network.unsubscribe(0, QueryId(id)));
    network.run(100);
    assert!(network.users[0].subscriber.is_idle() && network.relays[0].connections() == 0);
}
