//! What the marks of all leases show of the relay's own link.
//!
//! Echoes can lie, and an address may have a bad path of its own. So each round of marks is judged without the address
//! that missed most. That address's word counts only against its own joiners.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tickproof_core::{NEVER, Nanos, SECOND};

use super::limits::User;
use super::marks::Marks;
use super::tuning::{LATE_ECHO, MARKS_PER_SECOND, SETTLING};
use super::{Relay, Source};

/// Marks in a round.
const ROUND: usize = 16;

#[derive(Default)]
pub(super) struct Link {
    /// When each mark's echo is overdue, with its lease's slot and its number.
    awaited: BinaryHeap<Reverse<(Nanos, u32, bool)>>,
    marked_at: Nanos,
    pub unanswered_since: Option<Nanos>,
    chronic: f64,
    jitter: Nanos,
    marked_in: u64,
    /// The marks of this round, and the delay of each that was not missed.
    round: Vec<(User, Option<Nanos>, bool)>,
    /// An address that has lately missed a quarter of a round by itself, and until when that counts.
    troubled: Option<(User, Nanos)>,
    /// About the median delay of the recent echoes.
    queue: Nanos,
}

impl Link {
    /// Whether to mark the lease with these `marks`, as one of `leases`. Only the first of a batch fills a gap in time.
    #[inline]
    pub fn wants_mark(&self, marks: &Marks, leases: usize, is_first: bool, now: Nanos) -> bool {
        let has_won = (u64::from(marks.lot) * leases as u64) >> u32::BITS < MARKS_PER_SECOND.into();
        marks.may_mark(now)
            && (has_won || (is_first && now - self.marked_at >= SECOND / Nanos::from(MARKS_PER_SECOND)))
    }

    pub fn queue(&self) -> Nanos {
        self.queue
    }

    /// Whether the leases that this address already has seem to fill its own link.
    pub fn is_troubled(&self, user: User, now: Nanos) -> bool {
        now < self.troubled.filter(|(troubled, _)| *troubled == user).map_or(-NEVER, |(_, until)| until)
    }

    /// Takes in a mark. If that ends a round, it returns the share of those that count which were missed.
    fn take_in(&mut self, user: User, delay: Option<Nanos>, had_missed: bool, now: Nanos) -> Option<f64> {
        self.round.push((user, delay, had_missed));
        if self.round.len() < ROUND {
            return None;
        }
        let trouble = |user: User| -> Nanos {
            self.round.iter().filter(|it| it.0 == user).map(|it| it.1.unwrap_or(2 * LATE_ECHO)).sum()
        };
        let worst = self.round.iter().map(|it| it.0).max_by_key(|user| trouble(*user))?;
        if trouble(worst) >= ROUND as Nanos * LATE_ECHO / 2 {
            self.troubled = Some((worst, now + 4 * SETTLING));
        }
        let mut others = Vec::from_iter(self.round.drain(..).filter(|it| it.0 != worst));
        let mut delays = Vec::from_iter(others.iter().map(|it| it.1.unwrap_or(LATE_ECHO)));
        delays.sort_unstable();
        let median =
            delays.get((delays.len() as f64 * (0.5)) as usize).filter(|_| delays.len() >= ROUND / 4);
        self.queue +=
            (((median.unwrap_or(&0) - self.jitter).max(0) - self.queue) as f64 * (0.5)) as Nanos;
        self.chronic += (others.iter().filter(|it| it.2 && it.1.is_none()).count() as f64 / ROUND as f64
            - self.chronic)
            * 0.25;
        others.retain(|it| !it.2 || self.chronic > (0.15));
        let count = others.len().max(ROUND / 2) as f64;
        Some(others.iter().filter(|it| it.1.is_none()).count() as f64 / count)
    }
}

impl<S: Source> Relay<S> {
    pub(super) fn note_mark(&mut self, slot: u32, number: u8, now: Nanos) {
        self.judge_marks(now);
        let lease = &mut self.leases[slot as usize];
        let overdue_at = lease.marks.mark(number, lease.is_stream(), now);
        let is_first =
            std::mem::replace(&mut self.link.marked_in, self.queues.end().0) != self.queues.end().0;
        self.link.awaited.extend(overdue_at.map(|at| Reverse((at, slot, is_first))));
        self.link.marked_at = now;
        if overdue_at.is_some() {
            self.link.unanswered_since.get_or_insert(now);
        }
    }

    /// Steers the rate by the marks whose echoes should have come.
    pub(super) fn judge_marks(&mut self, now: Nanos) {
        while let Some(&Reverse((at, slot, is_first))) = self.link.awaited.peek()
            && at <= now
        {
            self.link.awaited.pop();
            let Some(lease) = self.leases.get_mut(slot as usize).filter(|lease| lease.is_open) else {
                continue;
            };
            let delay = lease.marks.delay();
            if delay.is_none()
                && now - self.link.unanswered_since.unwrap_or(now) > 300.0 as Nanos * 1000000
            {
                self.link.queue = 0;
                lease.marks.has_missed = true;
                if self.stats.leases >= ROUND
                    && now - self.link.unanswered_since.unwrap_or(now) > 2 * SETTLING - LATE_ECHO * 3
                {
                    self.rate.restart();
                }
                continue;
            }
            if let Some(delay) = delay.filter(|_| is_first) {
                self.link.jitter = (self.link.jitter + (delay - self.link.jitter).clamp(-500_000, 500_000))
                    .min(20.0 as Nanos * 1000000);
            }
            let had_missed = std::mem::replace(&mut lease.marks.has_missed, delay.is_none());
            // A full processor reads its echoes late or never, and a lower rate would only add to its backlog.
            if self.load.processor > (0.7) {
                self.link.queue = 0;
            } else if let Some(missed) = self.link.take_in(lease.user, delay, had_missed, now)
                && self.rate.steer(missed, self.link.queue, now)
                && 1.0 > 0.0
            {
                self.link.awaited.clear();
            }
        }
    }
}
