//! A request to bust or correct one trade.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{MAX_AMENDMENT_ID_BYTES, MAX_REFERENCE_BYTES, MAX_SYMBOL_BYTES, Price, Qty, Seq, Trade};

use crate::{Invisible, clean_symbol, quoted};

/// Removes a signed trade from `amended_trades`, or gives it another price and quantity there.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Amendment {
    /// The trade's sequence number, as in its acknowledgement.
    pub seq: Seq,
    /// The trade's symbol, which guards against a mistyped number.
    pub symbol: String,
    /// The price and quantity that the trade must have at present.
    pub was: (Price, Qty),
    /// Those that it is to have, or `None` to bust it.
    pub now: Option<(Price, Qty)>,
    /// Usually empty. An amendment that equals an earlier one changes nothing, so making the same change a second time
    /// takes a new id.
    pub id: String,
    /// The trade's time, from the same acknowledgement or result as `seq`. A recovery or a rollback can give a lost trade's
    /// number to another trade, but not its time.
    pub was_time_ns: u64,
}

/// Why a row is no amendment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmendmentError {
    /// It has this action.
    #[error("the action {} is not bust or correct", quoted(.0))]
    Action(String),
    /// It may be meant as a correction, or as a bust of a part of the quantity.
    #[error(
        "a bust removes the whole trade, so its price and qty must be empty; to change them, use correct"
    )]
    BustWithValues,
    /// An empty field may be a mistake.
    #[error("a correction needs both a price and a qty, even if one of them stays as it was")]
    CorrectionWithoutValues,
    /// Its new values are its old ones.
    #[error("the correction changes neither the price nor the qty")]
    NoChange,
    /// Only a bust by ref can do without them.
    #[error("it needs both was_price and was_qty, unless it is a bust and has neither")]
    WithoutOldValues,
    /// No trade can be found by such a ref.
    #[error("a ref has 1 to {MAX_REFERENCE_BYTES} bytes")]
    RefLength,
    /// No trade has such a symbol.
    #[error("a symbol has 1 to {MAX_SYMBOL_BYTES} bytes")]
    SymbolLength,
    /// Its symbol is damaged.
    #[error(transparent)]
    Symbol(#[from] Invisible),
    /// The feed cannot carry its id.
    #[error("the id is longer than {MAX_AMENDMENT_ID_BYTES} bytes")]
    LongId,
    /// The same row would have another id once it is decoded rightly, and so be applied twice.
    #[error("the id has the undecodable character U+FFFD")]
    UndecodableId,
}

impl Amendment {
    /// The columns of a table of amendments. Only `price`, `qty` and `id` are optional.
    pub const COLUMNS: [&str; 9] =
        ["action", "seq", "symbol", "was_price", "was_qty", "price", "qty", "id", "was_time_ns"];

    /// Reads the [columns](Self::COLUMNS) of a row of another program's table, as the command and Python do.
    pub fn from_row(
        action: &str,
        (seq, was_time_ns): (Seq, u64),
        symbol: &str,
        was: (Price, Qty),
        now: (Option<Price>, Option<Qty>),
        id: &str,
    ) -> Result<Self, AmendmentError> {
        let now = match (&*action.trim().to_ascii_lowercase(), now) {
            ("bust", (None, None)) => None,
            ("bust", _) => return Err(AmendmentError::BustWithValues),
            ("correct", (Some(price), Some(qty))) => Some((price, qty)),
            ("correct", _) => return Err(AmendmentError::CorrectionWithoutValues),
            _ => return Err(AmendmentError::Action(action.into())),
        };
        let amendment =
            Self { seq, symbol: clean_symbol(symbol)?.into(), was, now, id: id.trim().into(), was_time_ns };
        amendment.check().map(|()| amendment)
    }

    /// Busts a trade as a result lists it.
    pub fn bust(trade: &Trade) -> Self {
        Self {
            seq: trade.seq,
            symbol: (*trade.symbol).into(),
            was: (trade.price, trade.qty),
            now: None,
            id: String::new(),
            was_time_ns: trade.time_ns,
        }
    }

    /// `bust` or `correct`.
    pub fn action(&self) -> &'static str {
        if self.now.is_some() { "correct" } else { "bust" }
    }

    /// Checks all that does not depend on the feed.
    pub fn check(&self) -> Result<(), AmendmentError> {
        match self {
            Self { symbol, .. } if !(1..=MAX_SYMBOL_BYTES).contains(&symbol.len()) => {
                Err(AmendmentError::SymbolLength)
            }
            Self { id, .. } if id.len() > MAX_AMENDMENT_ID_BYTES => Err(AmendmentError::LongId),
            Self { id, .. } if id.contains(char::REPLACEMENT_CHARACTER) => Err(AmendmentError::UndecodableId),
            Self { was, now, .. } if Some(*was) == *now => Err(AmendmentError::NoChange),
            _ => Ok(()),
        }
    }
}

/// The bits of the byte that says which parts an amendment has.
const CORRECTS: u8 = 1;
const HAS_TIME: u8 = 2;

impl Encoded for Amendment {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.seq.0);
        out.put_blob(self.symbol.as_bytes());
        out.put_blob(self.id.as_bytes());
        out.push(self.now.map_or(0, |_| CORRECTS) | HAS_TIME);
        out.put_varint(self.was_time_ns);
        for (price, qty) in [self.was].into_iter().chain(self.now) {
            out.put_signed(price.0);
            out.put_varint(qty.0);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (seq, symbol, id) = (Seq(reader.varint()?), reader.text()?.into(), reader.text()?.into());
        let parts @ ..=3 = reader.byte()? else { return Err(Malformed("an unknown amendment")) };
        if parts & HAS_TIME == 0 {
            return Err(Malformed(
                "an amendment has no was_time_ns; upgrade this program, and add that column",
            ));
        }
        let was_time_ns = reader.varint()?;
        let mut values = || Ok::<_, Malformed>((Price(reader.signed()?), Qty(reader.varint()?)));
        Ok(Self {
            seq,
            symbol,
            id,
            was_time_ns,
            was: values()?,
            now: (parts & CORRECTS != 0).then(values).transpose()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAS: (Price, Qty) = (Price(i64::MIN), Qty(u64::MAX));

    #[test]
    fn a_row_is_a_bust_with_no_new_values_or_a_correction_with_both() {
        let read = |action, price: Option<i64>, qty: Option<u64>| {
            Amendment::from_row(
                action,
                (Seq(7), u64::MAX),
                " TIN",
                WAS,
                (price.map(Price), qty.map(Qty)),
                " a ",
            )
        };
        let bust = Amendment {
            seq: Seq(7),
            symbol: "TIN".into(),
            was: WAS,
            now: None,
            id: "a".into(),
            was_time_ns: u64::MAX,
        };
        let correction = Amendment { now: Some((Price(-1), Qty(0))), ..bust.clone() };
        assert_eq!(read(" Bust", None, None), Ok(bust.clone()));
        assert_eq!(read("CORRECT", Some(-1), Some(0)), Ok(correction.clone()));
        assert_eq!(read("bust", None, Some(1)), Err(AmendmentError::BustWithValues));
        assert_eq!(read("correct", Some(1), None), Err(AmendmentError::CorrectionWithoutValues));
        assert_eq!(read("correct", Some(i64::MIN), Some(u64::MAX)), Err(AmendmentError::NoChange));
        assert_eq!(read("", None, None), Err(AmendmentError::Action(String::new())));
        let untimed = Amendment::from_bytes(b"\x07\x03TIN\0\0\x02\x01");
        assert!(untimed.unwrap_err().to_string().contains("was_time_ns"));
        for amendment in [bust, correction] {
            assert_eq!(Amendment::from_bytes(&amendment.to_bytes()), Ok(amendment));
        }
    }

    #[test]
    fn a_symbol_and_an_id_are_short_and_undamaged() {
        let read = |symbol: &str, id: &str| {
            Amendment::from_row("bust", (Seq(1), 5), symbol, WAS, (None, None), id).err()
        };
        assert_eq!(read(&"s".repeat(64), &"i".repeat(64)), None);
        assert_eq!(read(&"s".repeat(65), ""), Some(AmendmentError::SymbolLength));
        assert_eq!(read(" ", ""), Some(AmendmentError::SymbolLength));
        assert_eq!(read("s", &"i".repeat(65)), Some(AmendmentError::LongId));
        assert_eq!(read("s", "Z\u{fffd}rich"), Some(AmendmentError::UndecodableId));
    }
}
