//! Inputs whose meaning `publish` has no way to see. Each test fails as long as that is so.

use std::fs;

use crate::support::{Ledger, Network, Run, tickproof};

/// Panics with `what` if a run said that it published `trades`.
fn refuted(run: &mut Run, trades: &str, what: &str) {
    run.exit_code();
    assert!(!run.stderr().contains(&format!("published {trades} in")), "{what}");
}

#[test]
#[should_panic(expected = "the cut line is a trade")]
fn a_dead_writer_s_cut_line_is_held_back() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("day.csv"), "symbol,price,qty\nTIN,1,2500".strip_suffix("00").unwrap())
        .unwrap();
    let mut run = tickproof(dir.path(), &["publish", "--dry-run", "day.csv"]);
    run.exit_code();
    assert!(!run.stdout().contains("TIN,1,25,"), "the cut line is a trade");
}

#[test]
#[should_panic(expected = "its rows are skipped")]
fn a_new_file_with_exactly_an_earlier_one_s_rows_is_not_taken_for_it() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 3);
    ledger.publish(&["trades.csv"]).succeeds();
    fs::write(network.dir().join("next.csv"), ledger.csv(3)).unwrap();
    refuted(&mut ledger.publish(&["--resume", "next.csv"]), "0 trades", "its rows are skipped");
}

#[test]
#[should_panic(expected = "its rows are repeated")]
fn a_file_that_was_moved_and_edited_in_its_first_rows_is_not_repeated() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 20);
    ledger.publish(&["trades.csv"]).succeeds();
    fs::write(network.dir().join("moved.csv"), ledger.csv(20).replace("row 3", "row X")).unwrap();
    let mut run = network.run(&["publish", "--to", "publisher.toml", "--resume", "moved.csv"]);
    refuted(&mut run, "20 trades", "its rows are repeated");
}

#[test]
#[should_panic(expected = "it needs --encoding")]
fn utf_16_without_a_mark_needs_no_flag() {
    let dir = tempfile::tempdir().unwrap();
    let text = Vec::from_iter("symbol,price,qty\nTIN,1,2\n".encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(dir.path().join("day.csv"), text).unwrap();
    let mut run = tickproof(dir.path(), &["publish", "--dry-run", "day.csv"]);
    assert!(
        run.exit_code() == Some(0) || !run.stderr().contains("--encoding utf-16le"),
        "it needs --encoding"
    );
}
