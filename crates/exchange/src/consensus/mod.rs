//! Replication by Raft. No other module names openraft.

mod folder;
mod log;
mod machine;
mod membership;
mod network;
mod recovery;
mod snapshots;
mod types;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::impls::ProgressResponder;
use openraft::storage::RaftLogStorage;
use openraft::{Config, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub(crate) use self::folder::Folder;
use self::log::Log;
use self::machine::Machine;
pub(crate) use self::membership::UNFINISHED;
use self::recovery::{Standing, Survey};
use self::snapshots::Snapshots;
use self::types::{Ballot, LogId, Membership, Raft, SnapshotMeta, StoredMembership, Vote};
use crate::command::{Command, Outcome};
use crate::halt::Halt;
use crate::member::{Member, Members, NodeId};
use crate::peer::Dialer;
use crate::replica::Replica;

/// The log is held in memory. Past this size the leader takes no trades until a snapshot shortens it.
pub(crate) const MAX_LOG_BYTES: usize = 1 << 30;

/// The refusal of a command that never reached the log, and so can be given again.
pub(crate) const NOT_LEADING: &str = "nothing was changed, since no leader is in touch with a majority";

/// How often a node that has not caught up looks at its progress.
const CATCH_UP_POLL: Duration = Duration::from_millis(10);

/// How long a stopping leader waits for its successor.
const HAND_OVER_TIME: Duration = Duration::from_millis(500);

fn raft_config() -> Result<Config> {
    let config = Config {
        // A follower campaigns after the leader's lease, which is the maximum, and then a timeout:
        // 250 to 300 ms of silence. That outlasts one TCP retransmission, which takes 200 ms.
        heartbeat_interval: 30,
        election_timeout_min: 100,
        election_timeout_max: 150,
        enable_pre_vote: Some(true),
        // Elections wait for the floor.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // A follower may come back with less than it had; `recovery` makes that safe.
        allow_log_reversion: Some(true),
        // `machine::compact` decides on snapshots and purging.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 600_000,
        // The log caps a request by its bytes.
        max_payload_entries: 4096,
        replication_lag_threshold: 1000,
        backoff: Some("10ms 20ms 40ms ...50ms".into()),
        ..Config::default()
    };
    Ok(config.validate()?)
}

/// One spell of this node as leader. What is proposed under it is refused once another has led.
#[derive(Clone, Copy)]
pub(crate) struct Term(Ballot);

/// This node's part in the replicated log.
pub(crate) struct Consensus {
    id: NodeId,
    boot: u64,
    dialer: Dialer,
    log: Log,
    snapshots: Snapshots,
    /// Set once the floor is known.
    raft: OnceLock<Raft>,
    /// The floor's log position, until the log has reached it.
    floor: Mutex<Option<LogId>>,
    waiting: Mutex<Option<String>>,
    /// The members, as a leader last named them. It says whom to ask, and is no evidence.
    introduced: Mutex<BTreeMap<NodeId, Member>>,
    members: watch::Sender<Members>,
    leader: watch::Sender<Option<NodeId>>,
    caught_up: watch::Sender<bool>,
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
    pub(crate) fn open(id: NodeId, folder: Folder, dialer: Dialer, halt: Halt) -> Result<Self> {
        let snapshots = Snapshots::open(folder.clone())?;
        let meta = snapshots.meta();
        let log = Log::open(folder, meta.last_log_id, halt)?;
        let members = Members::from(log.membership().as_ref().unwrap_or(meta.last_membership.membership()));
        Ok(Self {
            id,
            boot: rand::random(),
            dialer,
            log,
            snapshots,
            raft: OnceLock::new(),
            floor: Mutex::default(),
            waiting: Mutex::new(Some("starting".into())),
            introduced: Mutex::default(),
            members: watch::Sender::new(members),
            leader: watch::Sender::default(),
            caught_up: watch::Sender::default(),
        })
    }

    /// Recovers, then replicates into `replica`. Returns only with an error.
    pub(crate) async fn run(
        &self,
        replica: Replica,
        seeds: &BTreeMap<NodeId, Member>,
        vouched: bool,
    ) -> Result<()> {
        let mut survey = Survey::new(self, seeds);
        let floor = survey.first_floor(vouched).await;
        if let Some(ballot) = floor.ballot.filter(|ballot| Some(*ballot) > self.ballot()) {
            self.log.clone().save_vote(&Vote::new(ballot.term, ballot.node_id)).await?;
        }
        *self.floor.lock() = floor.last;

        let (page_end, page_ends) = watch::channel(None);
        let machine = Machine::new(replica, self.snapshots.clone(), page_end);
        let config = Arc::new(raft_config()?);
        let raft = Raft::new(self.id, config, self.dialer.clone(), self.log.clone(), machine).await?;
        let raft = self.raft.get_or_init(|| raft);
        tokio::try_join!(
            self.catch_up(raft, survey),
            self.follow_roles(raft),
            self.introduce_members(raft),
            machine::compact(raft, &self.log, &self.snapshots, page_ends),
        )?;
        Ok(())
    }

    /// Lets the node campaign once its log has reached the floor, and serve once it has applied that much.
    async fn catch_up(&self, raft: &Raft, mut survey: Survey<'_>) -> Result<()> {
        self.wait_because(Some("catching up with the other members".into()));
        while self.last() < *self.floor.lock() {
            sleep(CATCH_UP_POLL).await;
            // The floor may be an uncommitted entry that its only holder has lost since. Any later
            // survey is as good as the first.
            if !self.hears_leader(raft)
                && let Ok(floor) = survey.next_round().await
            {
                *self.floor.lock() = floor.last;
            }
        }
        if !self.log.is_whole() {
            self.log.declare_whole().await?;
        }
        let reached = self.floor.lock().take();
        raft.runtime_config().elect(true);
        self.wait_because(Some("waiting for a leader to say what is committed".into()));
        raft.wait(None).metrics(|metrics| metrics.last_applied >= reached, "the floor is applied").await?;
        self.wait_because(None);
        self.caught_up.send_replace(true);
        Ok(())
    }

    /// Whether a leader has been in touch so lately that none other can have been elected.
    fn hears_leader(&self, raft: &Raft) -> bool {
        let contact = raft.metrics().borrow_watched().last_leader_contact;
        let lease = Duration::from_millis(raft.config().election_timeout_max);
        contact.is_some_and(|at| openraft::Instant::elapsed(&*at) < lease)
    }

    async fn follow_roles(&self, raft: &Raft) -> Result<()> {
        let mut roles = raft.server_metrics();
        loop {
            let now = roles.borrow_watched().clone();
            let members = Members::from(now.membership_config.membership());
            // Raft's first report is blank, even if the disk names members.
            if !members.voters.is_empty() {
                self.members.send_if_modified(|known| std::mem::replace(known, members) != *known);
            }
            if self.leader.send_if_modified(|known| std::mem::replace(known, now.current_leader) != *known) {
                tracing::info!(
                    leader = now.current_leader,
                    term = now.vote.leader_id().term,
                    "the leader changed"
                );
            }
            if roles.changed().await.is_err() {
                raft.metrics().borrow_watched().running_state.clone()?;
                bail!("replication has stopped");
            }
        }
    }

    fn wait_because(&self, reason: Option<String>) {
        let mut waiting = self.waiting.lock();
        if *waiting != reason {
            tracing::info!("{}", reason.as_deref().unwrap_or("caught up"));
            *waiting = reason;
        }
    }

    fn ballot(&self) -> Option<Ballot> {
        self.log.vote().map(|vote| *vote.leader_id())
    }

    fn last(&self) -> Option<LogId> {
        self.log.last().max(self.snapshots.meta().last_log_id)
    }

    fn standing(&self) -> Standing {
        let snapshot = self.snapshots.meta();
        Standing {
            boot: self.boot,
            // Read before `last`, so that it never vouches for a log from before the catch-up.
            whole: self.log.is_whole(),
            last: self.last(),
            ballot: self.ballot(),
            leading: *self.leader.borrow() == Some(self.id),
            members: self.members.borrow().clone(),
            snapshot: (snapshot.last_log_id, snapshot.last_membership.membership().into()),
        }
    }

    fn raft(&self) -> Result<&Raft> {
        self.raft.get().context("this node is recovering")
    }

    /// Raft, for a request that would help a log ending at `last` to lead.
    fn raft_above(&self, last: Option<LogId>) -> Result<&Raft> {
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

    /// Raft's term, which rises with every election.
    pub(crate) fn elections(&self) -> u64 {
        self.ballot().map_or(0, |ballot| ballot.term)
    }

    pub(crate) fn log_bytes(&self) -> usize {
        self.log.bytes()
    }

    /// Writes to the log that were slow enough to make results late.
    pub(crate) fn slow_writes(&self) -> u64 {
        self.log.stopwatch.slow_writes()
    }

    /// Waits until everything that was committed before this node started is applied.
    pub(crate) async fn caught_up(&self) {
        self.caught_up.subscribe().wait_for(|done| *done).await.ok();
    }

    /// Starts a term, if this node leads a majority. Every earlier entry is applied when it returns.
    pub(crate) async fn lead(&self) -> Result<Term> {
        Ok(Term(self.raft()?.write_blank().await?.log_id.leader_id))
    }

    /// Appends `command` after those proposed before. The inner future gives its outcome, or `None` if
    /// this node stopped leading, in which case it may or may not be committed.
    pub(crate) async fn propose(
        &self,
        term: Term,
        command: Command,
    ) -> impl Future<Output = Option<Outcome>> + use<> {
        let (responder, outcome) = ProgressResponder::complete_only();
        if let Ok(raft) = self.raft() {
            raft.write(command).responder(responder).with_leader(term.0).await.ok();
        }
        async { Some(outcome.await.ok()?.ok()?.data) }
    }

    /// Commits a command whose order among the trades does not matter.
    pub(crate) async fn commit(&self, command: Command) -> Result<Outcome> {
        match self.raft()?.client_write(command).await {
            Ok(written) => Ok(written.data),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => bail!(NOT_LEADING),
            Err(error) => Err(error).context("the order was interrupted, and may have been carried out"),
        }
    }

    /// Whether the delay is this node's own: the others commit all that it has proposed within `time`, and for as long
    /// again it applies none of that.
    pub(crate) async fn is_stuck_alone(&self, time: Duration) -> bool {
        let (Ok(raft), proposed) = (self.raft(), self.last()) else { return false };
        let wait = raft.wait(Some(time));
        let Ok(then) = wait.metrics(|now| now.cluster_committed >= proposed, "all is committed").await else {
            return false;
        };
        then.last_applied < proposed
            && wait.metrics(|now| now.last_applied > then.last_applied, "more is applied").await.is_err()
    }

    /// If this node leads, makes the most advanced follower lead, which spares the feed an election timeout.
    pub(crate) async fn hand_over(&self) {
        let Ok(raft) = self.raft() else { return };
        let voters = self.members.borrow().voters.clone();
        let progress = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let followers = progress.into_iter().filter(|(id, _)| *id != self.id && voters.contains(id));
        if let Some((successor, _)) = followers.max_by_key(|(_, matched)| *matched) {
            raft.trigger().transfer_leader(successor).await.ok();
            let mut leader = self.leader();
            timeout(HAND_OVER_TIME, leader.wait_for(|leader| *leader == Some(successor))).await.ok();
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
