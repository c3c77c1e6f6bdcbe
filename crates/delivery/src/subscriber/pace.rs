//! When a search takes its next step. The budget sets the pace, and what relays say can only bend it within bounds.

use rand::Rng;
use tickproof_core::{NEVER, Nanos, QueryId};
use tickproof_protocol::Backoff;

use super::Subscriber;
use super::contact::{Contact, Role, Transport};
use super::search::cost;
use super::timers::Survey;
use crate::tuning::{
    ANSWER_TIME, FIRST_STEPS, HOLD, JOIN_STEP, LONGEST_ROUND_TRIP, MARGIN, PATIENT, PATIENT_ROUND,
    PEAK_MEMORY, PIECE_TIME, REFUSED_STEP, RENEWAL, REQUEST_COST,
};

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// When the last step was taken, and how, until its relay has said no.
    pub stepped_at: Option<Nanos>,
    pub awaited: Option<Transport>,
    /// Until when the last relay's answer is waited for.
    pub not_before: Nanos,
    /// Until when home holds the search, once it has done so.
    held_until: Option<Nanos>,
    /// Relays that have said no, and those of them that have no room.
    pub refusals: u32,
    full_relays: u32,
    /// Steps in a row that were taken without hurry, and what varies the pause after them.
    patient_steps: u32,
    jitter: u32,
    /// Repairs that went while a step was due, and the number of steps at the last of them.
    turns: u32,
    turn_at_step: u32,
}

/// How a relay has said no.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum No {
    /// Its machine has rejected the connection, which has cost no more than a request.
    Down,
    /// For a reason of its own: it lies, or has a limit. The next may well serve.
    Itself,
    /// It has closed a connection without a reason, as when it lacks the epoch too.
    Unexplained,
    /// It has no room for now, and then the others may have none.
    Full,
}

impl Pace {
    /// Call while nothing is late.
    pub fn calm(&mut self, now: Nanos) {
        (self.turns, self.held_until) = (0, self.held_until.map(|until| until.min(now)));
    }

    pub fn is_held(&self, now: Nanos) -> bool {
        self.held_until.is_some_and(|until| now < until)
    }
}

impl Subscriber {
    /// When to ask the next relay.
    pub(super) fn step_at(&self, survey: &Survey, now: Nanos) -> Nanos {
        let pace = &self.search.pace;
        let overdue_at = match (self.home().map(|home| &self.contacts[home]), self.search.noticed_at) {
            (None, _) => now,
            (Some(_), None) => NEVER,
            (Some(_), _) if survey.is_declined => survey.overdue_at,
            // Home's repair gets its time. It goes before all else, but a stream or a first window may have to wait.
            (Some(home), Some(noticed_at)) => {
                let is_prompt = survey.is_urgent && home.link.is_none();
                let repair =
                    if is_prompt { (home.round_trip + MARGIN).max(ANSWER_TIME) } else { home.timeout() };
                survey
                    .overdue_at
                    .max(noticed_at + repair)
                    .max(self.awaits_feed_until(survey, noticed_at))
                    .max(pace.held_until.unwrap_or(-NEVER))
            }
        };
        let after = |at: Nanos, longest: Nanos| {
            at + Backoff { longest, ..PATIENT }.pause(pace.patient_steps + 1, pace.jitter)
        };
        let turn = (PATIENT_ROUND / self.relays.count().max(1) as Nanos).clamp(REQUEST_COST, PATIENT.longest);
        let patient_at =
            pace.stepped_at.map_or(-NEVER, |at| after(at, turn)).min(self.patient_until(survey, now));
        // A slow home keeps the results fresh, so there is no hurry to find a better one.
        let better_at = self.home.deadline.slow_since.map_or(NEVER, |since| {
            let rested_at = after(since.max(pace.stepped_at.unwrap_or(since)), PATIENT.longest);
            if self.standby_is_ahead() { survey.cap_at } else { survey.cap_at.max(rested_at) }
        });
        overdue_at
            .max(patient_at)
            .min(better_at)
            .max(pace.not_before)
            .max(self.search.fetches_until)
            .max(self.budget.ready_at())
    }

    /// When to ask a candidate for its catch-up. One is awaited at a time, and home's counts while it holds the search.
    pub(super) fn fetch_at(&self) -> Nanos {
        self.search.fetches_until.max(self.search.pace.held_until.unwrap_or(-NEVER))
    }

    /// Until when asking quickly is unlikely to help. No few relays can bring that about for a query that has had results.
    fn patient_until(&self, survey: &Survey, now: Nanos) -> Nanos {
        let (pace, is_joiner) = (&self.search.pace, !survey.is_urgent && !self.was_served());
        let coming_until = |contact: &Contact| match (contact.ticket, &contact.partial) {
            (Some(_), _) => NEVER,
            (_, Some(partial)) if partial.ask_at < NEVER => partial.ask_at,
            _ if contact.unread_bytes() > 0 => contact.active_at + PIECE_TIME,
            _ => -NEVER,
        };
        // Of a long list, a few may be full or lie by chance.
        let few = if is_joiner {
            (self.relays.count() as u32 / FIRST_STEPS).min(FIRST_STEPS / 2)
        } else {
            FIRST_STEPS
        };
        if pace.refusals > self.free_refusals() || pace.full_relays > few {
            NEVER
        } else if survey.is_urgent
            && !survey.is_declined
            && self.is_home_troubled(now)
            && self.would_dial(now)
        {
            // Its stream has most likely stalled behind a queue, which a crowd's connections would keep full.
            survey.limit_at + HOLD
        } else {
            self.contacts.iter().filter(|_| is_joiner).map(coming_until).max().unwrap_or(-NEVER)
        }
    }

    /// Whether home has lately said or shown that it is late, unless it has lagged for long.
    fn is_home_troubled(&self, now: Nanos) -> bool {
        let (it, is_recent) = (&self.home.deadline, |at| now - at < PEAK_MEMORY);
        let is_late =
            it.lacks_epoch || it.is_full || it.slow_since.is_some() || it.caught_up_at.is_some_and(is_recent);
        self.home().is_some() && is_late && it.lags_since.is_none_or(is_recent)
    }

    pub(super) fn was_served(&self) -> bool {
        self.queries.iter().any(|query| !query.is_joining && query.refused_by.is_empty())
    }

    /// How many relays may say no at no cost: the whole list, if results are missing or a query may have to end.
    fn free_refusals(&self) -> u32 {
        let needs_all = self.queries.iter().any(|query| !query.is_joining || !query.refused_by.is_empty());
        FIRST_STEPS + if needs_all { self.relays.count() as u32 } else { 0 }
    }

    /// Pays for a step, and gives its relay time to answer.
    pub(super) fn note_step(&mut self, transport: Transport, survey: &Survey, now: Nanos) {
        self.search.steps = self.search.steps.saturating_add(1);
        let is_patient =
            now < self.patient_until(survey, now) || (self.home().is_some() && now < survey.overdue_at);
        let takes = match transport {
            Transport::Stream => self.opening.clamp(2 * self.round_trip(), 2 * LONGEST_ROUND_TRIP),
            Transport::Datagrams => self.round_trip(),
        };
        let answer_time = match self.search.steps {
            _ if self.was_served() => (takes + MARGIN).max(ANSWER_TIME),
            1 => JOIN_STEP / 2,
            ..FIRST_STEPS => JOIN_STEP,
            // A joiner's requests come on top of the service of others, so it asks each relay seldom.
            steps => {
                let longest = (PATIENT.longest / self.relays.count().max(1) as Nanos).max(3 * JOIN_STEP);
                self.pause(Backoff { longest, ..PATIENT }, steps - FIRST_STEPS)
            }
        };
        self.spend(transport, now);
        let pace = &mut self.search.pace;
        pace.patient_steps = if is_patient { pace.patient_steps.saturating_add(1) } else { 0 };
        (pace.stepped_at, pace.awaited, pace.jitter) = (Some(now), Some(transport), self.random.random());
        pace.not_before = now + answer_time;
    }

    /// Call when a relay that was asked for service has said no. Each step takes one such answer into account.
    pub(super) fn note_no(&mut self, contact: usize, no: No, now: Nanos) {
        let (free_refusals, contact) = (self.free_refusals(), &self.contacts[contact]);
        let pace = &mut self.search.pace;
        let is_searched = matches!(contact.role, Role::Home | Role::Candidate);
        let Some(transport) = pace.awaited.take_if(|_| is_searched) else { return };
        pace.refusals = pace.refusals.saturating_add(matches!(no, No::Itself | No::Full).into());
        pace.full_relays = pace.full_relays.saturating_add((no == No::Full).into());
        match no {
            No::Itself if pace.refusals <= free_refusals => self.budget.refund(cost(transport)),
            No::Down if transport == Transport::Stream => {
                self.budget.refund(cost(transport));
                if self.search.steps > free_refusals {
                    self.budget.spend(cost(Transport::Datagrams) / 2, pace.jitter, now);
                }
            }
            _ => {}
        }
        self.search.fetches_until = now;
        let rest = REFUSED_STEP[usize::from(contact.bytes > 0)];
        let is_early = self.search.steps <= 2 && matches!(no, No::Down | No::Itself);
        pace.not_before = if is_early { now } else { pace.stepped_at.unwrap_or(now) + rest };
    }

    /// Call when home has sent an update for a query that is far behind. It is alive, and most likely sending what
    /// another relay would send again. So it holds the search, once.
    pub(super) fn hold_search(&mut self, query: QueryId, now: Nanos) {
        if self.search.noticed_at.is_some()
            && self.search.pace.held_until.is_none()
            && let Some(due) = self.find(query).and_then(|index| self.queries[index].due)
            && self.timetable(now).is_some_and(|timetable| timetable.cap(due) < now)
        {
            self.search.pace.held_until = Some(now + self.pause(Backoff::steady(HOLD), 0));
            // It may need to be asked.
            self.budget.refund(0);
            for contact in 0..self.contacts.len() {
                if self.contacts[contact].role == Role::Candidate && self.contacts[contact].is_dialling(now) {
                    self.dismiss(contact, now);
                }
            }
        }
    }

    /// Call when a relay has shown that it lives. If it is the standby and has been asked, it holds the search in home's
    /// place, since a crowd that went on to other relays would only lengthen every queue.
    pub(super) fn hold_for_standby(&mut self, contact: usize, now: Nanos) {
        let contact = &self.contacts[contact];
        if contact.role == Role::Candidate
            && contact.pings.was_standby
            && self.search.pace.held_until.is_none()
        {
            self.search.pace.held_until = Some(now + self.pause(Backoff::steady(HOLD), 0));
        }
    }

    /// Until when a home that waits for its feed holds the search. The others most likely wait too, so only one is
    /// asked before the limit, just in time for no query to turn stale. That excuse does not work twice running.
    fn awaits_feed_until(&self, survey: &Survey, noticed_at: Nanos) -> Nanos {
        let stale_at = self.verifier.poll_timeout().filter(|_| !self.search.has_stepped).unwrap_or(NEVER);
        let until = survey.limit_at.min(stale_at - 2 * self.activity().1);
        let deadline = &self.home.deadline;
        let is_excused =
            deadline.lacks_epoch && deadline.caught_up_at.is_none_or(|at| noticed_at - at > RENEWAL);
        if is_excused && survey.is_urgent && !self.standby_is_ahead() { until } else { -NEVER }
    }

    /// Whether a repair goes before a step that is due with it. Each that does leaves the search more steps before the
    /// next, so no relay can draw the whole budget.
    pub(super) fn is_repairs_turn(&self, has_spoken: bool) -> bool {
        let Pace { turns, turn_at_step, .. } = self.search.pace;
        let steps = turns.saturating_mul(if has_spoken { 1 } else { FIRST_STEPS / 2 });
        self.search.steps - turn_at_step >= if self.relays.count() > 1 { steps } else { 0 }
    }

    pub(super) fn spend_on_repair(&mut self, now: Nanos) {
        self.counts.repairs += 1;
        self.spend(Transport::Datagrams, now);
        let pace = &mut self.search.pace;
        if !pace.is_held(now) {
            (pace.turns, pace.turn_at_step) = (pace.turns.saturating_add(1), self.search.steps);
        }
    }
}
