//! Which relays a member asks for history, which of them it waits for, and the newest head that each has shown it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Feed, Head};
use tickproof_feed::wire::{SignedLineup, endpoint};
use tickproof_protocol::RelayList;
use tokio::sync::watch;

use crate::file_set::FileSet;
use crate::ledger::Witnesses;
use crate::outlet::Outlet;
use crate::recovery::plan::Plan;
use crate::recovery::reach::Reach;

/// Orders heads, across keys too.
pub(crate) fn rank(head: &Head) -> (u32, Epoch) {
    (head.serial, head.epoch)
}

pub(crate) struct KnownRelays {
    outlet: Arc<Outlet>,
    logged: watch::Receiver<Witnesses>,
    /// They stand in while the log [names none](crate::first_witnesses).
    pub(crate) first: Witnesses,
    /// The upstreams in `node.toml` that are relays.
    pub(crate) upstreams: Vec<String>,
    pub(crate) plan: watch::Sender<Option<Arc<Plan>>>,
    /// A relay that leaves the list, or is erased, cannot take its head back.
    shown: Mutex<BTreeMap<String, Head>>,
    /// The last head that each relay has proven to be of another history than this node's.
    parted: Mutex<BTreeMap<String, Head>>,
    /// Those that answered when they were last called.
    answering: Mutex<BTreeSet<String>>,
    /// Those whose folders were new when they were last heard out.
    new: Mutex<BTreeSet<String>>,
    pub(crate) reach: Reach,
    /// The newest that a witness has shown. Any other relay's may be the work of a stolen key.
    lineup: Mutex<Option<SignedLineup>>,
}

impl KnownRelays {
    pub(crate) fn new(
        outlet: Arc<Outlet>,
        logged: watch::Receiver<Witnesses>,
        first: Witnesses,
        upstreams: Vec<String>,
    ) -> Self {
        let (plan, shown, parted, answering, new, reach, lineup) = Default::default();
        Self { outlet, logged, first, upstreams, plan, shown, parted, answering, new, reach, lineup }
    }

    /// The log's witnesses, or those that it is about to name.
    pub(crate) fn named(&self) -> Witnesses {
        Some(self.logged.borrow().clone())
            .filter(|it| !it.present.is_empty())
            .unwrap_or_else(|| self.first.clone())
    }

    /// Each set of which a majority may hold the newest acknowledged trade.
    pub(crate) fn witness_sets(&self) -> Vec<Witnesses> {
        let named = self.named();
        self.plan().map_or_else(|| vec![named.clone()], |plan| named.beside(&plan.witnesses))
    }

    fn witnesses(&self) -> impl Iterator<Item = String> {
        self.witness_sets().into_iter().flat_map(|set| set.all())
    }

    pub(crate) fn is_witness(&self, relay: &str) -> bool {
        self.witnesses().any(|witness| endpoint(&witness) == endpoint(relay))
    }

    /// Whether the operator runs it.
    pub(crate) fn is_own(&self, relay: &str) -> bool {
        self.is_witness(relay) || self.upstreams.iter().any(|upstream| upstream == endpoint(relay))
    }

    /// The listed relays, the plan's and the operator's own, whether or not they are given up.
    pub(crate) fn all(&self) -> BTreeSet<String> {
        let planned = self.plan().into_iter().flat_map(|plan| plan.relays.clone());
        let all = self
            .named()
            .all()
            .into_iter()
            .chain(self.witnesses())
            .chain(self.outlet.server.relays())
            .chain(planned)
            .chain(self.upstreams.clone());
        let mut seen = BTreeSet::new();
        all.filter(|relay| seen.insert(endpoint(relay).to_owned())).collect()
    }

    /// Those of them that are not given up.
    pub(crate) fn asked(&self) -> BTreeSet<String> {
        self.all().into_iter().filter(|relay| !self.is_given_up(relay)).collect()
    }

    /// The witnesses among those, and any other for as long as it answers.
    pub(crate) fn awaited(&self) -> BTreeSet<String> {
        let answering = self.answering.lock().clone();
        self.asked().into_iter().filter(|relay| self.is_witness(relay) || answering.contains(relay)).collect()
    }

    /// Waits until [`asked`](Self::asked) may differ from what it was at this call.
    pub(crate) fn changed(&self) -> impl Future<Output = ()> + use<> {
        let (listed, mut logged, plan) =
            (self.outlet.server.relays_changed(), self.logged.clone(), self.plan_changed());
        logged.mark_unchanged();
        async move {
            tokio::select! {
                () = listed => {}
                _ = logged.changed() => {}
                () = plan => {}
            }
        }
    }

    pub(crate) fn plan(&self) -> Option<Arc<Plan>> {
        self.plan.borrow().clone()
    }

    /// The files whose loss the plan accepts.
    pub(crate) fn forgone(&self) -> FileSet {
        self.plan().map(|plan| plan.forgone.clone()).unwrap_or_default()
    }

    pub(crate) fn is_given_up(&self, address: &str) -> bool {
        self.plan().is_some_and(|plan| plan.gives_up(address))
    }

    /// Takes the operator's plan, in place of any earlier one.
    pub(crate) fn adopt(&self, plan: Plan) -> Result<()> {
        let server = &self.outlet.server;
        if let Some(list) = &plan.list {
            server.offer_relays(RelayList::from_bytes(list)?);
        }
        plan.issued_ms.iter().for_each(|(address, issued_ms)| server.note_issue(address, *issued_ms));
        let plan = Arc::new(plan);
        self.plan.send_if_modified(|known| known.replace(plan.clone()) != Some(plan));
        Ok(())
    }

    pub(crate) fn forget_plan(&self) {
        self.plan.send_if_modified(|plan| plan.take().is_some());
    }

    /// Waits until the plan differs from what it was at this call.
    pub(crate) fn plan_changed(&self) -> impl Future<Output = ()> + use<> {
        let mut plan = self.plan.subscribe();
        async move { _ = plan.changed().await }
    }

    pub(crate) fn note_call(&self, relay: &str, has_answered: bool) {
        let mut answering = self.answering.lock();
        _ = if has_answered { answering.insert(relay.into()) } else { answering.remove(relay) };
    }

    pub(crate) fn note_folder(&self, relay: &str, is_new: bool) {
        let mut new = self.new.lock();
        _ = if is_new { new.insert(relay.into()) } else { new.remove(relay) };
    }

    pub(crate) fn is_new(&self, relay: &str) -> bool {
        self.new.lock().contains(relay)
    }

    pub(crate) fn note_lineup(&self, feed: &Feed, shown: Option<SignedLineup>) {
        let mut kept = self.lineup.lock();
        let genuine = shown.filter(|it| it.is_genuine(feed));
        *kept = kept.take().into_iter().chain(genuine).max_by_key(|it| (it.serial(), it.lineup.place));
    }

    pub(crate) fn lineup(&self) -> Option<SignedLineup> {
        self.lineup.lock().clone()
    }

    /// Notes a genuine head.
    pub(crate) fn note_shown(&self, relay: &str, head: Head) {
        let mut shown = self.shown.lock();
        let kept = shown.entry(relay.into()).or_insert(head);
        *kept = std::cmp::max_by_key(*kept, head, rank);
    }

    /// Notes those that relays have shown unasked. A call to a load balancer reaches only one of the relays behind it.
    fn note_unasked(&self) {
        let heads = self.outlet.server.take_shown_heads();
        for relay in self.all() {
            heads.get(endpoint(&relay)).inspect(|head| self.note_shown(&relay, **head));
        }
    }

    /// Notes a genuine head whose history parts from this node's.
    pub(crate) fn note_parted(&self, relay: &str, head: Head) {
        self.note_shown(relay, head);
        self.parted.lock().insert(relay.into(), head);
    }

    pub(crate) fn has_parted(&self, head: &Head) -> bool {
        self.parted.lock().values().any(|parted| parted == head)
    }

    /// The newest head of each relay that has shown one, whether or not it is given up.
    pub(crate) fn ever_shown(&self) -> BTreeMap<String, Head> {
        self.note_unasked();
        self.shown.lock().clone()
    }

    /// The same without those that are given up, or that a recovery [passes over](super::reach).
    pub(crate) fn shown(&self) -> BTreeMap<String, Head> {
        let counts = |relay: &String| {
            !(self.is_given_up(relay) || self.plan().is_some() && self.reach.passes_over(relay))
        };
        self.ever_shown().into_iter().filter(|(relay, _)| counts(relay)).collect()
    }
}
