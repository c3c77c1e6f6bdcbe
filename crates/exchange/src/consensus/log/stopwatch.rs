//! Times the log's writes, since every commit waits for them and nothing else would name a slow disk.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A commit waits for up to two writes, so this is where results start to be late.
const SLOW: Duration = Duration::from_millis(100);
/// A node whose write takes this long counts as not working.
const STUCK: Duration = Duration::from_secs(1);
/// How often a slow disk is logged, unless it gets twice as slow.
const WARN_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Stopwatch {
    folder: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the write under way began.
    began: Option<Instant>,
    /// How long the one before took.
    took: Duration,
    /// How long the last write of a vote took.
    vote_took: Duration,
    slow_writes: u64,
    /// When the last warning was, and of how long a write.
    warned: Option<(Instant, Duration)>,
}

impl Stopwatch {
    pub(super) fn new(folder: PathBuf) -> Self {
        Self { folder, state: Mutex::default() }
    }

    pub(super) fn time<T>(&self, write: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.state.lock().began = Some(began);
        let (outcome, took) = (write(), began.elapsed());
        let mut state = self.state.lock();
        (state.began, state.took) = (None, took);
        if took >= SLOW {
            state.slow_writes += 1;
            if state.warned.is_none_or(|(at, before)| at.elapsed() >= WARN_EVERY || took >= 2 * before) {
                state.warned = Some((Instant::now(), took));
                drop(state);
                let (folder, took_ms) = (self.folder.display(), took.as_millis() as u64);
                tracing::warn!(%folder, took_ms, "the disk is slow, and commits wait for it");
            }
        }
        outcome
    }

    pub(super) fn time_vote<T>(&self, write: impl FnOnce() -> T) -> T {
        let outcome = self.time(write);
        let mut state = self.state.lock();
        state.vote_took = state.took;
        outcome
    }

    pub(super) fn is_writing(&self) -> bool {
        self.state.lock().began.is_some()
    }

    /// What storing the last vote took.
    pub(crate) fn vote_time(&self) -> Duration {
        self.state.lock().vote_took
    }

    /// How long a write takes at present.
    pub(crate) fn delay(&self) -> Duration {
        let state = self.state.lock();
        state.began.map_or(state.took, |began| began.elapsed().max(state.took))
    }

    /// Writes that took [`SLOW`] or longer.
    pub(crate) fn slow_writes(&self) -> u64 {
        self.state.lock().slow_writes
    }

    /// Says so if a write is stuck.
    pub(crate) fn complaint(&self) -> Option<String> {
        let waited = self.state.lock().began?.elapsed();
        (waited >= STUCK).then(|| {
            format!("the disk under {} has spent {} s on one write", self.folder.display(), waited.as_secs())
        })
    }
}
