//! The operator's calls to nodes: finding the members and their leader, and getting an answer while nodes fail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tickproof_publisher::link::{Link, connect_tcp};
use tickproof_publisher::tls::{Caller, Identity};
use tokio::time::{Instant, sleep, timeout};

use crate::admin::{NodeStatus, Order};
use crate::inventory::Inventory;
use crate::member::NodeId;
use crate::operator::Operator;
use crate::peer::{GREETING_TIME, MAX_MESSAGE_BYTES, Motion};
use crate::refusal::{Cause, Refusal};

/// How long a node has to report its status, which takes three round trips.
const STATUS_TIME: Duration = Duration::from_secs(2);

/// How long an order waits for an election, and for the new leader to be ready.
pub(crate) const LEADER_TIME: Duration = Duration::from_secs(15);

/// How long a node that still answers has to carry out an order, which may include a new member's catching up.
const ORDER_TIME: Duration = Duration::from_secs(600);

/// How often a node that works on an order is checked on.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// The pause before the nodes are asked again.
pub(crate) const POLL: Duration = Duration::from_millis(50);

impl Operator {
    /// Each member's address and status, in the order of their numbers. Members are those in `operator.toml`, and any
    /// that they name, as after a restore or during a replacement. A node that another knows to have left is not believed.
    pub async fn status(&self) -> Vec<(String, Result<NodeStatus>)> {
        let (mut unasked, mut answers) = (self.file.members.clone(), BTreeMap::new());
        while !unasked.is_empty() {
            let asking = unasked.into_iter().map(async |(id, member)| {
                // A replacement may have the address of the member that it replaces.
                let status = self.status_at(&member.address).await.and_then(|status| {
                    ensure!(status.id == id, "exchange-{} runs there, and not exchange-{id}", status.id);
                    Ok(status)
                });
                (id, (member.address, status))
            });
            answers.extend(join_all(asking).await);
            self.disown_replaced(&mut answers);
            let statuses = answers.values().filter_map(|(_, status)| status.as_ref().ok());
            unasked = statuses.flat_map(|status| status.members.clone()).collect();
            unasked.retain(|id, _| !answers.contains_key(id));
        }
        answers.into_values().collect()
    }

    /// Discards the answers of replaced nodes, whose machines may have gone on with another history. One counts for as long
    /// as a node that was not replaced has it among its members, as after a restore.
    fn disown_replaced(&self, answers: &mut BTreeMap<NodeId, (String, Result<NodeStatus>)>) {
        let statuses = answers.values().filter_map(|(_, status)| status.as_ref().ok());
        let believed = statuses.filter(|status| !self.file.replaced.contains(&status.id));
        let replaced = BTreeSet::from_iter(believed.clone().flat_map(|it| it.retired.clone()));
        let present = believed.filter(|status| !replaced.contains(&status.id));
        let named = BTreeSet::from_iter(present.flat_map(|status| status.members.keys().copied()));
        for id in replaced.difference(&named) {
            if let Some((_, status @ Ok(_))) = answers.get_mut(id) {
                *status = Err(Refusal::replaced(*id).into());
            }
        }
    }

    /// The node that takes trades at present, if any does.
    pub async fn leader(&self) -> Option<NodeId> {
        self.elected().await.filter(|(_, status)| status.waiting.is_none()).map(|(_, status)| status.id)
    }

    /// The history of the member at `address`.
    pub async fn inventory(&self, address: &str) -> Result<Inventory> {
        let answer = self.link(address).ask(&Order::Inventory).await;
        answer.context("it does not say what history it holds")
    }

    pub(crate) async fn status_at(&self, address: &str) -> Result<NodeStatus> {
        self.link(address).status_within(STATUS_TIME).await
    }

    /// Repeats `order` to whoever leads, for as long as an election may take. It may be carried out twice.
    pub(crate) async fn tell_leader(&self, order: &Order) -> Result<NodeStatus> {
        self.ask_leader(order, |cause| matches!(cause, Some(Cause::NotLeading | Cause::Unfinished))).await
    }

    /// The same for any answer. A refusal is final unless its cause `passes` with time.
    pub(crate) async fn ask_leader<T: DeserializeOwned>(
        &self,
        order: &Order,
        passes: impl Fn(Option<Cause>) -> bool,
    ) -> Result<T> {
        let mut first_failed = None;
        loop {
            let (leader, status) = self.wait_for_leader().await?;
            let mut link = self.link_to(status.id, &leader);
            let error = tokio::select! {
                outcome = link.ask(order) => match outcome {
                    Ok(answer) => return Ok(answer),
                    Err(error) => error,
                },
                () = self.succession(&status) => anyhow!("exchange-{} has lost the lead", status.id),
            };
            let is_final = error.downcast_ref().is_some_and(|refusal: &Refusal| !passes(refusal.cause));
            if is_final || first_failed.get_or_insert_with(Instant::now).elapsed() > LEADER_TIME {
                return Err(error);
            }
            sleep(POLL).await;
        }
    }

    /// The answers of those running members that are `chosen`, and that carry `order` out.
    pub(crate) async fn ask_each<T: DeserializeOwned>(
        &self,
        order: &Order,
        chosen: impl Fn(NodeId) -> bool,
    ) -> Vec<T> {
        let mut members = self.status().await;
        members.retain(|(_, status)| status.as_ref().is_ok_and(|it| chosen(it.id)));
        let answers = join_all(members.iter().map(async |(address, _)| self.link(address).ask(order).await));
        answers.await.into_iter().flatten().collect()
    }

    /// Ends once another node leads, which a leader that is cut off never learns.
    async fn succession(&self, leader: &NodeStatus) {
        loop {
            sleep(CHECK_EVERY).await;
            if self.elected().await.is_some_and(|(_, it)| it.id != leader.id && it.term >= leader.term) {
                return;
            }
        }
    }

    /// The member with the latest claim to lead. A leader that was replaced may never hear of its successor. One whose
    /// disk hangs may claim its successor's term, but signs nothing.
    async fn elected(&self) -> Option<(String, NodeStatus)> {
        let answers =
            self.status().await.into_iter().filter_map(|(address, status)| Some((address, status.ok()?)));
        let leads =
            |status: &NodeStatus| status.leading && status.serving && status.members.contains_key(&status.id);
        answers.filter(|(_, status)| leads(status)).max_by_key(|(_, status)| (status.term, status.next_epoch))
    }

    pub(crate) async fn wait_for_leader(&self) -> Result<(String, NodeStatus)> {
        let deadline = Instant::now() + LEADER_TIME;
        while Instant::now() < deadline {
            if let Some(leader) = self.elected().await {
                return Ok(leader);
            }
            sleep(POLL).await;
        }
        bail!("the exchange has no leader; `tickproof status` says what each node waits for")
    }

    /// One for each voter that the leader knows of, and the leader's last. Those that do not serve are not asked, and
    /// one that sends nothing for `patience` is not asked again. A node whose disk hangs still reports its status.
    pub(crate) async fn links_to_members(&self, patience: Duration) -> Result<Vec<OrderLink<'_>>> {
        let (leader, mut status) = self.wait_for_leader().await?;
        status.members.retain(|id, _| *id != status.id && status.voters.contains(id));
        // A replacement may have the address of the member that it replaces.
        let link = |id, address| OrderLink { patience, ..self.link_to(id, address) };
        let others = status.members.iter().map(async |(id, member)| {
            let status = link(*id, &member.address).status_within(GREETING_TIME).await;
            OrderLink { is_silent: !status.is_ok_and(|status| status.serving), ..link(*id, &member.address) }
        });
        Ok(join_all(others).await.into_iter().chain([link(status.id, &leader)]).collect())
    }

    pub(crate) fn link(&self, address: &str) -> OrderLink<'_> {
        OrderLink::new(&self.caller, address)
    }

    /// The same, if the node there has the certificate of `id`.
    pub(crate) fn link_to(&self, id: NodeId, address: &str) -> OrderLink<'_> {
        OrderLink { node: Some(id), ..self.link(address) }
    }
}

/// A connection to one node, made when needed.
pub(crate) struct OrderLink<'a> {
    caller: &'a Caller,
    address: String,
    /// The node that must answer there, if not any.
    node: Option<NodeId>,
    link: Option<Link>,
    /// Whether the node has failed to answer, after which it is not waited for again.
    is_silent: bool,
    motion: Motion,
    /// How long the connection may stand still during an order.
    patience: Duration,
}

impl<'a> OrderLink<'a> {
    fn new(caller: &'a Caller, address: &str) -> Self {
        let (address, motion) = (address.into(), Motion::new());
        Self { caller, address, node: None, link: None, is_silent: false, motion, patience: ORDER_TIME }
    }

    /// Waits for the answer for as long as the node shows signs of life.
    pub(crate) async fn ask<T: DeserializeOwned>(&mut self, order: &Order) -> Result<T> {
        let mut pulse = Self::new(self.caller, &self.address);
        let (motion, patience) = (self.motion.clone(), self.patience);
        let silence = async {
            loop {
                sleep(CHECK_EVERY).await;
                if let Err(error) = pulse.status_within(2 * GREETING_TIME).await {
                    return error;
                }
            }
        };
        tokio::select! {
            answer = motion.unless_still(patience, self.call(order)) => answer.context("no answer in time")?,
            error = silence => Err(error),
        }
    }

    async fn status_within(&mut self, limit: Duration) -> Result<NodeStatus> {
        let status: NodeStatus =
            timeout(limit, self.call(&Order::Status)).await.context("no answer in time")??;
        let is_proven =
            self.link.as_ref().is_some_and(|link| link.incoming.is_from(Identity::Node(status.id)));
        ensure!(is_proven, "the node there does not have the certificate of exchange-{}", status.id);
        Ok(status)
    }

    async fn call<T: DeserializeOwned>(&mut self, order: &Order) -> Result<T> {
        ensure!(!self.is_silent, "{} does not serve", self.address);
        self.is_silent = true;
        let mut link = match self.link.take() {
            Some(link) => link,
            None => {
                let call = async {
                    self.caller.call(self.motion.watch(connect_tcp(&self.address).await?), self.node).await
                };
                timeout(GREETING_TIME, call).await.context("no answer in time")??
            }
        };
        link.incoming.allow(MAX_MESSAGE_BYTES);
        link.outgoing.send(order).await?;
        let answer: Result<T, Refusal> = link.incoming.receive().await?;
        (self.link, self.is_silent) = (Some(link), false);
        Ok(answer?)
    }
}
