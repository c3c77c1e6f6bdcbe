//! The JSON form of a subscriber's events, for the command line and for bindings to other languages.
//!
//! Decimals and nanoseconds are strings, since a JSON number would lose digits in most readers. The output has
//! no line break and nothing that a terminal would obey.

mod text;

pub use text::{is_harmless, write_decimal, write_integer, write_string};
use tickproof_core::Event;
use tickproof_core::Refusal;
use tickproof_core::{Answer, Change, Content, Query, Rows, Timeline, Trade, Value};

/// Appends an event as one JSON object.
pub fn write_event(out: &mut Vec<u8>, event: &Event) {
    let kind = match event {
        Event::Result { query, answer, fresh, relay, .. } => {
            return write_result(out, query.0, answer, *fresh, Some(relay));
        }
        Event::Started { .. } => "started",
        Event::Unchanged { .. } => "unchanged",
        Event::Skipped { .. } => "skipped",
        Event::CaughtUp { .. } => "caught_up",
        Event::NeverTraded { .. } => "never_traded",
        Event::Stale { .. } => "stale",
        Event::SourcesBehind { .. } => "sources_behind",
        Event::SourcesCaughtUp { .. } => "sources_caught_up",
        Event::Rewritten { .. } => "rewritten",
        Event::Ended { .. } => "ended",
        Event::Rejected { .. } => "rejected",
        Event::Refused { .. } => "refused",
        Event::Unreachable { .. } => "unreachable",
        Event::Switched { .. } => "switched",
    };
    out.extend_from_slice(br#"{"event":"#);
    write_string(out, kind);
    if let Some(query) = event.query() {
        integer_field(out, "query", query.0.into());
    }
    let mut field = |name, value: &str| string_field(out, name, value);
    match event {
        Event::Result { .. }
        | Event::CaughtUp { .. }
        | Event::Stale { .. }
        | Event::SourcesCaughtUp { .. } => {}
        Event::SourcesBehind { proven, .. } => {
            out.extend_from_slice(if *proven { br#","proven":true"# } else { br#","proven":false"# })
        }
        Event::Started { first, .. } => integer_field(out, "epoch", first.0),
        Event::Skipped { from, to, .. } => {
            integer_field(out, "epoch", from.0);
            integer_field(out, "next_epoch", to.0);
        }
        Event::Unchanged { answer, fresh, .. } => {
            integer_field(out, "epoch", answer.epoch().0);
            out.extend_from_slice(if *fresh { br#","fresh":true"# } else { br#","fresh":false"# });
            timeline_field(out, answer);
        }
        Event::Rewritten { from: Some(from), .. } => integer_field(out, "epoch", from.0),
        Event::Rewritten { from: None, .. } => out.extend_from_slice(br#","epoch":null"#),
        Event::NeverTraded { symbols, .. } => {
            write_name(out, b',', "symbols");
            write_list(out, symbols.iter(), |out, symbol| write_string(out, symbol));
        }
        Event::Ended { reason, .. } => field("reason", reason),
        Event::Rejected { relay, rejection } => {
            field("relay", relay);
            field("reason", &rejection.to_string());
        }
        Event::Refused { relay, refusal, reason, .. } => {
            field("relay", relay);
            field("refusal", refusal_name(*refusal));
            field("reason", reason);
        }
        Event::Unreachable { relay, reason } => {
            field("relay", relay);
            field("reason", reason);
        }
        Event::Switched { from, to, reason } => {
            field("from", from);
            field("to", to);
            field("reason", reason);
        }
    }
    out.push(b'}');
}

/// Appends a `result` event. One from a recording has no relay.
pub fn write_result(out: &mut Vec<u8>, query: u32, answer: &Answer, fresh: bool, relay: Option<&str>) {
    write_result_with(out, query, answer, fresh, relay, |out, added| {
        write_list(out, added.iter(), write_trade)
    });
}

/// Appends the `result` event for an entry of a recording.
pub fn write_recorded(out: &mut Vec<u8>, number: u32, query: &Query, answer: &Answer) {
    write_result(out, number, answer, false, None);
    if query.interval.is_some() {
        add_query(out, query, answer);
    }
}

/// Adds its window's `start_ns` and its query's `text` to the `result` event that ends `out`.
pub fn add_query(out: &mut Vec<u8>, query: &Query, answer: &Answer) {
    out.pop();
    if !answer.is_since() {
        string_field(out, "start_ns", &answer.start_ns().to_string());
    }
    string_field(out, "text", &query.text);
    out.push(b'}');
}

/// Says until when the event that starts at byte `start` of `out` stays fresh, if it is marked so.
pub fn add_fresh_until(out: &mut Vec<u8>, start: usize, until_ns: u64) {
    const NAME: &[u8] = br#","fresh":"#;
    // The field comes before any text of a user's or a relay's.
    let Some(at) = out[start..].windows(NAME.len()).position(|bytes| bytes == NAME) else { return };
    if out[start + at + NAME.len()..].starts_with(b"true") {
        let end = start + at + NAME.len() + "true".len();
        out.splice(end..end, format!(r#","fresh_until_ns":"{until_ns}""#).into_bytes());
    }
}

/// Like [`write_result`], but `write_added` writes the value of `added`.
pub fn write_result_with(
    out: &mut Vec<u8>,
    query: u32,
    answer: &Answer,
    fresh: bool,
    relay: Option<&str>,
    write_added: impl FnOnce(&mut Vec<u8>, &[Trade]),
) {
    out.extend_from_slice(br#"{"event":"result""#);
    integer_field(out, "query", query.into());
    integer_field(out, "epoch", answer.epoch().0);
    if answer.is_since() {
        string_field(out, "start_ns", &answer.start_ns().to_string());
    }
    out.extend_from_slice(br#","end_ns":""#);
    write_integer(out, answer.end_ns());
    out.extend_from_slice(if fresh { br#"","fresh":true"# } else { br#"","fresh":false"# });
    timeline_field(out, answer);
    sources_fields(out, answer);
    if let Some(relay) = relay {
        string_field(out, "relay", relay);
    }
    match answer.content() {
        Content::Rows(rows) => write_rows(out, rows),
        Content::Trades(change) => write_change(out, change, write_added),
    }
    out.push(b'}');
}

/// Each is left out where the exchange has signed no word of it.
fn sources_fields(out: &mut Vec<u8>, answer: &Answer) {
    if let Some(sources) = answer.sources() {
        string_field(out, "sources", sources.name());
        write_name(out, b',', "incomplete");
        out.extend_from_slice(if answer.may_be_incomplete() { b"true" } else { b"false" });
    }
    for (name, lag_ms) in [("start_lag_ms", answer.start_lag_ms()), ("end_lag_ms", answer.end_lag_ms())] {
        lag_ms.into_iter().for_each(|lag_ms| integer_field(out, name, lag_ms.into()));
    }
}

/// The word for a kind of refusal, in every client.
pub fn refusal_name(refusal: Refusal) -> &'static str {
    match refusal {
        Refusal::Busy => "busy",
        Refusal::OverLimit => "over_limit",
        Refusal::Congested => "congested",
        Refusal::HistoryGone => "history_gone",
        Refusal::Invalid => "invalid",
        Refusal::Unauthorized => "unauthorized",
        Refusal::Draining => "draining",
    }
}

/// A feed's first timeline goes unsaid.
fn timeline_field(out: &mut Vec<u8>, answer: &Answer) {
    if let Timeline(timeline @ 1..) = answer.mark().timeline() {
        integer_field(out, "timeline", timeline.into());
    }
}

fn write_rows(out: &mut Vec<u8>, rows: &Rows) {
    write_name(out, b',', "rows");
    write_list(out, rows.iter(), |out, row| {
        for (index, (name, value)) in row.cells().enumerate() {
            write_name(out, if index == 0 { b'{' } else { b',' }, name);
            match value {
                Value::Null => out.extend_from_slice(b"null"),
                Value::Symbol(symbol) => write_string(out, symbol),
                Value::Count(count) => write_integer(out, count),
                Value::Decimal(decimal) => {
                    out.push(b'"');
                    write_decimal(out, decimal);
                    out.push(b'"');
                }
            }
        }
        out.push(b'}');
    });
    write_objects_if_any(out, "restated", rows.restated(), |out, restated| {
        write_name(out, b'{', "symbol");
        write_string(out, &restated.symbol);
        string_field(out, "from_ns", &restated.from_ns.to_string());
        string_field(out, "to_ns", &restated.to_ns.to_string());
    });
}

fn write_change(out: &mut Vec<u8>, change: &Change, write_added: impl FnOnce(&mut Vec<u8>, &[Trade])) {
    if change.reset {
        out.extend_from_slice(br#","reset":true"#);
    }
    integer_field(out, "size", change.size);
    integer_field(out, "expired", change.expired);
    write_name(out, b',', "added");
    write_added(out, &change.added);
    write_objects_if_any(out, "amended", &change.amended, |out, amended| {
        for (before, name, version) in [(b'{', "was", &amended.was), (b',', "now", &amended.now)] {
            write_name(out, before, name);
            match version {
                Some(trade) => write_trade(out, trade),
                None => out.extend_from_slice(b"null"),
            }
        }
        out.extend_from_slice(if amended.in_window {
            br#","in_window":true"#
        } else {
            br#","in_window":false"#
        });
    });
}

/// `open` writes each object but for its closing brace.
fn write_objects_if_any<T>(out: &mut Vec<u8>, name: &str, items: &[T], open: impl Fn(&mut Vec<u8>, &T)) {
    if !items.is_empty() {
        write_name(out, b',', name);
        write_list(out, items.iter(), |out, item| {
            open(out, item);
            out.push(b'}');
        });
    }
}

/// Appends one trade, as a result lists it.
pub fn write_trade(out: &mut Vec<u8>, trade: &Trade) {
    out.extend_from_slice(br#"{"seq":"#);
    write_integer(out, trade.seq.0);
    out.extend_from_slice(br#","time_ns":""#);
    write_integer(out, trade.time_ns);
    out.extend_from_slice(br#"","symbol":"#);
    write_string(out, &trade.symbol);
    out.extend_from_slice(br#","price":""#);
    write_decimal(out, trade.price.into());
    out.extend_from_slice(br#"","qty":""#);
    write_decimal(out, trade.qty.into());
    out.extend_from_slice(br#"","side":"#);
    match trade.side.name() {
        Some(side) => write_string(out, side),
        None => out.extend_from_slice(b"null"),
    }
    if !trade.kind.is_regular() {
        string_field(out, "kind", trade.kind.name());
    }
    if !trade.reference.is_empty() {
        string_field(out, "ref", &trade.reference);
    }
    out.push(b'}');
}

fn write_list<T>(out: &mut Vec<u8>, items: impl Iterator<Item = T>, write: impl Fn(&mut Vec<u8>, T)) {
    out.push(b'[');
    for (index, item) in items.enumerate() {
        if index > 0 {
            out.push(b',');
        }
        write(out, item);
    }
    out.push(b']');
}

fn write_name(out: &mut Vec<u8>, before: u8, name: &str) {
    out.extend_from_slice(&[before, b'"']);
    out.extend_from_slice(name.as_bytes());
    out.extend_from_slice(b"\":");
}

fn integer_field(out: &mut Vec<u8>, name: &str, value: u64) {
    write_name(out, b',', name);
    write_integer(out, value);
}

fn string_field(out: &mut Vec<u8>, name: &str, value: &str) {
    write_name(out, b',', name);
    write_string(out, value);
}

#[cfg(test)]
mod tests {
    use tickproof_core::QueryId;
    use tickproof_core::{Epoch, Rejection};

    use super::*;

    #[test]
    fn each_notice_has_its_fields() {
        let (query, relay, reason) = (QueryId(3), || "a:1".into(), || "\"why\"".to_owned());
        let refusal = Refusal::OverLimit;
        for (event, fields) in [
            (Event::Started { query, first: Epoch(7) }, r#""started","query":3,"epoch":7"#),
            (
                Event::NeverTraded { query, symbols: vec!["a".into(), "\"".into()] },
                r#""never_traded","query":3,"symbols":["a","\""]"#,
            ),
            (Event::Stale { query }, r#""stale","query":3"#),
            (Event::Rewritten { query, from: Some(Epoch(7)) }, r#""rewritten","query":3,"epoch":7"#),
            (Event::Rewritten { query, from: None }, r#""rewritten","query":3,"epoch":null"#),
            (Event::Ended { query, reason: reason() }, r#""ended","query":3,"reason":"\"why\"""#),
            (
                Event::Rejected { relay: relay(), rejection: Rejection::RetiredKey(1) },
                r#""rejected","relay":"a:1","reason":"signing key 1 is retired""#,
            ),
            (
                Event::Refused { relay: relay(), query: Some(query), refusal, reason: reason() },
                r#""refused","query":3,"relay":"a:1","refusal":"over_limit","reason":"\"why\"""#,
            ),
            (
                Event::Switched { from: relay(), to: "b:2".into(), reason: reason() },
                r#""switched","from":"a:1","to":"b:2","reason":"\"why\"""#,
            ),
        ] {
            let mut out = Vec::new();
            write_event(&mut out, &event);
            assert_eq!(String::from_utf8(out).unwrap(), format!(r#"{{"event":{fields}}}"#));
        }
    }
}
