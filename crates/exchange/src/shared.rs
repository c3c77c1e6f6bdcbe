//! What a node's tasks share.

use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_core::{Feed, Nonce};
use tickproof_publisher::Note;
use tickproof_publisher::protocol::Rows;
use tokio::sync::{mpsc, watch};

use crate::agreement::Agreement;
use crate::clock::Clock;
use crate::consensus::Consensus;
use crate::ledger::{Ledger, Starting};
use crate::listings::Listings;
use crate::member::NodeId;
use crate::outlet::Outlet;
use crate::peer::Dialer;
use crate::recovery::state::Recovery;
use crate::seats::Seats;
use crate::vault::Vault;

pub(crate) struct Shared {
    pub(crate) id: NodeId,
    pub(crate) feed: Feed,
    pub(crate) vault: Vault,
    pub(crate) dialer: Dialer,
    pub(crate) consensus: Arc<Consensus>,
    pub(crate) clock: Clock,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    pub(crate) listings: Arc<Listings>,
    pub(crate) agreement: Arc<Agreement>,
    pub(crate) outlet: Arc<Outlet>,
    /// The way to the sequencer, or why this node takes no trades.
    pub(crate) door: watch::Sender<Result<Door, String>>,
    pub(crate) recovery: Recovery,
    /// What will stop the node unless the operator acts.
    pub(crate) warnings: Mutex<Vec<String>>,
    pub(crate) seats: Seats,
    /// Held by the request whose amendments are being judged and committed.
    pub(crate) amending: Arc<tokio::sync::Mutex<()>>,
}

/// The way in to the sequencer. Its channels close when this spell of leading ends; what was sent
/// through them may or may not have been committed.
#[derive(Clone)]
pub(crate) struct Door {
    /// A writer, the most lanes that its checked rows have, those rows, and their note.
    pub(crate) rows: mpsc::Sender<(u64, usize, Rows, Note)>,
    pub(crate) nonce_roots: mpsc::Sender<Vec<Nonce>>,
    /// Lock the ledger first.
    pub(crate) starting: Arc<Mutex<Starting>>,
}
