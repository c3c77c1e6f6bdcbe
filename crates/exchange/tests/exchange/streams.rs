//! A running stream keeps its acknowledgements and its seat, and a resumed one is never published twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Retention};
use tickproof_publisher::link::{Link, connect_tcp};
use tickproof_publisher::protocol::{Greeting, Mode, Open, Reply};
use tickproof_publisher::tls::{Caller, Identity};
use tickproof_publisher::{Publisher, PublisherFile, Start, survey};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, QUIET, Stream, eventually, fresh_addresses};
use crate::fronted::follow;
use crate::judge::batch;
use crate::relay::{halt_while_level, has_let_go};
use crate::scene::{ALL, Scene};

const RESUME: Start = Start::Resume { first_unseen_row: 1 };
const SEEK: Start = Start::Resume { first_unseen_row: u64::MAX };

/// Opens a stream on a connection that then stays silent, as one whose publisher has vanished does.
fn open_bare(cluster: &Cluster, stream: u64, writer: u64, mode: Mode) -> Result<Link, String> {
    let file = cluster.publisher_file();
    let caller = Caller::new(&file.tls, Identity::Publisher(file.id)).unwrap();
    let open = Open { stream: stream.to_string(), writer, mode, first_unseen_row: 1 };
    let attempt = async || {
        let mut link = caller.call(connect_tcp(&file.nodes[0]).await.ok()?, None).await.ok()?;
        link.outgoing.send(&Greeting::new(open.clone())).await.ok()?;
        loop {
            match link.incoming.receive().await.ok()? {
                Reply::Repeat => link.outgoing.send(&open).await.ok()?,
                Reply::Opened { .. } => return Some(Ok(link)),
                Reply::Waiting { reason, .. } if reason.contains("64") => return Some(Err(reason)),
                _ => {}
            }
        }
    };
    eventually("the node answers", || cluster.runtime.block_on(attempt()))
}

/// A file that leads through a line which stands still for `stall` once a connection has sent 20 kB.
fn behind_a_queue(cluster: &Cluster, stall: Duration) -> PublisherFile {
    let (mut file, proxy) = (cluster.publisher_file(), fresh_addresses().address);
    let node = std::mem::replace(&mut file.nodes[0], proxy.clone());
    let listener = cluster.runtime.block_on(TcpListener::bind(proxy)).unwrap();
    async fn carry(mut near: TcpStream, node: String, stall: Duration) -> Option<()> {
        let mut far = TcpStream::connect(node).await.ok()?;
        let (mut up, mut down, mut sent) = ([0; 4096], [0; 4096], 0);
        loop {
            tokio::select! {
                count = near.read(&mut up) => {
                    let count = count.ok().filter(|count| *count > 0)?;
                    if sent < 20_000 && sent + count >= 20_000 {
                        // What a publisher had yet to send is lost once it hangs up.
                        timeout(stall, near.ready(Interest::ERROR)).await.err()?;
                    }
                    sent += count;
                    far.write_all(&up[..count]).await.ok()?;
                }
                count = far.read(&mut down) => {
                    near.write_all(&down[..count.ok().filter(|count| *count > 0)?]).await.ok()?;
                }
            }
        }
    }
    cluster.runtime.spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, node.clone(), stall));
        }
    });
    file
}

#[test]
#[ignore = "long"]
fn other_streams_do_not_erase_a_stream_s_acknowledgements() {
    let cluster = Cluster::start(1);
    let mut live = cluster.stream("live");
    let acks = [live.publish(3), live.publish(4)];
    (0..100).for_each(|number| drop(cluster.stream(&number.to_string())));
    let mut resumed = cluster.open(&cluster.publisher_file(), "live", RESUME);
    assert_eq!([resumed.ack(), resumed.ack()], acks);
}

#[test]
#[ignore = "long"]
fn a_running_stream_gets_back_in_while_new_ones_wait_and_are_told_why() {
    let cluster = Cluster::start(1);
    let _vanished =
        Vec::from_iter((0..64).map(|number| open_bare(&cluster, number, number, Mode::New).unwrap()));
    let impatient = PublisherFile { patience_s: 2, ..cluster.publisher_file() };
    eventually("a new stream gives up for want of a seat", || {
        let opened = cluster.runtime.block_on(Publisher::open(&impatient, "new", Start::New));
        opened.err().filter(|error| error.to_string().contains("64"))
    });
    assert_eq!(open_bare(&cluster, 0, 0, Mode::Reconnect).err(), None);
    assert_eq!(open_bare(&cluster, 1, 100, Mode::Resume).err(), None);
}

#[test]
#[ignore = "long"]
fn a_readmitted_publisher_resumes_its_earlier_streams() {
    let mut cluster = Cluster::start(1);
    let admit = |cluster: &Cluster, file: &str| {
        let path = cluster.dir.path().join(file);
        cluster.runtime.block_on(cluster.operator().add_publisher("desk", &path)).unwrap();
        PublisherFile::load(&path).unwrap()
    };
    cluster.open(&admit(&cluster, "leaked.toml"), "monday", RESUME).publish(5);
    cluster.runtime.block_on(cluster.operator().revoke_publisher("desk")).unwrap();
    cluster.wait_for_compaction();
    cluster.kill(&[0]);
    cluster.restart(0);
    let file = admit(&cluster, "new.toml");
    let refusal = cluster.runtime.block_on(Publisher::open(&file, "monday", RESUME)).err().unwrap();
    assert!(refusal.to_string().contains("rows to 5 are published"), "{refusal}");
    assert_eq!(cluster.open(&file, "monday", SEEK).publish(2).first_row, 6);
    assert_eq!(cluster.open(&file, "tuesday", RESUME).publish(1).first_row, 1);
    cluster.finish(8);
}

#[test]
#[ignore = "long"]
fn a_publisher_has_no_file_before_its_name_is_recorded() {
    let cluster = Cluster::start(1);
    let (operator, path) = (cluster.operator(), cluster.dir.path().join("desk.toml"));
    let mut adding = std::pin::pin!(operator.add_publisher("desk", &path));
    // The command may be interrupted wherever it waits.
    let watched = std::future::poll_fn(|context| {
        let polled = adding.as_mut().poll(context);
        let recorded = std::fs::read_to_string(cluster.dir.path().join("operator.toml")).unwrap();
        assert!(!path.exists() || recorded.contains("\"desk\""));
        polled
    });
    cluster.runtime.block_on(watched).unwrap();
    assert!(cluster.runtime.block_on(operator.add_publisher("other", &path)).is_err());
    assert_eq!(cluster.status(0).publishers.len(), 2);
    cluster.open(&PublisherFile::load(&path).unwrap(), "monday", RESUME).publish(5);
}

#[test]
fn a_publisher_s_last_trade_outlives_its_stream() {
    let cluster = Cluster::start(1);
    let time_ns = cluster.stream("engine").publish(1).time_ns;
    (0..1024).for_each(|number| drop(cluster.stream(&number.to_string())));
    cluster.wait_until_all_serve();
    assert_eq!(Vec::from_iter(cluster.status(0).last_trades_ns.into_values()), [time_ns]);
}

#[test]
#[ignore = "long"]
fn a_survey_that_takes_seconds_of_its_line_arrives() {
    let cluster = Cluster::start(1);
    (0..100).for_each(|number| drop(cluster.stream(&format!("{number:0100}"))));
    let (mut file, proxy) = (cluster.publisher_file(), fresh_addresses().address);
    let node = std::mem::replace(&mut file.nodes[0], proxy.clone());
    let listener = cluster.runtime.block_on(TcpListener::bind(proxy)).unwrap();
    cluster.runtime.spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (mut from_publisher, mut to_publisher) = near.into_split();
            let (mut from_node, mut to_node) = TcpStream::connect(&node).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_publisher, &mut to_node).await });
            tokio::spawn(async move {
                let mut bytes = [0; 400];
                while let Ok(count @ 1..) = from_node.read(&mut bytes).await
                    && to_publisher.write_all(&bytes[..count]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            });
        }
    });
    file.patience_s = PATIENCE.as_secs();
    assert_eq!(cluster.runtime.block_on(survey(&file, &[])).unwrap().streams.len(), 100);
}

#[test]
#[ignore = "long"]
fn a_publisher_that_knows_only_the_leader_outlasts_it() {
    let mut cluster = Cluster::start(3);
    let [leader, _, _] = cluster.roles();
    let file =
        PublisherFile { nodes: vec![cluster.machines[&leader].address.clone()], ..cluster.publisher_file() };
    let mut stream = cluster.open(&file, "a", Start::New);
    cluster.stop(leader);
    stream.publish(1);
}

#[test]
#[ignore = "long"]
fn a_running_publisher_learns_of_new_members() {
    let mut cluster = Cluster::start(3);
    let ([leader, b, c], mut operator, mut stream) =
        (cluster.roles(), cluster.operator(), cluster.stream("a"));
    for (old, new) in [(b, 3), (c, 4)] {
        cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(new);
        cluster.runtime.block_on(operator.replace_member(old, new)).unwrap();
        cluster.kill(&[old]);
    }
    (0..2).for_each(|_| _ = stream.publish(1));
    cluster.wait_until_all_serve();
    cluster.kill(&[leader]);
    stream.publish(1);
}

#[test]
#[ignore = "long"]
fn a_batch_that_silences_its_own_line_gets_through() {
    let cluster = Cluster::start(1);
    let mut stream = cluster.open(&behind_a_queue(&cluster, Duration::from_secs(1)), "a", Start::New);
    assert_eq!(stream.publish(3000).count, 3000);
}

#[test]
#[ignore = "long"]
fn a_publisher_whose_rows_never_get_through_gives_up() {
    let cluster = Cluster::start(1);
    let file = PublisherFile { patience_s: 5, ..behind_a_queue(&cluster, 2 * PATIENCE) };
    let mut stream = cluster.open(&file, "a", Start::New);
    stream.send(3000);
    let error = stream.next(PATIENCE).expect("it gives up").unwrap_err();
    assert!(error.contains("no exchange node took trades for 5 s"), "{error}");
}

#[test]
#[ignore = "long"]
fn streams_that_wait_for_a_seat_call_only_once() {
    const WAITING: usize = 100;
    let cluster = Cluster::start(1);
    let seated =
        Vec::from_iter((0..64).map(|number| open_bare(&cluster, number, number, Mode::New).unwrap()));
    let (mut file, proxy, calls) =
        (cluster.publisher_file(), fresh_addresses().address, Arc::<AtomicUsize>::default());
    let (node, counted) = (std::mem::replace(&mut file.nodes[0], proxy.clone()), calls.clone());
    let listener = cluster.runtime.block_on(TcpListener::bind(proxy)).unwrap();
    cluster.runtime.spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            counted.fetch_add(1, Ordering::SeqCst);
            let mut far = TcpStream::connect(&node).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let start = |number: usize| {
        let file = file.clone();
        let job = async move { Publisher::open(&file, &format!("job {number}"), Start::New).await.map(drop) };
        // A burst of handshakes may be thinned out.
        std::thread::sleep(Duration::from_millis(10));
        cluster.runtime.spawn(job)
    };
    let jobs = Vec::from_iter((0..WAITING).map(start));
    std::thread::sleep(Duration::from_secs(3));
    assert!(jobs.iter().all(|job| !job.is_finished()));
    drop(seated);
    assert!(cluster.runtime.block_on(join_all(jobs)).into_iter().all(|job| job.unwrap().is_ok()));
    // On a busy machine a call can time out.
    assert!(calls.load(Ordering::SeqCst) <= 2 * WAITING, "{calls:?}");
}

fn send_at(cluster: &Cluster, stream: &mut Stream, count: u64, position: &str) {
    let mut batch = batch("fills", stream.publisher.next_row(), count);
    batch.set_position(position);
    cluster.runtime.block_on(stream.publisher.send(batch)).unwrap();
}

fn is_flushed(cluster: &Cluster, stream: &Stream, limit: Duration) -> bool {
    cluster
        .runtime
        .block_on(async { timeout(limit, stream.publisher.flush()).await })
        .map(Result::unwrap)
        .is_ok()
}

/// The position and the next row.
fn seek(cluster: &Cluster) -> (String, u64) {
    let mut publisher = cluster.open(&cluster.publisher_file(), "fills", SEEK).publisher;
    (String::from_utf8(publisher.position().unwrap().into()).unwrap(), publisher.next_row())
}

#[test]
#[ignore = "long"]
fn a_position_with_no_rows_is_acknowledged_as_a_trade_is_and_outlasts_the_leader() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("fills");
    cluster.stop_witnesses();
    send_at(&cluster, &mut stream, 0, "1");
    assert!(!is_flushed(&cluster, &stream, QUIET));
    cluster.start_witnesses();
    assert!(is_flushed(&cluster, &stream, PATIENCE));

    let [leader, _, _] = cluster.roles();
    cluster.isolate(&[leader]);
    for (count, position) in [(0, "2"), (3, "3"), (0, "4"), (0, "5")] {
        send_at(&cluster, &mut stream, count, position);
    }
    cluster.kill(&[leader]);
    assert!(is_flushed(&cluster, &stream, PATIENCE));
    assert_eq!(seek(&cluster), ("5".into(), 4));
}

#[test]
#[ignore = "long"]
fn after_a_recovery_the_position_is_that_of_the_rows_that_were_taken_back() {
    let mut scene = Scene::start(&[]);
    let mut stream = scene.cluster.stream("fills");
    send_at(&scene.cluster, &mut stream, 3, "with rows");
    scene.cluster.wait_for_compaction();
    send_at(&scene.cluster, &mut stream, 0, "with none");
    assert!(is_flushed(&scene.cluster, &stream, PATIENCE));
    scene.cut_relay_off();
    send_at(&scene.cluster, &mut stream, 4, "lost");
    assert!(!is_flushed(&scene.cluster, &stream, QUIET));
    scene.cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.wipe(id));
    scene.cluster.judge.lock().may_branch = true;
    scene.restart_relay();
    scene.restore(&ALL);
    assert_eq!(scene.cluster.recovered().unwrap().trades, 8);
    assert_eq!(seek(&scene.cluster), ("with none".into(), 4));
}

#[test]
#[ignore = "long"]
fn a_job_that_lay_in_a_gap_is_refused_under_a_publisher_of_a_new_name() {
    let mut scene = Scene::listed(&[]);
    let (listed, inner) = (scene.relay.listed.clone(), scene.relay.inner.clone());
    scene.relay.follower = None;
    let retention = Retention { trades_epochs: 3 * PAGE_EPOCHS, pages_epochs: 3 * PAGE_EPOCHS };
    scene.relay.follower = Some(follow(&scene.cluster, &listed, &inner, retention));
    scene.cluster.wait_for_compaction();
    let (page, mut later) =
        (scene.cluster.stream("job").publish(5).epoch / PAGE_EPOCHS, scene.cluster.stream("later"));
    eventually("the relay has deleted it", || {
        later.publish(1);
        has_let_go(&scene.cluster, &inner, page + 1).then_some(())
    });
    drop(later);
    halt_while_level(&scene.cluster, &inner);
    scene.lose_as_cut(&ALL);
    scene.cluster.erase_witnesses();
    scene.restore(&ALL);
    let cluster = &scene.cluster;
    cluster.recovered().unwrap();
    assert!(!cluster.history(0).contains_key(&FileId { kind: Kind::Trades, page }));

    let file = cluster.amender("successor");
    let mut again = cluster.open(&file, "job", Start::New);
    again.send(5);
    let refusal = again.next(PATIENCE).unwrap().expect_err("it is signed again");
    assert!(refusal.contains("may have been published already"), "{refusal}");
    cluster.open(&file, "new job", Start::New).publish(5);
}
