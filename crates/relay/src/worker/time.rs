//! Passes nonces upstream, and their proofs back with advice on spreading.

use std::time::Duration;

use tickproof_core::Nonce;
use tickproof_feed::Proofs;

use super::Worker;
use crate::mail::{Key, Mail};

/// New subscribers that may share an epoch before the relay asks them to spread over one more.
const JOINS_PER_PHASE: usize = 100;

/// Proofs whose subscribers have not all been told.
pub(super) struct Answers {
    askers: Vec<(Key, Nonce)>,
    proofs: Proofs,
    spread: Option<u8>,
}

impl Answers {
    pub fn new(askers: Vec<(Key, Nonce)>, proofs: Proofs) -> Self {
        Self { askers, proofs, spread: None }
    }
}

impl Worker<'_> {
    pub(super) fn ask_time(&mut self) {
        if self.cx.nonces.is_empty() {
            return;
        }
        let (askers, mailbox) =
            (self.cx.nonces.clone(), self.cx.shared.mailboxes[usize::from(self.index)].clone());
        let nonces = askers.iter().map(|(_, nonce)| *nonce).collect();
        if self.cx.follower.prove(nonces, move |proofs| mailbox.post(Mail::Time(askers, proofs))).is_ok() {
            self.cx.nonces.clear();
        } else {
            // Only those of open connections wait, which bounds them.
            let open = |key: Key| self.connections.get(key.slot as usize).is_some_and(|held| held.key == key);
            self.cx.nonces.retain(|(key, _)| open(*key));
        }
    }

    /// Answers one nonce, once this worker can serve the epoch that it proves. Says whether it did.
    pub(super) fn answer_time(&mut self) -> bool {
        let end = self.cx.end();
        let Some(mut answers) = self.times.pop_front_if(|answers| answers.proofs.epoch() < end) else {
            return false;
        };
        if !self.cx.is_current(answers.proofs.delegation()) {
            self.cx.nonces.append(&mut answers.askers);
        }
        if let Some(&(key, _)) = answers.askers.last() {
            let spread = answers.spread.unwrap_or_else(|| self.advise(&answers));
            answers.askers.pop();
            let proof = answers.proofs.get(answers.askers.len());
            self.visit_key(key, |connection, cx| connection.tell_time(proof, spread, cx));
            self.times.push_front(Answers { spread: Some(spread), ..answers });
        }
        true
    }

    /// Sets the spread for all who wait: 1 for a few, and up to a second of epochs for a crowd.
    fn advise(&mut self, first: &Answers) -> u8 {
        let config = &self.cx.shared.config;
        let joins = |(key, _): &&(Key, Nonce)| {
            self.connections.get(key.slot as usize).is_some_and(|c| !c.is_seated())
        };
        let joining =
            self.times.iter().chain([first]).flat_map(|answers| &answers.askers).filter(joins).count();
        let most = config.epochs_in(Duration::from_secs(1)).clamp(1, u8::MAX.into());
        let spread = (1 + joining * config.threads / JOINS_PER_PHASE).min(most as usize) as u8;
        self.times.iter_mut().for_each(|answers| answers.spread = Some(spread));
        spread
    }
}
