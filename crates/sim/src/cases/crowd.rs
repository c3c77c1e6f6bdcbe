//! A crowd that has settled on its relays, at a known share of their capacity.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tickproof_delivery::Choice;
use tickproof_market::{Burst, Market, MarketSpec};

use crate::judge::{Waits, assert_safe};
use crate::net::{End, Link, Paths, Unit};
use crate::{Mix, Trading, World, ms};

/// What holds the relays back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// Each has a core, and its link has no limit.
    None,
    /// Packets in both directions, behind a queue of 100 ms.
    Packets,
    /// The same behind 13 ms, on one link that all relays share.
    ShortQueue,
    /// Bytes outwards, behind a queue of 300 ms.
    Bytes,
    /// The same behind 100 ms, on one link that all relays share, as under `tickproof bench --link`.
    SharedBytes,
    /// Bytes outwards, with no queue and a burst of 5 ms or at least 64 KB.
    Policer,
    /// The processor.
    Processor,
}

/// The conditions of a run.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// The kind of network.
    pub paths: Paths,
    /// Whether subscribers may take datagrams, or only streams.
    pub datagrams: bool,
    /// What holds the relays back.
    pub limit: Limit,
    /// How many relays are listed.
    pub relays: usize,
    /// How many subscribers are in before the trouble.
    pub subscribers: usize,
    /// The share of capacity that they take.
    pub load: f64,
    /// How many symbols trade, each 20 times a second on average.
    pub symbols: u32,
    /// Decides all else.
    pub seed: u64,
}

/// A world with a crowd in it.
pub struct Crowd {
    /// The run.
    pub world: World,
    /// Its conditions.
    pub setup: Setup,
    /// The packets, bytes and seconds of a processor that it takes in a second, undisturbed.
    pub demand: [f64; 3],
    /// Draws its queries.
    pub mix: Mix,
}

impl Crowd {
    /// When the trouble starts: at the end of an epoch in which `ALIGNED` queries are due.
    pub const SETTLED_AT: Duration = ms(13_700);

    /// Lets the crowd join, measures what it takes, and sets the limit from that.
    pub fn settle(setup: Setup) -> Self {
        Self::settle_in(setup, |_| {})
    }

    /// The same, with three times the trades from a second before the trouble until two seconds after.
    pub fn settle_before_burst(setup: Setup) -> Self {
        let (at, lasts) = (Self::SETTLED_AT - ms(1000), ms(3000));
        let burst = Burst { at, lasts, factor: 3.0, symbol_rank: None, price_move: 0.002 };
        Self::settle_in(setup, |world| world.exchange.trading = Trading::Market(market(setup, vec![burst])))
    }

    /// The same, in a world that `prepare` has seen before anybody joined.
    pub fn settle_in(setup: Setup, prepare: impl FnOnce(&mut World)) -> Self {
        let market = market(setup, Vec::new());
        let mut world = World::new(setup.paths, setup.relays, setup.seed);
        world.exchange.trading = Trading::Market(market.clone());
        (world.options.choice, world.options.datagrams) = (Choice::Spread, setup.datagrams);
        prepare(&mut world);
        world.run(5000);
        let mut crowd = Self { world, setup, demand: [0.0; 3], mix: Mix::new(market) };
        crowd.join(setup.subscribers, 2000);
        crowd.world.run(2000);
        let before = crowd.usage();
        crowd.world.run(2000);
        let after = crowd.usage();
        crowd.demand = [0, 1, 2].map(|kind| (after[kind] - before[kind]) / 2.0);
        crowd.limit(crowd.demand.map(|demand| demand / setup.load));
        crowd.world.run((Self::SETTLED_AT - crowd.world.now()).as_millis() as u64);
        crowd
    }

    /// The numbers of those who were in before the trouble.
    pub fn settled(&self) -> Range<usize> {
        0..self.setup.subscribers
    }

    /// Lets `count` more join evenly over so many milliseconds, and returns their numbers.
    pub fn join(&mut self, count: usize, milliseconds: u64) -> Range<usize> {
        let first = self.world.users.len();
        for passed in 1..=milliseconds as usize {
            while self.world.users.len() < first + count * passed / milliseconds as usize {
                let query = self.mix.draw(&mut self.world.random);
                self.world.join(&[query]);
            }
            self.world.run(1);
        }
        first..first + count
    }

    /// The waits of those who were in before the trouble, over the next so many milliseconds.
    pub fn waits(&mut self, milliseconds: u64) -> Waits {
        let span = self.watch(milliseconds);
        assert_safe(&self.world);
        Waits::of(&self.world, span, self.settled())
    }

    /// Those of them whom a relay of these served last.
    pub fn served_by(&self, relays: Range<usize>) -> Vec<usize> {
        self.settled()
            .filter(|user| self.world.users[*user].relay().is_some_and(|relay| relays.contains(&relay)))
            .collect()
    }

    /// Lets so many milliseconds pass and one second more, and returns the span without that second.
    pub fn watch(&mut self, milliseconds: u64) -> Range<Duration> {
        let start = self.world.now();
        self.world.run(milliseconds + 1000);
        start..start + ms(milliseconds)
    }

    /// The packets, bytes and processor's seconds that all relays have taken.
    pub fn usage(&self) -> [f64; 3] {
        let lines = || self.world.net.lines.iter();
        [
            lines()
                .map(|line| line.packets[End::User as usize] + line.packets[End::Relay as usize])
                .sum::<u64>() as f64,
            lines().map(|line| line.bytes).sum::<u64>() as f64,
            self.world.relays.iter().map(|relay| relay.processor.used).sum::<Duration>().as_secs_f64(),
        ]
    }

    fn limit(&mut self, capacity: [f64; 3]) {
        let World { net, relays, .. } = &mut self.world;
        let [packets, bytes, cores] = capacity.map(|all| all / relays.len() as f64);
        for (number, relay) in relays.iter_mut().enumerate() {
            let link = match self.setup.limit {
                Limit::None => continue,
                Limit::Processor => {
                    relay.processor.cores = cores;
                    continue;
                }
                Limit::ShortQueue | Limit::SharedBytes if number > 0 => {
                    net.lines[number].link = net.lines[0].link;
                    continue;
                }
                Limit::ShortQueue => Link::queueing(Unit::Packets, capacity[0], ms(13)),
                Limit::Packets => Link::queueing(Unit::Packets, packets, ms(100)),
                Limit::Bytes => Link::queueing(Unit::Bytes, bytes, ms(300)),
                Limit::SharedBytes => Link::queueing(Unit::Bytes, capacity[1], ms(100)),
                Limit::Policer => Link::policing(bytes, (bytes * 0.005).max(64e3)),
            };
            net.lines[number].link = Some(net.add_link(link));
        }
    }
}

fn market(Setup { symbols, seed, .. }: Setup, burst: Vec<Burst>) -> Arc<Market> {
    let spec = MarketSpec { rate: 20 * u64::from(symbols), symbols, burst, ..MarketSpec::default() };
    Arc::new(Market::new(&spec, seed).expect("the market is sound"))
}
