//! Starts each query, once signed time has shown the present and so which history holds.

use std::sync::Arc;

use super::bars::Bars;
use super::replay::Replay;
use super::{Event, Nanos, SECOND, Verifier};
use crate::proof::plan::Plan;
use crate::query::Last;
use crate::series::Series;
use crate::{Cursor, Epoch, Feed, HistoryMark, Nonce, Query, QueryError, QueryId, TimeProof, Timetable};

/// Where a query's results begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the present, as the exchange's signed time shows it. A fixed interval starts at its first part.
    Now,
    /// At the last result whose window has ended by the present, or the first if there is none.
    Newest,
    /// At this epoch, or at the next that `ALIGNED` allows.
    At(Epoch),
    /// At a saved place, which is kept even if the rules of the query's zone have changed since. With the mark of the
    /// furthest result that the application has had, the query is told if that has been [rewritten](Event::Rewritten).
    Resume(Epoch, Option<HistoryMark>),
}

impl Start {
    /// The epoch that it names, if any.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::At(epoch) | Self::Resume(epoch, _) => Some(*epoch),
            Self::Now | Self::Newest => None,
        }
    }
}

impl TimeProof {
    /// The cursor that a [foreseeable](Verifier::is_foreseeable) query has once this has started it, with the advice
    /// `spread`. There is none unless it answers `nonce`. A relay can so send the first window without being asked again.
    pub fn first_cursor(&self, feed: &Feed, query: &Query, nonce: Nonce, spread: u8) -> Option<Cursor> {
        (self.path.root(nonce) == self.details.nonces).then_some(())?;
        let step = Timetable::new(feed, query).ok()?.step();
        let present = Epoch(self.head.head.epoch.0 + delay(feed, nonce, spread) % step);
        Some(Series::new(feed, query, present).ok()?.subscription()?.cursor())
    }
}

/// By how many epochs, less whole steps, a nonce's queries start after its own. They share it, and so fall due together and
/// share their packets. The advice is unproven, so it may delay a first result by less than a step and a second.
fn delay(feed: &Feed, nonce: Nonce, spread: u8) -> u64 {
    let spread = u64::from(spread).min(SECOND.cast_unsigned() / feed.epoch_ns);
    u64::from_le_bytes(nonce.0.as_chunks().0[0]) % spread.max(1)
}

impl Verifier {
    /// Whether a query waits for a nonce, whose answer alone decides its [first cursor](TimeProof::first_cursor). The
    /// rules of a zone may differ between releases, and a running start depends on the subscriber.
    pub fn is_foreseeable(&self, query: QueryId) -> bool {
        self.queries.get(query).is_some_and(|slot| {
            let may_run_up = |plan: Plan| plan.may_go_ahead() && plan.is_aligned();
            slot.started().is_none()
                && slot.replay.is_none()
                && slot.query.anchor.is_none()
                && slot.query.last.is_none()
                && !Plan::new(self.keyring.feed(), &slot.query).is_ok_and(may_run_up)
        })
    }

    /// With `confirms`, a query of the past also waits until the present is known, and then takes only updates that
    /// were signed about then or later. Without it, a relay can serve such a query from a history that has been given up.
    pub fn confirming(self, confirms: bool) -> Self {
        Self { confirms, ..self }
    }

    /// Adds a query. Fails if its times do not fit the feed's epochs.
    ///
    /// If it needs the [present](super::Clock::present) and that is not known, it starts when a nonce is answered.
    pub fn subscribe(&mut self, query: Arc<Query>, start: Start, now: Nanos) -> Result<QueryId, QueryError> {
        let timetable = Timetable::new(self.keyring.feed(), &query)?;
        if self.recorder.is_some() {
            query.check_recordable()?;
        }
        let start = timetable.start(start);
        let series = self.series_at(&query, start)?;
        let id = self.queries.take_number();
        let needs_present = self.confirms || query.latest_only || query.last.is_some();
        self.has_latest |= query.may_skip();
        let now = self.add(id, query, timetable.step(), start, now);
        match series.filter(|_| !needs_present) {
            Some(series) => _ = self.start(id, series, now),
            None => self.start_if_timed(id, now),
        }
        Ok(id)
    }

    /// Adds a query that serves only to compare `mark` with the present history, unless it does not
    /// [confirm](Self::confirming). It gets [`Event::Rewritten`] before its first result if the mark's result was lost.
    ///
    /// Its id [says what it is](QueryId::is_check), and uses up no number. It is in no recording.
    pub fn check_history(&mut self, mark: HistoryMark, now: Nanos) -> Option<QueryId> {
        let epoch_ns = self.confirms.then_some(self.keyring.feed().epoch_ns)?;
        let window_ns = (1..).map(|epochs| epochs * epoch_ns).find(|ns| ns.is_multiple_of(1_000_000))?;
        let query = format!("SELECT count FROM trades WINDOW {}ms", window_ns / 1_000_000).parse().ok()?;
        let id = self.queries.take_check_number();
        let now = self.add(id, Arc::new(query), 1, Start::Resume(Epoch(0), Some(mark)), now);
        self.start_if_timed(id, now);
        Some(id)
    }

    /// Returns the time to go by.
    fn add(&mut self, id: QueryId, query: Arc<Query>, step: u64, start: Start, now: Nanos) -> Nanos {
        let now = self.clock.advance(now);
        self.queries.add(id, query, step, (start != Start::Now).then(|| Replay::new(start)), now);
        now
    }

    /// The series for a start that names its epoch.
    fn series_at(&self, query: &Query, start: Start) -> Result<Option<Series>, QueryError> {
        let feed = self.keyring.feed();
        Ok(match start {
            Start::At(first) => Some(Series::new(feed, query, first)?),
            Start::Resume(place, mark) => Some(Series::resume(feed, query, place)?.following(mark)),
            Start::Now | Start::Newest => None,
        })
    }

    pub(super) fn start_if_timed(&mut self, id: QueryId, now: Nanos) {
        if let Some(present) = self.clock.present(now).filter(|present| self.clock.has_seen_near(*present)) {
            self.start_at_present(id, present, now);
        }
    }

    /// Starts the queries that waited for `nonce`, which was `made` then and committed in `epoch`.
    pub(super) fn start_waiting(&mut self, nonce: Nonce, epoch: Epoch, made: Nanos, spread: u8, now: Nanos) {
        let delay = delay(self.keyring.feed(), nonce, spread);
        for query in self.queries().collect::<Vec<_>>() {
            if let Some(slot) = self.queries.get(query).filter(|slot| slot.awaits(made)) {
                let phase = if slot.replay.is_some() || slot.shelved.is_some() || slot.query.last.is_some() {
                    0
                } else {
                    delay % slot.step
                };
                self.start_at_present(query, Epoch(epoch.0 + phase), now);
            }
        }
    }

    /// A signature of an earlier epoch may be of a history that had been given up by the `present`.
    pub(super) fn oldest_anchor(&self, present: Epoch) -> Epoch {
        Epoch(present.0.saturating_sub(TimeProof::leeway(self.keyring.feed()))).max(self.resumed)
    }

    fn start_at_present(&mut self, query: QueryId, present: Epoch, now: Nanos) {
        self.place_at_present(query, present, now);
        self.begin_errand(query, present, now);
    }

    fn place_at_present(&mut self, query: QueryId, present: Epoch, now: Nanos) {
        const CHECKED: &str = "it was checked when it was added";
        let oldest_anchor = if self.confirms { self.oldest_anchor(present) } else { Epoch(0) };
        let slot = self.queries.get_mut(query).expect("only live queries start");
        if slot.shelved.is_some() {
            return self.unshelve(query, present, now);
        }
        let start = slot.replay.as_mut().map_or(Start::Now, |replay| {
            replay.oldest_anchor = oldest_anchor;
            match replay.start {
                Start::Resume(_, mark) if query.is_check() => Start::Resume(present, mark),
                start => start,
            }
        });
        let (feed, text) = (self.keyring.feed(), slot.query.clone());
        if start.epoch().is_some() {
            let series = self.series_at(&text, start).ok().flatten().expect(CHECKED);
            self.start(query, series, now);
            self.skip_to(query, present, now);
            return self.queries.set_timer(query, &self.clock, now);
        }
        let timetable = Timetable::new(feed, &text).expect(CHECKED);
        let begins = if let Some(Last::Bars(count)) = text.last {
            timetable.last_by(present).map(|newest| Bars::first(feed, &text, count, newest))
        } else if start == Start::Newest {
            timetable.last_by(present)
        } else {
            // A recording would prove the result that the application does not get.
            let early = timetable.running_start(present).filter(|_| self.recorder.is_none());
            early.inspect(|early| slot.first = Epoch(early.0 + slot.step))
        };
        let series = Series::new(feed, &text, begins.unwrap_or(present)).expect(CHECKED);
        let first = slot.first.max(self.start(query, series, now));
        self.queue.push(Event::Started { query, first });
        if text.has_bars() {
            self.skip_to(query, present, now);
            self.queries.set_timer(query, &self.clock, now);
        }
    }

    /// Returns the epoch of the query's first result.
    fn start(&mut self, id: QueryId, series: Series, now: Nanos) -> Epoch {
        let slot = self.queries.get_mut(id).expect("only live queries start");
        let subscription = slot.series.insert(series).subscription_mut().expect("it has had no result");
        subscription.traces_stints = true;
        let first = subscription.due();
        if let Some(latest) = &mut slot.latest {
            let mark = |replay: &Replay| if let Start::Resume(_, mark) = replay.start { mark } else { None };
            latest.start(first.max(slot.first), slot.replay.as_deref().and_then(mark), now);
        }
        if let Some(recorder) = self.recorder.as_mut().filter(|_| !id.is_check()) {
            recorder.query(id.0, first, &slot.query);
        }
        self.queries.set_timer(id, &self.clock, now);
        self.tell_standing(id, now);
        first
    }
}
