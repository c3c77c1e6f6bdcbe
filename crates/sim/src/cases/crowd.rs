//! A crowd that has settled on its relays, at a known share of their capacity.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tickproof_delivery::Choice;
use tickproof_market::{Burst, Market, MarketSpec};

use super::audience::Audience;
use super::{Bottleneck, Setup};
use crate::judge::Waits;
use crate::net::{Link, Unit};
use crate::{EPOCH, Mix, Trading, World, ms};

/// How long a crowd calms down or is measured, and how long so many of it take to join.
const STAGE_MS: u64 = 2000;
const STAGE_JOINERS: usize = 3000;
/// How long the crowd then has to get used to its bottleneck. That ends with an epoch in which `ALIGNED` queries are due.
const LIMITED_MS: u64 = 2700;
/// How much longer an audience calms down, since each browser dials a standby, and how long it is then measured for.
const AUDIENCE_MS: [u64; 2] = [2000, 5000];

/// A world with a crowd in it.
pub struct Crowd {
    /// The run.
    pub world: World,
    /// Its conditions.
    pub setup: Setup,
    /// What it takes in a second, undisturbed.
    pub demand: Usage,
    /// Draws its queries.
    pub mix: Mix,
    audience: Option<Audience>,
    /// When the trouble starts.
    pub settled_at: Duration,
    /// How many refusals each relay had sent by then.
    earlier_refusals: Vec<u64>,
}

/// What all relays take together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Packets in both directions.
    pub packets: f64,
    /// Those of the [ninth](Crowd::ninth).
    pub packets_of_ninth: f64,
    /// Bytes outwards.
    pub bytes: f64,
    /// Seconds of a core.
    pub core_s: f64,
}

impl Crowd {
    /// Lets the crowd join, measures what it takes, and sizes the bottleneck from that.
    pub fn settle(setup: Setup) -> Self {
        let history_ms = 1000 * setup.history_s;
        let joining_ms = STAGE_MS * setup.subscribers.div_ceil(STAGE_JOINERS).max(1) as u64;
        let measuring_ms = if setup.is_audience { AUDIENCE_MS.iter().sum() } else { 0 };
        let settled_at =
            ms(history_ms + joining_ms + measuring_ms + (1 + setup.steps) * STAGE_MS + LIMITED_MS);
        let market = market(setup, settled_at);
        let mut world = World::new(setup.paths, setup.relays, setup.seed);
        world.exchange.trading = Trading::Market(market.clone());
        world.options.choice = Choice::Spread;
        world.set_transport(setup.transport);
        (setup.prepare)(&mut world);
        (0..setup.relays).for_each(|relay| world.conduct(relay).withholds_quotes = !setup.has_quotes);
        // Like a relay's own, the demand is what the crowd takes while no result is merged or lingers. That of an
        // audience is what it really takes.
        (0..setup.relays).for_each(|relay| world.conduct(relay).has_slow_clock = !setup.is_audience);
        world.run(history_ms);
        let audience = setup.is_audience.then(|| Audience::new(market.clone()));
        let (mix, demand) = (Mix::new(market, ms(history_ms)), Usage::default());
        let mut crowd =
            Self { world, setup, demand, mix, audience, settled_at, earlier_refusals: Vec::new() };
        match &mut crowd.audience {
            Some(audience) => audience.seat(&mut crowd.world, setup.subscribers, joining_ms),
            None => _ = crowd.join(setup.subscribers, joining_ms),
        }
        crowd.run(STAGE_MS);
        let work = setup.is_audience.then(|| crowd.measure_each());
        for step in 1..=setup.steps {
            let usage = crowd.measure(STAGE_MS);
            // Later on, the bottleneck may already disturb the crowd.
            if step <= setup.steps.div_ceil(2) && work.is_none() {
                crowd.demand = usage;
            }
            if step == setup.steps.div_ceil(2) {
                (0..setup.relays).for_each(|relay| crowd.world.conduct(relay).has_slow_clock = false);
            }
            crowd.limit(setup.load * step as f64 / setup.steps as f64);
            if setup.is_even {
                crowd.even_out(work.clone().unwrap_or_else(|| crowd.results_of_each()));
            }
        }
        crowd.run(LIMITED_MS);
        crowd.earlier_refusals = crowd.world.relays.iter().map(|relay| relay.stats().refused).collect();
        crowd
    }

    /// Lets so many milliseconds pass, in which members of an audience leave and are replaced.
    pub fn run(&mut self, milliseconds: u64) {
        match &mut self.audience {
            Some(audience) => audience.run(&mut self.world, milliseconds),
            None => self.world.run(milliseconds),
        }
    }

    /// The numbers of those who were in before the trouble.
    pub fn settled(&self) -> Range<usize> {
        0..self.setup.subscribers
    }

    /// Those of them who may share a small gateway.
    pub fn ninth(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        self.settled().step_by(9)
    }

    /// Those of them whom a relay of these served last.
    pub fn served_by(&self, relays: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let relays = Vec::from_iter(relays);
        self.settled()
            .filter(|user| self.world.users[*user].relay().is_some_and(|relay| relays.contains(&relay)))
            .collect()
    }

    /// The refusals that relays have sent since the trouble began, if none has restarted. They include those that no
    /// application hears of, because its home serves it.
    pub fn refusals(&self) -> usize {
        let counts = self.world.relays.iter().map(|relay| relay.stats().refused).zip(&self.earlier_refusals);
        counts.map(|(now, earlier)| (now - earlier) as usize).sum()
    }

    /// How many of these have been refused since the trouble began.
    pub fn refused(&self, users: impl IntoIterator<Item = usize>) -> usize {
        users.into_iter().filter(|user| self.world.users[*user].was_refused_since(self.settled_at)).count()
    }

    /// How many of these have turned stale since then.
    pub fn staled(&self, users: &[usize]) -> usize {
        users
            .iter()
            .filter(|user| self.world.users[**user].stales(0).iter().any(|at| *at > self.settled_at))
            .count()
    }

    /// How long each of these waited for its first result.
    pub fn first_waits(&self, users: impl IntoIterator<Item = usize>) -> Vec<Duration> {
        users.into_iter().map(|user| self.world.users[user].queries[0].first_wait()).collect()
    }

    /// Lets `count` more join evenly over so many milliseconds, and returns their numbers.
    pub fn join(&mut self, count: usize, milliseconds: u64) -> Range<usize> {
        let queries =
            Vec::from_iter((0..count).map(|_| (self.setup.query)(&self.mix, &mut self.world.random)));
        self.join_with(&queries, milliseconds)
    }

    /// The same, with one for each of these queries.
    pub fn join_with(&mut self, queries: &[String], milliseconds: u64) -> Range<usize> {
        let first = self.world.users.len();
        let joined = |passed: u64| queries.len() * passed as usize / milliseconds as usize;
        for passed in 0..milliseconds {
            queries[joined(passed)..joined(passed + 1)]
                .iter()
                .for_each(|query| _ = self.world.join(&[query]));
            self.world.run(1);
        }
        first..first + queries.len()
    }

    /// Cuts every subscriber off, or lets it through: towards the relays, and from them.
    pub fn set_cut(&mut self, up: bool, down: bool) {
        self.world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (up, down));
    }

    /// The waits of those who were in before the trouble, over the next so many milliseconds.
    pub fn waits(&mut self, milliseconds: u64) -> Waits {
        let span = self.watch(milliseconds);
        Waits::of(&self.world, span, self.settled())
    }

    /// Lets so many milliseconds pass and one second more, and returns the span without that second.
    pub fn watch(&mut self, milliseconds: u64) -> Range<Duration> {
        let start = self.world.now();
        self.run(milliseconds + 1000);
        start..start + ms(milliseconds)
    }

    /// What the relays have taken so far.
    pub fn usage(&self) -> Usage {
        let World { net, relays, .. } = &self.world;
        Usage {
            packets: net.lines.iter().flat_map(|line| line.packets).sum::<u64>() as f64,
            packets_of_ninth: self.ninth().map(|user| net.accesses[user].packets).sum::<u64>() as f64,
            bytes: net.lines.iter().map(|line| line.bytes).sum::<u64>() as f64,
            core_s: relays.iter().map(|relay| relay.processor.used).sum::<Duration>().as_secs_f64(),
        }
    }

    /// Lets so many milliseconds pass, and says what the relays took in the average second, rebuilding left out.
    fn measure(&mut self, milliseconds: u64) -> Usage {
        let before = self.usage();
        self.run(milliseconds);
        let after = self.usage();
        let rebuilding = self.world.relays.iter().map(|relay| relay.rebuild_cost);
        let rate = |of: fn(Usage) -> f64| (of(after) - of(before)) / ms(milliseconds).as_secs_f64();
        Usage {
            packets: rate(|usage| usage.packets),
            packets_of_ninth: rate(|usage| usage.packets_of_ninth),
            bytes: rate(|usage| usage.bytes),
            core_s: rate(|usage| usage.core_s) - rebuilding.sum::<Duration>().div_duration_f64(EPOCH),
        }
    }

    /// Sets the demand of an audience, whose queries differ too much for a short look, and gives each relay's work.
    fn measure_each(&mut self) -> Vec<f64> {
        let used = |it: &Self| Vec::from_iter(it.world.relays.iter().map(|relay| relay.processor.used));
        self.run(AUDIENCE_MS[0]);
        let before = used(self);
        self.demand = self.measure(AUDIENCE_MS[1]);
        used(self).into_iter().zip(before).map(|(after, before)| (after - before).as_secs_f64()).collect()
    }

    fn results_of_each(&self) -> Vec<f64> {
        let mut results = vec![0.0; self.world.relays.len()];
        for user in &self.world.users {
            user.relay().inspect(|relay| results[*relay] += 1.0 / f64::from(user.queries[0].step));
        }
        results
    }

    /// Sizes each relay's bottleneck in proportion to its `work`.
    fn even_out(&mut self, work: Vec<f64>) {
        let World { net, relays, .. } = &mut self.world;
        let (mean, have_own_links) =
            (work.iter().sum::<f64>() / relays.len() as f64, net.links.len() == relays.len());
        for (number, relay) in relays.iter_mut().enumerate().filter(|(number, _)| work[*number] > 0.0) {
            let size = work[number] / mean;
            (relay.processor.cores, relay.rebuild_cost) =
                (relay.processor.cores * size, relay.rebuild_cost.mul_f64(size));
            if have_own_links {
                net.links[number].rate *= size;
            }
        }
    }

    fn limit(&mut self, load: f64) {
        let (Setup { bottleneck, relays, .. }, demand, ninth) = (self.setup, self.demand, self.ninth());
        if let Some(rebuilding) = bottleneck.rebuilding() {
            let cores = demand.core_s / relays as f64 / (1.0 - rebuilding);
            for relay in &mut self.world.relays {
                (relay.processor.cores, relay.rebuild_cost) =
                    (cores / load, EPOCH.mul_f64(cores * rebuilding));
            }
        }
        let (net, packets, bytes) = (&mut self.world.net, demand.packets / load, demand.bytes / load);
        let [own_packets, own_bytes] = [packets, bytes].map(|all| all / relays as f64);
        let link = match bottleneck {
            Bottleneck::Nothing | Bottleneck::Processor | Bottleneck::Rebuilding => return,
            Bottleneck::Packets => Link::queueing(Unit::Packets, own_packets, ms(100)),
            Bottleneck::ShortQueue => Link::queueing(Unit::Packets, packets, ms(13)),
            Bottleneck::Bytes => Link::queueing(Unit::Bytes, own_bytes, ms(300)),
            Bottleneck::SharedBytes => Link::queueing(Unit::Bytes, bytes, ms(100)),
            Bottleneck::Policer => Link::policing(own_bytes, (own_bytes * 0.005).max(64e3)),
            Bottleneck::Gateway(queue_ms) | Bottleneck::RebuildingAndGateway(queue_ms) => {
                Link::queueing(Unit::Packets, packets, ms(queue_ms))
            }
            Bottleneck::SmallGateway(queue_ms) => {
                Link::queueing(Unit::Packets, demand.packets_of_ninth / load, ms(queue_ms))
            }
        };
        net.links.clear();
        let first = Some(net.add_link(link.clone()));
        match bottleneck {
            Bottleneck::ShortQueue | Bottleneck::SharedBytes => {
                net.lines.iter_mut().for_each(|line| line.link = first)
            }
            Bottleneck::Gateway(_) | Bottleneck::RebuildingAndGateway(_) => {
                net.accesses.iter_mut().for_each(|access| access.link = first);
            }
            Bottleneck::SmallGateway(_) => ninth.for_each(|user| net.accesses[user].link = first),
            _ => {
                net.lines[0].link = first;
                (1..relays).for_each(|relay| net.lines[relay].link = Some(net.add_link(link.clone())));
            }
        }
    }
}

fn market(setup: Setup, settled_at: Duration) -> Arc<Market> {
    let burst = Burst {
        at: settled_at - ms(1000),
        lasts: ms(3000),
        factor: 3.0,
        symbol_rank: None,
        price_move: 0.002,
    };
    let spec = MarketSpec {
        rate: setup.trades_per_symbol * u64::from(setup.symbols),
        symbols: setup.symbols,
        burst: Vec::from_iter(setup.has_burst.then_some(burst)),
        ..if setup.is_audience { Audience::market() } else { MarketSpec::default() }
    };
    Arc::new(Market::new(&spec, setup.seed).expect("the market is sound"))
}
