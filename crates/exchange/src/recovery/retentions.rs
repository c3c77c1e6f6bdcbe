//! How much history the other members keep, which decides what this one keeps beyond its retention, and whose
//! [doubt](crate::recovery::doubt) ends first.
//!
//! A member fetches only the files within its own retention. So those that keep less could make a majority and sign,
//! upon which relays delete what a member that keeps more has yet to fetch. They therefore wait for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_forest::Archive;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::member::{Members, NodeId};
use crate::peer::{Dialer, GREETING_TIME, Peer, Service};
use crate::recovery::questions::Question;
use crate::recovery::state::Recovery;

/// How often each is asked, since it may have restarted with another.
const ASK_EVERY: Duration = Duration::from_millis(500);

const FOR_EVER: u64 = u64::MAX;

pub(crate) struct Retentions {
    /// This node's `retention_s`.
    pub(crate) own_s: Option<u64>,
    /// What each other member has last said.
    said_s: Mutex<BTreeMap<NodeId, u64>>,
    /// The outages of each, unless it is silent or its retention is longer than this node's.
    outages: Mutex<BTreeMap<NodeId, Option<Bytes>>>,
}

impl Retentions {
    pub(crate) fn new(own_s: Option<u64>) -> Self {
        Self { own_s, said_s: Mutex::default(), outages: Mutex::default() }
    }

    /// Asks the members for ever, unless none can keep more than this node.
    pub(crate) async fn learn(&self, dialer: &Dialer, members: watch::Receiver<Members>) {
        let keep_asking = |mut peer: Peer| async move {
            loop {
                let (said_s, mut outages) =
                    (peer.call::<Option<u64>>(&Question::Retention, GREETING_TIME).await, None);
                if let Ok(said_s) = said_s {
                    self.said_s.lock().insert(peer.id, said_s.unwrap_or(FOR_EVER));
                    if said_s.is_some() && said_s <= self.own_s {
                        outages = peer.call(&Question::Outages, GREETING_TIME).await.ok();
                    }
                }
                self.outages.lock().insert(peer.id, outages);
                sleep(ASK_EVERY).await;
            }
        };
        if self.own_s.is_some() {
            dialer.with_each(members, Service::Gaps, keep_asking).await;
        }
    }

    /// What each other member has last said, with [`u64::MAX`] for no limit.
    pub(crate) fn said_s(&self) -> BTreeMap<NodeId, u64> {
        self.said_s.lock().clone()
    }

    /// Has the archive keep and fetch what the other members keep for outages.
    pub(crate) fn apply(&self, archive: &Archive) {
        if let Err(error) =
            self.outages.lock().values().flatten().try_for_each(|it| archive.merge_outages(it))
        {
            tracing::warn!(%error, "cannot read what another member keeps");
        }
    }

    /// One of the `unready` members that may keep more than this node, and than all who are `ready`.
    pub(crate) fn longer(&self, unready: &BTreeSet<NodeId>, ready: &BTreeSet<NodeId>) -> Option<NodeId> {
        let said_s = self.said_s.lock();
        let kept_s = ready.iter().filter_map(|id| said_s.get(id)).fold(self.own_s?, |most, it| most.max(*it));
        unready.iter().copied().find(|id| *said_s.get(id).unwrap_or(&FOR_EVER) > kept_s)
    }
}

/// Keeps this node's history as long as the other members'.
pub(crate) async fn keep_alike(node: &Recovery) {
    loop {
        if let Some(view) = node.outlet.view() {
            node.retentions.apply(view.archive());
        }
        sleep(ASK_EVERY).await;
    }
}

#[test]
fn a_member_waits_only_until_one_of_those_that_keep_most_is_ready() {
    let longer = |own_s, unready: &[NodeId], ready: &[NodeId]| {
        let retentions = Retentions::new(own_s);
        retentions.said_s.lock().extend([(1, 10), (2, 20), (3, 20)]);
        retentions.longer(&unready.iter().copied().collect(), &ready.iter().copied().collect())
    };
    assert_eq!(longer(Some(10), &[1, 2], &[]), Some(2));
    assert_eq!(longer(Some(5), &[2], &[1]), Some(2));
    assert_eq!(longer(Some(10), &[1, 2], &[3]), None);
    assert_eq!(longer(Some(20), &[1, 2, 3], &[]), None);
    assert_eq!(longer(Some(20), &[4], &[1, 2, 3]), Some(4), "it has not said");
    assert_eq!(longer(Some(10), &[2], &[4]), Some(2), "nor has the one that is ready");
    assert_eq!(longer(None, &[4], &[]), None);
}
