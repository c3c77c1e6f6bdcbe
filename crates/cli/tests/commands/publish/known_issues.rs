//! Inputs whose meaning `publish` has no way to see. Each test fails as long as that is so.

use std::fs;

use crate::support::{Network, tickproof};

/// Only beginnings are compared, so this looks like the first file with its third row edited.
#[test]
#[should_panic(expected = "it needs --stream")]
fn a_new_file_that_only_begins_like_an_earlier_one_needs_no_name() {
    let network = Network::start(0);
    let publish = |last: &str| {
        fs::write(network.dir().join("day.csv"), format!("symbol,price,qty\nTIN,1,1\nTIN,2,1\n{last}\n"))
            .unwrap();
        network.run(&["publish", "--to", "publisher.toml", "day.csv"])
    };
    publish("TIN,3,1").succeeds();
    let mut run = publish("LEAD,7,2");
    assert!(run.exit_code() == Some(0) || !run.stderr().contains("begins like"), "it needs --stream");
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
