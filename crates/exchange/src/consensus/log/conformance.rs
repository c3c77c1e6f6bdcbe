//! openraft's own storage test suite, run against the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftSnapshotBuilder, StorageError};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::Log;
use crate::command::Outcome;
use crate::consensus::folder::Folder;
use crate::consensus::types::{LogId, Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::halt::Halt;
use crate::host::RealHost;

/// The suite wants a snapshot at any entry, and the real machine has one only at a page's end.
#[derive(Clone, Default)]
struct Blank(Arc<Mutex<(SnapshotMeta, Option<Snapshot>)>>);

impl RaftStateMachine<Types> for Blank {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = self.0.lock().0.clone();
        Ok((applied.last_log_id, applied.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let applied = &mut self.0.lock().0;
            applied.last_log_id = Some(entry.log_id);
            if let EntryPayload::Membership(membership) = entry.payload {
                applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
            responder.into_iter().for_each(|responder| responder.send(Outcome::Done));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        *self.0.lock() = (meta.clone(), Some(Snapshot { meta: meta.clone(), snapshot }));
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.lock().1.clone())
    }
}

impl RaftSnapshotBuilder<Types> for Blank {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (applied, snapshot) = &mut *self.0.lock();
        Ok(snapshot.insert(Snapshot { meta: applied.clone(), snapshot: Bytes::new() }).clone())
    }
}

/// Closes the log before its folder goes.
struct Guard(Log, #[expect(dead_code, reason = "it is only dropped")] TempDir);

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.close();
    }
}

struct Builder;

impl StoreBuilder<Types, Log, Blank, Guard> for Builder {
    async fn build(&self) -> Result<(Guard, Log, Blank), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let folder = Folder::open(dir.path(), b"feed", Arc::new(RealHost)).unwrap();
        let log = Log::open(folder, None, Halt::default()).unwrap();
        Ok((Guard(log.clone(), dir), log, Blank::default()))
    }
}

#[tokio::test]
async fn the_log_passes_openrafts_storage_suite() {
    Suite::test_all(Builder).await.unwrap();
}
