//! Threads for the epochs that are much work. The exchange rebuilds an epoch and then each relay does, so
//! that time is in every wait at least twice.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The most threads at work. More gain little, since a quarter of the work is not shared.
const THREADS: usize = 4;

/// Apart from the global pool, which has a thread for each core and may be busy indexing the next epoch.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().ok()?.get().min(THREADS);
    let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "rebuild".into());
    (threads > 1).then(|| builder.build().ok())?
});

/// Does jobs on several threads, or on the caller's.
#[derive(Clone, Copy)]
pub(crate) struct Threads(Option<&'static ThreadPool>);

impl Threads {
    /// Waking threads costs more CPU than it saves time, unless the work is `large`.
    pub fn new(large: bool) -> Self {
        Self(large.then(|| POOL.as_ref()).flatten())
    }

    pub fn map<T: Send, R: Send>(self, jobs: Vec<T>, work: impl Fn(T) -> R + Send + Sync) -> Vec<R> {
        match self.0 {
            // One at a time, since the first lanes are the busiest.
            Some(pool) => pool.install(|| jobs.into_par_iter().with_max_len(1).map(work).collect()),
            None => jobs.into_iter().map(work).collect(),
        }
    }

    pub fn join<A: Send, B: Send>(
        self,
        a: impl FnOnce() -> A + Send,
        b: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self.0 {
            Some(pool) => pool.join(a, b),
            None => (a(), b()),
        }
    }
}
