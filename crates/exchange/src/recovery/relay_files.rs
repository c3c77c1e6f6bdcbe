//! Finds out whether any relay holds a provable history file that this node lacks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use tickproof_feed::MAX_DATA_BYTES;
use tickproof_feed::wire::{unpack, unpacking};
use tickproof_forest::{FileId, ForestError, View};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::kept::obeying_view;
use crate::recovery::newest_page::{FETCH_TIME, in_turn};
use crate::recovery::relay_heads::how_to_give_up;
use crate::recovery::state::Recovery;
use crate::recovery::{linked_trades, loss, rebuild_pages};

/// The pause between two counts of the missing files.
const POLL: Duration = Duration::from_millis(50);

/// Once no file has come for this long, the relays are asked whether they have any of the rest.
const STALL_TIME: Duration = Duration::from_secs(2);

/// Relays that are asked that at once. Each that has a file answers by sending it.
pub(crate) const ASKED_AT_ONCE: usize = 8;

/// Says so unless each of these relays denies having every file that this node lacks and could check. `missing_files` fetches
/// the files.
pub(crate) async fn lacking(node: &Recovery, relays: &BTreeSet<String>) -> Result<Option<String>> {
    const FETCHING: &str = "fetching the history that relays hold, before it can expire there";
    let view = obeying_view(node).await?;
    let missing = || {
        let view = view.clone();
        spawn_blocking(move || BTreeSet::from_iter(view.archive().missing(&view)))
    };
    let lacked = missing().await?;
    if !lacked.is_empty() {
        if !is_stalled(node).await {
            return Ok(Some(FETCHING.into()));
        }
        let provable = Vec::from_iter(lacked.iter().copied().filter(|id| !lacked.contains(&id.prover())));
        let mut holder = holder(node, relays, &view, &provable).await;
        if holder.is_none() {
            holder = linked_trades::run(node, relays, &view, &lacked).await?;
        }
        if holder.is_none() && missing().await? == lacked {
            rebuild_pages::run(node, &view, &lacked).await?;
        }
        if let Some(relay) = holder {
            return Ok(Some(format!(
                "{FETCHING}. Relay {relay} has neither handed over nor denied some of it, and its log says if its disk fails. \
                 If that lasts, {}, or what it cannot read with `{}`",
                how_to_give_up(&relay),
                loss::flags(&loss::epochs_of(&lacked.into_iter().collect()))
            )));
        }
    }
    // A file that has come meanwhile proves others, which nobody was asked for.
    if missing().await? != lacked {
        return Ok(Some(FETCHING.into()));
    }
    spawn_blocking(move || view.archive().sync_imported()).await?.context("cannot store history")?;
    Ok(None)
}

/// Waits for the count of missing files to change, and says if it does not.
async fn is_stalled(node: &Recovery) -> bool {
    let (before, until) = (node.outlet.missing_files(), Instant::now() + STALL_TIME);
    while Instant::now() < until {
        sleep(POLL).await;
        if node.outlet.missing_files() != before {
            return false;
        }
    }
    true
}

/// A relay that has not denied having each of these files.
async fn holder(
    node: &Recovery,
    relays: &BTreeSet<String>,
    view: &Arc<View>,
    files: &[FileId],
) -> Option<String> {
    let ask = |relay: String| async move {
        (!has_none(node, &relay, view, files).await.unwrap_or(false)).then_some(relay)
    };
    let mut answers = stream::iter(relays.clone()).map(ask).buffered(ASKED_AT_ONCE);
    while let Some(answer) = answers.next().await {
        if answer.is_some() {
            return answer;
        }
    }
    None
}

/// Whether a relay denies each file or has only a false one, as a relay that was given up does of the lost history.
async fn has_none(node: &Recovery, relay: &str, view: &Arc<View>, files: &[FileId]) -> Result<bool> {
    let key = (relay.to_owned(), view.head().0);
    let known = node.false_files.lock().get(&key).cloned().unwrap_or_default();
    let files = Vec::from_iter(files.iter().copied().filter(|id| !known.contains(*id)));
    let (mut files, mut checking_until) = (&files[..], None);
    loop {
        let denied = node.outlet.visitor.visit(relay).await?.denied(files).await?;
        let Some((&id, later)) = files[denied..].split_first() else { return Ok(true) };
        if Instant::now() > *checking_until.get_or_insert(Instant::now() + FETCH_TIME) {
            return Ok(false);
        }
        if let Some(packed) =
            loss::packed_file(&node.outlet.visitor, relay, id, &node.relays.forgone()).await?
        {
            let view = view.clone();
            let check = move || {
                view.archive().vet(&view, id, unpacking(&packed)?)?;
                view.archive().check(&view, id, &unpack(&packed, MAX_DATA_BYTES)?).map(drop)
            };
            if !matches!(in_turn(node, move || Ok(check())).await?, Err(ForestError::Rejected(_))) {
                return Ok(false);
            }
            node.false_files.lock().entry(key.clone()).or_default().insert(id);
        }
        files = later;
    }
}
