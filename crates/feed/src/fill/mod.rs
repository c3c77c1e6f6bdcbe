//! Fetches the history files that a node's archive lacks.

mod brinks;
mod fetch;
mod old_heads;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use futures_util::future::{OptionFuture, join};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tickproof_core::{MS, Nanos, SECOND};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, View, count_files};
use tickproof_protocol::Backoff;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet};

pub(crate) use self::brinks::Brinks;
use self::fetch::{Fetcher, Outcome};
use crate::caller::Source;
use crate::node::Node;
use crate::pace::{now, sleep_until};

/// Files fetched at once. Checking one takes a core, which subscribers need too.
const MAX_FETCHES: usize = 3;
/// How often the archive is asked whether it has lost a file, and the longest pause while a subscriber waits.
const LOOK_EVERY: Nanos = 250 * MS;
/// The pause before a file that nobody gave is tried again, and the same once it has expired everywhere.
const RETRY: [Backoff; 2] =
    [Backoff { first: 100 * MS, longest: 2500 * MS }, Backoff { first: 100 * MS, longest: 300 * SECOND }];
/// Files that may be wanted ahead of the rest.
const MAX_WANTED: usize = 4096;
/// How long a wanted file is awaited before it is [late](Prospect::Late): while no try has failed, and after one has.
const PATIENCE: [Nanos; 2] = [20 * SECOND, 2 * SECOND];
/// The newest pages, which a view has in memory and so never lacks.
pub(crate) const RECENT_PAGES: u64 = 2;

/// What to expect of a missing file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prospect {
    /// It may come at any moment.
    Coming,
    /// It has been wanted for a while. Some upstream may still have it.
    Late,
    /// The upstreams have said that they no longer have it, or a file that it is checked by.
    Gone,
}

/// Repairs and completes a node's archive until it is dropped: pages newest first, and then trades.
pub struct Filler {
    work: Arc<Work>,
    task: AbortHandle,
}

#[derive(Default)]
pub(crate) struct Work {
    state: Mutex<State>,
    stirred: Notify,
}

/// [`FileId`]s sort pages before trades. A new archive lacks millions of files, so those are kept as runs.
#[derive(Default)]
struct State {
    missing: RangeSet<FileId>,
    /// Those of them that could be checked now, as their provers are here, and that have not been asked for.
    untried: RangeSet<FileId>,
    /// With when each was first wanted.
    wanted: BTreeMap<FileId, Nanos>,
    fetching: BTreeSet<FileId>,
    setbacks: HashMap<FileId, Setback>,
    /// The archive's count of losses when it was last scanned, which takes time in proportion to its age.
    scanned: Option<u64>,
    /// The first page that was still in memory at the last look.
    recent: u64,
    /// Whether the oldest trades go first, as at the archive, which must have them before they expire upstream.
    takes_oldest: bool,
    /// The page after the newest trades that have expired upstream.
    expired_end: u64,
}

struct Setback {
    at: Nanos,
    tries: u32,
    outcome: Outcome,
}

impl Filler {
    pub(crate) fn start(
        node: Arc<Node>,
        runtime: &tokio::runtime::Handle,
        sources: Arc<[Source]>,
        on_filled: impl Fn() + Send + 'static,
    ) -> Self {
        let work = Arc::new(Work::default());
        work.state.lock().takes_oldest = node.is_archive();
        *node.filling.lock() = Arc::downgrade(&work);
        // Listed relays keep too little to be worth asking.
        let own = Vec::from_iter(sources.iter().filter(|source| !source.spare).map(Source::address));
        let learning = OptionFuture::from(node.is_member().then(|| old_heads::learn(node.clone(), own)));
        Self {
            task: runtime.spawn(join(run(node, work.clone(), sources, on_filled), learning)).abort_handle(),
            work,
        }
    }

    /// Fetches `id` before the rest.
    pub fn want(&self, id: FileId) -> Prospect {
        let mut state = self.work.state.lock();
        if state.is_gone(id) {
            state.wanted.remove(&id);
            return Prospect::Gone;
        }
        if state.wanted.len() < MAX_WANTED && !state.wanted.contains_key(&id) {
            state.wanted.insert(id, now());
            self.work.stirred.notify_one();
        }
        let patience = PATIENCE[usize::from(state.failures(id).next().is_some())];
        let is_coming = state.wanted.get(&id).is_some_and(|since| now() < since + patience);
        if is_coming { Prospect::Coming } else { Prospect::Late }
    }

    /// Tells it that files have reached the archive by another way.
    pub fn look_again(&self) {
        self.work.state.lock().scanned = None;
        self.work.stirred.notify_one();
    }
}

impl Drop for Filler {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl State {
    fn is_provable(&self, id: FileId) -> bool {
        self.missing.contains(&id) && !self.missing.contains(&id.prover())
    }

    /// How the last tries failed: of the file itself, and of the newest of the missing files by which it is checked.
    fn failures(&self, id: FileId) -> impl Iterator<Item = Outcome> {
        let newest = self.missing.get(&id.prover()).map(last);
        newest.into_iter().chain([id]).filter_map(|id| Some(self.setbacks.get(&id)?.outcome))
    }

    fn is_gone(&self, id: FileId) -> bool {
        self.failures(id).any(|outcome| outcome != Outcome::Later)
    }

    /// The same for a run of missing files, judged by both ends.
    fn are_gone(&self, run: &Range<FileId>) -> bool {
        self.is_gone(run.start) && self.is_gone(last(run))
    }

    /// How many files are missing, without those that it is not owed and that nobody has.
    fn count(&self, view: &View) -> u64 {
        let owed = [Kind::Page, Kind::Trades]
            .map(|kind| FileId { kind, page: view.archive().oldest_owed(view, kind) });
        let spared = self.missing.iter().map(|run| run.start..run.end.min(owed[run.start.kind as usize]));
        count_files(&self.missing)
            - count_files(&spared.filter(|run| !run.is_empty() && self.are_gone(run)).collect())
    }

    fn set_missing(&mut self, missing: RangeSet<FileId>) {
        self.missing = missing;
        self.setbacks.retain(|id, _| self.missing.contains(id));
        self.untried = self.missing.clone();
        for run in self.missing.iter().filter(|run| run.start.kind == Kind::Page) {
            self.untried.remove(Kind::Trades.run(run.start.page..run.end.page));
            self.untried.remove(run.clone());
            self.untried.insert(last(run).alone());
        }
        self.setbacks.keys().chain(&self.fetching).for_each(|id| self.untried.remove(id.alone()));
    }

    /// The oldest untried trades that need not have expired. Where expired ones may go on, it halves their run.
    fn oldest_trades(&self) -> Option<FileId> {
        let run = self.untried.overlapping(Kind::Trades.run(self.expired_end..u64::MAX)).next()?;
        let start = run.start.page.max(self.expired_end);
        let follows_expired = start > 0 && start == self.expired_end;
        Some(FileId { page: if follows_expired { start.midpoint(run.end.page) } else { start }, ..run.start })
    }

    /// The next file to fetch. However many files nobody has, each of the others gets its turn.
    fn pick(&mut self, now: Nanos) -> Option<FileId> {
        let ready = |id: &&FileId| {
            let rested = |Setback { at, tries, outcome }: &Setback| {
                let expired = *outcome == Outcome::Expired;
                let pause = RETRY[usize::from(expired)].pause(*tries, (*at as u32).reverse_bits());
                now >= at + if expired || self.wanted.is_empty() { pause } else { pause.min(LOOK_EVERY) }
            };
            self.is_provable(**id) && !self.fetching.contains(id) && self.setbacks.get(id).is_none_or(rested)
        };
        let untried = |kind| {
            let oldest = self.oldest_trades().filter(|_| self.takes_oldest && kind == Kind::Trades);
            oldest.or_else(|| self.untried.overlapping(Kind::run(kind, 0..u64::MAX)).next_back().map(last))
        };
        let again = |kind| {
            let due = self.setbacks.iter().filter(|(id, _)| id.kind == kind && ready(id));
            due.min_by_key(|(_, setback)| setback.at).map(|(id, _)| *id)
        };
        // Pages are small, and everything older waits for them, so they go before unwanted trades.
        let by_kind =
            || [Kind::Page, Kind::Trades].into_iter().find_map(|kind| untried(kind).or_else(|| again(kind)));
        let id = self.wanted.keys().rev().find(ready).copied().or_else(by_kind)?;
        self.untried.remove(id.alone());
        self.fetching.insert(id);
        Some(id)
    }

    fn finished(&mut self, id: FileId, outcome: &Outcome) {
        self.fetching.remove(&id);
        let tries = self.setbacks.remove(&id).map_or(0, |last| last.tries + 1);
        if matches!(outcome, Outcome::Filled) {
            self.missing.remove(id.alone());
            self.untried.remove(id.alone());
            self.wanted.remove(&id);
            let proven = id.proves().filter(|id| self.missing.contains(id) && !self.fetching.contains(id));
            self.untried.extend(proven.map(FileId::alone));
        } else if self.missing.contains(&id) {
            if id.kind == Kind::Trades && *outcome == Outcome::Expired {
                self.expired_end = self.expired_end.max(id.page + 1);
            }
            self.setbacks.insert(id, Setback { at: now(), tries, outcome: *outcome });
        }
    }
}

fn last(run: &Range<FileId>) -> FileId {
    FileId { page: run.end.page - 1, ..run.end }
}

impl Work {
    pub fn is_gone(&self, id: FileId) -> bool {
        self.state.lock().is_gone(id)
    }

    pub fn are_gone(&self, run: &Range<FileId>) -> bool {
        self.state.lock().are_gone(run)
    }

    /// Whether no try has failed for it, or for the files by which it is checked.
    pub fn is_unhindered(&self, id: FileId) -> bool {
        self.state.lock().failures(id).next().is_none()
    }

    /// Whether files are missing, and each that could be checked has been denied.
    pub fn lacks_only_what_is_gone(&self) -> bool {
        let State { untried, fetching, setbacks, .. } = &*self.state.lock();
        !setbacks.is_empty()
            && untried.is_empty()
            && fetching.iter().all(|id| setbacks.contains_key(id))
            && setbacks.values().all(|setback| setback.outcome != Outcome::Later)
    }

    /// Brings the list of missing files up to date.
    fn look(&self, view: &View) {
        let losses = view.archive().losses();
        let recent = (view.end().0 / PAGE_EPOCHS).saturating_sub(RECENT_PAGES);
        let is_due = {
            let state = &mut *self.state.lock();
            // A page that has left memory may have been damaged meanwhile, or never written.
            let left = std::mem::replace(&mut state.recent, recent)..recent;
            let mut left = left.flat_map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page }));
            state.scanned.replace(losses) != Some(losses)
                || left.any(|id| view.archive().is_missing(view, id))
        };
        let scan = is_due.then(|| view.archive().missing_runs(view));
        let state = &mut *self.state.lock();
        if let Some(missing) = scan {
            state.set_missing(missing);
        }
        for kind in [Kind::Page, Kind::Trades] {
            let expired = kind.run(0..view.archive().oldest(kind));
            if !expired.is_empty() && state.missing.overlaps(&expired) {
                state.setbacks.retain(|id, _| !expired.contains(id));
                state.untried.remove(expired.clone());
                state.missing.remove(expired);
            }
        }
        // One that is held, and cannot be read just now, must become late too.
        state.wanted.retain(|id, since| state.missing.contains(id) || now() < *since + 2 * PATIENCE[0]);
    }
}

async fn run(node: Arc<Node>, work: Arc<Work>, sources: Arc<[Source]>, on_filled: impl Fn()) {
    let (mut fetches, fetcher) = (JoinSet::new(), Arc::new(Fetcher::new(node.clone(), sources)));
    let mut sync_at = now();
    loop {
        if let Some(view) = node.view() {
            work.look(&view);
            let mut state = work.state.lock();
            node.meters.missing_files.set(state.count(&view));
            while fetches.len() < MAX_FETCHES
                && let Some(id) = state.pick(now())
            {
                let (fetcher, view) = (fetcher.clone(), view.clone());
                fetches.spawn(async move { fetcher.fetch(&view, id).await });
            }
            // The files beside a lasting gap close none.
            if fetches.is_empty() && view.archive().has_unsynced_imports() && now() >= sync_at {
                sync_at = now() + LOOK_EVERY;
                // After a failure they are missing again.
                fetches.spawn_blocking(move || (view.archive().sync_imported(), Vec::new()).1);
            }
        }
        tokio::select! {
            Some(Ok(outcomes)) = fetches.join_next() => for (id, outcome) in outcomes {
                // A file can be lost again, and that loss be counted, before its fetch reports.
                if outcome == Outcome::Filled && node.view().is_some_and(|it| it.archive().is_missing(&it, id)) {
                    work.state.lock().scanned = None;
                }
                work.state.lock().finished(id, &outcome);
                if matches!(outcome, Outcome::Filled) {
                    node.meters.files_filled.add(1);
                    on_filled();
                }
            },
            () = work.stirred.notified() => {}
            () = node.gap.notified() => work.state.lock().scanned = None,
            () = sleep_until(now() + LOOK_EVERY) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_that_nobody_has_hide_no_older_one() {
        let missing =
            (0..MAX_WANTED as u64 + 2).map(|page| FileId { kind: Kind::Trades, page }.alone()).collect();
        let mut state = State::default();
        state.set_missing(missing);
        for page in (0..MAX_WANTED as u64 + 2).rev() {
            let id = state.pick(now() + 10 * SECOND).unwrap();
            assert_eq!(id.page, page);
            state.finished(id, &Outcome::Later);
        }
        assert!(state.pick(now() + 10 * SECOND).is_some());
    }

    #[test]
    fn the_archive_takes_first_the_trades_that_expire_first() {
        let mut state = State { takes_oldest: true, ..State::default() };
        state.set_missing([Kind::Trades.run(4..6), Kind::Trades.run(8..9)].into());
        assert!(std::iter::from_fn(|| state.pick(0)).map(|id| id.page).eq([4, 5, 8]));
    }

    #[test]
    fn it_finds_them_in_a_few_calls_among_a_million_that_have_expired() {
        let (mut state, kept) = (State { takes_oldest: true, ..State::default() }, 999_000..1_000_000);
        state.set_missing([Kind::Trades.run(0..kept.end)].into());
        for calls in 0..kept.end - kept.start + 21 {
            let id = state.pick(0).unwrap();
            assert!(id.page != kept.start || calls <= 21);
            state.finished(id, if kept.contains(&id.page) { &Outcome::Filled } else { &Outcome::Expired });
        }
        assert!(!state.missing.overlaps(&Kind::Trades.run(kept)));
    }

    #[test]
    fn a_gap_of_days_hides_no_file_before_it() {
        let both = |page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page });
        let (mut state, gap, mut filled) = (State::default(), 10..100_000, BTreeSet::new());
        let wanted = BTreeSet::from_iter((0..9).flat_map(both).chain([both(9)[1]]));
        state.set_missing(gap.clone().flat_map(both).chain(wanted.clone()).map(FileId::alone).collect());
        while let Some(id) = state.pick(0) {
            filled.extend((id.page < gap.start).then_some(id));
            state.finished(id, if id.page < gap.start { &Outcome::Filled } else { &Outcome::Later });
        }
        assert_eq!(filled, wanted);
    }
}
