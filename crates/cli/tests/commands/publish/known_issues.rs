//! Inputs whose meaning `publish` has no way to see. Each test fails as long as that is so.

use std::fs;

use tickproof_publisher::{PublishError, Start};

use super::repeats::send_first_row;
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

/// At another venue, `X` in such a column marks a cross, which is a trade.
#[test]
#[should_panic(expected = "it needs --columns action=")]
fn a_cancel_with_a_venue_s_own_code_is_left_out() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("day.csv"), "symbol,price,qty,flag\nTIN,1,2,X\n").unwrap();
    let mut run = tickproof(dir.path(), &["publish", "--dry-run", "day.csv"]);
    assert!(run.exit_code() != Some(0) || !run.stdout().contains("TIN,1,2"), "it needs --columns action=");
}

/// A new day that shares its first and last trade has the same bytes.
#[test]
#[should_panic(expected = "its rows are signed twice")]
fn a_short_unnamed_file_with_no_refs_is_known_after_an_edit() {
    let network = Network::start(0);
    let publish = |price: u32| {
        let rows = format!("symbol,price,qty\nTIN,1,1\nTIN,{price},1\nTIN,3,1\n");
        fs::write(network.dir().join("day.csv"), rows).unwrap();
        network.run(&["publish", "--to", "publisher.toml", "day.csv"])
    };
    publish(20).succeeds();
    assert!(publish(2).exit_code() != Some(0), "its rows are signed twice");
}

/// That command names a pipe by its `--acks`. Letting it start the stream again would sign a retried batch twice.
#[test]
#[should_panic(expected = "it needs --stream")]
fn a_pipe_of_release_0_3_starts_its_stream_again_for_each_batch() {
    let network = Network::start(0);
    let start = || send_first_row(&network, "publisher.toml", "pipe-00000000000000aa", Start::New);
    start().unwrap();
    assert!(!matches!(start(), Err(PublishError::StreamExists(_))), "it needs --stream");
}

/// Only a publisher's own unnamed streams have samples.
#[test]
#[should_panic(expected = "its rows are signed twice")]
fn a_file_that_had_a_name_is_known_without_it_after_an_edit() {
    let (network, whole) = (Network::start(0), super::repeats::csv(0..100));
    super::resuming::pipe(&network, &["--stream", "monday"], &whole).succeeds();
    let mut edited = super::resuming::pipe(&network, &[], &whole.replace("TIN,0,", "TIN,9,"));
    assert!(edited.exit_code() != Some(0), "its rows are signed twice");
}

/// So few rows with no `ref` can recur by chance.
#[test]
#[should_panic(expected = "its rows are signed twice")]
fn a_short_unnamed_input_with_no_refs_is_known_when_it_gets_a_name() {
    let (network, rows) = (Network::start(0), "symbol,price,qty\nTIN,10,1\nTIN,11,2\nTIN,12,3\n");
    super::resuming::pipe(&network, &[], rows).succeeds();
    let mut named = super::resuming::pipe(&network, &["--stream", "monday"], rows);
    assert!(named.exit_code() != Some(0), "its rows are signed twice");
}
