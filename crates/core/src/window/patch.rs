//! The amendments of a board. Tables hold only what was reported, so the symbols with a hole are proven by their lanes.

use std::collections::BTreeMap;

use super::aggregate::AggregateWindow;
use super::netted::{Untold, check_undisturbed};
use crate::advance::Advance;
use crate::codec::Reader;
use crate::proof::pass::Pass;
use crate::proof::schedule::Schedule;
use crate::proof::stats::Stats;
use crate::verify::{Finding, Lanes, Notice, Root, Walk, open_lanes};
use crate::{Rejection, Restated, Symbol};

#[derive(Clone, Debug, Default)]
pub(super) struct Patch {
    /// Where the board's first window ended. A window that grows keeps this when its table is stated in full again.
    first: u64,
    /// The lanes that the last update has proven, each with its newest hole. Their rows in the tables do not count.
    pub lanes: BTreeMap<Symbol, u64>,
    window: AggregateWindow,
    /// By lane, what `window` held at the last result. Whatever counts of the tables is newer.
    pub rows: BTreeMap<Symbol, Stats>,
    untold: Untold,
    /// What the last result tells of.
    pub restated: Vec<Restated>,
    /// The edge of the feed's newest notice.
    pub amended_at: u64,
}

impl Patch {
    pub fn new(first: u64) -> Self {
        Self { first, ..Self::default() }
    }

    /// Takes all that follows the tables in an update. Their paths have shown that the feed was last `amended_at` this edge.
    pub fn apply(
        &mut self,
        advance: &Advance<'_>,
        root: &mut Root<'_>,
        amended_at: u64,
        proof: &[u8],
    ) -> Result<(), Rejection> {
        // Only a window that grows keeps its patch past a new first result. A relay takes the pieces before that result
        // for those of a first window, and would not show what disturbs the epochs before them.
        let first = advance.schedule.first;
        if self.first.max(advance.to) < first && amended_at > first.saturating_sub(advance.plan.longest_step)
        {
            return Err(Rejection::Disturbed);
        }
        let mut advance =
            Advance { schedule: Schedule { first: self.first, ..advance.schedule }, ..*advance };
        let (pass, mut reader) = (advance.entering().of_market_logs(), Reader::new(proof));
        let amending = pass.amending();
        let logs = if amended_at > amending.since() {
            open(pass, &mut advance, root, &mut reader)?
        } else {
            Vec::new()
        };
        let (notices, mut lanes) = (Notice::among(&logs, &pass.plan.filter)?, self.lanes.clone());
        // An update that shows a disturbing amendment ends here.
        check_undisturbed(&advance, &notices)
            .or_else(|rejection| reader.finish().map(|()| Err(rejection))?)?;
        for Notice { edge, symbols, .. } in &notices {
            for (lane, epochs) in symbols.iter().filter(|(_, epochs)| amending.may_net(*edge, epochs)) {
                let newest = lanes.entry(Symbol::from(*lane)).or_default();
                *newest = epochs.end.saturating_sub(1).max(*newest);
            }
        }
        lanes.retain(|_, newest| *newest >= amending.patched_from());
        if !advance.schedule.grows {
            // Any update from this edge drops these, so it does not matter if this one is rejected.
            self.window.retain(|lane| lanes.contains_key(lane));
        }

        let plan = advance.plan.of_lanes(lanes.keys().cloned().collect());
        let mut by_lanes = Advance { plan: &plan, ..advance };
        let findings = if lanes.is_empty() {
            Vec::new()
        } else {
            open(by_lanes.entering(), &mut by_lanes, root, &mut reader)?
        };
        let results =
            self.window.apply(&by_lanes, &Notice::among(&findings, &plan.filter)?, findings, reader)?;

        let rows = results.into_iter().flat_map(|(rows, _)| rows);
        self.rows = rows.filter_map(|row| Some((row.lane?, row.stats))).collect();
        self.untold.add(&advance, &notices);
        self.amended_at = amended_at;
        (self.lanes, self.restated) = (lanes, advance.ends().flat_map(|end| self.untold.take(end)).collect());
        Ok(())
    }
}

/// Checks lanes that build on nothing, with their own paths, and tells `advance` their naming.
fn open<'a>(
    pass: Pass<'a>,
    advance: &mut Advance<'a>,
    root: &mut Root<'_>,
    reader: &mut Reader<'a>,
) -> Result<Vec<Finding<'a>>, Rejection> {
    static NONE: Lanes = Lanes { lanes: Vec::new(), siblings: Vec::new() };
    let (lanes, findings) = Walk::proven(pass, root.most_lanes(pass.scope), reader, |walk| {
        walk.held_logs = advance.held_logs;
        open_lanes(walk, root, &NONE)
    })?;
    advance.naming = lanes.naming();
    Ok(findings)
}
