//! Applies committed entries to the [`Replica`], and compacts the log behind it.

use std::io;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftStateMachine};
use tickproof_forest::PAGE_EPOCHS;
use tokio::sync::watch;

use super::log::Log;
use super::replication::Brakes;
use super::snapshots::Snapshots;
use super::trail::{Trail, hash_after, is_urgent};
use super::types::{LogId, Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::command::Outcome;
use crate::replica::{PendingImage, Replica};
use crate::sealer::Origin;

/// While the log is smaller than this, the page before the snapshot stays in it, so that a follower
/// that is a moment behind is not sent a snapshot.
const ROOMY_LOG_BYTES: usize = 768 << 20;

pub(super) type Raft = openraft::Raft<Types, Machine>;

/// The latest page end. If the disk is slower than the feed, some are passed over.
pub(super) type PageEnd = Option<(SnapshotMeta, PendingImage)>;

pub(crate) struct Machine {
    replica: Replica,
    applied: SnapshotMeta,
    snapshots: Snapshots,
    page_end: watch::Sender<PageEnd>,
    trail: watch::Sender<Trail>,
}

impl Machine {
    /// Starts empty; openraft then installs the snapshot from disk as it would a leader's.
    pub(super) fn new(
        replica: Replica,
        snapshots: Snapshots,
        page_end: watch::Sender<PageEnd>,
        trail: watch::Sender<Trail>,
    ) -> Self {
        Self { replica, applied: SnapshotMeta::default(), snapshots, page_end, trail }
    }
}

fn fatal(error: anyhow::Error) -> io::Error {
    io::Error::other(format!("{error:#}"))
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Snapshots;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id);
            // First, since a snapshot is made while its last entry is applied.
            let before = self.replica.ledger().running_hash;
            let (hash, is_urgent) = (hash_after(before, &entry).map_err(fatal)?, is_urgent(&entry));
            self.replica.ledger().running_hash = hash;
            let outcome = match entry.payload {
                EntryPayload::Blank => Outcome::Done,
                EntryPayload::Normal(command) => {
                    self.replica.apply(entry.log_id.index, command).await.map_err(fatal)?
                }
                EntryPayload::Membership(membership) => {
                    self.replica.set_members(membership.nodes().map(|(id, _)| *id).collect());
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                    Outcome::Done
                }
            };
            self.trail.send_if_modified(|trail| {
                trail.push(entry.log_id, &self.replica.ledger());
                if is_urgent {
                    (trail.due, trail.signer) = (entry.log_id.index, self.replica.signer());
                    trail.move_snapshot(self.snapshots.meta().last_log_id);
                }
                is_urgent
            });
            if let Some(image) = self.replica.take_image() {
                self.page_end.send_replace(Some((self.applied.clone(), image)));
            }
            if let Some(responder) = responder {
                responder.send(outcome);
            }
            // A long backlog must not keep heartbeats from this thread.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Snapshots {
        self.snapshots.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Bytes) -> io::Result<()> {
        let is_own = meta.last_log_id == self.snapshots.meta().last_log_id;
        let origin = if is_own { Origin::OwnSnapshot } else { Origin::LeadersSnapshot };
        self.replica
            .restore(meta.last_log_id.map_or(0, |last| last.index), &image, origin)
            .await
            .map_err(fatal)?;
        self.applied = meta.clone();
        let trail = Trail::new(meta.last_log_id, &self.replica.ledger());
        self.trail.send_replace(trail);
        self.snapshots.save_in_background(meta.clone(), image).await.map_err(fatal)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.current())
    }
}

/// Saves a snapshot once a page's files are durable, and only then drops the entries that made them.
pub(super) async fn compact(
    raft: &Raft,
    log: &Log,
    snapshots: &Snapshots,
    brakes: &Brakes,
    mut page_ends: watch::Receiver<PageEnd>,
) -> Result<()> {
    let mut saved_epoch = None;
    while page_ends.changed().await.is_ok() {
        let Some((meta, mut pending)) = page_ends.borrow_and_update().clone() else { continue };
        let Some(checkpoint) = pending.durable().await else { continue };
        let (saved, epoch) = (snapshots.meta(), checkpoint.epoch().0);
        let (previous, latest) = (saved.last_log_id, meta.last_log_id);
        let (pages, bytes) = (
            saved_epoch.map_or(u64::MAX, |saved| epoch.saturating_sub(saved)) / PAGE_EPOCHS,
            log.bytes_after(previous),
        );
        // A replacement is not over until a snapshot shows it.
        let is_due = meta.last_membership != saved.last_membership || log.bytes() >= ROOMY_LOG_BYTES;
        if !is_due && !checkpoint.is_worth_storing(pages, bytes) {
            continue;
        }
        saved_epoch = Some(epoch);
        let image = tokio::task::spawn_blocking(move || pending.encode(checkpoint)).await??;
        snapshots.save_in_background(meta, image).await?;
        raft.trigger().snapshot().await?;
        raft.wait(None).metrics(|metrics| metrics.snapshot >= latest, "the snapshot is known").await?;
        if let Some(through) = if log.bytes() < ROOMY_LOG_BYTES { previous } else { latest } {
            raft.trigger().purge_log(through.index).await?;
            brakes.dropped_before.send_replace(through.index + 1);
        }
    }
    Ok(())
}
