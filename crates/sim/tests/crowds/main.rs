//! Crowds on 60 relays, each case on a far and a mixed network, by datagram and by stream.
//!
//! `TICKPROOF_SEED=N` replaces the seed, which also decides what limits the relays in each run. The runs that miss their
//! limits today are in `known-misses.txt`.

mod collapses;
mod misses;
mod overload;
mod passing;
mod room;
mod search;
mod shaky;
mod tipping;

use tickproof_sim::cases::{Limit, Setup};
use tickproof_sim::in_parallel;
use tickproof_sim::net::Paths;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LINKS: &[Limit] = &[Limit::Packets, Limit::ShortQueue, Limit::Bytes, Limit::Policer];
const LIMITS: &[Limit] = &[Limit::Processor, Limit::Packets, Limit::ShortQueue, Limit::Bytes, Limit::Policer];
const NO_LIMIT: &[Limit] = &[Limit::None];

fn seed() -> u64 {
    std::env::var("TICKPROOF_SEED").map_or(0, |seed| seed.parse().expect("a number"))
}

/// Runs a case in each of the four settings. They take `limits` in turn, from a place that differs with the test.
#[track_caller]
fn each(subscribers: usize, limits: &[Limit], case: impl Fn(Setup) + Sync + std::panic::RefUnwindSafe) {
    let seed = seed();
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let settings = [(Paths::Far, true), (Paths::Far, false), (Paths::Mixed, true), (Paths::Mixed, false)];
    let complaints = in_parallel(settings.into_iter().enumerate(), |(turn, (paths, datagrams))| {
        let limit = limits[(seed as usize + test.len() + turn) % limits.len()];
        let setup = Setup { paths, datagrams, limit, relays: 60, subscribers, load: 0.5, symbols: 200, seed };
        let transport = if datagrams { "datagram" } else { "stream" };
        misses::complaints(&format!("{test} {paths:?} {transport} {limit:?}, seed {seed}: "), || case(setup))
    });
    let complaints: Vec<_> = complaints.into_iter().flatten().collect();
    assert!(complaints.is_empty(), "\n{}", complaints.join("\n"));
}
