//! Who is refused, and that the refusal says why.

use tickproof_core::wire::{Refusal, Request};
use tickproof_core::{Cursor, Digest, Epoch, Price, Qty, Side, Submission};

use crate::peer::{EVERYTHING, Note, Peer, VWAP, dial, hold};
use crate::source::{Source, TestRelay, wait_until};

/// Those of `peers` that got their results. The others must have been refused in this way.
fn admitted(source: &Source, peers: impl Iterator<Item = Peer>, refusal: Refusal) -> Vec<Peer> {
    let keep = |mut peer: Peer| match peer.try_follow(source) {
        Ok(()) => Some(peer),
        Err(Note::Refused(None, kind, _)) if kind == refusal => None,
        Err(note) => panic!("{note:?}"),
    };
    peers.filter_map(keep).collect()
}

fn crowd(source: &Source, relay: &TestRelay, count: usize, refusal: Refusal) -> Vec<Peer> {
    let peers: Vec<_> = (0..count).map(|_| Peer::join(source, relay, VWAP)).collect();
    admitted(source, peers.into_iter(), refusal)
}

/// Waits until those that were refused have given back their files, which is just after they hear of it.
fn with_a_clear_door(relay: &TestRelay) -> &TestRelay {
    wait_until("the refused had gone", || relay.metric("connections") == relay.subscribers() as f64);
    relay
}

#[test]
fn three_times_too_many_subscribers_leave_the_admitted_held() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| config.limits.subscribers = 30);
    let mut peers = crowd(&source, &relay, 90, Refusal::Busy);
    assert_eq!(peers.len(), 30);
    hold(&mut source, &mut peers, 10);
    Peer::join(&source, &relay, VWAP).expect_refusal(None, Refusal::Busy, "full, at 30 subscribers");
    peers.pop();
    wait_until("a seat was free", || relay.subscribers() == 29);
    Peer::held(&source, &relay, VWAP);
}

#[test]
fn a_dead_site_lands_on_two_nearly_full_survivors_without_a_cascade() {
    let mut source = Source::new(10);
    let survivors = [(); 2].map(|()| source.relay(|config| config.limits.files = 100));
    let dying = source.relay(|_| {});
    let displaced = crowd(&source, &dying, 20, Refusal::Busy);
    let join = |relay| {
        admitted(&source, (0..90).map(|_| Peer::join(&source, with_a_clear_door(relay), VWAP)), Refusal::Busy)
    };
    let mut own: Vec<_> = survivors.iter().flat_map(join).collect();
    drop(dying);
    hold(&mut source, &mut own, 2);

    // New subscribers have taken all that they may, and seats are still kept for those who resume.
    let resume =
        |(index, peer): (usize, Peer)| peer.resume(&source, with_a_clear_door(&survivors[index % 2]));
    let resumed = admitted(&source, displaced.into_iter().enumerate().map(resume), Refusal::Busy);
    assert_eq!((own.len(), resumed.len()), (2 * 72, 2 * 2));
    own.extend(resumed);
    hold(&mut source, &mut own, 10);
}

#[test]
fn silent_connections_give_way_when_files_run_out() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| config.limits.files = 40);
    let mut held = [Peer::held(&source, &relay, VWAP)];
    let mut silent: Vec<_> = (0..40).map(|_| Peer::silent(&source, dial(&relay))).collect();
    silent[39].expect_refusal(None, Refusal::Congested, "no open files left");
    hold(&mut source, &mut held, 10);
    for peer in &mut silent[..29] {
        peer.expect_refusal(None, Refusal::Busy, "it has no query");
        assert_eq!(peer.note(), Note::Closed);
    }
    Peer::held(&source, &relay, VWAP);
    hold(&mut source, &mut held, 2);
}

/// Its queries are due a hundred times as often as usual, and are guessed to cost that much more. Measured load is
/// by the clock, and counts each moment that a thread waits for a core, so only such guesses stand out from it.
fn quick_source() -> Source {
    Source::with_epochs_of(1_000_000, 10)
}

#[test]
fn a_crowd_that_would_use_up_the_processor_is_refused_before_it_has() {
    let mut source = quick_source();
    let relay = source.relay(|config| (config.threads, config.limits.load) = (1, 0.2));
    let mut peers = crowd(&source, &relay, 300, Refusal::Congested);
    // The guesses alone admit about 25. Load is by the clock, so a busy machine may admit fewer.
    assert!((1..150).contains(&peers.len()), "{} were admitted", peers.len());
    hold(&mut source, &mut peers, 10);
}

#[test]
fn a_query_past_the_byte_budget_is_told_so_and_the_others_stay_held() {
    let mut source = Source::new(2000);
    source.step(20);
    let relay = source.relay(|config| config.limits.query_bytes_per_second = 100_000);
    let mut held = [Peer::held(&source, &relay, "SELECT * FROM trades WHERE symbol = 'S1' WINDOW 1s")];
    for query in [EVERYTHING, "SELECT * FROM trades WINDOW 5m EVERY 1m"] {
        let mut greedy = Peer::join(&source, &relay, query);
        greedy.expect_refusal(Some(0), Refusal::OverLimit, "byte budget for one is 100000");
    }
    hold(&mut source, &mut held, 5);
}

#[test]
fn an_update_too_long_for_a_frame_is_refused_and_the_connection_carries_on() {
    let mut source = Source::new(10);
    let relay = source.relay(|_| {});
    let mut peer = Peer::held(&source, &relay, VWAP);
    // The query's bound cuts every symbol's leaves, so its first window needs all of two very full epochs.
    let symbols: Vec<_> = (0..40_000).map(|index| format!("{index:064}")).collect();
    let reference = "r".repeat(64);
    for _ in 0..2 {
        source.step_with((0..12 * symbols.len()).map(|index| Submission {
            symbol: &symbols[index / 12],
            price: Price((index % 2) as i64 * 1_000_000_000),
            qty: Qty(1),
            side: Side::Buy,
            reference: &reference,
        }));
        peer.follow(&source);
    }
    peer.subscribe(
        "SELECT symbol, count FROM trades WHERE price > 0 GROUP BY symbol WINDOW 200ms",
        source.newest(),
    );
    peer.expect_refusal(Some(1), Refusal::OverLimit, "a frame holds 67108864");
    peer.queries.pop();
    hold(&mut source, &mut [peer], 2);
}

#[test]
fn queries_nonces_and_requests_have_limits() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| (config.limits.queries_per_connection, config.limits.queries) = (2, 3));
    let mut peers = [(); 2].map(|()| Peer::held(&source, &relay, VWAP));
    peers[0].subscribe(VWAP, source.newest());
    peers[0].follow(&source);
    for (peer, refusal, words) in
        [(0, Refusal::OverLimit, "at most 2 queries"), (1, Refusal::Busy, "as many queries")]
    {
        let peer = &mut peers[peer];
        peer.subscribe(VWAP, source.newest());
        peer.expect_refusal(Some(peer.queries.len() as u32 - 1), refusal, words);
        peer.queries.pop();
    }
    for (request, words) in
        [(Request::Nonce(Digest([1; 32])), "nonces"), (Request::Unsubscribe(0), "requests")]
    {
        let (mut flood, mut bytes) = (Peer::connect(&source, &relay), Vec::new());
        (0..1000).for_each(|_| request.encode(&mut bytes));
        flood.write(&bytes);
        flood.expect_refusal(None, Refusal::OverLimit, words);
    }
    hold(&mut source, &mut peers, 3);
}

#[test]
fn queries_that_come_and_go_leave_no_load_behind() {
    let source = quick_source();
    let relay = source.relay(|config| (config.threads, config.limits.load) = (1, 5.0));
    let mut held = Peer::held(&source, &relay, VWAP);
    let cursor = Cursor { first: Epoch(1000), known: Epoch(1000) };
    for _ in 0..10 {
        let mut passing = Peer::held(&source, &relay, VWAP);
        for id in 1..1000 {
            passing.send(&Request::Subscribe { id, cursor, query: VWAP });
            passing.send(&Request::Unsubscribe(id));
        }
        passing.probe();
    }
    held.subscribe(VWAP, source.newest());
    held.follow(&source);
}

#[test]
fn a_connection_with_many_queries_gets_them_all_over_several_turns() {
    let mut source = Source::new(300);
    let relay = source.relay(|_| {});
    let mut peers = [(); 2].map(|()| Peer::held(&source, &relay, VWAP));
    (0..300).for_each(|_| peers[0].subscribe("SELECT * FROM trades WINDOW 100ms", source.newest()));
    for _ in 0..5 {
        hold(&mut source, &mut peers, 1);
        peers[0].send(&Request::Probe);
    }
}
