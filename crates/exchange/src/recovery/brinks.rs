//! Copies [brinks](tickproof_forest::Archive::keep_brink) to new members and to backups. A member vouches for each that it
//! holds, so they come only from another member, over an authenticated link.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use tickproof_core::Epoch;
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

/// What the asker has: the epoch with which its history ends, and the last epochs of its brinks.
pub(crate) type Held = (Epoch, Vec<Epoch>);

/// The contents of a brink of this node's history that the asker lacks.
pub(crate) async fn next_lacked(outlet: &Outlet, (end, held): Held) -> Result<Option<Bytes>> {
    let view = outlet.view().filter(|_| outlet.is_serving()).context("starting")?;
    let read = move || {
        let lacked = view.archive().brinks(&view).into_iter().map(|head| head.epoch);
        lacked
            .filter(|last| *last < end && !held.contains(last))
            .find_map(|last| view.archive().export_brink(last))
    };
    Ok(spawn_blocking(read).await?.map(Bytes::from))
}

/// A way to ask one member for its [`next_lacked`].
pub(crate) trait Lender {
    fn brink(&mut self, held: Held) -> impl Future<Output = Result<Option<Bytes>>> + Send;
}

impl Lender for Peer {
    async fn brink(&mut self, held: Held) -> Result<Option<Bytes>> {
        self.call(&Question::Brink(held), FILE_TIME).await
    }
}

/// Stores the brinks that a `member` has, and says whether it has answered.
pub(crate) async fn copy(view: &Arc<View>, member: &mut impl Lender) -> Result<bool> {
    let own = view.clone();
    let held = spawn_blocking(move || own.archive().brinks(&own)).await?;
    let mut held = Vec::from_iter(held.iter().map(|head| head.epoch));
    loop {
        let contents = match member.brink((view.end(), held.clone())).await {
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

/// Asks each of the `others` once for each key and stint, since a recovery changes both. It never ends.
pub(crate) async fn keep(node: &Recovery, others: &BTreeMap<NodeId, Member>) {
    let follow = async |(id, member): (&NodeId, &Member)| {
        let mut answered = None;
        loop {
            sleep(LOOK_EVERY).await;
            if let Some(view) = node.outlet.view().filter(|view| answered != Some(view.era())) {
                match copy(&view, &mut node.dialer.peer(*id, member, Service::Gaps)).await {
                    Ok(has_answered) => answered = has_answered.then(|| view.era()),
                    Err(error) => tracing::warn!("cannot copy from exchange-{id}: {error:#}"),
                }
            }
        }
    };
    join_all(others.iter().map(follow)).await;
    std::future::pending().await
}
