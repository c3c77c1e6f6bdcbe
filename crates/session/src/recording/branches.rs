//! What a recording shows of where the exchange's histories part.

use std::collections::BTreeMap;

use tickproof_core::{Delegation, Digest, Epoch, HistoryMark, Stint, Timeline};

use super::RecordingError;
use super::search;
use super::stints::Stints;

/// The stints and recoveries that a recording has shown.
#[derive(Debug, Default)]
pub(super) struct Branches {
    stints: Stints,
    /// The first epoch that each need not share with the timeline before.
    timelines: BTreeMap<Timeline, Epoch>,
    /// The heads that proofs rest on, each with the epoch at which its stint resumed.
    heads: BTreeMap<(Timeline, Epoch, Epoch), Digest>,
    /// The first epoch that two stints of one timeline have been found to sign differently, as they do in a rollback.
    /// The stints are known by the epochs at which they resumed, the earlier first.
    pub forks: BTreeMap<(Timeline, [Epoch; 2]), Epoch>,
    /// The epoch and the mark of a result from which no known stamps lead on to its query's next proof.
    pub unlinked: Option<(Epoch, HistoryMark)>,
}

impl Branches {
    /// It grows whenever this learns of another stint, recovery or fork.
    pub fn known(&self) -> usize {
        self.stints.count() + self.timelines.len() + self.forks.len()
    }

    /// Takes the stamps that a proof starts with.
    pub fn note_stamps(&mut self, proof: &[u8]) {
        let stints = Vec::from_iter(proof.chunks(size_of::<Digest>()).map_while(Stint::from_stamp));
        stints.into_iter().rev().for_each(|stint| self.note_stint(stint));
    }

    pub fn note_stint(&mut self, stint: Stint) {
        self.stints.note(stint);
    }

    /// The stints before `later`, newest first, as far as they are known. If they do not lead back to `earlier`, it first
    /// searches for the rest from `edge` on.
    pub fn stints_before(&mut self, later: Stint, earlier: Stint, edge: Epoch) -> Vec<Stint> {
        [earlier, later].into_iter().for_each(|stint| self.note_stint(stint));
        let oldest = self.stints.lineage(&later).oldest();
        if oldest.resumed() > earlier.resumed() {
            let descendants = self.stints.all().filter(|stint| self.stints.lineage(stint).has(&earlier));
            let newest =
                descendants.filter(|it| it.resumed() < oldest.resumed()).max_by_key(|it| it.resumed());
            let newest = newest.copied().unwrap_or(earlier);
            let found = search::between(newest, oldest, edge.max(newest.first()));
            found.into_iter().flatten().for_each(|stint| self.note_stint(stint));
        }
        self.stints.lineage(&later).stints().skip(1).collect()
    }

    /// Whether the stint of a `later` result is that of an `earlier` one, or is shown to follow from it.
    pub fn continues(&self, earlier: &HistoryMark, later: &HistoryMark) -> bool {
        self.stints.lineage(&later.stint().unwrap_or_default()).has(&earlier.stint().unwrap_or_default())
    }

    /// Takes a head that a proof has verified against. It fails if that stint has signed another for the epoch, since
    /// nothing then tells the two histories apart.
    pub fn note_head(
        &mut self,
        timeline: Timeline,
        epoch: Epoch,
        stint: Stint,
        digest: Digest,
    ) -> Result<(), RecordingError> {
        if *self.heads.entry((timeline, epoch, stint.resumed())).or_insert(digest) != digest {
            return Err(RecordingError::Fork(epoch));
        }
        let all = self.heads.range((timeline, epoch, Epoch(0))..=(timeline, epoch, Epoch::MAX));
        let others =
            Vec::from_iter(all.filter(|(_, other)| **other != digest).map(|((.., other), _)| *other));
        others.into_iter().for_each(|other| self.note_fork(timeline, [other, stint.resumed()], epoch));
        Ok(())
    }

    /// Takes it that the stints which `resumed` at these two epochs have signed `epoch` differently.
    pub fn note_fork(&mut self, timeline: Timeline, mut resumed: [Epoch; 2], epoch: Epoch) {
        resumed.sort();
        let first = self.forks.entry((timeline, resumed)).or_insert(epoch);
        *first = epoch.min(*first);
    }

    /// Takes a delegation that has verified.
    pub fn note_grant(&mut self, grant: &Delegation) {
        if grant.starts_timeline() {
            self.note_branch(Timeline::of(grant.serial), grant.first);
        }
    }

    pub fn has_branch(&self, timeline: Timeline) -> bool {
        self.timelines.contains_key(&timeline)
    }

    /// Takes it that `timeline` shares every epoch before `first` with the one before.
    pub fn note_branch(&mut self, timeline: Timeline, first: Epoch) {
        let branch = self.timelines.entry(timeline).or_insert(first);
        *branch = first.min(*branch);
    }

    /// The first epoch that the histories of an `earlier` and a `later` result are not shown to share, if anything links them.
    pub fn shared(&self, earlier: HistoryMark, later: HistoryMark) -> Option<Epoch> {
        let stints = [earlier, later].map(|mark| mark.stint().unwrap_or_default());
        let [ours, theirs] = stints.each_ref().map(|stint| self.stints.lineage(stint));
        let since = ours.common(&theirs).map(|common| common.resumed());
        // Their hashes can show that both follow one stint, which need not be known itself.
        if since.is_none() && !ours.oldest().is_sibling_of(&theirs.oldest()) {
            return None;
        }
        let stop = [ours, theirs].iter().filter_map(|lineage| lineage.first_after(since)).min();
        // A recovery begins a stint, which tells the branch to a subscriber that is shown only a later key.
        let is_told =
            stop.is_some() && stints[0] != Stint::default() && later.timeline().0 == earlier.timeline().0 + 1;
        let recovered = match is_told && !self.has_branch(later.timeline()) {
            true => Epoch::MAX,
            false => self.unrecovered(earlier, later),
        };
        Some(recovered.min(stop.unwrap_or(Epoch::MAX)))
    }

    /// Whether the history of a `later` result is shown to lack an `earlier` one that depends on the epochs before `end`.
    /// That needs no link, since a history has no epoch of an earlier stint from the first of a later stint on.
    pub fn has_replaced(&self, earlier: HistoryMark, end: Epoch, later: HistoryMark) -> bool {
        let (ours, theirs) = (earlier.generation().1, later.stint().unwrap_or_default());
        let recoveries = earlier.timeline().0 + 1..=later.timeline().0;
        self.stints.lineage(&theirs).first_after(Some(ours)).is_some_and(|first| first < end)
            || self
                .timelines
                .iter()
                .any(|(timeline, branch)| recoveries.contains(&timeline.0) && *branch < end)
    }

    /// The first epoch that a recovery between an `earlier` and a `later` result may have given up.
    pub fn unrecovered(&self, earlier: HistoryMark, later: HistoryMark) -> Epoch {
        let recoveries = (earlier.timeline().0..later.timeline().0)
            .map(|before| self.timelines.get(&Timeline(before + 1)).copied().unwrap_or(Epoch(0)));
        recoveries.min().unwrap_or(Epoch::MAX)
    }
}
