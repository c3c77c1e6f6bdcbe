//! The thread that owns the forest.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use tickproof_core::{Delegation, Epoch, Keyring};
use tickproof_forest::{Checkpoint, Forest, ForestError, Quoting, SignedBody, SignedEpoch, View};
use tokio::sync::oneshot;

use super::context::{Context, Done, Event};
use super::floor;
use crate::wire::Fork;

/// The pause between two looks at a disk that takes nothing.
const CLOGGED_PAUSE: Duration = Duration::from_millis(100);

/// Work for the thread. The receiver's window bounds how much can wait.
pub(super) enum Job {
    Prepare(Arc<SignedBody>),
    Follow(Arc<SignedEpoch>),
    Jump(Jump, oneshot::Sender<Result<Arc<View>, Refused>>),
}

pub(super) struct Jump {
    pub checkpoint: Checkpoint,
    /// What its source gives as the keys that have started timelines.
    pub branches: Vec<Delegation>,
    /// Whether the relay knows that its last epoch, if it has any, is not of any later timeline.
    pub is_given_up: bool,
}

/// Why a checkpoint was not taken.
pub(super) enum Refused {
    Unfit(ForestError),
    /// Its stints show another history, and no recovery has given the relay's up.
    Forked(Box<Fork>),
}

/// Dropping it waits for the thread, which ends with the last sender of jobs.
pub(super) struct Rebuilder {
    thread: Option<thread::JoinHandle<()>>,
    is_dropped: Arc<AtomicBool>,
}

struct Worker {
    forest: Forest,
    keyring: Keyring,
    context: Arc<Context>,
    /// The end of the last view handed out.
    shown: Epoch,
    disk_failed: bool,
}

impl Rebuilder {
    pub fn start(
        forest: Forest,
        keyring: Keyring,
        context: Arc<Context>,
    ) -> io::Result<(Self, mpsc::Sender<Job>)> {
        let (jobs, queued) = mpsc::channel();
        let mut worker = Worker { forest, keyring, context, shown: Epoch(0), disk_failed: false };
        // Until then the relay passes for an empty one: it would deny its files, and see none that catching up deletes.
        worker.show(worker.forest.view());
        let is_dropped = Arc::<AtomicBool>::default();
        let ends = is_dropped.clone();
        let work = move || {
            while let Some(job) = worker.next_job(&queued) {
                while worker.forest.archive().is_clogged() {
                    if ends.load(Relaxed) {
                        return;
                    }
                    thread::sleep(CLOGGED_PAUSE);
                }
                worker.work(job);
            }
        };
        let thread = thread::Builder::new().name("rebuild".into()).spawn(work)?;
        Ok((Self { thread: Some(thread), is_dropped }, jobs))
    }
}

impl Drop for Rebuilder {
    fn drop(&mut self) {
        self.is_dropped.store(true, Relaxed);
        if let Some(thread) =
            self.thread.take().filter(|thread| thread.thread().id() != thread::current().id())
        {
            let _ = thread.join();
        }
    }
}

impl Worker {
    /// Works ahead while there is none. That would take a core from those who serve the newest epoch, so it waits for them
    /// if it can spare the time.
    fn next_job(&self, queued: &mpsc::Receiver<Job>) -> Option<Job> {
        let view = self.forest.view();
        let epoch = Duration::from_nanos(view.feed().epoch_ns);
        let delay = view.latest().map_or(0, |latest| self.context.delay_us(latest.epoch()));
        let pause = (epoch * 3 / 5)
            .saturating_sub(Duration::from_micros(delay.try_into().unwrap_or(0)))
            .min(epoch / 4);
        drop(view);
        let job = queued.recv_timeout(pause).ok();
        job.or_else(|| self.forest.work_ahead_until(|| queued.try_recv().ok())).or_else(|| queued.recv().ok())
    }

    fn work(&mut self, job: Job) {
        let (end, standing) = (self.forest.view().end(), &self.context.node.standing);
        // Then only a checkpoint helps.
        let is_stuck = standing.lock().stuck.is_some();
        match job {
            Job::Prepare(body) => self.forest.prepare(&body),
            // Epochs that were on their way during a jump.
            Job::Follow(signed) if is_stuck || signed.epoch() != end => {}
            Job::Follow(signed) => match self.forest.follow(signed, &mut self.keyring) {
                Ok(view) => {
                    self.time(end);
                    self.count(view.quoting());
                    self.show(view);
                }
                Err(error) => {
                    let why = format!(
                        "signed epoch {end} does not rebuild ({error}): check this node's release and memory"
                    );
                    tracing::error!("{why}");
                    standing.lock().stuck = Some(why);
                    let _ = self.context.done.send(Done::Stuck);
                }
            },
            Job::Jump(jump, done) => _ = done.send(self.jump(jump, is_stuck)),
        }
    }

    fn jump(
        &mut self,
        Jump { checkpoint, branches, is_given_up }: Jump,
        is_stuck: bool,
    ) -> Result<Arc<View>, Refused> {
        self.forest.archive().merge_branches(&branches);
        // A checkpoint that fails must not retire a key.
        let (own, mut keyring) = (self.forest.view(), self.keyring.clone());
        if checkpoint.epoch() < own.end() && !is_stuck {
            return Err(Refused::Unfit(ForestError::OutOfOrder {
                expected: own.end(),
                got: checkpoint.epoch(),
            }));
        }
        let view = own.at(Some(&checkpoint), &mut keyring).map_err(Refused::Unfit)?;
        let is_later = view.timeline() > own.timeline();
        let last = own.latest().filter(|_| is_given_up && is_later).map(|last| last.epoch());
        let parted = own.parts_from(&view).or(last);
        if let Some((branch, (held, other))) = parted.zip(own.latest().zip(view.latest())) {
            if !is_later {
                return Err(Refused::Forked(Box::new(Fork { held: held.head, other: other.head })));
            }
            self.keep_given_up(branch);
        }
        let view = self.forest.jump_to(view, parted);
        (self.keyring, self.context.node.standing.lock().stuck) = (keyring, None);
        self.context.node.meters.checkpoints.add(1);
        self.show(view.clone());
        Ok(view)
    }

    fn keep_given_up(&self, Epoch(from): Epoch) {
        const LEAVING: &str = "a recovery has given up this relay's newest epochs, so it leaves them";
        _ = self.forest.flush();
        match self.forest.archive().keep_given_up(Epoch(from)..self.forest.view().end()) {
            Ok(kept) => {
                floor::remove(&kept);
                tracing::warn!(from, kept_in = %kept.display(), "{LEAVING}");
            }
            Err(error) => tracing::warn!(from, %error, "{LEAVING}, and cannot keep a copy"),
        }
    }

    fn count(&self, quoting: Quoting) {
        let meters = &self.context.node.meters;
        match quoting {
            Quoting::Served => meters.quoted_epochs.add(1),
            Quoting::Unsigned | Quoting::Underived => meters.unquoted_epochs.add(1),
            Quoting::Differing => {
                if meters.misquoted_epochs.get() == 0 {
                    tracing::warn!(
                        "the signed quotes are not this relay's, so its proofs are larger: check its release"
                    );
                }
                meters.misquoted_epochs.add(1);
            }
        }
    }

    fn time(&self, epoch: Epoch) {
        let delay_us = self.context.delay_us(epoch);
        self.context.progress.delays.observe(delay_us as f64 / 1e6);
        tracing::trace!(epoch = epoch.0, delay_us, "rebuilt");
    }

    fn show(&mut self, view: Arc<View>) {
        self.context.progress.rebuilt.store(view.end().0, Relaxed);
        if view.end() > self.shown {
            self.shown = view.end();
            let waiting = self.context.progress.received.load(Relaxed).saturating_sub(view.end().0);
            (self.context.on_event)(Event::View(view.clone(), waiting));
            self.context.node.set_view(view.clone());
        }
        let _ = self.context.done.send(Done::Rebuilt(view.end()));
        if let Some(error) = self.forest.durable().err().filter(|_| !self.disk_failed) {
            tracing::error!(%error, "cannot write history; live epochs are still served");
            self.disk_failed = true;
        }
    }
}
