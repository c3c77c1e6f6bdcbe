//! Decides whether a start is from cold. It does no I/O, so `tests/model/witnesses.rs` runs this very file.
//!
//! A *run* lasts from a member's start to its stop. A disk can be rolled back between two runs, but not within one. A run
//! is *proven* once nothing that was signed can be missing because of such a rollback:
//!
//! - It has caught up, and a majority of proven runs has reported to it since.
//! - Or it has caught up, and the log has since recorded an epoch, and closed and recorded another. Such a majority has built that.
//! - Or it has caught up, and a leader has heard the witnesses since.
//! - Or it has caught up, and continues a proven run as if that had only paused. See `consensus/stop_positions.rs`.
//!
//! Only proven runs' heads are recorded. So without a majority of them the start is from cold, whoever has kept running.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::member::{Members, NodeId};

/// Random, and new at every start.
pub(crate) type RunId = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Phase {
    Starting,
    CaughtUp(RunId),
    Proven,
    /// Members of 0.3.0 report no phase and know of no witnesses, so they count as proven.
    #[default]
    Unreported,
}

/// What a member reports of its run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Run {
    phase: Phase,
    /// The runs for which it has last heard the witnesses.
    witnessed: BTreeSet<RunId>,
}

/// One member's knowledge of its own run, and of those that it is in touch with.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Runs {
    id: NodeId,
    phases: BTreeMap<NodeId, Phase>,
    witnessed: BTreeSet<RunId>,
}

impl Runs {
    pub(crate) fn new(id: NodeId) -> Self {
        Self { id, phases: [(id, Phase::Starting)].into(), witnessed: BTreeSet::new() }
    }

    pub(crate) fn report(&self) -> Run {
        Run { phase: self.phases[&self.id], witnessed: self.witnessed.clone() }
    }

    /// Voids the reports so far: a member that was proven then may have been rolled back before this one copied its log.
    /// The caller must note no more of those.
    pub(crate) fn note_caught_up(&mut self, run: RunId, continues_proven: bool) {
        self.phases = [(self.id, if continues_proven { Phase::Proven } else { Phase::CaughtUp(run) })].into();
    }

    pub(crate) fn note_report(&mut self, members: &Members, from: NodeId, run: &Run) {
        self.phases.insert(from, run.phase);
        if let Phase::CaughtUp(own) = self.phases[&self.id]
            && (run.witnessed.contains(&own) || self.has_proven_majority(members))
        {
            self.phases.insert(self.id, Phase::Proven);
        }
    }

    /// The log has recorded an epoch that a majority of proven runs built after this run had caught up.
    pub(crate) fn note_later_record(&mut self) {
        self.phases.insert(self.id, Phase::Proven);
    }

    pub(crate) fn note_silence(&mut self, of: NodeId) {
        self.phases.remove(&of);
    }

    /// The witnesses were asked after these runs had caught up, and hold no more than this member's log.
    pub(crate) fn note_witnessed(&mut self, runs: BTreeSet<RunId>) {
        self.witnessed = runs;
        self.phases.insert(self.id, Phase::Proven);
    }

    /// From now on only the runs count that have heard of their proof. One that cannot hear proves no other member's.
    pub(crate) fn forget_witnessed(&mut self) {
        self.witnessed.clear();
    }

    /// The runs that the witnesses can prove, if they are asked from now on.
    pub(crate) fn unproven(&self) -> BTreeSet<RunId> {
        let id = |phase: &Phase| if let Phase::CaughtUp(run) = phase { Some(*run) } else { None };
        self.phases.values().filter_map(id).collect()
    }

    pub(crate) fn is_proven(&self, member: NodeId) -> bool {
        self.is_proven_or_among(member, &self.witnessed)
    }

    pub(crate) fn has_proven_majority(&self, members: &Members) -> bool {
        self.has_majority_with(members, &self.witnessed)
    }

    /// Whether a majority has said that it is proven. No relay can then hold more than the log.
    pub(crate) fn is_warm(&self, members: &Members) -> bool {
        members.is_majority(|member| self.phases.get(&member) == Some(&Phase::Proven))
    }

    /// Whether a majority would be proven if `runs` were.
    pub(crate) fn has_majority_with(&self, members: &Members, runs: &BTreeSet<RunId>) -> bool {
        members.is_majority(|member| self.is_proven_or_among(member, runs))
    }

    /// Whether a majority has caught up that only the witnesses can prove.
    pub(crate) fn is_cold(&self, members: &Members) -> bool {
        !self.has_proven_majority(members) && self.has_majority_with(members, &self.unproven())
    }

    fn is_proven_or_among(&self, member: NodeId, runs: &BTreeSet<RunId>) -> bool {
        match self.phases.get(&member) {
            Some(Phase::Proven | Phase::Unreported) => true,
            Some(Phase::CaughtUp(run)) => runs.contains(run),
            Some(Phase::Starting) | None => false,
        }
    }
}
