//! The newest trains of several fragments, kept so that their holes can be filled.

use std::collections::VecDeque;

use tickproof_protocol::Train;

use crate::relay::tuning::RECENT_BYTES;

/// One buffer for all leases, in which the oldest bytes make room.
#[derive(Default)]
pub(in crate::relay) struct Recent {
    bytes: VecDeque<u8>,
    /// How many have made room so far.
    dropped: u64,
}

/// Where a train was put.
#[derive(Clone, Copy)]
pub(in crate::relay) struct Kept {
    pub number: u8,
    pub count: u8,
    pub datagram_bytes: u16,
    length: u32,
    start: u64,
}

impl Recent {
    pub fn keep(&mut self, train: &Train<'_>) -> Kept {
        let excess = (self.bytes.len() + train.bytes.len()).saturating_sub(RECENT_BYTES);
        self.bytes.drain(..excess);
        self.dropped += excess as u64;
        let (start, needed) = (self.dropped + self.bytes.len() as u64, self.bytes.len() + train.bytes.len());
        self.bytes.reserve_exact(needed.next_power_of_two() - self.bytes.len());
        self.bytes.extend(train.bytes);
        Kept {
            number: train.number,
            count: train.count() as u8,
            datagram_bytes: train.datagram_bytes as u16,
            length: train.bytes.len() as u32,
            start,
        }
    }

    pub fn has(&self, kept: Kept) -> bool {
        kept.start >= self.dropped
    }

    /// Appends the train's bytes, if they are still here.
    pub fn copy(&self, kept: Kept, out: &mut Vec<u8>) {
        if let Some(start) = kept.start.checked_sub(self.dropped) {
            out.extend(self.bytes.range(start as usize..start as usize + kept.length as usize));
        }
    }
}
