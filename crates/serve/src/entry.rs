//! One event, written once for all of its readers.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tickproof_client::{Ages, Answer, Content, Event, Overlap, write_event_json};
use tickproof_json::add_fresh_until;

use crate::place::EventId;

/// How long new readers are given a result without its being proven again. A query with a long step learns of a rewrite
/// only with its next result.
const SHARE_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Result(EventId),
    Unchanged(EventId),
    Stale,
    Rewritten,
    /// Wakes the readers, each of which learns from the log how the feed's sources stand.
    Sources,
    /// Any other event.
    Notice,
    /// Comes at a steady pace, for readers that have been sent nothing since the last.
    Heartbeat,
}

pub(crate) struct Entry {
    pub kind: Kind,
    /// Only for a subscription's first result, since a `SELECT *` has no later one that is whole.
    pub whole: Option<Arc<Whole>>,
    /// Whether it is a result that was fresh when this was made. If not, it is fresh for no reader.
    pub was_fresh: bool,
    /// As a server-sent event, as of then.
    pub text: Bytes,
    not_fresh: OnceLock<Bytes>,
}

/// A result that needs no earlier one, with which a new reader can start.
pub(crate) struct Whole {
    /// Always an [`Event::Result`].
    event: Event,
    pub came: Instant,
    entry: OnceLock<Arc<Entry>>,
}

impl Kind {
    pub fn id(self) -> Option<EventId> {
        if let Self::Result(id) | Self::Unchanged(id) = self { Some(id) } else { None }
    }
}

impl Entry {
    /// For an event that is no result.
    pub fn notice(mut event: Event) -> Self {
        Self::new(&mut event, None, &Ages::default())
    }

    /// Each reader judges for itself whether a result is still fresh, through [`Self::text`].
    pub fn new(event: &mut Event, overlap: Option<Overlap>, ages: &Ages) -> Self {
        let mut until_ns = None;
        if let Event::Result { answer, fresh, .. } | Event::Unchanged { answer, fresh, .. } = event {
            until_ns = ages.fresh_until_ns(answer.epoch());
            *fresh = until_ns.is_some();
        }
        let kind = match event {
            Event::Result { answer, .. } => Kind::Result(EventId::of(answer)),
            Event::Unchanged { answer, .. } => Kind::Unchanged(EventId::of(answer)),
            Event::Stale { .. } => Kind::Stale,
            Event::Rewritten { .. } => Kind::Rewritten,
            Event::SourcesBehind { .. } | Event::SourcesCaughtUp { .. } => Kind::Sources,
            _ => Kind::Notice,
        };
        let mut text = kind.id().map_or_else(Vec::new, |id| format!("id: {id}\n").into_bytes());
        text.extend(b"data: ");
        write_event_json(&mut text, event, overlap);
        until_ns.inspect(|until_ns| add_fresh_until(&mut text, 0, *until_ns));
        text.extend(b"\n\n");
        // With no data this is no event, but a browser resumes with it.
        if let Some(id) = kind.id().and_then(EventId::in_full) {
            text.extend(format!("id: {id}\n\n").bytes());
        }
        Self {
            kind,
            whole: None,
            was_fresh: until_ns.is_some(),
            text: text.into_boxed_slice().into(),
            not_fresh: OnceLock::new(),
        }
    }

    pub fn heartbeat() -> Self {
        Self {
            kind: Kind::Heartbeat,
            whole: None,
            was_fresh: false,
            text: Bytes::from_static(b":\n\n"),
            not_fresh: OnceLock::new(),
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (size_of::<Self>() + self.text.len()) as u64
    }

    pub fn text(&self, fresh: bool) -> Bytes {
        const FRESH: &[u8] = br#""fresh":true,"fresh_until_ns":""#;
        // The field comes before any text of a user's or a relay's.
        let unmark = || {
            let at = memchr::memmem::find(&self.text, FRESH).expect("a result says whether it is fresh");
            let digits = self.text[at + FRESH.len()..].iter().take_while(|it| it.is_ascii_digit()).count();
            [&self.text[..at], br#""fresh":false"#, &self.text[at + FRESH.len() + digits + 1..]]
                .concat()
                .into()
        };
        if fresh || !self.was_fresh { &self.text } else { self.not_fresh.get_or_init(unmark) }.clone()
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
    pub fn entry(&self, ages: &Ages) -> Arc<Entry> {
        self.entry.get_or_init(|| Arc::new(Entry::new(&mut self.event.clone(), None, ages))).clone()
    }
}
