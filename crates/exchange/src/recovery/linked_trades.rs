//! Fetches the trades since a restore's backup whose pages nothing proves any more, as far as a chain of heads does.
//!
//! Such trades lie before a page that is damaged at every relay. Each head names the one before, so the epochs after that
//! page prove them, one file after another, back to the first that no relay holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use tickproof_feed::wire::unpacking;
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;

use crate::recovery::loss;
use crate::recovery::state::Recovery;

/// Stores those of the `lacked` trades files that link to a proven epoch. Gives a relay that does not answer.
pub(crate) async fn run(
    node: &Recovery,
    relays: &BTreeSet<String>,
    view: &Arc<View>,
    lacked: &BTreeSet<FileId>,
) -> Result<Option<String>> {
    let Some(left) = node.left.lock().clone() else { return Ok(None) };
    let is_cut_off = |id: &FileId| {
        id.kind == Kind::Trades && id.page >= left.end().0 / PAGE_EPOCHS && lacked.contains(&id.prover())
    };
    for id in Vec::from_iter(lacked.iter().rev().copied().filter(is_cut_off)) {
        let next = FileId { page: id.page + 1, ..id };
        let is_open = next.page == view.end().0 / PAGE_EPOCHS;
        if (is_open || view.archive().has(next))
            && let Some(silent) = take(node, relays, view, id).await?
        {
            return Ok(Some(silent));
        }
    }
    Ok(None)
}

/// Stores the first true copy of a file. If there is none, gives a relay that does not answer.
async fn take(
    node: &Recovery,
    relays: &BTreeSet<String>,
    view: &Arc<View>,
    id: FileId,
) -> Result<Option<String>> {
    let own = view.clone();
    if spawn_blocking(move || own.archive().reclaim_linked(&own, id.page)).await? {
        node.files_came.notify_one();
        return Ok(None);
    }
    let mut silent = None;
    for relay in relays {
        let Ok(answer) = loss::packed_file(&node.outlet.visitor, relay, id, &node.relays.forgone()).await
        else {
            silent = Some(relay.clone());
            continue;
        };
        let (Some(packed), view) = (answer, view.clone()) else { continue };
        let store = move || view.archive().import_linked(&view, id.page, unpacking(&packed)?);
        match spawn_blocking(store).await? {
            Ok(()) => {
                node.files_came.notify_one();
                return Ok(None);
            }
            Err(ForestError::Io(error)) => return Err(error.into()),
            // What is false is no worse than a denial.
            Err(_) => {}
        }
    }
    Ok(silent)
}
