//! Looks after a running exchange with the secrets in `operator.toml`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tickproof_core::{Epoch, Feed, FeedFile, RootKey};
use tickproof_publisher::link::{Link, connect_tcp};
use tickproof_publisher::tls::{Caller, Identity};
use tokio::time::{Instant, sleep, timeout};

use crate::addresses::NodeAddresses;
use crate::admin::{NodeStatus, Order};
use crate::consensus::{NOT_LEADING, UNFINISHED};
use crate::files::{self, FEED_FILE, FolderLock, NodeFile, NodeFiles, OperatorFile};
use crate::member::NodeId;
use crate::peer::{GREETING_TIME, MAX_MESSAGE_BYTES};

/// How long a node has to report its status.
const STATUS_TIME: Duration = Duration::from_secs(1);

/// How long an order waits for an election.
const LEADER_TIME: Duration = Duration::from_secs(10);

/// How long the leader has to carry out an order, which may include a new member's catching up.
const ORDER_TIME: Duration = Duration::from_secs(600);

/// How long a new member may go without fetching a file of history.
const FETCH_TIME: Duration = Duration::from_secs(120);

/// A member that is to leave, and has not served for this long, has no history to hand over.
const GONE_TIME: Duration = Duration::from_secs(10);

/// How long the next snapshot may take: a page of the longest epochs, and an election.
const SETTLE_TIME: Duration = Duration::from_secs(60);

/// The pause before the nodes are asked again.
const POLL: Duration = Duration::from_millis(50);

/// The operator's handle on an exchange.
pub struct Operator {
    path: PathBuf,
    file: OperatorFile,
    caller: Caller,
}

impl Operator {
    /// Reads `operator.toml`. The folder that holds it is where `feed.toml` and new nodes' files are kept.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let file: OperatorFile = files::read_toml(path.as_ref())?;
        let caller = Caller::new(&file.authority.issue(Identity::Operator)?, Identity::Operator)?;
        Ok(Self { path: path.as_ref().into(), file, caller })
    }

    /// The feed that the exchange signs.
    pub fn feed(&self) -> &Feed {
        &self.file.feed
    }

    /// The key that subscribers pin.
    pub fn root_key(&self) -> RootKey {
        RootKey::new(&self.file.root_key.0)
    }

    /// Each member's address and status, in the order of their numbers.
    pub async fn status(&self) -> Vec<(String, Result<NodeStatus>)> {
        let asking = self.file.members.values().map(|member| async {
            (member.address.clone(), self.send(&member.address, &Order::Status, STATUS_TIME).await)
        });
        join_all(asking).await
    }

    /// The node that takes trades at present, if any does.
    pub async fn leader(&self) -> Option<NodeId> {
        self.elected().await.filter(|(_, status)| status.waiting.is_none()).map(|(_, status)| status.id)
    }

    /// Writes a new publisher's file to `path`, and lets it publish.
    pub async fn add_publisher(&self, name: &str, path: &Path) -> Result<()> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if !(1..=64).contains(&name.len()) || !name.chars().all(plain) {
            bail!("a publisher's name has 1 to 64 letters, digits, dots, hyphens and underscores");
        }
        let (_, status) = self.wait_for_leader().await?;
        if status.publishers.iter().any(|known| known == name) {
            bail!("there is a publisher {name:?} already");
        }
        let id = self.file.write_publisher(path)?;
        self.tell_leader(&Order::AddPublisher { name: name.into(), id }).await.map(drop)
    }

    /// Writes new credentials for the relay at `address` to `path`. They replace any that it had.
    pub fn issue_credentials(
        &self,
        address: &str,
        holder: tickproof_feed::Holder,
        path: &Path,
    ) -> Result<()> {
        self.file.write_relay(address, holder, path)
    }

    /// Ends a publisher's connections and refuses its certificate from now on.
    pub async fn revoke_publisher(&self, name: &str) -> Result<()> {
        self.tell_leader(&Order::RevokePublisher { name: name.into() }).await.map(drop)
    }

    /// Switches all nodes, between two epochs, to a new signing key that lasts for `life`. Returns its serial.
    pub async fn rotate_key(&self, life: Duration) -> Result<u32> {
        let (_, status) = self.wait_for_leader().await?;
        let key = self.file.new_signing_key(status.unused_key_serial, Epoch(status.next_epoch), life);
        Ok(self.tell_leader(&Order::Rotate(key)).await?.key_serial)
    }

    /// Makes `feed.toml` refuse every signing key below `serial`.
    pub fn retire_keys_below(&self, serial: u32) -> Result<()> {
        self.edit_feed_file(|feed| feed.lowest_serial = serial)
    }

    /// Writes the files of a node that is to replace a member. It starts with no data.
    pub async fn prepare_member(&self, addresses: &NodeAddresses) -> Result<NodeFiles> {
        addresses.check()?;
        let (dir, (_, status)) = (self.dir(), self.wait_for_leader().await?);
        let id = (status.unused_node_id..).find(|id| !files::node_dir(&dir, *id).exists());
        self.file.write_node(&dir, id.context("no number is free")?, addresses, self.feed_file()?)
    }

    /// Waits for the running node `new` to catch up and fetch the history, and gives it the place of `old`,
    /// which can never return. If `old` stays down, `new` takes its place first and fetches the history afterwards.
    /// Updates `operator.toml` and `feed.toml`. If interrupted, it can be repeated.
    pub async fn replace_member(&mut self, old: NodeId, new: NodeId) -> Result<()> {
        let member = NodeFile::load(&files::node_dir(&self.dir(), new).join("node.toml"))?.addresses.member();
        let running = self.send(&member.address, &Order::Status, STATUS_TIME).await.map(|status| status.id);
        if running.with_context(|| format!("exchange-{new} must be running at {}", member.address))? != new {
            bail!("another node than exchange-{new} runs at {}", member.address);
        }
        // The new node may be the leader by the time that this is repeated.
        self.file.members.insert(new, member.clone());
        let address = member.address.clone();
        self.tell_leader(&Order::AdmitMember { old, new, member }).await?;
        self.wait_for_history(new, Some(old)).await?;
        self.tell_leader(&Order::ReplaceMember { old, new }).await?;
        self.wait_until_settled(old, &address).await?;
        let left = self.file.members.remove(&old);
        FolderLock::take(&self.dir())?.replace_secret(&self.path, &self.file)?;
        self.edit_feed_file(|feed| {
            let members = Vec::from_iter(self.file.members.values().map(|member| member.feed.clone()));
            // The operator's own relays may stand in for the members.
            if members
                .iter()
                .chain(left.as_ref().map(|left| &left.feed))
                .any(|it| feed.upstreams.contains(it))
            {
                feed.upstreams = members;
            }
        })?;
        self.wait_for_history(new, None).await
    }

    /// Repeats `order` to whoever leads, for as long as an election may take.
    async fn tell_leader(&self, order: &Order) -> Result<NodeStatus> {
        let mut first_refused = None;
        loop {
            let (leader, _) = self.wait_for_leader().await?;
            let outcome = self.send(&leader, order, ORDER_TIME).await;
            let Err(error) = &outcome else { return outcome };
            let waited = first_refused.get_or_insert_with(Instant::now).elapsed();
            let passes = [NOT_LEADING, UNFINISHED].iter().any(|start| error.to_string().starts_with(start));
            if !passes || waited > LEADER_TIME {
                return outcome;
            }
            sleep(POLL).await;
        }
    }

    /// Waits until `new` lacks no more files than the most complete member. A snapshot holds no trades, so
    /// until then the member that is to leave may have the only copy of some. If that one is gone the wait ends
    /// early, since no file crosses a gap while a member is silent.
    async fn wait_for_history(&self, new: NodeId, leaving: Option<NodeId>) -> Result<()> {
        let (mut fewest, mut progressed, mut leaver_served) = (u64::MAX, Instant::now(), Instant::now());
        while progressed.elapsed() < FETCH_TIME {
            let statuses = self.status().await.into_iter().filter_map(|(_, status)| status.ok());
            let (own, others): (Vec<_>, Vec<_>) =
                statuses.filter(|status| status.serving).partition(|status| status.id == new);
            let missing = own.first().map_or(u64::MAX, |status| status.missing_files);
            if others.iter().any(|status| Some(status.id) == leaving) {
                leaver_served = Instant::now();
            }
            let is_gone = leaving.is_some() && !own.is_empty() && leaver_served.elapsed() > GONE_TIME;
            if is_gone || missing <= others.iter().map(|status| status.missing_files).min().unwrap_or(0) {
                return Ok(());
            }
            if missing < fewest {
                (fewest, progressed) = (missing, Instant::now());
            }
            sleep(POLL).await;
        }
        bail!(
            "exchange-{new} is not getting the history; check that every member serves, and that it reaches their \
             feeds and has their retention_s, and then repeat this"
        )
    }

    /// Waits for the new node's next snapshot. Until then, a restart of all nodes would wait for the old one.
    async fn wait_until_settled(&self, old: NodeId, new_address: &str) -> Result<()> {
        let deadline = Instant::now() + SETTLE_TIME;
        while Instant::now() < deadline {
            let status = self.send(new_address, &Order::Status, STATUS_TIME).await;
            if status.is_ok_and(|status| status.settled && !status.members.contains_key(&old)) {
                return Ok(());
            }
            sleep(POLL).await;
        }
        bail!(
            "exchange-{old} is replaced, but the new node has saved no snapshot since; repeat this once it works"
        )
    }

    fn dir(&self) -> PathBuf {
        self.path.with_file_name("")
    }

    /// The `feed.toml` beside `operator.toml`.
    pub fn feed_file(&self) -> Result<FeedFile> {
        files::read_toml(&self.dir().join(FEED_FILE))
    }

    /// Changes that file, all at once or not at all.
    pub fn edit_feed_file(&self, edit: impl FnOnce(&mut FeedFile)) -> Result<()> {
        let lock = FolderLock::take(&self.dir())?;
        let mut feed = self.feed_file()?;
        edit(&mut feed);
        lock.replace_feed_file(&self.dir(), &feed)
    }

    /// The member with the latest claim to lead. A leader that was replaced may never hear of its successor.
    async fn elected(&self) -> Option<(String, NodeStatus)> {
        let answers =
            self.status().await.into_iter().filter_map(|(address, status)| Some((address, status.ok()?)));
        let leads =
            |status: &NodeStatus| status.leading && status.serving && status.members.contains_key(&status.id);
        answers.filter(|(_, status)| leads(status)).max_by_key(|(_, status)| status.term)
    }

    async fn wait_for_leader(&self) -> Result<(String, NodeStatus)> {
        let deadline = Instant::now() + LEADER_TIME;
        while Instant::now() < deadline {
            if let Some(leader) = self.elected().await {
                return Ok(leader);
            }
            sleep(POLL).await;
        }
        bail!("the exchange has no leader; `tickproof status` says what each node waits for")
    }

    /// One for each voter that the leader knows of, and the leader's last. Those that do not serve are not asked.
    pub(crate) async fn links_to_members(&self) -> Result<Vec<OrderLink<'_>>> {
        let (leader, mut status) = self.wait_for_leader().await?;
        status.members.retain(|id, _| *id != status.id && status.voters.contains(id));
        let others = status.members.values().map(|member| async {
            let status = self.send(&member.address, &Order::Status, GREETING_TIME).await;
            OrderLink { is_silent: !status.is_ok_and(|status| status.serving), ..self.link(&member.address) }
        });
        Ok(join_all(others).await.into_iter().chain([self.link(&leader)]).collect())
    }

    fn link(&self, address: &str) -> OrderLink<'_> {
        OrderLink { caller: &self.caller, address: address.into(), link: None, is_silent: false }
    }

    async fn send(&self, address: &str, order: &Order, limit: Duration) -> Result<NodeStatus> {
        timeout(limit, self.link(address).ask(order)).await.context("no answer in time")?
    }
}

/// A connection to one node, made when needed.
pub(crate) struct OrderLink<'a> {
    caller: &'a Caller,
    address: String,
    link: Option<Link>,
    /// Whether the node has failed to answer, after which it is not waited for again.
    is_silent: bool,
}

impl OrderLink<'_> {
    pub(crate) async fn ask<T: DeserializeOwned>(&mut self, order: &Order) -> Result<T> {
        ensure!(!self.is_silent, "{} does not serve", self.address);
        self.is_silent = true;
        let mut link = match self.link.take() {
            Some(link) => link,
            None => {
                let call = async { self.caller.call(connect_tcp(&self.address).await?, None).await };
                timeout(GREETING_TIME, call).await.context("no answer in time")??
            }
        };
        link.incoming.allow(MAX_MESSAGE_BYTES);
        link.outgoing.send(order).await?;
        let answer = timeout(ORDER_TIME, link.incoming.receive()).await.context("no answer in time")?;
        let answer: Result<T, String> = answer?;
        (self.link, self.is_silent) = (Some(link), false);
        answer.map_err(|refusal| anyhow!(refusal))
    }
}
