//! Passes nonces upstream, and their proofs back with advice on spreading.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::evidence::Evidence;
use tickproof_core::{Epoch, Nanos, Nonce};
use tickproof_delivery::relay::{Asker, Relay, Source};
use tickproof_feed::{Follower, Proofs};
use tickproof_proving::Proving;

use crate::Config;
use crate::mailbox::{Mail, Mailbox};

/// New subscribers that may share an epoch before the relay asks them to spread over one more.
const JOINS_PER_PHASE: usize = 100;
/// Nonces that wait while the feed takes no more. Further ones are dropped, and their subscribers ask again.
const MAX_WAITING: usize = 1 << 16;

pub(super) struct Nonces {
    /// Those that have not gone upstream yet.
    waiting: Vec<(Asker, Nonce)>,
    /// Proofs of an epoch that the machine may not have yet.
    proven: VecDeque<(Vec<(Asker, Nonce)>, Proofs)>,
    /// The joiners who have been answered since the machine's newest epoch came, and its end. One epoch's proofs
    /// may come in many turns.
    answered: (usize, Epoch),
    workers: usize,
    widest_spread: usize,
}

impl Nonces {
    pub fn new(config: &Config) -> Self {
        let widest_spread = config.epochs_in(Duration::from_secs(1)).clamp(1, u8::MAX.into()) as usize;
        Self {
            waiting: Vec::new(),
            proven: VecDeque::new(),
            answered: (0, Epoch(0)),
            workers: config.threads,
            widest_spread,
        }
    }

    pub fn add(&mut self, asker: Asker, nonce: Nonce) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push((asker, nonce));
        }
    }

    pub fn offer(&mut self, follower: &Follower, mailbox: &Arc<Mailbox>) {
        if self.waiting.is_empty() {
            return;
        }
        let (askers, mailbox) = (self.waiting.clone(), mailbox.clone());
        let nonces = askers.iter().map(|(_, nonce)| *nonce).collect();
        if follower.prove(nonces, move |proofs| mailbox.post(Mail::Time(askers, proofs))).is_ok() {
            self.waiting.clear();
        }
    }

    pub fn take_proofs(&mut self, askers: Vec<(Asker, Nonce)>, proofs: Proofs) {
        self.proven.push_back((askers, proofs));
    }

    /// Hands over the proofs whose epoch the machine can serve. A crowd of joiners is spread over up to a second.
    pub fn answer(&mut self, machine: &mut Relay<Proving>, now: Nanos) {
        let (end, key_serial) = (machine.source().end(), machine.source().key_serial());
        let count = self.proven.iter().take_while(|(_, proofs)| proofs.epoch() < end).count();
        let askers = self.proven.iter().take(count).flat_map(|(askers, _)| askers);
        let earlier = if self.answered.1 == end { self.answered.0 } else { 0 };
        self.answered = (earlier + askers.filter(|(asker, _)| asker.joins()).count(), end);
        let joiners = self.answered.0 * self.workers;
        let (spread, mut evidence) =
            ((1 + joiners / JOINS_PER_PHASE).min(self.widest_spread) as u8, Vec::new());
        for (mut askers, proofs) in self.proven.drain(..count) {
            // A subscriber that has seen the new key rejects the old.
            if proofs.delegation().serial != key_serial {
                self.waiting.append(&mut askers);
            }
            for (index, (asker, _)) in askers.into_iter().enumerate() {
                evidence.clear();
                Evidence::Time { spread, proof: Box::new(proofs.get(index)) }.encode(&mut evidence);
                machine.handle_time(asker, &evidence, now);
            }
        }
    }
}
