//! A relay that sends too little to catch up does not keep a subscriber from one that would.

use std::sync::Arc;

use tickproof_core::{Epoch, Event, Start};
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{assert_safe, assert_well};
use tickproof_sim::{Trading, Transport, World, ms};

use crate::support::*;

/// One step fills a bundle, so no first answer can bring the query up to date.
#[test]
fn a_late_home_is_left_although_steps_are_large() {
    for (trickles, one_way_ms) in [(false, 0), (true, 0), (true, 300)] {
        let market =
            Market::new(&MarketSpec { rate: 40_000, symbols: 1, ..MarketSpec::default() }, 0).unwrap();
        let mut world = genesis(false, 2);
        world.exchange.trading = Trading::Market(Arc::new(market));
        world.kill(1);
        delay(&mut world, 1, one_way_ms);
        world.run(5000);

        world.join(NO_QUERY);
        world.subscribe(0, "SELECT * FROM trades WINDOW 1s EVERY 1s", Start::At(Epoch(49)));
        world.run(1500);
        world.conduct(0).lag = ms(5000);
        world.run(8000);
        assert!(world.users[0].results(0).last().is_some_and(|last| !last.fresh));
        world.conduct(0).trickles = trickles;
        world.restart(1);
        world.run(20_000);
        assert_eq!(world.users[0].relay(), Some(1), "trickles: {trickles}, {one_way_ms} ms away");
    }
}

#[test]
#[ignore = "sweep"]
fn a_first_window_that_is_drawn_out_is_fetched_elsewhere() {
    let mut world = genesis(false, 2);
    world.conduct(0).piece_epochs = Some(120);
    world.run(1_800_000);
    for datagrams in [true, false] {
        world.options.datagrams = datagrams;
        world.join(&["SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 30m"]);
    }
    world.run(20_000);
    assert_well(&world);
    let waits = Vec::from_iter(world.users.iter().map(|user| user.queries[0].first_wait()));
    assert!(waits.iter().all(|wait| (ms(1000)..ms(7000)).contains(wait)), "{waits:?}");
}

#[test]
fn a_pause_of_the_feed_is_no_reason_to_wait_for_silent_relays() {
    let mut world = started(false, 4);
    join(&mut world, 7, &[VWAP]);
    world.run(12_000);
    world.exchange.down = true;
    world.run(400);
    freeze(&mut world, 0..3);
    world.exchange.down = false;
    world.run(20_000);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(5000), "{:?}", longest_wait(&world));
}

/// A board with a filter is sent each step in parts, and each moves the cursor from under another relay's answer.
#[test]
fn a_late_home_is_left_although_it_sends_a_step_in_parts() {
    for datagrams in [true, false] {
        let market =
            Market::new(&MarketSpec { rate: 400, symbols: 100, ..MarketSpec::default() }, 0).unwrap();
        let mut world = genesis(datagrams, 2);
        world.exchange.trading = Trading::Market(Arc::new(market));
        delay(&mut world, 1, 100);
        world.run(10_000);
        world.join(&[
            "SELECT symbol, count FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 3s EVERY 3s",
        ]);
        world.run(4000);
        world.conduct(0).lag = ms(2500);
        world.run(15_000);
        let late = world.users[0].results(0).iter().filter(|taken| !taken.fresh).count();
        assert!(late <= 1 && world.users[0].relay() == Some(1), "datagrams: {datagrams}, {late} are late");
    }
}

#[test]
fn a_relay_that_takes_long_for_a_first_proof_replaces_a_frozen_home() {
    for (datagrams, seconds) in [(true, 6), (false, 6), (true, 30), (false, 30)] {
        let mut world = started(datagrams, 2);
        world.conduct(1).starts_after = 10 * seconds;
        world.join(&[EVERY_SECOND]);
        world.run(3000);
        freeze(&mut world, [0]);
        world.run(5000 * seconds);
        assert_eq!(world.users[0].relay(), Some(1), "datagrams: {datagrams}, {seconds} s");
    }
}

/// A full relay's kernel ignores handshakes, which looks the same.
#[test]
fn a_browser_that_gets_no_connection_is_told() {
    let mut world = started(false, 1);
    world.set_transport(Transport::Browser);
    world.switch_off(0);
    world.join(&[VWAP]);
    world.run(10_000);
    assert!(matches!(world.users[0].events[..], [(_, Event::Unreachable { .. })]));
}

/// Every answer to a nonce is slow on this path, so the subscriber has come to ask for them seldom.
#[test]
fn a_query_that_is_added_on_a_far_path_starts_at_once() {
    for datagrams in [true, false] {
        let mut world = started(datagrams, 1);
        delay(&mut world, 0, 300);
        world.join(&[VWAP]);
        for _ in 0..4 {
            world.run(25_000);
            world.subscribe(0, EVERY_SECOND, Start::Now);
        }
        world.run(5000);
        let waits = Vec::from_iter(world.users[0].queries[1..].iter().map(|query| query.first_wait()));
        assert!(waits.iter().all(|wait| *wait < ms(3000)), "datagrams: {datagrams}, {waits:?}");
    }
}

/// After 40 s of a query whose prefix covers hundreds of these idle symbols, at a relay so many milliseconds away.
fn far_prefix(symbols: u32, one_way_ms: u64) -> World {
    let spec = MarketSpec { rate: 30_000, symbols, zipf: 0.0, ..MarketSpec::default() };
    let mut world = genesis(true, 1);
    world.exchange.trading = Trading::Market(Arc::new(Market::new(&spec, 0).unwrap()));
    world.run(2000);
    world.exchange.trading = Trading::Few(4);
    delay(&mut world, 0, one_way_ms);
    world.run(8000);
    // No relay foresees this start, so the query begins a round trip behind.
    let user = world.join(NO_QUERY);
    world.subscribe(user, "SELECT count FROM trades WHERE symbol LIKE 'A%' WINDOW 1s", Start::Newest);
    world.run(40_000);
    world
}

/// Each live update takes 3 kB. But a return to trains takes two round trips, and no train holds the catch-up for those.
#[test]
fn a_far_query_that_has_needed_a_stream_stays_fresh() {
    let world = far_prefix(7500, 180);
    let stales = world.users[0].stales(0);
    assert!(stales.iter().all(|at| *at < ms(20_000)) && world.users[0].connections > 1, "{stales:?}");
    assert_safe(&world);
    assert!(
        world.users[0].results(0).last().is_some_and(|last| last.fresh && last.at + ms(200) > world.now())
    );
}

/// A train holds five epochs of this catch-up, and the query takes a stream only once it has fallen behind.
#[test]
#[should_panic(expected = "it turned stale")]
fn known_issue_far_trains_that_lose_ground_are_left_in_time() {
    let turns_stale = |one_way_ms| {
        let world = far_prefix(4500, one_way_ms);
        world.users[0].stales(0).last() > world.users[0].results(0).first().map(|first| &first.at)
    };
    assert!(!turns_stale(180), "the control is stale");
    assert!(!turns_stale(280), "it turned stale");
}
