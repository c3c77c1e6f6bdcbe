//! Decides when a restore may end. It does no I/O and imports nothing, so the models run this very file.
//!
//! The caller asks for the [next](Checklist::next) check, gathers the evidence, and [notes](Checklist::note) the outcome.
//! A check takes time, so the list starts again whenever one fails, or the basis on which the earlier ones passed changes.

/// What is to be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Case {
    /// Whether a member that has lost something may trust its log again, although no sound majority runs beside it.
    Restore,
    /// Whether the leader may start a new timeline.
    Branch,
}

/// One piece of evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    /// The operator has said which relays and members exist, and which are given up.
    Plan,
    /// Every witness that is not given up has answered.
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
