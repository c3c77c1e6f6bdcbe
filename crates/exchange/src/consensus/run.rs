//! Starts Raft once the node has a floor, and runs what goes on beside it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::FutureExt;
use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use tokio::sync::watch;
use tokio::time::sleep;

use super::floor::Survey;
use super::handover::Need;
use super::local::Consensus;
use super::machine::{self, Machine, Raft};
use super::network::Network;
use super::timing::Timing;
use super::types::{LogId, Vote};
use crate::member::{Member, Members, NodeId};
use crate::recovery::doubt::Doubt;
use crate::recovery::plan::Plan;
use crate::replica::Replica;

/// How often a node that has not caught up looks at its progress.
const CATCH_UP_POLL: Duration = Duration::from_millis(10);

const CATCHING_UP: &str = "catching up with the other members";

const FLOOR_IS_LOST: &str = "no member has all the entries that this node may have had, so it waits for the others to go \
    on without it; if they cannot, restart this node";

impl Consensus {
    /// Recovers, then replicates into `replica`. Returns only with an error.
    pub(crate) async fn run(
        &self,
        replica: Replica,
        seeds: &BTreeMap<NodeId, Member>,
        plan: watch::Receiver<Option<Arc<Plan>>>,
        doubt: &Doubt,
        lacks: impl Fn() -> Option<Need>,
    ) -> Result<()> {
        let introducing = self.introduce_members().map(Ok);
        tokio::try_join!(self.take_part(replica, seeds, plan, doubt, lacks), introducing).map(drop)
    }

    async fn take_part(
        &self,
        replica: Replica,
        seeds: &BTreeMap<NodeId, Member>,
        plan: watch::Receiver<Option<Arc<Plan>>>,
        doubt: &Doubt,
        lacks: impl Fn() -> Option<Need>,
    ) -> Result<()> {
        let mut survey = Survey::new(self, seeds, plan);
        let floor = self.floor_to_enter_by(&mut survey, doubt).await;
        let floor = self.enter_generation(&mut survey, floor, doubt).await?;
        if let Some(ballot) = floor.ballot.filter(|ballot| Some(*ballot) > self.ballot()) {
            self.log.clone().save_vote(&Vote::new(ballot.term, ballot.node_id)).await?;
        }
        *self.floor.lock() = floor.last;

        let (page_end, page_ends) = watch::channel(None);
        let machine = Machine::new(replica, self.snapshots.clone(), page_end, self.trail.clone());
        let config = Arc::new(Timing::raft_config()?);
        let network = Network {
            dialer: self.dialer.clone(),
            brakes: self.brakes.clone(),
            log: self.log.clone(),
            members: self.members(),
        };
        let raft = Raft::new(self.id, config, network, self.log.clone(), machine).await?;
        let raft = self.raft.get_or_init(|| raft);
        tokio::try_join!(
            self.catch_up(raft, survey, doubt),
            self.follow_roles(raft),
            self.give_way_when_slow(raft, lacks),
            self.give_way_without_a_majority(raft),
            machine::compact(raft, &self.log, &self.snapshots, &self.brakes, page_ends),
        )?;
        Ok(())
    }

    /// Lets the node campaign once its log has reached the floor, and serve once it has applied that much.
    async fn catch_up(&self, raft: &Raft, mut survey: Survey<'_>, doubt: &Doubt) -> Result<()> {
        self.wait_because(Some(CATCHING_UP.into()));
        let mut was_stuck = false;
        while self.last() < *self.floor.lock() {
            sleep(CATCH_UP_POLL).await;
            // The floor may be an uncommitted entry that its only holder has lost since. Any later
            // survey is as good as the first.
            if self.hears_leader(raft) {
                continue;
            }
            match survey.next_round().await {
                Ok(floor) if survey.is_binding => {
                    let is_lost = floor.last < *self.floor.lock();
                    self.wait_because(Some(if is_lost { FLOOR_IS_LOST } else { CATCHING_UP }.into()));
                }
                Ok(floor) => {
                    self.has_sound_floor.fetch_and(floor.last >= *self.floor.lock(), Ordering::SeqCst);
                    *self.floor.lock() = floor.last;
                    self.wait_because(Some(survey.deadlock().unwrap_or(CATCHING_UP.into())));
                    was_stuck = survey.deadlock().is_some();
                }
                Err(reason) => {
                    let is_lost = survey.has_lost(*self.floor.lock());
                    // A leader that the witnesses then refuse campaigns above their term.
                    if is_lost && let Some(Ok(floor)) = survey.start_from_cold(doubt).await {
                        *self.floor.lock() = floor.last;
                    } else if was_stuck {
                        self.wait_because(Some(reason));
                    }
                }
            }
        }
        if !self.log.is_whole() {
            self.log.declare_whole().await?;
        }
        let reached = self.floor.lock().take();
        tokio::try_join!(self.campaign(raft), self.apply_floor(raft, reached)).map(drop)
    }

    async fn apply_floor(&self, raft: &Raft, reached: Option<LogId>) -> Result<()> {
        self.wait_because(Some("waiting for a leader to say what is committed".into()));
        raft.wait(None).metrics(|metrics| metrics.last_applied >= reached, "the floor is applied").await?;
        self.wait_because(None);
        self.caught_up.send_replace(true);
        Ok(())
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
}
