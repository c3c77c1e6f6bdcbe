//! Proves what may take long, away from the workers: first windows, catch-ups and costly live steps.
//!
//! A job is one piece of one query, and a connection has one job at a time. Jobs run in order of a deadline,
//! so a class outranks the next by a fixed time and starves nobody.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tickproof_core::wire::{MAX_REPLY_BYTES, Refusal};
use tickproof_core::{Delegation, SignedHead};
use tickproof_forest::{Prover, Stream, Unavailable, View};

use crate::admission::{Class, Declined};
use crate::load::Load;
use crate::mail::{Key, Mail};
use crate::quota::Claim;
use crate::relay::Shared;

/// How long a job of each [`Class`] yields to more urgent ones.
const PATIENCE: [Duration; 3] = [Duration::ZERO, Duration::from_millis(250), Duration::from_secs(2)];
/// A job also yields for this many times what its connection has lately cost, so small answers pass huge ones.
const YIELD_PER_COST: u32 = 20;
/// How often threads look again while unsent proofs fill their memory.
const CONGESTED_PAUSE: Duration = Duration::from_millis(5);
/// Views held here after workers have let go of them. Freeing a page takes tens of milliseconds, and falls to
/// whoever drops its last view.
const KEPT_VIEWS: usize = 3;
/// The niceness of these threads, which lets workers take the core when it is short.
const NICENESS: i32 = 5;

pub(crate) struct Job {
    pub key: Key,
    pub id: u32,
    pub class: Class,
    pub stream: Stream,
    /// Whether to try the query against the byte budget first.
    pub weigh: bool,
}

/// A finished [`Job`].
pub(crate) struct Piece {
    pub job: Job,
    /// What `update` is proven against. A piece may wait long for the link, so it must not hold the view.
    pub head: Option<(Delegation, SignedHead)>,
    pub update: Result<Vec<u8>, Failure>,
    pub cost: Duration,
    _memory: Claim,
}

pub(crate) enum Failure {
    Unavailable(Unavailable),
    Declined(Declined),
}

pub(crate) struct Backlog {
    state: Mutex<State>,
    changed: Condvar,
    pub threads: usize,
}

struct State {
    jobs: BTreeMap<Ticket, Job>,
    submitted: u64,
    /// The newest last.
    views: VecDeque<Arc<View>>,
    live: Load,
    stopped: bool,
}

/// A job's deadline, and its number to break ties.
pub(crate) type Ticket = (Instant, u64);

impl Backlog {
    pub fn new(threads: usize) -> Self {
        let live = Load::new(Instant::now());
        let state =
            State { jobs: BTreeMap::new(), submitted: 0, views: VecDeque::new(), live, stopped: false };
        Self { state: Mutex::new(state), changed: Condvar::new(), threads }
    }

    /// Queues a job for a connection whose recent jobs took `cost`.
    pub fn submit(&self, job: Job, cost: Duration, now: Instant) -> Ticket {
        let mut state = self.state.lock();
        state.submitted += 1;
        let ticket = (now + PATIENCE[job.class as usize] + cost * YIELD_PER_COST, state.submitted);
        state.jobs.insert(ticket, job);
        drop(state);
        self.changed.notify_one();
        ticket
    }

    /// Forgets a job, unless it has started.
    pub fn cancel(&self, ticket: Ticket) {
        self.state.lock().jobs.remove(&ticket);
    }

    /// Call this after telling the workers, so that no piece is newer than its worker's view.
    pub fn set_view(&self, view: Arc<View>) {
        self.state.lock().views.push_back(view);
        self.changed.notify_one();
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.state.lock().views.back().cloned()
    }

    pub fn waiting(&self) -> usize {
        self.state.lock().jobs.len()
    }

    /// The share of all threads' time that live steps take.
    pub fn load(&self, now: Instant) -> f64 {
        self.state.lock().live.share(now) / self.threads as f64
    }

    pub fn stop(&self) {
        self.state.lock().stopped = true;
        self.changed.notify_all();
    }

    /// The most urgent job and a view that it is due in, or `None` once stopped.
    fn next(&self, shared: &Shared) -> Option<(Job, Arc<View>)> {
        let mut state = self.state.lock();
        while !state.stopped {
            if state.views.len() > KEPT_VIEWS {
                let oldest = state.views.pop_front();
                MutexGuard::unlocked(&mut state, || drop(oldest));
            } else if state.jobs.is_empty() || state.views.is_empty() {
                self.changed.wait(&mut state);
            } else if shared.admission.is_congested(1) {
                self.changed.wait_for(&mut state, CONGESTED_PAUSE);
            } else {
                return Some((state.jobs.pop_first()?.1, state.views.back()?.clone()));
            }
        }
        None
    }
}

/// The body of one of the backlog's threads.
pub(crate) fn run(shared: &Shared) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "first windows keep the priority of live updates");
    }
    let mut prover = Prover::default();
    while let Some((mut job, view)) = shared.backlog.next(shared) {
        let start = Instant::now();
        let update = prove(shared, &mut job, &view, &mut prover);
        let cost = start.elapsed();
        if job.class == Class::Live {
            shared.backlog.state.lock().live.spend(cost, start + cost);
        }
        let _memory = shared.admission.buffered.claim(update.as_ref().map_or(0, Vec::len));
        let mailbox = &shared.mailboxes[usize::from(job.key.worker)];
        let head = view.latest().map(|latest| (latest.delegation, latest.head));
        mailbox.post(Mail::Piece(Box::new(Piece { job, head, update, cost, _memory })));
    }
}

fn prove(shared: &Shared, job: &mut Job, view: &View, prover: &mut Prover) -> Result<Vec<u8>, Failure> {
    if job.weigh {
        shared.budget.weigh(job.stream.plan(), view, prover).map_err(Failure::Declined)?;
    }
    let mut update = Vec::new();
    advance(prover, view, &mut job.stream, job.id, &mut update)?;
    Ok(update)
}

/// [`Prover::advance`], except that a frame so long that a subscriber would take it for a lie is declined.
#[inline]
pub(crate) fn advance(
    prover: &mut Prover,
    view: &View,
    stream: &mut Stream,
    id: u32,
    out: &mut Vec<u8>,
) -> Result<bool, Failure> {
    let start = out.len();
    let advanced = prover.advance(view, stream, id, out).map_err(Failure::Unavailable)?;
    let bytes = out.len() - start;
    if bytes > MAX_REPLY_BYTES {
        out.truncate(start);
        let reason = format!(
            "one update of this query takes {bytes} bytes, and a frame holds {MAX_REPLY_BYTES}; \
             name fewer symbols or shorten the window"
        );
        return Err(Failure::Declined(Declined(Refusal::OverLimit, reason)));
    }
    Ok(advanced)
}
