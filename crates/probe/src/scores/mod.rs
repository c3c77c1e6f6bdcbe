//! Judges each target against the first that delivered the same epoch. No I/O.
//!
//! An epoch counts only if new ones kept coming until its deadline. That shows that the exchange ran, and that the probe
//! and its network did, for all the time that the other targets had.

mod outcome;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::Histogram;
use tickproof_core::{Epoch, FRESH_FOR};

pub(crate) use self::outcome::{Flaw, Outcome, Trouble};
use crate::PATIENCE;
use crate::target::Labels;

/// A result that is delayed by more is late. Distance alone never adds this much, and a subscriber would have moved.
pub const LATE: Duration = Duration::from_millis(500);
/// How long after its first delivery an epoch is judged. No later result could be fresh.
const DEADLINE: Duration = Duration::from_nanos(FRESH_FOR.cast_unsigned());
/// The feed is interrupted once its next epoch is this much overdue at every target.
const INTERRUPTION: Duration = Duration::from_secs(1);
/// How much of the feed a target may miss at first and after an interruption: one attempt that was doomed, and one more.
const GRACE: Duration = PATIENCE.saturating_mul(2);
const DELAY_BUCKETS_S: [f64; 8] = [0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0];

#[derive(Debug)]
pub(crate) struct Scores {
    epoch_length: Duration,
    /// The epochs that are yet to be judged, each with when it was first delivered. The newest is always among them.
    open: VecDeque<(Epoch, Instant)>,
    targets: BTreeMap<Arc<Labels>, Standing>,
    pub interruptions: u64,
}

/// What the metrics say of one target.
#[derive(Clone, Debug)]
pub(crate) struct Score {
    pub epochs: [u64; Outcome::ALL.len()],
    pub delays: Histogram,
    pub refusals: BTreeMap<&'static str, u64>,
    pub rejections: [u64; Flaw::ALL.len()],
    pub false_proof_at: Option<Instant>,
}

#[derive(Debug)]
struct Standing {
    score: Score,
    /// Its delay for each of the open epochs that it has reached.
    delays: VecDeque<Duration>,
    result_at: Option<Instant>,
    /// The latest since its last result.
    trouble: Option<Trouble>,
    /// What is left of its [`GRACE`].
    grace: Duration,
    was_on_time: bool,
}

impl Scores {
    pub fn new(epoch_length: Duration) -> Self {
        Self { epoch_length, open: VecDeque::new(), targets: BTreeMap::new(), interruptions: 0 }
    }

    pub fn add(&mut self, labels: Arc<Labels>) {
        self.targets.insert(labels, Standing::new());
    }

    pub fn remove(&mut self, labels: &Labels) {
        self.targets.remove(labels);
    }

    pub fn all(&self) -> Vec<(Arc<Labels>, Score)> {
        self.targets.iter().map(|(labels, target)| (labels.clone(), target.score.clone())).collect()
    }

    /// Whether new epochs are coming from any target.
    pub fn sees_feed(&self, now: Instant) -> bool {
        self.open.back().is_some_and(|(_, first_at)| now <= *first_at + self.epoch_length + INTERRUPTION)
    }

    /// `age` is the longest that `epoch` can have been over.
    pub fn note_result(&mut self, labels: &Labels, epoch: Epoch, age: Option<Duration>, now: Instant) {
        // An old result does not show that the exchange runs. The bound on an age is up to an epoch too high.
        let is_recent = age.is_some_and(|age| age <= DEADLINE + self.epoch_length);
        if is_recent && self.open.back().is_none_or(|(newest, _)| epoch > *newest) {
            self.open_epoch(epoch, now);
        }
        let Some(target) = self.targets.get_mut(labels) else { return };
        let reached = self.open.range(target.delays.len()..).take_while(|(open, _)| *open <= epoch);
        target.delays.extend(reached.map(|(_, first_at)| now.saturating_duration_since(*first_at)));
        (target.result_at, target.trouble) = (Some(now), None);
    }

    pub fn note_trouble(&mut self, labels: &Labels, trouble: Trouble, now: Instant) {
        let Some(Standing { score, trouble: latest, .. }) = self.targets.get_mut(labels) else { return };
        *latest = Some(trouble);
        match trouble {
            Trouble::Refused(refusal) => {
                *score.refusals.entry(tickproof_json::refusal_name(refusal)).or_default() += 1;
            }
            Trouble::Rejected(flaw) => {
                score.rejections[flaw as usize] += 1;
                if flaw == Flaw::FalseProof {
                    score.false_proof_at = Some(now);
                }
            }
            Trouble::Silent | Trouble::Unreachable => {}
        }
    }

    fn open_epoch(&mut self, epoch: Epoch, now: Instant) {
        if !self.open.is_empty() && !self.sees_feed(now) {
            self.interruptions += 1;
            self.open.clear();
            self.targets.values_mut().for_each(Standing::excuse);
        }
        while let Some((_, first_at)) = self.open.pop_front_if(|(_, first_at)| now > *first_at + DEADLINE) {
            self.targets.values_mut().for_each(|target| target.judge(first_at, self.epoch_length, now));
        }
        self.open.push_back((epoch, now));
    }
}

impl Standing {
    fn new() -> Self {
        let score = Score {
            epochs: Default::default(),
            delays: Histogram::new(DELAY_BUCKETS_S),
            refusals: BTreeMap::new(),
            rejections: Default::default(),
            false_proof_at: None,
        };
        Self {
            score,
            delays: VecDeque::new(),
            result_at: None,
            trouble: None,
            grace: GRACE,
            was_on_time: false,
        }
    }

    /// A target that was failing already gets no new grace, or frequent interruptions would hide it.
    fn excuse(&mut self) {
        self.delays.clear();
        if self.was_on_time {
            self.grace = GRACE;
        }
    }

    /// Counts the oldest open epoch.
    fn judge(&mut self, first_at: Instant, epoch_length: Duration, now: Instant) {
        let (outcome, delay) = match (self.delays.pop_front(), self.trouble) {
            (Some(delay), _) if delay <= LATE => (Outcome::OnTime, Some(delay)),
            (Some(delay), _) => (Outcome::Late, Some(delay)),
            (None, Some(trouble)) => (trouble.outcome(), None),
            // It still sends, but older epochs.
            (None, None) if self.result_at > Some(first_at + LATE) => (Outcome::Late, Some(now - first_at)),
            (None, None) => (Outcome::Silent, None),
        };
        self.was_on_time = outcome == Outcome::OnTime;
        if self.was_on_time || self.grace.is_zero() {
            self.score.epochs[outcome as usize] += 1;
            delay.inspect(|delay| self.score.delays.observe(delay.as_secs_f64()));
        }
        self.grace = self.grace.saturating_sub(epoch_length);
    }
}
