//! No new disk, rollback or stranger hides a witness from a cold start or a restore.

use std::fs;

use tickproof_exchange::{NodeId, Topology};
use tickproof_feed::wire::{MAX_REQUEST_BYTES, Reply, connect, read_reply};
use tickproof_feed::{Config, Credentials, Follower};
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::amendments::bust;
use crate::cluster::{Cluster, PATIENCE, eventually, fresh_addresses, topology, witnessed_by};
use crate::relay::{Relay, stale_relay};
use crate::restores::{copy, put_back, put_copies_back, start_all};
use crate::scene::ALL;

fn take_images(cluster: &mut Cluster) {
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| copy(cluster, id));
    start_all(cluster);
    cluster.wait_until_all_serve();
}

/// The members must come to give this reason, and until then none may be ready.
fn assert_held(cluster: &Cluster, reason: &str) {
    eventually("they wait", || {
        let statuses = ALL.map(|id| cluster.status(id));
        assert!(statuses.iter().all(|it| !it.leading || it.waiting.is_some()), "they sign");
        statuses.into_iter().filter_map(|it| it.waiting).find(|why| why.contains(reason))
    });
}

fn assert_held_by(cluster: &Cluster, witness: usize) {
    assert_held(cluster, &cluster.witnesses[witness].address);
}

fn with_a_listed_relay(witnesses: usize) -> Cluster {
    Cluster::running(&Topology { relays: vec![fresh_addresses().address], ..topology(3, witnesses) })
}

fn renew_each_disk(cluster: &mut Cluster) {
    for id in ALL {
        cluster.stop(id);
        cluster.wipe(id);
        cluster.restart(id);
        cluster.wait_until_all_serve();
        cluster.wait_for_compaction();
    }
}

#[test]
#[ignore = "long"]
fn nothing_passes_for_acknowledged_that_only_a_listed_relay_and_one_witness_of_three_have() {
    let mut cluster = with_a_listed_relay(3);
    let listed = Relay::start(&cluster, 0);
    listed.listen();
    cluster.stream("first").publish(5);
    let file = PublisherFile { patience_s: 5, ..cluster.amender("control") };
    let mut stream = cluster.open(&file, "held", Start::New);
    cluster.witnesses[1..].iter_mut().for_each(|witness| witness.cut_off());
    stream.send(5);
    let resume = |cluster: &Cluster| {
        cluster.runtime.block_on(Publisher::open(&file, "held", Start::Resume { first_unseen_row: 1 }))
    };
    let errors = [
        stream.next(PATIENCE).unwrap().unwrap_err(),
        resume(&cluster).err().expect("a resume takes the rows as acknowledged").to_string(),
        cluster.amend(&file, &[bust(2)]).unwrap_err(),
    ];
    let names_both = |error: &String| cluster.witnesses[1..].iter().all(|it| error.contains(&it.address));
    assert!(errors.iter().all(names_both), "{errors:?}");

    cluster.witnesses[1].stop();
    cluster.witnesses[1].start();
    assert_eq!(eventually("it resumes", || resume(&cluster).ok()).0.next_row(), 6);
    assert!(eventually("it amends", || cluster.amend(&file, &[bust(2)]).ok())[0].is_repeat);
    cluster.finish(10);
}

#[test]
fn a_feed_that_has_signed_needs_its_witnesses_in_its_first_minute() {
    let mut cluster = Cluster::start(3);
    cluster.kill(&ALL);
    cluster.stop_witnesses();
    start_all(&mut cluster);
    assert_held_by(&cluster, 0);
}

#[test]
#[ignore = "long"]
fn members_that_each_get_a_new_disk_remember_a_witness_that_was_added() {
    let mut cluster = Cluster::start(3);
    cluster.add_witness(None);
    renew_each_disk(&mut cluster);
    cluster.witnesses[1].cut_off();
    cluster.sign_unacknowledged("held", 5).assert_unacknowledged();
    cluster.kill(&ALL);
    cluster.witnesses[1].stop();
    start_all(&mut cluster);
    assert_held_by(&cluster, 1);
}

/// Of the two witnesses that have the trades, one is erased, and the images do not know the other.
#[test]
#[ignore = "long"]
fn members_that_are_rolled_back_to_before_a_witness_was_added_wait_for_it() {
    let mut cluster = Cluster::with_witnesses(3, 2);
    take_images(&mut cluster);
    cluster.add_witness(None);
    cluster.witnesses[0].stop();
    cluster.stream("later").publish(5);
    cluster.join_only(&[]);
    cluster.assert_halted();
    cluster.witnesses[2].catch_up(&cluster);
    cluster.kill(&ALL);
    cluster.heal();
    cluster.stop_witnesses();
    cluster.witnesses[1].wipe();
    cluster.witnesses[..2].iter_mut().for_each(|witness| witness.start());
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_held(&cluster, "`tickproof recover");
    cluster.recover(&[]);
    assert_held_by(&cluster, 2);
    cluster.witnesses[2].start();
    cluster.finish(5);
}

/// As behind a load balancer, its address leads to a relay that is behind.
#[test]
#[ignore = "long"]
fn no_other_relay_at_its_address_answers_for_a_witness() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    cluster.witnesses[1].stop();
    let stranger = stale_relay(&cluster, &cluster.witnesses[1].address);
    cluster.kill(&ALL);
    cluster.witnesses[2].stop();
    start_all(&mut cluster);
    assert_held_by(&cluster, 1);
    drop(stranger);
    cluster.witnesses[1].start();
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn nor_does_a_listed_relay_that_is_behind() {
    let mut cluster = with_a_listed_relay(1);
    let _behind = stale_relay(&cluster, &cluster.feed_file().relays[0]);
    take_images(&mut cluster);
    cluster.stream("acknowledged").publish(5);
    put_copies_back(&mut cluster);
    cluster.stop_witnesses();
    start_all(&mut cluster);
    assert_held_by(&cluster, 0);
}

/// Every call to the listed address reaches the relay that is behind.
#[test]
#[ignore = "long"]
fn a_relay_that_shares_its_address_shows_its_head_unasked() {
    let mut cluster = with_a_listed_relay(1);
    let (file, dir) = (cluster.feed_file(), cluster.dir.path().to_owned());
    let _behind = stale_relay(&cluster, &file.relays[0]);
    take_images(&mut cluster);
    let credentials = Some(Credentials::load(&dir.join("relay-0.toml"), &file.feed).unwrap());
    let hidden =
        Follower::start(Config { credentials, ..Config::new(file, dir.join("hidden")) }, |_| {}).unwrap();
    cluster.wait_for_compaction();
    eventually("it has the feed", || hidden.ready().ok());
    cluster.kill(&ALL);
    cluster.stop_witnesses();
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_held(&cluster, "whose log lacks it");
}

#[test]
#[ignore = "long"]
fn witnesses_with_new_folders_confirm_no_cold_start_and_a_recovery_goes_on_from_there() {
    let mut cluster = Cluster::start(3);
    cluster.stream("first").publish(5);
    cluster.kill(&ALL);
    cluster.stop_witnesses();
    cluster.witnesses[0].wipe();
    // It has the members' history by the time that it answers.
    cluster.witnesses[0].follow();
    start_all(&mut cluster);
    eventually("they serve", || ALL.into_iter().all(|id| cluster.status(id).serving).then_some(()));
    cluster.assert_halted();
    cluster.witnesses[0].listen();
    cluster.assert_halted();
    assert_held_by(&cluster, 0);
    cluster.recover(&[]);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn one_new_folder_of_three_holds_no_cold_start_and_a_stream_resumes_after_that() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    cluster.stream("first").publish(5);
    cluster.wait_for_compaction();
    cluster.kill(&ALL);
    cluster.witnesses[1].stop();
    cluster.witnesses[1].wipe();
    cluster.witnesses[1].start();
    start_all(&mut cluster);
    let resumed = cluster.open(&cluster.publisher_file(), "first", Start::Resume { first_unseen_row: 1 });
    assert_eq!(resumed.publisher.next_row(), 6);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_member_that_was_down_voids_the_credentials_of_a_removed_witness() {
    let mut cluster = Cluster::start(3);
    let (removed, [.., absent]) = (cluster.add_witness(None), cluster.roles::<3>());
    let (feed, member) = (cluster.feed_file().feed, cluster.node_file(absent).addresses.feed);
    cluster.stop(absent);
    cluster.runtime.block_on(cluster.operator().change_witnesses(None, Some(&removed))).unwrap();
    cluster.runtime.block_on(cluster.operator().remove_own_relay(&removed)).unwrap();
    cluster.restart(absent);
    cluster.wait_until_all_serve();
    let credentials = Credentials::load(&cluster.dir.path().join(format!("{removed}.toml")), &feed).unwrap();
    let link = async || {
        let mut socket = connect(&member, (feed.id, 1), true, Some(&credentials)).await?;
        read_reply(&mut socket, MAX_REQUEST_BYTES).await
    };
    let is_stranger = || matches!(cluster.runtime.block_on(link()), Ok(Reply::Welcome(it)) if it.stranger);
    eventually("it is a stranger there", || is_stranger().then_some(()));
}

#[test]
fn the_witnesses_that_init_names_count_from_the_start_and_are_called_as_they_are_spelt() {
    let (archive, other) = (format!("tls://{}", fresh_addresses().feed), fresh_addresses().feed);
    let mut cluster =
        Cluster::stopped(&Topology { archive: Some(archive.clone()), ..witnessed_by(1, &other) });
    cluster.restart(0);
    eventually("it has its log", || cluster.status(0).witnesses.contains(&other).then_some(()));
    assert_eq!(cluster.status(0).witnesses.all(), [archive, other].into());
}

/// Loses every member, and the first witness's disk. Only a witness that was added, and is down, has the last five trades.
/// It is in the backup or else in the operator's folder. The members that are not `restored` start empty.
fn restore_without_the_added_witness(is_in_backup: bool, restored: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::start(3);
    let [backup, path] = ["backup", "operator.toml"].map(|name| cluster.dir.path().join(name));
    let back_up =
        |cluster: &Cluster| drop(cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap());
    cluster.stream("before").publish(5);
    back_up(&cluster);
    // Credentials that are never used hold nothing up.
    cluster.own_relay();
    let earlier = fs::read(&path).unwrap();
    cluster.add_witness(None);
    if is_in_backup {
        back_up(&cluster);
        fs::write(&path, earlier).unwrap();
    }
    cluster.stream("after").publish(5);
    cluster.join_only(&[]);
    cluster.assert_halted();
    cluster.witnesses[1].catch_up(&cluster);
    cluster.kill(&ALL);
    cluster.heal();
    cluster.stop_witnesses();
    cluster.witnesses[0].wipe();
    cluster.witnesses[0].start();
    // Either the log or `operator.toml` names only that one.
    cluster.allow_loss();
    for id in ALL {
        cluster.wipe(id);
        let restore =
            || cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup));
        restored.contains(&id).then(restore).transpose().unwrap();
        cluster.restart(id);
    }
    cluster.recover(&[]);
    assert_wait_for_the_added_witness(&cluster, &ALL);
    cluster
}

fn assert_wait_for_the_added_witness(cluster: &Cluster, members: &[NodeId]) {
    let reason = format!("no answer from relay {},", cluster.witnesses[1].address);
    let signed = cluster.judge.lock().heads.len();
    let says = |id: &NodeId| cluster.status(*id).waiting.is_some_and(|why| why.contains(&reason));
    eventually("they wait for it", || {
        assert_eq!(cluster.judge.lock().heads.len(), signed, "they went on without it");
        members.iter().all(says).then_some(())
    });
}

fn finish_with_the_added_witness(mut cluster: Cluster) {
    cluster.witnesses[1].start();
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_restore_waits_for_a_witness_that_came_after_the_backup_and_not_for_unused_credentials() {
    finish_with_the_added_witness(restore_without_the_added_witness(false, &ALL));
}

#[test]
#[ignore = "long"]
fn so_it_does_for_one_that_only_the_backup_knows_of() {
    finish_with_the_added_witness(restore_without_the_added_witness(true, &ALL));
}

#[test]
#[ignore = "long"]
fn so_do_empty_members_beside_one_that_is_restored_and_after_they_restart_without_that() {
    let mut cluster = restore_without_the_added_witness(true, &[0]);
    cluster.kill(&ALL);
    [1, 2].into_iter().for_each(|id| cluster.restart(id));
    cluster.recover_without(&[0]);
    assert_wait_for_the_added_witness(&cluster, &[1, 2]);
    finish_with_the_added_witness(cluster);
}

#[test]
#[ignore = "long"]
fn a_witness_that_was_replaced_since_the_backup_is_neither_awaited_nor_counted_as_lost() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let (backup, [replaced, lost]) =
        (cluster.dir.path().join("backup"), [2, 1].map(|at| cluster.witnesses[at].address.clone()));
    cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    cluster.add_witness(Some(&replaced));
    drop(cluster.witnesses.remove(2));
    cluster.stream("since").publish(5);
    cluster.join_only(&[]);
    cluster.assert_halted();
    cluster.witnesses.iter().for_each(|witness| witness.catch_up(&cluster));
    cluster.kill(&ALL);
    cluster.heal();
    drop(cluster.witnesses.remove(1));
    for id in ALL {
        cluster.wipe(id);
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
        cluster.restart(id);
    }
    cluster.recover(&[&lost]);
    assert_eq!(cluster.recovered().unwrap().trades, 5);
}
