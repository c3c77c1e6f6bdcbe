//! Inputs whose meaning `publish` has no way to see. Each test fails as long as that is so.

use std::fs;

use crate::support::tickproof;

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

/// A total with the label `LEAD` has the same bytes.
#[test]
#[should_panic(expected = "it needs --no-totals")]
fn a_symbol_s_first_trade_is_read_although_it_sums_the_rows_above_it() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("day.csv"), "symbol,price,qty\nTIN,10,1\nTIN,11,1\nLEAD,21,2\n").unwrap();
    let mut run = tickproof(dir.path(), &["publish", "--dry-run", "day.csv"]);
    assert!(run.exit_code() == Some(0) || !run.stderr().contains("row of totals"), "it needs --no-totals");
}

/// A total under the symbol's own label has the same bytes.
#[test]
#[should_panic(expected = "it needs --no-totals")]
fn so_is_a_later_trade_of_a_spread() {
    let dir = tempfile::tempdir().unwrap();
    let file = "symbol,price,qty\nH-J,-0.05,1\nH-J,0.05,1\nH-J,0.05,1\nH-J,0.05,3\n";
    fs::write(dir.path().join("day.csv"), file).unwrap();
    let mut run = tickproof(dir.path(), &["publish", "--dry-run", "day.csv"]);
    assert!(run.exit_code() == Some(0) || !run.stderr().contains("row of totals"), "it needs --no-totals");
}
