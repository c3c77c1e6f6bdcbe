//! Tells whether the rows given to a resumed stream are the ones that it has published.

use bytes::Bytes;
use tickproof_core::{Submission, TradeKind};

use crate::protocol::Summary;
use crate::{Fingerprint, Position, TradeBatch, Trail};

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

/// A source's first rows, to be compared with a stream.
#[derive(Clone, Debug, Default)]
struct Given {
    rows: u64,
    fingerprint: Fingerprint,
    trail: Trail,
    /// The rows that those two have yet to take in.
    batch: TradeBatch,
}

impl Given {
    fn push(&mut self, kind: TradeKind, trade: &Submission<'_>) {
        self.rows += 1;
        self.batch.push_as(kind, trade);
        if self.batch.is_full() {
            self.take_in();
        }
    }

    fn take_in(&mut self) {
        let rows = std::mem::take(&mut self.batch).into_rows(0);
        self.fingerprint.add(&rows.trades);
        self.trail.add(&rows);
    }

    /// Whether these are the stream's first rows. `None` if it has nothing to compare so many with.
    fn begin(&mut self, stream: &Summary) -> Option<bool> {
        let is_whole = self.rows == stream.rows;
        if !is_whole && !self.rows.is_power_of_two() {
            return None;
        }
        self.take_in();
        match &stream.trail {
            Some(trail) => Some(self.trail.may_begin(trail)),
            None => {
                stream.fingerprint.filter(|_| is_whole).map(|fingerprint| fingerprint == self.fingerprint)
            }
        }
    }
}

/// The rows that a stream had when it was opened. A source that starts from its first row goes through
/// [`skips`](Self::skips), so that only rows that were published are left out.
#[derive(Clone, Debug, Default)]
pub struct Published {
    stream: Summary,
    last_seen_seq: Option<u64>,
    position: Option<Position>,
    /// Whether the source starts after all of them.
    is_passed: bool,
    given: Given,
    differs: bool,
}

impl Published {
    pub(crate) fn new(stream: Summary, last_seen_seq: Option<u64>, position: Option<Position>) -> Self {
        Self { stream, last_seen_seq, position, ..Self::default() }
    }

    /// The last position that the stream was given.
    pub fn position(&self) -> Option<&[u8]> {
        self.position.as_ref().map(|position| &*position.bytes)
    }

    /// Takes the source to start at that [position](Self::position), or at its first row if there is none. Call it before any
    /// row is given. Rows that were published after the position are still compared and skipped.
    pub fn seek(&mut self) -> Option<Bytes> {
        let Position { bytes, rows_before } = self.position.clone()?;
        self.is_passed = rows_before.is_none();
        let Summary { rows, fingerprint, trail } = rows_before.unwrap_or_else(|| self.stream.clone());
        let (fingerprint, trail) = (fingerprint.unwrap_or_default(), trail.unwrap_or_default());
        self.given = Given { rows, fingerprint, trail, batch: TradeBatch::default() };
        Some(bytes)
    }

    /// How many of the rows the source has passed.
    pub fn passed(&self) -> u64 {
        self.given.rows
    }

    /// The source's next batch, without the trades that it [`skips`](Self::skips). It loses its position too if that lies among
    /// them.
    pub fn rest_of(&mut self, mut batch: TradeBatch) -> Result<TradeBatch, Mismatch> {
        if self.finish().is_ok() {
            return Ok(batch);
        }
        let (mut rest, tail) = (TradeBatch::default(), batch.take_tail());
        for mut part in [batch].into_iter().chain(tail) {
            let note = std::mem::take(&mut part.note);
            for (kind, trade) in part.into_rows(0).trades().flatten() {
                if !self.skips_as(kind, &trade)? {
                    rest.push_as(kind, &trade);
                }
            }
            if let Some(position) = note.position.filter(|_| self.finish().is_ok()) {
                rest.set_position(position);
            }
            rest.note.through_ns = note.through_ns;
        }
        Ok(rest)
    }

    /// How many there are.
    pub fn rows(&self) -> u64 {
        self.stream.rows
    }

    /// The sequence number of the row before `first_unseen_row`, if the exchange still knows it.
    pub fn last_seen_seq(&self) -> Option<u64> {
        self.last_seen_seq
    }

    pub(crate) fn fingerprint(&self) -> Option<Fingerprint> {
        self.stream.fingerprint
    }

    /// Says that the source is known to differ, as by [`RowNotes`](crate::RowNotes).
    pub fn refute(&mut self) {
        self.differs = true;
    }

    /// Goes on with a comparison that began when the stream had only the `earlier` rows.
    pub fn after(self, earlier: Self) -> Self {
        let mut given = earlier.given;
        let differs = earlier.differs || given.rows > self.rows() || given.begin(&self.stream) == Some(false);
        Self { given, differs, is_passed: earlier.is_passed, ..self }
    }

    /// Whether the source's next trade is among the published ones. They are compared at rows 1, 2, 4, 8… and at the
    /// last, and only then is it certain. Once they have differed, every call fails.
    pub fn skips(&mut self, trade: &Submission<'_>) -> Result<bool, Mismatch> {
        self.skips_as(TradeKind::REGULAR, trade)
    }

    /// The same for a trade of any kind.
    pub fn skips_as(&mut self, kind: TradeKind, trade: &Submission<'_>) -> Result<bool, Mismatch> {
        let skips = self.given.rows < self.rows() && !self.differs;
        if skips {
            self.given.push(kind, trade);
            self.differs = self.given.begin(&self.stream) == Some(false);
        }
        match self.finish() {
            Ok(()) | Err(Mismatch::Short { .. }) => Ok(skips),
            Err(mismatch) => Err(mismatch),
        }
    }

    /// Succeeds once all the published rows have been given. Call it at the source's end.
    pub fn finish(&self) -> Result<(), Mismatch> {
        match (self.given.rows, self.rows()) {
            (_, published) if self.differs => Err(Mismatch::Different(published)),
            (_, 0) => Ok(()),
            (given, published) if given < published => Err(Mismatch::Short { given, published }),
            (_, published) if self.stream.fingerprint.is_none() && !self.is_passed => {
                Err(Mismatch::Unknown(published))
            }
            _ => Ok(()),
        }
    }
}

impl From<Summary> for Published {
    fn from(stream: Summary) -> Self {
        Self::new(stream, None, None)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tickproof_core::{Price, Qty, Side};

    use super::*;

    pub(crate) fn trade(reference: &str) -> Submission<'_> {
        Submission { symbol: "TIN", price: Price(1), qty: Qty(1), side: Side::Buy, reference }
    }

    pub(crate) fn numbers(count: usize) -> Vec<String> {
        (1..=count).map(|row| row.to_string()).collect()
    }

    /// What the exchange keeps of trades with these refs, which came `per_batch` at a time.
    pub(crate) fn summary(references: &[String], per_batch: usize) -> Summary {
        let (mut fingerprint, mut trail) = (Fingerprint::default(), Trail::default());
        for references in references.chunks(per_batch) {
            let mut batch = TradeBatch::default();
            references.iter().for_each(|reference| batch.push(&trade(reference)));
            let rows = batch.into_rows(0);
            fingerprint.add(&rows.trades);
            trail.add(&rows);
        }
        Summary { rows: references.len() as u64, fingerprint: Some(fingerprint), trail: Some(trail) }
    }

    /// The row at which the source is refused.
    fn refused_at(stream: &Summary, source: &[String]) -> Option<usize> {
        let mut published = Published::from(stream.clone());
        source.iter().position(|reference| published.skips(&trade(reference)).is_err()).map(|at| at + 1)
    }

    #[test]
    fn the_same_rows_pass_however_they_were_batched() {
        let rows = numbers(20_000);
        for per_batch in [1, 3, 64, 5000, 20_000] {
            assert_eq!(refused_at(&summary(&rows[..19_999], per_batch), &rows), None);
        }
    }

    #[test]
    fn another_row_is_refused_by_the_next_power_of_two_or_else_the_last() {
        let stream = summary(&numbers(100), 7);
        for row in 1..=100 {
            let mut source = numbers(100);
            source[row - 1] += "x";
            assert_eq!(refused_at(&stream, &source), Some(row.next_power_of_two().min(100)));
            assert_eq!(refused_at(&Summary { trail: None, ..stream.clone() }, &source), Some(100));
        }
    }

    #[test]
    fn a_source_that_seeks_gives_again_only_the_rows_after_the_position() {
        let rows = numbers(12);
        let position = Position { bytes: "at 5".into(), rows_before: Some(summary(&rows[..5], 2)) };
        let mut sought = Published::new(summary(&rows[..10], 3), None, Some(position));
        assert_eq!((sought.seek(), sought.passed()), (Some("at 5".into()), 5));
        let rest = |published: &mut Published, references: &[String]| {
            let mut batch = TradeBatch::default();
            references.iter().for_each(|reference| batch.push(&trade(reference)));
            batch.set_position("later");
            published.rest_of(batch).map(|rest| (rest.len(), rest.note.position.is_some()))
        };
        assert_eq!(rest(&mut sought.clone(), &rows[4..]), Err(Mismatch::Different(10)));
        assert_eq!(rest(&mut sought.clone(), &rows[5..10]), Ok((0, true)));
        assert_eq!(
            [&rows[5..9], &rows[9..]].map(|part| rest(&mut sought, part)),
            [Ok((0, false)), Ok((2, true))]
        );
    }

    #[test]
    fn rows_of_equal_length_and_crc_are_told_apart() {
        let [first, second] = ["plumless", "buckeroo"].map(|twin| ["a", "b", twin].map(String::from));
        let stream = summary(&first, 3);
        assert_eq!(stream.fingerprint, summary(&second, 3).fingerprint);
        assert_eq!(refused_at(&stream, &second), Some(3));
    }
}
