//! How soon a new subscriber has its first results, and that a relay which foresees their start decides nothing.

use std::sync::Arc;
use std::time::Duration;

use tickproof_delivery::{Choice, Start};
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{assert_well, quantile};
use tickproof_sim::net::Paths;
use tickproof_sim::{EPOCH, Trading, Transport, User, World, ms};

use crate::support::*;

/// Each with the round trips of its handshakes, and the one that brings the first window.
const TRANSPORTS: [(Transport, u32); 3] =
    [(Transport::Datagram, 2), (Transport::Stream, 2), (Transport::Browser, 3)];

fn first_wait(user: &User) -> Duration {
    user.queries.iter().map(|query| query.first_wait()).max().unwrap()
}

fn nothing_has_failed(world: &World) -> bool {
    world.users.iter().all(|user| user.subscriber.stats(user.clock(world.now())).counts.unverified == 0)
}

#[test]
fn first_windows_come_with_the_answer_to_the_first_request() {
    const SINCE: &str = "SELECT volume FROM trades WHERE symbol = 'GOLD' SINCE EACH 1m EVERY 100ms";
    for (transport, round_trips) in TRANSPORTS {
        let mut world = started(true, 1);
        world.set_transport(transport);
        delay(&mut world, 0, 74);
        for _ in 0..10 {
            world.join(&[VWAP, TABLE, BARS, SINCE]);
            world.run(110);
        }
        world.run(3000);
        assert_well(&world);
        let longest = world.users.iter().map(first_wait).max().unwrap();
        assert!(longest < ms(150) * round_trips + EPOCH + ms(40), "{transport:?}: {longest:?}");
    }
}

#[test]
fn a_relay_foresees_the_start_that_its_advice_on_spreading_gives() {
    let mut world = started(false, 1);
    world.conduct(0).spread = 10;
    delay(&mut world, 0, 74);
    join(&mut world, 40, &[EVERY_SECOND]);
    world.run(4000);
    assert_well(&world);
    let firsts = Vec::from_iter(world.users.iter().map(|user| user.results(0)[0]));
    assert!(
        firsts
            .iter()
            .any(|first| first.epoch().0 > firsts[0].epoch().0 + 2
                || first.epoch().0 + 2 < firsts[0].epoch().0)
    );
    assert!(firsts.iter().all(|first| first.wait() < ms(120)), "{firsts:?}");
}

/// The exchange halts, so that it answers several nonces at once. A query that was added meanwhile was not offered with the
/// first. Its window is longer than the feed, so every start has a first update from epoch 0.
#[test]
fn a_relay_that_has_foreseen_another_start_is_not_blamed() {
    for (transport, _) in TRANSPORTS {
        let mut world = started(true, 1);
        world.set_transport(transport);
        world.conduct(0).spread = 3;
        delay(&mut world, 0, 70);
        join(&mut world, 40, NO_QUERY);
        (0..40).for_each(|user| _ = world.subscribe(user, VWAP, Start::Newest));
        world.run(3000);
        world.exchange.down = true;
        world.run(2500);
        (0..40).for_each(|user| _ = world.subscribe(user, VWAP, Start::Newest));
        world.run(200);
        for user in 0..40 {
            world.subscribe(
                user,
                "SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 24h EVERY 1s",
                Start::Now,
            );
        }
        world.run(1600);
        world.exchange.down = false;
        world.run(8000);
        assert!(nothing_has_failed(&world), "{transport:?}");
        assert!(world.users.iter().all(|user| user.results(2).last().is_some_and(|last| last.fresh)));
    }
}

/// As in the benchmark, a round trip counts as at most 40 ms.
#[test]
#[ignore = "sweep"]
fn joiners_on_far_paths_that_lose_packets_have_results_within_800_ms() {
    let market =
        Arc::new(Market::new(&MarketSpec { rate: 2000, symbols: 2000, ..MarketSpec::default() }, 0).unwrap());
    let list = |first| {
        let names = Vec::from_iter((first..2000).step_by(140).map(|rank| format!("'{}'", market.name(rank))));
        format!(
            "SELECT symbol, open, close FROM trades WHERE symbol IN ({}) GROUP BY symbol WINDOW 24h EVERY 1s",
            names.join(", ")
        )
    };
    for (transport, _) in TRANSPORTS {
        let mut world = World::new(Paths::Wide, 6, 0);
        (world.options.choice, world.exchange.trading) = (Choice::Spread, Trading::Market(market.clone()));
        world.set_transport(transport);
        world.run(5000);
        for user in 0..2000 {
            world.join(&[list(user % 70), list(70 + user % 70)]);
            world.run(5);
        }
        world.run(3000);
        assert!(nothing_has_failed(&world));
        let judged =
            |user| first_wait(&world.users[user]) - world.net.round_trip(user, 0).saturating_sub(ms(40));
        let mut waits = Vec::from_iter((0..world.users.len()).map(judged));
        waits.sort();
        assert!(quantile(&waits, 0.99) < ms(800), "{transport:?}: {:?}", quantile(&waits, 0.99));
    }
}
