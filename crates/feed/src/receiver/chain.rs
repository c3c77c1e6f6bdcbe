//! Checks epochs as they come, and lets them through in order if they continue the history that was checked before.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tickproof_core::codec::Malformed;
use tickproof_core::{Epoch, Keyring, Rejection, SignedHead};
use tickproof_forest::SignedBody;

use crate::wire::{Fork, KeyedHead, Parcel};

/// How far epochs are taken beyond the last one rebuilt, and how many heads are remembered.
pub(super) const WINDOW_EPOCHS: u64 = 64;

/// Why an upstream is left.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// It sent what the exchange did not sign.
    #[error(transparent)]
    Lie(#[from] Rejection),
    /// It sent what the exchange did sign, in another history.
    #[error("{0}")]
    Fork(Box<Fork>),
}

impl From<Malformed> for Fault {
    fn from(malformed: Malformed) -> Self {
        Self::Lie(malformed.into())
    }
}

pub(super) struct Chain {
    /// Knows the keys as of the last epoch let through. A newer head must not retire a key that others still need.
    keyring: Keyring,
    /// The newest heads that were let through, oldest first.
    heads: VecDeque<SignedHead>,
    /// A later head that was checked before a restart. Nothing is let through until it is known to lead there.
    floor: Option<SignedHead>,
    /// Epochs that continue `heads`, and wait for the floor or to be taken.
    linked: VecDeque<Parcel>,
    /// Later ones, each with the upstream that gave it.
    early: BTreeMap<Epoch, (Parcel, usize)>,
    /// The first epoch that the forest lacks.
    pub rebuilt: Epoch,
}

impl Chain {
    pub fn new(keyring: Keyring, latest: Option<SignedHead>, floor: Option<SignedHead>) -> Self {
        let rebuilt = latest.map_or(Epoch(0), |latest| latest.head.epoch.next());
        let floor = floor.filter(|floor| floor.head.epoch >= rebuilt);
        let (linked, early) = Default::default();
        Self { keyring, heads: latest.into_iter().collect(), floor, linked, early, rebuilt }
    }

    /// The head that the next epoch must name.
    fn last(&self) -> Option<SignedHead> {
        self.linked.back().map(|parcel| parcel.signed().head).or(self.heads.back().copied())
    }

    /// The newest head that was ever checked.
    pub fn held(&self) -> Option<SignedHead> {
        self.floor.or(self.last())
    }

    /// The first epoch that is needed.
    pub fn next(&self) -> Epoch {
        self.last().map_or(Epoch(0), |last| last.head.epoch.next())
    }

    /// The epochs that there is room for.
    pub fn room(&self) -> Range<Epoch> {
        let base = if self.floor.is_some() { self.next() } else { self.rebuilt };
        self.next()..Epoch(base.0 + WINDOW_EPOCHS)
    }

    pub fn needs(&self, epoch: Epoch) -> bool {
        self.room().contains(&epoch) && !self.early.contains_key(&epoch)
    }

    /// Starts again after a checkpoint.
    pub fn restart_at(&mut self, latest: SignedHead) {
        *self = Self::new(self.keyring.clone(), Some(latest), None);
    }

    /// The fork that a genuine head shows, if another was checked for its epoch.
    pub fn contradicts(&self, other: SignedHead) -> Option<Fork> {
        let held = *self.heads.iter().chain(&self.floor).find(|held| held.head.epoch == other.head.epoch)?;
        (held.head != other.head).then_some(Fork { held, other })
    }

    /// Checks and holds an epoch that is [needed](Self::needs).
    pub fn offer(&mut self, upstream: usize, epoch: Epoch, parcel: Parcel) -> Result<(), Rejection> {
        let keyring = &mut self.keyring.clone();
        KeyedHead::of(parcel.signed()).verify(keyring)?;
        in_place(epoch, parcel.signed().check(keyring)?.epoch())?;
        self.early.insert(epoch, (parcel, upstream));
        Ok(())
    }

    /// Checks a body that has come ahead of its head. As with a head, only a genuine one is excused for a retired key.
    pub fn check_body(&self, epoch: Epoch, body: &SignedBody) -> Result<(), Rejection> {
        let by_any_key = || body.check(&mut Keyring::new(*self.keyring.feed(), 0));
        body.check(&mut self.keyring.clone()).or_else(|error| by_any_key().and(Err(error)))?;
        in_place(epoch, body.epoch())
    }

    /// Links the epochs that are now in order. An error names the upstream that gave one of another history.
    pub fn link(&mut self) -> Result<(), (usize, Box<Fork>)> {
        while let Some((parcel, upstream)) = self.early.remove(&self.next()) {
            let signed = parcel.signed();
            let follows =
                |held: &SignedHead| signed.details.previous == held.head.digest(self.keyring.feed());
            let broken =
                self.last().filter(|held| !follows(held)).map(|held| Fork { held, other: signed.head });
            if let Some(fork) = broken.or(self.contradicts(signed.head)) {
                // Which side the epochs before the floor are on is not known.
                self.linked.retain(|_| self.floor.is_none());
                self.early.retain(|_, (_, giver)| *giver != upstream);
                return Err((upstream, Box::new(fork)));
            }
            self.floor.take_if(|floor| floor.head.epoch == signed.epoch());
            self.linked.push_back(parcel);
        }
        Ok(())
    }

    /// The next epoch to let through.
    pub fn take(&mut self) -> Option<Parcel> {
        let parcel = self.linked.pop_front_if(|_| self.floor.is_none())?;
        // It was checked when it came. This retires the keys before its own.
        let _ = KeyedHead::of(parcel.signed()).verify(&mut self.keyring);
        self.heads.drain(..self.heads.len().saturating_sub(WINDOW_EPOCHS as usize));
        self.heads.push_back(parcel.signed().head);
        Some(parcel)
    }
}

fn in_place(expected: Epoch, got: Epoch) -> Result<(), Rejection> {
    if got == expected { Ok(()) } else { Err(Rejection::OutOfPlace { expected, got }) }
}
