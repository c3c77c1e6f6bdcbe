//! What makes a relay a witness: it says what it has synced, and whether its folder is too new to know of anything lost.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::Timeline;
use tickproof_disk::{Readers, RealDisk, replace};
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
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

/// More members than any feed has.
const MAX_SEATS: usize = 16;

/// How often the last word is repeated while the feed stands still, so that the connection stays open.
const REPEAT_EVERY: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(50);

/// Tells each sync to every node that it follows, and to every member in the lineup, for ever. A new member must hear of them at
/// once, even while the one that it replaces keeps its link.
pub(super) async fn tell_synced(context: Arc<Context>, keeper: Arc<Keeper>) {
    let (mut tasks, mut told) = (JoinSet::new(), BTreeMap::<String, AbortHandle>::new());
    loop {
        let seats =
            context.node.roster.lineup.get().into_iter().flat_map(|it| it.lineup.members).take(MAX_SEATS);
        let wanted = Vec::from_iter(
            context.sources.iter().filter_map(Source::link).chain(seats.map(|seat| seat.feed)),
        );
        told.extract_if(.., |address, task| task.is_finished() || !wanted.contains(address))
            .for_each(|(_, task)| task.abort());
        while tasks.try_join_next().is_some() {}
        for address in wanted {
            let (node, keeper) = (context.node.clone(), keeper.clone());
            let tell = |address: &String| {
                let address = address.clone();
                tasks.spawn(async move { keep_telling(&node, &keeper, &address).await })
            };
            told.entry(address).or_insert_with_key(tell);
        }
        sleep(REDIAL).await;
    }
}

async fn keep_telling(node: &Node, keeper: &Keeper, address: &str) -> Result<Infallible, CallError> {
    let (mut socket, mut stored) =
        (Socket::Left(node.connect(address, false).await?), node.stored.subscribe());
    // The stored epochs are of this timeline, or of a later one.
    let mut timeline = Timeline(0);
    loop {
        let epochs = *stored.borrow_and_update();
        if !keeper.confirms(timeline) {
            timeline = epochs.and_then(|epochs| timeline_of(node, &epochs)).unwrap_or(timeline);
        }
        if let Some(epochs) = epochs.filter(|_| keeper.confirms(timeline)) {
            ask(&mut socket, &Request::Synced(Synced { epochs, unused: String::new() }.into())).await?;
        }
        timeout(REPEAT_EVERY, stored.changed()).await.ok();
    }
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
