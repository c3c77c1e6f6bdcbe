//! `recover`, the timelines that it starts, and the witnesses of a cold start.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;

use parking_lot::Mutex;
use tickproof_core::Epoch;
use tickproof_exchange::{
    DEFAULT_KEY_LIFE, Loss, NodeId, RecoverOptions, Recovered, Topology, UnknownAddress,
};
use tickproof_feed::Holder;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, eventually, fresh_addresses, topology, witnessed_by};
use crate::relay::stale_relay;
use crate::restores::{copy, put_back, put_copies_back, start_all};
use crate::scene::{ALL, Scene};

pub struct RunningRecovery {
    task: JoinHandle<anyhow::Result<Option<Recovered>>>,
    waiting: Arc<Mutex<String>>,
    /// Like the command's own process, it holds up no other command while it waits for the folder's lock.
    _runtime: Runtime,
}

impl Drop for RunningRecovery {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("recover: {}", self.waiting.lock());
        }
        self.task.abort();
    }
}

impl Cluster {
    /// Starts `recover` in the background, in place of any that runs. It accepts no loss, unless that is
    /// [allowed](Self::allow_loss).
    pub fn recover(&self, without: &[&str]) {
        self.recover_with(without, &[]);
    }

    /// From now on a recovery accepts any loss that is named to it, which the test then judges.
    pub fn allow_loss(&self) {
        self.judge.lock().may_lose = true;
    }

    /// Recovers without these members.
    pub fn recover_without(&self, members: &[NodeId]) {
        let addresses = Vec::from_iter(members.iter().map(|id| self.address(*id)));
        self.recover(&Vec::from_iter(addresses.iter().map(String::as_str)));
    }

    /// Recovers with a new witness in place of those that are given up, and accepts the loss of what they had.
    pub fn recover_with_a_new_witness(&mut self, without: &[&str]) {
        self.allow_loss();
        let mut new = self.own_relay();
        new.start();
        self.recover_with(without, &[&new.address]);
        self.witnesses.push(new);
    }

    pub fn recover_with(&self, without: &[&str], witnesses: &[&str]) {
        let [without, witnesses] =
            [without, witnesses].map(|all| all.iter().map(|it| it.to_string()).collect());
        self.recover_by(RecoverOptions { without, witnesses, ..Default::default() });
    }

    pub fn recover_by(&self, mut options: RecoverOptions) {
        let (operator, accepts) = (self.operator(), self.judge.lock().may_lose);
        let waiting = Arc::<Mutex<String>>::default();
        let said = waiting.clone();
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let task = runtime.spawn(async move {
            loop {
                let ended = operator.recover(&options, |why| *said.lock() = why.into()).await;
                match ended.as_ref().err().and_then(|error| error.downcast_ref::<Loss>()).filter(|_| accepts)
                {
                    Some(loss) => options.accept_loss.extend(loss.epochs()),
                    None => return ended.inspect_err(|error| *said.lock() = format!("{error:#}")),
                }
            }
        });
        *self.recovery.lock() = Some(RunningRecovery { task, waiting, _runtime: runtime });
    }

    /// Waits for it to end, and then gives the first publisher a new file if it needs one.
    pub fn recovered(&self) -> Option<Recovered> {
        let mut running = self.recovery.lock().take()?;
        let ended = self.runtime.block_on(async { timeout(PATIENCE, &mut running.task).await });
        let recovered = ended.expect("the recovery ends").unwrap().unwrap()?;
        if recovered.revoked.contains(&"first".into()) {
            let path = self.dir.path().join("publisher.toml");
            std::fs::remove_file(&path).unwrap();
            self.runtime.block_on(self.operator().add_publisher("first", &path)).unwrap();
        }
        Some(recovered)
    }
}

#[test]
fn restored_members_sign_nothing_before_recover_and_then_branch_where_the_relay_ends() {
    let mut scene = Scene::start(&[]);
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    let end = scene.cluster.judge.lock().heads.len() as u64;
    scene.restore(&ALL);
    let cluster = scene.cluster;
    cluster.recovery.lock().take();
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "run `tickproof recover`"));
    (0..2).for_each(|_| cluster.assert_halted());

    let mistyped = RecoverOptions { without: vec![fresh_addresses().address], ..RecoverOptions::default() };
    let refusal = cluster.runtime.block_on(cluster.operator().recover(&mistyped, |_| {})).unwrap_err();
    assert!(refusal.is::<UnknownAddress>(), "{refusal}");

    cluster.recover(&[]);
    let Recovered { serial, first, trades, revoked, .. } = cluster.recovered().unwrap();
    assert_eq!((serial, first, trades, revoked), (1024, Epoch(end), 10, vec!["first".into()]));
    let heads = cluster.judge.lock().heads.clone();
    assert!(heads.iter().all(|(epoch, it)| it.head.serial == if *epoch < end { 1 } else { 1024 }));

    // Repeating it changes nothing, whatever it would give up.
    cluster.recover(&[&scene.relay.listed]);
    assert!(cluster.recovered().is_none());
    assert_eq!(cluster.status(0).key_serial, 1024);
    cluster.stream("later").publish(5);
    cluster.finish(15);
}

/// A timeline that is left out tells every subscriber that all its results may be lost.
#[test]
#[ignore = "long"]
fn two_runs_take_turns_and_leave_no_timeline_out() {
    let mut scene = Scene::start(&[]);
    scene.lose(&ALL);
    scene.restore(&ALL);
    let cluster = scene.cluster;
    cluster.recovery.lock().take();
    let (operator, options) = (cluster.operator(), RecoverOptions::default());
    let said = Mutex::new(String::new());
    let waiting = |why: &str| said.lock().push_str(why);
    let run = async || timeout(PATIENCE, operator.recover(&options, waiting)).await.unwrap().unwrap();
    let (first, second) = cluster.runtime.block_on(async { tokio::join!(run(), run()) });
    assert!(said.lock().contains("another `tickproof recover` is running"));
    assert_eq!(first.xor(second).unwrap().serial, 1024);
    assert_eq!(cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap(), 1025);
}

#[test]
#[ignore = "long"]
fn nor_does_a_run_that_is_killed_once_it_has_made_its_key() {
    let Scene { cluster, relay: _relay, .. } = stop_recover_at_its_key();
    cluster.recover(&[]);
    assert_eq!(cluster.recovered().unwrap().serial, 1024);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn not_even_if_the_members_restart_before_the_next_run() {
    let Scene { mut cluster, relay: _relay, .. } = stop_recover_at_its_key();
    cluster.kill(&ALL);
    start_all(&mut cluster);
    cluster.recover(&[]);
    assert_eq!(cluster.recovered().unwrap().serial, 1024);
    cluster.finish(5);
}

/// For all that the command knows, that key has signed a history which the second restore has lost.
#[test]
#[ignore = "long"]
fn but_its_key_does_not_serve_a_second_restore() {
    let mut scene = stop_recover_at_its_key();
    scene.lose(&ALL);
    scene.restore(&ALL);
    assert_eq!(scene.cluster.recovered().unwrap().serial, 3072);
}

/// Leaves the members halted, and the key with serial 1024 only in `operator.toml`.
fn stop_recover_at_its_key() -> Scene {
    let mut scene = Scene::start(&[]);
    scene.lose(&ALL);
    scene.restore(&ALL);
    let Scene { cluster, relay, .. } = &scene;
    cluster.recovery.lock().take();
    let (operator, options) = (cluster.operator(), RecoverOptions::default());
    let file = || std::fs::read_to_string(cluster.dir.path().join("operator.toml")).unwrap();
    cluster.runtime.block_on(async {
        let mut run = pin!(timeout(PATIENCE, operator.recover(&options, |_| {})));
        let has_made_its_key = poll_fn(|context| {
            let _paused = ALL.map(|id| cluster.pause(id));
            assert!(run.as_mut().poll(context).is_pending());
            // The leader then refuses the key, if that has been sent.
            let has_key = file().contains("key_serial = 1024");
            relay.is_silent.store(has_key, Ordering::SeqCst);
            if has_key { Poll::Ready(()) } else { Poll::Pending }
        });
        has_made_its_key.await;
    });
    (0..2).for_each(|_| cluster.assert_halted());
    relay.is_silent.store(false, Ordering::SeqCst);
    scene
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "one number names two histories")]
fn known_issue_a_recovery_that_nothing_records_leaves_its_number_to_the_next() {
    let mut cluster = Cluster::start(1);
    let [backup, path] = ["backup", "operator.toml"].map(|name| cluster.dir.path().join(name));
    cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    let earlier = std::fs::read(&path).unwrap();
    let [first, second] = [(); 2].map(|()| {
        cluster.kill(&[0]);
        cluster.wipe(0);
        cluster.erase_witnesses();
        cluster.judge.lock().may_branch = true;
        std::fs::write(&path, &earlier).unwrap();
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(0), &backup)).unwrap();
        cluster.restart(0);
        cluster.recover(&[]);
        cluster.recovered().unwrap().serial
    });
    assert!(first != second, "one number names two histories");
}

/// A deposed leader's last entries were never committed, so the lost history has other epochs in their place.
#[test]
#[ignore = "long"]
fn epochs_that_were_closed_and_not_signed_are_signed_only_in_the_new_timeline() {
    let mut scene = Scene::start(&[]);
    let (mut stream, [leader, a, b]) = (scene.cluster.stream("unsigned"), scene.cluster.roles());
    scene.cluster.kill(&[b]);
    *scene.cluster.machines[&a].miscomputes_from.lock() = Some(Epoch(0));
    stream.send(5);
    scene.cluster.wait_for_reason(leader, "has built another head");
    // More than a page is closed meanwhile.
    stream.assert_unacknowledged();
    scene.cluster.wipe(b);
    scene.lose(&[a]);
    *scene.cluster.machines[&a].miscomputes_from.lock() = None;
    let end = scene.cluster.judge.lock().heads.len() as u64;
    scene.restore(&[a, b]);
    let mut cluster = scene.cluster;
    let Recovered { first, revoked, .. } = cluster.recovered().unwrap();
    assert_eq!((first, cluster.judge.lock().heads[&end].head.serial), (Epoch(end), 1024));
    assert_eq!(revoked, ["first"]);
    assert!(
        stream.next(PATIENCE).unwrap().map_or_else(|why| why.contains("revoked"), |ack| ack.first_seq == 6)
    );
    let sixth = eventually("the trades are signed", || cluster.judge.lock().trades.get(&6).cloned());
    assert_eq!(&*sixth.1.reference, "unsigned/1");
    cluster.kill(&ALL);
    start_all(&mut cluster);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_revocation_that_a_survivor_and_the_operators_file_have_missed_is_not_undone() {
    let mut scene = Scene::start(&[]);
    scene.cut_relay_off();
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    let cluster = &mut scene.cluster;
    let [a, b, behind] = cluster.roles();
    cluster.isolate(&[behind]);
    cluster.sign_unacknowledged("after", 5);
    let path = cluster.dir.path().join("operator.toml");
    let earlier = std::fs::read(&path).unwrap();
    cluster.runtime.block_on(cluster.operator().revoke_publisher("first")).unwrap();
    std::fs::write(path, earlier).unwrap();
    cluster.kill(&[a, b]);
    [a, b].into_iter().for_each(|id| cluster.wipe(id));
    cluster.heal();
    scene.restart_relay();
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    scene.restore(&[a, b]);
    assert_eq!(scene.cluster.recovered().unwrap().revoked, ["first"]);
}

#[test]
#[ignore = "long"]
fn a_second_restore_of_one_backup_does_not_pass_for_a_branch_of_the_first() {
    let mut scene = Scene::start(&[]);
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    scene.stop_relay();
    let (earlier, heads) =
        (std::fs::read(scene.backup.join("log")).unwrap(), scene.cluster.judge.lock().heads.clone());
    scene.restore(&ALL);
    scene.give_relay_up(&[]);
    let Scene { cluster, backup, .. } = &mut scene;
    let Recovered { serial, trades, .. } = cluster.recovered().unwrap();
    assert_eq!((serial, trades), (1024, 5));

    // The relay turns out to be alive, after the next backup.
    cluster.wait_for_compaction();
    let kept = cluster.runtime.block_on(cluster.operator().backup(backup)).unwrap().kept_log;
    let kept = kept.expect("the log that could mend the fork is gone");
    assert!(std::fs::read(&kept).unwrap() == earlier);
    std::fs::rename(kept, backup.join("log")).unwrap();
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| cluster.wipe(id));
    cluster.stop_witnesses();
    scene.restart_relay();
    scene.restore(&ALL);
    scene.cluster.allow_loss();
    scene.cluster.recover_with(&[&scene.cluster.witnesses[0].address], &[&scene.relay.listed]);
    let Recovered { serial, trades, first, .. } = scene.cluster.recovered().unwrap();
    assert_eq!((serial, trades, first), (3072, 10, Epoch(heads.len() as u64)));
}

#[test]
#[ignore = "long"]
fn a_relays_replaced_credentials_stay_replaced() {
    let listed = [fresh_addresses().address];
    let mut scene = Scene::start(&listed);
    let (operator, dir) = (scene.cluster.operator(), scene.cluster.dir.path().to_owned());
    operator.issue_credentials(&listed[0], Holder::Company, &dir.join("new.toml")).unwrap();
    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.recovered();
    // The relay has shown no credentials, and a member takes any that are older than this record for a stranger's.
    for id in ALL {
        let record = || std::fs::read_to_string(scene.cluster.data_dir(id).join("issued.txt")).ok();
        eventually("it knows of the newer", || record().filter(|it| it.contains(&listed[0])));
    }
}

#[test]
#[ignore = "long"]
fn an_interrupted_recovery_lets_no_old_key_sign_after_a_restart() {
    let mut scene = Scene::start(&[]);
    scene.lose(&ALL);
    // With nothing to take back, a restart puts no member in doubt again.
    scene.stop_relay();
    std::fs::remove_dir_all(scene.cluster.dir.path().join(&scene.relay.listed)).unwrap();
    scene.restart_relay();
    scene.cluster.judge.lock().may_branch = true;
    scene.cluster.allow_loss();
    // The command cannot record a serial, so it gets no further than the halt.
    let draft = tickproof_disk::draft(&scene.cluster.dir.path().join("operator.toml"));
    std::fs::create_dir(&draft).unwrap();
    scene.restore(&ALL);
    let (mut cluster, mut end) = (scene.cluster, None);
    for _ in 0..2 {
        ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "a recovery has begun"));
        cluster.recovery.lock().take();
        cluster.assert_halted();
        assert_eq!(*end.get_or_insert(cluster.status(0).next_epoch), cluster.status(0).next_epoch);
        cluster.kill(&ALL);
        start_all(&mut cluster);
    }
    std::fs::remove_dir(draft).unwrap();
    let refusal = cluster.runtime.block_on(cluster.operator().rotate_key(DEFAULT_KEY_LIFE)).unwrap_err();
    assert!(refusal.to_string().contains("tickproof recover"), "{refusal}");
    // The relays are heard again, although the members are no longer in doubt.
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    cluster.recover(&[]);
    cluster.assert_halted();
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    let Recovered { serial, revoked, .. } = cluster.recovered().unwrap();
    assert_eq!((serial, revoked), (1024, vec!["first".into()]));
    cluster.finish(5);
}

/// The listed relays answer at once.
#[test]
#[ignore = "long"]
fn a_relay_that_is_slow_to_answer_is_heard_at_a_cold_start_and_in_a_recovery() {
    let others = [(); 2].map(|()| fresh_addresses().address);
    let mut scene = Scene::start(&others);
    let _others = others.map(|address| stale_relay(&scene.cluster, &address));
    scene.cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| copy(&scene.cluster, id));
    start_all(&mut scene.cluster);
    scene.cluster.stream("after").publish(5);
    scene.cluster.join_only(&[]);
    scene.kill_as_cut(&ALL);
    let Scene { mut cluster, relay, .. } = scene;
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    relay.is_slow.store(true, Ordering::SeqCst);
    start_all(&mut cluster);
    cluster.wait_until_any_says("whose log lacks it");
    cluster.judge.lock().check();
    cluster.recover(&[]);
    cluster.finish(10);
}

/// The disks are rolled back to before five trades, which only the witness holds. It is silent.
fn rolled_back() -> Cluster {
    let mut cluster = Cluster::running(&witnessed_by(3, &fresh_addresses().address));
    cluster.stream("before").publish(5);
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    start_all(&mut cluster);
    cluster.stream("after").publish(5);
    put_copies_back(&mut cluster);
    cluster.stop_witnesses();
    let signed = cluster.judge.lock().heads.len();
    start_all(&mut cluster);
    cluster.wait_until_any_says(&cluster.witnesses[0].address);
    assert_eq!(cluster.judge.lock().heads.len(), signed);
    cluster
}

#[test]
#[ignore = "long"]
fn disks_that_were_rolled_back_sign_nothing_while_their_witness_is_silent() {
    let mut cluster = rolled_back();
    cluster.start_witnesses();
    cluster.recover(&[]);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn giving_that_witness_up_starts_a_timeline() {
    let mut cluster = rolled_back();
    cluster.recover_with_a_new_witness(&[&cluster.witnesses[0].address.clone()]);
    let Recovered { serial, trades, .. } = cluster.recovered().unwrap();
    assert_eq!((serial, trades), (1024, 5));
}

#[test]
#[ignore = "long"]
fn a_cold_start_waits_for_most_witnesses_and_for_no_listed_relay() {
    let relays = (0..3).map(|_| fresh_addresses().address).collect();
    let mut cluster = Cluster::running(&Topology { relays, ..topology(3, 3) });
    cluster.stream("a").publish(5);
    cluster.witnesses[1..].iter_mut().for_each(|witness| witness.stop());
    cluster.kill(&ALL);
    start_all(&mut cluster);
    let silent = cluster.witnesses[2].address.clone();
    cluster.wait_until_any_says(&silent);
    let removal = cluster.runtime.block_on(cluster.operator().change_witnesses(None, Some(&silent)));
    assert!(removal.unwrap_err().to_string().contains("only while the exchange takes trades"));
    cluster.assert_halted();
    cluster.witnesses[1].start();
    cluster.wait_until_all_serve();
    assert_eq!(cluster.status(0).key_serial, 1);
    cluster.finish(5);
}
