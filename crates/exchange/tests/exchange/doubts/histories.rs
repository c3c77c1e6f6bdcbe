//! A recovery chooses among the histories that relays hold, and every stop of the exchange leaves its mark.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use tickproof_exchange::{Host, RealHost, Recovered, Salvaged, salvaged_trades};
use tickproof_feed::inspect;
use tickproof_feed::wire::Lack;
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};

use crate::cluster::{Cluster, QUIET, eventually, fresh_addresses};
use crate::fronted::Fronted;
use crate::relay::{Relay, stuck_relay};
use crate::restores::{copy, put_back, start_all};
use crate::scene::{ALL, Scene};

fn listening(cluster: &Cluster, index: usize) -> Relay {
    let relay = Relay::start(cluster, index);
    relay.listen();
    relay
}

/// The backup has five trades, the first relay ten, and the scene's own fifteen. All members are erased.
/// The witness has ten if it `has_as_many` as the first relay, and otherwise five.
fn with_a_relay_behind(has_as_many: bool) -> (Scene, Relay) {
    with_a_relay_behind_until(has_as_many, Cluster::wait_for_compaction)
}

/// The members run until `after_last_trades` returns.
fn with_a_relay_behind_until(has_as_many: bool, after_last_trades: impl Fn(&Cluster)) -> (Scene, Relay) {
    let mut scene = Scene::listed(&[fresh_addresses().address]);
    let (behind, cluster) = (listening(&scene.cluster, 0), &mut scene.cluster);
    (!has_as_many).then(|| cluster.witnesses[0].cut_off());
    drop(cluster.sign_unacknowledged("archived", 5));
    cluster.wait_for_compaction();
    behind.catch_up(cluster);
    drop(behind);
    cluster.witnesses[0].cut_off();
    cluster.wait_for_compaction();
    drop(cluster.sign_unacknowledged("last", 5));
    after_last_trades(cluster);
    scene.lose(&ALL);
    scene.cluster.stop_witnesses();
    scene.cluster.start_witnesses();
    let behind = listening(&scene.cluster, 0);
    (scene, behind)
}

#[test]
#[ignore = "long"]
fn a_relay_that_is_given_up_after_its_newest_page_cuts_off_nothing() {
    let (scene, _behind) = with_a_relay_behind(false);
    give_up_after_the_newest_page(scene, |_| {});
}

#[test]
#[ignore = "long"]
fn nor_does_it_if_the_members_restart_first() {
    let (scene, _behind) = with_a_relay_behind(false);
    give_up_after_the_newest_page(scene, |cluster| {
        cluster.kill(&ALL);
        start_all(cluster);
    });
}

#[test]
#[ignore = "long"]
fn nor_if_the_other_relay_ends_with_a_page() {
    let (scene, behind) = with_a_relay_behind(false);
    drop(behind);
    for entry in std::fs::read_dir(scene.cluster.dir.path().join("relay-0")).unwrap().flatten() {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("open-") || ["tail.bin", "head.bin"].contains(&&*name) {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    let _behind = listening(&scene.cluster, 0);
    give_up_after_the_newest_page(scene, |_| {});
}

#[test]
#[ignore = "long"]
fn nor_if_the_other_relay_fails_for_a_while_to_hand_over_its_own() {
    let (scene, behind) = with_a_relay_behind(false);
    drop(behind);
    let (dir, address) = (scene.cluster.dir.path(), &scene.cluster.feed_file().relays[0]);
    std::fs::rename(dir.join("relay-0"), dir.join(address)).unwrap();
    let behind = Fronted::start(&scene.cluster, address);
    give_up_after_the_newest_page(scene, |cluster| {
        let refusals = behind.refusals.clone();
        refusals.lock().extend([Lack::Missing; 10_000]);
        cluster.runtime.spawn(async move {
            tokio::time::sleep(Duration::from_secs(12)).await;
            refusals.lock().clear();
        });
    });
}

#[test]
#[ignore = "long"]
fn the_trades_of_that_page_are_salvaged() {
    let (scene, _behind) = with_a_relay_behind_until(false, |_| {});
    give_up_after_the_newest_page(scene, |_| {});
}

#[test]
#[ignore = "long"]
fn files_that_it_has_handed_over_stay_if_no_witness_shows_that_they_were_not_acknowledged() {
    let (mut scene, _behind) = with_a_relay_behind(false);
    scene.cluster.erase_witnesses();
    let earlier = give_up_after_the_last_file(&mut scene);
    let recovered = scene.cluster.recovered().unwrap();
    assert_eq!(recovered.trades, 15);
    assert!(recovered.salvaged.iter().any(|file| file.page == earlier.page), "the other relay's are dropped");
}

#[test]
#[ignore = "long"]
fn otherwise_they_cut_off_nothing() {
    for has_as_many in [false, true] {
        let (mut scene, _behind) = with_a_relay_behind(has_as_many);
        let earlier = give_up_after_the_last_file(&mut scene);
        scene.cluster.judge.lock().may_branch = true;
        let recovered = scene.cluster.recovered().unwrap();
        assert_eq!((recovered.trades, recovered.gap.len()), (10, 0));
        assert!(ALL.into_iter().any(|id| scene.cluster.history(id).contains_key(&earlier)));
    }
}

#[test]
#[ignore = "long"]
fn the_trades_from_before_that_gap_are_salvaged_although_the_members_restart() {
    let (mut scene, _behind) = with_a_relay_behind(false);
    scene.cluster.erase_witnesses();
    let (file, folder) = (scene.cluster.feed_file(), scene.cluster.dir.path().join("salvage"));
    // A file in the folder's place keeps `recover` from ending.
    std::fs::write(&folder, "").unwrap();
    give_up_after_the_last_file(&mut scene);
    let cluster = &mut scene.cluster;
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "holds all that the relays hand over"));
    cluster.recovery.lock().take();
    cluster.kill(&ALL);
    start_all(cluster);
    std::fs::remove_file(&folder).unwrap();
    cluster.recover(&[&scene.relay.listed]);
    let Recovered { gap, salvaged, .. } = cluster.recovered().unwrap();
    assert!(!gap.is_empty());
    let read = |it: &Salvaged| salvaged_trades(&file.feed, &std::fs::read(&it.path).unwrap()).unwrap().0;
    let numbers = Vec::from_iter(salvaged.iter().flat_map(read).map(|trade| trade.seq.0));
    assert!(numbers.ends_with(&[6, 7, 8, 9, 10]), "`salvage` has {numbers:?}");
}

/// Restores the members, and gives the scene's relay up once they have its last trades and not the page before. Returns the
/// file of the other relay's last trades.
fn give_up_after_the_last_file(scene: &mut Scene) -> FileId {
    let page = scene.cluster.judge.lock().trades[&15].0 / PAGE_EPOCHS;
    let [trades, before] =
        [(Kind::Trades, page), (Kind::Page, page - 1)].map(|(kind, page)| FileId { kind, page });
    scene
        .relay
        .withheld
        .lock()
        .extend([before, FileId { kind: Kind::Trades, ..before }].map(|id| (id, Lack::Busy)));
    scene.restore(&ALL);
    let has_them = |id| scene.cluster.history(id).contains_key(&trades);
    eventually("its last trades have come", || ALL.into_iter().all(has_them).then_some(()));
    scene.stop_relay();
    scene.cluster.recover(&[&scene.relay.listed]);
    FileId { page: scene.cluster.judge.lock().trades[&10].0 / PAGE_EPOCHS, ..trades }
}

fn give_up_after_the_newest_page(mut scene: Scene, meanwhile: impl FnOnce(&mut Cluster)) {
    let last_trade = scene.cluster.judge.lock().trades.last_key_value().unwrap().1.0;
    let has_open_trades = last_trade / PAGE_EPOCHS == scene.last_signed().next().0 / PAGE_EPOCHS;
    scene.relay.withholds_files.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    eventually("its page is taken back", || (scene.cluster.status(0).trades == 15).then_some(()));
    scene.stop_relay();
    scene.cluster.judge.lock().may_branch = true;
    scene.cluster.judge.lock().may_replay_lost = true;
    meanwhile(&mut scene.cluster);
    scene.cluster.recover(&[&scene.relay.listed]);
    let recovered = scene.cluster.recovered().unwrap();
    assert_eq!((recovered.trades, recovered.gap.len()), (10, 0));
    assert_eq!(recovered.salvaged.len(), usize::from(has_open_trades), "its newest page is dropped");
    scene.cluster.kill(&ALL);
    scene.restart_relay();
    start_all(&mut scene.cluster);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn what_a_witness_holds_is_fetched_before_a_later_head_can_cut_it_off() {
    let (mut scene, _behind) = with_a_relay_behind(true);
    let file = scene.cluster.feed_file();
    let report =
        scene.cluster.runtime.block_on(inspect(&file.feed, &scene.cluster.witnesses[0].address)).unwrap();
    let last = report.newest.unwrap().1.head.epoch.0 / PAGE_EPOCHS - 1;
    scene.relay.withholds_files.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    eventually("its page is taken back", || (scene.cluster.status(0).trades == 15).then_some(()));
    let has_both_files = |id| scene.cluster.history(id).keys().filter(|file| file.page == last).count() == 2;
    assert!(ALL.into_iter().any(has_both_files));
}

#[test]
#[ignore = "long"]
fn a_history_that_was_given_up_is_not_taken_back_for_answering_first() {
    let stale_address = fresh_addresses().address;
    let mut scene = Scene::start(std::slice::from_ref(&stale_address));
    let stale = listening(&scene.cluster, 0);
    scene.cut_relay_off();
    drop(scene.cluster.sign_unacknowledged("given up", 3));
    scene.cluster.wait_for_compaction();
    stale.catch_up(&scene.cluster);
    drop(stale);
    scene.cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.wipe(id));
    scene.restart_relay();
    scene.cluster.judge.lock().may_branch = true;
    scene.restore(&ALL);
    scene.cluster.recover(&[&stale_address]);
    scene.cluster.stream("kept").publish(5);

    scene.lose(&ALL);
    let _stale = listening(&scene.cluster, 0);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    scene.cluster.wait_until_any_says("no answer from relay");
    thread::sleep(3 * QUIET);
    assert_eq!(scene.cluster.status(0).trades, 5);
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    assert_eq!(scene.cluster.recovered().unwrap().trades, 10);
}

#[test]
#[ignore = "long"]
fn nor_does_a_member_that_was_given_up_bring_it_back() {
    restore_beside_a_member_that_was_given_up(false);
}

#[test]
#[ignore = "long"]
fn not_even_beside_a_relay_that_has_fewer_epochs_of_the_present_one() {
    restore_beside_a_member_that_was_given_up(true);
}

/// Both histories have eight trades, so the count does not show that the log's streams are of the other.
fn restore_beside_a_member_that_was_given_up(has_short_relay: bool) {
    let stale_address = fresh_addresses().address;
    let mut scene = Scene::start(std::slice::from_ref(&stale_address));
    let stale = listening(&scene.cluster, 0);
    scene.cut_relay_off();
    drop(scene.cluster.sign_unacknowledged("given up", 3));
    let lost = scene.cluster.judge.lock().trades[&8].0;
    scene.cluster.wait_for_compaction();
    drop(stale);
    scene.cluster.kill(&ALL);
    let open = scene.cluster.feed_file().feed.epoch_at(RealHost.wall_ns()).unwrap();
    let unsigned = scene.last_signed().next().0..open.0;
    scene.cluster.judge.lock().unsigned_at_loss = unsigned;
    scene.cluster.judge.lock().wanted = Some((lost + 1, None));
    scene.restart_relay();
    scene.cluster.judge.lock().may_branch = true;
    let Scene { cluster, backup, .. } = &mut scene;
    for id in [0, 1] {
        cluster.wipe(id);
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), backup)).unwrap();
        cluster.restart(id);
    }
    cluster.recover(&[&stale_address, &cluster.operator().members()[&2].address]);
    assert_eq!(cluster.recovered().unwrap().trades, 5);
    let page = cluster.stream("kept").publish(3).epoch / PAGE_EPOCHS;
    cluster.wait_for_compaction();

    scene.lose(&[0, 1]);
    let short = scene.cluster.judge.lock().wanted.take().unwrap().1.unwrap();
    let _short = has_short_relay.then(|| stuck_relay(&scene.cluster, &stale_address, short));
    let _stale = (!has_short_relay).then(|| listening(&scene.cluster, 0));
    scene.cluster.judge.lock().may_replay_lost = true;
    scene.cluster.restart(2);
    scene.restore(&[0, 1]);
    let cluster = scene.cluster;
    let recovered = cluster.recovered().unwrap();
    assert_eq!((recovered.serial, recovered.trades, recovered.gap.len()), (2048, 8, 0));
    assert!(ALL.iter().any(|id| cluster.history(*id).contains_key(&FileId { kind: Kind::Trades, page })));
    let resume = tickproof_publisher::Start::Resume { first_unseen_row: u64::MAX };
    let next_row = |name| cluster.open(&cluster.publisher_file(), name, resume).publisher.next_row();
    assert_eq!(["kept", "given up"].map(next_row), [4, 1]);
    cluster.finish(8);
}

#[test]
#[ignore = "long"]
fn a_relay_that_was_given_up_holds_no_restore_with_its_own_files_of_a_gap() {
    let stale_address = fresh_addresses().address;
    let mut scene = Scene::start(std::slice::from_ref(&stale_address));
    let stale = listening(&scene.cluster, 0);
    scene.cut_relay_off();
    drop(scene.cluster.sign_unacknowledged("given up", 3));
    let page = scene.cluster.judge.lock().trades[&8].0 / PAGE_EPOCHS;
    scene.cluster.wait_for_compaction();
    stale.catch_up(&scene.cluster);
    drop(stale);
    scene.cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.wipe(id));
    scene.restart_relay();
    scene.cluster.judge.lock().may_branch = true;
    scene.restore(&ALL);
    scene.cluster.recover(&[&stale_address]);
    scene.cluster.recovered();
    scene.cluster.stream("kept").publish(5);

    scene.lose(&ALL);
    let _stale = listening(&scene.cluster, 0);
    scene.relay.withheld.lock().insert(FileId { kind: Kind::Trades, page }, Lack::Expired);
    scene.cluster.allow_loss();
    scene.restore(&ALL);
    let recovered = scene.cluster.recovered().unwrap();
    assert_eq!((recovered.trades, recovered.gap.len()), (10, 1));
}

#[test]
#[ignore = "long"]
fn a_second_history_halts_the_feed_after_its_epochs_have_expired() {
    let mut cluster = Cluster::init(3, vec![fresh_addresses().address]);
    for id in ALL {
        let path = cluster.dir.path().join(format!("exchange-{id}/node.toml"));
        std::fs::write(&path, "retention_s = 2\n".to_owned() + &std::fs::read_to_string(&path).unwrap())
            .unwrap();
    }
    let keeper = listening(&cluster, 0);
    start_all(&mut cluster);
    cluster.witnesses[0].wait_until_ready();
    cluster.kill(&ALL);
    let image = cluster.witnesses[0].image();
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    start_all(&mut cluster);
    drop(cluster.sign_unacknowledged("lost", 5));
    cluster.wait_for_compaction();
    drop(keeper);
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    cluster.witnesses[0].put_back(image.path());
    cluster.start_witnesses();
    start_all(&mut cluster);
    // Members remember 512 heads.
    (0..7).for_each(|_| cluster.wait_for_compaction());
    let _keeper = listening(&cluster, 0);
    cluster.wait_until_any_says("not in this exchange's history");
}
