//! An exchange with one witness and a backup, and the disasters that a test can bring on it.

use std::path::PathBuf;

use tickproof_core::Epoch;
use tickproof_exchange::{NodeId, Topology};
use tickproof_feed::{inspect, offer_relays};
use tickproof_forest::Retention;
use tickproof_protocol::RelayList;

use crate::cluster::{Cluster, eventually, fresh_addresses, witnessed_by};
use crate::fronted::{Fronted, follow, follow_only};

pub const ALL: [NodeId; 3] = [0, 1, 2];

/// An exchange with five trades in its backup.
pub struct Scene {
    pub cluster: Cluster,
    /// The witness, unless the scene is [`Self::listed`].
    pub relay: Fronted,
    pub backup: PathBuf,
}

impl Scene {
    /// `others` are listed relays, and are the test's to run.
    pub fn start(others: &[String]) -> Self {
        let address = fresh_addresses().address;
        Self::of(Cluster::stopped(&Topology { relays: others.into(), ..witnessed_by(3, &address) }), &address)
    }

    /// Its relay is listed after the `others`, and the witness is the cluster's own.
    pub fn listed(others: &[String]) -> Self {
        let address = fresh_addresses().address;
        Self::of(Cluster::init(3, [others, std::slice::from_ref(&address)].concat()), &address)
    }

    fn of(mut cluster: Cluster, address: &str) -> Self {
        let (relay, backup) = (Fronted::start(&cluster, address), cluster.dir.path().join("backup"));
        ALL.into_iter().for_each(|id| cluster.restart(id));
        cluster.wait_until_all_serve();
        relay.wait_until_ready();
        cluster.stream("before").publish(5);
        cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
        Self { cluster, relay, backup }
    }

    /// Cuts all members apart, and kills `lost` once the relay has all that was signed.
    pub fn lose(&mut self, lost: &[NodeId]) {
        self.cluster.join_only(&[]);
        self.lose_as_cut(lost);
    }

    pub fn lose_as_cut(&mut self, lost: &[NodeId]) {
        self.kill_as_cut(lost);
        lost.iter().for_each(|id| self.cluster.wipe(*id));
    }

    pub fn kill_as_cut(&mut self, lost: &[NodeId]) {
        self.cluster.assert_halted();
        eventually("the relay has the feed", || {
            self.report_with(self.last_signed()).filter(|it| it.missing_files == 0)
        });
        self.cluster.kill(lost);
        self.cluster.heal();
    }

    pub fn last_signed(&self) -> Epoch {
        Epoch(*self.cluster.judge.lock().heads.last_key_value().unwrap().0)
    }

    /// The relay's report, if it has that epoch.
    pub fn report_with(&self, epoch: Epoch) -> Option<tickproof_feed::Report> {
        let Self { cluster, relay, .. } = self;
        let report = cluster.runtime.block_on(inspect(&cluster.feed_file().feed, &relay.inner)).ok()?;
        (report.newest?.1.head.epoch >= epoch).then_some(report)
    }

    pub fn stop_relay(&mut self) {
        self.relay.follower = None;
    }

    /// From now on it gets no epoch, so trades are signed and not acknowledged.
    pub fn cut_relay_off(&mut self) {
        let Self { cluster, relay, .. } = self;
        relay.follower = None;
        let nobody = vec![fresh_addresses().feed];
        relay.follower = Some(follow_only(cluster, &relay.listed, &relay.inner, Retention::FOR_EVER, nobody));
    }

    /// Starts a `recover` that gives the witness up, and these too.
    pub fn give_relay_up(&mut self, others: &[&str]) {
        self.cluster.recover_with_a_new_witness(&[&[&*self.relay.listed], others].concat());
    }

    pub fn restart_relay(&mut self) {
        let Self { cluster, relay, .. } = self;
        relay.follower = None;
        relay.follower = Some(follow(cluster, &relay.listed, &relay.inner, Retention::FOR_EVER));
    }

    pub fn restore(&mut self, members: &[NodeId]) {
        self.restore_without(members, &[]);
    }

    /// Starts these erased members from the backup, and then a `recover` that gives up the `silent` ones.
    pub fn restore_without(&mut self, members: &[NodeId], silent: &[NodeId]) {
        let Self { cluster, backup, .. } = self;
        for id in members {
            cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(*id), backup)).unwrap();
            cluster.restart(*id);
        }
        cluster.recover_without(silent);
    }

    /// Hands a new list to the node at each of these addresses.
    pub fn list(&self, relays: &[&str], holders: &[String]) {
        let (cluster, relays) = (&self.cluster, relays.iter().map(|relay| relay.to_string()).collect());
        let (feed, root) = (cluster.feed_file().feed, cluster.operator().root_key());
        let list = RelayList::sign(&feed, &root, 1, relays);
        for holder in holders {
            cluster.runtime.block_on(offer_relays(&feed, holder, &list)).unwrap();
        }
    }

    /// Publishes five more trades, of which one member never hears. Returns the other two, and that one.
    pub fn leave_one_behind(&mut self) -> [NodeId; 3] {
        let roles @ [_, _, behind] = self.cluster.roles();
        self.cluster.isolate(&[behind]);
        self.cluster.stream("after").publish(5);
        roles
    }
}
