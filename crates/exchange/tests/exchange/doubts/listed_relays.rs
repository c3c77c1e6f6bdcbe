//! Every listed relay is heard, or given up by name.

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
fn a_silent_relay_is_waited_for_through_restarts_although_stale_ones_answer() {
    // They are a majority, which is enough for a cold start and not for a restore.
    let stale = [(); 2].map(|()| fresh_addresses().address);
    let mut scene = Scene::start(&stale);
    let _stale = stale.map(|address| stale_relay(&scene.cluster, &address));
    scene.cluster.sign_unacknowledged("after", 5);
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
    // The doubt is over for good, so silence halts no later restart.
    relay.is_silent.store(true, Ordering::SeqCst);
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
    scene.cluster.sign_unacknowledged("after", 5);
    scene.relay = later;
    scene.lose(&ALL);
    scene.restore(&ALL);
    let (cluster, feed) = (&scene.cluster, scene.cluster.feed_file().feed);
    let list =
        RelayList::sign(&feed, &cluster.operator().root_key(), 2, vec![stale, scene.relay.listed.clone()]);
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
fn a_dead_relay_is_given_up_by_name_and_not_by_taking_it_off_the_list() {
    let dead = fresh_addresses().address;
    let mut scene = Scene::start(std::slice::from_ref(&dead));
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    scene.restore(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.wait_for_reason(id, &format!("recover --without {dead}")));
    scene.list(&[&scene.relay.listed], &scene.cluster.feed_file().upstreams);
    (0..2).for_each(|_| scene.cluster.assert_halted());
    scene.cluster.recover(&[&dead]);
    scene.cluster.finish(10);
}
