//! [`Subscriber`] as a WebAssembly module that imports nothing. `../src/verifier.ts` is its one caller.
//!
//! An instance is one subscriber. Numbers pass as arguments. Anything longer is written to [`input`] before a
//! call, and read from [`output`] after it. Times are milliseconds on the caller's clock.

mod trades;

use std::cell::RefCell;
use std::error::Error;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::proof::plan::Plan;
use tickproof_failover::{Action, Choice, Event, LinkId, Options, QueryId, Start, Subscriber};
use tickproof_core::{Epoch, Feed, FeedFile, Query};

type Outcome = Result<(), Box<dyn Error>>;

thread_local! {
    static INPUT: RefCell<Vec<u8>> = RefCell::default();
    static OUTPUT: RefCell<Vec<u8>> = RefCell::default();
    static TABLE: RefCell<Vec<trades::Record>> = RefCell::default();
    static OPENED: RefCell<Option<(Subscriber, Feed)>> = RefCell::default();
}

/// Makes the input this long, and returns where to write it.
#[unsafe(no_mangle)]
pub extern "C" fn input(length: usize) -> *mut u8 {
    INPUT.with_borrow_mut(|input| {
        input.resize(length, 0);
        input.as_mut_ptr()
    })
}

/// Where the last call's output is.
#[unsafe(no_mangle)]
pub extern "C" fn output() -> *const u8 {
    OUTPUT.with_borrow(|output| output.as_ptr())
}

/// How long it is.
#[unsafe(no_mangle)]
pub extern "C" fn output_length() -> usize {
    OUTPUT.with_borrow(Vec::len)
}

/// Where the [`trades::Record`]s of the last result of a `SELECT *` are.
#[unsafe(no_mangle)]
pub extern "C" fn table() -> *const trades::Record {
    TABLE.with_borrow(|table| table.as_ptr())
}

/// How many there are.
#[unsafe(no_mangle)]
pub extern "C" fn table_length() -> usize {
    TABLE.with_borrow(Vec::len)
}

/// Comes first. The input is a secret seed of 32 bytes, a line of relays that replace the feed's if there are
/// any, and the feed file. The output is the feed's id, or with `false` the error.
#[unsafe(no_mangle)]
pub extern "C" fn open(lowest_serial: u32) -> bool {
    attempt(|input, output| {
        let (seed, text) = input.split_first_chunk().ok_or("no seed")?;
        let (relays, file) = str::from_utf8(text)?.split_once('\n').ok_or("no line of relays")?;
        let mut file: FeedFile = file.parse()?;
        file.lowest_serial = file.lowest_serial.max(lowest_serial);
        let mut options = Options::new(&file);
        if !relays.is_empty() {
            let relays = relays.split(' ').map(Arc::from).collect();
            options = Options { relays, follow_list: false, choice: Choice::InOrder, ..options };
        } else if file.relays.is_empty() {
            return Err("it lists no relay".into());
        }
        OPENED.set(Some((Subscriber::new(options, *seed), file.feed)));
        Ok(write!(output, "{:?}", file.feed.id)?)
    })
}

/// See [`Feed::epoch_ending`].
#[unsafe(no_mangle)]
pub extern "C" fn epoch_ending(time_ns: u64) -> f64 {
    opened(|_, feed| feed.epoch_ending(time_ns).0 as f64)
}

/// Adds the query in the input, from epoch `first`, or from the present if that is negative. The output is JSON
/// with its id, step and columns, or with `false` the error.
#[unsafe(no_mangle)]
pub extern "C" fn subscribe(first: f64, now_ms: f64) -> bool {
    attempt(|input, output| {
        let query: Query = str::from_utf8(input)?.parse()?;
        let start = if first < 0.0 { Start::Now } else { Start::At(Epoch(first as u64).min(Epoch::MAX)) };
        let columns: Vec<_> = query.columns.iter().map(|column| column.name()).collect();
        opened(|subscriber, feed| {
            let step = Plan::new(feed, &query)?.step;
            let QueryId(id) = subscriber.subscribe(Arc::new(query), start, time(now_ms))?;
            Ok(write!(output, r#"{{"id":{id},"step":{step},"columns":{columns:?}}}"#)?)
        })
    })
}

/// See [`Subscriber::unsubscribe`].
#[unsafe(no_mangle)]
pub extern "C" fn unsubscribe(query: u32, now_ms: f64) {
    opened(|subscriber, _| subscriber.unsubscribe(QueryId(query), time(now_ms)));
}

/// The input is a connection's next bytes.
#[unsafe(no_mangle)]
pub extern "C" fn handle_bytes(link: u32, now_ms: f64) {
    INPUT.with_borrow(|bytes| {
        opened(|subscriber, _| subscriber.handle_bytes(LinkId(link), bytes, time(now_ms)))
    });
}

/// The input is why a connection has ended.
#[unsafe(no_mangle)]
pub extern "C" fn handle_closed(link: u32, now_ms: f64) {
    let reason = INPUT.with_borrow(|reason| String::from_utf8_lossy(reason).into_owned());
    opened(|subscriber, _| subscriber.handle_closed(LinkId(link), &reason, time(now_ms)));
}

/// See [`Subscriber::handle_timeout`].
#[unsafe(no_mangle)]
pub extern "C" fn handle_timeout(now_ms: f64) {
    opened(|subscriber, _| subscriber.handle_timeout(time(now_ms)));
}

/// See [`Subscriber::handle_clock_jump`].
#[unsafe(no_mangle)]
pub extern "C" fn handle_clock_jump(now_ms: f64) {
    opened(|subscriber, _| subscriber.handle_clock_jump(time(now_ms)));
}

/// Whether there was an event. The output is its JSON form, to which a result adds `bytes`. In place of
/// trades, `added` has the texts that [`table`] refers to.
#[unsafe(no_mangle)]
pub extern "C" fn poll_event(now_ms: f64) -> bool {
    let Some(event) = opened(|subscriber, _| subscriber.poll_event(time(now_ms))) else { return false };
    attempt(|_, output| {
        let Event::Result { query, answer, fresh, relay, bytes, .. } = &event else {
            tickproof_json::write_event(output, &event);
            return Ok(());
        };
        tickproof_json::write_result_with(output, query.0, answer, *fresh, Some(relay), |output, added| {
            TABLE.set(trades::tabulate(output, added));
        });
        output.pop();
        Ok(write!(output, r#","bytes":{bytes}}}"#)?)
    })
}

/// Whether there was an action. The output is its kind (connect 0, send 1, close 2), its link as four bytes with
/// the lowest first, and then the relay or the bytes.
#[unsafe(no_mangle)]
pub extern "C" fn poll_action() -> bool {
    let Some(action) = opened(|subscriber, _| subscriber.poll_action()) else { return false };
    let (kind, LinkId(link), rest): (u8, _, &[u8]) = match &action {
        Action::Connect { link, relay } => (0, link, relay.as_bytes()),
        Action::Send { link, bytes } => (1, link, bytes),
        Action::Close { link } => (2, link, &[]),
        Action::Knock { .. } | Action::Ping { .. } => unreachable!("datagrams are off"),
    };
    attempt(|_, output| Ok(output.write_all(&[&[kind], &link.to_le_bytes()[..], rest].concat())?))
}

/// When to call [`handle_timeout`], which may be at infinity.
#[unsafe(no_mangle)]
pub extern "C" fn poll_timeout() -> f64 {
    opened(|subscriber, _| subscriber.poll_timeout()).map_or(f64::INFINITY, |at| at.as_nanos() as f64 / 1e6)
}

/// See [`Subscriber::wants_bytes`].
#[unsafe(no_mangle)]
pub extern "C" fn wants_bytes() -> bool {
    opened(|subscriber, _| subscriber.wants_bytes())
}

/// See [`Subscriber::is_idle`].
#[unsafe(no_mangle)]
pub extern "C" fn is_idle() -> bool {
    opened(|subscriber, _| subscriber.is_idle())
}

/// See [`Subscriber::is_fresh`].
#[unsafe(no_mangle)]
pub extern "C" fn is_fresh(epoch: f64, now_ms: f64) -> bool {
    opened(|subscriber, _| subscriber.is_fresh(Epoch(epoch as u64).min(Epoch::MAX), time(now_ms)))
}

/// See [`Subscriber::lowest_serial`].
#[unsafe(no_mangle)]
pub extern "C" fn lowest_serial() -> f64 {
    opened(|subscriber, _| subscriber.lowest_serial().into())
}

fn opened<T>(act: impl FnOnce(&mut Subscriber, &Feed) -> T) -> T {
    OPENED.with_borrow_mut(|opened| {
        let (subscriber, feed) = opened.as_mut().expect("`open` comes first");
        act(subscriber, feed)
    })
}

/// Runs `act` on the input and an empty output. An error becomes the output.
fn attempt(act: impl FnOnce(&[u8], &mut Vec<u8>) -> Outcome) -> bool {
    OUTPUT.with_borrow_mut(|output| {
        output.clear();
        INPUT
            .with_borrow(|input| act(input, output))
            .map_err(|error| *output = error.to_string().into())
            .is_ok()
    })
}

fn time(ms: f64) -> Duration {
    Duration::from_nanos((ms * 1e6) as u64)
}
