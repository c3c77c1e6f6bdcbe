//! Edges, ties, emptiness and extremes, with results worked out by hand as well as by the oracle.

use tickproof_core::{Answer, Content, Epoch, Price, Qty, Value};
use tickproof_oracle::{Delivery, Seen, Verdict};

use crate::history::trades;
use crate::random::{self, EPOCH_NS};
use crate::world::{World, update};

const PRICES: &str = "open, high, low, close";
const SUMS: &str = "count, volume, turnover, vwap";

/// Rows as `a b | c d`, and trades as `-EXPIRED +SEQ +SEQ =SIZE`.
fn shown(answer: &Answer) -> String {
    let cell = |(_, value)| match value {
        Value::Null => "null".to_owned(),
        Value::Symbol(symbol) => symbol.to_owned(),
        Value::Count(count) => count.to_string(),
        Value::Decimal(decimal) => decimal.to_string(),
    };
    match answer.content() {
        Content::Rows(rows) => {
            Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.values().map(cell)).join(" ")))
                .join(" | ")
        }
        Content::Trades(change) => {
            let added: String = change.added.iter().map(|trade| format!(" +{}", trade.seq.0)).collect();
            format!("-{}{added} ={}", change.expired, change.size)
        }
    }
}

/// Every result from `first` on, once it is the same live, in one catch-up, and by the oracle.
#[track_caller]
fn results(world: &World, query: &str, first: u64) -> Vec<String> {
    let (mut live, mut late) = (world.subscribe(query, first), world.subscribe(query, first));
    live.follow(world.last()).assert_exact();
    assert_eq!(live.answers, late.catch_up(world.last()).answers, "{query}");
    live.answers.iter().map(shown).collect()
}

/// The one result for the last epoch.
#[track_caller]
fn result(world: &World, query: &str) -> String {
    results(world, query, world.last()).remove(0)
}

#[test]
fn a_window_holds_its_start_and_not_its_end() {
    // The edge is tried inside a page, at a page's end, and between two spans of pages.
    for edge in [5, 32, 128] {
        let around = |edge: u64| {
            [
                format!("{}+{} A 1 1", edge - 1, EPOCH_NS - 1),
                format!("{edge} A 2 1"),
                format!("{edge}+1 A 3 1"),
            ]
        };
        let world = World::new(&trades(&[around(edge), around(edge + 40)].concat()), edge + 42);
        let list = results(&world, "SELECT * FROM trades WINDOW 4s", edge + 39);
        assert_eq!(list, ["-0 +2 +3 +4 =3", "-2 +5 +6 =3", "-0 =3"]);
        for rest in ["", "WHERE symbol = 'A'", "WHERE qty > 0", "GROUP BY symbol"] {
            let query = |columns| format!("SELECT {columns} FROM trades {rest} WINDOW 4s");
            assert_eq!(results(&world, &query("open, close"), edge + 38), ["1 3", "2 1", "1 3", "1 3"]);
            assert_eq!(results(&world, &query("count"), edge + 38), ["3"; 4]);
        }
    }
}

#[test]
fn identical_trades_at_one_instant_all_count_and_keep_their_order() {
    let mut lines = vec!["0+7 A 5 1"; 500];
    (lines[0], lines[499]) = ("0+7 A 6 1", "0+7 A 4 1");
    let world = World::new(&trades(&lines), 1);
    assert_eq!(result(&world, &format!("SELECT count, {PRICES} FROM trades WINDOW 1s")), "500 6 6 4 4");
    assert_eq!(result(&world, "SELECT count FROM trades WHERE price = 5 WINDOW 1s"), "498");
    assert!(result(&world, "SELECT * FROM trades WHERE price >= 5 WINDOW 1s").ends_with("+498 +499 =499"));
}

#[test]
fn thresholds_on_beside_between_and_beyond_the_data() {
    // A hundred trades at each level, so equal keys lie on both sides of leaf boundaries.
    let levels = ["9100", "9100.25", "9100.5"];
    let lines = Vec::from_iter((0..300).map(|index| format!("1 A {0} {0}", levels[index % 3])));
    for epochs in [2, 100] {
        let world = World::new(&trades(&lines), epochs);
        for (comparison, count) in [
            ("> 9100.25", 100),
            (">= 9100.25", 200),
            ("< 9100.25", 100),
            ("<= 9100.25", 200),
            ("= 9100.25", 100),
            ("> 9100.249999999", 200),
            (">= 9100.250000001", 100),
            ("> 9100.1", 200),
            ("= 9100.1", 0),
            ("BETWEEN 9100.1 AND 9100.2", 0),
            ("BETWEEN 9100 AND 9100.25", 200),
            ("> 9100.5", 0),
            ("< 9100", 0),
            ("> -99999", 300),
        ] {
            for (field, symbol) in [("price", ""), ("qty", ""), ("price", "symbol = 'A' AND")] {
                let query =
                    |what| format!("SELECT {what} FROM trades WHERE {symbol} {field} {comparison} WINDOW 1m");
                assert_eq!(result(&world, &query("count")), count.to_string());
                assert!(result(&world, &query("*")).ends_with(&format!("={count}")));
            }
        }
    }
}

#[test]
fn a_window_drains_to_exact_zero_after_a_huge_trade() {
    let lines = ["1 A 9223372036.854775807 18446744073.709551615", "2 A 0.000000001 0.000000001"];
    let world = World::new(&trades(&lines), 45);
    for rest in ["", "WHERE symbol = 'A'", "WHERE price > 0"] {
        let found = results(&world, &format!("SELECT {SUMS} FROM trades {rest} WINDOW 4s"), 0);
        assert_eq!(found[0], "0 0 0 null");
        assert_eq!(found[41], "1 0.000000001 0.000000000000000001 0.000000001");
        assert_eq!(found[42..], ["0 0 0 null"; 3]);
    }
}

#[test]
fn expiry_alone_moves_the_open_the_high_and_the_low() {
    let world = World::new(&trades(&["30 A 5 1", "31 A 9 1", "32 A 1 1", "33 A 4 1"]), 134);
    // Those who join late hold these trades as summaries, and the others saw each arrive.
    for first in [0, 31, 70, 129] {
        let found = results(&world, &format!("SELECT {PRICES} FROM trades WINDOW 10s"), first);
        assert_eq!(
            found[found.len() - 5..],
            ["5 9 1 4", "9 9 1 4", "1 4 1 4", "4 4 4 4", "null null null null"]
        );
    }
}

#[test]
fn a_group_vanishes_and_returns() {
    let world = World::new(&trades(&["0 B 1 1", "1 A 2 1", "4 B 3 1"]), 5);
    for (column, rest) in
        [("vwap", ""), ("close", ""), ("vwap", "WHERE symbol IN ('A', 'B')"), ("vwap", "WHERE qty = 1")]
    {
        let query = format!("SELECT symbol, {column} FROM trades {rest} GROUP BY symbol WINDOW 200ms");
        assert_eq!(results(&world, &query, 0), ["B 1", "A 2 | B 1", "A 2", "", "B 3"]);
    }
}

#[test]
fn trades_of_no_size_have_prices_and_no_vwap() {
    let world = World::new(&trades(&["0 A 3 0", "1 A 2 0"]), 40);
    assert_eq!(
        result(&world, &format!("SELECT {SUMS}, {PRICES} FROM trades WINDOW 1m")),
        "2 0 0 null 3 3 2 2"
    );
    assert_eq!(result(&world, "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 1m"), "A null");
}

#[test]
fn vwap_rounds_half_to_even_on_both_sides_of_zero() {
    for (billionths, vwap) in [
        (&[1, 2][..], 2),
        (&[2, 3], 2),
        (&[-1, -2], -2),
        (&[-2, -3], -2),
        (&[-1, 0], 0),
        (&[-1, -1, 0], -1),
        (&[-1, 0, 0], 0),
        (&[-7, 7], 0),
    ] {
        let lines = Vec::from_iter(billionths.iter().map(|price| format!("0 A {} 3", Price(*price))));
        let found = result(&World::new(&trades(&lines), 1), "SELECT vwap FROM trades WINDOW 1s");
        assert_eq!(found, Price(vwap).to_string());
    }
}

#[test]
fn the_largest_trades_fill_a_window_without_overflow() {
    let line = |index: u64| {
        let (symbol, price) = [("HIGH", i64::MAX), ("LOW", i64::MIN)][index as usize % 2];
        format!("{} {symbol} {} {}", index / 20, Price(price), Qty(u64::MAX))
    };
    let world = World::new(&trades(&Vec::from_iter((0..3000).map(line))), 150);
    for extra in ["", ", low"] {
        let found =
            results(&world, &format!("SELECT {SUMS}{extra} FROM trades GROUP BY symbol WINDOW 10s"), 99);
        let high = "1000 18446744073709.551615 170141183460469231704017.187605319778305 9223372036.854775807";
        let low = "1000 18446744073709.551615 -170141183460469231722463.93167902932992 -9223372036.854775808";
        assert!(found.iter().all(|rows| rows.contains(high) && rows.contains(low)), "{}", found[0]);
    }
    assert_eq!(result(&world, "SELECT vwap FROM trades WINDOW 10s"), "0");
}

#[test]
fn sequence_numbers_pass_two_to_the_32() {
    let mut trades = trades(&["0 A 1 1", "0 A 2 1", "0 A 3 1", "40 A 4 1"]);
    trades.iter_mut().for_each(|trade| trade.seq.0 += (1 << 32) - 2);
    let world = World::new(&trades, 70);
    let list = "-0 +4294967295 +4294967296 +4294967297 +4294967298 =4";
    assert_eq!(result(&world, "SELECT * FROM trades WINDOW 1m"), list);
    assert_eq!(result(&world, "SELECT open, close FROM trades WINDOW 1m"), "1 4");
}

#[test]
fn absent_late_repeated_and_contradictory_conditions() {
    let lines = ["0 B 10 1 buy", "1 B 20 5 sell", "1 B 30 5 buy", "2 B 30 1 buy", "3 D 30 5 buy", "3 D 30 5"];
    let world = World::new(&trades(&lines), 4);
    for (conditions, counts) in [
        ("symbol IN ('A', 'C', 'E')", [0, 0, 0, 0]),
        ("symbol = 'D'", [0, 0, 0, 2]),
        ("symbol IN ('D', 'B', 'D', 'C', 'B')", [1, 3, 4, 6]),
        ("symbol = 'B' AND symbol = 'D'", [0, 0, 0, 0]),
        ("price > 20 AND price < 20", [0, 0, 0, 0]),
        ("side = 'buy' AND side = 'sell'", [0, 0, 0, 0]),
        ("price > 10 AND qty >= 5 AND side = 'buy'", [0, 1, 1, 2]),
    ] {
        // The window is far older than the feed.
        let query = |what, group| format!("SELECT {what} FROM trades WHERE {conditions} {group} WINDOW 1h");
        assert_eq!(results(&world, &query("count", ""), 0), counts.map(|count| count.to_string()));
        assert!(results(&world, &query("*", ""), 0)[3].ends_with(&format!("={}", counts[3])));
        assert_eq!(results(&world, &query("high", "GROUP BY symbol"), 0)[3].is_empty(), counts[3] == 0);
    }
}

#[test]
fn a_contradiction_opens_no_symbol() {
    let world = World::new(&trades(&["0 A 1 1", "1 B 2 1", "2 C 3 1"]), 4);
    let client =
        world.subscribe("SELECT symbol, vwap FROM trades WHERE qty < 0 GROUP BY symbol WINDOW 1s", 3);
    let frame = client.peek(world.views.last().unwrap()).unwrap();
    assert_eq!(update(&frame).proof.len(), 1 + 2 * 33, "paths of only the two digests under the root");
}

#[test]
fn a_catch_up_keeps_the_first_trades_until_the_window_has_grown_to_its_length() {
    let world = World::new(&trades(&["0 A 1 1", "1 A 2 1", "40 A 3 1"]), 102);
    let found = results(&world, "SELECT open FROM trades WINDOW 10s", 70);
    assert_eq!(found[28..], ["1", "1", "2", "3"]);
}

#[test]
fn a_feed_without_trades_has_empty_results() {
    let world = World::new(&[], 70);
    for (query, empty) in [
        ("SELECT * FROM trades WINDOW 5s", "-0 =0"),
        ("SELECT count, vwap FROM trades WHERE symbol = 'A' WINDOW 5s", "0 null"),
        ("SELECT vwap FROM trades GROUP BY symbol WINDOW 5s", ""),
        ("SELECT high FROM trades GROUP BY symbol WINDOW 24h", ""),
    ] {
        assert_eq!(results(&world, query, 0), [empty; 70]);
    }
}

#[test]
fn steps_may_exceed_the_window_or_not_divide_it() {
    let world = World::new(&trades(&Vec::from_iter((0..12).map(|epoch| format!("{epoch} A {epoch} 1")))), 12);
    let query = |what, rest| format!("SELECT {what} FROM trades {rest}");
    assert_eq!(
        results(&world, &query("*", "WINDOW 200ms EVERY 500ms"), 1),
        ["-0 +1 +2 =2", "-2 +6 +7 =2", "-2 +11 +12 =2"]
    );
    assert_eq!(
        results(&world, &query("open, close", "WINDOW 500ms EVERY 300ms"), 2),
        ["0 2", "1 5", "4 8", "7 11"]
    );
    assert_eq!(
        results(&world, &query("vwap", "GROUP BY symbol WINDOW 500ms EVERY 300ms"), 2),
        ["1", "3", "6", "9"]
    );
    // The genesis lies 300 ms past a whole second.
    assert_eq!(results(&world, &query("close", "WINDOW 100ms EVERY 500ms ALIGNED"), 2), ["6", "11"]);
}

#[test]
#[ignore = "long"]
fn a_veteran_and_a_newcomer_agree() {
    let rng = &mut rand::SeedableRng::seed_from_u64(1);
    let world = World::new(&random::market(rng, 2100), 2100);
    for rest in ["", "GROUP BY symbol", "WHERE qty > 0", "WHERE symbol = 'S0'"] {
        for columns in [SUMS, PRICES] {
            let query = format!("SELECT {columns} FROM trades {rest} WINDOW 103s EVERY 1s");
            assert_eq!(results(&world, &query, 9).pop().unwrap(), result(&world, &query));
        }
    }
}

#[test]
#[ignore = "long"]
fn a_large_first_window_and_a_long_catch_up_come_in_bounded_pieces() {
    let line = |index: u64| {
        format!("{} S{} {} {}.5", index / 1000, index % 7 / 3, index * 7919 % 10_007, index % 997)
    };
    let world = World::new(&trades(&Vec::from_iter((0..330_000).map(line))), 330);
    for query in [
        "SELECT * FROM trades WINDOW 15s",
        "SELECT * FROM trades WHERE symbol IN ('S0', 'S2') AND price > 100 WINDOW 15s EVERY 7s",
        "SELECT count, high FROM trades WHERE price > 5000 AND qty > 500 WINDOW 15s EVERY 300ms",
        "SELECT symbol, vwap, open FROM trades WHERE price > 5000 AND qty > 500 GROUP BY symbol WINDOW 15s",
    ] {
        let mut client = world.subscribe(query, 170);
        assert!(client.take_one(&world.views[329], None) && client.answers.is_empty(), "{query}");
        while client.take_one(&world.views[329], None) {
            client.fail_over();
        }
        client.assert_exact();
        assert!(client.updates.iter().all(|(_, bytes)| *bytes < 1 << 20), "{query}: {:?}", client.updates);
    }
}

#[test]
fn the_oracle_reports_each_planted_fault() {
    let (world, query) =
        (World::new(&trades(&["0 A 1 1", "3 A 2 1"]), 10), "SELECT vwap FROM trades WINDOW 1s EVERY 200ms");
    let seen = Vec::from_iter(world.subscribe(query, 1).follow(9).answers.iter().map(Seen::of));
    let faults = |results: &[Seen]| {
        let Verdict { wrong, skipped, repeated, .. } =
            world.oracle.check(&[Delivery { query, results }]).unwrap();
        [wrong, skipped, repeated]
    };
    assert_eq!(faults(&seen), [0, 0, 0]);
    assert_eq!(faults(&[seen[0], Seen { fingerprint: seen[0].fingerprint, ..seen[1] }]), [1, 0, 0]);
    assert_eq!(faults(&[seen[0], Seen { epoch: Epoch(2), ..seen[0] }]), [1, 0, 0]);
    assert_eq!(faults(&[seen[0], seen[3], seen[4]]), [0, 2, 0]);
    assert_eq!(faults(&[seen[0], seen[1], seen[1], seen[0], seen[2]]), [0, 0, 2]);
}
