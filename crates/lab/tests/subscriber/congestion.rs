//! Subscribers add few packets to a network that is full, and a relay's word on that keeps nobody for long.

use tickproof_core::wire::Refusal;

use crate::network::{Network, VWAP, ms};

fn one_subscriber(relays: usize) -> Network {
    let mut network = Network::new(relays);
    (network.options.datagrams, network.exchange.busy) = (true, 3);
    network.join(&[VWAP]);
    network.run(1500);
    network
}

fn connections(network: &Network) -> usize {
    network.relays.iter().map(|relay| relay.counts.connections).sum()
}

#[test]
fn where_every_link_is_full_a_minute_costs_a_few_tries_and_room_is_found_later() {
    let mut network = Network::new(20);
    (0..20).for_each(|relay| network.conduct(relay).refuses = Some(("", Refusal::Congested)));
    network.join(&[VWAP]);
    network.run(60_000);
    assert!((4..=6).contains(&connections(&network)), "{}", connections(&network));
    (0..20).for_each(|relay| network.conduct(relay).refuses = None);
    network.run(45_000);
    network.assert_well();
}

#[test]
fn a_displaced_subscriber_passes_one_full_link_without_a_pause() {
    let mut network = one_subscriber(3);
    network.conduct(1).refuses = Some(("", Refusal::Congested));
    network.kill(0);
    network.run(1000);
    network.assert_well();
    assert!(network.users[0].longest_wait(0) < ms(150));
}

#[test]
fn a_subscriber_with_results_to_lose_finds_room_within_eight_seconds() {
    let mut network = one_subscriber(20);
    (1..20).for_each(|relay| network.conduct(relay).refuses = Some(("", Refusal::Congested)));
    network.kill(0);
    network.run(60_000);
    assert!(connections(&network) < 20, "{}", connections(&network));
    (1..20).for_each(|relay| network.conduct(relay).refuses = None);
    network.run(8500);
    network.assert_well();
}

#[test]
fn announced_lateness_is_neither_repaired_nor_probed() {
    let mut network = one_subscriber(3);
    network.conduct(0).announces_ms = Some(400);
    network.run(500);
    network.conduct(0).latency = ms(500);
    network.run(20_000);
    network.assert_safe();
    assert_eq!((network.relays[0].counts.resends, connections(&network)), (0, 1));
}

#[test]
fn datagrams_that_keep_beating_their_repairs_are_waited_for() {
    let mut network = one_subscriber(1);
    network.conduct(0).latency = ms(220);
    network.run(30_000);
    network.assert_safe();
    let counts = &network.relays[0].counts;
    assert!(counts.resends < 10 && counts.datagrams > 280, "{} resends", counts.resends);
}

#[test]
fn a_relay_that_announces_any_lateness_is_left_before_results_are_stale() {
    let mut network = one_subscriber(2);
    network.conduct(0).announces_ms = Some(u32::MAX);
    network.run(500);
    network.conduct(0).frozen = true;
    network.run(3000);
    network.assert_well();
    assert_eq!(network.users[0].relay(), Some(1));
    assert!(network.users[0].longest_wait(0) < ms(2000));
}

/// Its pauses are just long enough to start probes, which it then overtakes.
#[test]
fn a_relay_that_feigns_a_full_link_cannot_keep_stale_subscribers_from_one_with_room() {
    let mut network = Network::new(2);
    network.conduct(0).announces_ms = Some(150);
    network.conduct(1).latency = ms(60);
    (0..50).for_each(|_| _ = network.join(&[VWAP]));
    network.run(2000);
    for calm in [3000, 12_000, 500] {
        network.conduct(0).frozen = true;
        network.run(1100);
        network.conduct(0).frozen = false;
        network.run(calm);
    }
    network.conduct(0).frozen = true;
    network.run(45_000);
    network.assert_well();
    let wait = network.users.iter().map(|user| user.longest_wait(0)).max().unwrap();
    assert!(wait < ms(2500), "{wait:?}");
}
