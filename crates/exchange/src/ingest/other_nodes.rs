//! Tells a publisher whom else to call, and whom never to believe again.

use std::collections::BTreeSet;
use std::io;

use tickproof_publisher::link::Outgoing;
use tickproof_publisher::protocol::{Reply, Update};

use crate::member::NodeId;
use crate::shared::Shared;

/// The reason that a leader gives.
pub(super) const LEADS: &str = "it leads, and has not answered";

#[derive(Default, PartialEq)]
pub(super) struct OtherNodes {
    members: Vec<String>,
    replaced: BTreeSet<NodeId>,
}

impl OtherNodes {
    pub(super) fn of(shared: &Shared) -> Self {
        let mut replaced = shared.ledger.lock().retired().clone();
        let members = shared.consensus.members();
        let members = &members.borrow().addresses;
        replaced.retain(|id| !members.contains_key(id));
        let others = members.iter().filter(|(id, _)| **id != shared.id);
        Self { members: others.map(|(_, member)| member.address.clone()).collect(), replaced }
    }

    /// Sends them with the `reason` that the publisher waits for.
    pub(super) async fn tell(&self, outgoing: &mut Outgoing, reason: &str) -> io::Result<()> {
        let reply = Reply::Waiting { reason: reason.into(), members: self.members.clone() };
        outgoing.send(&Update { replaced: self.replaced.clone(), ..reply.into() }).await
    }
}
