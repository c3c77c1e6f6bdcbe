//! The operator's side of revoking a publisher. `operator.toml` records it before the exchange is told.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tickproof_feed::Revocation;

use crate::admin::{NodeStatus, Order};
use crate::operator::Operator;
use crate::recovery::publishers::number_of;

/// The publishers' numbers by name.
type Numbers = BTreeMap<String, u64>;

impl Operator {
    /// Ends a publisher's connections and refuses its certificate from now on, also after a restore.
    pub async fn revoke_publisher(&self, name: &str) -> Result<()> {
        self.wait_for_leader().await?;
        let publishers: Numbers = self
            .ask_leader(&Order::Publishers, |_| true)
            .await
            .context("the leader does not list its publishers")?;
        let id = *publishers.get(name).with_context(|| format!("there is no publisher {name:?}"))?;
        let revoked = self.edit_operator_file(|file| {
            file.revoked.insert(id);
            file.revoked.clone()
        })?;
        let sign = |id| Revocation::sign(self.feed(), &self.root_key(), id);
        let order = Order::Revoke(revoked.into_iter().map(sign).collect());
        self.tell_leader(&order).await.map(drop)
    }

    /// Has the members tell the relays that a publisher has had this name.
    pub(crate) async fn spend_name(&self, name: &str) {
        let spent = Revocation::sign(self.feed(), &self.root_key(), number_of(&self.file.vault_key, name));
        self.ask_each::<NodeStatus>(&Order::Revoke(vec![spent]), |_| true).await;
    }

    /// The publishers that the member at `address` admits although they were revoked, as after a restore that no relay
    /// could tell of that.
    pub async fn revived_publishers(&self, address: &str) -> Result<Vec<String>> {
        if self.file.revoked.is_empty() {
            return Ok(Vec::new());
        }
        let publishers: Numbers = self.link(address).ask(&Order::Publishers).await?;
        Ok(publishers
            .into_iter()
            .filter(|(_, id)| self.file.revoked.contains(id))
            .map(|(name, _)| name)
            .collect())
    }
}
