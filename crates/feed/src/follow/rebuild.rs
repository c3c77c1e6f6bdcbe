//! The thread that owns the forest, and the search for a checkpoint to move it to.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Keyring, Rejection};
use tickproof_forest::{Checkpoint, Forest, ForestError, SignedEpoch, View};
use tokio::sync::oneshot;

use super::driver::Input;
use super::{Context, Event};
use crate::caller::Caller;
use crate::search::Search;
use crate::wire::{Reply, Request};

/// Work for the thread. The intake's window bounds how much can wait.
pub(super) enum Job {
    Follow(Arc<SignedEpoch>),
    Jump(Checkpoint, oneshot::Sender<Result<Arc<View>, ForestError>>),
}

/// Dropping it waits for the thread, which ends with the last sender of jobs.
pub(super) struct Rebuilder(Option<thread::JoinHandle<()>>);

struct Worker {
    forest: Forest,
    keyring: Keyring,
    context: Context,
    /// A signed epoch did not rebuild, so only a checkpoint helps.
    stuck: bool,
    /// The end of the last view handed out.
    shown: Epoch,
    disk_failed: bool,
}

impl Rebuilder {
    pub fn start(
        forest: Forest,
        keyring: Keyring,
        context: Context,
    ) -> io::Result<(Self, mpsc::Sender<Job>)> {
        let (jobs, queued) = mpsc::channel();
        context.progress.rebuilt.store(forest.view().end().0, Relaxed);
        let mut worker =
            Worker { forest, keyring, context, stuck: false, shown: Epoch(0), disk_failed: false };
        let thread = thread::Builder::new().name("rebuild".into()).spawn(move || {
            worker.show(worker.forest.view());
            queued.into_iter().for_each(|job| worker.work(job));
        })?;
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
        let end = self.forest.view().end();
        match job {
            _ if self.context.shared.fork.lock().is_some() => {}
            Job::Follow(signed)
                if let Some(held) = self.forest.view().latest().map(|latest| latest.head)
                    && signed.epoch() == end
                    && signed.details.previous != held.head.digest(&self.context.shared.feed) =>
            {
                let fork = crate::Fork { held, other: signed.head };
                tracing::error!("{fork}");
                *self.context.shared.fork.lock() = Some(fork);
            }
            // Epochs that were on their way during a jump.
            Job::Follow(signed) if self.stuck || signed.epoch() != end => {}
            Job::Follow(signed) => match self.forest.follow(signed, &mut self.keyring) {
                Ok(view) => self.show(view),
                Err(error) => {
                    tracing::error!(epoch = end.0, %error, "a signed epoch does not rebuild");
                    self.stuck = true;
                    let _ = self.context.inputs.blocking_send(Input::Stuck);
                }
            },
            Job::Jump(checkpoint, done) if checkpoint.epoch() < end && !self.stuck => {
                let _ = done.send(Err(ForestError::OutOfOrder { expected: end, got: checkpoint.epoch() }));
            }
            Job::Jump(checkpoint, done) => {
                // A checkpoint that fails must not retire a key.
                let mut keyring = self.keyring.clone();
                let jumped = self.forest.jump(&checkpoint, &mut keyring);
                if let Ok(view) = &jumped {
                    (self.keyring, self.stuck) = (keyring, false);
                    self.show(view.clone());
                    self.context.work.rescan();
                }
                let _ = done.send(jumped);
            }
        }
    }

    fn show(&mut self, view: Arc<View>) {
        self.context.progress.rebuilt.store(view.end().0, Relaxed);
        if view.end() > self.shown {
            self.shown = view.end();
            tracing::trace!(epoch = view.end().0 - 1, "rebuilt");
            (self.context.on_event)(Event::View(view.clone()));
            self.context.shared.set_view(view);
        }
        if let Some(error) = self.forest.durable().err().filter(|_| !self.disk_failed) {
            tracing::error!(%error, "cannot write history; live epochs are still served");
            self.disk_failed = true;
        }
    }
}

/// Moves the forest to the first checkpoint, of `oldest` or later, that a source gives and that verifies.
pub(super) async fn jump(context: Context, jobs: mpsc::Sender<Job>, oldest: Epoch) {
    let (mut caller, mut jumped) = (Caller::new(context.hello), None);
    let mut search = Search::new(&context.work, Request::Checkpoint);
    while let Some((source, reply)) = search.next(&mut caller).await {
        let checkpoint = match reply {
            Ok(Reply::Data(bytes)) => Checkpoint::from_bytes(&bytes).map_err(ForestError::from),
            Ok(Reply::Lacking(_)) => continue,
            _ => {
                context.work.shun(&source);
                continue;
            }
        };
        let result = match checkpoint {
            Ok(checkpoint) if checkpoint.epoch() < oldest => continue,
            Ok(checkpoint) => {
                let (done, result) = oneshot::channel();
                let _ = jobs.send(Job::Jump(checkpoint, done));
                let Ok(result) = result.await else { return };
                result
            }
            Err(error) => Err(error),
        };
        match result {
            Ok(view) => {
                tracing::info!(source = &*source.address, epoch = view.end().0, "started from a checkpoint");
                context.shared.meters.checkpoints.add(1);
                jumped = Some(view);
                break;
            }
            // The first checkpoint under a new key comes with the page's end.
            Err(ForestError::Rejected(Rejection::RetiredKey(_))) => {}
            Err(ForestError::Rejected(rejection)) => {
                tracing::warn!(source = &*source.address, %rejection, "a checkpoint failed its check");
                context.shared.meters.lies.add(1);
                context.work.shun(&source);
            }
            Err(_) => {}
        }
    }
    let _ = context.inputs.send(Input::Jumped(jumped)).await;
}
