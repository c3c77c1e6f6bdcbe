//! When results usually arrive, and when the next nonce is wanted.

use tickproof_core::{Clock, Epoch};

use super::random::Random;
use super::timing::{Backoff, DOUBT_PAUSE, Nanos, RENEWAL};

pub(crate) trait Arrivals {
    /// When a good relay would deliver `epoch`: as quickly as any has so far, unless the bound shows that all
    /// of them were slow.
    fn arrival(&self, epoch: Epoch, now: Nanos) -> Option<Nanos>;
}

impl Arrivals for Clock {
    fn arrival(&self, epoch: Epoch, now: Nanos) -> Option<Nanos> {
        let by_bound = self.earliest_end(epoch, now).map(|end| end + self.prompt());
        self.latest_end(epoch).into_iter().chain(by_bound).min()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Renewal {
    /// When the next nonce is wanted.
    pub at: Nanos,
    /// Nonces in a row whose answer was slow.
    slow_answers: u8,
    answered_at: Option<Nanos>,
}

impl Renewal {
    /// Brings the next nonce forward if heads disagree with the bound, and says whether it did.
    pub fn doubts(&mut self, clock: &Clock, now: Nanos) -> bool {
        let pause = if now < clock.expiry() { DOUBT_PAUSE } else { 0 };
        let at = self.answered_at.filter(|_| clock.is_doubtful(now)).map_or(self.at, |at| at + pause);
        let is_sooner = at < self.at;
        self.at = self.at.min(at);
        is_sooner
    }

    /// For the answer to a nonce that was `made` then.
    pub fn answered(&mut self, made: Nanos, clock: &Clock, now: Nanos, random: &mut Random) {
        self.answered_at = Some(now);
        let prompt = now - made <= clock.prompt();
        let retry = Backoff { first: clock.span(1), longest: RENEWAL };
        self.at = now + if prompt { random.about(RENEWAL) } else { random.wait(retry, self.slow_answers) };
        self.slow_answers = if prompt { 0 } else { self.slow_answers.saturating_add(1) };
    }
}
