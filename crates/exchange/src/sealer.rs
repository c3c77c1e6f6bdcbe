//! The signing thread: takes each closed epoch from the log to the relays. [`Worker::commit`] has the whole order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rayon::ThreadPoolBuilder;
use tickproof_core::{Digest, Epoch, Feed, Format, Keyring, Nonce, Signer};
use tickproof_forest::{Batch, Checkpoint, Draft, Forest, Location, Retention, SignedEpoch, Tip, View};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};

use crate::agreement::{Agreement, Verdict};
use crate::halt::Halt;
use crate::host::{Host, RealHost};
use crate::outlet::Outlet;

/// The forest's place in a data folder.
pub(crate) const FOREST_DIR: &str = "forest";

/// Jobs that may wait. Each may hold an epoch's trades, and a longer queue would only hide a backlog
/// from the sequencer, which slows publishers down when applying stalls.
const QUEUE: usize = 4;

/// Threads that index and hash an epoch. More only wait for each other, as the busiest symbol takes longest.
const INDEX_THREADS: usize = 4;

/// A committed epoch that takes no more trades.
pub(crate) struct ClosedEpoch {
    pub(crate) epoch: Epoch,
    pub(crate) format: Format,
    pub(crate) trades: Batch,
    pub(crate) nonce_roots: Vec<Nonce>,
    pub(crate) signer: Arc<Signer>,
    /// At a page's end, who wants its checkpoint once the files before it are durable.
    pub(crate) checkpoint: Option<watch::Sender<Option<Checkpoint>>>,
}

/// A signed place in the feed: a checkpoint, or the genesis, and the epochs after it.
pub(crate) struct SignedPlace {
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) epochs: Vec<Arc<SignedEpoch>>,
}

enum Job {
    Commit(Step),
    Restore(Box<SignedPlace>, oneshot::Sender<Arc<View>>),
}

/// What moves an epoch on.
enum Step {
    /// The epochs of one `Seal`, of which only the first has trades.
    Closed(Vec<ClosedEpoch>),
    /// The log has recorded this head.
    Recorded(Epoch, Digest),
    /// A member has reported its heads.
    Reported,
}

/// What the thread works with.
pub(crate) struct Surroundings {
    pub(crate) feed: Feed,
    pub(crate) location: Location,
    pub(crate) retention: Retention,
    pub(crate) agreement: Arc<Agreement>,
    pub(crate) outlet: Arc<Outlet>,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) on_view: Box<dyn Fn(&View) + Send>,
}

/// The way to the thread, which ends when this is dropped.
pub(crate) struct Sealer(mpsc::Sender<Job>);

impl Sealer {
    pub(crate) fn start(around: Surroundings, halt: Halt) -> Result<(Self, thread::JoinHandle<()>)> {
        let ((jobs, mut queue), runtime) = (mpsc::channel(QUEUE), Handle::current());
        let helpers = thread::available_parallelism().map_or(1, usize::from).min(INDEX_THREADS);
        let pool = ThreadPoolBuilder::new().num_threads(helpers).thread_name(|_| "sealer".into()).build()?;
        let thread = thread::Builder::new().name("sealer".into()).spawn(move || {
            let queue = &mut queue;
            if let Err(error) = pool.install(move || work(&around, queue, &runtime)) {
                halt.because(&error.context("this node signs and acknowledges nothing more"));
            }
        })?;
        Ok((Self(jobs), thread))
    }

    pub(crate) async fn close(&self, epochs: Vec<ClosedEpoch>) -> Result<()> {
        self.queue(Job::Commit(Step::Closed(epochs))).await
    }

    pub(crate) async fn record(&self, epoch: Epoch, head: Digest) -> Result<()> {
        self.queue(Job::Commit(Step::Recorded(epoch, head))).await
    }

    /// Moves the forest to `place`, and drops the epochs that are not signed.
    pub(crate) async fn restore(&self, place: SignedPlace) -> Result<Arc<View>> {
        let (done, view) = oneshot::channel();
        self.queue(Job::Restore(place.into(), done)).await?;
        view.await.map_err(|_| stopped())
    }

    async fn queue(&self, job: Job) -> Result<()> {
        self.0.send(job).await.map_err(|_| stopped())
    }
}

fn stopped() -> anyhow::Error {
    anyhow!("the signing thread has stopped")
}

fn work(around: &Surroundings, queue: &mut mpsc::Receiver<Job>, runtime: &Handle) -> Result<()> {
    let mut worker: Option<Worker<'_>> = None;
    loop {
        let waits = worker.as_ref().is_some_and(|worker| !worker.unsigned.is_empty());
        let job = runtime.block_on(async {
            tokio::select! {
                biased;
                job = queue.recv() => job,
                () = around.agreement.changed(), if waits => Some(Job::Commit(Step::Reported)),
            }
        });
        match job {
            Some(Job::Commit(step)) => {
                worker.as_mut().context("an entry was applied before any snapshot")?.commit(step)?;
            }
            Some(Job::Restore(place, done)) => {
                let restored = Worker::restore(around, worker.take().map(|worker| worker.forest), *place)?;
                done.send(worker.insert(restored).forest.view()).ok();
            }
            None => return Ok(()),
        }
    }
}

/// An epoch that is built, and waits for the members' agreement.
struct Unsigned {
    draft: Draft,
    head: Digest,
    signer: Arc<Signer>,
    checkpoint: Option<watch::Sender<Option<Checkpoint>>>,
    /// When its `Seal` was applied, and when it was built.
    times_ns: [u64; 2],
}

struct Worker<'a> {
    around: &'a Surroundings,
    forest: Forest,
    /// The end of `unsigned`, or of the forest.
    tip: Tip,
    unsigned: VecDeque<Unsigned>,
    /// Checkpoints by their ends, until the files before them are durable.
    held_back: VecDeque<(Epoch, Checkpoint, watch::Sender<Option<Checkpoint>>)>,
}

impl<'a> Worker<'a> {
    /// The order in which an epoch is committed, on every node, and what a crash leaves at each step. A restart
    /// comes through here too, since it applies the log again from the last snapshot.
    fn commit(&mut self, step: Step) -> Result<()> {
        // 1. The leader has stamped batches, and Raft has put them on a majority's disks (`sequencer`, `consensus`).
        //    A crash before that loses rows that nobody was told of, and their publisher sends them again.
        // 2. At the epoch's end the same has happened to its `Seal`, which `replica` has applied. From here on no
        //    crash changes the epoch's trades; before, the next leader seals it with those that were committed.
        let mut recorded = None;
        match step {
            // 3. Build the trees and the head, in memory, and tell the members. A crash leaves nothing of this.
            Step::Closed(epochs) => {
                let first = epochs.first().context("a seal has closed nothing")?.epoch;
                let heads =
                    epochs.into_iter().map(|closed| self.build(closed)).collect::<Result<Vec<_>>>()?;
                self.around.agreement.announce(first, &heads);
            }
            Step::Recorded(epoch, head) => recorded = Some((epoch, head)),
            Step::Reported => {}
        }

        // 4. Go on only with heads that a majority has built, or that the log has recorded. A node that built
        //    another stops here, with nothing of it signed or on disk.
        for _ in 0..self.agreed(recorded)? {
            let Unsigned { draft, head, signer, checkpoint, times_ns } =
                self.unsigned.pop_front().expect("only unsigned epochs are counted");
            // Held until after the offer, since freeing what only it holds takes milliseconds at a page end.
            let (_previous, agreed_ns) = (self.forest.view(), RealHost.wall_ns());

            // 5. Sign. At a page's end its files are written behind, and a crash may tear them: the log makes
            //    them again. Ed25519 is deterministic, so a second signing gives the same bytes.
            let view = self.forest.sign(draft, &signer)?;
            ensure!(view.head() == head, "the head of epoch {} changed in memory", view.end().0 - 1);

            // 6. Offer it to relays, and only then let `ingest` acknowledge it. After a crash in between, the next
            //    leader acknowledges from the replicated streams. This one logs the head (`history`), against which
            //    every later build of the epoch is checked.
            self.offer(&view);
            self.trace(&view, times_ns, agreed_ns);
            if let Some(waiting) = checkpoint {
                let checkpoint = view.checkpoint().context("no page has ended")?;
                self.held_back.push_back((view.end(), checkpoint, waiting));
            }
        }

        // 7. Once a page's files are synced, `consensus` saves its checkpoint as the snapshot, and only then drops
        //    the entries that made it. A crash before that starts from the snapshot before.
        let dir = self.around.location.dir.display();
        let durable = self.forest.durable().with_context(|| format!("cannot write in {dir}"))?;
        while let Some((_, checkpoint, waiting)) = self.held_back.pop_front_if(|(end, ..)| *end <= durable) {
            waiting.send_replace(Some(checkpoint));
        }
        Ok(())
    }

    fn build(&mut self, closed: ClosedEpoch) -> Result<Digest> {
        let ClosedEpoch { epoch, format, mut trades, nonce_roots, signer, checkpoint } = closed;
        let (feed, closed_ns) = (&self.around.feed, RealHost.wall_ns());
        self.around.host.before_building(epoch, &mut trades);
        self.tip.format = format;
        let draft = self.tip.draft(trades.index(feed, epoch), nonce_roots, signer.delegation().serial)?;
        let (head, times_ns) = (draft.head().digest(feed), [closed_ns, RealHost.wall_ns()]);
        self.unsigned.push_back(Unsigned { draft, head, signer, checkpoint, times_ns });
        Ok(head)
    }

    /// How many of the unsigned epochs may be signed. It is an error if this node's heads are not the exchange's.
    fn agreed(&self, recorded: Option<(Epoch, Digest)>) -> Result<usize> {
        let agreement = &self.around.agreement;
        let differs = |epoch: Epoch, whose: &str| {
            bail!(
                "its head for epoch {epoch} is not the one that {whose}, and was not offered to any relay. Start \
                 it with the build that signed before; if it stops again, test its memory, erase its data folder \
                 and start it once more, to copy the other members"
            )
        };
        let mut dispute = None;
        if let Some((epoch, head)) = recorded
            && agreement.own_head(epoch).is_some_and(|own| own != head)
        {
            return differs(epoch, "the log records");
        }
        let mut agreed = 0;
        for (count, unsigned) in (1..self.unsigned.len() + 1).zip(&self.unsigned).rev() {
            let epoch = unsigned.draft.head().epoch;
            match agreement.verdict(epoch, unsigned.head) {
                _ if recorded == Some((epoch, unsigned.head)) => agreed = count,
                Verdict::Agreed => agreed = count,
                Verdict::Outvoted => return differs(epoch, "a majority of the members has built"),
                Verdict::Open(others) => dispute = others.first().map(|other| (epoch, *other)).or(dispute),
            }
            if agreed > 0 {
                break;
            }
        }
        agreement.set_dispute(dispute.filter(|_| agreed == 0));
        Ok(agreed)
    }

    fn offer(&self, view: &Arc<View>) {
        (self.around.on_view)(view);
        self.around.outlet.offer(view.clone());
    }

    fn trace(&self, view: &View, [closed_ns, built_ns]: [u64; 2], agreed_ns: u64) {
        let [committed_us, built_us, agreed_us, offered_us] =
            [closed_ns, built_ns, agreed_ns, RealHost.wall_ns()]
                .map(|time_ns| time_ns.saturating_sub(self.around.feed.start_ns(view.end())) / 1000);
        let epoch = view.end().0 - 1;
        tracing::debug!(epoch, committed_us, built_us, agreed_us, offered_us, "after the epoch's end");
    }

    fn restore(around: &'a Surroundings, forest: Option<Forest>, place: SignedPlace) -> Result<Self> {
        let Surroundings { feed, location, retention, .. } = around;
        let keyring = &mut Keyring::new(*feed, 0);
        forest.as_ref().map(Forest::flush).transpose()?;
        let mut forest = match (forest, &place.checkpoint) {
            (Some(mut forest), Some(checkpoint)) => forest.jump(checkpoint, keyring).map(|_| forest)?,
            (None, Some(checkpoint)) => Forest::restore(location.clone(), *retention, checkpoint, keyring)?,
            (_, None) => Forest::create(location.clone(), *feed, *retention)?,
        };
        place.epochs.into_iter().try_for_each(|epoch| forest.follow(epoch, keyring).map(drop))?;
        let view = forest.view();
        let (unsigned, held_back) = Default::default();
        let worker = Self { around, forest, tip: view.tip(), unsigned, held_back };
        view.latest().inspect(|latest| around.agreement.announce(latest.epoch(), &[view.head()]));
        worker.offer(&view);
        Ok(worker)
    }
}
