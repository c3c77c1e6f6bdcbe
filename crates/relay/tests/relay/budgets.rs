//! A query is weighed by what it asks for.

use std::net::Ipv4Addr;

use tickproof_core::{Epoch, Price, Qty, Query, Refusal, Side, Submission};
use tickproof_protocol::Entry;

use crate::peer::{Note, Peer, dial_from};
use crate::source::{Source, TestRelay, wait_until};

const BYTES_PER_SECOND: u64 = 20_000;

fn frugal_relay(source: &Source) -> TestRelay {
    let relay = source.relay(|config| config.limits.query_bytes_per_second = BYTES_PER_SECOND);
    relay.catch_up(source);
    relay
}

/// Waits for a query's first result.
fn first_result(source: &Source, relay: &TestRelay, query: &str, first: Epoch) -> Result<(), Note> {
    let mut peer = Peer::connect(source, relay);
    peer.subscribe(query, first);
    while peer.due() == first && peer.notes.is_empty() {
        peer.read_frame();
    }
    peer.notes.pop_front().map_or(Ok(()), Err)
}

#[test]
fn the_past_is_not_weighed_by_the_present() {
    let mut source = Source::new(1);
    source.step(39);
    source.trades_per_epoch = 3000;
    source.step(60);
    let (relay, feed) = (frugal_relay(&source), source.file.feed);
    let refusal = |query: &str, first| match first_result(&source, &relay, query, Epoch(first)) {
        Err(Note::Refused(_, refusal, _)) => Some(refusal),
        outcome => outcome.map(|()| None).unwrap(),
    };
    let receipt = |start, end| {
        let query =
            Query::over("SELECT * FROM trades", feed.start_ns(Epoch(start)), feed.start_ns(Epoch(end)));
        refusal(&query.unwrap().text, end - 1)
    };
    assert_eq!([receipt(10, 20), receipt(60, 62), receipt(40, 100)], [None, None, Some(Refusal::OverLimit)]);
    assert_eq!(receipt(0, 50), None, "a burst at its end");
    let replays = [15, 60, 99].map(|first| refusal("SELECT * FROM trades WINDOW 100ms", first));
    assert_eq!(replays, [None, Some(Refusal::Busy), Some(Refusal::Busy)]);
}

#[test]
fn a_first_window_of_every_symbol_is_weighed_without_paths_and_not_by_its_busiest() {
    let mut source = Source::new(500);
    source.step(31);
    let list = |source: &mut Source, numbers: std::ops::Range<u32>| {
        let names = Vec::from_iter(numbers.map(|number| format!("X{number}")));
        let trade =
            |symbol| Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
        source.step_with(names.iter().map(|name| trade(name)));
        source.step(80);
    };
    let query = "SELECT symbol, high FROM trades WHERE qty < 333.333 GROUP BY symbol WINDOW 1s EVERY 2s";
    // An idle lane takes about 100 bytes, and the budget allows 600,000.
    list(&mut source, 0..4000);
    assert!(first_result(&source, &frugal_relay(&source), query, source.newest()).is_ok());
    list(&mut source, 4000..8000);
    let outcome = first_result(&source, &frugal_relay(&source), query, source.newest());
    assert!(matches!(outcome, Err(Note::Refused(_, Refusal::OverLimit, _))), "{outcome:?}");
}

#[test]
fn idle_symbols_are_weighed_at_what_they_take_live() {
    let mut source = Source::new(1);
    let names = Vec::from_iter((0..3000).map(|number| format!("CU{number}")));
    let trade = |symbol| Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" };
    source.step_with(names.iter().map(|name| trade(name)));
    source.step(100);
    let relay = source.relay(|_| {});
    for query in [
        "SELECT symbol, last FROM trades WHERE symbol LIKE 'CU%' GROUP BY symbol WINDOW 1m",
        "SELECT symbol, volume FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 5s",
        "SELECT volume FROM trades WHERE symbol LIKE 'CU%' WINDOW 5s",
        "SELECT * FROM trades WHERE symbol LIKE 'CU%' WINDOW 5s",
    ] {
        assert_eq!(first_result(&source, &relay, query, source.newest()), Ok(()), "{query}");
    }
}

const DEBTOR: Ipv4Addr = Ipv4Addr::new(127, 3, 0, 1);

/// A subscriber whose query is in debt, and has yet to get one large epoch.
fn indebted() -> (Source, TestRelay, Peer) {
    let mut source = Source::new(1);
    let relay = frugal_relay(&source);
    let mut peer = Peer::over(&source, dial_from(DEBTOR, &relay));
    peer.subscribe("SELECT * FROM trades WINDOW 1s", source.newest());
    peer.follow(&source);
    // The first of these shows that it is costly, and the second takes more than its savings.
    source.trades_per_epoch = 40_000;
    for _ in 0..2 {
        source.step(1);
        peer.follow(&source);
    }
    wait_until("it was held back", || relay.metric("delayed_total") > 0.0);
    source.step(1);
    source.trades_per_epoch = 1;
    (source, relay, peer)
}

#[test]
fn a_new_lease_does_not_cancel_a_querys_debt() {
    let (source, relay, peer) = indebted();
    let mut peer = peer.resume_over(&source, dial_from(DEBTOR, &relay));
    let refusal = peer.try_follow(&source);
    assert!(
        matches!(&refusal, Err(Note::Refused(_, Refusal::Busy, why)) if why.contains("budget")),
        "{refusal:?}"
    );
}

#[test]
fn a_debt_does_not_keep_out_the_same_subscription_from_another_address() {
    let (source, relay, peer) = indebted();
    let mut other = peer.resume(&source, &relay);
    other.follow(&source);
    other.assert_exact(&source);
}

/// A known issue: it sends just what the debtor would on a new lease.
#[test]
#[should_panic(expected = "its twin is kept out")]
fn nor_its_twin_at_the_same_address() {
    let (source, relay, debtor) = indebted();
    let (cursor, text) = (debtor.cursor(0), "SELECT * FROM trades WINDOW 1s");
    let [control, twin] = [Ipv4Addr::new(127, 3, 0, 2), DEBTOR].map(|address| {
        let mut peer = Peer::over(&source, dial_from(address, &relay));
        peer.want(vec![Entry { id: 0, lacking: false, cursor, text }], None);
        peer.read_frame();
        peer.notes.iter().any(|note| matches!(note, Note::Refused(..)))
    });
    assert!(!control, "one at another address is refused");
    assert!(!twin, "its twin is kept out");
}

#[test]
fn results_that_one_asks_for_again_keep_no_other_at_its_address_out() {
    const QUERY: &str = "SELECT * FROM trades WINDOW 1s";
    let mut source = Source::new(1);
    let relay = frugal_relay(&source);
    let [mut greedy, mut other] = [(); 2].map(|()| {
        let mut peer = Peer::over(&source, dial_from(DEBTOR, &relay));
        peer.subscribe(QUERY, source.newest());
        peer.follow(&source);
        peer
    });
    let again = Entry { id: 0, lacking: true, cursor: greedy.cursor(0), text: QUERY };
    source.trades_per_epoch = 40_000;
    source.step(1);
    source.trades_per_epoch = 1;
    greedy.follow(&source);
    other.follow(&source);
    assert_eq!(relay.metric("delayed_total"), 0.0, "that epoch alone holds nobody back");
    wait_until("it was held back", || {
        greedy.want(vec![again], None);
        relay.metric("delayed_total") > 0.0
    });
    let mut other = other.resume_over(&source, dial_from(DEBTOR, &relay));
    other.settle();
    assert!(other.notes.is_empty(), "{:?}", other.notes);
    source.step(1);
    other.follow(&source);
    other.assert_exact(&source);
}

#[test]
fn a_query_that_returns_after_its_debt_is_charged_for_what_it_missed() {
    let (mut source, relay, mut peer) = indebted();
    peer.send(&tickproof_protocol::Request::Drop(0));
    peer.settle();
    source.step(400);
    relay.catch_up(&source);
    let delays = relay.metric("delayed_total");
    let mut peer = peer.resume_over(&source, dial_from(DEBTOR, &relay));
    let place = peer.cursor(0);
    while peer.cursor(0) == place && peer.notes.is_empty() {
        peer.read_frame();
    }
    wait_until("it was held back again", || relay.metric("delayed_total") > delays);
    source.step(600);
    peer.follow(&source);
    peer.assert_exact(&source);
}

#[test]
fn a_query_counts_by_its_memory_where_that_is_more_than_its_text() {
    let source = Source::new(1);
    let relay = source.relay(|config| config.limits.queries = 200);
    let names = Vec::from_iter((0..512).map(|number| format!("'{number}'"))).join(",");
    let query = |kinds| {
        format!("SELECT volume FROM trades WHERE symbol IN ({names}) AND kind IN ({kinds}) WINDOW 1s")
    };
    let outcome = first_result(&source, &relay, &query("'a','b','c','d','e','f','g','h'"), source.newest());
    assert!(matches!(outcome, Err(Note::Refused(Some(0), Refusal::Busy, _))), "{outcome:?}");
    assert_eq!(relay.metric("queries"), 0.0);
    assert_eq!(first_result(&source, &relay, &query("'regular'"), source.newest()), Ok(()));
}
