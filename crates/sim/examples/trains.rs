//! Compares trains of datagrams with a stream, for updates of 1 to 30 packets, in simulated time.
//!
//! Each update lists one epoch's trades. One subscriber in five takes one each epoch, and the others one a second.

use std::sync::Arc;

use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{Waits, assert_safe, quantile};
use tickproof_sim::net::Paths;
use tickproof_sim::{Trading, World, in_parallel, ms};

const USERS: usize = 300;

fn measure((paths, rate, datagrams): (Paths, u64, bool)) -> String {
    let (mut world, spec) =
        (World::new(paths, 1, 0), MarketSpec { rate, symbols: 1, ..MarketSpec::default() });
    world.exchange.trading = Trading::Market(Arc::new(Market::new(&spec, 0).expect("the market is sound")));
    world.options.datagrams = datagrams;
    world.run(1000);
    for user in 0..USERS {
        world.join(&[format!(
            "SELECT * FROM trades WINDOW 100ms EVERY {}",
            if user % 5 == 0 { "100ms" } else { "1s" }
        )]);
        world.run(7);
    }
    world.run(5000);
    let usage = |world: &World| [world.net.lines[0].packets.iter().sum(), world.relays[0].stats().bytes];
    let (start, before) = (world.now(), usage(&world));
    world.run(20_000);
    let (waits, after) = (Waits::of(&world, start..world.now() - ms(1000), 0..USERS), usage(&world));
    assert_safe(&world);
    let [packets, bytes] =
        [0, 1].map(|kind| (after[kind] - before[kind]) as f64 / (USERS as f64 * 2.8 * 20.0));
    let [p50, p99] = [0.5, 0.99].map(|share| quantile(&waits.all, share).min(ms(99_999)).as_millis());
    let transport = if datagrams { "trains" } else { "stream" };
    format!(
        "| {paths:?} | {transport} | {bytes:.0} | {packets:.1} | {p50} | {p99} | {:.2} |",
        100.0 * waits.late()
    )
}

fn main() {
    let rates = [200, 4500, 13_000, 27_000, 56_000, 90_000];
    let runs = [Paths::Far, Paths::Mixed].into_iter().flat_map(|paths| rates.map(|rate| (paths, rate)));
    println!(
        "| Network | Transport | Bytes | Packets, both ways | Wait p50, ms | p99 | Late, % |\n|---|---|---|---|---|---|---|"
    );
    let rows =
        in_parallel(runs.flat_map(|(paths, rate)| [(paths, rate, true), (paths, rate, false)]), measure);
    println!("{}", rows.join("\n"));
}
