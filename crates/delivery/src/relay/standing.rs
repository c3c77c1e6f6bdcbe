//! Sends bare heads to subscribers whose updates would tell them too late how the feed's sources stand: steadily, since a
//! subscriber cannot tell silence from a withheld lapse, and at once when the sources fall behind or catch up.

use tickproof_core::{MS, Nanos, Pace, STANDING_EVERY, Standing};
use tickproof_protocol::{Advice, Reply, Revision};

use super::lease::{Lease, Route};
use super::queries::Served;
use super::queues::Queue;
use super::{Declined, Place, Relay, Source};

/// An update that is due within this time tells soon enough. Rounds of bare heads are this far apart too, which bounds what a
/// source costs that keeps crossing the allowed lag.
const SOON: Nanos = 500 * MS;

/// A datagram may be lost, so each change has this many rounds. Streams are sent only the first.
const ROUNDS: u8 = 2;

/// The leases get their steady heads in so many turns, so that no epoch has to look at all of them.
const TURNS: i64 = 10;

/// What subscribers have been told, and what they are still owed.
#[derive(Default)]
pub(super) struct Announcements {
    last: Option<Standing>,
    rounds: u8,
    not_before: Nanos,
    /// Where the feed ended at the last call.
    end: u64,
    /// The last turn that was taken.
    turn: i64,
}

/// Why a subscriber of this `revision` cannot be served a feed with this `standing`, if it cannot.
pub(super) fn outdated(revision: Revision, standing: Option<Standing>) -> Option<Declined> {
    let reason = "upgrade this client to release 0.6.0 or later";
    (standing.is_some() && revision < Revision::SOURCES).then(|| Declined::invalid(reason))
}

impl<S: Source> Relay<S> {
    /// Call it for each new epoch, before anything of that epoch is sent.
    pub(super) fn announce_standing(&mut self, now: Nanos) {
        let Some(standing) = self.source.standing() else { return };
        let news = |standing: Standing| (standing.pace == Pace::Behind, standing.lapsed);
        match self.announcements.last.replace(standing) {
            None => self.dismiss_outdated(standing),
            Some(last) if news(last) != news(standing) => self.announcements.rounds = ROUNDS,
            Some(_) => {}
        }
        let end = self.source.end().0;
        if end == std::mem::replace(&mut self.announcements.end, end) {
            return;
        }
        let mut owed = self.take_turns(end, now);
        let Announcements { rounds, not_before, .. } = self.announcements;
        if rounds > 0 && now >= not_before {
            (self.announcements.rounds, self.announcements.not_before) = (rounds - 1, now + SOON);
            let soon = end + self.arrivals.epochs_in(SOON);
            let waiting = self.leases.iter().filter(|(_, lease)| {
                (rounds == ROUNDS || !lease.is_stream())
                    && takes_heads(lease)
                    && lease.queries.iter().all(|query| query.due.0 >= soon)
            });
            owed.extend(waiting.map(|(slot, _)| slot as u32));
            owed.sort_unstable();
            owed.dedup();
        }
        let mut evidence = Vec::new();
        self.source.put_standing(&mut evidence);
        for slot in owed {
            self.tell_evidence(slot, Advice { resent: true, ..self.advice(slot, now) }, &evidence);
            self.file(slot, Queue::Repairs, now);
        }
    }

    /// The slots of the leases whose turn has come, and whose updates are too far apart to do instead.
    fn take_turns(&mut self, end: u64, now: Nanos) -> Vec<u32> {
        let turn = now / (STANDING_EVERY / TURNS);
        let last = std::mem::replace(&mut self.announcements.turn, turn).max(turn - TURNS);
        let period = self.arrivals.epochs_in(STANDING_EVERY).max(1);
        let is_frequent =
            |query: &Served<S::Stream>| query.due.0 < query.stream.cursor().known.0.min(end) + period;
        let is_owed = |lease: &Lease<S::Stream>| takes_heads(lease) && !lease.queries.iter().any(is_frequent);
        let slots =
            |turn: i64| (turn.rem_euclid(TURNS) as usize..self.leases.capacity()).step_by(TURNS as usize);
        let owed =
            (last + 1..=turn).flat_map(slots).filter(|slot| self.leases.get(*slot).is_some_and(is_owed));
        owed.map(|slot| slot as u32).collect()
    }

    /// They would take the next signature for a lie. One that is served by datagram hears why when it asks again.
    fn dismiss_outdated(&mut self, standing: Standing) {
        let open = self.leases.iter().filter(|(_, lease)| lease.is_open);
        let old = open.filter_map(|(slot, lease)| Some((slot, outdated(lease.revision, Some(standing))?)));
        for (slot, Declined(refusal, reason)) in Vec::from_iter(old) {
            self.dismiss(slot as u32, &Reply::Refused { id: None, refusal, reason: &reason });
        }
    }
}

fn takes_heads<T>(lease: &Lease<T>) -> bool {
    let is_ready = match &lease.route {
        Route::Stream(route) => !route.is_blocked,
        Route::Datagrams(route) => !route.is_trial,
    };
    is_ready && lease.wait.is_none() && !lease.queries.is_empty()
}
