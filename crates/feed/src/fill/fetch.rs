//! Asks a node's sources for one file, and judges by their answers whether it is still to be had.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::RECENT_PAGES;
use crate::caller::{MAX_DATA_BYTES, Source, hear};
use crate::node::Node;
use crate::wire::web::Socket;
use crate::wire::{Lack, Reply, Request, unpack, unpacking, write_frame};

/// A file that unpacks to more than this is checked as a stream first. A few false bytes can unpack to gigabytes.
const UNVETTED_BYTES: usize = 32 << 20;
/// A page's file that packs to less takes far less than a round trip to send.
const SMALL_BYTES: usize = 16 << 10;
/// How many pages before such a one are called for at once, and how long they may take. Each is proven by the next, and
/// an outage has 27,000 a day.
const RUN_PAGES: usize = 128;
const RUN_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Filled,
    /// Some source may have it soon.
    Later,
    /// No source gave it, and all but the spare ones have said that they do not expect it.
    Lacking,
    /// No source gave it, and a majority of those have said that it has expired.
    Expired,
}

pub(super) struct Fetcher {
    node: Arc<Node>,
    sources: Arc<[Source]>,
    /// Whether each is an exchange node, once it has said.
    are_members: Vec<OnceLock<bool>>,
}

impl Fetcher {
    pub fn new(node: Arc<Node>, sources: Arc<[Source]>) -> Self {
        Self { node, are_members: vec![OnceLock::new(); sources.len()], sources }
    }

    /// What became of `id`, and of any files that came with it.
    pub async fn fetch(&self, view: &Arc<View>, id: FileId) -> Vec<(FileId, Outcome)> {
        let (outcome, small_from) = self.fetch_one(view, id).await;
        let mut outcomes = vec![(id, outcome)];
        if let Some(index) = small_from.filter(|_| id.kind == Kind::Page) {
            _ = timeout(RUN_TIME, self.fetch_run(view, id, &self.sources[index], &mut outcomes)).await;
        }
        outcomes
    }

    /// Calls for the missing pages before `id` together, and notes those that are stored. The rest are left untried.
    async fn fetch_run(
        &self,
        view: &Arc<View>,
        id: FileId,
        source: &Source,
        filled: &mut Vec<(FileId, Outcome)>,
    ) {
        let earlier = (0..id.page).rev().take(RUN_PAGES).map(|page| FileId { page, ..id });
        let run = Vec::from_iter(earlier.take_while(|id| view.archive().is_missing(view, *id)));
        if run.is_empty() {
            return;
        }
        let calls = Vec::from_iter(run.iter().map(|id| Request::File(*id).frame())).concat();
        let talk = async move |socket: &mut Socket| {
            write_frame(socket, &calls).await?;
            let mut is_provable = true;
            for id in run {
                let reply = hear(socket, &Request::File(id)).await?;
                is_provable = match reply {
                    Reply::Data(packed) if is_provable => {
                        self.store(view, id, source, packed).await == Some(Outcome::Filled)
                    }
                    _ => false,
                };
                filled.extend(is_provable.then_some((id, Outcome::Filled)));
            }
            Ok(())
        };
        _ = source.talk(&self.node, talk).await;
    }

    /// Also says which source gave the file, if it was small.
    async fn fetch_one(&self, view: &Arc<View>, id: FileId) -> (Outcome, Option<usize>) {
        let Self { node, sources, .. } = self;
        let denials = &Mutex::new(vec![None; sources.len()]);
        // An exchange node may have yet to write the newest pages.
        let is_written = id.page + RECENT_PAGES < view.end().0 / PAGE_EPOCHS;
        let attempt = |index: usize| async move {
            let source = &sources[index];
            let packed = match source.call(node, &Request::File(id)).await.ok()? {
                Reply::Data(packed) => packed,
                Reply::Lacking(lack) => {
                    let is_final = lack == Lack::Expired
                        || (lack == Lack::Missing && is_written && self.is_final(index).await);
                    denials.lock()[index] = is_final.then_some(lack);
                    return None;
                }
                _ => Bytes::new(),
            };
            let is_small = packed.len() < SMALL_BYTES;
            let outcome = self.store(view, id, source, packed).await?;
            Some((outcome, (is_small && outcome == Outcome::Filled).then_some(index)))
        };
        let outcome = Source::first_of(sources, attempt).await;
        let denials = denials.lock();
        let keepers = sources.iter().zip(&*denials).filter(|(source, _)| !source.spare);
        outcome.unwrap_or_else(|| (judge(&Vec::from_iter(keepers.map(|(_, denial)| *denial))), None))
    }

    /// Checks and stores what a source has sent. Nothing comes of a false file.
    async fn store(&self, view: &Arc<View>, id: FileId, source: &Source, packed: Bytes) -> Option<Outcome> {
        let view = view.clone();
        match spawn_blocking(move || import(&view, id, &packed)).await.ok()? {
            Ok(()) => Some(Outcome::Filled),
            Err(ForestError::Rejected(rejection)) => source.blame(&self.node, id, rejection),
            Err(error) => {
                tracing::warn!(%id, %error, "cannot store a history file");
                Some(Outcome::Later)
            }
        }
    }

    /// Whether a source's word that a file is missing is its last. A relay says that while it still asks the exchange.
    async fn is_final(&self, index: usize) -> bool {
        if self.node.is_member() {
            return true;
        }
        let (source, known) = (&self.sources[index], &self.are_members[index]);
        if known.get().is_none()
            && let Some(is_member) = source.is_member(&self.node).await
        {
            _ = known.set(is_member);
        }
        known.get() == Some(&true)
    }
}

fn import(view: &View, id: FileId, packed: &[u8]) -> Result<(), ForestError> {
    let bytes = unpack(packed, UNVETTED_BYTES).or_else(|_| {
        view.archive().vet(view, id, unpacking(packed)?)?;
        Ok::<_, ForestError>(unpack(packed, MAX_DATA_BYTES)?)
    })?;
    view.archive().import(view, id, &bytes)
}

/// What follows from each keeper's final denial, if it gave one.
fn judge(denials: &[Option<Lack>]) -> Outcome {
    if 2 * denials.iter().filter(|denial| **denial == Some(Lack::Expired)).count() > denials.len() {
        Outcome::Expired
    } else if denials.iter().all(Option::is_some) {
        Outcome::Lacking
    } else {
        Outcome::Later
    }
}
