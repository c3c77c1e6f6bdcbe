//! Decides when a restore or a cold start may end. It does no I/O and imports nothing, so the models run this very file.
//!
//! The caller asks for the [next](Checklist::next) check, gathers the evidence, and [notes](Checklist::note) the outcome.
//! A check takes time, so the list starts again whenever one fails, or the basis on which the earlier ones passed changes.

/// What is to be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Case {
    /// Whether a member that has lost something may trust its log again, although no sound majority runs beside it.
    Restore,
    /// The same for a member whose disk seems whole, and for which the operator has vouched.
    Vouch,
    /// Whether the leader may start a new timeline.
    Branch,
}

/// One piece of evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    /// The operator has said which relays and members exist, and which are given up.
    Plan,
    /// Every relay that is not given up has answered.
    Answers,
    /// No member that this log does not name may hold a later log.
    Members,
    /// The log has the newest head that each relay has shown.
    Heads,
    /// Each relay denies having any provable file that this member lacks.
    Files,
    /// No member that keeps more history is still fetching it.
    Turn,
    /// The log has halted the feed until a new timeline starts.
    Halt,
}

impl Case {
    fn checks(self) -> &'static [Check] {
        use Check::*;
        match self {
            // An older head can be compared only once its file has come, so the heads are checked twice.
            Self::Restore => &[Plan, Answers, Members, Heads, Files, Heads, Turn, Halt],
            Self::Vouch => &[Heads],
            Self::Branch => &[Plan, Answers, Heads],
        }
    }
}

/// How far the checks have passed. `B` is whatever they depend on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Checklist<B> {
    basis: Option<(Case, B)>,
    passed: u8,
}

impl<B: PartialEq> Checklist<B> {
    /// The check that is due, or `None` if all have passed on this basis.
    pub(crate) fn next(&mut self, case: Case, basis: B) -> Option<Check> {
        let basis = Some((case, basis));
        if self.basis != basis {
            *self = Self { basis, passed: 0 };
        }
        case.checks().get(usize::from(self.passed)).copied()
    }

    /// Takes the outcome of the check that was due.
    pub(crate) fn note(&mut self, has_passed: bool) {
        self.passed = if has_passed { self.passed + 1 } else { 0 };
    }
}

/// What a cold start has heard from a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Heard {
    Nothing,
    /// Its folder has yet to see the feed move, so all that it holds may have come from disks that were rolled back.
    New,
    Knowing,
}

/// What a cold start knows before it hears the relays.
pub(crate) struct ColdStart<'a, R> {
    pub(crate) own: &'a [R],
    pub(crate) established: &'a [R],
    pub(crate) listed: &'a [R],
    pub(crate) is_vouched: bool,
    /// Whether the log has any head. Until it has, every relay is new.
    pub(crate) has_signed: bool,
}

impl<'a, R: PartialEq> ColdStart<'a, R> {
    /// The relays that it waits for: each of the operator's own, and unless it is vouched for, the listed ones until more
    /// than half have answered. Waiting for all would give each company a veto.
    ///
    /// A new one counts as silent, unless waiting could show nothing more or the operator answers for it.
    pub(crate) fn missing(&self, heard: impl Fn(&R) -> Heard) -> Vec<&'a R> {
        let all_answer = self.own.iter().chain(self.listed).all(|relay| heard(relay) != Heard::Nothing);
        // Only an established witness is sure to know of every later one.
        let tellers = if self.established.is_empty() { self.listed } else { self.established };
        let is_told = tellers.iter().any(|relay| heard(relay) == Heard::Knowing);
        let new_count = self.is_vouched || !self.has_signed || (all_answer && is_told);
        let silent = |relays: &'a [R], new_count: bool| {
            Vec::from_iter(relays.iter().filter(|relay| match heard(relay) {
                Heard::Nothing => true,
                Heard::New => !new_count,
                Heard::Knowing => false,
            }))
        };
        let mut missing = silent(self.own, new_count);
        // One that is only now joining has lost nothing.
        missing.retain(|relay| heard(relay) == Heard::Nothing || self.established.contains(relay));
        let listed = silent(self.listed, new_count || has_enough_witnesses(self.established));
        if !self.is_vouched && 2 * listed.len() >= self.listed.len() {
            missing.extend(listed);
        }
        missing
    }
}

/// Whether acknowledgements wait for the `established` witnesses alone. One would be a machine that can stop trading.
pub(crate) fn has_enough_witnesses<R>(established: &[R]) -> bool {
    established.len() >= 2
}

/// Whether what `relay` has stored may be acknowledged.
pub(crate) fn may_confirm<R: PartialEq>(established: &[R], relay: &R) -> bool {
    !has_enough_witnesses(established) || established.contains(relay)
}

/// Whether one of the operator's `own` relays may be established. Members that are rolled back to before it was added must
/// learn of it from whichever other one they know.
pub(crate) fn may_establish<R: PartialEq>(own: &[R], relay: &R, has_stored_it: impl Fn(&R) -> bool) -> bool {
    own.contains(relay) && own.iter().all(|other| other == relay || has_stored_it(other))
}

#[test]
fn a_cold_start_needs_every_own_relay_and_more_than_half_of_the_listed() {
    let start =
        |own, listed| ColdStart { own, established: own, listed, is_vouched: false, has_signed: true };
    let missing = |start: ColdStart<'_, u8>, knowing: &[u8], new: &[u8]| {
        let heard = |relay: &u8| match (knowing.contains(relay), new.contains(relay)) {
            (true, _) => Heard::Knowing,
            (_, true) => Heard::New,
            _ => Heard::Nothing,
        };
        Vec::from_iter(start.missing(heard).into_iter().copied())
    };
    assert_eq!(missing(start(&[], &[]), &[], &[]), [0; 0]);
    assert_eq!(missing(start(&[], &[1]), &[], &[]), [1]);
    assert_eq!(missing(start(&[], &[1, 2]), &[1], &[]), [2]);
    assert_eq!(missing(start(&[], &[1, 2, 3]), &[1, 3], &[]), [0; 0]);
    assert_eq!(missing(start(&[9], &[1, 2, 3]), &[1, 3], &[]), [9]);
    assert_eq!(missing(start(&[9], &[1, 2, 3]), &[1, 9], &[]), [2, 3]);

    assert_eq!(missing(start(&[], &[1]), &[], &[1]), [1]);
    assert_eq!(missing(start(&[], &[1, 2, 3]), &[1], &[2]), [2, 3]);
    assert_eq!(missing(start(&[], &[1, 2, 3]), &[1], &[2, 3]), [0; 0]);
    assert_eq!(missing(start(&[8, 9], &[1, 2, 3]), &[8, 9], &[1, 2]), [0; 0]);
    assert_eq!(missing(start(&[8, 9], &[1, 2, 3]), &[1, 2, 8], &[9]), [9]);
    assert_eq!(missing(ColdStart { established: &[], ..start(&[8, 9], &[1]) }, &[1], &[8]), [9]);
    assert_eq!(missing(ColdStart { has_signed: false, ..start(&[8, 9], &[1]) }, &[], &[1, 8]), [9]);
    assert_eq!(missing(ColdStart { is_vouched: true, ..start(&[8, 9], &[1]) }, &[], &[8]), [9]);
}
