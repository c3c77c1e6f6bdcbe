//! One client, with the windows of its queries and its saved place.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{io, mem, process};

use parking_lot::{Mutex, MutexGuard};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::MutexExt;
use pyo3::types::PyTuple;
use tickproof_client::{
    Client, Epoch, Event, Feed, First, IntervalError, Options, Place, QueryId, RecordFile, Start,
    check_relay, choose_relays, load_feed, start_of,
};
use tickproof_session::stats_json;
use tokio::runtime::{Builder, Runtime};

use crate::bell::Bell;
use crate::bookmark::Bookmark;
use crate::errors::{file_error, load_error, query_error, value_error};
use crate::fork;
use crate::offer::{Parts, Windows};
use crate::tokens::{Requests, TokenRequest, tokens};
use crate::witness::{Cause, Testimony, Witness};

#[pyclass(frozen, module = "tickproof._native")]
pub struct Session {
    bell: Arc<Bell>,
    /// `None` once closed.
    state: Arc<Mutex<Option<State>>>,
    /// Whether an exception has ended a loop over the events since one was last asked for.
    loops: Testimony,
    token_requests: Requests,
    process: u32,
}

/// The keyword arguments of `Client`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Settings {
    relays: Option<Vec<String>>,
    prefer: Option<String>,
    start: Option<String>,
    cursor: Option<PathBuf>,
    place: Option<String>,
    record: Option<PathBuf>,
    tls_ca: Option<PathBuf>,
    datagrams: bool,
    unconfirmed: bool,
    token_file: Option<PathBuf>,
    has_token_function: bool,
    token_key: Option<PathBuf>,
}

pub struct State {
    client: Client,
    feed: Feed,
    bookmark: Bookmark,
    record: Option<RecordFile>,
    windows: Windows,
    /// The event that Python has yet to take or to deal with. It is kept until then, so that a `KeyboardInterrupt`
    /// on its way to the application loses nothing.
    offer: Option<Offer>,
    /// Counts the times that an offer has been handed over.
    turn: u64,
    has_results: bool,
    /// Its one thread only waits on sockets and timers. Verifying happens in [`Session::poll`].
    runtime: Runtime,
}

struct Offer {
    parts: Parts,
    query: Option<QueryId>,
    /// For a start, the query's first epoch.
    first: Option<Epoch>,
    /// For a result, the place while the application has it.
    in_hand: Option<Place>,
    /// For a result, the place after it.
    after: Option<Place>,
    /// False for `Unchanged` and the notices.
    is_result: bool,
    /// Of the Python object that was last made of it.
    testimony: Testimony,
}

/// An offer's turn and parts, and for a result its testimony.
type Handed = (u64, Parts, Option<Testimony>);

#[pymethods]
impl Session {
    #[new]
    fn new(feed: PathBuf, queries: Vec<String>, settings: Settings) -> PyResult<Self> {
        let Settings {
            relays,
            prefer,
            start,
            cursor,
            place,
            record,
            tls_ca,
            datagrams,
            unconfirmed,
            token_file,
            has_token_function,
            token_key,
        } = settings;
        let mut file = load_feed(feed).map_err(load_error)?;
        let (feed, first) = (file.feed, parse_start(start.as_deref(), &file.feed)?);
        if record.is_some() {
            check_recordable(&feed, &queries, first)?;
        }
        let mut bookmark = Bookmark::read(cursor.as_deref(), place.as_deref(), &feed, &queries)?;
        file.lowest_serial = file.lowest_serial.max(bookmark.cursor().lowest_serial());
        let options = choose_relays(&file, relays.as_deref())
            .map_err(|error| value_error(format!("relays: {error}")))?;
        let prefer = prefer.as_deref().map(check_relay).transpose();
        let prefer = prefer.map_err(|error| value_error(format!("prefer: {error}")))?;
        let mut client =
            Client::with(Options { prefer, datagrams, unconfirmed, record: record.is_some(), ..options });
        if let Some(path) = tls_ca {
            let pem = std::fs::read(&path).map_err(|error| file_error(path.display(), error))?;
            client.trust(&pem).map_err(value_error)?;
        }
        let token_requests = Requests::default();
        if let Some(tokens) =
            tokens(token_file, has_token_function.then(|| token_requests.clone()), token_key)?
        {
            client.use_tokens(tokens);
        }
        let open = |path: PathBuf| {
            let start = |mut record: RecordFile| record.append(&client.take_recording()).map(|()| record);
            bookmark
                .open_recording(&path, &feed)
                .and_then(start)
                .map_err(|error| file_error(path.display(), error))
        };
        let record = record.map(open).transpose()?;
        bookmark.follow(&queries);
        for (number, query) in queries.iter().enumerate() {
            client.subscribe_from(query, bookmark.cursor_mut().start(number, first)).map_err(query_error)?;
        }
        bookmark.save()?;
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("tickproof").enable_all().build()?;
        let state = State {
            client,
            feed,
            bookmark,
            record,
            windows: Windows::default(),
            offer: None,
            turn: 0,
            has_results: false,
            runtime,
        };
        let (state, loops) = (Arc::new(Mutex::new(Some(state))), Testimony::default());
        fork::watch(&state);
        Ok(Self { bell: Bell::new()?, state, loops, token_requests, process: process::id() })
    }

    /// Readable when [`Self::poll`] may have something new.
    fn fileno(&self) -> i64 {
        self.bell.descriptor()
    }

    fn subscribe(&self, py: Python<'_>, query: &str, start: Option<&str>) -> PyResult<u32> {
        let mut state = self.lock(py)?;
        let state = state.as_mut().ok_or_else(closed)?;
        let wanted = parse_start(start, &state.feed)?;
        if state.record.is_some() {
            check_recordable(&state.feed, &[query], wanted)?;
        }
        let start = state.bookmark.add(query, wanted)?;
        let id = state.client.subscribe_from(query, start).expect("it takes what the cursor has taken");
        self.waker().wake();
        Ok(id.0)
    }

    fn unsubscribe(&self, py: Python<'_>, query: u32, taken: u64) -> PyResult<()> {
        let Some(state) = &mut *self.lock(py)? else { return Ok(()) };
        if state.in_hand(taken).is_none() {
            state.offer.take_if(|offer| offer.query == Some(QueryId(query)));
        }
        state.client.unsubscribe(QueryId(query));
        state.bookmark.cursor_mut().remove(query as usize);
        state.windows.remove(query);
        self.waker().wake();
        Ok(())
    }

    /// Pauses or resumes one query, or all.
    fn set_paused(&self, py: Python<'_>, query: Option<u32>, is_paused: bool) -> PyResult<()> {
        let mut state = self.lock(py)?;
        let State { client, bookmark, .. } = state.as_mut().ok_or_else(closed)?;
        let all = bookmark.cursor().numbers().flatten().map(|number| number as u32);
        for query in all.filter(|number| query.is_none_or(|query| query == *number)).map(QueryId) {
            if is_paused { client.pause(query) } else { client.resume(query) }
        }
        self.waker().wake();
        Ok(())
    }

    /// The event after the one of turn `taken`: its own turn, its class, its fields and for a result its witness.
    /// The class is `wait` if there is none yet, and `end` if there will be none.
    fn poll(
        &self,
        py: Python<'_>,
        taken: u64,
    ) -> PyResult<(u64, &'static str, Py<PyTuple>, Option<Witness>)> {
        let none = |class| Ok((taken, class, PyTuple::empty(py).unbind(), None));
        let mut guard = self.lock(py)?;
        let Some(state) = &mut *guard else { return none("end") };
        self.loops.clear();
        state.settle(py, taken)?;
        let offer = py.detach(|| state.offer(&self.bell))?;
        drop(guard);
        let (turn, parts, witness) = match offer {
            Poll::Pending => return none("wait"),
            Poll::Ready(None) => return none("end"),
            Poll::Ready(Some(offer)) => offer,
        };
        let (class, fields) = parts.into_fields(py)?;
        Ok((turn, class, fields, witness.map(|testimony| testimony.witness(Cause::Interrupt))))
    }

    /// What the last [`Self::poll`] has asked of the application's function, if anything.
    fn token_request(&self) -> Option<TokenRequest> {
        self.token_requests.lock().take()
    }

    /// For a loop over the events to hold.
    fn loop_witness(&self) -> Witness {
        self.loops.witness(Cause::Failure)
    }

    /// Whether a result of `epoch` is still fresh.
    fn is_fresh(&self, py: Python<'_>, epoch: u64) -> PyResult<bool> {
        Ok(self.lock(py)?.as_ref().is_some_and(|state| state.client.is_fresh(Epoch(epoch))))
    }

    /// Whether the first query has `ON CHANGE`, and its next proof may be over so many `seconds` late.
    fn may_hide_change(&self, py: Python<'_>, seconds: u64) -> PyResult<bool> {
        let Some(State { client, bookmark, .. }) = &*self.lock(py)? else { return Ok(false) };
        let age = client.stats().ages.first().and_then(|(_, age)| *age);
        let limit = bookmark.cursor().step(0).unwrap_or_default() + Duration::from_secs(seconds);
        Ok(bookmark.cursor().is_on_change(0) && age.is_none_or(|age| age > limit))
    }

    /// As JSON.
    fn stats(&self, py: Python<'_>) -> PyResult<String> {
        Ok(stats_json(&self.lock(py)?.as_ref().ok_or_else(closed)?.client.stats()).to_string())
    }

    /// Whether every query's first epoch has been chosen.
    fn has_started(&self, py: Python<'_>) -> PyResult<bool> {
        let state = self.lock(py)?;
        Ok(state.as_ref().ok_or_else(closed)?.bookmark.cursor().next_epochs().all(|epoch| epoch.is_some()))
    }

    /// Takes over the retired keys and the list of relays that `other` has verified.
    fn learn(&self, py: Python<'_>, other: &Self) -> PyResult<()> {
        let Some(knowledge) = other.lock(py)?.as_ref().map(|other| other.client.knowledge()) else {
            return Ok(());
        };
        let Some(state) = &mut *self.lock(py)? else { return Ok(()) };
        state.client.learn(knowledge);
        let lowest_serial = state.client.lowest_serial();
        Ok(py.detach(|| state.bookmark.keep_up(lowest_serial))?)
    }

    /// The place after the event of turn `taken`, as JSON.
    fn place(&self, py: Python<'_>, taken: u64) -> PyResult<String> {
        let mut state = self.lock(py)?;
        let state = state.as_mut().ok_or_else(closed)?;
        // The application is about to make it durable, and it must not pass its proofs.
        py.detach(|| state.record.iter().try_for_each(RecordFile::sync))?;
        let mut place = state.bookmark.cursor().clone();
        place.retire_keys(state.client.lowest_serial());
        if let Some(Offer { query: Some(query), after: Some(after), .. }) = state.in_hand(taken) {
            place.seek(query.0 as usize, *after);
        }
        Ok(place.to_string())
    }

    /// Counts the event of turn `taken` as dealt with.
    fn commit(&self, py: Python<'_>, taken: u64) -> PyResult<()> {
        self.lock(py)?.iter_mut().try_for_each(|state| state.settle(py, taken))
    }

    /// Whether an exception has ended a loop over the events since one was last asked for.
    fn was_unwound(&self) -> bool {
        self.loops.was_unwound()
    }

    /// Syncs and closes the recording of a client that will give no more results.
    fn end_recording(&self, py: Python<'_>) -> PyResult<()> {
        let record = self.lock(py)?.as_mut().and_then(|state| state.record.take());
        Ok(py.detach(|| record.iter().try_for_each(RecordFile::sync))?)
    }

    /// Saves the place, and disconnects. In a forked child it leaves all that to the parent.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let Some(mut state) = self.lock(py).ok().and_then(|mut state| state.take()) else { return Ok(()) };
        self.waker().wake();
        // A name lookup may be under way, and need not be waited for.
        state.runtime.shutdown_background();
        state.bookmark.cursor_mut().retire_keys(state.client.lowest_serial());
        // `ON CHANGE` may have held back results since the last event.
        let rest = if state.has_results { state.client.take_recording() } else { Vec::new() };
        let finish = |record: &mut RecordFile| record.append(&rest).and_then(|()| record.sync());
        Ok(py.detach(|| state.record.iter_mut().try_for_each(finish).and(state.bookmark.save()))?)
    }
}

impl Session {
    /// A forked child has the parent's secrets and sockets, and none of its threads.
    fn lock(&self, py: Python<'_>) -> PyResult<MutexGuard<'_, Option<State>>> {
        if self.process != process::id() {
            return Err(PyRuntimeError::new_err("this client was made before a fork; make a new one"));
        }
        // A signal's handler may run between the hooks of a fork.
        fork::release();
        Ok(self.state.lock_py_attached(py))
    }

    fn waker(&self) -> Waker {
        self.bell.clone().into()
    }
}

impl Drop for Session {
    /// See [`State::abandon`], which a fork by other means than Python's own has not called.
    fn drop(&mut self) {
        if self.process != process::id() {
            mem::forget(self.state.clone());
        }
    }
}

impl State {
    /// The offer, if the application has taken it.
    fn in_hand(&self, taken: u64) -> Option<&Offer> {
        self.offer.as_ref().filter(|offer| self.turn == taken && !offer.testimony.was_unwound())
    }

    /// Moves the place past the event in hand.
    fn settle(&mut self, py: Python<'_>, taken: u64) -> PyResult<()> {
        let Some(&Offer { query, after, is_result, .. }) = self.in_hand(taken) else { return Ok(()) };
        if let Some((query, after)) = query.zip(after) {
            let lowest_serial = self.client.lowest_serial();
            py.detach(|| self.bookmark.advance(query.0 as usize, after, is_result, lowest_serial))?;
        }
        self.offer = None;
        Ok(())
    }

    fn poll(&mut self, bell: &Arc<Bell>) -> Poll<Option<Event>> {
        let (_runtime, waker) = (self.runtime.enter(), bell.clone().into());
        loop {
            let event = pin!(self.client.next()).poll(&mut Context::from_waker(&waker));
            // The bell matters only to a caller that goes on to wait.
            if event.is_ready() || !bell.silence() {
                return event;
            }
        }
    }

    /// The offer that waits or the next. If the disk fails, the offer stays and this is tried again.
    fn offer(&mut self, bell: &Arc<Bell>) -> io::Result<Poll<Option<Handed>>> {
        let polled = match self.offer.take() {
            Some(offer) => Poll::Ready(Some(Offer { testimony: Testimony::default(), ..offer })),
            None => self.poll(bell).map(|event| event.map(|event| self.make_offer(event))),
        };
        let is_pending = polled.is_pending();
        if let Poll::Ready(Some(offer)) = polled {
            (self.offer, self.turn) = (Some(offer), self.turn + 1);
        }
        match (&self.offer, &mut self.record) {
            (Some(Offer { query: Some(query), first: Some(first), .. }), _) => {
                self.bookmark.anchor(query.0 as usize, *first)?
            }
            // Until its first result the file stays a bare header, which another try may overwrite.
            (Some(Offer { after: Some(_), .. }), Some(record)) => {
                record.append(&self.client.take_recording())?
            }
            _ => {}
        }
        if let Some(Offer { query: Some(query), in_hand: Some(place), .. }) = self.offer {
            self.bookmark.hand_out(query.0 as usize, place)?;
        }
        self.bookmark.keep_up(self.client.lowest_serial())?;
        let hand_over =
            |offer: &Offer| (self.turn, offer.parts.clone(), offer.after.map(|_| offer.testimony.clone()));
        Ok(if is_pending { Poll::Pending } else { Poll::Ready(self.offer.as_ref().map(hand_over)) })
    }

    fn make_offer(&mut self, event: Event) -> Offer {
        let (query, mut first, mut in_hand, mut after) = (event.query(), None, None, None);
        match event {
            Event::Started { first: epoch, .. } => first = Some(epoch),
            Event::Unchanged { query, ref answer, .. } => {
                after = Some(self.bookmark.cursor().place_after(query.0 as usize, answer))
            }
            Event::Ended { query, .. } => self.windows.remove(query.0),
            _ => {}
        }
        let is_result = matches!(event, Event::Result { .. });
        let parts = match event {
            Event::Result { query: QueryId(query), answer, fresh, relay, .. } => {
                let cursor = self.bookmark.cursor();
                self.has_results = true;
                in_hand = cursor.place_in_hand(query as usize, &answer);
                after = Some(cursor.place_after(query as usize, &answer));
                let overlap = cursor.overlap(query as usize, &answer);
                self.windows.result((query, fresh, Some(relay)), answer, overlap)
            }
            event => Parts::notice(&event),
        };
        Offer { parts, query, first, in_hand, after, is_result, testimony: Testimony::default() }
    }

    /// For a forked child, whose copies of the files would keep them locked after its parent had died. Dropping the
    /// rest would wait for the parent's thread, and take the parent's sockets off their shared poller.
    pub fn abandon(self) {
        let Self { client, runtime, .. } = self;
        mem::forget((client, runtime));
    }
}

/// The text from [`tickproof_client::query_over`], and the end of its interval or else 0.
/// Unless the caller takes `parts`, the query must have none.
#[pyfunction]
#[pyo3(signature = (query, start, end, parts))]
pub fn query_over(
    query: &str,
    start: Option<&str>,
    end: Option<&str>,
    parts: bool,
) -> PyResult<(String, u64)> {
    let query = tickproof_client::query_over(query, start, end).map_err(|error| match error {
        IntervalError::Query(error) => query_error(error),
        error => value_error(error),
    })?;
    if !parts {
        query.check_whole("query_parts").map_err(query_error)?;
    }
    Ok((query.text, query.interval.map_or(0, |interval| interval.end)))
}

fn parse_start(start: Option<&str>, feed: &Feed) -> PyResult<Start> {
    let first = start.map_or(Ok(Start::Now), |text| start_of(text.parse::<First>()?, feed));
    first.map_err(|error| value_error(format!("start: {error}")))
}

fn check_recordable(feed: &Feed, queries: &[impl AsRef<str>], first: Start) -> PyResult<()> {
    tickproof_client::Cursor::new(feed, queries)
        .map_err(query_error)?
        .check_recordable(first)
        .map_err(value_error)
}

fn closed() -> PyErr {
    value_error("the client is closed")
}
