//! One client, with the windows of its queries and its saved place.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::{mem, process};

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
use crate::offer::{Fields, Windows, notice};
use crate::witness::{Cause, Testimony, Witness};

#[pyclass(frozen, module = "tickproof._native")]
pub struct Session {
    bell: Arc<Bell>,
    /// `None` once closed.
    state: Mutex<Option<State>>,
    /// Whether an exception has ended a loop over the events since one was last asked for.
    loops: Testimony,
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
}

struct State {
    client: Client,
    feed: Feed,
    bookmark: Bookmark,
    record: Option<RecordFile>,
    windows: Windows,
    /// These keep their places until the event in hand, which may be theirs, has been dealt with.
    unsubscribed: Vec<usize>,
    /// The event that Python has yet to take or to deal with. It is kept until then, so that a `KeyboardInterrupt`
    /// on its way to the application loses nothing.
    offer: Option<Offer>,
    /// Counts the times that an offer has been handed over.
    turn: u64,
    /// Its one thread only waits on sockets and timers. Verifying happens in [`Session::poll`].
    runtime: Runtime,
}

struct Offer {
    fields: Fields,
    query: Option<QueryId>,
    /// For a result, the place after it.
    after: Option<Place>,
    /// Of the Python object that was last made of it.
    testimony: Testimony,
}

#[pymethods]
impl Session {
    #[new]
    fn new(feed: PathBuf, queries: Vec<String>, settings: Settings) -> PyResult<Self> {
        let Settings { relays, prefer, start, cursor, place, record, tls_ca, datagrams } = settings;
        let mut file = load_feed(feed).map_err(load_error)?;
        let (feed, first) = (file.feed, parse_start(start.as_deref(), &file.feed)?);
        let mut bookmark = Bookmark::open(cursor.as_deref(), place.as_deref(), &feed, &queries)?;
        file.lowest_serial = file.lowest_serial.max(bookmark.cursor().lowest_serial());
        let options = choose_relays(&file, relays.as_deref())
            .map_err(|error| value_error(format!("relays: {error}")))?;
        let prefer = prefer.as_deref().map(check_relay).transpose();
        let prefer = prefer.map_err(|error| value_error(format!("prefer: {error}")))?;
        let mut client = Client::with(Options { prefer, datagrams, record: record.is_some(), ..options });
        if let Some(path) = tls_ca {
            let pem = std::fs::read(&path).map_err(|error| file_error(path.display(), error))?;
            client.trust(&pem).map_err(value_error)?;
        }
        let cursor = bookmark.cursor_mut();
        let resumes = cursor.next_epochs().any(|epoch| epoch.is_some()) || cursor.resting().next().is_some();
        let open = |path: PathBuf| {
            RecordFile::open(&path, &feed, resumes).map_err(|error| file_error(path.display(), error))
        };
        let record = record.map(open).transpose()?;
        for (number, query) in queries.iter().enumerate() {
            client.subscribe_from(query, cursor.start(number, first)).map_err(query_error)?;
        }
        bookmark.save()?;
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("tickproof").enable_all().build()?;
        let (windows, unsubscribed) = Default::default();
        let mut state =
            State { client, feed, bookmark, record, windows, unsubscribed, offer: None, turn: 0, runtime };
        state.write_recording()?;
        let (state, loops) = (Mutex::new(Some(state)), Testimony::default());
        Ok(Self { bell: Bell::new()?, state, loops, process: process::id() })
    }

    /// Readable when [`Self::poll`] may have something new.
    fn fileno(&self) -> i64 {
        self.bell.descriptor()
    }

    fn subscribe(&self, py: Python<'_>, query: &str, start: Option<&str>) -> PyResult<u32> {
        let mut state = self.lock(py)?;
        let state = state.as_mut().ok_or_else(closed)?;
        let (first, cursor) = (parse_start(start, &state.feed)?, state.bookmark.cursor_mut());
        let number = cursor.add(query).map_err(query_error)?;
        let id = state.client.subscribe_from(query, cursor.start(number, first)).map_err(query_error)?;
        self.waker().wake();
        if first != Start::Now {
            state.bookmark.save()?;
        }
        Ok(id.0)
    }

    fn unsubscribe(&self, py: Python<'_>, query: u32, taken: u64) -> PyResult<()> {
        let Some(state) = &mut *self.lock(py)? else { return Ok(()) };
        if state.in_hand(taken).is_none() {
            state.offer.take_if(|offer| offer.query == Some(QueryId(query)));
        }
        state.client.unsubscribe(QueryId(query));
        state.unsubscribed.push(query as usize);
        state.windows.remove(query);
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
        let Some(state) = &mut *self.lock(py)? else { return none("end") };
        self.loops.clear();
        state.settle(py, taken)?;
        state.unsubscribed.drain(..).for_each(|query| state.bookmark.cursor_mut().remove(query));
        let offer = match state.offer.take() {
            Some(offer) => offer,
            None => match py.detach(|| state.poll(&self.bell)) {
                Poll::Pending => return none("wait"),
                Poll::Ready(None) => return none("end"),
                Poll::Ready(Some(event)) => state.make_offer(py, event)?,
            },
        };
        state.turn += 1;
        state.offer = Some(Offer { testimony: Testimony::default(), ..offer });
        // If the disk fails, the offer stays and this is tried again.
        state.write_recording()?;
        let Offer { fields: (class, fields), after, testimony, .. } =
            state.offer.as_ref().expect("it was set");
        Ok((state.turn, class, fields.clone_ref(py), after.map(|_| testimony.witness(Cause::Interrupt))))
    }

    /// For a loop over the events to hold.
    fn loop_witness(&self) -> Witness {
        self.loops.witness(Cause::Failure)
    }

    /// Whether a result of `epoch` is still fresh.
    fn is_fresh(&self, py: Python<'_>, epoch: u64) -> PyResult<bool> {
        Ok(self.lock(py)?.as_ref().is_some_and(|state| state.client.is_fresh(Epoch(epoch))))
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

    /// The place after the event of turn `taken`, as JSON.
    fn place(&self, py: Python<'_>, taken: u64) -> PyResult<String> {
        let state = self.lock(py)?;
        let state = state.as_ref().ok_or_else(closed)?;
        let mut place = state.bookmark.cursor().clone();
        place.retire_keys(state.client.lowest_serial());
        if let Some(Offer { query: Some(query), after: Some(after), .. }) = state.in_hand(taken) {
            place.seek(query.0 as usize, *after);
        }
        state.unsubscribed.iter().for_each(|query| place.remove(*query));
        Ok(place.to_string())
    }

    /// Counts the event of turn `taken` as dealt with, unless an exception has ended the loop that took it.
    fn commit(&self, py: Python<'_>, taken: u64) -> PyResult<()> {
        let mut state = self.lock(py)?;
        state.iter_mut().filter(|_| !self.loops.was_unwound()).try_for_each(|state| state.settle(py, taken))
    }

    /// Saves the place, and disconnects. In a forked child it leaves all that to the parent.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let Some(mut state) = self.lock(py).ok().and_then(|mut state| state.take()) else { return Ok(()) };
        self.waker().wake();
        // A name lookup may be under way, and need not be waited for.
        state.runtime.shutdown_background();
        Ok(py.detach(|| state.record.iter().try_for_each(RecordFile::sync).and(state.bookmark.save()))?)
    }
}

impl Session {
    /// A forked child has the parent's secrets and sockets, and none of its threads.
    fn lock(&self, py: Python<'_>) -> PyResult<MutexGuard<'_, Option<State>>> {
        if self.process != process::id() {
            return Err(PyRuntimeError::new_err("this client was made before a fork; make a new one"));
        }
        Ok(self.state.lock_py_attached(py))
    }

    fn waker(&self) -> Waker {
        self.bell.clone().into()
    }
}

impl Drop for Session {
    /// A forked child would wait for the parent's thread, and take the parent's sockets off their shared poller.
    fn drop(&mut self) {
        if self.process != process::id() {
            mem::forget(self.state.get_mut().take());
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
        let Some(&Offer { query, after, .. }) = self.in_hand(taken) else { return Ok(()) };
        if let Some((query, after)) = query.zip(after) {
            let lowest_serial = self.client.lowest_serial();
            py.detach(|| self.bookmark.advance(query.0 as usize, after, lowest_serial))?;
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

    fn make_offer(&mut self, py: Python<'_>, event: Event) -> PyResult<Offer> {
        let (query, mut after) = (event.query(), None);
        match event {
            Event::Started { query, first } => self.bookmark.anchor(query.0 as usize, first)?,
            Event::Ended { query, .. } => self.windows.remove(query.0),
            _ => {}
        }
        let fields = match event {
            Event::Result { query: QueryId(query), answer, fresh, relay, .. } => {
                let cursor = self.bookmark.cursor();
                after = Some(cursor.place_after(query as usize, &answer));
                let overlap = cursor.overlap(query as usize, &answer);
                self.windows.result(py, (query, fresh, Some(&relay)), answer, overlap)?
            }
            event => notice(py, &event)?,
        };
        Ok(Offer { fields, query, after, testimony: Testimony::default() })
    }

    fn write_recording(&mut self) -> PyResult<()> {
        Ok(self.record.iter_mut().try_for_each(|record| record.append(&self.client.take_recording()))?)
    }
}

/// See [`tickproof_client::query_over`].
#[pyfunction]
#[pyo3(signature = (query, start, end))]
pub fn query_over(query: &str, start: Option<&str>, end: Option<&str>) -> PyResult<String> {
    tickproof_client::query_over(query, start, end).map(|query| query.text).map_err(|error| match error {
        IntervalError::Query(error) => query_error(error),
        error => value_error(error),
    })
}

fn parse_start(start: Option<&str>, feed: &Feed) -> PyResult<Start> {
    let first = start.map_or(Ok(Start::Now), |text| start_of(text.parse::<First>()?, feed));
    first.map_err(|error| value_error(format!("start: {error}")))
}

fn closed() -> PyErr {
    value_error("the client is closed")
}
