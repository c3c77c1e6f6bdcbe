//! The operator's side of the [witnesses](Witnesses): who they are, what is wrong with them, and changing them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use tickproof_feed::Visit;
use tickproof_feed::wire::endpoint;
use tokio::time::{Instant, sleep, timeout};

use crate::admin::Order;
use crate::files::{self, OperatorFile};
use crate::host::{Host, RealHost};
use crate::ledger::Witnesses;
use crate::member::NodeId;
use crate::operator::Operator;
use crate::orders::{LEADER_TIME, POLL};
use crate::recovery::relay_heads::HEARING_TIME;
use crate::refusal::Cause;
use crate::topology::check_count;

const NO_CREDENTIALS: &str =
    "its word does not count, since it runs without its newest credentials: restart it with those";

impl Operator {
    /// The witnesses as this folder last knew them.
    pub(crate) fn recorded_witnesses(&self) -> Result<Witnesses> {
        let (file, feed): (OperatorFile, _) = (files::read_toml(&self.path)?, self.feed_file()?);
        let is_relay = |address: &String| !file.members.values().any(|member| member.feed == *address);
        let upstreams = feed.upstreams.into_iter().filter(is_relay).collect();
        Ok(file.witnesses.unwrap_or_else(|| file.own_relays.witnesses(feed.archive, upstreams)))
    }

    pub(crate) fn record_witnesses(&self, witnesses: &Witnesses) -> Result<()> {
        let former = self.recorded_witnesses()?.all().into_iter().filter(|it| !witnesses.contains(it));
        self.edit_operator_file(|file| {
            // They keep the operator's credentials until `relays remove`.
            file.expected_relays.extend(former.map(|it| endpoint(&it).into()));
            file.witnesses = Some(witnesses.settled());
        })
    }

    /// `now` with these relays added and removed. The archive is the one in `feed.toml`, as soon as that is among them.
    pub(crate) fn changed_witnesses(
        &self,
        now: &Witnesses,
        add: &[String],
        remove: &[String],
    ) -> Result<Witnesses> {
        let is_among = |all: &[String], it: &String| all.iter().any(|other| endpoint(other) == endpoint(it));
        for member in self.members().values().flat_map(|member| [&member.address, &member.feed]) {
            ensure!(!is_among(add, member), "{member} is an exchange node's address");
        }
        let kept = now.present.iter().filter(|it| !is_among(remove, it));
        let present = Vec::from_iter(add.iter().chain(kept).cloned());
        let archive = self
            .feed_file()?
            .archive
            .into_iter()
            .chain(now.archive.clone())
            .find(|it| is_among(&present, it));
        ensure!(
            archive.is_some() || now.archive.is_none(),
            "one witness must be the archive: name its successor with `tickproof archive set` first"
        );
        let changed_ms = (RealHost.wall_ns() / 1_000_000).max(now.changed_ms + 1);
        let next = Witnesses { changed_ms, ..Witnesses::new(archive, present) };
        check_count(next.present.len(), self.members().values().map(|member| &member.feed))?;
        Ok(next)
    }

    /// Adds a witness, which must run and have caught up, or removes one, or both. Repeating this changes nothing more.
    pub async fn change_witnesses(&self, add: Option<&str>, remove: Option<&str>) -> Result<Witnesses> {
        let [add, remove] = [add, remove].map(|it| Vec::from_iter(it.map(String::from)));
        let now = self.settled_witnesses().await?;
        for address in &remove {
            let is_known = now.contains(address) || self.own_relays()?.contains(endpoint(address));
            ensure!(is_known, "{address} is not one of the witnesses, {now}");
        }
        let next = self.changed_witnesses(&now, &add, &remove)?;
        if (&next.present, &next.archive) != (&now.present, &now.archive) {
            let order = Order::ChangeWitnesses(Witnesses { former: Some(now.present), ..next });
            self.ask_leader::<crate::NodeStatus>(&order, |cause| cause == Some(Cause::NotSynced)).await?;
        }
        self.settled_witnesses().await
    }

    /// The leader's, once no change is under way.
    async fn settled_witnesses(&self) -> Result<Witnesses> {
        let deadline = Instant::now() + LEADER_TIME;
        loop {
            let (_, leader) = self.wait_for_leader().await?;
            // Only a leader that signs is known to have the newest log.
            if leader.waiting.is_none() && leader.witnesses.former.is_none() {
                self.record_witnesses(&leader.witnesses)?;
                return Ok(leader.witnesses);
            }
            let reason = leader.waiting.as_deref().unwrap_or("a change has yet to finish");
            ensure!(
                Instant::now() < deadline,
                "the witnesses change only while the exchange takes trades: {reason}"
            );
            sleep(POLL).await;
        }
    }

    /// Gives the running witnesses time to learn of a new member. They could not find it once all whom they know have stopped.
    pub(crate) async fn wait_for_witnesses_to_know(&self, member: NodeId, witnesses: &Witnesses) {
        let wait = async |witness: String| {
            let start = timeout(HEARING_TIME, Visit::start(self.feed(), &witness));
            let mut visit = start.await.ok()?.ok()?;
            while !visit
                .swap_lineups(None)
                .await
                .ok()?
                .is_some_and(|it| it.lineup.members.iter().any(|it| it.id == member))
            {
                sleep(POLL).await;
            }
            Some(())
        };
        timeout(LEADER_TIME, join_all(witnesses.all().into_iter().map(wait))).await.ok();
    }

    /// By endpoint, what is wrong with those of these `witnesses` that answer.
    pub async fn witness_problems(&self, witnesses: &[String]) -> BTreeMap<String, &'static str> {
        let check = async |relay: &String| {
            let ask = async { Visit::start(self.feed(), relay).await?.knowledge(self.feed(), relay).await };
            let (_, issued_ms) = timeout(HEARING_TIME, ask).await.ok()?.ok()?;
            let is_void =
                issued_ms.is_none() || issued_ms.as_ref() < self.file.issued_ms.get(endpoint(relay));
            is_void.then(|| (endpoint(relay).to_owned(), NO_CREDENTIALS))
        };
        join_all(witnesses.iter().map(check)).await.into_iter().flatten().collect()
    }
}
