//! The thread that owns the forest.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use tickproof_core::{Epoch, Keyring};
use tickproof_forest::{Checkpoint, Forest, ForestError, SignedBody, SignedEpoch, View};
use tokio::sync::oneshot;

use super::context::{Context, Done, Event};

/// Work for the thread. The receiver's window bounds how much can wait.
pub(super) enum Job {
    Prepare(Arc<SignedBody>),
    Follow(Arc<SignedEpoch>),
    Jump(Checkpoint, oneshot::Sender<Result<Arc<View>, ForestError>>),
}

/// Dropping it waits for the thread, which ends with the last sender of jobs.
pub(super) struct Rebuilder(Option<thread::JoinHandle<()>>);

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
        let work = move || {
            while let Some(job) =
                worker.forest.work_ahead_until(|| queued.try_recv().ok()).or_else(|| queued.recv().ok())
            {
                worker.work(job);
            }
        };
        let thread = thread::Builder::new().name("rebuild".into()).spawn(work)?;
        Ok((Self(Some(thread)), jobs))
    }
}

impl Drop for Rebuilder {
    fn drop(&mut self) {
        if let Some(thread) = self.0.take().filter(|thread| thread.thread().id() != thread::current().id()) {
            let _ = thread.join();
        }
    }
}

impl Worker {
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
            Job::Jump(checkpoint, done) if checkpoint.epoch() < end && !is_stuck => {
                let _ = done.send(Err(ForestError::OutOfOrder { expected: end, got: checkpoint.epoch() }));
            }
            Job::Jump(checkpoint, done) => {
                // A checkpoint that fails must not retire a key.
                let mut keyring = self.keyring.clone();
                let jumped = self.forest.jump(&checkpoint, &mut keyring);
                if let Ok(view) = &jumped {
                    (self.keyring, standing.lock().stuck) = (keyring, None);
                    self.context.node.meters.checkpoints.add(1);
                    self.show(view.clone());
                }
                let _ = done.send(jumped);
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
