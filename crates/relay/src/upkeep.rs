//! The thread that looks after the disk, the cache and the certificate, so that none of the others waits for a file.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tickproof_feed::Follower;
use tickproof_forest::LOADED_BYTES;

use crate::archive;
use crate::health::Health;
use crate::shared::Shared;

/// The time between looks.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// What each query adds to the memory for history that proofs have read, and the most that all of them do.
const CACHE_BYTES: (usize, usize) = (16 << 10, 2 << 30);
/// The same for the quotes of long catch-ups. `journal/long-catch-ups.md` has what they save.
const QUOTE_BYTES: (usize, usize) = (64 << 10, 512 << 20);

/// Looks regularly and whenever it is `asked`, until the sender is dropped.
pub(crate) fn run(shared: &Shared, follower: &Follower, asked: &Receiver<()>) {
    loop {
        look(shared, follower);
        size_cache(shared);
        shared.tokens.write_usage(&shared.config, false);
        shared.heaviest.lock().review(Instant::now());
        if asked.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

/// More queries read more symbols' history, and reading it anew for each first window would take most of the relay's time.
fn size_cache(shared: &Shared) {
    let (queries, limit) = (shared.census.held().queries as usize, shared.config.limits.cache_bytes);
    let earned = |(each, most)| queries.saturating_mul(each).min(most);
    if let Some(view) = shared.backlog.view() {
        view.archive().set_loaded_bytes((LOADED_BYTES + earned(CACHE_BYTES)).min(limit));
        view.lend_to_quotes(earned(QUOTE_BYTES).min(limit / 4));
    }
}

/// Takes up a renewed certificate, and reports the relay's health to the log and to `status`.
pub(crate) fn look(shared: &Shared, follower: &Follower) {
    let reloaded = shared.config.certificate.as_ref().map_or(Ok(()), |certificate| certificate.reload());
    let mut health = Health::check(&shared.config, shared.backlog.view().as_deref());
    if let Some(view) = shared.backlog.view() {
        health.warnings.extend(view.archive().sync_warning());
        health.warnings.extend(archive::damage(&shared.config, view.archive()));
    }
    health
        .warnings
        .extend(reloaded.err().map(|error| format!("it keeps its old TLS certificate: {error:#}")));
    follower.set_warnings([&health.faults[..], &health.warnings].concat());
    let before = std::mem::replace(&mut *shared.health.lock(), health.clone());
    for fault in health.faults.iter().filter(|fault| !before.faults.contains(fault)) {
        tracing::error!("this relay cannot serve: {fault}");
    }
    for warning in health.warnings.iter().filter(|warning| !before.warnings.contains(warning)) {
        tracing::warn!("this relay needs attention: {warning}");
    }
}
