//! The trees as of one epoch, and the step from one epoch to the next.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tickproof_core::merkle::Tree;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::table::chain_name;
use tickproof_core::{Digest, MAX_SYMBOLS, Symbol};

use crate::lane::Lane;
use crate::store::{LaneRecord, PageFile, PageHeader};
use crate::tables::Tables;
use crate::{Body, ForestError};

/// The symbols seen so far. Lane 0 is the market's, with the empty name.
#[derive(Clone, Debug, Default)]
pub(crate) struct Names {
    pub ids: FxHashMap<Symbol, u32>,
    /// In the order of names.
    pub sorted: Vec<(Symbol, u32)>,
    /// The hash chain of the symbols, in the order of lanes.
    chain: Digest,
}

/// Immutable once shared. Lanes that an epoch does not touch are shared with the state before.
#[derive(Clone, Debug, Default)]
pub(crate) struct State {
    /// The next epoch.
    pub end: u64,
    pub lanes: Vec<Arc<Lane>>,
    pub names: Arc<Names>,
    pub directory: Tree,
    pub tables: Tables,
    /// The digests of the open page's bodies.
    bodies: Vec<Digest>,
    /// The digest of the newest page file.
    pub page: Digest,
}

/// What finishing a page makes.
pub(crate) struct Finished {
    pub file: Arc<PageFile>,
    /// By lane.
    pub records: Vec<Option<Arc<LaneRecord>>>,
}

impl State {
    /// The state before epoch 0.
    pub fn genesis() -> Self {
        Self::with_lanes(vec![Lane::new(Symbol::default())])
    }

    /// A state at a page's end with these lanes, whose other fields the caller sets.
    pub fn with_lanes(lanes: Vec<Lane>) -> Self {
        let mut state = Self::default();
        lanes.into_iter().for_each(|lane| _ = state.add_lane(lane));
        state.relink(&mut vec![true; state.lanes.len()]);
        state.rehash(&vec![true; state.lanes.len()]);
        state
    }

    /// The state after one more epoch, and the page that this finishes, if any.
    pub fn next(&self, body: &Body, body_digest: Digest) -> Result<(Self, Option<Finished>), ForestError> {
        let (mut next, epoch) = (self.clone(), self.end);
        let mut changed = vec![false; next.lanes.len()];
        for segment in body.rebuild()? {
            let known = next.names.ids.get(segment.name).copied();
            let id = known.unwrap_or_else(|| next.add_lane(Lane::new(segment.name.into()))) as usize;
            Arc::make_mut(&mut next.lanes[id]).append(epoch, &segment)?;
            changed.resize(next.lanes.len(), true);
            changed[id] = true;
        }
        if next.lanes.len() > MAX_SYMBOLS + 1 {
            return Err(ForestError::OverLimit("too many symbols"));
        } else if next.lanes.len() > self.lanes.len() {
            next.relink(&mut changed);
        }
        next.end += 1;
        next.bodies.push(body_digest);
        next.tables.append(
            next.end,
            &next.names.chain,
            next.lanes[1..].iter().map(|lane| lane.totals).collect(),
        );
        let finished = next
            .end
            .is_multiple_of(PAGE_EPOCHS)
            .then(|| next.seal(epoch / PAGE_EPOCHS, &mut changed))
            .transpose()?;
        next.rehash(&changed);
        Ok((next, finished))
    }

    fn add_lane(&mut self, lane: Lane) -> u32 {
        let (id, names) = (self.lanes.len() as u32, Arc::make_mut(&mut self.names));
        names.ids.insert(lane.name.clone(), id);
        names.sorted.push((lane.name.clone(), id));
        if id > 0 {
            names.chain = chain_name(&names.chain, &lane.name);
        }
        self.lanes.push(Arc::new(lane));
        id
    }

    /// Sorts in new names, and points each lane at the one that now follows it.
    fn relink(&mut self, changed: &mut [bool]) {
        let sorted = &mut Arc::make_mut(&mut self.names).sorted;
        sorted.sort();
        for ((_, id), (next, _)) in sorted.iter().zip(&sorted[1..]) {
            let lane = &mut self.lanes[*id as usize];
            if lane.next != *next {
                Arc::make_mut(lane).next = next.clone();
                changed[*id as usize] = true;
            }
        }
    }

    fn seal(&mut self, page: u64, changed: &mut [bool]) -> Result<Finished, ForestError> {
        let mut records = Vec::with_capacity(self.lanes.len());
        for (lane, changed) in self.lanes.iter_mut().zip(changed) {
            *changed |= lane.tip.is_some();
            records.push(if lane.tip.is_some() {
                Arc::make_mut(lane).seal(page)?.map(Arc::new)
            } else {
                None
            });
        }
        let Tables { peaks, digests: tables, rows, .. } = self.tables.clone();
        let (bodies, finished) = (std::mem::take(&mut self.bodies), self.tables.seal(page));
        let header =
            PageHeader { page, previous: self.page, bodies, tables, peaks, finished, ends: Vec::new() };
        let (file, digest) = PageFile::build(header, &rows, &records);
        self.page = digest;
        Ok(Finished { file: Arc::new(file), records })
    }

    fn rehash(&mut self, changed: &[bool]) {
        let lanes = self.lanes.iter_mut().enumerate().filter(|(id, _)| changed[*id]);
        self.directory.update(lanes.map(|(id, lane)| (id, Arc::make_mut(lane).rehash())));
    }
}
