//! Clients from before there were kinds of trade, amendments or timelines.

use tickproof_core::{Price, Qty, Refusal, Side, Submission};
use tickproof_protocol::Revision;

use crate::peer::Peer;
use crate::source::Source;

#[test]
fn at_the_first_kind_an_old_client_is_told_to_upgrade_if_its_proofs_list_every_lane() {
    let mut source = Source::new(20);
    source.step(5);
    let relay = source.relay(|_| {});
    relay.catch_up(&source);
    let queries = [
        ("symbol, count FROM trades GROUP BY symbol", true),
        ("symbol, count FROM trades WHERE side = 'buy' GROUP BY symbol", true),
        ("count FROM trades", false),
        ("* FROM trades WHERE symbol = 'COPPER'", false),
    ];
    let mut peers = Vec::new();
    for ((query, lists_lanes), revision) in
        queries.into_iter().flat_map(|it| [(it, Revision::FIRST), (it, Revision::TIMELINES)])
    {
        let mut peer = Peer::connect(&source, &relay);
        peer.revision = revision;
        peer.subscribe(&format!("SELECT {query} WINDOW 1s"), source.newest());
        peer.follow(&source);
        peers.push((peer, lists_lanes && revision == Revision::FIRST));
    }
    let trade = Submission { symbol: "COPPER", price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
    source.step_as("odd".parse().unwrap(), [trade].into_iter());
    for (mut peer, is_refused) in peers {
        if is_refused {
            peer.expect_refusal(Some(0), Refusal::Invalid, "upgrade");
            assert_eq!(peer.queries[0].1.len(), 1);
        } else {
            peer.follow(&source);
        }
        peer.assert_exact(&source);
    }
}

#[test]
fn at_the_first_amendment_every_old_client_is_told_to_upgrade_and_gets_no_proof_of_it() {
    let mut source = Source::new(20);
    source.step(30);
    let relay = source.relay(|_| {});
    let queries = [
        "count FROM trades",
        "* FROM trades WHERE symbol = 'IDLE'",
        "symbol, vwap FROM trades GROUP BY symbol",
    ];
    let join = |source: &Source, query: &str, revision| {
        let mut peer = Peer::connect(source, &relay);
        peer.revision = revision;
        peer.subscribe(&format!("SELECT {query} WINDOW 1s"), source.newest());
        peer
    };
    let mut peers = [Revision::FIRST, Revision::TIMELINES]
        .map(|revision| queries.map(|query| join(&source, query, revision)));
    peers.as_flattened_mut().iter_mut().for_each(|peer| peer.follow(&source));
    source.bust_the_first_trade();
    relay.catch_up(&source);
    let [old, current] = peers;
    for (mut peer, results) in
        old.map(|peer| (peer, 1)).into_iter().chain([(join(&source, queries[1], Revision::FIRST), 0)])
    {
        peer.expect_refusal(Some(0), Refusal::Invalid, "upgrade");
        assert_eq!(peer.queries[0].1.len(), results);
    }
    for mut peer in current {
        peer.follow(&source);
        peer.assert_exact(&source);
    }
}

#[test]
fn once_history_may_have_branched_an_old_client_is_told_to_upgrade() {
    let mut source = Source::new(20);
    source.begin_stint();
    source.step(5);
    let relay = source.relay(|_| {});
    relay.catch_up(&source);
    let [mut old, mut current] = [Revision::FIRST, Revision::TIMELINES].map(|revision| {
        let mut peer = Peer::connect(&source, &relay);
        peer.revision = revision;
        peer.subscribe("SELECT count FROM trades WINDOW 1s", source.newest());
        peer
    });
    old.expect_refusal(Some(0), Refusal::Invalid, "upgrade");
    assert!(old.queries[0].1.is_empty());
    current.follow(&source);
    current.assert_exact(&source);
}
