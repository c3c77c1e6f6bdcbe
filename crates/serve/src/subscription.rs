//! One query at the relays, and the task that fills its log.
//!
//! Each has a client of its own. A client's queries share one relay, so a query that needs the archive, or a place with a
//! false history, would otherwise disturb all the others.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use futures_util::StreamExt;
use tickproof_client::{Client, Cursor, Event, QueryId, Start};
use tokio::sync::{Notify, OwnedSemaphorePermit, watch};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::hub::Hub;
use crate::log::{End, Entry, Kind, Log, Whole};
use crate::place::{EventId, Place};
use crate::topic::Topic;

/// How far a subscription runs ahead of its fastest reader. Further results wait at the relay.
const AHEAD_BYTES: u64 = 256 << 10;
const TICK: Duration = Duration::from_secs(1);
/// Proxies close a stream that is silent for long, and only a write shows that a reader has vanished.
const HEARTBEAT_TICKS: u32 = 5;
/// How long a live subscription outlasts its last reader, for the next poll or reconnection.
const LINGER_TICKS: u32 = 10;

pub(crate) struct Subscription {
    pub topic: Arc<Topic>,
    /// Where its results begin.
    pub start: Place,
    log: watch::Sender<Log>,
    /// The furthest position that a reader has reached.
    taken: AtomicU64,
    /// Tells the driver that a reader has moved on.
    moved: Notify,
    idle_ticks: AtomicU32,
}

/// One reader's position in a subscription's log.
pub(crate) struct Tap {
    /// A result that comes before the log's entries.
    pub first: Option<Arc<Whole>>,
    pub log: watch::Receiver<Log>,
    position: u64,
    subscription: Arc<Subscription>,
}

impl Subscription {
    /// For readers whose place is `base`.
    pub fn new(topic: Arc<Topic>, base: Place, start: Place) -> Arc<Self> {
        let log = watch::Sender::new(Log::new(base));
        Arc::new(Self { topic, start, log, taken: 0.into(), moved: Notify::new(), idle_ticks: 0.into() })
    }

    pub fn log(&self) -> watch::Ref<'_, Log> {
        self.log.borrow()
    }

    pub fn tap(self: &Arc<Self>, position: u64, first: Option<Arc<Whole>>) -> Tap {
        self.idle_ticks.store(0, Relaxed);
        self.reach(position);
        Tap { first, log: self.log.subscribe(), position, subscription: self.clone() }
    }

    /// Whether it goes on from the result `id`. If that is its last, it keeps the `whole` result for new readers.
    pub fn take_over(&self, id: EventId, whole: &Option<Arc<Whole>>) -> bool {
        self.change_quietly(|log| {
            if whole.is_some() && log.last.is_some_and(|(last, _)| last == id) {
                log.whole = whole.clone();
            }
        });
        self.log().position_after(id).is_some()
    }

    /// Wakes no reader.
    fn change_quietly(&self, change: impl FnOnce(&mut Log)) {
        self.log.send_if_modified(|log| {
            change(log);
            false
        });
    }

    fn reach(&self, position: u64) {
        if self.taken.fetch_max(position, Relaxed) < position {
            self.moved.notify_one();
        }
    }

    fn has_readers(&self) -> bool {
        !self.log.is_closed()
    }
}

impl Tap {
    /// The next entry, or why this log has none. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Arc<Entry>, End> {
        if let Some(first) = self.first.take() {
            return Ok(first.entry());
        }
        loop {
            if let Some(entry) = self.take()? {
                return Ok(entry);
            }
            self.log.changed().await.expect("the tap keeps the sender");
        }
    }

    pub fn is_behind(&self) -> bool {
        self.position < self.log.borrow().len()
    }

    fn take(&mut self) -> Result<Option<Arc<Entry>>, End> {
        let log = self.log.borrow_and_update();
        match log.get(self.position) {
            Some((entry, position)) => {
                self.position = position;
                self.subscription.reach(position);
                Ok(Some(entry))
            }
            None if log.has_dropped(self.position) => Err(End::Closed),
            None => log.end.clone().map_or(Ok(None), Err),
        }
    }
}

pub(crate) struct Driver {
    hub: Arc<Hub>,
    subscription: Arc<Subscription>,
    client: Client,
    cursor: Cursor,
    /// Held from a start in the past until it has caught up.
    replay: Option<OwnedSemaphorePermit>,
    ticks: u32,
    /// Whether the client has said so since its last result.
    is_stale: bool,
}

impl Driver {
    pub async fn run(
        hub: Arc<Hub>,
        subscription: Arc<Subscription>,
        _seat: OwnedSemaphorePermit,
        replay: Option<OwnedSemaphorePermit>,
    ) {
        let (mut client, mut cursor) = (hub.new_client(), subscription.topic.cursor_at(subscription.start));
        client.report_every_unchanged();
        let subscribed =
            client.subscribe_from(&subscription.topic.query.text, cursor.start(0, Start::Newest));
        subscribed.expect("a client takes any query that a cursor does");
        let mut driver = Self { hub, subscription, client, cursor, replay, ticks: 0, is_stale: false };
        let end = driver.fill().await;
        driver.hub.share_knowledge(&mut driver.client);
        driver.hub.forget_if(&driver.subscription, |_| true);
        driver.subscription.log.send_modify(|log| log.end = Some(end));
    }

    async fn fill(&mut self) -> End {
        let (subscription, mut ticks) = (self.subscription.clone(), interval_at(Instant::now() + TICK, TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let len = subscription.log().len();
            if !subscription.has_readers() && self.replay.is_none() {
                subscription.taken.fetch_max(len, Relaxed);
            }
            let step = tokio::select! {
                event = self.next_event(len) => event.map_or(Err(End::Complete), |event| self.append(event)),
                _ = ticks.tick() => self.tick(),
            };
            if let Err(end) = step {
                return end;
            }
            // A replay always has another event, and must not keep the thread.
            tokio::task::yield_now().await;
        }
    }

    /// Waits until a reader is near the log's end, which is at `len`, and then for the client.
    async fn next_event(&mut self, len: u64) -> Option<Event> {
        let Subscription { taken, moved, .. } = &*self.subscription;
        while len > taken.load(Relaxed) + AHEAD_BYTES {
            moved.notified().await;
        }
        poll_fn(|context| {
            let event = self.client.poll_next_unpin(context);
            // A new client's first result can come before its bound does.
            let ages = self.client.ages().or_else(|| self.hub.probe.ages());
            self.subscription.change_quietly(|log| log.ages = ages);
            event
        })
        .await
    }

    fn append(&mut self, mut event: Event) -> Result<(), End> {
        self.hub.counts.note(&event);
        let overlap = match &event {
            Event::Result { answer, .. } | Event::Unchanged { answer, .. } => {
                let overlap = self.cursor.overlap(0, answer);
                self.cursor.pass(0, answer);
                overlap
            }
            // Each reader catches up in its own time.
            Event::CaughtUp { .. } => {
                self.replay = None;
                return Ok(());
            }
            Event::Started { .. } | Event::Unreachable { .. } => return Ok(()),
            Event::Rewritten { .. } => {
                self.subscription.change_quietly(|log| log.whole = None);
                None
            }
            _ => None,
        };
        let mut entry = Entry::new(&mut event, overlap);
        self.is_stale = entry.kind == Kind::Stale || self.is_stale && entry.kind.id().is_none();
        let Some(id) = entry.kind.id() else {
            self.push(entry);
            return if let Event::Ended { reason, .. } = event { Err(End::Refused(reason)) } else { Ok(()) };
        };
        let (is_first, before) = {
            let log = self.subscription.log();
            (log.last.is_none(), log.whole.clone())
        };
        let whole = Whole::of(event, before.as_deref()).map(Arc::new);
        entry.whole = whole.clone().filter(|_| is_first);
        let taken = self.subscription.taken.load(Relaxed);
        self.subscription.log.send_modify(|log| {
            log.push(entry, taken);
            log.whole = whole;
        });
        if self.hub.merge(&self.subscription, id) { Err(End::Closed) } else { Ok(()) }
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
        self.ticks += 1;
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS) {
            self.push(Entry::heartbeat());
            // An outage can outlast the log's memory. No reader is told twice.
            if self.is_stale {
                self.push(Entry::new(&mut Event::Stale { query: QueryId(0) }, None));
            }
        }
        match self.subscription.start {
            // Its reader would otherwise wait in silence, and never be stale.
            Place::After(id) if self.client.ages().of(id.epoch) == Some(Duration::ZERO) => {
                let reason = format!("epoch {} has not ended, so that id is not from this feed", id.epoch);
                self.append(Event::Ended { query: QueryId(0), reason })
            }
            _ => Ok(()),
        }
    }
}
