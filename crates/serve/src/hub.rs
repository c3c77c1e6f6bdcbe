//! Finds the subscription that serves a reader's place, and starts one only if none does.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_client::{Ages, Client, Epoch, Feed, Knowledge};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::failure::Failure;
use crate::metrics::Counts;
use crate::place::{EventId, Place};
use crate::probe::Probe;
use crate::subscription::{Driver, Subscription, Tap};
use crate::topic::Topic;

/// Whether the result for an epoch will do as a query's newest.
pub(crate) type IsNewest = fn(&Topic, &Ages, Epoch) -> bool;

pub(crate) struct Hub {
    pub feed: Feed,
    pub counts: Counts,
    pub probe: Probe,
    pub readers: Seats,
    pub subscriptions: Seats,
    pub replays: Seats,
    /// Each topic's subscriptions, oldest first. Lock this before any log.
    topics: Mutex<HashMap<Arc<Topic>, Vec<Arc<Subscription>>>>,
    new_client: Box<dyn Fn() -> Client + Send + Sync>,
    /// The retired keys and the list of relays that any client has verified.
    knowledge: Mutex<Knowledge>,
}

/// A limited number of something.
pub(crate) struct Seats {
    free: Arc<Semaphore>,
    pub most: usize,
    /// What they are, and the flag that limits them.
    what: &'static str,
}

impl Seats {
    fn new(most: usize, what: &'static str) -> Self {
        Self { free: Arc::new(Semaphore::new(most)), most, what }
    }

    pub fn take(&self) -> Result<OwnedSemaphorePermit, Failure> {
        let full = |_| Failure::unavailable(format!("this server is full, at {} {}", self.most, self.what));
        self.free.clone().try_acquire_owned().map_err(full)
    }

    pub fn taken(&self) -> usize {
        self.most - self.free.available_permits()
    }
}

impl Hub {
    pub fn new(feed: Feed, new_client: Box<dyn Fn() -> Client + Send + Sync>, limits: Limits) -> Self {
        Self {
            feed,
            counts: Counts::default(),
            probe: Probe::default(),
            readers: Seats::new(limits.readers, "readers; see --max-readers"),
            subscriptions: Seats::new(limits.subscriptions, "subscriptions; see --max-subscriptions"),
            replays: Seats::new(
                limits.replays(),
                "replays of the past, which is half of --max-subscriptions",
            ),
            topics: Mutex::default(),
            knowledge: Mutex::new(new_client().knowledge()),
            new_client,
        }
    }

    pub fn new_client(&self) -> Client {
        let mut client = (self.new_client)();
        self.share_knowledge(&mut client);
        client
    }

    /// Otherwise a new subscription would accept a key that an older one has seen retired.
    pub fn share_knowledge(&self, client: &mut Client) {
        let mut knowledge = self.knowledge.lock();
        client.learn(knowledge.clone());
        *knowledge = client.knowledge();
    }

    /// The events of `topic` from `place` on.
    pub fn tap(
        self: &Arc<Self>,
        topic: &Arc<Topic>,
        place: Place,
        is_newest: IsNewest,
    ) -> Result<Tap, Failure> {
        let (mut topics, mut start) = (self.topics.lock(), place);
        for subscription in topics.get(topic).into_iter().flatten() {
            let log = subscription.log();
            // New readers of a step with no `ALIGNED` keep to the oldest rhythm, so that the others die out.
            let own = log.last.map_or(subscription.start, |(last, _)| Place::After(last));
            if start != place && !topic.is_in_step(start, own) {
                continue;
            } else if let Some(position) = log.position_of(place) {
                return Ok(subscription.tap(position, None));
            } else if let (Place::Newest, Some((last, position))) = (place, log.last)
                && is_newest(topic, &log.ages, last.epoch)
            {
                // After an id that the timetable lacks, a result tells only of the amendments since that id.
                let is_partial = matches!(subscription.start, Place::After(id) if !topic.timetable.has(id.epoch))
                    && topic.due(subscription.start) == Some(last.epoch);
                match log.whole.as_ref().filter(|whole| whole.is_recent() && !is_partial) {
                    Some(whole) => return Ok(subscription.tap(position, Some(whole.clone()))),
                    // A relay proves that result again, whole, and the two subscriptions then merge.
                    None => start = Place::At(last.epoch),
                }
            }
        }
        let replay = (place != Place::Newest).then(|| self.replays.take()).transpose()?;
        let (seat, subscription) =
            (self.subscriptions.take()?, Subscription::new(topic.clone(), place, start));
        let tap = subscription.tap(0, None);
        topics.entry(topic.clone()).or_default().push(subscription.clone());
        tokio::spawn(Driver::run(self.clone(), subscription, seat, replay));
        Ok(tap)
    }

    /// Forgets a subscription if another of its topic has had the result `id` too, and says whether it did.
    pub fn merge(&self, own: &Arc<Subscription>, id: EventId) -> bool {
        let whole = own.log().whole.clone();
        self.forget_if(own, |all| {
            all.iter().any(|other| !Arc::ptr_eq(own, other) && other.take_over(id, &whole))
        })
    }

    /// No reader can tap `own` between the test, which gets all of its topic's subscriptions, and the removal.
    pub fn forget_if(
        &self,
        own: &Arc<Subscription>,
        test: impl FnOnce(&[Arc<Subscription>]) -> bool,
    ) -> bool {
        let mut topics = self.topics.lock();
        let Some(all) = topics.get_mut(&own.topic).filter(|all| test(all)) else { return false };
        all.retain(|other| !Arc::ptr_eq(own, other));
        if all.is_empty() {
            topics.remove(&own.topic);
        }
        true
    }
}
