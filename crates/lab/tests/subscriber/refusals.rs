//! Relays that decline, drain or leave the list.

use tickproof_core::wire::Refusal;
use tickproof_core::{Rejection, RelayList, RootKey};
use tickproof_failover::QueryId;

use crate::network::{Network, QUERIES, TRADES, VWAP, address, ms};

#[test]
fn one_relays_word_only_sends_a_subscriber_to_the_next() {
    for refusal in [Refusal::Busy, Refusal::HistoryGone, Refusal::OverLimit, Refusal::Invalid] {
        for refused in ["", "COPPER"] {
            let mut network = Network::new(3);
            (0..2).for_each(|relay| network.conduct(relay).refuses = Some((refused, refusal)));
            network.join(&[VWAP, TRADES]);
            network.run(1500);
            network.assert_well();
            assert_eq!((network.users[0].relay(), network.users[0].endings()), (Some(2), vec![]));
        }
    }
}

#[test]
fn a_query_that_every_relay_refuses_for_good_ends_and_the_others_go_on() {
    for (refusal, words) in [(Refusal::HistoryGone, "history"), (Refusal::OverLimit, "over the limit")] {
        let mut network = Network::new(4);
        (0..4).for_each(|relay| network.conduct(relay).refuses = Some(("COPPER", refusal)));
        network.join(&[VWAP, TRADES]);
        network.join(&[TRADES]);
        network.run(5000);
        network.assert_safe();
        network.assert_current(0, 0);
        for (user, id) in [(&network.users[0], 1), (&network.users[1], 0)] {
            assert!(
                matches!(&user.endings()[..], [(ended, reason)] if *ended == id && reason.contains(words))
            );
        }
        assert!(network.users[1].subscriber.is_idle());
        assert_eq!(network.users[1].refusals(), [0, 1, 2, 3]);
    }
}

#[test]
fn a_query_does_not_end_while_a_relay_that_may_serve_it_is_down_or_busy() {
    let mut network = Network::new(3);
    network.conduct(0).refuses = Some(("", Refusal::HistoryGone));
    network.conduct(1).refuses = Some(("", Refusal::Busy));
    network.kill(2);
    network.join(&[VWAP]);
    network.run(60_000);
    assert_eq!(network.users[0].endings(), []);
    assert!(network.relays[1].counts.connections < 20);
    network.restart(2);
    network.run(3000);
    network.assert_well();
}

#[test]
fn a_query_that_the_only_relay_is_too_busy_for_is_asked_for_again() {
    let mut network = Network::new(1);
    network.conduct(0).refuses = Some(("COPPER", Refusal::Busy));
    network.join(&[VWAP, TRADES]);
    network.run(1000);
    network.assert_current(0, 0);
    network.conduct(0).refuses = None;
    network.run(2000);
    network.assert_well();
}

#[test]
fn queries_that_no_one_relay_serves_together_all_make_progress() {
    let mut network = Network::new(2);
    network.conduct(0).refuses = Some(("COPPER", Refusal::OverLimit));
    network.conduct(1).refuses = Some(("GOLD", Refusal::OverLimit));
    network.join(&[VWAP, TRADES]);
    network.run(30_000);
    network.assert_safe();
    let user = &network.users[0];
    assert!((0..2).all(|id| user.results(id).len() > 200));
    assert!(user.switches().len() < 60, "{} switches", user.switches().len());
    network.unsubscribe(0, QueryId(1));
    network.run(3000);
    network.assert_current(0, 0);
}

#[test]
fn a_draining_relay_is_left_with_no_result_late() {
    let mut network = Network::new(2);
    (0..40).for_each(|user| _ = network.join(&QUERIES[user % 4..]));
    network.run(1500);
    network.conduct(0).draining = true;
    network.run(1000);
    assert!((1..40).contains(&network.relays[0].connections()));
    network.run(2500);
    network.assert_well();
    assert_eq!(network.relays[0].connections(), 0);
    assert!(network.users.iter().all(|user| user.longest_wait(0) < ms(60)));
}

#[test]
fn subscribers_follow_the_operators_list_and_nobody_elses() {
    let mut network = Network::new(3);
    let (feed, list) = (network.exchange.feed, |relay| vec![address(relay)]);
    network.options.relays = [address(0).into()].into();
    network.join(&[VWAP]);
    network.options.follow_list = false;
    network.join(&[VWAP]);
    network.run(1000);

    network.conduct(0).list = Some(RelayList::sign(&feed, &network.exchange.root, 2, list(1)));
    network.conduct(1).list = Some(RelayList::sign(&feed, &network.exchange.root, 1, list(2)));
    network.run(3000);
    network.assert_well();
    assert_eq!([network.users[0].relay(), network.users[1].relay()], [Some(1), Some(0)]);

    network.conduct(1).list = Some(RelayList::sign(&feed, &RootKey::new(&[8; 32]), 3, list(2)));
    network.run(1000);
    assert_eq!(network.users[0].rejections()[0], (1, Rejection::BadSignature));
    assert_eq!(network.relays[2].counts.connections, 0);
}

#[test]
fn a_relay_that_serves_on_time_but_repeats_genuine_heads_without_end_is_left() {
    let mut network = Network::new(2);
    network.run(3000);
    let user = network.join(&[VWAP]);
    network.conduct(0).spare_heads = 10;
    network.run(20_000);
    assert_eq!(network.users[user].switches(), []);
    network.conduct(0).spare_heads = 200;
    network.run(3000);
    network.assert_well();
    assert_eq!((network.users[user].switches(), network.users[user].rejections()), (vec![(0, 1)], vec![]));
}

#[test]
fn an_old_signed_list_does_not_hide_the_relays_of_a_newer_feed_file() {
    for list_serial in [Some(9), None] {
        let mut network = Network::new(4);
        let old = tickproof_core::RelayList::sign(
            &network.exchange.feed,
            &network.exchange.root,
            1,
            vec![address(0)],
        );
        (network.options.list_serial, network.conduct(0).list) = (list_serial, Some(old));
        network.join(&[VWAP]);
        network.run(2000);
        network.conduct(0).frozen = true;
        network.run(3000);
        assert_eq!(network.users[0].switches(), [(0, 1)]);
    }
}
