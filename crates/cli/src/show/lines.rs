//! Plain lines for a pipe or a file. Each stands alone, so `grep` and `awk` work on them.

use std::io::Write;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use tickproof_client::{
    Amended, Answer, Column, Content, Cursor, Epoch, Event, History, Place, Restated, Timeline, Trade,
};
use tickproof_json::write_decimal;

use super::{cell, harmless, notice, timestamp};

const IN_MEMORY: &str = "a Vec takes any write";

/// Appends an event's lines.
pub fn write_event(out: &mut Vec<u8>, event: &Event) {
    match event {
        Event::Result { query, answer, fresh, .. } => {
            write_result(out, query.0, answer, if *fresh { "fresh" } else { "stale" });
        }
        Event::Unchanged { query, .. } => {
            writeln!(out, "# unchanged: query {} is fresh again", query.0).expect(IN_MEMORY)
        }
        Event::Started { query, first } => {
            writeln!(out, "# started: query {} begins at epoch {first}", query.0).expect(IN_MEMORY)
        }
        _ => writeln!(out, "# {}", notice(event).unwrap_or_default()).expect(IN_MEMORY),
    }
}

/// Appends a line for each row, or for each trade that entered, and for each amendment. A line that counts them comes
/// first, unless the result is one row.
pub fn write_result(out: &mut Vec<u8>, query: u32, answer: &Answer, mark: &str) {
    let prefix = format!("{:.3} {mark} query={query} epoch={}", timestamp(answer.end_ns()), answer.epoch());
    let start = out.len();
    match answer.content() {
        Content::Rows(rows) => {
            let restated = count_if_any("restated", rows.restated());
            if rows.iter().len() != 1 || !restated.is_empty() {
                writeln!(out, "{prefix} rows={}{restated}", rows.iter().len()).expect(IN_MEMORY);
            }
            for row in rows.iter() {
                out.extend_from_slice(prefix.as_bytes());
                row.cells().for_each(|(name, value)| write_field(out, name, &cell(value)));
                out.push(b'\n');
            }
            for Restated { symbol, from_ns, to_ns } in rows.restated() {
                let [from, to] = [*from_ns, *to_ns].map(timestamp);
                write!(out, "{prefix} restated_from={from:.3} restated_to={to:.3}").expect(IN_MEMORY);
                write_field(out, "symbol", &harmless(symbol));
                out.push(b'\n');
            }
        }
        Content::Trades(change) => {
            let (size, expired, added) = (change.size, change.expired, change.added.len());
            let amended = count_if_any("amended", &change.amended);
            writeln!(out, "{prefix} size={size} expired={expired}{amended} added={added}").expect(IN_MEMORY);
            for trade in &change.added {
                out.extend_from_slice(prefix.as_bytes());
                write_trade(out, trade);
            }
            for amended in &change.amended {
                out.extend_from_slice(prefix.as_bytes());
                write_amended(out, amended);
            }
        }
    }
    if let Some(sources) = answer.sources() {
        let lags = [("start", answer.start_lag_ms()), ("end", answer.end_lag_ms())];
        let lags = lags.map(|(edge, lag_ms)| lag_ms.map(|lag_ms| format!(" {edge}_lag_ms={lag_ms}")));
        let fields =
            format!(" sources={}{}\n", sources.name(), String::from_iter(lags.into_iter().flatten()));
        for line in out.split_off(start).split_inclusive(|byte| *byte == b'\n') {
            out.extend(line[..line.len() - 1].iter().chain(fields.as_bytes()));
        }
    }
    if let Timeline(timeline @ 1..) = answer.mark().timeline() {
        extend_line(out, start, format!(" timeline={timeline}"));
    }
}

/// Adds a field to the line that starts at `start`.
fn extend_line(out: &mut Vec<u8>, start: usize, field: String) {
    let end = start + memchr::memchr(b'\n', &out[start..]).expect("a result has a line");
    out.splice(end..end, field.into_bytes());
}

/// Adds to the lines of one `SELECT *` result how many of its trades an earlier run has printed.
pub fn note_repeated(out: &mut Vec<u8>, repeated: usize) {
    let at = memchr::memmem::find(out, b" added=").expect("the first line counts the trades");
    out.splice(at..at, format!(" repeated={repeated}").into_bytes());
}

/// Adds to the lines of one result the history that `--after` needs, if its timeline is not enough.
pub fn note_history(out: &mut Vec<u8>, answer: &Answer) {
    if let Some(history) = History::of(answer).beyond_timeline() {
        extend_line(out, 0, format!(" history={history}"));
    }
}

/// A result that was printed, as far as a cursor needs it.
#[derive(Clone, Copy, Deserialize)]
pub struct Printed {
    pub query: usize,
    pub epoch: Epoch,
    #[serde(default)]
    pub size: u64,
    /// `None` if it is not stated.
    pub timeline: Option<Timeline>,
    /// If it says more than the timeline.
    #[serde(default, deserialize_with = "read_history")]
    pub history: Option<History>,
}

fn read_history<'de, D: Deserializer<'de>>(field: D) -> Result<Option<History>, D::Error> {
    <&str>::deserialize(field)?.parse().map(Some).map_err(D::Error::custom)
}

impl Printed {
    pub fn place_after(&self, cursor: &Cursor) -> Place {
        let place = cursor.place_after_epoch(self.query, self.epoch, self.size);
        let history = self.history.or(self.timeline.map(History::Timeline));
        Place { mark: history.map(|history| history.mark(self.epoch)).or(place.mark), ..place }
    }
}

/// Ends each of these lines with the id of the run that prints it.
pub fn with_run(lines: &[u8], run: &str) -> Vec<u8> {
    let (end, mut out, mut start) = (format!(" run={run}\n"), Vec::with_capacity(lines.len() * 3 / 2), 0);
    for at in memchr::memchr_iter(b'\n', lines) {
        out.extend_from_slice(&lines[start..at]);
        out.extend_from_slice(end.as_bytes());
        start = at + 1;
    }
    out
}

/// How a result's lines start. A zero stands for any digit.
const RESULT_STARTS: [&str; 2] =
    ["0000-00-00T00:00:00.000Z fresh query=", "0000-00-00T00:00:00.000Z stale query="];

fn agrees(start: &str, text: &[u8]) -> bool {
    start
        .bytes()
        .zip(text)
        .all(|(pattern, byte)| pattern == *byte || pattern == b'0' && byte.is_ascii_digit())
}

/// Whether text agrees, as far as it goes, with how a line of one of `watch`'s events starts.
pub fn may_start_event(text: &[u8]) -> bool {
    agrees("# ", text) || RESULT_STARTS.iter().any(|start| agrees(start, text))
}

/// Whether text starts as a result's line does.
pub fn starts_result(text: &[u8]) -> bool {
    RESULT_STARTS.iter().any(|start| start.len() <= text.len() && agrees(start, text))
}

/// Whether a line names the query and the epoch of `result`.
pub fn may_continue(line: &[u8], result: &Printed) -> bool {
    let mut fields = line.split(|byte| *byte == b' ').skip(2).map(|field| str::from_utf8(field).ok());
    let mut number = |name| fields.next()??.strip_prefix(name)?.parse().ok();
    [number("query="), number("epoch=")] == [Some(result.query as u64), Some(result.epoch.0)]
}

/// Whether a line starts as a result does and ends as none does, since other text has ended it.
pub fn is_torn(line: &str) -> bool {
    let last = line.trim_end().rsplit(' ').next().unwrap_or_default();
    // Any other name may be one that a query has given to a text.
    let is_number = |name: &str| {
        let counts = [
            "query", "epoch", "rows", "restated", "size", "expired", "amended", "repeated", "added",
            "timeline",
        ];
        counts.contains(&name)
            || ["seq", "amends", "price", "qty", "was_price", "was_qty", "now_price", "now_qty"]
                .contains(&name)
            || Column::ALL.iter().any(|column| *column != Column::Symbol && column.name() == name)
    };
    let is_field = |(name, value): (&str, &str)| match name {
        "history" => value.parse::<History>().is_ok(),
        _ => !is_number(name) || value == "null" || value.parse::<f64>().is_ok(),
    };
    let ends_well = last.ends_with('"') || last.split_once('=').is_some_and(is_field);
    !ends_well && !line.starts_with('#') && may_start_event(line.as_bytes())
}

/// For a line of a result: which result, how many further lines it announces, and the id of its run.
pub fn read_line(line: &str) -> Option<(Printed, u64, Option<&str>)> {
    let (line, run) = split_last(line.trim_end(), " run=");
    let (line, history) = split_last(line, " history=");
    let (line, timeline) = split_last(line, " timeline=");
    let mut fields = line.split(' ').skip(2).map(|field| field.split_once('='));
    let (Some(("query", query)), Some(("epoch", epoch))) = (fields.next()?, fields.next()?) else {
        return None;
    };
    let (first, mut announced) = (fields.next()??, 0_u64);
    let size = if first.0 == "size" { first.1 } else { "0" };
    if matches!(first.0, "rows" | "size") {
        for field in [Some(first)].into_iter().chain(fields) {
            if let ("rows" | "restated" | "added" | "amended", count) = field? {
                announced = announced.checked_add(count.parse().ok()?)?;
            }
        }
    }
    let (query, epoch, size) = (query.parse().ok()?, Epoch(epoch.parse().ok()?), size.parse().ok()?);
    let timeline = timeline.map(str::parse).transpose().ok()?.map(Timeline);
    let history = history.map(str::parse).transpose().ok()?;
    Some((Printed { query, epoch, size, timeline, history }, announced, run))
}

/// Splits off the value of a line's last field, if that field starts with `name`.
fn split_last<'a>(line: &'a str, name: &str) -> (&'a str, Option<&'a str>) {
    let split = line.rsplit_once(name).filter(|(_, value)| !value.contains('"'));
    split.map_or((line, None), |(line, value)| (line, Some(value)))
}

fn count_if_any<T>(name: &str, items: &[T]) -> String {
    if items.is_empty() { String::new() } else { format!(" {name}={}", items.len()) }
}

/// Its fields have names of their own, so that no reader takes it for a trade.
fn write_amended(out: &mut Vec<u8>, Amended { was, now, .. }: &Amended) {
    if let Some(trade) = was.as_ref().or(now.as_ref()) {
        write!(out, " amends={}", trade.seq.0).expect(IN_MEMORY);
        write_field(out, "symbol", &harmless(&trade.symbol));
    }
    for (name, version) in [("was", was), ("now", now)] {
        match version {
            Some(Trade { price, qty, .. }) => write!(out, " {name}_price={price} {name}_qty={qty}"),
            None => write!(out, " {name}_price=null {name}_qty=null"),
        }
        .expect(IN_MEMORY);
    }
    out.push(b'\n');
}

fn write_trade(out: &mut Vec<u8>, trade: &Trade) {
    write!(out, " seq={} time={:.9}", trade.seq.0, timestamp(trade.time_ns)).expect(IN_MEMORY);
    write_field(out, "symbol", &harmless(&trade.symbol));
    out.extend_from_slice(b" price=");
    write_decimal(out, trade.price.into());
    out.extend_from_slice(b" qty=");
    write_decimal(out, trade.qty.into());
    if let Some(side) = trade.side.name() {
        write_field(out, "side", side);
    }
    if !trade.kind.is_regular() {
        write_field(out, "kind", trade.kind.name());
    }
    if !trade.reference.is_empty() {
        write_field(out, "ref", &harmless(&trade.reference));
    }
    out.push(b'\n');
}

/// Quotes a value that could otherwise pass for further fields.
fn write_field(out: &mut Vec<u8>, name: &str, value: &str) {
    for part in [" ", name, "="] {
        out.extend_from_slice(part.as_bytes());
    }
    if value.contains(|character: char| character.is_whitespace() || matches!(character, '"' | '=')) {
        write!(out, "{value:?}").expect(IN_MEMORY);
    } else {
        out.extend_from_slice(value.as_bytes());
    }
}
