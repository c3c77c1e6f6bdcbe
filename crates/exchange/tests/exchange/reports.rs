//! A survivor has heard of heads that only the other members built, and their disks are lost.

use std::thread;

use tickproof_exchange::NodeId;

use crate::cluster::{Cluster, QUIET};
use crate::scene::Scene;

/// `survivor` gets no entries and hears of no election, and goes on reading the heads that the `others` build.
fn keep_in_the_dark(cluster: &Cluster, survivor: NodeId, others: [NodeId; 2]) {
    for other in others {
        let [from, to] = [other, survivor].map(|id| &cluster.machines[&id].address);
        cluster.network.lock().hold_calls(from, to);
    }
}

#[test]
#[ignore = "long"]
fn a_leader_records_no_head_of_a_successor_that_it_does_not_know_of() {
    let mut scene = Scene::start(&[]);
    let (mut stream, [old, a, b]) = (scene.cluster.stream("unsigned"), scene.cluster.roles());
    scene.cluster.cut(&[old], &[a, b]);
    keep_in_the_dark(&scene.cluster, old, [a, b]);
    scene.cluster.send_to_the_cut_off(old, &mut stream, 5);
    drop(stream);
    scene.cluster.stream("after").publish(5);
    let signed = scene.cluster.judge.lock().trades.len() as u64;
    scene.lose(&[a, b]);
    scene.restore(&[a, b]);
    scene.cluster.finish(signed);
}

#[test]
fn a_new_leader_records_no_head_that_it_heard_of_as_a_follower() {
    let mut scene = Scene::start(&[]);
    let [a, b, survivor] = scene.cluster.roles();
    keep_in_the_dark(&scene.cluster, survivor, [a, b]);
    scene.cluster.stream("after").publish(5);
    scene.lose(&[a, b]);
    // Its calls for newer reports hang until after its election.
    scene.cluster.network.lock().loses_calls = Some(scene.cluster.machines[&survivor].address.clone());
    thread::sleep(QUIET / 10);
    scene.restore(&[a, b]);
    [a, b].into_iter().for_each(|id| scene.cluster.wait_for_reason(id, "catching up"));
    scene.cluster.network.lock().loses_calls = None;
    scene.cluster.finish(10);
}
