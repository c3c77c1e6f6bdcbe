//! Trades packed for the trip to the exchange, and kept in that form in its log.

use tickproof_core::codec::{Malformed, Put, Reader};
use tickproof_core::{Price, Qty, Side, Submission};

use crate::check_trade;
use crate::protocol::Rows;

/// A batch is full at this size, some thousands of trades. Larger ones save nothing.
const FULL_BYTES: usize = 128 << 10;

/// Trades that are sent, sequenced and acknowledged together.
#[derive(Clone, Debug, Default)]
pub struct TradeBatch {
    count: u32,
    trades: Vec<u8>,
}

impl TradeBatch {
    /// Appends a trade. If it fails [`check_trade`], the exchange refuses the batch and all after it.
    ///
    /// It is signed as it is, so pass a row of another program's through [`RowRules`](crate::RowRules) first.
    pub fn push(&mut self, trade: &Submission<'_>) {
        self.trades.put_blob(trade.symbol.as_bytes());
        // Varints of billionths are hardly shorter, and slow for every node to decode.
        self.trades.extend(trade.price.0.to_le_bytes());
        self.trades.extend(trade.qty.0.to_le_bytes());
        self.trades.push(trade.side as u8);
        self.trades.put_blob(trade.reference.as_bytes());
        self.count += 1;
    }

    /// How many trades it holds.
    pub fn len(&self) -> usize {
        self.count as usize
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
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
    /// Decodes the trades. Stop at the first error.
    pub fn submissions(&self) -> impl Iterator<Item = Result<Submission<'_>, Malformed>> {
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

    /// Checks that these are exactly `count` trades, at least one, that the feed can carry.
    pub fn check(&self) -> Result<(), String> {
        let mut found = 0;
        for trade in self.submissions() {
            let checked = check_trade(&trade.map_err(|error| error.to_string())?);
            checked.map_err(|error| format!("row {}: {error}", self.first_row.saturating_add(found)))?;
            found += 1;
        }
        match found > 0 && found == u64::from(self.count) {
            true => Ok(()),
            false => Err(format!("a batch of {found} trades says that it has {}", self.count)),
        }
    }
}

#[inline]
fn read_trade<'a>(reader: &mut Reader<'a>) -> Result<Submission<'a>, Malformed> {
    Ok(Submission {
        symbol: read_text(reader)?,
        price: Price(i64::from_le_bytes(reader.array()?)),
        qty: Qty(u64::from_le_bytes(reader.array()?)),
        side: *Side::ALL.get(usize::from(reader.byte()?)).ok_or(Malformed("unknown side"))?,
        reference: read_text(reader)?,
    })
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
        let rows = rows_of(&[TRADE, TRADE]);
        assert_eq!(rows.check(), Ok(()));
        assert_eq!(rows.submissions().collect::<Vec<_>>(), [Ok(TRADE), Ok(TRADE)]);
    }

    #[test]
    fn a_bad_batch_fails_the_check() {
        let nameless = rows_of(&[TRADE, Submission { symbol: "", ..TRADE }]);
        assert_eq!(nameless.check(), Err("row 8: the symbol is empty".into()));
        let rows = rows_of(&[TRADE, TRADE]);
        for length in 0..rows.trades.len() {
            assert!(Rows { trades: rows.trades.slice(..length), ..rows }.check().is_err());
        }
        assert!(rows_of(&[]).check().is_err());
    }
}
