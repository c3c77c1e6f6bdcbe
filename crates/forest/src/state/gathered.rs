//! What each lane has gathered of the open page, so that finishing the page need not read it all again.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tickproof_core::codec::{Malformed, Put};
use tickproof_core::proof::stats::Stats;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Format, Symbol};

use super::{Past, State};
use crate::GENUINE;
use crate::body::{Segment, read_entries, summarise};
use crate::directory::BLOCK_LANES;
use crate::ladder::{Both, Fill, Ladder, Of, PAGE_TRADES, PriceTally, QtyTally, SEGMENT_TRADES, put_loose};
use crate::threads::Threads;
use crate::write::Columns;

/// Trades are tallied this many at a time, since a lane's tallies leave the cache between two epochs.
const BATCH_TRADES: usize = 96;
/// From this epoch of a page on none wait, which leaves little for its end.
const LAST_BATCH_OFFSET: u8 = 29;

/// One lane's.
#[derive(Debug)]
pub(super) struct Gathered {
    pub summary: Summary,
    pub columns: Columns,
    /// Where its segments are, as a page's record holds that.
    pub places: Vec<u8>,
    /// Format 1 has no ladders.
    by_qty: Option<QtyTally>,
    /// The market's prices are of many symbols, and get none.
    by_price: Option<PriceTally>,
    /// Its trades while they are too few for ladders, which most pages stay, or for a batch.
    untallied: Vec<Fill>,
    /// Its segments' ladders, as the page's file holds them.
    pub ladders: Vec<u8>,
    /// [`Past::settled`], once that is worked out.
    pub settled: Option<Past>,
}

impl Gathered {
    pub fn new(is_market: bool, format: Format) -> Box<Self> {
        let has_ladders = format == Format::Two;
        let (summary, columns) = (Summary::EMPTY, Columns::default());
        Box::new(Self {
            summary,
            columns,
            places: Vec::new(),
            by_qty: has_ladders.then(QtyTally::new),
            by_price: (has_ladders && !is_market).then(PriceTally::new),
            untallied: Vec::new(),
            ladders: Vec::new(),
            settled: None,
        })
    }

    /// Adds the lane's segment of the epoch at `offset` in the page, and returns its ladder if it has one.
    /// `stats` are the summary's total.
    pub fn add(
        &mut self,
        offset: u8,
        segment: &Segment<'_>,
        summary: &Summary,
        stats: &Stats,
    ) -> Result<Option<Ladder>, Malformed> {
        self.summary.merge(summary);
        self.columns.push(offset, summary.scale, stats);
        self.places.put_varint(segment.place.offset.into());
        self.places.put_varint(segment.place.len.into());
        let Self { by_qty: Some(by_qty), by_price, .. } = self else { return Ok(None) };
        if stats.sums.count <= SEGMENT_TRADES {
            read_entries(segment.bytes, |trade| self.untallied.push(trade.into()))?;
            if self.untallied.len() >= BATCH_TRADES || offset >= LAST_BATCH_OFFSET {
                self.tally();
            }
            return Ok(None);
        }
        let mut own = QtyTally::new();
        read_entries(segment.bytes, |trade| {
            own.add(trade.into());
            by_price.iter_mut().for_each(|tally| tally.add(trade.into()));
        })?;
        by_qty.add_all(&own);
        Ok(own.rungs(summary).map(|rungs| Of::Segment(offset).build(&rungs, &mut self.ladders)))
    }

    /// Tallies the trades that wait, if the page has enough for ladders, and says whether it has.
    fn tally(&mut self) -> bool {
        let has_ladders = self.summary.sides.iter().map(|side| side.sums.count).sum::<u64>() >= PAGE_TRADES
            || !self.ladders.is_empty();
        if has_ladders {
            for trade in &self.untallied {
                self.by_qty.iter_mut().for_each(|tally| tally.add(*trade));
                self.by_price.iter_mut().for_each(|tally| tally.add(*trade));
            }
            self.untallied.clear();
        }
        has_ladders
    }

    /// The rungs of the whole page, or else its loose trades as a blob.
    pub fn rungs(&mut self) -> (Both, Vec<u8>) {
        let (has_ladders, Self { by_qty, by_price, summary, untallied, .. }, mut loose) =
            (self.tally(), self, Vec::new());
        if !untallied.is_empty() {
            put_loose(untallied, summary.scale, &mut loose);
            loose.close_blob(0);
        }
        let rungs = || {
            [
                by_qty.as_ref().and_then(|tally| tally.rungs(summary)),
                by_price.as_ref().and_then(|tally| tally.rungs(summary)),
            ]
        };
        (if has_ladders { rungs() } else { Both::default() }, loose)
    }
}

/// A block's, by place. It is empty until one of its lanes trades.
pub(super) type GatheredBlock = Vec<Option<Box<Gathered>>>;

/// What only the newest state needs.
#[derive(Debug, Default)]
pub(super) struct Scratch {
    pub blocks: Vec<GatheredBlock>,
    /// The lanes of symbols that have traded lately, which spares a search of all names.
    pub lanes: FxHashMap<Symbol, u32>,
}

/// A state hands its scratch on to its successor: a copy for each epoch was a third of the rebuilding.
#[derive(Clone, Debug, Default)]
pub(super) struct Handover(Arc<Mutex<Option<Scratch>>>);

impl From<Scratch> for Handover {
    fn from(scratch: Scratch) -> Self {
        Self(Arc::new(Mutex::new(Some(scratch))))
    }
}

impl State {
    /// It is worked out again if an earlier successor, even a failed one, has taken it.
    pub(super) fn take_scratch(&self) -> Scratch {
        let handed = self.scratch.0.lock().take();
        handed.unwrap_or_else(|| self.gather().expect(GENUINE))
    }

    fn gather(&self) -> Result<Scratch, Malformed> {
        let mut scratch = Scratch::default();
        scratch.blocks.resize_with(self.blocks.len(), Vec::new);
        for (offset, (_, body)) in (0..).zip(&self.bodies) {
            for segment in body.rebuild(Threads::NONE)? {
                let (place, summary) = (
                    self.directory.places.of(self.names.cover(segment.name)) as usize,
                    summarise(segment.root)?,
                );
                let block = &mut scratch.blocks[place / BLOCK_LANES];
                block.resize_with(BLOCK_LANES, || None);
                let gathered = block[place % BLOCK_LANES]
                    .get_or_insert_with(|| Gathered::new(segment.name.is_empty(), self.format));
                gathered.add(offset, &segment, &summary, &summary.total())?;
            }
        }
        Ok(scratch)
    }
}
