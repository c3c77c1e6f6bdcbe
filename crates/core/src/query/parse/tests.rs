use std::time::Duration;

use super::*;

fn filter(conditions: &str) -> Filter {
    format!("SELECT * FROM trades WHERE {conditions} WINDOW 1s").parse::<Query>().unwrap().filter
}

#[test]
fn reads_every_clause_in_any_case() {
    let query: Query = "select Symbol,VWAP from TRADES where symbol in('B','O''K' , 'B','é')and price>-1.5 \
                        AND qty between 1 and 2 and side='SELL' group by symbol window 1.5M every 500ms aligned;"
        .parse()
        .unwrap();
    assert_eq!(query.columns, [Column::Symbol, Column::Vwap]);
    assert_eq!(query.symbols.unwrap(), ["B", "O'K", "é"].map(Symbol::from));
    assert_eq!(query.filter.price, (Price(-1_499_999_999), Price(i64::MAX)));
    assert_eq!(query.filter.qty, (Qty(1_000_000_000), Qty(2_000_000_000)));
    assert_eq!(query.filter.sides, [false, false, true]);
    assert_eq!(query.window.duration, Duration::from_secs(90));
    assert_eq!(query.every.unwrap().duration, Duration::from_millis(500));
    assert!(query.grouped && query.aligned);
}

#[test]
fn a_relay_is_sent_no_clause_that_only_the_subscriber_acts_on() {
    for (ending, sent) in [
        ("latest only;", ""),
        ("LAST 5 BARS ON CHANGE", " ON CHANGE"),
        ("on change LATEST ONLY", " ON CHANGE"),
    ] {
        for columns in ["close", "close AS last_price"] {
            let query: Query =
                format!("SELECT {columns} FROM trades SINCE EACH 1m {ending}").parse().unwrap();
            assert_eq!(query.sent_text(), format!("SELECT close FROM trades SINCE EACH 1m{sent}"));
        }
    }
}

#[test]
fn contradictions_match_nothing() {
    for conditions in [
        "price > 5 AND price < 5",
        "price BETWEEN 2 AND 1",
        "price > 9223372036.854775807",
        "price < -9223372036.854775808",
        "price = 99999999999999999999999999999999999999999999",
        "qty < 0",
        "qty > 18446744073.709551615",
        "side = 'buy' AND side = 'sell'",
    ] {
        assert_eq!(filter(conditions).sides, [false; 3], "{conditions}");
    }
    let query: Query = "SELECT * FROM trades WHERE symbol = 'A' AND symbol = 'B' WINDOW 1s".parse().unwrap();
    assert_eq!(query.symbols, Some(Vec::new()));
}

#[test]
fn bounds_beyond_the_ranges_exclude_nothing() {
    assert_eq!(filter("qty > -1 AND price < 99999999999999 AND price >= -9223372036.854775808"), Filter::ALL);
    assert_eq!(filter("price > 9223372036.854775806").price, (Price(i64::MAX), Price(i64::MAX)));
}

#[test]
fn errors_point_at_the_place_and_say_what_is_right() {
    // The place at fault stands between brackets.
    for (marked, advice) in [
        ("[]", "starts with SELECT"),
        ("SELECT * FROM trades WINDOW 1s LATEST[]", "LATEST ONLY"),
        ("SELECT * FROM trades WINDOW 1s LATEST ONLY [EVERY] 1s", "comes last"),
        (
            "SELECT * FROM trades DURING '2027-01-05T13:00:00Z' TO '2027-01-05T14:00:00Z' [LATEST] ONLY",
            "every part",
        ),
        (
            "SELECT * FROM trades DURING '2027-01-05T13:00:00Z' TO '2027-01-05T14:00:00Z' [LAST] 5 TRADES",
            "no LAST",
        ),
        ("SELECT * FROM trades WINDOW 1s LAST [0] TRADES", "1 to 10000"),
        ("SELECT * FROM trades WINDOW 1s LAST 5[]", "TRADES or BARS"),
        ("SELECT count FROM trades WINDOW 1s [LAST 5 TRADES]", "SELECT *"),
        ("SELECT * FROM trades SINCE EACH 1m [LAST 5 BARS]", "aggregates"),
        ("SELECT close FROM trades SINCE '09:30 UTC' [LAST 5 BARS]", "SINCE EACH"),
        ("SELECT [price] FROM trades WINDOW 1s", "* for whole trades"),
        ("SELECT count[(]*) FROM trades WINDOW 1s", "no arguments"),
        ("SELECT count, [count] FROM trades WINDOW 1s", "already"),
        ("SELECT count [vwap] FROM trades WINDOW 1s", "comma"),
        ("SELECT [symbol], vwap FROM trades WINDOW 1s", "GROUP BY symbol"),
        ("SELECT [*] FROM trades GROUP BY symbol WINDOW 1s", "aggregates"),
        ("SELECT * FROM [quotes] WINDOW 1s", "trades"),
        ("SELECT * FROM trades[]", "WINDOW 5m"),
        ("SELECT * FROM trades WHERE [size] > 1 WINDOW 1s", "qty"),
        ("SELECT * FROM trades WHERE symbol = [COPPER] WINDOW 1s", "single quotes"),
        ("SELECT * FROM trades WHERE symbol = ['COPPER WINDOW 1s]", "never closed"),
        ("SELECT * FROM trades WHERE symbol = [''] WINDOW 1s", "1 to 64"),
        ("SELECT * FROM trades WHERE symbol IN ([)] WINDOW 1s", "single quotes"),
        ("SELECT * FROM trades WHERE symbol = 'é' [OR] symbol = 'B' WINDOW 1s", "IN ("),
        ("SELECT * FROM trades WHERE price [!=] 1 WINDOW 1s", "BETWEEN"),
        ("SELECT * FROM trades WHERE price > [1e3] WINDOW 1s", "decimal number"),
        ("SELECT * FROM trades WHERE price > [0.0000000001] WINDOW 1s", "9 decimals"),
        ("SELECT * FROM trades WHERE kind = ['odd lot'] WINDOW 1s", "1 to 15 lower-case"),
        ("SELECT * FROM trades WHERE kind = [odd] WINDOW 1s", "single quotes"),
        ("SELECT * FROM trades WHERE kind [!=] 'odd' WINDOW 1s", "kind IN ('regular', 'odd')"),
        ("SELECT * FROM trades WHERE [kind IN ('a','b','c','d','e','f','g','h','i') ]WINDOW 1s", "8 kinds"),
        ("SELECT * FROM trades WHERE symbol = ['\x1fodd\x1fA'] WINDOW 1s", "kind = 'odd'"),
        ("SELECT [kind], count FROM trades GROUP BY symbol WINDOW 1s", "GROUP BY kind"),
        ("SELECT count FROM trades GROUP BY kind, [kind] WINDOW 1s", "symbol, kind or both"),
        ("SELECT * FROM trades WHERE side = ['bid'] WINDOW 1s", "'buy'"),
        ("SELECT * FROM trades WHERE price > [9,100.5] WINDOW 1s", "write 9100.5,"),
        ("SELECT * FROM trades WINDOW [60 s]", "as 60s"),
        ("SELECT * FROM trades WINDOW 1h EVERY [5Mins]", "as 5m"),
        ("SELECT * FROM trades WINDOW [1 day]", "as 1d"),
        ("SELECT * FROM trades WINDOW [5] EVERY 1s", "with its unit"),
        ("SELECT * FROM trades WINDOW [day]", "with its unit"),
        ("SELECT * FROM trades WINDOW 1s EVERY 1s ALIGNED TO ['09:30']", "and its zone"),
        ("SELECT * FROM trades WINDOW 1s EVERY 1s ALIGNED TO ['24:30 UTC']", "a time of day"),
        ("SELECT * FROM trades WINDOW 1s EVERY 1s ALIGNED [AT] '09:30 UTC'", "TO '09:30"),
        ("SELECT * FROM trades WINDOW 1s EVERY 1s [TO] '09:30 UTC'", "expected ALIGNED"),
        ("SELECT * FROM trades WINDOW 1s [DURING]", "takes no WINDOW"),
        ("SELECT * FROM trades DURING ['2027-01-05T13:00:00'] TO ''", "its offset"),
        ("SELECT * FROM trades DURING ['2027-01-05T13:00Z' TO '2027-01-05T13:00Z']", "after it starts"),
        ("SELECT * FROM trades DURING '2027-01-05T13:00Z' TO '2027-01-05T14:00Z' [ALIGNED]", "one EVERY"),
        ("SELECT * FROM trades DURING '2027-01-05T13:00Z' TO '2027-01-05T14:00Z' EVERY [7m]", "must divide"),
        ("SELECT * FROM trades DURING '2027-01-05T13:00Z' TO '2027-01-07T14:00Z' EVERY [1s]", "100000 parts"),
        ("SELECT * FROM trades WHERE symbol LIKE ['%CU'] WINDOW 1s", "a prefix"),
        ("SELECT * FROM trades WHERE symbol LIKE ['CU'] WINDOW 1s", "one %"),
        ("SELECT * FROM trades WHERE symbol LIKE ['BTC_%'] WINDOW 1s", r"write \_"),
        ("SELECT * FROM trades WHERE symbol LIKE ['\x1f%'] WINDOW 1s", "U+001F"),
        ("SELECT * FROM trades SINCE [1m]", "SINCE EACH 1m"),
        ("SELECT * FROM trades SINCE ['2027-01-05T13:00Z']", "a time of day"),
        ("SELECT * FROM trades SINCE EACH 1m EVERY 1s [ALIGNED]", "leave ALIGNED out"),
        ("SELECT * FROM trades SINCE EACH 1m [WINDOW] 1s", "one of them"),
        ("SELECT * FROM trades WINDOW 1s [SINCE] EACH 1m", "one of them"),
        ("SELECT count, [last] FROM trades WHERE side = 'buy' WINDOW 1s", "select close"),
        ("SELECT * FROM trades WINDOW [0s]", "at least one"),
        ("SELECT * FROM trades WINDOW [100.0000001ms]", "whole number"),
        ("SELECT * FROM trades WINDOW 1s [STEP] 3", "expected EVERY"),
        ("SELECT count FROM trades WINDOW 1s [LIMIT] 3", "in this order"),
        ("SELECT count FROM trades LIMIT 3 [ORDER] BY count WINDOW 1s", "in this order"),
        ("SELECT * FROM trades [LIMIT] 3 WINDOW 1s", "takes no HAVING"),
        ("SELECT count FROM trades LIMIT [-1] WINDOW 1s", "whole number of rows"),
        ("SELECT [close-open] FROM trades WINDOW 1s", "name this column"),
        ("SELECT close AS [open] FROM trades WINDOW 1s", "another name"),
        ("SELECT count AS [rows] FROM trades WINDOW 1s", "another name"),
        ("SELECT close AS [__proto__] FROM trades WINDOW 1s", "starts with a letter"),
        ("SELECT close AS ['a\"b'] FROM trades WINDOW 1s", "without quotes"),
        ("SELECT close AS a, open AS [A] FROM trades WINDOW 1s", "already"),
        ("SELECT close AS a, [a] + 1 AS b FROM trades WINDOW 1s", "a number or a column"),
        ("SELECT (close [AS] a FROM trades WINDOW 1s", "closing parenthesis"),
        ("SELECT [symbol] + 1 AS a FROM trades GROUP BY symbol WINDOW 1s", "no number"),
        ("SELECT kind AS k FROM trades GROUP BY kind HAVING [k] = 'odd' WINDOW 1s", "goes in WHERE"),
        ("SELECT count FROM trades ORDER BY [symbol] WINDOW 1s", "GROUP BY symbol"),
        ("SELECT count FROM trades ORDER BY [1] WINDOW 1s", "not its position"),
        ("SELECT count FROM trades WHERE qty > 1 HAVING [last] > 1 WINDOW 1s", "select close"),
        ("SELECT count * [1000000000000000] AS a FROM trades WINDOW 1s", "15 digits"),
        ("SELECT [turnover * turnover] AS a FROM trades WINDOW 1s", "67 digits"),
        ("SELECT * FROM trades WINDOW 1s [ALIGNED]", "EVERY 1m ALIGNED"),
        ("SELECT * FROM trades WINDOW 1s EVERY 1s [STEP] 3", "end of the query"),
    ] {
        let place = marked.find('[').unwrap()..marked.find(']').unwrap() - 1;
        let error = marked.replace(['[', ']'], "").parse::<Query>().unwrap_err();
        assert_eq!(error.place, place, "{error}");
        assert!(error.message.contains(advice), "{error}");
    }
}

#[test]
fn an_overlong_query_is_refused_without_being_echoed() {
    let error = "é".repeat(MAX_QUERY_BYTES).parse::<Query>().unwrap_err().to_string();
    assert!(error.contains("at most 16384 bytes") && error.len() < 300, "{error}");
    assert!(error.ends_with(" ^^^"), "{error}");
    assert!(format!("{:MAX_QUERY_BYTES$}", "SELECT * FROM trades WINDOW 1s").parse::<Query>().is_ok());
}

#[test]
fn an_error_shows_the_query_on_one_line_above_its_pointer() {
    let error = "SELECT\n\u{1b} é".parse::<Query>().unwrap_err().to_string();
    assert_eq!(Vec::from_iter(error.lines().skip(1)), ["  SELECT   é", "         ^"]);
}

#[test]
fn a_relay_is_sent_only_what_it_must_prove() {
    let query: Query =
        "SELECT symbol AS s,(close-open)/open*100 AS change FROM trades WHERE qty > 1 GROUP BY symbol \
                        HAVING volume > 0 ORDER BY abs(change) DESC LIMIT 10 WINDOW 5m EVERY 5s"
            .parse()
            .unwrap();
    let base = "SELECT symbol,close,open,volume FROM trades WHERE qty > 1 GROUP BY symbol WINDOW 5m EVERY 5s";
    assert_eq!((query.sent_text(), query.names()), (base, vec!["s", "change"]));
}

#[test]
fn expressions_are_refused_just_past_their_limits() {
    let parse =
        |term: &str, rest: &str| format!("SELECT {term} AS a FROM trades {rest} WINDOW 1s").parse::<Query>();
    let nested = |depth| format!("{}low{}", "(".repeat(depth), ")".repeat(depth));
    let product = |count| vec!["0"; count].join("*");
    assert!(
        parse(&nested(32), "").is_ok()
            && parse(&product(256), "").is_ok()
            && parse(&product(128), "ORDER BY a").is_ok()
    );
    for (term, rest, limit) in [
        (nested(33), "", "32 deep"),
        (nested(8000), "", "32 deep"),
        ("-".repeat(16_000), "", "32 deep"),
        (product(8000), "", "256 names"),
        (product(129), "ORDER BY a", "256 names"),
    ] {
        assert!(parse(&term, rest).unwrap_err().message.contains(limit));
    }
}

#[test]
fn a_backslash_makes_a_wildcard_part_of_a_prefix() {
    let query: Query = r"SELECT * FROM trades WHERE symbol like 'a\_\%''\\%' WINDOW 1s".parse().unwrap();
    assert_eq!(query.prefix.as_deref(), Some(r"a_%'\"));
}
