//! What a node's tasks share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tickproof_core::{Feed, Nonce};
use tickproof_publisher::protocol::Rows;
use tokio::sync::{Notify, mpsc, watch};

use crate::agreement::Agreement;
use crate::clock::Clock;
use crate::consensus::Consensus;
use crate::ledger::Ledger;
use crate::listings::Listings;
use crate::member::NodeId;
use crate::outlet::Outlet;
use crate::peer::Dialer;
use crate::recovery::own_relays::Tellers;
use crate::recovery::rebuild_pages::Left;
use crate::recovery::relay_heads::Shown;
use crate::recovery::retentions::Retentions;
use crate::recovery::unproven_files::Unproven;
use crate::seats::Seats;
use crate::vault::Vault;

pub(crate) struct Shared {
    pub(crate) id: NodeId,
    pub(crate) feed: Feed,
    pub(crate) vault: Vault,
    pub(crate) retentions: Retentions,
    pub(crate) dialer: Dialer,
    pub(crate) consensus: Consensus,
    pub(crate) clock: Clock,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    pub(crate) listings: Arc<Listings>,
    pub(crate) agreement: Arc<Agreement>,
    pub(crate) outlet: Arc<Outlet>,
    /// The way to the sequencer, or why this node takes no trades.
    pub(crate) door: watch::Sender<Result<Door, String>>,
    /// The operator's own relays, through which any others get the feed.
    pub(crate) upstreams: Vec<String>,
    pub(crate) own_relay_tellers: Tellers,
    /// What a leader that started from cold is waiting for, until it is current.
    pub(crate) cold_start: Mutex<String>,
    /// The newest head that each relay has shown. One that leaves the list, or is erased, cannot take it back.
    pub(crate) shown: Mutex<Shown>,
    /// Whether this node leads, and has asked in vain for the history behind one of those.
    pub(crate) is_withheld: AtomicBool,
    pub(crate) unproven: Arc<Unproven>,
    pub(crate) left: Arc<Left>,
    /// Signals a file of history that has come or gone without the feed's filler.
    pub(crate) files_came: Notify,
    /// What will stop the node unless the operator acts.
    pub(crate) warnings: Mutex<Vec<String>>,
    pub(crate) seats: Seats,
}

/// The way in to the sequencer. Its channels close when this spell of leading ends; what was sent
/// through them may or may not have been committed.
#[derive(Clone)]
pub(crate) struct Door {
    /// A writer and its checked rows.
    pub(crate) rows: mpsc::Sender<(u64, Rows)>,
    pub(crate) nonce_roots: mpsc::Sender<Vec<Nonce>>,
}
