//! A large first window beside a live query, behind a slow link of the subscriber's own.

use std::sync::Arc;

use tickproof_core::{Epoch, QueryId, Start};
use tickproof_delivery::Choice;
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::{Link, Unit};
use tickproof_sim::{Trading, World, in_parallel, ms};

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
    join_behind(world, &QUERIES, queue_ms);
}

fn join_behind(world: &mut World, queries: &[&str], queue_ms: u64) -> usize {
    let user = world.join(queries);
    world.net.accesses[user].link =
        Some(world.net.add_link(Link::queueing(Unit::Bytes, 150e3, ms(queue_ms))));
    user
}

fn bytes(world: &World, user: usize) -> u64 {
    world.users[user].subscriber.stats(world.users[user].clock(world.now())).counts.bytes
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

/// What can go wrong with the first relay.
const FAULTS: [fn(&mut World); 6] = [
    |world| world.conduct(0).trickles = true,
    |world| world.kill(0),
    |world| world.switch_off(0),
    |world| world.conduct(0).withholds = Some(ANY),
    |world| refuse(world, [0], Some((ANY, tickproof_core::Refusal::OverLimit))),
    |world| throttle(world, 0, 12_000),
];

#[test]
fn a_carrier_that_fails_holds_nothing_up() {
    for (number, fault) in FAULTS.into_iter().enumerate() {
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
    let before = bytes(&world, 0);
    world.unsubscribe(0, QueryId(0));
    world.run(5000);
    assert_safe(&world);
    assert_current(&world, 0, 1);
    assert!(bytes(&world, 0) - before < 50_000);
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
fn it_arrives_where_no_connection_passes() {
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

/// The window takes about 2 MB by trains. The shortest queue holds six datagrams, and a train has about 30.
#[test]
fn so_it_does_alone_and_behind_any_queue_and_is_fetched_about_once() {
    in_parallel([(1, 1), (4, 1), (4, 2)], |(relays, queries)| {
        let mut world = after_a_burst(relays);
        world.options.choice = Choice::Spread;
        (0..relays).for_each(|relay| delay(&mut world, relay, 40));
        for queue_ms in [50, 100, 220, 2000] {
            let user = join_behind(&mut world, &QUERIES[..queries], queue_ms);
            world.net.accesses[user].blocks_connections = true;
        }
        world.run(120_000);
        assert_safe(&world);
        for (number, user) in world.users.iter().enumerate() {
            let (wait, bytes) = (user.queries[0].first_wait(), bytes(&world, number));
            let case = format!("{relays} relays, {queries} queries, subscriber {number}");
            assert!(wait < ms(110_000) && bytes < 4_000_000, "{case}: {wait:?} and {bytes} bytes");
        }
    });
}

/// No connection passes, the live query has moved, and the first relay still sends the window by trains.
#[test]
fn a_carrier_of_trains_that_fails_holds_nothing_up() {
    // A train cannot trickle.
    in_parallel(FAULTS.into_iter().enumerate().skip(1), |(number, fault)| {
        let mut world = after_a_burst(2);
        join_slowly(&mut world, true, 300);
        world.net.accesses[0].blocks_connections = true;
        let is_carried = |world: &World| world.relays.iter().all(|relay| relay.stats().leases > 0);
        while world.users[0].switches().last() != Some(&(0, 1)) || !is_carried(&world) {
            assert!(world.users[0].results(0).is_empty(), "nothing has moved");
            world.run(1);
        }
        fault(&mut world);
        world.run(60_000);
        assert!(world.users[0].queries[0].first_wait() < ms(50_000), "fault {number}");
        assert_well(&world);
    });
}

fn steadily_busy(relays: usize) -> World {
    let market = Market::new(&MarketSpec { rate: 4000, symbols: 1, ..MarketSpec::default() }, 0).unwrap();
    let mut world = genesis(true, relays);
    (world.exchange.trading, world.options.choice) = (Trading::Market(Arc::new(market)), Choice::Spread);
    world
}

/// Each second's trades take 13 datagrams, and the other query's updates follow them before their holes are asked for.
#[test]
fn steps_that_overflow_the_queue_stay_fresh_beside_a_query_of_every_epoch() {
    for relays in [1, 4] {
        let mut world = steadily_busy(relays);
        (0..relays).for_each(|relay| delay(&mut world, relay, 10));
        world.run(3000);
        for (queue_ms, blocks_connections) in [(50, false), (50, true), (100, false), (100, true)] {
            let user =
                join_behind(&mut world, &["SELECT * FROM trades WINDOW 1s EVERY 1s", QUERIES[1]], queue_ms);
            world.net.accesses[user].blocks_connections = blocks_connections;
        }
        world.run(30_000);
        assert_safe(&world);
        let fresh =
            Vec::from_iter(world.users.iter().map(|it| it.results(0).iter().filter(|it| it.fresh).count()));
        assert!(fresh.iter().all(|count| *count >= 28), "{relays} relays: {fresh:?} of 30 are fresh");
    }
}

#[test]
fn a_long_catch_up_needs_no_connection_either() {
    let mut world = steadily_busy(1);
    world.run(60_000);
    for queue_ms in [150, 600] {
        let user = join_behind(&mut world, NO_QUERY, queue_ms);
        world.net.accesses[user].blocks_connections = true;
        world.subscribe(user, "SELECT * FROM trades WINDOW 1s EVERY 1s", Start::At(Epoch(19)));
    }
    world.run(25_000);
    assert_safe(&world);
    assert!(world.users.iter().all(|user| user.results(0).iter().any(|taken| taken.fresh)));
}

/// The query needs 18 kB a second, and each request for holes brings only the three datagrams that the queue holds.
#[test]
#[should_panic(expected = "it has fallen behind")]
fn known_issue_a_tiny_queue_is_no_limit_where_no_connection_passes() {
    let mut world = steadily_busy(4);
    world.run(3000);
    for queue_ms in [100, 20] {
        let user = join_behind(&mut world, &["SELECT * FROM trades WINDOW 1s EVERY 1s"], queue_ms);
        world.net.accesses[user].blocks_connections = true;
    }
    world.run(60_000);
    assert_safe(&world);
    assert!(world.users[0].results(0).len() >= 58, "the control is slow");
    assert!(world.users[1].results(0).len() >= 58, "it has fallen behind");
}
