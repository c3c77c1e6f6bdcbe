//! One query at the relays, and its readers' positions in its log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::entry::{Entry, Whole};
use crate::log::{End, Log};
use crate::place::{Era, EventId, Place};
use crate::seats::Seat;
use crate::topic::Topic;

pub(crate) struct Subscription {
    pub topic: Arc<Topic>,
    /// Where its results begin.
    pub start: Place,
    /// A second that is about to merge with it may share this. `None` once another query has needed it.
    pub seat: Mutex<Option<Arc<Seat>>>,
    pub log: watch::Sender<Log>,
    /// The furthest position that a reader has reached.
    pub taken: AtomicU64,
    /// The furthest at which a reader has sent all before, and waited for more.
    drained: AtomicU64,
    /// Tells the driver that a reader has moved on.
    pub moved: Notify,
    pub idle_ticks: AtomicU32,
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
    pub fn new(topic: Arc<Topic>, base: Place, start: Place, seat: Arc<Seat>) -> Arc<Self> {
        let log = watch::Sender::new(Log::new(base));
        Arc::new(Self {
            topic,
            start,
            seat: Some(seat).into(),
            log,
            taken: 0.into(),
            drained: 0.into(),
            moved: Notify::new(),
            idle_ticks: 0.into(),
        })
    }

    pub fn log(&self) -> watch::Ref<'_, Log> {
        self.log.borrow()
    }

    pub fn tap(self: &Arc<Self>, position: u64, first: Option<Arc<Whole>>) -> Tap {
        self.idle_ticks.store(0, Relaxed);
        self.reach(&self.taken, position);
        Tap { first, log: self.log.subscribe(), position, subscription: self.clone() }
    }

    /// Whether the result `id` is its last, and it goes on from there. It then keeps the `whole` result for new readers.
    pub fn take_over(&self, id: EventId, era: Era, whole: &Option<Arc<Whole>>) -> bool {
        let mut goes_on = false;
        self.change_quietly(|log| {
            goes_on = log.last.is_some_and(|(last, _)| last == id)
                && log.era >= era
                && log.position_of(Place::After(id), era).is_some();
            if goes_on
                && log.era == era
                && whole.as_ref().map(|it| it.came) > log.whole.as_ref().map(|it| it.came)
            {
                log.whole = whole.clone();
            }
        });
        goes_on
    }

    /// Wakes no reader.
    pub fn change_quietly(&self, change: impl FnOnce(&mut Log)) {
        self.log.send_if_modified(|log| {
            change(log);
            false
        });
    }

    fn reach(&self, furthest: &AtomicU64, position: u64) {
        if furthest.fetch_max(position, Relaxed) < position {
            self.moved.notify_one();
        }
    }

    /// Whether its fastest reader has sent all that it has.
    pub fn is_drained(&self) -> bool {
        !self.has_readers() || self.drained.load(Relaxed) == self.log().len()
    }

    pub fn has_readers(&self) -> bool {
        !self.log.is_closed()
    }
}

impl Tap {
    /// The next entry, or why this log has none. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Arc<Entry>, End> {
        if let Some(first) = self.first.take() {
            let ages = self.log.borrow().ages;
            return Ok(first.entry(&ages));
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
                self.subscription.reach(&self.subscription.taken, position);
                Ok(Some(entry))
            }
            None if log.has_dropped(self.position) => Err(End::Closed),
            None => {
                self.subscription.reach(&self.subscription.drained, self.position);
                log.end.clone().map_or(Ok(None), Err)
            }
        }
    }
}
