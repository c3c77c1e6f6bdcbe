//! What a relay's driver, its rebuilding thread and its calls all reach.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tickproof_core::{Epoch, Nanos};
use tickproof_forest::{SignedEpoch, View};
use tickproof_protocol::RelayList;
use tokio::sync::mpsc;

use crate::caller::Source;
use crate::node::Node;
use crate::pace::now;
use crate::wire::Fork;

/// What a [`Follower`](crate::Follower) tells its relay. The handler must not block. It runs on the feed's threads,
/// and for the stored view within [`start`](crate::Follower::start).
#[derive(Clone)]
pub enum Event {
    /// An epoch has been rebuilt to its signed head. Each view ends later than the last: by one epoch, or by
    /// more after a checkpoint. The number says how many later epochs have come, and wait to be rebuilt.
    View(Arc<View>, u64),
    /// The operator's newest list: the stored one at the start, and then each newer one.
    Relays(Arc<RelayList>),
    /// A history file that was missing is there now.
    Filled,
}

/// What the driver's helpers tell it.
pub(super) enum Done {
    /// The forest has rebuilt the epochs before this.
    Rebuilt(Epoch),
    /// The upstreams have changed, and so may the relay's home.
    Upstreams,
    /// The link with this number leads to a node that has been replaced.
    Replaced(usize),
    /// The forest cannot go on from where it is.
    Stuck,
    /// An epoch that the upstream with this number was called for, or the end of the call: whether it gave all.
    Fetched(usize, Result<(Epoch, Bytes), bool>),
    /// The upstream with this number has another history.
    Fork(usize, Box<Fork>),
    /// The search for a checkpoint has ended, with its last epoch if one was taken.
    Jumped(Option<Arc<SignedEpoch>>),
}

pub(super) struct Context {
    pub node: Arc<Node>,
    pub sources: Arc<[Source]>,
    /// Whether those are the feed file's upstreams.
    pub follows_file: bool,
    pub on_event: Arc<dyn Fn(Event) + Send + Sync>,
    /// The receiver's window bounds what waits here.
    pub done: mpsc::UnboundedSender<Done>,
    pub progress: Arc<Progress>,
    /// Since when upstreams have said that they lack this relay's newest head, and none has shown a head for that epoch.
    pub unshown_since: Mutex<Option<(Epoch, Nanos)>>,
    /// The end of the last epoch that [shows](super::motion) the exchange at work.
    pub signed_live: AtomicU64,
}

impl Context {
    /// The time since an epoch's end, by this machine's clock.
    pub fn delay_us(&self, epoch: Epoch) -> i64 {
        let wall_ns = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as i64);
        wall_ns.saturating_sub_unsigned(self.node.feed.end_ns(epoch)) / 1000
    }
}

/// How far the relay has come.
pub(super) struct Progress {
    /// The first epoch that no upstream has announced.
    pub announced: AtomicU64,
    /// The first epoch that has not come.
    pub received: AtomicU64,
    /// The first epoch not rebuilt.
    pub rebuilt: AtomicU64,
    /// When an epoch last came from upstream.
    pub took_at: Mutex<Option<Nanos>>,
    /// Seconds from each epoch's end until it was rebuilt, by this machine's clock.
    pub delays: Histogram,
}

impl Progress {
    pub fn new() -> Self {
        let bounds = [0.01, 0.02, 0.03, 0.04, 0.05, 0.06, 0.07, 0.09, 0.11, 0.14, 0.2, 0.3, 0.5, 1.0, 2.0];
        Self {
            announced: 0.into(),
            received: 0.into(),
            rebuilt: 0.into(),
            took_at: Mutex::default(),
            delays: Histogram::new(bounds),
        }
    }

    /// How long ago an epoch last came, if any has.
    pub fn quiet(&self) -> Option<Duration> {
        self.took_at.lock().map(|at| Duration::from_nanos((now() - at) as u64))
    }

    pub fn behind(&self) -> u64 {
        self.announced.load(Relaxed).saturating_sub(self.rebuilt.load(Relaxed))
    }
}
