//! Inputs whose meaning `publish` has no way to see. Each test fails as long as that is so.

use std::fs;

use crate::support::{Ledger, Network, tickproof};

#[test]
#[should_panic(expected = "the cut line is a trade")]
fn a_dead_writer_s_cut_line_is_held_back_although_it_ends_no_block() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("day.csv"), "symbol,price,qty\nTIN,1,2500".strip_suffix("00").unwrap())
        .unwrap();
    let mut run = tickproof(dir.path(), &["publish", "--dry-run", "day.csv"]);
    run.exit_code();
    assert!(!run.stdout().contains("TIN,1,25,"), "the cut line is a trade");
}

#[test]
#[should_panic(expected = "its rows are skipped")]
fn a_long_new_file_with_exactly_an_earlier_one_s_rows_is_not_taken_for_it() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 64);
    ledger.publish(&["trades.csv"]).succeeds();
    fs::write(network.dir().join("next.csv"), ledger.csv(64)).unwrap();
    let mut run = ledger.publish(&["--resume", "next.csv"]);
    run.exit_code();
    assert!(!run.stderr().contains("published 0 trades in"), "its rows are skipped");
}

#[test]
#[should_panic(expected = "its rows are skipped")]
fn nor_is_a_short_one_whose_run_has_no_notes() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 3);
    ledger.publish(&["trades.csv"]).succeeds();
    fs::write(network.dir().join("next.csv"), ledger.csv(3)).unwrap();
    fs::create_dir(network.dir().join("other")).unwrap();
    fs::copy(network.publisher_path(), network.dir().join("other/publisher.toml")).unwrap();
    let resume = |to| network.run(&["publish", "--to", to, "--resume", "next.csv"]);
    resume("publisher.toml").ends_with(2);
    let mut run = resume("other/publisher.toml");
    run.exit_code();
    assert!(!run.stderr().contains("published 0 trades in"), "its rows are skipped");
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
