//! One stream of trades to the exchange. No call waits for long, so that Python can act on Ctrl-C between them.

use std::collections::{HashSet, VecDeque};
use std::path::PathBuf;
use std::process;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use pyo3::create_exception;
use pyo3::exceptions::{PyException, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use tickproof_client::First;
use tickproof_publisher::{
    Ack, Acks, KindCodes, LastPosition, Mismatch, Published, Publisher, PublisherFile, RowError, RowNotes,
    RowRules, Start, Sums, TradeBatch, look_up,
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;

use crate::submission::{self, Fault};

create_exception!(
    tickproof,
    PublishError,
    PyException,
    "Publishing stopped. Rows that were not acknowledged may or may not be trades; resuming finds out."
);

/// How long a wait lasts before signals are looked at.
pub const SIGNAL_CHECK: Duration = Duration::from_millis(50);
/// How long rows gather, so that many small sends make few batches.
const GATHER: Duration = Duration::from_millis(1);
/// Full batches that may wait before a send does.
const QUEUED_BATCHES: usize = 64;

const CLOSED: &str = "the publisher is closed";

/// The first row, the count, the first sequence number, the time and the epoch.
type Acked = (u64, u64, u64, u64, u64);

#[pyclass(frozen, module = "tickproof._native")]
pub struct Outbox {
    shared: Arc<Shared>,
    runtime: Mutex<Option<Runtime>>,
    process: u32,
    rules: RowRules,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    filled: Notify,
}

#[derive(Default)]
struct State {
    /// Set once the stream is open.
    published: Option<Published>,
    notes: RowNotes,
    /// Rows given, those skipped included.
    given: u64,
    /// Those of them that the source has sought past, once it has.
    sought: Option<u64>,
    /// The stream's position when it was opened, and the source's last.
    position: Option<Vec<u8>>,
    last_position: LastPosition,
    /// Sends that have queued a note beside any rows, and those of them that are acknowledged.
    noted: u64,
    noted_safe: u64,
    /// The stream's rows when it was opened, and those queued since.
    earlier: u64,
    queued: u64,
    /// The last row whose acknowledgement has come, or is no longer kept.
    acknowledged: u64,
    queue: VecDeque<TradeBatch>,
    acks: Vec<Acked>,
    /// It takes no more rows, and still sends those that it has.
    is_ending: bool,
    failure: Option<String>,
}

impl State {
    /// Earlier runs' acknowledgements are held back until the source has shown that their rows are its own.
    fn take_acks(&mut self) -> Vec<Acked> {
        let is_compared = self.published.iter().all(|published| published.finish().is_ok());
        if is_compared { std::mem::take(&mut self.acks) } else { Vec::new() }
    }

    fn last_batch(&mut self) -> &mut TradeBatch {
        if self.queue.is_empty() {
            self.queue.push_back(TradeBatch::default());
        }
        self.queue.back_mut().expect("there is one")
    }

    fn last_row(&self) -> u64 {
        self.earlier + self.queued
    }

    fn unacknowledged(&self) -> u64 {
        self.queued.min(self.last_row() - self.acknowledged)
    }
}

#[pymethods]
impl Outbox {
    #[new]
    fn new(
        py: Python<'_>,
        to: PathBuf,
        stream: String,
        start: (bool, bool),
        rules: (bool, Option<HashSet<String>>, Vec<String>),
        kinds: Option<Vec<(String, String)>>,
    ) -> PyResult<Self> {
        let ((resume, new_trades), (no_totals, symbols, new_actions)) = (start, rules);
        let anew = (!resume).then_some(if new_trades { Start::NewTrades } else { Start::New });
        let kinds = kinds.map(|pairs| KindCodes::new(pairs.iter().map(|(kind, code)| (&**kind, &**code))));
        let rules = RowRules {
            no_totals,
            symbols,
            new_actions,
            kinds: kinds.transpose().map_err(crate::errors::value_error)?,
        };
        let (file, shared) = (PublisherFile::load(&to)?, Arc::<Shared>::default());
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("tickproof").enable_all().build()?;
        let (own, name) = (shared.clone(), stream.clone());
        runtime.spawn(async move {
            let Err(error) = own.run(&file, &name, anew).await else { return };
            let remedy = match error {
                tickproof_publisher::PublishError::StreamExists(_) => {
                    "; pass resume=True to continue it, or name another stream to publish the rows as new trades"
                }
                _ => "",
            };
            own.change(|state| state.failure = Some(format!("{error}{remedy}")));
        });
        let outbox = Self { shared, runtime: Mutex::new(Some(runtime)), process: process::id(), rules };
        outbox.wait(py, |state| state.published.is_some())?;
        outbox.shared.change(|state| {
            state.notes = RowNotes::open(&to, &stream, state.published.as_ref().expect("the stream is open"));
        });
        Ok(outbox)
    }

    /// Takes the source to be past the published rows, and returns how many they are.
    fn skip_published(&self, py: Python<'_>) -> PyResult<u64> {
        self.wait(py, |_| true)?;
        let state = &mut *self.shared.state.lock();
        if state.given > 0 || state.sought.is_some() {
            return Err(PyValueError::new_err(
                "skip_published comes before any rows, only once, and not with position",
            ));
        }
        state.given = state.published.replace(Published::default()).map_or(0, |published| published.rows());
        Ok(state.given)
    }

    /// Takes the source to start at the stream's position, unless it has started, and returns that.
    fn position(&self, py: Python<'_>) -> PyResult<Option<Vec<u8>>> {
        self.wait(py, |_| true)?;
        let state = &mut *self.shared.state.lock();
        let is_at_start = state.given == 0 && state.noted == 0 && state.sought.is_none();
        if let Some(published) = state.published.as_mut().filter(|_| is_at_start) {
            state.last_position = LastPosition::at(published.seek());
            state.given = *state.sought.insert(published.passed());
        }
        Ok(state.position.clone())
    }

    /// Queues all of the rows or, with an error, none.
    fn send(
        &self,
        py: Python<'_>,
        rows: &Bound<'_, PyAny>,
        position: Option<&[u8]>,
        through: Option<&str>,
    ) -> PyResult<Vec<Acked>> {
        let through_ns = through.map(|text| text.parse().and_then(First::time_ns)).transpose();
        let through_ns =
            through_ns.map_err(|error| PyValueError::new_err(format!("complete_through: {error}")))?;
        self.wait(py, |_| true)?;
        let (mut checked, mut sums, mut fields) = (TradeBatch::default(), Sums::default(), Vec::new());
        let refusal = |(row, fault)| match fault {
            Fault::Bad(cause) => {
                PyValueError::new_err(format!("row {row} of these: {cause}; none of them was sent"))
            }
            Fault::Raised(error) => error,
        };
        for (number, row) in (1_u64..).zip(rows.try_iter()?) {
            fields.clear();
            fields.extend(row?.cast::<PyTuple>()?);
            submission::push(&mut checked, &self.rules, &mut sums, &fields)
                .map_err(|fault| refusal((number, fault)))?;
        }
        if sums.are_in_first_row() {
            return Err(refusal((1, RowError::Sum.into())));
        }
        self.wait(py, |state| state.queue.len() < QUEUED_BATCHES)?;
        // Reading a frame of floats runs no handler.
        py.check_signals()?;
        let state = &mut *self.shared.state.lock();
        // That handler, or another thread, may have closed the publisher.
        if let Some(failure) = state.failure.as_deref().or(state.is_ending.then_some(CLOSED)) {
            return Err(PublishError::new_err(failure.to_owned()));
        }
        state.last_position.pass(!checked.is_empty(), position).map_err(PyValueError::new_err)?;
        let published = state.published.as_mut().expect("the stream is open");
        let rows = checked.into_rows(state.given + 1);
        if state.given < published.rows() && state.notes.contradict(&rows) {
            published.refute();
        }
        for (kind, trade) in rows.trades().flatten() {
            state.given += 1;
            if published.skips_as(kind, &trade).map_err(mismatch)? {
                continue;
            }
            if state.queue.back().is_none_or(TradeBatch::is_full) {
                state.queue.push_back(TradeBatch::default());
            }
            state.queue.back_mut().expect("one was just added").push_as(kind, &trade);
            state.queued += 1;
        }
        let is_past_published = published.finish().is_ok();
        if let Some(position) = position.filter(|_| is_past_published) {
            state.last_batch().set_position(position);
            state.noted += 1;
        }
        if let Some(time_ns) = through_ns.filter(|_| is_past_published) {
            state.last_batch().complete_through(time_ns);
            state.noted += 1;
        }
        self.shared.filled.notify_one();
        Ok(state.take_acks())
    }

    /// Refuses later rows, so that a flush covers all that were taken.
    fn end(&self, py: Python<'_>) -> PyResult<()> {
        self.wait(py, |_| true)?;
        self.shared.state.lock().is_ending = true;
        Ok(())
    }

    fn flush(&self, py: Python<'_>) -> PyResult<Vec<Acked>> {
        self.wait(py, |_| true)?;
        let (last_row, noted) = self.shared.change(|state| (state.last_row(), state.noted));
        self.wait(py, |state| state.acknowledged >= last_row && state.noted_safe >= noted)?;
        let state = &mut *self.shared.state.lock();
        match state.published.as_ref().map(Published::finish) {
            Some(Err(Mismatch::Short { given, published }))
                if given > state.sought.unwrap_or(0) && !state.notes.confirm() =>
            {
                Err(PublishError::new_err(format!(
                    "these {given} rows cannot be confirmed until all {published} published ones have been sent and \
                     compared; flush after those, or call skip_published() first and send only the rest"
                )))
            }
            None | Some(Ok(()) | Err(Mismatch::Short { .. })) => Ok(state.take_acks()),
            Some(Err(other)) => Err(mismatch(other)),
        }
    }

    /// Fails if the rows given so far are not at least the published ones.
    fn check_complete(&self) -> PyResult<()> {
        self.shared.state.lock().published.iter().try_for_each(Published::finish).map_err(mismatch)
    }

    /// Rows that were queued, and are not known to be trades.
    fn unacknowledged(&self) -> u64 {
        // After a fork they are the parent's, and so may the lock be.
        if self.process == process::id() { self.shared.state.lock().unacknowledged() } else { 0 }
    }

    /// Stops at once.
    fn close(&self) {
        let runtime = self.runtime.lock().take();
        if self.process != process::id() {
            // Its thread is the parent's.
            return std::mem::forget(runtime);
        }
        runtime.into_iter().for_each(Runtime::shutdown_background);
        self.shared.change(|state| state.failure = Some(CLOSED.into()));
    }
}

impl Outbox {
    fn wait(&self, py: Python<'_>, is_ready: impl Fn(&State) -> bool + Sync) -> PyResult<()> {
        if self.process != process::id() {
            return Err(PublishError::new_err(
                "a publisher cannot be used after a fork; open one in each process",
            ));
        }
        let attempt = || {
            let mut state = self.shared.state.lock();
            let waits = |state: &mut State| state.failure.is_none() && !is_ready(state);
            self.shared.changed.wait_while_for(&mut state, waits, SIGNAL_CHECK);
            state.failure.clone().map_or(Ok(is_ready(&state)), Err)
        };
        while !py.detach(attempt).map_err(PublishError::new_err)? {
            py.check_signals()?;
        }
        Ok(())
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let outcome = change(&mut self.state.lock());
        self.changed.notify_all();
        outcome
    }

    /// A failure is told by the acknowledgements.
    async fn count_once_safe<E>(self: Arc<Self>, flush: impl Future<Output = Result<(), E>>, noted: u64) {
        if flush.await.is_ok() {
            self.change(|state| state.noted_safe = state.noted_safe.max(noted));
        }
    }

    async fn run(
        self: &Arc<Self>,
        file: &PublisherFile,
        stream: &str,
        anew: Option<Start>,
    ) -> Result<(), tickproof_publisher::PublishError> {
        let (mut publisher, mut acks, first_unseen_row) = open(file, stream, anew).await?;
        self.change(|state| {
            state.earlier = publisher.next_row() - 1;
            state.position = publisher.published().position().map(Vec::from);
            (state.acknowledged, state.published) =
                (state.earlier.min(first_unseen_row - 1), Some(publisher.published()));
        });
        let sending = async {
            loop {
                self.filled.notified().await;
                tokio::time::sleep(GATHER).await;
                while let Some((batch, noted)) = self.change(|state| {
                    Some((state.queue.pop_front()?, state.queue.is_empty().then_some(state.noted)))
                }) {
                    // New rows contradict nothing, and are noted here so that small sends share one write.
                    let rows = batch.clone().into_rows(publisher.next_row());
                    self.state.lock().notes.contradict(&rows);
                    publisher.send(batch).await?;
                    if let Some(noted) = noted.filter(|noted| *noted > self.state.lock().noted_safe) {
                        tokio::spawn(self.clone().count_once_safe(publisher.flush(), noted));
                    }
                }
            }
        };
        let receiving = async {
            while let Some(Ack { first_row, count, first_seq, time_ns, epoch }) = acks.next().await? {
                self.change(|state| {
                    state.acknowledged = first_row + count - 1;
                    state.acks.push((first_row, count, first_seq, time_ns, epoch));
                });
            }
            Ok(())
        };
        tokio::select! {
            outcome = sending => outcome,
            outcome = receiving => outcome,
        }
    }
}

/// Also returns the row from which acknowledgements come. For a resumed stream, that is the first that the exchange keeps.
async fn open(
    file: &PublisherFile,
    stream: &str,
    anew: Option<Start>,
) -> Result<(Publisher, Acks, u64), tickproof_publisher::PublishError> {
    if let Some(start) = anew {
        return Publisher::open(file, stream, start).await.map(|(publisher, acks)| (publisher, acks, 1));
    }
    let from = async |first_unseen_row| {
        let (publisher, acks) = Publisher::open(file, stream, Start::Resume { first_unseen_row }).await?;
        Ok((publisher, acks, first_unseen_row))
    };
    match from(1).await {
        Err(tickproof_publisher::PublishError::AcksGone(_)) => {
            // That attempt has stopped the earlier writer, so the stream now stands still.
            let listed = look_up(file, stream).await?.streams.pop();
            from(listed.map_or(u64::MAX, |listed| listed.first_kept_row)).await
        }
        opened => opened,
    }
}

fn mismatch(mismatch: Mismatch) -> PyErr {
    PublishError::new_err(format!(
        "{mismatch}, so nothing was published; send the stream from its first row, or all that follows position() or skip_published(), \
         or name another stream"
    ))
}
