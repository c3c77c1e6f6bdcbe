//! A subscriber's queries, and when each turns stale.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::clock::{Clock, FRESH_FOR, NEVER, Nanos, SECOND};
use super::errands::Errand;
use super::replay::Replay;
use super::skips::{Latest, Shelved};
use crate::series::Series;
use crate::{Answer, Cursor, Epoch, Feed, Fetch, Query, QueryId};

/// How long a query with a long step may be overdue before it is stale.
const STALE_PAST_STEP: Nanos = SECOND;

/// How much older than a query's youngest result so far another must be, to show that the application falls behind.
const FALLS_BEHIND: Nanos = SECOND;

/// The application's ids are below this. On the wire, those that follow it stand for pings.
const APPLICATION_IDS: u32 = 1 << 31;
/// How many ids checks have, and parts. Both are brief, so their numbers may come round again.
const HIDDEN_IDS: u32 = 1 << 29;
const FIRST_CHECK: u32 = APPLICATION_IDS + HIDDEN_IDS;
const FIRST_PART: u32 = FIRST_CHECK + HIDDEN_IDS;

impl QueryId {
    /// Whether it is one that [`Verifier::check_history`](super::Verifier::check_history) gives, or any other that
    /// is not the application's. Those come after all others.
    pub fn is_check(self) -> bool {
        self.0 >= APPLICATION_IDS
    }

    /// Whether it is a [part](super::edits) of another, or runs an [errand](super::errands) for one. No event names those.
    pub(super) fn is_part(self) -> bool {
        self.0 >= FIRST_PART
    }
}

/// How far a started query has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// What a relay needs to carry on.
    pub cursor: Cursor,
    /// The epoch of its next result.
    pub due: Epoch,
    /// Epochs between results.
    pub step: u64,
    /// The epoch by which a relay owes it a proof. With `ON CHANGE` that may be later than `due`.
    pub proof_due: Epoch,
    /// The most epochs between proofs.
    pub stride: u64,
    /// When it turns or turned stale, unless a result comes first.
    pub stale_at: Nanos,
}

impl Progress {
    /// Whether it has yet to have a result.
    pub fn is_joining(&self) -> bool {
        self.cursor.known <= self.cursor.first
    }
}

#[derive(Debug)]
pub(super) struct Slot {
    pub query: Arc<Query>,
    /// `None` until signed time has shown where the present is, and while it is `shelved`.
    pub series: Option<Series>,
    pub shelved: Option<Box<Shelved>>,
    pub is_paused: bool,
    pub errand: Option<Box<Errand>>,
    pub latest: Option<Box<Latest>>,
    pub step: u64,
    /// Unless it starts at the present, or the application has taken a fresh result.
    pub replay: Option<Box<Replay>>,
    /// The epoch of the first result that the application gets. With a running start, its series has one before that.
    pub first: Epoch,
    /// The bytes of its updates since its last result.
    pub bytes: u32,
    /// If the last that it was told of the sources is that they are behind, whether that was proven.
    pub told_behind: Option<bool>,
    /// Whether its first result came fresh, or a fresh one has been taken. Otherwise it is a replay.
    is_live: Option<bool>,
    /// The least age at which the application has taken a result.
    youngest: Nanos,
    /// Whether it has been told that the query is stale since its last fresh result.
    is_warned: bool,
    added_at: Nanos,
    stale_at: Nanos,
    known: Known,
}

/// What the application knows of a query, from the events that it has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Known {
    /// Its last result was fresh, and by the present bound is too old at this time, for want of this epoch's.
    FreshUntil(Nanos, Epoch),
    /// It has been told since its last fresh result that the query is stale.
    Stale,
    Neither,
}

impl Slot {
    pub fn progress(&self) -> Option<Progress> {
        self.series.as_ref().and(self.place())
    }

    /// Its series, even if that is shelved.
    pub fn started(&self) -> Option<&Series> {
        self.series.as_ref().or(self.shelved.as_ref().map(|shelved| &shelved.series))
    }

    /// The same for its progress.
    pub fn place(&self) -> Option<Progress> {
        let (subscription, step, stale_at) = (self.started()?.subscription()?, self.step, self.stale_at);
        Some(Progress {
            cursor: subscription.cursor(),
            due: subscription.due().max(self.first),
            step,
            proof_due: subscription.proof_due(),
            stride: subscription.plan().stride,
            stale_at,
        })
    }

    /// Notes that a result has come, at this age.
    pub fn note_arrival(&mut self, age: Option<Nanos>, now: Nanos) {
        self.latest.iter_mut().for_each(|latest| latest.note_arrival(now));
        if self.is_live.is_none() {
            self.is_live = Some(age.is_some_and(|age| age <= FRESH_FOR));
            self.replay
                .iter_mut()
                .filter(|_| age > Some(FRESH_FOR))
                .for_each(|replay| replay.note_first(now));
        }
    }

    /// Whether it is over an interval that was too old to be fresh when it was added, or that has started unconfirmed.
    pub fn is_bygone(&self, feed: &Feed, clock: &Clock) -> bool {
        let last = self.query.interval.as_ref().map(|interval| feed.epoch_ending(interval.end));
        last.is_some_and(|last| match clock.is_new() {
            true => self.started().is_some(),
            false => clock.latest_end(last).is_some_and(|end| end + FRESH_FOR < self.added_at),
        })
    }

    /// Whether the answer to a nonce that was `made` then is to start it. A relay could keep back the answer to an
    /// older one, and so choose a start as far in the past as it liked.
    pub fn awaits(&self, made: Nanos) -> bool {
        let since = self.shelved.as_ref().map_or(self.added_at, |shelved| shelved.since);
        self.series.is_none() && !self.is_paused && self.errand.is_none() && since - made <= FRESH_FOR
    }

    /// Has it [await](Self::awaits) only the nonces from about `now` on.
    pub fn wait_from(&mut self, now: Nanos) {
        *self.shelved.as_mut().map_or(&mut self.added_at, |shelved| &mut shelved.since) = now;
    }

    /// Whether it has started, and its next result can still come in time.
    pub fn is_on_time(&self, clock: &Clock, now: Nanos) -> bool {
        self.progress().is_some_and(|progress| now < self.overdue_at(progress.due, clock))
    }

    /// When it is stale for want of the result for `due`.
    fn overdue_at(&self, due: Epoch, clock: &Clock) -> Nanos {
        let allowed = (FRESH_FOR - clock.span(self.step)).max(STALE_PAST_STEP);
        clock.young_until(due, allowed)
    }

    fn turns_stale(&self, clock: &Clock, now: Nanos) -> Nanos {
        let progress = self.place();
        let at = progress.map_or(0, |progress| self.overdue_at(progress.due, clock));
        let at = at.max(self.replay.as_ref().filter(|_| at < now).map_or(0, |replay| replay.excused_until()));
        let is_joining = progress.is_none_or(|progress| progress.is_joining());
        // A replayed result can come before the first nonce's answer, which alone tells its age.
        if is_joining || clock.is_new() { at.max(self.added_at + FRESH_FOR) } else { at }
    }
}

#[derive(Debug, Default)]
pub(super) struct Queries {
    slots: BTreeMap<QueryId, Box<Slot>>,
    /// Each query that has not been reported as stale, by its `stale_at`.
    timers: BTreeSet<(Nanos, QueryId)>,
    /// Each query whose last taken result was fresh, by when that is too old.
    lives: BTreeSet<(Nanos, QueryId)>,
    added: u32,
    hidden: u32,
}

impl Queries {
    pub fn add(&mut self, id: QueryId, query: Arc<Query>, step: u64, replay: Option<Replay>, now: Nanos) {
        let stale_at = now + FRESH_FOR;
        self.slots.insert(
            id,
            Box::new(Slot {
                latest: query.may_skip().then(Box::default),
                query,
                series: None,
                shelved: None,
                is_paused: false,
                errand: None,
                step,
                replay: replay.map(Box::new),
                first: Epoch(0),
                bytes: 0,
                told_behind: None,
                is_live: None,
                youngest: NEVER,
                is_warned: false,
                added_at: now,
                stale_at,
                known: Known::Neither,
            }),
        );
        self.timers.insert((stale_at, id));
    }

    pub fn take_number(&mut self) -> QueryId {
        assert!(self.added < APPLICATION_IDS, "no subscriber adds two billion queries");
        self.added += 1;
        QueryId(self.added - 1)
    }

    pub fn take_check_number(&mut self) -> QueryId {
        self.hidden = (self.hidden + 1) % HIDDEN_IDS;
        QueryId(FIRST_CHECK + self.hidden)
    }

    pub fn take_part_number(&mut self) -> QueryId {
        QueryId(self.take_check_number().0 - FIRST_CHECK + FIRST_PART)
    }

    /// Removes a query.
    pub fn take(&mut self, id: QueryId) -> Option<Box<Slot>> {
        self.learn(id, Known::Neither);
        self.slots.remove(&id).inspect(|slot| _ = self.timers.remove(&(slot.stale_at, id)))
    }

    pub fn get(&self, id: QueryId) -> Option<&Slot> {
        self.slots.get(&id).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: QueryId) -> Option<&mut Slot> {
        self.slots.get_mut(&id).map(Box::as_mut)
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = QueryId> {
        self.slots.keys().copied()
    }

    /// Sets a query's timer, after it or the bound has moved. One that was reported as stale and still is gets none.
    pub fn set_timer(&mut self, id: QueryId, clock: &Clock, now: Nanos) {
        let Some(slot) = self.slots.get_mut(&id) else { return };
        let was_set = self.timers.remove(&(slot.stale_at, id));
        slot.stale_at = slot.turns_stale(clock, now);
        if was_set || now <= slot.stale_at {
            self.timers.insert((slot.stale_at, id));
        }
        if let Known::FreshUntil(until, due) = slot.known
            && now < until
            && let moved = slot.overdue_at(due, clock)
            && moved != until
        {
            self.learn(id, Known::FreshUntil(moved, due));
        }
    }

    /// Whether the application has fallen behind, and is to hear so before it takes the result for `epoch`. A replay
    /// that gains on the present has not.
    pub fn lags(&self, id: QueryId, epoch: Epoch, clock: &Clock, now: Nanos) -> bool {
        let age = clock.age(epoch, now).filter(|age| *age > FRESH_FOR);
        age.and_then(|age| Some((age, self.get(id)?))).is_some_and(|(age, slot)| {
            !slot.is_warned && (slot.is_live == Some(true) || age >= slot.youngest + FALLS_BEHIND)
        })
    }

    /// Notes that the application has taken a query's result.
    pub fn took_result(&mut self, id: QueryId, answer: &Answer, clock: &Clock, now: Nanos) {
        let (Some(slot), epoch) = (self.get_mut(id), answer.epoch()) else { return };
        let fresh = clock.is_fresh(epoch, now).then_some(epoch);
        let next = slot.latest.as_ref().and_then(|_| slot.started()?.after(epoch));
        if let Some((latest, next)) = slot.latest.as_mut().zip(next) {
            latest.note_taken(answer.mark(), next, fresh.is_some());
        }
        slot.youngest = slot.youngest.min(clock.age(epoch, now).unwrap_or(NEVER));
        if fresh.is_some() {
            (slot.is_live, slot.is_warned, slot.replay) = (Some(true), false, None);
        } else if let Some((replay, age)) = slot.replay.as_mut().zip(clock.age(epoch, now))
            && slot.is_live == Some(false)
            && replay.note_taken(age, now)
        {
            self.set_timer(id, clock, now);
        }
        if fresh.is_none() && self.get(id).is_some_and(|slot| slot.known == Known::Stale) {
            return;
        }
        let life = |slot: &Slot| {
            let due = slot.started()?.after(fresh?)?;
            Some(Known::FreshUntil(slot.overdue_at(due, clock), due))
        };
        self.learn(id, self.get(id).and_then(life).unwrap_or(Known::Neither));
    }

    /// Notes that it is being told that a query is stale. Returns whether that is news.
    pub fn took_stale(&mut self, id: QueryId) -> bool {
        self.get_mut(id).into_iter().for_each(|slot| slot.is_warned = true);
        self.learn(id, Known::Stale) != Some(Known::Stale)
    }

    /// The query whose last taken result was fresh, and has been too old for longest.
    pub fn outlived(&self, now: Nanos) -> Option<QueryId> {
        self.lives.first().filter(|(until, _)| *until <= now).map(|(_, id)| *id)
    }

    /// Returns what was known before.
    fn learn(&mut self, id: QueryId, known: Known) -> Option<Known> {
        let before = std::mem::replace(&mut self.slots.get_mut(&id)?.known, known);
        if let Known::FreshUntil(until, _) = before {
            self.lives.remove(&(until, id));
        }
        if let Known::FreshUntil(until, _) = known {
            self.lives.insert((until, id));
        }
        Some(before)
    }

    #[inline]
    pub fn fetch_ahead<F: Fetch>(&self, depth: u8) {
        let Some((_, slot)) = self.slots.first_key_value() else { return };
        match depth {
            0 => {
                F::one(slot);
                self.timers.first().into_iter().chain(self.lives.first()).for_each(F::one);
            }
            1 => F::one::<Slot>(slot),
            _ => slot
                .series
                .iter()
                .flat_map(Series::subscription)
                .for_each(|it| it.fetch_ahead::<F>(depth - 2)),
        }
    }

    pub fn next_timer(&self) -> Option<Nanos> {
        self.timers.first().map(|(at, _)| *at)
    }

    /// A query that has turned stale since it was last reported.
    pub fn pop_stale(&mut self, now: Nanos) -> Option<QueryId> {
        self.next_timer().filter(|at| *at <= now).and_then(|_| self.timers.pop_first()).map(|(_, id)| id)
    }
}
