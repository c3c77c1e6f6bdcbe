//! The end of a silence. When nothing has come from any relay for long, it was most likely the path that failed, and
//! for a whole crowd. Home is then asked again at once, as it can send each of them one catch-up where a search draws
//! several. The search goes on regardless, or a relay could slow it by speaking. See `journal/after-a-cut.md`.

use tickproof_core::{FRESH_FOR, Nanos};

use super::Subscriber;
use super::contact::Contact;
use crate::tuning::{MARGIN, OPENING, PATIENT};

/// What one search has heard.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Silence {
    heard_at: Nanos,
    /// Once its first silence has ended, until when home may still be sending what was missed.
    caught_up_at: Option<Nanos>,
}

impl Subscriber {
    /// Call when any relay has sent anything.
    #[inline]
    pub(super) fn note_heard(&mut self, now: Nanos) {
        let (length, silence) = (self.silent_for(now).unwrap_or(0), &mut self.search.silence);
        silence.heard_at = now;
        if length >= FRESH_FOR && silence.caught_up_at.is_none() {
            // The longer it was, the more home has to send to each of its subscribers.
            silence.caught_up_at = Some(now + length / 3);
            self.search.forget_repairs();
            self.home.hurry_repair(now);
        }
    }

    /// Whether a silence has ended so lately that old updates from home are no sign that it lags.
    pub(super) fn is_after_silence(&self, now: Nanos) -> bool {
        self.search.silence.caught_up_at.is_some_and(|at| now < at)
    }

    /// When to give up a connection that has brought nothing. In a silence that is before the kernel tries again, or
    /// all would open together when it ends. It grows with the silence, in case the only relays left are very far.
    pub(super) fn gives_up_at(&self, contact: &Contact) -> Option<Nanos> {
        let opened_at = contact.link.as_ref().filter(|link| !link.has_spoken)?.opened_at;
        let length = self.silent_for(opened_at)?;
        let life = (length / 8).max(PATIENT.first - MARGIN).max(FRESH_FOR - length);
        Some(opened_at + life.min(OPENING)).filter(|_| self.search.silence.caught_up_at.is_none())
    }

    /// How long a subscriber that was being served has searched without hearing anything. A home that waits for
    /// its feed explains that.
    fn silent_for(&self, now: Nanos) -> Option<Nanos> {
        let since = self.search.noticed_at()?.max(self.search.silence.heard_at);
        let was_served = self.home.has_served && !self.queries.iter().all(|query| query.is_joining);
        (was_served && !self.home.deadline.lacks_epoch).then_some(now - since)
    }
}
