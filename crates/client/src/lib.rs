//! An async stream of verified sliding-window results, on Tokio.
//!
//! ```no_run
//! use tickproof_client::{Client, Event};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let mut client = Client::new(&tickproof_client::load_feed("feed.toml")?);
//! client.subscribe("SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s")?;
//! while let Some(event) = client.next().await {
//!     if let Event::Result { answer, fresh, .. } = event {
//!         println!("epoch {}, fresh: {fresh}: {:?}", answer.epoch(), answer.content());
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! Every decision is made by [`tickproof_delivery`]. This crate adds sockets, a clock and randomness.

mod ages;
mod clock;
mod connection;
mod cursor_file;
mod datagrams;
mod dial;
mod feed_file;
mod numbers;
mod once;
mod pipe;
mod proxy;
mod record_file;
mod route;
mod tls;
mod tokens;
mod trade_window;
mod websocket;

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

pub use ages::Ages;
pub use cursor_file::CursorFile;
pub use feed_file::{LoadError, load_feed};
pub use once::{NoReply, Reply};
pub use record_file::RecordFile;
pub use tickproof_core::{
    Amended, Answer, Change, Column, Content, Decimal, Epoch, Feed, FeedFile, HistoryMark, Query, QueryError,
    Refusal, Rejection, Restated, Rewrite, Row, Rows, Sources, Timeline, Trade, TradeKind, Value,
};
use tickproof_delivery::{Action, Subscriber};
pub use tickproof_delivery::{Choice, Counts, Event, Knowledge, Options, QueryId, Shunned, Start, Stats};
use tickproof_session::Replays;
pub use tickproof_session::{
    AddressError, Cursor, CursorError, First, FirstError, History, Incomplete, IntervalError, Overlap, Place,
    RelaysError, check_relay, choose_relays, query_over, write_event_json,
};
pub use tickproof_tokens::KeyError;
pub use tls::TrustError;
pub use tokens::Tokens;
use tokio::time::{Instant, Sleep};
pub use trade_window::{TradeWindow, apply_amended};

use crate::connection::Connection;
use crate::datagrams::Datagrams;
use crate::dial::Dialer;
use crate::numbers::Numbers;
use crate::proxy::Proxies;
use crate::tokens::Renewal;

/// How much is read from a connection at once.
const READ_BYTES: usize = 64 * 1024;
/// How long reading goes ahead of the timers and the application, so that a flood or a long proof holds up neither.
const READ_AHEAD: Duration = Duration::from_millis(50);
/// An application that was away for this long may have kept its runtime from seeing what has arrived.
const LONG_ABSENCE: Duration = Duration::from_millis(10);
/// Tokio's timers stop while the machine is suspended, so none is trusted for longer than this.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);

/// The start that a person means by `first`. See [`First::start`].
pub fn start_of(first: First, feed: &Feed) -> Result<Start, FirstError> {
    first.start(feed, SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_nanos() as u64))
}

/// Keeps queries answered through untrusted relays, and yields each result once and in order.
///
/// It spawns no task, and works only while it is polled. An application that pauses loses nothing: the results
/// wait at the relay, and those that have aged are marked as not fresh.
pub struct Client {
    subscriber: Subscriber,
    feed: Feed,
    replays: Replays,
    numbers: Numbers,
    dialer: Dialer,
    connections: Vec<Connection>,
    datagrams: Datagrams,
    renewal: Option<Renewal>,
    timer: Option<Pin<Box<Sleep>>>,
    buffer: Box<[u8]>,
    /// Since when the sockets have not been empty.
    reading_since: Option<Duration>,
    /// When the application took the last event, until it comes back.
    left_at: Option<Duration>,
    /// The process that made it.
    process: u32,
}

impl Client {
    /// A client of the operator's relays, which takes small updates by datagram where that works.
    pub fn new(feed: &FeedFile) -> Self {
        Self::with(Options { datagrams: true, ..Options::new(feed) })
    }

    /// A client with other relays or settings. An address is `host:port`, `tls://host:port`, or a `ws://` or
    /// `wss://` URL. Relays are reached through the proxy in `HTTPS_PROXY`, unless `NO_PROXY` names them.
    pub fn with(options: Options) -> Self {
        Self::through(Dialer::new(Proxies::from_environment()), options)
    }

    /// Like [`Self::with`], but it uses no proxy.
    pub fn direct(options: Options) -> Self {
        Self::through(Dialer::new(Proxies::None), options)
    }

    /// What makes further clients that use this one's proxies and tokens, and trust its certificates.
    pub fn siblings(&self, options: Options) -> impl Fn() -> Self + Send + Sync + use<> {
        let (dialer, tokens) = (self.dialer.clone(), self.renewal.as_ref().map(|it| it.tokens.clone()));
        move || {
            let mut sibling = Self::through(dialer.clone(), options.clone());
            tokens.iter().for_each(|tokens| sibling.use_tokens(tokens.clone()));
            sibling
        }
    }

    fn through(dialer: Dialer, mut options: Options) -> Self {
        options.datagrams &=
            options.relays.relays().iter().chain(&options.prefer).any(|it| dialer.is_direct(it));
        Self {
            feed: *options.keyring.feed(),
            replays: Replays::default(),
            numbers: Numbers::default(),
            subscriber: Subscriber::new(options, secret()),
            dialer,
            connections: Vec::new(),
            datagrams: Datagrams::default(),
            renewal: None,
            timer: None,
            buffer: vec![0; READ_BYTES].into(),
            reading_since: None,
            left_at: None,
            process: std::process::id(),
        }
    }

    /// Trusts these PEM certificates for `tls://` relays, in place of the system's.
    pub fn trust(&mut self, pem: &[u8]) -> Result<(), TrustError> {
        self.dialer.trust(pem)
    }

    /// Shows these tokens to the relays of a closed feed, and renews them for as long as it is polled.
    pub fn use_tokens(&mut self, tokens: Tokens) {
        self.renewal = Some(Renewal::start(tokens, &mut self.subscriber));
    }

    /// Adds a query whose results start now. Queries may be added and removed at any time.
    pub fn subscribe(&mut self, query: &str) -> Result<QueryId, QueryError> {
        self.subscribe_from(query, Start::Now)
    }

    /// Adds a query whose results begin at `start`. To resume after a restart, pass what
    /// [`Cursor::start`] gives. A fixed interval that has had its result by then takes a number, and has no event
    /// unless that result has been rewritten.
    pub fn subscribe_from(&mut self, query: &str, start: Start) -> Result<QueryId, QueryError> {
        self.start(query, start).map(|id| self.numbers.give(id))
    }

    /// Ends a query. No further event is about it.
    pub fn unsubscribe(&mut self, query: QueryId) {
        self.numbers.id(query).into_iter().for_each(|id| self.stop(id));
    }

    /// Stops asking relays for a query, which keeps its place and turns stale as usual. Once all are paused, the client has
    /// no connection.
    pub fn pause(&mut self, query: QueryId) {
        self.numbers.id(query).into_iter().for_each(|id| self.subscriber.pause_query(id, clock::now()));
        // The client may not be polled again until it resumes.
        if !self.is_forked() {
            self.carry_out();
        }
    }

    /// Has a paused query go on. It gets every result that it has missed, or with `LATEST ONLY` the newest.
    pub fn resume(&mut self, query: QueryId) {
        if let Some(id) = self.numbers.id(query) {
            self.replays.resume(&mut self.subscriber, id, &self.feed, clock::now());
        }
    }

    /// Call when the system says that the network is back. If results are late, a relay is asked at once.
    pub fn retry_now(&mut self) {
        self.subscriber.retry_now(clock::now());
    }

    /// The next event, or `None` while there is no query. Cancelling this loses nothing.
    #[allow(clippy::should_implement_trait, reason = "it is what `StreamExt::next` would be")]
    pub async fn next(&mut self) -> Option<Event> {
        futures_util::StreamExt::next(self).await
    }

    /// Whether a result of `epoch`, which was taken earlier, is still fresh.
    pub fn is_fresh(&self, epoch: Epoch) -> bool {
        self.subscriber.is_fresh(epoch, clock::now())
    }

    /// For a program that has passed a fresh result on as no longer fresh. With `ON CHANGE`, the query's next fresh result
    /// then gives an event.
    pub fn note_aged(&mut self, query: QueryId) {
        self.numbers.id(query).into_iter().for_each(|id| self.replays.note_aged(id));
    }

    /// [`Self::is_fresh`], for tasks that cannot reach the client. Take a new copy whenever the client has been polled.
    pub fn ages(&self) -> Ages {
        let taken_at = clock::now();
        Ages { first: self.subscriber.age(Epoch(0), taken_at), taken_at, epoch_ns: self.feed.epoch_ns }
    }

    /// Has `ON CHANGE` queries give [`Event::Unchanged`] for every result that says nothing new.
    pub fn report_every_unchanged(&mut self) {
        self.replays.reports_every_unchanged = true;
    }

    /// The relay in use, those that are shunned, each query's age, and counts of what has happened.
    pub fn stats(&self) -> Stats {
        let mut stats = self.subscriber.stats(clock::now());
        stats.ages.iter_mut().for_each(|(query, _)| *query = self.numbers.number(*query));
        stats
    }

    /// How many verified trades it holds for results that are not whole yet.
    pub fn pending_trades(&self) -> usize {
        self.subscriber.pending_trades()
    }

    /// Signing keys below this serial are retired. Put it in the [`FeedFile`] after a restart.
    pub fn lowest_serial(&self) -> u32 {
        self.subscriber.lowest_serial()
    }

    /// The retired keys and the list of relays that it has verified.
    pub fn knowledge(&self) -> Knowledge {
        self.subscriber.knowledge()
    }

    /// Takes over whatever is newer from a client that was made with the same options.
    pub fn learn(&mut self, knowledge: Knowledge) {
        self.subscriber.learn(knowledge, clock::now());
    }

    /// With [`Options::record`], the next bytes of a recording of the results taken so far.
    pub fn take_recording(&mut self) -> Vec<u8> {
        self.subscriber.take_recording()
    }

    /// Whether this process is a fork of the one that made the client. The two would share sockets and secrets, so
    /// asking such a client for an event panics. Make a new one.
    pub fn is_forked(&self) -> bool {
        self.process != std::process::id()
    }

    /// Returns the subscriber's id for the query.
    fn start(&mut self, query: &str, start: Start) -> Result<QueryId, QueryError> {
        self.replays.subscribe(
            &mut self.subscriber,
            Arc::new(query.parse()?),
            start,
            &self.feed,
            clock::now(),
        )
    }

    fn stop(&mut self, id: QueryId) {
        self.replays.unsubscribe(&mut self.subscriber, id, clock::now());
        // The relay hears of it now, since the client may never be polled again.
        if self.subscriber.is_idle() && !self.is_forked() {
            self.carry_out();
        }
    }

    /// An event that still bears the subscriber's id.
    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Option<Event>> {
        assert!(!self.is_forked(), "a client does not work across a fork; make a new one in this process");
        if self.left_at.take().is_some_and(|at| clock::now() > at + LONG_ABSENCE) {
            ready!(pin!(tokio::task::yield_now()).poll(context));
        }
        loop {
            // Sockets seem empty once the task has used up its turn.
            drop(ready!(tokio::task::coop::poll_proceed(context)));
            // Reading comes first. A relay is not to blame for what waits in a socket, and if every clock has stood
            // still, only that can show that a result is old.
            let has_read = self.subscriber.wants_bytes() && self.receive(context);
            let now = clock::now();
            self.reading_since = has_read.then(|| self.reading_since.unwrap_or(now));
            if self.reading_since.is_some_and(|since| now < since + READ_AHEAD) {
                self.act(context);
                continue;
            }
            self.subscriber.handle_timeout(now);
            let has_acted = self.act(context);
            let now = clock::now();
            if let Some(event) = self.replays.poll_event(&mut self.subscriber, now) {
                self.left_at = Some(now);
                return Poll::Ready(Some(event));
            } else if self.subscriber.is_idle() {
                return Poll::Ready(None);
            } else if !has_read && !has_acted {
                ready!(self.poll_timer(context));
            }
        }
    }

    /// Carries out the subscriber's actions and writes what the sockets take. Returns whether there may be a new
    /// socket, which has yet to be polled.
    fn act(&mut self, context: &mut Context<'_>) -> bool {
        self.renewal.iter_mut().for_each(|renewal| renewal.poll(&mut self.subscriber, context));
        let has_acted = self.carry_out();
        self.connections.iter_mut().for_each(|connection| connection.flush(context));
        self.datagrams.flush(context) || has_acted
    }

    /// The part of [`Self::act`] that needs no runtime.
    fn carry_out(&mut self) -> bool {
        let mut has_acted = false;
        while let Some(action) = self.subscriber.poll_action() {
            has_acted = true;
            match action {
                Action::Connect { link, relay } => {
                    self.connections.push(Connection::new(link, relay, &self.dialer))
                }
                Action::Send { link, bytes } => {
                    self.connections.iter_mut().filter(|it| it.link == link).for_each(|it| it.send(&bytes));
                }
                Action::Close { link } => self.connections.retain(|connection| connection.link != link),
                Action::Datagram { relay, bytes } if self.dialer.is_direct(&relay) => {
                    self.datagrams.send(relay, bytes)
                }
                Action::Datagram { .. } => {}
            }
        }
        has_acted
    }

    /// Passes on one read from each connection and one datagram, and returns whether anything happened.
    fn receive(&mut self, context: &mut Context<'_>) -> bool {
        let Self { subscriber, connections, datagrams, dialer, buffer, .. } = self;
        let mut happened = false;
        connections.retain_mut(|connection| {
            let Poll::Ready(read) = connection.poll_receive(context, buffer, dialer) else { return true };
            happened = true;
            match &read {
                Ok([]) => {}
                Ok(bytes) => subscriber.handle_bytes(connection.link, bytes, clock::now()),
                Err(error) => {
                    if let Some(frame) = dial::refusal_in(error) {
                        subscriber.handle_bytes(connection.link, &frame, clock::now());
                    }
                    subscriber.handle_closed(connection.link, &error.to_string(), clock::now());
                }
            }
            read.is_ok()
        });
        let take = |datagram: &[u8]| subscriber.handle_datagram(datagram, clock::now());
        datagrams.poll_receive(context, buffer, take).is_ready() || happened
    }

    fn poll_timer(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(at) = self.subscriber.poll_timeout() else { return Poll::Pending };
        let wait = at.saturating_sub(clock::now());
        if wait.is_zero() {
            return Poll::Ready(());
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(wait)));
        timer.as_mut().reset(Instant::now() + wait.min(LONGEST_SLEEP));
        timer.as_mut().poll(context)
    }
}

impl Drop for Client {
    /// A relay would go on sending datagrams until the lease ran out.
    fn drop(&mut self) {
        Vec::from_iter(self.replays.queries().rev()).into_iter().for_each(|id| self.stop(id));
    }
}

/// Straight from the system, since a generator in memory is copied by a fork.
fn secret() -> [u8; 32] {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).expect("the system has random numbers");
    secret
}

impl futures_util::Stream for Client {
    type Item = Event;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Event>> {
        let client = self.get_mut();
        client.poll_event(context).map(|event| event.map(|event| client.numbers.renumber(event)))
    }
}
