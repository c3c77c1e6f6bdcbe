//! `watch` and `verify`.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::support::{Ledger, Network, PROGRAM, QUERIES, Run, results};

#[test]
#[ignore = "long"]
fn from_and_count_pick_a_run_of_past_results() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    ledger.publish(&["--rate", "2000", "trades.csv"]).succeeds();
    let first = ledger.acks()[500]["epoch"].clone();
    let events = network.watch(&[0], &["--from", &first.to_string(), "--count", "4"]).succeeds().events();
    ledger.check(&events);
    for query in 0..QUERIES.len() {
        assert_eq!((&results(&events, query)[0]["epoch"], results(&events, query).len()), (&first, 4));
    }
}

#[test]
#[ignore = "long"]
fn a_recording_proves_its_results_offline_and_a_changed_one_does_not() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    ledger.publish(&["trades.csv"]).succeeds();
    let watched = network.watch(&[0], &["--record", "evidence", "--count", "3"]).succeeds().events();
    let verify = || network.run(&["verify", "--feed", "feed.toml", "evidence", "--json"]);
    let verified = verify().succeeds().events();
    ledger.check(&verified);
    for query in 0..QUERIES.len() {
        let epochs = |events| {
            Vec::from_iter(results(events, query).into_iter().map(|result: &Value| result["epoch"].clone()))
        };
        assert_eq!(epochs(&verified), epochs(&watched));
    }

    let path = network.dir().join("evidence");
    let mut evidence = fs::read(&path).unwrap();
    let in_the_first_window = evidence.len() / 2;
    evidence[in_the_first_window] ^= 1;
    fs::write(&path, evidence).unwrap();
    verify().ends_with(1);
}

#[test]
fn a_bad_query_or_relay_is_pointed_at() {
    let network = Network::start(1);
    let watch = |query| network.run(&["watch", "--feed", "feed.toml", query]);
    watch("SELECT average FROM trades WINDOW 1s").refuses("         ^^^^^^^");
    watch("SELECT vwap FROM trades WINDOW 150ms").refuses("^^^^^");
    network.watch(&[], &["--relay", "127.0.0.1"]).refuses("expected HOST:PORT");
}

#[test]
fn a_terminal_calls_no_result_fresh_once_its_query_is_done() {
    let network = Network::start(1);
    let line = format!("{PROGRAM} watch --feed feed.toml --count 3 'SELECT count FROM trades WINDOW 1s'");
    let mut terminal = Command::new("script");
    terminal.current_dir(network.dir()).env("TERM", "xterm").env("NO_COLOR", "1").args([
        "-qec",
        &line,
        "/dev/null",
    ]);
    let shown = Run::start(&mut terminal).succeeds().stdout();
    let state = shown.lines().rfind(|line| line.contains("verified to")).unwrap();
    assert!(state.contains("done  1 row"), "{state:?}");
}
