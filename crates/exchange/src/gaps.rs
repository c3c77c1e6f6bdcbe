//! Fetches the history that a node lacks, across gaps too.
//!
//! Each page file is proven by the next, so the newest head proves nothing before a page that nobody has any more, as
//! after a restore from a backup older than the relays' history. A member takes the files at a gap's edge from another
//! member, over their authenticated link. Those prove all earlier ones, which come from the feed as usual.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tickproof_core::codec::Encoded;
use tickproof_core::{MS, SECOND};
use tickproof_feed::Filler;
use tickproof_forest::{FileId, View};
use tickproof_protocol::Backoff;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::member::{Member, NodeId};
use crate::outlet::Outlet;
use crate::peer::{GREETING_TIME, Peer, Service};
use crate::shared::Shared;

/// The pause between two looks while files are missing. A gap may last for ever, and finding its edges takes time in
/// proportion to its length. The longest is well within the time for which `members replace` waits.
const LOOK_EVERY: Backoff = Backoff { first: 250 * MS, longest: 30 * SECOND };

/// How long a member has to send one file: the largest, at 16 MB/s.
const FILE_TIME: Duration = Duration::from_secs(100);

/// What a member is asked, with each [`FileId`] encoded.
#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// Answered by the encoded list of the files that it holds without their provers.
    Stranded,
    /// Answered by the file, or by nothing if it lacks that.
    File(Vec<u8>),
}

pub(crate) async fn answer(outlet: &Outlet, question: Question) -> Result<Bytes> {
    let view = outlet.view().context("starting")?;
    let read = move || match question {
        Question::Stranded => Ok(view.archive().stranded(&view).to_bytes().into()),
        Question::File(id) => Ok(view.archive().export(FileId::from_bytes(&id)?).unwrap_or_default().into()),
    };
    spawn_blocking(read).await?
}

/// Keeps the node's history complete, from whoever the other members are and the operator's own relays, and failing them
/// from the listed relays.
pub(crate) async fn fill(shared: &Shared) {
    let (server, mut members) = (&shared.outlet.server, shared.consensus.members());
    loop {
        let mut others = members.borrow_and_update().addresses.clone();
        others.remove(&shared.id);
        let sources = others.values().map(|member| &member.feed).chain(&shared.upstreams).cloned();
        let (relays_changed, filler) = (server.relays_changed(), server.fill(sources.collect()));
        tokio::select! {
            changed = members.changed() => if changed.is_err() { return },
            () = relays_changed => {}
            () = bridge(shared, &others, &filler) => {}
        }
    }
}

/// Fetches the files at the edges of gaps, and leaves the rest to `filler`. It never ends.
async fn bridge(Shared { outlet, dialer, .. }: &Shared, others: &BTreeMap<NodeId, Member>, filler: &Filler) {
    let mut looks = 0u32;
    loop {
        sleep(Duration::from_nanos(LOOK_EVERY.pause(looks, rand::random()) as u64)).await;
        let Some(view) = outlet.view().filter(|_| outlet.missing_files() > 0) else {
            looks = 0;
            continue;
        };
        looks = looks.saturating_add(1);
        let peers = others.iter().map(|(id, member)| dialer.peer(*id, member, Service::Gaps));
        let answers = join_all(peers.map(|mut peer| async {
            let list: Bytes = peer.call(&Question::Stranded, GREETING_TIME).await.ok()?;
            Some((peer, Vec::<FileId>::from_bytes(&list).ok()?))
        }));
        let (mut peers, lists): (Vec<_>, Vec<_>) = answers.await.into_iter().flatten().unzip();
        let mut has_taken = false;
        for (holder, list) in lists.into_iter().enumerate() {
            for id in list {
                match take(&view, id, &mut peers, holder).await {
                    Ok(taken) => has_taken |= taken,
                    Err(error) => tracing::warn!(%id, "cannot copy a file from before a gap: {error:#}"),
                }
            }
        }
        if has_taken {
            filler.look_again();
        }
    }
}

/// Stores the `holder`'s copy of a file, unless this node has it, keeps none so old, or can get a proof of it.
async fn take(view: &Arc<View>, id: FileId, peers: &mut [Peer], holder: usize) -> Result<bool> {
    let archive = view.archive();
    if archive.has(id) || archive.has(id.prover()) || id.page < archive.oldest(id.kind) {
        return Ok(false);
    }
    // A member that is only catching up has gaps too, and its old files may be of a history that was given up.
    // One that fails to answer has not said that it lacks the proof, so the next look asks again.
    for peer in peers.iter_mut() {
        if !fetch(peer, id.prover()).await?.is_empty() {
            return Ok(false);
        }
    }
    let (bytes, view) = (fetch(&mut peers[holder], id).await?, view.clone());
    spawn_blocking(move || view.archive().import_from_member(&view, id, &bytes)).await??;
    tracing::info!(%id, from = peers[holder].id, "copied a file from before a gap, on a member's word");
    Ok(true)
}

async fn fetch(peer: &mut Peer, id: FileId) -> Result<Bytes> {
    peer.call(&Question::File(id.to_bytes()), FILE_TIME).await
}
