//! Threads for the epochs that are much work. The exchange rebuilds an epoch and then each relay does, so
//! that time is in every wait at least twice.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// From these many microseconds of work on, a few threads share it, and then many. Each thread that is woken costs
/// CPU, so less work does not repay them.
const SHARED_MICROS: [usize; 2] = [3000, 8000];
/// The least that a relay shares out. That is a burst, a page's end or a very wide market.
const THRIFTY_MICROS: usize = 16_000;

/// Apart from the global pool, which has a thread for each core and may be busy indexing the next epoch.
static FEW: LazyLock<Option<ThreadPool>> = LazyLock::new(|| pool(1, 4));
static MANY: LazyLock<Option<ThreadPool>> = LazyLock::new(|| pool(4, 12));

/// A thread for each core, up to `most`, if that makes more than `beyond`.
fn pool(beyond: usize, most: usize) -> Option<ThreadPool> {
    let threads = std::thread::available_parallelism().ok()?.get().min(most);
    let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "rebuild".into());
    (threads > beyond).then(|| builder.build().ok())?
}

/// Does jobs on several threads, or on the caller's.
#[derive(Clone, Copy)]
pub(crate) struct Threads(Option<&'static ThreadPool>);

impl Threads {
    /// The caller's alone.
    pub const NONE: Self = Self(None);

    /// As many as suit work that takes one thread about `micros`.
    pub fn new(micros: usize) -> Self {
        let many = (micros >= SHARED_MICROS[1]).then(|| MANY.as_ref()).flatten();
        Self(many.or_else(|| (micros >= SHARED_MICROS[0]).then(|| FEW.as_ref()).flatten()))
    }

    /// The same for work in even parts that only the exchange does, and that every result waits for.
    pub fn at_once(micros: usize) -> Self {
        Self::new(micros.saturating_mul(4))
    }

    /// The same as [`Self::new`], but none for an ordinary epoch. A relay's CPU is what its company pays for, and sharing adds to it.
    pub fn thrifty(micros: usize) -> Self {
        if micros < THRIFTY_MICROS { Self::NONE } else { Self::new(micros) }
    }

    pub fn are_several(self) -> bool {
        self.0.is_some()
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
