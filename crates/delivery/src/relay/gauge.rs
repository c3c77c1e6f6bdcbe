//! What the outcomes of marks show of the relay's link, a round at a time.

use std::collections::VecDeque;

use tickproof_core::{MS, Nanos, SECOND};

use crate::tuning::{QUEUE_SLOPE, ROUND, ROUND_LOSSES, STANDING_QUEUE};

/// The least that TCP waits before it sends a lone segment again.
const RETRANSMISSION: Nanos = 200 * MS;

/// What became of a mark.
#[derive(Clone, Copy)]
pub(super) struct Outcome {
    /// The rate when it left.
    pub rate: f32,
    /// Its round trip beyond the lease's baseline, unless it was lost.
    pub delay: Option<Nanos>,
    /// Whether it went by a stream, where a loss shows only as a retransmission's delay.
    pub hides_loss: bool,
}

/// What a round showed.
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    /// The mean rate at which its marks left.
    pub rate: f64,
    pub lost: usize,
    /// The share of what is sent that the link has passed in the last few rounds.
    pub passed: f64,
    pub is_lossy: bool,
    /// Whether even its quicker marks were queued, and for longer than any since there last was no queue.
    pub is_queued: bool,
    pub is_record: bool,
    /// Whether the queue is changing faster than another's TCP would change it.
    pub is_filling: bool,
    pub is_draining: bool,
}

#[derive(Default)]
pub(super) struct Gauge {
    outcomes: Vec<Outcome>,
    /// When each round of the last half second ended, and the one before, with its queue.
    queues: VecDeque<(Nanos, Nanos)>,
    record: Nanos,
    /// The share of what is sent that has lately been lost or left in the queue.
    excess: f64,
}

impl Gauge {
    /// The delay that the link's queue adds.
    pub fn queue(&self) -> Nanos {
        self.queues.back().map_or(0, |(_, queue)| *queue)
    }

    /// Gives a verdict if that ends a round.
    pub fn take_in(&mut self, outcome: Outcome, now: Nanos) -> Option<Verdict> {
        self.outcomes.push(outcome);
        if self.outcomes.len() < ROUND {
            return None;
        }
        let rate = self.outcomes.iter().map(|outcome| f64::from(outcome.rate)).sum::<f64>() / ROUND as f64;
        let mut delays: Vec<_> = self
            .outcomes
            .drain(..)
            .filter_map(|outcome| Some((outcome.delay?.max(0), outcome.hides_loss)))
            .collect();
        delays.sort_unstable();
        // Each path has jitter of its own, and only the relay's link delays them all.
        let queue = delays.get(delays.len() / 4).map_or(0, |(delay, _)| *delay);
        let lost = ROUND
            - delays
                .iter()
                .filter(|(delay, hides_loss)| !hides_loss || *delay < queue + RETRANSMISSION)
                .count();

        while self.queues.get(1).is_some_and(|(at, _)| now - at >= SECOND / 2) {
            self.queues.pop_front();
        }
        let slope = self
            .queues
            .front()
            .map_or(0.0, |(at, before)| (queue - before) as f64 / (now - at).max(SECOND / 10) as f64);
        self.queues.push_back((now, queue));
        let is_queued = queue > STANDING_QUEUE;
        let is_record = is_queued && queue > self.record;
        self.record = if is_queued { self.record.max(queue) } else { 0 };
        let passed = (ROUND - lost) as f64 / ROUND as f64 * (1.0 - slope).clamp(0.5, 1.0);
        self.excess += (1.0 - passed - self.excess) / 3.0;
        Some(Verdict {
            rate,
            lost,
            passed: 1.0 - self.excess,
            is_lossy: lost >= ROUND_LOSSES,
            is_queued,
            is_record,
            is_filling: slope > QUEUE_SLOPE,
            is_draining: slope < -QUEUE_SLOPE,
        })
    }
}
