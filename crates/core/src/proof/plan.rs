//! How a query is proven.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use super::bars::COLUMNS;
use super::node::PAGE_EPOCHS;
use super::schedule::Schedule;
use super::totals::Depth;
use crate::evidence::MAX_FRAME_BYTES;
use crate::kind::{Naming, market_of};
use crate::query::{Filter, Length, MAX_NAMED_LANES};
use crate::timetable::{LONGEST_CHANGE_NS, MINUTE_NS, OFFSET_UNIT_NS};
use crate::{Column, Epoch, Feed, Query, QueryError, Symbol, Trade, TradeKind};

/// The longest window of a query that needs single trades, which relays keep for 75 minutes.
const MAX_DETAILED_WINDOW: Duration = Duration::from_secs(3600);
/// The longest window or step of all.
const MAX_WINDOW: Duration = Duration::from_secs(24 * 3600);
/// How much of the feed one proof of unchanged results covers. It leaves time to move to another relay while they are fresh.
const QUIET_NS: u64 = 500_000_000;
/// The most results in one update, which bounds the work that a few bytes can cause.
const MAX_RESULTS_PER_UPDATE: u64 = 256;
/// The most rows in all of them together, which bounds the memory.
const MAX_ROWS_PER_UPDATE: u64 = 1 << 16;
/// The most steps of an unfiltered window that a subscriber keeps apart: about a megabyte for each lane.
const MAX_PIECES: u64 = 4096;
/// An update of this many lanes passes a packet in any case, so its leaving edge is made short and not even.
const MANY_LANES: usize = 4;
/// From this many epochs on, a window has spans whose ladders spare more than it costs to open every lane.
const LONG_WINDOW: u64 = 8 * PAGE_EPOCHS;
/// The most lanes whose whole window is sure to fit a frame: a busy one takes about 4 kB for an hour, and 6 kB for a day.
const MAX_RENEWED_LANES: usize = MAX_FRAME_BYTES / (8 << 10);
/// So many lanes take about the bytes of a board's paths alone.
const FEW_LANES: usize = 8;
/// How many rows of a board take the bytes of one lane: without `open`, `high` and `low`, and with any of them.
const ROWS_PER_LANE: [usize; 2] = [50, 10];

/// The lanes that a proof opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope<'a> {
    /// These, which are sorted and each of one symbol.
    Named(&'a [Symbol]),
    /// Each whose name starts with one of these, which are sorted and each of another kind.
    Prefixed(&'a [Symbol]),
    /// These [markets](crate::kind), which are sorted.
    Market(&'a [Symbol]),
    /// Each symbol's in these markets.
    Every(&'a [Symbol]),
}

impl<'a> Scope<'a> {
    /// The first name from `from` on that a proof must cover. `naming` is what its earlier lanes have shown.
    #[inline]
    pub fn first_from(self, from: &'a str, naming: Naming) -> Option<Cow<'a, str>> {
        let (Self::Named(names) | Self::Prefixed(names) | Self::Market(names) | Self::Every(names)) = self;
        let has = |market: &str| names.iter().any(|name| **name == *market);
        match self {
            Self::Every(_) if has(naming.market_of(from)) => Some(from.into()),
            Self::Prefixed(_) if names.iter().any(|prefix| from.starts_with(&**prefix)) => Some(from.into()),
            // A space follows the mark that ends a market's name, so this is the first name past that kind's.
            Self::Every(_) if has("") => {
                Some([market_of(from).trim_end_matches(TradeKind::MARK), " "].concat().into())
            }
            _ => {
                let name = names.get(names.partition_point(|name| **name < *from))?;
                let market = Some(market_of(name)).filter(|market| !market.is_empty() && *market >= from);
                Some(market.filter(|_| !naming.has_kinds).unwrap_or(name).into())
            }
        }
    }

    /// Whether the query counts the trades of a lane whose name [was asked for](Self::first_from).
    #[inline]
    pub fn wants(self, lane: &str, naming: Naming) -> bool {
        let market = naming.market_of(lane);
        naming.is_market(lane) == self.is_market()
            && match self {
                Self::Every(markets) => markets.iter().any(|allowed| **allowed == *market),
                Self::Named(_) | Self::Prefixed(_) | Self::Market(_) => market.len() == market_of(lane).len(),
            }
    }

    /// Whether each of its lanes holds the trades of several symbols.
    #[inline]
    pub fn is_market(self) -> bool {
        matches!(self, Self::Market(_))
    }

    /// Whether it has each symbol's lane.
    #[inline]
    pub fn is_every(self) -> bool {
        matches!(self, Self::Every(_))
    }
}

/// A query on one feed's grid of epochs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Plan {
    /// Epochs in a window, or at most if it grows.
    pub window: u64,
    /// See [`Schedule::grows`].
    pub grows: bool,
    /// Epochs between results.
    pub step: u64,
    /// The most that a change of clocks can make of that. A first window shows the amendments of so many epochs.
    pub longest_step: u64,
    /// The most epochs between proofs, which is whole steps. Only `ON CHANGE` makes it more than one.
    pub stride: u64,
    /// Whether the application gets only the results that differ from the one before.
    pub on_change: bool,
    /// Whether it reads `amended_trades`.
    pub nets: bool,
    /// The edge of `AS OF`, or 0 without that. No earlier signature proves a result.
    pub as_of: u64,
    /// The edges of `DURING`.
    pub interval: Option<[u64; 2]>,
    /// The conditions other than the symbol and the kind.
    pub filter: Filter,
    /// Whether results list trades.
    pub lists_trades: bool,
    /// Whether results have a row for each symbol.
    pub grouped: bool,
    /// Whether they have a row for each kind.
    pub by_kind: bool,
    /// Whether bars are enough: an aggregate with no filter.
    pub uses_bars: bool,
    /// How many of a finished page's columns it reads, if bars are enough.
    pub columns: usize,
    /// Whether it selects `open`, `high` or `low`.
    pub reads_range: bool,
    /// Whether it selects `last` or `prev_close`.
    pub looks_back: bool,
    /// Whether it selects `prev_close`.
    pub reads_prev_close: bool,
    /// Whether it selects `turnover` or `vwap`.
    pub reads_turnover: bool,
    /// Whether it selects either of those, `count` or `volume`.
    reads_sums: bool,
    /// Whether it selects `close`.
    reads_close: bool,
    /// The lanes of the symbols and kinds allowed, sorted. `None` allows every symbol. Conditions that contradict each
    /// other allow none.
    pub symbols: Option<Arc<[Symbol]>>,
    /// Whether each of `symbols` stands for all the lanes whose names start with it.
    pub is_prefix: bool,
    /// The market lanes of the kinds allowed, sorted.
    pub markets: Arc<[Symbol]>,
    /// Whether it is a list of many symbols with no filter. See [`Pass::lead`](super::pass::Pass::lead).
    pub(super) is_long_list: bool,
    /// Whether it is one row over a long window with bounds on both price and quantity.
    has_two_bounds: bool,
    /// For `ALIGNED`, how far the genesis lies past a multiple of the step.
    alignment: Option<u64>,
}

impl Plan {
    /// Fails if a duration is too long, or no whole number of the feed's epochs.
    ///
    /// Old recordings treat neither long lists nor two bounds apart.
    pub fn new(feed: &Feed, query: &Query) -> Result<Self, QueryError> {
        let lists_trades = query.columns.is_empty();
        let uses_bars = !lists_trades && query.filter == Filter::ALL;
        let selects = |wanted: &[Column]| query.columns.iter().any(|column| wanted.contains(column));
        let looks_back = selects(&[Column::Last, Column::PrevClose]);
        let reads_ends = looks_back || selects(&[Column::Open, Column::Close]);
        let reads_range = selects(&[Column::Open, Column::High, Column::Low]);
        // Epochs put one lane's trades in order, but not those of several lanes in one row.
        let is_prefix = query.prefix.is_some();
        let pools_symbols =
            !query.grouped && (is_prefix || query.symbols.as_ref().is_some_and(|all| all.len() > 1));
        let reads_seqs = reads_ends && (pools_symbols || !query.by_kind && query.kinds.len() > 1);
        let symbols = query.prefix.as_ref().map(std::slice::from_ref).or(query.symbols.as_deref());
        let named = symbols.map(|symbols| lanes(&query.kinds, symbols));
        let epochs = |length: &Length, longest: Duration, too_long: &str| {
            let fail = |message: String| QueryError::new(&query.text, &length.place, message);
            let nanos = length.duration.as_nanos();
            if length.duration > longest {
                Err(fail(too_long.to_owned()))
            } else if nanos == 0 || !nanos.is_multiple_of(feed.epoch_ns.into()) {
                let epoch = Duration::from_nanos(feed.epoch_ns);
                Err(fail(format!(
                    "a duration must be a whole number of epochs, at least one; this feed's last {epoch:?}"
                )))
            } else {
                Ok(nanos as u64 / feed.epoch_ns)
            }
        };
        let window = epochs(
            &query.window,
            if uses_bars { MAX_WINDOW } else { MAX_DETAILED_WINDOW },
            "a window lasts at most 1h, or 24h for aggregates without a price, qty or side condition",
        )?;
        let step = query
            .every
            .as_ref()
            .map_or(Ok(1), |every| epochs(every, MAX_WINDOW, "a step lasts at most 24h"))?;
        if let Some(every) = query.every.as_ref().filter(|_| query.since && !window.is_multiple_of(step)) {
            let period = if query.anchor.is_some() { "24h" } else { &query.text[query.window.place.clone()] };
            return Err(QueryError::new(&query.text, &every.place, format!("the step must divide {period}")));
        }
        let is_daily = query.since && query.anchor.is_some();
        let window = window + if is_daily { LONGEST_CHANGE_NS / feed.epoch_ns + step } else { 0 };
        // Every zone's clocks differ from Unix time by whole minutes.
        let is_aligned =
            query.aligned || query.since && (!is_daily || MINUTE_NS.is_multiple_of(step * feed.epoch_ns));
        let may_move = query.anchor.is_some() && !OFFSET_UNIT_NS.is_multiple_of(step * feed.epoch_ns);
        let delay = if may_move { step.min(LONGEST_CHANGE_NS / feed.epoch_ns) } else { 0 };
        let (Filter { price, qty, .. }, is_new) = (query.filter, !query.has_old_shape && !lists_trades);
        let edge = |time_ns: u64| time_ns.saturating_sub(feed.genesis_ns) / feed.epoch_ns;
        Ok(Self {
            is_long_list: is_new
                && uses_bars
                && named.as_ref().is_some_and(|all| is_prefix || all.len() >= MANY_LANES),
            has_two_bounds: is_new
                && window >= LONG_WINDOW
                && price != Filter::ALL.price
                && qty != Filter::ALL.qty,
            window,
            grows: query.since,
            step,
            longest_step: step + delay,
            stride: step * if query.on_change { (QUIET_NS / feed.epoch_ns / step).max(1) } else { 1 },
            on_change: query.on_change,
            nets: query.is_amended,
            as_of: query.as_of.map_or(0, edge),
            interval: query.interval.as_ref().map(|interval| [interval.start, interval.end].map(edge)),
            filter: query.filter,
            lists_trades,
            grouped: query.grouped,
            by_kind: query.by_kind,
            uses_bars,
            columns: if reads_seqs { 3 } else { 1 + usize::from(reads_ends || reads_range) },
            reads_range,
            looks_back,
            reads_prev_close: selects(&[Column::PrevClose]),
            reads_turnover: selects(&[Column::Turnover, Column::Vwap]),
            reads_sums: selects(&[Column::Count, Column::Volume, Column::Turnover, Column::Vwap]),
            reads_close: selects(&[Column::Close]),
            symbols: if query.filter.sides == [false; 3] || query.kinds.is_empty() {
                Some(Arc::default())
            } else {
                named
            },
            is_prefix,
            markets: lanes(&query.kinds, &[Symbol::default()]),
            alignment: is_aligned.then_some(feed.genesis_ns / feed.epoch_ns % step),
        })
    }

    /// The earliest epoch from `epoch` on that the query allows a result for.
    pub fn align(&self, epoch: Epoch) -> Epoch {
        let aligned = |offset: u64| Epoch((epoch.0 + 1 + offset).next_multiple_of(self.step) - offset - 1);
        self.alignment.map_or(epoch, aligned)
    }

    /// The start and the end of the window that ends at `end`, each only if it is an edge of the query's interval and some
    /// epoch ends there. The result tells the sources' lag at those.
    pub fn lag_edges(&self, end: u64) -> [Option<u64>; 2] {
        let [first, last] = self.interval.unwrap_or_default();
        [(first > 0 && end == first + self.window).then_some(first), (end == last).then_some(last)]
    }

    pub(crate) fn is_aligned(&self) -> bool {
        self.alignment.is_some()
    }

    /// The windows of a subscription whose first result is for `first`.
    pub fn schedule(&self, first: Epoch) -> Schedule {
        Schedule { first: first.0 + 1, window: self.window, step: self.step, grows: self.grows }
    }

    /// The epoch by which a subscriber who knows all before the edge `known` is owed a proof, even if nothing changes.
    ///
    /// Strides count from the first result, so that queries which start together share their packets.
    #[inline]
    pub fn proof_due(&self, schedule: &Schedule, known: u64) -> Epoch {
        Schedule { step: self.stride, ..*schedule }.due(known).max(Epoch(self.as_of.saturating_sub(1)))
    }

    /// The most results that one update may complete, against a head with this many lanes.
    pub fn max_results(&self, lanes: u32) -> u64 {
        let symbols = self.symbols.as_ref().map_or(lanes.into(), |symbols| {
            (if self.is_prefix { MAX_NAMED_LANES } else { symbols.len() }) as u64
        });
        let rows = if self.grouped { symbols.max(1) } else { 1 };
        (MAX_ROWS_PER_UPDATE / rows).clamp(1, MAX_RESULTS_PER_UPDATE)
    }

    /// Whether it is an aggregate of `amended_trades`, whose proofs leave [holes](super::amending::Holes).
    #[inline]
    pub fn has_holes(&self) -> bool {
        self.nets && !self.lists_trades
    }

    /// The same in a zone whose clocks never change.
    pub fn with_steady_clocks(self) -> Self {
        Self { longest_step: self.step, ..self }
    }

    /// For a board, the query with a row for each of these `lanes`, which are sorted.
    pub fn of_lanes(&self, lanes: Arc<[Symbol]>) -> Self {
        Self { symbols: Some(lanes), by_kind: true, ..self.clone() }
    }

    /// Whether it allows the symbol and the kind of a trade.
    pub(crate) fn allows(&self, trade: &Trade) -> bool {
        let (names, symbol) =
            self.symbols.as_ref().map_or((&self.markets, ""), |names| (names, &trade.symbol));
        let lane = trade.kind.lane(symbol);
        let nearest = names[..names.partition_point(|name| **name <= *lane)].last();
        nearest.is_some_and(|name| if self.is_prefix { lane.starts_with(&**name) } else { **name == *lane })
    }

    /// Whether running totals and the last price are enough.
    pub fn uses_totals(&self) -> bool {
        self.uses_bars && !self.reads_range && self.columns < COLUMNS
    }

    /// Whether it has a row for every symbol that trades.
    pub fn is_board(&self) -> bool {
        self.grouped && self.symbols.is_none()
    }

    /// Whether it is a board with a filter, whose later updates may take [other forms](super::ahead).
    #[inline]
    pub fn may_go_ahead(&self) -> bool {
        self.is_board() && !self.uses_bars && !self.looks_back
    }

    /// Whether tables answer it. They cannot put the trades of two kinds in order, nor tell whether a last price has been
    /// amended.
    pub fn uses_table(&self) -> bool {
        self.uses_bars && self.is_board() && self.columns < COLUMNS && !(self.nets && self.looks_back)
    }

    /// For a prefix, the same query over every symbol, if tables answer that. Its rows include this one's.
    pub fn board(&self) -> Option<Self> {
        self.symbols.as_ref().filter(|prefixes| self.is_prefix && !prefixes.is_empty())?;
        Some(Self { symbols: None, is_prefix: false, is_long_list: false, ..self.clone() })
            .filter(Self::uses_table)
    }

    /// How many lanes of a prefix take about the bytes of its board, in a feed of so many `lanes`.
    pub fn lanes_worth_board(&self, lanes: usize) -> usize {
        FEW_LANES + lanes / ROWS_PER_LANE[usize::from(self.reads_range)]
    }

    /// Whether many subscribers are likely to ask for the same. Lists of symbols are cheap, and seldom equal.
    #[inline]
    pub fn is_common(&self) -> bool {
        self.symbols.is_none() || self.is_prefix
    }

    /// Whether lanes may not answer it instead, as they do for prices from before a feed's upgrade.
    pub fn needs_table(&self) -> bool {
        self.uses_table() && (self.columns == 1 || self.grows || self.looks_back)
    }

    /// Whether it allows the kind of this lane.
    #[inline]
    pub(crate) fn allows_kind_of(&self, lane: &str, naming: Naming) -> bool {
        self.markets.iter().any(|market| **market == *naming.market_of(lane))
    }

    /// Whether it allows any kind but the regular one.
    pub(crate) fn names_kinds(&self) -> bool {
        self.markets.iter().any(|market| !market.is_empty())
    }

    /// Lanes with equal keys make one row, and rows are sorted by them.
    pub(crate) fn row_key<'a>(&self, lane: &'a str, naming: Naming) -> [&'a str; 2] {
        let (kind, symbol) = naming.split(lane);
        [if self.grouped { symbol } else { "" }, if self.by_kind { kind } else { "" }]
    }

    /// Whether proofs of format 1 can answer it.
    pub(crate) fn suits_format_one(&self) -> bool {
        !self.grows && !self.looks_back && !self.names_kinds() && !self.is_prefix && !self.nets
    }

    /// How much it reads of the table at a window's start, and of that at its end.
    pub fn depths(&self) -> [Depth; 2] {
        match self.columns {
            _ if self.reads_turnover => [Depth::Turnover; 2],
            _ if self.reads_prev_close => [Depth::Close; 2],
            1 => [Depth::Volume; 2],
            _ => [Depth::Volume, Depth::Close],
        }
    }

    /// Whether its later updates by tables may show [prices only](super::table::PRICES_ONLY). Those leave the scales
    /// unproven, so they cannot be replayed for a sliding `prev_close`.
    pub fn takes_prices_only(&self) -> bool {
        // Without tiles, only a count tells whether a symbol has traded in the window.
        let needs_count = !self.reads_range && (!self.looks_back || self.reads_close);
        !(self.reads_sums || needs_count || self.nets) && (self.grows || !self.reads_prev_close)
    }

    /// Whether a lane's newest trade is all that matters to it, so that its leaving edges may be [pruned](super::pass::PRUNED).
    #[inline]
    pub fn reads_only_newest(&self) -> bool {
        self.uses_totals() && !(self.reads_sums || self.reads_prev_close || self.nets)
    }

    /// The last end of a window before the subscriber must have one proven from nothing, if that is ever so.
    ///
    /// With very many steps in a window it keeps only the total of what has entered, and so cannot let any of it leave. So
    /// it does for a board that tables could answer, whose lanes any relay may choose to send.
    pub fn renewal(&self, schedule: &Schedule) -> Option<u64> {
        let long = self.uses_table() || (self.uses_bars && self.window / self.step > MAX_PIECES);
        schedule.last_end(schedule.first + self.window).filter(|_| long && !self.grows)
    }

    /// Whether a subscriber whom lanes have brought to edge `known`, under a head with so many `lanes`, starts a new
    /// first window. That comes in pieces, whereas the renewal that is due could not be cut.
    pub fn begins_anew(&self, schedule: &Schedule, known: u64, lanes: u32) -> bool {
        self.is_board() && lanes as usize > MAX_RENEWED_LANES && self.renewal(schedule) == Some(known)
    }

    /// The lanes for epochs in the first window, or for later ones.
    ///
    /// A row for each symbol takes each symbol's lane once, which is logarithmic in the window. After that,
    /// a price or quantity bound can skip most symbols in the market's lane. Two bounds cut that lane's every
    /// ladder, where most symbols lie wholly on one side of a price.
    pub fn scope(&self, first_window: bool) -> Scope<'_> {
        match &self.symbols {
            Some(prefixes) if self.is_prefix => Scope::Prefixed(prefixes),
            Some(symbols) => Scope::Named(symbols),
            None if self.grouped && (first_window || !self.filter.has_bounds()) => {
                Scope::Every(&self.markets)
            }
            None if first_window && self.has_two_bounds => Scope::Every(&self.markets),
            None => Scope::Market(&self.markets),
        }
    }
}

/// Those of each symbol in each kind, sorted.
fn lanes(kinds: &[TradeKind], symbols: &[Symbol]) -> Arc<[Symbol]> {
    let lane = |kind: &TradeKind, symbol: &Symbol| {
        if kind.is_regular() { symbol.clone() } else { kind.lane(symbol).into() }
    };
    let mut lanes = Vec::from_iter(kinds.iter().flat_map(|kind| symbols.iter().map(|it| lane(kind, it))));
    lanes.sort_unstable();
    lanes.into()
}
