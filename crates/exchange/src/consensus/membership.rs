//! Replaces a member, and keeps the members known to each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use openraft::ChangeMembers;

use super::local::Consensus;
use super::machine::Raft;
use super::messages::{ANSWER_TIME, Message, Standing, ask};
use crate::member::{Member, Members, NodeId};

/// How often a leader tells the members of each other.
const INTRODUCE_EVERY: Duration = Duration::from_secs(1);

/// Begins every refusal that an election or a change in progress can cause, which the operator's side waits out.
pub(crate) const UNFINISHED: &str = "the change of members is unfinished; repeat the command";

impl Consensus {
    /// Replicates to `new`, which is to replace `old`, and waits until its log has caught up. Can be repeated.
    pub(crate) async fn admit_member(&self, old: NodeId, new: NodeId, member: Member) -> Result<()> {
        let raft = self.raft()?;
        let Members { voters, addresses, .. } = self.members.borrow().clone();
        if !voters.contains(&new) {
            ensure!(voters.contains(&old), "exchange-{old} is not a member");
            // An earlier replacement that never caught up is given up.
            let strays: BTreeSet<_> =
                addresses.into_keys().filter(|id| !voters.contains(id) && *id != new).collect();
            if !strays.is_empty() {
                raft.change_membership(ChangeMembers::RemoveNodes(strays), false)
                    .await
                    .context(UNFINISHED)?;
            }
            raft.add_learner(new, member, true).await.context(UNFINISHED)?;
        }
        Ok(())
    }

    /// Gives the admitted node `new` the vote of `old`, which leaves for good. Can be repeated.
    pub(crate) async fn replace_member(&self, old: NodeId, new: NodeId) -> Result<()> {
        let Members { voters, sets, .. } = self.members.borrow().clone();
        ensure!(voters.contains(&old) || voters.contains(&new), "exchange-{old} is not a member");
        let voters: BTreeSet<_> = voters.into_iter().chain([new]).filter(|id| *id != old).collect();
        ensure!(
            sets.iter().all(|set| set.len() == voters.len()),
            "that would change the number of members; replace exchange-{old} by a node from `members prepare`, after \
             any replacement that is under way"
        );
        self.raft()?.change_membership(voters, false).await.context(UNFINISHED)?;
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

    /// While this node leads, tells every member where the others are. One that has lost its disk knows only those in
    /// its configuration, who may all have been replaced. Never returns.
    pub(super) async fn introduce_members(&self, raft: &Raft) -> Result<()> {
        let mut peers = BTreeMap::new();
        loop {
            tokio::time::sleep(INTRODUCE_EVERY).await;
            if raft.is_leader() {
                let members = self.members.borrow().addresses.clone();
                peers.retain(|id, _| members.contains_key(id));
                self.meet(&mut peers, &members);
                let introduce = |peer| ask::<()>(peer, Message::Introduce(members.clone()), ANSWER_TIME);
                join_all(peers.values_mut().map(introduce)).await;
            }
        }
    }
}
