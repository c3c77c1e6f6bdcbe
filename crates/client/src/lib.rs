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
//! Every decision is made by [`tickproof_failover`]. This crate adds sockets, a clock and randomness.

mod clock;
mod connection;
mod cursor_file;
mod datagrams;
mod dial;
mod feed_file;
mod record_file;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

pub use cursor_file::CursorFile;
pub use dial::TrustError;
pub use feed_file::{LoadError, load_feed};
pub use record_file::RecordFile;
pub use tickproof_core::wire::Refusal;
pub use tickproof_core::{
    Answer, Change, Column, Content, Decimal, Epoch, Feed, FeedFile, Query, QueryError, Rejection, Row, Rows,
    Trade, Value,
};
use tickproof_failover::{Action, Subscriber};
pub use tickproof_failover::{Choice, Event, Options, QueryId, Start};
pub use tickproof_session::{
    Cursor, CursorError, First, FirstError, Overlap, Place, RelaysError, choose_relays,
};
use tokio::time::{Instant, Sleep};

use crate::connection::Connection;
use crate::datagrams::Datagrams;
use crate::dial::Dialer;

/// How much is read from a connection at once.
const READ_BYTES: usize = 64 * 1024;
/// How far reading goes ahead of the application, so that a flood cannot hold up its results.
const MAX_READS_AHEAD: u32 = 4096;
/// Tokio's timers stop while the machine is suspended, so none is trusted for longer than this.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);

/// The epoch that a person means by `first`. See [`First::epoch`].
pub fn first_epoch(first: First, feed: &Feed) -> Result<Epoch, FirstError> {
    first.epoch(feed, SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_nanos() as u64))
}

/// Keeps queries answered through untrusted relays, and yields each result once and in order.
///
/// It spawns no task, and works only while it is polled. An application that pauses loses nothing: the results
/// wait at the relay, and those that have aged are marked as not fresh.
pub struct Client {
    subscriber: Subscriber,
    dialer: Dialer,
    connections: Vec<Connection>,
    datagrams: Datagrams,
    timer: Option<Pin<Box<Sleep>>>,
    buffer: Box<[u8]>,
    /// Reads since the sockets were last empty.
    reads: u32,
    /// The process that made it.
    process: u32,
}

impl Client {
    /// A client of the operator's relays, which takes small updates by datagram where that works.
    pub fn new(feed: &FeedFile) -> Self {
        Self::with(Options { datagrams: true, ..Options::new(feed) })
    }

    /// A client with other relays or settings. An address is `host:port`, or `tls://host:port`.
    pub fn with(options: Options) -> Self {
        Self {
            subscriber: Subscriber::new(options, secret()),
            dialer: Dialer::default(),
            connections: Vec::new(),
            datagrams: Datagrams::default(),
            timer: None,
            buffer: vec![0; READ_BYTES].into(),
            reads: 0,
            process: std::process::id(),
        }
    }

    /// Trusts these PEM certificates for `tls://` relays, in place of the system's.
    pub fn trust(&mut self, pem: &[u8]) -> Result<(), TrustError> {
        self.dialer.trust(pem)
    }

    /// Adds a query whose results start now. Queries may be added and removed at any time.
    pub fn subscribe(&mut self, query: &str) -> Result<QueryId, QueryError> {
        self.subscribe_from(query, Start::Now)
    }

    /// Adds a query whose results begin at `start`. To resume after a restart, start at its
    /// [`Cursor::next_epoch`].
    pub fn subscribe_from(&mut self, query: &str, start: Start) -> Result<QueryId, QueryError> {
        self.subscriber.subscribe(Arc::new(query.parse()?), start, clock::now())
    }

    /// Ends a query. No further event is about it.
    pub fn unsubscribe(&mut self, query: QueryId) {
        self.subscriber.unsubscribe(query, clock::now());
    }

    /// The next event, or `None` while there is no query. Cancelling this loses nothing.
    #[allow(clippy::should_implement_trait, reason = "it is what `StreamExt::next` would be")]
    pub async fn next(&mut self) -> Option<Event> {
        poll_fn(|context| self.poll_event(context)).await
    }

    /// Whether a result of `epoch`, which was taken earlier, is still fresh.
    pub fn is_fresh(&self, epoch: Epoch) -> bool {
        self.subscriber.is_fresh(epoch, clock::now())
    }

    /// Signing keys below this serial are retired. Put it in the [`FeedFile`] after a restart.
    pub fn lowest_serial(&self) -> u32 {
        self.subscriber.lowest_serial()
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

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Option<Event>> {
        assert!(!self.is_forked(), "a client does not work across a fork; make a new one in this process");
        loop {
            self.act(context);
            // If every clock has stood still, only what waits in the sockets can show that a result is old.
            if self.reads < MAX_READS_AHEAD && self.subscriber.wants_bytes() {
                // Sockets seem empty once the task has used up its turn.
                drop(std::task::ready!(tokio::task::coop::poll_proceed(context)));
                if self.receive(context) {
                    continue;
                }
            }
            if let Some(event) = self.subscriber.poll_event(clock::now()) {
                return Poll::Ready(Some(event));
            }
            if self.subscriber.is_idle() {
                return Poll::Ready(None);
            }
            // Timers come last, so that a relay is not blamed for what waits in its socket.
            if !self.receive(context) && self.poll_timer(context).is_pending() {
                return Poll::Pending;
            }
        }
    }

    /// Carries out the subscriber's actions, and writes what the sockets take.
    fn act(&mut self, context: &mut Context<'_>) {
        while let Some(action) = self.subscriber.poll_action() {
            let connection = |link| self.connections.iter().position(|connection| connection.link == link);
            match action {
                Action::Connect { link, relay } => {
                    self.connections.push(Connection::new(link, self.dialer.dial(relay)))
                }
                Action::Send { link, bytes } => {
                    connection(link).into_iter().for_each(|index| self.connections[index].send(&bytes));
                }
                Action::Knock { link, bytes } => {
                    let peer = connection(link).and_then(|index| self.connections[index].peer());
                    peer.into_iter().for_each(|peer| self.datagrams.send(peer, &bytes));
                }
                Action::Ping { relay, bytes } => self.datagrams.ping(relay, bytes),
                Action::Close { link } => self.connections.retain(|connection| connection.link != link),
            }
        }
        self.connections.iter_mut().for_each(|connection| connection.flush(context));
        self.datagrams.flush(context);
    }

    /// Passes on one read from each connection, or else one datagram, and returns whether anything happened.
    fn receive(&mut self, context: &mut Context<'_>) -> bool {
        let happened = self.read_once(context);
        self.reads = if happened { self.reads.saturating_add(1) } else { 0 };
        happened
    }

    fn read_once(&mut self, context: &mut Context<'_>) -> bool {
        let mut happened = false;
        self.connections.retain_mut(|connection| {
            let outcome = connection.poll_receive(context, &mut self.buffer, &mut self.subscriber);
            happened |= outcome.is_ready();
            let Poll::Ready(Err(error)) = outcome else { return true };
            self.subscriber.handle_closed(connection.link, &error.to_string(), clock::now());
            false
        });
        if !happened && let Poll::Ready(datagram) = self.datagrams.poll_receive(context, &mut self.buffer) {
            self.subscriber.handle_datagram(datagram, clock::now());
            return true;
        }
        happened
    }

    fn poll_timer(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(at) = self.subscriber.poll_timeout() else { return Poll::Pending };
        let wait = at.saturating_sub(clock::now());
        if !wait.is_zero() {
            let timer = self.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(wait)));
            timer.as_mut().reset(Instant::now() + wait.min(LONGEST_SLEEP));
            std::task::ready!(timer.as_mut().poll(context));
        }
        self.subscriber.handle_timeout(clock::now());
        Poll::Ready(())
    }
}

/// Straight from the system, since a generator in memory is copied by a fork.
fn secret() -> [u8; 32] {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).expect("the system has random numbers");
    secret
}

impl futures_core::Stream for Client {
    type Item = Event;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Event>> {
        self.get_mut().poll_event(context)
    }
}
