//! How soon subscribers move, where to, and when they do not. All times are simulated.

use std::collections::BTreeSet;
use std::time::Duration;

use tickproof_core::{Event, Refusal, Start};
use tickproof_delivery::Choice;
use tickproof_liar::Mode;
use tickproof_sim::judge::assert_well;
use tickproof_sim::{Conduct, User, World, end_of, ms};

use super::DATAGRAMS;
use crate::support::*;

#[test]
fn subscribers_spread_evenly_also_when_neighbouring_relays_die() {
    let mut world = crowd(DATAGRAMS, 6, 600, Choice::Spread);
    assert!(world.relays.iter().all(|relay| (70..130).contains(&relay.stats().leases)));
    (0..3).for_each(|relay| world.kill(relay));
    world.run(2000);
    assert_well(&world);
    assert!(world.relays[3..].iter().all(|relay| (165..235).contains(&relay.stats().leases)));
    // A stream hears of a death by its reset. By datagram, it is as a relay that freezes.
    assert!(longest_wait(&world) < ms(if DATAGRAMS { 1000 } else { 100 }), "{:?}", longest_wait(&world));
}

#[test]
fn a_frozen_relay_is_left_within_a_round_trip_of_the_usual_patience() {
    let mut world = crowd(DATAGRAMS, 2, 40, Choice::InOrder);
    freeze(&mut world, [0]);
    world.run(2500);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(560), "{:?}", longest_wait(&world));
}

#[test]
fn half_of_the_relays_freeze_and_all_move_within_a_second() {
    let mut world = crowd(DATAGRAMS, 6, 300, Choice::Spread);
    freeze(&mut world, 0..3);
    world.run(2500);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(1000), "{:?}", longest_wait(&world));
}

#[test]
fn after_a_sudden_silence_a_move_takes_two_round_trips() {
    for (latency, longest) in [(100, 950), (150, 1150)] {
        let mut world = started(DATAGRAMS, 2);
        delay(&mut world, 1, latency);
        join(&mut world, 50, &[VWAP]);
        world.run(1500);
        freeze(&mut world, [0]);
        world.run(4000);
        assert_well(&world);
        assert!(longest_wait(&world) < ms(longest), "{:?}", longest_wait(&world));
    }
}

/// It is never on time, and ends each pause before another relay can deliver.
#[test]
fn a_relay_that_overtakes_each_search_is_still_left() {
    for (pause, lie) in [(600, None), (1100, Some(Mode::Full))] {
        let mut world = started(DATAGRAMS, 2);
        delay(&mut world, 1, 60);
        join(&mut world, 50, &[VWAP]);
        world.run(2000);
        for step in 1..=7 {
            world.conduct(0).lag = ms(50 * step);
            world.run(300);
        }
        for calm in [3000, 3000, 4000, 8000, 16_000, 500] {
            world.conduct(0).frozen = true;
            world.run(pause);
            world.conduct(0).frozen = false;
            world.run(calm);
        }
        (world.conduct(0).frozen, world.conduct(0).lie) = (lie.is_none(), lie);
        world.run(35_000);
        assert_well(&world);
        assert!(longest_wait(&world) < ms(2500), "{:?}", longest_wait(&world));
    }
}

#[test]
fn a_relay_that_says_it_is_full_and_falls_silent_is_left_before_results_are_stale() {
    let mut world = crowd(DATAGRAMS, 2, 40, Choice::InOrder);
    world.conduct(0).lie = Some(Mode::Full);
    world.run(3000);
    assert_well(&world);
    assert!(never_stale(&world) && world.users.iter().all(|user| user.relay() == Some(1)));
}

#[test]
fn a_search_gets_past_a_second_relay_that_is_as_slow_as_the_first() {
    let mut world = started(DATAGRAMS, 3);
    join(&mut world, 20, &[VWAP]);
    world.run(2000);
    for step in 1..=8 {
        (0..2).for_each(|relay| delay(&mut world, relay, 100 * step));
        world.run(5000);
    }
    world.run(40_000);
    freeze(&mut world, 0..2);
    world.run(60_000);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(3000), "{:?}", longest_wait(&world));
}

/// Eight bad relays in a row are the luck of a few subscribers among millions, when one relay in five is bad.
#[test]
fn a_run_of_silent_or_full_relays_is_passed_without_long_pauses() {
    let troubles: [fn(&mut Conduct); 2] = [|conduct| conduct.frozen = true, |conduct| conduct.lag = ms(2500)];
    for ((trouble, longest), are_full) in
        troubles.into_iter().zip([2500, 3000]).flat_map(|case| [(case, false), (case, true)])
    {
        let mut world = crowd(DATAGRAMS, 9, 20, Choice::InOrder);
        trouble(world.conduct(0));
        (1..8).for_each(|relay| {
            if are_full { set_full(&mut world, relay, true) } else { freeze(&mut world, [relay]) }
        });
        world.run(40_000);
        assert_well(&world);
        assert!(longest_wait(&world) < ms(longest), "{are_full}: {:?}", longest_wait(&world));
        assert_eq!(world.relays[8].stats().admitted, 20, "one lease each");
    }
}

#[test]
fn a_displaced_subscriber_passes_one_full_relay_without_a_pause() {
    let mut world = started(DATAGRAMS, 3);
    world.join(&[VWAP]);
    world.run(1500);
    set_full(&mut world, 1, true);
    world.kill(0);
    world.run(1000);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(150), "{:?}", longest_wait(&world));
}

/// As after an outage, when the site that has come back is the only one with room. A subscriber asks four a second.
#[test]
fn the_last_relay_of_a_long_list_is_reached_past_full_dead_and_lying_ones() {
    for relays in [16, 120] {
        let mut world = crowd(DATAGRAMS, relays, 40, Choice::InOrder);
        for relay in 0..relays - 1 {
            match relay {
                _ if relay % 15 == 0 => freeze(&mut world, [relay]),
                _ if relay % 20 == 7 => world.conduct(relay).lie = Some(Mode::Forge),
                _ => set_full(&mut world, relay, true),
            }
        }
        let longest = relays as u64 * if DATAGRAMS { 250 } else { 1000 };
        world.run(longest + 15_000);
        assert_well(&world);
        assert!(longest_wait(&world) < ms(longest), "{relays}: {:?}", longest_wait(&world));
    }
}

#[test]
fn relays_that_admit_and_then_trickle_or_send_nothing_cost_seconds() {
    for (relays, bytes_per_second, longest) in [(3, Some(5), 1100), (6, Some(1), 9000), (6, None, 9000)] {
        let mut world = crowd(DATAGRAMS, relays, 40, Choice::InOrder);
        freeze(&mut world, [0]);
        for relay in 1..relays - 1 {
            world.conduct(relay).withholds = Some(ANY);
            bytes_per_second.inspect(|rate| throttle(&mut world, relay, *rate));
        }
        world.run(20_000);
        assert_well(&world);
        assert!(longest_wait(&world) < ms(longest), "{:?}", longest_wait(&world));
    }
}

#[test]
fn a_joiner_leaves_a_silent_relay_quickly_but_waits_out_an_election() {
    let mut world = started(DATAGRAMS, 2);
    freeze(&mut world, [0]);
    let joined_at = world.now();
    join(&mut world, 20, &[VWAP]);
    world.run(2000);
    let first = world.users.iter().map(|user| user.results(0)[0].at - joined_at).max().unwrap();
    assert!(first < ms(600), "{first:?}");

    let mut world = started(DATAGRAMS, 2);
    world.exchange.down = true;
    join(&mut world, 20, &[VWAP]);
    world.run(700);
    world.exchange.down = false;
    world.run(1000);
    assert_well(&world);
    world.run(5000);
    assert_eq!((movers(&world), world.relays.iter().map(|relay| relay.stats().leases).sum()), (0, 20));
}

#[test]
fn a_relay_that_loses_its_upstream_is_left_before_anything_is_stale() {
    let mut world = crowd(DATAGRAMS, 2, 100, Choice::Spread);
    world.conduct(0).cut_off_at = Some(world.now());
    world.run(3000);
    assert_well(&world);
    assert!(never_stale(&world) && world.users.iter().all(|user| user.relay() == Some(1)));
}

#[test]
fn an_election_causes_next_to_no_move() {
    let elect = |choice| {
        let mut world = crowd(DATAGRAMS, 4, 200, choice);
        world.exchange.down = true;
        world.run(700);
        world.exchange.down = false;
        world.run(1500);
        assert_well(&world);
        assert!(never_stale(&world));
        world
    };
    // Relays that are tried in order are not raced, so here every move counts.
    let moved = movers(&elect(Choice::InOrder));
    assert!(moved <= 2, "{moved} moved");
    let world = elect(Choice::Spread);
    let is_flight = |(_, event): &&(_, Event)| matches!(event, Event::Switched { reason, .. } if !reason.contains("quicker"));
    let flights = world.users.iter().flat_map(|user| &user.events).filter(is_flight).count();
    assert!(flights <= 2, "{flights} moves that no race caused");
}

#[test]
fn a_relay_that_freezes_just_after_an_outage_is_left_as_quickly_as_any() {
    let mut world = crowd(DATAGRAMS, 3, 40, Choice::InOrder);
    world.exchange.down = true;
    world.run(3000);
    world.exchange.down = false;
    world.run(300);
    freeze(&mut world, [0]);
    world.run(2500);
    assert_well(&world);
}

#[test]
fn first_results_come_at_once_or_spread_as_far_as_a_relay_may_ask() {
    for (spread, phases) in [(0, 1), (4, 4), (255, 10)] {
        let mut world = started(DATAGRAMS, 1);
        world.conduct(0).spread = spread;
        join(&mut world, 100, &[TABLE, VWAP, "SELECT count FROM trades WINDOW 1s EVERY 1m"]);
        let joined_at = world.now();
        world.run(1200);
        for (id, phases) in [(0, phases), (1, 1), (2, phases)] {
            let first = |user: &User| end_of(user.results(id)[0].epoch()) - joined_at;
            let firsts: BTreeSet<_> = world.users.iter().map(first).collect();
            assert!(firsts.into_iter().eq((1..=phases).map(|epochs| ms(100 * epochs))));
        }
    }
}

#[test]
fn a_relay_that_refuses_does_not_keep_a_subscriber_from_a_good_one_that_went_silent() {
    let mut world = started(DATAGRAMS, 2);
    *world.conduct(1) = Conduct { refuses: Some((ANY, Refusal::Busy)), lag: ms(1000), ..Conduct::default() };
    world.join(&[VWAP]);
    world.run(2000);
    world.switch_off(0);
    world.run(200);
    *world.conduct(0) = world.conduct(1).clone();
    world.restart(0);
    world.run(30_000);
    *world.conduct(0) = Conduct::default();
    world.run(65_000);
    assert_well(&world);
}

#[test]
fn a_dead_relay_does_not_hide_one_that_was_late_and_has_recovered() {
    let mut world = crowd(DATAGRAMS, 3, 40, Choice::InOrder);
    world.conduct(0).withholds = Some(ANY);
    world.kill(1);
    world.conduct(2).cut_off_at = Some(world.now());
    world.run(10_000);
    world.conduct(2).cut_off_at = None;
    world.run(15_000);
    assert_well(&world);
}

#[test]
fn a_preferred_relay_is_used_whenever_it_serves_on_time() {
    let mut world = started(DATAGRAMS, 3);
    world.options.prefer = Some(tickproof_sim::net::Line::address(2).to_string().into());
    world.join(&[VWAP]);
    for is_frozen in [false, true, false] {
        world.conduct(2).frozen = is_frozen;
        world.run(45_000);
        assert_eq!(world.users[0].relay() == Some(2), !is_frozen);
    }
    assert_well(&world);
    assert!(never_stale(&world));
}

#[test]
#[ignore = "sweep"]
fn hardly_anybody_moves_among_relays_that_are_alike_and_all_leave_one_that_is_late() {
    let mut world = crowd(DATAGRAMS, 4, 400, Choice::Spread);
    world.run(60_000);
    assert!(movers(&world) < 20, "{} moved", movers(&world));
    for step in 1..=15 {
        world.conduct(0).lag = ms(10 * step);
        world.run(200);
    }
    world.run(60_000);
    assert_well(&world);
    let stayed = world.users.iter().filter(|user| user.relay() == Some(0)).count();
    assert!(stayed < 5, "{stayed} stayed");
}

/// The search goes on when a cut ends, so one other relay may be asked for what was missed. Several must not be.
#[test]
fn a_cut_costs_at_most_one_new_lease_a_subscriber() {
    let opened = leases_opened_by_a_cut(crowd(DATAGRAMS, 30, 200, Choice::Spread));
    // Up to 20 are races, which open a lease too.
    assert!(opened <= 220, "{opened} leases");
}

#[test]
fn an_unlisted_preferred_relay_is_asked_again_while_no_listed_one_answers() {
    let mut world = started(DATAGRAMS, 3);
    world.options.relays = tickproof_sim::World::listed([0, 1]);
    world.options.prefer = Some(tickproof_sim::net::Line::address(2).to_string().into());
    (0..2).for_each(|relay| world.kill(relay));
    world.join(&[VWAP]);
    world.run(3000);
    world.kill(2);
    world.run(5000);
    world.restart(2);
    world.run(20_000);
    assert_well(&world);
}

/// Asks as `Client::query` does, a second after the last time. Returns how long the result took.
fn ask_once(world: &mut World) -> Duration {
    world.run(1000);
    let (query, asked_at) = (world.subscribe(0, VWAP, Start::Newest), world.now());
    while world.users[0].results(query.0).is_empty() {
        assert!(world.now() < asked_at + ms(10_000));
        world.run(10);
    }
    world.unsubscribe(0, query);
    world.now() - asked_at
}

#[test]
fn one_query_after_another_goes_to_the_relay_that_answered_the_last() {
    for choice in [Choice::InOrder, Choice::Spread] {
        let mut world = started(DATAGRAMS, 3);
        world.options.choice = choice;
        world.join(NO_QUERY);
        ask_once(&mut world);
        let home = world.users[0].relay().unwrap();
        freeze(&mut world, [home]);
        ask_once(&mut world);
        let waits = [(); 6].map(|()| ask_once(&mut world));
        assert!(waits.iter().all(|wait| *wait < ms(200)), "{waits:?}");
        assert_eq!(world.users[0].switches().len(), 1);
    }
}

#[test]
fn but_not_after_one_was_given_up_there() {
    let mut world = started(DATAGRAMS, 2);
    world.join(NO_QUERY);
    ask_once(&mut world);
    freeze(&mut world, [0]);
    let query = world.subscribe(0, VWAP, Start::Newest);
    world.run(50);
    world.unsubscribe(0, query);
    assert!(ask_once(&mut world) < ms(200));
}
