//! Keeps a relay that is behind from deleting history while the exchange is down.
//!
//! Catching up makes its oldest files expire. If the exchange has lost its disks they may be the only copy, and another
//! relay can still feed it. So it first has a nonce signed, which a restored exchange does only once it has those files.
//! If the restore needs what [only this relay can get](super::chained), it catches up at once, and only deletes later.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tickproof_core::{Digest, Epoch};
use tickproof_forest::Archive;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::chained;
use super::context::Context;
use crate::node::Node;

/// A longer wait is logged.
const USUAL_TIME: Duration = Duration::from_secs(3);

/// Waits until the forest may move on to `end`.
pub(super) async fn allow(context: &Context, end: Epoch) {
    let Some(archive) = context.node.view().map(|view| view.archive().clone()) else { return };
    if !archive.expires_any_by(end) || end.0 <= context.signed_live.load(Relaxed) {
        return;
    }
    if chained::has_unheard_upstream(context) {
        if !archive.defer_deleting(true) {
            delete_once_moving(&context.node, archive);
        }
        return;
    }
    let (done, mut signed) = oneshot::channel();
    once_moving(&context.node, move |epoch| _ = done.send(epoch));
    let signed = match timeout(USUAL_TIME, &mut signed).await {
        Ok(signed) => signed,
        Err(_) => {
            tracing::warn!(
                "this relay stays behind until the feed moves, since a restore may need its oldest history"
            );
            signed.await
        }
    };
    signed.into_iter().for_each(|epoch| _ = context.signed_live.fetch_max(epoch.next().0, Relaxed));
}

/// Lets an archive that has put off deleting go on, once the feed moves.
pub(super) fn delete_once_moving(node: &Node, archive: Arc<Archive>) {
    once_moving(node, move |_| _ = archive.defer_deleting(false));
}

/// Calls `done` with an epoch that is signed after now.
pub(super) fn once_moving(node: &Node, done: impl FnOnce(Epoch) + Send + 'static) {
    node.nonces.offer_counted(&[Digest(rand::random())], move |proofs| done(proofs.epoch()));
}
