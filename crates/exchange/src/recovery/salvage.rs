//! Keeps the trades since a restore's backup whose pages nothing proves any more.
//!
//! Those lie before a page that is damaged at every relay, or within a gap at a relay that has since caught up. Their
//! summaries cannot be made anew, but a trades file is a chain of signed epochs, and so needs no page to be checked.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tickproof_feed::wire::unpack;
use tickproof_feed::{CallError, MAX_DATA_BYTES, Visit};
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;

use crate::recovery::resume::{ASKED_AT_ONCE, trusted_serial};
use crate::shared::Shared;

/// Stores those of the `lacked` trades files that any relay has. Gives a relay that does not answer.
pub(crate) async fn run(
    shared: &Shared,
    relays: &BTreeSet<String>,
    view: &Arc<View>,
    lacked: &BTreeSet<FileId>,
) -> Result<Option<String>> {
    let Some(left) = shared.left.lock().clone() else { return Ok(None) };
    let is_cut_off = |id: &FileId| {
        id.kind == Kind::Trades && id.page >= left.end().0 / PAGE_EPOCHS && lacked.contains(&id.prover())
    };
    // Newest first, since each names the one before.
    let files = &Vec::from_iter(lacked.iter().rev().copied().filter(is_cut_off));
    let ask = |relay: String| async move { (from_first_held(shared, &relay, files).await, relay) };
    let answers: Vec<_> = stream::iter(relays.clone()).map(ask).buffered(ASKED_AT_ONCE).collect().await;
    let mut silent = None;
    for (rest, relay) in answers {
        match async { take(shared, &relay, view, rest?).await }.await {
            Err(error) if error.is::<CallError>() => silent = Some(relay),
            taken => taken?,
        }
    }
    let (unproven, view, mut held) = (shared.unproven.clone(), view.clone(), files.clone());
    held.retain(|id| view.archive().has(*id));
    if let Some((last, first)) = held.first().zip(held.last()).map(|(last, first)| (last.page, first.page)) {
        spawn_blocking(move || unproven.note(view.archive(), first..last + 1)).await??;
        shared.files_came.notify_one();
    }
    Ok(silent)
}

/// The `files` from the first that the relay does not deny having.
async fn from_first_held<'a>(
    shared: &Shared,
    relay: &str,
    files: &'a [FileId],
) -> Result<&'a [FileId], CallError> {
    if files.is_empty() {
        return Ok(files);
    }
    Ok(&files[Visit::start(&shared.feed, relay).await?.denied(files).await?..])
}

/// Stores each of `files` that is still absent, and that the relay has a true copy of.
async fn take(shared: &Shared, relay: &str, view: &Arc<View>, mut files: &[FileId]) -> Result<()> {
    let serial = trusted_serial(shared)?;
    while let Some(&id) = files.split_off_first() {
        if view.archive().has(id) {
            continue;
        }
        let Some(packed) = Visit::start(&shared.feed, relay).await?.packed_file(id).await? else {
            files = from_first_held(shared, relay, files).await?;
            continue;
        };
        let view = view.clone();
        let store = move || view.archive().salvage(&view, id.page, &unpack(&packed, MAX_DATA_BYTES)?, serial);
        // What is false is no worse than a denial.
        if let Err(ForestError::Io(error)) = spawn_blocking(store).await? {
            return Err(error.into());
        }
    }
    Ok(())
}
