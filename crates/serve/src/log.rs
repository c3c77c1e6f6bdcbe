//! One subscription's recent events, each written once for all of its readers.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tickproof_client::{Ages, Answer, Content, Event, Overlap, write_event_json};

use crate::place::{EventId, Place};

/// A reader that is further behind than either of these gets its results from a relay again.
const KEEP_FOR: Duration = Duration::from_secs(30);
const KEEP_BYTES: u64 = 4 << 20;
/// So many are kept whatever their size, or readers of large results would have to move in step.
const KEEP_ENTRIES: usize = 4;
/// How long new readers are given a result without its being proven again. A query with a long step learns of a rewrite
/// only with its next result.
const SHARE_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Result(EventId),
    Unchanged(EventId),
    Stale,
    Rewritten,
    /// Any other event.
    Notice,
    /// Comes at a steady pace, for readers that have been sent nothing since the last.
    Heartbeat,
}

pub(crate) struct Entry {
    pub kind: Kind,
    /// Only for a subscription's first result, since a `SELECT *` has no later one that is whole.
    pub whole: Option<Arc<Whole>>,
    /// As a server-sent event, which says that it is fresh if it says either.
    text: Bytes,
    not_fresh: OnceLock<Bytes>,
}

/// A result that needs no earlier one, with which a new reader can start.
pub(crate) struct Whole {
    /// Always an [`Event::Result`].
    event: Event,
    came: Instant,
    entry: OnceLock<Arc<Entry>>,
}

/// Why a log gets no more entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum End {
    /// Its readers are to go on in another log.
    Closed,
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
    /// The last result, changed or not, and the position after it.
    pub last: Option<(EventId, u64)>,
    /// That result, if it is whole.
    pub whole: Option<Arc<Whole>>,
    pub ages: Ages,
    pub end: Option<End>,
}

impl Kind {
    pub fn id(self) -> Option<EventId> {
        if let Self::Result(id) | Self::Unchanged(id) = self { Some(id) } else { None }
    }
}

impl Entry {
    /// Leaves a result marked as fresh. Each reader judges that for itself, through [`Self::text`].
    pub fn new(event: &mut Event, overlap: Option<Overlap>) -> Self {
        if let Event::Result { fresh, .. } | Event::Unchanged { fresh, .. } = event {
            *fresh = true;
        }
        let kind = match event {
            Event::Result { answer, .. } => Kind::Result(EventId::of(answer)),
            Event::Unchanged { answer, .. } => Kind::Unchanged(EventId::of(answer)),
            Event::Stale { .. } => Kind::Stale,
            Event::Rewritten { .. } => Kind::Rewritten,
            _ => Kind::Notice,
        };
        let mut text = kind.id().map_or_else(Vec::new, |id| format!("id: {id}\n").into_bytes());
        text.extend(b"data: ");
        write_event_json(&mut text, event, overlap);
        text.extend(b"\n\n");
        // With no data this is no event, but a browser resumes with it.
        if let Some(id) = kind.id().and_then(EventId::in_full) {
            text.extend(format!("id: {id}\n\n").bytes());
        }
        Self { kind, whole: None, text: text.into_boxed_slice().into(), not_fresh: OnceLock::new() }
    }

    pub fn heartbeat() -> Self {
        Self {
            kind: Kind::Heartbeat,
            whole: None,
            text: Bytes::from_static(b":\n\n"),
            not_fresh: OnceLock::new(),
        }
    }

    pub fn text(&self, fresh: bool) -> Bytes {
        const FRESH: &[u8] = br#""fresh":true"#;
        // The field comes before any text of a user's or a relay's.
        let unmark = || {
            let at = memchr::memmem::find(&self.text, FRESH).expect("a result says whether it is fresh");
            [&self.text[..at], br#""fresh":false"#, &self.text[at + FRESH.len()..]].concat().into()
        };
        if fresh || self.kind.id().is_none() { &self.text } else { self.not_fresh.get_or_init(unmark) }
            .clone()
    }
}

impl Whole {
    /// An unchanged result is credited to the relay of the one `before` it.
    pub fn of(event: Event, before: Option<&Self>) -> Option<Self> {
        let event = match event {
            Event::Unchanged { answer: later, .. } => {
                let mut event = before?.event.clone();
                if let Event::Result { answer, .. } = &mut event {
                    *answer = later;
                }
                event
            }
            event => event,
        };
        let whole = Self { event, came: Instant::now(), entry: OnceLock::new() };
        (!matches!(whole.result().0.content(), Content::Trades(change) if !change.reset)).then_some(whole)
    }

    pub fn is_recent(&self) -> bool {
        self.came.elapsed() <= SHARE_FOR
    }

    /// The result, and who delivered it.
    pub fn result(&self) -> (&Answer, &str) {
        let Event::Result { answer, relay, .. } = &self.event else { unreachable!("only a result is whole") };
        (answer, relay)
    }

    /// As a reader's first result, which repeats nothing.
    pub fn entry(&self) -> Arc<Entry> {
        self.entry.get_or_init(|| Arc::new(Entry::new(&mut self.event.clone(), None))).clone()
    }
}

impl Log {
    pub fn new(base: Place) -> Self {
        Self {
            entries: VecDeque::new(),
            start: 0,
            base: Some(base),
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

    /// Appends an entry, and drops old ones up to position `taken`.
    pub fn push(&mut self, entry: Entry, taken: u64) {
        let (len, now) = (self.len() + (size_of::<Entry>() + entry.text.len()) as u64, Instant::now());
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
                Kind::Stale | Kind::Notice | Kind::Heartbeat => {}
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
    pub fn position_after(&self, id: EventId) -> Option<u64> {
        let mut results =
            self.entries.iter().rev().filter_map(|(end, _, entry)| Some((entry.kind.id()?, *end)));
        results.find(|(own, _)| own.epoch <= id.epoch).filter(|(own, _)| *own == id).map(|(_, end)| end)
    }

    /// Where a reader at `place` goes on, if it can here. For [`Place::Newest`], that is only before the first result.
    pub fn position_of(&self, place: Place) -> Option<u64> {
        match place {
            Place::Newest if self.last.is_some() => None,
            _ if Some(place) == self.base => Some(self.start),
            Place::After(id) => self.position_after(id),
            Place::Newest | Place::At(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use tickproof_client::QueryId;

    use super::*;

    #[test]
    fn a_lost_result_is_followed_by_its_rewrite_or_by_nothing() {
        let large = |id: &str| Entry {
            kind: Kind::Result(id.parse().unwrap()),
            text: vec![b' '; KEEP_BYTES as usize].into(),
            ..Entry::heartbeat()
        };
        let mut log = Log::new(Place::Newest);
        log.push(large("41"), u64::MAX);
        log.push(Entry::new(&mut Event::Rewritten { query: QueryId(0), from: None }, None), u64::MAX);
        let next = [42, 43, 44, 45, 46].map(|epoch| {
            log.push(large(&format!("{epoch}@1")), u64::MAX);
            let position = log.position_of(Place::After("41".parse().unwrap()))?;
            Some(log.get(position)?.0.kind == Kind::Rewritten)
        });
        assert_eq!(next, [Some(true), Some(true), Some(true), None, None]);
    }
}
