//! Trades packed for the trip to the exchange, and kept in that form in its log.

use std::borrow::Cow;

use tickproof_core::codec::{Malformed, Put, Reader};
use tickproof_core::{Price, Qty, Side, Submission, TradeKind};

use crate::protocol::Rows;
use crate::{Note, check_trade};

/// A batch is full at this size, some thousands of trades. Larger ones save nothing.
const FULL_BYTES: usize = 128 << 10;
/// Beside a trade's side, says that its kind follows.
const HAS_KIND: u8 = 0x80;
/// What the shortest trade takes, and what the shortest kind adds.
const LEAST_TRADE_BYTES: usize = 20;
const LEAST_KIND_BYTES: usize = 2;

/// Trades that are sent, sequenced and acknowledged together.
#[derive(Clone, Debug, Default)]
pub struct TradeBatch {
    count: u32,
    trades: Vec<u8>,
    pub(crate) note: Note,
    /// The trades before its position, and their bytes.
    before_position: (u32, usize),
}

impl TradeBatch {
    /// Appends a regular trade. If it fails [`check_trade`], the exchange refuses the batch and all after it.
    ///
    /// It is signed as it is, so pass a row of another program's through [`RowRules`](crate::RowRules) first.
    pub fn push(&mut self, trade: &Submission<'_>) {
        self.push_as(TradeKind::REGULAR, trade);
    }

    /// The same for a trade of any kind.
    pub fn push_as(&mut self, kind: TradeKind, trade: &Submission<'_>) {
        self.trades.put_blob(trade.symbol.as_bytes());
        // Varints of billionths are hardly shorter, and slow for every node to decode.
        self.trades.extend(trade.price.0.to_le_bytes());
        self.trades.extend(trade.qty.0.to_le_bytes());
        if kind.is_regular() {
            self.trades.push(trade.side as u8);
        } else {
            self.trades.push(trade.side as u8 | HAS_KIND);
            self.trades.put_blob(kind.name().as_bytes());
        }
        self.trades.put_blob(trade.reference.as_bytes());
        self.count += 1;
    }

    /// Says where the source stands after the trades so far, in up to [`MAX_POSITION_BYTES`](crate::MAX_POSITION_BYTES) that the
    /// exchange does not read. [`Publisher::position`](crate::Publisher::position) gives the last one that has committed.
    ///
    /// Call it once all the trades up to there are pushed, which may be none. Only a batch's last position counts.
    pub fn set_position(&mut self, position: impl AsRef<[u8]>) {
        self.note.position = Some(position.as_ref().to_vec().into());
        self.before_position = (self.count, self.trades.len());
    }

    /// Says that this batch and those before it have every trade up to this time of the source's clock, in nanoseconds since
    /// 1970. The batch may be empty.
    pub fn complete_through(&mut self, time_ns: u64) {
        self.note.through_ns = Some(time_ns);
    }

    /// Whether trades follow its position.
    pub(crate) fn has_tail(&self) -> bool {
        self.note.position.is_some() && self.before_position.0 < self.count
    }

    /// Takes away those trades, and with them what it says of the time.
    pub(crate) fn take_tail(&mut self) -> Option<Self> {
        let (count, bytes) = self.has_tail().then_some(self.before_position)?;
        let note = Note { through_ns: self.note.through_ns.take(), ..Note::default() };
        let (all, trades) = (std::mem::replace(&mut self.count, count), self.trades.split_off(bytes));
        Some(Self { count: all - count, trades, note, ..Self::default() })
    }

    /// How many trades it holds.
    pub fn len(&self) -> usize {
        self.count as usize
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Whether it holds none, and says nothing else.
    pub fn is_blank(&self) -> bool {
        self.is_empty() && self.note.is_empty()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.trades.len()
    }

    /// Whether it should be sent before more is pushed.
    pub fn is_full(&self) -> bool {
        self.trades.len() >= FULL_BYTES
    }

    /// The batch as the rows from `first_row` on.
    pub fn into_rows(self, first_row: u64) -> Rows {
        Rows { first_row, count: self.count, trades: self.trades.into() }
    }
}

impl Rows {
    /// The names of the lanes that each trade goes into, but for the regular market's.
    pub fn lanes(&self) -> impl Iterator<Item = Cow<'_, str>> {
        self.trades().map_while(Result::ok).flat_map(|(kind, trade)| {
            [kind.lane(trade.symbol)].into_iter().chain((!kind.is_regular()).then(|| kind.lane("")))
        })
    }

    /// The most [lanes](Self::lanes) that they can have, found without reading them.
    pub fn most_lanes(&self) -> usize {
        let count = self.count as usize;
        count + count.min(self.trades.len().saturating_sub(LEAST_TRADE_BYTES * count) / LEAST_KIND_BYTES)
    }

    /// Decodes the trades, each with its kind. Stop at the first error.
    pub fn trades(&self) -> impl Iterator<Item = Result<(TradeKind, Submission<'_>), Malformed>> {
        let mut reader = Reader::new(&self.trades);
        std::iter::from_fn(move || (!reader.is_empty()).then(|| read_trade(&mut reader)))
    }

    /// Each trade's bytes, up to the first that is malformed.
    pub(crate) fn encoded(&self) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader::new(&self.trades);
        std::iter::from_fn(move || {
            let from = reader.rest();
            read_trade(&mut reader).ok().map(|_| &from[..from.len() - reader.rest().len()])
        })
    }

    /// Checks that these are exactly `count` trades that the feed can carry. Returns how many are not
    /// regular.
    pub fn check(&self) -> Result<usize, String> {
        let (mut found, mut irregular) = (0, 0);
        for trade in self.trades() {
            let (kind, trade) = trade.map_err(|error| error.to_string())?;
            irregular += usize::from(!kind.is_regular());
            let checked = check_trade(&trade);
            checked.map_err(|error| format!("row {}: {error}", self.first_row.saturating_add(found)))?;
            found += 1;
        }
        match found == u64::from(self.count) {
            true => Ok(irregular),
            false => Err(format!("a batch of {found} trades says that it has {}", self.count)),
        }
    }
}

#[inline]
fn read_trade<'a>(reader: &mut Reader<'a>) -> Result<(TradeKind, Submission<'a>), Malformed> {
    let symbol = read_text(reader)?;
    let (price, qty) = (Price(i64::from_le_bytes(reader.array()?)), Qty(u64::from_le_bytes(reader.array()?)));
    let code = reader.byte()?;
    let side = *Side::ALL.get(usize::from(code & !HAS_KIND)).ok_or(Malformed("unknown side"))?;
    let kind = match code & HAS_KIND {
        0 => TradeKind::REGULAR,
        _ => reader.text()?.parse().map_err(|_| Malformed("unknown kind"))?,
    };
    Ok((kind, Submission { symbol, price, qty, side, reference: read_text(reader)? }))
}

/// [`Reader::text`], with a short cut for the empty ref that most trades have.
#[inline]
fn read_text<'a>(reader: &mut Reader<'a>) -> Result<&'a str, Malformed> {
    if reader.rest().starts_with(&[0]) { reader.byte().map(|_| "") } else { reader.text() }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRADE: Submission = Submission {
        symbol: "CU",
        price: Price(i64::MIN),
        qty: Qty(u64::MAX),
        side: Side::Sell,
        reference: "é",
    };

    fn rows_of(trades: &[Submission]) -> Rows {
        let mut batch = TradeBatch::default();
        trades.iter().for_each(|trade| batch.push(trade));
        batch.into_rows(7)
    }

    #[test]
    fn trades_round_trip() {
        let (mut batch, kinds) = (TradeBatch::default(), ["", "odd", ""].map(|name| name.parse().unwrap()));
        kinds.into_iter().for_each(|kind| batch.push_as(kind, &TRADE));
        let rows = batch.into_rows(7);
        assert_eq!(rows.check(), Ok(1));
        assert_eq!(Vec::from_iter(rows.trades()), kinds.map(|kind| Ok((kind, TRADE))));
        assert_eq!(Vec::from_iter(rows.lanes()), ["CU", "\x1fodd\x1fCU", "\x1fodd\x1f", "CU"]);
    }

    #[test]
    fn the_bound_on_lanes_is_exact_for_the_shortest_trades() {
        let mut batch = TradeBatch::default();
        for kind in ["", "a", "", "b", "c"] {
            batch.push_as(kind.parse().unwrap(), &Submission { symbol: "A", reference: "", ..TRADE });
            let rows = batch.clone().into_rows(1);
            assert_eq!(rows.most_lanes(), rows.lanes().count());
        }
    }

    #[test]
    fn a_bad_batch_fails_the_check() {
        let nameless = rows_of(&[TRADE, Submission { symbol: "", ..TRADE }]);
        assert_eq!(nameless.check(), Err("row 8: the symbol is empty".into()));
        let rows = rows_of(&[TRADE, TRADE]);
        for length in 0..rows.trades.len() {
            assert!(Rows { trades: rows.trades.slice(..length), ..rows }.check().is_err());
        }
    }
}
