//! `backup` and `restore`, beyond the case in which all goes well.

use std::net::TcpListener;
use std::path::Path;
use std::sync::atomic::Ordering;

use tickproof_exchange::{DEFAULT_KEY_LIFE, NodeId};
use tickproof_feed::{Config, Follower, offer_relays};
use tickproof_forest::{FileId, Forest, Kind, PAGE_EPOCHS, Retention};
use tickproof_protocol::RelayList;
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, eventually, fresh_addresses};
use crate::relay::halt_while_level;

const ALL: [u64; 3] = [0, 1, 2];

/// Erases the stopped nodes, and starts them from the backup. Returns the files that each could not read.
fn restore(cluster: &mut Cluster, from: &Path) -> u64 {
    let mut missing = 0;
    for id in ALL {
        cluster.wipe(id);
        let restored = cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), from));
        missing = restored.unwrap().missing.len();
    }
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.recover(&[]);
    missing
}

fn relay(cluster: &Cluster, address: &str, retention: Retention) -> Follower {
    let config = Config { retention, ..Config::new(cluster.feed_file(), cluster.dir.path().join("relay")) };
    let follower = Follower::start(config, |_| {}).unwrap();
    follower.listen(TcpListener::bind(address).unwrap()).unwrap();
    follower
}

/// Stops the exchange once the relay has all that it signed.
fn lose_the_exchange(cluster: &mut Cluster, relay: &str) {
    halt_while_level(cluster, relay);
    cluster.kill(&ALL);
    cluster.heal();
}

/// Lists an exchange's first relay, publishes five trades on each side of a backup, and restores that.
fn restore_with_a_relay_that_was_listed_after_init(is_backup_older: bool) {
    let (mut cluster, address) = (Cluster::start(3), fresh_addresses().address);
    let (file, operator, backup) =
        (cluster.feed_file(), cluster.operator(), cluster.dir.path().join("backup"));
    let back_up = || {
        cluster.stream("before").publish(5);
        cluster.runtime.block_on(operator.backup(&backup)).unwrap();
    };
    is_backup_older.then(back_up);
    let list = RelayList::sign(&file.feed, &operator.root_key(), 1, vec![address.clone()]);
    for node in &file.upstreams {
        cluster.runtime.block_on(offer_relays(&file.feed, node, &list)).unwrap();
    }
    let _relay = relay(&cluster, &address, Retention::FOR_EVER);
    (!is_backup_older).then(back_up);
    cluster.stream("after").publish(5);
    lose_the_exchange(&mut cluster, &address);
    cluster.erase_witnesses();

    restore(&mut cluster, &backup);
    cluster.wait_until_all_serve();
    assert_eq!(cluster.status(0).trades, 10, "the relay holds ten acknowledged trades");
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_restored_exchange_hears_a_relay_that_was_listed_after_init() {
    restore_with_a_relay_that_was_listed_after_init(false);
}

#[test]
#[ignore = "long"]
fn a_restored_exchange_hears_a_relay_that_was_listed_after_its_backup() {
    restore_with_a_relay_that_was_listed_after_init(true);
}

#[test]
#[ignore = "long"]
fn a_member_that_is_behind_does_not_turn_a_backup_back() {
    let mut cluster = Cluster::start(3);
    let (operator, backup) = (cluster.operator(), cluster.dir.path().join("backup"));
    let [a, b, behind] = cluster.roles();
    cluster.isolate(&[behind]);
    cluster.stream("a").publish(5);
    cluster.runtime.block_on(operator.backup(&backup)).unwrap();

    // The others are lost, and the hourly backup runs once more.
    cluster.kill(&[a, b]);
    let again = cluster.runtime.block_on(operator.backup(&backup));
    cluster.kill(&[behind]);
    cluster.heal();
    cluster.erase_witnesses();
    restore(&mut cluster, &backup);
    cluster.wait_until_all_serve();
    assert_eq!(cluster.status(0).trades, 5, "the second backup said {again:?}");
}

#[test]
#[ignore = "long"]
fn a_backup_that_succeeds_has_no_damaged_file() {
    let mut cluster = Cluster::start(3);
    let (operator, backup) = (cluster.operator(), cluster.dir.path().join("backup"));
    cluster.stream("a").publish(1000);
    cluster.wait_for_compaction();
    cluster.runtime.block_on(operator.backup(&backup)).unwrap();
    // What a loss of power during that backup can leave: a pack's table, and zeros behind it.
    for entry in std::fs::read_dir(backup.join("forest")).unwrap().flatten() {
        if entry.file_name().to_str().unwrap().contains("trades") {
            let mut bytes = std::fs::read(entry.path()).unwrap();
            bytes[16 << 10..].fill(0);
            std::fs::write(entry.path(), bytes).unwrap();
        }
    }
    let copied = cluster.runtime.block_on(operator.backup(&backup)).unwrap();
    assert_eq!(copied.missing.len() + copied.gap.len(), 0);
    cluster.kill(&ALL);
    assert_eq!(restore(&mut cluster, &backup), 0, "files that the restore could not read");
}

/// An exchange that was restored from what `back_up` made after its relay had let go of the pages that came next, and the file
/// with the five trades that were acknowledged just before the backup.
fn restored_across_a_gap(back_up: impl FnOnce(&Cluster, &Path)) -> (Cluster, Follower, FileId) {
    let address = fresh_addresses().address;
    let mut cluster = Cluster::init(3, vec![address.clone()]);
    let relay =
        relay(&cluster, &address, Retention { trades_epochs: PAGE_EPOCHS, pages_epochs: PAGE_EPOCHS });
    let backup = cluster.dir.path().join("backup");
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_for_compaction();
    let page = cluster.stream("before").publish(5).epoch / PAGE_EPOCHS;
    back_up(&cluster, &backup);
    let next = cluster.status(0).next_epoch / PAGE_EPOCHS + 1;
    (0..2).for_each(|_| cluster.wait_for_compaction());
    // In a quiet market it keeps pages beyond its retention, from which the tables of later ones are rebuilt.
    let mut stream = cluster.stream("gone");
    eventually("the relay lets go", || {
        stream.publish(1);
        crate::relay::has_let_go(&cluster, &address, next).then_some(())
    });
    drop(stream);
    lose_the_exchange(&mut cluster, &address);
    cluster.erase_witnesses();
    restore(&mut cluster, &backup);
    cluster.wait_until_all_serve();
    (cluster, relay, FileId { kind: Kind::Trades, page })
}

#[test]
#[ignore = "long"]
fn what_lies_before_a_gap_outlives_every_member_and_reaches_a_new_backup() {
    let (mut cluster, _relay, trades) = restored_across_a_gap(|cluster, backup| {
        drop(cluster.runtime.block_on(cluster.operator().backup(backup)).unwrap())
    });
    let mut before = cluster.history(0);
    assert!(before.contains_key(&trades), "the restore dropped trades that the backup was to hold");
    let gap = (0..).find(|page| !before.contains_key(&FileId { kind: Kind::Page, page: *page })).unwrap();
    assert!((trades.page..cluster.status(0).next_epoch / PAGE_EPOCHS - 2).contains(&gap), "there is no gap");
    before.retain(|id, _| id.page < gap);

    for id in ALL {
        cluster.kill(&[id]);
        cluster.wipe(id);
        cluster.restart(id);
        eventually("the erased member has all from before the gap", || {
            let history = cluster.history(id);
            before.iter().all(|(id, bytes)| history.get(id) == Some(bytes)).then_some(())
        });
        cluster.wait_until_all_serve();
    }
    let new = cluster.dir.path().join("new");
    cluster.runtime.block_on(cluster.operator().backup(&new)).unwrap();
    let copy = Forest::create(new.join("forest"), cluster.feed_file().feed, Retention::FOR_EVER).unwrap();
    for (id, bytes) in before {
        assert!(copy.archive().export(id) == Ok(bytes), "the new backup lacks {id}");
    }
}

#[test]
#[ignore = "long"]
fn a_backup_after_a_recovery_that_lost_trades_leaves_the_lost_trades_where_they_are() {
    let mut cluster = Cluster::start(3);
    let (operator, backup) = (cluster.operator(), cluster.dir.path().join("backup"));
    let ([a, b, behind], mut stream) = (cluster.roles(), cluster.stream("a"));
    // The histories are to part within the page that the backup has only in its log.
    eventually("a page has just begun", || {
        (2..8).contains(&(cluster.status(behind).next_epoch % PAGE_EPOCHS)).then_some(())
    });
    cluster.isolate(&[behind]);
    stream.publish(5);
    drop(stream);
    cluster.runtime.block_on(operator.backup(&backup)).unwrap();

    cluster.kill(&ALL);
    [a, b].into_iter().for_each(|id| cluster.wipe(id));
    cluster.heal();
    cluster.erase_witnesses();
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.recover(&[]);
    cluster.wait_until_all_serve();
    assert_eq!(cluster.status(behind).trades, 0);
    let again = cluster.runtime.block_on(operator.backup(&backup));
    assert!(again.unwrap_err().to_string().contains("use a new folder"));

    cluster.kill(&ALL);
    cluster.erase_witnesses();
    restore(&mut cluster, &backup);
    cluster.wait_until_all_serve();
    assert_eq!(cluster.status(0).trades, 5);
}

#[test]
#[ignore = "long"]
fn a_backup_keeps_the_earlier_log_only_if_no_file_has_its_epochs() {
    let set_clocks = |cluster: &Cluster, apart_s: i64| {
        for (id, machine) in &cluster.machines {
            machine.clock_offset_ns.store(-(*id as i64) * apart_s * 1_000_000_000, Ordering::Relaxed);
        }
    };
    // The feed stands still within a page, so the backup cannot wait for its end.
    let (cluster, _relay, _) = restored_across_a_gap(|cluster, backup| {
        eventually("the backup ends within a page", || {
            set_clocks(cluster, 60);
            cluster.runtime.block_on(cluster.operator().backup(backup)).unwrap();
            let end = cluster.status(0).next_epoch;
            set_clocks(cluster, 0);
            cluster.wait_until_all_serve();
            (end % PAGE_EPOCHS != 0).then_some(())
        })
    });
    cluster.wait_for_compaction();
    let backup = cluster.dir.path().join("backup");
    let back_up = || cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap().kept_log;
    let earlier = std::fs::read(backup.join("log")).unwrap();
    assert!(std::fs::read(back_up().expect("the log was dropped")).unwrap() == earlier);
    cluster.wait_for_compaction();
    assert_eq!(back_up(), None);
}

#[test]
#[ignore = "long"]
fn the_file_of_a_replaced_member_opens_no_later_key_in_a_backup() {
    rotate_after_two_replacements(None);
}

#[test]
#[ignore = "long"]
fn nor_if_a_member_is_down_at_the_rotation() {
    rotate_after_two_replacements(Some(2));
}

#[test]
fn a_spare_that_cannot_open_the_key_is_refused_at_once() {
    let mut cluster = Cluster::start(1);
    let (mut operator, runtime) = (cluster.operator(), cluster.runtime.clone());
    for id in [1, 2] {
        runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(id);
    }
    runtime.block_on(operator.replace_member(0, 2)).unwrap();
    runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    let replaced = runtime.block_on(async { timeout(PATIENCE, operator.replace_member(2, 1)).await });
    let refusal = format!("{:#}", replaced.expect("it hangs").unwrap_err());
    assert!(refusal.contains("`members prepare` again"), "{refusal}");
    assert!(cluster.status(2).members.keys().eq(&[2]));
}

/// Members 0 and 3 are replaced. Those that are left, and one that joins afterwards, must open the key.
fn rotate_after_two_replacements(down: Option<NodeId>) {
    let mut cluster = Cluster::start(3);
    let (mut operator, backup) = (cluster.operator(), cluster.dir.path().join("backup"));
    let runtime = cluster.runtime.clone();
    for (old, new) in [(0, 3), (3, 4)] {
        runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(new);
        runtime.block_on(operator.replace_member(old, new)).unwrap();
        cluster.kill(&[old]);
    }
    // The first of these is given up.
    (0..2).for_each(|_| drop(runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap()));
    cluster.kill(down.as_slice());
    let serial = runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    down.into_iter().for_each(|id| cluster.restart(id));
    cluster.restart(6);
    runtime.block_on(operator.replace_member(1, 6)).unwrap();
    cluster.stream("after").publish(5);
    runtime.block_on(operator.backup(&backup)).unwrap();
    cluster.kill(&[1, 2, 4, 6]);

    for id in [2, 4, 6] {
        cluster.wipe(id);
        runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
        cluster.restart(id);
    }
    for id in [2, 4, 6] {
        eventually("it has the key", || (cluster.status(id).key_serial == serial).then_some(()));
    }
    for id in [0, 3] {
        cluster.wipe(id);
        let restored = runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup));
        let refusal = restored.expect_err("it has opened the new key").to_string();
        assert!(refusal.contains("does not open the signing key"), "{refusal}");
    }
}

#[test]
#[ignore = "long"]
fn a_backup_passes_over_a_member_whose_reads_hang() {
    let mut cluster = Cluster::start(3);
    cluster.stream("before").publish(5);
    // It is asked first.
    let [_, first, _] = cluster.roles();
    let snapshot = || std::fs::read(cluster.data_dir(first).join("raft/snapshot")).unwrap();
    let earlier = snapshot();
    cluster.wait_for_compaction();
    eventually("its snapshot has the first page", || (snapshot() != earlier).then_some(()));
    // A start moves the later pages to another pack. As none of them is torn, nothing writes to the first pack after that.
    cluster.crash(first);
    cluster.restart(first);
    cluster.wait_until_all_serve();
    let pack = cluster.data_dir(first).join("forest/000000000000.trades-0.pack");
    let [aside, pipe] = ["aside", "pipe"].map(|name| cluster.dir.path().join(name));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    // If it found the pack missing, it would fetch those files anew and delete the pipe.
    std::fs::hard_link(&pack, &aside).and_then(|()| std::fs::rename(&pipe, &pack)).unwrap();

    let (operator, backup) = (cluster.operator(), cluster.dir.path().join("backup"));
    let copied = cluster.runtime.block_on(async { timeout(PATIENCE, operator.backup(&backup)).await });
    // This ends every wait to open it.
    let _both_ends = std::fs::File::options().read(true).write(true).open(&pack).unwrap();
    std::fs::rename(&aside, &pack).unwrap();
    let copied = copied.expect("it hangs").unwrap();
    assert!(copied.missing.is_empty() && copied.gap.is_empty(), "{copied:?}");
}
