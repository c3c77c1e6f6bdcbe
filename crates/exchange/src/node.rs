//! One exchange node: joins its parts, and starts and stops them in order.

use std::fs;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tickproof_core::{Epoch, Feed, FeedFile};
use tickproof_disk::Lock;
use tickproof_forest::{Location, View};
use tickproof_ops::Endpoint;
use tickproof_publisher::tls::{Answerer, Caller, Identity};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::admin::NodeStatus;
use crate::clock::Clock;
use crate::consensus::{Consensus, Folder};
use crate::files::NodeFile;
use crate::halt::Halt;
use crate::host::{Host, RealHost};
use crate::ingest::Seats;
use crate::ledger::Ledger;
use crate::outlet::{self, Outlet};
use crate::peer::{Dialer, NodeId};
use crate::replica::Replica;
use crate::sealer::{FOREST_DIR, Grove, Sealer};
use crate::sequencer::{self, Door};
use crate::vault::Secret;
use crate::{metrics, server};

/// How a node is started.
pub struct Options {
    /// The operator's word that this disk and the members that answer hold every acknowledged trade, and
    /// that the members that do not answer are stopped. If that is untrue, trades can be lost and an epoch
    /// signed twice.
    pub vouch: bool,
    /// The machine that it runs on.
    pub host: Arc<dyn Host>,
    /// Sees each view that the node signs or restores, on the signing thread, before relays do.
    pub on_view: Box<dyn Fn(&View) + Send>,
}

impl Default for Options {
    fn default() -> Self {
        Self { vouch: false, host: Arc::new(RealHost), on_view: Box::new(|_| {}) }
    }
}

/// What a node's tasks share.
pub(crate) struct Shared {
    pub(crate) id: NodeId,
    pub(crate) feed: Feed,
    pub(crate) vault_key: Secret,
    pub(crate) dialer: Dialer,
    pub(crate) consensus: Consensus,
    pub(crate) clock: Arc<Clock>,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    pub(crate) outlet: Outlet,
    /// The epochs before this one are signed and on offer to relays.
    pub(crate) signed: watch::Sender<Epoch>,
    /// The way to the sequencer, or why this node takes no trades.
    pub(crate) door: watch::Sender<Result<Door, String>>,
    pub(crate) seats: Seats,
}

/// A running node. Its tasks are on the Tokio runtime that started it, and signing has its own thread.
pub struct Node {
    shared: Arc<Shared>,
    halt: Halt,
    /// What takes trades and closes epochs.
    work: JoinSet<()>,
    /// What keeps the node a member.
    membership: JoinSet<()>,
    sealer: thread::JoinHandle<()>,
    _metrics: Option<Endpoint>,
    _data_lock: Lock,
}

impl Node {
    /// Returns once the node answers on its TLS port. It then recovers, catches up and serves the feed.
    pub async fn start(file: NodeFile, options: Options) -> Result<Self> {
        let NodeFile { id, feed: FeedFile { feed, .. }, ref addresses, ref data_dir, .. } = file;
        let data_lock = fs::create_dir_all(data_dir).and_then(|()| Lock::folder(data_dir));
        let data_lock = data_lock.with_context(|| format!("cannot use {}", data_dir.display()))?;
        let answerer = Answerer::new(&file.tls)?;
        let dialer =
            Dialer { host: options.host.clone(), caller: Caller::new(&file.tls, Identity::Node(id))? };
        let listen = addresses.listen.as_ref().unwrap_or(&addresses.address);
        let listener =
            TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
        let folder = Folder::open(data_dir, &feed.id.0, options.host.clone())?;

        let halt = Halt::default();
        let consensus = Consensus::open(id, folder, dialer.clone(), halt.clone())?;
        let (outlet, nonce_roots) = Outlet::start(&file.feed, data_dir, file.feed_slots)?;
        let shared = Arc::new(Shared {
            id,
            feed,
            vault_key: file.vault_key.clone(),
            clock: Clock::new(id, dialer.clone(), consensus.members()),
            dialer,
            consensus,
            ledger: Arc::default(),
            outlet,
            signed: watch::Sender::default(),
            door: watch::Sender::new(Err("starting".into())),
            seats: Seats::default(),
        });
        let metrics =
            addresses.metrics.as_ref().map(|address| metrics::serve(&shared, address)).transpose()?;

        let node = shared.clone();
        let offer = Box::new(move |view: Arc<View>| {
            (options.on_view)(&view);
            let end = view.end();
            node.outlet.server.publish(view);
            // Acknowledgements follow from this, so it comes last.
            node.signed.send_replace(end);
        });
        let location = Location { dir: data_dir.join(FOREST_DIR), disk: options.host };
        let grove = Grove { feed, location, retention: file.retention(), offer };
        let (sealer, sealer_thread) = Sealer::start(grove, halt.clone())?;
        let replica = Replica::new(feed, file.vault_key.clone(), shared.ledger.clone(), sealer);

        let mut membership = JoinSet::new();
        membership.spawn(server::listen(shared.clone(), listener, answerer));
        membership.spawn(shared.clock.clone().keep_reading());
        let (node, seeds) = (shared.clone(), file.members.clone());
        membership.spawn(
            halt.clone().on_error(async move { node.consensus.run(replica, &seeds, options.vouch).await }),
        );

        let mut work = JoinSet::new();
        let (node, feed_listen) =
            (shared.clone(), addresses.feed_listen.as_ref().unwrap_or(&addresses.feed).clone());
        work.spawn(halt.clone().on_error(async move {
            node.consensus.caught_up().await;
            let port = node.outlet.listen(&feed_listen)?;
            tokio::join!(
                sequencer::run(&node),
                outlet::forward_nonce_roots(&node, nonce_roots),
                outlet::fill_history(&node, port),
            );
            Ok(())
        }));
        Ok(Self {
            shared,
            halt,
            work,
            membership,
            sealer: sealer_thread,
            _metrics: metrics,
            _data_lock: data_lock,
        })
    }

    /// What the node is doing.
    pub fn status(&self) -> NodeStatus {
        NodeStatus::of(&self.shared)
    }

    /// Waits until the node cannot go on, as after a failed write, and says why. By then it confirms no
    /// more entries or signs no more epochs; [`abort`](Self::abort) it, so that another node leads.
    pub async fn failure(&self) -> anyhow::Error {
        self.halt.cause().await
    }

    /// Hands over the lead, if the node has it, and stops.
    pub async fn stop(mut self) {
        self.work.shutdown().await;
        self.shared.consensus.hand_over().await;
        self.abort().await;
    }

    /// Stops without telling anyone, and returns once the data folder is no longer in use.
    pub async fn abort(mut self) {
        self.work.shutdown().await;
        self.membership.shutdown().await;
        self.shared.consensus.close().await;
        let sealer = self.sealer;
        tokio::task::spawn_blocking(move || sealer.join()).await.ok();
    }
}
