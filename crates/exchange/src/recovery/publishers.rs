//! Revokes publishers, and remembers their names through a restore.
//!
//! A recovery revokes every publisher whom the lost entries may have revoked (`branch`). But one that is added again must
//! not take its lost streams for new ones. So a name that has been given out is *spent*: the operator signs a number that
//! stands for it, which the members swap with the relays whenever they hear them.

use anyhow::Result;
use tickproof_feed::Revocation;

use crate::command::Command;
use crate::recovery::relay_heads::hear_relays;
use crate::recovery::state::Recovery;
use crate::vault::Secret;

/// The numbers from here on stand for names.
const FIRST_NAME: u64 = 1 << 63;

/// Relays cannot tell the name from it, and no publisher's own number is as high.
pub(crate) fn number_of(vault_key: &Secret, name: &str) -> u64 {
    let hash = Secret::derive(&vault_key.0, &format!("tickproof publisher's name 1\0{name}"));
    u64::from_le_bytes(std::array::from_fn(|index| hash.0[index])) | FIRST_NAME
}

pub(crate) fn is_spent(node: &Recovery, name: &str) -> bool {
    let number = number_of(&node.vault.common, name);
    node.outlet.server.revocations().iter().any(|revocation| revocation.publisher == number)
}

/// Commits the revocations of publishers among these, and tells the relays that answer of the spent names.
pub(crate) async fn revoke(node: &Recovery, revocations: Vec<Revocation>) -> Result<()> {
    let (names, numbers): (Vec<_>, Vec<_>) =
        revocations.into_iter().partition(|it| it.publisher >= FIRST_NAME);
    let publishers = node.ledger.lock().streams.numbers();
    for (name, id) in publishers {
        if numbers.iter().any(|it| it.publisher == id) {
            tracing::info!(name, "revoking a publisher");
            // A refusal only says that another task came first.
            node.consensus.commit(Command::RevokePublisher { name }).await?;
        }
    }
    if !names.is_empty() {
        node.outlet.server.offer_revocations(names).await?;
        hear_relays(node, false).await;
    }
    Ok(())
}
