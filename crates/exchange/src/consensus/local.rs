//! This node's part in the replicated log, as the rest of the node uses it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use tickproof_core::Feed;
use tokio::sync::{RwLock, watch};

use super::folder::Folder;
use super::log::Log;
use super::machine::Raft;
use super::messages::{Pace, Standing};
use super::reach::Reach;
use super::replication::Brakes;
use super::snapshots::Snapshots;
use super::successors::LineupSource;
use super::timing::Timing;
use super::trail::Trail;
use super::trials::Trials;
use super::types::{Ballot, LogId, Membership, SnapshotMeta, StoredMembership};
use crate::command::{Command, Outcome};
use crate::halt::Halt;
use crate::member::{Member, Members, NodeId};
use crate::peer::{Dialer, Peer, Service};
use crate::refusal::Cause;
use crate::vault::Vault;

/// The log is held in memory. Past this size the leader takes no trades until a snapshot shortens it.
pub(crate) const MAX_LOG_BYTES: usize = 1 << 30;

/// One spell of this node as leader. What is proposed under it is refused once another has led.
#[derive(Clone, Copy)]
pub(crate) struct Term(Ballot);

impl Term {
    /// Raft's term, and this node's number.
    pub(crate) fn ballot(self) -> (u64, NodeId) {
        (self.0.term, self.0.node_id)
    }
}

/// This node's part in the replicated log.
pub(crate) struct Consensus {
    pub(super) id: NodeId,
    pub(crate) boot: u64,
    pub(super) feed: Feed,
    pub(super) vault: Vault,
    pub(super) dialer: Dialer,
    pub(super) log: Log,
    pub(super) snapshots: Snapshots,
    /// Set once the floor is known.
    pub(super) raft: OnceLock<Raft>,
    /// Shared by all who [write](Self::writer) to the log, and held alone while this node removes itself.
    pub(super) writing: Arc<RwLock<()>>,
    /// Held while a node is admitted, so that each admission sees the one before.
    pub(super) admitting: tokio::sync::Mutex<()>,
    /// The floor's log position, until the log has reached it.
    pub(super) floor: Mutex<Option<LogId>>,
    pub(super) trail: watch::Sender<Trail>,
    pub(super) halt: Halt,
    waiting: Mutex<Option<String>>,
    /// The members, as others have named them. It says whom to ask, and is no evidence.
    pub(super) introduced: Mutex<BTreeMap<NodeId, Member>>,
    /// The members as of a committed entry, by each source's newest lineup, if this node has lost its log.
    pub(super) lineups: Mutex<BTreeMap<LineupSource, (LogId, Members)>>,
    /// Whether each node that has answered then had a log in which it is a member. One without may have made room since
    /// for the old member, at the same address.
    pub(super) own_logs: Mutex<BTreeMap<NodeId, bool>>,
    pub(super) members: watch::Sender<Members>,
    pub(super) leader: watch::Sender<Option<NodeId>>,
    pub(super) caught_up: watch::Sender<bool>,
    pub(super) has_sound_floor: AtomicBool,
    /// Whether this node's disk and signing keep up with the log.
    pub(super) keeps_up: AtomicBool,
    /// What each member last told this leader of its pace, and when.
    pub(super) paces: Mutex<BTreeMap<NodeId, (Instant, Pace)>>,
    pub(crate) trials: Arc<Trials>,
    pub(crate) reach: Reach,
    pub(super) commit_time: Mutex<Duration>,
    pub(super) giving_way: watch::Sender<bool>,
    pub(super) brakes: Arc<Brakes>,
}

impl Consensus {
    /// Starts a history in `folder`, with `image` as the replica's first state.
    pub(crate) fn create(folder: Folder, members: &BTreeMap<NodeId, Member>, image: Bytes) -> Result<()> {
        let membership = Membership::new(vec![members.keys().copied().collect()], members.clone())?;
        let first = Some(LogId::new(Ballot { term: 0, node_id: 0 }, 0));
        let meta =
            SnapshotMeta { last_log_id: first, last_membership: StoredMembership::new(first, membership) };
        Snapshots::open(folder.clone())?.save(meta, image)?;
        Log::create(&folder)
    }

    /// Reads the disk, whatever its state. Until [`run`](Self::run) has a floor, the node takes no part.
    pub(crate) fn open(
        id: NodeId,
        feed: Feed,
        vault: Vault,
        folder: Folder,
        dialer: Dialer,
        halt: Halt,
    ) -> Result<Self> {
        let snapshots = Snapshots::open(folder.clone())?;
        let meta = snapshots.meta();
        let log = Log::open(folder, meta.last_log_id, halt.clone())?;
        let members = Members::from(log.membership().as_ref().unwrap_or(meta.last_membership.membership()));
        Ok(Self {
            id,
            boot: rand::random(),
            feed,
            vault,
            dialer,
            log,
            snapshots,
            raft: OnceLock::new(),
            writing: Arc::default(),
            admitting: Default::default(),
            floor: Mutex::default(),
            trail: Default::default(),
            halt,
            waiting: Mutex::new(Some("starting".into())),
            introduced: Mutex::default(),
            lineups: Mutex::default(),
            own_logs: Mutex::default(),
            members: watch::Sender::new(members),
            leader: watch::Sender::default(),
            caught_up: watch::Sender::default(),
            has_sound_floor: AtomicBool::new(false),
            keeps_up: AtomicBool::new(false),
            paces: Mutex::default(),
            trials: Arc::default(),
            reach: Reach::default(),
            commit_time: Mutex::default(),
            giving_way: watch::Sender::default(),
            brakes: Arc::default(),
        })
    }

    pub(super) fn timing(&self) -> Timing {
        Timing::new(self.dialer.round_trips.present(&self.members.borrow().voters))
    }

    /// Whether a leader has been in touch so lately that this node would help elect no other.
    pub(super) fn hears_leader(&self, raft: &Raft) -> bool {
        let contact = raft.metrics().borrow_watched().last_leader_contact;
        contact.is_some_and(|at| openraft::Instant::elapsed(&*at) < self.timing().lease())
    }

    /// Whether a majority has answered this node as its leader within the same time.
    pub(super) fn is_followed(&self, raft: &Raft) -> bool {
        let answered = raft.metrics().borrow_watched().last_quorum_acked;
        answered.is_some_and(|at| openraft::Instant::elapsed(&*at) < self.timing().lease())
    }

    /// Adds to `peers` the other members in `addresses` that it lacks.
    pub(super) fn meet(&self, peers: &mut BTreeMap<NodeId, Peer>, addresses: &BTreeMap<NodeId, Member>) {
        for (&id, address) in addresses.iter().filter(|(id, _)| **id != self.id) {
            peers.entry(id).or_insert_with(|| self.dialer.peer(id, address, Service::Consensus));
        }
    }

    pub(super) fn wait_because(&self, reason: Option<String>) {
        let mut waiting = self.waiting.lock();
        if *waiting != reason {
            tracing::info!("{}", reason.as_deref().unwrap_or("caught up"));
            *waiting = reason;
        }
    }

    pub(super) fn ballot(&self) -> Option<Ballot> {
        self.log.vote().map(|vote| *vote.leader_id())
    }

    pub(super) fn last(&self) -> Option<LogId> {
        self.log.last().max(self.snapshots.meta().last_log_id)
    }

    pub(super) fn standing(&self) -> Standing {
        let snapshot = self.snapshots.meta();
        Standing {
            boot: self.boot,
            // Read before `last`, so that it never vouches for a log from before the catch-up.
            whole: self.log.is_whole(),
            last: self.last(),
            ballot: self.ballot(),
            leading: self.leads(),
            members: self.members.borrow().clone(),
            snapshot: (snapshot.last_log_id, snapshot.last_membership.membership().into()),
        }
    }

    pub(super) fn raft(&self) -> Result<&Raft> {
        self.raft.get().context("this node is recovering")
    }

    /// Raft, for a request that would help a log ending at `last` to lead.
    pub(super) fn raft_above(&self, last: Option<LogId>) -> Result<&Raft> {
        let raft = self.raft()?;
        ensure!(last >= *self.floor.lock(), "that log may lack entries that this node acknowledged");
        Ok(raft)
    }

    /// Why this node is not a working member at present, if it is not.
    pub(crate) fn waiting(&self) -> Option<String> {
        let in_touch = |raft: &Raft| raft.is_leader() || self.hears_leader(raft);
        let alone = || (!self.raft.get().is_some_and(in_touch)).then(|| "no leader is in touch".into());
        self.log.stopwatch.complaint().or_else(|| self.waiting.lock().clone()).or_else(alone)
    }

    pub(crate) fn members(&self) -> watch::Receiver<Members> {
        self.members.subscribe()
    }

    /// The last leader that this node heard of.
    pub(crate) fn leader(&self) -> watch::Receiver<Option<NodeId>> {
        self.leader.subscribe()
    }

    /// Whether this node leads. Its Raft reports a successor only once it has stored that one's vote.
    pub(crate) fn leads(&self) -> bool {
        *self.leader.borrow() == Some(self.id) && self.votes_for(self.id)
    }

    /// Whether this node's latest ballot is that member's.
    pub(crate) fn votes_for(&self, member: NodeId) -> bool {
        self.ballot().is_some_and(|ballot| ballot.node_id == member)
    }

    /// Waits until this node hands over the lead for being slow. Its Raft may learn of the successor much later, since
    /// it must first store that one's vote.
    pub(crate) async fn gives_way(&self) {
        self.giving_way.subscribe().wait_for(|giving_way| *giving_way).await.ok();
    }

    /// Raft's term, which rises with every election.
    pub(crate) fn elections(&self) -> u64 {
        self.ballot().map_or(0, |ballot| ballot.term)
    }

    pub(crate) fn log_bytes(&self) -> usize {
        self.log.bytes()
    }

    /// What a commit has lately taken, by whichever disks and lines it needed.
    pub(crate) fn commit_time(&self) -> Duration {
        *self.commit_time.lock()
    }

    /// Writes to the log that were slow enough to make results late.
    pub(crate) fn slow_writes(&self) -> u64 {
        self.log.stopwatch.slow_writes()
    }

    /// Waits until everything that was committed before this node started is applied.
    pub(crate) async fn caught_up(&self) {
        self.caught_up.subscribe().wait_for(|done| *done).await.ok();
    }

    /// Whether this node started from cold, and its floor is the log of a member that was free of doubt. Once it has caught up,
    /// it holds all that the witnesses have recorded, whatever became of its own disk.
    pub(crate) fn has_sound_floor(&self) -> bool {
        self.has_sound_floor.load(Ordering::SeqCst)
    }

    /// Starts a term, if this node leads a majority. Every earlier entry is applied when it returns.
    pub(crate) async fn lead(&self) -> Result<Term> {
        Ok(Term(self.writer()?.write_blank().await?.log_id.leader_id))
    }

    /// Appends `command` after those proposed before. The inner future gives its outcome, or `None` if
    /// this node stopped leading, in which case it may or may not be committed.
    pub(crate) async fn propose(
        &self,
        term: Term,
        command: Command,
    ) -> impl Future<Output = Option<Outcome>> + use<> {
        let (responder, outcome) = ProgressResponder::complete_only();
        if let Ok(raft) = self.writer() {
            raft.write(command).responder(responder).with_leader(term.0).await.ok();
        }
        async { Some(outcome.await.ok()?.ok()?.data) }
    }

    /// Commits a command whose order among the trades does not matter.
    pub(crate) async fn commit(&self, command: Command) -> Result<Outcome> {
        match self.writer()?.client_write(command).await {
            Ok(written) => Ok(written.data),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => bail!(Cause::NotLeading),
            Err(error) => Err(error).context("the order was interrupted, and may have been carried out"),
        }
    }

    /// Stops Raft and finishes the log's writes.
    pub(crate) async fn close(&self) {
        if let Ok(raft) = self.raft() {
            raft.shutdown().await.ok();
        }
        let log = self.log.clone();
        tokio::task::spawn_blocking(move || log.close()).await.ok();
    }
}
