//! Results and notices for people to read: a live [`Screen`] in a terminal, and [`lines`] elsewhere.

pub mod lines;
mod screen;
pub mod sources;

use std::borrow::Cow;
use std::io;

use jiff::Timestamp;
pub use screen::Screen;
use tickproof_client::{Event, Value};
pub use tickproof_session::harmless;

/// Prints rows in aligned columns.
pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> io::Result<()> {
    let rows = rows.map(|row| row.map(|cell| harmless(&cell).into_owned()));
    let rows: Vec<[String; N]> = [header.map(String::from)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    for row in &rows {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        outln!("{}", line.trim_end())?;
    }
    Ok(())
}

/// Any event but a start or a result, changed or not, as a harmless sentence.
pub fn notice(event: &Event) -> Option<String> {
    let text = match event {
        Event::Started { .. } | Event::Result { .. } | Event::Unchanged { .. } => return None,
        Event::NeverTraded { query, symbols } => {
            format!(
                "never traded: query {}: '{}'; symbols match exactly, in letter case too",
                query.0,
                symbols.join("', '")
            )
        }
        Event::Skipped { query, from, to } => {
            format!("skipped: query {}: its results from epoch {from} on, until that for epoch {to}", query.0)
        }
        Event::CaughtUp { query } => format!("caught up: query {} has reached the present", query.0),
        Event::Stale { query } => format!("stale: query {} has no fresh result", query.0),
        Event::SourcesBehind { query, proven: false } => format!(
            "sources behind: query {}: nothing signed in the last 2 s shows that the publishers keep up",
            query.0
        ),
        Event::SourcesBehind { query, proven: true } => format!(
            "sources behind: query {}: a publisher is silent or lagging, so results may be incomplete",
            query.0
        ),
        Event::SourcesCaughtUp { query } => {
            format!("sources caught up: query {}: no publisher is behind any longer", query.0)
        }
        Event::Rewritten { query, from } => format!(
            "rewritten: query {}: the exchange gave up part of its history, so {} may no longer hold",
            query.0,
            from.map_or("earlier results".into(), |from| format!("earlier results from epoch {from} on"))
        ),
        Event::Ended { query, reason } => format!("ended: query {}: {reason}", query.0),
        Event::Rejected { relay, rejection } => format!("rejected a message from {relay}: {rejection}"),
        Event::Refused { relay, query: None, reason, .. } => format!("refused by {relay}: {reason}"),
        Event::Refused { relay, query: Some(query), reason, .. } => {
            format!("refused by {relay}: query {}: {reason}", query.0)
        }
        Event::Unreachable { relay, reason } => format!("cannot reach {relay}: {reason}"),
        Event::Switched { from, to, reason } => format!("switched from {from} to {to}: {reason}"),
    };
    Some(harmless(&text).into_owned())
}

pub fn timestamp(time_ns: u64) -> Timestamp {
    Timestamp::from_nanosecond(time_ns.into()).expect("64 bits of nanoseconds end in 2554")
}

fn cell(value: Value<'_>) -> Cow<'_, str> {
    match value {
        Value::Null => "null".into(),
        Value::Symbol(symbol) => harmless(symbol),
        Value::Count(count) => count.to_string().into(),
        Value::Decimal(decimal) => decimal.to_string().into(),
    }
}
