//! Only what a relay has stored is acknowledged, and a cold start hears every witness that may be the one.

use std::fs;
use std::net::TcpListener;

use tempfile::TempDir;
use tickproof_core::Feed;
use tickproof_exchange::{Recovered, Topology};
use tickproof_feed::wire::{
    MAX_LIST_BYTES, MAX_REQUEST_BYTES, PREAMBLE, Reply, Request, connect, endpoint, read_frame, read_reply,
};
use tickproof_feed::{ArchiveFile, Config, Credentials, Follower, Holder, Visit, inspect};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Retention};
use tickproof_publisher::{Publisher, PublisherFile, Start};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::runtime::Runtime;

use super::witnesses::{assert_held, take_images};
use crate::amendments::bust;
use crate::cluster::{Cluster, EPOCH_MS, PATIENCE, QUIET, eventually, fresh_addresses};
use crate::relay::{Relay, relay_with_checkpoint, stale_relay};
use crate::restores::{put_back, start_all};
use crate::scene::{ALL, Scene};

/// A running exchange with one listed relay.
fn running() -> (Cluster, Relay) {
    let mut cluster = Cluster::unwitnessed(3, vec![fresh_addresses().address]);
    let relay = listed_relay(&cluster);
    start_all(&mut cluster);
    cluster.stream("first").publish(5);
    (cluster, relay)
}

/// The same with three, all of which have seen the feed move.
fn running_with_three() -> (Cluster, [Relay; 3]) {
    let mut cluster = Cluster::unwitnessed(3, ALL.map(|_| fresh_addresses().address).into());
    let relays = [0, 1, 2].map(|index| nth_listed_relay(&cluster, index));
    start_all(&mut cluster);
    relays.iter().for_each(Relay::wait_until_ready);
    (cluster, relays)
}

fn listed_relay(cluster: &Cluster) -> Relay {
    nth_listed_relay(cluster, 0)
}

fn nth_listed_relay(cluster: &Cluster, index: usize) -> Relay {
    let relay = Relay::start(cluster, index);
    relay.listen();
    relay
}

/// Starts a relay of the operator's, with the credentials and the folder of any earlier start.
fn own_relay(cluster: &Cluster, address: &str) -> Follower {
    own_relay_keeping(cluster, address, Retention::FOR_EVER)
}

fn own_relay_keeping(cluster: &Cluster, address: &str, retention: Retention) -> Follower {
    start_own_relay(cluster, address, retention, ALL.map(|id| cluster.node_file(id).addresses.feed).into())
}

fn start_own_relay(
    cluster: &Cluster,
    address: &str,
    retention: Retention,
    upstreams: Vec<String>,
) -> Follower {
    let (file, path) = (cluster.feed_file(), cluster.dir.path().join(format!("{address}.toml")));
    if !path.exists() {
        cluster.operator().issue_credentials(address, Holder::Operator, &path).unwrap();
    }
    let credentials = Some(Credentials::load(&path, &file.feed).unwrap());
    let config =
        Config { credentials, upstreams, retention, ..Config::new(file, cluster.dir.path().join(address)) };
    let relay = Follower::start(config, |_| {}).unwrap();
    relay.listen(TcpListener::bind(address).unwrap()).unwrap();
    relay
}

fn wait_for_witnesses(cluster: &Cluster, count: usize) {
    let knows = |id| cluster.status(id).witnesses.unwrap().len() == count;
    eventually("the witnesses are established", || ALL.into_iter().all(knows).then_some(()));
}

fn add_two_witnesses(cluster: &Cluster) -> ([String; 2], [Follower; 2]) {
    let addresses = [(); 2].map(|()| fresh_addresses().address);
    let witnesses = addresses.each_ref().map(|address| own_relay(cluster, address));
    wait_for_witnesses(cluster, 2);
    (addresses, witnesses)
}

#[test]
fn a_trade_that_no_relay_has_stored_is_signed_and_not_acknowledged() {
    let (cluster, relay) = running();
    drop(relay);
    let mut stream = cluster.sign_unacknowledged("held", 5);
    stream.assert_unacknowledged();
    let _relay = listed_relay(&cluster);
    stream.ack();
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn with_two_witnesses_either_is_enough_and_a_listed_relay_is_not() {
    let (cluster, _listed) = running();
    assert!(cluster.status(0).risk().is_some());
    let ([first, second], [a, b]) = add_two_witnesses(&cluster);
    assert_eq!(cluster.status(0).risk(), None);
    let warns = |part: &str| {
        let warnings = || ALL.into_iter().flat_map(|id| cluster.status(id).warnings);
        eventually("the leader warns", || warnings().find(|it| it.contains(part)))
    };
    drop(a);
    cluster.stream("second").publish(5);
    warns(&format!("no recent word of a sync from {first}."));
    drop(b);
    warns("acknowledges nothing");

    let file = PublisherFile { patience_s: 3, ..cluster.amender("control") };
    let mut stream = cluster.open(&file, "held", Start::New);
    stream.send(5);
    let resume =
        || cluster.runtime.block_on(Publisher::open(&file, "held", Start::Resume { first_unseen_row: 1 }));
    let errors = [
        stream.next(PATIENCE).unwrap().unwrap_err(),
        resume().err().expect("a resume takes the rows as acknowledged").to_string(),
        cluster.amend(&file, &[bust(2)]).unwrap_err(),
    ];
    assert!(errors.iter().all(|it| it.contains(&first) && it.contains(&second)), "{errors:?}");

    let _a = own_relay(&cluster, &first);
    assert_eq!(eventually("it resumes", || resume().ok()).0.next_row(), 6);
    assert!(eventually("it amends", || cluster.amend(&file, &[bust(2)]).ok())[0].is_repeat);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn members_that_are_rolled_back_and_vouched_for_wait_for_the_witness_that_has_the_trades() {
    let (mut cluster, listed) = running();
    let (first, second) = (fresh_addresses().address, fresh_addresses().address);
    let a = own_relay(&cluster, &first);
    wait_for_witnesses(&cluster, 1);
    // Only the first can tell these images of the second.
    take_images(&mut cluster);
    drop(listed);
    let b = own_relay(&cluster, &second);
    wait_for_witnesses(&cluster, 2);
    drop(a);
    cluster.stream("second").publish(5);
    cluster.join_only(&[]);
    cluster.assert_halted();
    cluster.kill(&ALL);
    cluster.heal();
    drop(b);

    let _others = (own_relay(&cluster, &first), listed_relay(&cluster));
    for id in ALL {
        put_back(&cluster, id);
        cluster.launch(id, true);
    }
    cluster.recover(&[]);
    assert_held(&cluster, &format!("no answer from relay {second},"));
    let _b = own_relay(&cluster, &second);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_new_witness_counts_only_once_the_others_know_of_it() {
    let (cluster, _listed) = running();
    let (addresses, witnesses) = add_two_witnesses(&cluster);
    drop(witnesses);
    let third = own_relay(&cluster, &fresh_addresses().address);
    eventually("it has the feed", || third.ready().ok());
    let mut stream = cluster.sign_unacknowledged("held", 5);
    stream.assert_unacknowledged();
    let witnesses = addresses.map(|address| own_relay(&cluster, &address));
    stream.ack();
    wait_for_witnesses(&cluster, 3);
    drop(witnesses);
    stream.publish(5);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn members_that_each_get_a_new_disk_go_on_waiting_for_the_witnesses() {
    let (mut cluster, _listed) = running();
    drop(add_two_witnesses(&cluster));
    for id in ALL {
        cluster.stop(id);
        cluster.wipe(id);
        cluster.restart(id);
        cluster.wait_until_all_serve();
        cluster.wait_for_compaction();
    }
    cluster.sign_unacknowledged("held", 5).assert_unacknowledged();
}

#[test]
#[ignore = "long"]
fn a_member_that_was_down_voids_the_credentials_of_a_removed_witness() {
    let (mut cluster, _listed) = running();
    let ([removed, _], _witnesses) = add_two_witnesses(&cluster);
    let [.., absent] = cluster.roles::<3>();
    let (feed, member) = (cluster.feed_file().feed, cluster.node_file(absent).addresses.feed);
    cluster.stop(absent);
    cluster.runtime.block_on(cluster.operator().remove_own_relay(&removed)).unwrap();
    cluster.restart(absent);
    cluster.wait_until_all_serve();
    wait_for_witnesses(&cluster, 1);
    let credentials = Credentials::load(&cluster.dir.path().join(format!("{removed}.toml")), &feed).unwrap();
    let link = async || {
        let mut socket = connect(&member, (feed.id, 1), true, Some(&credentials)).await?;
        read_reply(&mut socket, MAX_REQUEST_BYTES).await
    };
    let is_stranger = || matches!(cluster.runtime.block_on(link()), Ok(Reply::Welcome(it)) if it.stranger);
    eventually("it is a stranger there", || is_stranger().then_some(()));
}

#[test]
fn the_witnesses_that_init_names_count_from_the_start() {
    let (dir, exchange) = (TempDir::new().unwrap(), vec![fresh_addresses()]);
    let (witnesses, archive) = (Some(vec![fresh_addresses().feed]), Some(fresh_addresses().feed));
    let topology = Topology { epoch_ms: EPOCH_MS, exchange, witnesses, archive, ..Topology::default() };
    tickproof_exchange::init(dir.path(), &topology).unwrap();
    let mut cluster = Cluster::of(dir);
    cluster.restart(0);
    assert_eq!(cluster.status(0).witnesses.unwrap().len(), 2);
}

#[test]
#[ignore = "long"]
fn a_relay_with_a_new_folder_confirms_no_cold_start_and_a_recovery_goes_on_from_there() {
    let (mut cluster, relay) = running();
    cluster.kill(&ALL);
    drop(relay);
    fs::remove_dir_all(cluster.dir.path().join("relay-0")).unwrap();
    // It has the members' history by the time that it answers.
    let relay = Relay::start(&cluster, 0);
    start_all(&mut cluster);
    relay.catch_up(&cluster);
    drop(relay);
    let _relay = listed_relay(&cluster);
    assert_held(&cluster, &format!("only a new folder at {}.", cluster.feed_file().relays[0]));
    cluster.recover(&[]);
    cluster.finish(5);
}

const ONE_PAGE: Retention = Retention { trades_epochs: 1, pages_epochs: 1 };

fn resumed_row(cluster: &Cluster, name: &str) -> u64 {
    cluster.open(&cluster.publisher_file(), name, Start::Resume { first_unseen_row: 1 }).publisher.next_row()
}

#[test]
#[ignore = "long"]
fn a_witness_confirms_nothing_from_before_its_retention() {
    let (mut cluster, _listed) = running();
    let ([short, long], witnesses) = add_two_witnesses(&cluster);
    drop(witnesses);
    let mut stream = cluster.sign_unacknowledged("held", 5);
    (0..2).for_each(|_| cluster.wait_for_compaction());
    fs::remove_dir_all(cluster.dir.path().join(&short)).unwrap();
    let _short = own_relay_keeping(&cluster, &short, ONE_PAGE);
    // Any trade that waits while it starts or stalls may pass its short retention too.
    let mut later = 0;
    eventually("it confirms a later trade", || {
        let mut stream = cluster.sign_unacknowledged("later", 1);
        later += 1;
        stream.next(QUIET).map(Result::unwrap)
    });
    stream.assert_unacknowledged();
    let keeper = own_relay(&cluster, &long);
    stream.ack();

    // No member that has heard that word is left, and neither is its witness.
    drop((keeper, stream));
    for id in ALL {
        cluster.stop(id);
        cluster.restart(id);
        cluster.wait_until_all_serve();
    }
    assert_eq!(resumed_row(&cluster, "held"), 6);
    cluster.finish(10 + later);
}

#[test]
#[ignore = "long"]
fn a_stream_that_has_expired_at_every_witness_resumes_after_a_cold_start() {
    let (mut cluster, _listed) = running();
    let addresses = [(); 2].map(|()| fresh_addresses().address);
    let _witnesses = addresses.each_ref().map(|address| own_relay_keeping(&cluster, address, ONE_PAGE));
    wait_for_witnesses(&cluster, 2);
    cluster.wait_for_compaction();
    cluster.kill(&ALL);
    start_all(&mut cluster);
    assert_eq!(resumed_row(&cluster, "first"), 6);
}

#[test]
#[ignore = "long"]
fn a_witness_with_a_new_folder_confirms_no_cold_start_until_the_operator_vouches() {
    let (mut cluster, _listed) = running();
    let ([erased, _], [witness, _other]) = add_two_witnesses(&cluster);
    cluster.kill(&ALL);
    drop(witness);
    fs::remove_dir_all(cluster.dir.path().join(&erased)).unwrap();
    let _witness = own_relay(&cluster, &erased);
    start_all(&mut cluster);
    assert_held(&cluster, &format!("only a new folder at {erased}."));
    cluster.stop(0);
    cluster.launch(0, true);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn no_other_relay_at_its_address_answers_for_a_witness() {
    let (mut cluster, _listed) = running();
    let ([address, _], [witness, _other]) = add_two_witnesses(&cluster);
    drop(witness);
    let stranger = stale_relay(&cluster, &address);
    cluster.kill(&ALL);
    start_all(&mut cluster);
    assert_held(&cluster, &format!("no answer from {address}."));
    drop(stranger);
    let _witness = own_relay(&cluster, &address);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn members_that_have_all_lost_their_record_learn_again_which_witnesses_are_established() {
    let (mut cluster, _listed) = running();
    let ([silent, _], [first, second]) = add_two_witnesses(&cluster);
    cluster.wait_for_compaction();
    cluster.kill(&ALL);
    drop(first);
    ALL.into_iter()
        .for_each(|id| fs::remove_file(cluster.data_dir(id).join("established-witnesses.txt")).unwrap());
    start_all(&mut cluster);
    cluster.recover(&[&silent]);
    cluster.stream("second").publish(5);
    drop(second);
    cluster.sign_unacknowledged("held", 5).assert_unacknowledged();
}

#[test]
#[ignore = "long"]
fn without_witnesses_a_trade_waits_for_half_of_the_listed_relays() {
    let (mut cluster, [_a, b, c]) = running_with_three();
    drop(c);
    cluster.stream("first").publish(5);
    drop(b);
    let mut stream = cluster.sign_unacknowledged("held", 5);
    stream.assert_unacknowledged();
    let b = nth_listed_relay(&cluster, 1);
    stream.ack();

    // One of any two that answer has the trades, unless its folder is new.
    cluster.kill(&ALL);
    drop(b);
    for index in [1, 2] {
        fs::remove_dir_all(cluster.dir.path().join(format!("relay-{index}"))).unwrap();
    }
    let _erased = [1, 2].map(|index| nth_listed_relay(&cluster, index));
    start_all(&mut cluster);
    assert_held(&cluster, "only a new folder at");
}

#[test]
#[ignore = "long"]
fn the_first_witness_counts_only_once_half_of_the_listed_relays_know_of_it() {
    let (cluster, [_a, b, c]) = running_with_three();
    drop((b, c));
    let own = own_relay(&cluster, &fresh_addresses().address);
    eventually("it has the feed", || own.ready().ok());
    let mut stream = cluster.sign_unacknowledged("held", 5);
    stream.assert_unacknowledged();
    let b = nth_listed_relay(&cluster, 1);
    stream.ack();
    wait_for_witnesses(&cluster, 1);
    drop(b);
    stream.publish(5);
    cluster.finish(10);
}

/// Call it after `set_archive` has written `archive.toml`.
fn start_archive(cluster: &Cluster, address: &str) -> Follower {
    let (file, dir) = (cluster.feed_file(), cluster.dir.path());
    let ArchiveFile { members, credentials } =
        ArchiveFile::load(&dir.join("archive.toml"), &file.feed).unwrap().unwrap();
    let config = Config {
        credentials: Some(credentials),
        archive_of: Some(members),
        ..Config::new(file, dir.join("archive"))
    };
    let archive = Follower::start(config, |_| {}).unwrap();
    archive.listen(TcpListener::bind(address).unwrap()).unwrap();
    archive
}

fn holds_trades(runtime: &Runtime, feed: &Feed, relay: &str, page: u64) -> bool {
    let ask =
        async || Visit::start(feed, relay).await?.packed_file(FileId { kind: Kind::Trades, page }).await;
    eventually("it answers", || runtime.block_on(ask()).ok()).is_some()
}

/// A page that begins after this call, and is well past [`ONE_PAGE`] when it returns.
fn old_page(cluster: &Cluster) -> u64 {
    let page = cluster.stream("later").publish(5).epoch / PAGE_EPOCHS + 1;
    (0..2).for_each(|_| cluster.wait_for_compaction());
    page
}

#[test]
#[ignore = "long"]
fn a_witness_with_a_new_folder_fetches_what_the_archive_lacks() {
    let ((cluster, _listed), [address, witness]) = (running(), [(); 2].map(|()| fresh_addresses().address));
    let path = cluster.dir.path().join("archive.toml");
    cluster.runtime.block_on(cluster.operator().set_archive(&address, &path)).unwrap();
    let (archive, keeper) = (start_archive(&cluster, &address), own_relay(&cluster, &witness));
    wait_for_witnesses(&cluster, 2);
    drop(archive);
    let page = old_page(&cluster);
    drop(keeper);
    fs::remove_dir_all(cluster.dir.path().join(&witness)).unwrap();
    let keeper = own_relay_keeping(&cluster, &witness, ONE_PAGE);
    eventually("it has the feed", || keeper.ready().ok());
    cluster.wait_for_compaction();
    let feed = cluster.feed_file().feed;
    eventually("it has that page", || holds_trades(&cluster.runtime, &feed, &witness, page).then_some(()));
    eventually("it wants no more", || (keeper.missing_files() == 0).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_witness_keeps_what_the_archive_lacks_until_that_has_it_or_is_declined() {
    let (mut cluster, _listed) = running();
    let ([address, witness], path) =
        ([(); 2].map(|()| fresh_addresses().address), cluster.dir.path().join("archive.toml"));
    cluster.runtime.block_on(cluster.operator().set_archive(&address, &path)).unwrap();
    let (archive, keeper) =
        (start_archive(&cluster, &address), own_relay_keeping(&cluster, &witness, ONE_PAGE));
    wait_for_witnesses(&cluster, 2);
    let (runtime, file, operator) = (cluster.runtime.clone(), cluster.feed_file(), cluster.operator());
    let holds = |page| holds_trades(&runtime, &file.feed, &witness, page);
    let until_let_go = |page| eventually("it lets go", || (!holds(page)).then_some(()));
    until_let_go(old_page(&cluster));
    drop(archive);
    let page = old_page(&cluster);
    assert!(holds(page), "only the members have that page");

    // It goes on as a relay without credentials.
    drop(keeper);
    let config =
        Config { retention: ONE_PAGE, ..Config::new(file.clone(), cluster.dir.path().join(&witness)) };
    let (former, archive) = (Follower::start(config, |_| {}).unwrap(), start_archive(&cluster, &address));
    former.listen(TcpListener::bind(&witness).unwrap()).unwrap();
    until_let_go(page);
    drop(former);

    // It hears only from the member that misses the move.
    let [.., absent] = cluster.roles::<3>();
    let _keeper =
        start_own_relay(&cluster, &witness, ONE_PAGE, vec![cluster.node_file(absent).addresses.feed]);
    drop(archive);
    let page = old_page(&cluster);
    cluster.stop(absent);
    runtime
        .block_on(operator.set_archive(&fresh_addresses().address, &path.with_extension("moved")))
        .unwrap();
    cluster.restart(absent);
    cluster.wait_until_all_serve();
    (0..2).for_each(|_| cluster.wait_for_compaction());
    assert!(holds(page), "a member that missed the move takes it for a decline");
    runtime.block_on(operator.decline_archive()).unwrap();
    until_let_go(page);
}

#[test]
fn an_archive_that_init_names_is_called_as_it_is_spelt() {
    let (dir, exchange) = (TempDir::new().unwrap(), vec![fresh_addresses()]);
    let archive = format!("tls://{}", fresh_addresses().feed);
    let topology =
        Topology { epoch_ms: EPOCH_MS, exchange, archive: Some(archive.clone()), ..Topology::default() };
    tickproof_exchange::init(dir.path(), &topology).unwrap();
    let mut cluster = Cluster::of(dir);
    cluster.restart(0);
    assert_eq!(cluster.status(0).witnesses.unwrap(), [archive.as_str()]);
    let plain = endpoint(&archive);
    cluster
        .runtime
        .block_on(cluster.operator().set_archive(plain, &cluster.dir.path().join("plain.toml")))
        .unwrap();
    assert_eq!(cluster.status(0).witnesses.unwrap(), [plain]);
}

/// The address of a line to the first member, which ends any connection that asks for a file.
fn line_without_files(cluster: &Cluster) -> String {
    let (address, member) = (fresh_addresses().address, cluster.node_file(0).addresses.feed);
    let listener = cluster.runtime.block_on(tokio::net::TcpListener::bind(&address)).unwrap();
    let carry = async move |mut caller: tokio::net::TcpStream| -> anyhow::Result<()> {
        let mut member = tokio::net::TcpStream::connect(&member).await?;
        let ((mut requests, mut to_caller), (mut answers, mut to_member)) = (caller.split(), member.split());
        let ask = async {
            copy(&mut (&mut requests).take(PREAMBLE.len() as u64), &mut to_member).await?;
            loop {
                let frame = read_frame(&mut requests, MAX_LIST_BYTES).await?;
                anyhow::ensure!(!matches!(Request::decode(&frame)?, Request::File(_) | Request::Edge(_)));
                to_member.write_all(&frame).await?;
            }
        };
        tokio::select! {
            ended = ask => ended,
            _ = copy(&mut answers, &mut to_caller) => Ok(()),
        }
    };
    cluster.runtime.spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            let carry = carry.clone();
            tokio::spawn(async move { carry(caller).await });
        }
    });
    address
}

#[test]
#[ignore = "long"]
fn a_restore_gets_the_trades_that_a_witness_had_confirmed_before_it_jumped() {
    let (mut cluster, address) = (Cluster::start(3), fresh_addresses().address);
    let (witness, backup) = (own_relay(&cluster, &address), cluster.dir.path().join("backup"));
    wait_for_witnesses(&cluster, 1);
    cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    cluster.wait_for_compaction();
    let mut stream = cluster.stream("first");
    let in_a_file = stream.publish(5).epoch / PAGE_EPOCHS;
    let in_the_open_page = eventually("a later page begins", || {
        let epoch = stream.publish(1).epoch;
        (epoch / PAGE_EPOCHS > in_a_file && epoch % PAGE_EPOCHS < 8).then_some(epoch / PAGE_EPOCHS)
    });
    drop((witness, stream));
    // A relay jumps once it is 640 epochs behind.
    (0..7).for_each(|_| cluster.wait_for_compaction());
    let _witness =
        start_own_relay(&cluster, &address, Retention::FOR_EVER, vec![line_without_files(&cluster)]);
    eventually("it has jumped", || {
        cluster
            .runtime
            .block_on(inspect(&cluster.feed_file().feed, &address))
            .ok()
            .filter(|it| it.missing_files > 0)
    });
    cluster.kill(&ALL);
    for id in ALL {
        cluster.wipe(id);
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
        cluster.restart(id);
    }
    cluster.recover(&[]);
    let Recovered { gap, salvaged, .. } = cluster.recovered().unwrap();
    assert!(!gap.is_empty());
    let has = |page| {
        ALL.into_iter().any(|id| cluster.history(id).contains_key(&FileId { kind: Kind::Trades, page }))
    };
    assert_eq!([in_a_file, in_the_open_page].map(has), [true; 2]);
    // If the gap has trades, no query can prove these.
    let is_salvaged = |page| salvaged.iter().any(|file| file.page == page);
    assert_eq!([in_a_file, in_the_open_page].map(is_salvaged), [true; 2]);
}

#[test]
#[ignore = "long"]
fn a_listed_relay_that_refuses_the_record_keeps_no_witness_from_counting() {
    let (cluster, listed) = running();
    drop(listed);
    // It hangs up where a relay of release 0.4.0 does.
    relay_with_checkpoint(
        &cluster,
        &cluster.feed_file().relays[0],
        &cluster.node_file(0).addresses.feed,
        &[],
    );
    add_two_witnesses(&cluster);
}

#[test]
#[ignore = "long"]
fn a_restore_waits_for_a_witness_that_came_after_the_backup_and_not_for_unused_credentials() {
    let (mut scene, [used, unused]) = (Scene::start(&[]), [(); 2].map(|()| fresh_addresses().address));
    [&used, &unused].into_iter().for_each(|it| scene.cluster.operator().expect_own_relay(it).unwrap());
    let witness = own_relay(&scene.cluster, &used);
    wait_for_witnesses(&scene.cluster, 1);
    drop(witness);
    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.wait_until_any_says(&format!("no answer from relay {used},"));
    let _witness = own_relay(&scene.cluster, &used);
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn an_address_that_is_listed_twice_counts_once() {
    let (scene, [b, c]) = (Scene::start(&[]), [(); 2].map(|()| fresh_addresses().address));
    scene.list(&[&scene.relay.listed, &scene.relay.listed, &b, &c], &scene.cluster.feed_file().upstreams);
    scene.cluster.sign_unacknowledged("held", 5).assert_unacknowledged();
}

#[test]
#[ignore = "long"]
fn a_relay_that_follows_a_witness_learns_from_it_that_the_archive_is_declined() {
    let ((cluster, _listed), [address, witness, chained]) =
        (running(), [(); 3].map(|()| fresh_addresses().address));
    let (operator, dir) = (cluster.operator(), cluster.dir.path());
    cluster.runtime.block_on(operator.set_archive(&address, &dir.join("archive.toml"))).unwrap();
    let (_archive, _witness) = (start_archive(&cluster, &address), own_relay(&cluster, &witness));
    let _chained = start_own_relay(&cluster, &chained, ONE_PAGE, vec![witness]);
    let keeps_files = || dir.join(&chained).join("awaited").exists();
    eventually("it keeps files for the archive", || keeps_files().then_some(()));
    cluster.runtime.block_on(operator.decline_archive()).unwrap();
    eventually("it keeps none", || (!keeps_files()).then_some(()));
}
