//! A stand-in exchange, and relays that follow it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tempfile::TempDir;
use tickproof_core::*;
use tickproof_feed::Server;
use tickproof_forest::{Batch, Body, Forest, PAGE_EPOCHS, Restater, Retention};
use tickproof_lab::cluster::Ports;
use tickproof_lab::oracle::Oracle;
use tickproof_ops::Registry;
use tickproof_relay::{Config, Relay};

/// How long anything may take before a test fails.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Source {
    pub file: FeedFile,
    pub oracle: Oracle,
    /// Trades in each epoch from now on, over the symbols `S0` to `S9`.
    pub trades_per_epoch: u64,
    forest: Forest,
    signer: Signer,
    server: Server,
    nonces: Arc<Mutex<Vec<Nonce>>>,
    next_seq: u64,
    /// A port from the kernel may be taken for UDP, or by another test while its relay is stopped.
    ports: Mutex<Ports>,
    _dir: TempDir,
}

pub struct TestRelay {
    relay: Relay,
    pub dir: TempDir,
}

pub fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn root() -> RootKey {
    RootKey::new(&[1; 32])
}

fn signer(feed: &Feed, serial: u8, first: Epoch) -> Signer {
    let delegation = root().delegate(feed, serial.into(), PublicKey::of(&[serial; 32]), first, Epoch::MAX);
    Signer::new(&[serial; 32], delegation).unwrap()
}

impl Source {
    pub fn new(trades_per_epoch: u64) -> Self {
        Self::with_epochs_of(100_000_000, trades_per_epoch)
    }

    pub fn with_epochs_of(epoch_ns: u64, trades_per_epoch: u64) -> Self {
        let feed = Feed { id: Digest([2; 32]), root_key: root().public(), genesis_ns: 0, epoch_ns };
        let (dir, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let upstreams = vec![listener.local_addr().unwrap().to_string()];
        let file = FeedFile { lowest_serial: 0, ..FeedFile::new(feed, upstreams, Vec::new()) };
        let nonces = Arc::<Mutex<Vec<Nonce>>>::default();
        let roots = nonces.clone();
        let limits = tickproof_feed::Limits::EXCHANGE;
        let server = Server::start(
            &file,
            dir.path(),
            limits,
            tickproof_feed::Credentials::of_member(&file.upstreams[0], &[1; 32]),
            move |root| roots.lock().push(root),
        )
        .unwrap();
        server.listen(listener).unwrap();
        let mut source = Self {
            file,
            oracle: Oracle::new(&feed),
            trades_per_epoch,
            forest: Forest::create(dir.path().join("forest"), feed, Retention::FOR_EVER).unwrap(),
            signer: signer(&feed, 10, Epoch(0)),
            server,
            nonces,
            next_seq: 1,
            ports: Ports::new(None).into(),
            _dir: dir,
        };
        source.step(1);
        source
    }

    /// The newest signed epoch.
    pub fn newest(&self) -> Epoch {
        Epoch(self.forest.view().end().0 - 1)
    }

    /// Signs and publishes some epochs.
    pub fn step(&mut self, epochs: u64) {
        let symbols: [_; 10] = std::array::from_fn(|index| format!("S{index}"));
        for _ in 0..epochs {
            let first = self.next_seq;
            self.step_with((0..self.trades_per_epoch).map(|offset| {
                let noise = (first + offset).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
                Submission {
                    symbol: &symbols[noise as usize % 10],
                    price: Price((noise / 10 % 100) as i64 * 1_000_000_000),
                    qty: Qty(noise / 1000 % 1_000_000_000_000),
                    side: Side::ALL[offset as usize % 3],
                    reference: "",
                }
            }));
        }
    }

    /// Signs and publishes one epoch of just these trades.
    pub fn step_with<'a>(&mut self, trades: impl Iterator<Item = Submission<'a>>) {
        self.step_as(TradeKind::REGULAR, trades);
    }

    /// The same for trades of any kind.
    pub fn step_as<'a>(&mut self, kind: TradeKind, trades: impl Iterator<Item = Submission<'a>>) {
        let (feed, epoch) = (self.file.feed, self.forest.view().end());
        let mut batch = Batch::new(Seq(self.next_seq));
        for (time_ns, trade) in (feed.start_ns(epoch)..).zip(trades) {
            batch.push_as(kind, time_ns, &trade);
            self.next_seq += 1;
        }
        let body = batch.index(&feed, epoch);
        self.oracle.record_trades(&body.trades(&feed, epoch));
        self.sign(body);
    }

    /// Busts the first trade with the end of the open page.
    pub fn bust_the_first_trade(&mut self) {
        self.step(PAGE_EPOCHS - 1 - self.forest.view().end().0 % PAGE_EPOCHS);
        let first = self.forest.view().epoch(Epoch(0)).unwrap();
        let bust =
            Restater::new(&self.file.feed, Epoch(0), &first.body, |_| true).amend(Seq(1), None, "").unwrap();
        self.oracle.record_amendment(self.forest.view().end().0 + 1, &bust.was, None);
        self.sign(Body::default().amending(&[bust]));
    }

    /// Gives up every epoch, as a recovery can, and signs so many empty ones in a new timeline.
    pub fn begin_anew(&mut self, epochs: u64) {
        let (feed, secret) = (self.file.feed, [99; 32]);
        let grant = root().delegate(&feed, Timeline::SERIALS, PublicKey::of(&secret), Epoch(0), Epoch::MAX);
        self.signer = Signer::new(&secret, grant).unwrap();
        self.forest = Forest::create(self._dir.path().join("anew"), feed, Retention::FOR_EVER).unwrap();
        (self.oracle, self.next_seq) = (Oracle::new(&feed), 1);
        self.sign(Body::default().beginning_stint(Epoch(epochs)));
        (1..epochs).for_each(|_| self.sign(Body::default()));
    }

    /// Signs one empty epoch, as an exchange does after a stop.
    pub fn begin_stint(&mut self) {
        self.sign(Body::default().beginning_stint(self.forest.view().end().next()));
    }

    fn sign(&mut self, body: Body) {
        let nonces = std::mem::take(&mut *self.nonces.lock());
        self.server.publish(self.forest.extend(body, nonces, &self.signer).unwrap());
    }

    /// Signs the following epochs with a new key.
    pub fn rotate_key(&mut self) {
        let serial = self.signer.delegation().serial as u8 + 1;
        self.signer = signer(&self.file.feed, serial, self.forest.view().end());
    }

    pub fn has_nonce(&self) -> bool {
        !self.nonces.lock().is_empty()
    }

    /// A relay with the defaults, as changed by `configure`, that has caught up.
    pub fn relay(&self, configure: impl FnOnce(&mut Config)) -> TestRelay {
        self.relay_in(TempDir::new().unwrap(), configure)
    }

    pub fn relay_in(&self, dir: TempDir, configure: impl FnOnce(&mut Config)) -> TestRelay {
        let relay = self.start_relay(dir, configure);
        relay.catch_up(self);
        relay
    }

    pub fn relay_on(&self, ip: IpAddr) -> TestRelay {
        let relay = self.start_relay_on(ip, TempDir::new().unwrap(), |_| {});
        relay.catch_up(self);
        relay
    }

    pub fn start_relay(&self, dir: TempDir, configure: impl FnOnce(&mut Config)) -> TestRelay {
        self.start_relay_on(Ipv4Addr::LOCALHOST.into(), dir, configure)
    }

    fn start_relay_on(&self, ip: IpAddr, dir: TempDir, configure: impl FnOnce(&mut Config)) -> TestRelay {
        let mut config = Config::new(self.file.clone(), dir.path().into());
        config.threads = 2;
        // A busy test machine must not look like load. Tests of admission turn it on.
        config.limits.admission = false;
        configure(&mut config);
        let port = self.ports.lock().take().unwrap().parse::<SocketAddr>().unwrap().port();
        TestRelay { relay: Relay::start(config, TcpListener::bind((ip, port)).unwrap()).unwrap(), dir }
    }
}

impl TestRelay {
    pub fn catch_up(&self, source: &Source) {
        wait_until("the relay caught up", || self.view().is_some_and(|view| view.end() > source.newest()));
    }

    /// Stops the relay and keeps its disk.
    pub fn stop(self) -> TempDir {
        self.dir
    }

    pub fn metrics(&self) -> String {
        let (mut registry, mut text) = (Registry::default(), String::new());
        self.register(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text
    }

    pub fn metric(&self, name: &str) -> f64 {
        let prefix = format!("relay_{name} ");
        self.metrics().lines().find_map(|line| line.strip_prefix(&prefix)).expect(name).parse().unwrap()
    }
}

impl Deref for TestRelay {
    type Target = Relay;

    fn deref(&self) -> &Relay {
        &self.relay
    }
}
