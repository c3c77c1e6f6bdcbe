//! Tells whether the rows given to a resumed stream are the ones that it has published.

use tickproof_core::Submission;

use crate::{Fingerprint, TradeBatch};

/// Why a source cannot continue a stream. Nothing of it has been published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// It ended among the published rows.
    #[error("the input has {given} rows, but {published} were published before")]
    Short {
        /// The rows in the source.
        given: u64,
        /// The rows in the stream.
        published: u64,
    },
    /// It starts with other trades.
    #[error("the input's first {0} rows are not the ones that were published before")]
    Different(u64),
    /// The stream began on an exchange that kept no fingerprints.
    #[error(
        "{0} rows were published before the exchange was upgraded, and cannot be compared with the input"
    )]
    Unknown(u64),
}

/// The rows that a stream had when it was opened. A source that starts from its first row goes through
/// [`skips`](Self::skips), so that only rows that were published are left out.
#[derive(Clone, Debug, Default)]
pub struct Published {
    rows: u64,
    expected: Option<Fingerprint>,
    vouched: bool,
    given: u64,
    found: Fingerprint,
    batch: TradeBatch,
}

impl Published {
    pub(crate) fn new(rows: u64, expected: Option<Fingerprint>) -> Self {
        Self { rows, expected, ..Self::default() }
    }

    /// How many there are.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Says that the stream is named by a hash of the source's trades, which stands in for a missing fingerprint.
    pub fn vouch(&mut self) {
        self.vouched = true;
    }

    /// Whether the source's next trade is among the published ones. The last of those fails, and so does every
    /// later call, unless all were the same.
    pub fn skips(&mut self, trade: &Submission<'_>) -> Result<bool, Mismatch> {
        let skips = self.given < self.rows;
        if skips {
            self.given += 1;
            self.batch.push(trade);
            if self.batch.is_full() || self.given == self.rows {
                self.found.add(&std::mem::take(&mut self.batch).into_rows(0).trades);
            }
        }
        if self.given == self.rows { self.finish().map(|()| skips) } else { Ok(skips) }
    }

    /// Call it at the source's end.
    pub fn finish(&self) -> Result<(), Mismatch> {
        match self.expected {
            _ if self.rows == 0 => Ok(()),
            _ if self.given < self.rows => Err(Mismatch::Short { given: self.given, published: self.rows }),
            None if !self.vouched => Err(Mismatch::Unknown(self.rows)),
            Some(expected) if expected != self.found => Err(Mismatch::Different(self.rows)),
            _ => Ok(()),
        }
    }
}
