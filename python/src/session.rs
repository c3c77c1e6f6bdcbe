//! One client, with the windows of its queries and its saved place.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::MutexExt;
use pyo3::types::PyTuple;
use rustc_hash::FxHashMap;
use tickproof_client::{
    Client, Content, Cursor, CursorError, CursorFile, Epoch, Event, FeedFile, First, LoadError, Options,
    QueryId, Start, choose_relays, load_feed,
};
use tickproof_json::refusal_name;
use tokio::runtime::{Builder, Runtime};

use crate::QueryError;
use crate::bell::Bell;
use crate::content::{Table, Tape};
use crate::window::Window;

#[pyclass(frozen, module = "tickproof._native")]
pub struct Session {
    bell: Arc<Bell>,
    /// `None` once closed.
    state: Mutex<Option<State>>,
}

struct State {
    client: Client,
    file: FeedFile,
    /// The place after the events that Python has dealt with.
    place: Cursor,
    cursor: Option<CursorFile>,
    /// Whether any result has been dealt with.
    moved: bool,
    windows: FxHashMap<QueryId, Window>,
    /// How many events Python has dealt with.
    taken: u64,
    /// The event after those, kept until Python counts it, so that a `KeyboardInterrupt` on its way to the
    /// application loses nothing.
    offered: Option<Offer>,
    /// Its one thread only waits on sockets and timers. Verifying happens in [`Session::poll`].
    runtime: Runtime,
}

/// An event, as the name of its Python class and the arguments for that.
struct Offer {
    class: &'static str,
    fields: Py<PyTuple>,
    result: Option<(QueryId, Epoch)>,
}

#[pymethods]
impl Session {
    #[new]
    fn new(
        feed: PathBuf,
        queries: Vec<String>,
        relays: Option<Vec<String>>,
        start: Option<&str>,
        resume: (Option<PathBuf>, Option<String>),
        tls_ca: Option<&[u8]>,
        datagrams: bool,
    ) -> PyResult<Self> {
        let mut file = load_feed(feed).map_err(|error| match &error {
            LoadError::Read(_, cause) => std::io::Error::new(cause.kind(), error.to_string()).into(),
            LoadError::Parse(..) => value_error(error),
        })?;
        let (cursor, place) = find_place(resume, &file, &queries)?;
        file.lowest_serial = file.lowest_serial.max(place.lowest_serial());
        let options = choose_relays(&file, relays.as_deref())
            .map_err(|error| value_error(format!("relays: {error}")))?;
        let mut client = Client::with(Options { datagrams, ..options });
        tls_ca.map(|pem| client.trust(pem)).transpose().map_err(value_error)?;
        let start = parse_start(start, &file)?;
        for (query, resumed) in queries.iter().zip(place.next_epochs()) {
            client.subscribe_from(query, resumed.map_or(start, Start::At)).map_err(query_error)?;
        }
        let state = State {
            client,
            file,
            place,
            cursor,
            moved: false,
            windows: FxHashMap::default(),
            taken: 0,
            offered: None,
            runtime: Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("tickproof")
                .enable_all()
                .build()?,
        };
        Ok(Self { bell: Bell::new()?, state: Mutex::new(Some(state)) })
    }

    /// Readable when [`Self::poll`] may have something new.
    fn fileno(&self) -> i32 {
        self.bell.descriptor()
    }

    fn subscribe(&self, py: Python<'_>, query: &str, start: Option<&str>) -> PyResult<u32> {
        let mut state = self.lock(py);
        let state = state.as_mut().ok_or_else(|| value_error("the client is closed"))?;
        if state.cursor.is_some() {
            return Err(value_error(
                "a cursor holds the place of a fixed list of queries; give all to Client()",
            ));
        }
        let id = state.client.subscribe_from(query, parse_start(start, &state.file)?).map_err(query_error)?;
        state.place.add(&state.file.feed, query).map_err(query_error)?;
        self.waker().wake();
        Ok(id.0)
    }

    fn unsubscribe(&self, py: Python<'_>, query: u32) {
        if let Some(state) = &mut *self.lock(py) {
            state.client.unsubscribe(QueryId(query));
            state.windows.remove(&QueryId(query));
            self.waker().wake();
        }
    }

    /// The event after the first `taken`, as its class and its fields. The class is `wait` if there is none yet,
    /// and `end` if there will be none.
    fn poll(&self, py: Python<'_>, taken: u64) -> PyResult<(&'static str, Py<PyTuple>)> {
        let none = |class| Ok((class, PyTuple::empty(py).unbind()));
        let Some(state) = &mut *self.lock(py) else { return none("end") };
        state.count(py, taken)?;
        if state.offered.is_none() {
            self.bell.silence();
            match py.detach(|| state.poll(&self.waker())) {
                Poll::Pending => return none("wait"),
                Poll::Ready(None) => return none("end"),
                Poll::Ready(Some(event)) => state.offered = Some(state.offer(py, event)?),
            }
        }
        let offer = state.offered.as_ref().expect("it was just set");
        Ok((offer.class, offer.fields.clone_ref(py)))
    }

    /// Whether a result of `epoch` is still fresh.
    fn is_fresh(&self, py: Python<'_>, epoch: u64) -> bool {
        self.lock(py).as_ref().is_some_and(|state| state.client.is_fresh(Epoch(epoch)))
    }

    /// The place after the first `taken` events, as JSON.
    fn place(&self, py: Python<'_>, taken: u64) -> PyResult<String> {
        let state = self.lock(py);
        let state = state.as_ref().ok_or_else(|| value_error("the client is closed"))?;
        let mut place = state.place.clone();
        place.retire_keys(state.client.lowest_serial());
        if let Some((query, epoch)) = state.result_within(taken) {
            place.advance(query, epoch);
        }
        Ok(place.to_string())
    }

    /// Saves the place after the first `taken` events, or as it was at the last poll, and disconnects.
    fn close(&self, py: Python<'_>, taken: Option<u64>) -> PyResult<()> {
        let Some(mut state) = self.lock(py).take() else { return Ok(()) };
        self.waker().wake();
        let counted = taken.map_or(Ok(()), |taken| state.count(py, taken));
        let moved = state.cursor.as_mut().filter(|_| state.moved);
        let saved = counted.and_then(|()| Ok(py.detach(|| moved.map_or(Ok(()), |file| file.save(None)))?));
        // A name lookup may be under way, and need not be waited for.
        state.runtime.shutdown_background();
        saved
    }
}

impl Session {
    fn lock(&self, py: Python<'_>) -> MutexGuard<'_, Option<State>> {
        self.state.lock_py_attached(py)
    }

    fn waker(&self) -> Waker {
        self.bell.clone().into()
    }
}

impl State {
    /// The offered result, if it is among the first `taken` events.
    fn result_within(&self, taken: u64) -> Option<(usize, Epoch)> {
        let (query, epoch) = self.offered.as_ref().filter(|_| self.taken < taken)?.result?;
        Some((query.0 as usize, epoch))
    }

    /// Once the application has had the offered event and comes back, the place moves past it.
    fn count(&mut self, py: Python<'_>, taken: u64) -> PyResult<()> {
        if let Some((query, epoch)) = self.result_within(taken) {
            self.place.advance(query, epoch);
            self.moved = true;
            if let Some(cursor) = &mut self.cursor {
                let lowest_serial = self.client.lowest_serial();
                py.detach(|| cursor.advance(query, epoch, lowest_serial))?;
            }
        }
        if std::mem::replace(&mut self.taken, taken) < taken {
            self.offered = None;
        }
        Ok(())
    }

    fn poll(&mut self, waker: &Waker) -> Poll<Option<Event>> {
        let _runtime = self.runtime.enter();
        pin!(self.client.next()).poll(&mut Context::from_waker(waker))
    }

    fn offer(&mut self, py: Python<'_>, event: Event) -> PyResult<Offer> {
        let mut result = None;
        let (class, fields) = match event {
            Event::Result { query, answer, fresh, relay, .. } => {
                let (id, epoch, end_ns, relay) = (query.0, answer.epoch(), answer.end_ns(), &*relay);
                self.cursor.iter_mut().try_for_each(|cursor| cursor.anchor(id as usize, epoch))?;
                result = Some((query, epoch));
                match answer.into_content() {
                    Content::Rows(rows) => {
                        ("Aggregate", (fresh, id, epoch.0, end_ns, relay, Table(rows)).into_pyobject(py))
                    }
                    Content::Trades(change) => {
                        let (reset, expired, size, added) =
                            (change.reset, change.expired, change.size, change.added.len());
                        let window = self.windows.entry(query).or_default();
                        window.apply(change);
                        let fields = (
                            fresh,
                            id,
                            epoch.0,
                            end_ns,
                            relay,
                            reset,
                            expired,
                            size,
                            added,
                            Tape(window.clone()),
                        );
                        ("Trades", fields.into_pyobject(py))
                    }
                }
            }
            Event::Stale { query } => ("Stale", (query.0,).into_pyobject(py)),
            Event::Ended { query, reason } => {
                self.windows.remove(&query);
                ("Ended", (query.0, reason).into_pyobject(py))
            }
            Event::Rejected { relay, rejection } => {
                ("Rejected", (&*relay, rejection.to_string()).into_pyobject(py))
            }
            Event::Refused { relay, query, refusal, reason } => (
                "Refused",
                (&*relay, query.map(|query| query.0), reason, refusal_name(refusal)).into_pyobject(py),
            ),
            Event::Unreachable { relay, reason } => ("Unreachable", (&*relay, reason).into_pyobject(py)),
            Event::Switched { from, to, reason } => ("Switched", (&*from, &*to, reason).into_pyobject(py)),
        };
        Ok(Offer { class, fields: fields?.unbind(), result })
    }
}

/// Where to resume, from a cursor's file or a stored place.
fn find_place(
    (path, stored): (Option<PathBuf>, Option<String>),
    file: &FeedFile,
    queries: &[String],
) -> PyResult<(Option<CursorFile>, Cursor)> {
    let name = path.as_ref().map_or("place".into(), |path| format!("cursor {}", path.display()));
    let found = match (path, stored) {
        (Some(_), Some(_)) => return Err(value_error("give `cursor` or `place`, not both")),
        (Some(path), None) => CursorFile::open(path, &file.feed, queries).map(|file| {
            let place = file.cursor().clone();
            (Some(file), place)
        }),
        (None, Some(stored)) => {
            Cursor::resume(stored.as_bytes(), &file.feed, queries).map(|place| (None, place))
        }
        (None, None) => Ok((None, Cursor::new(&file.feed, queries).map_err(query_error)?)),
    };
    found.map_err(|error| match error {
        CursorError::Query(error) => query_error(error),
        CursorError::Io(error) => std::io::Error::new(error.kind(), format!("{name}: {error}")).into(),
        error => value_error(format!("{name}: {error}")),
    })
}

fn parse_start(start: Option<&str>, file: &FeedFile) -> PyResult<Start> {
    let first =
        start.map(str::parse::<First>).transpose().map_err(|error| value_error(format!("start: {error}")))?;
    Ok(first.map_or(Start::Now, |first| Start::At(first.epoch(&file.feed))))
}

fn value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

fn query_error(error: tickproof_client::QueryError) -> PyErr {
    QueryError::new_err(error.to_string())
}
