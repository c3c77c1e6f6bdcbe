//! Clients of other releases.

use tickproof_core::{Price, Qty, Refusal, Side, Submission};
use tickproof_protocol::Revision;

use crate::peer::Peer;
use crate::source::Source;

const BOARD: &str = "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 1s";

/// Starts a relay, and gives one client for each transport.
fn by_both_transports(check: impl Fn(&Source, Peer)) {
    let mut source = Source::new(20);
    source.step(5);
    let relay = source.relay(|_| {});
    relay.catch_up(&source);
    check(&source, Peer::connect(&source, &relay));
    check(&source, Peer::by_datagram(&source, relay.address()));
}

#[test]
fn a_client_that_is_too_old_is_told_to_upgrade() {
    by_both_transports(|source, mut peer| {
        peer.revision = Revision::TIMELINES;
        peer.subscribe(BOARD, source.newest());
        peer.expect_refusal(None, Refusal::Invalid, "upgrade this client to release 0.5.0 or later");
        assert!(peer.queries[0].1.is_empty());
    });
}

#[test]
fn an_unknown_extension_is_skipped_if_its_tag_is_odd_and_refused_if_it_is_even() {
    by_both_transports(|source, mut peer| {
        peer.extensions = vec![99, 2, 7, 7];
        peer.subscribe(BOARD, source.newest());
        peer.follow(source);
        peer.assert_exact(source);
    });
    by_both_transports(|source, mut peer| {
        peer.extensions = vec![98, 2, 7, 7];
        peer.subscribe(BOARD, source.newest());
        peer.expect_refusal(None, Refusal::Invalid, "its operator must upgrade it");
    });
}

#[test]
fn the_oldest_client_is_served_through_a_stint_a_new_kind_and_an_amendment() {
    let mut source = Source::new(20);
    source.begin_stint();
    source.step(30);
    let relay = source.relay(|_| {});
    relay.catch_up(&source);
    let mut peer = Peer::connect(&source, &relay);
    peer.revision = Revision::OLDEST;
    peer.subscribe(BOARD, source.newest());
    peer.follow(&source);
    let trade = Submission { symbol: "COPPER", price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
    source.step_as("odd".parse().unwrap(), [trade].into_iter());
    peer.follow(&source);
    source.bust_the_first_trade();
    peer.follow(&source);
    peer.assert_exact(&source);
}
