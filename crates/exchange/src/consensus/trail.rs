//! The running hash of the log's entries, by which a [mark](Mark) stands for all of them.
//!
//! Earlier releases made their snapshots at different entries, and with no hash. So it begins at the first `Seats` entry.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use tickproof_core::{Digest, Epoch, Hasher, Signer, Tag, Timeline};
use tickproof_feed::register::{Change, Mark};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::local::{Consensus, Term};
use super::types::{Entry, LogId, Types};
use crate::command::Command;
use crate::ledger::{Ledger, Witnesses};
use crate::register::{Log, Seats};
use crate::replica::ledger_in;
use crate::vault::WrappedKey;

/// The hash after `entry`. Marks outlast upgrades, so an entry must always be encoded as it was first stored.
pub(super) fn hash_after(before: Option<[u8; 32]>, entry: &Entry) -> Result<Option<[u8; 32]>> {
    let begins = matches!(entry.payload, EntryPayload::Normal(Command::Seats(_)));
    let Some(before) = before.or(begins.then_some([0; 32])) else { return Ok(None) };
    Ok(Some(Hasher::new(Tag::Entry).put(&before).put(&postcard::to_stdvec(entry)?).finish().0))
}

/// Whether the witnesses should hear of it at once. Any other entry is marked with the next `Seal`, before anybody relies on it.
pub(super) fn is_urgent(entry: &Entry) -> bool {
    use Command::{Add, AddNoted, Amend, Open, Record, RecordQuoted};
    !matches!(
        entry.payload,
        EntryPayload::Normal(
            Add { .. } | AddNoted { .. } | Amend { .. } | Open { .. } | Record { .. } | RecordQuoted { .. }
        )
    )
}

/// A log from its snapshot on.
#[derive(Default)]
pub(crate) struct Trail {
    snapshot: Option<LogId>,
    pub(super) last: Option<LogId>,
    /// The hash and the open epoch after each entry since the snapshot.
    steps: VecDeque<(Option<[u8; 32]>, Epoch)>,
    first_timeline: Timeline,
    /// The index of the last [urgent](is_urgent) entry.
    pub(crate) due: u64,
    /// The signing key after the last entry, if that is applied.
    pub(crate) signer: Option<Arc<Signer>>,
    /// Whether the feed then waits for a recovery.
    pub(crate) is_halted: bool,
}

impl Trail {
    pub(super) fn new(snapshot: Option<LogId>, ledger: &Ledger) -> Self {
        Self { snapshot, last: snapshot, first_timeline: ledger.first_timeline, ..Self::default() }
    }

    /// Adds the entry that has led to `ledger`.
    pub(super) fn push(&mut self, id: LogId, ledger: &Ledger) {
        self.steps.push_back((ledger.running_hash, ledger.open.epoch));
        (self.last, self.first_timeline, self.is_halted) =
            (Some(id), ledger.first_timeline, ledger.is_halted());
    }

    pub(super) fn move_snapshot(&mut self, snapshot: Option<LogId>) {
        if (self.snapshot..=self.last).contains(&snapshot) {
            self.steps.drain(..(snapshot.next_index() - self.snapshot.next_index()) as usize);
            self.snapshot = snapshot;
        }
    }

    fn step(&self, index: u64) -> Option<&(Option<[u8; 32]>, Epoch)> {
        self.steps.get(usize::try_from(index.checked_sub(self.snapshot.next_index())?).ok()?)
    }

    /// The epochs before this one were closed by the entry at `index`, unless the snapshot has that.
    pub(crate) fn closed_at(&self, index: u64) -> Option<Epoch> {
        self.step(index).map(|(_, open)| *open)
    }

    /// The mark of the last entry, if that was written in `term`.
    pub(crate) fn change(&self, term: Term, replaces: Option<Mark>) -> Option<Change> {
        let last = self.last.filter(|last| (last.leader_id.term, last.leader_id.node_id) == term.ballot())?;
        Some(Change { index: last.index, hash: self.hash_at(last.index)?, replaces })
    }
}

impl Log for Trail {
    fn first_timeline(&self) -> Timeline {
        self.first_timeline
    }

    fn snapshot(&self) -> (u64, u64, u64) {
        self.snapshot.map_or((0, 0, 0), |id| (id.leader_id.term, id.leader_id.node_id, id.index))
    }

    fn hash_at(&self, index: u64) -> Option<Digest> {
        self.step(index)?.0.map(Digest)
    }
}

/// What the witnesses' registers mean for all the entries on one disk, whether or not they are committed.
#[allow(dead_code, reason = "restarts are to use it")]
pub(crate) struct OwnLog {
    pub(crate) trail: Trail,
    pub(crate) seats: Seats,
    pub(crate) witnesses: Witnesses,
    /// The signing key with the highest serial.
    pub(crate) key: WrappedKey,
}

impl Consensus {
    /// Stops this node if a leader that it would follow has other entries than it has applied. Raft would keep those, and go
    /// on after them. Only a disk that has forgotten can lead to this, and a restart then replaces them.
    pub(super) fn applied_guard(&self) -> impl Fn(&AppendEntriesRequest<Types>) -> bool + Clone + use<> {
        let (trail, log, halt) = (self.trail(), self.log.clone(), self.halt.clone());
        move |request| {
            let applied = trail.borrow().last;
            let differs = |id: LogId| {
                id.index < applied.next_index()
                    && (Some(id) > applied || log.id_at(id.index).is_some_and(|own| own != id))
            };
            let is_cut = log.vote().is_none_or(|own| own.leader_id() <= request.vote.leader_id())
                && request
                    .prev_log_id
                    .into_iter()
                    .chain(request.entries.iter().map(|it| it.log_id))
                    .any(differs);
            if is_cut {
                halt.because(&anyhow!(
                    "the leader's log lacks entries that this node has applied; start it again"
                ));
            }
            !is_cut
        }
    }

    /// The entries that are applied. It signals only the urgent ones.
    pub(crate) fn trail(&self) -> watch::Receiver<Trail> {
        self.trail.subscribe()
    }

    /// Needs no running Raft.
    #[allow(dead_code, reason = "restarts are to use it")]
    pub(crate) async fn own_log(&self) -> Result<OwnLog> {
        let snapshot = self.snapshots.current().context("this node has no history")?;
        let entries = self.log.clone().try_get_log_entries(snapshot.meta.last_log_id.next_index()..).await?;
        spawn_blocking(move || {
            let mut ledger = ledger_in(&snapshot.snapshot)?;
            let mut trail = Trail::new(snapshot.meta.last_log_id, &ledger);
            let mut key = ledger.key.take().context("the snapshot has no signing key")?;
            for entry in entries {
                ensure!(entry.log_id.index == trail.last.next_index(), "the log has moved on");
                ledger.running_hash = hash_after(ledger.running_hash, &entry)?;
                match entry.payload {
                    EntryPayload::Normal(Command::Seats(seats)) => ledger.seats = seats,
                    EntryPayload::Normal(Command::Witnesses(witnesses)) => ledger.witnesses = witnesses,
                    EntryPayload::Normal(Command::Rotate(new))
                        if new.delegation()?.serial > key.delegation()?.serial =>
                    {
                        key = new
                    }
                    EntryPayload::Normal(Command::Branch { key: new, .. }) => {
                        (ledger.first_timeline, key) = (Timeline::of(new.delegation()?.serial), new);
                    }
                    _ => {}
                }
                trail.push(entry.log_id, &ledger);
            }
            Ok(OwnLog { trail, seats: ledger.seats, witnesses: ledger.witnesses, key })
        })
        .await?
    }
}
