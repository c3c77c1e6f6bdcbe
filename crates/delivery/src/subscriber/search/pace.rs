//! When the search takes its next step. The budget sets the pace, and what relays say can only bend it within bounds.

use rand::Rng;
use rand::rngs::SmallRng;
use tickproof_core::{Epoch, NEVER, Nanos};
use tickproof_protocol::Backoff;

use super::{No, Search, Stage};
use crate::subscriber::state::{Contact, Role, Scene, Survey, Tracked};
use crate::subscriber::transport::Transport;
use crate::tuning::{
    ANSWER_TIME, BEHIND, CATCH_UP_SPEED, DIAL_COST, FIRST_STEPS, HEARING, LONGEST_ROUND_TRIP, LONGEST_WAIT,
    MARGIN, PATIENT, PATIENT_ROUND, PEAK_MEMORY, PIECE_TIME, QUICK_STEPS, REQUEST_COST, STEP,
};

impl Search {
    /// When to ask the next relay.
    pub fn step_at(&self, scene: &Scene<'_>, survey: &Survey) -> Nanos {
        let (now, deadline) = (scene.now, &scene.home.deadline);
        let overdue_at = match (scene.contacts.home(), self.noticed_at) {
            (None, _) => now,
            (Some(_), None) => NEVER,
            // On probation, a repair still beats a relay that must first send a cookie.
            (Some(_), _) if survey.is_declined || deadline.is_on_probation(now) => survey.overdue_at,
            (Some(home), Some(noticed_at)) => survey
                .overdue_at
                .max(noticed_at + home.link.repair_time())
                .max(self.awaits_busy_home_until(scene, survey, noticed_at))
                .max(self.awaits_feed_until(scene, survey)),
        };
        let round = PATIENT_ROUND[usize::from(scene.queries.iter().all(|query| query.is_joining))];
        let rested_at = self.rested_at(self.stepped_at, round / scene.relays.count().max(1) as Nanos);
        // A slow home keeps the results fresh, so there is no hurry to find a better one.
        let better_at = deadline.slow_since.map_or(NEVER, |since| {
            let longest = PATIENT.longest / if self.awaited.is_some() { 1 } else { 3 };
            let rested_at = self.rested_at(self.tried_at.max(Some(since)), longest);
            if self.blames_feed(scene) { survey.cap_at } else { survey.cap_at.max(rested_at) }
        });
        // A datagram that only draws a cookie need not wait for a catch-up that is under way.
        let is_cheap = self.spare_standby(scene.contacts).is_none()
            && !self.would_dial(scene)
            && !is_home_troubled(scene)
            && scene.contacts.iter().all(|contact| contact.waiting_cookie.is_none());
        overdue_at
            .max(rested_at.min(self.patient_until(scene, survey)))
            .min(better_at)
            .max(self.awaits_standby_until(scene))
            .max(if is_cheap { now } else { self.fetch_at(scene) })
            .max(if self.steps > 1 { self.fetches_until } else { now })
            .max(self.not_before)
            .max(self.queued_until(scene))
            .max(self.budget.ready_at() + if self.steps > 1 { self.own_delay() } else { 0 })
    }

    /// When to ask a candidate for its catch-up. One is awaited at a time, and home's counts while it holds the search.
    pub fn fetch_at(&self, scene: &Scene<'_>) -> Nanos {
        let held_until = scene.contacts.home().and(self.held_until).unwrap_or(-NEVER);
        self.fetches_until.max(self.arrives_until).max(held_until)
    }

    /// Call for a part of a catch-up, whose bytes have `earned` so much time. A second would share the link with it. Parts
    /// prove nothing, so together they get only a share of the time for which results have been missing.
    pub fn note_part(&mut self, earned: Nanos, scene: &Scene<'_>) {
        let (now, (spent, allowed)) = (scene.now, &mut self.arrival_time);
        let due = scene.queries.iter().filter(|query| !query.is_joining).filter_map(|query| query.due).min();
        if let Some(ended_at) =
            self.noticed_at.and(due).and_then(|due| scene.verifier.clock().latest_end(due))
        {
            *allowed = (*allowed).max((now - ended_at - LONGEST_WAIT) / CATCH_UP_SPEED);
            let from = self.arrives_until.max(now);
            let more = earned.min(now + HEARING - from).min(*allowed - *spent);
            (self.arrives_until, *spent) = (from + more, *spent + more);
        }
    }

    /// What the subscriber's own machine adds to the round trips of a connection. If that is too busy to run timers on
    /// time, no relay can help, and each handshake would keep it busier.
    pub fn own_delay(&self) -> Nanos {
        (self.timer_delay * Nanos::from(FIRST_STEPS)).min(PATIENT.longest)
    }

    /// Pays for a step, and gives its relay time to answer.
    pub fn note_step(&mut self, transport: Transport, scene: &Scene<'_>, random: &mut SmallRng) {
        self.steps = self.steps.saturating_add(1);
        let (now, round_trip) = (scene.now, scene.contacts.round_trip());
        let takes = match transport {
            Transport::Stream => scene.transports.opening().clamp(2 * round_trip, 2 * LONGEST_ROUND_TRIP),
            Transport::Datagrams => round_trip,
        };
        let answer_time = match (scene.was_served(), self.steps) {
            (true, steps) if steps > 1 && (self.is_halted(scene) || scene.home.deadline.lags()) => {
                STEP * if transport == Transport::Stream { 4 } else { 3 }
            }
            (true, steps @ ..QUICK_STEPS) if steps == 1 || transport == Transport::Datagrams => {
                (takes + MARGIN).max(ANSWER_TIME)
            }
            (true, _) => (takes + MARGIN).max(STEP + ANSWER_TIME),
            (false, 1) => STEP,
            (false, steps) if steps < FIRST_STEPS => 2 * STEP,
            // A joiner's requests come on top of the service of others, so it asks each relay seldom.
            (false, steps) => {
                let longest = (PATIENT.longest / scene.relays.count().max(1) as Nanos).max(6 * STEP);
                Backoff { longest, ..PATIENT }.pause(steps - FIRST_STEPS, random.random())
            }
        };
        self.budget.spend(cost(transport), random.random(), now);
        (self.stepped_at, self.awaited, self.jitter) = (Some(now), Some(transport), random.random());
        self.not_before = now + answer_time;
        if transport == Transport::Stream {
            (self.tried_at, self.is_unanswered) = (Some(now), true);
        }
        self.allow_for_queue(scene);
    }

    /// Call when a candidate is asked for its catch-up. No other is asked until that has had its time.
    pub fn note_fetch(&mut self, candidate: &Contact, scene: &Scene<'_>) {
        (self.fetches_until, self.tried_at) =
            (scene.now + self.fetch_time(candidate, scene), Some(scene.now));
    }

    /// Has no candidate asked for its catch-up for a while, since home has been asked for it.
    pub fn await_repair(&mut self, until: Nanos) {
        self.fetches_until = until;
    }

    /// Has no step taken for a while.
    pub fn put_off(&mut self, until: Nanos) {
        self.not_before = self.not_before.max(until);
    }

    /// Call when a candidate has delivered.
    pub fn note_yes(&mut self) {
        self.awaited = None;
    }

    /// Call when a relay that was asked for service has said no. Each step takes one such answer into account.
    pub fn note_no(&mut self, contact: &Contact, no: No, scene: &Scene<'_>) {
        let is_searched = matches!(contact.role, Role::Home | Role::Candidate);
        let Some(transport) = self.awaited.take_if(|_| is_searched) else { return };
        self.refusals = self.refusals.saturating_add(matches!(no, No::Itself | No::Full).into());
        self.full_relays = self.full_relays.saturating_add((no == No::Full).into());
        match no {
            No::Itself if self.refusals <= free_refusals(scene) => self.budget.refund(cost(transport)),
            No::Down if transport == Transport::Stream => {
                self.budget.refund(cost(transport));
                if self.steps > free_refusals(scene) {
                    self.budget.spend(REQUEST_COST / 2, self.jitter, scene.now);
                }
            }
            _ => {}
        }
        self.fetches_until = scene.now;
        // The rest is in proportion to the packets that the step has taken.
        let rest = match no {
            No::Itself if self.steps == 1 => 0,
            No::Down | No::Unexplained if self.steps < QUICK_STEPS && !scene.home.deadline.lacks_epoch => 0,
            No::Down => STEP / 2,
            _ if contact.link.bytes() == 0 => STEP,
            No::Itself => STEP * 3 / 2,
            _ => STEP * 5 / 2,
        };
        // In a failover, a relay must not cost more time by saying "wait" than by silence.
        let is_quick = no == No::Full && self.is_failing_over(scene) && transport == Transport::Datagrams;
        let latest = if is_quick { self.not_before } else { NEVER };
        self.not_before = latest.min(self.stepped_at.unwrap_or(scene.now) + rest);
    }

    /// Call for another relay's first answer, which `took` so long. If that is near the lateness of home's updates, both
    /// stand in a queue on the subscriber's own side, and this says so. No relay can help then, and each request hurts.
    pub fn note_answer(&mut self, took: Nanos, scene: &Scene<'_>, random: &mut SmallRng) -> bool {
        // If every head that it has seen was late, only the signed bound shows how late home is. That may be loose.
        let (now, deadline, clock) = (scene.now, &scene.home.deadline, scene.verifier.clock());
        let by_bound =
            deadline.least.zip(clock.earliest_end(Epoch(0), now)).map_or(0, |(least, end)| least - end);
        let lateness = deadline.lateness(clock).max(by_bound / 2);
        let is_queued = (deadline.lags() || deadline.slow_since.is_some())
            && scene.home.updated_at > Some(now - took.max(LONGEST_WAIT))
            && took > lateness.max(BEHIND) * 2 / 3;
        self.queued_until = Some(now + if is_queued { PATIENT.pause(u32::MAX, random.random()) } else { 0 });
        is_queued
    }

    /// Call for a candidate's cookie. If it ends a long halt, home has the epochs too, and a crowd's catch-ups to send.
    pub fn hold_after_halt(&mut self, scene: &Scene<'_>) {
        if self.is_halted(scene) && self.steps > FIRST_STEPS {
            let lasted = scene.now - self.began_at.unwrap_or(scene.now);
            self.held_until.get_or_insert(scene.now + (lasted / CATCH_UP_SPEED).min(PATIENT.longest / 2));
        }
    }

    /// Whether home may still hold the search, which it does once.
    #[inline]
    pub fn may_be_held(&self) -> bool {
        self.noticed_at.is_some() && self.held_until.is_none()
    }

    /// Gives home time to finish what it has begun to send.
    pub fn hold(&mut self, now: Nanos) {
        self.held_until = Some(now + Backoff::steady(LONGEST_WAIT).pause(0, self.jitter));
    }

    /// Call while nothing is late, and when an update of home's has failed to verify.
    #[inline]
    pub fn end_hold(&mut self, now: Nanos) {
        self.held_until = self.held_until.map(|until| until.min(now));
    }

    /// Whether the search has quick steps left, and nothing suggests that all relays are late. A relay then gains no time by
    /// saying that it is full, or by answering slowly.
    fn is_failing_over(&self, scene: &Scene<'_>) -> bool {
        let deadline = &scene.home.deadline;
        self.steps < QUICK_STEPS
            && scene.was_served()
            && (deadline.probation.is_some() || !deadline.is_known_late())
    }

    /// How long a candidate's catch-up is awaited before another is asked for.
    pub(super) fn fetch_time(&self, contact: &Contact, scene: &Scene<'_>) -> Nanos {
        if self.is_failing_over(scene) {
            scene.credible_round_trip(contact) + ANSWER_TIME
        } else {
            contact.link.timeout()
        }
    }

    /// Call after a request. If home's updates are over an epoch late, the answer may stand in the same queue.
    pub(super) fn allow_for_queue(&mut self, scene: &Scene<'_>) {
        let (deadline, clock) = (&scene.home.deadline, scene.verifier.clock());
        if !deadline.is_on_probation(scene.now) {
            self.queued_until =
                self.queued_until.max(Some(scene.now + deadline.queue(clock) - clock.span(2)));
        }
    }

    /// Until when the last request's answer may stand in the queue that makes home's updates late, while those go on.
    pub(super) fn queued_until(&self, scene: &Scene<'_>) -> Nanos {
        let until = scene.home.updated_at.map(|at| at + 2 * LONGEST_WAIT).min(self.queued_until);
        // One result that TCP has sent again looks like a queue too, so the standby is asked in time all the same.
        let is_doubtful = self.steps == 0 && !scene.home.deadline.is_known_late();
        let latest = if is_doubtful { last_call_at(scene) } else { NEVER };
        until.filter(|_| !self.blames_feed(scene)).unwrap_or(-NEVER).min(latest)
    }

    /// Whether home's own word explains why results turn stale. A slow answer from another relay is then more likely a lost
    /// packet than a queue, so the quick steps are taken all the same.
    fn blames_feed(&self, scene: &Scene<'_>) -> bool {
        let deadline = &scene.home.deadline;
        self.steps < QUICK_STEPS
            && self.late_feed_at.is_some_and(|at| scene.now - at < PEAK_MEMORY)
            && (deadline.is_past_limit(scene.verifier.clock(), scene.now)
                || (deadline.lacks_epoch && self.steps == 0))
    }

    /// The end of an unhurried pause that begins `at` some time. It is as long as the search has lasted, within bounds.
    fn rested_at(&self, at: Option<Nanos>, longest: Nanos) -> Nanos {
        at.map_or(-NEVER, |at| {
            let pause = (DIAL_COST + at - self.began_at.unwrap_or(at)).min(longest).min(PATIENT.longest);
            at + Backoff::steady(pause).pause(0, self.jitter)
        })
    }

    /// Until when a home that says that it is busy holds the search. The result most likely stands in its queue, and each
    /// relay that is asked would do as much work again. Only the standby is asked before the limit.
    fn awaits_busy_home_until(&self, scene: &Scene<'_>, survey: &Survey, noticed_at: Nanos) -> Nanos {
        match () {
            () if !scene.home.deadline.is_full || !survey.is_urgent => -NEVER,
            () if self.steps == 0 => survey.limit_at.min(noticed_at + BEHIND),
            () => survey.limit_at,
        }
    }

    /// Until when a home whose feed is late holds the search. The others' most likely are too, so only one is asked before
    /// the limit, just in time for no query to turn stale.
    fn awaits_feed_until(&self, scene: &Scene<'_>, survey: &Survey) -> Nanos {
        match () {
            _ if !scene.home.deadline.lacks_epoch || !survey.is_urgent || self.standby_is_ahead(scene) => {
                -NEVER
            }
            _ if self.began_at.is_some() => survey.limit_at,
            _ => survey.limit_at.min(last_call_at(scene)),
        }
    }

    /// Until when asking quickly is unlikely to help. No few relays can bring that about for a query that has had results.
    fn patient_until(&self, scene: &Scene<'_>, survey: &Survey) -> Nanos {
        let is_joiner = !survey.is_urgent && !scene.was_served();
        // Of a long list, a few may be full or lie by chance.
        let few = if is_joiner {
            (scene.relays.count() as u32 / FIRST_STEPS).min(QUICK_STEPS - 1)
        } else {
            FIRST_STEPS
        };
        let coming_until = |contact: &Contact| match contact.ticket {
            Some(_) if self.steps > few || self.stream_steps > 1 => NEVER,
            _ if contact.link.unread_bytes() > 0 => contact.active_at + PIECE_TIME,
            _ => -NEVER,
        };
        let is_halted = self.is_halted(scene) && (self.steps > FIRST_STEPS || self.would_dial(scene));
        if self.refusals > free_refusals(scene) || self.full_relays > few || is_halted {
            NEVER
        } else if scene.home.deadline.lags() && self.steps > FIRST_STEPS {
            scene.home.updated_at.map_or(-NEVER, |at| at + LONGEST_WAIT)
        } else if self.stream_steps > 0
            && survey.is_urgent
            && !survey.is_declined
            && is_home_troubled(scene)
            && self.would_dial(scene)
        {
            // Its stream has most likely stalled behind a queue, which a crowd's connections would keep full. One is
            // opened all the same, since a subscriber with no standby has no other way to tell.
            survey.limit_at + LONGEST_WAIT
        } else if !survey.is_urgent && !is_joiner && scene.contacts.home().is_some() {
            scene.queries.iter().map(Tracked::piece_comes_until).max().unwrap_or(-NEVER)
        } else {
            let trains = scene.queries.iter().map(|query| query.trains_until);
            scene
                .contacts
                .iter()
                .map(coming_until)
                .chain(trains)
                .filter(|_| is_joiner)
                .max()
                .unwrap_or(-NEVER)
        }
    }

    /// Whether the feed has most likely halted: home lacks the epoch, and the standby has not had it. Silence from
    /// others points to another trouble, of which home's word may be the last news.
    fn is_halted(&self, scene: &Scene<'_>) -> bool {
        scene.contacts.home().is_some()
            && scene.home.deadline.lacks_epoch
            && self.standby == Stage::Unasked
            && !self.is_unanswered
            && !scene.home.deadline.lags()
    }
}

/// When another relay must be asked, for no query to turn stale.
pub(super) fn last_call_at(scene: &Scene<'_>) -> Nanos {
    scene.verifier.poll_timeout().unwrap_or(NEVER) - 2 * scene.contacts.activity().1
}

/// Whether home has lately said or shown that it is late, unless it has been so for long.
fn is_home_troubled(scene: &Scene<'_>) -> bool {
    let (it, is_recent) = (&scene.home.deadline, |at| scene.now - at < PEAK_MEMORY);
    let is_late =
        it.lacks_epoch || it.is_full || it.slow_since.is_some() || it.caught_up_at.is_some_and(is_recent);
    scene.contacts.home().is_some()
        && is_late
        && it.lags_since.is_none_or(is_recent)
        && it.slow_since.is_none_or(is_recent)
}

/// How many relays may say no at no cost: the whole list, if results are missing or a query may have to end.
fn free_refusals(scene: &Scene<'_>) -> u32 {
    let needs_all = scene.queries.iter().any(|query| !query.is_joining || !query.refused_by.is_empty());
    FIRST_STEPS + if needs_all { scene.relays.count() as u32 } else { 0 }
}

/// What a step costs: a request, or a connection.
fn cost(transport: Transport) -> Nanos {
    if transport == Transport::Stream { DIAL_COST } else { REQUEST_COST }
}
