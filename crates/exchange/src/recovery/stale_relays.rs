//! Fetches the history that a relay holds from within a gap, as one does that stopped long before the disaster.
//!
//! No hash leads there from the newest head. But that head itself came on a signature alone, so another head under the same
//! key is worth as much, and its stints show that it is of the same history. An earlier key may have been stolen, so it counts
//! only at the operator's own relays. What the others hold under such a key is left to [`salvage`](super::salvage).

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use tickproof_core::{Epoch, Head, Relation};
use tickproof_feed::wire::{unpack, unpacking};
use tickproof_feed::{CallError, MAX_DATA_BYTES, Visit};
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
    let (serial, own) = (view.latest().map(|latest| latest.head.head.serial), node.relays.own());
    let mut shown = Vec::from_iter(node.relays.shown().into_iter().filter(|it| relays.contains(&it.0)));
    shown.sort_by_key(|(_, head)| head.epoch);
    for (relay, head) in shown.into_iter().rev() {
        let wanted = |head: &Head| {
            let counts = Some(head.serial) == serial || own.contains(&relay);
            // Every relay has denied having the files that can be proven already.
            let is_in_gap = |id: &FileId| lacked.contains(id) && lacked.contains(&id.prover());
            last_page(head.epoch.next()).filter(|id| counts && is_in_gap(id))
        };
        if wanted(&head).is_none() {
            continue;
        }
        match take(node, view, (&relay, &head), wanted).await {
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

/// The file of the last page that has ended by then.
fn last_page(end: Epoch) -> Option<FileId> {
    Some(FileId { kind: Kind::Page, page: (end.0 / PAGE_EPOCHS).checked_sub(1)? })
}

/// Says whether it has stored the file that is `wanted` of the head which the relay hands over.
async fn take(
    node: &Recovery,
    view: &Arc<View>,
    (relay, shown): (&str, &Head),
    wanted: impl Fn(&Head) -> Option<FileId>,
) -> Result<bool> {
    let stale = newest_page::fetch(node, view, relay, shown).await?;
    let is_behind = stale.view.lineage().relation(&view.lineage()) == Relation::Behind;
    let Some(id) = wanted(&stale.head).filter(|_| is_behind) else { return Ok(false) };
    let Some(packed) = Visit::start(&node.feed, relay).await?.packed_file(id).await? else {
        return Ok(false);
    };
    let view = view.clone();
    in_turn(node, move || {
        view.archive().vet(&stale.view, id, unpacking(&packed)?)?;
        view.archive().import_from_member(&view, id, &unpack(&packed, MAX_DATA_BYTES)?)?;
        tracing::info!(%id, "copied a file from within a gap, on the proof of its relay's own head");
        Ok(true)
    })
    .await
}
