//! Reads stored history back, slowly, so that damage is repaired while another node still has a good copy.

use std::sync::Arc;

use tickproof_forest::{Archive, FileId, SCRUB_BYTES};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Limits;
use crate::pace::Pace;
use crate::server::Shared;

/// What a read costs at the least, for its seek.
const LEAST_BYTES: usize = 64 << 10;

/// A file that fails counts as missing from then on, which has the filler fetch it.
pub(crate) async fn run(shared: Arc<Shared>, limits: Limits) {
    let pace = Pace::new(limits.scrub_bytes_per_s);
    loop {
        let Some(archive) = shared.view().map(|view| view.archive().clone()) else {
            sleep(shared.epoch_time()).await;
            continue;
        };
        let (began, mut files) = (Instant::now(), archive.files());
        // A node that restarts more often than it finishes still covers everything in time.
        let first = rand::random_range(0..=files.len());
        files.rotate_left(first);
        for id in files {
            scrub(&shared, &archive, &pace, id).await;
        }
        shared.meters.scrubs.add(1);
        sleep_until(began + limits.scrub_every).await;
    }
}

async fn scrub(shared: &Shared, archive: &Arc<Archive>, pace: &Pace, id: FileId) {
    for piece in 0.. {
        let archive = archive.clone();
        let read = spawn_blocking(move || archive.scrub(id, piece)).await.unwrap_or(0);
        shared.meters.scrubbed_bytes.add(read);
        pace.pass(read.max(LEAST_BYTES)).await;
        if read < SCRUB_BYTES {
            return;
        }
    }
}
