//! What a time zone does to the results of `ALIGNED TO`.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use tickproof_core::{Epoch, Feed, Query, QueryError, Timetable};

/// How many changes of clocks are looked at, from the feed's genesis on: a century's.
const CHANGES: usize = 200;

/// How many anchors' beats a thread remembers. A client may have 65,536 queries, with few anchors among them.
const REMEMBERED: usize = 64;

type Beats = Vec<(Option<Epoch>, Epoch)>;

/// All that beats depend on: the feed's genesis and epochs, and the query's step, time of day and zone.
type Rhythm = ([u64; 3], u16, String);

/// Where a query's results fall, whatever its zone is called: its first, and the one after each change of clocks that
/// moves them. Each comes with the result before it.
pub(crate) fn beats(feed: &Feed, query: &Query, timetable: &Timetable) -> Beats {
    thread_local!(static KNOWN: RefCell<HashMap<Rhythm, Beats>> = RefCell::default());
    let Some(anchor) = &query.anchor else { return Vec::new() };
    let rhythm = ([feed.genesis_ns, feed.epoch_ns, timetable.step()], anchor.minutes, anchor.zone.clone());
    KNOWN.with_borrow_mut(|known| {
        if known.len() > REMEMBERED {
            known.clear();
        }
        known.entry(rhythm).or_insert_with(|| find_beats(timetable)).clone()
    })
}

fn find_beats(timetable: &Timetable) -> Beats {
    let beat = |epoch: Epoch| {
        let before = epoch.0.checked_sub(1).and_then(|before| timetable.last_by(Epoch(before)));
        let after = timetable.first_from(epoch)?;
        before.is_none_or(|before| after.0 - before.0 != timetable.step()).then_some((before, after))
    };
    [Epoch(0)].into_iter().chain(timetable.clock_changes().take(CHANGES)).filter_map(beat).collect()
}

/// Refuses a `SELECT *` whose windows cover all time except at a change of clocks, where it would lose trades unseen.
pub(crate) fn check_coverage(feed: &Feed, query: &Query) -> Result<(), QueryError> {
    let Some(anchor) = query.anchor.as_ref().filter(|_| query.columns.is_empty()) else { return Ok(()) };
    let timetable = Timetable::new(feed, query)?;
    let span = |epochs: u64| Duration::from_nanos(epochs * feed.epoch_ns);
    let gaps =
        beats(feed, query, &timetable).into_iter().filter_map(|(before, after)| Some(after.0 - before?.0));
    let longest = span(gaps.max().unwrap_or(0));
    if (span(timetable.step())..longest).contains(&query.window.duration) {
        let message = format!(
            "when this zone's clocks change, two results are {} s apart, and the trades between their windows would be \
             in neither; use a window that long, a step that divides the change, or an offset such as -05:00",
            longest.as_secs()
        );
        return Err(QueryError::new(&query.text, &anchor.place, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, RootKey};

    use super::*;

    #[test]
    fn beats_are_found_once_for_each_rhythm_and_never_taken_for_another_s() {
        let feed = |genesis_s: u64, epoch_ms: u64| Feed {
            genesis_ns: genesis_s * 1_000_000_000,
            epoch_ns: epoch_ms * 1_000_000,
            id: Digest([0; 32]),
            root_key: RootKey::new(&[0; 32]).public(),
        };
        let (winter, summer) = (1_800_000_000, 1_815_000_000);
        let cases = [
            (feed(winter, 100), "24h", "09:30 America/New_York"),
            (feed(summer, 100), "24h", "09:30 America/New_York"),
            (feed(winter, 50), "12h", "09:30 America/New_York"),
            (feed(winter, 100), "12h", "09:30 America/New_York"),
            (feed(winter, 100), "24h", "10:30 America/New_York"),
            (feed(winter, 100), "24h", "09:30 Europe/London"),
        ];
        for (at, (feed, step, anchor)) in cases.iter().enumerate() {
            let text = format!("SELECT count FROM trades WINDOW 1s EVERY {step} ALIGNED TO '{anchor}'");
            let query: Query = text.parse().unwrap();
            let timetable = Timetable::new(feed, &query).unwrap();
            let walked = find_beats(&timetable);
            assert_eq!(beats(feed, &query, &timetable), walked, "{at}");
            // A second walk would follow this timetable.
            let late = Timetable::new(&Feed { genesis_ns: feed.genesis_ns + feed.epoch_ns, ..*feed }, &query);
            assert_eq!(beats(feed, &query, &late.unwrap()), walked, "{at}");
        }
    }
}
