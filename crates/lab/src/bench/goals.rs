//! Holds a report against its workload's goals.

use std::time::Duration;

use serde::Serialize;

use super::report::{Report, ratio};
use crate::workload::{FaultGoals, Goals, Workload};

/// One thing that a run must reach.
#[derive(Clone, Debug, Serialize)]
pub struct Goal {
    /// What is measured, with its unit.
    pub what: String,
    /// `None` if it never happened, which misses the goal.
    pub measured: Option<f64>,
    /// What it must be.
    #[serde(flatten)]
    pub bound: Bound,
    /// Whether it is.
    pub met: bool,
}

/// A limit on a figure.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    /// This or more.
    AtLeast(f64),
    /// This or less.
    AtMost(f64),
}

impl Report {
    /// Call it once every failure is noted.
    pub(super) fn judge_goals(&mut self, workload: &Workload) {
        let mut goals = Vec::new();
        let mut judge = |what: &str, measured: Option<f64>, bound: Option<Bound>| {
            goals.extend(bound.map(|bound| Goal::new(what, measured, bound)));
        };
        let share = |share: f64| Bound::AtLeast((share * self.subscribers as f64).ceil());
        let count = |count: u64| Bound::AtMost(count as f64);
        let time = |time: Duration| Bound::AtMost(time.as_millis() as f64);
        let Goals { held, refused, first_result, growth } = workload.goals;
        judge("subscribers held", Some(self.held as f64), held.map(share));
        judge("subscribers refused", Some(self.counts.refused as f64), refused.map(count));
        judge("first result p99, ms", self.net_first_result_ms.p99, first_result.map(time));
        for (name, level) in &self.levels {
            judge(&format!("growth of {name}"), level.growth, growth.map(Bound::AtMost));
        }
        for (fault, seen) in workload.fault.iter().zip(&self.faults) {
            let FaultGoals { displaced, wait, on_time_after, stale } = fault.goals;
            let mut judge =
                |what, measured, bound| judge(&format!("{}: {what}", seen.name()), measured, bound);
            judge("displaced", Some(seen.displaced as f64), displaced.map(share));
            judge("their longest wait p99, ms", seen.judged_failover_wait_ms.p99, wait.map(time));
            judge(
                "ms until 99% are on time",
                seen.on_time_after_ms.map(|ms| ms as f64),
                on_time_after.map(time),
            );
            judge("stale results", Some(seen.stale as f64), stale.map(count));
        }
        if !goals.is_empty() {
            let what = "failures, such as a broken promise or an unchecked result";
            goals.push(Goal::new(what, Some(self.failures.len() as f64), count(0)));
        }
        self.goals = goals;
    }
}

impl Goal {
    fn new(what: &str, measured: Option<f64>, bound: Bound) -> Self {
        let met = measured.is_some_and(|measured| match bound {
            Bound::AtLeast(least) => measured >= least,
            Bound::AtMost(most) => measured <= most,
        });
        Self { what: what.into(), measured, bound, met }
    }
}

/// Whether an amount levels off.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Level {
    /// Its highest value in each sixth of the run.
    pub peaks: [u64; 6],
    /// By what fraction the last third's peak exceeds the middle third's.
    pub growth: Option<f64>,
}

impl Level {
    /// From its value in each second.
    pub fn new(by_second: &[u64]) -> Self {
        let edge = |sixth| by_second.len() * sixth / 6;
        let peaks @ [_, _, third, fourth, fifth, sixth] =
            std::array::from_fn(|at| by_second[edge(at)..edge(at + 1)].iter().copied().max().unwrap_or(0));
        let (middle, last) = (third.max(fourth) as f64, fifth.max(sixth) as f64);
        Self { peaks, growth: ratio(last - middle, middle) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::recovery::Punctuality;
    use crate::bench::run::{MS, Run};
    use crate::bench::tally::{FaultTally, GroupTally, Tally};

    /// The goals that are missed when `plant` changes a run that meets them all.
    fn missed(plant: impl Fn(&mut Tally)) -> Vec<String> {
        let workload = "duration = '20s'
            goals = { held = 1.0, refused = 0 }
            subscribers = [{ share = 1, query = 'SELECT count FROM trades WINDOW 1s' }]
            [[fault]]
            at = '5s'
            do = 'kill'
            target = 'leader'
            goals = { displaced = 0.5, wait = '600ms', on_time_after = '3s', stale = 0 }";
        let (run, mut fault) = (Run::example(workload, 0), FaultTally::default());
        fault.longest_waits.record(700 * MS, 5);
        fault.judged_longest_waits.record(590 * MS, 5);
        let mut tally = Tally {
            groups: vec![GroupTally { subscribers: 10, sound: 10, ..GroupTally::default() }],
            faults: vec![fault],
            punctuality: vec![Punctuality { owed: 10, ..Punctuality::default() }; 200],
            ..Tally::default()
        };
        (tally.counts.results, tally.counts.checked) = (2000, 2000);
        (tally.punctuality[49].stale, tally.punctuality[79].late) = (1, 10);
        plant(&mut tally);
        let mut report = Report::new(&run, &tally, &Default::default());
        report.judge_goals(&run.workload);
        assert_eq!(report.goals.len(), 7);
        report.goals.into_iter().filter(|goal| !goal.met).map(|goal| goal.what).collect()
    }

    #[test]
    fn each_goal_is_missed_by_its_own_figure() {
        let only =
            |missed: Vec<String>, word| assert!(missed.len() == 1 && missed[0].contains(word), "{missed:?}");
        assert!(missed(|_| {}).is_empty());
        only(missed(|tally| tally.groups[0].sound = 9), "held");
        only(missed(|tally| tally.counts.refused = 1), "refused");
        only(missed(|tally| tally.counts.checked = 1999), "failures");
        only(missed(|tally| tally.faults[0].longest_waits = Default::default()), "displaced");
        only(missed(|tally| tally.faults[0].judged_longest_waits.record(610 * MS, 1)), "longest wait");
        only(missed(|tally| tally.punctuality[80].late = 10), "on time");
        only(missed(|tally| tally.punctuality[50..].iter_mut().for_each(|tick| tick.late = 1)), "on time");
        only(missed(|tally| tally.punctuality[199].stale = 1), "stale");
    }

    #[test]
    fn a_sawtooth_levels_off_and_a_slope_does_not() {
        let growth = |amount: fn(u64) -> u64| Level::new(&Vec::from_iter((1..=600).map(amount))).growth;
        assert_eq!(growth(|second| second.min(150) + second % 70), Some(0.0));
        assert_eq!(growth(|second| second), Some(0.5));
        assert_eq!(Level::new(&[]).growth, None);
    }
}
