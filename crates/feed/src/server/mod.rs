//! The serving side of the feed, the same on an exchange node and on a relay.

mod calls;
mod gate;
mod link;
mod recent;
mod slots;

use std::io::{self, Cursor};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tickproof_core::{Delegation, Feed, FeedFile, Nonce, Rejection, RelayList, SignedHead};
use tickproof_forest::{SignedEpoch, View};
use tickproof_ops::{Background, Registry, gauge};
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::caller::Callee;
use crate::meters::{self, Meters};
use crate::nonces::Batcher;
use crate::roster::Roster;
use crate::wire::{self, Hello, PREAMBLE, Refusal, Reply, Request, invalid};
use crate::{Filler, Fork, Limits, Report};
use gate::Gate;
use recent::Recent;
use slots::Slots;

/// The least time between an exchange node's nonce roots.
const ROOT_GAP: Duration = Duration::from_millis(5);
/// How often an exchange node looks for roots that an election lost.
const ROOT_CHECK: Duration = Duration::from_millis(100);
/// The longest hello.
const MAX_HELLO_BYTES: usize = 64;
/// The pause after a failed accept, which usually means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves the feed until it is dropped.
pub struct Server {
    pub(crate) shared: Arc<Shared>,
    /// Carries epochs and nonces, and never waits for a disk.
    pub(crate) live: Background,
    /// Carries files and checkpoints.
    pub(crate) history: Background,
}

/// What a node's connections share.
pub(crate) struct Shared {
    pub feed: Feed,
    pub node: u64,
    pub roster: Roster,
    pub meters: Arc<Meters>,
    pub nonces: Batcher,
    pub missing_files: AtomicUsize,
    pub fork: Mutex<Option<Fork>>,
    warnings: Mutex<Vec<String>>,
    gate: Gate,
    recent: Mutex<Recent>,
    slots: Mutex<Slots>,
    view: Mutex<Option<Arc<View>>>,
    /// Wakes every link after a change to `recent`, `slots` or `roster`.
    changed: watch::Sender<()>,
    history: Handle,
}

impl Server {
    /// Starts an exchange node's server, which keeps the relay list in `dir`.
    ///
    /// `on_root` is handed each nonce root to commit, at most 200 new ones a second, and must not block. A
    /// root that no published epoch commits is handed over again.
    pub fn start(
        file: &FeedFile,
        dir: &Path,
        limits: Limits,
        on_root: impl Fn(Nonce) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let server = Self::new(file, dir, limits)?;
        server.shared.set_standing(Some(0), false);
        let shared = server.shared.clone();
        server.live.handle().spawn(async move {
            loop {
                let (now, end) = (Instant::now(), shared.recent.lock().end());
                let roots = shared.nonces.depart(now, end, ROOT_GAP, &shared.meters);
                roots.new.into_iter().chain(roots.lost).for_each(&on_root);
                let _ = timeout_at(roots.next.unwrap_or(now + ROOT_CHECK), shared.nonces.stirred.notified())
                    .await;
            }
        });
        Ok(server)
    }

    pub(crate) fn new(file: &FeedFile, dir: &Path, limits: Limits) -> io::Result<Self> {
        std::fs::create_dir_all(dir)?;
        let (live, history) = (Background::start("feed")?, Background::start("feed-history")?);
        let shared = Arc::new(Shared {
            feed: file.feed,
            node: rand::random(),
            roster: Roster::open(file, dir),
            meters: Arc::default(),
            nonces: Batcher::default(),
            missing_files: AtomicUsize::new(0),
            fork: Mutex::default(),
            warnings: Mutex::default(),
            gate: Gate::new(limits),
            recent: Mutex::default(),
            slots: Mutex::new(Slots::new(limits.slots)),
            view: Mutex::default(),
            changed: watch::Sender::new(()),
            history: history.handle().clone(),
        });
        let maintained = shared.clone();
        history.handle().spawn(async move { maintained.roster.maintain().await });
        history.handle().spawn(crate::scrub::run(shared.clone(), limits));
        Ok(Self { shared, live, history })
    }

    /// Serves whoever connects to `listener`.
    pub fn listen(&self, listener: std::net::TcpListener) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let _entered = self.live.handle().enter();
        let (listener, shared) = (TcpListener::from_std(listener)?, self.shared.clone());
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((socket, _)) => admit(&shared, socket, Vec::new()),
                    Err(_) => sleep(ACCEPT_PAUSE).await,
                }
            }
        });
        Ok(())
    }

    pub(crate) fn adopt(&self, socket: std::net::TcpStream, already_read: &[u8]) {
        let _entered = self.live.handle().enter();
        if let Ok(socket) = socket.set_nonblocking(true).and_then(|()| TcpStream::from_std(socket)) {
            admit(&self.shared, socket, [&PREAMBLE, already_read].concat());
        }
    }

    /// Offers the newest epoch of `view` to followers, and answers the nonces that it commits.
    pub fn publish(&self, view: Arc<View>) {
        if view.end() != self.shared.recent.lock().end().next() {
            // After a jump, the history must not pass for whole until the filler next looks.
            self.shared.missing_files.store(view.archive().missing(&view).len(), Relaxed);
        }
        self.shared.set_view(view.clone());
        let Some(signed) = view.latest() else { return };
        self.shared.pass_on(signed, Reply::epoch_frame(signed));
        for root in self.shared.nonces.awaited() {
            if let Some(proof) = view.time_proof(&root) {
                self.shared.nonces.answer(&root, signed.delegation, proof);
            }
        }
    }

    /// Fetches from `sources`, and failing them from the listed relays, whatever the last published view's archive lacks. `port` is this node's own
    /// feed port, by which the sources know it.
    pub fn fill(&self, mut sources: Vec<String>, port: u16) -> Filler {
        let filler =
            Filler::start(self.shared.clone(), self.history.handle(), self.shared.hello(port), || {});
        sources.shuffle(&mut rand::rng());
        let callee =
            |anchor| move |address: String| Callee { address: address.into(), anchor, last_resort: false };
        let relays = self.relays().into_iter().map(callee(false));
        filler.work.set_sources(sources.into_iter().map(callee(true)).chain(relays).collect());
        filler
    }

    /// Where the relays on the newest list serve the feed.
    pub fn relays(&self) -> Vec<String> {
        self.shared.roster.relays()
    }

    /// Replaces the warnings in this node's [`Report`].
    pub fn set_warnings(&self, warnings: Vec<String>) {
        *self.shared.warnings.lock() = warnings;
    }

    /// The files that the archive lacked when it was last asked, less those fetched since.
    pub fn missing_files(&self) -> usize {
        self.shared.missing_files.load(Relaxed)
    }

    /// Adds the feed's metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        self.shared.meters.register(registry, meters::SERVING);
        let mut add = |name, help, read: fn(&Shared) -> f64| {
            let shared = Arc::downgrade(&self.shared);
            gauge(registry, name, help, move || shared.upgrade().map_or(f64::NAN, |shared| read(&shared)));
        };
        add("feed_epochs", "The number of the first epoch not yet held", |s| s.recent.lock().end().0 as f64);
        add("feed_followers", "Followers that hold a slot", |s| s.slots.lock().taken() as f64);
        add("feed_connections", "Open feed connections from others", |s| s.gate.connections() as f64);
        add("feed_missing_files", "History files yet to fetch", |s| s.missing_files.load(Relaxed) as f64);
        add("feed_relay_list_serial", "The serial of the relay list held", |s| s.roster.serial() as f64);
        add("feed_depth", "Hops from the exchange, or -1 without a parent", |s| {
            s.slots.lock().depth.map_or(-1.0, f64::from)
        });
        add("feed_delegation_left_seconds", "Feed time that the signing key in use may still sign", |s| {
            let left = s
                .recent
                .lock()
                .newest()
                .map(|have| have.delegation.last.0.saturating_sub(have.head.head.epoch.0));
            left.map_or(f64::NAN, |epochs| epochs as f64 * s.feed.epoch_ns as f64 / 1e9)
        });
    }
}

impl Shared {
    pub fn hello(&self, port: u16) -> Hello {
        Hello { feed: self.feed.id, node: self.node, port, link: true }
    }

    pub fn epoch_time(&self) -> Duration {
        Duration::from_nanos(self.feed.epoch_ns)
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.view.lock().clone()
    }

    pub fn set_view(&self, view: Arc<View>) {
        // The old view is freed after the lock is.
        let _old = self.view.lock().replace(view);
    }

    /// Offers a checked epoch to followers. `frame` is its [`Reply::Epoch`].
    pub fn pass_on(&self, signed: &SignedEpoch, frame: Bytes) {
        self.recent.lock().push(signed, frame);
        self.changed.send_replace(());
    }

    /// Sets what links are told: the hops from the exchange, and whether the node is too late to offer a slot.
    pub fn set_standing(&self, depth: Option<u8>, late: bool) {
        let slots = &mut *self.slots.lock();
        if (slots.depth, slots.late) != (depth, late) {
            (slots.depth, slots.late) = (depth, late);
            self.changed.send_replace(());
        }
    }

    /// Whether the listed relay `name` holds a slot here.
    pub fn feeds(&self, name: &str) -> bool {
        self.slots.lock().names().any(|follower| follower == name)
    }

    pub fn offer_relays(&self, list: RelayList) -> Result<(), Rejection> {
        if self.roster.offer(list)? {
            self.changed.send_replace(());
        }
        Ok(())
    }

    pub fn newest(&self) -> Option<(Delegation, SignedHead)> {
        self.view()?.latest().map(|signed| (signed.delegation, signed.head))
    }

    fn report(&self) -> Report {
        let newest = self.newest();
        let slots = self.slots.lock();
        Report {
            newest,
            depth: slots.depth,
            followers: slots.taken() as u64,
            missing_files: self.missing_files.load(Relaxed) as u64,
            relays: self.roster.signed().as_deref().cloned(),
            fork: *self.fork.lock(),
            warnings: self.warnings.lock().clone(),
        }
    }
}

/// Serves a new connection, of which `early` has been read, if the limits leave room for it.
fn admit(shared: &Arc<Shared>, socket: TcpStream, early: Vec<u8>) {
    let Ok(peer) = socket.peer_addr() else { return };
    let Some(ticket) = shared.gate.enter(peer.ip().to_canonical(), &shared.roster) else {
        shared.meters.refusals.add(1);
        let _ = socket
            .into_std()
            .and_then(|mut socket| io::Write::write(&mut socket, &Reply::Refused(Refusal::Full).frame()));
        return;
    };
    let shared = shared.clone();
    tokio::spawn(async move {
        if let Err(error) = greet(shared, socket, early, ticket).await {
            tracing::debug!(%peer, %error, "a feed connection ended");
        }
    });
}

async fn greet(
    shared: Arc<Shared>,
    mut socket: TcpStream,
    early: Vec<u8>,
    ticket: gate::Ticket,
) -> io::Result<()> {
    wire::hasten(&socket)?;
    let mut early = Cursor::new(early);
    let mut reader = (&mut early).chain(&mut socket);
    let mut preamble = [0; 4];
    timeout(wire::SILENCE, reader.read_exact(&mut preamble)).await??;
    if preamble != PREAMBLE {
        return Err(invalid("not the feed's protocol"));
    }
    let Ok(Request::Hello(hello)) = Request::decode(&wire::read_frame(&mut reader, MAX_HELLO_BYTES).await?)
    else {
        return Err(invalid("no hello"));
    };
    let pass = match hello {
        Hello { feed, .. } if feed != shared.feed.id => Err(Refusal::OtherFeed),
        Hello { node, .. } if node == shared.node => Err(Refusal::Itself),
        _ => shared.gate.identify(ticket, hello.port, &shared.roster).ok_or(Refusal::Full),
    };
    let pass = match pass {
        Ok(pass) => pass,
        Err(refusal) => {
            shared.meters.refusals.add((refusal == Refusal::Full).into());
            return wire::write_frame(&mut socket, &Reply::Refused(refusal).frame()).await;
        }
    };
    if hello.link {
        let (reader, writer) = socket.into_split();
        return link::serve(&shared, &pass, BufReader::new(early.chain(reader)), writer).await;
    }
    let socket = socket.into_std()?;
    shared.history.clone().spawn(async move {
        let (reader, writer) = TcpStream::from_std(socket)?.into_split();
        calls::serve(&shared, &pass, early.chain(reader), writer).await
    });
    Ok(())
}
