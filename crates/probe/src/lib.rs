//! Subscribes to every relay of a feed, and exports how well each one serves. See `docs/probe.md`.
//!
//! One ordinary client follows the operator's list, which gives the `target`s: each relay, by each of its transports.
//! A `subscription` at every target reports to the `scores`, which judge it against the others, and `metrics` shows them.

mod metrics;
mod scores;
mod subscription;
mod target;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
pub use subscription::{PATIENCE, query};
use tickproof_client::{Choice, Client, FeedFile, Options};
use tickproof_ops::{Endpoint, raise_open_files};
use tickproof_protocol::KnownRelays;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use crate::scores::LATE;
use crate::scores::Scores;
use crate::target::Target;

/// A client has a socket for datagrams and a connection, and a second connection while it retries. Two overlap at a rejoin.
const FILES_PER_TARGET: u64 = 6;
/// For the metrics' port, the client that follows the list, the runtime, logs and name lookups.
const OWN_FILES: u64 = 128;

/// Watches all the relays of one feed.
pub struct Probe {
    file: FeedFile,
    datagrams: bool,
    scores: Arc<Mutex<Scores>>,
    /// Each has one task, which ends when it is dropped.
    subscriptions: BTreeMap<Target, JoinSet<()>>,
}

impl Probe {
    /// Without `datagrams`, it takes every result over a connection.
    pub fn new(file: FeedFile, datagrams: bool) -> Self {
        let scores = Scores::new(Duration::from_nanos(file.feed.epoch_ns));
        Self { file, datagrams, scores: Arc::new(Mutex::new(scores)), subscriptions: BTreeMap::new() }
    }

    /// Serves its metrics and health on `address`.
    pub fn listen(&self, address: &str) -> io::Result<Endpoint> {
        let scores = self.scores.clone();
        let ready = move || match scores.lock().sees_feed(Instant::now()) {
            true => Ok(()),
            false => Err("no relay gives new results, so none is judged".into()),
        };
        Endpoint::start(address, metrics::registry(self.scores.clone()), ready)
    }

    /// Watches the relays that `guide` knows of, as its list changes. It fails only if it may not open enough files,
    /// which would make good relays seem unreachable.
    pub async fn run(mut self, mut guide: Client) -> io::Result<Infallible> {
        let (query, knowledge) = (query(&self.file.feed), Arc::new(Mutex::new(guide.knowledge())));
        loop {
            let list = guide.knowledge().relays().clone();
            for target in self.keep_to(Target::all(&list, &self.file.sites, self.datagrams))? {
                let (sibling, knowledge) = (guide.siblings(self.options(&target)), knowledge.clone());
                let new_client = move || {
                    let mut client = sibling();
                    client.learn(knowledge.lock().clone());
                    client
                };
                self.scores.lock().add(target.labels.clone());
                let (labels, scores) = (target.labels.clone(), self.scores.clone());
                let task = subscription::follow(labels, query.clone(), new_client, scores);
                self.subscriptions.entry(target).or_default().spawn(task);
            }
            tracing::info!(serial = list.serial(), subscriptions = self.subscriptions.len(), "has a list");
            while guide.knowledge().relays().serial() == list.serial() {
                advance(&mut guide, &query).await;
                *knowledge.lock() = guide.knowledge();
            }
        }
    }

    /// Ends the subscriptions at all but these targets, and returns those that have none yet.
    fn keep_to(&mut self, mut targets: BTreeSet<Target>) -> io::Result<BTreeSet<Target>> {
        let files = OWN_FILES + FILES_PER_TARGET * targets.len() as u64;
        if raise_open_files(files) < files {
            return Err(io::Error::other(format!("the limit on open files is too low: raise it to {files}")));
        }
        for (target, _task) in self.subscriptions.extract_if(.., |target, _| !targets.remove(target)) {
            self.scores.lock().remove(&target.labels);
        }
        Ok(targets)
    }

    fn options(&self, target: &Target) -> Options {
        let relays = KnownRelays::fixed([target.address.clone()].into());
        Options { relays, choice: Choice::InOrder, datagrams: target.datagrams, ..Options::new(&self.file) }
    }
}

/// Runs `guide` for a while. A new list is no event, so it does not wait long for one.
async fn advance(guide: &mut Client, query: &str) {
    if let Ok(None) = timeout(PATIENCE, guide.next()).await {
        // It has just been made, or every relay has refused its query.
        sleep(Duration::from_secs(1)).await;
        guide.subscribe(query).expect("the query fits every feed");
    }
}
