//! What a subscriber knows of exchange time.
//!
//! If a nonce made at local time `t0` is committed in the epoch that ends at `T`, exchange time was before `T`
//! at `t0`, and so is before `T + (now − t0)` now. That *bound* alone decides freshness, and a relay can only
//! make it too high. Each verified head shows that exchange time is at least its end. That *floor* tells where the
//! present is. Both are kept as offsets: exchange time less local time.
//!
//! Every clock of a machine can pause unnoticed, so only a recent nonce's bound proves anything. An older one still
//! says when to expect a result, where a mistake only costs time.

use std::time::Duration;

use crate::{Epoch, Feed};

/// A reading of the driver's clock, a span, or exchange time since the genesis.
pub type Nanos = i64;

/// Later than any real time, and small enough that a few can be added.
pub const NEVER: Nanos = 1 << 61;
/// A millisecond.
pub const MS: Nanos = 1_000_000;
/// A second.
pub const SECOND: Nanos = 1000 * MS;
/// The promise: a fresh result's window ended at most this long ago.
pub const FRESH_FOR: Nanos = 2 * SECOND;

/// How far a stopwatch lets a clock lag before it catches it up. It keeps the clocks' coarse ticks from adding up.
pub(super) const SLACK: Nanos = 20 * MS;
/// How long a nonce's bound holds, and so how long a pause of every clock can go unnoticed.
const BOUND_LASTS: Nanos = 55 * SECOND;
/// How long it says when to expect results.
const BOUND_GUIDES: Nanos = 240 * SECOND;
/// Two clocks drift apart by at most one part in so many.
const DRIFT_PARTS: Nanos = 4000;
/// How far they may do so while a bound guides, and what a stopwatch may miss.
const DRIFT: Nanos = BOUND_GUIDES / DRIFT_PARTS + SLACK;
/// Beyond two epochs, the round trip of a nonce that still counts as prompt.
const PROMPT: Nanos = 300 * MS;
/// How far heads may pass a bound before it counts as disproven, and not as a little low.
const MAX_OVERRUN: Nanos = 500 * MS;
/// A head that seems this old may only show that the local clock has gained.
const DOUBTFUL_AGE: Nanos = SECOND;

/// `time` in nanoseconds, up to [`NEVER`].
pub fn nanos(time: Duration) -> Nanos {
    time.as_nanos().min(NEVER as u128) as Nanos
}

/// Exchange time, as nonces and heads have proven it.
#[derive(Debug)]
pub struct Clock {
    epoch: Nanos,
    /// The latest local time that has been seen. An earlier reading counts as this one.
    now: Nanos,
    /// The oldest first. Each is lower than all later ones, or it would be of no use.
    bounds: Vec<Bound>,
    has_had_bound: bool,
    floor: Option<Nanos>,
    /// The newest verified head, and when it or the last nonce's answer came.
    newest: Option<(Epoch, Nanos)>,
}

#[derive(Clone, Copy, Debug)]
struct Bound {
    /// When its nonce was made.
    made: Nanos,
    offset: Nanos,
    /// How much of the offset is owed to heads from beyond it.
    overrun: Nanos,
}

impl Clock {
    pub(super) fn new(feed: &Feed) -> Self {
        Self {
            epoch: feed.epoch_ns.min(NEVER as u64 >> 2).cast_signed(),
            now: 0,
            bounds: Vec::new(),
            has_had_bound: false,
            floor: None,
            newest: None,
        }
    }

    /// How long this many epochs last.
    pub fn span(&self, epochs: u64) -> Nanos {
        epochs.saturating_mul(self.epoch.cast_unsigned()).min(NEVER.cast_unsigned()).cast_signed()
    }

    /// The longest round trip of a nonce through an honest, healthy relay.
    pub fn prompt(&self) -> Nanos {
        PROMPT + 2 * self.epoch
    }

    /// When the last bound stops holding, unless another nonce is answered first.
    pub fn expiry(&self) -> Nanos {
        self.bounds.last().map_or(0, |bound| bound.made + BOUND_LASTS)
    }

    /// The earliest local time at which `epoch` is to be expected. A bound that has lapsed may say so, and proves nothing.
    pub fn earliest_end(&self, epoch: Epoch, now: Nanos) -> Option<Nanos> {
        Some(self.end(epoch) - self.lowest(BOUND_GUIDES, now)?)
    }

    /// Until when some bound shows that `epoch` has been over for at most `age`. A lapse does not count before the epoch is
    /// to end, since there is nothing to judge until then.
    pub(super) fn young_until(&self, epoch: Epoch, age: Nanos) -> Nanos {
        let ends = |bound: &Bound| self.end(epoch) - bound.offset;
        let proven = self.bounds.iter().map(|bound| (ends(bound) + age).min(bound.made + BOUND_LASTS));
        // The offset allows for the drift of only so long.
        let drift = |bound: &Bound| (ends(bound) - bound.made - BOUND_GUIDES).max(0) / DRIFT_PARTS;
        proven.chain(self.bounds.last().map(|bound| ends(bound) - drift(bound))).max().unwrap_or(0)
    }

    /// The latest local time at which `epoch` can end, by the head that came soonest after its own end.
    pub fn latest_end(&self, epoch: Epoch) -> Option<Nanos> {
        Some(self.end(epoch) - self.floor?)
    }

    /// The longest that `epoch` can have been over, if a bound holds.
    pub fn age(&self, epoch: Epoch, now: Nanos) -> Option<Nanos> {
        Some(self.latest(now) + self.lowest(BOUND_LASTS, now)? - self.end(epoch))
    }

    /// Whether `epoch` provably ended at most [`FRESH_FOR`] ago.
    pub fn is_fresh(&self, epoch: Epoch, now: Nanos) -> bool {
        self.age(epoch, now).is_some_and(|age| age <= FRESH_FOR)
    }

    /// Whether a new nonce is worth asking for: no bound holds, or the newest head came too early or late for it.
    pub fn is_doubtful(&self, now: Nanos) -> bool {
        let age = self.newest.and_then(|(epoch, came)| Some(self.age(epoch, now)? - self.latest(now) + came));
        age.is_none_or(|age| age > DOUBTFUL_AGE) || self.overrun() > 0
    }

    /// The epoch in progress, if bound and floor are close enough to tell.
    pub fn present(&self, now: Nanos) -> Option<Epoch> {
        let (bound, floor) = (self.lowest(BOUND_LASTS, now)?, self.floor?);
        (bound - floor <= self.prompt() + DRIFT)
            .then(|| Epoch(((self.latest(now) + floor) / self.epoch).cast_unsigned()))
    }

    /// Takes a reading of the driver's clock, and returns the time to go by.
    pub(super) fn advance(&mut self, now: Nanos) -> Nanos {
        self.now = self.latest(now);
        self.now
    }

    /// Whether no nonce has been answered yet, so that no result has been fresh.
    pub(super) fn is_new(&self) -> bool {
        !self.has_had_bound
    }

    /// Takes in a verified head, and returns whether it has raised a bound.
    pub(super) fn saw_head(&mut self, epoch: Epoch) -> bool {
        let offset = self.end(epoch) - self.now;
        self.floor = self.floor.max(Some(offset));
        let mut has_raised = false;
        for bound in self.bounds.iter_mut().take_while(|bound| bound.offset < offset) {
            (bound.offset, bound.overrun, has_raised) = (offset, bound.overrun + offset - bound.offset, true);
        }
        if self.newest.is_none_or(|(newest, _)| newest < epoch) {
            self.newest = Some((epoch, self.now));
        }
        has_raised
    }

    /// Takes in a verified proof that `epoch` committed the nonce that was `made` then.
    pub(super) fn saw_nonce(&mut self, epoch: Epoch, made: Nanos) {
        let new = Bound { made, offset: self.end(epoch) - made + DRIFT, overrun: 0 };
        if self.overrun() > 0 {
            self.bounds.clear();
        }
        let (now, lowest) = (self.now, self.bounds.first().map(|bound| bound.made));
        let is_outdone = |one: &Bound, by: &Bound| by.made >= one.made && by.offset <= one.offset;
        self.bounds.retain(|old| now < old.made + BOUND_GUIDES && !is_outdone(old, &new));
        if !self.bounds.iter().any(|old| is_outdone(&new, old)) {
            self.bounds.reserve_exact(1);
            self.bounds.insert(self.bounds.partition_point(|old| old.made < made), new);
        }
        if lowest != self.bounds.first().map(|bound| bound.made) {
            // The floor starts afresh too, or drift would build up in it.
            (self.floor, self.has_had_bound) = (None, true);
        }
        let newest = self.newest.take().map_or(epoch, |(newest, _)| newest.max(epoch));
        self.saw_head(newest);
    }

    /// Whether heads have shown that local time stood still since the bound's nonce, for nobody knows how long.
    pub(super) fn has_stood_still(&self) -> bool {
        self.overrun() > MAX_OVERRUN
    }

    /// Whether a verified head bears `epoch` out as the present, which a jump of local time would otherwise move.
    pub(super) fn has_seen_near(&self, epoch: Epoch) -> bool {
        self.newest.is_some_and(|(newest, _)| self.end(epoch) - self.end(newest) <= FRESH_FOR)
    }

    /// Starts over, after local time has jumped.
    pub(super) fn forget(&mut self) {
        (self.bounds, self.floor) = (Vec::new(), None);
    }

    fn latest(&self, now: Nanos) -> Nanos {
        now.clamp(self.now, NEVER)
    }

    fn end(&self, epoch: Epoch) -> Nanos {
        self.span(epoch.0.saturating_add(1))
    }

    /// The lowest offset of the bounds whose nonces are younger than `lasts`.
    fn lowest(&self, lasts: Nanos, now: Nanos) -> Option<Nanos> {
        self.bounds.iter().find(|bound| self.latest(now) < bound.made + lasts).map(|bound| bound.offset)
    }

    /// The lowest bound has the most.
    fn overrun(&self) -> Nanos {
        self.bounds.first().map_or(0, |bound| bound.overrun)
    }
}
