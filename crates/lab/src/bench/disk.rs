//! Times the disk with bare writes, to tell heads that waited for it from those that were late for another reason.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};

use super::run::{Clock, MS, Run, SECOND};
use super::waits::Waits;

/// How long after their epochs' ends the writes were synced.
#[derive(Clone, Debug, Default)]
pub struct Syncs {
    /// All of them.
    pub waits: Waits,
    /// For each second of the run.
    pub longest_ms: Vec<u64>,
}

/// Blocks through the measured span. At each epoch's end it appends and syncs a block in `dir`, as a commit does.
pub fn measure(run: &Run, dir: &Path) -> Result<Syncs> {
    let (clock, feed, span, path) = (Clock::start(), &run.feed.feed, run.span(), dir.join("disk-probe"));
    let failed = || format!("cannot write {}", path.display());
    let (mut file, mut waits) = (File::create(&path).with_context(failed)?, Waits::default());
    let mut longest_ms = vec![0; run.seconds()];
    let first_ns = feed.end_ns(feed.epoch_at(span.start).unwrap_or_default());
    for end_ns in (first_ns..span.end).step_by(feed.epoch_ns as usize) {
        clock.sleep_until(end_ns);
        file.write_all(&[1; 4096]).and_then(|()| file.sync_data()).with_context(failed)?;
        let (wait_ns, second) =
            (clock.now_ns().saturating_sub(end_ns), ((end_ns - span.start) / SECOND) as usize);
        waits.record(wait_ns, 1);
        longest_ms[second] = longest_ms[second].max(wait_ns / MS);
    }
    Ok(Syncs { waits, longest_ms })
}
