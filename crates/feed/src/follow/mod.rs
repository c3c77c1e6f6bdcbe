//! The upstream side of a relay: the sockets, tasks and threads around a [`Receiver`].

mod branches;
mod chained;
mod context;
mod driver;
mod errands;
mod floor;
mod journal;
mod kept;
mod link;
mod motion;
mod rebuild;
mod successors;
mod tail;
mod witness;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use context::Event;
use context::{Context, Progress};
use driver::Driver;
use rebuild::Rebuilder;
use tail::Tail;
use tickproof_core::{Epoch, FeedFile, Keyring, Nonce};
use tickproof_disk::{Disk, RealDisk};
use tickproof_forest::{FileId, ForestError, Location, Retention, View};
use tickproof_ops::{Background, Registry, gauge};
use tokio::sync::mpsc;

use crate::caller::Source;
use crate::fill::{Brinks, Filler, Prospect};
use crate::limits::Limits;
use crate::node::{Node, Standing};
use crate::nonces::{Busy, Proofs};
use crate::pace::now;
use crate::receiver::Receiver;
use crate::register::Keeper;
use crate::serve::Arrival;
use crate::server::Server;
use crate::wire::credentials::{Credentials, Holder};
use crate::wire::{KeyedHead, Parcel};

/// A relay is ready while it trails the newest announced epoch by at most this much feed time, and took an
/// epoch at most this long after one was due.
const READY_WITHIN: Duration = Duration::from_secs(1);

/// What a [`Follower`] needs.
#[derive(Clone)]
pub struct Config {
    /// The feed.
    pub feed: FeedFile,
    /// Where history and the relay list are kept.
    pub dir: PathBuf,
    /// The disk under the history.
    pub disk: Arc<dyn Disk>,
    /// How upstreams know the relay. Without them it is a stranger. With the operator's it syncs each epoch.
    pub credentials: Option<Credentials>,
    /// The nodes to follow, in place of the feed file's.
    pub upstreams: Vec<String>,
    /// The UDP socket from which downstream relays are sent epochs. They are told its port, so that may be 0.
    pub datagrams: SocketAddr,
    /// How much history to keep.
    pub retention: Retention,
    /// Makes this the archive, which syncs each epoch. Unless there are `upstreams`, it follows the members at these
    /// addresses and their successors.
    pub archive_of: Option<Vec<String>>,
    /// What downstream relays get.
    pub limits: Limits,
}

impl Config {
    /// Follows the feed file's upstreams as a stranger, and keeps all history.
    pub fn new(feed: FeedFile, dir: impl Into<PathBuf>) -> Self {
        let (datagrams, retention, limits) =
            ((Ipv4Addr::UNSPECIFIED, 0).into(), Retention::FOR_EVER, Limits::RELAY);
        Self {
            feed,
            dir: dir.into(),
            credentials: None,
            upstreams: Vec::new(),
            datagrams,
            retention,
            archive_of: None,
            disk: Arc::new(RealDisk),
            limits,
        }
    }
}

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
    /// Only the archive has them.
    brinks: Option<Arc<Brinks>>,
    tail: Arc<Tail>,
    // Dropped in this order: the rebuilder ends once the server's threads have.
    server: Server,
    _rebuilder: Rebuilder,
    _register: Option<Background>,
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.tail.store(&self.server.node);
    }
}

impl Follower {
    /// Opens the folder, whatever state it is in, and starts following.
    pub fn start(
        config: Config,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Self, StartError> {
        let Config {
            feed: file,
            dir,
            credentials,
            upstreams,
            datagrams,
            retention,
            archive_of,
            disk,
            limits,
        } = config;
        let (is_archive, location) = (archive_of.is_some(), Location { dir: dir.clone(), disk });
        let members = archive_of.filter(|_| upstreams.is_empty()).unwrap_or_default();
        let upstreams = [upstreams, members.clone()].concat();
        let follows_file = upstreams.is_empty();
        let upstreams = if follows_file { file.upstreams.clone() } else { upstreams };
        if upstreams.is_empty() {
            return Err(StartError::NoUpstreams);
        }
        // One that may be chained may have put off deleting when it stopped.
        let at_first = if follows_file { retention } else { Retention::FOR_EVER };
        let is_own =
            is_archive || credentials.as_ref().is_some_and(|it| it.certificate.holder == Holder::Operator);
        let unusable = |cause: ForestError| StartError::Folder { dir: dir.clone(), cause };
        let mut forest = tail::open_forest(&location, file.feed, at_first, is_own).map_err(unusable)?;
        forest.archive().defer_deleting(at_first != retention);
        forest.archive().set_retention(retention);
        is_archive.then(|| forest.archive().keep_milestones());
        let tail =
            Tail::open(location.clone(), &mut forest, is_own).map_err(|error| unusable(error.into()))?;
        let (latest, floor) = (forest.view().latest().cloned(), floor::load(&dir, file.feed));

        let server = Server::new(Node::new(&file, &dir, limits, credentials))?;
        let (node, history, followers) = (&server.node, server.history.handle(), server.door.links.clone());
        let _register = Keeper::start(&server, location.disk.clone(), file.lowest_serial)?;
        node.standing.lock().floor =
            floor.into_iter().chain(latest.as_deref().map(KeyedHead::of)).max_by_key(|head| head.epoch());
        node.standing.lock().synced_end = is_own.then(|| tail.end());
        node.standing.lock().is_archive = is_archive;
        if at_first != retention {
            motion::delete_once_moving(node, forest.archive().clone());
        }
        server.bind(datagrams);
        latest.iter().for_each(|latest| followers.publish(Parcel::new(latest.clone())));
        history.spawn(tail.clone().keep(node.clone()));
        // Acknowledgements wait for this, so its threads must not have the history's low priority.
        server.live.handle().spawn(tail.clone().record(node.clone(), forest.view().end()));

        let ((done, inbox), progress) = (mpsc::unbounded_channel(), Arc::new(Progress::new()));
        let sources: Arc<[Source]> =
            upstreams.into_iter().map(|address| Source::new(address, false)).collect();
        let on_event = Arc::new(on_event);
        let tell = on_event.clone();
        let filler = Filler::start(node.clone(), history, sources.clone(), move || tell(Event::Filled));
        let brinks = is_archive.then(|| Arc::new(Brinks::new(sources.len())));
        brinks.clone().map(|brinks| history.spawn(brinks.keep(node.clone(), sources.clone())));
        // A witness replays all that it has missed, which a key may have signed that has been retired since.
        let own_serial = latest.as_ref().filter(|_| is_own).map(|latest| latest.delegation.serial);
        let keyring = Keyring::new(file.feed, own_serial.unwrap_or(u32::MAX).min(file.lowest_serial))
            .sharing(Arc::default());
        let (latest, floor) = (latest.map(|latest| latest.head), floor.map(|floor| floor.1));
        let receiver = Receiver::new(keyring.clone(), sources.len(), latest, floor, now());
        let context = Arc::new(Context {
            node: node.clone(),
            sources,
            follows_file,
            on_event,
            done,
            progress: progress.clone(),
            unshown_since: Default::default(),
            signed_live: Default::default(),
        });
        history.spawn(witness::watch_new_folder(context.clone(), &dir)?);
        if let Some(keeper) = server.door.register.get() {
            server.live.handle().spawn(witness::tell_synced(context.clone(), keeper.clone()));
        }
        history.spawn(successors::keep(context.clone(), dir, members));
        history.spawn(branches::follow(context.clone()));
        is_own.then(|| history.spawn(kept::follow(context.clone())));
        if !follows_file {
            history.spawn(chained::watch(context.clone()));
        }
        let (rebuilder, jobs) = Rebuilder::start(forest, keyring, context.clone())?;
        server
            .live
            .handle()
            .spawn(Driver::new(context, receiver, jobs, followers, history.clone()).run(inbox));
        Ok(Self { progress, filler, brinks, tail, server, _rebuilder: rebuilder, _register })
    }

    /// Serves the connection of a downstream relay or an exchange node.
    pub fn adopt(&self, socket: std::net::TcpStream, arrival: Arrival) {
        self.server.door.admit(socket, arrival);
    }

    /// Serves downstream relays on a listener of their own.
    pub fn listen(&self, listener: std::net::TcpListener) -> io::Result<()> {
        self.server.door.listen(listener)
    }

    /// Has the exchange commit `nonces`. `done` gets their proofs on the feed's thread, and must not block.
    ///
    /// They are offered again until they are answered, however long an outage lasts.
    pub fn prove(&self, nonces: Vec<Nonce>, done: impl FnOnce(Proofs) + Send + 'static) -> Result<(), Busy> {
        self.server.node.nonces.offer(&nonces, done)
    }

    /// Fetches a missing file before any other, and says what to expect.
    pub fn want(&self, id: FileId) -> Prospect {
        self.filler.want(id)
    }

    /// An old view that has the epoch `due`, and proves it without the file that is `gone` from the `present` one's history.
    /// Failing that, it says what to expect of one.
    pub fn before_gap(&self, present: &View, due: Epoch, gone: FileId) -> Result<View, Prospect> {
        self.brinks.as_ref().ok_or(Prospect::Gone)?.view(present, due, gone)
    }

    /// Replaces the warnings in this relay's [`crate::Report`].
    pub fn set_warnings(&self, warnings: Vec<String>) {
        self.server.set_warnings(warnings);
    }

    /// The newest signed list, which an [`Event::Relays`] may have yet to tell of.
    pub fn relays(&self) -> Option<Arc<tickproof_protocol::RelayList>> {
        self.server.node.roster.signed()
    }

    /// History files yet to fetch.
    pub fn missing_files(&self) -> usize {
        self.server.missing_files()
    }

    /// Whether the relay is level with a moving feed, or why not.
    pub fn ready(&self) -> Result<(), String> {
        let (node, behind) = (&self.server.node, self.progress.behind());
        let quiet = self.progress.quiet();
        let Standing { fork, ref stuck, is_new, .. } = *node.standing.lock();
        match quiet {
            _ if let Some(stuck) = stuck => Err(stuck.clone()),
            _ if let Some(fork) = fork.filter(|_| quiet.is_none_or(|quiet| quiet > READY_WITHIN)) => {
                Err(fork.to_string())
            }
            None => Err("no epoch has come from upstream yet".into()),
            _ if behind > 1 + (READY_WITHIN.as_nanos() / node.epoch_time().as_nanos()) as u64 => {
                Err(format!("catching up, {behind} epochs behind"))
            }
            Some(quiet) if quiet > node.epoch_time() + READY_WITHIN => {
                Err(format!("no epoch has come for {:.1} s", quiet.as_secs_f64()))
            }
            _ if is_new => Err("its folder is new, and it has yet to see the feed move".into()),
            _ => Ok(()),
        }
    }

    /// Adds the feed's metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        self.server.register(registry);
        self.server.node.meters.register_following(registry);
        let progress = self.progress.clone();
        let help = "From each epoch's end until it was rebuilt, by this machine's clock";
        registry.register("feed_delay_seconds", help, progress.delays.clone());
        gauge(registry, "feed_behind_epochs", "Epochs announced and not yet rebuilt", move || {
            progress.behind() as f64
        });
    }
}
