//! Finds a query's lanes, and proves them under the directory.

use smallvec::SmallVec;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::merkle;
use tickproof_core::proof::plan::{Plan, Scope};

use super::tree::{Walk, Walked};
use crate::links::offsets;
use crate::state::State;

/// A lane to open, and whether the query wants its trades or only the absence that it proves.
type Opened = (u32, bool);

/// Where a query's named symbols are. That changes only when the feed gains a symbol.
#[derive(Clone, Debug, Default)]
pub(super) struct Lanes {
    /// How many lanes the feed had when these were looked up.
    resolved_at: usize,
    /// In the order of lanes.
    opened: SmallVec<[Opened; 2]>,
    /// The lanes of the symbols that exist, in the order of names.
    present: SmallVec<[u32; 4]>,
}

impl Lanes {
    pub fn resolve(&mut self, state: &State, plan: &Plan) {
        let Some(symbols) = plan.symbols.as_ref().filter(|_| self.resolved_at != state.lanes()) else {
            return;
        };
        let sorted = &state.names.sorted;
        let find = |symbol| {
            let (name, id) = &sorted[sorted.partition_point(|(name, _)| name <= symbol) - 1];
            (*id, name == symbol)
        };
        let mut opened: Vec<Opened> = symbols.iter().map(find).collect();
        let present = opened.iter().filter(|(_, wanted)| *wanted).map(|(id, _)| *id).collect();
        // A symbol comes before the absent ones that its lane also covers, so it is the one that stays.
        opened.dedup_by_key(|(id, _)| *id);
        opened.sort_unstable();
        *self = Self { resolved_at: state.lanes(), opened: opened.into(), present };
    }

    /// The first lane that the query names, as far as that is known.
    pub fn first(&self) -> u32 {
        self.opened.first().map_or(0, |(id, _)| *id)
    }

    pub fn count(&self, state: &State, scope: Scope<'_>) -> usize {
        match scope {
            Scope::Named(_) => self.opened.len(),
            Scope::Market => 1,
            Scope::Every => state.lanes() - 1,
        }
    }

    /// Proves the walk's lanes under the directory, with their trees if `trees` says so.
    pub fn open(&self, walk: &mut Walk<'_>, trees: bool) -> Walked {
        let lanes = walk.view.state.lanes() as u32;
        let height = merkle::height(lanes);
        match walk.pass.scope {
            Scope::Market => subtree(walk, height, 0, &[(0, true)], trees),
            Scope::Every => {
                subtree(walk, height, 0, &(1..lanes).map(|id| (id, true)).collect::<Vec<Opened>>(), trees)
            }
            Scope::Named(_) => {
                walk.out.put_varint(self.opened.len() as u64);
                let mut next = 0;
                for (id, _) in &self.opened {
                    walk.out.put_varint((id - next).into());
                    next = id + 1;
                }
                subtree(walk, height, 0, &self.opened, trees)
            }
        }
    }

    /// Passes `each` the lanes whose trades the query wants, in the order of names.
    pub fn by_name(&self, state: &State, scope: Scope<'_>, mut each: impl FnMut(u32) -> Walked) -> Walked {
        match scope {
            Scope::Named(_) => self.present.iter().copied().try_for_each(each),
            Scope::Market => each(0),
            Scope::Every => state.names.sorted[1..].iter().map(|(_, id)| *id).try_for_each(each),
        }
    }
}

fn subtree(walk: &mut Walk<'_>, height: u32, start: u32, opened: &[Opened], trees: bool) -> Walked {
    let state = &walk.view.state;
    match *opened {
        [] => state.directory.node(height, (start >> height) as usize).encode(walk.out),
        // Most of an opening is the path to one lane, whose turns a recursion would mispredict.
        [(id, wanted)] => {
            let sibling = |height: usize| state.directory.node(height as u32, (id as usize >> height) ^ 1);
            let mut lefts = id - start;
            while let Some(height) = lefts.checked_ilog2() {
                sibling(height as usize).encode(walk.out);
                lefts ^= 1 << height;
            }
            let (lane, label) = state.lane(id);
            walk.out.put_blob(label);
            if wanted && trees {
                walk.lane(id)?
            } else {
                lane.root.encode(walk.out)
            }
            let exists = |height: &usize| ((id as usize >> height) + 1) << height < state.lanes();
            offsets(!id & ((1 << height) - 1))
                .take_while(exists)
                .for_each(|height| sibling(height).encode(walk.out));
        }
        _ => {
            let (height, middle) = (height - 1, start + (1 << (height - 1)));
            let (left, right) = opened.split_at(opened.partition_point(|(id, _)| *id < middle));
            subtree(walk, height, start, left, trees)?;
            if (middle as usize) < state.lanes() {
                subtree(walk, height, middle, right, trees)?;
            }
        }
    }
    Ok(())
}
