//! Holds heavy jobs to a bounded share: one at a time on each machine, and none while unsent proofs fill half of their
//! memory. The others wait here, in the order in which they came.

use std::collections::VecDeque;

use super::{Job, JobId, Relay, Source};

#[derive(Default)]
pub(super) struct HeavyJobs {
    running: Option<JobId>,
    /// Some of these may have been cancelled.
    waiting: VecDeque<Job>,
}

impl HeavyJobs {
    pub fn push(&mut self, job: Job) {
        self.waiting.push_back(job);
    }

    /// Whether `job` is the last that was started. It has waited for other heavy jobs, which says nothing of a joiner's wait.
    pub fn has_started(&self, job: JobId) -> bool {
        self.running == Some(job)
    }
}

impl<S: Source> Relay<S> {
    #[inline]
    pub(super) fn start_heavy_job(&mut self) {
        if self.heavy.waiting.is_empty()
            || self.heavy.running.is_some_and(|job| self.is_running(job))
            || self.buffers_more_than(self.limits.buffered_bytes / 2)
        {
            return;
        }
        while let Some(job) = self.heavy.waiting.pop_front() {
            if let Some(index) = self.query_of(job.id) {
                self.heavy.running = Some(job.id);
                return self
                    .source
                    .prove_later(job, &self.leases[job.id.slot as usize].queries[index].stream);
            }
        }
    }

    pub(super) fn forget_cancelled_jobs(&mut self) {
        let mut waiting = std::mem::take(&mut self.heavy.waiting);
        waiting.retain(|job| self.query_of(job.id).is_some());
        self.heavy.waiting = waiting;
    }

    /// One that only waits for history takes no processor.
    fn is_running(&self, job: JobId) -> bool {
        self.query_of(job).is_some_and(|index| !self.leases[job.slot as usize].queries[index].is_waiting)
    }
}
