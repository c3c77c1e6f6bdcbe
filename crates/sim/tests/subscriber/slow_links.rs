//! A large first window beside a live query, behind a slow link of the subscriber's own.

use std::sync::Arc;

use tickproof_core::QueryId;
use tickproof_delivery::Choice;
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::{Link, Unit};
use tickproof_sim::{Trading, World, ms};

use crate::support::*;

/// The first has a window of 1.3 MB, which takes the link 9 s.
const QUERIES: [&str; 2] = ["SELECT * FROM trades WINDOW 5m EVERY 1s", "SELECT count FROM trades WINDOW 1s"];

fn after_a_burst(relays: usize) -> World {
    let market = Market::new(&MarketSpec { rate: 40_000, symbols: 1, ..MarketSpec::default() }, 0).unwrap();
    let mut world = genesis(true, relays);
    world.exchange.trading = Trading::Market(Arc::new(market));
    world.run(10_000);
    world.exchange.trading = Trading::Few(4);
    world.run(2000);
    world
}

fn join_slowly(world: &mut World, datagrams: bool, queue_ms: u64) {
    world.options.datagrams = datagrams;
    let user = world.join(&QUERIES);
    world.net.accesses[user].link =
        Some(world.net.add_link(Link::queueing(Unit::Bytes, 150e3, ms(queue_ms))));
}

#[test]
fn the_window_is_fetched_once() {
    let mut world = after_a_burst(4);
    world.options.choice = Choice::Spread;
    for datagrams in [true, false] {
        [50, 300, 5000].into_iter().for_each(|queue_ms| join_slowly(&mut world, datagrams, queue_ms));
    }
    world.run(40_000);
    let waits = Vec::from_iter(world.users.iter().map(|user| user.queries[0].first_wait()));
    assert!(waits.iter().all(|wait| *wait < ms(15_000)), "{waits:?}");
    assert_well(&world);
}

/// The live query has moved to the second of two relays, and the first still sends the window.
fn carried() -> World {
    let mut world = after_a_burst(2);
    join_slowly(&mut world, false, 300);
    while world.users[0].switches().is_empty() {
        assert!(world.users[0].results(0).is_empty(), "nothing has moved");
        world.run(1);
    }
    world
}

#[test]
fn a_carrier_that_fails_holds_nothing_up() {
    let faults: [fn(&mut World); 6] = [
        |world| world.kill(0),
        |world| world.switch_off(0),
        |world| world.conduct(0).trickles = true,
        |world| world.conduct(0).withholds = Some(ANY),
        |world| refuse(world, [0], Some((ANY, tickproof_core::Refusal::OverLimit))),
        |world| throttle(world, 0, 12_000),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut world = carried();
        fault(&mut world);
        world.run(30_000);
        let wait = world.users[0].queries[0].first_wait();
        assert!(wait < ms(25_000), "fault {number}: {wait:?}");
        assert_well(&world);
    }
}

#[test]
fn nor_does_the_loss_of_the_new_home() {
    let mut world = carried();
    world.switch_off(1);
    world.run(25_000);
    assert_well(&world);
}

#[test]
fn a_window_that_is_withdrawn_is_carried_no_further() {
    let mut world = carried();
    let bytes =
        |world: &World| world.users[0].subscriber.stats(world.users[0].clock(world.now())).counts.bytes;
    let before = bytes(&world);
    world.unsubscribe(0, QueryId(0));
    world.run(5000);
    assert_safe(&world);
    assert_current(&world, 0, 1);
    assert!(bytes(&world) - before < 50_000);
}

fn behind_short_queues(queues_ms: impl Iterator<Item = u64>) -> World {
    let mut world = after_a_burst(4);
    world.options.choice = Choice::Spread;
    for queue_ms in queues_ms {
        join_slowly(&mut world, true, queue_ms);
        world.run(7);
    }
    world.run(40_000);
    assert_safe(&world);
    world
}

/// Whether a train gets through in parts is a matter of luck, so this takes many subscribers.
#[test]
fn a_window_whose_trains_overflow_the_queue_takes_a_stream() {
    let world = behind_short_queues((20..=130).step_by(10));
    let waits = Vec::from_iter(world.users.iter().map(|user| user.queries[0].first_wait()));
    assert!(waits.iter().all(|wait| *wait < ms(20_000)), "{waits:?}");
}

#[test]
fn the_live_query_does_not_wait_for_such_a_window() {
    let world = behind_short_queues((25..=150).step_by(25));
    let waits = Vec::from_iter(world.users.iter().map(|it| (it.queries[0].first_wait(), it.longest_wait(1))));
    assert!(waits.iter().all(|(window, live)| *window < ms(20_000) && *live < ms(5000)), "{waits:?}");
}

#[test]
#[should_panic(expected = "its trains are fetched many times")]
fn known_issue_it_is_fetched_once_where_no_connection_passes() {
    let mut world = after_a_burst(4);
    for (user, queue_ms) in [600, 150].into_iter().enumerate() {
        join_slowly(&mut world, true, queue_ms);
        world.net.accesses[user].blocks_connections = true;
    }
    world.run(45_000);
    assert_safe(&world);
    assert!(!world.users[0].results(0).is_empty(), "the control, whose queue holds a train, is slow");
    assert!(!world.users[1].results(0).is_empty(), "its trains are fetched many times");
}
