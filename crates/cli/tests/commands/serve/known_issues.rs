//! What `serve` should do, and does not yet. See `docs/known-issues.md`.

use super::rig::Server;
use crate::support::Network;

const QUERY: &str = "SELECT count FROM trades WHERE symbol = 'TYPO' WINDOW 1s";

#[test]
#[should_panic(expected = "the late reader is not told")]
fn every_reader_is_told_of_a_symbol_that_has_never_traded() {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let [early, late] = [QUERY; 2].map(|query| {
        let mut reader = server.watch(query);
        reader.until(|event| event["fresh"] == true);
        reader
    });
    assert_eq!(early.count("never_traded"), 1);
    assert_eq!(late.count("never_traded"), 1, "the late reader is not told");
}

#[test]
#[should_panic(expected = "an honest relay is blamed")]
fn an_id_of_a_timeline_that_the_feed_never_had_blames_no_relay() {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let epoch = &server.watch(QUERY).result()["epoch"];
    let outcome = server
        .resume(QUERY, &format!("{epoch}@7"))
        .until(|event| ["rejected", "ended", "result"].iter().any(|name| event["event"] == *name));
    assert_ne!(outcome["event"], "rejected", "an honest relay is blamed");
}
