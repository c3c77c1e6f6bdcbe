//! How soon crowds of subscribers move, where to, and when they do not. All times are simulated.

use std::time::Duration;
use tickproof_core::wire::Refusal;
use tickproof_lab::liar::Mode;

use rayon::prelude::*;
use tickproof_failover::Choice;

use crate::network::{Conduct, Network, TABLE, User, VWAP, end_of, ms};

const EVERY_SECOND: &str = "SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 2s EVERY 1s";

/// Subscribers spread over the relays and over a second. One in five is due every epoch.
fn crowd(seed: u64, relays: usize, users: usize) -> Network {
    let mut network = Network::seeded(seed, relays);
    network.options.choice = Choice::Spread;
    network.run(3000);
    for _ in 0..10 {
        (0..users / 10).for_each(|user| _ = network.join(&[if user % 5 == 0 { VWAP } else { EVERY_SECOND }]));
        network.run(100);
    }
    network.run(1500);
    network
}

/// Sets the costs at which this many relays would be busy for this `percent` of the time with the whole crowd. A
/// relay is one queue with no priorities, and a connection costs as much as four writes.
fn load_survivors(network: &mut Network, survivors: u32, percent: u32) {
    let writes_a_second = network.users.len() as u32 * 28 / 10;
    for relay in &mut network.relays {
        relay.conduct.write_cost = ms(10) * percent * survivors / writes_a_second;
        relay.conduct.accept_cost = 4 * relay.conduct.write_cost;
    }
}

fn connections(network: &Network) -> usize {
    network.relays.iter().map(|relay| relay.counts.connections).sum()
}

/// The sorted longest waits of the subscribers that moved, or of those that stayed.
fn waits(network: &Network, moved: bool) -> Vec<Duration> {
    let users = network.users.iter().filter(|user| user.switches().is_empty() != moved);
    let mut waits: Vec<_> = users.map(|user| user.longest_wait(0)).collect();
    waits.sort();
    waits
}

#[test]
fn subscribers_spread_evenly_also_when_neighbouring_relays_die() {
    let mut network = crowd(0, 6, 600);
    assert!(network.relays.iter().all(|relay| (70..130).contains(&relay.connections())));
    (0..3).for_each(|relay| network.kill(relay));
    network.run(2000);
    network.assert_well();
    assert!(network.relays[3..].iter().all(|relay| (165..235).contains(&relay.connections())));
    assert!(waits(&network, true).pop().unwrap() < ms(100));
}

#[test]
fn a_dead_sites_subscribers_land_on_survivors_near_capacity_with_no_cascade() {
    let mut network = crowd(0, 4, 800);
    load_survivors(&mut network, 2, 75);
    network.kill(0);
    network.kill(1);
    network.run(5000);
    network.assert_well();
    assert!(network.users.iter().all(|user| user.stales(0).is_empty()));
    assert!(connections(&network) < 800 + 600, "{} connections", connections(&network));
}

#[test]
fn probes_die_down_while_every_relay_is_late() {
    let mut network = crowd(0, 4, 100);
    (0..4).for_each(|relay| network.conduct(relay).latency = ms(750));
    network.run(30_000);
    let before = connections(&network);
    network.run(60_000);
    let probes = connections(&network) - before;
    assert!(probes <= 100 * 4, "{probes} probes in a minute");
    (0..4).for_each(|relay| network.conduct(relay).latency = ms(0));
    network.run(5000);
    network.assert_well();
}

/// It is never on time, and ends each pause before the probes that this started can deliver.
#[test]
fn a_relay_that_overtakes_its_probes_does_not_pass_for_all_being_late() {
    let mut network = Network::new(2);
    network.conduct(1).latency = ms(60);
    (0..50).for_each(|_| _ = network.join(&[VWAP]));
    network.run(2000);
    for step in 1..=7 {
        network.conduct(0).lag = ms(50 * step);
        network.run(300);
    }
    for calm in [3000, 3000, 4000, 8000, 16_000, 500] {
        network.conduct(0).frozen = true;
        network.run(600);
        network.conduct(0).frozen = false;
        network.run(calm);
    }
    network.conduct(0).frozen = true;
    network.run(35_000);
    network.assert_well();
    let wait = waits(&network, true).pop().unwrap();
    assert!(wait < ms(2500), "{wait:?}");
}

/// Relays are tried in order here, so the second comes first again unless its slowness counts against it.
#[test]
fn probes_get_past_a_second_relay_that_is_as_slow_as_the_first() {
    let mut network = Network::new(3);
    (0..20).for_each(|_| _ = network.join(&[VWAP]));
    network.run(2000);
    for step in 1..=8 {
        (0..2).for_each(|relay| network.conduct(relay).latency = ms(100 * step));
        network.run(5000);
    }
    network.run(40_000);
    (0..2).for_each(|relay| network.conduct(relay).frozen = true);
    network.run(60_000);
    network.assert_well();
    let wait = waits(&network, true).pop().unwrap();
    assert!(wait < ms(3000), "{wait:?}");
}

#[test]
fn half_of_the_relays_freeze_and_all_move_within_a_second() {
    let mut network = crowd(0, 6, 300);
    (0..3).for_each(|relay| network.conduct(relay).frozen = true);
    network.run(2500);
    network.assert_well();
    assert!(waits(&network, true).pop().unwrap() < ms(1000));
}

#[test]
fn after_a_sudden_silence_a_probe_takes_one_round_trip_once_connected() {
    let mut network = Network::new(2);
    network.conduct(1).latency = ms(100);
    (0..50).for_each(|_| _ = network.join(&[VWAP]));
    network.run(1500);
    network.conduct(0).frozen = true;
    network.run(2500);
    network.assert_well();
    // Up to 520 ms to notice, 200 to connect and 200 for the answer.
    let wait = waits(&network, true).pop().unwrap();
    assert!(wait < ms(950), "{wait:?}");
}

/// Eight bad relays in a row are the luck of a few subscribers among millions, when one relay in five is bad.
#[test]
fn a_run_of_silent_relays_is_passed_without_long_pauses() {
    let troubles: [fn(&mut Conduct); 2] = [|conduct| conduct.frozen = true, |conduct| conduct.lag = ms(2500)];
    for (trouble, longest) in troubles.into_iter().zip([2500, 3000]) {
        let mut network = Network::new(9);
        (0..20).for_each(|user| _ = network.join(&[if user % 2 == 0 { VWAP } else { EVERY_SECOND }]));
        network.run(1500);
        trouble(network.conduct(0));
        (1..8).for_each(|relay| network.conduct(relay).frozen = true);
        network.run(40_000);
        network.assert_well();
        let wait = waits(&network, true).pop().unwrap();
        assert!(wait < ms(longest), "{wait:?}");
    }
}

#[test]
fn a_joiner_leaves_a_silent_relay_quickly_but_waits_out_an_election() {
    let mut network = Network::new(2);
    network.conduct(0).frozen = true;
    let joined_at = network.now();
    (0..20).for_each(|_| _ = network.join(&[VWAP]));
    network.run(2000);
    let first = network.users.iter().map(|user| user.results(0)[0].at - joined_at).max().unwrap();
    assert!(first < ms(600), "{first:?}");

    let mut network = Network::new(2);
    network.exchange.down = true;
    (0..20).for_each(|_| _ = network.join(&[VWAP]));
    network.run(700);
    network.exchange.down = false;
    network.run(1000);
    network.assert_well();
    assert_eq!(connections(&network), 20);
}

#[test]
fn a_relay_that_loses_its_upstream_is_left_before_anything_is_stale() {
    let mut network = crowd(0, 2, 100);
    network.conduct(0).cut_off_at = Some(network.now());
    network.run(3000);
    network.assert_well();
    assert!(network.users.iter().all(|user| user.relay() == Some(1)));

    assert!(network.users.iter().all(|user| user.stales(0).is_empty()));
}

#[test]
fn an_election_causes_no_probe_and_without_the_relays_notice_next_to_no_move() {
    for hides_stalls in [false, true] {
        let mut network = crowd(0, 4, 200);
        (0..4).for_each(|relay| network.conduct(relay).hides_stalls = hides_stalls);
        network.exchange.down = true;
        network.run(700);
        network.exchange.down = false;
        network.run(1500);
        network.assert_well();
        assert!(network.users.iter().all(|user| user.stales(0).is_empty()));
        assert!(waits(&network, true).len() <= 2);
        assert_eq!(connections(&network) > 200, hides_stalls);
    }
}

#[test]
fn first_results_come_at_once_or_spread_as_far_as_a_relay_may_ask() {
    for (spread, phases) in [(0, 1), (4, 4), (255, 10)] {
        let mut network = Network::new(1);
        network.conduct(0).spread = spread;
        (0..100)
            .for_each(|_| _ = network.join(&[TABLE, VWAP, "SELECT count FROM trades WINDOW 1s EVERY 1m"]));
        let joined_at = network.now();
        network.run(1200);
        for (id, phases) in [(0, phases), (1, 1), (2, phases)] {
            let first = |user: &User| end_of(user.results(id)[0].epoch()) - joined_at;
            let firsts: std::collections::BTreeSet<_> = network.users.iter().map(first).collect();
            assert!(firsts.into_iter().eq((1..=phases).map(|epochs| ms(100 * epochs))));
        }
    }
}

/// Only the load matters to the queues, so 8,000 subscribers stand for any larger crowd.
fn measure(name: &str, load: u32, fault: fn(&mut Network)) -> String {
    let mut network = crowd(1, 6, 8000);
    load_survivors(&mut network, 3, load);
    let before = connections(&network);
    fault(&mut network);
    network.run(5000);
    let summary = |waits: Vec<Duration>| {
        let at =
            |percent| waits.get(waits.len().saturating_sub(1) * percent / 100).map_or(0, Duration::as_millis);
        format!("{:4} (p99 {:4}, max {:4} ms)", waits.len(), at(99), at(100))
    };
    let (moved, stayed) = (summary(waits(&network, true)), summary(waits(&network, false)));
    let stale = network.users.iter().filter(|user| !user.stales(0).is_empty()).count();
    let connections = connections(&network) - before;
    format!(
        "{name:20} load {load}%: moved {moved}, stayed {stayed}, {connections:5} connections, {stale} stale"
    )
}

fn elect(network: &mut Network, hides_stalls: bool) {
    (0..6).for_each(|relay| network.conduct(relay).hides_stalls = hides_stalls);
    network.exchange.down = true;
    network.run(700);
    network.exchange.down = false;
}

#[test]
#[ignore = "a measurement: cargo test -p tickproof-lab --test subscriber measure -- --ignored --nocapture"]
fn measure_mass_failover() {
    type Fault = fn(&mut Network);
    let faults: [(&str, Fault); 4] = [
        ("half killed", |network| (0..3).for_each(|relay| network.kill(relay))),
        ("half frozen", |network| (0..3).for_each(|relay| network.conduct(relay).frozen = true)),
        ("election", |network| elect(network, false)),
        ("election, no notice", |network| elect(network, true)),
    ];
    let runs = faults
        .into_par_iter()
        .flat_map_iter(|(name, fault)| [25, 50, 75].map(|load| measure(name, load, fault)));
    println!("{}", runs.collect::<Vec<_>>().join("\n"));
}

#[test]
fn a_dead_relay_does_not_hide_one_that_once_lied() {
    let mut network = Network::new(3);
    network.conduct(0).lie = Some(Mode::Garbage);
    network.kill(2);
    network.join(&[VWAP]);
    network.run(3000);
    assert_eq!(network.users[0].relay(), Some(1));
    network.conduct(0).lie = None;
    network.conduct(1).frozen = true;
    network.run(45_000);
    network.assert_well();
}

#[test]
fn a_relay_that_refuses_does_not_keep_a_subscriber_on_a_dead_connection_to_a_good_one() {
    let mut network = Network::new(2);
    *network.conduct(1) = Conduct { refuses: Some(("", Refusal::Busy)), lag: ms(1000), ..Conduct::default() };
    network.join(&[VWAP]);
    network.run(2000);
    // What is written meanwhile never arrives, nor does anything behind it.
    network.conduct(0).lie = Some(Mode::Stall);
    network.run(200);
    *network.conduct(0) = network.conduct(1).clone();
    network.run(30_000);
    *network.conduct(0) = Conduct::default();
    // The longest pause between probes, for each relay.
    network.run(65_000);
    network.assert_well();
}
