//! Relays that have only the feed file, and arrange themselves.

use std::time::Duration;

use tickproof_core::codec::Encoded;
use tickproof_feed::Limits;

use crate::rig::{Fault, Market, Network, eventually};

/// Two exchange nodes with two slots each, and three slots on each relay.
fn network(relays: usize) -> Network {
    let limits = [Limits { slots: 2, ..Limits::EXCHANGE }, Limits { slots: 3, ..Limits::RELAY }];
    Network::new(2, relays, limits, Market::SMALL)
}

/// Waits for ten epochs in a row in which every relay is pushed to, and the exchange sends only its slots' worth.
#[track_caller]
fn settles(network: &Network) {
    eventually("the tree has settled", || {
        let pulled = network.exchange.total("pulled_bytes");
        network.relays().for_each(|relay| relay.passes(&network.exchange, 0));
        network.relays().next().unwrap().passes(&network.exchange, 10);
        network.relays().all(|relay| relay.metric("depth") > 0.0)
            && network.exchange.total("pulled_bytes") == pulled
    });
    assert!(network.exchange.total("followers") <= 4.0);
    assert!(network.relays().all(|relay| relay.jumps() == 0 && relay.metric("lies") == 0.0));
}

#[test]
fn relays_form_a_tree_and_mend_it_when_all_its_roots_die() {
    let mut network = network(20);
    (0..20).for_each(|index| network.start(index, None));
    settles(&network);
    assert_eq!(network.exchange.total("followers"), 4.0);
    let roots = network.at_depth(1);
    assert_eq!(roots.len(), 4);
    roots.into_iter().for_each(|index| network.kill(index));
    settles(&network);
}

#[test]
fn liars_that_hold_every_slot_cannot_cut_off_an_honest_relay() {
    let mut network = network(10);
    (0..8).for_each(|index| network.start(index, Some(Fault::None)));
    settles(&network);
    (0..8).for_each(|index| network.proxy(index).set(Fault::Withhold));
    (8..10).for_each(|index| network.start(index, None));
    for index in 8..10 {
        network.relay(index).passes(&network.exchange, 10);
        assert_eq!(network.relay(index).jumps(), 0);
    }
    assert!((0..8).any(|index| network.proxy(index).spoiled() > 0));
    eventually("an honest relay has won a slot", || network.at_depth(1).iter().any(|index| *index >= 8));
}

#[test]
fn a_hiccup_does_not_leave_every_relay_pulling_through_the_exchanges_narrow_line() {
    let mut network = network(16);
    network.exchange.advance(1);
    // Room for five copies at each node: its two slots, and not the eight relays that would be its share.
    let lines = network.front_exchange(Fault::Narrow(
        5 * 10 * network.exchange.view().latest().unwrap().to_bytes().len() as u64,
    ));
    (0..16).for_each(|index| network.start(index, None));
    settles(&network);
    let pulled = network.exchange.total("pulled_bytes");
    lines.iter().for_each(|line| line.clog(Duration::from_millis(500)));
    eventually("relays pull", || network.exchange.total("pulled_bytes") > pulled);
    settles(&network);
}

#[test]
fn every_relay_tells_of_a_stall_when_the_whole_exchange_is_silent() {
    let mut network = network(8);
    let lines = network.front_exchange(Fault::None);
    (0..8).for_each(|index| network.start(index, None));
    settles(&network);
    lines.iter().for_each(|line| line.set(Fault::Freeze));
    eventually("the anchors are long gone, and all are stalled", || {
        network.relays().all(|relay| relay.metric("depth") < 0.0 && relay.seen.lock().stalled)
    });
    lines.iter().for_each(|line| line.set(Fault::None));
    settles(&network);
}

#[test]
fn an_unlisted_relay_finds_a_parent_when_the_exchange_has_no_slot() {
    let mut network = network(5);
    (0..5).for_each(|index| network.start(index, None));
    settles(&network);
    let stranger = crate::rig::Relay::of(&network.exchange, &[]);
    stranger.passes(&network.exchange, 2);
    eventually("it hangs below a listed relay", || stranger.metric("depth") >= 2.0);
}
