//! Expressions, `HAVING`, `ORDER BY` and `LIMIT`, against values worked out on paper and against the oracle.

use rand::prelude::*;
use tickproof_core::query::Filter;
use tickproof_core::{Content, Query, Trade, Value};
use tickproof_session::{Cursor, LastChange};

use crate::bundles::serve_at_random;
use crate::history::trades;
use crate::properties::for_drawn;
use crate::random;
use crate::world::World;

/// The rows of the window of epochs 1 to 3.
fn rows(select: &str, choices: &str) -> String {
    let tape = [
        "0 IDLE 7 1",
        "1 A 3 1",
        "1 B 0 2",
        "1 C 6 1",
        "1 D 8 4",
        "2 A 4 1",
        "2 B 5 1",
        "2 C 8 1",
        "3 D 2 1",
    ];
    let (world, query) =
        (World::new(&trades(&tape), 4), format!("SELECT {select} FROM trades {choices} WINDOW 300ms"));
    let mut client = world.subscribe(&query, 3);
    client.follow(3).assert_exact();
    let Content::Rows(rows) = client.answers[0].content() else { panic!("no rows") };
    let cell = |(_, value)| match value {
        Value::Null => "null".into(),
        Value::Symbol(text) => String::from(text),
        Value::Count(count) => format!("#{count}"),
        Value::Decimal(decimal) => decimal.to_string(),
    };
    Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.cells().map(cell)).join(" "))).join(", ")
}

#[test]
fn arithmetic_is_exact_and_rounded_once_half_to_even() {
    for (term, value) in [
        ("1 + 2 * 3 - 8 / 2 / 2 - -1", "6"),
        ("1 / 3 * 3", "1"),
        ("2 / -3", "-0.666666667"),
        ("0.000000001 / 2", "0"),
        ("0.000000003 / 2", "0.000000002"),
        ("-0.000000005 / 2", "-0.000000002"),
        ("1 / (1 / low)", "null"),
        ("0 * (1 / 0)", "null"),
        ("count", "#8"),
        ("count / 16", "0.5"),
        (
            "-999999999999999 * 100000000000000 * 100000000000000",
            "-9999999999999990000000000000000000000000000",
        ),
    ] {
        assert_eq!(rows(&format!("{term} AS x"), ""), value, "{term}");
    }
}

#[test]
fn nulls_sort_last_and_pass_no_test_and_ties_go_by_symbol() {
    for (choices, expected) in [
        ("ORDER BY change DESC", "A 33.333333333, C 33.333333333, D -75, B null"),
        ("ORDER BY change", "D -75, A 33.333333333, C 33.333333333, B null"),
        ("ORDER BY abs(change) DESC, symbol DESC LIMIT 2", "D -75, C 33.333333333"),
        ("HAVING change != 33.333333333", "D -75"),
        ("HAVING volume = 3 OR change BETWEEN 0 AND 50 AND high > 4", "B null, C 33.333333333"),
        ("HAVING last = 7", "IDLE null"),
        ("LIMIT 0", ""),
    ] {
        assert_eq!(
            rows("symbol, (close-open)/open*100 AS Change", &format!("GROUP BY symbol {choices}")),
            expected
        );
    }
}

#[test]
fn on_change_goes_by_the_rows_that_are_shown() {
    let world = World::new(&trades(&["0 A 5 1", "1 B 4 1", "2 A 3 1", "3 B 6 1"]), 4);
    let query = "SELECT symbol FROM trades GROUP BY symbol ORDER BY high DESC LIMIT 1 WINDOW 1s ON CHANGE";
    let (mut client, mut last) = (world.subscribe(query, 0), LastChange::default());
    assert_eq!(
        Vec::from_iter(client.follow(3).answers.iter().map(|it| last.is_new(it))),
        [true, false, false, true]
    );
}

#[test]
fn a_cursor_knows_another_spelling_from_another_computation() {
    let query = |select, limit| [format!("SELECT {select} FROM trades ORDER BY x LIMIT {limit} WINDOW 1s")];
    let mut cursor = Cursor::new(&random::feed(), &query("low, high - low AS x", 1)).unwrap();
    cursor.anchor(0, tickproof_core::Epoch(5));
    assert!(cursor.follow(&query("(HIGH-low) AS x, low", 1)).is_ok());
    assert!(cursor.follow(&query("low, high + low AS x", 1)).is_err());
    assert!(cursor.follow(&query("low, high - low AS x", 2)).is_err());
}

fn term(rng: &mut StdRng, names: &[&str], depth: u32) -> String {
    let inner = |rng: &mut StdRng| term(rng, names, depth - 1);
    match rng.random_range(0..if depth == 0 { 4 } else { 12 }) {
        0 => ["0", "1", "2", "100", "0.000000001", ".5", "999999999999999.999999999"]
            .choose(rng)
            .unwrap()
            .to_string(),
        1..4 => names.choose(rng).unwrap().to_string(),
        4 => format!("-{}", inner(rng)),
        5 => format!("abs({})", inner(rng)),
        6 => format!("({})", term(rng, names, depth)),
        _ => {
            format!("{}{}{}", inner(rng), ["+", " - ", "-", "*", "/", " / "].choose(rng).unwrap(), inner(rng))
        }
    }
}

pub fn query(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let base = [random::query_of_kinds, random::query_of_sessions].choose(rng).unwrap()(rng, trades, epochs);
    let parsed: Query = base.parse().unwrap();
    let mut names =
        vec!["count", "volume", "turnover", "vwap", "open", "high", "low", "close", "last", "prev_close"];
    names.truncate(if parsed.filter == Filter::ALL { rng.random_range(2..=10) } else { 8 });
    let select = format!("SELECT {} AS a, {} AS b", term(rng, &names, 3), term(rng, &names, 1));
    names.extend(["a", "b", "a", "b"]);
    let mut choices = String::new();
    for joint in ["HAVING", ["AND", "OR"].choose(rng).unwrap(), "OR"].iter().take(rng.random_range(0..4)) {
        let sign = ["=", "!=", "<>", "<", "<=", ">", ">=", "BETWEEN -1 AND"].choose(rng).unwrap();
        choices += &format!(" {joint} {} {sign} {}", term(rng, &names, 2), term(rng, &names, 0));
    }
    for joint in [" ORDER BY", ","].iter().take(rng.random_range(0..3)) {
        let key = if parsed.grouped && rng.random_bool(0.2) { "symbol".into() } else { term(rng, &names, 1) };
        choices += &format!("{joint} {key}{}", ["", " ASC", " DESC"].choose(rng).unwrap());
    }
    choices += ["", "", " LIMIT 1", " LIMIT 4"].choose(rng).unwrap();
    let (from, time) = (base.find(" FROM").unwrap(), base.rfind(" WINDOW").or(base.rfind(" SINCE")).unwrap());
    let plain = String::from_iter(parsed.names().iter().map(|name| format!(", {name}")));
    let text = format!("{select}{plain}{}{choices}{}", &base[from..time], &base[time..]);
    match text.parse::<Query>() {
        Err(error) if error.message.contains("67 digits") || error.message.contains("position") => {
            query(rng, trades, epochs)
        }
        _ => text,
    }
}

#[test]
fn random_expressions_over_every_shape_are_exact_through_failovers() {
    for_drawn(6, random::market_of_kinds, query, |rng, world, queries| {
        for query in queries {
            let mut clients = [world.subscribe(query, world.last() - rng.random_range(0..60))];
            serve_at_random(rng, &mut clients, 0);
        }
    });
}
