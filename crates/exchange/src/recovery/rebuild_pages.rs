//! Makes the pages since a restore's backup anew from their trades, where no relay has a sound file of one.
//!
//! A page's file is proven by the next, so one that is damaged at the only relay would cut off all before it. But the
//! trades files are signed epochs, which lead on from the head at which the log ended.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tickproof_feed::wire::unpack;
use tickproof_feed::{MAX_DATA_BYTES, Visit};
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;

use crate::shared::Shared;

/// The view from which this node first leapt to history that was taken back, as far as it has been followed since.
pub(crate) type Left = Mutex<Option<Arc<View>>>;

/// Goes on until no later page is `lacked`, or nobody has the next one's trades. Gives a relay that does not answer.
pub(crate) async fn run(
    shared: &Shared,
    relays: &BTreeSet<String>,
    view: &Arc<View>,
    lacked: &BTreeSet<FileId>,
) -> Result<Option<String>> {
    let Some(mut left) = shared.left.lock().clone() else { return Ok(None) };
    let page = |view: &View| view.end().0 / PAGE_EPOCHS;
    let (first, last) = (page(&left), lacked.iter().rfind(|id| id.kind == Kind::Page).map(|id| id.page));
    let mut silent = None;
    while Some(page(&left)) <= last {
        let id = FileId { kind: Kind::Trades, page: page(&left) };
        let mut built = rebuild(view, &left, move |view| view.archive().export(id).ok()).await?;
        silent = None;
        for relay in relays {
            if built.is_some() {
                break;
            }
            match async { Visit::start(&shared.feed, relay).await?.packed_file(id).await }.await {
                Ok(packed) => built = rebuild(view, &left, |_| unpack(&packed?, MAX_DATA_BYTES).ok()).await?,
                Err(_) => silent = Some(relay.clone()),
            }
        }
        let Some(built) = built else { break };
        (left, silent) = (built, None);
        *shared.left.lock() = Some(left.clone());
    }
    if page(&left) > first {
        let (unproven, view, pages) = (shared.unproven.clone(), view.clone(), first..page(&left));
        spawn_blocking(move || unproven.note(view.archive(), pages)).await??;
        shared.files_came.notify_one();
    }
    Ok(silent)
}

/// The view at the end of `left`'s page. Trades that are false are no worse than none.
async fn rebuild(
    view: &Arc<View>,
    left: &Arc<View>,
    trades: impl FnOnce(&View) -> Option<Vec<u8>> + Send + 'static,
) -> Result<Option<Arc<View>>> {
    let (view, left) = (view.clone(), left.clone());
    let build = move || trades(&view).map(|trades| view.archive().rebuild(&view, &left, &trades));
    match spawn_blocking(build).await? {
        Some(Err(ForestError::Io(error))) => Err(error.into()),
        built => Ok(built.and_then(Result::ok).map(Arc::new)),
    }
}
