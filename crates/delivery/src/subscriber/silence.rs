//! The end of a silence. When nothing has come from any relay for long, it was most likely the path that failed, and
//! for a whole crowd. Home is then asked once more, as it may have a catch-up on the way before a search draws several.
//! The search keeps its pace and its budget, or a relay could slow it by speaking. See `journal/after-a-cut.md`.

use tickproof_core::{FRESH_FOR, Nanos};

use super::contact::{Contact, Role};
use super::{LinkId, Subscriber};
use crate::tuning::{BEHIND, MARGIN, OPENING, PATIENT};

/// How long a connection is given in a silence.
const SHORT_LIFE: Nanos = PATIENT.first - MARGIN;

/// What one search has heard.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Silence {
    heard_at: Nanos,
    /// When its first silence ended, and how long that was.
    end: Option<(Nanos, Nanos)>,
    /// Whether home was heard soon after.
    has_heard_home: bool,
    /// The one connection that is given all the time that a far relay takes, and from when the next may be.
    awaited: Option<LinkId>,
    awaits_at: Nanos,
}

impl Silence {
    /// How long nothing had been heard at `at`, in a search that `began` then.
    pub fn length(&self, began: Nanos, at: Nanos) -> Nanos {
        at - began.max(self.heard_at)
    }

    /// Whether home may still be sending what was missed, so that old updates are no sign that it lags. That lasts for
    /// a tenth of the silence, and a third once home is sending. The longer it was, the more home has to send to each.
    pub fn has_just_ended(&self, now: Nanos) -> bool {
        self.end.is_some_and(|(at, length)| {
            now - at < if self.has_heard_home { length / 3 } else { BEHIND.max(length / 10) }
        })
    }
}

impl Subscriber {
    /// Call when `contact` has sent anything.
    #[inline]
    pub(super) fn note_heard(&mut self, contact: usize, now: Nanos) {
        let (length, silence) = (self.silent_for(now).unwrap_or(0), &mut self.search.silence);
        silence.heard_at = now;
        if length >= FRESH_FOR && silence.end.is_none() {
            silence.end = Some((now, length));
            self.follow_silence(now);
        }
        let silence = &mut self.search.silence;
        silence.has_heard_home |= self.contacts[contact].role == Role::Home && silence.has_just_ended(now);
    }

    /// Call when a step has asked `contact`. Home's handshake says nothing of the others', so one is waited for. Each
    /// that stays silent makes a cut likelier, and the pause before the next as long as the silence.
    pub(super) fn await_connection(&mut self, contact: usize, now: Nanos) {
        let (Some(link), Some(length)) = (&self.contacts[contact].link, self.silent_for(now)) else { return };
        if now >= self.search.silence.awaits_at {
            let silence = &mut self.search.silence;
            (silence.awaited, silence.awaits_at) = (Some(link.id), now + 2 * OPENING + length);
        }
    }

    pub(super) fn is_awaited(&self, contact: &Contact) -> bool {
        contact
            .link
            .as_ref()
            .is_some_and(|link| !link.has_spoken && Some(link.id) == self.search.silence.awaited)
    }

    /// When to give up a connection that has brought nothing. In a silence that is before the kernel tries again, or
    /// all would open together when it ends. It grows with the silence, in case the only relays left are very far.
    pub(super) fn gives_up_at(&self, contact: &Contact) -> Option<Nanos> {
        let opened_at = contact.link.as_ref().filter(|link| !link.has_spoken)?.opened_at;
        let length = self.silent_for(opened_at)?;
        let life = (length / 8).max(SHORT_LIFE).max(FRESH_FOR - length);
        Some(opened_at + life.min(OPENING)).filter(|_| {
            self.search.silence.end.is_none() && !self.opens_slowly() && !self.is_awaited(contact)
        })
    }

    /// Whether home's connection took most of that time to bring anything. Distance does that, with a round trip for
    /// each handshake, and so does a browser that has seen many fail.
    pub(super) fn opens_slowly(&self) -> bool {
        self.opening > SHORT_LIFE * 2 / 3
    }

    /// How long a subscriber that was being served has searched without hearing anything. A home that waits for
    /// its feed explains that.
    fn silent_for(&self, now: Nanos) -> Option<Nanos> {
        let length = self.search.silence.length(self.search.noticed_at()?, now);
        let was_served = self.home.has_served && !self.queries.iter().all(|query| query.is_joining);
        (was_served && !self.home.deadline.lacks_epoch).then_some(length)
    }
}
