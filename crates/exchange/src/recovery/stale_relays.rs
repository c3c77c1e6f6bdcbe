//! Fetches the history that a relay holds from within a gap, as one does that stopped long before the disaster, or a
//! witness that had jumped to a checkpoint just before it.
//!
//! No hash leads there from the newest head. But that head itself came on a signature alone, so another head under the same
//! key is worth as much, and its stints show that it is of the same history. An earlier key may have been stolen, so it counts
//! only at the operator's own relays. What the others hold under such a key is left to [`salvage`](super::salvage).

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use tickproof_core::{Epoch, Head, Keyring, Relation};
use tickproof_feed::wire::{unpack, unpacking};
use tickproof_feed::{CallError, MAX_DATA_BYTES, Visit, decode};
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::time::error::Elapsed;

use crate::recovery::newest_page::{self, in_turn};
use crate::recovery::state::Recovery;

/// Stores the last page of one such relay, if that is `lacked`. It proves the files before, which come as usual. Gives a
/// relay that does not answer.
pub(crate) async fn run(
    node: &Recovery,
    relays: &BTreeSet<String>,
    view: &Arc<View>,
    lacked: &BTreeSet<FileId>,
) -> Result<Option<String>> {
    let serial = view.latest().map(|latest| latest.head.head.serial);
    let mut shown = Vec::from_iter(node.relays.shown().into_iter().filter(|it| relays.contains(&it.0)));
    shown.sort_by_key(|(_, head)| head.epoch);
    // Every relay has denied having the files that can be proven already.
    let is_in_gap = |id: &FileId| lacked.contains(id) && lacked.contains(&id.prover());
    for (relay, head) in shown.into_iter().rev() {
        let wanted = |head: &Head| {
            let counts = Some(head.serial) == serial || node.relays.is_own(&relay);
            last_page(head.epoch.next()).filter(|id| counts && is_in_gap(id))
        };
        let taken = async {
            if wanted(&head).is_some() {
                let stale = newest_page::fetch(node, view, &relay, &head).await?.view;
                if take(node, view, &relay, stale, wanted).await? {
                    return Ok(true);
                }
            }
            // It may have jumped over the gap, and never have got the files.
            let mut pages = if node.relays.is_own(&relay) { u64::MAX } else { 0 };
            while let Some(stale) = jumped_from(node, view, &relay, pages).await? {
                pages = stale.end().0 / PAGE_EPOCHS;
                if take(node, view, &relay, stale, wanted).await? {
                    return Ok(true);
                }
            }
            anyhow::Ok(false)
        };
        match taken.await {
            Ok(true) => {
                node.files_came.notify_one();
                return Ok(None);
            }
            Err(error) if error.is::<CallError>() || error.is::<Elapsed>() => return Ok(Some(relay)),
            Err(error) if matches!(error.downcast_ref(), Some(ForestError::Io(_))) => return Err(error),
            // What is false is no worse than a denial.
            Ok(false) | Err(_) => {}
        }
    }
    Ok(None)
}

/// The newest checkpoint from which a relay has jumped, of those with fewer than so many `pages`.
async fn jumped_from(node: &Recovery, view: &Arc<View>, relay: &str, pages: u64) -> Result<Option<View>> {
    if pages == 0 {
        return Ok(None);
    }
    let packed = match Visit::start(&node.feed, relay).await?.packed_checkpoint_before(pages).await {
        // Only a witness is sure to be of a release that keeps them.
        Err(error) if error.is_hang_up() && !node.relays.is_witness(relay) => None,
        packed => packed?,
    };
    let (Some(packed), base, keyring) = (packed, view.clone(), Keyring::new(node.feed, 0)) else {
        return Ok(None);
    };
    let open = move || Ok(base.at(Some(&decode(&packed, MAX_DATA_BYTES)?), &mut { keyring })?);
    Ok(Some(in_turn(node, open).await?).filter(|stale: &View| stale.end().0 / PAGE_EPOCHS < pages))
}

/// The file of the last page that has ended by then.
fn last_page(end: Epoch) -> Option<FileId> {
    Some(FileId { kind: Kind::Page, page: (end.0 / PAGE_EPOCHS).checked_sub(1)? })
}

/// Says whether it has stored the file that is `wanted` of the head of a relay's `stale` view.
async fn take(
    node: &Recovery,
    view: &Arc<View>,
    relay: &str,
    stale: View,
    wanted: impl Fn(&Head) -> Option<FileId>,
) -> Result<bool> {
    let is_behind = stale.lineage().relation(&view.lineage()) == Relation::Behind;
    let Some(id) = stale.latest().and_then(|it| wanted(&it.head.head)).filter(|_| is_behind) else {
        return Ok(false);
    };
    let Some(packed) = Visit::start(&node.feed, relay).await?.packed_file(id).await? else {
        return Ok(false);
    };
    let first = view.archive().missing_runs(view).get(&id).map_or(id.page, |run| run.start.page);
    // The gap may be older than this recovery's leaps.
    node.taken.lock().insert_pages(Kind::Trades, first..id.page + 1);
    let view = view.clone();
    in_turn(node, move || {
        view.archive().vet(&stale, id, unpacking(&packed)?)?;
        view.archive().import_from_member(&view, id, &unpack(&packed, MAX_DATA_BYTES)?)?;
        tracing::info!(%id, "copied a file from within a gap, on the proof of its relay's own head");
        Ok(true)
    })
    .await
}
