//! One `/watch` stream.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tickproof_client::{Event, QueryId};
use tickproof_ops::Backlog;
use tokio::net::TcpStream;

use crate::entry::{Entry, Kind};
use crate::failure::Failure;
use crate::hub::{Asker, Hub};
use crate::log::End;
use crate::place::{EventId, Place};
use crate::seats::Seat;
use crate::subscription::Tap;
use crate::topic::Topic;

/// Opens each stream: how many milliseconds a browser waits before it connects again.
const RETRY: &str = "retry: 1000\n";
/// How much older than a reader's youngest result another must be, to show that it is losing ground.
const LOST_GROUND: Duration = Duration::from_secs(1);
const QUERY: QueryId = QueryId(0);

/// It holds no backlog, and takes an event only when the program at the other end can, so that is when freshness is judged.
pub(crate) struct Reader {
    hub: Arc<Hub>,
    topic: Arc<Topic>,
    place: Place,
    tap: Tap,
    /// An entry that waits for the program to read on.
    held: Option<Arc<Entry>>,
    /// The texts for the last entry.
    waiting: VecDeque<Bytes>,
    told: Told,
    /// The age of the youngest result that it has been sent.
    youngest: Duration,
    /// Whether it started in the past, and is still owed `caught_up`.
    is_behind: bool,
    /// If the last that it was told of the feed's sources is that they are behind, whether that was proven.
    told_behind: Option<bool>,
    /// Heartbeats since the last event that it was sent.
    quiet_beats: u32,
    seat: Seat,
}

/// What a reader has last been told of its query's freshness.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Told {
    Nothing,
    Fresh,
    Stale,
}

/// How a stream starts. By the standard, a reader forgets its id at the first empty line that does not follow one.
pub(crate) fn opening(place: Place) -> String {
    match place {
        Place::After(id) => format!("{RETRY}id: {}\n\n", id.in_full().unwrap_or_else(|| id.to_string())),
        Place::Newest | Place::At(_) => format!("{RETRY}\n"),
    }
}

impl Reader {
    pub fn new(hub: Arc<Hub>, topic: Arc<Topic>, place: Place, from: IpAddr) -> Result<Self, Failure> {
        Ok(Self {
            seat: hub.readers.take(from)?,
            tap: hub.tap(&topic, place, Asker::Stream, from)?,
            held: None,
            waiting: [opening(place).into()].into(),
            told: Told::Nothing,
            youngest: Duration::MAX,
            is_behind: topic.starts_in_past(place) && topic.timetable.count() != Some(1),
            told_behind: None,
            quiet_beats: 0,
            hub,
            topic,
            place,
        })
    }

    /// The next server-sent event, or `None` at the stream's end. It fails if the server has no room for the rest of
    /// the stream. Cancelling this loses nothing.
    pub async fn next(
        &mut self,
        socket: &TcpStream,
        backlog: &mut Backlog,
    ) -> Result<Option<Bytes>, Failure> {
        loop {
            if let Some(text) = self.waiting.pop_front() {
                self.hub.counts.sent_bytes.fetch_add(text.len() as u64, Relaxed);
                return Ok(Some(text));
            }
            if let Some(entry) = self.held.clone() {
                let ages = || self.tap.log.borrow().ages;
                backlog
                    .wait(socket, |lag| entry.kind.id().is_some_and(|id| ages().stays_fresh(id.epoch, lag)))
                    .await;
                self.held = None;
                let is_outdated = |id: EventId| self.topic.has_outdated(id.epoch, &ages());
                if entry.was_fresh
                    && self.topic.due(self.place).is_some()
                    && entry.kind.id().is_some_and(is_outdated)
                {
                    self.tell_stale();
                    self.tap_again()?;
                    continue;
                }
                if self.take(&entry, backlog.lag()) {
                    backlog.note_fresh(self.waiting.iter().map(Bytes::len).sum());
                }
                continue;
            }
            match self.tap.next().await {
                Ok(entry) => self.held = Some(entry),
                Err(End::Closed) => self.tap_again()?,
                Err(End::Full) => return Err(End::Full.into()),
                Err(End::Complete | End::Refused(_)) => return Ok(None),
            }
        }
    }

    fn tap_again(&mut self) -> Result<(), Failure> {
        self.tap = self.hub.tap(&self.topic, self.place, Asker::Stream, self.seat.holder)?;
        Ok(())
    }

    /// Whether [`Self::next`] may have another event at once.
    pub fn has_more(&self) -> bool {
        !self.waiting.is_empty() || self.held.is_some() || self.tap.is_behind()
    }

    /// Returns whether it is fresh.
    fn take(&mut self, entry: &Entry, lag: Duration) -> bool {
        let ages = self.tap.log.borrow().ages;
        let fresh = entry.was_fresh && entry.kind.id().is_some_and(|id| ages.stays_fresh(id.epoch, lag));
        self.place = entry.kind.id().map_or(self.place, Place::After);
        let age = entry.kind.id().and_then(|id| ages.of(id.epoch));
        self.youngest = age.map_or(self.youngest, |age| age.min(self.youngest));
        let loses_ground = age.is_some_and(|age| age - self.youngest >= LOST_GROUND);
        let has_aged = entry.kind.id().is_some() && !fresh && (self.told == Told::Fresh || loses_ground);
        if has_aged || entry.kind == Kind::Stale {
            self.tell_stale();
        }
        // A reader may join a subscription, or move to another, in the middle of a lapse.
        let behind = self.tap.log.borrow().told_behind.unwrap_or(self.told_behind);
        if std::mem::replace(&mut self.told_behind, behind) != behind {
            self.tell(match behind {
                Some(proven) => Event::SourcesBehind { query: QUERY, proven },
                None => Event::SourcesCaughtUp { query: QUERY },
            });
        }
        match entry.kind {
            Kind::Result(_) => self.send(entry, fresh),
            Kind::Rewritten | Kind::Notice => {
                self.send(entry, fresh);
                return fresh;
            }
            // It ends staleness, or keeps a quiet reader's id from growing old.
            Kind::Unchanged(_) if fresh && self.told != Told::Fresh || self.quiet_beats > 1 => {
                self.send(entry, fresh)
            }
            Kind::Unchanged(_) | Kind::Stale | Kind::Sources => {}
            Kind::Heartbeat => {
                self.waiting.extend((self.quiet_beats > 0).then(|| entry.text(false)));
                self.quiet_beats += 1;
            }
        }
        if self.is_behind && self.topic.due(self.place).is_some_and(|due| ages.is_fresh(due)) {
            self.is_behind = false;
            self.tell(Event::CaughtUp { query: QUERY });
        }
        fresh
    }

    fn tell_stale(&mut self) {
        if std::mem::replace(&mut self.told, Told::Stale) != Told::Stale {
            self.tell(Event::Stale { query: QUERY });
        }
    }

    fn tell(&mut self, notice: Event) {
        self.send(&Entry::notice(notice), false);
    }

    fn send(&mut self, entry: &Entry, fresh: bool) {
        self.waiting.push_back(entry.text(fresh));
        self.quiet_beats = 0;
        if fresh {
            self.told = Told::Fresh;
        }
    }
}
