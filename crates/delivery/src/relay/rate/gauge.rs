//! What the samples of marks show of the relay's link, a round at a time.

use std::collections::VecDeque;

use tickproof_core::{Nanos, SECOND};

use crate::relay::marks::Sample;
use crate::relay::tuning::{BOLD, ROUND, STALL, TOLERANCE};

/// Rounds over which a queue is seen to stand. After more, too little of a stall is excused to matter.
const ROUNDS: usize = 6;
/// The time over which loss is averaged and a queue's growth is measured: a few rounds.
const LATELY: Nanos = SECOND / 2;

/// A round that has ended.
#[derive(Clone, Copy)]
pub(super) struct Round {
    /// The mean rates at which its marks left.
    pub rates: [f64; 2],
    /// How long it took.
    pub span: Nanos,
    /// How many of its marks were lost.
    pub lost: usize,
}

#[derive(Default)]
pub(in crate::relay) struct Gauge {
    samples: Vec<Sample>,
    /// When the last echo came, and from when marks count after the last silence.
    echoed_at: Nanos,
    resumed_at: Nanos,
    /// The delay of each round's quicker marks, the newest first.
    queues: [Nanos; ROUNDS],
    /// When each round of late ended, and the one before, with the queue that stood then.
    standing: VecDeque<(Nanos, Nanos)>,
    loss: f64,
    unpassed: f64,
    excess: f64,
}

impl Gauge {
    /// The delay that the link's queue adds.
    pub fn queue(&self) -> Nanos {
        self.queues[0]
    }

    /// How much of that no stall explains.
    #[inline]
    pub fn standing(&self) -> Nanos {
        self.standing.back().map_or(0, |(_, queue)| *queue)
    }

    /// The share of marks that have lately been lost.
    pub fn loss(&self) -> f64 {
        self.loss
    }

    /// The share of what is sent that the link has lately lost or added to its queue.
    pub fn unpassed(&self) -> f64 {
        self.unpassed
    }

    /// That, and the share that it takes to drain the queue.
    #[inline]
    pub fn excess(&self) -> f64 {
        self.excess
    }

    /// Takes in a sample, which may end a round. With `many_marks`, echoes come in every epoch.
    pub(super) fn take_in(&mut self, sample: Sample, many_marks: bool, now: Nanos) -> Option<Round> {
        // A full link still passes something, so a silence is an outage, and what was sent in it says nothing.
        let is_silent = now - self.echoed_at > LATELY;
        // Nor do marks that a stall has held up, at either end. They come all at once, after a shorter silence.
        let was_held = sample.delay.is_some_and(|delay| delay > self.queue() + STALL);
        if many_marks && was_held && now - self.echoed_at > STALL {
            (self.echoed_at, self.resumed_at) = (now, now);
        } else if sample.delay.is_some() {
            (self.echoed_at, self.resumed_at) =
                (now, if is_silent { sample.marked_at } else { self.resumed_at });
        }
        if (is_silent && sample.delay.is_none()) || sample.marked_at < self.resumed_at {
            return None;
        }
        self.samples.push(sample);
        let (count, span) = (self.samples.len(), self.standing.back().map_or(0, |(at, _)| now - at));
        // A quarter of a round will do if it is all lost, or if marks are few and none is.
        let missing = self.samples.iter().filter(|sample| sample.delay.is_none()).count();
        if count < ROUND && missing < ROUND / 4 && (count < ROUND / 4 || missing > 0 || span < SECOND) {
            return None;
        }
        let mean = |kind: usize| {
            self.samples.iter().map(|sample| f64::from(sample.rates[kind])).sum::<f64>() / count as f64
        };
        let rates = [0, 1].map(mean);
        let mut delays: Vec<_> = self.samples.iter().filter_map(|sample| sample.delay).collect();
        delays.sort_unstable();
        // Each path has jitter of its own, and only the relay's link delays them all.
        let queue = delays.get(delays.len() / 4).map_or(0, |delay| (*delay).max(0));
        let lost = self.samples.drain(..).filter(|sample| sample.is_lost(queue)).count();
        // However long a few marks took, they prove little.
        let weight = (span as f64 / LATELY as f64).clamp(0.25, 1.0).min(count as f64 / ROUND as f64);
        self.loss += (lost as f64 / count as f64 - self.loss) * weight;

        let standing = self.note_queue(queue);
        while self.standing.get(1).is_some_and(|(at, _)| now - at >= LATELY) {
            self.standing.pop_front();
        }
        let growth =
            |(at, before): &(Nanos, Nanos)| (standing - before) as f64 / (now - at).max(LATELY / 2) as f64;
        let growth = self.standing.front().map_or(0.0, growth).max(0.0);
        self.standing.push_back((now, standing));
        // A link that queues both ways shows its growth twice.
        self.unpassed = self.loss + growth / 2.0;
        // Others may keep a queue full, so by itself it stays within what a rate that is all needed tolerates.
        self.excess =
            self.unpassed + (standing as f64 / LATELY as f64).min((BOLD.tolerance + TOLERANCE[1]) / 2.0);
        Some(Round { rates, span, lost })
    }

    /// Takes in a round's queue, and returns how much stands. A stalled machine delays every mark as a full link does,
    /// but its queue drains at once. So the more rounds a queue has lasted, the less of it is excused.
    fn note_queue(&mut self, queue: Nanos) -> Nanos {
        self.queues.rotate_right(1);
        self.queues[0] = queue;
        let (mut least, mut standing) = (queue, 0);
        for (rounds, queue) in (1..).zip(self.queues) {
            least = least.min(queue);
            standing = standing.max(least - STALL / (rounds * rounds));
        }
        standing
    }
}
