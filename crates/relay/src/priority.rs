//! Who gets a processor that is short.
//!
//! The feed and its rebuilding keep the process's priority, and whatever serves subscribers lowers its own. A relay that
//! falls behind the feed is of no use to anyone, and makes all its subscribers ask again. See `journal/relay-priority.md`.

/// A thread's rank, as the niceness that it adds to the process's. Each step of five is a third of the share.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// That of the feed.
    Feed = 0,
    /// Requests, connections and live updates.
    Live = 5,
    /// Catch-ups and costly steps.
    Backlog = 10,
    /// First windows and heavy steps.
    Patient = 15,
}

impl Priority {
    /// Gives it to this thread. Lowering a priority needs no privilege.
    pub fn take(self) {
        if let Err(error) = rustix::process::nice(self as i32) {
            tracing::warn!(%error, "serving subscribers keeps the priority of the feed");
        }
    }
}
