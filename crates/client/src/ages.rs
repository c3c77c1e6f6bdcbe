//! A copy of a client's bound on exchange time, with which other tasks judge its results.

use std::time::{Duration, UNIX_EPOCH};

use tickproof_core::{Epoch, FRESH_FOR};

use crate::clock;

const FRESH: Duration = Duration::from_nanos(FRESH_FOR.cast_unsigned());

/// How old each epoch is. It cannot learn that the client has dropped its bound, so it proves nothing after 2 s.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ages {
    /// The age of epoch 0, if a bound held.
    pub(crate) first: Option<Duration>,
    pub(crate) taken_at: Duration,
    pub(crate) epoch_ns: u64,
}

impl Ages {
    /// The longest that `epoch` can have been over by now. Zero proves that it has not ended.
    pub fn of(&self, epoch: Epoch) -> Option<Duration> {
        let since = Some(clock::now().saturating_sub(self.taken_at)).filter(|since| *since <= FRESH)?;
        Some(
            (self.first? + since).saturating_sub(Duration::from_nanos(epoch.0.saturating_mul(self.epoch_ns))),
        )
    }

    /// Whether `epoch` provably ended at most 2 s ago.
    pub fn is_fresh(&self, epoch: Epoch) -> bool {
        self.stays_fresh(epoch, Duration::ZERO)
    }

    /// Whether that will still hold after `wait`.
    pub fn stays_fresh(&self, epoch: Epoch, wait: Duration) -> bool {
        self.of(epoch).is_some_and(|age| age + wait <= FRESH)
    }

    /// If `epoch` is fresh, until when it stays so, in Unix nanoseconds by this machine's wall clock.
    pub fn fresh_until_ns(&self, epoch: Epoch) -> Option<u64> {
        // Read first, so that a pause between the two readings can only make the answer earlier.
        let now = UNIX_EPOCH.elapsed().ok()?;
        (now + FRESH.checked_sub(self.of(epoch)?)?).as_nanos().try_into().ok()
    }
}
