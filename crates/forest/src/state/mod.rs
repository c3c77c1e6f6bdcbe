//! The trees as of one epoch, and the step from one epoch to the next.
//!
//! Everything is in flat lists by lane, so that proofs made in the order of lanes read memory in order.

mod gathered;
mod seal;

use std::sync::Arc;

use tickproof_core::codec::Malformed;
use tickproof_core::merkle::Tree;
use tickproof_core::proof::node::{LaneLabel, Node, PAGE_EPOCHS, Totals};
use tickproof_core::{Digest, MAX_SYMBOLS, Tag};

use self::gathered::{Gathered, Handover};
use crate::body::{Place, Segment, summarise};
use crate::links::{EMPTY, Strip, chain_base};
use crate::names::Names;
use crate::span::Peak;
use crate::store::PageFile;
use crate::tables::Tables;
use crate::{Body, ForestError};

/// The top of one symbol's tree over time, or the market's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lane {
    /// Where its encoded [`LaneLabel`] is in the state's labels.
    label: Place,
    /// A bit for each epoch of the open page in which it has a segment.
    pub mask: u32,
    pub root: Digest,
    /// The digest over its finished pages.
    pub spine: Digest,
    /// The digests of the open page's chains of bars and of links, if it has a segment there.
    pub chains: [Digest; 2],
}

/// Immutable once shared.
#[derive(Clone, Debug, Default)]
pub(crate) struct State {
    /// The next epoch.
    pub end: u64,
    pub names: Arc<Names>,
    pub lanes: Vec<Lane>,
    labels: Arc<Vec<u8>>,
    pub totals: Vec<Totals>,
    /// Each lane's, oldest first.
    pub peaks: Arc<Vec<Arc<[Peak]>>>,
    gathered: Handover,
    /// One for each epoch of the open page.
    pub strips: Vec<Arc<Strip>>,
    /// The digests of the open page's bodies.
    bodies: Vec<Digest>,
    pub directory: Tree,
    pub tables: Tables,
    /// The digest of the newest page file.
    pub page: Digest,
}

/// What finishing a page makes.
pub(crate) struct Finished {
    pub file: Arc<PageFile>,
    pub strips: Vec<Arc<Strip>>,
}

impl State {
    /// The state before epoch 0.
    pub fn genesis() -> Self {
        Self::with_lanes([("", Totals::ZERO, Vec::new())])
    }

    /// A state at a page's end with these lanes. The caller sets its end, its page and its tables.
    pub fn with_lanes<'a>(lanes: impl IntoIterator<Item = (&'a str, Totals, Vec<Peak>)>) -> Self {
        let mut state = Self::default();
        for (name, totals, peaks) in lanes {
            let id = state.add_lane(name) as usize;
            state.totals[id] = totals;
            state.set_peaks(id, peaks.into());
        }
        let mut changed = vec![true; state.lanes.len()];
        Arc::make_mut(&mut state.names).relink(&mut changed);
        state.rehash(&changed);
        state
    }

    /// A lane's encoded label.
    #[inline]
    pub fn label(&self, lane: &Lane) -> &[u8] {
        &self.labels[lane.label.range()]
    }

    /// The first epoch of the open page.
    pub fn page_start(&self) -> u64 {
        self.end - self.end % PAGE_EPOCHS
    }

    /// The state after one more epoch, and the page that this finishes, if any.
    pub fn next(&self, body: &Body, body_digest: Digest) -> Result<(Self, Option<Finished>), ForestError> {
        let (mut next, segments) = (self.clone(), body.rebuild()?);
        let (mut by_lane, mut new) = (Vec::with_capacity(segments.len()), Vec::new());
        for segment in &segments {
            match next.names.ids.get(segment.name) {
                Some(id) => by_lane.push((*id, segment)),
                None => new.push(segment),
            }
        }
        // Busy symbols are asked for together, and neighbours share their paths through the directory.
        new.sort_by_key(|segment| std::cmp::Reverse(segment.place.len));
        for segment in new {
            let known = next.names.ids.get(segment.name).copied();
            by_lane.push((known.unwrap_or_else(|| next.add_lane(segment.name)), segment));
        }
        by_lane.sort_unstable_by_key(|(id, _)| *id);
        if next.lanes.len() > MAX_SYMBOLS + 1 {
            return Err(ForestError::OverLimit("too many symbols"));
        }
        let mut changed = vec![false; self.lanes.len()];
        if next.lanes.len() > self.lanes.len() {
            changed.resize(next.lanes.len(), true);
            Arc::make_mut(&mut next.names).relink(&mut changed);
        }
        let mut gathered = self.take_gathered();
        gathered.resize_with(next.lanes.len(), Gathered::default);
        next.append(&by_lane, &mut gathered, &mut changed)?;
        next.bodies.push(body_digest);
        next.tables.append(next.end, &next.names.chain, next.totals[1..].into());
        let finished = if next.end.is_multiple_of(PAGE_EPOCHS) {
            Some(next.seal(&mut gathered, &mut changed))
        } else {
            next.rehash(&changed);
            None
        };
        next.gathered = gathered.into();
        Ok((next, finished))
    }

    fn add_lane(&mut self, name: &str) -> u32 {
        self.lanes.push(Lane {
            label: Place::default(),
            mask: 0,
            root: *EMPTY,
            spine: *EMPTY,
            chains: Default::default(),
        });
        self.totals.push(Totals::ZERO);
        Arc::make_mut(&mut self.peaks).push(Arc::default());
        Arc::make_mut(&mut self.names).add(name)
    }

    fn set_peaks(&mut self, id: usize, peaks: Arc<[Peak]>) {
        self.lanes[id].spine = peaks.last().map_or(*EMPTY, |peak| peak.spine);
        Arc::make_mut(&mut self.peaks)[id] = peaks;
    }

    /// Adds an epoch's segments to the open page.
    fn append(
        &mut self,
        segments: &[(u32, &Segment<'_>)],
        gathered: &mut [Gathered],
        changed: &mut [bool],
    ) -> Result<(), Malformed> {
        let offset = (self.end % PAGE_EPOCHS) as u8;
        let (page_start, mut strip) = (self.page_start(), Strip::new(self.lanes.len(), segments.len()));
        for (id, segment) in segments {
            let (id, summary) = (*id as usize, summarise(segment.root)?);
            let (lane, totals, stats) = (&mut self.lanes[id], &mut self.totals[id], summary.total());
            if lane.mask >> offset & 1 == 1 {
                return Err(Malformed("a symbol has two segments in one epoch"));
            }
            *totals =
                Totals { sums: totals.sums.plus(&stats.sums), scale: totals.scale.common(summary.scale) };
            let [bars, links] =
                if lane.mask == 0 { [chain_base(page_start, lane.spine); 2] } else { lane.chains };
            lane.chains = [
                strip.push_bar(id as u32, bars, self.end, summary.scale, &stats),
                strip.links.push(links, self.end, segment.digest, segment.place, segment.root, &stats),
            ];
            lane.mask |= 1 << offset;
            gathered[id].add(offset, &summary, &stats, segment.place);
            changed[id] = true;
        }
        self.strips.push(Arc::new(strip));
        self.end += 1;
        Ok(())
    }

    /// Brings the labels, the roots and the directory up to date.
    fn rehash(&mut self, changed: &[bool]) {
        let (mut labels, mut leaves) = (Vec::with_capacity(self.labels.len() + 256), Vec::new());
        for (id, lane) in self.lanes.iter_mut().enumerate() {
            let start = labels.len();
            if changed[id] {
                lane.root = if lane.mask == 0 { lane.spine } else { Node::PAGE.digest(&lane.chains) };
                let (name, next) = &self.names.lanes[id];
                LaneLabel { name, next, totals: self.totals[id] }.put(&mut labels);
                leaves.push((id, Node { tag: Tag::Lane, label: &labels[start..] }.digest(&[lane.root])));
            } else {
                labels.extend_from_slice(&self.labels[lane.label.range()]);
            }
            lane.label = Place { offset: start as u32, len: (labels.len() - start) as u32 };
        }
        self.labels = Arc::new(labels);
        self.directory.update(leaves);
    }
}
