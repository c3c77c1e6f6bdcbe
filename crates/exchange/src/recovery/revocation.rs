//! Revokes publishers so that no restore undoes it.
//!
//! The operator signs each revocation and records it in `operator.toml`. The leader hands them to the relays, takes
//! theirs whenever it hears them, and commits any that its log lacks.
//!
//! A name that has been given out is *spent*, which travels as the revocation of a number that stands for it. So a
//! restored exchange knows that a publisher of that name may have had streams, although its backup does not.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tickproof_feed::Revocation;

use crate::admin::{NodeStatus, Order};
use crate::command::Command;
use crate::operator::Operator;
use crate::recovery::relay_heads::hear_relays;
use crate::shared::Shared;
use crate::vault::Secret;

/// The publishers' numbers by name.
pub(crate) type Publishers = BTreeMap<String, u64>;

impl Operator {
    /// Ends a publisher's connections and refuses its certificate from now on, also after a restore.
    pub async fn revoke_publisher(&self, name: &str) -> Result<()> {
        self.wait_for_leader().await?;
        let publishers: Publishers = self.ask_leader(&Order::Publishers, |_| true).await.context(
            "the leader does not list its publishers, which takes a release as new as this command; until every \
             member is upgraded, revoke with the command of their release",
        )?;
        let id = *publishers.get(name).with_context(|| format!("there is no publisher {name:?}"))?;
        let revoked = self.edit_operator_file(|file| {
            file.revoked.insert(id);
            file.revoked.clone()
        })?;
        let sign = |id| Revocation::sign(self.feed(), &self.root_key(), id);
        let order = Order::Revoke(revoked.into_iter().map(sign).collect());
        let leader = self.tell_leader(&order).await?.id;
        // Whichever leads next hands them to the relays that were silent.
        self.ask_each::<NodeStatus>(&order, |member| member != leader).await;
        Ok(())
    }

    /// Has the members tell the relays that a publisher has had this name. Those of the release before hang up.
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
        let publishers: Publishers = self.link(address).ask(&Order::Publishers).await?;
        Ok(publishers
            .into_iter()
            .filter(|(_, id)| self.file.revoked.contains(id))
            .map(|(name, _)| name)
            .collect())
    }
}

/// Relays cannot tell the name from it, and no publisher's own number is as high.
fn number_of(vault_key: &Secret, name: &str) -> u64 {
    let hash = Secret::derive(&vault_key.0, &format!("tickproof publisher's name 1\0{name}"));
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index])) | 1 << 63
}

pub(crate) fn is_spent(shared: &Shared, name: &str) -> bool {
    let number = number_of(&shared.vault.common, name);
    shared.outlet.server.revocations().iter().any(|revocation| revocation.publisher == number)
}

/// Carries out the operator's order, and tells the relays that answer.
pub(crate) async fn revoke(shared: &Shared, revocations: Vec<Revocation>) -> Result<()> {
    shared.outlet.server.offer_revocations(revocations).await?;
    commit_known(shared).await?;
    hear_relays(shared, false).await;
    Ok(())
}

/// Commits each revocation that this node knows of and its log lacks.
pub(crate) async fn commit_known(shared: &Shared) -> Result<()> {
    for Revocation { publisher, .. } in shared.outlet.server.revocations() {
        let publishers = shared.ledger.lock().streams.numbers();
        if let Some((name, _)) = publishers.into_iter().find(|(_, id)| *id == publisher) {
            tracing::info!(name, "revoking a publisher");
            // A refusal only says that another task came first.
            shared.consensus.commit(Command::RevokePublisher { name }).await?;
        }
    }
    Ok(())
}
