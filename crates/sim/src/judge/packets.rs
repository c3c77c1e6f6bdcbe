//! Packets: those that a subscriber sends when nothing has come that asks for one, and all that relays handle.

use std::time::Duration;

use crate::{EPOCH, World};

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

/// The most packets that relays and subscribers have sent in any second since `start`, lost ones included.
pub fn busiest_second(world: &World, start: Duration) -> f64 {
    let [first, second] =
        [start, Duration::from_secs(1)].map(|span| (span.as_nanos() / EPOCH.as_nanos()) as usize);
    let seconds = world.packets[first..].windows(second + 1).map(|counts| counts[second] - counts[0]);
    seconds.max().expect("a second has passed") as f64
}
