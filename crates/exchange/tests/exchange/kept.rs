//! What members and witnesses may delete, what a full disk stops, and what a recovery may lose.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tickproof_core::Epoch;
use tickproof_exchange::{Copied, Epochs, FileSet, Loss, NodeId, RecoverOptions, Topology};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Retention};
use tickproof_publisher::Start;
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, Stream, eventually, fresh_addresses, topology};
use crate::fronted::follow;

const SHORT: Retention = Retention { trades_epochs: 2 * PAGE_EPOCHS, pages_epochs: 2 * PAGE_EPOCHS };

impl Cluster {
    /// From now on, members and witnesses go by their retention alone.
    pub fn keep_releasing(&self) {
        let operator = self.operator();
        self.runtime.spawn(async move {
            loop {
                operator.release(Epoch::MAX).await.ok();
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
}

/// So many members and three witnesses, of which the two that are not the archive keep two pages.
fn start(members: u64, retention_s: Option<u64>, relays: Vec<String>) -> Cluster {
    let mut cluster = Cluster::new(&Topology { retention_s, relays, ..topology(members, 3) });
    for witness in &mut cluster.witnesses[1..] {
        witness.stop();
        witness.retention = SHORT;
        witness.start();
    }
    (0..members).for_each(|id| cluster.restart(id));
    cluster.wait_until_all_serve();
    cluster.witnesses.iter().for_each(|witness| witness.wait_until_ready());
    cluster
}

/// Leaves a witness its register, since signing stops if most of those are lost or down.
fn erase_history(cluster: &Cluster, witness: usize) {
    let witness = &cluster.witnesses[witness];
    let path = witness.dir().join("register");
    let register = std::fs::read(&path).unwrap();
    witness.wipe();
    std::fs::create_dir(witness.dir()).and_then(|()| std::fs::write(path, register)).unwrap();
}

fn back_up(cluster: &Cluster, name: &str) -> (Copied, PathBuf) {
    let dir = cluster.dir.path().join(name);
    (cluster.runtime.block_on(cluster.operator().backup(&dir)).unwrap(), dir)
}

fn trades(page: u64) -> FileId {
    FileId { kind: Kind::Trades, page }
}

/// Publishes a trade after another until so many pages have passed. Gives the first one's page.
fn trade_for(cluster: &Cluster, pages: u64) -> u64 {
    keep_trading(cluster.stream("a"), pages)
}

fn keep_trading(mut stream: Stream, pages: u64) -> u64 {
    let first = stream.publish(1).epoch / PAGE_EPOCHS;
    while stream.publish(1).epoch / PAGE_EPOCHS < first + pages {}
    first
}

fn witness_holds(cluster: &Cluster, index: usize, page: u64) -> bool {
    let (feed, address) = (cluster.feed_file().feed, &cluster.witnesses[index].address);
    let ask = async { tickproof_feed::Visit::start(&feed, address).await?.packed_file(trades(page)).await };
    cluster.runtime.block_on(ask).is_ok_and(|file| file.is_some())
}

/// Erases the stopped members, and starts them from a backup.
fn restore(cluster: &mut Cluster, members: &[NodeId], backup: &std::path::Path) {
    cluster.judge.lock().may_branch = true;
    for id in members {
        cluster.wipe(*id);
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(*id), backup)).unwrap();
        cluster.restart(*id);
    }
}

/// The epochs that a recovery will not go on without.
fn refused(cluster: &Cluster, options: &RecoverOptions) -> Vec<Epochs> {
    let operator = cluster.operator();
    let ended =
        cluster.runtime.block_on(async { timeout(PATIENCE, operator.recover(options, |_| {})).await });
    ended.expect("the recovery ends").unwrap_err().downcast::<Loss>().unwrap().epochs()
}

#[test]
#[ignore = "long"]
fn history_expires_only_once_the_archive_and_a_backup_both_hold_it() {
    let mut cluster = start(1, Some(1), Vec::new());
    cluster.witnesses[0].stop();
    let page = trade_for(&cluster, 6);
    let holders =
        |cluster: &Cluster| [cluster.history(0).contains_key(&trades(page)), witness_holds(cluster, 1, page)];
    assert!(back_up(&cluster, "backup").0.unreleased.unwrap().contains("no answer from the archive"));
    cluster.kill(&[0]);
    cluster.restart(0);
    cluster.witnesses[0].start();
    trade_for(&cluster, 3);
    assert_eq!(holders(&cluster), [true; 2]);
    cluster.witnesses[0].catch_up(&cluster);
    assert_eq!(back_up(&cluster, "backup").0.unreleased, None);
    eventually("both have deleted it", || (holders(&cluster) == [false; 2]).then_some(()));
    assert!(witness_holds(&cluster, 0, page));
}

#[test]
#[ignore = "long"]
fn new_disks_fetch_all_that_no_backup_holds_and_a_restore_without_the_archive_loses_nothing() {
    let mut cluster = start(3, Some(1), Vec::new());
    let (_, backup) = back_up(&cluster, "backup");
    cluster.witnesses[0].stop();
    let page = trade_for(&cluster, 6);
    for id in 0..3 {
        cluster.kill(&[id]);
        cluster.wipe(id);
        cluster.restart(id);
        cluster.wait_until_all_serve();
        eventually("it has the old page", || cluster.history(id).remove(&trades(page)));
    }
    for index in [1, 2] {
        cluster.witnesses[index].stop();
        erase_history(&cluster, index);
        cluster.witnesses[index].start();
        // With the archive down, this needs its word.
        cluster.stream("b").publish(1);
        assert!(witness_holds(&cluster, index, page));
    }
    let count = cluster.judge.lock().trades.len() as u64;
    cluster.kill(&[0, 1, 2]);
    restore(&mut cluster, &[0, 1, 2], &backup);
    cluster.recover_by(RecoverOptions {
        without: vec![cluster.witnesses[0].address.clone()],
        ..Default::default()
    });
    let recovered = cluster.recovered().unwrap();
    assert_eq!((recovered.trades, recovered.gap), (count, FileSet::default()));
    assert!((0..3).any(|id| cluster.history(id).contains_key(&trades(page))));
}

#[test]
#[ignore = "long"]
fn a_witness_that_cannot_fetch_a_page_counts_for_nothing_until_that_is_released() {
    let mut cluster = Cluster::start(1);
    let page = trade_for(&cluster, 5);
    cluster.witnesses[0].stop();
    erase_history(&cluster, 0);
    cluster.damage(&[0], trades(page + 1));
    cluster.witnesses[0].start();
    cluster.witnesses[0].wait_until_ready();
    let mut stream = cluster.stream("b");
    stream.send(1);
    stream.assert_unacknowledged();
    let keeping =
        cluster.runtime.block_on(cluster.operator().release(Epoch((page + 2) * PAGE_EPOCHS))).unwrap();
    assert_eq!(keeping.page, page + 2);
    stream.ack();
}

#[test]
#[ignore = "long"]
fn full_members_take_no_trades_and_go_on_signing_until_a_backup_lets_them_delete() {
    let cluster = start(3, Some(1), Vec::new());
    let [leader, a, b] = cluster.roles();
    let set_full = |id: NodeId, is_full| cluster.machines[&id].is_down_to_reserve.store(is_full, Relaxed);
    set_full(a, true);
    let page = trade_for(&cluster, 4);
    set_full(b, true);
    cluster.wait_for_reason(leader, "too few members have room");
    let (mut stream, before) = (cluster.stream("b"), cluster.judge.lock().trades.len());
    stream.send(1);
    cluster.wait_for_compaction();
    assert_eq!(cluster.judge.lock().trades.len(), before);
    assert!(cluster.history(a).contains_key(&trades(page)));
    assert_eq!(back_up(&cluster, "backup").0.unreleased, None);
    eventually("it has made room", || (!cluster.history(a).contains_key(&trades(page))).then_some(()));
    set_full(a, false);
    stream.ack();
}

#[test]
#[ignore = "long"]
fn a_recovery_refuses_a_gap_until_its_epochs_are_named_and_history_then_expires_again() {
    let mut cluster = start(1, None, Vec::new());
    let (_, old) = back_up(&cluster, "old");
    let page = trade_for(&cluster, 6);
    assert_eq!(back_up(&cluster, "lost").0.unreleased, None);
    eventually("the witnesses have deleted", || {
        (1..3).all(|it| !witness_holds(&cluster, it, page + 1)).then_some(())
    });
    cluster.kill(&[0]);
    cluster.witnesses[0].stop();
    cluster.witnesses[0].wipe();
    cluster.witnesses[0].start();
    restore(&mut cluster, &[0], &old);

    let named = refused(&cluster, &RecoverOptions::default());
    let [Epochs(lost)] = &named[..] else { panic!("{named:?}") };
    assert!(lost.contains(&((page + 1) * PAGE_EPOCHS)));
    let too_few = vec![Epochs(lost.start..lost.end - 1)];
    assert_eq!(refused(&cluster, &RecoverOptions { accept_loss: too_few, ..Default::default() }), named);
    cluster.assert_halted();
    cluster.recover_by(RecoverOptions { accept_loss: named.clone(), ..Default::default() });
    assert!(!cluster.recovered().unwrap().gap.is_empty());
    let page = keep_trading(cluster.open(&cluster.publisher_file(), "after", Start::NewTrades), 4);
    eventually("a backup releases all", || back_up(&cluster, "new").0.unreleased.is_none().then_some(()));
    assert!(cluster.runtime.block_on(cluster.operator().lost_at_archive()).unwrap().is_empty());
    eventually("a witness deletes again", || (!witness_holds(&cluster, 1, page)).then_some(()));
    // The gap is accepted for good.
    cluster.kill(&[0]);
    let new = cluster.dir.path().join("new");
    restore(&mut cluster, &[0], &new);
    cluster.recover_by(RecoverOptions::default());
    cluster.recovered().unwrap();
}

#[test]
#[ignore = "long"]
fn a_backup_takes_what_members_hold_from_before_a_gap_that_is_past_their_retention() {
    let mut cluster = start(1, Some(1), Vec::new());
    let before = trade_for(&cluster, 2);
    let (_, old) = back_up(&cluster, "old");
    let page = trade_for(&cluster, 6);
    assert_eq!(back_up(&cluster, "lost").0.unreleased, None);
    eventually("the witnesses have deleted", || {
        (1..3).all(|it| !witness_holds(&cluster, it, page + 2)).then_some(())
    });
    cluster.kill(&[0]);
    cluster.witnesses[0].stop();
    cluster.witnesses[0].wipe();
    cluster.witnesses[0].start();
    restore(&mut cluster, &[0], &old);
    let accept_loss = refused(&cluster, &RecoverOptions::default());
    cluster.recover_by(RecoverOptions { accept_loss, ..Default::default() });
    cluster.recovered().unwrap();
    keep_trading(cluster.open(&cluster.publisher_file(), "after", Start::NewTrades), 4);
    assert!(cluster.history(0).contains_key(&trades(before)));

    eventually("a backup releases all", || back_up(&cluster, "new").0.unreleased.is_none().then_some(()));
    eventually("the member deletes again", || {
        (!cluster.history(0).contains_key(&trades(before))).then_some(())
    });
}

#[test]
#[ignore = "long"]
fn nor_does_it_go_on_unasked_if_most_witnesses_are_gone() {
    let mut cluster = start(1, None, Vec::new());
    let (_, backup) = back_up(&cluster, "backup");
    cluster.witnesses[0].stop();
    let last = cluster.stream("a").publish(1).epoch;
    cluster.kill(&[0]);
    for witness in &mut cluster.witnesses[1..] {
        witness.stop();
        witness.wipe();
        witness.start();
    }
    cluster.witnesses[0].start();
    restore(&mut cluster, &[0], &backup);
    let named = refused(&cluster, &RecoverOptions::default());
    assert!(matches!(&named[..], [Epochs(lost)] if lost.start <= last && lost.end == u64::MAX), "{named:?}");
    cluster.recover_by(RecoverOptions { accept_loss: named, ..Default::default() });
    assert_eq!(cluster.recovered().unwrap().trades, 0);
}

/// The witnesses' images stand for disks that have taken nothing more.
#[test]
#[ignore = "long"]
fn a_relay_that_is_far_ahead_does_not_cut_off_the_witnesses_unfinished_page() {
    let listed = fresh_addresses().address;
    let mut cluster = start(1, None, vec![listed.clone()]);
    let _relay = follow(&cluster, &listed, &listed, SHORT);
    let (_, backup) = back_up(&cluster, "backup");
    let (ack, images) = loop {
        let ack = cluster.stream("last").publish(3);
        cluster.witnesses.iter_mut().for_each(|witness| witness.stop());
        let is_unfinished = (cluster.status(0).next_epoch + 2) / PAGE_EPOCHS == ack.epoch / PAGE_EPOCHS;
        let images = Vec::from_iter(cluster.witnesses.iter_mut().map(|witness| witness.image()));
        cluster.witnesses.iter_mut().for_each(|witness| witness.start());
        if is_unfinished {
            break (ack, images);
        }
    };
    let page = ack.epoch / PAGE_EPOCHS;
    // An idle page that comes early would pass for an outage, and be kept.
    eventually("the relay has let that page go", || {
        crate::relay::has_let_go(&cluster, &listed, page).then_some(())
    });
    cluster.kill(&[0]);
    for (witness, image) in cluster.witnesses.iter_mut().zip(&images) {
        witness.stop();
        witness.put_back(image.path());
        witness.start();
    }
    restore(&mut cluster, &[0], &backup);
    cluster.recover_by(RecoverOptions::default());
    let recovered = cluster.recovered().unwrap();
    assert!(
        recovered.gap.is_empty() && recovered.first.0 / PAGE_EPOCHS == page && recovered.first.0 > ack.epoch
    );
    eventually("their page is finished", || cluster.history(0).remove(&trades(page)));
    cluster.stream("after").publish(1);
    cluster.finish(ack.first_seq + 3);
}

/// The folder of a member of release 0.5.0 has no record of what is kept.
#[test]
#[ignore = "long"]
fn a_member_without_that_record_deletes_nothing_as_it_starts() {
    let mut cluster = Cluster::start(1);
    let page = trade_for(&cluster, 5);
    cluster.stop(0);
    fs::remove_file(cluster.data_dir(0).join("forest/kept")).unwrap();
    let config = cluster.dir.path().join("exchange-0/node.toml");
    fs::write(&config, format!("retention_s = 1\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    cluster.restart(0);
    trade_for(&cluster, 2);
    assert!(cluster.history(0).contains_key(&trades(page)));
}
