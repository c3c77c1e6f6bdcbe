//! Batches nonces into roots, and hands each member its share of the answer.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_core::{Delegation, Epoch, MS, Nanos, Nonce, TimeProof};
use tickproof_forest::Tree;
use tokio::sync::Notify;

use crate::meters::Meters;
use crate::wire::MAX_ROOTS;

/// A relay's own nonces that may wait for a batch: a whole site's subscribers, three times over.
const MAX_WAITING: usize = 1 << 17;
/// A root that this many later epochs have not answered is lost. The next two may both be honest answers.
const LOST_AFTER_EPOCHS: u64 = 3;
/// It is never lost sooner than this, however quickly epochs come.
const LOST_AFTER: Nanos = 250 * MS;

/// Too many nonces are waiting, because the exchange has not answered for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many nonces are waiting for the exchange")]
pub struct Busy;

/// The checked answer to some nonces.
#[derive(Clone, Debug)]
pub struct Proofs {
    batch: Arc<(Tree, Delegation, TimeProof)>,
    first: usize,
}

impl Proofs {
    /// The proof for the nonce at `index` among those handed in.
    pub fn get(&self, index: usize) -> TimeProof {
        let (tree, _, proof) = &*self.batch;
        proof.nested(tree.path(self.first + index))
    }

    /// Of the key that signed the proofs' head.
    pub fn delegation(&self) -> &Delegation {
        &self.batch.1
    }

    /// The epoch that committed the nonces.
    pub fn epoch(&self) -> Epoch {
        self.batch.2.head.head.epoch
    }
}

type Done = Box<dyn FnOnce(Proofs) + Send>;

#[derive(Default)]
struct Batch {
    nonces: Vec<Nonce>,
    /// Who waits, and where their nonces start.
    waiters: Vec<(usize, Done)>,
}

/// A batch whose root has left.
struct Flight {
    tree: Tree,
    waiters: Vec<(usize, Done)>,
    /// When it last left, and the first epoch unknown then.
    left: (Nanos, Epoch),
}

#[derive(Default)]
struct State {
    waiting: Batch,
    /// At most [`MAX_ROOTS`]. Beyond that the next batch just grows.
    flights: HashMap<Nonce, Flight>,
    last_left: Option<Nanos>,
}

/// The roots to send now.
#[derive(Debug, Default)]
pub(crate) struct Departures {
    pub new: Option<Nonce>,
    pub lost: Vec<Nonce>,
    /// When the waiting batch may leave.
    pub next: Option<Nanos>,
}

#[derive(Default)]
pub(crate) struct Batcher {
    state: Mutex<State>,
    /// Signals that a batch has its first member, or that there is room for its flight.
    pub stirred: Notify,
}

impl Batcher {
    /// Adds a relay's own nonces.
    pub fn offer(&self, nonces: &[Nonce], done: impl FnOnce(Proofs) + Send + 'static) -> Result<(), Busy> {
        if self.state.lock().waiting.nonces.len() + nonces.len() > MAX_WAITING {
            return Err(Busy);
        }
        self.offer_counted(nonces, done);
        Ok(())
    }

    /// Adds nonces that the caller has counted against a limit of its own, so that they crowd out no others.
    pub fn offer_counted(&self, nonces: &[Nonce], done: impl FnOnce(Proofs) + Send + 'static) {
        if nonces.is_empty() {
            return;
        }
        let waiting = &mut self.state.lock().waiting;
        if waiting.nonces.is_empty() {
            self.stirred.notify_one();
        }
        waiting.waiters.push((waiting.nonces.len(), Box::new(done)));
        // No random nonce is a marker. One that was would be in its neighbour's path, as if the exchange had stopped.
        let harmless = |nonce: &Nonce| TimeProof::read_marker(nonce).map_or(*nonce, |_| Nonce::default());
        waiting.nonces.extend(nonces.iter().map(harmless));
    }

    /// What must leave at `now`, when the epochs before `end` are known to be signed. New roots leave at
    /// least `gap` apart, and at once after a quiet spell.
    pub fn depart(&self, now: Nanos, end: Epoch, gap: Nanos, meters: &Meters) -> Departures {
        let state = &mut *self.state.lock();
        let mut departures = Departures::default();
        for (root, flight) in &mut state.flights {
            let lost =
                |(at, then): (Nanos, Epoch)| end.0 >= then.0 + LOST_AFTER_EPOCHS && now >= at + LOST_AFTER;
            if lost(flight.left) {
                flight.left = (now, end);
                departures.lost.push(*root);
            }
        }
        meters.nonce_roots_reoffered.add(departures.lost.len());
        if state.waiting.nonces.is_empty() || state.flights.len() >= MAX_ROOTS {
            return departures;
        }
        departures.next = state.last_left.map(|last| last + gap).filter(|next| *next > now);
        if departures.next.is_none() {
            let Batch { nonces, waiters } = std::mem::take(&mut state.waiting);
            // A random leaf keeps roots apart, so that a root that comes round a loop is never its own member.
            let tree = Tree::new(nonces.into_iter().chain([tickproof_core::Digest(rand::random())]));
            departures.new = Some(tree.root());
            state.flights.insert(tree.root(), Flight { tree, waiters, left: (now, end) });
            state.last_left = Some(now);
            meters.nonce_roots_offered.add(1);
        }
        departures
    }

    /// The roots that wait for an answer.
    pub fn awaited(&self) -> Vec<Nonce> {
        self.state.lock().flights.keys().copied().collect()
    }

    /// Answers the members of the batch with this root. The proof has been checked.
    pub fn answer(&self, root: &Nonce, delegation: Delegation, proof: TimeProof) {
        let Some(flight) = self.state.lock().flights.remove(root) else { return };
        self.stirred.notify_one();
        let batch = Arc::new((flight.tree, delegation, proof));
        for (first, done) in flight.waiters {
            done(Proofs { batch: batch.clone(), first });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Nanos = 10 * MS;

    #[test]
    fn roots_leave_at_once_when_idle_and_a_gap_apart_when_busy() {
        let (batcher, meters, start) = (Batcher::default(), Meters::default(), 0);
        let mut left = Vec::new();
        for ms in 0..35 {
            batcher.offer(&[Nonce::default()], drop).unwrap();
            let departures = batcher.depart(start + ms * MS, Epoch(0), GAP, &meters);
            assert_eq!(departures.next.is_some(), departures.new.is_none());
            left.extend(departures.new.map(|_| ms));
        }
        assert_eq!(left, [0, 10, 20, 30]);
    }

    #[test]
    fn an_outage_bounds_what_waits_and_nothing_leaves_again_until_epochs_pass() {
        let (batcher, meters, mut now) = (Batcher::default(), Meters::default(), 0);
        let nonces = [Nonce::default(); 512];
        while batcher.offer(&nonces, drop).is_ok() {
            now += GAP;
            assert!(batcher.depart(now, Epoch(7), GAP, &meters).lost.is_empty());
        }
        assert_eq!(meters.nonce_roots_offered.get(), MAX_ROOTS as u64);
        assert!(batcher.depart(now, Epoch(9), GAP, &meters).lost.is_empty());
        assert_eq!(batcher.depart(now, Epoch(10), GAP, &meters).lost.len(), MAX_ROOTS);
        assert!(batcher.depart(now, Epoch(99), GAP, &meters).lost.is_empty());
    }

    #[test]
    fn no_caller_can_put_a_marker_into_the_paths_of_others() {
        let batcher = Batcher::default();
        batcher.offer(&[TimeProof::marker(Epoch::MAX)], drop).unwrap();
        let nonces = &batcher.state.lock().waiting.nonces;
        assert_eq!(Vec::from_iter(nonces.iter().map(TimeProof::read_marker)), [None]);
    }
}
