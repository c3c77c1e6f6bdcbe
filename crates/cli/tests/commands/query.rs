//! `query` and `symbols`, and a replay's end.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::support::{Ledger, Network, Run};

fn run(network: &Network, command: &str, args: &[&str]) -> Run {
    network.run(&[&[command, "--feed", "feed.toml"], args].concat())
}

#[test]
fn an_interval_gives_one_result_and_a_receipt_that_states_it() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    ledger.publish(&["--rate", "2000", "trades.csv"]).succeeds();
    let (trades, feed) = (ledger.trades(), network.feed_file().feed);
    let [start_ns, end_ns] = [500, 1500].map(|at| feed.end_ns(feed.epoch_at(trades[at].time_ns).unwrap()));
    let (start, end) =
        (start_ns.to_string(), jiff::Timestamp::from_nanosecond(end_ns.into()).unwrap().to_string());
    let query = |args: &[&str]| {
        run(&network, "query", &[&["--json", "--start", &start, "--end", &end], args].concat())
    };

    let [mut result] =
        query(&["--record", "receipt", "SELECT count FROM trades"]).succeeds().events().try_into().unwrap();
    let count = trades.iter().filter(|trade| (start_ns..end_ns).contains(&trade.time_ns)).count();
    assert_eq!((&result["rows"][0]["count"], &result["start_ns"]), (&count.into(), &start.as_str().into()));
    assert!(result["text"].as_str().unwrap().starts_with("SELECT count FROM trades DURING"));
    result.as_object_mut().unwrap().remove("relay");
    result["fresh"] = false.into();
    assert_eq!(run(&network, "verify", &["--json", "receipt"]).succeeds().events(), [result]);

    query(&["--record", "receipt", "SELECT count FROM trades"]).refuses("exists");
    query(&["SELECT count FROM trades WINDOW 1s"]).refuses("WINDOW");
    run(&network, "query", &["--start", "1799150470", "--end", &end, "SELECT count FROM trades"])
        .refuses("seconds");

    let symbols = BTreeSet::from_iter(trades.iter().map(|trade| &*trade.symbol));
    assert_eq!(
        Vec::from_iter(run(&network, "symbols", &[]).succeeds().stdout().lines()),
        Vec::from_iter(symbols)
    );
    let newest =
        run(&network, "query", &["--json", "SELECT count FROM trades WINDOW 1h"]).succeeds().events();
    assert_eq!(newest[0]["rows"][0]["count"], 2000);
}

#[test]
fn a_wait_for_an_interval_that_has_not_ended_can_time_out() {
    let network = Network::start(1);
    let args = [
        "--timeout",
        "0.3",
        "SELECT count FROM trades DURING '2200-01-01T00:00:00Z' TO '2200-01-01T00:01:00Z'",
    ];
    assert!(run(&network, "query", &args).ends_with(1).stderr().contains("no result came"));
}

#[test]
fn a_replay_has_caught_up_when_no_result_is_due_although_its_last_is_old() {
    let network = Network::start(1);
    let query = "SELECT count FROM trades WINDOW 1s EVERY 1h";
    run(&network, "watch", &["--from", "30", "--count", "1", query]).succeeds();
    let mut watch = run(&network, "watch", &["--json", "--from", "0", query]);
    watch.wait_for_event("it catches up", |event| event["event"] == "caught_up");
    let events = watch.killed().events();
    let kinds = events.iter().map(|event: &Value| event["event"].as_str().unwrap());
    assert_eq!(
        Vec::from_iter(kinds.filter(|kind| ["result", "caught_up"].contains(kind))),
        ["result", "caught_up"]
    );
}

#[test]
fn a_symbol_that_has_never_traded_is_named_beside_its_empty_result() {
    let (network, text) = (Network::start(1), "SELECT count FROM trades WHERE symbol = 'copper' WINDOW 1s");
    let run = network.run(&["query", "--feed", "feed.toml", text]).succeeds();
    assert!(run.stdout().contains("count=0") && run.stderr().contains("never traded: query 0: 'copper'"));
}
