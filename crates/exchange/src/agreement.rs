//! The members compare the heads that they have built, so that none signs what only it has computed.
//!
//! Each member streams its heads' digests to every other. A head names the one before, so agreeing on one epoch is
//! agreeing on all before it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tickproof_core::{Digest, Epoch};
use tickproof_publisher::link::Outgoing;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::member::{Members, NodeId};
use crate::peer::{Dialer, Peer, Service};

/// The leader closes no more epochs than this beyond the last head in the log. It bounds the epochs that a node holds
/// unsigned, and is what an outage's backlog gains in one round of agreement.
pub(crate) const MAX_UNAGREED_EPOCHS: u64 = 256;

/// The heads that a node remembers of each member. For older ones there is the log.
const KEPT_HEADS: usize = 2 * MAX_UNAGREED_EPOCHS as usize;

/// A member reports at least this often, and is called again after [`SILENCE`] without a report.
const REPORT_EVERY: Duration = Duration::from_millis(100);
const SILENCE: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(50);

/// The digests of consecutive heads.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Heads {
    first: u64,
    digests: VecDeque<[u8; 32]>,
}

impl Heads {
    fn end(&self) -> u64 {
        self.first + self.digests.len() as u64
    }

    fn get(&self, epoch: u64) -> Option<[u8; 32]> {
        self.digests.get(usize::try_from(epoch.checked_sub(self.first)?).ok()?).copied()
    }

    /// Adds heads that follow these, or replaces these by any others.
    fn merge(&mut self, next: Self) {
        if next.first == self.end() {
            self.digests.extend(next.digests);
        } else {
            *self = next;
        }
        let excess = self.digests.len().saturating_sub(KEPT_HEADS);
        self.digests.drain(..excess);
        self.first += excess as u64;
    }

    /// What to merge into `known` to make it end as these do.
    fn news_for(&self, known: &Self) -> Self {
        let last = known.end().checked_sub(1);
        match last.filter(|last| self.get(*last).is_some_and(|own| Some(own) == known.get(*last))) {
            Some(last) => {
                let digests = self.digests.range((last + 1 - self.first) as usize..).copied().collect();
                Self { first: last + 1, digests }
            }
            None => self.clone(),
        }
    }
}

/// What the members say of one head that this node has built.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// A majority has built it.
    Agreed,
    /// A majority has built another.
    Outvoted,
    /// Too few have built that epoch, and these among them have another head.
    Open(Vec<NodeId>),
}

pub(crate) struct Agreement {
    id: NodeId,
    members: watch::Receiver<Members>,
    own: watch::Sender<Heads>,
    others: Mutex<BTreeMap<NodeId, Heads>>,
    changed: Notify,
    /// An epoch that cannot be signed yet, and a member that has another head for it.
    dispute: Mutex<Option<(Epoch, NodeId)>>,
    caught_up: AtomicBool,
    current: AtomicBool,
}

impl Agreement {
    pub(crate) fn new(id: NodeId, members: watch::Receiver<Members>) -> Self {
        let (own, others, changed, dispute, caught_up, current) = Default::default();
        Self { id, members, own, others, changed, dispute, caught_up, current }
    }

    /// Tells the members of consecutive heads that this node has built or restored.
    pub(crate) fn announce(&self, first: Epoch, heads: &[Digest]) {
        let digests = heads.iter().map(|head| head.0).collect();
        self.own.send_modify(|own| own.merge(Heads { first: first.0, digests }));
    }

    /// This node's head of a recent epoch, signed or not.
    pub(crate) fn own_head(&self, epoch: Epoch) -> Option<Digest> {
        self.own.borrow().get(epoch.0).map(Digest)
    }

    /// Waits until this node has built every epoch before `end`.
    pub(crate) async fn built(&self, end: Epoch) {
        self.own.subscribe().wait_for(|own| own.end() >= end.0).await.ok();
    }

    /// Waits until a [`verdict`](Self::verdict) may have changed.
    pub(crate) async fn changed(&self) {
        self.changed.notified().await;
    }

    /// Whether this node's log is known not to be an old copy that all members share. Until then, members who agree
    /// may all be replaying what was once signed otherwise, so it signs only the heads that the log records.
    pub(crate) fn is_current(&self) -> bool {
        self.current.load(Ordering::SeqCst)
    }

    /// The relays have been heard, by this node as leader.
    pub(crate) fn declare_current(&self) {
        self.current.store(true, Ordering::SeqCst);
        self.changed.notify_one();
    }

    /// All that was logged before this node started has been applied.
    pub(crate) fn declare_caught_up(&self) {
        self.caught_up.store(true, Ordering::SeqCst);
    }

    /// The log has recorded a head. Only a current leader does that, so a record since this start makes all current.
    pub(crate) fn note_record(&self) {
        if self.caught_up.load(Ordering::SeqCst) && !self.is_current() {
            self.declare_current();
        }
    }

    pub(crate) fn verdict(&self, epoch: Epoch, head: Digest) -> Verdict {
        let (members, others) = (self.members.borrow(), self.others.lock());
        let built = |id: &NodeId| Some((*id, others.get(id)?.get(epoch.0)?));
        let built: Vec<_> = members.voters.iter().filter_map(built).collect();
        let count = |digest: [u8; 32]| built.iter().filter(|(_, other)| *other == digest).count();
        // A node without a vote is never a majority by itself.
        let needed = members.majority.max(if members.voters.contains(&self.id) { 1 } else { 2 });
        if self.is_current() && 1 + count(head.0) >= needed {
            Verdict::Agreed
        } else if built.iter().any(|(_, other)| *other != head.0 && count(*other) >= members.majority) {
            Verdict::Outvoted
        } else {
            Verdict::Open(built.iter().filter(|(_, other)| *other != head.0).map(|(id, _)| *id).collect())
        }
    }

    pub(crate) fn set_dispute(&self, dispute: Option<(Epoch, NodeId)>) {
        *self.dispute.lock() = dispute;
    }

    /// Says so if signing waits for a member that could settle a difference.
    pub(crate) fn complaint(&self) -> Option<String> {
        let (epoch, other) = (*self.dispute.lock())?;
        Some(format!(
            "exchange-{other} has built another head for epoch {epoch}, and neither has a majority: start the \
             members that are down, which will show who is wrong"
        ))
    }

    /// Reports to one member, until it no longer listens.
    pub(crate) async fn report(&self, outgoing: &mut Outgoing) -> io::Result<()> {
        let (mut own, mut known) = (self.own.subscribe(), Heads::default());
        loop {
            let news = own.borrow_and_update().news_for(&known);
            outgoing.send(&news).await?;
            known.merge(news);
            timeout(REPORT_EVERY, own.changed()).await.ok();
        }
    }

    /// Takes the other members' reports for ever.
    pub(crate) async fn listen(&self, dialer: &Dialer) {
        let keep_listening = |mut peer| async move {
            loop {
                self.listen_to(&mut peer).await.ok();
                sleep(REDIAL).await;
            }
        };
        dialer.with_each(self.members.clone(), Service::Heads, keep_listening).await;
    }

    async fn listen_to(&self, peer: &mut Peer) -> io::Result<()> {
        let mut link = timeout(2 * SILENCE, peer.take_link()).await??;
        // It may have restarted, with another build.
        self.others.lock().remove(&peer.id);
        loop {
            let news = timeout(SILENCE, link.incoming.receive()).await??;
            self.others.lock().entry(peer.id).or_default().merge(news);
            self.changed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heads(first: u64, digests: &[u8]) -> Heads {
        Heads { first, digests: digests.iter().map(|byte| [*byte; 32]).collect() }
    }

    /// Node `id`'s verdict on its head 1, among `voters` nodes of which the last have built `others`.
    fn verdict(id: NodeId, voters: u64, others: &[u8], current: bool) -> Verdict {
        let members = Members {
            voters: (0..voters).collect(),
            majority: voters as usize / 2 + 1,
            ..Members::default()
        };
        let agreement = Agreement::new(id, watch::channel(members).1);
        agreement.others.lock().extend((0..voters).rev().zip(others.iter().map(|head| heads(7, &[*head]))));
        agreement.current.store(current, Ordering::SeqCst);
        agreement.verdict(Epoch(7), Digest([1; 32]))
    }

    #[test]
    fn only_a_majority_decides_a_head() {
        assert_eq!(verdict(0, 1, &[], true), Verdict::Agreed);
        assert_eq!(verdict(0, 3, &[], true), Verdict::Open(vec![]));
        assert_eq!(verdict(0, 3, &[2], true), Verdict::Open(vec![2]));
        assert_eq!(verdict(0, 3, &[2, 1], true), Verdict::Agreed);
        assert_eq!(verdict(0, 3, &[2, 2], true), Verdict::Outvoted);
        assert_eq!(verdict(0, 5, &[2, 2, 1], true), Verdict::Open(vec![3, 4]));
        assert_eq!(verdict(0, 5, &[2, 2, 1, 1], true), Verdict::Agreed);
        assert_eq!(verdict(0, 3, &[1, 1], false), Verdict::Open(vec![]), "all may be old copies");
        assert_eq!(verdict(9, 1, &[], true), Verdict::Open(vec![]), "a lone node's successor");
    }

    #[test]
    fn a_listener_ends_with_the_same_heads_after_growth_a_jump_or_a_step_back() {
        let mut known = Heads::default();
        for (own, sent) in [
            (heads(0, &[1, 2]), 2),
            (heads(0, &[1, 2, 3]), 1),
            (heads(0, &[1, 2, 3]), 0),
            (heads(31, &[4, 5]), 2),
            (heads(32, &[6]), 1),
        ] {
            let news = own.news_for(&known);
            assert_eq!(news.digests.len(), sent);
            known.merge(news);
            assert_eq!((known.first, &known.digests), (own.first, &own.digests));
        }
    }
}
