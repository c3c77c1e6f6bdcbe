//! The query language.

mod filter;
mod fraction;
mod lex;
mod parse;
mod projection;
mod term;

use std::{ops::Range, sync::Arc, time::Duration};

use jiff::Timestamp;

pub use filter::{Bounds, Filter, Overlap};
pub use projection::Projection;

use crate::{Symbol, TradeKind};

/// The longest query text, which a relay parses for anyone.
pub const MAX_QUERY_BYTES: usize = 16 * 1024;

/// The most kinds that a query names. Each multiplies the lanes that a byte of its text has a relay open.
pub const MAX_QUERY_KINDS: usize = 8;
/// The most named symbols times kinds, which is more symbols than fit the longest text. A prefix may match as many.
pub const MAX_NAMED_LANES: usize = MAX_QUERY_BYTES / 4;

/// The most parts of a fixed interval, whose results are all held at once. A day has fewer seconds.
pub const MAX_PARTS: u64 = 100_000;

/// The most trades on a tape, and the most bars. All are held at once.
pub const MAX_LAST: u32 = 10_000;

/// Its first result has a row for each symbol that has traded in the last day.
pub const SYMBOLS: &str = "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 1d EVERY 1d";

/// Names a query. A subscriber counts its queries from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub u32);

/// A parsed query. Get one from `str::parse`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Query {
    /// The text that it was parsed from.
    pub text: String,
    /// The text without its `projection` and the clauses that only its subscriber acts on, if it has any.
    pub base: Option<String>,
    /// The columns that are proven, or none for `SELECT *`. Without a `projection`, they are the selected ones in order.
    pub columns: Vec<Column>,
    /// Whether it reads `amended_trades`, and not `trades`.
    pub is_amended: bool,
    /// The `AS OF`, in nanoseconds since 1970.
    pub as_of: Option<u64>,
    /// What the subscriber works out from those, if anything.
    pub projection: Option<Arc<Projection>>,
    /// The symbols allowed, sorted and distinct. `None` allows all that have the prefix.
    pub symbols: Option<Vec<Symbol>>,
    /// That of its `LIKE`, unless it lists its symbols. It is never empty.
    pub prefix: Option<Symbol>,
    /// The kinds allowed, sorted and distinct. With no condition on them, that is the regular one.
    pub kinds: Vec<TradeKind>,
    /// The conditions on price, quantity and side.
    pub filter: Filter,
    /// Whether its `GROUP BY` has `symbol`.
    pub grouped: bool,
    /// Whether its `GROUP BY` has `kind`.
    pub by_kind: bool,
    /// The `WINDOW`, the period of `SINCE`, or the length of each part of `DURING`.
    pub window: Length,
    /// Whether it has `SINCE`, so that each window starts with its period. Periods start at the anchor, if it has one.
    pub since: bool,
    /// The `EVERY`.
    pub every: Option<Length>,
    /// Whether it has `ALIGNED` with no `TO`.
    pub aligned: bool,
    /// The time of day in `ALIGNED TO` or `SINCE`.
    pub anchor: Option<Anchor>,
    /// Whether it has `ON CHANGE`.
    pub on_change: bool,
    /// Whether it has `LATEST ONLY`.
    pub latest_only: bool,
    /// The `LAST`.
    pub last: Option<Last>,
    /// The `DURING`, in nanoseconds since 1970.
    pub interval: Option<Range<u64>>,
    /// Whether it is from an old recording, whose proofs have [another shape](crate::proof::plan::Plan::new). No relay serves that.
    pub has_old_shape: bool,
    /// The rules of its zone, if a recording's are to be used and not this release's.
    pub zone_rules: Option<crate::recording::ZoneRules>,
}

/// What `LAST` counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Last {
    /// Each result has only so many of its window's newest trades.
    Trades(u32),
    /// Results start with the finished bars among so many periods, of which the newest is forming.
    Bars(u32),
}

impl Query {
    /// Whether it has `LAST n BARS`.
    pub fn has_bars(&self) -> bool {
        matches!(self.last, Some(Last::Bars(_)))
    }

    /// Whether it passes over some results after a gap.
    pub fn may_skip(&self) -> bool {
        self.latest_only || self.has_bars()
    }

    /// Fails if a recording cannot prove its results.
    pub fn check_recordable(&self) -> Result<(), QueryError> {
        self.refuse_bars(
            "a recording cannot hold LAST n BARS; record the finished bars with DURING and EVERY",
        )
    }

    /// Fails if it is only for subscriptions.
    pub fn check_single(&self) -> Result<(), QueryError> {
        self.refuse_bars(
            "LAST n BARS goes on for ever; subscribe to it, or ask for bars with DURING and EVERY",
        )
    }

    fn refuse_bars(&self, message: &str) -> Result<(), QueryError> {
        if self.has_bars() { Err(QueryError::new(&self.text, &self.window.place, message)) } else { Ok(()) }
    }

    /// The same query with another `timing`, which must be valid, in the place of its `WINDOW` or `SINCE` and all that follows.
    pub(crate) fn retimed(&self, timing: &str) -> Self {
        self.rewritten("", 0, timing)
    }

    /// The same for the number of trades that a `SELECT *` lists.
    pub(crate) fn counted(&self, timing: &str) -> Self {
        self.rewritten("SELECT count ", lex::find(&self.text, "FROM"), timing)
    }

    fn rewritten(&self, start: &str, from: usize, timing: &str) -> Self {
        let until = lex::find(&self.text, if self.since { "SINCE" } else { "WINDOW" });
        let text = format!("{start}{} {timing}", self.text[from..until].trim_end());
        text.parse().expect("the parser has left room for any timing")
    }

    /// What a relay is sent.
    pub fn sent_text(&self) -> &str {
        self.base.as_ref().unwrap_or(&self.text)
    }

    /// The same without `ON CHANGE`, for which a relay proves each result at once.
    pub fn eager_text(&self) -> &str {
        let text = self.sent_text();
        // The clause comes last.
        let clause = text.as_bytes().windows(2).rposition(|pair| pair.eq_ignore_ascii_case(b"ON"));
        &text[..clause.filter(|_| self.on_change).unwrap_or(text.len())]
    }

    /// What a relay is sent of a list of symbols, for only some of them.
    pub(crate) fn narrowed(&self, symbols: &[Symbol]) -> Result<Self, QueryError> {
        let text = self.sent_text();
        let (before, conditions) =
            text.split_at(lex::Token::after(text, lex::find(text, "WHERE")).place().end);
        let quoted = Vec::from_iter(symbols.iter().map(|symbol| format!("'{}'", symbol.replace('\'', "''"))));
        format!("{before} symbol IN ({}) AND {conditions}", quoted.join(",")).parse()
    }

    /// The names of its results' columns, in order.
    pub fn names(&self) -> Vec<&str> {
        match &self.projection {
            Some(projection) => projection.shown.iter().map(|(name, _)| &**name).collect(),
            None => self.columns.iter().map(|column| column.name()).collect(),
        }
    }

    /// Adds `DURING` to a text that has no `WINDOW`, and may end with `EVERY`, `AS OF` or both. The times are in nanoseconds since 1970.
    pub fn over(text: &str, start_ns: u64, end_ns: u64) -> Result<Self, QueryError> {
        let [start, end] = [start_ns, end_ns].map(timestamp);
        let text = text.trim_end().trim_end_matches(';');
        let next = |token: &lex::Token<'_>| lex::Token::after(text, token.place().end);
        let mut token = lex::Token::after(text, 0);
        while token.class != lex::Class::End
            && !(token.is("AS") && next(&token).is("OF") && next(&next(&token)).class == lex::Class::Quoted)
        {
            token = next(&token);
        }
        let (what, rest) = text.split_at(lex::find(text, "EVERY").min(token.start));
        format!("{} DURING '{start}' TO '{end}' {rest}", what.trim_end()).trim_end().parse()
    }

    /// Whether it is over a fixed interval that `EVERY` cuts into several parts.
    pub fn has_parts(&self) -> bool {
        self.interval
            .as_ref()
            .is_some_and(|it| Duration::from_nanos(it.end - it.start) > self.window.duration)
    }

    /// For a call that gives one result: fails if it [has parts](Self::has_parts), and names the `other` call to use.
    pub fn check_whole(&self, other: &str) -> Result<(), QueryError> {
        let refusal = || {
            QueryError::new(
                &self.text,
                &self.window.place,
                format!("this gives a result for each part of the interval; use {other}"),
            )
        };
        if self.has_parts() { Err(refusal()) } else { Ok(()) }
    }
}

/// As a query has it.
pub(crate) fn duration_text(duration_ns: u64) -> String {
    let text = format!("{}.{:09}", duration_ns / 1_000_000_000, duration_ns % 1_000_000_000);
    format!("{}s", text.trim_end_matches('0').trim_end_matches('.'))
}

pub(crate) fn timestamp(time_ns: u64) -> Timestamp {
    Timestamp::from_nanosecond(time_ns.into()).expect("64 bits of nanoseconds end in 2554")
}

/// A time of day that results are aligned to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// Minutes past midnight.
    pub minutes: u16,
    /// The name or offset of its time zone, which only a [`Timetable`](crate::Timetable) checks.
    pub zone: String,
    /// Its bytes in the text.
    pub place: Range<usize>,
}

/// A duration in a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Length {
    /// Its value.
    pub duration: Duration,
    /// Its bytes in the text.
    pub place: Range<usize>,
}

/// A column of an aggregate query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Column {
    /// The group's symbol.
    Symbol,
    /// The number of trades.
    Count,
    /// The sum of quantities.
    Volume,
    /// The sum of price times quantity.
    Turnover,
    /// Turnover over volume, rounded half to even at 9 decimals.
    Vwap,
    /// The price of the first trade.
    Open,
    /// The highest price.
    High,
    /// The lowest price.
    Low,
    /// The price of the last trade.
    Close,
    /// The group's kind of trade.
    Kind,
    /// The price of the last trade before the window's end, however old.
    Last,
    /// The price of the last trade before the window's start, however old.
    PrevClose,
    /// An expression. [`Row::named`](crate::Row::named) gives its value.
    Computed,
}

impl Column {
    /// Every column that a query can name.
    pub const ALL: [Self; 12] = [
        Self::Symbol,
        Self::Count,
        Self::Volume,
        Self::Turnover,
        Self::Vwap,
        Self::Open,
        Self::High,
        Self::Low,
        Self::Close,
        Self::Kind,
        Self::Last,
        Self::PrevClose,
    ];

    /// Its name in queries, and in results unless `AS` gives another.
    pub fn name(self) -> &'static str {
        [
            "symbol",
            "count",
            "volume",
            "turnover",
            "vwap",
            "open",
            "high",
            "low",
            "close",
            "kind",
            "last",
            "prev_close",
            "computed",
        ][self as usize]
    }
}

/// A mistake in a query. It prints as the message, the query and a pointer to the place.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}\n  {}\n  {}", self.shown(0..self.text.len()), self.pointer())]
pub struct QueryError {
    /// What is wrong, and what would be right.
    pub message: String,
    /// The query.
    pub text: String,
    /// The bytes of `text` at fault.
    pub place: Range<usize>,
}

impl QueryError {
    /// A mistake at these bytes of `text`.
    pub fn new(text: &str, place: &Range<usize>, message: impl Into<String>) -> Self {
        Self { message: message.into(), text: text.to_owned(), place: place.clone() }
    }

    /// Part of the text, on one line and harmless to a terminal.
    fn shown(&self, range: Range<usize>) -> String {
        self.text.get(range).unwrap_or_default().replace(char::is_control, " ")
    }

    fn pointer(&self) -> String {
        let width = |range: Range<usize>| self.shown(range).chars().count();
        " ".repeat(width(0..self.place.start)) + &"^".repeat(width(self.place.clone()).max(1))
    }
}
