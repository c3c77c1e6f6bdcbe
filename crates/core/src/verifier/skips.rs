//! Takes a query off the line, for a pause or because it has fallen behind, and puts it back once signed time shows the present.
//!
//! Only a query that [may skip](crate::Query::may_skip) goes back anywhere but at its place. No message asks for that, and a relay sees just a
//! first window. So no relay can make another query skip, and the result after a skip is judged as any other is.

use super::clock::{FRESH_FOR, NEVER, Nanos, SECOND};
use super::{Event, Regrouped, Verifier};
use crate::series::Series;
use crate::{Answer, Epoch, HistoryMark, QueryId, Rewrite, Timetable};

/// How old a result of `LATEST ONLY` may grow before a later one is asked for in its place. A failover needs the time until the
/// query is stale and a little more, and its catch-up costs less than a first window.
pub const SKIP_AFTER: Nanos = FRESH_FOR + SECOND;
/// A query that comes back goes on from its place if it has missed no more than this, since those results can still be fresh.
const SHORT_GAP: Nanos = SECOND;
/// The most that a slow first window adds to [`SKIP_AFTER`].
const LONGEST_FIRST_WINDOW: Nanos = 30 * SECOND;

/// A query that has started, and that relays are not asked for.
#[derive(Debug)]
pub(super) struct Shelved {
    pub series: Series,
    /// Since when it has waited for the present.
    pub since: Nanos,
}

/// What is kept of a query that [may skip](crate::Query::may_skip).
#[derive(Debug, Default)]
pub(super) struct Latest {
    /// The epoch of the first result that the application has not had, and the mark of the last that it has.
    next: Epoch,
    taken: Option<HistoryMark>,
    /// If verified results have been dropped since then, the rewrite that any of them followed.
    dropped: Option<Option<Rewrite>>,
    /// When it last went on the line, and when it chose that result, which was before any errand.
    started_at: Nanos,
    chosen_at: Nanos,
    /// How long that result then took. The results behind that one are as late, until one is fresh.
    took: Option<Nanos>,
    /// How often it has gone on the line since its last result.
    tries: u32,
}

impl Latest {
    pub fn start(&mut self, first: Epoch, mark: Option<HistoryMark>, now: Nanos) {
        (self.next, self.taken, self.started_at, self.chosen_at) = (first, mark, now, now);
    }

    pub fn has_had_one(&self) -> bool {
        self.taken.is_some()
    }

    pub fn note_asked(&mut self, now: Nanos) {
        self.started_at = now;
    }

    pub fn note_dropped(&mut self, rewrite: Option<Rewrite>) {
        self.dropped = Some(self.dropped.flatten().into_iter().chain(rewrite).min());
    }

    pub fn note_arrival(&mut self, now: Nanos) {
        self.took.get_or_insert((now - self.chosen_at).min(LONGEST_FIRST_WINDOW));
        self.tries = 0;
    }

    pub fn note_taken(&mut self, mark: HistoryMark, next: Epoch, is_fresh: bool) {
        (self.next, self.taken) = (next, Some(mark));
        self.took = if is_fresh { Some(0) } else { self.took };
    }
}

impl Verifier {
    /// Keeps a query's place and window, and takes no update for it until it is [resumed](Self::resume). It turns stale as
    /// usual. Says whether it was running.
    pub fn pause(&mut self, query: QueryId, now: Nanos) -> bool {
        let slot = self.queries.get_mut(query).filter(|_| !query.is_check());
        let was_running = slot.is_some_and(|slot| !std::mem::replace(&mut slot.is_paused, true));
        if was_running {
            self.shelve(query, now);
        }
        was_running
    }

    /// Has a paused query go on, as soon as the present is known. Returns the epoch of the result that it then lacks, if it
    /// had started.
    pub fn resume(&mut self, query: QueryId, now: Nanos) -> Option<Epoch> {
        let now = self.clock.advance(now);
        let slot = self.queries.get_mut(query).filter(|slot| slot.is_paused)?;
        slot.is_paused = false;
        slot.wait_from(now);
        let due = slot.place().map(|place| place.due);
        self.ask_again(query, now);
        due
    }

    /// When [`Self::handle_lateness`] next has something to do. Some relay was last `heard_at` that time.
    #[inline]
    pub fn lateness_at(&self, heard_at: Nanos) -> Nanos {
        if !self.has_latest {
            return NEVER;
        }
        self.queries().map(|query| self.gives_up_at(query, heard_at)).min().unwrap_or(NEVER)
    }

    /// Stops asking for the results of `LATEST ONLY` that have grown too old.
    pub fn handle_lateness(&mut self, heard_at: Nanos, now: Nanos) {
        let now = self.clock.advance(now);
        for query in Vec::from_iter(self.queries().filter(|query| self.gives_up_at(*query, heard_at) <= now))
        {
            self.fall_behind(query, now);
        }
    }

    /// A first window that is on its way is given up only once all relays have fallen silent, and ever more slowly, since its
    /// successor would take as long.
    fn gives_up_at(&self, query: QueryId, heard_at: Nanos) -> Nanos {
        let slot = self.queries.get(query);
        let Some((latest, progress)) = slot.and_then(|slot| Some((slot.latest.as_ref()?, slot.progress()?)))
        else {
            return NEVER;
        };
        let silent_at = heard_at.max(latest.started_at) + (SKIP_AFTER << latest.tries.min(3));
        self.outdated_at(query, progress.due).max(if progress.is_joining() { silent_at } else { 0 })
    }

    /// When a query's result for `epoch` is too old, and a later one has ended. That goes by the local clock, which only
    /// decides when to ask for the present.
    pub(super) fn outdated_at(&self, query: QueryId, epoch: Epoch) -> Nanos {
        let Some(slot) = self.queries.get(query) else { return NEVER };
        let Some(Latest { started_at, took, .. }) = slot.latest.as_deref() else { return NEVER };
        let patience = (SKIP_AFTER + took.unwrap_or(0)).max(self.clock.span(slot.step));
        let end = self.clock.latest_end(epoch).filter(|_| self.clock.earliest_end(epoch, 0).is_some());
        end.map_or(0, |end| end + patience).max(started_at + SKIP_AFTER)
    }

    /// Whether a query's result for `epoch` is a finished bar, which no later result replaces.
    pub(super) fn ends_bar(&self, query: QueryId, epoch: Epoch) -> bool {
        let end_ns = u128::from(self.keyring.feed().end_ns(epoch));
        self.query(query)
            .is_some_and(|it| it.has_bars() && end_ns.is_multiple_of(it.window.duration.as_nanos()))
    }

    /// Drops the results that wait for the application, and has the query wait for the present.
    pub(super) fn fall_behind(&mut self, query: QueryId, now: Nanos) {
        self.drop_results(query);
        self.queue.push(Event::Stale { query });
        if self.shelve(query, now) {
            self.ask_again(query, now);
        }
    }

    fn drop_results(&mut self, query: QueryId) {
        let dropped = self.queue.drop_results(query);
        if let Some(latest) = self.queries.get_mut(query).and_then(|slot| slot.latest.as_mut()) {
            dropped.into_iter().for_each(|rewrite| latest.note_dropped(rewrite));
        }
    }

    /// Says whether it or its errand was on the line.
    pub(super) fn shelve(&mut self, query: QueryId, now: Nanos) -> bool {
        self.note_removal(query);
        let errand = self.queries.get_mut(query).and_then(|slot| slot.errand.take());
        let had_errand = errand.is_some();
        let held = errand.as_ref().and_then(|errand| errand.held.first()).map(Answer::follows_rewrite);
        self.drop_errand(errand);
        let slot = self.queries.get_mut(query).expect("only live queries are shelved");
        slot.latest.as_mut().zip(held).into_iter().for_each(|(latest, rewrite)| latest.note_dropped(rewrite));
        let Some(series) = slot.series.take() else { return had_errand };
        slot.shelved = Some(Box::new(Shelved { series, since: now }));
        true
    }

    fn ask_again(&mut self, query: QueryId, now: Nanos) {
        self.regroup(Regrouped::Again(query));
        self.start_if_timed(query, now);
    }

    /// Puts a shelved query back on the line.
    pub(super) fn unshelve(&mut self, query: QueryId, present: Epoch, now: Nanos) {
        let slot = self.queries.get_mut(query).expect("only live queries start");
        slot.series = slot.shelved.take().map(|shelved| shelved.series);
        self.skip_to(query, present, now);
        self.queries.set_timer(query, &self.clock, now);
        self.tell_standing(query, now);
    }

    /// Moves a query with `LATEST ONLY` to its newest result by the `present`, unless it has missed little.
    pub(super) fn skip_to(&mut self, query: QueryId, present: Epoch, now: Nanos) {
        let Some(slot) = self.queries.get(query).filter(|slot| slot.latest.is_some()) else { return };
        let (next, due) = (slot.latest.as_ref().map_or(present, |it| it.next), slot.place().map(|it| it.due));
        let timetable =
            Timetable::new(self.keyring.feed(), &slot.query).expect("it was checked when it was added");
        let newest = timetable.last_in_step(next, present);
        let skips = Some(newest) > due && self.clock.span(present.0 - next.0) > SHORT_GAP;
        if skips || slot.latest.as_ref().is_some_and(|latest| latest.dropped.is_some()) {
            self.drop_results(query);
        }
        let slot = self.queries.get_mut(query).expect("it is live");
        let (Some(latest), Some(series)) = (&mut slot.latest, &mut slot.series) else { return };
        (latest.started_at, latest.chosen_at, latest.took) = (now, now, None);
        latest.tries = latest.tries.saturating_add(1);
        let dropped = latest.dropped.take();
        if !skips && dropped.is_none() {
            return;
        }
        let rewrite = series.skip(next, newest, dropped.map(|rewrite| (latest.taken, rewrite)));
        if let Some(recorder) = &mut self.recorder {
            recorder.skipped(query.0, next, newest);
            rewrite.inspect(|rewrite| recorder.anew(query.0, Some(*rewrite)));
        }
    }
}
