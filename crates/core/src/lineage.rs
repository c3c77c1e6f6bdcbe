//! Compares two histories of one feed by their [stints](Stint).

use std::cmp::Ordering;

use crate::{Epoch, Stint};

/// What names a history. No stint signs an epoch twice, so two histories share the epochs that the same stint has signed.
///
/// Histories that release 0.4.0 or an earlier one has signed may part before their stints do. Only hashes show that.
#[derive(Clone, Copy, Debug)]
pub struct Lineage<'a> {
    /// Every stint, oldest first.
    pub stints: &'a [Stint],
    /// The first epoch that it lacks.
    pub end: Epoch,
}

/// How one history stands to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// They have the same epochs.
    Same,
    /// It continues the other.
    Ahead,
    /// The other continues it.
    Behind,
    /// Each has its own version of this epoch, and they share all earlier ones.
    Parted(Epoch),
}

impl Lineage<'_> {
    /// The stint that has signed `epoch`, unless the history ends before then.
    pub fn stint_at(&self, epoch: Epoch) -> Option<Stint> {
        let begun = &self.stints[..self.stints.partition_point(|stint| stint.first() <= epoch)];
        (epoch < self.end).then(|| begun.last().copied().unwrap_or_default())
    }

    /// The first epoch that the two do not both have alike.
    pub fn shared(&self, other: &Lineage<'_>) -> Epoch {
        let common = self.stints.iter().zip(other.stints).take_while(|(ours, theirs)| ours == theirs).count();
        let unshared = [self.stints, other.stints].into_iter().filter_map(|stints| stints.get(common));
        unshared.map(Stint::first).fold(self.end.min(other.end), Epoch::min)
    }

    /// How it stands to `other`.
    pub fn relation(&self, other: &Lineage<'_>) -> Relation {
        let shared = self.shared(other);
        match self.end.cmp(&other.end) {
            _ if shared < self.end.min(other.end) => Relation::Parted(shared),
            Ordering::Less => Relation::Behind,
            Ordering::Equal => Relation::Same,
            Ordering::Greater => Relation::Ahead,
        }
    }
}

/// Every history of up to five epochs is compared with every other, and the outcome with that of comparing their epochs.
#[test]
fn histories_share_exactly_the_epochs_that_one_stint_has_signed() {
    let mut histories = vec![(Vec::<Stint>::new(), Vec::<Stint>::new())];
    for epoch in 0..5 {
        for (stints, signers) in histories.clone().into_iter().filter(|it| it.1.len() as u64 == epoch) {
            let last = stints.last().copied().unwrap_or_default();
            let new = [1, 3].into_iter().flat_map(|stop| last.next(Epoch(epoch), Epoch(epoch + stop)));
            histories
                .extend(new.map(|new| ([&stints[..], &[new]].concat(), [&signers[..], &[new]].concat())));
            histories.push((stints, [signers, vec![last]].concat()));
        }
    }
    let lineages = histories
        .iter()
        .map(|(stints, signers)| (Lineage { stints, end: Epoch(signers.len() as u64) }, signers));
    for (ours, our_signers) in lineages.clone() {
        assert!((0..7).map_while(|epoch| ours.stint_at(Epoch(epoch))).eq(our_signers.iter().copied()));
        for (theirs, their_signers) in lineages.clone() {
            let expected = match our_signers.iter().zip(their_signers).position(|(a, b)| a != b) {
                Some(epoch) => Relation::Parted(Epoch(epoch as u64)),
                None if ours.end < theirs.end => Relation::Behind,
                None if ours.end > theirs.end => Relation::Ahead,
                None => Relation::Same,
            };
            assert_eq!(ours.relation(&theirs), expected);
        }
    }
}
