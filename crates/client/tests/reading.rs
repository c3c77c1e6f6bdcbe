//! The client reads before it judges freshness, but long proofs that keep its socket full hold up no event for long.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::TcpListener;
use std::thread;

use tickproof_client::{Client, Event, Options, Start};
use tickproof_core::evidence::{Anchor, Evidence};
use tickproof_core::{
    Digest, Epoch, Feed, FeedFile, Price, PublicKey, Qty, RootKey, Seq, Side, Signer, Submission,
    Subscription,
};
use tickproof_forest::{Batch, Forest, Prover, Retention, Stream, View};
use tickproof_protocol::{Advice, Reply};

const LAST: Epoch = Epoch(999);
const SYMBOLS: u64 = 100;
const SHORT: &str = "SELECT count FROM trades WINDOW 1s";
/// A proof of many small nodes, which is slow for its length.
const LONG: &str = "SELECT * FROM trades WINDOW 100s";
/// Together they take the fastest machine over half a second, and have fewer bytes than 4,096 reads.
const LONG_QUERIES: u32 = 24;

fn history(dir: &tempfile::TempDir) -> Forest {
    let (root, secret) = (RootKey::new(&[1; 32]), [3; 32]);
    let feed = Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
    let signer =
        Signer::new(&secret, root.delegate(&feed, 1, PublicKey::of(&secret), Epoch(0), Epoch::MAX)).unwrap();
    let mut forest = Forest::create(dir, feed, Retention::FOR_EVER).unwrap();
    for epoch in (0..=LAST.0).map(Epoch) {
        let mut batch = Batch::new(Seq(1 + epoch.0 * SYMBOLS));
        for symbol in (0..SYMBOLS).map(|number| format!("S{number}")) {
            let trade =
                Submission { symbol: &symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
            batch.push(feed.start_ns(epoch), &trade);
        }
        forest.extend(batch.index(&feed, epoch), Vec::new(), &signer).unwrap();
    }
    forest.flush().unwrap();
    forest
}

/// Appends the replies that prove a query's first window up to `end`.
fn prove(view: &View, id: u32, query: &str, end: Epoch, out: &mut Vec<u8>) {
    let (subscription, latest) =
        (Subscription::new(view.feed(), &query.parse().unwrap(), LAST).unwrap(), view.latest().unwrap());
    let mut stream = Stream::new(subscription.plan().clone(), subscription.cursor()).unwrap();
    while stream.cursor().known < end {
        let mut bundle = Vec::new();
        Evidence::Delegation(latest.delegation).encode(&mut bundle);
        Anchor::Head(latest.head).encode(&mut bundle);
        assert!(Prover::default().advance_to(view, &mut stream, id, end, &mut bundle).unwrap());
        Reply::Evidence(Advice::default(), &bundle).encode(out);
    }
}

#[tokio::test]
async fn a_result_does_not_wait_for_the_long_proofs_behind_it() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (view, relays) = (history(&dir).view(), vec![listener.local_addr().unwrap().to_string()]);
    let (feed, upstreams) = (*view.feed(), Vec::new());
    let file = FeedFile { lowest_serial: 0, ..FeedFile::new(feed, upstreams, relays) };
    // The relay answers no nonce.
    let (mut client, mut replies) =
        (Client::direct(Options { unconfirmed: true, ..Options::new(&file) }), Vec::new());
    let mut ends = BTreeMap::new();
    for _ in 0..LONG_QUERIES {
        let [short, long] = [SHORT, LONG].map(|query| client.subscribe_from(query, Start::At(LAST)).unwrap());
        prove(&view, short.0, SHORT, LAST.next(), &mut replies);
        ends.insert(short, replies.len() as u64);
        // It stops short of its result, which could fill the client's queue and so end its reading.
        prove(&view, long.0, LONG, LAST, &mut replies);
    }
    let sent = replies.len() as u64;
    let _relay = thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        socket.write_all(&replies).map(|()| socket)
    });

    while !ends.is_empty() {
        match client.next().await.unwrap() {
            Event::Result { query, .. } => {
                let ahead = client.stats().counts.bytes - ends.remove(&query).unwrap();
                assert!(ahead < sent / 3, "{ahead} later bytes of {sent} were checked first");
            }
            event => assert!(!matches!(event, Event::Rejected { .. }), "{event:?}"),
        }
    }
}
