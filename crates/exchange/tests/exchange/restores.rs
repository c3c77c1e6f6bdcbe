//! Every node is restored from a copy, and only witnesses or relays know what was signed since.

use std::sync::Arc;
use std::sync::mpsc::channel;

use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Keyring};
use tickproof_exchange::{DEFAULT_KEY_LIFE, Host, RealHost, Topology};
use tickproof_feed::wire::Request;
use tickproof_forest::{FileId, Forest, Kind, PAGE_EPOCHS, Retention, View};
use tickproof_publisher::{Publisher, Start};

use crate::cluster::{Cluster, PATIENCE, QUIET, copy_folder, eventually, fresh_addresses, topology};
use crate::machine::names;
use crate::relay::{Relay, relay_with_checkpoint, stalling_relay, stuck_relay};

const ALL: [u64; 3] = [0, 1, 2];

pub fn start_all(cluster: &mut Cluster) {
    ALL.into_iter().for_each(|id| cluster.restart(id));
}

pub fn copy(cluster: &Cluster, id: u64) {
    copy_folder(&cluster.data_dir(id), &cluster.dir.path().join(format!("copy-{id}")));
}

pub fn put_back(cluster: &Cluster, id: u64) {
    cluster.wipe(id);
    copy_folder(&cluster.dir.path().join(format!("copy-{id}")), &cluster.data_dir(id));
}

/// An exchange with five trades, and copies of its stopped nodes' folders.
fn copied() -> Cluster {
    let cluster = Cluster::start(3);
    cluster.stream("before").publish(5);
    restart_with_copies(cluster)
}

fn restart_with_copies(mut cluster: Cluster) -> Cluster {
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    start_all(&mut cluster);
    cluster.wait_until_all_serve();
    cluster
}

/// Stops the exchange once the witnesses have all that it signed, and puts the copies back.
pub fn put_copies_back(cluster: &mut Cluster) {
    cluster.join_only(&[]);
    cluster.assert_halted();
    cluster.witnesses.iter().for_each(|witness| witness.catch_up(cluster));
    cluster.kill(&ALL);
    cluster.heal();
    ALL.into_iter().for_each(|id| put_back(cluster, id));
}

#[test]
#[ignore = "long"]
fn the_folders_of_init_sign_nothing_before_a_witness_answers_if_they_are_deployed_again() {
    deploy_twice(Cluster::new(&Topology {
        genesis_ns: Some(RealHost.wall_ns() - 61_000_000_000),
        epoch_ms: 100,
        ..topology(3, 1)
    }));
}

#[test]
#[ignore = "long"]
fn nor_do_they_in_the_feeds_first_minute() {
    deploy_twice(Cluster::init(3, Vec::new()));
}

fn deploy_twice(mut cluster: Cluster) {
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    start_all(&mut cluster);
    cluster.stream("before").publish(5);
    put_copies_back(&mut cluster);
    cluster.stop_witnesses();

    start_all(&mut cluster);
    eventually("they wait for a witness", || {
        let statuses = ALL.map(|id| cluster.status(id));
        assert!(statuses.iter().all(|status| status.next_epoch == 0), "they sign again");
        statuses
            .into_iter()
            .filter_map(|status| status.waiting)
            .find(|why| why.contains("are not old copies"))
    });
    cluster.start_witnesses();
    cluster.recover(&[]);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_restored_exchange_takes_back_what_a_relay_holds() {
    for pages_later in [false, true] {
        let mut cluster = copied();
        let mut stream = cluster.stream("after");
        let lost = stream.publish(5);
        if pages_later {
            cluster.wait_for_compaction();
        }
        put_copies_back(&mut cluster);
        start_all(&mut cluster);
        cluster.recover(&[]);

        assert!(stream.next(PATIENCE).unwrap().is_err());
        let (file, resume) = (cluster.publisher_file(), Start::Resume { first_unseen_row: u64::MAX });
        let resumed = cluster.runtime.block_on(Publisher::open(&file, "after", resume));
        assert_eq!(resumed.unwrap().0.next_row(), 6);
        assert_eq!(cluster.stream("new").publish(5).first_seq, 11);

        let trades = FileId { kind: Kind::Trades, page: lost.epoch / PAGE_EPOCHS };
        for id in ALL {
            eventually("the trades are on the exchange's disks again", || {
                cluster.history(id).remove(&trades)
            });
        }
        // The relay follows on, and the log that holds the taking back opens again.
        cluster.witnesses[0].catch_up(&cluster);
        cluster.kill(&ALL);
        start_all(&mut cluster);
        cluster.finish(15);
    }
}

#[test]
#[ignore = "long"]
fn a_key_that_was_lost_in_a_restore_is_replaced_by_a_later_one() {
    let mut cluster = copied();
    let operator = cluster.operator();
    assert_eq!(cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap(), 2);
    cluster.stream("after").publish(5);
    put_copies_back(&mut cluster);
    start_all(&mut cluster);
    cluster.recover(&[]);
    assert_eq!(cluster.recovered().unwrap().serial, 1024);
    assert_eq!(cluster.stream("new").publish(5).first_seq, 11);
    cluster.witnesses[0].catch_up(&cluster);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn another_history_that_a_relay_shows_halts_the_feed_although_the_witness_was_rolled_back_too() {
    let mut cluster =
        Cluster::running(&Topology { relays: vec![fresh_addresses().address], ..topology(3, 1) });
    // It answers nobody as yet.
    let relay = Relay::start(&cluster, 0);
    cluster.stream("before").publish(5);
    cluster.kill(&ALL);
    let image = cluster.witnesses[0].image();
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    start_all(&mut cluster);
    cluster.stream("after").publish(5);
    relay.catch_up(&cluster);
    put_copies_back(&mut cluster);
    cluster.witnesses[0].put_back(image.path());
    cluster.start_witnesses();
    start_all(&mut cluster);
    cluster.wait_until_all_serve();

    relay.listen();
    for _ in 0..2 {
        ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "is not in this exchange's history"));
        cluster.assert_halted();
        // A restart does not lift it.
        cluster.kill(&ALL);
        start_all(&mut cluster);
    }
    let operator = cluster.operator();
    let refusal = cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap_err();
    assert!(refusal.to_string().contains("recover --without"), "{refusal}");
    cluster.recover(&[]);
    cluster.assert_halted();
    cluster.recover(&[&cluster.feed_file().relays[0]]);
    assert_eq!(cluster.recovered().unwrap().serial, 3072, "it passes for a branch of both histories");
    cluster.wait_until_all_serve();
}

/// Stops the nodes once they have signed the judge's wanted epoch, and gives up what they signed after it. The view
/// has files of its own, which outlast the members' folders.
pub fn stop_and_keep_only_the_wanted(cluster: &mut Cluster, running: &[u64]) -> Arc<View> {
    let view = eventually("it is signed", || cluster.judge.lock().wanted.as_mut()?.1.take());
    cluster.kill(running);
    let mut judge = cluster.judge.lock();
    judge.heads.retain(|epoch, _| *epoch < view.end().0);
    judge.trades.retain(|_, (epoch, _)| *epoch < view.end().0);
    let (feed, keyring) = (*view.feed(), &mut Keyring::new(*view.feed(), 0));
    let mut own = Forest::create(cluster.dir.path().join("wanted"), feed, Retention::FOR_EVER).unwrap();
    for (_, signed) in judge.epochs.range(..view.end().0) {
        own.follow(signed.clone(), keyring).unwrap();
    }
    own.flush().unwrap();
    own.view()
}

/// The copies have sealed the epoch and not recorded it. The leader builds it as the witness holds it, and the others do not.
#[test]
#[ignore = "long"]
fn a_head_that_only_a_witness_shows_is_kept_although_a_majority_builds_another() {
    let mut cluster = Cluster::start(3);
    let (mut stream, [leader, b, c]) = (cluster.stream("a"), cluster.roles());
    let miscompute = |cluster: &Cluster, from| {
        [b, c].iter().for_each(|id| *cluster.machines[id].miscomputes_from.lock() = from);
    };
    cluster.kill(&[c]);
    miscompute(&cluster, Some(Epoch(0)));
    stream.send(5);
    cluster.wait_for_reason(leader, "has built another head");
    let newest = cluster.status(leader).next_epoch + 1;
    // A later start keeps only the epochs that a majority has closed, and the witness has marked.
    std::thread::sleep(QUIET / 3);
    // The leader's log ends up the longest, so it leads again.
    cluster.stop(b);
    stream.assert_unacknowledged();
    drop(stream);
    cluster.assert_halted();
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    let image = cluster.witnesses[0].image();

    miscompute(&cluster, None);
    cluster.judge.lock().wanted = Some((newest, None));
    cluster.restart(b);
    let view = stop_and_keep_only_the_wanted(&mut cluster, &[leader, b]);
    cluster.witnesses[0].put_back(image.path());
    cluster.witnesses[0].advance_to(view);
    cluster.start_witnesses();
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    miscompute(&cluster, Some(Epoch(0)));
    start_all(&mut cluster);
    eventually("it is signed again", || ALL.into_iter().find(|id| cluster.status(*id).next_epoch > newest));
    cluster.kill(&ALL);
    miscompute(&cluster, None);
    cluster.judge.lock().check();
    start_all(&mut cluster);
    cluster.finish(5);
}

/// The leader's copy ends in trades that were never committed, and the witness's newest epoch is among theirs.
#[test]
#[ignore = "long"]
fn a_node_that_is_the_last_to_take_history_back_is_not_taken_for_faulty() {
    let all = [0, 1, 2, 3, 4];
    let mut cluster = Cluster::start(5);
    let (mut stream, [leader, late, c, d, e]) = (cluster.stream("a"), cluster.roles());
    let (feed, (logging, logged)) = (cluster.feed_file().feed, channel());
    *cluster.machines[&leader].on_write.lock() = Some(Box::new(move |bytes| {
        if names(bytes, "COPPER") {
            logging.send(feed.epoch_at(RealHost.wall_ns()).unwrap().0).ok();
        }
    }));
    cluster.join_only(&[]);
    cluster.send_to_the_cut_off(leader, &mut stream, 5);
    stream.assert_unacknowledged();
    drop(stream);
    // After a stall the trades lie in a later epoch. Unless the witness has that one, a restore may rightly keep them.
    let soon = cluster.status(leader).next_epoch + 3;
    cluster.kill(&[leader]);
    let newest = logged.try_iter().fold(soon, u64::max);
    all.into_iter().for_each(|id| copy(&cluster, id));
    let image = cluster.witnesses[0].image();

    cluster.judge.lock().wanted = Some((newest, None));
    cluster.heal();
    let view = stop_and_keep_only_the_wanted(&mut cluster, &[late, c, d, e]);
    cluster.witnesses[0].put_back(image.path());
    cluster.witnesses[0].advance_to(view);
    let trades = cluster.judge.lock().trades.len() as u64;
    for id in all {
        put_back(&cluster, id);
        cluster.restart(id);
    }
    eventually("it has applied the copies' logs", || cluster.status(late).serving.then_some(()));
    cluster.cut(&[leader], &[late]);
    cluster.start_witnesses();
    cluster.recover(&[]);
    cluster.wait_for_compaction();
    cluster.heal();
    cluster.finish(trades);
}

/// A stopped exchange whose copies are older than five trades and the key that signed them, and the view that has both.
/// Its witness is erased and stopped.
fn older_than_a_key(relays: &[String]) -> (Cluster, Arc<View>) {
    let mut cluster = Cluster::init(3, relays.to_vec());
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    start_all(&mut cluster);
    assert_eq!(cluster.runtime.block_on(cluster.operator().rotate_key(DEFAULT_KEY_LIFE)).unwrap(), 2);
    cluster.stream("a").publish(5);
    let mut judge = cluster.judge.lock();
    // Late in its page, so that there is much to hand over.
    judge.wanted =
        Some(((judge.heads.len() as u64 + 2).next_multiple_of(PAGE_EPOCHS) + PAGE_EPOCHS - 2, None));
    drop(judge);
    let view = stop_and_keep_only_the_wanted(&mut cluster, &ALL);
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    cluster.stop_witnesses();
    cluster.witnesses[0].wipe();
    cluster.allow_loss();
    (cluster, view)
}

/// The witness returns once the members have seen a listed relay's head.
fn start_beside_listed_relays(cluster: &mut Cluster) {
    start_all(cluster);
    cluster.wait_until_any_says("whose log lacks it");
    cluster.start_witnesses();
}

#[test]
#[ignore = "long"]
fn relays_that_stall_hold_up_no_other_that_hands_history_back() {
    let mut relays = [(); 4].map(|()| fresh_addresses().address);
    // They are asked in this order.
    relays.sort();
    let (mut cluster, view) = older_than_a_key(&relays);
    let _honest = stuck_relay(&cluster, &relays[3], view);
    relays[..3].iter().for_each(|address| stalling_relay(&cluster, address, &relays[3]));
    start_beside_listed_relays(&mut cluster);
    cluster.recover(&[]);
    cluster.recovered().unwrap();
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_key_that_gives_a_history_up_is_later_than_any_that_a_relay_has_shown() {
    let (listed, hidden) = ([fresh_addresses().address], fresh_addresses().address);
    let (mut cluster, view) = older_than_a_key(&listed);
    let _source = stuck_relay(&cluster, &hidden, view);
    stalling_relay(&cluster, &listed[0], &hidden);
    start_beside_listed_relays(&mut cluster);
    // The operator's file may be as old as the copies.
    let path = cluster.dir.path().join("operator.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("key_serial = 2", "")).unwrap();
    cluster.recover(&[&listed[0]]);
    assert_eq!(cluster.recovered().unwrap().serial, 1024);
}

/// A false checkpoint may have unpacked to gigabytes, and the relay could keep those in memory by stalling on its epochs.
#[test]
#[ignore = "long"]
fn a_relay_whose_checkpoint_is_false_is_asked_for_nothing_more() {
    let mut relays = [(); 2].map(|()| fresh_addresses().address);
    relays.sort();
    let (mut cluster, view) = older_than_a_key(&relays);
    let mut checkpoint = view.checkpoint().unwrap().to_bytes();
    *checkpoint.last_mut().unwrap() ^= 1;
    let _honest = stuck_relay(&cluster, &relays[1], view);
    let asked = relay_with_checkpoint(&cluster, &relays[0], &relays[1], &checkpoint);
    start_beside_listed_relays(&mut cluster);
    cluster.recover(&[]);
    cluster.recovered().unwrap();
    let asked = asked.lock().clone();
    assert!(asked.contains(&Request::Checkpoint) && !asked.iter().any(|it| matches!(it, Request::Epochs(_))));
    cluster.finish(5);
}
