//! The check of a recording.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::Write;

use tickproof_core::{Query, QueryId};
use tickproof_session::recording::{Entry, RecordingError, Replay};

use crate::memory::{attempt, throw};
use crate::{read_feed, trades};

thread_local! {
    /// The caller checks one recording at a time, from start to end.
    static CHECK: RefCell<Option<Check>> = RefCell::default();
}

struct Check {
    replay: Replay,
    queries: BTreeMap<u32, Query>,
    entries: VecDeque<Entry>,
}

/// Starts on a recording. The input is a JSON list of the feed file, a lowest serial in place of its own, and whether
/// to accept an interval that may be incomplete, and other zone rules.
#[unsafe(no_mangle)]
pub extern "C" fn start_check() -> bool {
    attempt(|input, _| {
        let (feed, lowest_serial, incomplete, other_rules): (String, Option<u32>, bool, bool) =
            serde_json::from_slice(input).map_err(|error| throw("TypeError", error))?;
        let file = read_feed(&feed)?;
        let replay = Replay::new(file.feed, lowest_serial.unwrap_or(file.lowest_serial))
            .accepting_incomplete(incomplete)
            .accepting_other_zone_rules(other_rules);
        CHECK.set(Some(Check { replay, queries: BTreeMap::new(), entries: VecDeque::new() }));
        Ok(())
    })
}

/// The input is the recording's next bytes.
#[unsafe(no_mangle)]
pub extern "C" fn check() -> bool {
    attempt(|input, _| {
        with(|check| {
            let mut entries = Vec::new();
            check.replay.read(input, &mut entries).map_err(|error| {
                let hint = match error {
                    RecordingError::Incomplete(_) => ". To take it all the same, pass acceptIncomplete: true",
                    RecordingError::Strays { .. } => {
                        ". To take it all the same, pass acceptOtherZoneRules: true"
                    }
                    _ => "",
                };
                throw("RecordingError", format!("{error}{hint}"))
            })?;
            check.entries.extend(entries);
            Ok(())
        })
    })
}

/// Whether those bytes proved another result. The output is its JSON form, with its query.
#[unsafe(no_mangle)]
pub extern "C" fn poll_checked() -> bool {
    with(|Check { queries, entries, .. }| {
        while let Some(entry) = entries.pop_front() {
            match entry {
                Entry::Query(number, query) => _ = queries.insert(number, query),
                Entry::Result(number, answer) => {
                    return attempt(|_, output| {
                        trades::write_result(output, number, &answer, false, None);
                        tickproof_json::add_query(output, &queries[&number], &answer);
                        let rewritten = answer.follows_rewrite().map(|it| it.event(QueryId(number)));
                        let breaks = [("rewritten", rewritten), ("skipped", answer.skipped(QueryId(number)))];
                        for (name, event) in breaks.into_iter().filter_map(|(name, it)| Some((name, it?))) {
                            output.pop();
                            write!(output, r#","{name}":"#)?;
                            tickproof_json::write_event(output, &event);
                            output.push(b'}');
                        }
                        Ok(())
                    });
                }
            }
        }
        false
    })
}

/// Fails unless the recording is whole and has no gap.
#[unsafe(no_mangle)]
pub extern "C" fn finish_check() -> bool {
    let replay = CHECK.take().expect("`start_check` comes first").replay;
    attempt(|_, _| replay.finish().map(drop).map_err(|error| throw("RecordingError", error)))
}

fn with<T>(act: impl FnOnce(&mut Check) -> T) -> T {
    CHECK.with_borrow_mut(|check| act(check.as_mut().expect("`start_check` comes first")))
}
