//! The end of a silence. When nothing has come from any relay for long, it was most likely the path that failed, and
//! for a whole crowd. Home can then send each of them one catch-up, where a search would draw several. See
//! `journal/after-a-cut.md`.

use tickproof_core::{FRESH_FOR, NEVER, Nanos};

use super::Subscriber;
use super::contact::{Contact, Role};
use crate::tuning::{BEHIND, MARGIN, OPENING, PATIENT};

/// How often the relay that ended a silence is asked again. It may be the only one left, and a round takes long.
const LEAD_TRIES: u8 = 3;

/// What one search has heard.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Silence {
    heard_at: Nanos,
    /// When a silence ended, and how long it was. A search heeds only its first, so no relay can slow it for long.
    end: Option<(Nanos, Nanos)>,
    /// Whether home has been heard since.
    has_heard_home: bool,
}

impl Silence {
    /// Until when no other relay is asked: for a tenth of the silence, and a third once home is sending. The longer it
    /// was, the more home has to send to each of its subscribers.
    pub fn truce_until(&self) -> Nanos {
        self.end.map_or(-NEVER, |(at, length)| {
            at + if self.has_heard_home { length / 3 } else { BEHIND.max(length / 10) }
        })
    }
}

impl Subscriber {
    /// Call when `contact` has sent anything.
    #[inline]
    pub(super) fn note_heard(&mut self, contact: usize, now: Nanos) {
        let length = self.silent_for(now).unwrap_or(0);
        let (role, silence) = (self.contacts[contact].role, &mut self.search.silence);
        silence.heard_at = now;
        if length >= FRESH_FOR && silence.end.is_none() {
            silence.end = Some((now, length));
            self.search.forget_repairs();
            self.home.hurry_repair(now);
        }
        let silence = &mut self.search.silence;
        silence.has_heard_home |= role == Role::Home && now < silence.truce_until();
    }

    /// Whether a candidate's cookie goes unanswered for now. The first such relay is the first to be asked afterwards.
    pub(super) fn puts_off(&mut self, contact: usize, now: Nanos) -> bool {
        let is_truce = self.is_truce(now);
        if is_truce && self.lead().is_none() {
            self.contacts[contact].lead_tries = LEAD_TRIES;
        }
        is_truce
    }

    pub(super) fn is_truce(&self, now: Nanos) -> bool {
        now < self.search.silence.truce_until() && self.home().is_some()
    }

    /// The candidate that the next step asks again.
    pub(super) fn lead(&self) -> Option<usize> {
        self.contacts.iter().position(|contact| contact.lead_tries > 0 && contact.role == Role::Candidate)
    }

    /// When to give up a connection that has brought nothing. In a silence that is before the kernel tries again, or
    /// all would open together when it ends. It grows with the silence, in case the only relays left are very far.
    pub(super) fn gives_up_at(&self, contact: &Contact) -> Option<Nanos> {
        let opened_at = contact.link.as_ref().filter(|link| !link.has_spoken)?.opened_at;
        let length = self.silent_for(opened_at)?;
        let life = (length / 8).max(PATIENT.first - MARGIN).max(FRESH_FOR - length);
        Some(opened_at + life.min(OPENING)).filter(|_| self.search.silence.end.is_none())
    }

    /// How long a subscriber that was being served has searched without hearing anything. A home that waits for
    /// its feed explains that.
    fn silent_for(&self, now: Nanos) -> Option<Nanos> {
        let since = self.search.noticed_at()?.max(self.search.silence.heard_at);
        let was_served = self.home.has_served && !self.queries.iter().all(|query| query.is_joining);
        (was_served && !self.home.deadline.lacks_epoch).then_some(now - since)
    }
}
