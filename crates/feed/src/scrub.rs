//! Reads stored history back, slowly, so that damage is repaired while another node still has a good copy.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::SECOND;
use tickproof_forest::{Archive, FileId, SCRUB_BYTES};
use tickproof_protocol::Backoff;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::Node;
use crate::pace::Pace;

/// What a read costs at the least, for its seek.
const LEAST_BYTES: usize = 64 << 10;
/// The pause before the files that have failed a read are all read again, and that after each which fails once more.
const RETRY: Backoff = Backoff { first: SECOND, longest: 15 * SECOND };
const FAILURE_PAUSE: Duration = Duration::from_millis(100);

/// A file that fails its checksum or its hash counts as missing, which has the filler fetch it.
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
            if let Some(view) = node.view() {
                spawn_blocking(move || view.archive().audit(&view, id)).await.ok();
            }
        }
        node.meters.scrubs.add(1);
        sleep_until(began + node.limits.scrub_every).await;
    }
}

/// Reads again and again what has failed a read, since the fault may pass and no other node may have a copy.
pub(crate) async fn retry(node: Arc<Node>) {
    let mut rounds = 0u32;
    loop {
        sleep(Duration::from_nanos(RETRY.pause(rounds, rand::random()) as u64)).await;
        let Some(archive) = node.view().map(|view| view.archive().clone()) else { continue };
        rounds = if archive.unreadable().is_empty() { 0 } else { rounds.saturating_add(1) };
        for id in archive.damaged() {
            let archive = archive.clone();
            if !matches!(spawn_blocking(move || archive.read_again(id)).await, Ok(true)) {
                sleep(FAILURE_PAUSE).await;
            }
        }
        if rounds > 0 {
            spawn_blocking(move || archive.read_tables_again()).await.ok();
        }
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
