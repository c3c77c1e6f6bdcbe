//! The machine's source of evidence.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use smallvec::SmallVec;
use tickproof_core::evidence::{Bundle, Claim, Evidence};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Cursor, Delegation, Epoch, Feed, Nanos, Nonce, Query, Standing};
use tickproof_delivery::relay::{Asker, Declined, Job, JobId, Place, Relay, Source, User};
use tickproof_forest::{Packing, Prover, Stream, View};
use tickproof_protocol::{Entry, RelayList, Revision};

use crate::branches::Branches;
use crate::budget::Budget;
use crate::panics::contain;
use crate::query::QUICK_BYTES;
use crate::shared::SharedBundles;
use crate::{Debts, OpenQuery, Proved, Tamper, Task};

/// A step of this many bytes takes some tens of milliseconds to prove.
const HEAVY_BYTES: u64 = 2 << 20;

/// What a [`Proving`] starts from.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The feed.
    pub feed: Feed,
    /// The oldest signing key whose heads may be shown. A disk can be older than the feed's file.
    pub lowest_serial: u32,
    /// One query's bytes a second.
    pub query_bytes_per_second: u64,
}

/// What a driver must do for its [`Proving`].
#[derive(Debug)]
pub enum Errand {
    /// Run this where it holds nobody up, and hand the outcome to [`Proving::finish`].
    Prove(Box<Task>),
    /// That task's outcome is no longer wanted.
    Cancel(JobId),
    /// Have this nonce committed.
    Time(Asker, Nonce),
}

/// Answers queries from the newest view.
pub struct Proving {
    config: Config,
    budget: Budget,
    newest: Option<(Arc<View>, Delegation)>,
    branches: Branches,
    end: Epoch,
    relays: Option<Arc<RelayList>>,
    prover: Prover,
    shared: SharedBundles,
    errands: VecDeque<Errand>,
    opened: u64,
    delayed: u64,
    panics: Cell<u64>,
    debts: Arc<Debts>,
    tamper: Option<Box<dyn Tamper>>,
}

impl Proving {
    /// A source with no epoch.
    pub fn new(config: Config) -> Self {
        Self {
            budget: Budget::new(&config.feed, config.query_bytes_per_second),
            config,
            newest: None,
            branches: Branches::default(),
            end: Epoch(0),
            relays: None,
            prover: Prover::default(),
            shared: SharedBundles::default(),
            errands: VecDeque::new(),
            opened: 0,
            delayed: 0,
            panics: Cell::new(0),
            debts: Arc::default(),
            tamper: None,
        }
    }

    /// Makes it a liar's.
    pub fn tampered(self, tamper: Option<Box<dyn Tamper>>) -> Self {
        Self { tamper, ..self }
    }

    /// Has it share its debts with the other sources of its relay.
    pub fn sharing(self, debts: Arc<Debts>) -> Self {
        Self { debts, ..self }
    }

    /// Moves on to a later view.
    pub fn set_view(&mut self, view: Arc<View>) {
        let delegation = view.latest().map(|latest| latest.delegation);
        if let Some(delegation) = delegation.filter(|delegation| delegation.serial >= self.key_serial()) {
            self.tamper.iter_mut().for_each(|tamper| tamper.observe(&view));
            self.shared.clear();
            if self.newest.as_ref().is_none_or(|(_, known)| *known != delegation) {
                self.branches.note_key(&view);
            }
            self.branches.read_history(&view);
            (self.end, self.newest) = (view.end(), Some((view, delegation)));
        }
    }

    /// Moves on to a later list of relays.
    pub fn set_relays(&mut self, list: Arc<RelayList>) {
        self.tamper.iter_mut().for_each(|tamper| tamper.observe_list(&list));
        self.relays = Some(list);
    }

    /// The next thing to do. Ask after each call to the machine.
    pub fn poll_errand(&mut self) -> Option<Errand> {
        self.errands.pop_front()
    }

    /// How many queries it has been asked to open.
    pub fn opened(&self) -> u64 {
        self.opened
    }

    /// How often a query has been held back by its byte budget.
    pub fn delayed(&self) -> u64 {
        self.delayed
    }

    /// How often work on a query has panicked.
    pub fn panics(&self) -> u64 {
        self.panics.get()
    }

    /// Gives a machine the outcome of a task. If the key has changed meanwhile it is proven again, since a subscriber
    /// that has seen the new one rejects the old.
    pub fn finish(machine: &mut Relay<Self>, proved: Proved, now: Nanos) {
        let source = machine.source_mut();
        *source.panics.get_mut() += u64::from(proved.panicked_at().is_some());
        let Proved { task, outcome, key_serial, .. } = proved;
        if let Ok((query, _)) = &outcome {
            if key_serial != source.key_serial() {
                return source.errands.push_back(Errand::Prove(Box::new(task)));
            }
            source.delayed += u64::from(query.not_before >= source.end);
            source.debts.note(query, &source.budget, &source.config.feed, source.end);
            source
                .tamper
                .iter_mut()
                .for_each(|tamper| tamper.note(task.job.query, &query.stream, query.opened));
        }
        machine.handle_proved(task.job.id, outcome, now);
    }
}

/// What `work` returns, unless it panics and adds to the count of `panics`.
#[inline]
fn counted<T>(panics: &Cell<u64>, work: impl FnOnce() -> T) -> Option<T> {
    let outcome = contain(work);
    panics.set(panics.get() + u64::from(outcome.is_none()));
    outcome
}

impl Source for Proving {
    type Stream = OpenQuery;

    #[inline]
    fn end(&self) -> Epoch {
        self.end
    }

    #[inline]
    fn key_serial(&self) -> u32 {
        self.newest.as_ref().map_or(self.config.lowest_serial, |(_, delegation)| delegation.serial)
    }

    fn put_key(&self, out: &mut Vec<u8>) {
        let branches = self.branches.keys.iter().copied().filter(|branch| branch.serial < self.key_serial());
        let delegations = self.newest.iter().map(|(_, delegation)| *delegation).chain(branches);
        delegations.for_each(|delegation| Evidence::Delegation(delegation).encode(out));
    }

    fn standing(&self) -> Option<Standing> {
        self.newest.as_ref()?.0.standing()
    }

    fn put_standing(&self, out: &mut Vec<u8>) {
        let latest = self.newest.as_ref().and_then(|(view, _)| view.latest());
        latest.into_iter().for_each(|latest| Evidence::Standing(latest.head).encode(out));
    }

    #[inline]
    fn relays(&self) -> Option<&RelayList> {
        self.relays.as_deref()
    }

    fn open(&mut self, user: User, entry: &Entry<'_>, revision: Revision) -> Result<OpenQuery, Declined> {
        self.opened += 1;
        let query = entry.text.parse::<Query>().map_err(Declined::invalid)?;
        let plan = Plan::new(&self.config.feed, &query);
        let stream =
            Stream::new(plan.map_err(Declined::invalid)?, entry.cursor).map_err(Declined::invalid)?;
        let edge =
            |time_ns: u64| time_ns.saturating_sub(self.config.feed.genesis_ns) / self.config.feed.epoch_ns;
        let withholds_quotes = self.tamper.as_ref().is_some_and(|tamper| tamper.withholds_quotes());
        let stream = stream.reading_quotes(revision >= Revision::QUOTES && !withholds_quotes);
        let mut stream = stream.until(query.interval.as_ref().map_or(Epoch::MAX, |it| Epoch(edge(it.end))));
        self.newest.iter().for_each(|(view, _)| stream.look_up_prefix(view));
        let declined = self.tamper.as_mut().and_then(|tamper| tamper.declines(stream.plan()));
        let mut query = OpenQuery {
            user: Some(user),
            histories_left: self.newest.as_ref().map_or(0, |(view, _)| view.histories_left()),
            ..OpenQuery::new(stream, self.end, query.interval.is_some() && !query.has_parts())
        };
        self.newest.iter().for_each(|(view, _)| query.consider_sending_ahead(view));
        self.debts.restore(&mut query, &self.config.feed, self.end)?;
        declined.map_or(Ok(query), Err)
    }

    fn first_cursor(&self, text: &str, nonce: Nonce, time: &[u8]) -> Option<Cursor> {
        let Ok(Claim::Time { spread, proof }) = Bundle::new(time).next()? else { return None };
        proof.first_cursor(&self.config.feed, &text.parse().ok()?, nonce, spread)
    }

    fn rewind(&mut self, query: &mut OpenQuery, cursor: Cursor) -> Result<(), Declined> {
        if self.tamper.is_some() {
            query.not_before = Epoch(0);
        }
        query.quiet = Default::default();
        query.stream.rewind(cursor).map_err(Declined::invalid)
    }

    #[inline]
    fn quick_bytes(&self, query: &OpenQuery) -> Option<usize> {
        if self.tamper.as_ref().is_some_and(|tamper| tamper.takes(&query.stream, query.opened)) {
            return Some(0);
        }
        let (view, _) = self.newest.as_ref().filter(|(view, _)| !query.is_costly && query.is_of(view))?;
        let estimate = counted(&self.panics, || query.stream.estimate(view))?;
        (!estimate.reads_history && estimate.bytes <= QUICK_BYTES as u64).then_some(estimate.bytes as usize)
    }

    fn is_heavy(&self, query: &OpenQuery) -> bool {
        let Some((view, _)) = self.newest.as_ref().filter(|(view, _)| query.is_of(view)) else {
            return false;
        };
        let steps = self.end.0.saturating_sub(query.cursor().known.0) / query.stream.plan().step;
        counted(&self.panics, || query.stream.estimate(view))
            .is_some_and(|it| it.bytes / steps.max(1) > HEAVY_BYTES)
    }

    #[inline]
    fn is_unchanged(&mut self, query: &mut OpenQuery) -> Option<bool> {
        let (view, _) = self.newest.as_ref().filter(|(view, _)| query.is_of(view))?;
        counted(&self.panics, || query.is_unchanged(view))?
    }

    #[inline]
    fn fetch_ahead<'a>(&mut self, queries: impl Iterator<Item = &'a OpenQuery> + Clone) {
        if let Some((view, _)) = &self.newest {
            let streams = queries.filter(|query| query.is_of(view)).map(|query| &query.stream);
            counted(&self.panics, || self.prover.fetch_ahead(view, streams));
        }
    }

    #[inline]
    fn prove<'a>(
        &mut self,
        queries: impl Iterator<Item = (u32, &'a mut OpenQuery)>,
        budget_bytes: usize,
        out: &mut Vec<u8>,
    ) -> Vec<(u32, Declined)> {
        let Some((view, _)) = &self.newest else { return Vec::new() };
        let mut queries: SmallVec<[_; 4]> = queries
            .filter_map(|(id, query)| {
                (query.is_of(view) && counted(&self.panics, || query.stays_quiet(view)) != Some(true))
                    .then_some((id, query.cursor(), query))
            })
            .collect();
        let (start, packing) = (out.len(), Packing { budget_bytes, delegation: false });
        let mut declined = Vec::new();
        if let Some(tamper) = &mut self.tamper {
            while let Some(place) =
                queries.iter().position(|(.., query)| tamper.takes(&query.stream, query.opened))
            {
                let (id, _, query) = queries.remove(place);
                query.not_before = self.end;
                match tamper.declines(query.stream.plan()) {
                    Some(reason) => declined.push((id, reason)),
                    None => tamper.answer(id, &mut query.stream, query.opened, out),
                }
                if out.len() > start {
                    return declined;
                }
            }
        }
        let packed = counted(&self.panics, || match &mut queries[..] {
            [(id, _, query)] if SharedBundles::suits(&query.stream) => {
                self.shared.bundle(&mut self.prover, view, (*id, &mut query.stream), packing, out)
            }
            several => {
                let streams = several.iter_mut().map(|(id, _, query)| (*id, &mut query.stream));
                self.prover.bundle(view, streams, packing, out)
            }
        });
        let Some(packed) = packed else {
            // Each is now proven by itself as a task, which refuses only the one that panics.
            out.truncate(start);
            self.prover = Prover::default();
            for (id, before, query) in queries {
                match query.stream.anew_at(before) {
                    Ok(stream) => (query.stream, query.is_costly) = (stream, true),
                    Err(misfit) => declined.push((id, Declined::busy(misfit))),
                }
            }
            return declined;
        };
        for (id, before, query) in queries {
            if packed.failed.iter().any(|(failed, _)| *failed == id) {
                // A task can wait for a file, or say that it is gone.
                query.is_costly = true;
            } else if query.cursor() != before {
                query.note_bundle(before, out.len() - start, &self.budget);
                self.tamper.iter_mut().for_each(|tamper| tamper.note(id, &query.stream, query.opened));
            }
        }
        declined
    }

    fn prove_later(&mut self, job: Job, query: &OpenQuery) {
        self.errands.push_back(Errand::Prove(Box::new(Task {
            job,
            awaited: None,
            query: query.clone(),
            budget: self.budget,
        })));
    }

    fn cancel(&mut self, job: JobId) {
        self.errands.push_back(Errand::Cancel(job));
    }

    fn ask_time(&mut self, asker: Asker, nonce: Nonce) {
        if !self.tamper.as_mut().is_some_and(|tamper| tamper.drops_nonce()) {
            self.errands.push_back(Errand::Time(asker, nonce));
        }
    }

    #[inline]
    fn amend(&mut self, replies: &mut Vec<u8>) {
        self.tamper.iter_mut().for_each(|tamper| tamper.amend(replies));
    }
}
