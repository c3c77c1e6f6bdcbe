//! A member learns the heads that it deleted under release 0.5.0, so that it can vouch for them if a gap opens in the archive.

use std::ops::Range;
use std::sync::Arc;

use tickproof_core::SECOND;
use tickproof_forest::Kind;
use tickproof_protocol::Backoff;
use tokio::task::spawn_blocking;

use crate::caller::Source;
use crate::node::Node;
use crate::pace::{now, sleep_until};
use crate::wire::{HEADS_PAGES, Reply, Request, unpack};

/// More than the heads of one call take.
const MAX_HEADS_BYTES: usize = 1 << 20;
/// The heads before a gap that was there already never come, so the asking may never end.
const ASK_AGAIN: Backoff = Backoff { first: SECOND, longest: 6 * 3600 * SECOND };

/// Ends once it has every head that had been deleted when it began. Later ones are noted as they are deleted.
pub(super) async fn learn(node: Arc<Node>, sources: Vec<String>) -> Option<()> {
    let first = node.views.subscribe().wait_for(Option::is_some).await.ok()?.clone();
    let mut lacks_before = first.map(|view| view.archive().oldest(Kind::Trades));
    for tries in 0.. {
        let mut end = lacks_before.take()?;
        while let Some(view) = node.view()
            && let Some(pages) = spawn_blocking(move || view.pages_without_old_heads(end)).await.ok()?
        {
            let mut is_learnt = false;
            for address in &sources {
                is_learnt = is_learnt || learn_from(&node, address, &pages).await == Some(true);
            }
            lacks_before = lacks_before.or((!is_learnt).then_some(end));
            end = pages.start;
        }
        lacks_before?;
        sleep_until(now() + ASK_AGAIN.pause(tries, rand::random())).await;
    }
    None
}

/// Says whether that node's heads lead to all those of `pages`, from the page after them.
async fn learn_from(node: &Node, address: &str, pages: &Range<u64>) -> Option<bool> {
    // A relay of release 0.5.0 refuses this, and must not be shunned for that.
    let (source, mut heads) = (Source::new(address.into(), false), Vec::new());
    for first in (pages.start..=pages.end).step_by(HEADS_PAGES as usize) {
        let Reply::Data(packed) = source.call(node, &Request::Heads(first)).await.ok()? else { return None };
        heads.extend(unpack(&packed, MAX_HEADS_BYTES).ok()?);
    }
    let (view, end) = (node.view()?, pages.end);
    Some(spawn_blocking(move || view.learn_old_heads(&heads, end)).await.ok()?.ok()? >= end - pages.start)
}
