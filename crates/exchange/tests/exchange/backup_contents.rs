//! What a backup must carry besides its history files.

use std::fs;
use std::path::{Path, PathBuf};

use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};

use crate::cluster::{Cluster, eventually, fresh_addresses, witnessed_by};

fn back_up(cluster: &Cluster) -> PathBuf {
    let backup = cluster.dir.path().join("backup");
    cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    backup
}

fn restore(cluster: &mut Cluster, backup: &Path, without: &[&str]) {
    cluster.kill(&[0]);
    cluster.wipe(0);
    cluster.erase_witnesses();
    cluster.judge.lock().may_branch = true;
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(0), backup)).unwrap();
    cluster.restart(0);
    cluster.recover(without);
    cluster.recovered().unwrap();
}

fn damage_log(backup: &Path) {
    let mut log = fs::read(backup.join("log")).unwrap();
    log[100] ^= 1;
    fs::write(backup.join("log"), log).unwrap();
}

#[test]
fn a_backup_whose_log_is_damaged_is_restored() {
    let mut cluster = Cluster::start(1);
    cluster.stream("before").publish(5);
    let backup = back_up(&cluster);
    damage_log(&backup);
    restore(&mut cluster, &backup, &[]);
    cluster.finish(5);
}

#[test]
fn a_backup_keeps_the_salvaged_trades() {
    let cluster = Cluster::start(1);
    let (salvage, name) = (cluster.dir.path().join("salvage"), "0000000007-00.trades");
    fs::create_dir(&salvage).unwrap();
    fs::write(salvage.join(name), "sound").unwrap();
    back_up(&cluster);
    fs::write(salvage.join(name), "damaged").unwrap();
    assert_eq!(fs::read_to_string(back_up(&cluster).join("salvage").join(name)).unwrap(), "sound");
}

/// The archive never runs, and the member keeps three seconds of trades.
fn restore_while_the_archive_is_down(is_set_before_backup: bool) {
    let (mut cluster, archive) =
        (Cluster::new(&witnessed_by(1, &fresh_addresses().address)), fresh_addresses().address);
    let config = cluster.dir.path().join("exchange-0/node.toml");
    cluster.restart(0);
    let page = cluster.stream("before").publish(5).epoch / PAGE_EPOCHS;
    let holds =
        |cluster: &Cluster, page| cluster.history(0).contains_key(&FileId { kind: Kind::Trades, page });
    eventually("a later page is stored", || holds(&cluster, page + 1).then_some(()));
    let (backup, file) = (back_up(&cluster), cluster.dir.path().join("archive.toml"));
    cluster.runtime.block_on(cluster.operator().set_archive(&archive, &file)).unwrap();
    let retention_pages = 3_000_000_000 / cluster.feed_file().feed.epoch_ns / PAGE_EPOCHS;
    let outlast_retention = |cluster: &Cluster, name| {
        // Pages without trades may pass for an outage, which does not count.
        let mut stream = cluster.stream(name);
        let until = stream.publish(1).epoch + (retention_pages + 3) * PAGE_EPOCHS;
        while stream.publish(1).epoch < until {}
    };
    if is_set_before_backup {
        outlast_retention(&cluster, "backed up");
        back_up(&cluster);
    }
    fs::write(&config, format!("retention_s = 3\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    restore(&mut cluster, &backup, &[&archive]);
    outlast_retention(&cluster, "restored");
    cluster.wait_for_compaction();
    assert!(holds(&cluster, page), "trades that the archive lacks have expired");
}

#[test]
#[ignore = "long"]
fn restored_members_keep_what_the_archive_may_lack() {
    restore_while_the_archive_is_down(true);
}

#[test]
#[ignore = "long"]
fn so_they_do_if_it_was_set_up_after_the_backup() {
    restore_while_the_archive_is_down(false);
}
