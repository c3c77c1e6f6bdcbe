//! A relay learns the keys of the recoveries that it has not followed. Without one, it would have to tell a subscriber who has
//! missed two recoveries that all its results may be lost.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tickproof_core::{Delegation, SECOND, Timeline};
use tickproof_forest::View;
use tickproof_protocol::Backoff;
use tokio::time::timeout;

use super::context::Context;
use crate::caller::Source;
use crate::node::Node;
use crate::pace::{now, sleep_until};
use crate::wire::{Reply, Request};

/// The first result after a jump may wait for this.
const CALL_TIME: Duration = Duration::from_secs(2);
/// A timeline that the exchange has left out has no key, so the asking may never end.
const ASK_AGAIN: Backoff = Backoff { first: SECOND, longest: 3600 * SECOND };

fn lacks_any(view: &View) -> bool {
    let known =
        view.archive().branches().into_iter().filter(|key| Timeline::of(key.serial) <= view.timeline());
    known.count() < view.timeline().0 as usize
}

/// Those that `source` gives, which are not yet checked.
pub(super) async fn fetch(node: &Node, source: &Source) -> Vec<Delegation> {
    // An upstream of release 0.5.0 refuses this, and must not be shunned for that.
    let source = Source::new(source.address(), false);
    match timeout(CALL_TIME, source.call(node, &Request::Branches)).await {
        Ok(Ok(Reply::Branches(keys))) => keys,
        _ => Vec::new(),
    }
}

/// Asks every upstream for ever, since the one that gave its checkpoint may have lacked or withheld a key.
pub(super) async fn follow(context: Arc<Context>) {
    let mut tries = 0;
    loop {
        match context.node.view().filter(|view| lacks_any(view)) {
            Some(view) => {
                let given = join_all(context.sources.iter().map(|it| fetch(&context.node, it))).await;
                given.iter().for_each(|keys| view.archive().merge_branches(keys));
                tries += 1;
            }
            None => tries = 0,
        }
        sleep_until(now() + ASK_AGAIN.pause(tries, rand::random())).await;
    }
}
