//! Relays that abuse a subscriber's patience cannot hold it for long, or set it on others.

use std::time::Duration;

use tickproof_delivery::Choice;
use tickproof_liar::Mode;
use tickproof_protocol::Request;
use tickproof_sim::judge::{assert_safe, assert_well};
use tickproof_sim::net::Overheard;
use tickproof_sim::{World, ms};

use super::DATAGRAMS;
use crate::support::*;

const HOLDERS: [Mode; 3] = [Mode::FeignLate, Mode::Fitful, Mode::Queue];

/// How long after `start` the last subscriber had its first result from a relay that is not among the first `liars`.
fn time_to_leave(world: &World, liars: usize, start: Duration) -> Duration {
    let left_at = world.users.iter().map(|user| {
        let first = user.results(0).iter().find(|taken| taken.at > start && taken.relay >= liars);
        first.map_or(Duration::MAX, |taken| taken.at - start)
    });
    left_at.max().unwrap()
}

/// Each start of a relay draws another variant of its mode.
fn with_variant(variant: usize, relays: usize) -> World {
    let mut world = genesis(DATAGRAMS, relays);
    for _ in 0..variant {
        world.kill(0);
        world.restart(0);
    }
    world.run(5000);
    world
}

#[test]
fn a_home_that_feigns_a_late_feed_or_a_queue_is_left_before_anything_is_stale() {
    for (mode, variant) in
        [Mode::FeignLate, Mode::Queue].into_iter().flat_map(|it| (0..6).map(move |n| (it, n)))
    {
        let mut world = with_variant(variant, 2);
        QUERIES.iter().for_each(|query| _ = world.join(&[query]));
        world.run(4000);
        world.conduct(0).lie = Some(mode);
        world.run(4000);
        assert_well(&world);
        assert!(never_stale(&world) && movers(&world) == QUERIES.len(), "{mode} {variant}");
    }
}

#[test]
#[ignore = "sweep"]
fn a_home_that_is_barely_alive_is_left_whatever_its_excuse() {
    for variant in 0..24 {
        let mut world = with_variant(variant, 2);
        join(&mut world, 4, &[VWAP]);
        world.run(4000);
        let start = world.now();
        world.conduct(0).lie = Some(Mode::Fitful);
        world.run(8000);
        let took = time_to_leave(&world, 1, start);
        assert!(took < ms(6000) && never_stale(&world), "{variant}: {took:?}");
    }
}

#[test]
fn a_joiner_passes_a_queue_that_never_ends() {
    for variant in 0..8 {
        let mut world = with_variant(variant, 2);
        world.conduct(0).lie = Some(Mode::Queue);
        delay(&mut world, 1, 100);
        world.run(200);
        let start = world.now();
        join(&mut world, 4, &[VWAP]);
        world.run(6000);
        let took = time_to_leave(&world, 1, start);
        assert!(took < ms(4000), "{variant}: {took:?}");
    }
}

#[test]
#[ignore = "sweep"]
fn half_of_the_relays_cannot_steer_a_crowd_more_than_by_dying() {
    let busiest = |lie: Option<Mode>| {
        let mut world = started(DATAGRAMS, 8);
        world.options.choice = Choice::Spread;
        join(&mut world, 160, &[VWAP]);
        world.run(4000);
        let start = world.now();
        (0..4)
            .for_each(|relay| (world.conduct(relay).lie, world.conduct(relay).frozen) = (lie, lie.is_none()));
        world.run(25_000);
        assert_safe(&world);
        assert!(longest_wait(&world) < ms(4000), "{lie:?}: {:?}", longest_wait(&world));
        assert!(time_to_leave(&world, 4, start) < ms(25_000), "{lie:?}");
        let served = |relay| world.users.iter().filter(|user| user.relay() == Some(relay)).count();
        (4..8).map(served).max().unwrap()
    };
    let (by_dying, by_lying) = (busiest(None), HOLDERS.map(Some).map(busiest));
    assert!(by_lying.iter().all(|most| *most <= by_dying + 10), "{by_lying:?} against {by_dying}");
}

#[test]
fn relays_that_all_stall_a_subscriber_draw_few_requests_from_it() {
    for mode in HOLDERS {
        let mut world = started(DATAGRAMS, 8);
        world.options.choice = Choice::Spread;
        join(&mut world, 10, &[VWAP]);
        world.run(4000);
        (0..8).for_each(|relay| world.conduct(relay).lie = Some(mode));
        join(&mut world, 10, &[VWAP]);
        world.run(30_000);
        let connections = |world: &World| world.users.iter().map(|user| user.connections).sum::<usize>();
        let before = connections(&world);
        world.net.tap = Some(Vec::new());
        world.run(60_000);
        assert_safe(&world);
        let is_want =
            |seen: &Overheard| matches!(Request::from_datagram(&seen.bytes), Ok((_, Request::Want(_))));
        let wants = world.net.tap.take().unwrap().into_iter().filter(is_want).count();
        // A step by datagram takes two requests, and a place in a queue one a second at most.
        let each = [wants, connections(&world) - before].map(|count| count / 20);
        assert!(each[0] < 180 && each[1] < 30, "{mode}: {each:?} in a minute");
    }
}
