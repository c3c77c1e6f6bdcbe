//! What each lane has gathered of the open page, so that finishing the page need not read it all again.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tickproof_core::codec::{Malformed, Put};
use tickproof_core::proof::bars::Columns;
use tickproof_core::proof::ladder::{Axis, Coding};
use tickproof_core::proof::stats::Stats;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Format, Symbol};

use super::State;
use crate::GENUINE;
use crate::body::{Segment, read_entries, summarise};
use crate::directory::BLOCK_LANES;
use crate::extremes::Fill;
use crate::ladder::{Ladder, Of, PAGE_TRADES, SEGMENT_TRADES, Tally};
use crate::threads::Threads;

/// One lane's.
#[derive(Debug)]
pub(super) struct Gathered {
    pub summary: Summary,
    pub columns: Columns,
    /// Where its segments are, as a page's record holds that.
    pub places: Vec<u8>,
    /// By axis. The market's prices are of many symbols, and get none.
    pub tallies: [Option<Tally>; 2],
    /// Its trades while they are too few for ladders, which most pages stay.
    untallied: Vec<Fill>,
    /// Its segments' ladders, as the page's file holds them.
    pub ladders: Vec<u8>,
}

impl Gathered {
    pub fn new(is_market: bool, format: Format) -> Box<Self> {
        let has = |axis| format == Format::Two && !(is_market && axis == Axis::Price);
        let tallies = Axis::ALL.map(|axis| has(axis).then(|| Tally::new(axis)));
        let (summary, columns) = (Summary::EMPTY, Columns::default());
        Box::new(Self {
            summary,
            columns,
            places: Vec::new(),
            tallies,
            untallied: Vec::new(),
            ladders: Vec::new(),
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
        let [Some(by_qty), by_price] = &mut self.tallies else { return Ok(None) };
        let mut own = (stats.sums.count > SEGMENT_TRADES).then(|| Tally::new(Axis::Qty));
        if own.is_none() && self.summary.total().sums.count < PAGE_TRADES {
            return read_entries(segment.bytes, |trade| self.untallied.push(trade.into())).map(|()| None);
        }
        let mut add = |by_qty: &mut Tally, trade| {
            by_qty.add(trade);
            by_price.iter_mut().for_each(|tally| tally.add(trade));
        };
        self.untallied.drain(..).for_each(|trade| add(by_qty, trade));
        let tally = own.as_mut().unwrap_or(by_qty);
        read_entries(segment.bytes, |trade| add(tally, trade.into()))?;
        Ok(own.and_then(Tally::finish).map(|own| {
            by_qty.add_rungs(&own);
            Of::Segment(offset).build(&own, &Coding::new(Axis::Qty, summary), &mut self.ladders)
        }))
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
