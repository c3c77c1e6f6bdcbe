//! One query of a connection: where it stands, and who proves its next update.

use std::time::{Duration, Instant};

use tickproof_core::proof::plan::Plan;
use tickproof_core::{Cursor, Epoch};
use tickproof_forest::Stream;

use crate::admission::{Class, Declined};
use crate::budget::{Budget, Spending};
use crate::load::Load;
use crate::quota::Claim;

/// A worker proves updates that reach back at most this far, since older epochs may be on disk.
pub(crate) const MAX_LIVE_EPOCHS: u64 = 32;
/// A step that takes longer than this holds up too many others.
const COSTLY_STEP: Duration = Duration::from_millis(1);
/// About a round trip on a busy network.
const CROSSING: Duration = Duration::from_millis(80);
/// Costly steps in a row that move a query to the backlog. One alone may be the scheduler's doing.
const MAX_STRIKES: u8 = 3;

pub(super) struct Served {
    pub id: u32,
    pub stream: Stream,
    /// Whether the backlog is proving its next update, from a copy of the stream.
    pub away: bool,
    /// Whether it waits for a file of history that is being fetched.
    pub lacks_file: bool,
    /// Nothing is sent before the view of this epoch, because the budget is spent.
    not_before: Epoch,
    /// From this epoch on, the connection alone carries the updates, without a gap.
    pub unconfirmed: Epoch,
    /// Whether it has an update among the frames about to be sent.
    pub just_proven: bool,
    /// Where its last write or datagram started, and when that left.
    told: Option<(Epoch, Instant)>,
    /// Whether the next update must take the connection.
    pub reliable: bool,
    /// Whether it is a join that has yet to be tried against the byte budget.
    pub unweighed: bool,
    /// What it added to its worker's load on arrival.
    pub guess: Load,
    strikes: u8,
    arrival: Class,
    /// The view's end at its arrival. What came before is history, which the budget does not count.
    arrived: Epoch,
    spending: Spending,
    _claim: Claim,
}

impl Served {
    pub fn new(
        id: u32,
        plan: Plan,
        cursor: Cursor,
        arrival: Class,
        arrived: Epoch,
        guess: Load,
        claim: Claim,
    ) -> Result<Self, Declined> {
        Ok(Self {
            id,
            stream: Stream::new(plan, cursor).map_err(Declined::invalid)?,
            away: false,
            lacks_file: false,
            not_before: Epoch(0),
            unconfirmed: Epoch(0),
            just_proven: false,
            told: None,
            reliable: true,
            unweighed: arrival == Class::Join,
            guess,
            strikes: 0,
            arrival,
            arrived,
            spending: Spending::default(),
            _claim: claim,
        })
    }

    /// The epoch whose view lets it send more. None does while it waits for something else.
    #[inline]
    pub fn due(&self) -> Epoch {
        if self.away || self.lacks_file { Epoch::MAX } else { self.stream.due().max(self.not_before) }
    }

    /// Something from each of its cache lines, and from its plan's.
    #[inline]
    pub fn warm(&self) -> impl Sized {
        let plan = self.stream.plan();
        (
            self.stream.locality(),
            self.stream.cursor(),
            self.spending,
            self.id,
            self.strikes,
            plan.step,
            plan.filter.price,
        )
    }

    /// Whether its next update is quick enough for a worker to prove.
    #[inline]
    pub fn is_quick(&self, end: Epoch) -> bool {
        let Cursor { first, known } = self.stream.cursor();
        known > first && known.0 + MAX_LIVE_EPOCHS >= end.0 && self.strikes < MAX_STRIKES
    }

    /// How urgent its next update is.
    pub fn class(&self, end: Epoch) -> Class {
        let Cursor { first, known } = self.stream.cursor();
        match known > first {
            true if known.0 + self.stream.plan().step + MAX_LIVE_EPOCHS >= end.0 => Class::Live,
            _ if known <= self.arrived || known <= first => self.arrival,
            _ => Class::Resume,
        }
    }

    /// Counts an update of `bytes` from `before`, which took `cost` to prove. Says whether the next must wait.
    #[inline]
    pub fn account(
        &mut self,
        before: Cursor,
        bytes: usize,
        cost: Duration,
        budget: &Budget,
        end: Epoch,
    ) -> bool {
        if before.known <= before.first {
            return false;
        }
        self.strikes = if cost > COSTLY_STEP { self.strikes.saturating_add(1) } else { 0 };
        if before.known >= self.arrived {
            self.not_before = budget.charge(&mut self.spending, bytes, end);
        }
        self.not_before >= end
    }

    #[inline]
    pub fn note_proven(&mut self, before: Cursor, now: Instant) {
        if !std::mem::replace(&mut self.just_proven, true) {
            self.told = Some((before.known, now));
        }
    }

    /// Whether the update from `known` has only just left, so that a request for it will have crossed it.
    pub fn has_just_told(&self, known: Epoch, now: Instant) -> bool {
        self.told.is_some_and(|(from, at)| from == known && now - at < CROSSING)
    }

    /// Makes sure that the update from `known` comes. If a datagram was missed, returns how many steps had been
    /// sent since.
    pub fn rewind(&mut self, known: Epoch) -> Result<Option<u64>, Declined> {
        let sent = self.stream.cursor().known;
        let missed = known < self.unconfirmed && known != sent;
        if missed {
            // Anything sent so far may still arrive, and leave the subscriber in the middle of a new update.
            self.unconfirmed = self.unconfirmed.max(sent.next());
            let stream = Stream::new(self.stream.plan().clone(), Cursor { known, ..self.stream.cursor() });
            // A job that is under way is void.
            (self.stream, self.away) = (stream.map_err(Declined::invalid)?, false);
        }
        Ok(missed.then(|| sent.0.saturating_sub(known.0).div_ceil(self.stream.plan().step)))
    }
}
