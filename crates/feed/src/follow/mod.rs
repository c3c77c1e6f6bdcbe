//! The upstream side of a relay.
//!
//! A relay keeps a link to each of its *anchors*, which are its configured upstreams, and to a few *peers*
//! from the relay list. One of these [`sources`] is its [`parent`] and pushes whole epochs. The others only
//! announce them, and when an announced epoch is late the relay [`pull`]s it. The [`driver`] joins these up.

mod clock;
mod dial;
mod driver;
mod intake;
mod link;
mod parent;
mod pull;
mod rebuild;
mod sources;
mod upward;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::{Epoch, FeedFile, Keyring, Nonce, RelayList};
use tickproof_forest::{FileId, Forest, ForestError, Retention, View};
use tickproof_ops::{Registry, gauge};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::{Busy, Filler, Limits, Proofs, Server, meters};
use driver::Driver;
use rebuild::Rebuilder;

/// A relay is ready while it trails the newest announced epoch by at most this much feed time, and took an
/// epoch at most this long after one was due.
const READY_WITHIN: Duration = Duration::from_secs(1);
/// Frames that links have read and the driver has not. A link stops reading when there are more.
const MAX_QUEUED_INPUTS: usize = 32;

/// What a [`Follower`] needs.
#[derive(Clone, Debug)]
pub struct Config {
    /// The feed.
    pub feed: FeedFile,
    /// Where history and the relay list are kept.
    pub dir: PathBuf,
    /// The port that the relay listens on, by which others find it on the relay list.
    pub port: u16,
    /// The only nodes to follow. If empty: the feed file's exchange nodes, and the listed relays.
    pub upstreams: Vec<String>,
    /// How much history to keep.
    pub retention: Retention,
    /// What downstream relays get.
    pub limits: Limits,
}

impl Config {
    /// Follows the feed file's nodes, and keeps all history.
    pub fn new(feed: FeedFile, dir: impl Into<PathBuf>, port: u16) -> Self {
        let (retention, limits) = (Retention::FOR_EVER, Limits::RELAY);
        Self { feed, dir: dir.into(), port, upstreams: Vec::new(), retention, limits }
    }
}

/// What a [`Follower`] tells its relay. The handler runs on the feed's threads and must not block.
#[derive(Clone)]
pub enum Event {
    /// An epoch has been rebuilt to its signed head. Each view ends later than the last: by one epoch, or by
    /// more after a checkpoint.
    View(Arc<View>),
    /// Whether the next epoch is overdue although a source is alive and none has anything newer.
    Stalled(bool),
    /// The operator's newest list: the stored one at the start, and then each newer one.
    Relays(Arc<RelayList>),
    /// A history file that was missing is there now.
    Filled,
}

type OnEvent = Arc<dyn Fn(Event) + Send + Sync>;

/// Why a [`Follower`] did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// There is nobody to follow.
    #[error("the feed file names no upstreams, and none was given")]
    NoUpstreams,
    /// The folder cannot be used.
    #[error("cannot use {}: {cause}", dir.display())]
    Folder {
        /// The folder.
        dir: PathBuf,
        /// What failed.
        cause: ForestError,
    },
    /// A thread could not be started.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Follows the feed, rebuilds it, fills in history and serves downstream relays, until it is dropped.
pub struct Follower {
    progress: Arc<Progress>,
    filler: Filler,
    // Dropped in this order: the rebuilder ends once the server's threads have.
    server: Server,
    _rebuilder: Rebuilder,
}

/// How far the follower has come.
#[derive(Default)]
struct Progress {
    /// The first epoch that no source has announced.
    announced: AtomicU64,
    /// The first epoch not rebuilt.
    rebuilt: AtomicU64,
    /// When an epoch last came from upstream.
    took_at: Mutex<Option<Instant>>,
}

impl Progress {
    fn behind(&self) -> u64 {
        self.announced.load(Relaxed).saturating_sub(self.rebuilt.load(Relaxed))
    }

    fn rebuilt(&self) -> Epoch {
        Epoch(self.rebuilt.load(Relaxed))
    }
}

impl Follower {
    /// Opens the folder, whatever state it is in, and starts following.
    pub fn start(
        config: Config,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Self, StartError> {
        let Config { feed: file, dir, port, upstreams, retention, limits } = config;
        let discover = upstreams.is_empty();
        let anchors = if discover { file.upstreams.clone() } else { upstreams };
        if anchors.is_empty() {
            return Err(StartError::NoUpstreams);
        }
        let forest = Forest::open(&dir, file.feed, retention)
            .and_then(|opened| opened.map_or_else(|| Forest::create(&dir, file.feed, retention), Ok))
            .map_err(|cause| StartError::Folder { dir: dir.clone(), cause })?;

        let on_event: OnEvent = Arc::new(on_event);
        let server = Server::new(&file, &dir, limits)?;
        let (shared, progress) = (&server.shared, Arc::new(Progress::default()));
        let keyring = Keyring::new(file.feed, file.lowest_serial).sharing(Arc::default());
        let (inputs, inbox) = mpsc::channel(MAX_QUEUED_INPUTS);
        let tell = on_event.clone();
        let filler = Filler::start(shared.clone(), server.history.handle(), shared.hello(port), move || {
            tell(Event::Filled)
        });
        let context = Context {
            shared: shared.clone(),
            history: server.history.handle().clone(),
            work: filler.work.clone(),
            hello: shared.hello(port),
            progress: progress.clone(),
            inputs,
            on_event,
        };
        let view = forest.view();
        let (rebuilder, jobs) = Rebuilder::start(forest, keyring.clone(), context.clone())?;
        let driver = Driver::new(context, jobs, keyring, &view, dial::Dialer::new(anchors, discover));
        server.live.handle().spawn(driver.run(inbox));
        Ok(Self { progress, filler, server, _rebuilder: rebuilder })
    }

    /// Serves a downstream relay's connection. `already_read` is what has been read after its preamble.
    pub fn adopt(&self, socket: std::net::TcpStream, already_read: Vec<u8>) {
        self.server.adopt(socket, &already_read);
    }

    /// Serves downstream relays on a listener of their own.
    pub fn listen(&self, listener: std::net::TcpListener) -> io::Result<()> {
        self.server.listen(listener)
    }

    /// Has the exchange commit `nonces`. `done` gets their proofs on the feed's thread, and must not block.
    ///
    /// They are offered again until they are answered, however long an outage lasts.
    pub fn prove(&self, nonces: Vec<Nonce>, done: impl FnOnce(Proofs) + Send + 'static) -> Result<(), Busy> {
        self.server.shared.nonces.offer(&nonces, done)
    }

    /// Fetches a missing file before any other. False if the upstreams have said that it has expired.
    pub fn want(&self, id: FileId) -> bool {
        self.filler.want(id)
    }

    /// Replaces the warnings in this relay's [`crate::Report`].
    pub fn set_warnings(&self, warnings: Vec<String>) {
        self.server.set_warnings(warnings);
    }

    /// History files yet to fetch.
    pub fn missing_files(&self) -> usize {
        self.server.missing_files()
    }

    /// Whether the relay is level with a moving feed, or why not.
    pub fn ready(&self) -> Result<(), String> {
        let epoch_time = self.server.shared.epoch_time();
        let took_at = self.progress.took_at.lock().ok_or("no epoch has come from upstream yet")?;
        let behind = self.progress.behind();
        if behind > 1 + (READY_WITHIN.as_nanos() / epoch_time.as_nanos()) as u64 {
            Err(format!("catching up, {behind} epochs behind"))
        } else if took_at.elapsed() > epoch_time + READY_WITHIN {
            Err(format!("no epoch has come for {:.1} s", took_at.elapsed().as_secs_f64()))
        } else {
            Ok(())
        }
    }

    /// Adds the feed's metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        self.server.register(registry);
        self.server.shared.meters.register(registry, meters::FOLLOWING);
        let progress = self.progress.clone();
        gauge(registry, "feed_behind_epochs", "Epochs announced and not yet rebuilt", move || {
            progress.behind() as f64
        });
    }
}

/// What the driver and its helpers all reach.
#[derive(Clone)]
struct Context {
    shared: Arc<crate::server::Shared>,
    history: tokio::runtime::Handle,
    work: Arc<crate::fill::Work>,
    hello: crate::wire::Hello,
    progress: Arc<Progress>,
    inputs: mpsc::Sender<driver::Input>,
    on_event: OnEvent,
}
