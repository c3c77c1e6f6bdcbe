//! [`Subscriber`] as a WebAssembly module that imports nothing. `../src/verifier.ts` is its one caller.
//!
//! An instance holds any number of clients, each under a number of the caller's choice, since a tab has address
//! space for only about a hundred instances. Times are milliseconds by [`read_clock`]. A call that can fail
//! returns `false` with the error as its output.

mod memory;
mod once;
#[cfg(feature = "recordings")]
mod recordings;
mod tokens;
mod trades;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::error::Error;
use std::io::Write;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::Deserialize;
use tickproof_core::query::Last;
use tickproof_core::{Epoch, Event, Feed, FeedFile, Query, QueryId, Start, Stopwatch, Timetable};
use tickproof_delivery::{Action, LinkId, Options, Subscriber};
use tickproof_session::{
    Cursor, CursorError, First, Overlap, Place, RelaysError, Replays, check_relay, choose_relays, stats_json,
};

use crate::memory::{attempt, read_input, throw};

thread_local! {
    static CLIENTS: RefCell<BTreeMap<u32, Client>> = RefCell::default();
}

struct Client {
    subscriber: Subscriber,
    feed: Feed,
    records: bool,
    replays: Replays,
    /// The place after the last event that was polled.
    cursor: Cursor,
    /// Each query's place just before its last result.
    before: BTreeMap<u32, Place>,
}

#[derive(Deserialize)]
struct Opening {
    seed: [u8; 32],
    feed: String,
    queries: Vec<String>,
    from: Option<String>,
    relays: Option<Vec<String>>,
    prefer: Option<String>,
    cursor: Option<String>,
    record: bool,
    unconfirmed: bool,
}

/// False once a call has trapped, which leaves the instance in an unknown state.
#[unsafe(no_mangle)]
pub extern "C" fn is_sound() -> bool {
    CLIENTS.with(|clients| clients.try_borrow_mut().is_ok()) && memory::is_free()
}

/// See [`Stopwatch::read`].
#[unsafe(no_mangle)]
pub extern "C" fn read_clock(monotonic_ms: f64, wall_ms: f64) -> f64 {
    static STOPWATCH: OnceLock<Stopwatch<2>> = OnceLock::new();
    let clocks = [monotonic_ms, wall_ms].map(|ms| (ms * 1e6) as i64);
    STOPWATCH.get_or_init(|| Stopwatch::new(clocks)).read(clocks) as f64 / 1e6
}

/// Makes a client from the [`Opening`] in the input. The output is a list of what [`subscribe`] gives.
#[unsafe(no_mangle)]
pub extern "C" fn open(client: u32, now_ms: f64, wall_ms: f64) -> bool {
    attempt(|input, output| {
        let Opening { seed, feed, queries, from, relays, prefer, cursor, record, unconfirmed } =
            serde_json::from_slice(input).map_err(|error| throw("TypeError", error))?;
        let mut file = read_feed(&feed)?;
        let first = read_start(from.as_deref(), &file.feed, wall_ms)?;
        let cursor = match cursor {
            Some(stored) => Cursor::resume(stored.as_bytes(), &file.feed, &queries),
            None => Cursor::new(&file.feed, &queries).map_err(CursorError::Query),
        };
        let cursor = cursor.and_then(|cursor| cursor.check_sizes().map(|()| cursor));
        let cursor = cursor.map_err(|error| match error {
            CursorError::Query(error) => throw("QueryError", error),
            error => throw("CursorError", format!("the cursor cannot be used: {error}")),
        })?;
        if record {
            cursor.check_recordable(first).map_err(|error| throw("RangeError", error))?;
        }
        file.lowest_serial = file.lowest_serial.max(cursor.lowest_serial());
        let options = choose_relays(&file, relays.as_deref()).map_err(|error| match error {
            RelaysError::None => throw("FeedError", error),
            RelaysError::Malformed(_) => throw("TypeError", error),
        })?;
        let prefer =
            prefer.as_deref().map(check_relay).transpose().map_err(|error| throw("TypeError", error))?;
        let subscriber = Subscriber::new(Options { prefer, record, unconfirmed, ..options }, seed);
        let mut opened = Client {
            subscriber,
            feed: file.feed,
            records: record,
            replays: Replays::default(),
            cursor,
            before: BTreeMap::new(),
        };
        let started = queries.iter().enumerate().map(|(id, query)| opened.start(id, query, first, now_ms));
        write!(output, "[{}]", started.collect::<Result<Vec<_>, _>>()?.join(","))?;
        CLIENTS.with_borrow_mut(|clients| clients.insert(client, opened));
        Ok(())
    })
}

/// Frees a client.
#[unsafe(no_mangle)]
pub extern "C" fn close(client: u32) {
    CLIENTS.with_borrow_mut(|clients| drop(clients.remove(&client)));
}

/// Adds a query. The input is a JSON pair of its text and its first result, and the output describes it.
#[unsafe(no_mangle)]
pub extern "C" fn subscribe(client: u32, now_ms: f64, wall_ms: f64) -> bool {
    attempt(|input, output| {
        let (query, from): (String, Option<String>) =
            serde_json::from_slice(input).map_err(|error| throw("TypeError", error))?;
        with(client, |client| {
            let first = read_start(from.as_deref(), &client.feed, wall_ms)?;
            if client.records {
                let alone =
                    Cursor::new(&client.feed, &[&query]).map_err(|error| throw("QueryError", error))?;
                alone.check_recordable(first).map_err(|error| throw("RangeError", error))?;
            }
            let id = client.cursor.add(&query).map_err(|error| throw("QueryError", error))?;
            Ok(output.write_all(client.start(id, &query, first, now_ms)?.as_bytes())?)
        })
    })
}

/// See [`Subscriber::unsubscribe`].
#[unsafe(no_mangle)]
pub extern "C" fn unsubscribe(client: u32, query: u32, now_ms: f64) {
    with(client, |client| {
        client.cursor.remove(query as usize);
        if !client.cursor.numbers().any(|number| number == Some(query as usize)) {
            client.before.remove(&query);
        }
        client.replays.unsubscribe(&mut client.subscriber, QueryId(query), time(now_ms));
    });
}

/// See [`Subscriber::pause_query`].
#[unsafe(no_mangle)]
pub extern "C" fn pause(client: u32, query: u32, now_ms: f64) {
    with(client, |client| client.subscriber.pause_query(QueryId(query), time(now_ms)));
}

/// See [`Replays::resume`].
#[unsafe(no_mangle)]
pub extern "C" fn resume(client: u32, query: u32, now_ms: f64) {
    with(client, |it| it.replays.resume(&mut it.subscriber, QueryId(query), &it.feed, time(now_ms)));
}

/// See [`Subscriber::retry_now`].
#[unsafe(no_mangle)]
pub extern "C" fn retry_now(client: u32, now_ms: f64) {
    with(client, |client| client.subscriber.retry_now(time(now_ms)));
}

/// The output lists the place after the last event that was polled, [`Cursor::numbers`] and [`Client::before`].
#[unsafe(no_mangle)]
pub extern "C" fn cursor(client: u32) -> bool {
    with(client, |Client { subscriber, cursor, before, .. }| {
        cursor.retire_keys(subscriber.lowest_serial());
        let numbers = serde_json::Value::from_iter(cursor.numbers());
        attempt(|_, output| Ok(write!(output, "[{cursor},{numbers},{}]", serde_json::to_string(before)?)?))
    })
}

/// The output is [`Subscriber::stats`].
#[unsafe(no_mangle)]
pub extern "C" fn stats(client: u32, now_ms: f64) -> bool {
    let stats = with(client, |client| client.subscriber.stats(time(now_ms)));
    attempt(|_, output| Ok(write!(output, "{}", stats_json(&stats))?))
}

/// The output is the next bytes of the recording.
#[unsafe(no_mangle)]
pub extern "C" fn take_recording(client: u32) -> bool {
    attempt(|_, output| Ok(output.write_all(&with(client, |client| client.subscriber.take_recording()))?))
}

/// The input is a connection's next bytes.
#[unsafe(no_mangle)]
pub extern "C" fn handle_bytes(client: u32, link: u32, now_ms: f64) {
    read_input(|bytes| with(client, |it| it.subscriber.handle_bytes(LinkId(link), bytes, time(now_ms))));
}

/// The input is why a connection has ended. `status` is that of a web server that refused the WebSocket, or 0.
#[unsafe(no_mangle)]
pub extern "C" fn handle_closed(client: u32, link: u32, status: u16, now_ms: f64) {
    if let Some(frame) = tickproof_session::front_refusal(status) {
        with(client, |client| client.subscriber.handle_bytes(LinkId(link), &frame, time(now_ms)));
    }
    let reason = read_input(|reason| String::from_utf8_lossy(reason).into_owned());
    with(client, |client| client.subscriber.handle_closed(LinkId(link), &reason, time(now_ms)));
}

/// See [`Subscriber::handle_timeout`].
#[unsafe(no_mangle)]
pub extern "C" fn handle_timeout(client: u32, now_ms: f64) {
    with(client, |client| client.subscriber.handle_timeout(time(now_ms)));
}

/// See [`Subscriber::handle_clock_jump`].
#[unsafe(no_mangle)]
pub extern "C" fn handle_clock_jump(client: u32, now_ms: f64) {
    with(client, |client| client.subscriber.handle_clock_jump(time(now_ms)));
}

/// Whether there was an event. The output is its JSON form, as [`trades::write_result`] has it. A result adds
/// `bytes`, and one that follows an earlier run's its `overlap`: the trades repeated, and those expired.
#[unsafe(no_mangle)]
pub extern "C" fn poll_event(client: u32, now_ms: f64) -> bool {
    with(client, |Client { subscriber, replays, cursor, before, .. }| {
        let Some(event) = replays.poll_event(subscriber, time(now_ms)) else { return false };
        if let Event::Started { query, first } = event {
            cursor.anchor(query.0 as usize, first);
        } else if let Event::Unchanged { query, answer, .. } = &event {
            cursor.pass(query.0 as usize, answer);
        }
        attempt(|_, output| {
            let Event::Result { query, answer, fresh, relay, bytes, .. } = &event else {
                tickproof_json::write_event(output, &event);
                return Ok(());
            };
            trades::write_result(output, query.0, answer, *fresh, Some(relay));
            output.pop();
            if let Some(Overlap { repeated, expired }) = cursor.overlap(query.0 as usize, answer) {
                write!(output, r#","overlap":[{repeated},{expired}]"#)?;
            }
            before.insert(
                query.0,
                Place { next_epoch: Some(answer.epoch()), ..cursor.place(query.0 as usize) },
            );
            cursor.pass(query.0 as usize, answer);
            Ok(write!(output, r#","bytes":{bytes}}}"#)?)
        })
    })
}

/// Whether there was an action. The output is its kind (connect 0, send 1, close 2), its link as four bytes with
/// the lowest first, and then the relay or the bytes.
#[unsafe(no_mangle)]
pub extern "C" fn poll_action(client: u32) -> bool {
    let Some(action) = with(client, |client| client.subscriber.poll_action()) else { return false };
    let (kind, LinkId(link), rest): (u8, _, &[u8]) = match &action {
        Action::Connect { link, relay } => (0, link, relay.as_bytes()),
        Action::Send { link, bytes } => (1, link, bytes),
        Action::Close { link } => (2, link, &[]),
        Action::Datagram { .. } => unreachable!("datagrams are off"),
    };
    attempt(|_, output| Ok(output.write_all(&[&[kind], &link.to_le_bytes()[..], rest].concat())?))
}

/// When to call [`handle_timeout`], which may be at infinity.
#[unsafe(no_mangle)]
pub extern "C" fn poll_timeout(client: u32) -> f64 {
    let at = with(client, |client| client.subscriber.poll_timeout());
    at.map_or(f64::INFINITY, |at| at.as_nanos() as f64 / 1e6)
}

/// See [`Subscriber::wants_bytes`].
#[unsafe(no_mangle)]
pub extern "C" fn wants_bytes(client: u32) -> bool {
    with(client, |client| client.subscriber.wants_bytes())
}

/// See [`Subscriber::is_idle`].
#[unsafe(no_mangle)]
pub extern "C" fn is_idle(client: u32) -> bool {
    with(client, |client| client.subscriber.is_idle())
}

/// See [`Subscriber::is_fresh`].
#[unsafe(no_mangle)]
pub extern "C" fn is_fresh(client: u32, epoch: f64, now_ms: f64) -> bool {
    with(client, |client| client.subscriber.is_fresh(Epoch(epoch as u64).min(Epoch::MAX), time(now_ms)))
}

impl Client {
    /// Subscribes to a query that the cursor has as `id`, and describes it in JSON.
    fn start(&mut self, id: usize, text: &str, first: Start, now_ms: f64) -> Result<String, Box<dyn Error>> {
        let query = Arc::new(text.parse::<Query>()?);
        let timetable = Timetable::new(&self.feed, &query)?;
        let (step, on_change, epoch_ns) = (timetable.step(), query.on_change, self.feed.epoch_ns);
        let last = serde_json::to_string(&timetable.count().and_then(|_| timetable.last_by(Epoch::MAX)))?;
        let bars = if let Some(Last::Bars(bars)) = query.last { bars } else { 0 };
        let columns = serde_json::to_string(&query.names())?;
        let start = self.cursor.start(id, first);
        let subscribed = self.replays.subscribe(&mut self.subscriber, query, start, &self.feed, time(now_ms));
        assert_eq!(subscribed, Ok(QueryId(id as u32)), "it takes what the cursor has taken");
        let times = format!(r#""step":{step},"epochMs":{epoch_ns}e-6,"lastEpoch":{last},"bars":{bars}"#);
        Ok(format!(r#"{{"id":{id},{times},"onChange":{on_change},"columns":{columns}}}"#))
    }
}

fn read_feed(text: &str) -> Result<FeedFile, Box<dyn Error>> {
    text.parse().map_err(|error| throw("FeedError", format!("the feed file cannot be used: {error}")))
}

fn read_start(from: Option<&str>, feed: &Feed, wall_ms: f64) -> Result<Start, Box<dyn Error>> {
    let first =
        from.map_or(Ok(Start::Now), |text| text.parse::<First>()?.start(feed, (wall_ms * 1e6) as u64));
    first.map_err(|error| throw("RangeError", error))
}

fn with<T>(client: u32, act: impl FnOnce(&mut Client) -> T) -> T {
    CLIENTS.with_borrow_mut(|clients| act(clients.get_mut(&client).expect("the client is open")))
}

fn time(ms: f64) -> Duration {
    Duration::from_nanos((ms * 1e6) as u64)
}
