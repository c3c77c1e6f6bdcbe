//! The signing thread: takes each closed epoch from the log to the relays. [`Worker::commit`] has the whole order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;
use tickproof_core::{Amendment, Digest, Epoch, Feed, Format, Keyring, Nonce, Signer, Word};
use tickproof_forest::{
    Batch, Body, Checkpoint, Forest, Kind, Location, PAGE_EPOCHS, Quoting, Retention, SignedEpoch, View,
};
use tokio::sync::{mpsc, oneshot, watch};

use crate::agreement::{AgreedQuotes, Agreement};
use crate::builder::{Builder, Built, Contents};
use crate::file_set::FileSet;
use crate::halt::Halt;
use crate::host::{Host, RealHost};
use crate::outlet::Outlet;
use crate::recovery::unproven_files;

/// The forest's place in a data folder.
pub(crate) const FOREST_DIR: &str = "forest";

/// Jobs that may wait. Each may hold an epoch's trades, and a longer queue would only hide a backlog
/// from the sequencer, which slows publishers down when applying stalls.
const QUEUE: usize = 4;

/// Threads that index and hash an epoch. More only wait for each other, as the busiest symbol takes longest.
const INDEX_THREADS: usize = 8;

/// The view from which this node first leapt to history that was taken back, as far as it has been followed since.
pub(crate) type Left = Mutex<Option<Arc<View>>>;

/// The signed epochs of each open page from which it has leapt so. No file holds them, so they may have no other copy.
pub(crate) type LeftPages = Mutex<Vec<Vec<Arc<SignedEpoch>>>>;

/// The trades files that a recovery has set out to take from relays. A restart finds those of each leap again, since it
/// applies the same entries of the log.
pub(crate) type Taken = Mutex<FileSet>;

/// A committed epoch that takes no more trades.
pub(crate) struct ClosedEpoch {
    pub(crate) epoch: Epoch,
    pub(crate) format: Format,
    /// See [`Command::Resume`](crate::command::Command::Resume).
    pub(crate) resumed: Epoch,
    pub(crate) trades: Batch,
    /// The encrypted records of the streams that it has changed.
    pub(crate) streams: Vec<u8>,
    /// See [`Body::with_word`].
    pub(crate) sources: Option<(Word, Vec<u8>)>,
    /// Only a page's last epoch has any.
    pub(crate) amendments: Vec<Amendment>,
    pub(crate) nonce_roots: Vec<Nonce>,
    pub(crate) signer: Arc<Signer>,
    /// At a page's end, who wants its checkpoint once the files before it are durable.
    pub(crate) checkpoint: Option<watch::Sender<Option<Checkpoint>>>,
}

/// A signed place in the feed: a checkpoint, or the genesis, and the epochs after it.
pub(crate) struct SignedPlace {
    /// Where the log has it.
    pub(crate) index: u64,
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) epochs: Vec<Arc<SignedEpoch>>,
    pub(crate) origin: Origin,
}

/// Where a [`SignedPlace`] comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The snapshot that lay beside the forest's files.
    OwnSnapshot,
    LeadersSnapshot,
    Relay,
}

enum Job {
    Commit(Step),
    Restore(Box<SignedPlace>, oneshot::Sender<(Arc<View>, Option<Epoch>)>),
    /// With its index in the log.
    Rebuild(u64, Anew, oneshot::Sender<()>),
}

/// Why the epochs that are closed and not signed are built again. A history that was lost may have others in their place.
pub(crate) enum Anew {
    /// A timeline starts with this key.
    Key(Arc<Signer>),
    /// The first of them begins a stint that resumed at this epoch.
    Stint(Epoch),
}

/// What moves an epoch on.
enum Step {
    /// The epochs of one `Seal`, of which only the first has trades.
    Closed(Vec<ClosedEpoch>),
    /// The log has recorded this head, and these quotes.
    Recorded(Epoch, Digest, AgreedQuotes),
}

/// What the thread works with.
pub(crate) struct Surroundings {
    pub(crate) feed: Feed,
    pub(crate) location: Location,
    pub(crate) retention: Retention,
    pub(crate) agreement: Arc<Agreement>,
    pub(crate) outlet: Arc<Outlet>,
    pub(crate) left: Arc<Left>,
    pub(crate) left_pages: Arc<LeftPages>,
    pub(crate) taken: Arc<Taken>,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) on_view: Box<dyn Fn(&View) + Send>,
}

/// The way to the thread, which ends when this is dropped.
pub(crate) struct Sealer(mpsc::Sender<Job>);

impl Sealer {
    pub(crate) fn start(around: Surroundings, halt: Halt) -> Result<(Self, thread::JoinHandle<()>)> {
        let (jobs, mut queue) = mpsc::channel(QUEUE);
        let helpers = thread::available_parallelism().map_or(1, usize::from).min(INDEX_THREADS);
        let pool = ThreadPoolBuilder::new().num_threads(helpers).thread_name(|_| "sealer".into()).build()?;
        let thread = thread::Builder::new().name("sealer".into()).spawn(move || {
            let (queue, halt) = (&mut queue, &halt);
            if let Err(error) = pool.install(move || work(&around, halt, queue)) {
                halt.because(&error.context("this node signs and acknowledges nothing more"));
            }
        })?;
        Ok((Self(jobs), thread))
    }

    pub(crate) async fn close(&self, epochs: Vec<ClosedEpoch>) -> Result<()> {
        self.queue(Job::Commit(Step::Closed(epochs))).await
    }

    pub(crate) async fn record(&self, epoch: Epoch, head: Digest, quotes: AgreedQuotes) -> Result<()> {
        self.queue(Job::Commit(Step::Recorded(epoch, head, quotes))).await
    }

    /// Moves the forest to `place`, and drops the epochs that are not signed. Also says where it has left its history, if it has.
    pub(crate) async fn restore(&self, place: SignedPlace) -> Result<(Arc<View>, Option<Epoch>)> {
        self.finish(|done| Job::Restore(place.into(), done)).await
    }

    /// Builds the epochs that are not signed anew, as the log says at `index`.
    pub(crate) async fn rebuild(&self, index: u64, anew: Anew) -> Result<()> {
        self.finish(|done| Job::Rebuild(index, anew, done)).await
    }

    /// Queues a job, and waits for its outcome.
    async fn finish<T>(&self, job: impl FnOnce(oneshot::Sender<T>) -> Job) -> Result<T> {
        let (done, outcome) = oneshot::channel();
        self.queue(job(done)).await?;
        if let Ok(outcome) = outcome.await {
            return Ok(outcome);
        }
        // The queue outlasts the thread's own report of the cause, which must come first.
        self.0.closed().await;
        Err(stopped())
    }

    async fn queue(&self, job: Job) -> Result<()> {
        self.0.send(job).await.map_err(|_| stopped())
    }
}

fn stopped() -> anyhow::Error {
    anyhow!("the signing thread has stopped")
}

fn work(around: &Surroundings, halt: &Halt, queue: &mut mpsc::Receiver<Job>) -> Result<()> {
    let mut worker: Option<Worker<'_>> = None;
    while let Some(job) = next_job(worker.as_ref(), queue) {
        match job {
            Job::Commit(step) => {
                worker.as_mut().context("an entry was applied before any snapshot")?.commit(step)?;
            }
            Job::Rebuild(index, anew, done) => {
                worker.as_mut().context("an entry was applied before any snapshot")?.rebuild(index, anew)?;
                done.send(()).ok();
            }
            Job::Restore(place, done) => {
                let left = worker.as_ref().map(|worker| worker.forest.view());
                let restored =
                    Worker::restore(around, halt, worker.take().map(|worker| worker.forest), *place)?;
                let view = worker.insert(restored).forest.view();
                let parted = left.and_then(|left| left.parts_from(&view));
                done.send((view, parted)).ok();
            }
        }
    }
    Ok(())
}

fn next_job(worker: Option<&Worker<'_>>, queue: &mut mpsc::Receiver<Job>) -> Option<Job> {
    let came = worker
        .filter(|worker| worker.unsigned.is_empty())
        .and_then(|worker| worker.forest.work_ahead_until(|| queue.try_recv().ok()));
    came.or_else(|| queue.blocking_recv())
}

/// An epoch that is closed, and waits for the log to record a head.
struct Unsigned {
    contents: Contents,
    /// If it begins a stint, its body without that.
    plain: Option<Body>,
    checkpoint: Option<watch::Sender<Option<Checkpoint>>>,
    /// When its `Seal` was applied.
    closed_ns: u64,
}

impl Unsigned {
    /// Has it begin a stint that `resumed` then, unless the `last` one resumed as late.
    fn begin_stint(&mut self, resumed: Epoch, epoch: Epoch, last: &mut Epoch) {
        let Contents { format, body, .. } = &mut self.contents;
        if *format == Format::Two && resumed > epoch.max(*last) {
            (*body, *last) = (self.plain.insert(body.clone()).clone().beginning_stint(resumed), resumed);
        }
    }
}

struct Worker<'a> {
    around: &'a Surroundings,
    halt: &'a Halt,
    forest: Forest,
    builder: Builder,
    /// The epochs after the forest's end, all of which the builder has been given.
    unsigned: VecDeque<Unsigned>,
    /// The first of those, as far as they have been taken from it.
    built: VecDeque<Built>,
    /// When the stint of the last closed epoch [resumed](tickproof_core::Stint::resumed).
    resumed: Epoch,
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
        let (recorded, quotes) = match step {
            // 3. Build the trees and the head, in memory, and tell the members (`builder`). A crash leaves nothing of this.
            Step::Closed(epochs) => {
                // The head need not wait until a wide market's lists of trades are freed.
                let (contents, _trades): (_, Vec<_>) =
                    epochs.into_iter().map(|closed| self.index(closed)).unzip();
                self.builder.order(contents)?;
                (0, AgreedQuotes::new())
            }
            // 4. Most witnesses have marked the `Seal` meanwhile (`register`), and the leader has committed a head that a
            //    majority built (`history_guard`). From here on no crash, lost disk, rollback or new build changes it.
            //    A node that built another stops, with nothing of it signed or on disk.
            Step::Recorded(epoch, head, quotes) => (self.covered_by(epoch, head)?, quotes),
        };
        for _ in 0..recorded {
            let (
                Unsigned { contents: Contents { signer, .. }, checkpoint, closed_ns, .. },
                Built { draft, head, at_ns },
            ) = self.unsigned.pop_front().zip(self.built.pop_front()).expect("only built epochs are counted");
            // Held until after the offer, since freeing what only it holds takes milliseconds at a page end.
            let (previous, recorded_ns) = (self.forest.view(), RealHost.wall_ns());

            // 5. Sign. At a page's end its files are written behind, and a crash may tear them: the log makes
            //    them again. Ed25519 is deterministic, so a second signing gives the same bytes. Quotes are
            //    signed only if the record has them too, and an epoch is whole without.
            let agreed = quotes.get(&draft.head().epoch).copied().map(Digest);
            let view = self.forest.sign(draft.agreeing_with(agreed), &signer)?;
            self.note_quoting(&previous, &view);
            ensure!(view.head() == head, "the head of epoch {} changed in memory", view.end().0 - 1);

            // 6. Offer it to relays, and only then let `ingest` acknowledge it. After a crash in between, the next
            //    leader acknowledges from the replicated streams.
            self.offer(&view);
            self.trace(&view, [closed_ns, at_ns], recorded_ns);
            if let Some(waiting) = checkpoint {
                let checkpoint = view.checkpoint().context("no page has ended")?;
                self.held_back.push_back((view.end(), checkpoint, waiting));
            }
        }
        if recorded > 0 {
            self.send_body_ahead();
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

    /// Lays an epoch's trades out as its body, and adds it to the unsigned ones. It gives the trades back.
    fn index(&mut self, closed: ClosedEpoch) -> (Contents, Batch) {
        let ClosedEpoch {
            epoch,
            format,
            resumed,
            mut trades,
            streams,
            sources,
            amendments,
            nonce_roots,
            signer,
            checkpoint,
        } = closed;
        let closed_ns = RealHost.wall_ns();
        self.around.host.before_building(epoch, &mut trades);
        let body = trades.index_with_streams(&self.around.feed, epoch, &streams);
        let body = sources
            .iter()
            .fold(body, |body, (word, settings)| body.with_word(word, settings))
            .amending(&amendments);
        let contents = Contents { format, body, nonce_roots, signer };
        let mut unsigned = Unsigned { contents, plain: None, checkpoint, closed_ns };
        unsigned.begin_stint(resumed, epoch, &mut self.resumed);
        let contents = unsigned.contents.clone();
        self.unsigned.push_back(unsigned);
        if self.unsigned.len() == 1 {
            self.send_body_ahead();
        }
        (contents, trades)
    }

    /// Relays take a body ahead of its head only if they have been offered the epoch before.
    fn send_body_ahead(&self) {
        if let Some(Unsigned { contents: Contents { body, signer, .. }, .. }) = self.unsigned.front() {
            self.around.outlet.server.publish_body(self.forest.view().end(), body, signer);
        }
    }

    fn rebuild(&mut self, index: u64, anew: Anew) -> Result<()> {
        let (agreement, view) = (&self.around.agreement, self.forest.view());
        self.builder.stop();
        self.built.clear();
        agreement.start_from(index, view.end(), view.head());
        self.builder = Builder::start(&view, agreement.clone(), self.around.host.clone(), self.halt.clone())?;
        match anew {
            Anew::Key(signer) => self.unsigned.iter_mut().for_each(|it| it.contents.signer = signer.clone()),
            Anew::Stint(resumed) => {
                let resumed = resumed.max(std::mem::replace(&mut self.resumed, view.tip().stint().resumed()));
                for (epoch, unsigned) in (view.end().0..).zip(&mut self.unsigned) {
                    unsigned.plain.take().into_iter().for_each(|plain| unsigned.contents.body = plain);
                    unsigned.begin_stint(resumed, Epoch(epoch), &mut self.resumed);
                }
            }
        }
        for epoch in &mut self.unsigned {
            // The snapshot that waits for a page end among them is of the log before this entry, so none is saved.
            epoch.checkpoint = None;
            self.builder.order(vec![epoch.contents.clone()])?;
            self.built.extend(self.builder.take()?);
        }
        Ok(())
    }

    /// How many of the unsigned epochs a recorded head stands for, once they are built. It is an error if this node has
    /// built another.
    fn covered_by(&mut self, epoch: Epoch, head: Digest) -> Result<usize> {
        let place = epoch.0.checked_sub(self.forest.view().end().0).map(|place| place as usize);
        let place = place.filter(|place| *place < self.unsigned.len());
        while place.is_some_and(|place| place >= self.built.len()) {
            self.built.extend(self.builder.take()?);
        }
        let own = place.map(|place| self.built[place].head).or(self.around.agreement.own_head(epoch));
        ensure!(
            own.is_none_or(|own| own == head),
            "its head for epoch {epoch} is not the one that the log records, which a majority of the members built, \
             and was not offered to any relay. Start it with the build that signed before; if it stops again, test \
             its memory, erase its data folder and start it once more, to copy the other members"
        );
        Ok(place.map_or(0, |place| place + 1))
    }

    /// No head depends on quotes, so a node whose own differ goes on. Else no later build could derive other ones from this log.
    fn note_quoting(&self, previous: &View, view: &View) {
        if view.quoting() == Quoting::Differing {
            self.around.agreement.misquoted_epochs.fetch_add(1, Ordering::Relaxed);
            if previous.quoting() != Quoting::Differing {
                tracing::error!(
                    epoch = view.end().0 - 1,
                    "this member has derived other quotes than most members, and offers its epochs without them. Check \
                     that it runs their build, test its memory, and restart it"
                );
            }
        }
    }

    fn offer(&self, view: &Arc<View>) {
        (self.around.on_view)(view);
        self.around.outlet.offer(view.clone());
    }

    fn trace(&self, view: &View, [closed_ns, built_ns]: [u64; 2], recorded_ns: u64) {
        let [committed_us, built_us, recorded_us, offered_us] =
            [closed_ns, built_ns, recorded_ns, RealHost.wall_ns()]
                .map(|time_ns| time_ns.saturating_sub(self.around.feed.start_ns(view.end())) / 1000);
        let epoch = view.end().0 - 1;
        tracing::debug!(epoch, committed_us, built_us, recorded_us, offered_us, "after the epoch's end");
    }

    fn restore(
        around: &'a Surroundings,
        halt: &'a Halt,
        forest: Option<Forest>,
        place: SignedPlace,
    ) -> Result<Self> {
        let Surroundings { feed, location, retention, .. } = around;
        let keyring = &mut Keyring::new(*feed, 0);
        forest.as_ref().map(Forest::flush).transpose()?;
        let left = forest.as_ref().filter(|_| place.origin == Origin::Relay).map(Forest::view);
        if let Some(view) = left.clone() {
            let open = view.end().0 / PAGE_EPOCHS * PAGE_EPOCHS..view.end().0;
            around.left_pages.lock().push(open.map_while(|epoch| view.epoch(Epoch(epoch)).ok()).collect());
            around.left.lock().get_or_insert(view);
        }
        let sparing = |mut forest: Forest| {
            if *retention != Retention::FOR_EVER {
                forest.spare_outages();
            }
            forest
        };
        let forest = match forest {
            // Only a jump from where its files end shows which of the pages since were an outage.
            None if place.origin != Origin::OwnSnapshot => {
                Forest::open(location.clone(), *feed, *retention)?.map(sparing)
            }
            forest => forest,
        };
        let mut forest = sparing(match (forest, &place.checkpoint) {
            (Some(mut forest), Some(checkpoint)) => forest.jump(checkpoint, keyring).map(|_| forest)?,
            (None, Some(checkpoint)) => Forest::restore(location.clone(), *retention, checkpoint, keyring)?,
            (_, None) => Forest::create(location.clone(), *feed, *retention)?,
        });
        unproven_files::take_over(&location.dir, forest.archive())?;
        place.epochs.into_iter().try_for_each(|epoch| forest.follow(epoch, keyring).map(drop))?;
        let view = forest.view();
        if let Some(left) = left {
            // Whether a gap follows is not known yet, and no later head could give this state again.
            if left.end().0 / PAGE_EPOCHS < view.end().0 / PAGE_EPOCHS && left.parts_from(&view).is_none() {
                forest.archive().keep_brink(&left).context("cannot store the state before a leap")?;
            }
            let first = left.parts_from(&view).unwrap_or(left.end());
            around.taken.lock().insert_pages(Kind::Trades, first.0 / PAGE_EPOCHS..view.end().0 / PAGE_EPOCHS);
        }
        let builder = Builder::start(&view, around.agreement.clone(), around.host.clone(), halt.clone())?;
        let ((unsigned, built, held_back), resumed) = (Default::default(), view.tip().stint().resumed());
        let worker = Self { around, halt, forest, builder, unsigned, built, resumed, held_back };
        around.agreement.start_from(place.index, view.end(), view.head());
        if place.origin == Origin::Relay {
            (around.on_view)(&view);
            around.outlet.hold(view);
        } else {
            worker.offer(&view);
        }
        Ok(worker)
    }
}
