//! Who the witnesses are: the operator's relays on whose word trades are acknowledged. Only the log says so.
//!
//! They change in two entries. The first names the new set beside the former one, and whatever needs a majority then needs one
//! of each. The second drops the former set, once both majorities have stored an epoch that was closed after the first.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use tickproof_feed::wire::endpoint;

/// The witnesses' addresses. A log from before release 0.6.0 names none until its first leader has done so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witnesses {
    /// Those that count from now on.
    pub present: BTreeSet<String>,
    /// Those that counted before a change that has not finished.
    pub former: Option<BTreeSet<String>>,
    /// The one of `present` that keeps all history. Only a feed on one machine may have none.
    pub archive: Option<String>,
    /// When the operator last changed them, by which a recovery tells the newer of two copies.
    pub changed_ms: u64,
}

impl Witnesses {
    /// The archive and the `others`, which may name it again.
    pub(crate) fn new(archive: Option<String>, others: impl IntoIterator<Item = String>) -> Self {
        let mut seen = BTreeSet::new();
        let all = archive.clone().into_iter().chain(others);
        let present = all.filter(|address| seen.insert(endpoint(address).to_owned())).collect();
        Self { present, former: None, archive, changed_ms: 0 }
    }

    /// Each set of which a majority is needed.
    pub fn sets(&self) -> impl Iterator<Item = &BTreeSet<String>> {
        [&self.present].into_iter().chain(&self.former)
    }

    /// Everyone in those sets.
    pub fn all(&self) -> BTreeSet<String> {
        self.sets().flatten().cloned().collect()
    }

    /// Whether `address` leads to one of them.
    pub fn contains(&self, address: &str) -> bool {
        self.sets().flatten().any(|witness| endpoint(witness) == endpoint(address))
    }

    /// Whether `holds` is true of more than half of each set. It never is while the log names nobody.
    pub fn is_majority(&self, holds: impl Fn(&str) -> bool) -> bool {
        self.sets().all(|set| 2 * set.iter().filter(|witness| holds(witness)).count() > set.len())
    }

    /// Those that a recovery must hear, if its log has these and the operator's folder has `recorded` some. The folder records
    /// a change only once that has finished, and most of the new set then hold all that the former had confirmed.
    pub(crate) fn beside(&self, recorded: &Self) -> Vec<Self> {
        let is_replaced = recorded.changed_ms > self.changed_ms;
        (!is_replaced).then_some(self).into_iter().chain([recorded]).cloned().collect()
    }

    /// The entry that finishes a change.
    pub fn settled(&self) -> Self {
        Self { former: None, ..self.clone() }
    }

    /// Applies an entry. Any set may be the first, or follow while the log `is_recovering`.
    pub(crate) fn change(&mut self, next: Self, is_recovering: bool) -> Result<(), String> {
        if next.present.is_empty() || next.archive.as_ref().is_some_and(|it| !next.present.contains(it)) {
            return Err("a feed needs a witness, and its archive must be one".into());
        }
        let is_free = next.former.is_none() && (is_recovering || self.present.is_empty());
        let differences = [(&self.present, &next.present), (&next.present, &self.present)];
        let begins = self.former.is_none()
            && next.former.as_ref() == Some(&self.present)
            && differences.iter().all(|(these, those)| these.difference(those).count() <= 1);
        if !(is_free || begins || next == *self || next == self.settled()) {
            return Err("the witnesses change one at a time, and another change has come first".into());
        }
        *self = next;
        Ok(())
    }
}

impl fmt::Display for Witnesses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.all()).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a witness.
    fn named(present: &str, former: Option<&str>) -> Witnesses {
        let set = |letters: &str| letters.chars().map(String::from).collect();
        Witnesses { present: set(present), former: former.map(set), ..Witnesses::default() }
    }

    #[test]
    fn a_change_needs_a_majority_of_both_sets() {
        let is_majority = |witnesses: Witnesses, these: &str| witnesses.is_majority(|it| these.contains(it));
        assert!(!is_majority(named("", None), "abc"));
        assert_eq!(["a", "ax", "ac"].map(|it| is_majority(named("abc", None), it)), [false, false, true]);
        assert_eq!(
            ["ac", "ad", "ab", "acd"].map(|it| is_majority(named("abd", Some("abc")), it)),
            [false, false, true, true]
        );
    }

    #[test]
    fn only_a_recovery_changes_more_than_one_or_skips_the_joint_entry() {
        let follows = |mut from: Witnesses, next| from.change(next, false).is_ok();
        assert!(follows(named("", None), named("abc", None)));
        assert!(follows(named("abc", None), named("abd", Some("abc"))));
        assert!(follows(named("abd", Some("abc")), named("abd", None)));
        assert!(!follows(named("abc", None), named("abd", None)));
        assert!(!follows(named("abc", None), named("ade", Some("abc"))));
        assert!(!follows(named("abd", Some("abc")), named("abe", Some("abd"))));
        assert!(!follows(named("a", None), named("", Some("a"))));
        assert!(named("abd", Some("abc")).change(named("xyz", None), true).is_ok());
    }
}
