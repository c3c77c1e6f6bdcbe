//! Opens a query's lanes under the signed directory, and proves the absence of symbols that have none.

use super::LaneLabel;
use super::table::MAX_SYMBOLS;
use crate::evidence::Method;
use crate::proof::node::Node;
use crate::proof::pass::Use;
use crate::proof::plan::Scope;
use crate::proof::stats::Stats;
use crate::proof::totals::Totals;
use crate::verify::{Finding, Found, Lane, Lanes, Walk};
use crate::{Digest, Head, Rejection, Tag, merkle};

/// Checks the lanes of the walk's scope against `head`, and returns those of the symbols that have traded.
/// `held` are the same lanes at the start of the walk, if the update before ended with its head's epoch.
pub(crate) fn open_lanes(
    walk: &mut Walk<'_, '_>,
    head: &Head,
    method: Method,
    held: Option<&Lanes>,
) -> Result<Lanes, Rejection> {
    let (pass, trees) = (walk.pass, method == Method::Trees);
    let lanes = open(walk, head, trees)?;
    if !trees {
        let covers = pass.plan.uses_bars && pass.plan.columns == 1 && pass.to() == head.epoch.0 + 1;
        let held = held.filter(|_| covers && pass.span_use(&pass.epochs()) == Use::Take);
        let held = held.ok_or(Rejection::Shape("running totals do not cover these epochs"))?;
        for (symbol, totals) in &lanes {
            let before = held
                .lanes
                .iter()
                .find(|lane| *lane.name == **symbol)
                .map_or(Totals::ZERO, |lane| lane.totals);
            let stats = Stats { sums: totals.sums.minus(&before.sums), ..Stats::EMPTY };
            if !stats.is_empty() {
                walk.note(Finding { symbol, epochs: pass.epochs(), found: Found::Stats(stats, None) });
            }
        }
    }
    let lanes = lanes.into_iter().map(|(name, totals)| Lane { totals, ..Lane::new(name, "") }).collect();
    Ok(Lanes { lanes, siblings: Vec::new() })
}

fn open<'a>(walk: &mut Walk<'a, '_>, head: &Head, trees: bool) -> Result<Vec<(&'a str, Totals)>, Rejection> {
    let (ids, unproven) = match walk.pass.scope {
        Scope::Prefixed(_) => return Err(Rejection::Shape("its head has another format")),
        Scope::Market(_) => (vec![0], 0),
        Scope::Every(_) => ((1..head.lanes.min(MAX_SYMBOLS as u32 + 1)).collect(), 0),
        Scope::Named(names) => (read_ids(walk, names.len(), head.lanes)?, names.len()),
    };
    let mut opening = Opening { walk, head, trees, unproven, totals: Vec::with_capacity(ids.len()) };
    if opening.subtree(merkle::height(head.lanes), 0, &ids)? != head.directory {
        return Err(Rejection::WrongRoot);
    }
    if opening.unproven != 0 {
        return Err(Rejection::Shape("a symbol is missing"));
    }
    Ok(opening.totals)
}

/// Reads where the relay says that the named lanes are: rising positions, as gaps.
fn read_ids(walk: &mut Walk<'_, '_>, most: usize, lanes: u32) -> Result<Vec<u32>, Rejection> {
    let count = walk.reader.length()?;
    if count > most {
        return Err(Rejection::Shape("too many lanes"));
    }
    let mut next = 0u32;
    let read_id = |_| {
        let id = next.checked_add(walk.reader.varint32()?).filter(|id| *id < lanes);
        next = id.ok_or(Rejection::Shape("no such lane"))? + 1;
        Ok(next - 1)
    };
    (0..count).map(read_id).collect()
}

struct Opening<'a, 'r, 'w> {
    walk: &'w mut Walk<'a, 'r>,
    head: &'w Head,
    trees: bool,
    /// Named symbols that no opened lane has shown present or absent yet.
    unproven: usize,
    totals: Vec<(&'a str, Totals)>,
}

impl Opening<'_, '_, '_> {
    /// Reads the subtree whose first leaf is `start`, opening the leaves `ids`.
    fn subtree(&mut self, height: u32, start: u32, ids: &[u32]) -> Result<Digest, Rejection> {
        if ids.is_empty() {
            return self.walk.closed();
        }
        let Some(height) = height.checked_sub(1) else { return self.lane() };
        let middle = start + (1 << height);
        let (left_ids, right_ids) = ids.split_at(ids.partition_point(|id| *id < middle));
        let left = self.subtree(height, start, left_ids)?;
        if middle >= self.head.lanes {
            return Ok(left);
        }
        Ok(merkle::pair(&left, &self.subtree(height, middle, right_ids)?))
    }

    fn lane(&mut self) -> Result<Digest, Rejection> {
        let label = self.walk.reader.blob()?;
        let LaneLabel { name, next, totals } = LaneLabel::read(label)?;
        let mut wanted = true;
        if let Scope::Named(names) = self.walk.pass.scope {
            // Genuine lanes divide all names into disjoint ranges, so no name is counted twice.
            let names = &names[names.partition_point(|asked| **asked < *name)..];
            let covered = names.partition_point(|asked| next.is_empty() || **asked < *next);
            let unproven = self.unproven.checked_sub(covered).filter(|_| covered > 0);
            self.unproven = unproven.ok_or(Rejection::Shape("a lane is another symbol's"))?;
            wanted = *names[0] == *name;
        }
        if wanted {
            self.totals.push((name, totals));
        }
        let all = 0..self.head.epoch.0 + 1;
        let root =
            if wanted && self.trees { self.walk.subtree(name, all, 0)? } else { self.walk.closed()? };
        Ok(Node { tag: Tag::Lane, label }.digest(&[root]))
    }
}
