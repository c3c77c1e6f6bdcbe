//! The signing thread: indexes each closed epoch, extends the forest, signs the head and offers it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use rayon::ThreadPoolBuilder;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Feed, Keyring, Nonce, Signer};
use tickproof_forest::{Batch, Checkpoint, Forest, Location, Retention, View};
use tokio::sync::{mpsc, oneshot, watch};

use crate::halt::Halt;
use crate::host::{Host, RealHost};

/// The forest's place in a data folder.
pub(crate) const FOREST_DIR: &str = "forest";

/// Jobs that may wait. Each may hold an epoch's trades, and a longer queue would only hide a backlog
/// from the sequencer, which slows publishers down when applying stalls.
const QUEUE: usize = 2;

/// Threads that index and hash an epoch. More only wait for each other, as the busiest symbol takes longest.
const INDEX_THREADS: usize = 4;

/// A committed epoch that takes no more trades.
pub(crate) struct ClosedEpoch {
    pub(crate) epoch: Epoch,
    pub(crate) trades: Batch,
    pub(crate) nonce_roots: Vec<Nonce>,
    pub(crate) signer: Arc<Signer>,
}

enum Job {
    Sign(ClosedEpoch),
    Checkpoint(watch::Sender<Option<Bytes>>),
    Restore(Option<Box<Checkpoint>>, oneshot::Sender<Arc<View>>),
}

/// A page end's checkpoint, held back until the files before it are durable.
#[derive(Clone)]
pub(crate) struct PendingCheckpoint(watch::Receiver<Option<Bytes>>);

impl PendingCheckpoint {
    /// `None` if the forest was replaced first.
    pub(crate) async fn durable(mut self) -> Option<Bytes> {
        self.0.wait_for(Option::is_some).await.ok()?.clone()
    }
}

/// Where the forest is kept, and who is told of each new view.
pub(crate) struct Grove {
    pub(crate) feed: Feed,
    pub(crate) location: Location,
    pub(crate) retention: Retention,
    pub(crate) offer: Box<dyn Fn(Arc<View>) + Send>,
}

/// The way to the thread, which ends when this is dropped.
pub(crate) struct Sealer(mpsc::Sender<Job>);

impl Sealer {
    pub(crate) fn start(grove: Grove, halt: Halt) -> Result<(Self, thread::JoinHandle<()>)> {
        let (jobs, mut queue) = mpsc::channel(QUEUE);
        let helpers = thread::available_parallelism().map_or(1, usize::from).min(INDEX_THREADS);
        let pool = ThreadPoolBuilder::new().num_threads(helpers).thread_name(|_| "sealer".into()).build()?;
        let thread = thread::Builder::new().name("sealer".into()).spawn(move || {
            if let Err(error) = pool.install(|| grove.work(&mut queue)) {
                halt.because(&error.context("signing failed, so this node acknowledges nothing more"));
            }
        })?;
        Ok((Self(jobs), thread))
    }

    pub(crate) async fn sign(&self, epoch: ClosedEpoch) -> Result<()> {
        self.queue(Job::Sign(epoch)).await
    }

    /// The checkpoint of the page that the epochs handed over so far have just completed.
    pub(crate) async fn checkpoint(&self) -> Result<PendingCheckpoint> {
        let (durable, pending) = watch::channel(None);
        self.queue(Job::Checkpoint(durable)).await.map(|()| PendingCheckpoint(pending))
    }

    /// Replaces the forest by the one at `checkpoint`, or at the genesis.
    pub(crate) async fn restore(&self, checkpoint: Option<&[u8]>) -> Result<Arc<View>> {
        let checkpoint = checkpoint.map(Checkpoint::from_bytes).transpose()?.map(Box::new);
        let (done, view) = oneshot::channel();
        self.queue(Job::Restore(checkpoint, done)).await?;
        view.await.map_err(|_| stopped())
    }

    async fn queue(&self, job: Job) -> Result<()> {
        self.0.send(job).await.map_err(|_| stopped())
    }
}

fn stopped() -> anyhow::Error {
    anyhow!("the signing thread has stopped")
}

impl Grove {
    fn work(self, queue: &mut mpsc::Receiver<Job>) -> Result<()> {
        const NO_FOREST: &str = "an entry was applied before any snapshot";
        let mut forest: Option<Forest> = None;
        let mut held_back = VecDeque::<(Epoch, Bytes, watch::Sender<_>)>::new();
        while let Some(job) = queue.blocking_recv() {
            match job {
                Job::Sign(closed) => {
                    let forest = forest.as_mut().context(NO_FOREST)?;
                    self.sign(forest, closed)?;
                    let durable = forest
                        .durable()
                        .with_context(|| format!("cannot write in {}", self.location.dir.display()))?;
                    while let Some((_, checkpoint, waiting)) =
                        held_back.pop_front_if(|(end, ..)| *end <= durable)
                    {
                        waiting.send_replace(Some(checkpoint));
                    }
                }
                Job::Checkpoint(waiting) => {
                    let view = forest.as_ref().context(NO_FOREST)?.view();
                    let checkpoint = view.checkpoint().context("no page has ended")?;
                    held_back.push_back((view.end(), checkpoint.to_bytes().into(), waiting));
                }
                Job::Restore(checkpoint, done) => {
                    held_back.clear();
                    let restored = self.restore(forest.take(), checkpoint.as_deref())?;
                    let view = forest.insert(restored).view();
                    (self.offer)(view.clone());
                    done.send(view).ok();
                }
            }
        }
        Ok(())
    }

    fn sign(&self, forest: &mut Forest, closed: ClosedEpoch) -> Result<()> {
        let ClosedEpoch { epoch, trades, nonce_roots, signer } = closed;
        let (count, committed_ns) = (trades.len(), RealHost.wall_ns());
        let body = trades.index(&self.feed, epoch);
        let indexed_ns = RealHost.wall_ns();
        // Held until after the offer, since freeing what only it holds takes milliseconds at a page end.
        let _previous = forest.view();
        let view = forest.extend(body, nonce_roots, &signer)?;
        let signed_ns = RealHost.wall_ns();
        (self.offer)(view);
        let [committed_us, indexed_us, signed_us, offered_us] =
            [committed_ns, indexed_ns, signed_ns, RealHost.wall_ns()]
                .map(|time_ns| time_ns.saturating_sub(self.feed.end_ns(epoch)) / 1000);
        tracing::debug!(
            epoch = epoch.0,
            count,
            committed_us,
            indexed_us,
            signed_us,
            offered_us,
            "after the epoch's end"
        );
        Ok(())
    }

    fn restore(&self, forest: Option<Forest>, checkpoint: Option<&Checkpoint>) -> Result<Forest> {
        let keyring = &mut Keyring::new(self.feed, 0);
        Ok(match (forest, checkpoint) {
            (Some(mut forest), Some(checkpoint)) => {
                forest.flush()?;
                forest.jump(checkpoint, keyring).map(|_| forest)?
            }
            (None, Some(checkpoint)) => {
                Forest::restore(self.location.clone(), self.retention, checkpoint, keyring)?
            }
            // Only the first snapshot has no checkpoint.
            (_, None) => Forest::create(self.location.clone(), self.feed, self.retention)?,
        })
    }
}
