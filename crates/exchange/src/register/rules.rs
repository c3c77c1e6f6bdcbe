//! What a leader concludes from the witnesses' registers. It does no I/O, so `tests/model/register.rs` runs this very file.

use serde::{Deserialize, Serialize};
use tickproof_core::{Digest, Timeline};
use tickproof_feed::register::{Mark, Shown, Term};

/// A witness's address, and the identity of the register that counts there, if one has answered yet.
pub(crate) type Seat<A> = (A, Option<u64>);

/// The registers whose word counts. The log holds this, so members that are rolled back still ask the registers that they knew.
///
/// A change first adds the new set to the old, and drops the old only once most of both hold a mark of that. So any majority
/// of an old set shows that the log has gone on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seats<A = String>(pub(crate) Vec<Vec<Seat<A>>>);

impl<A: PartialEq + Clone> Seats<A> {
    /// Every witness in them, some perhaps twice.
    pub(crate) fn addresses(&self) -> impl Iterator<Item = &A> {
        self.0.iter().flatten().map(|(address, _)| address)
    }

    /// Seats the `named` witnesses with the registers that they show, if most of them do. A silent one keeps its seat.
    pub(crate) fn filled(&self, named: &[A], shown: &[(A, Shown)]) -> Option<Self> {
        let seat = |address: &A| {
            let seated = self.0.last().into_iter().flatten().find(|(at, _)| at == address);
            let showing = shown.iter().find(|(at, _)| at == address).map(|(_, it)| it.identity);
            (address.clone(), showing.or(seated.and_then(|(_, identity)| *identity)))
        };
        Some(Self(vec![named.iter().map(seat).collect()])).filter(|it| it.is_majority(shown, |_| true))
    }

    /// What the log should hold next, if anything. These seats may be `marked` in the leader's own term.
    pub(crate) fn next(&self, named: &[A], shown: &[(A, Shown)], marked: bool) -> Option<Self> {
        let filled = || self.filled(named, shown);
        match &self.0[..] {
            // Members that are rolled back to here know no register, so any witness may hold the only mark that is left.
            [] => filled().filter(|it| it.0[0].iter().all(|(_, identity)| identity.is_some())),
            _ if !marked => None,
            [present] => {
                filled().filter(|it| it != self).map(|it| Self([vec![present.clone()], it.0].concat()))
            }
            [.., new] => Some(Self(vec![new.clone()])),
        }
    }

    /// Whether most of each set have shown a register of which `holds` is true.
    pub(crate) fn is_majority(&self, shown: &[(A, Shown)], holds: impl Fn(&Shown) -> bool) -> bool {
        let counts = |(address, identity): &&Seat<A>| {
            shown.iter().any(|(at, it)| at == address && Some(it.identity) == *identity && holds(it))
        };
        !self.0.is_empty() && self.0.iter().all(|set| 2 * set.iter().filter(counts).count() > set.len())
    }

    /// Whether every one has shown its register. Only then is a mark that most have held sure to be among those, since one of
    /// its holders may have forgotten it.
    pub(crate) fn have_all(&self, shown: &[(A, Shown)]) -> bool {
        self.addresses().all(|address| shown.iter().any(|(at, _)| at == address))
    }

    /// The witnesses whose registers were erased or that are gone, if too few are left for any majority.
    pub(crate) fn lost(&self, shown: &[(A, Shown)], is_gone: impl Fn(&A) -> bool) -> Option<Vec<A>> {
        let is_lost = |(address, identity): &&Seat<A>| {
            identity.is_none()
                || is_gone(address)
                || shown.iter().any(|(at, it)| at == address && Some(it.identity) != *identity)
        };
        let lost = |set: &Vec<Seat<A>>| Vec::from_iter(set.iter().filter(is_lost).map(|(at, _)| at.clone()));
        self.0
            .iter()
            .map(|set| (lost(set), set.len()))
            .find(|(lost, all)| 2 * lost.len() >= *all)
            .map(|it| it.0)
    }
}

/// What a leader knows of its own log.
pub(crate) trait Log {
    /// The timeline that its last recovery has started.
    fn first_timeline(&self) -> Timeline;
    /// The term, the writer and the index of the last entry in its snapshot.
    fn snapshot(&self) -> (u64, u64, u64);
    /// The running hash at a later entry.
    fn hash_at(&self, index: u64) -> Option<Digest>;

    /// A snapshot is made only of what was signed, and so of what most witnesses have marked. A mark that is no later is either
    /// part of that, or was never marked by most. A recovery has ended every earlier timeline's register.
    fn contains(&self, mark: &Mark) -> bool {
        let place = (mark.term.number, mark.term.leader, mark.index);
        mark.term.timeline < self.first_timeline()
            || place <= self.snapshot()
            || self.hash_at(mark.index) == Some(mark.hash)
    }
}

/// A mark of the highest term shown that the log does not contain. The leader of that term has answered for all earlier marks.
pub(crate) fn lacked<A>(log: &impl Log, shown: &[(A, Shown)]) -> Option<Mark> {
    let marks = || shown.iter().filter_map(|(_, it)| it.mark);
    let highest = marks().map(|mark| mark.term).max();
    marks().find(|mark| Some(mark.term) == highest && !log.contains(mark))
}

/// Where a leader stands with the witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// A witness refuses its term for this one.
    Outranked(Term),
    /// Its log lacks this mark, so the members' disks or memories were rolled back.
    Lacks(Mark),
    /// Too few witnesses have taken its term.
    Unheard,
    /// It may offer marks. Most witnesses hold one of its term up to this index, if any.
    Clear(Option<u64>),
}

/// Judges the last register that each witness has shown to the leader of `term`.
pub(crate) fn judge<A: PartialEq + Clone>(
    term: Term,
    log: &impl Log,
    seats: &Seats<A>,
    shown: &[(A, Shown)],
) -> Verdict {
    // A witness that lies may show a later leader's mark without its term.
    let terms = shown.iter().filter_map(|(_, it)| it.term.max(it.mark.map(|mark| mark.term)));
    if let Some(higher) = terms.max().filter(|it| *it > term) {
        return Verdict::Outranked(higher);
    }
    if let Some(mark) = lacked(log, shown) {
        return Verdict::Lacks(mark);
    }
    if !seats.is_majority(shown, |it| it.term == Some(term)) {
        return Verdict::Unheard;
    }
    let held = |it: &Shown| it.mark.filter(|mark| mark.term == term).map(|mark| mark.index);
    let indexes = shown.iter().filter_map(|(_, it)| held(it));
    Verdict::Clear(indexes.filter(|index| seats.is_majority(shown, |it| held(it) >= Some(*index))).max())
}
