//! Keeps the promises of exactness, order and freshness, whatever is asked of it.

mod accept;
mod anew;
mod bars;
mod clock;
mod edits;
mod errands;
mod event;
mod gaps;
mod histories;
mod lapses;
mod nonces;
mod queries;
mod queue;
mod replay;
mod skips;
mod starts;
mod stopwatch;
mod tapes;

use std::sync::Arc;

pub use accept::Outcome;
pub use clock::{Clock, FRESH_FOR, MS, NEVER, Nanos, SECOND, nanos};
pub use edits::Regrouped;
pub use event::{Event, Refusal};
pub use lapses::STANDING_EVERY;
pub use queries::Progress;
pub use skips::SKIP_AFTER;
pub use starts::Start;
pub use stopwatch::Stopwatch;

use self::nonces::Nonces;
use self::queries::Queries;
use self::queue::Queue;
use crate::recording::Recorder;
use crate::{Epoch, Fetch, Keyring, Nonce, Query, QueryId};

/// One subscriber's queries, keys, nonces and waiting results.
///
/// It knows nothing of relays or transports. Its caller decides whom to ask and when, sends each query's
/// [cursor](Self::progress) and a [nonce](Self::nonce) now and then, and hands what comes back to [`Self::accept`].
/// A mistake there can cost time, and never gives a wrong, skipped, repeated or falsely fresh result.
///
/// Two things are taken on trust: that the seed is secret, and that `now` rises at least as fast as real time.
/// A [`Stopwatch`] gives such a time.
#[derive(Debug)]
pub struct Verifier {
    keyring: Keyring,
    clock: Clock,
    nonces: Nonces,
    queries: Queries,
    queue: Queue,
    recorder: Option<Box<Recorder>>,
    restarts: u32,
    confirms: bool,
    /// Whether any query has been one that [may skip](Query::may_skip).
    has_latest: bool,
    /// Where the exchange has last been seen to resume. An earlier signature may be of a lost history.
    resumed: Epoch,
    /// Once a signature has shown that the feed signs its sources' progress.
    standing: Option<Box<lapses::Heard>>,
    /// While a list has just been ended, or is being edited.
    edits: Option<Box<edits::Edits>>,
}

impl Verifier {
    /// Nonces derive from `seed`, so it must be new and secret. With `record` it keeps evidence for
    /// [`Self::take_recording`].
    pub fn new(keyring: Keyring, seed: [u8; 32], record: bool) -> Self {
        Self {
            clock: Clock::new(keyring.feed()),
            nonces: Nonces::new(seed),
            queries: Queries::default(),
            queue: Queue::default(),
            recorder: record.then(|| Box::new(Recorder::new(keyring.feed()))),
            keyring,
            restarts: 0,
            confirms: false,
            has_latest: false,
            resumed: Epoch(0),
            standing: None,
            edits: None,
        }
    }

    /// Uses up the next number, for a query that has no result left to give.
    pub fn skip_number(&mut self) -> QueryId {
        self.queries.take_number()
    }

    /// See [`Keyring::retire`].
    pub fn retire_keys(&mut self, lowest_serial: u32) {
        self.keyring.retire(lowest_serial);
    }

    /// Ends a query, and drops its events that have not been taken.
    pub fn unsubscribe(&mut self, query: QueryId) {
        let (series, errand) =
            self.queries.take(query).map_or((None, None), |slot| (slot.series, slot.errand));
        self.drop_errand(errand);
        self.keep_ended(query, series);
        self.note_removal(query);
        self.queue.forget(query);
    }

    /// Ends a query that no relay will serve. [`Event::Ended`] follows its last result.
    pub fn end(&mut self, query: QueryId, mut reason: String) {
        let query = match self.owner_of(query) {
            Some(owner) if self.goes_on_without(owner, query) => return,
            owner => owner.unwrap_or(query),
        };
        if let Some(slot) = self.queries.take(query) {
            self.drop_errand(slot.errand);
            self.note_removal(query);
            // Only a `QueryError` has such a line, and this release has found no mistake in the query.
            if reason.contains("\n  ") {
                reason.insert_str(0, "the relays must be upgraded to read this query: ");
            }
            self.queue.push(Event::Ended { query, reason });
        }
    }

    /// Queues news of a relay among the results. An [`Event::Switched`] goes ahead of the results of the update that
    /// was just accepted from its new relay.
    ///
    /// # Panics
    ///
    /// If the event is one that only the verifier makes.
    pub fn notify(&mut self, mut event: Event) {
        if let Event::Refused { query: Some(query), .. } = &mut event {
            *query = self.owner_of(*query).unwrap_or(*query);
        }
        match event {
            Event::Rejected { .. }
            | Event::Refused { .. }
            | Event::Unreachable { .. }
            | Event::Switched { .. } => self.queue.push(event),
            _ => panic!("only the verifier tells of results"),
        }
    }

    /// Makes a nonce, to be sent to any number of relays. The newest 16 await their first answer.
    pub fn nonce(&mut self, now: Nanos) -> Nonce {
        self.nonces.make(self.clock.advance(now))
    }

    /// For a driver that finds that its clock may have stood still. No result is fresh until a nonce that is made
    /// from here on has been answered.
    pub fn handle_clock_jump(&mut self, now: Nanos) {
        let now = self.clock.advance(now);
        self.clock.forget();
        self.nonces.forget();
        self.set_timers(now);
    }

    /// Reports each query that has turned stale, and that the sources may be behind if nothing recent says otherwise.
    pub fn handle_timeout(&mut self, now: Nanos) {
        let now = self.clock.advance(now);
        while let Some(query) = self.queries.pop_stale(now) {
            if self.queries.get(query).is_some_and(|slot| !slot.is_bygone(self.keyring.feed(), &self.clock)) {
                self.queue.push(Event::Stale { query });
            }
        }
        if self.standing_until().is_some_and(|until| until <= now) {
            self.review_standing(false, now);
        }
    }

    /// When there is next something to report, unless a signature comes first.
    pub fn poll_timeout(&self) -> Option<Nanos> {
        self.queries.next_timer().into_iter().chain(self.standing_until()).min()
    }

    /// The next event. A result's freshness is judged at this `now`, so call it only when the application is
    /// about to use the result.
    ///
    /// Events come in order, except that the news that a fresh result has grown too old waits behind no other query's.
    pub fn poll_event(&mut self, now: Nanos) -> Option<Event> {
        let now = self.clock.advance(now);
        let mut event = loop {
            if self.queue.is_empty() {
                self.handle_timeout(now);
            }
            if self.has_latest
                && let Some((query, epoch)) = self.queue.first_result()
                && self.outdated_at(query, epoch) <= now
                && !self.ends_bar(query, epoch)
            {
                self.fall_behind(query, now);
                continue;
            }
            let stale = match self.queue.first()? {
                Event::Result { query, answer, .. }
                    if self.queries.lags(*query, answer.epoch(), &self.clock, now) =>
                {
                    Some(*query)
                }
                next => self.queries.outlived(now).filter(|query| next.query() != Some(*query)),
            };
            match stale.map(|query| Event::Stale { query }).or_else(|| self.queue.pop())? {
                Event::Stale { query } if !self.queries.took_stale(query) => {}
                event => break event,
            }
        };
        if let Event::Result { query, answer, fresh, .. } = &mut event {
            *fresh = self.clock.is_fresh(answer.epoch(), now);
            self.queries.took_result(*query, answer, &self.clock, now);
            if let Some(recorder) = self.recorder.as_mut().filter(|_| !query.is_check()) {
                recorder.delivered(query.0, answer.epoch());
            }
        }
        Some(event)
    }

    /// See [`Fetch`]. Of many queries, few are due at once, so it names only the first.
    #[inline]
    pub fn fetch_ahead<F: Fetch>(&self, depth: u8) {
        if depth == 0 {
            F::all(&self.keyring.delegations);
        }
        self.queries.fetch_ahead::<F>(depth);
    }

    /// Whether so many events wait that updates are turned away, until half have been taken.
    pub fn is_full(&self) -> bool {
        self.queue.is_full()
    }

    /// How many verified trades it holds for results that are not whole yet.
    pub fn pending_trades(&self) -> usize {
        let subscription = |query| self.queries.get(query)?.series.as_ref()?.subscription();
        self.queries().filter_map(subscription).map(|it| it.pending_trades()).sum()
    }

    /// Whether no query and no event is left.
    pub fn is_idle(&self) -> bool {
        self.queries().len() == 0 && self.queue.is_empty()
    }

    /// The queries that have not ended, in order.
    pub fn queries(&self) -> impl ExactSizeIterator<Item = QueryId> {
        self.queries.ids()
    }

    /// A query that has not ended.
    pub fn query(&self, query: QueryId) -> Option<&Arc<Query>> {
        Some(&self.queries.get(query)?.query)
    }

    /// How far a query has come, if it has started and not ended.
    pub fn progress(&self, query: QueryId) -> Option<Progress> {
        self.queries.get(query)?.progress()
    }

    /// What is known of exchange time.
    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    /// The feed, and the keys that are accepted.
    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// The next bytes of the [recording](crate::recording), which prove every result taken so far.
    pub fn take_recording(&mut self) -> Vec<u8> {
        self.recorder.as_mut().map(|recorder| recorder.take()).unwrap_or_default()
    }

    /// For a bound that has moved.
    fn set_timers(&mut self, now: Nanos) {
        for query in self.queries().collect::<Vec<_>>() {
            self.queries.set_timer(query, &self.clock, now);
        }
        self.review_standing(false, now);
    }
}
