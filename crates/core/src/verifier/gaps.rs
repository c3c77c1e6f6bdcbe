//! The amendments that took effect during a skip. A hidden query, the *teller*, has one result whose last step is the gap.

use crate::proof::plan::Plan;
use crate::query::duration_text;
use crate::{Answer, Content, Epoch, Feed, Query, Timetable};

/// The longest step, and so the longest gap whose amendments are all told.
const LONGEST_STEP_NS: u64 = 86_400_000_000_000;
/// How far back amendments are told for `last` and `prev_close`, whose trades may lie before the window. Relays keep that much.
const LOOK_BACK_NS: u64 = 3_600_000_000_000;

/// The teller that a query's `own` result needs, if any, and the epoch of the teller's result.
pub(super) fn teller(feed: &Feed, query: &Query, plan: &Plan, own: &Answer) -> Option<(Query, Epoch)> {
    let (from, due) = (own.skipped.filter(|_| own.may_lack_amendments)?, own.epoch());
    let timetable = Timetable::new(feed, query).expect("it was checked when it was added");
    let [since, until] = [from, due].map(|epoch| epoch.next().0.saturating_sub(timetable.last_step(epoch)));
    let longest_ns = if query.has_bars() {
        LONGEST_STEP_NS
    } else if plan.nets && (plan.lists_trades || query.grouped || plan.symbols.is_some()) {
        // Its first window opens the notices that it nets.
        return None;
    } else {
        // No trade is amended before it is made.
        let window_ns = feed.start_ns(Epoch(until)).saturating_sub(timetable.start_ns(due));
        window_ns.max(if plan.looks_back { LOOK_BACK_NS } else { 0 })
    };
    // A token may forbid a shorter step than the query's.
    let gap = until.saturating_sub(since).min(longest_ns.div_ceil(feed.epoch_ns).next_multiple_of(plan.step));
    let gap = gap.min(LONGEST_STEP_NS / feed.epoch_ns);
    let [window, step] = [1, gap].map(|epochs| duration_text(epochs * feed.epoch_ns));
    (gap > 0).then(|| (query.retimed(&format!("WINDOW {window} EVERY {step}")), Epoch(until - 1)))
}

/// Has the `first` result after the gap tell of all that the teller's does.
pub(super) fn tell(first: &mut Answer, told: Answer) {
    match (&mut first.content, told.into_content()) {
        (Content::Rows(rows), Content::Rows(told)) => rows.tell_also(told.restated()),
        (Content::Trades(change), Content::Trades(told)) => {
            change.amended.splice(..0, told.amended);
            change.amended.sort_by_key(|it| it.was.as_ref().or(it.now.as_ref()).map(|trade| trade.seq));
        }
        _ => unreachable!("a teller selects what its query does"),
    }
}
