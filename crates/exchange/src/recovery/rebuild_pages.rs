//! Makes the pages since a restore's backup anew from their trades, where no relay has a sound file of one.
//!
//! A page's file is proven by the next, so one that is damaged at the only relay would cut off all before it. But the
//! trades files, which `linked_trades` has fetched, lead on from the head at which the log ended.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;

use crate::recovery::state::Recovery;

/// Goes on until no later page is `lacked`, or this node lacks the next one's trades.
pub(crate) async fn run(node: &Recovery, view: &Arc<View>, lacked: &BTreeSet<FileId>) -> Result<()> {
    let Some(mut left) = node.left.lock().clone() else { return Ok(()) };
    let page = |view: &View| view.end().0 / PAGE_EPOCHS;
    let (first, last) = (page(&left), lacked.iter().rfind(|id| id.kind == Kind::Page).map(|id| id.page));
    while Some(page(&left)) <= last {
        let (view, earlier) = (view.clone(), left.clone());
        let build = move || view.archive().rebuild_held(&view, &earlier);
        match spawn_blocking(build).await? {
            Ok(built) => left = node.left.lock().insert(built.into()).clone(),
            Err(ForestError::Io(error)) => return Err(error.into()),
            Err(_) => break,
        }
    }
    if page(&left) > first {
        node.files_came.notify_one();
    }
    Ok(())
}
