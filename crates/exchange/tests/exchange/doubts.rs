//! Members that were restored or vouched for sign nothing before they hold what the relays hold.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tickproof_core::Epoch;
use tickproof_exchange::{DEFAULT_KEY_LIFE, NodeId, NodeStatus};
use tickproof_feed::wire::{
    Lack, MAX_LIST_BYTES, PREAMBLE, Reply, Request, connect, read_frame, write_frame,
};
use tickproof_feed::{
    Config, Credentials, Follower, Holder, MAX_DATA_BYTES, Revocation, Visit, inspect, offer_relays,
};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Retention};
use tickproof_protocol::RelayList;
use tickproof_publisher::link::connect_tcp;
use tickproof_publisher::tls::{self, Caller, Identity};
use tokio::io::AsyncReadExt;

use crate::amendments::bust;
use crate::cluster::{Cluster, QUIET, copy_folder, eventually, fresh_addresses};
use crate::relay::stuck_relay;

pub const ALL: [NodeId; 3] = [0, 1, 2];

/// A relay that always follows the feed, behind a front at its listed address that can withhold.
pub struct Fronted {
    follower: Option<Follower>,
    pub listed: String,
    inner: String,
    pub is_silent: Arc<AtomicBool>,
    /// Whether each answer takes a second, except those that hand history over.
    pub is_slow: Arc<AtomicBool>,
    /// Whether it is too busy for any file.
    withholds_files: Arc<AtomicBool>,
    /// Files that it does not give, and what it says.
    withheld: Arc<Mutex<BTreeMap<FileId, Lack>>>,
    /// Whether each checkpoint or epoch leaves it too busy for the next two calls for either.
    tires: Arc<AtomicBool>,
    /// Its answers to the next such calls.
    refusals: Arc<Mutex<Vec<Lack>>>,
}

fn follow(cluster: &Cluster, listed: &str, inner: &str, retention: Retention) -> Follower {
    let follower = Follower::start(
        Config { retention, ..Config::new(cluster.feed_file(), cluster.dir.path().join(listed)) },
        |_| {},
    )
    .unwrap();
    follower.listen(TcpListener::bind(inner).unwrap()).unwrap();
    follower
}

impl Fronted {
    fn start(cluster: &Cluster, listed: &str) -> Self {
        let (feed, inner) = (cluster.feed_file().feed.id, fresh_addresses().address);
        let follower = Some(follow(cluster, listed, &inner, Retention::FOR_EVER));
        let [is_silent, is_slow, withholds_files, tires] = <[Arc<AtomicBool>; 4]>::default();
        let listener = cluster.runtime.block_on(tokio::net::TcpListener::bind(listed)).unwrap();
        let (relay, silent, withholds) = (inner.clone(), is_silent.clone(), withholds_files.clone());
        let withheld = Arc::<Mutex<BTreeMap<FileId, Lack>>>::default();
        let refusals = Arc::<Mutex<Vec<Lack>>>::default();
        let (some, may_tire, next, slow) =
            (withheld.clone(), tires.clone(), refusals.clone(), is_slow.clone());
        let serve = async move |mut caller: tokio::net::TcpStream| -> anyhow::Result<()> {
            anyhow::ensure!(!silent.load(Ordering::SeqCst));
            let mut relay = connect(&relay, (feed, 0), false, None).await?;
            caller.read_exact(&mut [0; PREAMBLE.len()]).await?;
            loop {
                let frame = read_frame(&mut caller, MAX_LIST_BYTES).await?;
                let (own_reply, replies) = match Request::decode(&frame)? {
                    Request::Hello(hello) => (hello.certified.then(|| Reply::Challenge(feed)), 0),
                    Request::Answer(_) => (None, 0),
                    Request::File(id) if let Some(&lack) = some.lock().get(&id) => {
                        (Some(Reply::Lacking(lack)), 0)
                    }
                    Request::File(_) if withholds.load(Ordering::SeqCst) => {
                        (Some(Reply::Lacking(Lack::Busy)), 0)
                    }
                    Request::Checkpoint | Request::Epochs(_) if let Some(lack) = next.lock().pop() => {
                        (Some(Reply::Lacking(lack)), 0)
                    }
                    Request::Checkpoint | Request::Epochs(_) if may_tire.load(Ordering::SeqCst) => {
                        next.lock().extend([Lack::Busy; 2]);
                        (None, 1)
                    }
                    Request::Epochs(range) => (None, range.end.0 - range.start.0),
                    Request::Checkpoint | Request::File(_) => (None, 1),
                    _ if slow.load(Ordering::SeqCst) => {
                        tokio::time::sleep(Duration::from_secs(1)).await;
                        (None, 1)
                    }
                    _ => (None, 1),
                };
                write_frame(&mut caller, &own_reply.map(|reply| reply.frame()).unwrap_or_default()).await?;
                write_frame(&mut relay, if replies > 0 { &frame } else { &[] }).await?;
                for _ in 0..replies {
                    let reply = read_frame(&mut relay, MAX_DATA_BYTES).await?;
                    write_frame(&mut caller, &reply).await?;
                    if let Reply::Lacking(_) = Reply::decode(&reply)? {
                        break;
                    }
                }
            }
        };
        cluster.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let serve = serve.clone();
                tokio::spawn(async move { serve(caller).await });
            }
        });
        Self {
            follower,
            listed: listed.into(),
            inner,
            is_silent,
            is_slow,
            withholds_files,
            withheld,
            tires,
            refusals,
        }
    }
}

/// An exchange with five trades in its backup.
pub struct Scene {
    pub cluster: Cluster,
    pub relay: Fronted,
    pub backup: PathBuf,
}

impl Scene {
    /// `others` are listed too, and are the test's to run.
    pub fn start(others: &[String]) -> Self {
        let listed = fresh_addresses().address;
        let mut cluster = Cluster::init(3, [others, std::slice::from_ref(&listed)].concat());
        let (relay, backup) = (Fronted::start(&cluster, &listed), cluster.dir.path().join("backup"));
        ALL.into_iter().for_each(|id| cluster.restart(id));
        cluster.stream("before").publish(5);
        cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
        Self { cluster, relay, backup }
    }

    /// Cuts all members apart, and kills `lost` once the relay has all that was signed.
    pub fn lose(&mut self, lost: &[NodeId]) {
        self.cluster.join_only(&[]);
        self.lose_as_cut(lost);
    }

    fn lose_as_cut(&mut self, lost: &[NodeId]) {
        self.kill_as_cut(lost);
        lost.iter().for_each(|id| self.cluster.wipe(*id));
    }

    pub fn kill_as_cut(&mut self, lost: &[NodeId]) {
        self.cluster.assert_halted();
        eventually("the relay has the feed", || {
            self.report_with(self.last_signed()).filter(|it| it.missing_files == 0)
        });
        self.cluster.kill(lost);
        self.cluster.heal();
    }

    fn last_signed(&self) -> Epoch {
        Epoch(*self.cluster.witness.lock().heads.last_key_value().unwrap().0)
    }

    /// The relay's report, if it has that epoch.
    fn report_with(&self, epoch: Epoch) -> Option<tickproof_feed::Report> {
        let Self { cluster, relay, .. } = self;
        let report = cluster.runtime.block_on(inspect(&cluster.feed_file().feed, &relay.inner)).ok()?;
        (report.newest?.1.head.epoch >= epoch).then_some(report)
    }

    pub fn stop_relay(&mut self) {
        self.relay.follower = None;
    }

    pub fn restart_relay(&mut self) {
        let Self { cluster, relay, .. } = self;
        relay.follower = None;
        relay.follower = Some(follow(cluster, &relay.listed, &relay.inner, Retention::FOR_EVER));
    }

    /// Starts these erased members from the backup, and then `recover`.
    pub fn restore(&mut self, members: &[NodeId]) {
        let Self { cluster, backup, .. } = self;
        for id in members {
            cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(*id), backup)).unwrap();
            cluster.restart(*id);
        }
        cluster.recover(&[]);
    }

    /// Hands a new list to the node at each of these addresses.
    fn list(&self, relays: &[&str], holders: &[String]) {
        let (cluster, relays) = (&self.cluster, relays.iter().map(|relay| relay.to_string()).collect());
        let (feed, root) = (cluster.feed_file().feed, cluster.operator().root_key());
        let list = RelayList::sign(&feed, &root, 1, relays);
        for holder in holders {
            cluster.runtime.block_on(offer_relays(&feed, holder, &list)).unwrap();
        }
    }

    /// Publishes five more trades, of which one member never hears. Returns the other two, and that one.
    pub fn leave_one_behind(&mut self) -> [NodeId; 3] {
        let roles @ [_, _, behind] = self.cluster.roles();
        self.cluster.isolate(&[behind]);
        self.cluster.stream("after").publish(5);
        roles
    }
}

/// A relay that got no further than the present.
fn stale_relay(cluster: &Cluster, address: &str) -> tickproof_feed::Server {
    let next = cluster.witness.lock().heads.len() as u64 + 10;
    cluster.witness.lock().wanted = Some((next, None));
    stuck_relay(
        cluster,
        address,
        eventually("it is signed", || cluster.witness.lock().wanted.as_mut()?.1.take()),
    )
}

#[test]
#[ignore = "long"]
fn a_silent_relay_is_waited_for_through_restarts_although_stale_ones_answer() {
    // They are a majority, which is enough for a cold start and not for a restore.
    let stale = [(); 2].map(|()| fresh_addresses().address);
    let mut scene = Scene::start(&stale);
    let _stale = stale.map(|address| stale_relay(&scene.cluster, &address));
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    let Scene { mut cluster, relay, .. } = scene;
    let reason = format!("no answer from relay {},", relay.listed);
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, &reason));
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, &reason));
    cluster.assert_halted();

    relay.is_silent.store(false, Ordering::SeqCst);
    cluster.wait_until_all_serve();
    // The doubt is over for good, so silence halts no later restart.
    relay.is_silent.store(true, Ordering::SeqCst);
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_relay_that_only_a_newer_list_names_is_heard_although_all_on_the_old_one_have_answered() {
    let mut scene = Scene::start(&[]);
    let (stale, later) =
        (fresh_addresses().address, Fronted::start(&scene.cluster, &fresh_addresses().address));
    let members = scene.cluster.feed_file().upstreams;
    scene.list(&[&stale], &members);
    scene.cluster.operator().edit_feed_file(|file| file.relays = vec![stale.clone()]).unwrap();
    let _stale = stale_relay(&scene.cluster, &stale);
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&scene.backup)).unwrap();
    scene.cluster.stream("after").publish(5);
    scene.relay = later;
    scene.lose(&ALL);
    scene.restore(&ALL);
    let (cluster, feed) = (&scene.cluster, scene.cluster.feed_file().feed);
    let list =
        RelayList::sign(&feed, &cluster.operator().root_key(), 2, vec![stale, scene.relay.listed.clone()]);
    thread::scope(|scope| {
        for (id, member) in ALL.into_iter().zip(&members) {
            let list = &list;
            scope.spawn(move || {
                eventually("it serves", || cluster.status(id).serving.then_some(()));
                // Time enough to hear the stale relay, and a tenth of what the other is given.
                thread::sleep(QUIET / 5);
                cluster.runtime.block_on(offer_relays(&feed, member, list)).unwrap();
            });
        }
    });
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_dead_relay_is_given_up_by_name_and_not_by_taking_it_off_the_list() {
    let dead = fresh_addresses().address;
    let mut scene = Scene::start(std::slice::from_ref(&dead));
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    scene.restore(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.wait_for_reason(id, &format!("recover --without {dead}")));
    scene.list(&[&scene.relay.listed], &scene.cluster.feed_file().upstreams);
    (0..2).for_each(|_| scene.cluster.assert_halted());
    scene.cluster.recover(&[&dead]);
    scene.cluster.finish(10);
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
    let (signed, behind) = (cluster.witness.lock().heads.len(), fresh_addresses().address);
    let _behind = follow(&cluster, &behind, &behind, Retention::FOR_EVER);
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "has neither handed over nor denied"));
    assert_eq!(cluster.witness.lock().heads.len(), signed);
    // A relay that was moved on would delete its older files.
    let newest = cluster.runtime.block_on(inspect(&cluster.feed_file().feed, &behind)).unwrap().newest;
    assert!(newest.is_none_or(|(_, it)| it.head.epoch.0 / PAGE_EPOCHS <= trades.page + 1));

    relay.withholds_files.store(false, Ordering::SeqCst);
    eventually("the feed moves", || (cluster.witness.lock().heads.len() > signed).then_some(()));
    assert!(ALL.into_iter().filter(|id| cluster.history(*id).contains_key(&trades)).count() >= 2);
    cluster.finish(10);
}

/// A small relay rests after it has packed a large checkpoint or epoch.
#[test]
#[ignore = "long"]
fn a_relay_that_is_busy_after_its_checkpoint_is_asked_again_for_the_open_page() {
    let mut scene = Scene::start(&[]);
    scene.cluster.stream("after").publish(5);
    let signed = || scene.cluster.witness.lock().heads.len() as u64;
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
    scene.cluster.recover(&[&scene.relay.listed]);
    scene.cluster.recovered().unwrap();
    assert!(began.elapsed().as_secs() < 25, "it had all the time that an epoch may take");
}

#[test]
#[ignore = "long"]
fn members_that_keep_less_wait_until_one_that_keeps_more_has_its_files() {
    let mut scene = Scene::start(&[]);
    scene.cluster.wait_for_compaction();
    let trades =
        FileId { kind: Kind::Trades, page: scene.cluster.stream("after").publish(5).epoch / PAGE_EPOCHS };
    (0..2).for_each(|_| scene.cluster.wait_for_compaction());
    scene.lose(&ALL);
    for id in [0, 1] {
        let path = scene.cluster.dir.path().join(format!("exchange-{id}/node.toml"));
        std::fs::write(&path, format!("retention_s = 1\n{}", std::fs::read_to_string(&path).unwrap()))
            .unwrap();
    }
    scene.relay.withheld.lock().insert(trades, Lack::Busy);
    scene.restore(&ALL);
    let Scene { mut cluster, relay, .. } = scene;
    let signed = cluster.witness.lock().heads.len();
    let assert_waits = |cluster: &Cluster| {
        let waits = |id| cluster.status(id).waiting.is_some_and(|why| why.contains("may keep more history"));
        eventually("they wait", || {
            assert_eq!(cluster.witness.lock().heads.len(), signed, "relays may now delete the trades");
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
    eventually("the feed moves", || (cluster.witness.lock().heads.len() > signed).then_some(()));
    assert!(cluster.history(2).contains_key(&trades));
    cluster.finish(10);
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

/// Loses every member after five more trades, which only a relay that no list names still has.
fn with_an_unlisted_relay(listed: &[String], start: impl FnOnce(&Scene) -> Follower) -> (Scene, Follower) {
    let mut scene = Scene::start(listed);
    let unlisted = start(&scene);
    scene.cluster.stream("after").publish(5);
    scene.cluster.wait_for_compaction();
    eventually("it has the feed", || unlisted.ready().ok().filter(|()| unlisted.missing_files() == 0));
    scene.lose(&ALL);
    let Scene { cluster, relay, .. } = &mut scene;
    relay.follower = None;
    std::fs::remove_dir_all(cluster.dir.path().join(&relay.listed)).unwrap();
    relay.follower = Some(follow(cluster, &relay.listed, &relay.inner, Retention::FOR_EVER));
    (scene, unlisted)
}

#[test]
#[ignore = "long"]
fn a_relay_is_not_heard_until_it_has_caught_up_within_its_site() {
    let [listed, inner] = [(); 2].map(|()| fresh_addresses().address);
    let (mut scene, unlisted) =
        with_an_unlisted_relay(std::slice::from_ref(&listed), |scene| unlisted_relay(&scene.cluster, None));
    scene.restore(&ALL);
    let cluster = scene.cluster;
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, &format!("no answer from relay {listed},")));
    let config = Config::new(cluster.feed_file(), cluster.dir.path().join("chained"));
    let chained = Follower::start(Config { upstreams: vec![inner.clone()], ..config }, |_| {}).unwrap();
    chained.listen(TcpListener::bind(listed).unwrap()).unwrap();
    // Its site starts the other later.
    thread::sleep(3 * QUIET);
    unlisted.listen(TcpListener::bind(inner).unwrap()).unwrap();
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn an_own_relay_that_no_node_file_names_is_heard() {
    let own = fresh_addresses().address;
    let (mut scene, unlisted) = with_an_unlisted_relay(&[], |scene| own_relay(&scene.cluster, &own));
    unlisted.listen(TcpListener::bind(own).unwrap()).unwrap();
    scene.restore(&ALL);
    scene.cluster.finish(10);
}

fn unlisted_relay(cluster: &Cluster, credentials: Option<Credentials>) -> Follower {
    let config = Config::new(cluster.feed_file(), cluster.dir.path().join("unlisted"));
    Follower::start(Config { credentials, ..config }, |_| {}).unwrap()
}

fn own_relay(cluster: &Cluster, address: &str) -> Follower {
    let (feed, root) = (cluster.feed_file().feed, cluster.operator().root_key());
    unlisted_relay(cluster, Some(Credentials::issue(&feed, &root, address, Holder::Operator, 1)))
}

#[test]
#[ignore = "long"]
fn one_that_ran_at_the_backup_is_waited_for() {
    OwnRelayDown::after_restoring(true, &ALL).finish();
}

#[test]
#[ignore = "long"]
fn so_it_is_by_empty_members_beside_one_that_is_restored_and_after_they_restart_without_that() {
    let mut down = OwnRelayDown::after_restoring(true, &[0]);
    down.cluster.kill(&ALL);
    [1, 2].into_iter().for_each(|id| down.cluster.launch(id, true));
    down.cluster.recover(&[]);
    down.assert_waiting(&[1, 2], &format!("no answer from relay {},", down.address));
    down.finish();
}

#[test]
#[ignore = "long"]
fn a_damaged_member_beside_a_survivor_waits_until_the_restored_one_has_named_its_own_relays() {
    let (mut scene, own) = (Scene::start(&[]), fresh_addresses().address);
    let relay = own_relay(&scene.cluster, &own);
    eventually("it has the feed", || relay.ready().ok());
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&scene.backup)).unwrap();
    scene.stop_relay();
    scene.cluster.wait_for_compaction();
    let [restored, damaged, survivor] = scene.cluster.roles();
    scene.cluster.kill(&[survivor]);
    scene.cluster.stream("after").publish(5);
    scene.cluster.join_only(&[]);
    scene.cluster.assert_halted();
    drop(relay);
    scene.cluster.kill(&[restored, damaged]);
    [restored, damaged].into_iter().for_each(|id| scene.cluster.wipe(id));
    scene.restart_relay();
    scene.cluster.heal();
    // This one knows the members and no own relay, and asks the other while that is still empty.
    let cluster = &mut scene.cluster;
    cluster
        .runtime
        .block_on(tickproof_exchange::restore(&cluster.node_file(damaged), &scene.backup))
        .unwrap();
    for file in ["own-relays.txt", "raft/vote"] {
        std::fs::remove_file(cluster.data_dir(damaged).join(file)).unwrap();
    }
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_for_reason(damaged, "restore one");
    thread::sleep(QUIET);
    cluster.kill(&[restored]);
    cluster.wipe(restored);
    // It then gets its floor from the survivor, which leads.
    cluster
        .network
        .lock()
        .hold_calls(&cluster.machines[&damaged].address, &cluster.machines[&restored].address);
    scene.restore(&[restored]);
    let down = OwnRelayDown::new(scene, own);
    down.assert_waiting(&[damaged], &format!("no answer from relay {},", down.address));
    down.cluster.heal();
    down.assert_waiting(&[damaged], "no answer from relay");
    down.finish();
}

#[test]
#[ignore = "long"]
fn so_is_one_that_came_later() {
    OwnRelayDown::after_restoring(false, &ALL).finish();
}

/// Only an own relay that no `node.toml` names, and that is down, holds the last five trades.
struct OwnRelayDown {
    cluster: Cluster,
    _listed: Fronted,
    address: String,
    signed: usize,
}

impl OwnRelayDown {
    fn new(Scene { cluster, relay, .. }: Scene, address: String) -> Self {
        let signed = cluster.witness.lock().heads.len();
        Self { cluster, _listed: relay, address, signed }
    }

    /// The other members start empty, and all are vouched for if there are any.
    fn after_restoring(backs_up_beside_it: bool, restored: &[NodeId]) -> Self {
        let own = fresh_addresses().address;
        let (scene, _) = with_an_unlisted_relay(&[], |Scene { cluster, backup, .. }| {
            let relay = own_relay(cluster, &own);
            eventually("it has the feed", || relay.ready().ok());
            // Only the backup knows of it, or only the operator's folder.
            match backs_up_beside_it {
                true => drop(cluster.runtime.block_on(cluster.operator().backup(backup)).unwrap()),
                false => cluster.runtime.block_on(cluster.operator().add_own_relay(&own)).unwrap(),
            }
            relay
        });
        let (backup, mut down) = (scene.backup.clone(), Self::new(scene, own));
        let cluster = &mut down.cluster;
        for id in ALL {
            let restore =
                || cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup));
            restored.contains(&id).then(restore).transpose().unwrap();
            cluster.launch(id, restored != ALL);
        }
        cluster.recover(&[]);
        down.assert_waiting(&ALL, &format!("no answer from relay {},", down.address));
        down
    }

    fn assert_waiting(&self, members: &[NodeId], reason: &str) {
        let says = |id: &NodeId| self.cluster.status(*id).waiting.is_some_and(|why| why.contains(reason));
        eventually("they wait for it", || {
            assert_eq!(self.cluster.witness.lock().heads.len(), self.signed, "they went on without it");
            members.iter().all(says).then_some(())
        });
    }

    fn finish(self) {
        let relay = own_relay(&self.cluster, &self.address);
        relay.listen(TcpListener::bind(self.address).unwrap()).unwrap();
        self.cluster.finish(10);
    }
}

#[test]
#[ignore = "long"]
fn a_survivor_that_is_behind_signs_nothing_with_two_restored_members() {
    let mut scene = Scene::start(&[]);
    let [a, b, _] = scene.leave_one_behind();
    scene.lose(&[a, b]);
    scene.restore(&[a, b]);
    scene.cluster.finish(10);
}

/// Heartbeats outrun entries, so it may know of a commit that no log holds any more.
#[test]
#[ignore = "long"]
fn nor_does_one_that_has_heard_of_commits_beyond_its_log() {
    let mut scene = Scene::start(&[]);
    let [a, b, survivor] = scene.cluster.roles();
    let paused = scene.cluster.pause(survivor);
    scene.cluster.stream("after").publish(5);
    scene.cluster.wait_for_compaction();
    scene.cluster.cut(&[a, b], &[a, b]);
    scene.lose_as_cut(&[a, b]);
    drop(paused);
    scene.restore(&[a, b]);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn nor_with_one_that_was_restored_and_one_that_is_empty() {
    let mut scene = Scene::start(&[]);
    let [a, b, _] = scene.leave_one_behind();
    scene.lose(&[a, b]);
    scene.restore(&[a]);
    scene.cluster.restart(b);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn nor_with_one_that_was_falsely_vouched_for() {
    let mut scene = Scene::start(&[]);
    let [a, b, _] = scene.leave_one_behind();
    scene.lose(&[a, b]);
    scene.cluster.launch(a, true);
    scene.cluster.recover(&[]);
    scene.cluster.finish(10);
}

#[test]
fn a_member_that_is_restored_or_erased_beside_a_sound_majority_waits_for_no_relay() {
    let mut scene = Scene::start(&[]);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    for id in [0, 1] {
        scene.cluster.kill(&[id]);
        scene.cluster.wipe(id);
        if id == 0 {
            scene.restore(&[id])
        } else {
            scene.cluster.restart(id)
        }
        scene.cluster.wait_until_all_serve();
    }
    scene.cluster.kill(&[2]);
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_new_key_waits_for_the_relays_and_then_follows_the_lost_one() {
    let mut scene = Scene::start(&[]);
    let (operator, path) = (scene.cluster.operator(), scene.cluster.dir.path().join("operator.toml"));
    let as_old_as_the_backup = std::fs::read(&path).unwrap();
    scene.cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    std::fs::write(&path, as_old_as_the_backup).unwrap();
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    let Scene { cluster, relay, .. } = scene;
    let rotation = cluster.runtime.spawn(async move { operator.rotate_key(DEFAULT_KEY_LIFE).await });
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "no answer from relay"));
    assert!(!rotation.is_finished());
    relay.is_silent.store(false, Ordering::SeqCst);
    assert_eq!(cluster.runtime.block_on(rotation).unwrap().unwrap(), 1025);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn serials_and_the_lowest_that_counts_rise_although_no_relay_remembers_them() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    let rotate = || runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    assert_eq!([rotate(), rotate()], [2, 3]);
    operator.retire_keys_below(2).unwrap();
    scene.lose(&ALL);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.wait_for_reason(id, "no answer from relay"));
    scene.cluster.recover(&[&scene.relay.listed]);
    assert_eq!([scene.cluster.recovered().unwrap().serial, rotate()], [1024, 1025]);
    operator.retire_keys_below(1).unwrap();
    assert_eq!(scene.cluster.feed_file().lowest_serial, 2);
}

/// Its snapshot stands for entries at places that the restored members have used for others.
#[test]
#[ignore = "long"]
fn a_member_that_returns_with_a_later_log_than_the_restored_one_joins_the_others() {
    let mut scene = Scene::start(&[]);
    let later = scene.cluster.dir.path().join("later");
    scene.cluster.stream("after").publish(5);
    (0..3).for_each(|_| scene.cluster.wait_for_compaction());
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&later)).unwrap();
    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.wait_until_all_serve();

    let [_, _, member] = scene.cluster.roles();
    scene.cluster.kill(&[member]);
    scene.cluster.wipe(member);
    scene.backup = later;
    scene.restore(&[member]);
    scene.cluster.wait_until_all_serve();
    assert!(scene.cluster.data_dir(member).join("raft/damaged/snapshot").exists());
    scene.cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.restart(id));
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn so_does_one_that_was_stopped_while_another_was_vouched_for() {
    let mut scene = Scene::start(&[]);
    let [lost, stopped, _] = scene.leave_one_behind();
    (0..3).for_each(|_| scene.cluster.wait_for_compaction());
    scene.lose(&[lost]);
    scene.cluster.kill(&[stopped]);
    scene.cluster.launch(lost, true);
    scene.cluster.recover(&[]);
    scene.cluster.wait_until_all_serve();
    scene.cluster.restart(stopped);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_replaced_leader_that_was_left_running_is_named() {
    let mut scene = Scene::start(&[]);
    let ([old, a, b], mut operator) = (scene.cluster.roles(), scene.cluster.operator());
    scene.cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    scene.cluster.restart(3);
    scene.cluster.runtime.block_on(operator.replace_member(old, 3)).unwrap();
    scene.cluster.stream("after").publish(5);
    scene.lose(&[a, b, 3]);
    scene.restore(&[a, b, 3]);
    // It may have handed over the lead before its removal reached it, and can then lead again.
    let is_named = |why: String| why.starts_with(&format!("only exchange-{old} has the newest log"));
    let is_stuck = eventually("it is named, or its log is taken", || {
        let status = scene.cluster.status(a);
        (status.trades == 10).then_some(false).or(status.waiting.is_some_and(is_named).then_some(true))
    });
    if is_stuck {
        scene.cluster.kill(&[old]);
        scene.cluster.wipe(old);
        scene.restore(&[old]);
    }
    eventually("they go on", || scene.cluster.status(a).waiting.is_none().then_some(()));
    // A replaced member that was restored stops at the new key.
    scene.cluster.kill(&Vec::from_iter([3].into_iter().chain(is_stuck.then_some(old))));
    scene.cluster.finish(10);
}

/// After a leap, a whole member that crashed before it had an entry of the new generation would set its log aside.
#[test]
#[ignore = "long"]
fn one_lost_disk_starts_no_generation_beside_a_sound_majority_that_has_no_leader() {
    let mut cluster = Cluster::start(3);
    cluster.stream("before").publish(5);
    cluster.kill(&ALL);
    cluster.wipe(2);
    // The others hear the third, and not each other, so nobody leads before it has its floor.
    cluster.join_only(&[[0, 2], [1, 2]]);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_for_reason(2, "catching up");
    assert!(cluster.status(2).term < 1 << 20, "it has leapt");
    cluster.heal();
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_revocation_outlasts_a_restore_and_a_restart_of_the_relay() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    runtime.block_on(operator.revoke_publisher("first")).unwrap();
    scene.lose(&ALL);
    scene.restart_relay();
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert_eq!(scene.cluster.status(leader).publishers, [""; 0]);
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn so_does_one_that_the_command_of_the_release_before_has_made() {
    let mut scene = Scene::start(&[]);
    let [leader, _, _] = scene.cluster.roles();
    revoke_as_the_release_before(&scene.cluster, leader, "first");
    assert_eq!(scene.cluster.status(leader).publishers, [""; 0]);
    scene.lose(&ALL);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
}

#[test]
#[ignore = "long"]
fn so_does_one_after_thousands_of_publishers() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    let (feed, root) = (scene.cluster.feed_file().feed, operator.root_key());
    let names = Vec::from_iter((0..7500).map(|name| Revocation::sign(&feed, &root, 1 << 63 | name)));
    for id in ALL {
        let address = scene.cluster.node_file(id).addresses.feed;
        let offer =
            async |names: &[_]| Visit::start(&feed, &address).await?.swap_revocations(names.to_vec()).await;
        names
            .chunks(2500)
            .for_each(|names| _ = eventually("it takes them", || runtime.block_on(offer(names)).ok()));
    }
    runtime.block_on(operator.revoke_publisher("first")).unwrap();
    scene.lose(&ALL);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
}

/// That command sends the bare name, and signs nothing.
fn revoke_as_the_release_before(cluster: &Cluster, leader: NodeId, name: &str) {
    const REVOKE_PUBLISHER: u8 = 2;
    let file = std::fs::read_to_string(cluster.dir.path().join("operator.toml")).unwrap();
    let authority = &file.parse::<toml::Table>().unwrap()["authority"];
    let [certificate, key] = ["certificate", "key"].map(|part| authority[part].as_str().unwrap());
    let mut issuer = rcgen::CertificateParams::default();
    issuer.distinguished_name.push(rcgen::DnType::CommonName, "tickproof exchange authority");
    let issuer = rcgen::Issuer::new(issuer, rcgen::KeyPair::from_pem(key).unwrap());
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let own = rcgen::CertificateParams::new([Identity::Operator.certificate_name()]).unwrap();
    let credentials = tls::Credentials {
        authority: certificate.into(),
        certificate: own.signed_by(&key, &issuer).unwrap().pem(),
        key: key.serialize_pem(),
    };
    cluster.runtime.block_on(async {
        let socket = connect_tcp(&cluster.machines[&leader].address).await.unwrap();
        let mut link =
            Caller::new(&credentials, Identity::Operator).unwrap().call(socket, None).await.unwrap();
        link.outgoing.send(&(REVOKE_PUBLISHER, name)).await.unwrap();
        link.incoming.receive::<Result<NodeStatus, String>>().await.unwrap().unwrap();
    });
}

#[test]
#[ignore = "long"]
fn so_does_one_that_neither_a_relay_nor_the_operators_file_remembers() {
    let mut scene = Scene::start(&[]);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    let runtime = scene.cluster.runtime.clone();
    let path = scene.cluster.dir.path().join("operator.toml");
    let as_old_as_the_backup = std::fs::read(&path).unwrap();
    runtime.block_on(scene.cluster.operator().revoke_publisher("first")).unwrap();
    std::fs::write(&path, as_old_as_the_backup).unwrap();
    scene.lose(&ALL);
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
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

#[test]
#[ignore = "long"]
fn trades_that_only_a_relay_which_stopped_long_ago_holds_are_kept() {
    salvage_from_within_a_gap(Trouble::None);
}

#[test]
#[ignore = "long"]
fn so_they_are_if_it_follows_an_unlisted_one() {
    salvage_from_within_a_gap(Trouble::Chained);
}

/// Whoever has stolen that key could have made them.
#[test]
#[ignore = "long"]
fn no_member_takes_them_if_their_key_was_retired_since() {
    salvage_from_within_a_gap(Trouble::RetiredKey);
}

#[test]
#[ignore = "long"]
fn a_bust_is_salvaged_with_the_trades_of_its_page() {
    salvage_from_within_a_gap(Trouble::Bust);
}

#[test]
#[ignore = "long"]
fn a_bust_is_salvaged_from_a_page_with_no_trade() {
    salvage_from_within_a_gap(Trouble::LaterBust);
}

#[derive(PartialEq)]
enum Trouble {
    None,
    Chained,
    RetiredKey,
    Bust,
    LaterBust,
}

/// Five trades have only the signature of the backup's key for their proof. They must reach `salvage/`, and no member.
fn salvage_from_within_a_gap(trouble: Trouble) {
    let stopped = fresh_addresses().address;
    let mut scene = Scene::start(std::slice::from_ref(&stopped));
    let (listed, inner) = (scene.relay.listed.clone(), scene.relay.inner.clone());
    scene.relay.follower = None;
    let retention = Retention { trades_epochs: PAGE_EPOCHS, pages_epochs: PAGE_EPOCHS };
    scene.relay.follower = Some(follow(&scene.cluster, &listed, &inner, retention));
    let (cluster, mut stream) = (&scene.cluster, scene.cluster.stream("after"));
    cluster.wait_for_compaction();
    let page = stream.publish(5).epoch / PAGE_EPOCHS;
    if trouble == Trouble::LaterBust {
        eventually("their page has ended", || {
            ALL.iter().any(|id| cluster.status(*id).next_epoch / PAGE_EPOCHS > page).then_some(())
        });
    }
    let busted = matches!(trouble, Trouble::Bust | Trouble::LaterBust)
        .then(|| cluster.amend(&cluster.amender("control"), &[bust(2)]).unwrap()[0].epoch / PAGE_EPOCHS);
    let feed = cluster.feed_file().feed;
    let early = follow(cluster, &stopped, &stopped, Retention::FOR_EVER);
    let end = eventually("it has them in a file", || {
        let report =
            cluster.runtime.block_on(inspect(&feed, &stopped)).ok().filter(|it| it.missing_files == 0)?;
        Some(report.newest?.1.head.epoch.0 / PAGE_EPOCHS).filter(|end| *end > busted.unwrap_or(page) + 2)
    });
    drop(early);
    let serial = cluster.runtime.block_on(cluster.operator().rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    (trouble == Trouble::RetiredKey).then(|| cluster.operator().retire_keys_below(serial).unwrap());
    cluster.wait_for_compaction();
    let later = [FileId { kind: Kind::Page, page: end + 2 }];
    let has_let_go = || async { Visit::start(&feed, &inner).await?.lacks_all(&later).await };
    eventually("the other has let a later page go", || {
        stream.publish(1);
        cluster.runtime.block_on(has_let_go()).ok()?.then_some(())
    });
    drop(stream);
    // A relay that is behind when the feed halts stays there, since catching up would make its files expire.
    eventually("the feed halts while the relay is level", || {
        cluster.heal();
        cluster.wait_until_all_serve();
        let last = scene.last_signed();
        eventually("the relay follows", || scene.report_with(last));
        cluster.join_only(&[]);
        cluster.assert_halted();
        scene.report_with(scene.last_signed())
    });
    scene.lose_as_cut(&ALL);

    // Its trades no longer reach back to the backup, from which they could be followed.
    let retention = Retention { trades_epochs: (end - page + 1) * PAGE_EPOCHS, ..Retention::FOR_EVER };
    drop(follow(&scene.cluster, &stopped, &stopped, retention));
    let upstreams = Vec::from_iter((trouble == Trouble::Chained).then_some(inner));
    let config = Config::new(scene.cluster.feed_file(), scene.cluster.dir.path().join(&stopped));
    let early = Follower::start(Config { upstreams, ..config }, |_| {}).unwrap();
    early.listen(TcpListener::bind(&stopped).unwrap()).unwrap();
    scene.restore(&ALL);
    let salvaged = scene.cluster.recovered().unwrap().salvaged;
    let file = salvaged.iter().find(|file| file.page == page).expect("the trades are given up");
    let trades = tickproof_exchange::salvaged_trades(&feed, &std::fs::read(&file.path).unwrap())
        .unwrap()
        .0
        .into_iter();
    assert!(trades.map(|trade| trade.seq.0).eq(6..=10) && file.relays.contains(&stopped));
    if let Some(page) = busted {
        let file = salvaged.iter().find(|file| file.page == page).expect("the bust is given up");
        let (_, amendments) =
            tickproof_exchange::salvaged_trades(&feed, &std::fs::read(&file.path).unwrap()).unwrap();
        assert_eq!(amendments[0].was.seq.0, 2);
    }
    let has_them =
        |id: &NodeId| scene.cluster.history(*id).contains_key(&FileId { kind: Kind::Trades, page });
    assert_eq!(ALL.into_iter().filter(has_them).count(), 0, "a signature alone vouches for history");
}

#[test]
#[ignore = "long"]
fn a_member_that_returns_after_a_false_vouch_replaces_its_files_of_the_lost_history() {
    return_after_a_false_vouch(false);
}

#[test]
#[ignore = "long"]
fn so_it_does_although_it_crashes_meanwhile() {
    return_after_a_false_vouch(true);
}

fn return_after_a_false_vouch(crashes: bool) {
    let mut cluster = Cluster::start(3);
    let [lost, stopped, behind] = cluster.roles();
    cluster.isolate(&[behind]);
    let first = cluster.status(behind).next_epoch;
    let page = cluster.stream("lost").publish(5).epoch / PAGE_EPOCHS;
    (0..2).for_each(|_| cluster.wait_for_compaction());
    cluster.kill(&[lost, stopped]);
    cluster.wipe(lost);
    cluster.heal();
    cluster.witness.lock().heads.retain(|epoch, _| *epoch < first);
    cluster.witness.lock().trades.clear();
    cluster.launch(lost, true);
    cluster.recover(&[]);
    cluster.wait_until_all_serve();
    let files = [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page });
    let held = |cluster: &Cluster, id| files.map(|file| cluster.history(id).remove(&file));
    let others =
        eventually("they have the page", || Some(held(&cluster, behind)).filter(|it| !it.contains(&None)));
    assert!(held(&cluster, stopped).iter().zip(&others).all(|(own, other)| own.is_some() && own != other));
    // It gets a snapshot, and does not build that page again.
    cluster.wait_for_compaction();
    cluster.restart(stopped);
    if crashes {
        let raft = cluster.data_dir(stopped).join("raft");
        let has_set_aside =
            || raft.join("damaged/snapshot").exists() && cluster.status(stopped).next_epoch > 0;
        eventually("it has the others' snapshot", || {
            (has_set_aside() && raft.join("snapshot").exists()).then_some(())
        });
        cluster.crash(stopped);
        cluster.restart(stopped);
    }
    eventually("it has the others' files", || (held(&cluster, stopped) == others).then_some(()));
    let list = cluster.data_dir(stopped).join("forest/unproven");
    eventually("it has checked all", || (!list.exists()).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_member_stays_in_doubt_while_it_has_the_floor_and_not_the_log() {
    let mut scene = Scene::start(&[]);
    let [holder, first, behind] = scene.leave_one_behind();
    // They answer the first to be restored, and send it nothing.
    let muzzles = [holder, behind].map(|id| scene.cluster.machines[&id].clone());
    muzzles.iter().for_each(|machine| *machine.muzzle.lock() = Some(Box::new(|| true)));
    scene.lose(&[first]);
    scene.restore(&[first]);
    scene.cluster.wait_for_reason(first, "catching up");
    scene.cluster.assert_halted();
    assert!(scene.cluster.data_dir(first).join("raft/doubt").exists());
    scene.lose(&[holder]);
    muzzles.iter().for_each(|machine| *machine.muzzle.lock() = None);
    scene.restore(&[holder]);
    scene.cluster.finish(10);
}

/// One member is down, another crashes with its disk intact, and the first returns as the third is erased.
#[test]
#[ignore = "long"]
fn no_relay_halts_a_true_vouch_or_the_swap_of_one_disk_after_it() {
    let Scene { mut cluster, relay, .. } = Scene::start(&[]);
    let [erased, crashed, down] = cluster.roles();
    relay.is_silent.store(true, Ordering::SeqCst);
    cluster.kill(&[down]);
    cluster.kill(&[crashed]);
    cluster.launch(crashed, true);
    cluster.wait_until_all_serve();
    (0..2).for_each(|_| cluster.wait_for_compaction());
    cluster.kill(&[erased]);
    cluster.wipe(erased);
    [down, erased].into_iter().for_each(|id| cluster.restart(id));
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_vouch_for_an_old_copy_beside_a_survivor_asks_the_relays() {
    let mut scene = Scene::start(&[]);
    let ([_, old, behind], copy) = (scene.cluster.roles(), scene.cluster.dir.path().join("copy"));
    scene.cluster.kill(&[old]);
    copy_folder(&scene.cluster.data_dir(old), &copy);
    scene.cluster.restart(old);
    scene.cluster.wait_until_all_serve();
    scene.cluster.isolate(&[behind]);
    scene.cluster.stream("after").publish(5);
    scene.lose(&Vec::from_iter(ALL.into_iter().filter(|id| *id != behind)));
    copy_folder(&copy, &scene.cluster.data_dir(old));
    scene.cluster.launch(old, true);
    scene.cluster.recover(&[]);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn members_that_set_their_logs_aside_do_not_keep_the_holder_of_the_newest_from_starting() {
    let mut scene = Scene::start(&[]);
    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.wait_until_all_serve();
    scene.cluster.wait_for_compaction();
    scene.lose(&[1, 2]);
    scene.cluster.kill(&[0]);
    // It answers the others, and asks them only afterwards.
    *scene.cluster.machines[&0].muzzle.lock() = Some(Box::new(|| true));
    scene.cluster.restart(0);
    scene.restore(&[1, 2]);
    [1, 2].into_iter().for_each(|id| scene.cluster.wait_for_reason(id, "catching up"));
    assert!(scene.cluster.data_dir(1).join("raft/damaged/snapshot").exists());
    *scene.cluster.machines[&0].muzzle.lock() = None;
    scene.cluster.finish(5);
}
