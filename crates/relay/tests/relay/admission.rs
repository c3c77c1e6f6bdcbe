//! Who is refused, and that the refusal says why.

use tickproof_core::{Price, Qty, Refusal, Side, Submission};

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
#[ignore = "long"]
fn silent_connections_give_way_when_files_run_out() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| config.limits.files = 40);
    let mut held = [Peer::held(&source, &relay, VWAP)];
    let mut silent: Vec<_> = (0..40).map(|_| Peer::silent(&source, dial(&relay))).collect();
    silent[39].expect_refusal(None, Refusal::Congested, "no open files left");
    hold(&mut source, &mut held, 10);
    for peer in &mut silent[..29] {
        assert_eq!(peer.note(), Note::Closed);
    }
    Peer::held(&source, with_a_clear_door(&relay), VWAP);
    hold(&mut source, &mut held, 2);
}

#[test]
fn a_query_past_the_byte_budget_is_told_so_and_for_good_only_if_it_is_no_burst() {
    // With epochs of a second, five minutes are soon over.
    let mut source = Source::with_epochs_of(1_000_000_000, 10);
    source.step(40);
    source.trades_per_epoch = 500;
    source.step(10);
    let relay = source.relay(|config| config.limits.query_bytes_per_second = 3000);
    let mut held = [Peer::held(&source, &relay, "SELECT * FROM trades WHERE symbol = 'S1' WINDOW 1s")];
    for (refusal, epochs) in [(Refusal::Busy, 40), (Refusal::Busy, 270), (Refusal::OverLimit, 5)] {
        for query in [EVERYTHING, "SELECT * FROM trades WINDOW 5m EVERY 1m"] {
            Peer::join(&source, &relay, query).expect_refusal(
                Some(0),
                refusal,
                "byte budget for one is 3000",
            );
        }
        hold(&mut source, &mut held, epochs);
        relay.catch_up(&source);
    }
}

#[test]
fn a_filtered_row_for_every_symbol_is_refused_at_once_if_its_first_window_is_past_the_budget() {
    let mut source = Source::new(10);
    let symbols: Vec<_> = (0..2000).map(|index| format!("X{index}")).collect();
    let (price, qty) = (Price(1), Qty(1));
    source.step_with(symbols.iter().map(|symbol| Submission {
        symbol,
        price,
        qty,
        side: Side::Buy,
        reference: "",
    }));
    source.step(20);
    let relay = source.relay(|config| config.limits.query_bytes_per_second = 5000);
    let query = "SELECT symbol, count FROM trades WHERE qty > 1000000 GROUP BY symbol WINDOW 1s EVERY 1s";
    Peer::join(&source, &relay, query).expect_refusal(Some(0), Refusal::OverLimit, "first result over 20");
    Peer::held(&source, &source.relay(|_| {}), query);
}

#[test]
#[ignore = "long"]
fn an_update_too_long_for_a_frame_is_refused_and_the_connection_carries_on() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| config.limits.query_bytes_per_second = 8 << 20);
    let mut peer = Peer::held(&source, &relay, VWAP);
    // The query's bound cuts every symbol's leaves, so its first window needs all of one very full epoch, and a leaf
    // for each of the symbols that were listed before.
    let symbols: Vec<_> = (0..160_000).map(|index| format!("{index:064}")).collect();
    let reference = "r".repeat(64);
    for (symbols, trades) in symbols.chunks(40_000).zip([1, 1, 1, 12]) {
        source.step_with((0..trades * symbols.len()).map(|index| Submission {
            symbol: &symbols[index / trades],
            price: Price((index % 2) as i64 * 1_000_000_000),
            qty: Qty(1),
            side: Side::Buy,
            reference: &reference,
        }));
        peer.follow(&source);
    }
    peer.subscribe(
        "SELECT symbol, count FROM trades WHERE price > 0 GROUP BY symbol WINDOW 100ms",
        source.newest(),
    );
    peer.expect_refusal(Some(1), Refusal::OverLimit, "a frame holds 67108864");
    hold(&mut source, &mut [peer], 2);
}

#[test]
fn queries_have_limits() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| (config.limits.queries_per_subscriber, config.limits.queries) = (2, 3));
    let mut peers = [(); 2].map(|()| Peer::held(&source, &relay, VWAP));
    peers[0].subscribe(VWAP, source.newest());
    peers[0].follow(&source);
    for (peer, refusal, words) in
        [(0, Refusal::OverLimit, "at most 2 queries"), (1, Refusal::Busy, "as many queries")]
    {
        let peer = &mut peers[peer];
        peer.subscribe(VWAP, source.newest());
        peer.expect_refusal(Some(peer.queries.len() as u32 - 1), refusal, words);
    }
    hold(&mut source, &mut peers, 3);
}

#[test]
fn a_connection_with_many_queries_gets_them_all_over_several_turns() {
    let mut source = Source::new(300);
    let relay = source.relay(|_| {});
    let mut peers = [(); 2].map(|()| Peer::held(&source, &relay, VWAP));
    (0..300).for_each(|_| peers[0].subscribe("SELECT * FROM trades WINDOW 100ms", source.newest()));
    for _ in 0..5 {
        hold(&mut source, &mut peers, 1);
        peers[0].want(Vec::new(), None);
    }
}
