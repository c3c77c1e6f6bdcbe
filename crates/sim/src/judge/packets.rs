//! The packets that a subscriber sends when nothing has come that asks for one.

use std::time::Duration;

/// The budget's rate, in packets a second.
const RATE: f64 = 4.0;

/// One subscriber's unprompted datagrams, writes, and openings and closings of connections. What its kernel sends
/// again is left out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packets {
    /// How many there were.
    pub count: u64,
    /// The least burst that lets all of them pass at 4 a second, to a hundredth, since timers are not exact.
    pub burst: f64,
    level: f64,
    last_at: Duration,
}

impl Packets {
    pub(crate) fn note(&mut self, now: Duration) {
        self.level = (self.level - RATE * (now - self.last_at).as_secs_f64()).max(0.0) + 1.0;
        (self.count, self.burst, self.last_at) =
            (self.count + 1, self.burst.max((self.level * 100.0).round() / 100.0), now);
    }
}
