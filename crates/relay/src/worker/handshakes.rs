//! Connections that wait for a TLS handshake, which takes as long as twenty to two hundred updates.
//!
//! They get what time the updates leave, and a small share otherwise, so a crowd of them delays nobody who is served.

use std::collections::VecDeque;

use tickproof_core::{MS, Nanos};

/// While updates wait, each handshake is followed by this many times its length without one.
const REST: Nanos = 4;
/// No new connection is accepted while one has waited this long. Its peer would have given up before its turn.
const LONGEST_WAIT: Nanos = 100 * MS;

#[derive(Default)]
pub(super) struct Handshakes {
    /// Since when each has waited, and its key.
    waiting: VecDeque<(Nanos, usize)>,
    rested_at: Nanos,
}

impl Handshakes {
    pub fn push(&mut self, key: usize, now: Nanos) {
        self.waiting.push_back((now, key));
    }

    /// The one whose turn it is, if it may have that now. Report it to [`Self::note`].
    pub fn pop(&mut self, updates_wait: bool, now: Nanos) -> Option<usize> {
        self.waiting.pop_front_if(|_| !updates_wait || now >= self.rested_at).map(|(_, key)| key)
    }

    /// Notes that the last one was `begun` then, and has just ended.
    pub fn note(&mut self, begun: Nanos, now: Nanos) {
        self.rested_at = now + REST * (now - begun);
    }

    /// From when the queue is too long for a newcomer. `None` while it is empty.
    pub fn backed_up_at(&self) -> Option<Nanos> {
        self.waiting.front().map(|(since, _)| since + LONGEST_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_take_a_fifth_of_the_time_while_updates_wait_and_all_of_it_otherwise() {
        for (updates_wait, expected) in [(true, 20), (false, 100)] {
            let mut handshakes = Handshakes::default();
            (0..1000).for_each(|key| handshakes.push(key, 0));
            let done = (0..100).map(|ms| ms * MS).filter(|now| {
                handshakes.pop(updates_wait, *now).inspect(|_| handshakes.note(*now, now + MS)).is_some()
            });
            assert_eq!(done.count(), expected);
            assert_eq!(handshakes.backed_up_at(), Some(LONGEST_WAIT));
        }
    }
}
