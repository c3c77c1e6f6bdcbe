//! A relay of the operator's learns what it must keep, and which credentials are void. Until it has, it deletes nothing.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tickproof_core::SECOND;
use tickproof_forest::Kept;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::context::Context;
use crate::caller::{Source, ask};
use crate::node::Node;
use crate::wire::web::Socket;
use crate::wire::{Reply, Request, SignedKept};

/// The pause between two calls on an upstream: until it has been told, and afterwards.
const ASK_EVERY: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
const CALL_TIME: Duration = Duration::from_secs(5);
/// A word from further behind the relay's newest epoch may be a recording, from before the relay was made a witness.
const MAX_AGE_NS: u64 = 60 * SECOND as u64;

/// Asks its upstreams for ever.
pub(super) async fn follow(context: Arc<Context>) {
    let keep_asking = async |source: &Source| {
        let node = &context.node;
        loop {
            if let Ok(Some(word)) = timeout(CALL_TIME, ask_once(node, source)).await {
                let node = node.clone();
                spawn_blocking(move || obey(&node, word)).await.ok();
            }
            let is_told = node.view().is_some_and(|view| view.archive().kept() != Kept::UNKNOWN);
            sleep(ASK_EVERY[usize::from(is_told)]).await;
        }
    };
    join_all(context.sources.iter().map(keep_asking)).await;
}

/// Each call has its own connection, since release 0.5.0 hangs up.
async fn ask_once(node: &Node, source: &Source) -> Option<SignedKept> {
    let mut socket = Socket::Left(node.connect(&source.address(), false).await.ok()?);
    let Reply::Kept(word) = ask(&mut socket, &Request::Kept).await.ok()? else { return None };
    word.map(|word| *word)
}

/// Takes a word that is genuine, recent, and no older than the last. Blocks.
fn obey(node: &Node, word: SignedKept) {
    let (Some(view), _in_order) = (node.view(), node.obeying.lock()) else { return };
    let serial = node.newest().map_or(0, |newest| newest.0.serial);
    if word.verify(node.feed, serial).is_ok()
        && node.feed.start_ns(word.as_of).saturating_add(MAX_AGE_NS) >= node.feed.start_ns(view.end())
        && node.signed_kept.lock().as_ref().is_none_or(|last| last.rank() <= word.rank())
    {
        word.issues.iter().for_each(|it| node.issues.note_issue(&it.address, it.issued_ms));
        let is_witness = word.keepers.witnesses.iter().any(|it| Some(&**it) == node.address());
        // One that is neither listed nor an upstream is there to become a witness, and must first hold what those owe.
        let is_bound = is_witness || node.place().is_none();
        view.archive().keep(&view, if is_bound { word.keepers.kept } else { Kept::RELEASED });
        *node.signed_kept.lock() = Some(word);
    }
}
