//! What a recording shows of where the exchange's histories part.

use std::collections::{BTreeMap, HashMap};

use tickproof_core::{Delegation, Epoch, HistoryMark, Stint, Timeline};

/// More stops of the exchange than one recording spans. Anyone can make stamps up, and each takes a hash to try.
const MAX_STINTS: usize = 1024;

/// The stints and recoveries that a recording has shown.
#[derive(Debug)]
pub(super) struct Branches {
    /// Each with the one before it, if that is here too. A hash links the two, so a stint needs no other proof.
    stints: HashMap<Stint, Option<Stint>>,
    /// The first epoch that each need not share with the timeline before.
    timelines: BTreeMap<Timeline, Epoch>,
}

impl Default for Branches {
    fn default() -> Self {
        Self { stints: [(Stint::default(), None)].into(), timelines: BTreeMap::new() }
    }
}

impl Branches {
    pub fn note_stint(&mut self, stint: Stint) {
        if self.stints.contains_key(&stint) || self.stints.len() == MAX_STINTS {
            return;
        }
        let follows =
            |later: &Stint, earlier: &Stint| earlier.next(later.first(), later.resumed()) == Ok(*later);
        let before = self.stints.keys().find(|earlier| follows(&stint, earlier)).copied();
        for (_, link) in self.stints.iter_mut().filter(|(later, _)| follows(later, &stint)) {
            *link = Some(stint);
        }
        self.stints.insert(stint, before);
    }

    /// Takes a delegation that has verified.
    pub fn note_grant(&mut self, grant: &Delegation) {
        if grant.starts_timeline() {
            let branch = self.timelines.entry(Timeline::of(grant.serial)).or_insert(grant.first);
            *branch = grant.first.min(*branch);
        }
    }

    /// The first epoch that the histories of an `earlier` and a `later` result are not shown to share.
    pub fn shared(&self, earlier: HistoryMark, later: HistoryMark) -> Epoch {
        let [ours, theirs] = [earlier, later].map(|mark| {
            let before = |stint: &Stint| self.stints.get(stint).copied().flatten();
            Vec::from_iter(std::iter::successors(Some(mark.stint().unwrap_or_default()), before))
        });
        let Some(common) = ours.iter().find(|stint| theirs.contains(stint)) else { return Epoch(0) };
        let stops = ours.iter().chain(&theirs).filter(|stint| stint.resumed() > common.resumed());
        let recoveries = (earlier.timeline().0..later.timeline().0)
            .map(|before| self.timelines.get(&Timeline(before + 1)).copied().unwrap_or(Epoch(0)));
        stops.map(Stint::first).chain(recoveries).min().unwrap_or(Epoch::MAX)
    }
}
