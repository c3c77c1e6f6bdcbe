//! Logs of amendments that no frame holds come ahead in *pieces*, newest first. See `journal/logs-in-pieces.md`.
//!
//! A piece is an update that covers no epoch. It opens the query's lanes only to show their logs.

use super::pass::Pass;
use super::plan::Plan;
use super::schedule::Schedule;
use crate::codec::{Encoded, Malformed, Reader};
use crate::{Epoch, Stint};

/// An update of a prefix starts with this if the rest is an update of its [board](Plan::board).
const BY_BOARD: u8 = 32;
/// An update that builds on a [`Stretch`] starts with this, and then says which. No lane and no varint starts so.
const ON_STRETCH: [u8; 2] = [0x80, 0];
/// How many epochs past the next result a stretch may serve. That bounds the notices which a subscriber keeps.
pub const MAX_SERVED_EPOCHS: u64 = 1 << 15;
/// A stretch may be replaced once it is so many epochs old. Until then, one piece holds all later notices.
const FRESH_EPOCHS: u64 = 512;

/// What an update says that it builds on, before its lanes or tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Basis {
    /// See [`Cursor::by_board`](crate::Cursor::by_board).
    pub by_board: Option<bool>,
    /// The notices that it does not show.
    pub stretch: Option<Stretch>,
}

impl Basis {
    /// Appends it.
    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend((self.by_board == Some(true)).then_some(BY_BOARD));
        if let Some(stretch) = self.stretch {
            out.extend(ON_STRETCH);
            stretch.encode(out);
        }
    }

    /// Reads that of a query which `has_board` or not.
    #[inline]
    pub(crate) fn read(has_board: bool, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let by_board = has_board.then(|| reader.skip(BY_BOARD));
        let stretch = reader.rest().starts_with(&ON_STRETCH).then(|| {
            reader.take(ON_STRETCH.len())?;
            Stretch::decode(reader)
        });
        Ok(Self { by_board, stretch: stretch.transpose()? })
    }
}

/// The notices that a subscriber has verified, in every log that its query can need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stretch {
    /// They lie after this edge.
    pub from: u64,
    /// They lie up to this one, at which the last piece's head ends.
    pub to: u64,
    /// It serves the results that end by this edge. The notices that none of those can need are not kept.
    pub until: u64,
}

impl Stretch {
    /// Whether it has the notices at `edge`.
    pub fn has(&self, edge: u64) -> bool {
        self.from < edge && edge <= self.to
    }

    /// Whether a subscriber who knows all before the edge `known` still keeps it.
    pub fn serves(&self, schedule: &Schedule, known: u64) -> bool {
        schedule.next_end(known) <= self.until
    }

    /// Whether it may be of another history than what `stint` signs.
    pub fn precedes(&self, stint: &Stint) -> bool {
        self.to <= stint.resumed().0
    }

    /// Whether a piece that builds on nothing may replace it, under a head of `stint` that ends at edge `end`.
    pub fn is_replaceable(&self, stint: &Stint, end: u64) -> bool {
        self.precedes(stint) || self.to + FRESH_EPOCHS <= end
    }

    /// No update for the result after the edge `known` shows a notice from this edge or before, even if it proves the
    /// window anew.
    pub fn floor(plan: &Plan, schedule: Schedule, known: u64) -> u64 {
        let first = schedule.next_end(known);
        let anew = Pass::entering(plan, Schedule { first, ..schedule }, schedule.start_of(first), first);
        anew.amending().since().min(known)
    }
}

impl Encoded for Stretch {
    fn encode(&self, out: &mut Vec<u8>) {
        [self.from, self.to, self.until].into_iter().for_each(|edge| Epoch(edge).encode(out));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mut edge = || Epoch::decode(reader).map(|epoch| epoch.0);
        Ok(Self { from: edge()?, to: edge()?, until: edge()? })
    }
}
