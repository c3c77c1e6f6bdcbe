//! Relays that no list names may hold the newest trades.

use std::net::TcpListener;
use std::thread;

use tickproof_exchange::NodeId;
use tickproof_feed::{Config, Credentials, Follower, Holder};
use tickproof_forest::Retention;

use crate::cluster::{Cluster, QUIET, eventually, fresh_addresses};
use crate::fronted::{Fronted, follow};
use crate::scene::{ALL, Scene};

/// Loses every member after five more trades, which only a relay that no list names still has.
fn with_an_unlisted_relay(listed: &[String], start: impl FnOnce(&Scene) -> Follower) -> (Scene, Follower) {
    let mut scene = Scene::start(listed);
    let unlisted = start(&scene);
    scene.cluster.stream("after").publish(5);
    scene.cluster.wait_for_compaction();
    eventually("it has the feed", || unlisted.ready().ok().filter(|()| unlisted.missing_files() == 0));
    scene.lose(&ALL);
    let Scene { cluster, relay, .. } = &mut scene;
    relay.follower = None;
    std::fs::remove_dir_all(cluster.dir.path().join(&relay.listed)).unwrap();
    relay.follower = Some(follow(cluster, &relay.listed, &relay.inner, Retention::FOR_EVER));
    (scene, unlisted)
}

#[test]
#[ignore = "long"]
fn a_relay_is_not_heard_until_it_has_caught_up_within_its_site() {
    let [listed, inner] = [(); 2].map(|()| fresh_addresses().address);
    let (mut scene, unlisted) =
        with_an_unlisted_relay(std::slice::from_ref(&listed), |scene| unlisted_relay(&scene.cluster, None));
    scene.restore(&ALL);
    let cluster = scene.cluster;
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, &format!("no answer from relay {listed},")));
    let config = Config::new(cluster.feed_file(), cluster.dir.path().join("chained"));
    let chained = Follower::start(Config { upstreams: vec![inner.clone()], ..config }, |_| {}).unwrap();
    chained.listen(TcpListener::bind(listed).unwrap()).unwrap();
    // Its site starts the other later.
    thread::sleep(3 * QUIET);
    unlisted.listen(TcpListener::bind(inner).unwrap()).unwrap();
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn an_own_relay_that_no_node_file_names_is_heard() {
    let own = fresh_addresses().address;
    let (mut scene, unlisted) = with_an_unlisted_relay(&[], |scene| own_relay(&scene.cluster, &own));
    unlisted.listen(TcpListener::bind(own).unwrap()).unwrap();
    scene.restore(&ALL);
    scene.cluster.finish(10);
}

fn unlisted_relay(cluster: &Cluster, credentials: Option<Credentials>) -> Follower {
    let config = Config::new(cluster.feed_file(), cluster.dir.path().join("unlisted"));
    Follower::start(Config { credentials, ..config }, |_| {}).unwrap()
}

fn own_relay(cluster: &Cluster, address: &str) -> Follower {
    let (feed, root) = (cluster.feed_file().feed, cluster.operator().root_key());
    unlisted_relay(cluster, Some(Credentials::issue(&feed, &root, address, Holder::Operator, 1)))
}

#[test]
#[ignore = "long"]
fn one_that_ran_at_the_backup_is_waited_for() {
    OwnRelayDown::after_restoring(true, &ALL).finish();
}

#[test]
#[ignore = "long"]
fn so_it_is_by_empty_members_beside_one_that_is_restored_and_after_they_restart_without_that() {
    let mut down = OwnRelayDown::after_restoring(true, &[0]);
    down.cluster.kill(&ALL);
    [1, 2].into_iter().for_each(|id| down.cluster.launch(id, true));
    down.cluster.recover(&[]);
    down.assert_waiting(&[1, 2], &format!("no answer from relay {},", down.address));
    down.finish();
}

#[test]
#[ignore = "long"]
fn a_damaged_member_beside_a_survivor_waits_until_the_restored_one_has_named_its_own_relays() {
    let (mut scene, own) = (Scene::start(&[]), fresh_addresses().address);
    let relay = own_relay(&scene.cluster, &own);
    eventually("it has the feed", || relay.ready().ok());
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&scene.backup)).unwrap();
    scene.stop_relay();
    scene.cluster.wait_for_compaction();
    let [restored, damaged, survivor] = scene.cluster.roles();
    scene.cluster.kill(&[survivor]);
    scene.cluster.stream("after").publish(5);
    scene.cluster.join_only(&[]);
    scene.cluster.assert_halted();
    drop(relay);
    scene.cluster.kill(&[restored, damaged]);
    [restored, damaged].into_iter().for_each(|id| scene.cluster.wipe(id));
    scene.restart_relay();
    scene.cluster.heal();
    // This one knows the members and no own relay, and asks the other while that is still empty.
    let cluster = &mut scene.cluster;
    cluster
        .runtime
        .block_on(tickproof_exchange::restore(&cluster.node_file(damaged), &scene.backup))
        .unwrap();
    for file in ["own-relays.txt", "raft/vote"] {
        std::fs::remove_file(cluster.data_dir(damaged).join(file)).unwrap();
    }
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_for_reason(damaged, "restore one");
    thread::sleep(QUIET);
    cluster.kill(&[restored]);
    cluster.wipe(restored);
    // It then gets its floor from the survivor, which leads.
    cluster
        .network
        .lock()
        .hold_calls(&cluster.machines[&damaged].address, &cluster.machines[&restored].address);
    scene.restore(&[restored]);
    let down = OwnRelayDown::new(scene, own);
    down.assert_waiting(&[damaged], &format!("no answer from relay {},", down.address));
    down.cluster.heal();
    down.assert_waiting(&[damaged], "no answer from relay");
    down.finish();
}

#[test]
#[ignore = "long"]
fn so_is_one_that_came_later() {
    OwnRelayDown::after_restoring(false, &ALL).finish();
}

/// Only an own relay that no `node.toml` names, and that is down, holds the last five trades.
struct OwnRelayDown {
    cluster: Cluster,
    _listed: Fronted,
    address: String,
    signed: usize,
}

impl OwnRelayDown {
    fn new(Scene { cluster, relay, .. }: Scene, address: String) -> Self {
        let signed = cluster.judge.lock().heads.len();
        Self { cluster, _listed: relay, address, signed }
    }

    /// The other members start empty, and all are vouched for if there are any.
    fn after_restoring(backs_up_beside_it: bool, restored: &[NodeId]) -> Self {
        let own = fresh_addresses().address;
        let (scene, _) = with_an_unlisted_relay(&[], |Scene { cluster, backup, .. }| {
            let relay = own_relay(cluster, &own);
            eventually("it has the feed", || relay.ready().ok());
            // Only the backup knows of it, or only the operator's folder.
            match backs_up_beside_it {
                true => drop(cluster.runtime.block_on(cluster.operator().backup(backup)).unwrap()),
                false => cluster.add_witness(&own),
            }
            relay
        });
        let (backup, mut down) = (scene.backup.clone(), Self::new(scene, own));
        let cluster = &mut down.cluster;
        for id in ALL {
            let restore =
                || cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup));
            restored.contains(&id).then(restore).transpose().unwrap();
            cluster.launch(id, restored != ALL);
        }
        cluster.recover(&[]);
        down.assert_waiting(&ALL, &format!("no answer from relay {},", down.address));
        down
    }

    fn assert_waiting(&self, members: &[NodeId], reason: &str) {
        let says = |id: &NodeId| self.cluster.status(*id).waiting.is_some_and(|why| why.contains(reason));
        eventually("they wait for it", || {
            assert_eq!(self.cluster.judge.lock().heads.len(), self.signed, "they went on without it");
            members.iter().all(says).then_some(())
        });
    }

    fn finish(self) {
        let relay = own_relay(&self.cluster, &self.address);
        relay.listen(TcpListener::bind(self.address).unwrap()).unwrap();
        self.cluster.finish(10);
    }
}
