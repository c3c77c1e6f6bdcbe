//! As much of a relay as an exchange sees: it follows the feed, and answers on its listed address.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tickproof_feed::{Config, Credentials, Event, Follower, Limits, Server};
use tickproof_forest::View;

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
            if let Event::View(view) = event {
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
        let end = cluster.witness.lock().heads.last_key_value().map_or(0, |(epoch, _)| epoch + 1);
        let is_whole = || self.end.load(Ordering::Relaxed) >= end && self.follower.missing_files() == 0;
        eventually("the relay has the feed", || is_whole().then_some(()));
    }
}

/// The first listed relay, which got as far as `view` and follows no more.
pub fn stuck_relay(cluster: &Cluster, view: Arc<View>) -> Server {
    let (file, dir) = (cluster.feed_file(), cluster.dir.path());
    let credentials = Credentials::of_member(&file.relays[0], &[0; 32]);
    let server = Server::start(&file, dir, Limits::EXCHANGE, credentials, |_| {}).unwrap();
    server.publish(view);
    server.listen(TcpListener::bind(&file.relays[0]).unwrap()).unwrap();
    server
}
