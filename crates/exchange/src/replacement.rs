//! The operator's side of replacing a member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::addresses::NodeAddresses;
use crate::admin::{NodeStatus, Order};
use crate::files::{self, FolderLock, NodeFile, NodeFiles, OperatorFile};
use crate::inventory::Inventory;
use crate::member::NodeId;
use crate::operator::Operator;
use crate::orders::POLL;

/// How long a new member may go without fetching a file of history.
const FETCH_TIME: Duration = Duration::from_secs(120);

/// How long a member that is to leave may be silent, while it may hold the only copy of some history.
const GONE_TIME: Duration = Duration::from_secs(10);

/// How long a new member that has the log may take to start working, before it gets its vote all the same.
const READY_TIME: Duration = Duration::from_secs(10);

/// How long the next snapshot may take: a page of the longest epochs, and an election.
const SETTLE_TIME: Duration = Duration::from_secs(60);

/// The pause between two comparisons of the members' histories, which take time in proportion to what is missing.
const COMPARE_EVERY: Duration = Duration::from_millis(250);

impl Operator {
    /// Writes the files of a node that is to replace a member. It starts with no data, and with the longest retention of
    /// any member. One that is silent, and whose retention no other member remembers, is taken to keep all history.
    pub async fn prepare_member(&self, addresses: &NodeAddresses) -> Result<NodeFiles> {
        addresses.check()?;
        let (dir, (_, status)) = (self.dir(), self.wait_for_leader().await?);
        let inventories = self.inventories(&status).await?;
        ensure!(!inventories.is_empty(), "no member has said what history it keeps");
        let kept_s = status.voters.iter().chain(inventories.keys()).map(|id| {
            keeps_s(*id, &inventories).unwrap_or_else(|| {
                tracing::warn!(
                    "the retention of exchange-{id} is unknown, so the new node gets no retention_s"
                );
                u64::MAX
            })
        });
        let retention_s = kept_s.max().filter(|longest| *longest < u64::MAX);
        let _lock = FolderLock::take(&self.path)?;
        let mut file: OperatorFile = files::read_toml(&self.path)?;
        // A restored exchange has forgotten the members since its backup.
        let used = file.members.keys().chain(&file.replaced);
        let first = used.map(|id| id + 1).fold(status.unused_node_id, NodeId::max);
        let id = (first..).find(|id| !files::node_dir(&dir, *id).exists()).context("no number is free")?;
        file.retention_s = retention_s;
        file.write_node(&dir, id, addresses, self.feed_file()?)
    }

    /// Waits for the running node `new` to catch up and fetch the history, and gives it the place of `old`, which can
    /// never return. It fails while `old` is silent and may hold history that no other member does. Updates
    /// `operator.toml` and `feed.toml`. If interrupted, it can be repeated.
    pub async fn replace_member(&mut self, old: NodeId, new: NodeId) -> Result<()> {
        // A restore has brought it back after it had handed its history over.
        let is_repeated = self.file.replaced.contains(&old) && !self.file.members.contains_key(&old);
        self.admit(old, new).await?;
        self.wait_for_history(new, Some(old).filter(|_| !is_repeated)).await?;
        self.hand_over(old, new).await
    }

    /// The same for an `old` whose disk is lost, and with it any history that only it held. `new` takes its place
    /// first, and fetches the history afterwards.
    pub async fn replace_lost_member(&mut self, old: NodeId, new: NodeId) -> Result<()> {
        let (_, status) = self.wait_for_leader().await?;
        let inventories = self.inventories(&status).await?;
        if inventories.contains_key(&old) {
            return self.replace_member(old, new).await;
        }
        let file = NodeFile::load(&files::node_dir(&self.dir(), new).join("node.toml"))?;
        if let Some(old_s) = keeps_s(old, &inventories).filter(|_| status.voters.contains(&old)) {
            let new_s = keeps_s(new, &inventories).or(file.retention_s).unwrap_or(u64::MAX);
            check_retention((new, new_s), (old, old_s))?;
        }
        self.admit(old, new).await?;
        self.hand_over(old, new).await
    }

    async fn admit(&mut self, old: NodeId, new: NodeId) -> Result<()> {
        let file = NodeFile::load(&files::node_dir(&self.dir(), new).join("node.toml"))?;
        let member = file.addresses.member();
        let running = self.status_at(&member.address).await.map(|status| status.id);
        if running.with_context(|| format!("exchange-{new} must be running at {}", member.address))? != new {
            bail!("another node than exchange-{new} runs at {}", member.address);
        }
        // The new node may be the only member by the time that this is repeated.
        self.file.members.insert(new, member.clone());
        self.check_opens_key(&file).await.with_context(|| format!("exchange-{new} cannot join"))?;
        let status = self.tell_leader(&Order::AdmitMember { old, new, member }).await?;
        ensure!(old < status.unused_node_id, "exchange-{old} is not a member");
        // Every later rotation needs these, whoever is down then.
        let is_unknown = |id: &NodeId| *id == new || (*id != old && !self.file.own_keys.contains_key(id));
        for (id, member) in status.members.iter().filter(|(id, _)| is_unknown(id)) {
            self.record_own_key(*id, member).await?;
        }
        Ok(())
    }

    async fn hand_over(&mut self, old: NodeId, new: NodeId) -> Result<()> {
        self.wait_until_ready(new).await?;
        self.record_replacement(old, new).await?;
        self.tell_leader(&Order::ReplaceMember { old, new }).await?;
        self.wait_until_settled(old, new).await?;
        self.write_members(old).await?;
        let (_, leader) = self.wait_for_leader().await?;
        self.announce_replacements(&leader).await;
        self.wait_for_witnesses_to_know(new, &leader.witnesses).await;
        self.wait_for_history(new, None).await
    }

    /// Writes a replacement into `operator.toml` before it takes effect, since a restore may make the exchange forget it.
    async fn record_replacement(&self, old: NodeId, new: NodeId) -> Result<()> {
        let (_, leader) = self.wait_for_leader().await?;
        // Otherwise it has begun already, or the leader is about to refuse it.
        let is_due = leader.voters.contains(&old) && !leader.voters.contains(&new);
        let Some(member) = leader.members.get(&new).filter(|_| is_due) else { return Ok(()) };
        self.edit_operator_file(|file| {
            file.members.insert(new, member.clone());
            file.replaced.insert(old);
            file.members_at = None;
        })
    }

    /// The members that `operator.toml` has as replaced by a command that ended before that took effect.
    pub fn unfinished_replacements(&self, leader: &NodeStatus) -> Result<BTreeSet<NodeId>> {
        Ok(unfinished(&files::read_toml(&self.path)?, leader))
    }

    /// Gives `new` a moment to end its [doubt](crate::recovery::doubt) beside the working members. If the others no longer made a
    /// majority without it, the feed would need a recovery.
    async fn wait_until_ready(&self, new: NodeId) -> Result<()> {
        let deadline = Instant::now() + READY_TIME;
        while Instant::now() < deadline {
            let (_, leader) = self.wait_for_leader().await?;
            let Some(member) = leader.members.get(&new).filter(|_| leader.waiting.is_none()) else { break };
            if self.status_at(&member.address).await.is_ok_and(|own| own.waiting.is_none()) {
                break;
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// The histories of those of `leader`'s members that serve.
    async fn inventories(&self, leader: &NodeStatus) -> Result<BTreeMap<NodeId, Inventory>> {
        let ask = leader.members.iter().map(async |(id, member)| {
            let serves =
                async || self.status_at(&member.address).await.is_ok_and(|it| it.id == *id && it.serving);
            if !serves().await {
                return Ok(None);
            }
            match self.inventory(&member.address).await {
                Err(_) if !serves().await => Ok(None),
                answer => answer.map(|it| Some((*id, it))).with_context(|| format!("exchange-{id}")),
            }
        });
        Ok(try_join_all(ask).await?.into_iter().flatten().collect())
    }

    /// Waits until `new` holds every file that a member does, since a snapshot holds no trades. A silent member that is
    /// `leaving` is taken to hold all that `new` does not, since it may keep more.
    async fn wait_for_history(&self, new: NodeId, leaving: Option<NodeId>) -> Result<()> {
        let (mut fewest, mut progressed, mut was_sure) = (u64::MAX, Instant::now(), Instant::now());
        while progressed.elapsed() < FETCH_TIME {
            let (_, status) = self.wait_for_leader().await?;
            ensure!(
                !status.retired.contains(&new),
                "another replacement has given exchange-{new} up; prepare a new node"
            );
            let (mut others, leaving) =
                (self.inventories(&status).await?, leaving.filter(|old| status.voters.contains(old)));
            if let Some(own) = others.remove(&new) {
                let (gap, arrears) = (own.unheld(others.values()), own.arrears(others.values()));
                let silent = leaving.filter(|old| !others.contains_key(old));
                if let Some(old) = leaving.filter(|_| silent.is_none() || gap.is_empty()) {
                    check_retention((new, own.keeps_s()), (old, keeps_s(old, &others).unwrap_or(u64::MAX)))?;
                }
                match silent.filter(|_| !gap.is_empty()) {
                    None if arrears.is_empty() => return Ok(()),
                    None => was_sure = Instant::now(),
                    Some(old) => ensure!(
                        was_sure.elapsed() < GONE_TIME,
                        "exchange-{old} does not answer, and may hold the only copy of {}. Start it and repeat this; \
                         or, if its disk is lost, give those up with --lost",
                        gap.describe(self.feed())
                    ),
                }
                if arrears.len() < fewest {
                    (fewest, progressed) = (arrears.len(), Instant::now());
                }
            }
            sleep(COMPARE_EVERY).await;
        }
        bail!(
            "exchange-{new} is not getting the history; check that every member serves, and that it reaches their \
             feeds, and then repeat this"
        )
    }

    /// Waits for the next snapshot of `new`, and of each other member that runs. Until then, a restart of all nodes would
    /// wait for `old`.
    async fn wait_until_settled(&self, old: NodeId, new: NodeId) -> Result<()> {
        let deadline = Instant::now() + SETTLE_TIME;
        while Instant::now() < deadline {
            let statuses = Vec::from_iter(self.status().await.into_iter().filter_map(|(_, it)| it.ok()));
            let is_settled = |status: &NodeStatus| status.settled && !status.members.contains_key(&old);
            let own = statuses.iter().find(|status| status.id == new).filter(|own| is_settled(own));
            let runs =
                |own: &NodeStatus, it: &NodeStatus| own.voters.contains(&it.id) && it.waiting.is_none();
            if own.is_some_and(|own| statuses.iter().filter(|it| runs(own, it)).all(is_settled)) {
                return Ok(());
            }
            sleep(POLL).await;
        }
        bail!(
            "exchange-{old} is replaced, but the members have saved no snapshot since; repeat this once they work"
        )
    }

    /// Writes the running members into the operator's files, whatever other commands have done meanwhile.
    async fn write_members(&mut self, old: NodeId) -> Result<()> {
        let (dir, lock) = (self.dir(), FolderLock::take(&self.path)?);
        let (address, leader) = self.wait_for_leader().await?;
        let place = self.link(&address).ask(&Order::CommitPlace).await.ok();
        let mut members = leader.members.clone();
        members.retain(|id, _| leader.voters.contains(id));
        let (mut file, mut feed): (OperatorFile, _) = (files::read_toml(&self.path)?, self.feed_file()?);
        // Only one node joins at a time, so any other replacement that was begun has been given up.
        file.replaced = &file.replaced - &unfinished(&file, &leader);
        file.replaced.insert(old);
        // A restore has brought a replaced member back, and only this file knows of its successor.
        if !leader.voters.is_disjoint(&file.replaced) {
            let is_awaited = |id: &NodeId| !file.replaced.contains(id) && !leader.retired.contains(id);
            members.extend(file.members.clone().into_iter().filter(|(id, _)| is_awaited(id)));
            members.retain(|id, _| !file.replaced.contains(id));
        }
        // The operator's own relays may stand in for the members. Only the old list tells, so it is replaced last.
        let is_member =
            |address: &String| file.members.values().chain(members.values()).any(|it| it.feed == *address);
        if feed.upstreams.extract_if(.., |address| is_member(address)).count() > 0 {
            feed.upstreams.splice(..0, members.values().map(|member| member.feed.clone()));
            lock.replace_feed_file(&dir, &feed)?;
        }
        file.own_keys.retain(|id, _| !file.replaced.contains(id));
        file.members_at = place.filter(|_| members.keys().eq(&leader.voters));
        file.members = members;
        lock.replace_secret(&self.path, &file)?;
        self.file = file;
        Ok(())
    }
}

/// A replacement that has ended has taken its member out of the file's, and a recovery retires those of the others.
fn unfinished(file: &OperatorFile, leader: &NodeStatus) -> BTreeSet<NodeId> {
    let sits = |id: &NodeId| {
        file.members.contains_key(id) && leader.voters.contains(id) && !leader.retired.contains(id)
    };
    file.replaced.iter().copied().filter(sits).collect()
}

/// A member's retention, as it says or as the others last heard it.
fn keeps_s(id: NodeId, inventories: &BTreeMap<NodeId, Inventory>) -> Option<u64> {
    inventories
        .get(&id)
        .map(Inventory::keeps_s)
        .or_else(|| inventories.values().filter_map(|it| it.heard_s(id)).max())
}

/// Fails if `new` would delete history that `old` keeps.
fn check_retention((new, new_s): (NodeId, u64), (old, old_s): (NodeId, u64)) -> Result<()> {
    let remedy =
        if old_s == u64::MAX { "remove retention_s".into() } else { format!("set retention_s = {old_s}") };
    ensure!(
        new_s >= old_s,
        "exchange-{new} keeps less history than exchange-{old} does; {remedy} in its node.toml, restart it and repeat this"
    );
    Ok(())
}
