//! The last epochs, encoded once for all followers.

use std::collections::VecDeque;

use bytes::Bytes;
use tickproof_core::Epoch;
use tickproof_forest::SignedEpoch;

use crate::wire::Have;

/// Epochs kept: two pages, so that a follower that starts from the last checkpoint needs no disk.
const MAX_EPOCHS: usize = 64;
/// Their bytes, beside those of the newest.
const MAX_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Recent {
    /// Of consecutive epochs, up to the one that `newest` announces.
    frames: VecDeque<Bytes>,
    bytes: usize,
    newest: Option<Have>,
}

impl Recent {
    /// The first epoch not held.
    pub fn end(&self) -> Epoch {
        self.newest.map_or(Epoch(0), |have| have.head.head.epoch.next())
    }

    /// The first epoch held.
    pub fn start(&self) -> Epoch {
        Epoch(self.end().0 - self.frames.len() as u64)
    }

    pub fn newest(&self) -> Option<Have> {
        self.newest
    }

    pub fn get(&self, epoch: Epoch) -> Option<Bytes> {
        self.frames.get(usize::try_from(epoch.0.checked_sub(self.start().0)?).ok()?).cloned()
    }

    /// Adds an epoch, unless a later one is held. One that leaves a gap replaces all the others.
    pub fn push(&mut self, signed: &SignedEpoch, frame: Bytes) {
        let (epoch, end) = (signed.head.head.epoch, self.end());
        if epoch < end {
            return;
        }
        while (epoch > end || self.frames.len() >= MAX_EPOCHS || self.bytes > MAX_BYTES)
            && let Some(oldest) = self.frames.pop_front()
        {
            self.bytes -= oldest.len();
        }
        self.bytes += frame.len();
        self.newest =
            Some(Have { delegation: signed.delegation, head: signed.head, bytes: frame.len() as u64 });
        self.frames.push_back(frame);
    }
}
