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

/// The relays that acknowledgements and cold starts rest on.
///
/// One rule joins the two: a cold start ends only once the relays of which it knows nothing could not together have
/// [confirmed](Self::confirm) a trade.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Custodians<R> {
    pub(crate) own: Vec<R>,
    /// Those of the operator's own that are witnesses.
    pub(crate) established: Vec<R>,
    pub(crate) listed: Vec<R>,
}

impl<R: PartialEq> Custodians<R> {
    /// Whether an epoch may be acknowledged, given which relays have stored it.
    pub(crate) fn confirm(&self, has_stored: impl Fn(&R) -> bool) -> bool {
        let others_confirm = || match self.listed.is_empty() {
            true => self.own.is_empty() || self.own.iter().any(&has_stored),
            false => self.half_of_listed(&has_stored),
        };
        self.established.iter().any(&has_stored)
            || (!has_enough_witnesses(&self.established) && others_confirm())
    }

    /// The same for an epoch that is too old for that, given which relays either have it or will never keep it. Waiting
    /// could add no witness's copy.
    pub(crate) fn release(&self, is_settled: impl Fn(&R) -> bool) -> bool {
        self.established.iter().all(&is_settled) && self.confirm(&is_settled)
    }

    /// Any half shares a relay with the majority that a cold start hears.
    fn half_of_listed(&self, counts: impl Fn(&R) -> bool) -> bool {
        2 * self.listed.iter().filter(|relay| counts(relay)).count() >= self.listed.len()
    }

    /// Whether one of the operator's own may be established, given which relays have stored a record that names it. Members
    /// that are rolled back to before it was added must learn of it from whichever other one they know. If they know none,
    /// the listed relays must lead them to the first.
    pub(crate) fn may_establish(&self, relay: &R, has_stored_it: impl Fn(&R) -> bool) -> bool {
        self.own.contains(relay)
            && self.own.iter().all(|other| other == relay || has_stored_it(other))
            && (!self.established.is_empty() || self.half_of_listed(has_stored_it))
    }

    /// The relays that a cold start waits for: each of the operator's own, and unless it is vouched for, the listed ones
    /// until more than half have answered. Waiting for all would give each company a veto.
    ///
    /// A new one counts as silent if its former folder may have confirmed a trade. It counts as heard if the operator
    /// answers for that, and until the log `has_signed` anything, since every relay is new then.
    pub(crate) fn missing(&self, is_vouched: bool, has_signed: bool, heard: impl Fn(&R) -> Heard) -> Vec<&R> {
        let is_unknown = |relay: &R, may_have_confirmed: bool| match heard(relay) {
            Heard::Nothing => true,
            Heard::New => may_have_confirmed && has_signed && !is_vouched,
            Heard::Knowing => false,
        };
        let own = self.own.iter().filter(|relay| is_unknown(relay, self.confirm(|it| it == *relay)));
        let is_unknown = |relay: &R| is_unknown(relay, !has_enough_witnesses(&self.established));
        let needs_listed = !is_vouched && self.half_of_listed(is_unknown);
        own.chain(self.listed.iter().filter(|relay| needs_listed && is_unknown(relay))).collect()
    }
}

/// Whether acknowledgements wait for the `established` witnesses alone. One would be a machine that can stop trading.
pub(crate) fn has_enough_witnesses<R>(established: &[R]) -> bool {
    established.len() >= 2
}

#[cfg(test)]
mod tests {
    use super::*;

    fn relays(own: &[u8], listed: &[u8]) -> Custodians<u8> {
        Custodians { own: own.into(), established: own.into(), listed: listed.into() }
    }

    fn heard(knowing: &[u8], new: &[u8]) -> impl Fn(&u8) -> Heard {
        |relay| match (knowing.contains(relay), new.contains(relay)) {
            (true, _) => Heard::Knowing,
            (_, true) => Heard::New,
            _ => Heard::Nothing,
        }
    }

    #[test]
    fn a_cold_start_needs_every_own_relay_and_more_than_half_of_the_listed() {
        let missing = |relays: Custodians<u8>, knowing: &[u8], new: &[u8]| {
            Vec::from_iter(relays.missing(false, true, heard(knowing, new)).into_iter().copied())
        };
        assert_eq!(missing(relays(&[], &[]), &[], &[]), [0; 0]);
        assert_eq!(missing(relays(&[], &[1]), &[], &[]), [1]);
        assert_eq!(missing(relays(&[], &[1, 2]), &[1], &[]), [2]);
        assert_eq!(missing(relays(&[], &[1, 2, 3]), &[1, 3], &[]), [0; 0]);
        assert_eq!(missing(relays(&[9], &[1, 2, 3]), &[1, 3], &[]), [9]);
        assert_eq!(missing(relays(&[9], &[1, 2, 3]), &[1, 9], &[]), [2, 3]);

        assert_eq!(missing(relays(&[], &[1]), &[], &[1]), [1]);
        assert_eq!(missing(relays(&[], &[1, 2, 3]), &[1], &[2]), [2, 3]);
        assert_eq!(missing(relays(&[], &[1, 2, 3]), &[1], &[2, 3]), [2, 3]);
        assert_eq!(missing(relays(&[], &[1, 2, 3]), &[1, 2], &[3]), [0; 0]);
        assert_eq!(missing(relays(&[8, 9], &[1, 2, 3]), &[8, 9], &[1, 2]), [0; 0]);
        assert_eq!(missing(relays(&[8, 9], &[1, 2, 3]), &[1, 2, 8], &[9]), [9]);
        assert_eq!(missing(relays(&[8, 9], &[1, 2, 3]), &[1, 2, 3, 8], &[9]), [9]);
        assert_eq!(missing(Custodians { established: vec![], ..relays(&[8, 9], &[1]) }, &[1], &[8]), [9]);
        assert_eq!(relays(&[8, 9], &[1]).missing(false, false, heard(&[], &[1, 8])), [&9]);
        assert_eq!(relays(&[8, 9], &[1]).missing(true, true, heard(&[], &[8])), [&9]);
    }

    #[test]
    fn an_epoch_that_has_expired_somewhere_waits_for_every_witness() {
        let release = |relays: Custodians<u8>, settled: &[u8]| relays.release(|it| settled.contains(it));
        assert!(!release(relays(&[8, 9], &[1]), &[1, 8]) && release(relays(&[8, 9], &[1]), &[8, 9]));
        assert!(!release(relays(&[9], &[1]), &[1]) && release(relays(&[9], &[1]), &[9]));
        assert!(!release(relays(&[], &[1, 2, 3]), &[1]) && release(relays(&[], &[1, 2, 3]), &[1, 2]));
    }
}
