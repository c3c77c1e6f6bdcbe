//! Replaces a member, and keeps the members known to each other.
//!
//! A starting node waits for the newest entry that any node has, and only a voter can be elected to pass that on. So no
//! entry may be left with a node that has no vote: a leader writes nothing after its own removal, and
//! [sends](super::network) a node that joins or leaves only what it has stored itself.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EntryPayload, Precondition};
use tokio::sync::RwLockReadGuard;
use tokio::time::{Instant, sleep};

use super::generation::may_conflict;
use super::local::Consensus;
use super::machine::Raft;
use super::messages::{ANSWER_TIME, Message, Standing, Surveyed, ask};
use super::types::Membership;
use crate::member::{Member, Members, NodeId};
use crate::peer::{GREETING_TIME, Service};
use crate::refusal::Cause;

/// How often the members are told of each other.
const INTRODUCE_EVERY: Duration = Duration::from_millis(250);

/// How long a node that has just started may take to set its log aside.
const START_TIME: Duration = Duration::from_secs(3);

/// Raft, for writing to the log. This node does not begin to remove itself while one exists.
pub(super) struct Writer<'a> {
    raft: &'a Raft,
    _writing: RwLockReadGuard<'a, ()>,
}

impl Deref for Writer<'_> {
    type Target = Raft;

    fn deref(&self) -> &Raft {
        self.raft
    }
}

impl Consensus {
    /// Fails while this node removes itself from the members, and afterwards.
    pub(super) fn writer(&self) -> Result<Writer<'_>> {
        let (raft, _writing) = (self.raft()?, self.writing.try_read().ok().context(Cause::NotLeading)?);
        let members = raft.server_metrics().borrow_watched().membership_config.clone();
        ensure!(members.voter_ids().any(|id| id == self.id), Cause::NotLeading);
        Ok(Writer { raft, _writing })
    }

    /// Replicates to `new`, which is to replace `old`, and waits until its log has caught up. Can be repeated.
    pub(crate) async fn admit_member(&self, old: NodeId, new: NodeId, member: Member) -> Result<()> {
        let _alone = self
            .admitting
            .try_lock()
            .ok()
            .with_context(|| Cause::Unfinished.and(" once no other node is joining"))?;
        let raft = self.writer()?;
        let Members { voters, addresses, .. } =
            raft.server_metrics().borrow_watched().membership_config.membership().into();
        if !voters.contains(&new) {
            ensure!(voters.contains(&old), "exchange-{old} is not a member");
            self.check_log_of(new, &member).await?;
            // An earlier replacement is given up if its node has stopped, and that node can then never join.
            let strays: BTreeSet<_> =
                addresses.keys().copied().filter(|id| !voters.contains(id) && *id != new).collect();
            for id in &strays {
                let mut peer = self.dialer.peer(*id, &addresses[id], Service::Consensus);
                ensure!(
                    ask::<Surveyed>(&mut peer, Message::Standing, GREETING_TIME).await.is_err(),
                    Cause::Unfinished.and(format!(
                        " once exchange-{id} has taken a member's place, or stop that node to give it up"
                    ))
                );
            }
            if !strays.is_empty() {
                raft.change_membership(ChangeMembers::RemoveNodes(strays), false)
                    .await
                    .context(Cause::Unfinished)?;
            }
            raft.add_learner(new, member, true).await.context(Cause::Unfinished)?;
        }
        Ok(())
    }

    /// Fails if `new` has a log that the members have gone on without, which only its start sets aside.
    async fn check_log_of(&self, new: NodeId, member: &Member) -> Result<()> {
        let (mut peer, began) = (self.dialer.peer(new, member, Service::Consensus), Instant::now());
        loop {
            let Surveyed { standing, .. } =
                ask(&mut peer, Message::Standing, ANSWER_TIME).await.with_context(|| {
                    Cause::Unfinished.and(format!(
                        " once exchange-{new} answers the leader. If it ran before a restore, restart it"
                    ))
                })?;
            if !may_conflict(&standing, &self.standing()) {
                return Ok(());
            }
            ensure!(
                began.elapsed() < START_TIME,
                "exchange-{new} has a log from before the members were restored; restart it, and repeat this"
            );
            sleep(INTRODUCE_EVERY).await;
        }
    }

    /// Gives the admitted node `new` the vote of `old`, which leaves for good. Can be repeated.
    ///
    /// The old members keep their say until the witnesses have `recorded` the new ones. Otherwise `old` and a member with an
    /// old disk could go on as if nothing had changed.
    pub(crate) async fn replace_member(
        &self,
        old: NodeId,
        new: NodeId,
        recorded: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let raft = self.writer()?.clone();
        let logged = raft.server_metrics().borrow_watched().membership_config.clone();
        let Members { voters, sets, addresses } = logged.membership().into();
        ensure!(voters.contains(&old) || voters.contains(&new), "exchange-{old} is not a member");
        let voters: BTreeSet<_> = voters.into_iter().chain([new]).filter(|id| *id != old).collect();
        ensure!(
            sets.contains(&voters) || matches!(&sets[..], [set] if set.len() == voters.len()),
            "that would change the number of members; replace exchange-{old} by a node from `members prepare`, after \
             any replacement that is under way"
        );
        if !sets.contains(&voters) {
            let joint = Membership::new([sets, vec![voters.clone()]].concat(), addresses)
                .context(Cause::Unfinished)?;
            let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *logged.log_id() };
            raft.append_membership(joint, EntryPayload::Blank, [unchanged])
                .await
                .context(Cause::Unfinished)?;
        } else {
            // An earlier leader's entry may not be applied yet.
            self.lead().await.context(Cause::Unfinished)?;
        }
        recorded.await.context(Cause::Unfinished)?;
        let alone = if old == self.id { Some(self.writing.clone().write_owned().await) } else { None };
        // In a task, so that the lock outlasts the change even if the operator hangs up.
        let change = tokio::spawn(async move {
            let _alone = alone;
            raft.change_membership(voters, false).await
        });
        change.await?.context(Cause::Unfinished)?;
        Ok(())
    }

    /// Whether a restart would wait for nobody but the voters.
    pub(crate) fn is_settled(&self) -> bool {
        let Standing { members, snapshot: (_, committed), last, .. } = self.standing();
        members == committed
            && members.sets.len() == 1
            && members.addresses.keys().eq(&members.voters)
            && last.is_some_and(|last| members.voters.contains(&last.leader_id.node_id))
    }

    /// Unless this node follows a leader, tells the members of each other. One that has lost its disk knows only those
    /// in its configuration or its backup, and no newer member that may hold the only log.
    pub(super) async fn introduce_members(&self) {
        let introduce = |mut peer| async move {
            loop {
                if self.raft.get().is_none_or(|raft| raft.is_leader() || !self.hears_leader(raft)) {
                    // One that only this node has heard of may not know the others either.
                    let mut members = self.introduced.lock().clone();
                    members.extend(self.members.borrow().addresses.clone());
                    ask::<()>(&mut peer, Message::Introduce(members), ANSWER_TIME).await.ok();
                }
                sleep(INTRODUCE_EVERY).await;
            }
        };
        self.dialer.with_each(self.members(), Service::Consensus, introduce).await;
    }
}
