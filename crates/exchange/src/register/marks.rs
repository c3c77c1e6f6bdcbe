//! How far the witnesses have recorded this leader's log, for all that waits for them.

use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tickproof_core::Epoch;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::recovery::state::Recovery;

/// How long an order waits to be recorded.
const ORDER_TIME: Duration = Duration::from_secs(5);

/// Begins the answer to an order that is in the log, and could still be lost with the members' disks.
pub(crate) const UNRECORDED: &str = "the order is carried out, but most witnesses have yet to record it";

/// Why a leader signs nothing.
#[derive(Clone, PartialEq)]
pub(super) enum Obstacle {
    /// Too few witnesses answer it.
    Stalled(String),
    /// Too many registers are lost, unless their disks come back.
    Lost(String),
    /// The leader of this ballot has seen proof that its log is an old one. That stands although its witness falls silent.
    RolledBack((u64, u64), String),
}

#[derive(Default)]
pub(crate) struct Marks {
    /// The index up to which most witnesses hold a mark of this term, and the epoch that was open there.
    held: watch::Sender<Option<(u64, Epoch)>>,
    obstacle: Mutex<Option<Obstacle>>,
}

impl Marks {
    /// The heads before this epoch may be recorded, if the epochs were last built anew at the index `rebuilt_at`.
    pub(crate) fn end(&self, rebuilt_at: u64) -> Epoch {
        self.held.borrow().filter(|(index, _)| *index >= rebuilt_at).map_or(Epoch(0), |(_, open)| open)
    }

    /// Waits until that may be later than at this call.
    pub(crate) fn changed(&self) -> impl Future<Output = ()> + use<> {
        let mut held = self.held.subscribe();
        async move { _ = held.changed().await }
    }

    /// Says whether that is further than before.
    pub(super) fn hold(&self, held: Option<(u64, Epoch)>) -> bool {
        self.held.send_if_modified(|known| std::mem::replace(known, held) < held)
    }

    pub(super) fn obstacle(&self) -> Option<Obstacle> {
        self.obstacle.lock().clone()
    }

    pub(super) fn set_obstacle(&self, obstacle: Option<Obstacle>) {
        if std::mem::replace(&mut *self.obstacle.lock(), obstacle.clone()) != obstacle
            && let Some(Obstacle::Stalled(reason) | Obstacle::Lost(reason) | Obstacle::RolledBack(_, reason)) =
                obstacle
        {
            tracing::warn!("{reason}");
        }
    }

    /// This node no longer leads.
    pub(crate) fn forget(&self) {
        self.hold(None);
        self.set_obstacle(None);
    }

    /// Why this leader signs nothing, if that is for want of witnesses. Another member may reach them.
    pub(crate) fn stall(&self) -> Option<String> {
        if let Some(Obstacle::Stalled(reason)) = self.obstacle() { Some(reason) } else { None }
    }

    /// The same, if it needs the operator.
    pub(crate) fn impasse(&self) -> Option<String> {
        match self.obstacle()? {
            Obstacle::Lost(reason) | Obstacle::RolledBack(_, reason) => Some(reason),
            Obstacle::Stalled(_) => None,
        }
    }
}

/// Waits until most witnesses have recorded every order so far. Members that wait for a recovery have no register to use.
pub(crate) async fn confirm(node: &Recovery) -> Result<()> {
    if node.ledger.lock().is_halted() || node.agreement.doubt.blocks() {
        return Ok(());
    }
    let (due, mut held) = (node.consensus.trail().borrow().due, node.marks.held.subscribe());
    if timeout(ORDER_TIME, held.wait_for(|held| held.is_some_and(|(index, _)| index >= due))).await.is_err() {
        let reason = node.marks.impasse().or(node.marks.stall());
        bail!(
            "{UNRECORDED}: {}",
            reason.as_deref().unwrap_or("`tickproof status` says what the leader waits for")
        );
    }
    Ok(())
}
