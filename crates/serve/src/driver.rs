//! The task that fills a subscription's log.
//!
//! Each has a client of its own. A client's queries share one relay, so a query that needs the archive, or a place with a
//! false history, would otherwise disturb all the others.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use tickproof_client::{Client, Cursor, Epoch, Event, QueryId, Refusal, Start};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::entry::{Entry, Whole};
use crate::hub::Hub;
use crate::log::End;
use crate::memory::Share;
use crate::place::Place;
use crate::seats::Seat;
use crate::subscription::Subscription;
use crate::topic::Topic;

/// How far a subscription runs ahead of its fastest reader. Further results wait at the relay.
const AHEAD_BYTES: u64 = 256 << 10;
const TICK: Duration = Duration::from_secs(1);
/// Proxies close a stream that is silent for long, and only a write shows that a reader has vanished.
const HEARTBEAT_TICKS: u32 = 5;
/// How long a live subscription outlasts its last reader, for the next poll or reconnection.
const LINGER_TICKS: u32 = 10;

pub(crate) struct Driver {
    hub: Arc<Hub>,
    subscription: Arc<Subscription>,
    client: Client,
    cursor: Cursor,
    /// Held from a start in the past until it has caught up.
    replay: Option<Seat>,
    /// The epoch of its first result while that has yet to come, if only another subscription's rhythm has chosen it.
    borrowed: Option<Epoch>,
    share: Share,
    ticks: u32,
    /// Whether the client has said so since its last fresh result.
    is_stale: bool,
}

impl Driver {
    pub async fn run(
        hub: Arc<Hub>,
        subscription: Arc<Subscription>,
        replay: Option<Seat>,
        borrowed: Option<Epoch>,
    ) {
        let (client, cursor) = subscribe(&hub, &subscription.topic, subscription.start);
        let share = hub.memory.share();
        let mut driver =
            Self { hub, subscription, client, cursor, replay, borrowed, share, ticks: 0, is_stale: false };
        let end = driver.fill().await;
        driver.hub.share_knowledge(&mut driver.client);
        driver.hub.forget_if(&driver.subscription, |_| true);
        if let End::Refused(reason) = &end {
            driver.push(Entry::notice(Event::Ended { query: QueryId(0), reason: reason.clone() }));
        }
        driver.subscription.log.send_modify(|log| log.end = Some(end));
    }

    async fn fill(&mut self) -> End {
        let (subscription, mut ticks) = (self.subscription.clone(), interval_at(Instant::now() + TICK, TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while subscription.seat.lock().is_some() {
            let len = subscription.log().len();
            if !subscription.has_readers() && self.replay.is_none() {
                subscription.taken.fetch_max(len, Relaxed);
            }
            let has_room = len <= subscription.taken.load(Relaxed) + AHEAD_BYTES;
            let step = tokio::select! {
                event = self.next_event(), if has_room => event.and_then(|event| self.append(event)),
                () = subscription.moved.notified() => self.merge(),
                _ = ticks.tick() => self.tick(),
            };
            if let Err(end) = step {
                return end;
            }
            // A replay always has another event, and must not keep the thread.
            tokio::task::yield_now().await;
        }
        End::Closed
    }

    async fn next_event(&mut self) -> Result<Event, End> {
        poll_fn(|context| {
            let event = self.client.poll_next_unpin(context);
            self.subscription.change_quietly(|log| log.ages = self.client.ages());
            // An entry may have a second text, for readers to whom it is not fresh.
            self.share.weigh(&self.client, &event, 2 * self.subscription.log().kept_bytes())?;
            event.map(|event| event.ok_or(End::Complete))
        })
        .await
    }

    fn append(&mut self, event: Event) -> Result<(), End> {
        self.hub.counts.note(&event);
        match event {
            Event::Result { .. } | Event::Unchanged { .. } => self.append_result(event),
            // Each reader catches up in its own time.
            Event::CaughtUp { .. } => self.replay = None,
            Event::Started { .. } | Event::Unreachable { .. } => {}
            Event::Refused { refusal: Refusal::HistoryGone, .. } | Event::Ended { .. }
                if let Some(epoch) = self.borrowed =>
            {
                self.hub.note_unprovable(&self.subscription.topic, epoch);
                (self.client, self.cursor) = subscribe(&self.hub, &self.subscription.topic, Place::Newest);
                self.borrowed = None;
            }
            Event::Ended { reason, .. } => return Err(End::Refused(reason)),
            _ => {
                self.is_stale |= matches!(event, Event::Stale { .. });
                self.subscription.change_quietly(|log| {
                    log.had_unknown_symbols |= matches!(event, Event::NeverTraded { .. });
                    match event {
                        Event::SourcesBehind { proven, .. } => log.told_behind = Some(Some(proven)),
                        Event::SourcesCaughtUp { .. } => log.told_behind = Some(None),
                        _ => {}
                    }
                });
                self.push(Entry::notice(event));
            }
        }
        Ok(())
    }

    fn append_result(&mut self, mut event: Event) {
        let (Event::Result { answer, fresh, .. } | Event::Unchanged { answer, fresh, .. }) = &event else {
            unreachable!("it is a result")
        };
        let (overlap, era) = (self.cursor.overlap(0, answer), answer.mark().era());
        self.cursor.pass(0, answer);
        self.hub.note_era(era);
        self.is_stale &= !fresh;
        self.borrowed = None;
        let (is_first, before) = {
            let log = self.subscription.log();
            (log.last.is_none(), log.whole.clone())
        };
        // The result after a reader's id tells of the amendments since that id, which is the reader's own word.
        let is_personal = is_first && matches!(self.subscription.start, Place::After(_));
        let mut entry = Entry::new(&mut event, overlap, &self.client.ages());
        let whole = Whole::of(event, before.as_deref()).filter(|_| !is_personal).map(Arc::new);
        entry.whole = whole.clone().filter(|_| is_first);
        let taken = self.subscription.taken.load(Relaxed);
        self.subscription.log.send_modify(|log| {
            // The client would have told of a lapse before a fresh result.
            log.told_behind = log.told_behind.or(entry.was_fresh.then_some(None));
            log.enter(era);
            log.push(entry, taken);
            log.whole = whole;
        });
    }

    fn merge(&self) -> Result<(), End> {
        if self.hub.merge(&self.subscription) { Err(End::Closed) } else { Ok(()) }
    }

    /// Whether the client has called the query stale, and its next result is still not known to be on time.
    fn is_overdue(&self) -> bool {
        self.is_stale && !self.cursor.next_epoch(0).is_some_and(|due| self.client.is_fresh(due))
    }

    fn push(&self, entry: Entry) {
        self.subscription.log.send_modify(|log| log.push(entry, self.subscription.taken.load(Relaxed)));
    }

    fn tick(&mut self) -> Result<(), End> {
        self.hub.share_knowledge(&mut self.client);
        let (subscription, linger) =
            (&self.subscription, if self.replay.is_some() { 0 } else { LINGER_TICKS });
        let is_idle =
            || !subscription.has_readers() && subscription.idle_ticks.fetch_add(1, Relaxed) >= linger;
        if self.hub.forget_if(subscription, |_| is_idle()) {
            return Err(End::Closed);
        }
        self.merge()?;
        self.ticks += 1;
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            self.push(Entry::heartbeat());
        }
        // For readers that have joined since. No reader is told twice.
        if self.is_overdue() {
            self.push(Entry::notice(Event::Stale { query: QueryId(0) }));
        }
        match self.subscription.start {
            // Its reader would otherwise wait in silence, and never be stale.
            Place::After(id) if self.client.ages().of(id.epoch) == Some(Duration::ZERO) => {
                let reason = format!("epoch {} has not ended, so that id is not from this feed", id.epoch);
                Err(End::Refused(reason))
            }
            _ => Ok(()),
        }
    }
}

/// A new client whose query 0 is at `place`, and its cursor.
pub(crate) fn subscribe(hub: &Hub, topic: &Topic, place: Place) -> (Client, Cursor) {
    let (mut client, mut cursor) = (hub.new_client(), topic.cursor_at(place));
    client.report_every_unchanged();
    let subscribed = client.subscribe_from(&topic.query.text, cursor.start(0, Start::Newest));
    subscribed.expect("a client takes any query that a cursor does");
    (client, cursor)
}
