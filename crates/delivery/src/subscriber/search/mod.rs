//! The search for a relay that has what home has not sent: when to take the next step, and by which transport.
//!
//! It only reads the rest of the subscriber, through a [`Scene`]. `failover.rs` takes the steps.

mod budget;
mod pace;
mod standby;
mod transport;

use std::sync::Arc;

use tickproof_core::{NEVER, Nanos};

use self::budget::Budget;
use super::state::Scene;
use super::transport::Transport;
use crate::tuning::{LONGEST_WAIT, RENEWAL, REQUEST_COST};

/// It lasts from when something is overdue until home is on time. Only its budget outlasts it.
#[derive(Debug, Default)]
pub struct Search {
    budget: Budget,
    noticed_at: Option<Nanos>,
    began_at: Option<Nanos>,
    /// Relays asked, those of them by stream, and those that the newest known list lacks.
    steps: u32,
    stream_steps: u32,
    unlisted_steps: usize,
    /// Relays that have said no, and those of them that have no room.
    refusals: u32,
    full_relays: u32,

    /// When the last step was taken, and how, until its relay has said no.
    stepped_at: Option<Nanos>,
    awaited: Option<Transport>,
    /// Whether the last ping or connection has had no answer. A relay that lacks the epoch answers both.
    is_unanswered: bool,
    /// When a connection was last opened, or a catch-up asked for.
    tried_at: Option<Nanos>,
    /// How late the timer for the last step has run.
    timer_delay: Nanos,
    /// Varies the pause after the last step.
    jitter: u32,

    /// Until when the last relay's answer is waited for.
    not_before: Nanos,
    /// The same, if it stands in the queue that makes home's updates late.
    queued_until: Option<Nanos>,
    /// Until when a candidate's catch-up is awaited.
    fetches_until: Nanos,
    /// Until when one that is arriving is, for how long in all such have been, and for how long they may be.
    arrives_until: Nanos,
    arrival_time: (Nanos, Nanos),
    /// Until when home holds the search, once it has done so.
    held_until: Option<Nanos>,
    /// Until when late updates are dropped, so that the cursor stays where a better relay was asked to start.
    pins_until: Nanos,

    /// When a home last said that its feed is late.
    late_feed_at: Option<Nanos>,
    standby: Stage,
    is_hedged: bool,
    /// Since when home has sent some results on time, while others are late.
    punctual_since: Option<Nanos>,
    /// The first relay that has given a place in its queue, and when that comes to count as a refusal.
    queued_at: Option<(Arc<str>, Nanos)>,
    /// Whether any relay has said so again much later. If not, the wait has another cause, such as a halt of the feed.
    is_still_queued: bool,
}

/// How far a search has come with the standby.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unasked,
    Asked,
    Reminded,
    /// It has answered without a result.
    Alive,
}

/// How a relay has said no.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum No {
    /// Its machine has rejected the connection, which has cost no more than a request.
    Down,
    /// For a reason of its own: it lies, or has a limit. The next may well serve.
    Itself,
    /// It has closed a connection without a reason, as when it lacks the epoch too.
    Unexplained,
    /// It has no room for now, and then the others may have none.
    Full,
}

impl Search {
    /// When something was found overdue, if it still is late.
    pub fn noticed_at(&self) -> Option<Nanos> {
        self.noticed_at
    }

    /// When the first relay was asked.
    pub fn began_at(&self) -> Option<Nanos> {
        self.began_at
    }

    /// How many relays have been asked.
    pub fn steps(&self) -> u32 {
        self.steps
    }

    /// Those of them that count towards a round of the list by this transport.
    pub fn steps_by(&self, transport: Transport) -> u32 {
        if transport == Transport::Stream { self.stream_steps } else { self.steps }
    }

    pub fn unlisted_steps(&self) -> usize {
        self.unlisted_steps
    }

    /// Call when something has become overdue.
    pub fn notice(&mut self, scene: &Scene<'_>) {
        self.noticed_at = Some(scene.now);
        if self.queued_until.is_none() {
            self.allow_for_queue(scene);
        }
    }

    /// Call when home says that its feed is late.
    pub fn note_late_feed(&mut self, now: Nanos) {
        self.late_feed_at = Some(now);
    }

    /// Call when a relay is made home because there is none. Its first result is awaited like one that is overdue.
    pub fn await_home(&mut self, now: Nanos) {
        self.noticed_at.get_or_insert(now);
    }

    /// Call for each step, with how late its timer has run.
    pub fn begin_step(&mut self, timer_delay: Nanos, now: Nanos) {
        self.began_at.get_or_insert(now);
        self.timer_delay = timer_delay;
    }

    /// Call when a step has taken the next relay in turn.
    pub fn note_turn(&mut self, transport: Transport, is_unlisted: bool) {
        self.unlisted_steps += usize::from(is_unlisted);
        self.stream_steps += u32::from(transport == Transport::Stream);
    }

    /// Call while a home that serves has nothing late. It `has_earned` a retry if it has just sent a result on time. Says
    /// whether there has been any trouble since the search last [ended](Self::end).
    #[inline]
    pub fn note_calm(&mut self, has_earned: bool) -> bool {
        if has_earned && self.steps == 0 {
            self.budget.earn(REQUEST_COST);
        }
        self.punctual_since = None;
        self.noticed_at.take().or(self.stepped_at).is_some()
    }

    pub fn end(&mut self) {
        *self = Self { budget: self.budget, ..Self::default() };
    }

    /// From when the budget allows the next retry.
    pub fn retry_at(&self) -> Nanos {
        self.budget.ready_at()
    }

    /// Pays for a repair at home.
    pub fn note_repair(&mut self, random: u32, now: Nanos) {
        self.budget.spend(REQUEST_COST, random, now);
    }

    /// Call for a result that is on time. Once home has sent those for long beside a late one, says since when.
    #[inline]
    pub fn note_punctual(&mut self, now: Nanos) -> Option<Nanos> {
        self.noticed_at?;
        self.punctual_since.get_or_insert(now);
        self.punctual_since.take_if(|since| now - *since > LONGEST_WAIT)
    }

    /// Has late updates dropped for a while, so that a better relay's finds the cursor where it was asked to start.
    pub fn pin_cursors(&mut self, until: Nanos) {
        self.pins_until = until;
    }

    pub fn pins_cursors(&self, now: Nanos) -> bool {
        now < self.pins_until
    }

    /// Call when a relay has given a place in its queue.
    pub fn note_queued(&mut self, relay: &Arc<str>, now: Nanos) {
        let (_, report_at) = self.queued_at.get_or_insert_with(|| (relay.clone(), now + RENEWAL));
        self.is_still_queued |= now >= *report_at - RENEWAL / 2;
    }

    /// When a wait has lasted so long, with no update from anywhere, that the application should hear of it.
    pub fn report_at(&self, scene: &Scene<'_>) -> Nanos {
        let served_until = scene.home.updated_at.map_or(-NEVER, |at| at + RENEWAL);
        self.queued_at
            .as_ref()
            .filter(|_| self.is_still_queued)
            .map_or(NEVER, |(_, at)| served_until.max(*at))
    }

    /// The relay to name in that report, which is made once.
    pub fn take_report(&mut self) -> Option<Arc<str>> {
        let (relay, at) = self.queued_at.as_mut()?;
        *at = NEVER;
        Some(relay.clone())
    }
}
