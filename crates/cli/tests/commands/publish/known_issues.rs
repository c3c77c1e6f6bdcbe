//! Inputs whose meaning `publish` has no way to see. Each test fails as long as that is so.

use std::fs;

use crate::support::{Network, tickproof};

/// The exchange keeps the hash of a file's bytes only in the name of its stream.
#[test]
#[should_panic(expected = "it is published again")]
fn a_file_that_had_a_name_is_refused_without_it_when_other_flags_change_its_trades() {
    let network = Network::start(0);
    fs::write(network.dir().join("day.csv"), "symbol,price,qty,ref\nTIN,1,1,a\n").unwrap();
    let publish = |flag, value| network.run(&["publish", "--to", "publisher.toml", flag, value, "day.csv"]);
    publish("--stream", "monday").succeeds();
    assert_ne!(publish("--columns", "ref=").exit_code(), Some(0), "it is published again");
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
