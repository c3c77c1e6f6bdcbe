//! One forest that signs epochs, behind several feed servers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tickproof_core::*;
use tickproof_feed::wire::Keepers;
use tickproof_feed::{Credentials, Filler, Holder, Limits, Server};
use tickproof_forest::{Batch, Forest, Kept, Retention, View};
use tickproof_ops::Registry;

pub const MEMBERS_SECRET: [u8; 32] = [4; 32];
const EPOCH: Duration = Duration::from_millis(100);

/// The size of the feed.
#[derive(Clone, Copy)]
pub struct Market {
    pub trades_per_epoch: u64,
    pub symbols: u32,
    pub retention: Retention,
}

impl Market {
    pub const SMALL: Self = Self { trades_per_epoch: 40, symbols: 5, retention: Retention::FOR_EVER };
}

pub struct Exchange {
    pub file: FeedFile,
    pub root: RootKey,
    inner: Arc<Inner>,
    clock: Option<thread::JoinHandle<()>>,
    dir: TempDir,
}

struct Inner {
    market: Market,
    forest: Mutex<(Forest, Signer)>,
    nodes: Mutex<Vec<Option<(Server, Registry)>>>,
    roots: Arc<Mutex<Vec<Nonce>>>,
    running: AtomicBool,
    loses_roots: AtomicBool,
    resumes: AtomicBool,
    stopped: AtomicBool,
}

impl Exchange {
    /// `nodes` servers, whose feed file lists `relays`. No epoch is signed until [`Self::run`].
    pub fn new(nodes: usize, limits: Limits, market: Market, relays: Vec<String>) -> Self {
        Self::of(Digest(rand::random()), nodes, limits, market, relays)
    }

    /// The same with a given feed id. Exchanges of one id and market sign one history.
    pub fn of(id: Digest, nodes: usize, limits: Limits, market: Market, relays: Vec<String>) -> Self {
        let root = RootKey::new(&[1; 32]);
        let epoch_ns = EPOCH.as_nanos() as u64;
        let feed = Feed { id, root_key: root.public(), genesis_ns: 0, epoch_ns };
        let (listeners, upstreams): (Vec<_>, _) = (0..nodes).map(|_| super::listener()).unzip();
        let file = FeedFile::new(feed, upstreams, relays);
        let (dir, roots) = (TempDir::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
        let node = |(index, listener): (usize, _)| {
            let (roots, dir) = (roots.clone(), dir.path().join(format!("node-{index}")));
            let member = Credentials::of_member(&file.upstreams[index], &MEMBERS_SECRET);
            let server =
                Server::start(&file, &dir, limits, member, move |root| roots.lock().push(root)).unwrap();
            let mut registry = Registry::default();
            server.register(&mut registry);
            server.listen(listener).unwrap();
            Some((server, registry))
        };
        let forest = Forest::create(dir.path().join("forest"), feed, market.retention).unwrap();
        let inner = Arc::new(Inner {
            market,
            forest: Mutex::new((forest, signer(&root, &feed, 1, Epoch(0)))),
            nodes: Mutex::new(listeners.into_iter().enumerate().map(node).collect()),
            roots,
            running: false.into(),
            loses_roots: false.into(),
            resumes: false.into(),
            stopped: false.into(),
        });
        let ticking = inner.clone();
        let clock = thread::spawn(move || {
            let mut due = Instant::now();
            while !ticking.stopped.load(Relaxed) {
                if ticking.running.load(Relaxed) {
                    ticking.sign();
                }
                due = (due + EPOCH).max(Instant::now());
                thread::sleep(due.saturating_duration_since(Instant::now()));
            }
        });
        Self { file, root, inner, clock: Some(clock), dir }
    }

    /// A running exchange with a small market and no listed relays.
    pub fn small(nodes: usize) -> Self {
        let exchange = Self::new(nodes, Limits::EXCHANGE, Market::SMALL, Vec::new());
        exchange.run(true);
        exchange
    }

    /// Starts or pauses the signing of an epoch every 100 ms.
    pub fn run(&self, running: bool) {
        self.inner.running.store(running, Relaxed);
    }

    /// Signs `epochs` at once, and waits for their files.
    pub fn advance(&self, epochs: u64) {
        (0..epochs).for_each(|_| self.inner.sign());
        self.inner.forest.lock().0.flush().unwrap();
    }

    /// Signs with a new key from the next epoch on.
    pub fn rotate_key(&self) {
        let (forest, old) = &mut *self.inner.forest.lock();
        *old = signer(&self.root, &self.file.feed, old.delegation().serial + 1, forest.view().end());
    }

    /// Has the next epoch begin a stint, and a timeline if this `is_recovery`.
    pub fn resume(&self, is_recovery: bool) {
        let (forest, old) = &mut *self.inner.forest.lock();
        self.inner.resumes.store(true, Relaxed);
        if is_recovery {
            let serial = Timeline::of(old.delegation().serial).next_serial().unwrap();
            *old = signer(&self.root, &self.file.feed, serial, forest.view().end());
        }
    }

    /// Adds a nonce root to the next epoch.
    pub fn commit(&self, root: Nonce) {
        self.inner.roots.lock().push(root);
    }

    /// Whether a nonce root waits for the next epoch.
    pub fn has_roots(&self) -> bool {
        !self.inner.roots.lock().is_empty()
    }

    /// Drops nonce roots, as an election can.
    pub fn lose_roots(&self, lose: bool) {
        self.inner.loses_roots.store(lose, Relaxed);
    }

    pub fn set_upstreams(&self, upstreams: &[String]) {
        self.inner
            .nodes
            .lock()
            .iter()
            .flatten()
            .for_each(|(server, _)| server.set_upstreams(upstreams.to_vec()));
    }

    /// Has the members say what the witnesses at these addresses must keep.
    pub fn keep(&self, kept: Kept, witnesses: &[&str]) {
        let keepers = Keepers { kept, witnesses: witnesses.iter().map(|it| it.to_string()).collect() };
        self.inner.nodes.lock().iter().flatten().for_each(|(server, _)| server.set_keepers(keepers.clone()));
    }

    /// Has its first node fetch what it lacks from `source`, as a member does from the archive.
    pub fn fill_from(&self, source: &str) -> Filler {
        self.inner.nodes.lock()[0].as_ref().unwrap().0.fill(vec![source.into()], Vec::new())
    }

    pub fn forest_dir(&self) -> std::path::PathBuf {
        self.dir.path().join("forest")
    }

    pub fn kill(&self, node: usize) {
        let _killed = self.inner.nodes.lock()[node].take();
    }

    pub fn view(&self) -> Arc<View> {
        self.inner.forest.lock().0.view()
    }

    pub fn credentials(&self, address: &str, holder: Holder, issued_ms: u64) -> Credentials {
        Credentials::issue(&self.file.feed, &self.root, address, holder, issued_ms)
    }

    /// A metric of one node, or 0 if it is dead.
    pub fn metric(&self, node: usize, name: &str) -> f64 {
        self.inner.nodes.lock()[node].as_ref().map_or(0.0, |(_, registry)| super::metric(registry, name))
    }

    /// A metric summed over the nodes.
    pub fn total(&self, name: &str) -> f64 {
        (0..self.file.upstreams.len()).map(|node| self.metric(node, name)).sum()
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.inner.stopped.store(true, Relaxed);
        let _ = self.clock.take().map(thread::JoinHandle::join);
    }
}

impl Inner {
    fn sign(&self) {
        let (forest, signer) = &mut *self.forest.lock();
        let view = forest.view();
        let (epoch, Market { trades_per_epoch, symbols, .. }) = (view.end(), self.market);
        let mut random = StdRng::seed_from_u64(epoch.0);
        let names: Vec<String> = (0..symbols).map(|symbol| format!("S{symbol}")).collect();
        let mut batch = Batch::new(Seq(1 + epoch.0 * trades_per_epoch));
        for index in 0..trades_per_epoch {
            let trade = Submission {
                symbol: &names[f64::from(symbols + 1).powf(random.random()) as usize - 1],
                price: Price(random.random_range(9000..9004) * 1_000_000_000),
                qty: Qty(random.random_range(1..200) * 1_000_000_000),
                side: Side::ALL[index as usize % 3],
                reference: "",
            };
            batch.push(view.feed().start_ns(epoch) + index * view.feed().epoch_ns / trades_per_epoch, &trade);
        }
        let mut body = batch.index(view.feed(), epoch);
        if self.resumes.swap(false, Relaxed) {
            body = body.beginning_stint(epoch.next());
        }
        self.nodes.lock().iter().flatten().for_each(|(server, _)| server.publish_body(epoch, &body, signer));
        let mut roots = std::mem::take(&mut *self.roots.lock());
        roots.retain(|_| !self.loses_roots.load(Relaxed));
        let view = forest.extend(body, roots, signer).unwrap();
        self.nodes.lock().iter().flatten().for_each(|(server, _)| server.publish(view.clone()));
    }
}

pub fn signer(root: &RootKey, feed: &Feed, serial: u32, first: Epoch) -> Signer {
    let secret = [serial as u8 + 1; 32];
    Signer::new(&secret, root.delegate(feed, serial, PublicKey::of(&secret), first, Epoch::MAX)).unwrap()
}
