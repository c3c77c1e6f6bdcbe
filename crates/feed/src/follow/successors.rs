//! Learns who has taken the place of the feed file's upstreams, so that a relay outlives the members that it started with.
//!
//! Nothing signs this, and an upstream needs no trust. A successor is only dialled in turn with the address that it stands
//! in for, so a false one cuts nobody off.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tickproof_disk::{Readers, RealDisk, replace};
use tickproof_protocol::RelayList;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::context::{Context, Done};
use crate::caller::Source;
use crate::wire::{Reply, Request};

/// The last answer, an address on each line.
const FILE: &str = "upstreams.txt";
/// The pause between calls while an upstream has no link, and how many of those pass between calls otherwise.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSES_WHILE_WELL: usize = 10;
/// Far more than any feed has.
const MAX_UPSTREAMS: usize = 64;

pub(super) async fn keep(context: Arc<Context>, dir: PathBuf) {
    let (Context { node, sources, .. }, path) = (&*context, dir.join(FILE));
    let stored = std::fs::read_to_string(&path).unwrap_or_default();
    adopt(&context, Vec::from_iter(stored.lines().map(String::from)));
    for turn in 0.. {
        sleep(PAUSE).await;
        let linked = Vec::from_iter(sources.iter().filter(|source| source.is_linked()));
        if linked.is_empty() || (linked.len() == sources.len() && turn % PAUSES_WHILE_WELL > 0) {
            continue;
        }
        let source = linked[rand::random_range(0..linked.len())];
        // An older release hangs up, which must not count against it.
        let call = Source::new(source.address(), false);
        if let Ok(Ok(Reply::Upstreams(upstreams))) =
            timeout(2 * PAUSE, call.call(node, &Request::Upstreams)).await
            && upstreams.contains(&call.address())
            && adopt(&context, upstreams)
        {
            let (path, lines) = (path.clone(), node.upstreams().join("\n"));
            let write = move || replace(&RealDisk, &path, lines.as_bytes(), Readers::All);
            if let Ok(Err(error)) = spawn_blocking(write).await {
                tracing::warn!(%error, "cannot store the upstreams");
            }
        }
    }
}

/// Gives each source that `upstreams` lacks one that no source has. Says whether they are new.
fn adopt(Context { node, sources, done, .. }: &Context, upstreams: Vec<String>) -> bool {
    let is_sound = |address: &String| {
        address.len() <= RelayList::MAX_ADDRESS_BYTES && !address.contains(char::is_control)
    };
    if !(1..=MAX_UPSTREAMS).contains(&upstreams.len())
        || !upstreams.iter().all(is_sound)
        || upstreams == node.upstreams()
    {
        return false;
    }
    let gone = Vec::from_iter(sources.iter().filter(|source| !upstreams.iter().any(|it| source.is_at(it))));
    let new = Vec::from_iter(upstreams.iter().filter(|it| !sources.iter().any(|source| source.is_at(it))));
    for (source, successor) in gone.into_iter().zip(new) {
        tracing::info!(upstream = source.address(), successor, "an upstream has been replaced");
        source.set_successor(successor.clone());
    }
    node.set_upstreams(upstreams);
    _ = done.send(Done::Upstreams);
    true
}
