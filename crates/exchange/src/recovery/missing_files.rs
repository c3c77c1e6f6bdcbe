//! Fetches the history that a node lacks, across gaps too.
//!
//! Each page file is proven by the next, so the newest head proves nothing before a page that nobody has any more, as
//! after a restore from a backup older than the relays' history. A member takes the files at a gap's edge from another
//! member, over their authenticated link. Those prove all earlier ones, which come from the feed as usual.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use serde::Serialize;
use tickproof_core::codec::Encoded;
use tickproof_core::{MS, SECOND};
use tickproof_feed::Filler;
use tickproof_feed::wire::endpoint;
use tickproof_forest::{FileId, View};
use tickproof_protocol::Backoff;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::holding::{Holder, Holding, own_holding, seek};
use crate::member::{Member, Members, NodeId};
use crate::peer::{GREETING_TIME, Peer, Service};
use crate::recovery::brinks;
use crate::recovery::questions::Question;
use crate::recovery::state::Recovery;
use crate::shared::Shared;

/// The pause between two looks while files are missing. A gap may last for ever, and finding its edges takes time in
/// proportion to its length. The longest is well within the time for which `members replace` waits.
const LOOK_EVERY: Backoff = Backoff { first: 250 * MS, longest: 30 * SECOND };

/// How long a member has to read one file, before it starts to send it.
pub(crate) const FILE_TIME: Duration = Duration::from_secs(100);

/// How long the members' feeds have to supply a file, before it is asked for over the members' own links.
const FEED_TIME: Duration = Duration::from_secs(5);

/// Sent as the value inside, since the asker knows its type.
#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum Answer {
    Stranded(Bytes),
    File(Holding),
    Retention(Option<u64>),
    Outages(Bytes),
    Room(bool),
    Issues(BTreeMap<String, u64>),
    Brink(Option<Bytes>),
}

pub(crate) async fn answer(shared: &Shared, question: Question) -> Result<Answer> {
    let (node, outlet) = (&shared.recovery, &shared.outlet);
    match question {
        Question::Stranded => {
            let view = outlet.view().context("starting")?;
            let list = spawn_blocking(move || view.archive().stranded(&view).to_bytes()).await?;
            Ok(Answer::Stranded(list.into()))
        }
        Question::File(id) => own_holding(outlet, FileId::from_bytes(&id)?).await.map(Answer::File),
        Question::Issues => Ok(Answer::Issues(outlet.server.issues())),
        Question::Brink(wanted) => brinks::lend(outlet, wanted).await.map(Answer::Brink),
        Question::Outages => {
            Ok(Answer::Outages(outlet.view().context("starting")?.archive().outages().into()))
        }
        Question::Room => crate::kept::has_room(node).await.map(Answer::Room),
        Question::Retention => Ok(Answer::Retention(node.retentions.own_s)),
    }
}

impl Holder for Peer {
    async fn holding(&mut self, id: FileId) -> Result<Holding> {
        let holding = self.call(&Question::File(id.to_bytes()), FILE_TIME).await;
        holding.with_context(|| format!("exchange-{}", self.id))
    }
}

/// Keeps the node's history complete, from whoever the other members are and the operator's own relays, and failing them
/// from the listed relays. It also tells the feed who the members are.
pub(crate) async fn fill(node: &Recovery) {
    let (server, mut members) = (&node.outlet.server, node.consensus.members());
    loop {
        let Members { addresses: mut others, voters, .. } = members.borrow_and_update().clone();
        if !voters.is_empty() {
            // In the order in which a replacement writes them to the feed file.
            let feeds = others.iter().filter(|(id, _)| voters.contains(id)).map(|(_, member)| &member.feed);
            node.outlet.set_members(feeds.cloned().collect());
        }
        others.remove(&node.dialer.id);
        let (relays_changed, relays) = (node.relays.changed(), node.relays.asked());
        let archive = node.relays.named().archive;
        let own = node.relays.upstreams.iter().chain(&archive).filter(|relay| relays.contains(*relay));
        let sources =
            others.values().map(|member| &member.feed).chain(own).map(|it| endpoint(it).into()).collect();
        let filler = server.fill(sources, relays.into_iter().collect());
        others.retain(|id, _| voters.contains(id));
        tokio::select! {
            changed = members.changed() => if changed.is_err() { return },
            () = relays_changed => {}
            () = node.files_came.notified() => {}
            () = bridge(node, &others, &filler) => {}
            () = brinks::keep(node, &others) => {}
        }
    }
}

/// Fetches the files at the edges of gaps, and leaves the rest to `filler`. It never ends.
async fn bridge(
    Recovery { outlet, dialer, .. }: &Recovery,
    others: &BTreeMap<NodeId, Member>,
    filler: &Filler,
) {
    let (mut looks, mut moved) = (0u32, (0, Instant::now()));
    loop {
        sleep(Duration::from_nanos(LOOK_EVERY.pause(looks, rand::random()) as u64)).await;
        let Some(view) = outlet.view().filter(|_| outlet.missing_files() > 0) else {
            looks = 0;
            continue;
        };
        looks = looks.saturating_add(1);
        let mut peers =
            Vec::from_iter(others.iter().map(|(id, member)| dialer.peer(*id, member, Service::Gaps)));
        let mut has_taken = false;
        for id in stranded(&mut peers).await {
            match take(&view, id, &mut peers).await {
                Ok(taken) => has_taken |= taken,
                Err(error) => tracing::warn!(%id, "cannot copy a file from before a gap: {error:#}"),
            }
        }
        if moved.0 != outlet.missing_files() || looks == 1 {
            moved = (outlet.missing_files(), Instant::now());
        } else if moved.1.elapsed() >= FEED_TIME {
            has_taken |= copy_provable(&view, &mut peers).await;
        }
        if has_taken {
            filler.look_again();
        }
    }
}

/// Stores each missing file that the view proves and a member has, as when a firewall closes their feeds to each other.
async fn copy_provable(view: &Arc<View>, peers: &mut [Peer]) -> bool {
    let (mut has_taken, archive) = (false, view.archive());
    for id in archive.missing(view) {
        if archive.has(id) || archive.is_missing(view, id.prover()) {
            continue;
        }
        let import = |bytes: Bytes| {
            let view = view.clone();
            async move { Ok(spawn_blocking(move || view.archive().import(&view, id, &bytes)).await??) }
        };
        match seek(peers, id, import).await {
            Ok(holding) => has_taken |= holding == Holding::Has(()),
            Err(_) => break,
        }
    }
    has_taken
}

/// The files that any of the members who answer holds without their provers.
async fn stranded(peers: &mut [Peer]) -> BTreeSet<FileId> {
    let lists = peers.iter_mut().map(|peer| peer.call::<Bytes>(&Question::Stranded, GREETING_TIME));
    join_all(lists).await.into_iter().flatten().flat_map(|list| Vec::from_bytes(&list)).flatten().collect()
}

/// Stores a member's copy of a file, unless this node has it, keeps none so old, or can get a proof of it.
async fn take(view: &Arc<View>, id: FileId, peers: &mut [Peer]) -> Result<bool> {
    let archive = view.archive();
    if archive.has(id) || archive.has(id.prover()) || id.page < archive.oldest(id.kind) {
        return Ok(false);
    }
    // A member that is only catching up has gaps too, and a hash is better than its word.
    if seek(peers, id.prover(), |_| ready(Ok(()))).await? == Holding::Has(()) {
        return Ok(false);
    }
    let import = |bytes: Bytes| {
        let view = view.clone();
        async move { Ok(spawn_blocking(move || view.archive().import_from_member(&view, id, &bytes)).await??) }
    };
    let is_taken = seek(peers, id, import).await? == Holding::Has(());
    if is_taken {
        tracing::info!(%id, "copied a file from before a gap, on a member's word");
    }
    Ok(is_taken)
}
