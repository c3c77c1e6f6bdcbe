//! A bottleneck with a queue that drops from its tail.

use std::time::Duration;

/// What a link's rate counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    /// Packets, in both directions together, as a virtual machine's allowance does.
    Packets,
    /// Bytes towards the subscribers.
    Bytes,
}

/// A bottleneck that any number of relays or subscribers may share.
#[derive(Clone, Debug)]
pub struct Link {
    /// What it counts.
    pub unit: Unit,
    /// How many of those pass in a second. The buffer keeps its size when this changes.
    pub rate: f64,
    /// Packets that did not fit.
    pub dropped: u64,
    buffer: f64,
    delays: bool,
    queued: f64,
    drained_at: Duration,
}

impl Link {
    /// A link whose full queue takes `queue` to drain.
    pub fn queueing(unit: Unit, rate: f64, queue: Duration) -> Self {
        let buffer = rate * queue.as_secs_f64();
        Self { unit, rate, dropped: 0, buffer, delays: true, queued: 0.0, drained_at: Duration::ZERO }
    }

    /// A link that delays nothing, and drops whatever passes its rate by more than `burst` bytes.
    pub fn policing(rate: f64, burst: f64) -> Self {
        Self { buffer: burst, delays: false, ..Self::queueing(Unit::Bytes, rate, Duration::ZERO) }
    }

    /// Passes nothing for a while, as when the machine that forwards the packets is not running.
    pub fn stall(&mut self, span: Duration, now: Duration) {
        self.pass(0, now);
        self.queued += self.rate * span.as_secs_f64();
    }

    /// How long a packet takes to pass, or `None` if it is dropped.
    pub(super) fn pass(&mut self, bytes: usize, now: Duration) -> Option<Duration> {
        self.queued = (self.queued - self.rate * (now - self.drained_at).as_secs_f64()).max(0.0);
        self.drained_at = now;
        if self.queued > self.buffer {
            self.dropped += 1;
            return None;
        }
        self.queued += if self.unit == Unit::Bytes { bytes as f64 } else { 1.0 };
        Some(Duration::from_secs_f64(if self.delays { self.queued / self.rate } else { 0.0 }))
    }
}
