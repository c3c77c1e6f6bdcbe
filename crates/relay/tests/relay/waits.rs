//! Queries whose history a relay has yet to fetch.

use std::fs;
use std::time::Duration;

use tickproof_core::{Epoch, Refusal};

use crate::peer::{Note, Peer, VWAP};
use crate::source::{Source, wait_until};

/// Asks for a query whose file never comes, and for another. Returns the refusal, and whether the other was served before it.
fn wait_beside_another() -> (Note, bool) {
    let mut source = Source::new(10);
    let forgetful = source.relay(|config| config.keep_trades = Duration::from_secs(5));
    for _ in 0..10 {
        source.step(32);
        forgetful.catch_up(&source);
    }
    // One upstream has let the trades go, and the other never says.
    let upstreams = [forgetful.address().to_string(), "127.0.0.1:1".into()];
    let relay = source.relay(|config| config.upstreams = upstreams.into());
    Peer::held(&source, &relay, VWAP);

    // By datagram, a subscriber has one job at a time.
    let mut peer = Peer::by_datagram(&source, relay.address());
    peer.subscribe("SELECT * FROM trades WINDOW 1s", Epoch(20));
    peer.subscribe(VWAP, source.newest());
    let first = peer.cursor(1);
    while peer.cursor(1) == first {
        source.step(1);
        peer.read_frame();
    }
    let was_served_first = peer.notes.is_empty();
    let refusal = loop {
        match peer.notes.pop_front() {
            Some(note) => break note,
            None => source.step(1),
        }
        peer.read_frame();
    };
    (refusal, was_served_first)
}

#[test]
#[ignore = "long"]
fn a_query_that_waits_for_a_file_is_soon_refused_for_now_and_the_next_is_served() {
    let (refusal, _) = wait_beside_another();
    assert!(matches!(refusal, Note::Refused(Some(0), Refusal::Busy, _)), "{refusal:?}");
}

#[test]
#[ignore = "long"]
fn nor_does_the_next_wait_for_that_refusal() {
    assert!(wait_beside_another().1, "it was held up");
}

#[test]
#[ignore = "long"]
fn a_relay_is_not_ready_while_it_cannot_store_history() {
    let mut source = Source::new(10);
    let relay = source.relay(|_| {});
    relay.catch_up(&source);
    let (pack, readiness) = (relay.dir.path().join("000000000000.page-0.pack"), relay.readiness());
    let cannot_store = || readiness().is_err_and(|why| why.contains("cannot store history"));
    // Something else has the name of its first pack.
    fs::create_dir(&pack).unwrap();
    source.step(32);
    wait_until("it said so", cannot_store);
    fs::remove_dir(&pack).unwrap();
    source.step(32);
    wait_until("it had recovered", || !cannot_store());
}

#[test]
fn trades_outlast_an_outage_unless_its_pages_pass_the_limit_on_disk() {
    for (disk_bytes, is_kept) in [(100_000_000, true), (200_000, false)] {
        let mut source = Source::with_epochs_of(10_000_000_000, 10);
        source.step(39);
        let configure = |config: &mut tickproof_relay::Config| {
            (config.keep_trades, config.limits.disk_bytes) = (Duration::from_secs(2000), Some(disk_bytes));
        };
        let relay = source.relay(configure);
        relay.catch_up(&source);
        source.trades_per_epoch = 0;
        for _ in 0..40 {
            // Each page comes in far less than half of its time.
            source.step(32);
            relay.catch_up(&source);
        }
        wait_until("it kept what fits", || relay.view().unwrap().epoch(Epoch(20)).is_ok() == is_kept);
    }
}
