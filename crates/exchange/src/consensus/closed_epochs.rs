//! Decides whether a cold start leaves alone the epochs that are closed and not recorded.
//!
//! It usually builds them again in its new stint, since a lost history may have closed them with other trades. But a silent
//! member's log may end with a record of such a head, which a later rollback could bring to life. So beside a silent member
//! they stay as they are, if no history can have others. `tests/model/restarts.rs` checks this.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::future::join_all;

use super::local::Consensus;
use super::messages::{ANSWER_TIME, Message, ask};
use super::types::LogId;

impl Consensus {
    /// Whether a voter is silent, and a majority had taken the last `Seal` from its writer before their present runs.
    pub(crate) async fn keeps_closed_epochs(&self) -> Result<bool> {
        // Every `Seal` that this node has proposed is then in its log.
        self.lead().await?;
        let (members, mut peers) = (self.members.borrow().clone(), BTreeMap::new());
        let Some(seal) = self.log.last_seal() else { return Ok(false) };
        self.meet(&mut peers, &members.addresses);
        let answers = join_all(peers.into_iter().map(|(id, mut peer)| async move {
            Some((id, ask::<Option<LogId>>(&mut peer, Message::BeganWith, ANSWER_TIME).await.ok()?))
        }));
        let ends =
            BTreeMap::from_iter(answers.await.into_iter().flatten().chain([(self.id, self.began_with)]));
        let had_seal = |id| {
            let end = ends.get(&id).copied().flatten();
            id == seal.leader_id.node_id
                || end.is_some_and(|end| end.leader_id == seal.leader_id && end >= seal)
        };
        Ok(members.voters.iter().any(|id| !ends.contains_key(id)) && members.is_majority(had_seal))
    }
}
