//! Subscribers that take datagrams ask before they connect, and no answer, true or false, keeps them from a good relay.

use tickproof_core::wire::{Refusal, Verdict};
use tickproof_failover::Choice;

use crate::network::{Conduct, Counts, Network, VWAP, ms};

const EVERY_SECOND: &str = "SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 2s EVERY 1s";
const USERS: usize = 40;

fn crowd(relays: usize, choice: Choice) -> Network {
    let mut network = Network::new(relays);
    (network.options.datagrams, network.options.choice) = (true, choice);
    (0..USERS).for_each(|user| _ = network.join(&[if user % 2 == 0 { VWAP } else { EVERY_SECOND }]));
    network.run(2500);
    network
}

fn sum(network: &Network, count: fn(&Counts) -> usize) -> usize {
    network.relays.iter().map(|relay| count(&relay.counts)).sum()
}

/// New connections and pings, for each subscriber, while `trouble` runs.
fn cost(network: &mut Network, trouble: impl FnOnce(&mut Network)) -> [f64; 2] {
    let counts =
        |network: &Network| [sum(network, |counts| counts.connections), sum(network, |counts| counts.pings)];
    let before = counts(network);
    trouble(network);
    [0, 1].map(|kind| (counts(network)[kind] - before[kind]) as f64 / USERS as f64)
}

fn longest_wait(network: &Network) -> std::time::Duration {
    network.users.iter().map(|user| user.longest_wait(0)).max().unwrap()
}

#[test]
fn an_exchange_outage_costs_a_few_pings_and_no_connection_with_or_without_notice() {
    for hides_stalls in [false, true] {
        let mut network = crowd(6, Choice::Spread);
        (0..6).for_each(|relay| network.conduct(relay).hides_stalls = hides_stalls);
        let [opened, pings] = cost(&mut network, |network| {
            network.exchange.down = true;
            network.run(20_000);
        });
        assert!(opened == 0.0 && (3.0..12.0).contains(&pings), "{opened} connections, {pings} pings");
        network.exchange.down = false;
        network.run(1500);
        network.assert_well();
    }
}

#[test]
fn a_relay_that_freezes_just_after_an_outage_is_left_as_quickly_as_any() {
    let mut network = crowd(3, Choice::InOrder);
    network.exchange.down = true;
    network.run(3000);
    network.exchange.down = false;
    network.run(300);
    network.conduct(0).frozen = true;
    network.run(2500);
    network.assert_well();
}

#[test]
fn where_every_relay_is_overloaded_nobody_connects() {
    let mut network = crowd(6, Choice::Spread);
    let [opened, pings] = cost(&mut network, |network| {
        let overloaded =
            Conduct { lag: ms(1500), answers_pings: Some(Some(Verdict::No)), ..Conduct::default() };
        (0..6).for_each(|relay| *network.conduct(relay) = overloaded.clone());
        network.run(30_000);
    });
    assert!(opened == 0.0 && (3.0..15.0).contains(&pings), "{opened} connections, {pings} pings");
    network.assert_safe();
}

#[test]
fn seven_frozen_or_full_relays_in_a_row_cost_one_connection() {
    let troubles: [fn(&mut Conduct); 2] =
        [|conduct| conduct.frozen = true, |conduct| conduct.refuses = Some(("", Refusal::Busy))];
    for trouble in troubles {
        let mut network = crowd(9, Choice::InOrder);
        let [opened, _] = cost(&mut network, |network| {
            network.conduct(0).frozen = true;
            (1..8).for_each(|relay| trouble(network.conduct(relay)));
            network.run(5000);
        });
        network.assert_well();
        assert!(opened == 1.0 && longest_wait(&network) < ms(2500), "{opened} {:?}", longest_wait(&network));
    }
}

/// As after an outage, when the site that has come back is the only one with room.
#[test]
fn a_dozen_full_relays_cost_a_round_trip_each() {
    let mut network = crowd(16, Choice::InOrder);
    (0..16).for_each(|relay| network.conduct(relay).refuses = Some(("", Refusal::Busy)));
    [0, 9].into_iter().for_each(|relay| network.conduct(relay).frozen = true);
    network.conduct(15).refuses = None;
    network.run(15_000);
    network.assert_well();
    assert!(longest_wait(&network) < ms(1200), "{:?}", longest_wait(&network));
}

#[test]
fn three_relays_with_room_are_found_among_120_that_are_full_dead_or_lying() {
    let mut network = crowd(120, Choice::InOrder);
    for relay in 0..117 {
        match relay {
            _ if relay % 15 == 0 => network.conduct(relay).frozen = true,
            _ if relay % 20 == 7 => network.conduct(relay).lie = Some(tickproof_lab::liar::Mode::Forge),
            _ => network.conduct(relay).refuses = Some(("", Refusal::Busy)),
        }
    }
    (0..USERS).for_each(|_| _ = network.join(&[VWAP]));
    network.run(2000);
    network.assert_well();
    assert!(longest_wait(&network) < ms(1200), "{:?}", longest_wait(&network));
}

/// With joiners that have just arrived.
fn full_network() -> Network {
    let mut network = Network::new(120);
    (network.options.datagrams, network.options.choice) = (true, Choice::Spread);
    (0..120).for_each(|relay| network.conduct(relay).refuses = Some(("", Refusal::Busy)));
    (0..USERS).for_each(|_| _ = network.join(&[EVERY_SECOND]));
    network
}

#[test]
fn a_seat_that_is_gone_on_arrival_prolongs_the_sweep() {
    let mut network = full_network();
    network.conduct(7).answers_pings = Some(Some(Verdict::Yes));
    while network.relays[7].counts.connections < USERS {
        network.run(1);
    }
    network.conduct(77).refuses = None;
    network.run(3000);
    network.assert_well();
}

#[test]
fn one_seat_among_120_is_found_within_two_minutes() {
    let mut network = full_network();
    network.run(5000);
    network.conduct(77).refuses = None;
    network.run(120_000);
    network.assert_well();
}

#[test]
fn dead_relays_are_not_dialled_in_the_middle_of_a_sweep() {
    let mut network = full_network();
    (0..60).for_each(|relay| network.kill(relay));
    network.conduct(77).refuses = None;
    network.run(8000);
    let served = network.users.iter().filter(|user| !user.results(0).is_empty()).count();
    assert!(served >= USERS * 9 / 10, "{served} served");
}

#[test]
fn neither_false_yeses_nor_dead_relays_keep_a_full_network_swept_or_dialled() {
    type Trouble = fn(&mut Network, usize);
    let troubles: [(Trouble, f64); 2] = [
        (|network, relay| network.conduct(relay).answers_pings = Some(Some(Verdict::Yes)), 20.0),
        (Network::kill, 1.0),
    ];
    for (trouble, most_opened) in troubles {
        let mut network = full_network();
        (0..20).for_each(|relay| trouble(&mut network, relay));
        network.run(30_000);
        let [opened, pings] = cost(&mut network, |network| network.run(60_000));
        assert!(opened < most_opened && pings < 160.0, "{opened} connections, {pings} pings");
    }
}

#[test]
fn relays_that_say_yes_and_then_nothing_cost_seconds() {
    let mut network = crowd(6, Choice::InOrder);
    network.conduct(0).frozen = true;
    (1..5).for_each(|relay| network.conduct(relay).bytes_per_second = Some(1));
    network.run(120_000);
    network.assert_well();
    assert!(longest_wait(&network) < ms(9000), "{:?}", longest_wait(&network));
}

#[test]
fn a_frozen_relay_is_left_within_a_round_trip_of_the_usual_patience() {
    let mut network = crowd(2, Choice::InOrder);
    network.conduct(0).frozen = true;
    network.run(2500);
    network.assert_well();
    assert!(longest_wait(&network) < ms(560), "{:?}", longest_wait(&network));
}

#[test]
fn the_refused_wait_by_ping_and_come_in_when_there_is_room() {
    let mut network = Network::new(20);
    network.options.datagrams = true;
    (0..20).for_each(|relay| network.conduct(relay).refuses = Some(("", Refusal::Busy)));
    let [opened, pings] = cost(&mut network, |network| {
        (0..USERS).for_each(|_| _ = network.join(&[VWAP]));
        network.run(60_000);
    });
    assert!(opened == 1.0 && pings < 40.0, "{opened} connections, {pings} pings");
    (0..20).for_each(|relay| network.conduct(relay).refuses = None);
    network.run(4500);
    network.assert_well();
}

#[test]
fn a_joiner_that_was_turned_away_as_congested_comes_in_within_seconds() {
    let mut network = Network::new(6);
    network.options.datagrams = true;
    let (refuses, answers_pings) = (Some(("", Refusal::Congested)), Some(Some(Verdict::Yes)));
    (0..6)
        .for_each(|relay| *network.conduct(relay) = Conduct { refuses, answers_pings, ..Conduct::default() });
    (0..USERS).for_each(|_| _ = network.join(&[VWAP]));
    network.run(30_000);
    (0..6).for_each(|relay| network.conduct(relay).refuses = None);
    network.run(8500);
    network.assert_well();
}

/// The only good relay takes no datagrams, and the other one says whatever may keep subscribers from it.
#[test]
fn a_relay_that_answers_no_ping_is_still_found() {
    for (says, longest) in [(None, 7000), (Some(Verdict::No), 7000), (Some(Verdict::Yes), 7000)] {
        let mut network = crowd(3, Choice::InOrder);
        *network.conduct(1) =
            Conduct { withholds: Some(""), answers_pings: Some(says), ..Conduct::default() };
        network.conduct(2).answers_pings = Some(None);
        network.conduct(0).frozen = true;
        network.run(30_000);
        network.assert_well();
        assert!(longest_wait(&network) < ms(longest), "{says:?}: {:?}", longest_wait(&network));
    }
}

#[test]
fn where_no_datagram_gets_through_failover_is_as_quick_as_without_them() {
    let mut network = Network::new(4);
    network.options.datagrams = true;
    (0..4).for_each(|relay| network.conduct(relay).loss = 1.0);
    (0..USERS).for_each(|_| _ = network.join(&[VWAP]));
    network.run(2500);
    (0..3).for_each(|relay| network.conduct(relay).frozen = true);
    network.run(2500);
    network.assert_well();
    assert!(longest_wait(&network) < ms(900), "{:?}", longest_wait(&network));
}

/// Where pings are lost too, a relay that seemed silent is dialled once in the half minute.
#[test]
fn a_late_and_lossy_network_is_repaired_by_datagram_with_hardly_a_connection() {
    for (request_loss, most_opened) in [(0.0, 0.5), (0.4, 1.0)] {
        let mut network = crowd(6, Choice::Spread);
        let answers_pings = Some(Some(Verdict::No));
        let full =
            Conduct { loss: 0.4, request_loss, announces_ms: Some(200), answers_pings, ..Conduct::default() };
        let [opened, _] = cost(&mut network, |network| {
            (0..6).for_each(|relay| *network.conduct(relay) = full.clone());
            network.run(30_000);
        });
        let resends = sum(&network, |counts| counts.resends);
        let by_connection = sum(&network, |counts| counts.resends_by_connection);
        assert!(opened < most_opened, "{opened} connections");
        assert!(
            resends as f64 > 1000.0 * (1.0 - request_loss) && by_connection < resends / 20,
            "{by_connection} of {resends}"
        );
        (0..6).for_each(|relay| *network.conduct(relay) = Conduct::default());
        network.run(3000);
        network.assert_well();
    }
}

/// With a relay that answers among them, and without.
#[test]
fn dead_relays_do_not_hide_one_that_answers_no_ping() {
    for (says, longest) in [(None, 3500), (Some(Verdict::No), 9000)] {
        let mut network = crowd(8, Choice::InOrder);
        *network.conduct(1) =
            Conduct { withholds: Some(""), answers_pings: Some(says), ..Conduct::default() };
        (2..7).for_each(|relay| network.kill(relay));
        network.conduct(7).answers_pings = Some(None);
        network.conduct(0).frozen = true;
        network.run(30_000);
        network.assert_well();
        assert!(longest_wait(&network) < ms(longest), "{says:?}: {:?}", longest_wait(&network));
    }
}

#[test]
fn an_answer_that_is_slower_than_the_next_ping_still_counts() {
    let mut network = crowd(2, Choice::InOrder);
    network.conduct(1).latency = ms(150);
    network.conduct(0).frozen = true;
    network.run(4000);
    network.assert_safe();
    // Up to 520 ms to notice, and a round trip each for the ping, the connection and the answer.
    assert!(longest_wait(&network) < ms(1450), "{:?}", longest_wait(&network));
}

/// The relay in use keeps datagrams coming, so pings stay in use for as long as the trouble lasts.
#[test]
fn a_dead_relay_does_not_hide_one_that_said_no_and_has_recovered() {
    let mut network = crowd(3, Choice::InOrder);
    network.conduct(0).withholds = Some("");
    network.kill(1);
    network.conduct(2).answers_pings = Some(Some(Verdict::No));
    network.run(10_000);
    network.conduct(2).answers_pings = None;
    network.run(15_000);
    network.assert_well();
}

#[test]
fn a_probe_that_trickles_does_not_hold_up_the_next() {
    let mut network = crowd(3, Choice::InOrder);
    network.conduct(0).frozen = true;
    network.conduct(1).bytes_per_second = Some(5);
    network.run(2500);
    network.assert_well();
    assert!(longest_wait(&network) < ms(1100), "{:?}", longest_wait(&network));
}
