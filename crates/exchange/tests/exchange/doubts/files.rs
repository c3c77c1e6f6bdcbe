//! The members fetch the files that relays hold before they sign.

use std::sync::atomic::Ordering;
use std::time::Instant;

use tickproof_core::Epoch;
use tickproof_exchange::NodeId;
use tickproof_feed::wire::Lack;
use tickproof_feed::{Visit, inspect};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Retention};

use crate::cluster::{Cluster, QUIET, eventually, fresh_addresses};
use crate::fronted::follow;
use crate::scene::{ALL, Scene};

/// The archive would take a denial for final, and then let members and witnesses delete that file.
#[test]
#[ignore = "long"]
fn members_deny_no_file_while_the_recovery_waits_for_its_relay() {
    let mut scene = Scene::start(&[]);
    let page = scene.cluster.stream("after").publish(5).epoch / PAGE_EPOCHS;
    (0..4).for_each(|_| scene.cluster.wait_for_compaction());
    scene.lose(&ALL);
    scene.relay.withheld.lock().insert(FileId { kind: Kind::Page, page }, Lack::Busy);
    scene.restore(&ALL);
    scene.cluster.wait_until_any_says("has neither handed over nor denied");
    let file = scene.cluster.feed_file();
    let ask = async |member: &String| {
        Visit::start(&file.feed, member).await.unwrap().denied(&[FileId { kind: Kind::Page, page }]).await
    };
    assert!(file.upstreams.iter().all(|member| scene.cluster.runtime.block_on(ask(member)).unwrap() == 0));
}

#[test]
#[ignore = "long"]
fn nothing_is_signed_before_the_members_have_the_files_that_a_relay_holds() {
    let mut scene = Scene::start(&[]);
    let trades =
        FileId { kind: Kind::Trades, page: scene.cluster.stream("after").publish(5).epoch / PAGE_EPOCHS };
    scene.cluster.wait_for_compaction();
    scene.lose(&ALL);
    scene.relay.withholds_files.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    let Scene { cluster, relay, .. } = scene;
    let (signed, behind) = (cluster.judge.lock().heads.len(), fresh_addresses().address);
    let _behind = follow(&cluster, &behind, &behind, Retention::FOR_EVER);
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "has neither handed over nor denied"));
    assert_eq!(cluster.judge.lock().heads.len(), signed);
    // A relay that was moved on would delete its older files.
    let newest = cluster.runtime.block_on(inspect(&cluster.feed_file().feed, &behind)).unwrap().newest;
    assert!(newest.is_none_or(|(_, it)| it.head.epoch.0 / PAGE_EPOCHS <= trades.page + 1));

    relay.withholds_files.store(false, Ordering::SeqCst);
    eventually("the feed moves", || (cluster.judge.lock().heads.len() > signed).then_some(()));
    assert!(ALL.into_iter().filter(|id| cluster.history(*id).contains_key(&trades)).count() >= 2);
    cluster.finish(10);
}

/// A small relay rests after it has packed a large checkpoint or epoch.
#[test]
#[ignore = "long"]
fn a_relay_that_is_busy_after_its_checkpoint_is_asked_again_for_the_open_page() {
    let mut scene = Scene::start(&[]);
    scene.cluster.stream("after").publish(5);
    let signed = || scene.cluster.judge.lock().heads.len() as u64;
    eventually("a page is open", || (4..16).contains(&(signed() % PAGE_EPOCHS)).then_some(()));
    scene.lose(&ALL);
    scene.relay.tires.store(true, Ordering::SeqCst);
    let (feed, runtime) = (scene.cluster.feed_file().feed, scene.cluster.runtime.clone());
    let mut visit = runtime.block_on(Visit::start(&feed, &scene.relay.listed)).unwrap();
    let answers = [(); 2].map(|()| runtime.block_on(visit.packed_checkpoint()).ok().map(|it| it.is_some()));
    assert_eq!(answers, [Some(true), None], "being busy passes for having no checkpoint");
    // Together they take twice that long.
    let epochs = runtime.block_on(visit.packed_epochs(Epoch(0)..Epoch(16), QUIET));
    assert_eq!(epochs.unwrap().len(), 16);
    scene.restore(&ALL);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn one_that_is_given_up_meanwhile_is_not_waited_for() {
    let mut scene = Scene::start(&[]);
    scene.cluster.wait_for_compaction();
    scene.lose(&ALL);
    let refusals = scene.relay.refusals.clone();
    scene.relay.tires.store(true, Ordering::SeqCst);
    let began = Instant::now();
    scene.restore(&ALL);
    eventually("it has given its checkpoint, and is busy from then on", || {
        let mut refusals = refusals.lock();
        (!refusals.is_empty()).then(|| refusals.extend([Lack::Busy; 10_000]))
    });
    scene.give_relay_up(&[]);
    scene.cluster.recovered().unwrap();
    assert!(began.elapsed().as_secs() < 25, "it had all the time that an epoch may take");
}

#[test]
#[ignore = "long"]
fn members_that_keep_less_also_wait_for_a_file_that_no_backup_holds() {
    let mut scene = Scene::start(&[]);
    scene.cluster.wait_for_compaction();
    let trades =
        FileId { kind: Kind::Trades, page: scene.cluster.stream("after").publish(5).epoch / PAGE_EPOCHS };
    // Pages without trades would pass for an outage, which their retention does not count.
    let later =
        scene.cluster.stream("later").during(|| (0..3).for_each(|_| scene.cluster.wait_for_compaction()));
    restore_with_two_keeping_less(&mut scene, trades);
    let Scene { mut cluster, relay, .. } = scene;
    let signed = cluster.judge.lock().heads.len();
    let assert_waits = |cluster: &Cluster| {
        let waits =
            |id| cluster.status(id).waiting.is_some_and(|why| why.contains("neither handed over nor denied"));
        eventually("they wait", || {
            assert_eq!(cluster.judge.lock().heads.len(), signed, "relays may now delete the trades");
            (waits(0) && waits(1)).then_some(())
        })
    };
    assert_waits(&cluster);
    // Its silence ends nothing.
    cluster.kill(&[2]);
    cluster.assert_halted();
    assert_waits(&cluster);
    relay.withheld.lock().clear();
    cluster.restart(2);
    eventually("the feed moves", || (cluster.judge.lock().heads.len() > signed).then_some(()));
    assert!(cluster.history(2).contains_key(&trades));
    cluster.finish(10 + later);
}

#[test]
#[ignore = "long"]
fn a_page_that_no_relay_has_is_made_anew_and_cuts_off_no_trades() {
    let mut scene = Scene::start(&[]);
    let page = scene.cluster.stream("after").publish(5).epoch / PAGE_EPOCHS;
    (0..2).for_each(|_| scene.cluster.wait_for_compaction());
    let files = scene.cluster.history(0);
    scene.lose(&ALL);
    scene.relay.withheld.lock().insert(FileId { kind: Kind::Page, page: page + 2 }, Lack::Missing);
    scene.restore(&ALL);
    scene.cluster.wait_until_all_serve();
    let has_all = |id: &NodeId| {
        let held = scene.cluster.history(*id);
        files.iter().all(|(id, bytes)| held.get(id) == Some(bytes))
    };
    assert!(ALL.into_iter().filter(has_all).count() >= 2);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn nor_does_it_if_the_trades_that_would_make_it_have_expired() {
    let mut scene = Scene::start(&[]);
    (0..2).for_each(|_| scene.cluster.wait_for_compaction());
    let page = scene.cluster.stream("after").publish(5).epoch / PAGE_EPOCHS;
    (0..2).for_each(|_| scene.cluster.wait_for_compaction());
    let files = scene.cluster.history(0);
    scene.lose(&ALL);
    let expired = FileId { kind: Kind::Trades, page: page - 1 };
    let damaged = FileId { kind: Kind::Page, page: page + 1 };
    *scene.relay.withheld.lock() = [(expired, Lack::Expired), (damaged, Lack::Missing)].into();
    scene.cluster.allow_loss();
    scene.restore(&ALL);
    let Scene { cluster, backup, .. } = &scene;
    cluster.wait_until_all_serve();
    let trades = [page, page + 1].map(|page| FileId { kind: Kind::Trades, page });
    let has_them = |id: &NodeId| trades.iter().all(|it| cluster.history(*id).get(it) == Some(&files[it]));
    assert!(ALL.into_iter().filter(has_them).count() >= 2, "the trades are given up");
    let copied = cluster.runtime.block_on(cluster.operator().backup(backup)).unwrap();
    let in_gap = |ids: &[FileId]| copied.gap.within(&ids.iter().copied().collect()).len();
    assert_eq!((copied.missing.len(), in_gap(&[damaged]), in_gap(&trades)), (0, 1, 0));
}

#[test]
#[ignore = "long"]
fn a_relay_that_restarts_during_the_outage_still_hands_over_its_open_page() {
    let mut scene = Scene::start(&[]);
    let mut stream = scene.cluster.stream("after");
    eventually("a page has just begun", || {
        (scene.cluster.status(0).next_epoch % PAGE_EPOCHS < 8).then_some(())
    });
    stream.publish(5);
    scene.lose(&ALL);
    drop(stream);
    // It does not wait for a clean stop to store them.
    let dir = scene.cluster.dir.path().join(&scene.relay.listed);
    let written = |name| dir.join(name).metadata().and_then(|file| file.modified()).ok();
    eventually("it stores its open page", || (written("tail.bin") > written("head.bin")).then_some(()));
    scene.restart_relay();
    scene.restore(&ALL);
    scene.cluster.finish(10);
}

/// All members then take those pages for an outage, and so want the file.
#[test]
#[ignore = "long"]
fn a_file_before_idle_pages_is_awaited_although_most_members_keep_less() {
    let mut scene = Scene::start(&[]);
    scene.cluster.wait_for_compaction();
    let page = scene.cluster.stream("after").publish(5).epoch / PAGE_EPOCHS;
    (0..2).for_each(|_| scene.cluster.wait_for_compaction());
    let trades = FileId { kind: Kind::Trades, page };
    restore_with_two_keeping_less(&mut scene, trades);
    let signed = scene.last_signed();
    scene.cluster.wait_for_reason(2, "neither handed over nor denied");
    scene.cluster.kill(&[2]);
    scene.cluster.assert_halted();
    assert_eq!(scene.last_signed(), signed, "relays may now delete the trades");
    scene.relay.withheld.lock().clear();
    scene.cluster.restart(2);
    scene.cluster.recovered();
    eventually("it has the file", || scene.cluster.history(2).remove(&trades));
    scene.cluster.finish(10);
}

/// The relay withholds `trades`.
fn restore_with_two_keeping_less(scene: &mut Scene, trades: FileId) {
    scene.lose(&ALL);
    for id in [0, 1] {
        let path = scene.cluster.dir.path().join(format!("exchange-{id}/node.toml"));
        std::fs::write(&path, format!("retention_s = 1\n{}", std::fs::read_to_string(&path).unwrap()))
            .unwrap();
    }
    scene.relay.withheld.lock().insert(trades, Lack::Busy);
    scene.restore(&ALL);
}
