//! Copies [brinks](tickproof_forest::Archive::keep_brink), old heads and the keys of recoveries to new members and to backups. A member vouches for
//! each that it holds, so they come only from another member, over an authenticated link.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tickproof_core::codec::Encoded;
use tickproof_core::{Digest, Epoch};
use tickproof_forest::View;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::member::{Member, NodeId};
use crate::outlet::Outlet;
use crate::peer::{Peer, Service};
use crate::recovery::missing_files::FILE_TIME;
use crate::recovery::questions::Question;
use crate::recovery::state::Recovery;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A member that has joined lacks the old heads of pages that the others delete a little later.
const ASK_AGAIN: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Wanted {
    /// A brink that the asker lacks, given the epoch with which its history ends and the last epochs of its brinks.
    Brink(Epoch, Vec<Epoch>),
    /// The list of the files of [old heads](tickproof_forest::Archive::old_heads).
    ListOfHeads,
    /// The one that starts with this page.
    Heads(u64),
    /// The [keys that have started timelines](View::read_branches).
    Branches,
}

/// The contents of what is wanted of this node.
pub(crate) async fn lend(outlet: &Outlet, wanted: Wanted) -> Result<Option<Bytes>> {
    let view = outlet.view().filter(|_| outlet.is_serving()).context("starting")?;
    let read = move || match wanted {
        Wanted::Brink(end, held) => {
            let lacked = view.archive().brinks(&view).into_iter().map(|head| head.epoch);
            lacked
                .filter(|last| *last < end && !held.contains(last))
                .find_map(|last| view.archive().export_brink(last))
        }
        Wanted::Branches => Some(view.read_branches().to_bytes()),
        Wanted::ListOfHeads => postcard::to_stdvec(&view.archive().old_heads()).ok(),
        Wanted::Heads(first_page) => Some(view.archive().export_old_heads(first_page)),
    };
    Ok(spawn_blocking(read).await?.map(Bytes::from))
}

/// A way to ask one member to [`lend`].
pub(crate) trait Lender {
    fn borrow(&mut self, wanted: Wanted) -> impl Future<Output = Result<Option<Bytes>>> + Send;
}

impl Lender for Peer {
    async fn borrow(&mut self, wanted: Wanted) -> Result<Option<Bytes>> {
        self.call(&Question::Brink(wanted), FILE_TIME).await
    }
}

/// Stores the brinks, the old heads and the keys that a `member` has, and says whether it has answered.
pub(crate) async fn copy(view: &Arc<View>, member: &mut impl Lender) -> Result<bool> {
    Ok(copy_brinks(view, member).await?
        && copy_old_heads(view, member).await?
        && copy_branches(view, member).await?)
}

async fn copy_branches(view: &Arc<View>, member: &mut impl Lender) -> Result<bool> {
    let Ok(Some(keys)) = member.borrow(Wanted::Branches).await else { return Ok(false) };
    let archive = view.archive().clone();
    archive.merge_branches(&Vec::from_bytes(&keys)?);
    spawn_blocking(move || archive.store_branches()).await?.context("cannot store the keys of recoveries")?;
    Ok(true)
}

async fn copy_old_heads(view: &Arc<View>, member: &mut impl Lender) -> Result<bool> {
    let Ok(Some(list)) = member.borrow(Wanted::ListOfHeads).await else { return Ok(false) };
    let (theirs, own): (BTreeMap<u64, Digest>, _) = (postcard::from_bytes(&list)?, view.clone());
    let ours = spawn_blocking(move || own.archive().old_heads()).await?;
    for (first_page, digest) in theirs {
        if ours.get(&first_page) != Some(&digest) {
            let Ok(Some(contents)) = member.borrow(Wanted::Heads(first_page)).await else { return Ok(false) };
            let view = view.clone();
            let store = move || view.archive().merge_old_heads(first_page, &contents);
            spawn_blocking(store).await?.context("cannot store the heads of deleted pages")?;
        }
    }
    Ok(true)
}

async fn copy_brinks(view: &Arc<View>, member: &mut impl Lender) -> Result<bool> {
    let own = view.clone();
    let held = spawn_blocking(move || own.archive().brinks(&own)).await?;
    let mut held = Vec::from_iter(held.iter().map(|head| head.epoch));
    loop {
        let contents = match member.borrow(Wanted::Brink(view.end(), held.clone())).await {
            Ok(Some(contents)) => contents,
            answer => return Ok(answer.is_ok()),
        };
        let view = view.clone();
        let store = move || -> Result<Epoch> {
            let brink = view.at_brink(&contents)?;
            if brink.parts_from(&view).is_none() {
                view.archive().keep_brink(&brink).context("cannot store the state before a gap")?;
            }
            Ok(Epoch(brink.end().0 - 1))
        };
        held.push(spawn_blocking(store).await??);
    }
}

/// Asks each of the `others` once for each key and stint, since a recovery changes both, and again from time to time. It never ends.
pub(crate) async fn keep(node: &Recovery, others: &BTreeMap<NodeId, Member>) {
    let follow = async |(id, member): (&NodeId, &Member)| {
        let mut answered: Option<(_, Instant)> = None;
        loop {
            sleep(LOOK_EVERY).await;
            let is_due = |view: &Arc<View>| {
                answered.is_none_or(|(era, at)| era != view.era() || at.elapsed() > ASK_AGAIN)
            };
            if let Some(view) = node.outlet.view().filter(is_due) {
                match copy(&view, &mut node.dialer.peer(*id, member, Service::Gaps)).await {
                    Ok(has_answered) => answered = has_answered.then(|| (view.era(), Instant::now())),
                    Err(error) => tracing::warn!("cannot copy from exchange-{id}: {error:#}"),
                }
            }
        }
    };
    join_all(others.iter().map(follow)).await;
    std::future::pending().await
}
