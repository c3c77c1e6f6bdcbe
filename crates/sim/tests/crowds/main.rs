//! Crowds on 60 relays, each case on a far and a mixed network, by datagram and by stream.
//!
//! `TICKPROOF_SEED=N` replaces the seed, which also decides what limits the relays in each run.

mod overload;
mod passing;
mod search;
mod shaky;

use tickproof_sim::cases::{Limit, Setup};
use tickproof_sim::in_parallel;
use tickproof_sim::net::Paths;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LINKS: &[Limit] = &[Limit::Packets, Limit::ShortQueue, Limit::Bytes, Limit::Policer];
const LIMITS: &[Limit] = &[Limit::Processor, Limit::Packets, Limit::ShortQueue, Limit::Bytes, Limit::Policer];
const NO_LIMIT: &[Limit] = &[Limit::None];

/// Runs a case in each of the four settings. They take `limits` in turn, from a place that differs with the test.
#[track_caller]
fn each(subscribers: usize, limits: &[Limit], case: impl Fn(Setup) + Sync + std::panic::RefUnwindSafe) {
    let seed: u64 = std::env::var("TICKPROOF_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let first = seed as usize + std::thread::current().name().map_or(0, str::len);
    let settings = [(Paths::Far, true), (Paths::Far, false), (Paths::Mixed, true), (Paths::Mixed, false)];
    let failures = in_parallel(settings.into_iter().enumerate(), |(turn, (paths, datagrams))| {
        let limit = limits[(first + turn) % limits.len()];
        let setup = Setup { paths, datagrams, limit, relays: 60, subscribers, load: 0.5, symbols: 200, seed };
        let panic = std::panic::catch_unwind(|| case(setup)).err()?;
        let message =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Some(format!(
            "FAILED {paths:?}, datagrams {datagrams}, {limit:?}, seed {seed}: {}",
            message.unwrap_or_default()
        ))
    });
    let failures: Vec<_> = failures.into_iter().flatten().collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}
