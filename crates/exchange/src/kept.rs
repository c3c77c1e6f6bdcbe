//! A member's part in keeping history: it tells its forest and the witnesses what the log lets them delete, and takes no trades
//! once the disks are full.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tickproof_core::Epoch;
use tickproof_feed::wire::{Keepers, endpoint};
use tickproof_forest::{PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::command::Command;
use crate::ledger::Keeping;
use crate::member::NodeId;
use crate::peer::{GREETING_TIME, Peer, Service};
use crate::recovery::questions::Question;
use crate::recovery::state::Recovery;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The reserve lasts a minute at the full rate.
const ASK_EVERY: Duration = Duration::from_secs(1);

const FULL: &str = "it takes no trades, since too few members have room on their disks. They delete only what both the \
    archive and a backup hold, and only past their retention_s: run `tickproof backup`, or make room";

/// Why no trades are taken, if that is for want of room.
#[derive(Default)]
pub(crate) struct Fullness(Mutex<Option<&'static str>>);

impl Fullness {
    pub(crate) fn reason(&self) -> Option<&'static str> {
        *self.0.lock()
    }
}

/// One full member must not stop trading, so it goes on until a write fails. But a majority must be left that can store the
/// entry which lets them delete. `has_room` has nothing for a member that is silent.
fn is_full(has_room: &[Option<bool>]) -> bool {
    has_room.contains(&Some(false))
        && 2 * has_room.iter().filter(|it| **it == Some(true)).count() <= has_room.len()
}

pub(crate) async fn has_room(node: &Recovery) -> Result<bool> {
    let view = node.outlet.view().context("starting")?;
    Ok(spawn_blocking(move || view.archive().has_room()).await?)
}

/// The newest view, once its forest goes by the log.
pub(crate) async fn obeying_view(node: &Recovery) -> Result<Arc<View>> {
    let (view, kept) = (node.outlet.view().context("starting")?, node.ledger.lock().kept());
    Ok(spawn_blocking(move || (view.archive().keep(&view, kept), view).1).await?)
}

/// This holds while the witnesses confirm nothing, since only a release may get them going again.
fn trusts_log(node: &Recovery) -> bool {
    node.agreement.is_current() && !node.ledger.lock().is_halted()
}

/// Never ends.
pub(crate) async fn run(node: &Recovery) {
    let others = Mutex::new(BTreeMap::<NodeId, Option<bool>>::new());
    let ask = async |mut peer: Peer| {
        loop {
            let has_room = peer.call(&Question::Room, GREETING_TIME).await.ok();
            others.lock().insert(peer.id, has_room);
            sleep(ASK_EVERY).await;
        }
    };
    let judge = async {
        loop {
            let own = has_room(node).await.ok();
            let said = |id: &NodeId| if *id == node.dialer.id { own } else { *others.lock().get(id)? };
            let reason = is_full(&Vec::from_iter(node.consensus.members().borrow().voters.iter().map(said)))
                .then_some(FULL);
            if std::mem::replace(&mut *node.fullness.0.lock(), reason).is_none() {
                reason.inspect(|reason| tracing::error!("{reason}"));
            }
            sleep(LOOK_EVERY).await;
        }
    };
    let obey = async {
        loop {
            let (kept, witnesses) = {
                let ledger = node.ledger.lock();
                (ledger.kept(), Vec::from_iter(ledger.witnesses.all().iter().map(|it| endpoint(it).into())))
            };
            // A log of release 0.5.0 names none at first, which must not let them all delete.
            if !witnesses.is_empty() {
                node.outlet.server.set_keepers(Keepers { kept, witnesses });
            }
            obeying_view(node).await.ok();
            sleep(LOOK_EVERY).await;
        }
    };
    // Each member presumes by its own snapshot until then.
    let begin = async {
        while node.ledger.lock().kept.is_none() {
            if node.consensus.leads() && trusts_log(node) {
                let presumed = node.ledger.lock().keeping();
                node.consensus.commit(Command::Kept(presumed)).await.ok();
            }
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::join!(node.dialer.with_each(node.consensus.members(), Service::Gaps, ask), judge, obey, begin);
}

/// Commits an entry for the operator. `head` is the last one before its page, in the history that was looked at.
pub(crate) async fn commit(node: &Recovery, entry: Keeping, head: Option<[u8; 32]>) -> Result<()> {
    let (present, signed) = (node.ledger.lock().keeping(), node.outlet.signed().borrow().0 / PAGE_EPOCHS);
    ensure!(entry.page.max(entry.owed) <= signed, "the exchange has not signed that far");
    if entry.page > present.page {
        ensure!(trusts_log(node), "nothing is released until the exchange signs again");
        let own = node.outlet.signed_head(Epoch(entry.page * PAGE_EPOCHS - 1)).await;
        ensure!(head.is_none() || head == own.map(|it| it.0), "the leader does not hold the same history");
    }
    node.consensus.commit(Command::Kept(present.with(&entry))).await.map(drop)
}

#[test]
fn trades_stop_before_the_members_with_room_are_a_minority() {
    let [room, full, silent] = [Some(true), Some(false), None];
    assert!(
        !is_full(&[room, room, full]) && !is_full(&[room, room, silent]) && !is_full(&[room, silent, silent])
    );
    assert!(
        is_full(&[room, full, full])
            && is_full(&[room, full, silent])
            && is_full(&[full])
            && is_full(&[room, full])
    );
}
