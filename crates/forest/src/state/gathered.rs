//! What each lane has gathered of the open page, so that finishing the page need not read it all again.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tickproof_core::Format;
use tickproof_core::codec::{Malformed, Put};
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::stats::{Scale, Stats};
use tickproof_core::proof::summary::Summary;

use super::sealed::Sealed;
use super::{Past, State};
use crate::GENUINE;
use crate::body::{Segment, read_entries, summarise};
use crate::directory::BLOCK_LANES;
use crate::fetch::{fetch, fetch_end};
use crate::integers::{offsets, rank};
use crate::ladder::{
    Both, Fill, Groups, Ladder, Of, PAGE_TRADES, PriceTally, QtyTally, SEGMENT_TRADES, put_loose,
};
use crate::patched::pick;
use crate::threads::Threads;
use crate::write::Columns;

/// Trades are tallied this many at a time, since a lane's tallies leave the cache between two epochs.
const BATCH_TRADES: usize = 96;
/// From this epoch of a page on none wait, which leaves little for its end.
const LAST_BATCH_OFFSET: u8 = 29;
/// The lanes in these first places have been the busiest, and are too few for their spare room to matter.
const BUSY_PLACES: u32 = 8192;
/// Other lanes start with room for this many segments.
const QUIET_ROWS: usize = 4;
/// About what a trade takes in a segment.
const TRADE_BYTES: usize = 6;
/// The bytes of segments that one thread gathers at a time.
const JOB_BYTES: usize = 24 << 10;

/// What a lane's chains need of a segment that has been gathered.
pub(super) struct Added<'a> {
    pub place: u32,
    pub segment: &'a Segment<'a>,
    pub scale: Scale,
    pub stats: Stats,
    pub ladder: Option<Arc<Ladder>>,
}

/// What a lane has gathered, with its place and its next segment.
type Due<'s, 'a> = (&'s mut Option<Box<Gathered>>, &'s (u32, &'a Segment<'a>));

/// Tallies of one kind in one epoch.
struct EpochTallies {
    /// The trades of the segment in hand, and their tally.
    trades: Groups,
    own: QtyTally,
    /// All symbols' segments so far, of which the market's is made so that no trade is read twice: the small ones'
    /// trades, and the others' tally.
    small: Vec<Fill>,
    market: QtyTally,
}

impl EpochTallies {
    fn new() -> Self {
        Self { trades: Groups::new(), own: QtyTally::new(), small: Vec::new(), market: QtyTally::new() }
    }
}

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
    /// Its page as it stood when it was last sealed.
    pub sealed: Option<Sealed>,
}

impl Gathered {
    /// A lane that `is_busy` gets room for a whole page at once. On a wide market most trade once or twice.
    fn new(is_market: bool, is_busy: bool, format: Format) -> Box<Self> {
        let (has_ladders, rows) =
            (format == Format::Two, if is_busy { PAGE_EPOCHS as usize } else { QUIET_ROWS });
        let (summary, columns) = (Summary::EMPTY, Columns::with_room(rows));
        Box::new(Self {
            summary,
            columns,
            places: Vec::with_capacity(4 * rows),
            by_qty: has_ladders.then(QtyTally::new),
            by_price: (has_ladders && !is_market).then(PriceTally::new),
            untallied: Vec::with_capacity(if is_busy { 32 } else { 0 }),
            ladders: Vec::new(),
            settled: None,
            sealed: None,
        })
    }

    /// Adds the lane's segment of the epoch at `offset` in the page, and returns its ladder if it has one.
    /// `stats` are the summary's total. The market's segment comes after all others.
    fn add(
        &mut self,
        offset: u8,
        segment: &Segment<'_>,
        summary: &Summary,
        stats: &Stats,
        EpochTallies { trades, own, small, market }: &mut EpochTallies,
    ) -> Result<Option<Ladder>, Malformed> {
        self.summary.merge(summary);
        self.columns.push(offset, summary.scale, stats);
        self.places.put_varint(segment.place.offset.into());
        self.places.put_varint(segment.place.len.into());
        let Self { by_qty: Some(by_qty), by_price, .. } = self else { return Ok(None) };
        if stats.sums.count <= SEGMENT_TRADES {
            let start = small.len();
            read_entries(segment.bytes, |trade| small.push(trade.into()))?;
            self.untallied.extend_from_slice(&small[start..]);
            if self.untallied.len() >= BATCH_TRADES || offset >= LAST_BATCH_OFFSET {
                self.tally();
            }
            return Ok(None);
        }
        let own = match by_price {
            Some(by_price) => {
                own.clear();
                let trades = trades.of(segment.bytes)?;
                own.add(trades);
                by_price.add(trades);
                market.add_all(own);
                own
            }
            None => market,
        };
        by_qty.add_all(own);
        Ok(own.rungs(summary).map(|rungs| Of::Segment(offset).build(&rungs, &mut self.ladders)))
    }

    /// Fetches what adding `segment` is likely to touch.
    fn fetch(&self, segment: &Segment<'_>) {
        self.columns.labels().iter().for_each(|label| fetch_end(label));
        fetch_end(&self.places);
        fetch_end(&self.untallied);
        let trades = segment.bytes.len() / TRADE_BYTES;
        if trades > SEGMENT_TRADES as usize || self.untallied.len() + trades >= BATCH_TRADES {
            self.fetch_tallies();
        }
    }

    /// Fetches its rows so far.
    pub fn fetch_columns(&self) {
        self.columns.labels().iter().chain([&self.places]).for_each(|bytes| fetch(&bytes[..]));
    }

    /// Fetches what else ending its page reads.
    pub fn fetch_page(&self) {
        self.fetch_tallies();
        self.settled.iter().for_each(Past::fetch);
    }

    fn fetch_tallies(&self) {
        fetch(&self.untallied[..]);
        self.by_qty.iter().for_each(QtyTally::fetch);
        self.by_price.iter().for_each(PriceTally::fetch);
    }

    /// Tallies the trades that wait, if the page has enough for ladders, and says whether it has.
    fn tally(&mut self) -> bool {
        let has_ladders = self.summary.sides.iter().map(|side| side.sums.count).sum::<u64>() >= PAGE_TRADES
            || !self.ladders.is_empty();
        if has_ladders {
            self.by_qty.iter_mut().for_each(|tally| tally.add(&self.untallied));
            self.by_price.iter_mut().for_each(|tally| tally.add(&self.untallied));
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

/// Those of a block's lanes that have traded.
#[derive(Debug, Default)]
pub(super) struct GatheredBlock {
    /// A bit for each one's index in the block.
    pub indices: u128,
    /// The same for those that have not been sealed since their last segment.
    pub unsealed: u128,
    /// The same for those that have yet to be [settled](Past::settled) ahead.
    pub unsettled: u128,
    /// One is missing only while its first segment is gathered.
    pub lanes: Vec<Option<Box<Gathered>>>,
}

impl GatheredBlock {
    /// Those that have a bit in `indices`, each with its index.
    pub fn some(&mut self, indices: u128) -> impl Iterator<Item = (usize, &mut Gathered)> {
        let all = self.indices;
        let lanes = pick(&mut self.lanes, offsets(indices).map(move |index| rank(all, index)));
        offsets(indices).zip(lanes.flatten().map(Box::as_mut))
    }

    /// Each with its index.
    pub fn each(&mut self) -> impl Iterator<Item = (usize, &mut Gathered)> {
        offsets(self.indices).zip(self.lanes.iter_mut().flatten().map(Box::as_mut))
    }

    /// Those at some rising indices, which are about to get a segment.
    fn pick(
        &mut self,
        indices: impl Iterator<Item = usize> + Clone,
    ) -> impl Iterator<Item = &mut Option<Box<Gathered>>> {
        for index in indices.clone() {
            self.unsealed |= 1 << index;
            if self.indices >> index & 1 == 0 {
                (self.indices, self.unsettled) = (self.indices | 1 << index, self.unsettled | 1 << index);
                self.lanes.insert(rank(self.indices, index), None);
            }
        }
        let all = self.indices;
        pick(&mut self.lanes, indices.map(move |index| rank(all, index)))
    }
}

/// What only the newest state needs.
#[derive(Debug, Default)]
pub(super) struct Scratch {
    pub blocks: Vec<GatheredBlock>,
    /// The lanes of symbols that have traded lately, which spares a search of all names.
    /// A usual name lies in the map itself, which spares each search a cache miss.
    pub lanes: FxHashMap<SmallVec<[u8; 24]>, u32>,
    /// How many the newest epoch had.
    pub segments: usize,
    /// The blocks at which settling and sealing [ahead](super::ahead) go on.
    pub next_ahead: (usize, usize),
    /// What was gathered of the page before, until there is time to free it.
    pub spent: Vec<GatheredBlock>,
    /// Whether it lacks the open page's epochs before a [fork](crate::View::fork). Only the page's end needs those.
    pub is_partial: bool,
}

/// A state hands its scratch on to its successor: a copy for each epoch was a third of the rebuilding.
#[derive(Clone, Debug, Default)]
pub(super) struct Handover(pub Arc<Mutex<Option<Scratch>>>);

impl From<Scratch> for Handover {
    fn from(scratch: Scratch) -> Self {
        Self(Arc::new(Mutex::new(Some(scratch))))
    }
}

impl Handover {
    /// How many lanes traded in the newest epoch, and about how many have lately.
    pub fn activity(&self) -> (usize, usize) {
        self.0.lock().as_ref().map_or((0, 0), |scratch| (scratch.segments, scratch.lanes.len()))
    }
}

impl State {
    /// It is worked out again if an earlier successor, even a failed one, has taken it.
    pub(super) fn take_scratch(&self) -> Scratch {
        let ends_page = (self.end + 1).is_multiple_of(PAGE_EPOCHS);
        let handed = self.scratch.0.lock().take().filter(|scratch| !(scratch.is_partial && ends_page));
        handed.unwrap_or_else(|| self.gather_again().expect(GENUINE))
    }

    fn gather_again(&self) -> Result<Scratch, Malformed> {
        let mut scratch = Scratch::default();
        for (epoch, body) in (self.page_start()..).zip(&self.bodies) {
            let (segments, _) = body.rebuild(Threads::NONE)?;
            let place = |segment: &Segment<'_>| self.directory.places.of(self.names.cover(segment.name));
            let mut by_place = Vec::from_iter(segments.iter().map(|segment| (place(segment), segment)));
            by_place.sort_unstable_by_key(|(place, _)| *place);
            self.gather(epoch, &by_place, &mut scratch, Threads::NONE)?;
        }
        Ok(scratch)
    }

    /// Adds the segments of `epoch`, which come with their rising places, to what their lanes have gathered.
    pub(super) fn gather<'a>(
        &self,
        epoch: u64,
        by_place: &[(u32, &'a Segment<'a>)],
        scratch: &mut Scratch,
        threads: Threads,
    ) -> Result<Vec<Added<'a>>, Malformed> {
        let block_of = |(place, _): &(u32, _)| *place as usize / BLOCK_LANES;
        let runs = || by_place.chunk_by(|a, b| block_of(a) == block_of(b));
        scratch.blocks.resize_with(self.blocks.len(), GatheredBlock::default);
        let mut lanes = Vec::with_capacity(by_place.len());
        for (block, run) in pick(&mut scratch.blocks, runs().map(|run| block_of(&run[0]))).zip(runs()) {
            lanes.extend(block.pick(run.iter().map(|(place, _)| *place as usize % BLOCK_LANES)).zip(run));
        }
        if by_place.iter().all(|(_, segment)| segment.market.is_empty()) {
            return self.gather_market(epoch, lanes, threads);
        }
        let (mut markets, mut all) = (BTreeMap::<_, Vec<_>>::new(), Vec::with_capacity(by_place.len()));
        lanes.into_iter().for_each(|lane| markets.entry(lane.1.1.market).or_default().push(lane));
        for added in
            threads.map(markets.into_values().collect(), |lanes| self.gather_market(epoch, lanes, threads))
        {
            all.extend(added?);
        }
        all.sort_by_key(|added| added.place);
        Ok(all)
    }

    /// The same for the lanes of one kind.
    fn gather_market<'a>(
        &self,
        epoch: u64,
        mut lanes: Vec<Due<'_, 'a>>,
        threads: Threads,
    ) -> Result<Vec<Added<'a>>, Malformed> {
        let Some(at) = lanes.iter().position(|(_, (_, segment))| segment.is_market()) else {
            return Ok(Vec::new());
        };
        let (market, mut bytes) = (lanes.remove(at), 0);
        let jobs = lanes.split_inclusive_mut(|(_, (_, segment))| {
            bytes = bytes % JOB_BYTES + segment.bytes.len();
            bytes >= JOB_BYTES && threads.are_several()
        });
        let done = threads.map(jobs.collect(), |job| {
            let (mut tallies, mut added) = (EpochTallies::new(), Vec::with_capacity(job.len() + 1));
            let mut rest = job;
            while let Some((gathered, segment)) = rest.split_off_first_mut() {
                // Each lane's memory was last touched an epoch or more ago, so that of the next two is on its way meanwhile.
                rest.get(1).and_then(|(later, _)| later.as_deref()).into_iter().for_each(fetch);
                if let Some((Some(next), (_, segment))) = rest.first() {
                    next.fetch(segment);
                }
                added.push(self.gather_lane(epoch, **segment, gathered, &mut tallies)?);
            }
            tallies.market.add(&tallies.small);
            Ok((added, tallies.market))
        });
        let (mut tallies, mut all) = (EpochTallies::new(), Vec::with_capacity(lanes.len() + 1));
        for job in done {
            let (added, market) = job?;
            all.extend(added);
            tallies.market.add_all(&market);
        }
        all.insert(at, self.gather_lane(epoch, *market.1, market.0, &mut tallies)?);
        Ok(all)
    }

    fn gather_lane<'a>(
        &self,
        epoch: u64,
        (place, segment): (u32, &'a Segment<'a>),
        gathered: &mut Option<Box<Gathered>>,
        tallies: &mut EpochTallies,
    ) -> Result<Added<'a>, Malformed> {
        let (offset, summary) = (epoch % PAGE_EPOCHS, summarise(segment.root)?);
        let stats =
            Some(summary.total()).filter(|stats| !stats.is_empty()).ok_or(Malformed("a segment is empty"))?;
        let gathered = gathered.get_or_insert_with(|| {
            Gathered::new(segment.is_market(), offset == 0 || place < BUSY_PLACES, self.format)
        });
        let ladder = gathered.add(offset as u8, segment, &summary, &stats, tallies)?.map(Arc::new);
        Ok(Added { place, segment, scale: summary.scale, stats, ladder })
    }
}
