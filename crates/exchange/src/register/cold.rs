//! Decides whether a member may start from cold, without some of the others. It does no I/O, so `tests/model/register.rs` runs
//! this very file.
//!
//! The member may have forgotten entries that a silent one has. That loses nothing if the longest log of a majority contains
//! every witness's mark, and no earlier leader can set another. With intact disks, that log always does.

use std::collections::BTreeSet;

use tickproof_feed::register::Shown;

use super::rules::{Log, Seats, lacked};

/// What one member has told the starting one, which is among them.
pub(crate) struct Answer<P> {
    pub(crate) id: u64,
    /// Where its log ends.
    pub(crate) last: P,
    /// Whether it knows that its disk is empty, damaged or a copy.
    pub(crate) has_lost_log: bool,
    pub(crate) leads: bool,
    /// Whether a majority follows it, or if it does not lead, whether it hears a leader.
    pub(crate) is_in_touch: bool,
}

/// The voter whose log is to be judged, if the start is from cold. `sets` are the voters in the longest log.
///
/// A working leader can let the member in by itself. If most logs are known to be lost, going on is for `recover`.
pub(crate) fn holder<P: Ord>(sets: &[BTreeSet<u64>], answers: &[Answer<P>]) -> Option<u64> {
    let is_most = |set: &BTreeSet<u64>, holds: fn(&Answer<P>) -> bool| {
        2 * answers.iter().filter(|it| set.contains(&it.id) && holds(it)).count() > set.len()
    };
    // Followers go on hearing a leader that has lost its majority.
    let any_leads = answers.iter().any(|it| it.leads);
    let is_cold = !answers.iter().any(|it| it.is_in_touch && it.leads == any_leads)
        && sets.iter().all(|set| is_most(set, |_| true) && !is_most(set, |it| it.has_lost_log));
    let voters = answers.iter().filter(|it| is_cold && sets.iter().any(|set| set.contains(&it.id)));
    voters.max_by_key(|it| (&it.last, !it.has_lost_log)).map(|it| it.id)
}

/// Why the members must wait for a silent one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle<A> {
    /// These witnesses may hold the only later mark, if another has forgotten it.
    Silent(Vec<A>),
    /// Too few of the registers that count have answered.
    TooFew,
    /// A recovery has ended the log's timeline.
    Closed,
    /// The log lacks a mark.
    Lacks,
}

/// Judges the holder's log by what the `awaited` witnesses have shown, and gives the highest term there. It must pass once more
/// after they have taken a higher term.
pub(crate) fn highest_term<A: PartialEq + Clone>(
    log: &impl Log,
    seats: &Seats<A>,
    awaited: &[A],
    shown: &[(A, Shown)],
) -> Result<u64, Obstacle<A>> {
    let silent = Vec::from_iter(awaited.iter().filter(|it| !shown.iter().any(|(at, _)| at == *it)).cloned());
    if !silent.is_empty() {
        return Err(Obstacle::Silent(silent));
    }
    if !seats.0.is_empty() && !seats.is_majority(shown, |_| true) {
        return Err(Obstacle::TooFew);
    }
    let terms = shown.iter().filter_map(|(_, it)| it.term).filter(|it| it.timeline >= log.first_timeline());
    if terms.clone().any(|term| term.ends(term.timeline)) {
        return Err(Obstacle::Closed);
    }
    lacked(log, shown).map_or(Ok(terms.map(|term| term.number).max().unwrap_or(0)), |_| Err(Obstacle::Lacks))
}
