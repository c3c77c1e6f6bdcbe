//! Tells subscribers at once when the feed's sources fall behind or catch up, if their next update would tell them too late.

use tickproof_core::{MS, Nanos, Pace, Standing};
use tickproof_protocol::{Advice, Reply, Revision};

use super::lease::Route;
use super::queues::Queue;
use super::{Declined, Relay, Source};

/// An update that is due within this time tells soon enough. Rounds of bare heads are this far apart too, which bounds what a
/// source costs that keeps crossing the allowed lag.
const SOON: Nanos = 500 * MS;

/// A datagram may be lost, so each change has this many rounds. Streams are sent only the first.
const ROUNDS: u8 = 2;

/// A feed that gains this much on the clock between two rounds is catching up, as after an outage.
const CATCHING_UP: Nanos = 300 * MS;

/// What subscribers have been told, and what they are still owed.
#[derive(Default)]
pub(super) struct Announcements {
    last: Option<Standing>,
    rounds: u8,
    not_before: Nanos,
    /// Where the feed ended at the last round.
    end: u64,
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
        let Announcements { mut rounds, not_before, end: earlier_end, .. } = self.announcements;
        if rounds == 0 || now < not_before {
            return;
        }
        let end = self.source.end().0;
        // Subscribers believe only a fresh head, so the last round may have told them nothing.
        if end > earlier_end + self.arrivals.epochs_in(now - not_before + SOON + CATCHING_UP) {
            rounds = ROUNDS;
        }
        self.announcements =
            Announcements { last: Some(standing), rounds: rounds - 1, not_before: now + SOON, end };
        let (soon, mut evidence) = (end + self.arrivals.epochs_in(SOON), Vec::new());
        self.source.put_standing(&mut evidence);
        let waiting = self.leases.iter().filter(|(_, lease)| {
            let is_owed = match &lease.route {
                Route::Stream(route) => rounds == ROUNDS && !route.is_blocked,
                Route::Datagrams(route) => !route.is_trial,
            };
            is_owed
                && lease.wait.is_none()
                && lease.queries.iter().map(|query| query.due.0).min() >= Some(soon)
        });
        for slot in Vec::from_iter(waiting.map(|(slot, _)| slot as u32)) {
            self.tell_evidence(slot, Advice { resent: true, ..self.advice(slot, now) }, &evidence);
            self.file(slot, Queue::Repairs, now);
        }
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
