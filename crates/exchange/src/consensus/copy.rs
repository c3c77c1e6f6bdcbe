//! The committed log in one piece, for a backup.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use serde::{Deserialize, Serialize};

use super::folder::{self, Folder};
use super::local::Consensus;
use super::log::Log;
use super::mark::Mark;
use super::snapshots::Snapshots;
use super::types::{Entry, LogId, SnapshotMeta, Vote};
use crate::command::Command;
use crate::halt::Halt;
use crate::ledger::Witnesses;
use crate::replica::ledger_in;

/// A snapshot, and the committed entries after it.
#[derive(Serialize, Deserialize)]
pub(crate) struct LogCopy {
    meta: SnapshotMeta,
    pub(crate) image: Bytes,
    entries: Vec<Entry>,
}

impl Consensus {
    /// Everything that was committed before this call, which only a leader in touch with a majority can know.
    pub(crate) async fn copy_log(&self) -> Result<LogCopy> {
        let last = self.writer()?.write_blank().await.context("the lead was lost; try again")?.log_id;
        self.copy_until(last).await
    }

    /// All that this node's disk holds, committed or not.
    pub(crate) async fn copy_own_log(&self) -> Result<LogCopy> {
        self.copy_until(self.last().context("this node has no log")?).await
    }

    async fn copy_until(&self, last: LogId) -> Result<LogCopy> {
        let snapshot = self.snapshots.current().context("this node has no history yet")?;
        let first = snapshot.meta.last_log_id.next_index();
        let end = first.max(last.index + 1);
        let entries = self.log.clone().try_get_log_entries(first..end).await?;
        ensure!(entries.len() as u64 == end - first, "the log has moved on; try again");
        Ok(LogCopy { meta: snapshot.meta, image: snapshot.snapshot, entries })
    }
}

impl LogCopy {
    pub(crate) fn to_bytes(&self, feed_id: &[u8]) -> Result<Vec<u8>> {
        folder::wrap(feed_id, self)
    }

    pub(crate) fn from_bytes(feed_id: &[u8], bytes: &[u8]) -> Result<Self> {
        folder::unwrap(feed_id, bytes)?.context("it is damaged")
    }

    fn last(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.log_id).or(self.meta.last_log_id)
    }

    /// The term of the leader that it was copied from.
    pub(crate) fn term(&self) -> Option<u64> {
        self.last().map(|last| last.leader_id.term)
    }

    /// The commands after the snapshot.
    pub(crate) fn commands(&self) -> impl DoubleEndedIterator<Item = &Command> {
        self.entries.iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => Some(command),
            _ => None,
        })
    }

    /// The last witnesses that it names, committed or not.
    pub(crate) fn witnesses(&self) -> Option<Witnesses> {
        let mut witnesses = ledger_in(&self.image).ok()?.witnesses;
        for command in self.commands() {
            if let Command::Witnesses(next) = command {
                witnesses.change(next.clone(), true).ok();
            }
        }
        Some(witnesses).filter(|it| !it.present.is_empty())
    }

    /// Fills an empty folder. Until the last step, a node would take it for a lost disk.
    pub(crate) async fn install(self, folder: Folder) -> Result<()> {
        let (snapshot, halt) = (self.meta.last_log_id, Halt::default());
        let last = self.last().context("it has no history")?;
        Mark(folder.clone()).set_for_restore(last)?;
        Snapshots::open(folder.clone())?.save(self.meta, self.image)?;
        let mut log = Log::open(folder, snapshot, halt.clone())?;
        let write = async {
            log.save_vote(&Vote::new(last.leader_id.term, last.leader_id.node_id)).await?;
            if !self.entries.is_empty() {
                log.blocking_append(self.entries).await?;
            }
            anyhow::Ok(log.declare_whole().await?)
        };
        let written = tokio::select! {
            biased;
            cause = halt.cause() => Err(cause),
            written = write => written,
        };
        log.close();
        written
    }
}
