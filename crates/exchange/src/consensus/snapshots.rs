//! The one snapshot that a node keeps: the replica as it was at the end of a page.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use bytes::Bytes;
use openraft::RaftSnapshotBuilder;
use parking_lot::Mutex;

use super::folder::Folder;
use super::types::{LogId, Snapshot, SnapshotMeta, Types};
use crate::member::NodeId;
use crate::replica::ledger_in;

pub(super) const SNAPSHOT_FILE: &str = "snapshot";

/// A handle on the durable snapshot. Clones share it.
#[derive(Clone)]
pub(crate) struct Snapshots {
    /// Locked for the whole of a write.
    folder: Arc<Mutex<Folder>>,
    current: Arc<Mutex<Option<Snapshot>>>,
    /// The last answer of [`Self::replaced`], and where its snapshot ends.
    replaced: Arc<Mutex<(Option<LogId>, BTreeSet<NodeId>)>>,
}

impl Snapshots {
    pub(super) fn open(folder: Folder) -> Result<Self> {
        let current = folder.read(SNAPSHOT_FILE)?.map(|(meta, snapshot)| Snapshot { meta, snapshot });
        Ok(Self {
            folder: Arc::new(Mutex::new(folder)),
            current: Arc::new(Mutex::new(current)),
            replaced: Arc::default(),
        })
    }

    pub(super) fn current(&self) -> Option<Snapshot> {
        self.current.lock().clone()
    }

    /// The current snapshot's place in the log; the default if there is no snapshot.
    pub(super) fn meta(&self) -> SnapshotMeta {
        self.current().map(|snapshot| snapshot.meta).unwrap_or_default()
    }

    /// The nodes that had left for good by then.
    pub(super) fn replaced(&self) -> BTreeSet<NodeId> {
        let mut known = self.replaced.lock();
        if let Some(current) = self.current().filter(|it| it.meta.last_log_id != known.0) {
            // One that cannot be read stops the node when it is installed.
            let replaced = ledger_in(&current.snapshot).map(|ledger| ledger.retired().clone());
            *known = (current.meta.last_log_id, replaced.unwrap_or_default());
        }
        known.1.clone()
    }

    /// Makes `image` the durable snapshot, unless a later one was saved meanwhile. Blocks.
    pub(super) fn save(&self, meta: SnapshotMeta, image: Bytes) -> Result<()> {
        let folder = self.folder.lock();
        if meta.last_log_id > self.meta().last_log_id {
            folder.replace(SNAPSHOT_FILE, &(&meta, &image))?;
            *self.current.lock() = Some(Snapshot { meta, snapshot: image });
        }
        Ok(())
    }

    pub(super) fn folder(&self) -> Folder {
        self.folder.lock().clone()
    }

    /// Keeps the snapshot for the operator, and goes on without one. Blocks.
    pub(super) fn set_aside(&self) -> Result<()> {
        let folder = self.folder.lock();
        let path = folder.path.join(SNAPSHOT_FILE);
        let moved =
            folder.keep_damaged(&path).and_then(|()| fs::remove_file(&path)).and_then(|()| folder.sync());
        *self.current.lock() = None;
        moved.with_context(|| format!("cannot move {}", path.display()))
    }

    pub(super) async fn save_in_background(&self, meta: SnapshotMeta, image: Bytes) -> Result<()> {
        let snapshots = self.clone();
        let save = move || snapshots.save(meta, image).map(|()| snapshots.folder.lock().renew_birth());
        tokio::task::spawn_blocking(save).await?
    }
}

/// Snapshots can be taken only at page ends, so building one means telling openraft of the latest.
impl RaftSnapshotBuilder<Types> for Snapshots {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.current().ok_or_else(|| io::Error::other("there is no snapshot yet"))
    }
}
