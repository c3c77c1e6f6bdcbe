//! What a relay keeps for each subscriber.

use std::alloc::System;
use std::ops::Range;
use std::process::Command;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tickproof_relay::Certificate;

use crate::peer::{Peer, dial};
use crate::source::{Source, TestRelay, wait_until};
use crate::transports::{Messages, certificate};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Set once the test has a process to itself.
const ALONE: &str = "TICKPROOF_TEST_ALONE";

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
    check_heap(2000, 200..2000, None, |source, relay| Peer::by_datagram(source, relay.address()));
}

#[test]
fn a_browser_takes_under_nine_kilobytes() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let ((identity, encrypt), kept_open) = (certificate(), Mutex::new(Vec::new()));
    check_heap(800, 2000..9000, Some(identity), |source, relay| {
        let socket = dial(relay);
        kept_open.lock().push(socket.try_clone().unwrap());
        Peer::over(source, Messages::open(encrypt(socket)))
    });
}

/// Checks that each of a `crowd` of peers that `open` makes adds so many `bytes` to the relay's heap.
fn check_heap(
    crowd: usize,
    bytes: Range<usize>,
    certificate: Option<Arc<Certificate>>,
    open: impl Fn(&Source, &TestRelay) -> Peer + Sync,
) {
    if std::env::var_os(ALONE).is_none() {
        let mut alone = Command::new(std::env::current_exe().unwrap());
        alone.args(["--nocapture", "--exact", std::thread::current().name().unwrap()]).env(ALONE, "1");
        return assert!(alone.status().unwrap().success());
    }
    let mut source = Source::new(20);
    source.step(700);
    let relay = source.relay(|config| (config.threads, config.certificate) = (1, certificate));
    // Each peer is dropped without a word, so only its lease stays.
    let join = |source: &Source, query: &str| {
        let mut peer = open(source, &relay);
        peer.subscribe(query, source.newest());
        peer.follow(source);
    };
    let mut heap_after_a_crowd = || {
        std::thread::scope(|scope| {
            for query in MIX.iter().flat_map(|(share, query)| std::iter::repeat_n(*query, *share)) {
                scope.spawn(|| (0..crowd / 20).for_each(|_| join(&source, query)));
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
    let each = (after - before) / crowd;
    println!("{each} bytes for each subscriber");
    assert!(relay.subscribers() >= 2 * crowd && bytes.contains(&each));
}
