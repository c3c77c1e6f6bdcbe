//! One subscription's recent events.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tickproof_client::{Ages, Epoch};

use crate::entry::{Entry, Kind, Whole};
use crate::place::{Era, EventId, Place};

/// A reader that is further behind than either of these gets its results from a relay again.
const KEEP_FOR: Duration = Duration::from_secs(30);
const KEEP_BYTES: u64 = 4 << 20;
/// So many are kept whatever their size, or readers of large results would have to move in step.
const KEEP_ENTRIES: usize = 4;

/// Why a log gets no more entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum End {
    /// Its readers are to go on in another log.
    Closed,
    /// The server has no room for its next result just now.
    Full,
    /// A fixed interval has had its last result.
    Complete,
    /// No relay will serve the query.
    Refused(String),
}

/// A *position* in a log counts the bytes of all the entries before it.
pub(crate) struct Log {
    /// Each with the position after it, and when it came.
    entries: VecDeque<(u64, Instant, Arc<Entry>)>,
    start: u64,
    /// The place of a reader that has had none of the entries, unless it is owed a `rewritten` that has been dropped.
    base: Option<Place>,
    /// The position after the last result that may be of a history that was given up. No reader joins before it.
    open_from: u64,
    /// That of its last result.
    pub era: Era,
    /// The last result, changed or not, and the position after it.
    pub last: Option<(EventId, u64)>,
    /// That result, if it is whole.
    pub whole: Option<Arc<Whole>>,
    /// A result that a relay has refused to prove again.
    pub unprovable: Option<Epoch>,
    /// Whether it has told of symbols that had never traded. Only a new proof shows if they still have not.
    pub had_unknown_symbols: bool,
    /// Once its client has judged the feed's sources: if they are behind, whether that is proven.
    pub told_behind: Option<Option<bool>>,
    pub ages: Ages,
    pub end: Option<End>,
}

impl Log {
    pub fn new(base: Place) -> Self {
        Self {
            entries: VecDeque::new(),
            start: 0,
            base: Some(base),
            open_from: 0,
            era: Era::default(),
            unprovable: None,
            had_unknown_symbols: false,
            told_behind: None,
            last: None,
            whole: None,
            ages: Ages::default(),
            end: None,
        }
    }

    /// The position after the last entry.
    pub fn len(&self) -> u64 {
        self.entries.back().map_or(self.start, |(end, ..)| *end)
    }

    /// The bytes of the entries that it keeps.
    pub fn kept_bytes(&self) -> u64 {
        self.len() - self.start
    }

    /// The position after the last result.
    fn after_results(&self) -> u64 {
        self.last.map_or(0, |(_, position)| position)
    }

    /// Call before each result is pushed, with its era.
    pub fn enter(&mut self, era: Era) {
        if std::mem::replace(&mut self.era, era) != era {
            self.open_from = self.after_results();
        }
    }

    /// Appends an entry, and drops old ones up to position `taken`.
    pub fn push(&mut self, entry: Entry, taken: u64) {
        let (len, now) = (self.len() + entry.bytes(), Instant::now());
        if entry.kind == Kind::Rewritten {
            (self.open_from, self.whole) = (self.after_results(), None);
        }
        self.last = entry.kind.id().map(|id| (id, len)).or(self.last);
        self.entries.push_back((len, now, Arc::new(entry)));
        while self.entries.len() > KEEP_ENTRIES
            && let Some((end, _, entry)) = self.entries.pop_front_if(|(end, came, _)| {
                *end <= taken && (len - self.start > KEEP_BYTES || now - *came > KEEP_FOR)
            })
        {
            self.start = end;
            match entry.kind {
                Kind::Result(id) | Kind::Unchanged(id) => self.base = Some(Place::After(id)),
                Kind::Rewritten => self.base = None,
                Kind::Stale | Kind::Sources | Kind::Notice | Kind::Heartbeat => {}
            }
        }
    }

    /// Whether the entry at `position` has been dropped.
    pub fn has_dropped(&self, position: u64) -> bool {
        position < self.start
    }

    /// The entry at `position`, and the position after it.
    pub fn get(&self, position: u64) -> Option<(Arc<Entry>, u64)> {
        let (end, _, entry) = self.entries.get(self.entries.partition_point(|(end, ..)| *end <= position))?;
        (!self.has_dropped(position)).then(|| (entry.clone(), *end))
    }

    /// The position after the result with this id.
    fn position_after(&self, id: EventId) -> Option<u64> {
        let mut results =
            self.entries.iter().rev().filter_map(|(end, _, entry)| Some((entry.kind.id()?, *end)));
        results.find(|(own, _)| own.epoch <= id.epoch).filter(|(own, _)| *own == id).map(|(_, end)| end)
    }

    /// Where a reader at `place` goes on, if it can here. For [`Place::Newest`], that is only before the first result.
    /// It gets no result from before the `present` era, since the exchange may have given that one up.
    pub fn position_of(&self, place: Place, present: Era) -> Option<u64> {
        let position = match place {
            Place::Newest if self.last.is_some() => None,
            _ if Some(place) == self.base => Some(self.start),
            Place::After(id) => self.position_after(id),
            Place::Newest | Place::At(_) => None,
        };
        position.filter(|at| *at >= if self.era < present { self.after_results() } else { self.open_from })
    }
}

#[cfg(test)]
mod tests {
    use tickproof_client::{Event, QueryId};

    use super::*;

    fn result(id: &str, bytes: u64) -> Entry {
        let mut entry = Entry::heartbeat();
        (entry.kind, entry.text) = (Kind::Result(id.parse().unwrap()), vec![b' '; bytes as usize].into());
        entry
    }

    fn rewritten() -> Entry {
        Entry::notice(Event::Rewritten { query: QueryId(0), from: None })
    }

    fn after(id: &str) -> Place {
        Place::After(id.parse().unwrap())
    }

    #[test]
    fn a_lost_result_is_followed_by_its_rewrite_or_by_nothing() {
        let mut log = Log::new(Place::Newest);
        log.push(result("41", KEEP_BYTES), u64::MAX);
        log.push(rewritten(), u64::MAX);
        let next = [42, 43, 44, 45, 46].map(|epoch| {
            log.push(result(&format!("{epoch}@1"), KEEP_BYTES), u64::MAX);
            let position = log.position_of(after("41"), Era::default())?;
            Some(log.get(position)?.0.kind == Kind::Rewritten)
        });
        assert_eq!(next, [Some(true), Some(true), Some(true), None, None]);
    }

    #[test]
    fn no_reader_joins_before_a_result_of_an_earlier_era_or_one_that_a_rewrite_follows() {
        let ([old, new], first) = ([1, 2].map(|serial| (serial, Epoch(0))), Place::At(Epoch(41)));
        let joins = |present, change: fn(&mut Log, Era)| {
            let mut log = Log::new(first);
            log.enter(old);
            ["41", "42"].into_iter().for_each(|id| log.push(result(id, 1), 0));
            change(&mut log, new);
            [first, after("41"), after("42")].map(|place| log.position_of(place, present).is_some())
        };
        assert_eq!(joins(old, |_, _| {}), [true; 3]);
        assert_eq!(joins(new, |_, _| {}), [false, false, true]);
        assert_eq!(joins(new, Log::enter), [false, false, true]);
        assert_eq!(joins(old, |log, _| log.push(rewritten(), 0)), [false, false, true]);
    }
}
