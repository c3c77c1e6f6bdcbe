//! Checks epochs as they come, and puts them in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tickproof_core::codec::Encoded;
use tickproof_core::{Delegation, Epoch, Keyring, Rejection};
use tickproof_forest::SignedEpoch;

use super::pull::Gap;

/// How far epochs are taken beyond the last one rebuilt. It is no more than a server keeps in memory, so
/// that what is announced can be served.
const WINDOW_EPOCHS: u64 = 64;

/// An epoch that the exchange signed, and the frame that brought it.
pub(super) type Checked = (Arc<SignedEpoch>, Bytes);

pub(super) struct Intake {
    /// Knows the keys as of `next`. A newer head must not retire a key that earlier epochs still need.
    keyring: Keyring,
    next: Epoch,
    early: BTreeMap<Epoch, Checked>,
}

impl Intake {
    pub fn new(keyring: Keyring, next: Epoch) -> Self {
        Self { keyring, next, early: BTreeMap::new() }
    }

    /// The first epoch not yet passed on.
    pub fn next(&self) -> Epoch {
        self.next
    }

    pub fn restart_at(&mut self, next: Epoch) {
        self.next = next;
        self.early.retain(|epoch, _| *epoch >= next);
    }

    /// The epochs to get next, when those before `rebuilt` are rebuilt.
    pub fn gap(&self, rebuilt: Epoch) -> Gap {
        let room = Epoch(rebuilt.0 + WINDOW_EPOCHS);
        Gap { from: self.next, to: self.early.keys().next().map_or(room, |held| room.min(*held)) }
    }

    pub fn has_room(epoch: Epoch, rebuilt: Epoch) -> bool {
        epoch.0 < rebuilt.0 + WINDOW_EPOCHS
    }

    /// Checks and holds an epoch. False means that it is not needed, or that there is no room for it yet.
    /// Unless this fails, the exchange has signed an epoch with that number.
    pub fn offer(
        &mut self,
        epoch: Epoch,
        bytes: &[u8],
        frame: Bytes,
        rebuilt: Epoch,
    ) -> Result<bool, Rejection> {
        if epoch < self.next || self.early.contains_key(&epoch) {
            return Ok(false);
        }
        let (signed, mut keyring) = (SignedEpoch::from_bytes(bytes)?, self.keyring.clone());
        admit(&mut keyring, &signed.delegation)?;
        let got = signed.check(&mut keyring)?.epoch();
        if got != epoch {
            return Err(Rejection::OutOfPlace { expected: epoch, got });
        }
        if !Self::has_room(epoch, rebuilt) {
            return Ok(false);
        }
        if epoch == self.next {
            self.keyring = keyring;
        }
        self.early.insert(epoch, (Arc::new(signed), frame));
        Ok(true)
    }

    /// The next epoch, if it is here.
    pub fn take(&mut self) -> Option<Checked> {
        let checked = self.early.remove(&self.next)?;
        self.next = self.next.next();
        Some(checked)
    }
}

/// Admits a key. An honest source may use a retired one, so that error is kept for genuine delegations.
pub(super) fn admit(keyring: &mut Keyring, delegation: &Delegation) -> Result<(), Rejection> {
    keyring
        .admit(delegation)
        .or_else(|error| Keyring::new(*keyring.feed(), 0).admit(delegation).and(Err(error)))
}
