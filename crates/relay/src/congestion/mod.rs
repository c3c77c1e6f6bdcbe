//! Keeps a worker's packets within what its link carries, and its subscribers within what those packets serve.
//!
//! Updates that wait in the relay cost less than updates that wait in the network: those of one connection merge
//! into one packet, and none is lost or sent twice. So a full link lowers the rate of updates, even below the rate
//! at which they fall due. How long they wait, for that or for the processor, decides who is refused and who is sent away.

mod gauge;
mod lag;
mod lateness;
mod path;
mod sojourn;
pub(crate) mod tcp;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

pub(crate) use gauge::Gauge;
pub(crate) use lag::Lag;
pub(crate) use lateness::Lateness;
pub(crate) use path::{LATENESS, Path};

use self::gauge::Reading;
use self::sojourn::Sojourn;
use crate::admission::JOIN_DELAY;

/// What a reading of a full link multiplies the rate by, after moving it halfway to the rate in use.
const CUT: f64 = 0.88;
/// The cut also makes room for repairs: a request, its answer and an acknowledgement for each packet lost.
const PACKETS_PER_REPAIR: f64 = 3.0;
const DEEPEST_CUT: f64 = 0.7;
/// How long a cut takes to show in the readings.
const CUT_TAKES: Duration = Duration::from_millis(550);
/// A loss that cannot wait for that.
const HEAVY_LOSS: f64 = 0.08;
/// Bursts that nothing has paced count as this many times the mean rate.
const UNPACED: f64 = 4.0;
/// How much the rate grows each second, until it is near the one that failed. Most of a series of cuts serve only
/// to drain a queue, or to outlast a crowd.
const RECOVERY: f64 = 0.15;
/// How much more it grows each second beyond that, for each second since a cut. It is back where it failed after
/// some 10 s, and has forgotten a passing fault within a minute.
const PROBING: f64 = 0.003;
/// The rate is unlimited again once the busiest epoch's updates would take less than this.
const NEGLIGIBLE_DELAY: Duration = Duration::from_millis(10);
/// The rate never makes updates wait longer than this, after which subscribers look for another relay.
const MAX_DELAY: Duration = Duration::from_millis(300);
/// The same until a link has stayed full after a cut. One bad moment, such as a pause of the machine, thus
/// refuses nobody.
const MAX_DOUBTFUL_DELAY: Duration = Duration::from_millis(90);
/// The cut for such a moment, where the delay is a little longer already.
const DOUBTFUL_CUT: f64 = 0.93;
/// An epoch that comes this much late starts a catch-up, in which most subscribers may be due at once.
const LATE_EPOCH: Duration = Duration::from_millis(100);
/// For this long, updates then leave no faster than those of the busiest usual epoch may.
const CATCH_UP: Duration = Duration::from_millis(600);
/// But at least this many a second.
const LEAST_CATCH_UP_RATE: f64 = 2000.0;
/// A link that has been full counts as tight until the rate has recovered to this delay.
const TIGHT_DELAY: Duration = Duration::from_millis(40);
/// A wait for the processor that subscribers need not hear of. A busy worker has this much in every epoch.
const USUAL_SOJOURN: Duration = Duration::from_millis(80);
/// A delay above this leaves too little of a quarter second for the exchange and the network.
const SHED_DELAY: Duration = Duration::from_millis(180);
/// If it lasts this long with nobody admitted and pieces held back, the relay has too many subscribers.
const SHED_AFTER: Duration = Duration::from_secs(3);
/// Few, since each then spends many seconds' worth of packets on finding another relay.
const SHED_PER_SECOND: f64 = 0.03;
/// The most that are shed while it lasts. If that does not help, the relay's traffic is not the cause.
const MAX_SHED: f64 = 0.5;
/// The delay is that of the busiest epoch in this long, which takes in a peak of `ALIGNED` queries.
const PEAK_MEMORY: Duration = Duration::from_millis(1100);

/// One worker's share of the link.
pub(crate) struct Congestion {
    pub gauge: Gauge,
    /// Updates a second. Infinite until the link has been full.
    rate: f64,
    /// A little below the rate at which the link last filled.
    safe_rate: f64,
    cut_at: Instant,
    full_since: Option<Instant>,
    /// Whether the link has stayed full after a cut, since the rate was last unlimited.
    confirmed: bool,
    /// Updates since the last reading.
    sent: usize,
    /// How many updates were waiting as each recent epoch began.
    queues: VecDeque<(Instant, usize)>,
    /// How long the rate makes the last of a busy epoch's updates wait.
    delay: Duration,
    sojourn: Sojourn,
    epoch: Duration,
    last_epoch_at: Instant,
    catching_up_until: Instant,
    /// How long the updates of a catch-up will take.
    backlog: Duration,
    /// When the delay passed [`SHED_DELAY`], and the worker's connections then.
    over_since: Option<(Instant, usize)>,
}

impl Congestion {
    pub fn new(epoch: Duration, now: Instant) -> Self {
        Self {
            gauge: Gauge::new(now),
            rate: f64::INFINITY,
            safe_rate: 0.0,
            cut_at: now,
            full_since: None,
            confirmed: false,
            sent: 0,
            queues: VecDeque::new(),
            delay: Duration::ZERO,
            sojourn: Sojourn::default(),
            epoch,
            last_epoch_at: now,
            catching_up_until: now - CATCH_UP,
            backlog: Duration::ZERO,
            over_since: None,
        }
    }

    /// Notes that `updates` wait as an epoch begins, and returns the least time from one to the next.
    pub fn begin_epoch(&mut self, updates: usize, now: Instant) -> Duration {
        self.gauge.begin_epoch(updates);
        let late = now - std::mem::replace(&mut self.last_epoch_at, now) > self.epoch + LATE_EPOCH;
        // A feed that always comes in clumps gets spells without, in which its clumps become the usual peak.
        if late && now > self.catching_up_until + CATCH_UP {
            self.catching_up_until = now + CATCH_UP;
        }
        let catching_up = now < self.catching_up_until;
        if !catching_up {
            while self.queues.pop_front_if(|(at, _)| now - *at > PEAK_MEMORY).is_some() {}
            self.queues.push_back((now, updates));
        }
        let peak = self.queues.iter().map(|(_, updates)| *updates).fold(1, usize::max) as f64;
        let longest = if self.confirmed { MAX_DELAY } else { MAX_DOUBTFUL_DELAY };
        self.rate = self.rate.max(peak / longest.as_secs_f64());
        self.delay = Duration::from_secs_f64(peak / self.rate);
        if self.delay < NEGLIGIBLE_DELAY && self.full_since.is_none() {
            (self.rate, self.confirmed) = (f64::INFINITY, false);
        }
        let mut rate = self.rate;
        self.backlog = Duration::ZERO;
        if catching_up {
            rate = rate.min((peak / MAX_DOUBTFUL_DELAY.as_secs_f64()).max(LEAST_CATCH_UP_RATE));
            self.backlog = Duration::from_secs_f64(updates as f64 / rate);
        }
        self.sojourn.begin_epoch(updates, now + self.backlog);
        Duration::from_secs_f64(1.0 / rate)
    }

    pub fn sent_burst(&mut self, updates: usize, now: Instant) {
        self.sent += updates;
        self.sojourn.sent(updates, now);
    }

    /// Reads the gauge if it is time, and says how many of the worker's `connections` to send away.
    pub fn adapt(&mut self, connections: usize, now: Instant) -> usize {
        let Some(Reading { full, loss, passed }) = self.gauge.read(now) else { return 0 };
        let used = std::mem::take(&mut self.sent).max(1) as f64 / passed.as_secs_f64();
        let was_full = self.full_since.is_some();
        self.full_since = full.then(|| self.full_since.unwrap_or(now));
        // A link that is known to be tight gets no benefit of the doubt.
        let lasts = self.full_since.is_some_and(|since| now - since >= CUT_TAKES || self.delay >= JOIN_DELAY);
        self.confirmed |= lasts;
        if full && now - self.cut_at < CUT_TAKES && !(lasts && loss >= HEAVY_LOSS) {
            // It tells of packets that left before the last cut.
        } else if full {
            // It is between the pace of the bursts and the mean rate that the link's capacity lies.
            let failed = (self.rate.min(UNPACED * used) * self.rate.min(used)).sqrt();
            if !was_full {
                self.safe_rate = CUT * failed.max(self.safe_rate);
            }
            let mut rate = failed * (CUT - loss * PACKETS_PER_REPAIR).max(DEEPEST_CUT);
            if !lasts && self.rate.is_finite() {
                let harmless = self.rate * self.delay.div_duration_f64(MAX_DOUBTFUL_DELAY);
                rate = rate.max(harmless.min(self.rate * DOUBTFUL_CUT));
            }
            (self.rate, self.cut_at) = (rate, now);
        } else {
            let probing = PROBING * (now - self.cut_at).as_secs_f64();
            let growth = if self.rate < self.safe_rate { RECOVERY.max(probing) } else { probing };
            self.rate *= 1.0 + growth * passed.as_secs_f64();
        }

        // A rate that is recovering will shorten the delay by itself.
        let over = self.delay() > SHED_DELAY && (full || self.rate >= self.safe_rate);
        self.over_since = over.then(|| self.over_since.unwrap_or((now, connections)));
        let Some((_, before)) = self.over_since.filter(|(since, _)| now - *since >= SHED_AFTER) else {
            return 0;
        };
        let most = connections.saturating_sub((before as f64 * (1.0 - MAX_SHED)) as usize);
        most.min((connections as f64 * SHED_PER_SECOND * passed.as_secs_f64()).ceil() as usize)
    }

    /// How long the last of a busy epoch's updates waits, but for a bad moment.
    pub fn delay(&self) -> Duration {
        let longest = if self.sojourn.has_lasted() { Duration::MAX } else { MAX_DOUBTFUL_DELAY };
        self.delay.max(self.sojourn.usual.min(longest))
    }

    /// What subscribers should allow for. A catch-up is the feed's doing, and so counts only here.
    #[inline]
    pub fn announced_delay(&self) -> Duration {
        let sojourn = Some(self.sojourn.usual).filter(|usual| *usual > USUAL_SOJOURN);
        self.backlog.max(self.delay).max(sojourn.unwrap_or_default())
    }

    /// How long no epoch has come.
    pub fn quiet_for(&self, now: Instant) -> Duration {
        now - self.last_epoch_at
    }

    /// Whether the link is full, is taken by a catch-up, or is known to have little room.
    pub fn is_tight(&self) -> bool {
        self.full_since.is_some() || self.backlog > JOIN_DELAY || (self.confirmed && self.delay > TIGHT_DELAY)
    }

    /// Whether the link sets the pace.
    pub fn is_paced(&self) -> bool {
        !self.delay.is_zero()
    }

    /// Whether pieces should leave more of the link to live updates.
    pub fn is_full(&self) -> bool {
        (self.full_since.is_some() && self.confirmed) || self.delay > SHED_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;
    use crate::admission::{Admission, Class, Pressure};

    const EPOCH: Duration = Duration::from_millis(100);

    /// A worker whose subscribers are all due every epoch, on a link that drops what it cannot carry.
    struct World {
        link: Congestion,
        now: Instant,
        subscribers: usize,
    }

    impl World {
        fn new(subscribers: usize) -> Self {
            let now = Instant::now();
            Self { link: Congestion::new(EPOCH, now), now, subscribers }
        }

        /// Runs with `capacity` packets a second and some `loss` besides. Returns the share that was lost.
        fn run(&mut self, seconds: usize, capacity: f64, loss: f64) -> f64 {
            let (mut all_sent, mut all_lost) = (0.0, 0.0);
            for _ in 0..10 * seconds {
                self.now += EPOCH;
                let gap = self.link.begin_epoch(self.subscribers, self.now);
                let sent = EPOCH.div_duration_f64(gap).min(self.subscribers as f64);
                let lost = (sent - capacity * EPOCH.as_secs_f64()).max(sent * loss);
                self.link.sent_burst(sent as usize, self.now);
                self.link.gauge.add_packets(sent as u32, lost as u32);
                self.subscribers -= self.link.adapt(self.subscribers, self.now);
                (all_sent, all_lost) = (all_sent + sent, all_lost + lost);
            }
            all_lost / all_sent
        }

        fn admits(&self) -> [bool; 2] {
            let (admission, delay) = (Admission::new(Limits::default(), 20_000), self.link.delay());
            [Class::Join, Class::Resume]
                .map(|class| admission.bear(class, Pressure { delay, ..Pressure::default() }).is_ok())
        }
    }

    #[test]
    fn the_losses_of_a_working_network_change_nothing() {
        let mut world = World::new(1000);
        world.run(60, 1e6, 0.02);
        assert_eq!((world.link.delay(), world.admits()), (Duration::ZERO, [true, true]));
    }

    #[test]
    fn bad_moments_refuse_nobody() {
        let mut world = World::new(1000);
        world.run(2, 1e6, 0.0);
        for second in 0..60 {
            world.link.gauge.add_packets(0, if second % 3 == 0 { 3000 } else { 0 });
            world.run(1, 1e6, 0.0);
            assert!(world.admits() == [true, true] && !world.link.is_full());
        }
    }

    #[test]
    fn a_link_a_little_too_small_delays_and_refuses_and_keeps_everyone() {
        let mut world = World::new(1000);
        world.run(5, 8000.0, 0.0);
        assert!(world.run(120, 8000.0, 0.0) < 0.01);
        assert_eq!((world.subscribers, world.admits()[0]), (1000, false));
        world.run(60, 1e6, 0.0);
        assert_eq!((world.link.delay(), world.admits()), (Duration::ZERO, [true, true]));
    }

    #[test]
    fn a_link_far_too_small_sheds_until_the_rest_wait_little() {
        let mut world = World::new(1000);
        world.run(120, 4000.0, 0.0);
        assert!((450..720).contains(&world.subscribers), "{}", world.subscribers);
        assert!(world.run(60, 4000.0, 0.0) < 0.01);
    }

    #[test]
    fn losses_that_shedding_does_not_cure_cost_half_at_most() {
        let mut world = World::new(1000);
        world.run(300, 1e6, 0.1);
        assert_eq!((world.subscribers, world.admits()), (500, [false, false]));
    }

    #[test]
    fn a_worker_short_of_processor_says_so_and_refuses_but_not_after_one_pause() {
        let mut world = World::new(1000);
        let serve = |world: &mut World, takes| {
            world.now += EPOCH;
            world.link.begin_epoch(1000, world.now);
            world.link.sent_burst(1000, world.now + Duration::from_millis(takes));
        };
        [40, 40, 40, 300, 40].into_iter().for_each(|takes| serve(&mut world, takes));
        assert_eq!(world.admits(), [true, true]);
        (0..20).for_each(|_| serve(&mut world, 200));
        assert_eq!((world.admits(), world.link.announced_delay().as_millis() / 10), ([false, false], 19));
    }

    #[test]
    fn half_a_second_without_processor_is_announced_and_refuses_nobody() {
        let mut world = World::new(1000);
        let mut announced = Duration::ZERO;
        for takes in [400; 6].into_iter().chain([40; 20]) {
            world.now += EPOCH;
            world.link.begin_epoch(1000, world.now);
            world.link.sent_burst(1000, world.now + Duration::from_millis(takes));
            assert_eq!(world.admits(), [true, true]);
            announced = announced.max(world.link.announced_delay());
        }
        assert!(announced > SHED_DELAY);
    }

    #[test]
    fn after_a_stall_everyone_is_served_no_faster_than_a_usual_epoch_was() {
        let mut world = World::new(900);
        world.run(2, 1e6, 0.0);
        let gap = world.link.begin_epoch(3000, world.now + 5 * EPOCH);
        assert_eq!((gap.as_micros(), world.link.announced_delay().as_millis()), (100, 300));
    }

    #[test]
    fn a_feed_that_comes_in_clumps_refuses_and_sheds_nobody() {
        let mut world = World::new(300);
        world.run(2, 1e6, 0.0);
        for _ in 0..50 {
            world.now += 3 * EPOCH;
            let gap = world.link.begin_epoch(900, world.now);
            world.link.sent_burst(900, world.now + gap * 900);
            assert_eq!((world.link.adapt(900, world.now), world.admits()), (0, [true, true]));
        }
    }

    #[test]
    fn scouts_that_queue_show_a_full_link_unless_they_are_few() {
        for (one_in, full) in [(4, false), (2, true)] {
            let mut world = World::new(1000);
            let queueing = |scout| Duration::from_millis(if scout % one_in == 0 { 90 } else { 40 });
            world.run(3, 1e6, 0.0);
            (0..24).for_each(|scout| world.link.gauge.add_queueing(queueing(scout)));
            world.run(1, 1e6, 0.0);
            assert_eq!(!world.link.delay().is_zero(), full);
        }
    }
}
