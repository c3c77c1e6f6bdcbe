//! A relay leaves a history that was given up, while subscribers are attached.

use tickproof_core::Refusal;

use crate::peer::Peer;
use crate::source::Source;

#[test]
fn its_open_queries_are_declined_and_can_be_asked_again() {
    let mut source = Source::new(20);
    source.step(40);
    let relay = source.relay(|_| {});
    let queries = [
        "count FROM trades WHERE symbol = 'S9'",
        "* FROM trades WHERE symbol = 'S8'",
        "symbol, high FROM trades GROUP BY symbol",
    ]
    .map(|query| format!("SELECT {query} WINDOW 2s"));
    let peers = queries.each_ref().map(|query| Peer::held(&source, &relay, query));
    // The new history has none of their lanes.
    source.begin_anew(128);
    relay.catch_up(&source);
    for mut peer in peers {
        peer.expect_refusal(Some(0), Refusal::Busy, "given up");
    }
    source.step(5);
    relay.catch_up(&source);
    queries.iter().for_each(|query| Peer::held(&source, &relay, query).assert_exact(&source));
}
