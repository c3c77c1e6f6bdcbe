//! Busts and corrections: what the exchange signs of one, and what a result says of it.

use std::borrow::Cow;
use std::ops::Range;

use ethnum::I256;

use crate::codec::{Encoded, Malformed, Reader};
use crate::proof::plan::Plan;
use crate::proof::record::Record;
use crate::proof::stats::{Mark, Scale, Stats};
use crate::query::Filter;
use crate::{Epoch, Price, Qty, Symbol, Trade};

/// The most amendments that take effect at one edge. A query of the whole market gets them all in one update.
pub const MAX_EDGE_AMENDMENTS: usize = 4096;
/// The longest [`Amendment::id`].
pub const MAX_AMENDMENT_ID_BYTES: usize = 64;
/// More than any amendment takes once it is encoded.
pub const MAX_AMENDMENT_BYTES: usize = 600;

/// The signed record of one bust or correction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment {
    /// The trade, as it was reported or as the amendment before this one left it.
    pub was: Trade,
    /// The epoch in which the trade lies.
    pub epoch: Epoch,
    /// The trade's new price and quantity. A bust has none.
    pub now: Option<(Price, Qty)>,
    /// What tells this amendment from an earlier one that made the same change. It may be empty.
    pub id: Box<str>,
    /// The trades of this symbol and kind in `epoch`, after this amendment and all before it. A relay keeps summaries for
    /// longer than trades, so it could not work this out.
    pub symbol_bar: Stats,
    /// The same for all symbols of this kind.
    pub market_bar: Stats,
}

/// How an amendment changes the trades that match a `SELECT *`. At least one of the two versions is there.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Amended {
    /// The trade before, unless that version does not match the query.
    pub was: Option<Trade>,
    /// The trade after, unless it is busted or no longer matches the query.
    pub now: Option<Trade>,
    /// Whether the result's window reflects it: the query reads `amended_trades`, and the trade's time lies in the window.
    pub in_window: bool,
}

/// An interval in which trades of one symbol have been amended. It is whole epochs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Restated {
    /// The symbol.
    pub symbol: Symbol,
    /// The first instant of the interval.
    pub from_ns: u64,
    /// The first instant after it.
    pub to_ns: u64,
}

impl Amendment {
    /// The name of the lane of the trade's symbol.
    pub fn lane(&self) -> Cow<'_, str> {
        self.was.kind.lane(&self.was.symbol)
    }

    pub(crate) fn epochs(&self) -> Range<u64> {
        self.epoch.0..self.epoch.0 + 1
    }

    /// Whether the trade matches a query before the amendment or after it.
    pub(crate) fn concerns(&self, plan: &Plan) -> bool {
        self.versions().any(|(price, qty)| plan.filter.matches(price, qty, self.was.side))
            && plan.allows(&self.was)
    }

    /// The new price and quantity, if the trade then matches `filter`.
    pub(crate) fn now_matching(&self, filter: &Filter) -> Option<(Price, Qty)> {
        self.now.filter(|(price, qty)| filter.matches(*price, *qty, self.was.side))
    }

    /// What it changes among the trades that match `filter`.
    pub(crate) fn amended(&self, filter: &Filter) -> Amended {
        let was = &self.was;
        Amended {
            was: filter.matches(was.price, was.qty, was.side).then(|| was.clone()),
            now: self.now_matching(filter).map(|(price, qty)| Trade { price, qty, ..was.clone() }),
            in_window: false,
        }
    }

    fn versions(&self) -> impl Iterator<Item = (Price, Qty)> {
        [(self.was.price, self.was.qty)].into_iter().chain(self.now)
    }

    /// Whether `scale` divides every number in it.
    fn fits(&self, scale: Scale) -> bool {
        let fits = |(price, qty): (Price, Qty)| {
            price.0 % scale.price_unit() == 0 && qty.0.is_multiple_of(scale.qty_unit())
        };
        let fits_bar = |&Stats { sums, open, close, low, high, min_qty, max_qty }: &Stats| {
            [(open.price, min_qty), (close.price, max_qty), (low, min_qty), (high, max_qty)]
                .into_iter()
                .all(fits)
                && sums.volume.is_multiple_of(scale.qty_unit().into())
                && sums.turnover % scale.turnover_unit() == I256::ZERO
        };
        let mut bars = [&self.symbol_bar, &self.market_bar].into_iter().filter(|bar| !bar.is_empty());
        self.versions().all(fits) && bars.all(fits_bar)
    }
}

impl Encoded for Amendment {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { was, symbol_bar, market_bar, .. } = self;
        let scale = (0..=u8::MAX).map(Scale).rfind(|scale| self.fits(*scale)).expect("1 divides everything");
        Record::of(self, scale).put(out);
        for bar in [symbol_bar, market_bar] {
            bar.encode_or_none(scale, Mark { seq: was.seq, price: was.price }, out);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let record = Record::read(reader)?;
        let read = record.amendment()?;
        let base = Mark { seq: read.was.seq, price: read.was.price };
        let mut bar = || Stats::decode_or_none(record.scale, base, reader);
        Ok(Self { symbol_bar: bar()?, market_bar: bar()?, ..read })
    }
}
