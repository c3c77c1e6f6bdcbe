//! Has the relays remember who was replaced, in case the backup and `operator.toml` are both from before that.
//!
//! A [lineup](super::lineup) cannot serve, since a replaced member holds the key that signs it. So the root key revokes a
//! number that stands for the member, and that travels as a [spent name](super::publishers) does.

use std::collections::BTreeSet;

use anyhow::Result;
use tickproof_feed::Revocation;

use crate::admin::{NodeStatus, Order};
use crate::member::NodeId;
use crate::operator::Operator;

/// The members' numbers count down from the highest. A name's hash is among the first so many once in 2<sup>43</sup>.
const MOST_MEMBERS: NodeId = 1 << 20;

impl Operator {
    fn revocation_of(&self, id: NodeId) -> Revocation {
        Revocation::sign(self.feed(), &self.root_key(), u64::MAX - id)
    }

    /// Has the members tell the relays of every node that has left for good, by this status or `operator.toml`. That cannot
    /// be undone, so a number that the members only skip does not count.
    pub(crate) async fn announce_replacements(&self, leader: &NodeStatus) {
        let replaced = &self.file.replaced | &leader.retired;
        let order = Order::Revoke(replaced.into_iter().map(|id| self.revocation_of(id)).collect());
        self.ask_each::<NodeStatus>(&order, |_| true).await;
    }

    /// Writes into `operator.toml` each replacement that the members have heard of in that way.
    pub(crate) async fn learn_replacements(&self) -> Result<()> {
        let revocations = self.ask_each::<Vec<Revocation>>(&Order::Revocations, |_| true).await.concat();
        let member = |it: Revocation| {
            Some(u64::MAX - it.publisher).filter(|id| *id < MOST_MEMBERS && self.revocation_of(*id) == it)
        };
        let replaced = BTreeSet::from_iter(revocations.into_iter().filter_map(member));
        self.edit_operator_file(|file| file.replaced.extend(replaced))
    }
}
