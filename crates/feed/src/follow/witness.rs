//! What makes a relay a witness: it says what it has synced, and whether its folder is too new to know of anything lost.

use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::Timeline;
use tickproof_disk::{Readers, RealDisk, replace};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::context::Context;
use super::motion::once_moving;
use crate::caller::{Source, ask};
use crate::node::Node;
use crate::register::Keeper;
use crate::wire::web::Socket;
use crate::wire::{CallError, Request, Stored, Synced};

/// An empty file that marks a folder as new.
const NEW_FILE: &str = "new-folder";

/// How often the last word is repeated while the feed stands still, so that the connection stays open.
const REPEAT_EVERY: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(50);

/// Tells the upstream with this number of each sync, for ever. It has its own connection, since an earlier release hangs up.
pub(super) async fn tell_synced(context: Arc<Context>, index: usize, keeper: Arc<Keeper>) {
    loop {
        if let Some(address) = context.sources[index].link() {
            keep_telling(&context.node, &keeper, &context.sources[index], &address).await.ok();
        }
        sleep(REDIAL).await;
    }
}

async fn keep_telling(node: &Node, keeper: &Keeper, source: &Source, address: &str) -> Result<(), CallError> {
    let (mut socket, mut stored) =
        (Socket::Left(node.connect(address, false).await?), node.stored.subscribe());
    // The stored epochs are of this timeline, or of a later one.
    let mut timeline = Timeline(0);
    while source.link().as_deref() == Some(address) {
        let epochs = *stored.borrow_and_update();
        if !keeper.confirms(timeline) {
            timeline = epochs.and_then(|epochs| timeline_of(node, &epochs)).unwrap_or(timeline);
        }
        if let Some(epochs) = epochs.filter(|_| keeper.confirms(timeline)) {
            ask(&mut socket, &Request::Synced(Synced { epochs, unused: String::new() }.into())).await?;
        }
        timeout(REPEAT_EVERY, stored.changed()).await.ok();
    }
    Ok(())
}

fn timeline_of(node: &Node, epochs: &Stored) -> Option<Timeline> {
    let head = node.view()?.epoch(epochs.last).ok()?.head.head;
    (head.digest(&node.feed) == epochs.head).then(|| Timeline::of(head.serial))
}

/// Marks a folder that holds no head as new, and gives the task that removes any mark once the feed has moved.
///
/// Until then its history may all have come from members that were rolled back, and so confirms nothing to them.
pub(super) fn watch_new_folder(
    context: Arc<Context>,
    dir: &Path,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let path = dir.join(NEW_FILE);
    if context.node.newest().is_none() {
        replace(&RealDisk, &path, &[], Readers::All)?;
    }
    let is_new = path.exists();
    context.node.standing.lock().is_new = is_new;
    Ok(async move {
        if is_new && catch_up(&context).await.is_some() {
            spawn_blocking(move || fs::remove_file(path)).await.ok();
            context.node.standing.lock().is_new = false;
        }
    })
}

/// Waits until an epoch that was signed after this call has come.
async fn catch_up(Context { node, .. }: &Context) -> Option<()> {
    let (done, signed) = oneshot::channel();
    once_moving(node, move |epoch| _ = done.send(epoch));
    let epoch = signed.await.ok()?;
    node.views.subscribe().wait_for(|view| view.as_ref().is_some_and(|it| it.end() > epoch)).await.ok()?;
    Some(())
}
