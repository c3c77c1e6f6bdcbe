//! A file is taken on a member's word, or given up as expired, only once every member has said what it holds.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::{fs, thread};

use tickproof_core::Epoch;
use tickproof_exchange::{FileSet, NodeId};
use tickproof_forest::{FileId, Forest, Kind, PAGE_EPOCHS, Retention};
use tickproof_publisher::Start;

use crate::cluster::{Cluster, QUIET, eventually, fresh_addresses};

const FIRST_PAGE: FileId = FileId { kind: Kind::Page, page: 0 };
const NEW: NodeId = 3;

/// Until the first pages have left every node's memory, and any retention of a second.
fn wait_for_old_pages(cluster: &Cluster) {
    eventually("pages end", || {
        (0..3).all(|id| cluster.status(id).next_epoch > 8 * PAGE_EPOCHS).then_some(())
    });
}

/// The last of the three members is dead, and it alone has the proof of the first page.
fn with_a_proof_at_one_member() -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::start_alone(3);
    wait_for_old_pages(&cluster);
    let roles @ [leader, other, keeper] = cluster.roles();
    cluster.kill(&[keeper]);
    cluster.damage(&[leader, other], FIRST_PAGE.prover());
    (cluster, roles)
}

/// Starts a member that takes calls and makes none, so it stays starting until it is [released](release).
fn restart_refusing(cluster: &mut Cluster, id: NodeId) {
    *cluster.machines[&id].muzzle.lock() = Some(Box::new(|| true));
    cluster.restart(id);
}

fn release(cluster: &Cluster, id: NodeId) {
    *cluster.machines[&id].muzzle.lock() = None;
    eventually("it serves", || cluster.status(id).serving.then_some(()));
}

fn start_successor(cluster: &mut Cluster) {
    cluster.runtime.block_on(cluster.operator().prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(NEW);
}

/// Backs up into one folder. Returns how many files it reports as missing and as a gap, and those that it holds.
fn back_up(cluster: &Cluster) -> ([u64; 2], BTreeSet<FileId>) {
    let dir = cluster.dir.path().join("backup");
    let copied = cluster.runtime.block_on(cluster.operator().backup(&dir)).unwrap();
    let copy = Forest::create(dir.join("forest"), cluster.feed_file().feed, Retention::FOR_EVER).unwrap();
    ([copied.missing.len(), copied.gap.len()], copy.archive().files().collect())
}

#[test]
#[ignore = "long"]
fn a_member_takes_no_word_while_another_is_dead_or_refuses() {
    let (mut cluster, [_, old, keeper]) = with_a_proof_at_one_member();
    start_successor(&mut cluster);
    let mut operator = cluster.operator();
    let replacing = cluster.runtime.spawn(async move { operator.replace_member(old, NEW).await });
    let edge = FIRST_PAGE.prover().prover();
    eventually("it reaches the gap", || cluster.history(NEW).remove(&edge));
    let assert_waits = |cluster: &Cluster, why| {
        thread::sleep(4 * QUIET);
        assert!(!cluster.history(NEW).contains_key(&FIRST_PAGE), "it took a word while a member {why}");
    };
    assert_waits(&cluster, "was dead");
    restart_refusing(&mut cluster, keeper);
    assert_waits(&cluster, "refused");

    release(&cluster, keeper);
    cluster.runtime.block_on(replacing).unwrap().unwrap();
    eventually("it has the proof", || cluster.history(NEW).remove(&FIRST_PAGE.prover()));
    let page = eventually("it has the page", || cluster.history(NEW).remove(&FIRST_PAGE));
    assert!(page == cluster.history(keeper)[&FIRST_PAGE]);
}

#[test]
#[ignore = "long"]
fn a_dead_member_that_may_hold_the_only_copy_of_a_file_is_replaced_only_if_it_is_declared_lost() {
    let (mut cluster, [leader, _, keeper]) = with_a_proof_at_one_member();
    start_successor(&mut cluster);
    let refusal = cluster.runtime.block_on(cluster.operator().replace_member(keeper, NEW)).unwrap_err();
    assert!(refusal.to_string().contains("may hold the only copy of 1 history file"), "{refusal}");
    assert!(cluster.status(leader).voters.contains(&keeper));
    cluster.runtime.block_on(cluster.operator().replace_lost_member(keeper, NEW)).unwrap();
    assert!(cluster.history(NEW).get(&FIRST_PAGE) == Some(&cluster.history(leader)[&FIRST_PAGE]));
}

#[test]
#[ignore = "long"]
fn a_backup_takes_no_word_while_a_member_is_dead_or_refuses() {
    let (mut cluster, [.., keeper]) = with_a_proof_at_one_member();
    assert!(!back_up(&cluster).1.contains(&FIRST_PAGE), "it took a word while a member was dead");
    restart_refusing(&mut cluster, keeper);
    assert!(!back_up(&cluster).1.contains(&FIRST_PAGE), "it took a word while a member refused");
    release(&cluster, keeper);
    let (missing, files) = back_up(&cluster);
    assert_eq!((missing, files.contains(&FIRST_PAGE)), ([0, 0], true));
}

/// These members keep a second of history, and any other keeps all.
fn with_a_retention_at(members: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::init_alone(3);
    for id in members {
        let path = cluster.dir.path().join(format!("exchange-{id}/node.toml"));
        fs::write(&path, format!("retention_s = 1\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    }
    (0..3).for_each(|id| cluster.restart(id));
    wait_for_old_pages(&cluster);
    cluster.runtime.block_on(cluster.operator().release(Epoch::MAX)).unwrap();
    let first = FileId { kind: Kind::Trades, page: 0 };
    eventually("it has expired", || {
        members.iter().all(|id| !cluster.history(*id).contains_key(&first)).then_some(())
    });
    cluster
}

#[test]
#[ignore = "long"]
fn a_backup_takes_a_file_for_expired_only_if_every_member_says_so() {
    let mut cluster = with_a_retention_at(&[0, 1, 2]);
    let (missing, files) = back_up(&cluster);
    assert_eq!((missing, files.contains(&FileId { kind: Kind::Trades, page: 0 })), ([0, 0], false));
    cluster.kill(&[2]);
    let again =
        cluster.runtime.block_on(cluster.operator().backup(&cluster.dir.path().join("backup"))).unwrap();
    let first = FileSet::from_iter([FileId { kind: Kind::Trades, page: 0 }]);
    assert!(again.missing.within(&first).is_empty(), "the dead member has said that it expired");
    fs::remove_dir_all(cluster.dir.path().join("backup")).unwrap();
    assert!(matches!(back_up(&cluster).0, [(1..), 0]), "the dead member might have had them");
}

#[test]
#[ignore = "long"]
fn a_dead_member_is_not_taken_to_keep_as_little_as_the_others() {
    let mut cluster = with_a_retention_at(&[0, 1]);
    cluster.kill(&[2]);
    start_successor(&mut cluster);
    let refusal = cluster.runtime.block_on(cluster.operator().replace_member(2, NEW)).unwrap_err();
    assert!(refusal.to_string().contains("may hold the only copy"), "{refusal}");
}

#[test]
fn a_backup_does_not_wait_for_a_successor_that_was_given_up() {
    let mut cluster = with_a_retention_at(&[0, 1, 2]);
    // It signs nothing, so it never serves.
    let signing = cluster.signing.entry(NEW).or_default().clone();
    let stalled = signing.write();
    start_successor(&mut cluster);
    let mut operator = cluster.operator();
    let replacing = cluster.runtime.spawn(async move { operator.replace_member(0, NEW).await });
    eventually("it is admitted", || {
        (0..3).all(|id| cluster.status(id).members.contains_key(&NEW)).then_some(())
    });
    replacing.abort();
    cluster.runtime.block_on(replacing).unwrap_err();
    drop(stalled);
    cluster.kill(&[NEW]);
    assert_eq!(back_up(&cluster).0, [0, 0]);
    assert!(cluster.status(0).members.contains_key(&NEW) && !cluster.status(0).voters.contains(&NEW));
}

#[test]
#[ignore = "long"]
fn a_file_that_one_member_lacks_and_the_others_have_let_expire_hides_no_older_one() {
    let cluster = with_a_retention_at(&[0, 1]);
    let [older, lost] = [0, 1].map(|page| FileId { kind: Kind::Trades, page });
    cluster.damage(&[2], lost);
    let (missing, files) = back_up(&cluster);
    assert_eq!((missing, files.contains(&older)), ([0, 1], true));
}

#[test]
#[ignore = "long"]
fn an_outage_that_outlasts_the_retention_expires_nothing_even_after_a_restore() {
    let mut cluster = Cluster::init_alone(1);
    let path = cluster.dir.path().join("exchange-0/node.toml");
    fs::write(&path, format!("retention_s = 60\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    cluster.restart(0);
    cluster.keep_releasing();
    let page = cluster.stream("before").publish(1).epoch / PAGE_EPOCHS;
    let holds =
        |cluster: &Cluster, page| cluster.history(0).contains_key(&FileId { kind: Kind::Trades, page });
    eventually("its page is stored", || holds(&cluster, page).then_some(()));
    cluster.kill(&[0]);
    cluster.machines[&0].clock_offset_ns.store(70_000_000_000, Ordering::Relaxed);
    cluster.restart(0);
    let newest = cluster.stream("after").publish(1).epoch / PAGE_EPOCHS - 1;
    eventually("the outage is stored", || holds(&cluster, newest).then_some(()));
    assert!(holds(&cluster, page), "the trades before the outage have expired");
    back_up(&cluster);
    cluster.kill(&[0]);
    cluster.wipe(0);
    let backup = cluster.dir.path().join("backup");
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(0), &backup)).unwrap();
    cluster.restart(0);
    cluster.recover(&[]);
    cluster.open(&cluster.publisher_file(), "restored", Start::NewTrades).publish(1);
    assert!(holds(&cluster, page), "the restore has forgotten the outage");
}

/// Three members, of which these keep a minute of trades.
fn keeping_a_minute_at(members: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::init_alone(3);
    members.iter().for_each(|id| keep_a_minute(&cluster, *id));
    (0..3).for_each(|id| cluster.restart(id));
    cluster.wait_until_all_serve();
    cluster.keep_releasing();
    cluster
}

fn keep_a_minute(cluster: &Cluster, id: NodeId) {
    let path = cluster.dir.path().join(format!("exchange-{id}/node.toml"));
    fs::write(&path, format!("retention_s = 60\n{}", fs::read_to_string(&path).unwrap())).unwrap();
}

#[test]
#[ignore = "long"]
fn the_successor_of_a_dead_member_keeps_as_much_as_that_did() {
    let mut cluster = keeping_a_minute_at(&[0, 1]);
    cluster.wait_for_compaction();
    cluster.kill(&[2]);
    cluster.runtime.block_on(cluster.operator().prepare_member(&fresh_addresses())).unwrap();
    assert_eq!(cluster.node_file(NEW).retention_s, None);
    keep_a_minute(&cluster, NEW);
    cluster.restart(NEW);
    let refusal = cluster.runtime.block_on(cluster.operator().replace_lost_member(2, NEW)).unwrap_err();
    assert!(refusal.to_string().contains("keeps less history"), "{refusal}");
    cluster.runtime.block_on(cluster.operator().replace_member(2, NEW)).unwrap_err();
}

#[test]
#[ignore = "long"]
fn a_member_that_has_missed_an_outage_gets_the_trades_before_it_with_or_without_its_files() {
    let mut cluster = keeping_a_minute_at(&[0, 1, 2]);
    let trades = FileId { kind: Kind::Trades, page: cluster.stream("before").publish(1).epoch / PAGE_EPOCHS };
    let holds = |cluster: &Cluster, id| cluster.history(id).contains_key(&trades);
    eventually("its page is stored", || (0..3).all(|id| holds(&cluster, id)).then_some(()));
    cluster.kill(&[0, 1, 2]);
    for id in 0..3 {
        cluster.machines[&id].clock_offset_ns.store(70_000_000_000, Ordering::Relaxed);
        cluster.restart(id);
    }
    cluster.stream("after").publish(1);
    for (id, lost) in [(0, "raft"), (1, "")] {
        cluster.wait_for_compaction();
        cluster.kill(&[id]);
        fs::remove_dir_all(cluster.data_dir(id).join(lost)).unwrap();
        cluster.restart(id);
        cluster.wait_until_all_serve();
        eventually("it has the trades", || holds(&cluster, id).then_some(()));
    }
}
