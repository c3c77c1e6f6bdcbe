//! A subscriber as a state machine: it is handed bytes and the time, and yields [`Action`]s and [`Event`]s.
//!
//! Its [`Verifier`] keeps every promise. This crate decides only whom to ask and when, so a mistake here can cost
//! time and nothing else.
//!
//! A driver loops:
//! 1. Take events with [`Subscriber::poll_event`], as the application wants them.
//! 2. Carry out every [`Subscriber::poll_action`].
//! 3. Wait for bytes, if it [`Subscriber::wants_bytes`], or until [`Subscriber::poll_timeout`], and pass on what
//!    happened with a `handle_` method.
//!
//! Every `now` is a reading of one monotonic clock, which must keep counting while the machine is suspended.

mod action;
mod clock;
mod connect;
mod datagram;
mod leeway;
mod link;
mod probe;
mod random;
mod receive;
mod refusal;
mod relays;
mod repair;
mod restraint;
mod slot;
mod survey;
mod timing;
mod waste;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub use action::{Action, LinkId};
pub use relays::Choice;
pub use tickproof_core::{Event, QueryId, Start};

use self::clock::Renewal;
use self::link::Link;
use self::probe::Probing;
use self::random::Random;
use self::relays::Relays;
use self::slot::Slot;
use self::timing::{JITTER, NEVER, Nanos, nanos};
use tickproof_core::{Epoch, FeedFile, Keyring, KnownRelays, Query, QueryError, Verifier};

/// What a [`Subscriber`] starts from.
#[derive(Clone, Debug)]
pub struct Options {
    /// The feed and the keys to trust.
    pub keyring: Keyring,
    /// The relays' addresses, which mean something only to the driver.
    pub relays: Arc<[Arc<str>]>,
    /// Whether a newer list that the operator has signed replaces them.
    pub follow_list: bool,
    /// See [`FeedFile::list_serial`].
    pub list_serial: Option<u64>,
    /// How to choose among them.
    pub choice: Choice,
    /// Whether to ask for small updates by datagram. The driver must then carry out [`Action::Knock`] and
    /// [`Action::Ping`].
    pub datagrams: bool,
    /// Whether to keep evidence for [`Subscriber::take_recording`].
    pub record: bool,
}

impl Options {
    /// The operator's relays, chosen at random, with no datagrams and no recording.
    pub fn new(file: &FeedFile) -> Self {
        Self {
            keyring: Keyring::new(file.feed, file.lowest_serial),
            relays: file.relays.iter().map(|relay| relay.as_str().into()).collect(),
            follow_list: true,
            list_serial: file.list_serial,
            choice: Choice::Spread,
            datagrams: false,
            record: false,
        }
    }
}

/// Keeps any number of queries answered through untrusted relays.
#[derive(Debug)]
pub struct Subscriber {
    verifier: Verifier,
    relays: Relays,
    renewal: Renewal,
    random: Random,
    /// In the order of their ids.
    slots: Vec<Slot>,
    /// At most one is current. The others are probes.
    links: Vec<Link>,
    probing: Probing,
    restraint: restraint::Restraint,
    survey: survey::Survey,
    /// The relay that was left and why, until another has shown a signed head.
    left: Option<Box<(Arc<str>, String)>>,
    /// With no current link, when to open one.
    connect_at: Nanos,
    /// Links opened since one last brought an update.
    attempts: u8,
    /// Whether the last current link was turned away.
    was_refused: bool,
    /// When the next timer is due. Each result puts it off, so that a healthy subscriber never wakes for one.
    wake_at: Nanos,
    actions: VecDeque<Action>,
    datagrams: bool,
    next_link: u32,
}

impl Subscriber {
    /// Nonces derive from `seed`, so freshness is proven only if no relay can guess it.
    pub fn new(options: Options, seed: [u8; 32]) -> Self {
        let Options { keyring, relays, follow_list, list_serial, choice, datagrams, record } = options;
        let known =
            if follow_list { KnownRelays::new(relays, list_serial) } else { KnownRelays::fixed(relays) };
        let mut random = Random::new(seed);
        Self {
            relays: Relays::new(known, choice),
            renewal: Renewal::default(),
            slots: Vec::new(),
            links: Vec::new(),
            probing: Probing::new(&mut random),
            restraint: Default::default(),
            survey: Default::default(),
            left: None,
            connect_at: 0,
            attempts: 0,
            was_refused: false,
            wake_at: NEVER,
            actions: VecDeque::new(),
            next_link: 0,
            verifier: Verifier::new(keyring, seed, record),
            random,
            datagrams,
        }
    }

    /// Adds a query. Fails if its durations do not fit the feed's epochs.
    pub fn subscribe(
        &mut self,
        query: Arc<Query>,
        start: Start,
        now: Duration,
    ) -> Result<QueryId, QueryError> {
        let now = nanos(now);
        let id = self.verifier.subscribe(query, start, now)?;
        let slot = Slot::new(id, &self.verifier, now);
        if slot.progress.is_none() {
            self.renewal.at = now;
        }
        if self.slots.is_empty() {
            self.slots.reserve_exact(1);
        }
        self.slots.push(slot);
        self.tick(now);
        Ok(id)
    }

    /// Ends a query, and drops its events that have not been taken.
    pub fn unsubscribe(&mut self, query: QueryId, now: Duration) {
        let was_full = self.verifier.is_full();
        self.verifier.unsubscribe(query);
        self.remove(query);
        self.resume(was_full, nanos(now));
        self.tick(nanos(now));
    }

    /// Runs the timers.
    pub fn handle_timeout(&mut self, now: Duration) {
        if nanos(now) >= self.wake_at {
            self.tick(nanos(now));
        }
    }

    /// For a driver whose clock stops in suspend, once it sees that it may have. No result is fresh until a new
    /// nonce has been answered. `now` must include the longest time that can have been missed.
    pub fn handle_clock_jump(&mut self, now: Duration) {
        self.verifier.handle_clock_jump(nanos(now));
        self.renewal.at = nanos(now);
        self.tick(nanos(now));
    }

    /// The next event. A result's freshness is judged at this `now`, so call it only when the application is
    /// about to use the result.
    pub fn poll_event(&mut self, now: Duration) -> Option<Event> {
        let was_full = self.verifier.is_full();
        let event = self.verifier.poll_event(nanos(now))?;
        self.resume(was_full, nanos(now));
        Some(event)
    }

    /// Whether a result for `epoch` is fresh at `now`, for an application that has held one for a while.
    pub fn is_fresh(&self, epoch: Epoch, now: Duration) -> bool {
        self.verifier.clock().is_fresh(epoch, nanos(now))
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.actions.pop_front();
        if action.is_none() {
            self.actions.shrink_to_fit();
        }
        action
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Duration> {
        (self.wake_at != NEVER).then(|| Duration::from_nanos(self.wake_at.max(0).cast_unsigned()))
    }

    /// False while too many events wait. The driver should then stop reading, which pushes back on the relay.
    pub fn wants_bytes(&self) -> bool {
        !self.verifier.is_full()
    }

    /// Whether no query and no event is left.
    pub fn is_idle(&self) -> bool {
        self.verifier.is_idle()
    }

    /// The relay in use.
    pub fn relay(&self) -> Option<&Arc<str>> {
        self.current_link().map(|link| &link.relay)
    }

    /// See [`Keyring::lowest_serial`]. Carry it over a restart, so that retired keys stay retired.
    pub fn lowest_serial(&self) -> u32 {
        self.verifier.keyring().lowest_serial()
    }

    /// The next bytes of the [recording](tickproof_core::recording), which prove every result taken so far.
    pub fn take_recording(&mut self) -> Vec<u8> {
        self.verifier.take_recording()
    }

    /// Does all that is due, and works out when something next is.
    fn tick(&mut self, now: Nanos) {
        self.wake_at = NEVER;
        if self.slots.is_empty() {
            self.close_links(|_| true);
            return;
        }
        self.mark_stale(now);
        // While nothing is read, silence says nothing about a relay.
        if self.wants_bytes()
            && let Some(link) = self.current().or_else(|| self.connect(now))
        {
            self.request(link, now);
            self.tend_datagrams(link, now);
            self.probe(link, now);
        }
    }

    /// Whether `at` has come. If not, sets the timer for it.
    fn is_due(&mut self, at: Nanos, now: Nanos) -> bool {
        if now < at {
            self.wake_at = self.wake_at.min(at);
        }
        now >= at
    }

    fn mark_stale(&mut self, now: Nanos) {
        self.verifier.handle_timeout(now);
        for slot in 0..self.slots.len() {
            let stale = self.is_due(self.slots[slot].stale_at(&self.verifier), now);
            if stale && !self.slots[slot].stale {
                self.probing.hurry(now + self.random.below(JITTER));
            }
            self.slots[slot].stale = stale;
        }
    }

    fn remove(&mut self, query: QueryId) {
        self.slots.retain(|slot| slot.id != query);
        (0..self.links.len()).for_each(|link| self.cancel(link, query));
    }

    fn slot(&self, query: QueryId) -> usize {
        self.slots.binary_search_by_key(&query, |slot| slot.id).expect("streams close with their query")
    }
}
