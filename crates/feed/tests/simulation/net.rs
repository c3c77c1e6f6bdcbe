//! One direction of a line, which carries a link's datagrams and its stream.

use rand::Rng;
use rand::rngs::StdRng;
use tickproof_core::{MS, Nanos};

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub round_trip: Nanos,
    pub loss: f64,
    /// Longer datagrams are dropped.
    pub longest_datagram: usize,
    /// Nothing passes for the first so long of each period.
    pub outage: (Nanos, Nanos),
    pub bytes_per_s: f64,
    /// Datagrams that would wait longer are dropped.
    pub queue: Nanos,
}

pub const FAR: Conditions = Conditions {
    round_trip: 40 * MS,
    loss: 0.005,
    longest_datagram: usize::MAX,
    outage: (0, 1),
    bytes_per_s: 125e6,
    queue: 20 * MS,
};

/// A queue before a rate.
#[derive(Default)]
pub struct Bottleneck {
    pub free_at: Nanos,
}

impl Bottleneck {
    /// When `bytes` have passed, unless they would wait for longer than `queue`.
    pub fn pass(&mut self, bytes: usize, bytes_per_s: f64, queue: Nanos, now: Nanos) -> Option<Nanos> {
        (self.free_at - now <= queue).then(|| {
            self.free_at = self.free_at.max(now) + (bytes as f64 * 1e9 / bytes_per_s) as Nanos;
            self.free_at
        })
    }
}

impl Conditions {
    fn loses(&self, random: &mut StdRng, now: Nanos) -> bool {
        now % self.outage.1 < self.outage.0 || random.random_bool(self.loss)
    }

    /// When a datagram that leaves the bottleneck at `left` arrives, if it does.
    pub fn datagram(&self, bytes: usize, left: Nanos, random: &mut StdRng) -> Option<Nanos> {
        (bytes <= self.longest_datagram && !self.loses(random, left)).then_some(left + self.round_trip / 2)
    }

    /// When all of a frame has arrived. The stream keeps its rate, and each loss costs a packet a timeout.
    pub fn frame(&self, bytes: usize, left: Nanos, random: &mut StdRng) -> Nanos {
        let packet = |_| {
            let mut sent = left;
            while self.loses(random, sent) {
                sent += self.round_trip + 25 * MS;
            }
            sent + self.round_trip / 2
        };
        (0..bytes.div_ceil(1448)).map(packet).max().unwrap()
    }
}
