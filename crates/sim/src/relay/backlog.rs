//! The tasks that wait for a relay's proving threads, in the order that a real relay gives them.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tickproof_delivery::relay::JobId;
use tickproof_proving::Task;

use crate::ms;

/// How long a task yields for each step of urgency, for each packet of its subscriber's weight, and for all of those.
const PATIENCE: Duration = ms(250);
const YIELD_PER_PACKET: Duration = ms(1);
const LONGEST_YIELD: Duration = ms(5000);

#[derive(Default)]
pub(super) struct Backlog {
    tasks: BTreeMap<(Duration, JobId), Box<Task>>,
    deadlines: FxHashMap<JobId, Duration>,
}

impl Backlog {
    pub fn push(&mut self, task: Box<Task>, now: Duration) {
        let job = task.job;
        let deadline =
            now + PATIENCE * job.urgency as u32 + YIELD_PER_PACKET.mul_f32(job.weight).min(LONGEST_YIELD);
        self.deadlines.insert(job.id, deadline);
        self.tasks.insert((deadline, job.id), task);
    }

    pub fn cancel(&mut self, job: JobId) {
        if let Some(deadline) = self.deadlines.remove(&job) {
            self.tasks.remove(&(deadline, job));
        }
    }

    pub fn pop(&mut self) -> Option<Box<Task>> {
        let ((_, job), task) = self.tasks.pop_first()?;
        self.deadlines.remove(&job);
        Some(task)
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }
}
