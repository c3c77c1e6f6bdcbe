//! The keys that started the last timelines. They tell the branches to a subscriber who missed them.

use std::cmp::Reverse;

use tickproof_core::{Delegation, Epoch, Stint, Timeline};
use tickproof_forest::{Unavailable, View};

/// Each costs a read of one epoch, during which no subscriber is served.
const MOST_STINTS: usize = 16;

#[derive(Default)]
pub(crate) struct Branches {
    /// Newest first.
    pub keys: Vec<Delegation>,
    /// The first epochs of stints, until their files have come.
    unread: Vec<Epoch>,
}

impl Branches {
    /// Takes the key of a view. The relay may have missed earlier ones or restarted since, so its history is to be read
    /// too, where each recovery has begun a stint.
    pub fn note_key(&mut self, view: &View, key: Delegation) {
        let stints = if view.timeline() == Timeline(0) { &[] } else { view.lineage().stints };
        self.unread = stints.iter().rev().take(MOST_STINTS).map(Stint::first).collect();
        self.add(key);
    }

    pub fn read_history(&mut self, view: &View) {
        for epoch in std::mem::take(&mut self.unread) {
            match view.epoch(epoch) {
                Ok(signed) => self.add(signed.delegation),
                Err(Unavailable::Missing(_)) => self.unread.push(epoch),
                Err(_) => {}
            }
        }
    }

    fn add(&mut self, key: Delegation) {
        if key.starts_timeline() {
            self.keys.insert(0, key);
            self.keys.sort_by_key(|key| Reverse(key.serial));
            self.keys.dedup_by_key(|key| key.serial);
            self.keys.truncate(Timeline::BRANCHES_SHOWN);
        }
    }
}
