//! One exchange node: joins its parts, and starts and stops them in order.

use std::fs;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tickproof_core::FeedFile;
use tickproof_disk::Lock;
use tickproof_forest::{Archive, Location, View};
use tickproof_ops::Endpoint;
use tickproof_publisher::tls::{Answerer, Caller, Identity};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::admin::NodeStatus;
use crate::agreement::Agreement;
use crate::clock::Clock;
use crate::consensus::{Consensus, Folder, Mark, Need};
use crate::files::NodeFile;
use crate::halt::Halt;
use crate::host::{Host, RealHost};
use crate::open_files::Caps;
use crate::outlet::Outlet;
use crate::peer::Dialer;
use crate::recovery::known_relays::KnownRelays;
use crate::recovery::retentions::{self, Retentions};
use crate::recovery::state::Recovery;
use crate::recovery::{history_guard, issues, lineup, lost_streams, missing_files, resume};
use crate::replica::Replica;
use crate::sealer::{FOREST_DIR, Sealer, Surroundings};
use crate::seats::Seats;
use crate::shared::Shared;
use crate::vault::Vault;
use crate::{custody, kept, metrics, nonce_roots, sequencer, server, warnings};

/// How a node is started.
pub struct Options {
    /// The machine that it runs on.
    pub host: Arc<dyn Host>,
    /// Sees each view that the node signs or restores, on the signing thread, before relays do.
    pub on_view: Box<dyn Fn(&View) + Send>,
}

impl Default for Options {
    fn default() -> Self {
        Self { host: Arc::new(RealHost), on_view: Box::new(|_| {}) }
    }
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
        let first_witnesses = file.first_witnesses()?;
        let data_lock = fs::create_dir_all(data_dir).and_then(|()| Lock::folder(data_dir));
        let data_lock = data_lock.with_context(|| format!("cannot use {}", data_dir.display()))?;
        let caps = Caps::of_process();
        let answerer = Answerer::new(&file.tls)?;
        let dialer = Dialer::new(id, options.host.clone(), Caller::new(&file.tls, Identity::Node(id))?);
        let listen = addresses.listen.as_ref().unwrap_or(&addresses.address);
        let listener =
            TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
        // Opening the log writes, and the disk may be full of history that has expired.
        let location = Location { dir: data_dir.join(FOREST_DIR), disk: options.host.clone() };
        Archive::bind(&location)
            .and_then(|()| Archive::expire_stored(location.clone(), feed, file.retention()))
            .with_context(|| format!("cannot use {}", location.dir.display()))?;
        let folder = Folder::open(data_dir, &feed.id.0, options.host.clone())?;

        let (halt, mark) = (Halt::default(), Mark(folder.clone()));
        folder.is_copy().then(|| mark.set()).transpose()?;
        let consensus =
            Arc::new(Consensus::open(id, feed, Vault::of(&file), folder, dialer.clone(), halt.clone())?);
        let agreement = Arc::new(Agreement::new(id, consensus.members()));
        consensus.has_lost_something().then(|| mark.set()).transpose()?;
        mark.0.renew_birth();
        mark.is_set()?.then(|| agreement.doubt.note_mark());
        let (outlet, roots) = Outlet::start(&file, caps.feed)?;
        let (outlet, ledger) = (Arc::new(outlet), Arc::<Mutex<_>>::default());
        let recovery = Recovery {
            feed,
            vault: Vault::of(&file),
            dialer: dialer.clone(),
            consensus: consensus.clone(),
            ledger: ledger.clone(),
            agreement: agreement.clone(),
            outlet: outlet.clone(),
            custody: Default::default(),
            marks: Default::default(),
            relays: KnownRelays::new(
                outlet.clone(),
                agreement.witnesses(),
                first_witnesses,
                file.own_upstreams(),
            ),
            retentions: Retentions::new(file.retention_s),
            left: Arc::default(),
            left_pages: Arc::default(),
            taken: Arc::default(),
            false_files: Default::default(),
            files_came: Default::default(),
            cold_start: Mutex::new(history_guard::HEARING.into()),
            missing_witnesses: Mutex::default(),
            is_ready: Default::default(),
            fullness: Default::default(),
            unpacking: Arc::default(),
            steering: Default::default(),
        };
        let shared = Arc::new(Shared {
            id,
            feed,
            vault: recovery.vault.clone(),
            clock: Clock::new(dialer.clone(), consensus.members()),
            agreement,
            dialer,
            consensus,
            ledger,
            listings: Arc::default(),
            outlet,
            door: watch::Sender::new(Err("starting".into())),
            recovery,
            warnings: Mutex::default(),
            seats: Seats::new(caps.connections / 2),
            amending: Arc::default(),
        });
        let metrics =
            addresses.metrics.as_ref().map(|address| metrics::serve(&shared, address)).transpose()?;

        let surroundings = Surroundings {
            feed,
            location,
            retention: file.retention(),
            agreement: shared.agreement.clone(),
            outlet: shared.outlet.clone(),
            left: shared.recovery.left.clone(),
            left_pages: shared.recovery.left_pages.clone(),
            taken: shared.recovery.taken.clone(),
            host: options.host,
            on_view: options.on_view,
        };
        let (sealer, sealer_thread) = Sealer::start(surroundings, halt.clone())?;
        let (ledger, agreement) = (shared.ledger.clone(), shared.agreement.clone());
        let replica =
            Replica::new(feed, shared.vault.clone(), ledger, agreement, shared.listings.clone(), sealer);

        let mut membership = JoinSet::new();
        membership.spawn(server::listen(shared.clone(), listener, answerer, caps));
        let node = shared.clone();
        membership.spawn(async move {
            let spares = node.dialer.keep_spares(node.consensus.members());
            let retentions = node.recovery.retentions.learn(&node.dialer, node.consensus.members());
            let reports = node.agreement.listen(&node.dialer);
            tokio::join!(
                spares,
                retentions,
                reports,
                issues::learn(&node.recovery),
                node.clock.keep_reading(),
                lineup::learn(&node.recovery)
            );
        });
        let (node, seeds) = (shared.clone(), file.members.clone());
        membership.spawn(halt.clone().on_error(async move {
            let lacks = || {
                let time = node.clock.now().is_none().then_some(Need::Time);
                time.or(node.recovery.stall().map(|_| Need::Witnesses))
            };
            let plan = node.recovery.relays.plan.subscribe();
            node.consensus.run(replica, &seeds, plan, &node.agreement.doubt, lacks).await
        }));

        let (mut work, node) = (JoinSet::new(), shared.clone());
        work.spawn(halt.clone().on_error(async move { resume::run(&node.recovery, mark).await }));
        let (node, feed_listen) =
            (shared.clone(), addresses.feed_listen.as_ref().unwrap_or(&addresses.feed).clone());
        work.spawn(halt.clone().on_error(async move {
            node.consensus.caught_up().await;
            node.agreement.declare_caught_up();
            node.outlet.listen(&feed_listen)?;
            tokio::join!(
                sequencer::run(&node),
                lost_streams::keep_restored(&node),
                custody::run(&node.recovery),
                history_guard::guard(&node.recovery, &node.clock, &node.door),
                resume::forget_finished_plans(&node.recovery),
                warnings::watch(&node),
                kept::run(&node.recovery),
                nonce_roots::forward(&node, roots),
                missing_files::fill(&node.recovery),
                retentions::keep_alike(&node.recovery),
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
