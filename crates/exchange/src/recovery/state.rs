//! What recovery works with on one node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tickproof_core::Feed;
use tokio::sync::Notify;

use crate::agreement::Agreement;
use crate::consensus::Consensus;
use crate::custody::Custody;
use crate::file_set::FileSet;
use crate::kept::Fullness;
use crate::ledger::Ledger;
use crate::outlet::Outlet;
use crate::peer::Dialer;
use crate::recovery::known_relays::KnownRelays;
use crate::recovery::retentions::Retentions;
use crate::register::Marks;
use crate::sealer::{Left, LeftPages, Taken};
use crate::vault::Vault;

pub(crate) struct Recovery {
    pub(crate) feed: Feed,
    pub(crate) vault: Vault,
    pub(crate) dialer: Dialer,
    pub(crate) consensus: Arc<Consensus>,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    pub(crate) agreement: Arc<Agreement>,
    pub(crate) outlet: Arc<Outlet>,
    pub(crate) custody: Custody,
    pub(crate) marks: Marks,
    pub(crate) relays: KnownRelays,
    pub(crate) retentions: Retentions,
    pub(crate) left: Arc<Left>,
    pub(crate) left_pages: Arc<LeftPages>,
    pub(crate) taken: Arc<Taken>,
    /// The files of which each relay has a copy that this head contradicts.
    pub(crate) false_files: Mutex<BTreeMap<(String, [u8; 32]), FileSet>>,
    /// Signals a file of history that has come or gone without the feed's filler.
    pub(crate) files_came: Notify,
    /// What a leader that started from cold is waiting for, until it is current.
    pub(crate) cold_start: Mutex<String>,
    /// The silent relays that such a leader waits for.
    pub(crate) missing_witnesses: Mutex<Vec<String>>,
    /// Whether this node is in doubt, and lacks only the halt in the log.
    pub(crate) is_ready: AtomicBool,
    pub(crate) fullness: Fullness,
    /// Held while a page from a relay is unpacked.
    pub(crate) unpacking: Arc<tokio::sync::Mutex<()>>,
    /// Held by the leader while it takes history back or starts a timeline. Each would spoil what the other proposes.
    pub(crate) steering: tokio::sync::Mutex<()>,
}

impl Recovery {
    /// Whether this node knows of nothing that keeps the exchange from signing.
    pub(crate) fn is_signing(&self) -> bool {
        self.agreement.is_current()
            && !self.agreement.doubt.is_own()
            && !self.ledger.lock().is_halted()
            && self.stall().or(self.marks.impasse()).is_none()
    }

    /// Says so while this node lacks the word of most witnesses.
    pub(crate) fn stall(&self) -> Option<String> {
        self.marks.stall().or(self.custody.stall())
    }

    pub(crate) fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::SeqCst);
    }
}
