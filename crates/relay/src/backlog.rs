//! Queues what may take long to prove, for threads that hold no live update up.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tickproof_core::{Nanos, nanos};
use tickproof_delivery::relay::{JobId, JobLine, JobName};
use tickproof_forest::View;
use tickproof_proving::Task;

/// How often a task that lacks a file looks for it.
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// Views held here after workers have let go of them. Freeing a page takes tens of milliseconds, and falls to
/// whoever drops its last view.
const KEPT_VIEWS: usize = 3;

/// The time, for the lines.
fn now() -> Nanos {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    nanos(START.elapsed())
}

/// A task's worker, the task, the newest view, and a waiter that lasts until the task is removed.
type Turn = (usize, Box<Task>, Arc<View>, Weak<()>);

#[derive(Default)]
pub(crate) struct Backlog {
    state: Mutex<State>,
    /// For the threads of urgent tasks, and for those of [patient](tickproof_delivery::relay::Job::is_patient) ones.
    changed: [Condvar; 2],
}

#[derive(Default)]
struct State {
    /// Each task that is neither done nor cancelled, with when it came and its line. It is `None` while it runs.
    tasks: HashMap<JobName, (Nanos, usize, Option<Box<Task>>)>,
    /// For each that runs, what its prover [works for](tickproof_forest::Prover::work_for).
    waiters: HashMap<JobName, Arc<()>>,
    /// The line of urgent tasks, and that of patient ones.
    ready: [JobLine; 2],
    /// Those that lack a file, and when to try each again.
    postponed: VecDeque<(Instant, JobName)>,
    /// The newest last.
    views: VecDeque<Arc<View>>,
    is_stopped: bool,
}

impl Backlog {
    pub fn submit(&self, worker: usize, task: Box<Task>) {
        let (since, line) = (now(), usize::from(task.job.is_patient()));
        let mut state = self.state.lock();
        state.ready[line].push(worker, &task.job, since);
        state.tasks.insert((worker, task.job.id), (since, line, Some(task)));
        drop(state);
        self.changed[line].notify_one();
    }

    /// Forgets a task that is done, or no longer wanted.
    pub fn remove(&self, worker: usize, job: JobId) {
        let mut state = self.state.lock();
        state.waiters.remove(&(worker, job));
        if let Some((_, line, _)) = state.tasks.remove(&(worker, job)) {
            state.ready[line].remove((worker, job));
        }
    }

    /// Takes back a task that lacks a file.
    pub fn postpone(&self, worker: usize, task: Box<Task>) {
        let (mut state, name) = (self.state.lock(), (worker, task.job.id));
        if let Some((.., place)) = state.tasks.get_mut(&name) {
            *place = Some(task);
            state.postponed.push_back((Instant::now() + RETRY_EVERY, name));
        }
    }

    /// No task starts while it calls `tell_workers`, so none is proven against a view that its worker lacks or has left.
    pub fn set_view(&self, view: Arc<View>, tell_workers: impl FnOnce()) {
        let mut state = self.state.lock();
        tell_workers();
        state.views.push_back(view);
        drop(state);
        self.changed[0].notify_one();
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.state.lock().views.back().cloned()
    }

    pub fn waiting(&self) -> usize {
        self.state.lock().tasks.len()
    }

    pub fn stop(&self) {
        self.state.lock().is_stopped = true;
        self.changed.iter().for_each(|changed| _ = changed.notify_all());
    }

    /// Waits for the most urgent task of a line. `None` once stopped.
    pub fn next(&self, is_patient: bool) -> Option<Turn> {
        let line = usize::from(is_patient);
        let mut state = self.state.lock();
        while !state.is_stopped {
            while let Some((_, name)) = state.postponed.pop_front_if(|(at, _)| *at <= Instant::now()) {
                let State { tasks, ready, .. } = &mut *state;
                if let Some((since, line, Some(task))) = tasks.get(&name) {
                    ready[*line].push(name.0, &task.job, *since);
                }
            }
            if state.views.len() > KEPT_VIEWS {
                let oldest = state.views.pop_front();
                MutexGuard::unlocked(&mut state, || drop(oldest));
            } else if let Some(name) = state.ready[line].pop(now()) {
                let task = state.tasks.get_mut(&name).and_then(|(.., task)| task.take());
                let view = state.views.back().expect("a worker has had one").clone();
                let waiter = Arc::downgrade(state.waiters.entry(name).or_default());
                return Some((name.0, task.expect("a task that is ready is not running"), view, waiter));
            } else if let Some(&(at, _)) = state.postponed.front() {
                self.changed[line].wait_until(&mut state, at);
            } else {
                self.changed[line].wait(&mut state);
            }
        }
        None
    }
}
