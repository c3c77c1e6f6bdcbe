//! An amendment that names its trade by the venue's own id.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{MAX_REFERENCE_BYTES, Price, Qty, Seq};

use crate::{Amendment, AmendmentError};

/// Describes a trade. Refs need not be unique, so it names one only if no other fits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sought {
    /// Its symbol.
    pub symbol: String,
    /// Its `ref`, which is compared exactly.
    pub reference: String,
    /// A time within [`Self::MARGIN_NS`] of the exchange's own, in nanoseconds since 1970.
    pub near_ns: u64,
}

impl Sought {
    /// A minute. The leader reads every trade that lies so near.
    pub const MARGIN_NS: u64 = 60_000_000_000;
}

impl Encoded for Sought {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_blob(self.symbol.as_bytes());
        out.put_blob(self.reference.as_bytes());
        out.put_varint(self.near_ns);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            symbol: reader.text()?.into(),
            reference: reader.text()?.into(),
            near_ns: reader.varint()?,
        })
    }
}

/// What [`find_amendments`](crate::find_amendments) makes an [`Amendment`] of.
#[derive(Clone, Debug)]
pub struct AmendmentByRef {
    pub(crate) trade: Sought,
    /// It lacks the trade's number and time.
    change: Amendment,
    has_was: bool,
}

impl AmendmentByRef {
    /// Like [`Amendment::from_row`]. A bust may leave out what the trade `was`. A correction may not, since a repeat of it
    /// would then undo any later one.
    pub fn from_row(
        action: &str,
        trade: Sought,
        was: (Option<Price>, Option<Qty>),
        now: (Option<Price>, Option<Qty>),
        id: &str,
    ) -> Result<Self, AmendmentError> {
        if !(1..=MAX_REFERENCE_BYTES).contains(&trade.reference.len()) {
            return Err(AmendmentError::RefLength);
        }
        let given = was.0.zip(was.1);
        let change = Amendment::from_row(
            action,
            (Seq(0), 0),
            &trade.symbol,
            given.unwrap_or((Price(0), Qty(0))),
            now,
            id,
        )?;
        if given.is_none() && (change.now.is_some() || was != (None, None)) {
            return Err(AmendmentError::WithoutOldValues);
        }
        Ok(Self {
            trade: Sought { symbol: change.symbol.clone(), ..trade },
            change,
            has_was: given.is_some(),
        })
    }

    /// The amendment of a trade that has these `values` by the time of this row.
    pub(crate) fn of(&self, seq: Seq, was_time_ns: u64, values: (Price, Qty)) -> Amendment {
        let was = if self.has_was { self.change.was } else { values };
        Amendment { seq, was_time_ns, was, ..self.change.clone() }
    }
}
