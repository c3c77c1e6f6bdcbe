//! The parts of a fixed interval count only all together, once, and from one history. So no cut or join of recordings
//! changes their sum.

use std::collections::BTreeMap;

use tickproof_core::{Answer, Epoch, HistoryMark};

use super::branches::Branches;

/// Those that wait for the rest.
#[derive(Debug)]
pub(super) struct Parts {
    count: u64,
    /// The edge of the query's `AS OF`, up to which every part depends on amendments.
    as_of: Epoch,
    /// Of each epoch, the one that was proven last.
    answers: BTreeMap<Epoch, Answer>,
    /// That of the latest history among them.
    latest: HistoryMark,
    /// The last that was not shown to hold in that history. The search for another starts there.
    stranger: Epoch,
}

impl Parts {
    pub fn new(count: u64, as_of: Epoch) -> Self {
        Self { count, as_of, answers: BTreeMap::new(), latest: HistoryMark::default(), stranger: Epoch(0) }
    }

    pub fn add(&mut self, answer: Answer) {
        self.latest = std::cmp::max_by_key(self.latest, answer.mark(), HistoryMark::era);
        if self.answers.get(&answer.epoch()).is_none_or(|other| other.mark().era() <= answer.mark().era()) {
            self.answers.insert(answer.epoch(), answer);
        }
    }

    /// Whether no part is missing, of whatever history.
    pub fn has_all(&self) -> bool {
        self.answers.len() as u64 == self.count
    }

    /// Whether all are there, and shown to hold in one history.
    pub fn is_whole(&mut self, branches: &Branches) -> bool {
        let is_stranger = |(epoch, answer): &(&Epoch, &Answer)| {
            branches.shared(answer.mark(), self.latest) < Some(epoch.next().max(self.as_of))
        };
        let mut all = self.answers.range(self.stranger..).chain(self.answers.range(..self.stranger));
        self.has_all() && all.find(is_stranger).map(|(epoch, _)| self.stranger = *epoch).is_none()
    }

    pub fn into_answers(self) -> Vec<Answer> {
        self.answers.into_values().collect()
    }
}
