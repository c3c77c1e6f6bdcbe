//! What a subscriber knows of exchange time, with no wall clock.
//!
//! If a nonce made at local time `t0` is committed in the epoch that ends at `T`, exchange time was before `T`
//! at `t0`, and so is before `T + (now − t0)` now. That *bound* alone decides freshness, and a relay can only
//! make it too high. Each verified head shows that exchange time is at least its end. That *floor* serves only
//! to tell when results usually arrive. Both are kept as offsets: exchange time less local time.

use super::random::Random;
use super::timing::{
    BOUND_LASTS, BOUND_YIELDS, BOUND_YIELDS_TO_ANY, Backoff, DRIFT, FRESH_FOR, NEVER, Nanos, PROMPT, RENEWAL,
};
use crate::{Epoch, Feed};

#[derive(Debug)]
pub(super) struct Clock {
    epoch: Nanos,
    bound: Option<Bound>,
    floor: Option<Nanos>,
    /// When the next nonce is wanted.
    pub renew_at: Nanos,
    /// Nonces in a row whose answer was slow.
    slow_answers: u8,
}

#[derive(Clone, Copy, Debug)]
struct Bound {
    /// When its nonce was made.
    made: Nanos,
    offset: Nanos,
}

impl Clock {
    pub fn new(feed: &Feed) -> Self {
        let epoch = feed.epoch_ns.min(NEVER as u64 >> 2).cast_signed();
        Self { epoch, bound: None, floor: None, renew_at: 0, slow_answers: 0 }
    }

    /// How long this many epochs last.
    pub fn span(&self, epochs: u64) -> Nanos {
        epochs.saturating_mul(self.epoch.cast_unsigned()).min(NEVER.cast_unsigned()).cast_signed()
    }

    /// The longest round trip of a nonce through an honest, healthy relay.
    pub fn prompt(&self) -> Nanos {
        PROMPT + 2 * self.epoch
    }

    /// Takes in a verified head, and returns whether it came sooner after its end than any before.
    pub fn saw_head(&mut self, epoch: Epoch, now: Nanos) -> bool {
        let offset = self.span(epoch.0 + 1) - now;
        let soonest = self.floor < Some(offset);
        self.floor = self.floor.max(Some(offset));
        if let Some(bound) = &mut self.bound {
            bound.offset = bound.offset.max(offset);
        }
        soonest
    }

    /// Takes in a verified proof that `epoch` committed the nonce that was `made` then.
    pub fn saw_nonce(&mut self, epoch: Epoch, made: Nanos, now: Nanos, random: &mut Random) {
        let new = Bound { made, offset: self.span(epoch.0 + 1) - made + DRIFT };
        let prompt = now - made <= self.prompt();
        let yields_at = if prompt { BOUND_YIELDS } else { BOUND_YIELDS_TO_ANY };
        if self.bound.is_none_or(|old| new.offset <= old.offset || made - old.made >= yields_at) {
            // The floor starts afresh too, or drift would build up in it.
            (self.bound, self.floor) = (Some(new), None);
        }
        self.saw_head(epoch, now);
        let retry = Backoff { first: self.epoch, longest: RENEWAL };
        self.renew_at =
            now + if prompt { random.about(RENEWAL) } else { random.wait(retry, self.slow_answers) };
        self.slow_answers = if prompt { 0 } else { self.slow_answers.saturating_add(1) };
    }

    /// Starts over, after local time has jumped.
    pub fn forget(&mut self, now: Nanos) {
        (self.bound, self.floor, self.renew_at) = (None, None, now);
    }

    fn bound(&self, now: Nanos) -> Option<Nanos> {
        self.bound.filter(|bound| now - bound.made < BOUND_LASTS).map(|bound| bound.offset)
    }

    /// The earliest local time at which `epoch` can have ended, if a bound holds.
    pub fn earliest_end(&self, epoch: Epoch, now: Nanos) -> Option<Nanos> {
        Some(self.span(epoch.0 + 1) - self.bound(now)?)
    }

    /// When the bound stops holding.
    pub fn expiry(&self) -> Nanos {
        self.bound.map_or(0, |bound| bound.made + BOUND_LASTS)
    }

    pub fn is_fresh(&self, epoch: Epoch, now: Nanos) -> bool {
        self.earliest_end(epoch, now).is_some_and(|end| now - end <= FRESH_FOR)
    }

    /// When a good relay would deliver `epoch`: as quickly as any has so far, unless the bound shows that all
    /// of them were slow.
    pub fn arrival(&self, epoch: Epoch, now: Nanos) -> Option<Nanos> {
        Some(self.span(epoch.0 + 1) - self.floor.max(self.bound(now).map(|bound| bound - self.prompt()))?)
    }

    /// The epoch in progress, if bound and floor are close enough to tell.
    pub fn present(&self, now: Nanos) -> Option<Epoch> {
        let (bound, floor) = (self.bound(now)?, self.floor?);
        (bound - floor <= self.prompt() + DRIFT).then(|| Epoch(((now + floor) / self.epoch).cast_unsigned()))
    }
}
