//! When results usually arrive, and when the next nonce is wanted.

use tickproof_core::{Clock, Epoch};

use super::random::Random;
use super::timing::{Backoff, Nanos, RENEWAL};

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
}

impl Renewal {
    /// For the answer to a nonce that was `made` then.
    pub fn answered(&mut self, made: Nanos, clock: &Clock, now: Nanos, random: &mut Random) {
        let prompt = now - made <= clock.prompt();
        let retry = Backoff { first: clock.span(1), longest: RENEWAL };
        self.at = now + if prompt { random.about(RENEWAL) } else { random.wait(retry, self.slow_answers) };
        self.slow_answers = if prompt { 0 } else { self.slow_answers.saturating_add(1) };
    }
}
