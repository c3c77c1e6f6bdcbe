//! The finished bars that come before the forming one, for `LAST n BARS`.
//!
//! Such a query skips as one with `LATEST ONLY` does. The bars that ended in the gap are then proven as the parts of a fixed
//! interval.

use crate::query::{duration_text, timestamp};
use crate::{Answer, Epoch, Feed, Query, Subscription, Timetable};

#[derive(Debug, Default)]
pub(super) struct Bars {
    pub finished: Vec<Answer>,
    /// Whether the gap has more bars than the query wants.
    is_cut: bool,
}

impl Bars {
    /// The edge at which the oldest of `count` bars starts, if the newest has the result for `due`.
    fn oldest_start(feed: &Feed, query: &Query, count: u32, due: Epoch) -> (Timetable, u64) {
        let timetable = Timetable::new(feed, query).expect("it was checked when it was added");
        let period = query.window.duration.as_nanos() as u64 / feed.epoch_ns;
        let start = timetable.boundary_before(due.0 + 1).saturating_sub(u64::from(count - 1) * period);
        (timetable, start)
    }

    /// The epoch of a new query's first result, if its newest is for `due`.
    pub fn first(feed: &Feed, query: &Query, count: u32, due: Epoch) -> Epoch {
        let (timetable, start) = Self::oldest_start(feed, query, count, due);
        due.min(Epoch(timetable.boundary_after(start) - 1))
    }

    /// For a subscription that has skipped, with the hidden query that proves the bars which it has missed, if there are any.
    pub fn plan(
        feed: &Feed,
        query: &Query,
        count: u32,
        subscription: &Subscription,
    ) -> Option<(Self, Option<(Query, Epoch)>)> {
        let (from, due, step) = (subscription.skipped()?, subscription.due(), subscription.plan().step);
        let (timetable, oldest) = Self::oldest_start(feed, query, count, due);
        let [missed, forming] = [from, due].map(|epoch| timetable.boundary_before(epoch.0 + 1));
        // The query's own result tells of all that takes effect after this edge.
        let told = due.next().0.saturating_sub(step);
        let (period_ns, time) = (query.window.duration.as_nanos() as u64, |edge| feed.start_ns(Epoch(edge)));
        let helper = (missed.max(oldest) < forming).then(|| {
            // The feed may have begun within the first bar.
            let start_ns = time(missed.max(oldest)) / period_ns * period_ns;
            let [start, end, as_of] = [start_ns, time(forming), time(told)].map(timestamp);
            let as_of = if query.is_amended { format!(" AS OF '{as_of}'") } else { String::new() };
            let timing = format!("DURING '{start}' TO '{end}' EVERY {}{as_of}", duration_text(period_ns));
            (query.retimed(&timing), Epoch(0))
        });
        Some((Self { finished: Vec::new(), is_cut: missed < oldest }, helper))
    }

    /// The bars, and then the query's own `answers`, of which there is at least one.
    pub fn before(self, feed: &Feed, mut answers: Vec<Answer>) -> Vec<Answer> {
        let Self { mut finished, is_cut } = self;
        let (mark, rewrite) = (answers[0].mark(), answers[0].rewrite.take());
        let skipped = answers[0].skipped.take().filter(|_| is_cut);
        finished.iter_mut().for_each(|bar| bar.become_bar(feed, mark));
        finished.append(&mut answers);
        // A reader that stops after any result has been told of all that came before it.
        (finished[0].skipped, finished[0].rewrite) = (skipped, rewrite);
        finished
    }
}
