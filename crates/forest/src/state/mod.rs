//! The trees as of one epoch, and the step from one epoch to the next.

mod ahead;
mod block;
mod fork;
mod gathered;
mod order;
mod past;
mod sealed;

use std::sync::Arc;

use tickproof_core::codec::Malformed;
use tickproof_core::merkle::pair;
use tickproof_core::proof::lane::Prices;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Epoch, Format, MAX_SYMBOLS, Rejection, Stint, Tag, Word};

use self::block::{Block, Lane, RUN_BLOCKS, Step, runs};
use self::gathered::{Added, Handover, Scratch};
pub(crate) use self::past::{Carried, Past};
use crate::Tree;
use crate::body::{Segment, Trailer};
use crate::directory::{BLOCK_LANES, Directory, Leaf, Leaves, Places};
use crate::integers::sorted_by_number;
use crate::links::Strips;
use crate::logs::Logs;
use crate::market::{Market, Traded};
use crate::names::Names;
use crate::patched::pick;
use crate::quotes::{Basis, Trail};
use crate::store::{PageFile, PageHeader, Part};
use crate::threads::Threads;
use crate::{Body, ForestError, GENUINE};

/// About how many bytes of a body one thread rebuilds in a microsecond, and how many of a page's bodies it seals.
const BYTES_A_MICRO: (usize, usize) = (40, 500);
/// About how many microseconds a lane with few trades takes: to add a segment, and to be sealed and given its next place.
const MICROS_A_LANE: (usize, usize) = (3, 5);
/// The names that one thread looks up at a time.
const JOB_NAMES: usize = 1024;

/// Immutable once shared.
#[derive(Clone, Debug)]
pub(crate) struct State {
    /// The next epoch.
    pub end: u64,
    /// Trades since the genesis.
    pub trade_count: u64,
    pub format: Format,
    /// Every stint so far, oldest first.
    pub stints: Arc<Vec<Stint>>,
    /// See [`View::sources`](crate::View::sources).
    pub word: Option<Word>,
    pub source_settings: Arc<[u8]>,
    pub names: Arc<Names>,
    pub directory: Arc<Directory>,
    blocks: Arc<Vec<Arc<Block>>>,
    scratch: Handover,
    /// One for each epoch of the open page.
    pub strips: Vec<Strips>,
    /// The open page's bodies.
    bodies: Vec<Body>,
    /// What its file is to hold of the notices at its end.
    notices: Vec<u8>,
    pub market: Market,
    /// It starts empty at a checkpoint, and format 1 adds nothing to it.
    pub trail: Trail,
    /// The digest of the newest page file.
    pub page: Digest,
    /// Over each block's lane numbers and unfinished rungs, as of the newest page's end.
    carried_lanes: Arc<Tree>,
    /// What a head's details hold of that page's end.
    pub carried: Digest,
}

/// A segment behind its lane's place.
type Placed<'a> = (u32, &'a Segment<'a>);

/// What finishing a page makes.
pub(crate) struct Finished {
    pub file: Arc<PageFile>,
    pub strips: Vec<Strips>,
    /// Those that lanes had during the page.
    pub places: Places,
}

/// For each block, a bit for each of its leaves that must be hashed again.
#[derive(Default)]
struct Changed(Vec<u128>);

impl Changed {
    fn of(&mut self, block: usize) -> &mut u128 {
        self.0.resize(self.0.len().max(block + 1), 0);
        &mut self.0[block]
    }

    fn mark(&mut self, place: u32) {
        *self.of(place as usize / BLOCK_LANES) |= 1 << (place as usize % BLOCK_LANES);
    }

    /// Those that have any.
    fn blocks(&self) -> Vec<usize> {
        (0..self.0.len()).filter(|block| self.0[*block] != 0).collect()
    }

    fn all(lanes: usize) -> Self {
        let mut changed = Self::default();
        (0..lanes as u32).for_each(|place| changed.mark(place));
        changed
    }
}

impl State {
    /// The state before epoch 0, which can go on in either format.
    pub fn genesis() -> Self {
        let lanes = vec![(Leaf::new(0, 0), Past::default())];
        Self::with_lanes(
            0,
            Format::One,
            Names::default(),
            (lanes, Logs::default()),
            Market::default(),
            Digest::default(),
        )
    }

    /// A state at a page's end. The lanes are in the order of places, and each of `names` has one. Their leaves need
    /// only numbers, totals and chains. The caller sets its count of trades.
    pub fn with_lanes(
        end: u64,
        format: Format,
        names: Names,
        (lanes, logs): (Vec<(Leaf, Past)>, Logs),
        market: Market,
        page: Digest,
    ) -> Self {
        let mut state = Self {
            end,
            trade_count: 0,
            format,
            stints: Arc::default(),
            word: None,
            source_settings: Arc::default(),
            names: Arc::new(names),
            directory: Arc::default(),
            blocks: Arc::default(),
            scratch: Handover::default(),
            strips: Vec::new(),
            bodies: Vec::new(),
            notices: Vec::new(),
            market,
            trail: Trail::default(),
            page,
            carried_lanes: Arc::default(),
            carried: page,
        };
        let (mut places, mut nexts) = (vec![0; lanes.len()], vec![0; lanes.len()]);
        state
            .names
            .sorted()
            .zip(state.names.sorted().skip(1))
            .for_each(|(lane, next)| nexts[lane as usize] = next);
        for (place, (leaf, past)) in (0..).zip(lanes) {
            let (next, tick, tree) =
                (nexts[leaf.lane as usize], leaf.totals.close.0.unsigned_abs(), past.peaks.spine());
            places[leaf.lane as usize] = place;
            state.push_lane(Leaf { next, tick, tree, ..leaf }, past);
        }
        let directory = Arc::make_mut(&mut state.directory);
        (directory.places.0, directory.logs) = (Arc::new(places), logs);
        let all = Changed::all(state.lanes());
        state.rehash(&all, Threads::new(state.lanes()));
        state.commit_carried();
        state
    }

    /// How many lanes there are.
    #[inline]
    pub fn lanes(&self) -> usize {
        self.names.len()
    }

    /// The lane at a place.
    #[inline]
    pub fn lane(&self, place: u32) -> &Lane {
        &self.blocks[place as usize / BLOCK_LANES].lanes[place as usize % BLOCK_LANES]
    }

    /// The past of the lane at a place.
    #[inline]
    pub fn past(&self, place: u32) -> &Past {
        &self.blocks[place as usize / BLOCK_LANES].pasts[place as usize % BLOCK_LANES]
    }

    /// What its head's details name as the root of tables.
    pub fn tables_root(&self) -> Digest {
        self.directory.logs.flagged(self.market.root())
    }

    /// What its head names as the directory, given the root of tables.
    pub fn root(&self, tables: &Digest) -> Digest {
        let root = self.directory.root();
        if self.format == Format::One { root } else { self.stint().stamped(&pair(&root, tables)) }
    }

    /// That of its newest epoch.
    pub fn stint(&self) -> Stint {
        self.stints.last().copied().unwrap_or_default()
    }

    pub fn begin_stint(&mut self, first: Epoch, resumed: Epoch) -> Result<(), Malformed> {
        self.stint().next(first, resumed).map(|next| Arc::make_mut(&mut self.stints).push(next))
    }

    /// Takes what the body of its newest epoch holds of the sources.
    pub fn note_sources(&mut self, (word, settings): (Word, &[u8])) {
        self.word = Some(word);
        if !settings.is_empty() {
            self.source_settings = settings.into();
        }
    }

    /// The first epoch of the open page.
    pub fn page_start(&self) -> u64 {
        self.end - self.end % PAGE_EPOCHS
    }

    /// The state after one more epoch, its body's digest, and the page that it finishes, if any. `threads` is told how
    /// much work that is. `quote` is called beside the last of that, and what it gives comes last.
    pub fn next<T: Send>(
        &self,
        body: &Body,
        format: Format,
        threads: fn(usize) -> Threads,
        quote: impl FnOnce(Basis) -> T + Send,
    ) -> Result<(Self, Digest, Option<Finished>, T), ForestError> {
        let (mut next, ends_page) = (self.clone(), (self.end + 1).is_multiple_of(PAGE_EPOCHS));
        let sealed = self.bodies.iter().map(|body| body.bytes().len());
        let (segments, lanes) = self.scratch.activity();
        let appending = (body.bytes().len() / BYTES_A_MICRO.0).max(segments * MICROS_A_LANE.0);
        let sealing = (sealed.sum::<usize>() / BYTES_A_MICRO.1).max(lanes * MICROS_A_LANE.1);
        let threads = threads(appending + if ends_page { sealing } else { 0 });
        let (appended, body_digest) =
            threads.join(|| next.append(self, body, format, threads), || body.digest());
        let (mut scratch, mut changed, traded) = appended?;
        next.bodies.push(body.clone());

        let (mut market, names, places, end) =
            (std::mem::take(&mut next.market), next.names.clone(), next.directory.places.clone(), next.end);
        let (word, basis) = (next.word, Basis::of(&next, threads));
        let finish_lanes = || {
            if !ends_page {
                next.rehash(&changed, threads);
                return None;
            }
            let (mut parts, counts) = next.seal(&mut scratch, &mut changed, threads);
            let active = counts.len();
            let start_page = || {
                if format == Format::Two {
                    next.reorder(counts, &mut changed, threads);
                }
                next.rehash(&changed, threads);
            };
            threads.join(start_page, || Part::hash_all(&mut parts, threads));
            Some((parts, active))
        };
        let finish_market = || {
            market.append(end, format, &names, (traded, word), threads);
            let entries = ends_page.then(|| market.take_entries(end / PAGE_EPOCHS - 1, format))?;
            Some(Part::entries(entries.iter().map(|entry| &entry[..])))
        };
        // The two that cannot be shared out are begun first.
        let (quotes, (part, sealed)) =
            threads.join(|| quote(basis), || threads.join(finish_market, finish_lanes));
        next.market = market;
        let finished = part.zip(sealed).map(|(part, (mut parts, active))| {
            parts.insert(0, part);
            next.finish_page(parts, places, active)
        });
        next.scratch = scratch.into();
        Ok((next, body_digest, finished, quotes))
    }

    /// Adds the segments of the epoch after `before`, of which this is a copy, to their lanes. Their leaves are yet to
    /// be hashed.
    fn append(
        &mut self,
        before: &Self,
        body: &Body,
        format: Format,
        threads: Threads,
    ) -> Result<(Scratch, Changed, Vec<Traded>), ForestError> {
        let ((segments, Trailer { resumed, records, sources }), mut scratch, mut changed) =
            (body.rebuild(threads)?, before.take_scratch(), Changed::default());
        if format != self.format {
            self.upgrade(format)?;
        }
        if let Some(resumed) = resumed {
            self.begin_stint(Epoch(self.end), resumed)?;
        }
        let began = self.word.map_or(self.end, |before| before.began.0);
        match sources {
            None if self.word.is_none() => {}
            Some(sources @ (word, _))
                if (word.epoch.0, word.began.0, format) == (self.end, began, Format::Two) =>
            {
                self.note_sources(sources);
            }
            _ => return Err(Malformed("a word of the sources is missing or out of place").into()),
        }
        self.end += 1;
        let mut renamed = Vec::new();
        let (by_place, lanes) =
            self.by_place(&segments, &mut scratch, (&mut changed, &mut renamed), threads)?;
        let mut added = self.gather(self.end - 1, &by_place, &mut scratch, threads)?;
        let mut traded = Vec::with_capacity(added.len());
        for (&Added { segment, scale, ref stats, .. }, lane) in added.iter().zip(lanes) {
            if segment.is_market() {
                self.trade_count = self.trade_count.wrapping_add(stats.sums.count);
            } else {
                traded.push(Traded { lane, sums: stats.sums, scale, prices: Prices::of(stats) });
            }
        }
        let block_of = |added: &Added<'_>| added.place as usize / BLOCK_LANES;
        let by_block = Vec::from_iter(added.chunk_by_mut(|a, b| block_of(a) == block_of(b)));
        let blocks = Vec::from_iter(by_block.iter().map(|segments| block_of(&segments[0])));
        let mut steps = Vec::from_iter(self.steps(&blocks, &mut scratch, threads).into_iter().zip(by_block));
        let appended = threads.map(runs(&mut steps, |(_, segments)| segments.len()), Step::append);
        let (strips, trading): (Vec<_>, Vec<_>) = appended.into_iter().unzip();
        self.strips.push(Strips::new(strips));
        if format == Format::Two {
            self.trail.push(trading.iter().flatten(), renamed);
        }
        scratch.pass(self.end - 1);
        scratch.segments = segments.len();
        if !records.is_empty() {
            self.amend(records, &mut changed)?;
        }
        Ok((scratch, changed, traded))
    }

    /// Adds the amendments of the newest epoch to their lanes' logs.
    fn amend(&mut self, records: &[u8], changed: &mut Changed) -> Result<(), Malformed> {
        if self.format == Format::One || !self.end.is_multiple_of(PAGE_EPOCHS) {
            return Err(Malformed("amendments take effect only at a page's end, in format 2"));
        }
        let Directory { logs, places, .. } = Arc::make_mut(&mut self.directory);
        self.notices = logs.extend(self.end, records, &self.names)?;
        logs.lanes_after(self.end - 1).for_each(|lane| changed.mark(places.of(lane)));
        Ok(())
    }

    /// Ends the open page of each lane. Returns each block's records, which are yet to be hashed, and each lane that traded
    /// in the page with how often.
    fn seal(
        &mut self,
        scratch: &mut Scratch,
        changed: &mut Changed,
        threads: Threads,
    ) -> (Vec<Part>, Vec<(u32, u64)>) {
        for (index, block) in scratch.blocks.iter().enumerate() {
            *changed.of(index) |= block.indices;
        }
        // A page file of format 1 has a record for every lane.
        let is_due = |index: &usize| self.format == Format::One || scratch.blocks[*index].indices != 0;
        let due = Vec::from_iter((0..scratch.blocks.len()).filter(is_due));
        let mut steps = self.steps(&due, scratch, threads);
        let (parts, counts): (Vec<_>, Vec<_>) =
            threads.map(runs(&mut steps, Step::traded), Step::seal).into_iter().unzip();
        let (parts, counts) = (parts.into_iter().flatten().collect(), counts.concat());
        scratch.spent = std::mem::take(&mut scratch.blocks);
        if scratch.lanes.len() > 4 * counts.len() + BLOCK_LANES {
            scratch.lanes = Default::default();
        }
        (parts, counts)
    }

    /// Starts `format` with the next epoch. Each lane's last price comes from its newest span, and its chain is empty.
    fn upgrade(&mut self, format: Format) -> Result<(), Rejection> {
        if format < self.format || !self.end.is_multiple_of(PAGE_EPOCHS) {
            return Err(Rejection::Shape("the format changes only at a page's start, and never back"));
        }
        for place in 0..self.lanes() as u32 {
            let newest = self
                .past(place)
                .peaks
                .newest()
                .map(|peak| Summary::from_bytes(peak.span().summary).expect(GENUINE));
            let (close, leaf) = (
                newest.unwrap_or(Summary::EMPTY).total().close.price,
                Arc::make_mut(&mut self.directory).at_mut(place),
            );
            (leaf.totals.close, leaf.tick) = (close, close.0.unsigned_abs());
        }
        self.format = format;
        self.market.upgrade(self.end);
        self.rehash(&Changed::all(self.lanes()), Threads::new(self.lanes()));
        Ok(())
    }

    /// Puts the segments in the order of their lanes' places, and adds lanes for new symbols. Also returns each one's lane.
    fn by_place<'a>(
        &mut self,
        segments: &'a [Segment<'a>],
        scratch: &mut Scratch,
        (changed, renamed): (&mut Changed, &mut Vec<(u32, u32)>),
        threads: Threads,
    ) -> Result<(Vec<Placed<'a>>, Vec<u32>), ForestError> {
        // A symbol's lane, and whether it has traded lately.
        let find = |Segment { name, .. }: &Segment<'_>| match scratch.lanes.get(name.as_bytes()) {
            Some(lane) => Some((*lane, true)),
            None => {
                Some((self.names.cover(name), false)).filter(|(lane, _)| **self.names.get(*lane) == **name)
            }
        };
        let found =
            threads.map(segments.chunks(JOB_NAMES).collect(), |job| Vec::from_iter(job.iter().map(find)));
        let (mut by_place, mut new) = (Vec::with_capacity(segments.len()), Vec::new());
        for (segment, found) in segments.iter().zip(found.into_iter().flatten()) {
            let Some((lane, is_recent)) = found else {
                new.push(segment);
                continue;
            };
            if !is_recent {
                scratch.lanes.insert(segment.name.as_bytes().into(), lane);
            }
            by_place.push((self.directory.places.of(lane), lane, segment));
        }
        if self.lanes() + new.len() > MAX_SYMBOLS + 1 {
            return Err(ForestError::OverLimit("too many symbols"));
        }
        // Busy symbols are asked for together, and neighbours share their paths through the directory.
        new.sort_by_key(|segment| (std::cmp::Reverse(segment.place.len), segment.place.offset));
        for segment in new {
            let names = Arc::make_mut(&mut self.names);
            names.has_kinds |= !segment.market.is_empty();
            let (lane, before) = names.add(segment.name);
            if **self.names.get(before) == *segment.name {
                return Err(Malformed("a symbol has two segments in one epoch").into());
            }
            renamed.push((before, lane));
            let before = self.directory.places.of(before);
            let next = std::mem::replace(&mut Arc::make_mut(&mut self.directory).at_mut(before).next, lane);
            self.push_lane(Leaf::new(lane, next), Past::default());
            renamed.push((lane, next));
            changed.mark(before);
            by_place.push((lane, lane, segment));
        }
        let by_place = sorted_by_number(&by_place, |(place, ..)| *place);
        if by_place.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            return Err(Malformed("a symbol has two segments in one epoch").into());
        }
        by_place.iter().for_each(|(place, ..)| changed.mark(*place));
        Ok(by_place.into_iter().map(|&(place, lane, segment)| ((place, segment), lane)).unzip())
    }

    /// Gives a lane the next place. Its leaf is yet to be hashed.
    fn push_lane(&mut self, leaf: Leaf, past: Past) {
        let (directory, blocks) = (Arc::make_mut(&mut self.directory), Arc::make_mut(&mut self.blocks));
        let (last, index) = (directory.len() / BLOCK_LANES, directory.len() % BLOCK_LANES);
        directory.blocks.resize_with(last + 1, Arc::default);
        blocks.resize_with(last + 1, Arc::default);
        let (leaves, block) = (Arc::make_mut(&mut directory.blocks[last]), Arc::make_mut(&mut blocks[last]));
        (*leaves.leaves.get_mut(index), leaves.len) = (leaf, index + 1);
        *block.pasts.get_mut(index) = Past { lane: leaf.lane, ..past };
    }

    /// The step of each of the blocks with these rising `indices`.
    fn steps<'a>(
        &'a mut self,
        indices: &[usize],
        scratch: &'a mut Scratch,
        threads: Threads,
    ) -> Vec<Step<'a>> {
        if indices.is_empty() {
            return Vec::new();
        }
        let (indices, epoch, format) = (|| indices.iter().copied(), self.end - 1, self.format);
        let blocks = pick(Arc::make_mut(&mut self.blocks).as_mut_slice(), indices());
        let leaves = pick(&mut Arc::make_mut(&mut self.directory).blocks, indices());
        let lists = indices().zip(blocks).zip(leaves).zip(pick(&mut scratch.blocks, indices()));
        let step = |(((index, block), leaves), gathered)| {
            // The first block has most of the trades.
            let threads = if index == 0 { threads } else { Threads::NONE };
            Step { epoch, format, threads, block, leaves, gathered }
        };
        lists.map(step).collect()
    }

    /// Hashes the changed leaves, and at a page's end what their blocks carry.
    fn rehash(&mut self, changed: &Changed, threads: Threads) {
        let (indices, lanes) = (changed.blocks(), self.lanes());
        if indices.is_empty() {
            return;
        }
        let (directory, each) = (Arc::make_mut(&mut self.directory), || indices.iter().copied());
        let mut blocks =
            Vec::from_iter(pick(&mut directory.blocks, each()).zip(each().map(|index| changed.0[index])));
        let jobs = runs(&mut blocks, |(_, changed)| changed.count_ones() as usize);
        threads.map(jobs, |run| Leaves::rehash(run, &self.names, &directory.logs, self.format));
        directory.rehash_top(each());
        if self.end.is_multiple_of(PAGE_EPOCHS) {
            let block = |index: usize| (&*self.blocks[index], BLOCK_LANES.min(lanes - index * BLOCK_LANES));
            let blocks = Vec::from_iter(each().map(block));
            let carried = threads.map(blocks.chunks(RUN_BLOCKS).collect(), Block::carried);
            Arc::make_mut(&mut self.carried_lanes).update(each().zip(carried.into_iter().flatten()));
        }
    }

    fn commit_carried(&mut self) {
        let digests =
            [self.page, self.carried_lanes.root(), self.market.carried_digest()].map(|digest| digest.0);
        self.carried = if self.format == Format::One {
            self.page
        } else {
            Digest::of(Tag::Carry, digests.as_flattened())
        };
    }

    /// Makes the file of the page that has just ended, from the market's part and each block's. `active` lanes traded in it.
    fn finish_page(&mut self, mut parts: Vec<Part>, places: Places, active: usize) -> Finished {
        let page = self.end / PAGE_EPOCHS - 1;
        let tables = self.market.finish_page(page, self.format, active);
        let bodies = self.bodies.drain(..).map(|body| body.digest()).collect();
        if let notices @ [_, ..] = &std::mem::take(&mut self.notices)[..] {
            parts.push(Part::entries([notices].into_iter()));
        }
        let file;
        (file, self.page) = PageFile::build(PageHeader { page, previous: self.page, bodies, tables }, parts);
        self.commit_carried();
        Finished { file: Arc::new(file), strips: std::mem::take(&mut self.strips), places }
    }
}
