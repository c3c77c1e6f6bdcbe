//! Every subscriber hears in time that the feed's sources have fallen behind, whatever its step and whatever its relay says.

use std::time::Duration;

use tickproof_core::Event;
use tickproof_liar::Mode;
use tickproof_sim::judge::assert_safe;
use tickproof_sim::{User, World, ms};

use super::DATAGRAMS;
use crate::support::*;

const EVERY_MINUTE: &str = "SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 2s EVERY 1m";
const ALERT: &str = "SELECT count FROM trades WHERE symbol = 'GOLD' AND price < 0 WINDOW 2s ON CHANGE";

/// When a subscriber was told that the sources are behind, or have caught up.
fn told(user: &User) -> Vec<(Duration, bool)> {
    let of_sources = |(at, event): &(Duration, Event)| match event {
        Event::SourcesBehind { .. } => Some((*at, true)),
        Event::SourcesCaughtUp { .. } => Some((*at, false)),
        _ => None,
    };
    user.events.iter().filter_map(of_sources).collect()
}

/// For each time that it was told that they are behind, whether that was proven.
fn proofs(user: &User) -> Vec<bool> {
    let proven = |(_, event): &(Duration, Event)| match event {
        Event::SourcesBehind { proven, .. } => Some(*proven),
        _ => None,
    };
    user.events.iter().filter_map(proven).collect()
}

/// The feed begins to sign progress while they are subscribed.
fn watched(queries: &[&str]) -> World {
    let mut world = started(DATAGRAMS, 2);
    queries.iter().for_each(|query| _ = world.join(&[query]));
    world.run(2000);
    world.exchange.lag_ms = Some(20);
    world.run(2000);
    world
}

/// Has the sources lag too much for 3 s. The second that is allowed has passed by then, so one is left to tell in.
fn assert_told_of_a_lapse(world: &mut World) {
    let began = world.now();
    for lag_ms in [1001, 20] {
        world.exchange.lag_ms = Some(lag_ms);
        world.run(3000);
    }
    assert_safe(world);
    assert!(never_stale(world));
    for user in &world.users {
        let (query, told) = (&user.queries[0].text, told(user));
        let [(behind_at, true), (caught_up_at, false)] = told[..] else { panic!("{told:?}: {query}") };
        assert!(behind_at < began + ms(900) && caught_up_at < began + ms(4000), "{told:?}: {query}");
    }
}

#[test]
fn every_kind_of_query_hears_of_a_lapse_and_of_its_end_within_a_second() {
    let mut world = watched(&[TRADES, VWAP, TABLE, BARS, EVERY_SECOND, EVERY_MINUTE, ALERT]);
    assert_told_of_a_lapse(&mut world);
    assert_eq!(movers(&world), 0);
}

#[test]
fn a_relay_that_hides_a_lapse_is_caught_and_left() {
    let mut world = watched(&[TRADES, VWAP, BARS, EVERY_SECOND]);
    world.conduct(0).lie = Some(Mode::HideLag);
    world.run(2000);
    assert_eq!(movers(&world), 0);
    assert_told_of_a_lapse(&mut world);
    assert!(world.users.iter().all(|user| user.switches() == [(0, 1)]));
}

#[test]
fn a_lapse_that_a_relay_first_sees_while_it_catches_up_is_told_again_once_that_is_fresh() {
    let mut world = started(DATAGRAMS, 1);
    world.exchange.lag_ms = Some(20);
    world.join(&[EVERY_MINUTE]);
    world.run(4000);
    world.conduct(0).lag = ms(6000);
    world.exchange.lag_ms = Some(1001);
    world.run(6300);
    for delay_ms in [4500, 3000, 0] {
        assert_eq!(proofs(&world.users[0]), [false]);
        world.conduct(0).lag = ms(delay_ms);
        world.run(600);
    }
    assert_eq!(proofs(&world.users[0]), [false, true]);
}

#[test]
fn a_relay_that_withholds_a_lapse_from_a_long_step_hides_nothing_and_is_left() {
    let mut world = watched(&[EVERY_MINUTE]);
    world.run(25_000);
    let began = world.now();
    (world.conduct(0).cut_off_at, world.exchange.lag_ms) = (Some(began), Some(1001));
    world.run(8000);
    let user = &world.users[0];
    assert!(told(user).first().is_some_and(|(at, _)| *at <= began + ms(2000)), "{:?}", told(user));
    assert_eq!((proofs(user), user.switches()), (vec![false, true], vec![(0, 1)]));
}

#[test]
fn honest_relays_keep_a_long_step_supplied_with_a_head_each_second_and_send_no_other_query_one() {
    let received = |query, lag_ms| {
        let mut world = started(DATAGRAMS, 2);
        world.exchange.lag_ms = lag_ms;
        world.join(&[query]);
        world.run(5000);
        let before = world.users[0].subscriber.stats(world.now()).counts;
        world.run(50_000);
        let after = world.users[0].subscriber.stats(world.now()).counts;
        assert_eq!((told(&world.users[0]), movers(&world)), (vec![], 0), "{query}");
        [after.bytes - before.bytes, after.unprompted - before.unprompted]
    };
    for (query, most_bytes_a_second) in [(EVERY_MINUTE, 200), (EVERY_SECOND, 10), (ALERT, 20)] {
        let [[bytes, packets], [plain_bytes, plain_packets]] =
            [Some(20), None].map(|lag| received(query, lag));
        assert!(bytes <= plain_bytes + 50 * most_bytes_a_second && packets == plain_packets, "{query}");
    }
}

#[test]
fn a_head_that_is_lost_is_made_up_for_in_time() {
    let mut world = watched(&[EVERY_MINUTE]);
    // The gaps come at every time of the second, so some take a head.
    for _ in 0..20 {
        for (loss, milliseconds) in [(1.0, 100), (0.0, 3000)] {
            world.net.lines[0].impairment.loss = loss;
            world.run(milliseconds);
        }
    }
    assert_eq!((told(&world.users[0]), movers(&world)), (vec![], 0));
}
