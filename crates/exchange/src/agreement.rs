//! The members compare the heads that they have built, and the leader records a majority's in the log.
//!
//! Each member streams its heads' digests to every other. A head names the one before, so agreeing on one epoch is
//! agreeing on all before it. A member's word binds it to nothing, and is gone when it restarts: only the log decides
//! what is signed. Asking a majority first keeps out of the log a head that sound nodes could not build.
//!
//! Each head comes with a digest of that epoch's quotes, if its builder has derived them. They are recorded by the same rule,
//! but epoch by epoch, since no head depends on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tickproof_core::{Digest, Epoch};
use tickproof_publisher::link::Outgoing;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::ledger::Witnesses;
use crate::member::{Members, NodeId};
use crate::peer::{Dialer, Peer, Service};
use crate::recovery::doubt::Doubt;

/// The leader closes no more epochs than this beyond the last head in the log. It bounds the epochs that a node holds
/// unsigned, and is what an outage's backlog gains in one round of agreement.
pub(crate) const MAX_UNAGREED_EPOCHS: u64 = 256;

/// The heads that a node remembers of each member, which reach back to the last one recorded.
const KEPT_HEADS: usize = 2 * MAX_UNAGREED_EPOCHS as usize;

/// A member reports at least this often, and is called again after [`SILENCE`] without a report.
const REPORT_EVERY: Duration = Duration::from_millis(100);
const SILENCE: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(50);

/// The [digests](tickproof_forest::Draft::quotes_digest) of the quotes that may be signed.
pub(crate) type AgreedQuotes = BTreeMap<Epoch, [u8; 32]>;

/// What a member has built for one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Digests {
    head: [u8; 32],
    quotes: Option<[u8; 32]>,
}

/// The digests of consecutive heads. A member tells each other one of them whenever it has built one, and every [`REPORT_EVERY`].
#[derive(Clone, Default, Serialize, Deserialize)]
struct Heads {
    /// The index in the log at which their builder last started afresh, from a snapshot or from history taken back.
    since: u64,
    first: u64,
    digests: VecDeque<Digests>,
    /// Whether their builder had come to follow another node than the listener, whose log may then lack their epochs.
    follows_another: bool,
}

impl Heads {
    /// What a member in doubt reports: no heads, since a place that no log reaches.
    const IN_DOUBT: Self =
        Self { since: u64::MAX, first: 0, digests: VecDeque::new(), follows_another: false };

    fn end(&self) -> u64 {
        self.first + self.digests.len() as u64
    }

    fn get(&self, epoch: u64) -> Option<[u8; 32]> {
        self.digests_of(epoch).map(|digests| digests.head)
    }

    fn digests_of(&self, epoch: u64) -> Option<Digests> {
        self.digests.get(usize::try_from(epoch.checked_sub(self.first)?).ok()?).copied()
    }

    /// Adds heads that follow these, or replaces these by any others.
    fn merge(&mut self, next: Self) {
        if (next.since, next.first) == (self.since, self.end()) {
            self.digests.extend(next.digests);
            self.follows_another = next.follows_another;
        } else {
            *self = next;
        }
        let excess = self.digests.len().saturating_sub(KEPT_HEADS);
        self.digests.drain(..excess);
        self.first += excess as u64;
    }

    /// What to merge into `known` to make it end as these do.
    fn news_for(&self, known: &Self) -> Self {
        let last = known.end().checked_sub(1).filter(|_| known.since == self.since);
        match last.filter(|last| self.get(*last).is_some_and(|own| Some(own) == known.get(*last))) {
            Some(last) => {
                let digests = self.digests.range((last + 1 - self.first) as usize..).copied().collect();
                Self { first: last + 1, digests, ..*self }
            }
            None => self.clone(),
        }
    }
}

/// What the log has fixed, on which every later record must build. One that did not would stop every node for good.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Recorded {
    /// The heads before this epoch are fixed.
    pub(crate) end: Epoch,
    /// The last of them.
    pub(crate) head: Digest,
    /// The index in the log at which history was last taken back, or a timeline or a cold start began. Each voids the heads that
    /// were built and not recorded.
    pub(crate) taken_back_at: u64,
}

impl Recorded {
    /// Whether these heads may follow. Their builder can be far behind in the log, and not yet know that they do not.
    fn leads_to(&self, heads: &Heads) -> bool {
        let last = self.end.0.checked_sub(1).and_then(|last| heads.get(last));
        heads.since >= self.taken_back_at && last.is_none_or(|last| last == self.head.0)
    }
}

/// What the leader may record next.
pub(crate) struct Agreed {
    pub(crate) recorded: Recorded,
    pub(crate) quotes: AgreedQuotes,
    /// Whether the last epoch's quotes have no majority, and may get one from members that are about to report it.
    pub(crate) awaits_quotes: bool,
}

pub(crate) struct Agreement {
    id: NodeId,
    members: watch::Receiver<Members>,
    own: watch::Sender<Heads>,
    others: Mutex<BTreeMap<NodeId, Heads>>,
    /// Changes, while `others` is locked, whenever those are to be asked anew.
    round: watch::Sender<()>,
    changed: Notify,
    caught_up: OnceLock<()>,
    /// The epoch that was open at the first record since this node had caught up, or since most members were last out of touch.
    moved_on: Mutex<Option<Epoch>>,
    current: watch::Sender<bool>,
    /// The other members that have reported on a connection which has not failed since.
    linked: Mutex<BTreeSet<NodeId>>,
    witnesses: watch::Sender<Witnesses>,
    pub(crate) doubt: Doubt,
    /// For how many epochs this node has derived other quotes than the log records.
    pub(crate) misquoted_epochs: AtomicU64,
}

impl Agreement {
    pub(crate) fn new(id: NodeId, members: watch::Receiver<Members>) -> Self {
        let (own, others, round, changed, caught_up, moved_on, current, linked) = Default::default();
        Self {
            id,
            doubt: Doubt::new(id, members.clone()),
            members,
            own,
            others,
            round,
            changed,
            caught_up,
            moved_on,
            current,
            linked,
            witnesses: Default::default(),
            misquoted_epochs: AtomicU64::new(0),
        }
    }

    /// The ledger's witnesses, for those who wait for a change. There are none until a snapshot is installed.
    pub(crate) fn witnesses(&self) -> watch::Receiver<Witnesses> {
        self.witnesses.subscribe()
    }

    pub(crate) fn note_witnesses(&self, witnesses: &Witnesses) {
        self.witnesses.send_if_modified(|known| std::mem::replace(known, witnesses.clone()) != *known);
    }

    /// Tells the members that this node has started afresh at index `since` of the log, from the head before `end`.
    pub(crate) fn start_from(&self, since: u64, end: Epoch, head: Digest) {
        let digests = VecDeque::from_iter((end.0 > 0).then_some(Digests { head: head.0, quotes: None }));
        self.own.send_replace(Heads {
            since,
            first: end.0.saturating_sub(1),
            digests,
            follows_another: false,
        });
    }

    /// Tells the members of the next heads that this node has built, and of their quotes.
    pub(crate) fn announce(&self, built: impl Iterator<Item = (Digest, Option<Digest>)>) {
        let digests =
            built.map(|(head, quotes)| Digests { head: head.0, quotes: quotes.map(|it| it.0) }).collect();
        self.own.send_modify(|own| own.merge(Heads { first: own.end(), digests, ..*own }));
        self.changed.notify_one();
    }

    /// This node's head of a recent epoch, signed or not.
    pub(crate) fn own_head(&self, epoch: Epoch) -> Option<Digest> {
        self.own.borrow().get(epoch.0).map(Digest)
    }

    /// Waits until this node has built every epoch before `end`.
    pub(crate) async fn built(&self, end: Epoch) {
        self.own.subscribe().wait_for(|own| own.end() >= end.0).await.ok();
    }

    /// Forgets what the members have reported, and calls them again. A new leader must: a report may be from a run whose
    /// disk has been lost since, and name epochs that no log has any more. Recording those would stop every node.
    pub(crate) fn ask_anew(&self) {
        let mut others = self.others.lock();
        others.clear();
        self.round.send_replace(());
    }

    /// Waits until [`agreed`](Self::agreed) may have changed.
    pub(crate) async fn changed(&self) {
        self.changed.notified().await;
    }

    /// Whether this node's log is known not to be an old copy that all members share. Until then, members who agree
    /// may all be replaying what was once signed otherwise, so it records nothing as leader.
    pub(crate) fn is_current(&self) -> bool {
        *self.current.borrow() && !self.doubt.blocks()
    }

    /// The relays have been heard by this node as leader, or have to be.
    pub(crate) fn set_current(&self, is_current: bool) {
        self.current.send_replace(is_current);
    }

    pub(crate) async fn until_not_current(&self) {
        self.current.subscribe().wait_for(|is_current| !is_current).await.ok();
    }

    fn has_majority(&self) -> bool {
        let (members, linked) = (self.members.borrow(), self.linked.lock());
        members.is_majority(|id| id == self.id || linked.contains(&id))
    }

    /// A majority that is out of touch may go on without this node, and then be rolled back.
    fn note_silence(&self, member: NodeId) {
        if self.linked.lock().remove(&member) && !self.has_majority() {
            self.moved_on.lock().take();
            self.set_current(false);
        }
    }

    /// All that was logged before this node started has been applied.
    pub(crate) fn declare_caught_up(&self) {
        self.caught_up.get_or_init(|| ());
        self.ask_anew();
    }

    /// The log has recorded the head of `epoch`, while `open` was open. That entry may have been pending through a stop, so only
    /// the record of an epoch that was closed later shows that the feed has moved since.
    pub(crate) fn note_record(&self, epoch: Epoch, open: Epoch) {
        self.doubt.note_taking_back(0);
        if self.caught_up.get().is_some()
            && self.has_majority()
            && *self.moved_on.lock().get_or_insert(open) <= epoch
            && !self.doubt.blocks()
        {
            self.set_current(true);
        }
    }

    /// The newest head past `recorded`, and before the epoch `end`, that a majority of each set of voters has built while following this node, which
    /// need not be one of them. A leader may have a successor without knowing, and a record of that one's head would
    /// stop every node if only this log outlived them.
    pub(crate) fn agreed(&self, recorded: Recorded, end: Epoch) -> Option<Agreed> {
        self.agreed_among(recorded, end, |heads| !heads.follows_another)
    }

    fn agreed_among(
        &self,
        recorded: Recorded,
        end: Epoch,
        counts: impl Fn(&Heads) -> bool,
    ) -> Option<Agreed> {
        let (members, own, others) = (self.members.borrow(), self.own.borrow(), self.others.lock());
        let all = others.iter().chain((!self.doubt.is_own()).then_some((&self.id, &*own)));
        let built: BTreeMap<_, _> =
            all.filter(|(_, heads)| counts(heads) && recorded.leads_to(heads)).collect();
        let newest_of = |heads: &&Heads| {
            let is_agreed = |epoch: &u64| {
                members.is_majority(|id| built.get(&id).is_some_and(|it| it.get(*epoch) == heads.get(*epoch)))
            };
            let epoch = (recorded.end.0.max(heads.first)..heads.end().min(end.0)).rev().find(is_agreed)?;
            Some(Recorded { end: Epoch(epoch + 1), head: Digest(heads.get(epoch)?), ..recorded })
        };
        let next = built.values().filter_map(newest_of).max_by_key(|agreed| agreed.end)?;

        // Only the members that have built that head count, since they have built the same heads before it.
        let last = next.end.0 - 1;
        let derived = |id: NodeId, epoch: u64| {
            built.get(&id).filter(|it| it.get(last) == Some(next.head.0))?.digests_of(epoch)?.quotes
        };
        let chosen = |epoch: u64, also: &dyn Fn(NodeId) -> bool| {
            let mut all = built.keys().filter_map(|id| derived(**id, epoch));
            all.find(|quotes| members.is_majority(|id| derived(id, epoch) == Some(*quotes) || also(id)))
        };
        let quotes =
            (recorded.end.0..=last).filter_map(|epoch| Some((Epoch(epoch), chosen(epoch, &|_| false)?)));
        let quotes = AgreedQuotes::from_iter(quotes);
        let is_deriving = |id: NodeId| {
            built
                .get(&id)
                .is_some_and(|it| it.end() == last && it.digests.back().is_some_and(|it| it.quotes.is_some()))
        };
        let awaits_quotes = !quotes.contains_key(&Epoch(last)) && chosen(last, &is_deriving).is_some();
        Some(Agreed { recorded: next, quotes, awaits_quotes })
    }

    /// Says so if signing waits for a member that could settle a difference.
    pub(crate) fn complaint(&self, recorded: Recorded) -> Option<String> {
        let epoch = recorded.end;
        let own = self
            .own_head(epoch)
            .filter(|_| self.agreed_among(recorded, Epoch(u64::MAX), |_| true).is_none())?;
        let differs =
            |heads: &Heads| recorded.leads_to(heads) && heads.get(epoch.0).is_some_and(|it| it != own.0);
        let other = *self.others.lock().iter().find(|(_, heads)| differs(heads))?.0;
        Some(format!(
            "exchange-{other} has built another head for epoch {epoch}, and neither has a majority: start the \
             members that are down, which will show who is wrong"
        ))
    }

    /// Reports to one member, until it no longer listens. `is_followed` says whether this node's vote is for that member.
    pub(crate) async fn report(
        &self,
        outgoing: &mut Outgoing,
        is_followed: impl Fn() -> bool,
    ) -> io::Result<()> {
        let (mut own, mut known) = (self.own.subscribe(), Heads::default());
        loop {
            let news = own.borrow_and_update().news_for(&known);
            // Asked after the heads are read, since a vote changes before any of its leader's entries is applied.
            let news = Heads { follows_another: !is_followed(), ..news };
            let news = if self.doubt.is_own() { Heads::IN_DOUBT } else { news };
            outgoing.send(&news).await?;
            known.merge(news);
            timeout(REPORT_EVERY, own.changed()).await.ok();
        }
    }

    /// Takes the other members' reports for ever.
    pub(crate) async fn listen(&self, dialer: &Dialer) {
        let keep_listening = |mut peer: Peer| async move {
            let member = peer.id;
            loop {
                let round = self.round.subscribe();
                let (mut next_round, listening) = (round.clone(), self.listen_to(&mut peer, &round));
                tokio::select! {
                    _ = next_round.changed() => {}
                    ended = listening => if ended.is_err() {
                        self.note_silence(member);
                        sleep(REDIAL).await;
                    },
                }
            }
        };
        dialer.with_each(self.members.clone(), Service::Heads, keep_listening).await;
    }

    /// Ends without an error only once `round` has changed.
    async fn listen_to(&self, peer: &mut Peer, round: &watch::Receiver<()>) -> io::Result<()> {
        let mut link = timeout(2 * SILENCE, peer.take_link()).await??;
        // It may have restarted, with another build.
        self.others.lock().remove(&peer.id);
        loop {
            let news: Heads = timeout(SILENCE, link.incoming.receive()).await??;
            self.doubt.note_report(peer.id, Some(news.since).filter(|since| *since != Heads::IN_DOUBT.since));
            self.linked.lock().insert(peer.id);
            let mut others = self.others.lock();
            if round.has_changed().unwrap_or(true) {
                return Ok(());
            }
            others.entry(peer.id).or_default().merge(news);
            self.changed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heads(first: u64, digests: &[u8]) -> Heads {
        let digests = digests.iter().map(|byte| Digests { head: [*byte; 32], quotes: None });
        Heads { first, digests: digests.collect(), ..Heads::default() }
    }

    /// The log has fixed head 0 for epoch 6.
    const RECORDED: Recorded = Recorded { end: Epoch(7), head: Digest([0; 32]), taken_back_at: 0 };

    /// Node 0, among these voters.
    fn among(sets: &[&[NodeId]]) -> Agreement {
        let sets = sets.iter().map(|set| set.iter().copied().collect()).collect();
        Agreement::new(0, watch::channel(Members { sets, ..Members::default() }).1)
    }

    /// The epoch and head that node 0 would record, if node N has built `built[N]`.
    fn agreed(sets: &[&[NodeId]], recorded: Recorded, built: Vec<Heads>) -> Option<(u64, u8)> {
        let agreement = among(sets);
        agreement.own.send_replace(built[0].clone());
        agreement.others.lock().extend((0..).zip(built).skip(1));
        agreement.agreed(recorded, Epoch(99)).map(|it| (it.recorded.end.0 - 1, it.recorded.head.0[0]))
    }

    /// Each member has built nothing yet, or one of two heads for epoch 7 with no quotes or with one of two versions.
    #[test]
    fn quotes_are_recorded_just_if_a_majority_has_derived_them_with_the_recorded_head() {
        const SAID: [Option<(u8, Option<u8>)>; 6] = [
            None,
            Some((1, None)),
            Some((1, Some(1))),
            Some((1, Some(2))),
            Some((2, Some(1))),
            Some((2, None)),
        ];
        for sets in [&[&[0, 1, 2][..]][..], &[&[0, 1, 2], &[0, 1, 3]], &[&[0, 1, 2, 3, 4]]] {
            for code in 0..SAID.len().pow(5) {
                let said = [0, 1, 2, 3, 4].map(|id| SAID[code / SAID.len().pow(id) % SAID.len()]);
                let built = said.map(|said| {
                    let digests = [Some((0, Some(0))), said].into_iter().flatten();
                    let digests =
                        digests.map(|(head, it)| Digests { head: [head; 32], quotes: it.map(|it| [it; 32]) });
                    Heads { first: 6, digests: digests.collect(), ..Heads::default() }
                });
                let agreement = among(sets);
                agreement.own.send_replace(built[0].clone());
                agreement.others.lock().extend((0..).zip(built).skip(1));
                let Some(agreed) = agreement.agreed(RECORDED, Epoch(99)) else { continue };
                let with_majority = |counts_silent: bool| {
                    [1, 2].into_iter().find(|quotes| {
                        let own = Some((agreed.recorded.head.0[0], Some(*quotes)));
                        let counts = |id: &&NodeId| {
                            said[**id as usize] == own || counts_silent && said[**id as usize].is_none()
                        };
                        said.contains(&own)
                            && sets.iter().all(|set| 2 * set.iter().filter(counts).count() > set.len())
                    })
                };
                let expected = AgreedQuotes::from_iter(with_majority(false).map(|it| (Epoch(7), [it; 32])));
                assert_eq!(
                    agreed.awaits_quotes,
                    expected.is_empty() && with_majority(true).is_some(),
                    "{said:?}"
                );
                assert_eq!(agreed.quotes, expected, "{said:?}");
            }
        }
    }

    /// The head for epoch 7 that is recorded, if node N has built `built[N]`.
    fn chosen(sets: &[&[NodeId]], built: &[u8]) -> Option<u8> {
        let built = built.iter().map(|head| heads(6, &[0, *head])).collect();
        agreed(sets, RECORDED, built).map(|(_, head)| head)
    }

    #[test]
    fn only_a_majority_decides_a_head() {
        let (three, five): (&[&[_]], &[&[_]]) = (&[&[0, 1, 2]], &[&[0, 1, 2, 3, 4]]);
        assert_eq!(chosen(&[], &[1]), None, "the members are not known");
        assert_eq!(chosen(&[&[0]], &[1]), Some(1));
        assert_eq!(chosen(three, &[1]), None);
        assert_eq!(chosen(three, &[1, 2]), None);
        assert_eq!(chosen(three, &[1, 2, 1]), Some(1));
        assert_eq!(chosen(three, &[1, 2, 2]), Some(2), "the leader is outvoted");
        assert_eq!(chosen(five, &[1, 2, 2, 1]), None);
        assert_eq!(chosen(five, &[1, 2, 2, 1, 1]), Some(1));
    }

    #[test]
    fn a_replacement_needs_a_majority_of_those_before_and_of_those_after() {
        assert_eq!(chosen(&[&[0, 1, 2]], &[1, 3, 2, 2]), None, "a learner");
        assert_eq!(chosen(&[&[1, 2, 3]], &[1, 1, 2]), None, "a leader that has been replaced");
        let joint: &[&[_]] = &[&[0, 1, 2], &[0, 1, 3]];
        assert_eq!(chosen(joint, &[1, 2, 1, 2]), None);
        assert_eq!(chosen(joint, &[1, 1, 2, 2]), Some(1));
        assert_eq!(chosen(joint, &[1, 2, 2, 2]), Some(2));
    }

    #[test]
    fn the_newest_head_is_recorded_that_follows_what_the_log_has_fixed() {
        let agreed = |recorded, built| agreed(&[&[0, 1, 2]], recorded, built);
        let built = vec![heads(6, &[0, 1]), heads(5, &[9, 0, 1, 2, 3]), heads(6, &[0, 1, 2])];
        assert_eq!(agreed(RECORDED, built.clone()), Some((8, 2)));
        assert_eq!(
            agreed(Recorded { head: Digest([5; 32]), ..RECORDED }, built.clone()),
            None,
            "another build"
        );
        assert_eq!(
            agreed(Recorded { taken_back_at: 4, ..RECORDED }, built),
            None,
            "epochs that were dropped"
        );
    }

    #[test]
    fn reports_from_before_a_leader_asks_anew_decide_nothing() {
        let agreement = among(&[&[0, 1, 2]]);
        agreement.others.lock().extend([1, 2].map(|id| (id, heads(6, &[0, 1, 2]))));
        let round = agreement.round.subscribe();
        assert!(agreement.agreed(RECORDED, Epoch(99)).is_some());
        agreement.ask_anew();
        assert!(agreement.agreed(RECORDED, Epoch(99)).is_none() && round.has_changed().unwrap());
    }

    #[test]
    fn heads_that_were_built_under_another_leader_decide_nothing() {
        let mut known = heads(6, &[0]);
        known.merge(Heads { follows_another: true, ..heads(7, &[1]) });
        assert_eq!(agreed(&[&[0, 1, 2]], RECORDED, vec![heads(6, &[0]), heads(6, &[0, 1]), known]), None);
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
            (Heads { since: 4, ..heads(32, &[6]) }, 1),
        ] {
            let news = own.news_for(&known);
            assert_eq!(news.digests.len(), sent);
            known.merge(news);
            assert_eq!((known.since, known.first, &known.digests), (own.since, own.first, &own.digests));
        }
    }
}
