//! Fetches the history files that a node's archive lacks.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_forest::{FileId, ForestError, Kind, View};
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use crate::caller::{Callee, Caller};
use crate::search::Search;
use crate::server::Shared;
use crate::wire::{Hello, Lack, Reply, Request};

/// Files fetched at once. Checking one takes a core, which subscribers need too.
const MAX_FETCHES: usize = 3;
/// How often the archive is asked what it lacks, which is also how soon damage is repaired unasked.
const SCAN_EVERY: Duration = Duration::from_millis(500);
/// The pause before a file that nobody gave is tried again. It doubles, unless a subscriber waits.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
/// How long a relay that lied or did not answer is left out.
const SHUN: Duration = Duration::from_secs(10);
/// Files that may be wanted ahead of the rest.
const MAX_WANTED: usize = 4096;

/// Repairs and completes a node's archive until it is dropped: pages and trades, newest first.
pub struct Filler {
    pub(crate) work: Arc<Work>,
    task: AbortHandle,
}

/// A file, ordered so that the newest is the greatest and a page comes before its trades.
type Key = (u64, bool);

fn key(id: FileId) -> Key {
    (id.page, id.kind == Kind::Page)
}

#[derive(Default)]
pub(crate) struct Work {
    state: Mutex<State>,
    stirred: Notify,
}

#[derive(Default)]
struct State {
    /// Whom to ask, in order.
    sources: Vec<Callee>,
    shunned: HashMap<Arc<str>, Instant>,
    missing: BTreeSet<Key>,
    wanted: BTreeSet<Key>,
    fetching: BTreeSet<Key>,
    setbacks: HashMap<Key, Setback>,
    scan_at: Option<Instant>,
}

struct Setback {
    at: Instant,
    pause: Duration,
    expired: bool,
}

enum Outcome {
    Filled,
    /// Some source may have it soon.
    Later,
    /// No source had it, and every configured upstream said that it has expired.
    Expired,
}

impl Filler {
    pub(crate) fn start(
        shared: Arc<Shared>,
        runtime: &tokio::runtime::Handle,
        hello: Hello,
        on_filled: impl Fn() + Send + 'static,
    ) -> Self {
        let work = Arc::new(Work::default());
        let task = runtime.spawn(run(shared, work.clone(), hello, on_filled)).abort_handle();
        Self { work, task }
    }

    /// Fetches `id` before the rest. False if the upstreams have said that it has expired.
    pub fn want(&self, id: FileId) -> bool {
        let mut state = self.work.state.lock();
        if state.wanted.len() < MAX_WANTED && state.wanted.insert(key(id)) {
            if !state.missing.contains(&key(id)) {
                state.scan_at = None;
            }
            self.work.stirred.notify_one();
        }
        let expired = |key: &Key| state.setbacks.get(key).is_some_and(|setback| setback.expired);
        !expired(&key(id)) && !state.missing.range(key(id)..).filter(|key| key.1).any(expired)
    }
}

impl Drop for Filler {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Work {
    pub fn set_sources(&self, sources: Vec<Callee>) {
        self.state.lock().sources = sources;
    }

    /// Looks at the archive again at once, because it has been replaced.
    pub fn rescan(&self) {
        self.state.lock().scan_at = None;
        self.stirred.notify_one();
    }

    /// The sources worth asking now.
    pub fn sources(&self) -> Vec<Callee> {
        let State { sources, shunned, .. } = &mut *self.state.lock();
        shunned.retain(|_, until| *until > Instant::now());
        let (last, first): (Vec<_>, Vec<_>) =
            sources.iter().partition(|source| shunned.contains_key(&source.address));
        let last = last
            .into_iter()
            .filter(|source| source.anchor)
            .map(|source| Callee { last_resort: true, ..source.clone() });
        first.into_iter().cloned().chain(last).collect()
    }

    pub fn shun(&self, source: &Callee) {
        self.state.lock().shunned.insert(source.address.clone(), Instant::now() + SHUN);
    }
}

impl State {
    /// The next file to fetch. A page is checked against the page after it, and trades against their page.
    fn pick(&mut self, now: Instant) -> Option<FileId> {
        let ready = |key: &&Key| {
            let needs = if key.1 { (key.0 + 1, true) } else { (key.0, true) };
            let rested = |setback: &Setback| {
                let urgent = !setback.expired && !self.wanted.is_empty();
                now >= setback.at + if urgent { setback.pause.min(SCAN_EVERY) } else { setback.pause }
            };
            !self.missing.contains(&needs)
                && !self.fetching.contains(key)
                && self.setbacks.get(key).is_none_or(rested)
        };
        // Pages are small, and everything older waits for them, so they go before unwanted trades.
        let pages = self.missing.iter().rev().filter(|key| key.1).take(MAX_WANTED);
        let wanted = self.wanted.iter().rev().filter(|key| self.missing.contains(key));
        let (page, is_page) = *wanted.chain(pages).chain(self.missing.iter().rev()).find(ready)?;
        self.fetching.insert((page, is_page));
        Some(FileId { kind: if is_page { Kind::Page } else { Kind::Trades }, page })
    }

    fn scanned(&mut self, missing: Vec<FileId>) {
        self.missing = missing.into_iter().map(key).collect();
        self.wanted.retain(|key| self.missing.contains(key));
        self.setbacks.retain(|key, _| self.missing.contains(key));
    }

    fn finished(&mut self, key: Key, outcome: &Outcome) {
        self.fetching.remove(&key);
        if matches!(outcome, Outcome::Filled) {
            self.missing.remove(&key);
            self.wanted.remove(&key);
            return;
        }
        let expired = matches!(outcome, Outcome::Expired);
        let longest = if expired { LONGEST_PAUSE } else { SHUN / 4 };
        let pause = self.setbacks.get(&key).map_or(FIRST_PAUSE, |last| (last.pause * 2).min(longest));
        self.setbacks.insert(key, Setback { at: Instant::now(), pause, expired });
    }
}

async fn run(shared: Arc<Shared>, work: Arc<Work>, hello: Hello, on_filled: impl Fn()) {
    let (mut fetches, mut callers) = (JoinSet::new(), Vec::new());
    loop {
        let now = Instant::now();
        if let Some(view) = shared.view() {
            if work.state.lock().scan_at.is_none_or(|at| at <= now) {
                work.state.lock().scan_at = Some(now + SCAN_EVERY);
                let missing = view.archive().missing(&view);
                work.state.lock().scanned(missing);
            }
            let mut state = work.state.lock();
            shared.missing_files.store(state.missing.len(), Relaxed);
            while fetches.len() < MAX_FETCHES
                && let Some(id) = state.pick(now)
            {
                let mut caller = callers.pop().unwrap_or_else(|| Caller::new(hello));
                let (shared, work, view) = (shared.clone(), work.clone(), view.clone());
                fetches
                    .spawn(async move { (id, fetch(&shared, &work, &mut caller, &view, id).await, caller) });
            }
        }
        // A connection left idle would be closed by the other side, and look like a failure.
        callers.clear();
        let idle = work.state.lock().missing.is_empty() && shared.view().is_some();
        tokio::select! {
            Some(Ok((id, outcome, caller))) = fetches.join_next() => {
                work.state.lock().finished(key(id), &outcome);
                callers.push(caller);
                if matches!(outcome, Outcome::Filled) {
                    shared.meters.files_filled.add(1);
                    on_filled();
                }
            }
            () = work.stirred.notified() => {}
            () = sleep(if idle { SCAN_EVERY } else { FIRST_PAUSE }) => {}
        }
    }
}

async fn fetch(shared: &Shared, work: &Work, caller: &mut Caller, view: &Arc<View>, id: FileId) -> Outcome {
    let mut expired = work.sources().iter().any(|source| source.anchor);
    let mut search = Search::new(work, Request::File(id));
    while let Some((source, reply)) = search.next(caller).await {
        expired &= !source.anchor || matches!(reply, Ok(Reply::Lacking(Lack::Expired)));
        let fault = match reply {
            Ok(Reply::Lacking(_)) => continue,
            Ok(Reply::Data(bytes)) => {
                let view = view.clone();
                match spawn_blocking(move || view.archive().import(&view, id, &bytes)).await {
                    Ok(Ok(())) => return Outcome::Filled,
                    Ok(Err(error @ ForestError::Rejected(_))) => {
                        shared.meters.lies.add(1);
                        tracing::warn!(source = &*source.address, %id, %error, "a history file failed its check");
                        error.to_string()
                    }
                    Ok(Err(error)) => {
                        tracing::warn!(%id, %error, "cannot store a history file");
                        return Outcome::Later;
                    }
                    Err(_) => return Outcome::Later,
                }
            }
            Ok(_) => "the answer is no file".into(),
            Err(error) => error.to_string(),
        };
        tracing::debug!(source = &*source.address, %id, fault, "a fetch failed");
        work.shun(&source);
    }
    if expired { Outcome::Expired } else { Outcome::Later }
}
