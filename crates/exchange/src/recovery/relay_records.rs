//! Keeps in `operator.toml` what a recovery must know about relays. Each change is recorded before it takes effect.

use anyhow::{Result, ensure};
use tickproof_core::codec::Encoded;
use tickproof_feed::wire::endpoint;
use tickproof_protocol::RelayList;
use tokio::time::{Instant, sleep};

use crate::admin::Order;
use crate::files::{self, OperatorFile};
use crate::host::{Host, RealHost};
use crate::operator::Operator;
use crate::orders::{LEADER_TIME, POLL};
use crate::recovery::own_relays::{ANY_ARCHIVE, OwnRelays};
use crate::recovery::plan::Plan;

fn now_ms() -> u64 {
    RealHost.wall_ns() / 1_000_000
}

impl Operator {
    /// The operator's own relays, the archive among them, as this folder and the running members have them.
    pub async fn own_relays(&self) -> Result<Vec<String>> {
        let mut all = self.plan()?.own_relays;
        self.swap_own_relays().await?.iter().for_each(|record| all.merge(record));
        let file: OperatorFile = files::read_toml(&self.path)?;
        let expected = file.expected_relays.into_iter().filter(|relay| !all.contains(relay));
        Ok(all.present().cloned().chain(expected).collect())
    }

    /// Those that the running members would wait for at a cold start.
    pub async fn witnesses(&self) -> Vec<String> {
        let mut all = OwnRelays::default();
        let records = self.ask_each(&Order::SwapOwnRelays(all.clone()), |_| true).await;
        records.iter().for_each(|record| all.merge(record));
        all.present().cloned().collect()
    }

    /// Makes every restore wait for this relay of the operator's. Cold starts do so once it has linked to a member.
    pub fn expect_own_relay(&self, address: &str) -> Result<()> {
        self.edit_operator_file(|file| _ = file.expected_relays.insert(endpoint(address).into()))
    }

    /// Makes every restore and cold start wait for this relay of the operator's.
    pub async fn add_own_relay(&self, address: &str) -> Result<()> {
        self.change_own_relay(address, false).await
    }

    /// Ends that, even if a `node.toml` names the relay. Its credentials then count no more.
    pub async fn remove_own_relay(&self, address: &str) -> Result<()> {
        self.check_may_remove_relays().await?;
        self.void_credentials(address).await?;
        self.edit_operator_file(|file| _ = file.expected_relays.remove(endpoint(address)))?;
        self.change_own_relay(address, true).await
    }

    /// Lets the members and witnesses stop keeping files for any archive that has been removed.
    pub(crate) async fn release_kept_files(&self) -> Result<()> {
        let file: OperatorFile = files::read_toml(&self.path)?;
        if file.own_relays.removals().is_empty() {
            return Ok(());
        }
        self.change_own_relay(ANY_ARCHIVE, true).await
    }

    async fn change_own_relay(&self, address: &str, removed: bool) -> Result<()> {
        // The members have the archive from `node.toml`, and that spelling must be replaced too.
        let archive = self.feed_file()?.archive.filter(|it| endpoint(it) == endpoint(address));
        self.edit_operator_file(|file| {
            file.own_relays = std::mem::take(&mut file.own_relays).with(archive);
            file.own_relays.change(address, removed, now_ms());
        })?;
        if self.swap_own_relays().await?.is_empty() {
            tracing::warn!("no member has taken note of {address}; the next `tickproof backup` tells them");
        }
        Ok(())
    }

    /// Gives the folder's record to each running member, and returns theirs.
    pub(crate) async fn swap_own_relays(&self) -> Result<Vec<OwnRelays>> {
        let file: OperatorFile = files::read_toml(&self.path)?;
        // Release 0.4.0 recorded the archive without its scheme. A backup needs no `feed.toml`.
        let own = file.own_relays.with(self.feed_file().ok().and_then(|feed| feed.archive));
        Ok(self.ask_each(&Order::SwapOwnRelays(own), |_| true).await)
    }

    /// Fails unless the exchange takes trades. Until then a relay may hold some that the members have lost, and removing it
    /// would give those up.
    pub async fn check_may_remove_relays(&self) -> Result<()> {
        let deadline = Instant::now() + LEADER_TIME;
        while self.leader().await.is_none() {
            ensure!(
                Instant::now() < deadline,
                "the exchange takes no trades, so nothing was changed: a relay may hold trades that the members have \
                 lost. To go on without a relay, run `tickproof recover --without ADDRESS` first"
            );
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Carries out a `change` that lists these relays or takes them off the list. If that is interrupted, a recovery waits
    /// for them.
    pub async fn changing_relays(
        &self,
        relays: &[String],
        change: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.edit_operator_file(|file| file.changing_relays.extend(relays.iter().cloned()))?;
        change.await?;
        self.edit_operator_file(|file| file.changing_relays.retain(|relay| !relays.contains(relay)))
    }

    /// The exchange signs, so it has what they hold.
    pub(crate) fn forget_changing_relays(&self) -> Result<()> {
        if files::read_toml::<OperatorFile>(&self.path)?.changing_relays.is_empty() {
            return Ok(());
        }
        self.edit_operator_file(|file| file.changing_relays.clear())
    }

    /// What the folder says at present, with nothing given up.
    pub(crate) fn plan(&self) -> Result<Plan> {
        let (file, feed): (OperatorFile, _) = (files::read_toml(&self.path)?, self.feed_file()?);
        let is_relay = |address: &&String| !file.members.values().any(|member| member.feed == **address);
        let named = feed.upstreams.iter().filter(is_relay).chain(&feed.archive).cloned();
        Ok(Plan {
            relays: feed
                .relays
                .iter()
                .cloned()
                .chain(file.changing_relays)
                .chain(file.expected_relays)
                .collect(),
            list: RelayList::of_file(&feed).map(|list| list.to_bytes()),
            own_relays: file.own_relays.with(named),
            issued_ms: file.issued_ms,
            members: file.members.into_iter().filter(|(id, _)| !file.replaced.contains(id)).collect(),
            without: Default::default(),
        })
    }
}
