//! Verified results.

use std::{fmt, sync::Arc};

use ethnum::I256;

use crate::advance::Advance;
use crate::kind::Naming;
use crate::number::DECIMALS;
use crate::proof::stats::{Mark, Stats, Sums};
use crate::query::Projection;
use crate::{
    Amended, Column, Decimal, Epoch, Event, Feed, HistoryMark, Price, QueryId, Restated, Rewrite, Sources,
    Symbol, Trade,
};

/// One row, as lanes give it.
#[derive(Clone, Debug)]
pub(crate) struct Group {
    /// The name of one of its lanes, if the query has groups.
    pub lane: Option<Symbol>,
    pub stats: Stats,
    /// The last trade before the window's end, and that before its start. Where there is none, its `seq` is 0.
    pub lasts: [Mark; 2],
}

impl Group {
    pub fn merge(&mut self, other: &Self) {
        self.stats.merge(&other.stats);
        for (ours, theirs) in
            self.lasts.iter_mut().zip(other.lasts).filter(|(ours, theirs)| theirs.seq > ours.seq)
        {
            *ours = theirs;
        }
    }
}

/// One row, as tables give it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TableRow {
    /// Its lane's place in the list of names.
    pub slot: u32,
    pub sums: Sums,
    /// Open, high, low and last.
    pub prices: [Price; 4],
    /// It means nothing unless the lane `had_traded` at the window's start.
    pub prev_close: Price,
    pub had_traded: bool,
}

/// The rows of one result.
#[derive(Clone, Debug)]
pub(crate) enum Groups {
    /// Exact only in what the query selects, since running totals carry no single prices.
    Listed(Vec<Group>, Naming),
    /// Each row has its symbol's place in `names`, so that a thousand rows share one count of references.
    Table { names: Arc<Vec<Symbol>>, naming: Naming, rows: Arc<Vec<TableRow>> },
}

impl Groups {
    /// Drops those whose symbol does not start with `prefix`.
    pub(crate) fn keep_prefixed(&mut self, prefix: &str) {
        let has = |lane: &str, naming: &Naming| naming.split(lane).1.starts_with(prefix);
        match self {
            Self::Listed(groups, naming) => {
                groups.retain(|group| group.lane.as_ref().is_some_and(|lane| has(lane, naming)))
            }
            Self::Table { names, naming, rows } => {
                *rows = Arc::new(
                    rows.iter().filter(|row| has(&names[row.slot as usize], naming)).cloned().collect(),
                )
            }
        }
    }
}

/// One result of one query. Only the verifier makes one. Two are equal if they say the same of one window.
#[derive(Clone, Debug, Eq)]
pub struct Answer {
    epoch: Epoch,
    start_ns: u64,
    end_ns: u64,
    is_since: bool,
    names_kinds: bool,
    pub(crate) content: Content,
    pub(crate) mark: HistoryMark,
    pub(crate) rewrite: Option<Rewrite>,
    pub(crate) skipped: Option<Epoch>,
    /// Whether it follows a skip, and its proof does not rule out amendments during that.
    pub(crate) may_lack_amendments: bool,
    pub(crate) sources: Option<Sources>,
    pub(crate) lags_ms: [Option<u32>; 2],
}

impl PartialEq for Answer {
    fn eq(&self, other: &Self) -> bool {
        (self.epoch, self.end_ns, &self.content) == (other.epoch, other.end_ns, &other.content)
            && self.restated() == other.restated()
    }
}

impl Answer {
    pub(crate) fn new(
        advance: &Advance<'_>,
        epoch: Epoch,
        content: Content,
        mark: HistoryMark,
        rewrite: Option<Rewrite>,
    ) -> Self {
        let (feed, end_ns, is_since) = (advance.feed, advance.feed.end_ns(epoch), advance.plan.grows);
        let start_ns = match is_since {
            true => feed.start_ns(Epoch(advance.start_of(epoch.0 + 1))),
            false => end_ns.saturating_sub(advance.plan.window * feed.epoch_ns),
        };
        Self {
            epoch,
            start_ns,
            end_ns,
            is_since,
            names_kinds: advance.plan.names_kinds(),
            content,
            mark,
            rewrite,
            skipped: None,
            may_lack_amendments: false,
            sources: None,
            lags_ms: [None; 2],
        }
    }

    /// Makes a part of a fixed interval the result that `SINCE` gives at its end, for a query that has come as far as `mark`.
    pub(crate) fn become_bar(&mut self, feed: &Feed, mark: HistoryMark) {
        (self.start_ns, self.is_since) = (self.start_ns.max(feed.genesis_ns), true);
        (self.mark, self.rewrite, self.lags_ms) = (mark, None, [None; 2]);
    }

    /// The last epoch of its window.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The first instant of its window. With `SINCE`, that is never before the feed began.
    pub fn start_ns(&self) -> u64 {
        self.start_ns
    }

    /// Whether its query has `SINCE`, so that its window's length differs from result to result.
    pub fn is_since(&self) -> bool {
        self.is_since
    }

    /// Whether its query counts any kind of trade but the regular one.
    pub fn names_kinds(&self) -> bool {
        self.names_kinds
    }

    /// The first instant after its window.
    pub fn end_ns(&self) -> u64 {
        self.end_ns
    }

    /// Whether the feed's sources kept up through its window. `None` if the exchange has signed no word of that.
    pub fn sources(&self) -> Option<Sources> {
        self.sources
    }

    /// Whether a source was behind during its window, so that it may differ from what the venue traded in that time.
    pub fn may_be_incomplete(&self) -> bool {
        self.sources.is_some_and(|sources| sources != Sources::KeptUp)
    }

    /// If its window starts a fixed interval, by how much the slowest source lagged then. See [`crate::Word::lag_ms`].
    pub fn start_lag_ms(&self) -> Option<u32> {
        self.lags_ms[0]
    }

    /// The same if its window ends one.
    pub fn end_lag_ms(&self) -> Option<u32> {
        self.lags_ms[1]
    }

    /// The history that it came from.
    pub fn mark(&self) -> HistoryMark {
        self.mark
    }

    /// If it is the first result since its query's history was rewritten, how that was.
    pub fn follows_rewrite(&self) -> Option<Rewrite> {
        self.rewrite
    }

    /// If its query has `LATEST ONLY` and has passed over the results just before it, the epoch of the first of those.
    pub fn follows_skip(&self) -> Option<Epoch> {
        self.skipped
    }

    /// The event that tells of that.
    pub fn skipped(&self, query: QueryId) -> Option<Event> {
        self.skipped.map(|from| Event::Skipped { query, from, to: self.epoch })
    }

    /// The same result, for a reader that must first be told of `rewrite`. It can only widen one that it follows already.
    pub fn after(self, rewrite: Rewrite) -> Self {
        Self { rewrite: Some(self.rewrite.map_or(rewrite, |own| own.min(rewrite))), ..self }
    }

    /// Whether it has any [amended trade](Change::amended) or [restated interval](Rows::restated).
    pub fn tells_of_amendments(&self) -> bool {
        !self.restated().is_empty() || matches!(&self.content, Content::Trades(it) if !it.amended.is_empty())
    }

    fn restated(&self) -> &[Restated] {
        if let Content::Rows(rows) = &self.content { rows.restated() } else { &[] }
    }

    /// What the window holds.
    pub fn content(&self) -> &Content {
        &self.content
    }

    /// What the window holds.
    pub fn into_content(self) -> Content {
        self.content
    }
}

/// What a window holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// For `SELECT *`: how the trades differ from the last result's.
    Trades(Change),
    /// For aggregates: the whole result.
    Rows(Rows),
}

/// Drop the `expired` oldest trades and append `added`. Then apply each of `amended` that is
/// [in the window](Amended::in_window). The window then holds `size`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Change {
    /// Whether this is the first result, whose `added` is the whole window.
    pub reset: bool,
    /// How many trades left.
    pub expired: u64,
    /// The trades that entered, in sequence order.
    pub added: Vec<Trade>,
    /// The amendments that took effect in its last step, however old their trades. They are sorted by sequence number,
    /// and one trade's are in the order in which they were made.
    pub amended: Vec<Amended>,
    /// How many trades the window now holds.
    pub size: u64,
}

/// The rows of an aggregate, in the order of its `ORDER BY`, and otherwise by symbol and then by kind.
#[derive(Clone)]
pub struct Rows {
    columns: Arc<[Column]>,
    groups: Groups,
    restated: Vec<Restated>,
    projected: Option<Arc<Projected>>,
}

/// What a projection has made of the proven rows.
struct Projected {
    projection: Arc<Projection>,
    /// The places of those that it shows.
    chosen: Vec<usize>,
    /// Row after row, each with a null in place of a symbol, a kind or a count.
    computed: Vec<Value<'static>>,
}

/// One row of an aggregate.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    columns: &'a [Column],
    /// With its place among the chosen rows.
    projected: Option<(&'a Projected, usize)>,
    symbol: Option<&'a Symbol>,
    naming: Naming,
    sums: &'a Sums,
    /// Open, high, low and close.
    prices: [Price; 4],
    /// `last` and `prev_close`.
    lasts: [Option<Price>; 2],
}

/// One cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Value<'a> {
    /// No trades, or no volume to take a VWAP over.
    Null,
    /// `symbol` or `kind`.
    Symbol(&'a str),
    /// `count`.
    Count(u64),
    /// Any other column.
    Decimal(Decimal),
}

impl Rows {
    pub(crate) fn new(columns: Arc<[Column]>, groups: Groups) -> Self {
        Self { columns, groups, restated: Vec::new(), projected: None }
    }

    pub(crate) fn telling(self, restated: Vec<Restated>) -> Self {
        Self { restated, ..self }
    }

    pub(crate) fn tell_also(&mut self, restated: &[Restated]) {
        self.restated.extend_from_slice(restated);
        self.restated.sort_unstable();
        self.restated.dedup();
    }

    /// Where the amendments that took effect in the result's last step have changed its symbols' trades, sorted.
    pub fn restated(&self) -> &[Restated] {
        &self.restated
    }

    /// What a query's projection, if it has one, shows of these.
    #[inline]
    pub(crate) fn project(self, projection: Option<&Arc<Projection>>) -> Self {
        let Some(projection) = projection.cloned() else { return self };
        let cells = |index| {
            let row = self.proven(index);
            move |column| row.value(column)
        };
        let chosen = projection.choose(self.proven_count(), cells);
        let mut computed = Vec::with_capacity(chosen.len() * projection.shown.len());
        for cells in chosen.iter().map(|index| cells(*index)) {
            computed.extend(projection.shown.iter().map(|(_, term)| match term.value(&cells) {
                Value::Decimal(decimal) => Value::Decimal(decimal),
                _ => Value::Null,
            }));
        }
        let columns = projection.shown.iter().map(|(_, term)| term.column()).collect();
        Self { columns, projected: Some(Arc::new(Projected { projection, chosen, computed })), ..self }
    }

    /// The names of the selected columns, in order.
    pub fn names(&self) -> impl ExactSizeIterator<Item = &str> {
        (0..self.columns.len()).map(|at| name(&self.columns, self.projected.as_deref(), at))
    }

    /// The selected columns, in order.
    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// Whether both show the same columns of one table in memory, as results from a [`TableCache`](crate::TableCache)
    /// do. They are then equal.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        matches!((&self.groups, &other.groups), (Groups::Table { rows, .. }, Groups::Table { rows: theirs, .. })
            if Arc::ptr_eq(rows, theirs) && self.columns == other.columns)
            && self.projected.as_ref().map(|it| &it.projection)
                == other.projected.as_ref().map(|it| &it.projection)
    }

    /// The rows.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        let projected = self.projected.as_deref();
        (0..projected.map_or(self.proven_count(), |it| it.chosen.len())).map(move |at| Row {
            projected: projected.map(|it| (it, at)),
            ..self.proven(projected.map_or(at, |it| it.chosen[at]))
        })
    }

    /// How many rows it holds in memory, with those that `HAVING` and `LIMIT` hide.
    pub fn proven_count(&self) -> usize {
        match &self.groups {
            Groups::Listed(groups, _) => groups.len(),
            Groups::Table { rows, .. } => rows.len(),
        }
    }

    #[inline]
    fn proven(&self, index: usize) -> Row<'_> {
        let (Groups::Listed(_, naming) | Groups::Table { naming, .. }) = self.groups;
        let (symbol, sums, prices, lasts) = match &self.groups {
            Groups::Listed(groups, _) => {
                let Group { lane, stats: Stats { sums, open, high, low, close, .. }, lasts } = &groups[index];
                let lasts = lasts.map(|last| (last.seq.0 > 0).then_some(last.price));
                (lane.as_ref(), sums, [open.price, *high, *low, close.price], lasts)
            }
            Groups::Table { names, rows, .. } => {
                let TableRow { slot, sums, prices, prev_close, had_traded } = &rows[index];
                (
                    Some(&names[*slot as usize]),
                    sums,
                    *prices,
                    [Some(prices[3]), had_traded.then_some(*prev_close)],
                )
            }
        };
        Row { columns: &self.columns, projected: None, symbol, naming, sums, prices, lasts }
    }
}

#[inline]
fn name<'a>(columns: &[Column], projected: Option<&'a Projected>, at: usize) -> &'a str {
    projected.map_or(columns[at].name(), |it| &it.projection.shown[at].0)
}

impl<'a> Row<'a> {
    /// Each selected column with its value.
    pub fn values(self) -> impl ExactSizeIterator<Item = (Column, Value<'a>)> {
        (0..self.columns.len()).map(move |at| (self.columns[at], self.at(at)))
    }

    /// Each selected column's name with its value.
    pub fn cells(self) -> impl ExactSizeIterator<Item = (&'a str, Value<'a>)> {
        let projected = self.projected.map(|(projected, _)| projected);
        (0..self.columns.len()).map(move |at| (name(self.columns, projected, at), self.at(at)))
    }

    /// A column's value, if the query selects it.
    pub fn get(self, column: Column) -> Option<Value<'a>> {
        self.columns.iter().position(|selected| *selected == column).map(|at| self.at(at))
    }

    /// The value of the column with this name, which may come from `AS`.
    pub fn named(self, wanted: &str) -> Option<Value<'a>> {
        let projected = self.projected.map(|(projected, _)| projected);
        (0..self.columns.len()).find(|at| name(self.columns, projected, *at) == wanted).map(|at| self.at(at))
    }

    /// The value of the selected column at a position, counted from 0.
    ///
    /// # Panics
    /// If the query selects too few.
    #[inline]
    pub fn at(&self, position: usize) -> Value<'a> {
        match (self.columns[position], self.projected) {
            (Column::Computed, Some((projected, row))) => {
                projected.computed[row * self.columns.len() + position]
            }
            (column, _) => self.value(column),
        }
    }

    fn value(&self, column: Column) -> Value<'a> {
        let Self { symbol, sums, prices: [open, high, low, close], lasts: [last, prev_close], .. } = *self;
        let decimal = |units: I256, decimals: u8| Value::Decimal(Decimal { units, decimals });
        let price = |price: Price| if sums.count == 0 { Value::Null } else { Value::Decimal(price.into()) };
        match column {
            Column::Symbol => symbol.map_or(Value::Null, |lane| Value::Symbol(self.naming.split(lane).1)),
            Column::Kind => symbol.map_or(Value::Null, |lane| Value::Symbol(self.naming.split(lane).0)),
            Column::Computed => Value::Null,
            Column::Count => Value::Count(sums.count),
            Column::Volume => decimal(sums.volume.into(), DECIMALS),
            Column::Turnover => decimal(sums.turnover, 2 * DECIMALS),
            Column::Vwap => vwap(sums).map_or(Value::Null, |units| decimal(units, DECIMALS)),
            Column::Open => price(open),
            Column::High => price(high),
            Column::Low => price(low),
            Column::Close => price(close),
            Column::Last => last.map_or(Value::Null, |price| Value::Decimal(price.into())),
            Column::PrevClose => prev_close.map_or(Value::Null, |price| Value::Decimal(price.into())),
        }
    }
}

/// Turnover over volume in billionths, rounded half to even.
fn vwap(sums: &Sums) -> Option<I256> {
    let volume = I256::from(sums.volume);
    // Nearly every turnover fits, and the wide division takes several times as long in WebAssembly.
    let (floor, rest) = match u128::try_from(sums.turnover) {
        Ok(narrow) => (narrow.checked_div(sums.volume)?.into(), (narrow % sums.volume).into()),
        Err(_) => sums.turnover.checked_div_rem_euclid(volume)?,
    };
    let twice_rest = rest + rest;
    Some(if twice_rest > volume || (twice_rest == volume && floor & 1 == 1) { floor + 1 } else { floor })
}

impl PartialEq for Rows {
    fn eq(&self, other: &Self) -> bool {
        self.iter().flat_map(Row::values).eq(other.iter().flat_map(Row::values))
    }
}

impl Eq for Rows {}

impl fmt::Debug for Rows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl fmt::Debug for Row<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.projected {
            Some(_) => f.debug_map().entries(self.cells()).finish(),
            None => f.debug_map().entries(self.values()).finish(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Price, Qty, Seq};

    /// Far more than a day of the fullest epochs, which no test could publish.
    #[test]
    fn two_to_the_63_of_the_largest_trades_sum_exactly() {
        for price in [Price(i64::MAX), Price(i64::MIN)] {
            let mut stats = Stats::of(Seq(1), price, Qty(u64::MAX));
            (0..63).for_each(|_| stats.merge(&stats.clone()));
            assert_eq!((stats.sums.count, stats.sums.volume), (1 << 63, u128::from(u64::MAX) << 63));
            assert_eq!(stats.sums.turnover, (I256::from(price.0) * I256::from(u64::MAX)) << 63);
            assert_eq!(vwap(&stats.sums), Some(price.0.into()));
        }
    }
}
