//! Reads stored history back, slowly, so that damage is repaired while another node still has a good copy.

use std::sync::Arc;

use tickproof_forest::{Archive, FileId, SCRUB_BYTES};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::Node;
use crate::pace::Pace;

/// What a read costs at the least, for its seek.
const LEAST_BYTES: usize = 64 << 10;

/// A file that fails counts as missing from then on, which has the filler fetch it.
pub(crate) async fn run(node: Arc<Node>) {
    let pace = Pace::new(node.limits.scrub_bytes_per_s);
    loop {
        let Some(archive) = node.view().map(|view| view.archive().clone()) else {
            sleep(node.epoch_time()).await;
            continue;
        };
        let (began, files) = (Instant::now(), archive.files());
        // A node that restarts more often than it finishes still covers everything in time.
        let first = rand::random_range(0..=files.clone().count());
        for id in files.clone().skip(first).chain(files.take(first)) {
            scrub(&node, &archive, &pace, id).await;
        }
        node.meters.scrubs.add(1);
        sleep_until(began + node.limits.scrub_every).await;
    }
}

async fn scrub(node: &Node, archive: &Arc<Archive>, pace: &Pace, id: FileId) {
    for piece in 0.. {
        let archive = archive.clone();
        let read = spawn_blocking(move || archive.scrub(id, piece)).await.unwrap_or(0);
        node.meters.scrubbed_bytes.add(read);
        pace.pass(read.max(LEAST_BYTES)).await;
        if read < SCRUB_BYTES {
            return;
        }
    }
}
