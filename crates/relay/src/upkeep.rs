//! The thread that looks after the disk and the certificate, so that none of the others waits for a file.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tickproof_feed::Follower;

use crate::health::Health;
use crate::shared::Shared;

/// The time between looks.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Looks regularly and whenever it is `asked`, until the sender is dropped.
pub(crate) fn run(shared: &Shared, follower: &Follower, asked: &Receiver<()>) {
    loop {
        look(shared, follower);
        shared.heaviest.lock().review(Instant::now());
        if asked.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

/// Takes up a renewed certificate, and reports the relay's health to the log and to `status`.
pub(crate) fn look(shared: &Shared, follower: &Follower) {
    let reloaded = shared.config.certificate.as_ref().map_or(Ok(()), |certificate| certificate.reload());
    let mut health = Health::check(&shared.config, shared.backlog.view().as_deref());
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
