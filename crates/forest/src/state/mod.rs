//! The trees as of one epoch, and the step from one epoch to the next.

mod block;
mod gathered;
mod order;
mod past;

use std::collections::BTreeMap;
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed};
use tickproof_core::merkle::{Tree, pair};
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Format, Hasher, MAX_SYMBOLS, Rejection, Tag};

use self::block::{Block, Lane, Made, Step};
use self::gathered::{Handover, Scratch};
pub(crate) use self::past::Past;
use crate::body::Segment;
use crate::directory::{BLOCK_LANES, Directory, Leaf, Places};
use crate::links::Strips;
use crate::market::{Market, Traded};
use crate::names::Names;
use crate::store::{PageFile, PageHeader, Part};
use crate::threads::Threads;
use crate::{Body, ForestError, GENUINE};

/// The body of an epoch that is worth sharing among threads: about 3 ms of work.
const LARGE_BODY_BYTES: usize = 128 << 10;

/// Immutable once shared.
#[derive(Clone, Debug)]
pub(crate) struct State {
    /// The next epoch.
    pub end: u64,
    pub format: Format,
    pub names: Arc<Names>,
    pub directory: Arc<Directory>,
    blocks: Arc<Vec<Arc<Block>>>,
    scratch: Handover,
    /// One for each epoch of the open page.
    pub strips: Vec<Strips>,
    /// The open page's bodies, with their digests.
    bodies: Vec<(Digest, Body)>,
    pub market: Market,
    /// The digest of the newest page file.
    pub page: Digest,
    /// Over each block's lane numbers and unfinished rungs, as of the newest page's end.
    carried_lanes: Arc<Tree>,
    /// What a head's details hold of that page's end.
    pub carried: Digest,
}

/// What finishing a page makes.
pub(crate) struct Finished {
    pub file: Arc<PageFile>,
    pub strips: Vec<Strips>,
    /// Those that lanes had during the page.
    pub places: Places,
}

/// For each block, a bit for each of its leaves that must be hashed again.
#[derive(Default)]
struct Changed(BTreeMap<usize, u128>);

impl Changed {
    fn mark(&mut self, place: u32) {
        *self.0.entry(place as usize / BLOCK_LANES).or_default() |= 1 << (place as usize % BLOCK_LANES);
    }

    fn all(lanes: usize) -> Self {
        let mut changed = Self::default();
        (0..lanes as u32).for_each(|place| changed.mark(place));
        changed
    }
}

/// The items at some rising indices.
fn pick<T>(items: &mut [T], indices: impl Iterator<Item = usize>) -> impl Iterator<Item = &mut T> {
    let (mut items, mut next) = (items.iter_mut(), 0);
    indices.filter_map(move |index| items.nth(index - std::mem::replace(&mut next, index + 1)))
}

impl State {
    /// The state before epoch 0, which can go on in either format.
    pub fn genesis() -> Self {
        let lanes = vec![(Leaf::new(0, 0), Past::default())];
        Self::with_lanes(0, Format::One, Names::default(), lanes, Market::default(), Digest::default())
    }

    /// A state at a page's end. The lanes are in the order of places, and each of `names` has one. Their leaves need
    /// only numbers, totals and chains.
    pub fn with_lanes(
        end: u64,
        format: Format,
        names: Names,
        lanes: Vec<(Leaf, Past)>,
        market: Market,
        page: Digest,
    ) -> Self {
        let mut state = Self {
            end,
            format,
            names: Arc::new(names),
            directory: Arc::default(),
            blocks: Arc::default(),
            scratch: Handover::default(),
            strips: Vec::new(),
            bodies: Vec::new(),
            market,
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
        Arc::make_mut(&mut state.directory).places.0 = Arc::new(places);
        let all = Changed::all(state.lanes());
        state.rehash(&all, Threads::new(state.blocks.len() > 1));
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

    /// Trades since the genesis.
    pub fn trade_count(&self) -> u64 {
        self.directory.at(self.directory.places.of(0)).totals.sums.count
    }

    /// What its head names as the directory, given the root of tables.
    pub fn root(&self, tables: &Digest) -> Digest {
        if self.format == Format::One { self.directory.root() } else { pair(&self.directory.root(), tables) }
    }

    /// The first epoch of the open page.
    pub fn page_start(&self) -> u64 {
        self.end - self.end % PAGE_EPOCHS
    }

    /// The state after one more epoch, and the page that this finishes, if any.
    pub fn next(
        &self,
        body: &Body,
        body_digest: Digest,
        format: Format,
    ) -> Result<(Self, Option<Finished>), ForestError> {
        let (mut next, segments) = (self.clone(), body.rebuild()?);
        let mut scratch = self.take_scratch();
        if format != self.format {
            next.upgrade(format)?;
        }
        next.end += 1;
        let mut changed = Changed::default();
        let segments = next.by_place(&segments, &mut scratch, &mut changed)?;
        let ends_page = next.end.is_multiple_of(PAGE_EPOCHS);
        scratch.blocks.resize_with(next.blocks.len(), Vec::new);
        if ends_page {
            // A page file of format 1 has a record for every lane.
            let due = scratch
                .blocks
                .iter()
                .enumerate()
                .filter(|(_, block)| format == Format::One || !block.is_empty());
            due.for_each(|(block, _)| _ = changed.0.entry(block).or_default());
        }
        let threads =
            Threads::new(changed.0.len() > 1 && (ends_page || body.bytes().len() >= LARGE_BODY_BYTES));
        let made = next.step_blocks(&segments, &mut scratch, &mut changed, threads)?;

        let (mut strips, mut traded, mut parts, mut counts) =
            (Vec::new(), Vec::<Traded>::new(), Vec::new(), Vec::new());
        for (block, made) in changed.0.keys().zip(made) {
            strips.push((*block, made.strip));
            traded.extend(made.traded);
            parts.extend(made.records);
            counts.extend(made.counts);
        }
        next.strips.push(strips.into_iter().collect());
        next.bodies.push((body_digest, body.clone()));
        let (mut market, names, places) =
            (std::mem::take(&mut next.market), next.names.clone(), next.directory.places.clone());
        let (end, active) = (next.end, counts.len());
        let finish_lanes = || match ends_page {
            true => {
                if format == Format::Two {
                    next.reorder(counts, &mut changed);
                }
                next.rehash(&changed, threads);
            }
            false if changed.0.is_empty() => {}
            false => Arc::make_mut(&mut next.directory).rehash_top(changed.0.keys().copied()),
        };
        threads.join(|| market.append(end, format, &names, traded), finish_lanes);
        next.market = market;
        let finished = ends_page.then(|| next.finish_page(parts, places, active));
        if ends_page && scratch.lanes.len() > 4 * active + BLOCK_LANES {
            scratch.lanes = Default::default();
        }
        next.scratch = scratch.into();
        Ok((next, finished))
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
        self.rehash(&Changed::all(self.lanes()), Threads::new(self.blocks.len() > 1));
        Ok(())
    }

    /// Puts the segments in the order of their lanes' places, and adds lanes for new symbols.
    fn by_place<'a>(
        &mut self,
        segments: &'a [Segment<'a>],
        scratch: &mut Scratch,
        changed: &mut Changed,
    ) -> Result<Vec<(u32, &'a Segment<'a>)>, ForestError> {
        let (mut by_place, mut new) = (Vec::with_capacity(segments.len()), Vec::new());
        for segment in segments {
            let known = scratch.lanes.get(segment.name).copied().or_else(|| {
                let lane = Some(self.names.cover(segment.name))
                    .filter(|lane| **self.names.get(*lane) == *segment.name)?;
                scratch.lanes.insert(self.names.get(lane).clone(), lane);
                Some(lane)
            });
            match known {
                Some(lane) => by_place.push((self.directory.places.of(lane), segment)),
                None => new.push(segment),
            }
        }
        if self.lanes() + new.len() > MAX_SYMBOLS + 1 {
            return Err(ForestError::OverLimit("too many symbols"));
        }
        // Busy symbols are asked for together, and neighbours share their paths through the directory.
        new.sort_by_key(|segment| std::cmp::Reverse(segment.place.len));
        for segment in new {
            let (lane, before) = Arc::make_mut(&mut self.names).add(segment.name);
            if **self.names.get(before) == *segment.name {
                return Err(Malformed("a symbol has two segments in one epoch").into());
            }
            let before = self.directory.places.of(before);
            let next = std::mem::replace(&mut Arc::make_mut(&mut self.directory).at_mut(before).next, lane);
            self.push_lane(Leaf::new(lane, next), Past::default());
            changed.mark(before);
            by_place.push((lane, segment));
        }
        by_place.sort_unstable_by_key(|(place, _)| *place);
        for block in by_place.chunk_by(|a, b| a.0 as usize / BLOCK_LANES == b.0 as usize / BLOCK_LANES) {
            changed.mark(block[0].0);
        }
        Ok(by_place)
    }

    /// Gives a lane the next place. Its leaf is yet to be hashed.
    fn push_lane(&mut self, leaf: Leaf, past: Past) {
        let (directory, blocks) = (Arc::make_mut(&mut self.directory), Arc::make_mut(&mut self.blocks));
        let last = directory.len() / BLOCK_LANES;
        directory.blocks.resize_with(last + 1, Arc::default);
        blocks.resize_with(last + 1, Arc::default);
        Arc::make_mut(&mut directory.blocks[last]).leaves.push(leaf);
        let block = Arc::make_mut(&mut blocks[last]);
        block.lanes.push(Lane { spine: leaf.tree, ..Lane::default() });
        Arc::make_mut(&mut block.pasts).push(past);
    }

    /// Runs the step of each block in `changed`.
    fn step_blocks(
        &mut self,
        mut segments: &[(u32, &Segment<'_>)],
        scratch: &mut Scratch,
        changed: &mut Changed,
        threads: Threads,
    ) -> Result<Vec<Made>, Malformed> {
        if changed.0.is_empty() {
            return Ok(Vec::new());
        }
        let (indices, epoch, format, names) =
            (Vec::from_iter(changed.0.keys().copied()), self.end - 1, self.format, &*self.names);
        let indices = || indices.iter().copied();
        let blocks = pick(Arc::make_mut(&mut self.blocks).as_mut_slice(), indices());
        let leaves = pick(&mut Arc::make_mut(&mut self.directory).blocks, indices());
        let lists = changed.0.iter_mut().zip(blocks).zip(leaves).zip(pick(&mut scratch.blocks, indices()));
        let mut steps = Vec::new();
        for ((((index, changed), block), leaves), gathered) in lists {
            let own;
            (own, segments) = segments
                .split_at(segments.partition_point(|(place, _)| *place as usize / BLOCK_LANES == *index));
            steps.push(Step { epoch, format, names, block, leaves, gathered, changed, segments: own });
        }
        threads.map(steps, Step::run).into_iter().collect()
    }

    /// Hashes the changed leaves at a page's end, and what their blocks carry.
    fn rehash(&mut self, changed: &Changed, threads: Threads) {
        if changed.0.is_empty() {
            return;
        }
        let (directory, indices) = (Arc::make_mut(&mut self.directory), || changed.0.keys().copied());
        let jobs = pick(&mut directory.blocks, indices()).zip(&changed.0).collect();
        let carried = threads.map(jobs, |(leaves, (index, changed))| {
            let (leaves, mut hasher) = (Arc::make_mut(leaves), Hasher::new(Tag::Carry));
            leaves.rehash(*changed, &self.names, self.format);
            for (leaf, past) in leaves.leaves.iter().zip(self.blocks[*index].pasts.iter()) {
                hasher.put(&leaf.lane.to_le_bytes()).put(&past.rungs_digest().0);
            }
            (*index, hasher.finish())
        });
        directory.rehash_top(indices());
        Arc::make_mut(&mut self.carried_lanes).update(carried);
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

    /// Makes the file of the page that has just ended, from each block's records. `active` lanes traded in it.
    fn finish_page(&mut self, mut parts: Vec<Part>, places: Places, active: usize) -> Finished {
        let page = self.end / PAGE_EPOCHS - 1;
        let (tables, part) = self.market.finish_page(page, self.format, active);
        parts.insert(0, part);
        let bodies = self.bodies.drain(..).map(|(digest, _)| digest).collect();
        let file;
        (file, self.page) = PageFile::build(PageHeader { page, previous: self.page, bodies, tables }, parts);
        self.commit_carried();
        Finished { file: Arc::new(file), strips: std::mem::take(&mut self.strips), places }
    }
}
