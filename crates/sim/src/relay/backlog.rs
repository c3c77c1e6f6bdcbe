//! The tasks that wait for a relay's proving threads.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tickproof_core::nanos;
use tickproof_delivery::relay::{JobId, JobLine};
use tickproof_proving::Task;

#[derive(Default)]
pub(super) struct Backlog {
    tasks: FxHashMap<JobId, Box<Task>>,
    line: JobLine,
}

impl Backlog {
    pub fn push(&mut self, task: Box<Task>, now: Duration) {
        self.line.push(0, &task.job, nanos(now));
        self.tasks.insert(task.job.id, task);
    }

    pub fn cancel(&mut self, job: JobId) {
        self.line.remove((0, job));
        self.tasks.remove(&job);
    }

    pub fn pop(&mut self, now: Duration) -> Option<Box<Task>> {
        self.tasks.remove(&self.line.pop(nanos(now))?.1)
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }
}
