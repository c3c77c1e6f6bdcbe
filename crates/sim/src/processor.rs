//! A relay's processor, and what its work costs.

use std::time::Duration;

/// Costs on one core of today's servers, from `docs/performance.md` and `journal/datagrams.md`.
pub(crate) mod cost {
    use std::time::Duration;

    /// The kernel's part of a packet that comes in, whether or not it is read.
    pub const RECEIVE: Duration = Duration::from_micros(2);
    pub const READ: Duration = Duration::from_micros(3);
    pub const SEND: Duration = Duration::from_micros(5);
    /// Accepting a connection and closing it later, its packets left out.
    pub const CONNECTION: Duration = Duration::from_micros(30);
    pub const LEASE: Duration = Duration::from_micros(15);
    /// Handing a proof to another thread, and reading its history.
    pub const TASK: Duration = Duration::from_micros(20);
    pub const PROOF: Duration = Duration::from_nanos(700);
    pub const PROOF_PER_KILOBYTE: Duration = Duration::from_nanos(500);
}

/// How often a relay looks at the clock, as a timer in milliseconds lets it.
pub(crate) const TICK: Duration = Duration::from_millis(1);
/// The kernel's work cannot stop a program for longer than this at a time.
const MAX_DEBT: Duration = Duration::from_millis(10);

/// Does one thing after another.
#[derive(Clone, Debug)]
pub struct Processor {
    /// Its speed. A small relay has a fraction of a core.
    pub cores: f64,
    /// The work that it has done, in one core's time.
    pub used: Duration,
    free_at: Duration,
}

impl Processor {
    pub(crate) fn new() -> Self {
        Self { cores: 1.0, used: Duration::ZERO, free_at: Duration::ZERO }
    }

    /// Takes the machine away from the relay for a while.
    pub fn stall(&mut self, span: Duration, now: Duration) {
        self.free_at = self.free_at.max(now + span);
    }

    /// Whether it can start on something more before `until`.
    pub(crate) fn is_free(&self, until: Duration) -> bool {
        self.free_at < until
    }

    pub(crate) fn spend(&mut self, cost: Duration, now: Duration) {
        self.used += cost;
        self.free_at =
            self.free_at.max(now) + Duration::from_nanos((cost.as_nanos() as f64 / self.cores) as u64);
    }

    /// Spends the kernel's time, which comes unasked.
    pub(crate) fn interrupt(&mut self, cost: Duration, now: Duration) {
        if self.is_free(now + MAX_DEBT) {
            self.spend(cost, now);
        }
    }
}
