//! Nodes fail while `publish` and `watch` run. Every acknowledgement and every result is checked.

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use tickproof_lab::cluster::{Cluster, Node};

use crate::support::{Network, Scene, wait_until};

/// A way to fail, and the way back.
type Fault = [fn(&Cluster, Node) -> Result<()>; 2];
const KILL: Fault = [Cluster::kill, Cluster::restart];
const PAUSE: Fault = [Cluster::pause, Cluster::resume];
const WIPE: Fault = [Cluster::wipe, Cluster::restart];

fn start(relays: usize) -> (Network, Scene) {
    let network = Network::start(relays);
    let mut scene = Scene::start(network.dir(), || network.watch(&Vec::from_iter(0..relays), &[]));
    scene.wait_until_live();
    (network, scene)
}

/// Also checks that no honest relay was taken for a liar, and that no node died by itself.
fn finish(network: &Network, scene: Scene) {
    let events = scene.finish();
    assert!(
        !events.iter().any(|event| event["event"] == "rejected" || event["event"] == "ended"),
        "{events:?}"
    );
    assert_eq!(network.exited(), []);
}

/// Each fault in turn. With three nodes, the feed survives one only if the last victim has truly recovered.
fn fail_in_turn(relays: usize, mut victim: impl FnMut(&Network, &Scene) -> Node) {
    let (network, mut scene) = start(relays);
    for [fail, recover] in [WIPE, PAUSE, KILL] {
        let node = victim(&network, &scene);
        fail(&network, node).unwrap();
        // The first wait may be met by what was already on its way.
        scene.wait_until_live();
        scene.wait_until_live();
        recover(&network, node).unwrap();
        network.wait_ready().unwrap();
        scene.wait_until_live();
    }
    finish(&network, scene);
}

#[test]
fn the_leader_is_wiped_paused_and_killed() {
    fail_in_turn(1, |network, _| network.leader().unwrap());
}

#[test]
#[ignore = "long"]
fn followers_are_wiped_paused_and_killed() {
    let mut turn = 0;
    fail_in_turn(1, |network, _| {
        let leader = network.leader().unwrap();
        turn += 1;
        (turn..).map(|node| Node::Exchange(node % 3)).find(|node| *node != leader).unwrap()
    });
}

#[test]
fn the_relay_in_use_is_wiped_paused_and_killed() {
    fail_in_turn(2, |network, scene| {
        Node::Relay((0..2).find(|relay| network.relay(*relay) == scene.relay_in_use()).unwrap())
    });
}

/// All of `nodes` fail together, for long enough that results turn stale.
fn outage(relays: usize, nodes: &[Node], [fail, recover]: Fault) {
    let (network, mut scene) = start(relays);
    let mut earlier = scene.watch.events().len();
    nodes.iter().for_each(|node| fail(&network, *node).unwrap());
    scene.watch.wait_for_event("a query turns stale", |event| {
        let is_new = earlier == 0;
        earlier = earlier.saturating_sub(1);
        is_new && event["event"] == "stale"
    });
    nodes.iter().for_each(|node| recover(&network, *node).unwrap());
    scene.wait_until_live();
    scene.wait_until_live();
    finish(&network, scene);
}

#[test]
#[ignore = "long"]
fn every_node_is_killed_at_once() {
    outage(1, &[Node::Exchange(0), Node::Exchange(1), Node::Exchange(2), Node::Relay(0)], KILL);
}

#[test]
#[ignore = "long"]
fn the_exchange_loses_its_quorum() {
    outage(1, &[Node::Exchange(0), Node::Exchange(1)], PAUSE);
}

#[test]
#[ignore = "long"]
fn every_relay_loses_its_disk() {
    outage(2, &[Node::Relay(0), Node::Relay(1)], WIPE);
}

#[test]
fn a_relay_that_is_asked_to_stop_serves_until_its_subscriber_has_moved() {
    // Longer than the test waits, so the relay can only have stopped because it was empty.
    let network = Network::with(|spec| (spec.relays, spec.relay_args) = (2, vec!["--drain=1h".into()]));
    let mut scene = Scene::start(network.dir(), || network.watch(&[0, 1], &[]));
    scene.wait_until_live();
    let in_use = (0..2).find(|relay| network.relay(*relay) == scene.relay_in_use()).unwrap();
    let pid = Pid::from_raw(network.node(Node::Relay(in_use)).pid as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    wait_until("the relay stopped", || !network.exited().is_empty());
    assert!(network.exited()[0].1.success());
    scene.wait_until_live();
    let events = scene.finish();
    assert!(events.iter().any(|event| event["reason"] == "it is leaving the network"), "{events:?}");
}
