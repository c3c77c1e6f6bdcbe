//! What a relay keeps for each subscriber that has no connection.

use std::alloc::System;
use std::process::Command;

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

use crate::peer::Peer;
use crate::source::{Source, wait_until};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Set once the test has a process to itself.
const ALONE: &str = "TICKPROOF_TEST_ALONE";
const CROWD: usize = 2000;

/// The standard mix in twentieths, but for its boards.
const MIX: [(usize, &str); 6] = [
    (8, "SELECT vwap, volume FROM trades WHERE symbol = 'S1' WINDOW 30s EVERY 1s"),
    (
        3,
        "SELECT symbol, vwap FROM trades WHERE symbol IN ('S0', 'S1', 'S2', 'S3', 'S4', 'S5', 'S6', 'S7', 'S8', 'S9') \
         GROUP BY symbol WINDOW 60s EVERY 1s",
    ),
    (3, "SELECT open, high, low, close, volume FROM trades WHERE symbol = 'S2' WINDOW 60s EVERY 1s"),
    (3, "SELECT * FROM trades WHERE symbol = 'S3' AND price > 1000000 WINDOW 60s"),
    (2, "SELECT * FROM trades WHERE symbol = 'S4' AND qty >= 1000000 WINDOW 60s EVERY 1s"),
    (1, "SELECT count, vwap FROM trades WHERE symbol = 'S5' AND side = 'buy' WINDOW 60s EVERY 1s"),
];

#[test]
fn a_subscriber_by_datagram_takes_under_two_kilobytes() {
    if std::env::var_os(ALONE).is_none() {
        let mut alone = Command::new(std::env::current_exe().unwrap());
        alone.args(["--nocapture", "--exact", std::thread::current().name().unwrap()]).env(ALONE, "1");
        return assert!(alone.status().unwrap().success());
    }
    let mut source = Source::new(20);
    source.step(700);
    let relay = source.relay(|config| config.threads = 1);
    // Each peer is dropped without a word, so only its lease stays.
    let join = |source: &Source, query: &str| {
        let mut peer = Peer::by_datagram(source, relay.address());
        peer.subscribe(query, source.newest());
        peer.follow(source);
    };
    let mut heap_after_a_crowd = || {
        std::thread::scope(|scope| {
            for query in MIX.iter().flat_map(|(share, query)| std::iter::repeat_n(*query, *share)) {
                scope.spawn(|| (0..CROWD / 20).for_each(|_| join(&source, query)));
            }
        });
        let bundles = relay.metric("bundles_total") + relay.subscribers() as f64;
        source.step(10);
        wait_until("all had a live update", || relay.metric("bundles_total") >= bundles);
        let stats = ALLOCATOR.stats();
        stats.bytes_allocated.saturating_sub(stats.bytes_deallocated)
    };
    // The first crowd fills the buffers that all share.
    let (before, after) = (heap_after_a_crowd(), heap_after_a_crowd());
    let each = (after - before) / CROWD;
    println!("{each} bytes for each subscriber");
    assert!(relay.subscribers() >= 2 * CROWD && (200..2000).contains(&each));
}
