//! What all the tasks of one exchange node or relay share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::{Epoch, Feed, FeedFile, Head, Signer};
use tickproof_forest::{View, count_files};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};

use crate::fill::Work;
use crate::issues::Issues;
use crate::limits::Limits;
use crate::meters::Meters;
use crate::nonces::Batcher;
use crate::roster::Roster;
use crate::sender::Line;
use crate::wire::credentials::Credentials;
use crate::wire::{self, ArchiveState, CallError, Fork, Keepers, KeyedHead, Report, SignedKept, Stored};

pub(crate) struct Node {
    pub feed: Feed,
    pub dir: PathBuf,
    /// The operator's machines, as the feed file names them until it is known that they have changed.
    upstreams: Mutex<Vec<String>>,
    /// The exchange's members, at one that is not among those.
    pub members: Mutex<Option<Vec<String>>>,
    /// Random for each start.
    pub id: u64,
    pub credentials: Option<Credentials>,
    pub limits: Limits,
    pub roster: Roster,
    pub issues: Issues,
    pub meters: Arc<Meters>,
    pub nonces: Batcher,
    pub line: Mutex<Line>,
    pub views: watch::Sender<Option<Arc<View>>>,
    /// Signals a view that does not follow on from the last, and so may lack files.
    pub gap: Notify,
    /// What its newest filler knows.
    pub filling: Mutex<Weak<Work>>,
    /// At an exchange node, the key of the epoch that it has last closed.
    pub signer: Mutex<Option<Signer>>,
    /// At an exchange node, the newest head that the relays at each address have shown it unasked.
    pub held_by_callers: Mutex<BTreeMap<String, Head>>,
    /// At an exchange node, what each relay of the operator's last said that it has synced, and when.
    pub synced_by_callers: watch::Sender<BTreeMap<String, (std::time::Instant, Stored)>>,
    /// At an exchange node, what its log says that witnesses must keep.
    pub keepers: Mutex<Option<Keepers>>,
    /// At an exchange node, the witnesses that acknowledgements are waiting for.
    pub awaited: Mutex<Vec<String>>,
    /// At a relay of the operator's, the newest word of that, which it passes on.
    pub signed_kept: Mutex<Option<SignedKept>>,
    /// Held while it acts on one.
    pub obeying: Mutex<()>,
    /// At a relay, what it has stored.
    pub stored: watch::Sender<Option<Stored>>,
    pub standing: Mutex<Standing>,
}

/// What a node knows of itself.
#[derive(Default)]
pub(crate) struct Standing {
    pub depth: Option<u8>,
    pub fork: Option<Fork>,
    pub warnings: Vec<String>,
    /// Why it cannot go on, after a signed epoch has not rebuilt.
    pub stuck: Option<String>,
    /// The newest head that was checked before this start.
    pub floor: Option<KeyedHead>,
    /// Whether it expects more history from an upstream that no list names.
    pub is_catching_up: bool,
    /// Whether its folder began empty, and has yet to see the feed move.
    pub is_new: bool,
    pub is_archive: bool,
    /// At a relay of the operator's, the first epoch that is not synced.
    pub synced_end: Option<Epoch>,
}

impl Node {
    pub fn new(file: &FeedFile, dir: &Path, limits: Limits, credentials: Option<Credentials>) -> Self {
        Self {
            feed: file.feed,
            dir: dir.into(),
            upstreams: Mutex::new(file.upstreams.clone()),
            members: Mutex::default(),
            id: rand::random(),
            credentials,
            limits,
            roster: Roster::open(file, dir),
            issues: Issues::open(dir),
            meters: Arc::default(),
            nonces: Batcher::default(),
            line: Mutex::new(Line::new(limits.bytes_per_s)),
            views: watch::Sender::new(None),
            gap: Notify::new(),
            filling: Mutex::default(),
            signer: Mutex::default(),
            held_by_callers: Mutex::default(),
            synced_by_callers: Default::default(),
            keepers: Mutex::default(),
            awaited: Mutex::default(),
            signed_kept: Mutex::default(),
            obeying: Mutex::default(),
            stored: Default::default(),
            standing: Mutex::default(),
        }
    }

    /// Whether it is an exchange node.
    pub fn is_member(&self) -> bool {
        self.standing.lock().depth == Some(0)
    }

    pub fn is_archive(&self) -> bool {
        self.standing.lock().is_archive
    }

    pub fn epoch_time(&self) -> Duration {
        Duration::from_nanos(self.feed.epoch_ns)
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.views.borrow().clone()
    }

    pub fn set_view(&self, view: Arc<View>) {
        let follows_on = self.view().is_some_and(|last| last.end().next() == view.end());
        if !follows_on {
            // The history must not pass for whole until the filler next looks.
            self.meters.missing_files.set(count_files(&view.archive().missing_runs(&view)));
        }
        // The old view is freed after the lock is.
        let _old = self.views.send_replace(Some(view));
        if !follows_on {
            self.gap.notify_one();
        }
    }

    pub fn upstreams(&self) -> Vec<String> {
        self.upstreams.lock().clone()
    }

    pub fn set_upstreams(&self, upstreams: Vec<String>) {
        *self.upstreams.lock() = upstreams;
    }

    /// Where others know this node to be.
    pub fn address(&self) -> Option<&str> {
        self.credentials.as_ref().map(|credentials| &*credentials.certificate.address)
    }

    /// Its place among the listed relays, or among the operator's own.
    pub fn place(&self) -> Option<usize> {
        let address = self.address()?;
        self.roster.place(address).or_else(|| self.upstreams().iter().position(|own| own == address))
    }

    pub async fn connect(&self, address: &str, link: bool) -> Result<TcpStream, CallError> {
        let hello = wire::Hello::new(self.feed.id, self.id, link).knowing(self.roster.is_closed());
        wire::connect_with(address, hello, self.credentials.as_ref()).await
    }

    pub fn newest(&self) -> Option<KeyedHead> {
        let latest = self.view().and_then(|view| view.latest().map(|signed| KeyedHead::of(signed)));
        latest.into_iter().chain(self.standing.lock().floor).max_by_key(KeyedHead::epoch)
    }

    /// At a relay of the operator's, notes that a loss of power would take no epoch before `end`.
    pub fn note_synced(&self, end: Epoch) {
        self.standing.lock().synced_end.iter_mut().for_each(|synced| *synced = end.max(*synced));
    }

    pub fn archive_state(&self) -> Option<ArchiveState> {
        let synced_end = self.standing.lock().synced_end?;
        let filling = self.filling.lock().upgrade();
        self.is_archive().then(|| ArchiveState {
            synced_end,
            has_all_that_is_left: filling.is_some_and(|it| it.lacks_only_what_is_gone()),
        })
    }

    pub fn report(&self) -> Report {
        let (newest, standing) = (self.newest(), self.standing.lock());
        Report {
            newest: newest.map(|KeyedHead(delegation, head)| (delegation, head)),
            depth: standing.depth,
            followers: self.meters.followers.get(),
            missing_files: self.meters.missing_files.get(),
            relays: self.roster.signed().as_deref().cloned(),
            fork: standing.fork,
            warnings: standing.warnings.iter().chain(&standing.stuck).cloned().collect(),
        }
    }
}
