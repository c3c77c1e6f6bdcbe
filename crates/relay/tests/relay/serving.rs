//! A relay with room to spare.

use std::io::{ErrorKind, Read};
use std::net::TcpListener;

use tickproof_core::{Epoch, Refusal};
use tickproof_protocol::Entry;

use crate::peer::{EVERYTHING, Note, Peer, VWAP, dial, hold};
use crate::source::{Source, wait_until};

const MIX: [&str; 7] = [
    VWAP,
    "SELECT * FROM trades WHERE symbol = 'S2' AND price > 50 WINDOW 3s",
    "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 6s EVERY 1s",
    "SELECT open, high, low FROM trades WHERE symbol IN ('S3', 'S4') WINDOW 5s EVERY 500ms ALIGNED",
    "SELECT count FROM trades WHERE side = 'buy' AND price < 20 WINDOW 4s EVERY 300ms",
    "SELECT volume FROM trades WHERE symbol = 'S5' WINDOW 2s EVERY 7s",
    EVERYTHING,
];

fn mixed(source: &Source, mut peer: Peer) -> Peer {
    MIX.iter().for_each(|query| peer.subscribe(query, source.newest()));
    peer
}

#[test]
fn results_are_exact_alone_and_on_a_shared_connection() {
    let mut source = Source::new(100);
    source.step(70);
    let relay = source.relay(|_| {});
    let mut peers = Vec::from(MIX.map(|query| Peer::join(&source, &relay, query)));
    peers.push(mixed(&source, Peer::connect(&source, &relay)));
    hold(&mut source, &mut peers, 150);
    assert_eq!(relay.subscribers(), peers.len());
    peers.clear();
    wait_until("all was given back", || relay.metric("connections") + relay.metric("queries") == 0.0);
}

#[test]
fn a_relay_that_stops_at_once_resets_its_connections() {
    let source = Source::new(100);
    let relay = source.relay(|_| {});
    let mut socket = dial(&relay);
    wait_until("it was taken in", || relay.metric("connections") == 1.0);
    drop(relay);
    assert_eq!(socket.read_exact(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn a_cursor_resumes_on_a_downstream_relay_however_old_or_new_it_is() {
    let mut source = Source::new(100);
    let first = source.relay(|_| {});
    let second = source.relay(|config| config.upstreams = vec![first.address().to_string()]);
    let mut peer = mixed(&source, Peer::connect(&source, &first));
    for (away, relay) in [(0, &second), (3, &first), (40, &second), (300, &first)] {
        hold(&mut source, std::slice::from_mut(&mut peer), 10);
        source.step(away);
        peer = peer.resume(&source, relay);
    }
    peer.subscribe(VWAP, Epoch(source.newest().0 + 70));
    hold(&mut source, &mut [peer], 80);
}

#[test]
fn nothing_of_a_retired_key_follows_the_new_one() {
    let mut source = Source::new(2000);
    source.step(60);
    let relay = source.relay(|_| {});
    let mut peer = mixed(&source, Peer::connect(&source, &relay));
    for _ in 0..40 {
        source.rotate_key();
        source.step(1);
        peer.read_frame();
    }
    hold(&mut source, &mut [peer], 2);
}

#[test]
fn a_relay_whose_disk_predates_a_key_refuses_those_who_have_seen_it() {
    let mut source = Source::new(10);
    source.step(70);
    let dir = source.relay(|_| {}).stop();
    source.rotate_key();
    source.step(1);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off =
        source.start_relay(dir, |config| config.upstreams = vec![silent.local_addr().unwrap().to_string()]);
    wait_until("the disk was read", || cut_off.view().is_some());
    let join = |relay, lowest_serial| {
        let mut peer = Peer::connect(&source, relay).knowing(lowest_serial);
        peer.subscribe(VWAP, source.newest());
        peer
    };
    join(&cut_off, 11).expect_refusal(None, Refusal::Busy, "has not caught up");
    join(&cut_off, 10).settle();

    let relay = source.relay_in(cut_off.stop(), |_| {});
    let mut peer = Peer::connect(&source, &relay).knowing(11);
    peer.subscribe(VWAP, source.newest());
    hold(&mut source, &mut [peer], 1);
}

#[test]
fn a_lone_joiner_starts_at_once_and_a_crowd_is_spread() {
    let mut source = Source::new(10);
    let relay = source.relay(|_| {});
    for (crowd, spread) in [(1, 1..=1), (400, 3..=10)] {
        let ask = |_| {
            let mut peer = Peer::connect(&source, &relay);
            peer.ask_time();
            peer.settle();
            peer
        };
        let mut peers: Vec<_> = (0..crowd).map(ask).collect();
        wait_until("a nonce reached the exchange", || source.has_nonce());
        for _ in 0..10 {
            source.step(1);
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        let advice = peers.iter_mut().map(|peer| {
            let Note::Time(spread) = peer.note() else { panic!("no time") };
            spread
        });
        let widest = advice.max().unwrap();
        assert!(spread.contains(&widest), "{crowd} were spread over {widest} epochs");
        relay.catch_up(&source);
    }
}

#[test]
fn a_bad_query_is_refused_and_the_connection_carries_on() {
    let mut source = Source::new(10);
    source.step(50);
    let relay = source.relay(|_| {});
    let mut peer = Peer::held(&source, &relay, VWAP);
    let mut cursor = peer.cursor(0);
    cursor.known = Epoch(0);
    for (id, query, words) in [
        (7, "SELECT nonsense", "nonsense"),
        (8, "SELECT * FROM trades WINDOW 150ms", "whole number of epochs"),
        (9, VWAP, "cursor does not fit"),
    ] {
        peer.want(vec![Entry { id, lacking: false, cursor, text: query }], None);
        peer.expect_refusal(Some(id), Refusal::Invalid, words);
    }
    hold(&mut source, &mut [peer], 3);
}

#[test]
fn a_bad_connection_is_told_why_and_closed() {
    let source = Source::new(10);
    let relay = source.relay(|_| {});
    let mut of_another_feed = Source::new(0);
    of_another_feed.file.feed.id.0[0] ^= 1;
    Peer::join(&of_another_feed, &relay, VWAP).expect_refusal(None, Refusal::Invalid, "another feed");
    for (bytes, words) in [
        (&b"TPS1"[..], "upgrade the older of the two programs"),
        (b"TPS9", "upgrade the older of the two programs"),
        (b"TPS2\xff\xff\x7f", "too long"),
        (b"TPS2\x01\xee", "unknown request"),
    ] {
        let mut peer = Peer::silent(&source, dial(&relay));
        bytes.chunks(1).for_each(|byte| peer.write(byte));
        peer.expect_refusal(None, Refusal::Invalid, words);
        assert_eq!(peer.note(), Note::Closed);
    }
}

#[test]
fn expired_history_is_refused_as_gone() {
    let mut source = Source::new(10);
    let short = |config: &mut tickproof_relay::Config| config.keep_trades = std::time::Duration::from_secs(5);
    let (deleted, keeps) = (source.relay(short), source.relay(|_| {}));
    for _ in 0..10 {
        source.step(32);
        deleted.catch_up(&source);
    }
    // One relay had the trades and let them go. This one starts from a checkpoint and never fetches them.
    let never_had = source.relay(short);
    let ask = |relay| {
        let mut peer = Peer::connect(&source, relay);
        peer.subscribe("SELECT * FROM trades WINDOW 1s", Epoch(20));
        peer
    };
    for relay in [&deleted, &never_had] {
        ask(relay).expect_refusal(Some(0), Refusal::HistoryGone, "its trades go back to 1970-01-01T00:00:");
        Peer::held(&source, relay, "SELECT * FROM trades WINDOW 4s").assert_exact(&source);
    }
    let mut served = ask(&keeps);
    served.follow(&source);
    served.assert_exact(&source);
}

#[test]
fn a_draining_relay_admits_nobody_and_serves_its_subscribers_until_they_leave() {
    let mut source = Source::new(10);
    let relay = source.relay(|_| {});
    let mut early = Peer::connect(&source, &relay);
    // Connections are dealt in turn, so each thread has one of these.
    let mut peers = [(); 2].map(|()| Peer::held(&source, &relay, VWAP));
    relay.drain();
    assert_eq!(relay.readiness()(), Err("draining".into()));
    peers.iter_mut().for_each(|peer| peer.expect_refusal(None, Refusal::Draining, "about to stop"));
    early.subscribe(VWAP, source.newest());
    early.expect_refusal(None, Refusal::Busy, "about to stop");
    wait_until("the port was closed", || std::net::TcpStream::connect(relay.address()).is_err());
    hold(&mut source, &mut peers, 5);
    drop(peers);
    wait_until("it was empty", || relay.subscribers() == 0);
}
