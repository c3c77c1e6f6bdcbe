//! A backup that succeeds is whole and spoils no earlier one, and a restore says when it is not.

use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use tickproof_disk::copy_folder;
use tickproof_forest::{Archive, FileId, Forest, Kind, PAGE_EPOCHS, Retention};
use tickproof_lab::cluster::Node;

use crate::support::{Ledger, MEMBERS, Network, Run, WITNESS, command, skip, wait_until};

/// With no listed relay, and history that expires whether a backup holds it or not.
fn keeping_for(seconds: u64) -> Network {
    Network::with(|spec| (spec.relays, spec.epoch_ms, spec.retention_s) = (0, 20, Some(seconds)))
}

fn backup(network: &Network, to: &str) -> Run {
    network.operate(&["backup", "--to", to])
}

/// Publishes some trades, and returns the file that will hold the last.
fn publish(network: &Network) -> FileId {
    let ledger = Ledger::new(network.dir(), 100);
    ledger.publish(&["trades.csv"]).succeeds();
    FileId {
        kind: Kind::Trades,
        page: ledger.acks().last().unwrap()["epoch"].as_u64().unwrap() / PAGE_EPOCHS,
    }
}

fn archive(network: &Network, folder: &str) -> Arc<Archive> {
    let forest = network.dir().join(folder).join("forest");
    Forest::create(forest, network.feed_file().feed, Retention::FOR_EVER).unwrap().archive().clone()
}

fn holds(network: &Network, folder: &str, id: FileId) -> bool {
    archive(network, folder).export(id).is_ok()
}

fn files(network: &Network, folder: &str) -> Vec<FileId> {
    archive(network, folder).files().collect()
}

/// Publishes some trades, and backs up until the folder has them in a file, and not only in its log.
fn publish_and_file(network: &Network, folder: &str) -> FileId {
    let trades = publish(network);
    wait_until("the backup has the file", || {
        backup(network, folder).succeeds();
        holds(network, folder, trades)
    });
    trades
}

fn copy(network: &Network, from: impl AsRef<Path>, to: impl AsRef<Path>) {
    copy_folder(&network.dir().join(from), &network.dir().join(to)).unwrap();
}

#[test]
#[ignore = "long"]
fn a_backup_just_after_a_restore_has_what_was_taken_back() {
    let network = Network::brisk(1);
    backup(&network, "first").succeeds();
    network.operate(&["keys", "rotate"]).succeeds();
    network.pass_pages(2);
    let trades = publish(&network);
    network.pass_pages(3);
    let relay_page = |page| network.report()["nodes"][3]["epoch"].as_u64() > Some(page * PAGE_EPOCHS);
    wait_until("the relay has filed the trades", || relay_page(trades.page + 2));
    network.restore_all("first");
    network.recover(&[]);
    backup(&network, "second").succeeds();
    assert!(holds(&network, "second", trades));
}

#[test]
#[ignore = "long"]
fn a_folder_with_files_of_a_history_that_was_given_up_is_refused() {
    let network = Network::brisk(0);
    backup(&network, "backup").succeeds();
    copy(&network, "backup", "early");
    let trades = publish_and_file(&network, "backup");
    // As if that run had ended just before it replaced the log.
    fs::copy(network.dir().join("early/log"), network.dir().join("backup/log")).unwrap();

    network.restore_all_without_the_witness("early");
    network.recover_at_a_loss();
    network.wait_ready().unwrap();
    publish_and_file(&network, "other");
    network.pass_pages(4);
    let before = files(&network, "backup");
    assert!(backup(&network, "backup").ends_with(1).stderr().contains("use a new folder"));
    assert_eq!(files(&network, "backup"), before, "the other history's files were added");
    assert!(holds(&network, "backup", trades));
}

#[test]
#[ignore = "long"]
fn a_restore_from_such_a_folder_replaces_those_files_before_it_signs() {
    let network = Network::brisk(1);
    backup(&network, "backup").succeeds();
    copy(&network, "backup", "early");
    network.pass_pages(1);
    let first = publish_and_file(&network, "backup");
    fs::copy(network.dir().join("early/log"), network.dir().join("backup/log")).unwrap();
    network.kill(Node::Relay(0)).and_then(|()| network.wipe(Node::Relay(0))).unwrap();
    network.restore_all_without_the_witness("early");
    network.restart(Node::Relay(0)).unwrap();
    network.recover_at_a_loss();
    network.wait_ready().unwrap();
    publish_and_file(&network, "other");
    let relay = || network.report()["nodes"][3].clone();
    let filed = files(&network, "other").last().unwrap().page + 2;
    wait_until("the relay has it all", || {
        relay()["epoch"].as_u64() > Some(filed * PAGE_EPOCHS) && relay()["missing_files"] == 0
    });

    network.restore_all("backup");
    network.recover(&[]);
    network.wait_ready().unwrap();
    network.kill_together(&MEMBERS).unwrap();
    let read = |folder: &str| [first, first.prover()].map(|id| archive(&network, folder).export(id).ok());
    assert!(read("backup") != read("other"));
    let mended = (0..3).filter(|member| read(&format!("exchange-{member}/data")) == read("other"));
    assert!(mended.count() >= 2, "they keep the files of the first history");
}

#[test]
#[ignore = "long"]
fn a_backup_of_a_forked_exchange_leaves_the_earlier_one_as_it_is() {
    let network = Network::brisk(1);
    let data = |member: usize| format!("exchange-{member}/data");
    backup(&network, "backup").succeeds();
    network.kill_together(&MEMBERS).unwrap();
    let rename =
        |from: String, to: String| fs::rename(network.dir().join(from), network.dir().join(to)).unwrap();
    for member in 0..3 {
        rename(data(member), format!("old-{member}"));
        copy(&network, format!("old-{member}"), data(member));
        // A disk's image has no sign of being a copy.
        fs::remove_file(network.dir().join(data(member)).join("raft/birth")).ok();
    }
    network.kill(WITNESS).unwrap();
    copy(&network, "witness-0/data", "behind");
    network.restart(WITNESS).unwrap();
    MEMBERS.into_iter().for_each(|node| network.restart(node).unwrap());
    let ledger = Ledger::new(network.dir(), 100);
    ledger.publish(&["trades.csv"]).succeeds();
    ledger.wait_for_end(&mut network.watch(&[0], &[]));

    // Old disks that are put back look like any restart, if the witness's is put back too.
    network.pause(Node::Relay(0)).unwrap();
    network.kill_together(&MEMBERS).unwrap();
    network.wipe(WITNESS).unwrap();
    rename("behind".into(), "witness-0/data".into());
    network.restart(WITNESS).unwrap();
    for member in 0..3 {
        fs::remove_dir_all(network.dir().join(data(member))).unwrap();
        rename(format!("old-{member}"), data(member));
        network.restart(Node::Exchange(member)).unwrap();
    }
    publish(&network);
    // Nothing shows the fork yet, and this needs no feed.toml.
    copy(&network, "backup", "hourly");
    fs::create_dir(network.dir().join("alone")).unwrap();
    fs::copy(network.dir().join("operator.toml"), network.dir().join("alone/operator.toml")).unwrap();
    let hourly = network.run(&["backup", "--operator", "alone/operator.toml", "--to", "hourly"]).succeeds();
    assert!(hourly.stdout().contains("log-until-"), "the log that could mend the fork is gone");
    network.resume(Node::Relay(0)).unwrap();
    let fork = "is not in this exchange's history";
    wait_until("the feed halts", || network.report()["members"].to_string().contains(fork));
    wait_until("status shows both heads", || {
        let mut status = network.operate(&["status", "--quick"]);
        status.exit_code() == Some(1) && status.stdout().contains("has signed two histories")
    });

    let log = || fs::read(network.dir().join("backup/log")).unwrap();
    let earlier = log();
    for folder in ["backup", "new"] {
        assert!(backup(&network, folder).ends_with(1).stderr().contains(fork));
    }
    assert!(log() == earlier && network.dir().join("new/log").exists());
    assert!(fs::read_to_string(network.dir().join("operator.toml")).unwrap().contains("key_serial = 1024"));
}

#[test]
#[ignore = "long"]
fn a_restore_from_part_of_a_backup_says_so() {
    let network = Network::brisk(0);
    publish_and_file(&network, "whole");
    network.kill_together(&MEMBERS).unwrap();
    assert!(network.restore(0, "whole").succeeds().stderr().is_empty());

    ["cut", "bare"].into_iter().for_each(|to| copy(&network, "whole", to));
    fs::remove_dir_all(network.dir().join("bare/forest")).unwrap();
    for entry in fs::read_dir(network.dir().join("cut/forest")).unwrap() {
        let pack = fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        pack.set_len(pack.metadata().unwrap().len() / 2).unwrap();
    }
    for folder in ["cut", "bare"] {
        assert!(
            network.restore(0, folder).ends_with(1).stderr().contains("the backup is not whole"),
            "{folder}"
        );
    }
}

#[test]
#[ignore = "long"]
fn history_that_is_gone_everywhere_fails_no_backup_and_no_restore() {
    let network = keeping_for(1);
    network.pass_pages(8);
    wait_until("the backup has a file", || {
        fs::remove_dir_all(network.dir().join("expired")).ok();
        assert!(backup(&network, "expired").succeeds().stderr().is_empty());
        let forest = Forest::create(
            network.dir().join("expired/forest"),
            network.feed_file().feed,
            Retention::FOR_EVER,
        );
        forest.unwrap().archive().files().any(|id| id.kind == Kind::Trades)
    });

    // With a longer retention, what has expired is a gap.
    network.kill_together(&MEMBERS).unwrap();
    for member in 0..3 {
        let config = network.dir().join(format!("exchange-{member}/node.toml"));
        fs::write(&config, fs::read_to_string(&config).unwrap().replace("retention_s = 1\n", "")).unwrap();
        network.restart(Node::Exchange(member)).unwrap();
    }
    network.wait_ready().unwrap();
    assert!(backup(&network, "gap").succeeds().stderr().contains("has a gap"));
    wait_until("status shows the gap, and no warning", || {
        let report = network.report();
        report["gap"].is_string() && report["warnings"].as_array().unwrap().is_empty()
    });
    network.kill_together(&MEMBERS).unwrap();
    assert!(network.restore(0, "expired").succeeds().stderr().is_empty());
    assert!(network.restore(0, "gap").succeeds().stderr().contains("has a gap"));

    // Earlier releases left no record of what had expired.
    fs::remove_file(network.dir().join("expired/gone")).unwrap();
    assert!(network.restore(0, "expired").ends_with(1).stderr().contains("not whole"));
    let config = network.dir().join("exchange-0/node.toml");
    fs::write(&config, format!("retention_s = 60\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    assert!(network.restore(0, "expired").succeeds().stderr().contains("has a gap"));
}

#[test]
#[ignore = "long"]
fn damage_to_a_file_that_only_the_backup_holds_is_reported() {
    let network = keeping_for(10);
    let trades = publish_and_file(&network, "backup");
    // The members let that file expire, and none that the folder lacks.
    for _ in 0..5 {
        network.pass_pages(4);
        assert!(!backup(&network, "backup").succeeds().stderr().contains("gap"));
    }
    let forest =
        Forest::create(network.dir().join("backup/forest"), network.feed_file().feed, Retention::FOR_EVER);
    let archive = forest.unwrap().archive().clone();
    let (path, range) = archive.place(trades).unwrap();
    let mut pack = fs::read(&path).unwrap();
    pack[range.start as usize] ^= 1;
    fs::write(path, pack).unwrap();
    assert!(backup(&network, "backup").succeeds().stderr().contains("no member has 1 history file"));
    let config = network.dir().join("exchange-0/node.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("retention_s = 10\n", "")).unwrap();
    assert!(network.restore(0, "backup").ends_with(1).stderr().contains("it lacks 1 history file"));
}

#[test]
#[ignore = "long"]
fn so_is_its_loss_with_a_whole_pack() {
    let network = keeping_for(3);
    publish_and_file(&network, "backup");
    for entry in fs::read_dir(network.dir().join("backup/forest")).unwrap().flatten() {
        if entry.file_name().to_str().unwrap().contains("trades") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    network.pass_pages(8);
    (0..2).for_each(|_| assert!(backup(&network, "backup").succeeds().stderr().contains("has a gap")));
}

#[test]
#[ignore = "long"]
fn so_are_trades_that_expired_between_two_runs() {
    let network = keeping_for(1);
    network.pass_pages(2);
    backup(&network, "backup").succeeds();
    publish(&network);
    network.pass_pages(12);
    (0..2).for_each(|_| assert!(backup(&network, "backup").succeeds().stderr().contains("has a gap")));
    let config = network.dir().join("exchange-0/node.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("retention_s = 1\n", "")).unwrap();
    assert!(network.restore(0, "backup").succeeds().stderr().contains("has a gap"));
}

/// The backup begins with a page of 3.2 s, and so is still waiting for its end when the leader fails.
#[test]
#[ignore = "long"]
fn a_backup_outlasts_its_leader() {
    let network = Network::start(0);
    let trades = publish_and_file(&network, "first");
    for is_frozen in [false, true] {
        let (leader, folder) = (network.leader().unwrap(), &format!("{is_frozen}"));
        network.pass_pages(1);
        let backing_up = backup(&network, folder);
        std::thread::sleep(std::time::Duration::from_secs(1));
        if is_frozen { network.pause(leader) } else { network.kill(leader) }.unwrap();
        backing_up.succeeds();
        assert!(holds(&network, folder, trades));
        if is_frozen { network.resume(leader) } else { network.restart(leader) }.unwrap();
        network.wait_ready().unwrap();
    }
}

#[test]
#[ignore = "long"]
fn a_damaged_log_is_kept_and_replaced_in_a_folder_that_is_a_whole_disk() {
    let network = Network::brisk(0);
    backup(&network, "backup").succeeds();
    let folder = network.dir().join("backup");
    let mut damaged = fs::read(folder.join("log")).unwrap();
    damaged[100] ^= 1;
    fs::write(folder.join("log"), &damaged).unwrap();
    fs::create_dir(folder.join("lost+found")).unwrap();
    backup(&network, "backup").succeeds();
    assert!(fs::read(folder.join("log-damaged")).unwrap() == damaged);
    network.restore(0, "backup").succeeds();
}

#[test]
fn a_restore_says_when_the_list_of_relays_is_damaged_or_absent() {
    let network = Network::brisk(1);
    backup(&network, "unlisted").succeeds();
    network.operate(&["relays", "add", "127.0.0.1:1"]).succeeds();
    backup(&network, "backup").succeeds();
    network.kill_together(&MEMBERS).unwrap();
    ["unlisted", "backup"].into_iter().for_each(|folder| drop(network.restore(0, folder).succeeds()));
    let path = network.dir().join("backup/relays.bin");
    let mut damaged = fs::read(&path).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    for spoil in [&|| fs::write(&path, &damaged), &|| fs::remove_file(&path)] as [&dyn Fn() -> _; 2] {
        spoil().unwrap();
        assert!(network.restore(0, "backup").ends_with(1).stderr().contains("it lacks its list of relays"));
    }
}

#[test]
#[ignore = "long"]
fn a_backup_and_a_restore_that_are_not_whole_fail_although_nobody_reads_their_output() {
    let network = keeping_for(1);
    let unread = |args: &str| {
        let (_, closed) = io::pipe().unwrap();
        let output =
            command(network.dir(), &Vec::from_iter(args.split(' '))).stdout(closed).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8(output.stderr).unwrap()
    };
    network.pass_pages(6);
    network.kill(Node::Exchange(0)).and_then(|()| network.wipe(Node::Exchange(0))).unwrap();
    assert!(unread("backup --operator operator.toml --to backup").contains("no member could give"));
    let config = network.dir().join("exchange-0/node.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("retention_s = 1\n", "")).unwrap();
    assert!(unread("restore --config exchange-0/node.toml --from backup").contains("not whole"));
}

#[test]
#[ignore = "long"]
fn a_restore_by_root_leaves_the_files_to_the_nodes_user() {
    const USER: u32 = 4321;
    fn is_users(path: &Path) -> bool {
        let mut within = fs::read_dir(path).into_iter().flatten();
        path.metadata().unwrap().uid() == USER && within.all(|entry| is_users(&entry.unwrap().path()))
    }
    let network = Network::brisk(0);
    if chown(network.dir().join("exchange-0/node.toml"), Some(USER), Some(USER)).is_err() {
        return skip("only root can give files away");
    }
    backup(&network, "backup").succeeds();
    network.kill_together(&MEMBERS).unwrap();
    network.restore(0, "backup").succeeds();
    assert!(is_users(&network.dir().join("exchange-0/data")));
}
