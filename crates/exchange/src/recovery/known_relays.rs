//! Which relays a member waits for, and the newest head that each has shown it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Head};
use tickproof_feed::wire::endpoint;
use tickproof_protocol::RelayList;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::outlet::Outlet;
use crate::recovery::checklist::Custodians;
use crate::recovery::own_relays::{ESTABLISHED_FILE, OWN_RELAYS_FILE, OwnRelays};
use crate::recovery::plan::Plan;

/// Orders heads, across keys too.
pub(crate) fn rank(head: &Head) -> (u32, Epoch) {
    (head.serial, head.epoch)
}

pub(crate) struct KnownRelays {
    outlet: Arc<Outlet>,
    /// The data folder, locked while the record of own relays is written there.
    dir: Arc<Mutex<PathBuf>>,
    /// The endpoints of the operator's own relays that `node.toml` names.
    pub(crate) configured: Vec<String>,
    own: watch::Sender<OwnRelays>,
    established: watch::Sender<OwnRelays>,
    plan: watch::Sender<Option<Arc<Plan>>>,
    /// A relay that leaves the list, or is erased, cannot take its head back.
    shown: Mutex<BTreeMap<String, Head>>,
    /// The last head that each relay has proven to be of another history than this node's.
    parted: Mutex<BTreeMap<String, Head>>,
    /// The endpoints of those whose folders were new when they were last heard out.
    new: Mutex<BTreeSet<String>>,
    /// The endpoints of those that then proved to be the operator's.
    proven: Mutex<BTreeSet<String>>,
    /// By endpoint, the record of own relays that each was last handed.
    records: Mutex<BTreeMap<String, OwnRelays>>,
}

impl KnownRelays {
    pub(crate) fn open(outlet: Arc<Outlet>, dir: PathBuf, configured: Vec<String>) -> Result<Self> {
        let own = watch::Sender::new(OwnRelays::read(&dir)?.with(configured.clone()));
        let established = watch::Sender::new(OwnRelays::read_file(&dir.join(ESTABLISHED_FILE))?);
        let configured = configured.iter().map(|address| endpoint(address).into()).collect();
        let (plan, shown, parted, new, proven, records) = Default::default();
        Ok(Self {
            outlet,
            dir: Arc::new(dir.into()),
            configured,
            own,
            established,
            plan,
            shown,
            parted,
            new,
            proven,
            records,
        })
    }

    /// The operator's own: those on record, in `node.toml`, or that have followed this node.
    pub(crate) fn own(&self) -> OwnRelays {
        self.own.borrow().clone().with_followers(self.outlet.server.own_relays())
    }

    /// Merges another copy of that record into this node's, and stores it.
    pub(crate) async fn learn_own(&self, other: &OwnRelays) -> Result<()> {
        self.learn(&self.own, OWN_RELAYS_FILE, other).await?;
        let (own, mut established) = (self.own(), self.established_record());
        self.outlet.server.set_declined_archives(own.declined());
        for (address, removed_ms) in own.removals() {
            // This node may have been down when the operator voided its credentials.
            self.outlet.server.note_issue(address, removed_ms);
            if established.contains(address) {
                established.change(address, true, 0);
                self.learn_established(&established).await?;
            }
        }
        Ok(())
    }

    /// Those of the operator's own that are [established](crate::recovery::witnesses).
    pub(crate) fn established(&self) -> Vec<String> {
        let record = self.established_record();
        self.own().present().filter(|relay| record.contains(relay)).cloned().collect()
    }

    pub(crate) fn custodians(&self) -> Custodians<String> {
        let own = self.own().present().cloned().collect();
        let (mut listed, mut seen) = (self.outlet.server.relays(), BTreeSet::new());
        listed.retain(|relay| seen.insert(endpoint(relay).to_owned()));
        Custodians { own, established: self.established(), listed }
    }

    pub(crate) fn established_record(&self) -> OwnRelays {
        self.established.borrow().clone()
    }

    pub(crate) async fn learn_established(&self, other: &OwnRelays) -> Result<()> {
        self.learn(&self.established, ESTABLISHED_FILE, other).await
    }

    async fn learn(
        &self,
        record: &watch::Sender<OwnRelays>,
        file: &'static str,
        other: &OwnRelays,
    ) -> Result<()> {
        record.send_if_modified(|record| {
            let before = record.clone();
            record.merge(other);
            *record != before
        });
        let (record, dir) = (record.borrow().clone(), self.dir.clone());
        spawn_blocking(move || record.store_file(&dir.lock().join(file))).await?
    }

    /// The listed relays, the plan's and the operator's own, whether or not they are given up.
    pub(crate) fn all(&self) -> BTreeSet<String> {
        let planned = self.plan().into_iter().flat_map(|plan| plan.relays.clone());
        let (own, mut seen) = (self.own(), BTreeSet::new());
        let all = self.outlet.server.relays().into_iter().chain(planned).chain(own.present().cloned());
        all.filter(|relay| seen.insert(endpoint(relay).to_owned())).collect()
    }

    /// Those of them that are not given up.
    pub(crate) fn awaited(&self) -> BTreeSet<String> {
        self.all().into_iter().filter(|relay| !self.is_given_up(relay)).collect()
    }

    /// Waits until they may differ from what they were at this call.
    pub(crate) fn changed(&self) -> impl Future<Output = ()> + use<> {
        let (listed, mut own, plan) =
            (self.outlet.server.relays_changed(), self.own.subscribe(), self.plan_changed());
        let mut established = self.established.subscribe();
        async move {
            tokio::select! {
                _ = established.changed() => {}
                () = listed => {}
                _ = own.changed() => {}
                () = plan => {}
            }
        }
    }

    pub(crate) fn plan(&self) -> Option<Arc<Plan>> {
        self.plan.borrow().clone()
    }

    pub(crate) fn is_given_up(&self, address: &str) -> bool {
        self.plan().is_some_and(|plan| plan.gives_up(address))
    }

    /// Takes the operator's plan, in place of any earlier one.
    pub(crate) async fn adopt(&self, plan: Plan) -> Result<()> {
        let server = &self.outlet.server;
        self.learn_own(&plan.own_relays).await?;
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

    /// Notes that a relay was heard out.
    pub(crate) fn note_answer(&self, relay: &str, is_new: bool, is_proven: bool) {
        for (relays, is_among) in [(&self.new, is_new), (&self.proven, is_proven)] {
            match is_among {
                true => relays.lock().insert(endpoint(relay).into()),
                false => relays.lock().remove(endpoint(relay)),
            };
        }
    }

    /// Whether the last answer from a relay's address counts. Only an established witness has to prove who it is.
    pub(crate) fn is_believed(&self, relay: &str) -> bool {
        self.proven.lock().contains(endpoint(relay)) || !self.established_record().contains(relay)
    }

    pub(crate) fn note_record(&self, relay: &str, record: OwnRelays) {
        self.records.lock().insert(endpoint(relay).into(), record);
    }

    /// Whether `relay` was handed a record that names the operator's relay `own`.
    pub(crate) fn knows_of(&self, relay: &str, own: &str) -> bool {
        self.records.lock().get(endpoint(relay)).is_some_and(|record| record.contains(own))
    }

    pub(crate) fn is_new(&self, relay: &str) -> bool {
        self.new.lock().contains(endpoint(relay))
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

    /// The same without those that are given up.
    pub(crate) fn shown(&self) -> BTreeMap<String, Head> {
        self.ever_shown().into_iter().filter(|(relay, _)| !self.is_given_up(relay)).collect()
    }
}
