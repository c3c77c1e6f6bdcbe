//! A recovery hears every witness, and any listed relay that answers.

use std::sync::atomic::Ordering;
use std::thread;

use tickproof_feed::offer_relays;
use tickproof_protocol::RelayList;

use crate::cluster::{QUIET, eventually, fresh_addresses};
use crate::fronted::Fronted;
use crate::relay::stale_relay;
use crate::scene::{ALL, Scene};

#[test]
#[ignore = "long"]
fn a_silent_witness_is_waited_for_through_restarts_although_stale_relays_answer() {
    let stale = [(); 2].map(|()| fresh_addresses().address);
    let mut scene = Scene::start(&stale);
    let _stale = stale.map(|address| stale_relay(&scene.cluster, &address));
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    let Scene { mut cluster, relay, .. } = scene;
    let reason = format!("no answer from relay {},", relay.listed);
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, &reason));
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, &reason));
    cluster.assert_halted();

    relay.is_silent.store(false, Ordering::SeqCst);
    cluster.wait_until_all_serve();
    // The doubt is over for good, so a later restart needs no recovery.
    cluster.recovered();
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.finish(10);
}

/// It may still have been catching up, or have known of later members.
#[test]
#[ignore = "long"]
fn a_relay_that_hangs_up_before_its_final_report_has_not_answered() {
    let mut scene = Scene::start(&[]);
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    scene.relay.hangs_up.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    let reason = format!("no answer from relay {},", scene.relay.listed);
    ALL.into_iter().for_each(|id| scene.cluster.wait_for_reason(id, &reason));
    scene.cluster.assert_halted();
    scene.relay.hangs_up.store(false, Ordering::SeqCst);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_relay_that_only_a_newer_list_names_is_heard_although_all_on_the_old_one_have_answered() {
    let mut scene = Scene::start(&[]);
    let (stale, later) =
        (fresh_addresses().address, Fronted::start(&scene.cluster, &fresh_addresses().address));
    let members = scene.cluster.feed_file().upstreams;
    scene.list(&[&stale], &members);
    scene.cluster.operator().edit_feed_file(|file| file.relays = vec![stale.clone()]).unwrap();
    let _stale = stale_relay(&scene.cluster, &stale);
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&scene.backup)).unwrap();
    scene.cut_relay_off();
    scene.cluster.sign_unacknowledged("after", 5);
    let witness = std::mem::replace(&mut scene.relay, later);
    scene.lose(&ALL);
    let later = std::mem::replace(&mut scene.relay, witness);
    scene.restart_relay();
    scene.restore(&ALL);
    let (cluster, feed) = (&scene.cluster, scene.cluster.feed_file().feed);
    let list = RelayList::sign(&feed, &cluster.operator().root_key(), 2, vec![stale, later.listed.clone()]);
    thread::scope(|scope| {
        for (id, member) in ALL.into_iter().zip(&members) {
            let list = &list;
            scope.spawn(move || {
                eventually("it serves", || cluster.status(id).serving.then_some(()));
                // Time enough to hear the stale relay, and a tenth of what the other is given.
                thread::sleep(QUIET / 5);
                cluster.runtime.block_on(offer_relays(&feed, member, list)).unwrap();
            });
        }
    });
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_dead_listed_relay_holds_no_recovery() {
    let mut scene = Scene::start(&[fresh_addresses().address]);
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.finish(10);
}
