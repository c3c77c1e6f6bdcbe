//! What queries and recordings should do, and do not yet. See `docs/known-issues.md`.

use std::fs;

use tickproof_core::Query;

use crate::support::Network;

/// The size of the receipt for each query, over a hundred trades of each of 200 symbols.
fn receipt_bytes(queries: [&str; 2]) -> [u64; 2] {
    let network = Network::start(1);
    let rows = (0..20_000)
        .map(|row| format!("S{},{},1,{}\n", row % 200, 1 + row % 97, ["buy", "sell"][row / 200 % 2]));
    fs::write(
        network.dir().join("trades.csv"),
        format!("symbol,price,qty,side\n{}", String::from_iter(rows)),
    )
    .unwrap();
    network.run(&["publish", "--to", "publisher.toml", "--stream", "day", "trades.csv"]).succeeds();
    let mut all = network.run(&["watch", "--feed=feed.toml", "--json", "SELECT count FROM trades WINDOW 1h"]);
    all.wait_for_event("the relay has them", |event| event["rows"][0]["count"] == 20_000);
    queries.map(|query| {
        let receipt = network.dir().join("receipt");
        network
            .run(&["query", "--feed=feed.toml", "--record=receipt", &format!("{query} WINDOW 1h")])
            .succeeds();
        let bytes = fs::metadata(&receipt).unwrap().len();
        fs::remove_file(receipt).unwrap();
        bytes
    })
}

#[test]
#[should_panic(expected = "one side takes")]
fn a_board_of_one_side_takes_about_the_bytes_of_the_whole_board() {
    let [both, one] = receipt_bytes([
        "SELECT symbol, vwap FROM trades GROUP BY symbol",
        "SELECT symbol, vwap FROM trades WHERE side = 'buy' GROUP BY symbol",
    ]);
    assert!(one <= 2 * both, "one side takes {one} B for {both} B");
}

#[test]
#[should_panic(expected = "the prefix takes")]
fn one_row_for_a_wide_prefix_takes_about_the_bytes_of_one_for_the_market() {
    let [market, prefix] =
        receipt_bytes(["SELECT vwap FROM trades", "SELECT vwap FROM trades WHERE symbol LIKE 'S%'"]);
    assert!(prefix <= 2 * market, "the prefix takes {prefix} B for {market} B");
}

#[test]
#[should_panic(expected = "digits")]
fn a_computed_column_may_divide_by_the_unrounded_vwap() {
    let text = "SELECT (close - turnover / volume) / (turnover / volume) * 10000 AS bps FROM trades WHERE symbol = 'A' WINDOW 1s";
    text.parse::<Query>().unwrap();
}

#[test]
#[should_panic(expected = "kind = 'odd'")]
fn a_query_may_name_any_symbol_that_an_earlier_release_signed() {
    "SELECT count FROM trades WHERE symbol = '\x1fodd\x1fA' WINDOW 1s".parse::<Query>().unwrap();
}
