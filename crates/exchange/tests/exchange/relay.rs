//! As much of a relay as an exchange sees: it follows the feed, and answers on its listed address.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tempfile::TempDir;
use tickproof_core::FeedFile;
use tickproof_exchange::{Host, RealHost};
use tickproof_feed::wire::{
    Lack, MAX_REQUEST_BYTES, PREAMBLE, Reply, Request, pack, read_frame, write_frame,
};
use tickproof_feed::{Config, Credentials, Event, Follower, Limits, Server, Visit, inspect};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, View};
use tokio::io::{AsyncReadExt, copy};

use crate::cluster::{Cluster, eventually};

pub struct Relay {
    follower: Follower,
    address: String,
    end: Arc<AtomicU64>,
}

impl Relay {
    /// It answers nobody until it is told to [listen](Self::listen).
    pub fn start(cluster: &Cluster, index: usize) -> Self {
        let (file, end) = (cluster.feed_file(), Arc::<AtomicU64>::default());
        let (address, seen) = (file.relays[index].clone(), end.clone());
        let config = Config::new(file, cluster.dir.path().join(format!("relay-{index}")));
        let on_event = move |event| {
            if let Event::View(view, _) = event {
                seen.store(view.end().0, Ordering::Relaxed);
            }
        };
        Self { follower: Follower::start(config, on_event).unwrap(), address, end }
    }

    pub fn listen(&self) {
        self.follower.listen(TcpListener::bind(&self.address).unwrap()).unwrap();
    }

    /// Waits until it holds every epoch that has been signed, and the files of all before.
    pub fn catch_up(&self, cluster: &Cluster) {
        let end = cluster.judge.lock().heads.last_key_value().map_or(0, |(epoch, _)| epoch + 1);
        let is_whole = || self.end.load(Ordering::Relaxed) >= end && self.follower.missing_files() == 0;
        eventually("the relay has the feed", || is_whole().then_some(()));
    }
}

/// Whether the relay has deleted a page's file. One that is behind lacks it too, but will yet write or fetch it.
pub fn has_let_go(cluster: &Cluster, relay: &str, page: u64) -> bool {
    let ask = async {
        let visit = Visit::start(&cluster.feed_file().feed, relay).await.ok()?;
        // A page is written by the time that the next has ended.
        let is_past = visit.report.newest?.1.head.epoch.0 / PAGE_EPOCHS > page + 2;
        let is_whole = is_past && visit.report.missing_files == 0;
        Some(is_whole && visit.denied(&[FileId { kind: Kind::Page, page }]).await.ok()? == 1)
    };
    cluster.runtime.block_on(ask) == Some(true)
}

/// Cuts all members apart at a moment when the relay has all that they have signed. One that is behind when the feed halts
/// stays there, if catching up would make its files expire.
pub fn halt_while_level(cluster: &Cluster, relay: &str) {
    let feed = cluster.feed_file().feed;
    let reaches = |epoch: u64| {
        let report = cluster.runtime.block_on(inspect(&feed, relay)).ok()?;
        report.newest.filter(|(_, signed)| signed.head.epoch.0 >= epoch)
    };
    eventually("the feed halts while the relay is level", || {
        cluster.heal();
        cluster.wait_until_all_serve();
        // The epochs of an earlier halt are signed in a burst, within which the relay is behind.
        let present = feed.epoch_at(RealHost.wall_ns()).unwrap().0;
        eventually("the relay follows", || reaches(present));
        cluster.join_only(&[]);
        cluster.assert_halted();
        let last = *cluster.judge.lock().heads.last_key_value().unwrap().0;
        reaches(last)
    });
}

/// A relay that got no further than the present.
pub fn stale_relay(cluster: &Cluster, address: &str) -> tickproof_feed::Server {
    let next = cluster.judge.lock().heads.len() as u64 + 10;
    cluster.judge.lock().wanted = Some((next, None));
    stuck_relay(
        cluster,
        address,
        eventually("it is signed", || cluster.judge.lock().wanted.as_mut()?.1.take()),
    )
}

/// A relay that answers, and holds nothing.
pub fn stand_in(cluster: &Cluster, address: &str) -> (Server, TempDir) {
    let (dir, credentials) = (TempDir::new().unwrap(), Credentials::of_member(address, &[0; 32]));
    let server =
        Server::start(&cluster.feed_file(), dir.path(), Limits::EXCHANGE, credentials, |_| {}).unwrap();
    server.listen(TcpListener::bind(address).unwrap()).unwrap();
    (server, dir)
}

/// A relay that got as far as `view`, and follows no more.
pub fn stuck_relay(cluster: &Cluster, address: &str, view: Arc<View>) -> Server {
    stuck_server(&cluster.feed_file(), cluster.dir.path(), address, view)
}

pub fn stuck_server(file: &FeedFile, dir: &Path, address: &str, view: Arc<View>) -> Server {
    let credentials = Credentials::of_member(address, &[0; 32]);
    let server = Server::start(file, dir, Limits::EXCHANGE, credentials, |_| {}).unwrap();
    server.publish(view);
    server.listen(TcpListener::bind(address).unwrap()).unwrap();
    server
}

/// A relay at `address` that shows the head of the one at `source`, and stalls before it has handed over a page.
pub fn stalling_relay(cluster: &Cluster, address: &str, source: &str) {
    const REPORT_BYTES: u64 = 1500;
    let (listener, source) =
        (cluster.runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap(), source.to_owned());
    cluster.runtime.spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let mut relay = tokio::net::TcpStream::connect(&source).await.unwrap();
            tokio::spawn(async move {
                let ((mut requests, mut to_caller), (answers, mut to_relay)) =
                    (caller.split(), relay.split());
                let mut answers = answers.take(REPORT_BYTES);
                tokio::try_join!(copy(&mut requests, &mut to_relay), copy(&mut answers, &mut to_caller))
            });
        }
    });
}

/// A relay at `address` that shows the head of the one at `source`, and hands over `checkpoint`. Returns what it is asked.
pub fn relay_with_checkpoint(
    cluster: &Cluster,
    address: &str,
    source: &str,
    checkpoint: &[u8],
) -> Arc<Mutex<Vec<Request>>> {
    let report = cluster.runtime.block_on(inspect(&cluster.feed_file().feed, source)).unwrap();
    let (report, data) = (Reply::Report(report.into()).frame(), Reply::Data(pack(checkpoint)).frame());
    let listener = cluster.runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
    let asked = Arc::<Mutex<Vec<Request>>>::default();
    let requests = asked.clone();
    cluster.runtime.spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let (requests, report, data) = (requests.clone(), report.clone(), data.clone());
            tokio::spawn(async move {
                caller.read_exact(&mut [0; PREAMBLE.len()]).await.ok();
                while let Ok(frame) = read_frame(&mut caller, MAX_REQUEST_BYTES).await {
                    let request = Request::decode(&frame).unwrap();
                    requests.lock().push(request.clone());
                    let reply = match request {
                        Request::Hello(_) => continue,
                        Request::Report | Request::FinalReport => &report,
                        Request::Revocations(known) => &Reply::Revocations(known).frame(),
                        Request::Lineup(known) => &Reply::Lineup(known).frame(),
                        Request::Checkpoint => &data,
                        Request::File(_) => &Reply::Lacking(Lack::Missing).frame(),
                        _ => break,
                    };
                    write_frame(&mut caller, reply).await.ok();
                }
            });
        }
    });
    asked
}
