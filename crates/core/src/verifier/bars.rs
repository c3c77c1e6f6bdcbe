//! The finished bars that come before the forming one, for `LAST n BARS`.
//!
//! Such a query skips as one with `LATEST ONLY` does. The bars that ended in the gap are then proven as the parts of a fixed
//! interval, and a second hidden query tells of the gap's amendments. All must be of the same history as the query's own result.

use crate::query::{duration_text, timestamp};
use crate::{Answer, Content, Epoch, Feed, Query, Rewrite, Subscription, Timetable};

/// The longest step, and so the longest gap whose amendments are all told.
const LONGEST_STEP_NS: u64 = 86_400_000_000_000;

#[derive(Debug, Default)]
pub(super) struct Bars {
    finished: Vec<Answer>,
    /// A result whose last step is the gap.
    teller: Option<Answer>,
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

    /// The hidden queries for a subscription that has skipped, each with its first epoch, unless it needs none. An application
    /// that `has_had_one` of its results must be told of amendments since.
    pub fn plan(
        feed: &Feed,
        query: &Query,
        count: u32,
        subscription: &Subscription,
        has_had_one: bool,
    ) -> Option<(Vec<(Query, Epoch)>, Self)> {
        let (from, due, step) = (subscription.skipped()?, subscription.due(), subscription.plan().step);
        let (timetable, oldest) = Self::oldest_start(feed, query, count, due);
        let [missed, forming] = [from, due].map(|epoch| timetable.boundary_before(epoch.0 + 1));
        // The query's own result tells of all that takes effect after this edge.
        let told = due.next().0.saturating_sub(step);
        let (period_ns, time) = (query.window.duration.as_nanos() as u64, |edge| feed.start_ns(Epoch(edge)));
        let mut helpers = Vec::new();
        if missed.max(oldest) < forming {
            // The feed may have begun within the first bar.
            let start_ns = time(missed.max(oldest)) / period_ns * period_ns;
            let [start, end, as_of] = [start_ns, time(forming), time(told)].map(timestamp);
            let as_of = if query.is_amended { format!(" AS OF '{as_of}'") } else { String::new() };
            let timing = format!("DURING '{start}' TO '{end}' EVERY {}{as_of}", duration_text(period_ns));
            helpers.push((query.retimed(&timing), Epoch(0)));
        }
        if has_had_one {
            let gap = (due.0 - from.0).min(LONGEST_STEP_NS / feed.epoch_ns);
            let [window, gap] = [1, gap].map(|epochs| duration_text(epochs * feed.epoch_ns));
            helpers.push((query.retimed(&format!("WINDOW {window} EVERY {gap}")), Epoch(told - 1)));
        }
        (!helpers.is_empty()).then(|| (helpers, Self { is_cut: missed < oldest, ..Self::default() }))
    }

    /// Takes a hidden query's results, which `are_bars` or else tell of amendments.
    pub fn take(&mut self, answers: Vec<Answer>, are_bars: bool) {
        if are_bars { self.finished.extend(answers) } else { self.teller = answers.into_iter().next() }
    }

    /// The bars, and then the query's own `answers`, of which there is at least one. If those are of another history, it
    /// fails with the rewrite that they follow.
    pub fn before(self, feed: &Feed, mut answers: Vec<Answer>) -> Result<Vec<Answer>, Option<Rewrite>> {
        let Self { mut finished, teller, is_cut } = self;
        let (mark, rewrite) = (answers[0].mark(), answers[0].follows_rewrite());
        if finished.iter().chain(&teller).any(|answer| answer.mark().generation() != mark.generation()) {
            return Err(rewrite);
        }
        let skipped = answers[0].skipped.take().filter(|_| is_cut);
        answers[0].rewrite = None;
        finished.iter_mut().for_each(|bar| bar.become_bar(feed, mark));
        finished.append(&mut answers);
        // A reader that stops after any result has been told of all that came before it.
        let first = &mut finished[0];
        (first.skipped, first.rewrite) = (skipped, rewrite);
        if let (Content::Rows(rows), Some(Content::Rows(told))) =
            (&mut first.content, teller.map(Answer::into_content))
        {
            rows.tell_also(told.restated());
        }
        Ok(finished)
    }
}
