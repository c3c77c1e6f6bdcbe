//! Asks a node's sources for one file, and judges by their answers whether it is still to be had.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tickproof_forest::{FileId, ForestError, Kind, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::RECENT_PAGES;
use crate::caller::{MAX_DATA_BYTES, Source, hear};
use crate::node::Node;
use crate::wire::web::Socket;
use crate::wire::{CallError, Lack, Refusal, Reply, Request, unpack, unpacking, write_frame};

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

/// What a source has said of a file that it did not give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Word {
    /// Nothing final.
    Pending,
    /// A member's is final. A relay says that while it still asks the exchange.
    Missing,
    Expired,
    /// It is this node itself.
    Void,
}

pub(super) struct Fetcher {
    node: Arc<Node>,
    sources: Arc<[Source]>,
    /// Whether each has said that it is an exchange node.
    are_members: Vec<AtomicBool>,
}

impl Fetcher {
    pub fn new(node: Arc<Node>, sources: Arc<[Source]>) -> Self {
        Self { node, are_members: sources.iter().map(|_| false.into()).collect(), sources }
    }

    /// What became of `id`, and of any files that came with it.
    pub async fn fetch(&self, view: &Arc<View>, id: FileId) -> Vec<(FileId, Outcome)> {
        if view.archive().is_set_aside(id) {
            let view = view.clone();
            if let Ok(Ok(true)) = spawn_blocking(move || view.archive().reclaim(&view, id)).await {
                return vec![(id, Outcome::Filled)];
            }
        }
        let (outcome, small_from) = self.fetch_one(view, id).await;
        if id.kind == Kind::Page
            && matches!(outcome, Outcome::Lacking | Outcome::Expired)
            && self.node.is_archive()
        {
            if self.rebuild(view, id).await {
                return vec![(id, Outcome::Filled)];
            }
            self.cross_gap(view, id).await;
        }
        let may_mend = outcome != Outcome::Filled && view.archive().has_failed_to_read(id);
        let mut outcomes = vec![(id, if may_mend { Outcome::Later } else { outcome })];
        if let Some(index) = small_from.filter(|_| id.kind == Kind::Page) {
            _ = timeout(RUN_TIME, self.fetch_run(view, id, &self.sources[index], &mut outcomes)).await;
        }
        outcomes
    }

    /// Makes a page's file again from a milestone and the trades since. Says whether it is there now.
    async fn rebuild(&self, view: &Arc<View>, id: FileId) -> bool {
        let own = view.clone();
        let Ok(Some(mut built)) = spawn_blocking(move || own.archive().milestone_before(&own, id.page)).await
        else {
            return false;
        };
        tracing::warn!(%id, from_epoch = built.end().0, "no upstream has a history file, so it is being rebuilt");
        while built.end().0 / PAGE_EPOCHS <= id.page {
            let view = view.clone();
            let Ok(Ok(next)) = spawn_blocking(move || view.archive().rebuild_held(&view, &built)).await
            else {
                break;
            };
            built = next;
        }
        // Earlier pages may have been made on the way.
        self.node.gap.notify_one();
        view.archive().has(id)
    }

    /// Takes from a member the last page before the gap that ends with `id`. That proves all earlier files.
    async fn cross_gap(&self, view: &Arc<View>, id: FileId) {
        let Some(run) = view.archive().missing_runs(view).get(&id).cloned() else { return };
        for source in self.sources.iter().filter(|source| source.is_linked()) {
            let call = source.call(&self.node, &Request::Edge(run.clone())).await;
            let (Ok(Reply::Edge(edge)), view) = (call, view.clone()) else { continue };
            let store = move || {
                edge.check(&view)?;
                view.archive().import_from_member(&view, edge.id, &unpack(&edge.packed, MAX_DATA_BYTES)?)
            };
            if let Ok(Ok(())) = spawn_blocking(store).await {
                return self.node.gap.notify_one();
            }
        }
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
        let words = &Mutex::new(vec![Word::Pending; sources.len()]);
        // An exchange node may have yet to write the newest pages.
        let is_written = id.page + RECENT_PAGES < view.end().0 / PAGE_EPOCHS;
        let attempt = |index: usize| async move {
            let source = &sources[index];
            let reply = source.call(node, &Request::File(id)).await;
            if let Err(CallError::Refused(Refusal::Itself)) = reply {
                words.lock()[index] = Word::Void;
            }
            let packed = match reply.ok()? {
                Reply::Data(packed) => packed,
                Reply::Lacking(lack) => {
                    let word = match lack {
                        Lack::Expired => Word::Expired,
                        Lack::Missing if is_written => Word::Missing,
                        _ => Word::Pending,
                    };
                    words.lock()[index] = word;
                    return None;
                }
                _ => Bytes::new(),
            };
            let is_small = packed.len() < SMALL_BYTES;
            let outcome = self.store(view, id, source, packed).await?;
            Some((outcome, (is_small && outcome == Outcome::Filled).then_some(index)))
        };
        if let Some(outcome) = Source::first_of(sources, attempt).await {
            return outcome;
        }
        let words =
            Vec::from_iter(words.lock().iter().copied().enumerate().filter(|(at, _)| !sources[*at].spare));
        // Each is asked for its depth once, since two answers may differ.
        let needs_depths = words.iter().any(|(_, word)| *word == Word::Missing);
        let place = async |(index, word)| (word, if needs_depths { self.depth(index).await } else { None });
        let words = join_all(words.into_iter().map(place)).await;
        let own = node.standing.lock().depth;
        (judge(&words, own), None)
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

    /// A source's hops from the exchange, if it answers. A member's sources all count as members.
    async fn depth(&self, index: usize) -> Option<Option<u8>> {
        if self.node.is_member() || self.are_members[index].load(Relaxed) {
            return Some(Some(0));
        }
        let depth = self.sources[index].depth(&self.node).await?;
        self.are_members[index].store(depth == Some(0), Relaxed);
        Some(depth)
    }
}

fn import(view: &View, id: FileId, packed: &[u8]) -> Result<(), ForestError> {
    let bytes = unpack(packed, UNVETTED_BYTES).or_else(|_| {
        view.archive().vet(view, id, unpacking(packed)?)?;
        Ok::<_, ForestError>(unpack(packed, MAX_DATA_BYTES)?)
    })?;
    view.archive().import(view, id, &bytes)
}

/// What follows from the sources' words and depths, at a node with its `own` depth. A relay that is no nearer to the exchange
/// may be waiting for this node in turn, so its `Missing` does not count.
fn judge(words: &[(Word, Option<Option<u8>>)], own: Option<u8>) -> Outcome {
    let has_a_way = words.iter().any(|(word, depth)| *word != Word::Void && depth.flatten().is_some());
    let weigh = |&(word, depth): &(Word, Option<Option<u8>>)| match (word, depth, own) {
        (Word::Void, ..) => None,
        (Word::Missing, Some(Some(0)), _) => Some(word),
        (Word::Missing, Some(Some(depth)), Some(own)) if depth >= own => None,
        // The two may follow each other, which nothing ends while the feed stands still.
        (Word::Missing, Some(None), None) if has_a_way => None,
        (Word::Missing, ..) => Some(Word::Pending),
        _ => Some(word),
    };
    let words = Vec::from_iter(words.iter().filter_map(weigh));
    if 2 * words.iter().filter(|word| **word == Word::Expired).count() > words.len() {
        Outcome::Expired
    } else if words.contains(&Word::Pending) {
        Outcome::Later
    } else {
        Outcome::Lacking
    }
}

#[test]
fn a_relay_with_no_depth_takes_a_file_for_gone_only_on_a_final_word() {
    let depths = [None, Some(None), Some(Some(0)), Some(Some(1))];
    let said = || {
        [Word::Pending, Word::Missing, Word::Expired].into_iter().flat_map(|word| depths.map(|it| (word, it)))
    };
    for words in said().flat_map(|a| said().map(move |b| vec![a, b]).chain([vec![a]])) {
        let is_final = |it: &(Word, _)| it.0 == Word::Expired || *it == (Word::Missing, Some(Some(0)));
        assert!(judge(&words, None) == Outcome::Later || words.iter().any(is_final), "{words:?}");
    }
    assert_eq!(judge(&[(Word::Missing, Some(None)), (Word::Missing, Some(Some(0)))], None), Outcome::Lacking);
}
