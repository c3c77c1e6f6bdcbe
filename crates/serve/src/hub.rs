//! Finds the subscription that serves a reader's place, and starts one only if none does.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_client::{Ages, Client, Epoch, Feed, Knowledge};

use crate::Limits;
use crate::driver::Driver;
use crate::failure::Failure;
use crate::memory::Memory;
use crate::metrics::Counts;
use crate::place::{Era, Place};
use crate::probe::Probe;
use crate::seats::{Seat, Seats};
use crate::subscription::{Subscription, Tap};
use crate::topic::Topic;

/// Who wants a query's newest result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    Once,
    Stream,
}

impl Asker {
    /// Whether the result for `epoch` will do.
    pub fn takes(self, topic: &Topic, ages: &Ages, epoch: Epoch) -> bool {
        match self {
            // It is fresh, or no later window of the query has ended, as for an hourly bar.
            Self::Once => {
                let next = || topic.timetable.first_from(Epoch(epoch.0 + 1));
                ages.is_fresh(epoch) || next().and_then(|next| ages.of(next)) == Some(Duration::ZERO)
            }
            // The one after it is not late.
            Self::Stream => topic.timetable.after(epoch).is_some_and(|next| ages.is_fresh(next)),
        }
    }
}

type Topics = HashMap<Arc<Topic>, Vec<Arc<Subscription>>>;

pub(crate) struct Hub {
    pub feed: Feed,
    pub counts: Counts,
    pub probe: Probe,
    pub readers: Seats,
    pub subscriptions: Seats,
    pub replays: Seats,
    pub memory: Arc<Memory>,
    /// The latest that any client has verified.
    era: Mutex<Era>,
    /// Each topic's subscriptions, oldest first. Lock this before any log.
    topics: Mutex<Topics>,
    new_client: Box<dyn Fn() -> Client + Send + Sync>,
    /// The retired keys and the list of relays that any client has verified.
    knowledge: Mutex<Knowledge>,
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
            memory: Memory::new(tickproof_ops::memory_limit_bytes() as u64 / 2),
            era: Mutex::default(),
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

    /// Call with the era of each result that a client verifies.
    pub fn note_era(&self, era: Era) {
        let mut latest = self.era.lock();
        *latest = era.max(*latest);
    }

    /// The events of `topic` from `place` on.
    pub fn tap(
        self: &Arc<Self>,
        topic: &Arc<Topic>,
        place: Place,
        asker: Asker,
        from: IpAddr,
    ) -> Result<Tap, Failure> {
        let (era, ages) = (*self.era.lock(), self.probe.ages());
        let (mut topics, mut start, mut host) = (self.topics.lock(), place, None);
        for subscription in topics.get(topic).into_iter().flatten() {
            let log = subscription.log();
            // New readers of a step with no `ALIGNED` keep to the oldest rhythm, so that the others die out.
            let own = log.last.map_or(subscription.start, |(last, _)| Place::After(last));
            let starts_too_early = matches!((place, own), (Place::Newest, Place::At(first)) if !asker.takes(topic, &ages, first));
            // Only a subscription of its own can tell a reader what it skips, or give it finished bars.
            let is_outdated = |due| topic.has_outdated(due, &log.ages);
            let skips = log.last.is_some() && topic.due(place).map_or(topic.query.has_bars(), is_outdated);
            if starts_too_early || skips || start != place && !topic.is_in_step(start, own) {
                continue;
            } else if let Some(position) = log.position_of(place, era) {
                return Ok(subscription.tap(position, None));
            } else if let (Place::Newest, Some((last, position))) = (place, log.last)
                && asker.takes(topic, &log.ages, last.epoch)
            {
                let is_shared = log.era >= era && !(log.had_unknown_symbols && asker == Asker::Stream);
                match log.whole.as_ref().filter(|whole| is_shared && whole.is_recent()) {
                    Some(whole) => return Ok(subscription.tap(position, Some(whole.clone()))),
                    None if log.unprovable == Some(last.epoch) => {}
                    // A relay proves that result again, whole, and the two subscriptions then merge.
                    None => (start, host) = (Place::At(last.epoch), Some(subscription.clone())),
                }
            }
        }
        let replay = topic.starts_in_past(place).then(|| self.replays.take(from)).transpose()?;
        let beside_host = || host?.seat.lock().as_ref().filter(|seat| Arc::strong_count(seat) == 1).cloned();
        let seat =
            self.seat_among(&mut topics, from).map(Arc::new).or_else(|full| beside_host().ok_or(full))?;
        let subscription = Subscription::new(topic.clone(), place, start, seat);
        let tap = subscription.tap(0, None);
        topics.entry(topic.clone()).or_default().push(subscription.clone());
        tokio::spawn(Driver::run(
            self.clone(),
            subscription,
            replay,
            topic.due(start).filter(|_| start != place),
        ));
        Ok(tap)
    }

    /// A seat for a subscription.
    pub fn seat(&self, from: IpAddr) -> Result<Seat, Failure> {
        self.seat_among(&mut self.topics.lock(), from)
    }

    /// If need be, subscriptions that nobody reads give way: the address's own, or in a full server anybody's.
    fn seat_among(&self, topics: &mut Topics, from: IpAddr) -> Result<Seat, Failure> {
        loop {
            let refusal = match self.subscriptions.take(from) {
                Ok(seat) => return Ok(seat),
                Err(refusal) => refusal,
            };
            let is_full = self.subscriptions.taken() == self.subscriptions.most;
            let is_own = |it: &Subscription| it.seat.lock().as_ref().is_some_and(|seat| seat.holder == from);
            let idle = topics.values().flatten().find(|it| !it.has_readers() && (is_full || is_own(it)));
            let idle = idle.cloned().ok_or(refusal)?;
            forget(topics, &idle);
            idle.seat.lock().take();
            idle.moved.notify_one();
        }
    }

    /// Has new readers start at the present, and not with the result for `epoch`.
    pub fn note_unprovable(&self, topic: &Topic, epoch: Epoch) {
        for subscription in self.topics.lock().get(topic).into_iter().flatten() {
            subscription.change_quietly(|log| {
                log.unprovable =
                    log.last.map(|(last, _)| last.epoch).filter(|last| *last == epoch).or(log.unprovable);
            });
        }
    }

    /// Forgets a subscription if another of its topic has the same last result, and says whether it did. Both must be
    /// drained, or a reader that is still sending a whole window would fall out of the joint log and need another.
    pub fn merge(&self, own: &Arc<Subscription>) -> bool {
        let (last, era, whole) = {
            let log = own.log();
            (log.last, log.era, log.whole.clone())
        };
        let Some((id, _)) = last.filter(|_| own.is_drained()) else { return false };
        self.forget_if(own, |all| {
            all.iter().any(|other| {
                !Arc::ptr_eq(own, other) && other.is_drained() && other.take_over(id, era, &whole)
            })
        })
    }

    /// No reader can tap `own` between the test, which gets all of its topic's subscriptions, and the removal.
    pub fn forget_if(
        &self,
        own: &Arc<Subscription>,
        test: impl FnOnce(&[Arc<Subscription>]) -> bool,
    ) -> bool {
        let mut topics = self.topics.lock();
        let passes = topics.get(&own.topic).is_some_and(|all| test(all));
        if passes {
            forget(&mut topics, own);
        }
        passes
    }
}

fn forget(topics: &mut Topics, own: &Arc<Subscription>) {
    if let Some(all) = topics.get_mut(&own.topic) {
        all.retain(|other| !Arc::ptr_eq(own, other));
        if all.is_empty() {
            topics.remove(&own.topic);
        }
    }
}
