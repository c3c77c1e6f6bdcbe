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

/// The silent relays that a cold start waits for: each of the operator's `own`, and the `listed` ones until more than half
/// have answered. Waiting for all would give each company a veto.
pub(crate) fn missing_witnesses<'a, R>(
    own: &'a [R],
    listed: &'a [R],
    has_answered: impl Fn(&R) -> bool,
) -> Vec<&'a R> {
    let silent = |relays: &'a [R]| relays.iter().filter(|relay| !has_answered(relay));
    let lacks_majority = 2 * silent(listed).count() >= listed.len();
    silent(own).chain(silent(listed).filter(|_| lacks_majority)).collect()
}

#[test]
fn a_cold_start_needs_every_own_relay_and_more_than_half_of_the_listed() {
    let missing = |own: &[u8], listed: &[u8], answered: &[u8]| {
        Vec::from_iter(missing_witnesses(own, listed, |relay| answered.contains(relay)).into_iter().copied())
    };
    assert_eq!(missing(&[], &[], &[]), [0; 0]);
    assert_eq!(missing(&[], &[1], &[]), [1]);
    assert_eq!(missing(&[], &[1, 2], &[1]), [2]);
    assert_eq!(missing(&[], &[1, 2, 3], &[1, 3]), [0; 0]);
    assert_eq!(missing(&[9], &[1, 2, 3], &[1, 3]), [9]);
    assert_eq!(missing(&[9], &[1, 2, 3], &[1, 9]), [2, 3]);
}
