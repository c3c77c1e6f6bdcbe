//! The crowd of `workloads/audience.toml`, and the troubles that it should ride out on busy relays.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{QueryId, Site};
use tickproof_market::{Market, MarketSpec, Zipf};

use super::passing::LONGEST_RECOVERY;
use super::targets::{PAUSE_MS, Row};
use super::{Bottleneck, Crowd, Setup};
use crate::judge::{Score, Waits, quantile};
use crate::net::{Line, Paths};
use crate::{World, end_of, ms};

/// Six relays with 200 subscribers each, of the 10,000 or so that fill a core.
pub const AUDIENCE: Setup = Setup {
    paths: Paths::Wide,
    bottleneck: Bottleneck::Processor,
    relays: 6,
    subscribers: 1200,
    symbols: SYMBOLS,
    trades_per_symbol: 2,
    history_s: 5,
    steps: 3,
    is_even: true,
    is_audience: true,
    prepare,
    ..Setup::USUAL
};
const SYMBOLS: u32 = 5000;
const REGION_RELAYS: usize = 2;
/// How often a seat is drawn, whose subscriber may then leave.
const TURN_MS: u64 = 10;
/// The longest that a relay drains for.
const DRAIN_S: u64 = 10;
/// How long after the last restart the crowd should be evenly spread again.
const RETURN_MS: u64 = 40_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Screen {
    Watchlist,
    Figures,
    Candles,
    Alerts,
    Trades,
    Board,
    LongList,
}

struct Group {
    screen: Screen,
    share: f64,
    queries: usize,
    mean_stay_s: f64,
    /// Which symbols it asks for.
    interest: Zipf,
}

/// Seats, whose subscribers leave and are replaced.
pub(super) struct Audience {
    market: Arc<Market>,
    groups: [Group; 7],
    /// The subscriber in each.
    seats: Vec<usize>,
}

/// Each region has two relays. They mark few packets, since echoes would be a tenth of so small a relay's load, and one
/// that it sheds under pressure.
fn prepare(world: &mut World) {
    let relays = world.relays.len();
    let site = |relay: usize| {
        let region = format!("region-{}", relay / REGION_RELAYS).parse().ok();
        (Line::address(relay).to_string(), Site { region, ..Site::default() })
    };
    world.options.relays = World::listed(0..relays).with_sites(&(0..relays).map(site).collect());
    for relay in 0..relays {
        world.relays[relay].limits.marks_per_second = 3;
        world.kill(relay);
        world.restart(relay);
    }
}

impl Audience {
    pub fn market() -> MarketSpec {
        MarketSpec { zipf: 1.1, ticks_per_second: 6.0, ..MarketSpec::default() }
    }

    pub fn new(market: Arc<Market>) -> Self {
        let groups = [
            (Screen::Watchlist, 0.45, 2, 375.0, 0, 1.1),
            (Screen::Figures, 0.2, 4, 127.0, 0, 1.3),
            (Screen::Candles, 0.15, 3, 375.0, 0, 1.2),
            (Screen::Alerts, 0.12, 4, f64::INFINITY, 9, 1.0),
            (Screen::Trades, 0.05, 1, 95.0, 299, 0.6),
            (Screen::Board, 0.02, 1, 160.0, 0, 1.0),
            (Screen::LongList, 0.01, 1, f64::INFINITY, 0, 0.8),
        ];
        let groups = groups.map(|(screen, share, queries, mean_stay_s, first_rank, zipf)| Group {
            screen,
            share,
            queries,
            mean_stay_s,
            interest: Zipf::new(first_rank..SYMBOLS, zipf),
        });
        Self { market, groups, seats: Vec::new() }
    }

    /// Fills `count` seats evenly over so many milliseconds.
    pub fn seat(&mut self, world: &mut World, count: usize, milliseconds: u64) {
        for passed in 1..=milliseconds as usize {
            while self.seats.len() < count * passed / milliseconds as usize {
                self.seats.push(self.join(world, self.seats.len()));
            }
            world.run(1);
        }
    }

    pub fn run(&mut self, world: &mut World, milliseconds: u64) {
        for _ in 0..milliseconds / TURN_MS {
            let seat = world.random.below(self.seats.len() as u64) as usize;
            let drawn_every_s = ms(TURN_MS).as_secs_f64() * self.seats.len() as f64;
            if world.random.fraction() < drawn_every_s / self.group(seat).mean_stay_s {
                let leaver = self.seats[seat];
                (0..self.group(seat).queries as u32).for_each(|id| world.unsubscribe(leaver, QueryId(id)));
                self.seats[seat] = self.join(world, seat);
            }
            world.run(TURN_MS);
        }
        world.run(milliseconds % TURN_MS);
    }

    /// Any run of seats has about the groups' shares.
    fn group(&self, seat: usize) -> &Group {
        let mut left = ((seat as f64 + 0.5) * 3f64.sqrt()).fract();
        let is_reached = |group: &&Group| {
            left -= group.share;
            left < 0.0
        };
        self.groups.iter().find(is_reached).unwrap_or(&self.groups[0])
    }

    fn join(&self, world: &mut World, seat: usize) -> usize {
        let group = self.group(seat);
        let queries = Vec::from_iter((0..group.queries).map(|_| self.query(group, world)));
        world.join(&queries)
    }

    fn query(&self, group: &Group, world: &mut World) -> String {
        let (now_ms, random) = (world.now().as_millis() as i64, &mut world.random);
        let (rank, [first, second, third]) = (group.interest.draw(random), [(); 3].map(|()| random.word()));
        let pick = |draw: u64, options: &[&'static str]| options[draw as usize % options.len()];
        let one = format!("FROM trades WHERE symbol = '{}'", self.market.name(rank));
        let mut list = |least, most| {
            let (count, mut ranks) = (random.between(least, most) as usize, BTreeSet::new());
            while ranks.len() < count {
                (group.interest.draw(random)..SYMBOLS).find(|rank| ranks.insert(*rank));
            }
            let names = Vec::from_iter(ranks.iter().map(|rank| format!("'{}'", self.market.name(*rank))));
            format!("FROM trades WHERE symbol IN ({}) GROUP BY symbol WINDOW 24h", names.join(", "))
        };
        match group.screen {
            Screen::Watchlist => {
                let columns = pick(first, &["close", "open, close", "open, close, volume"]);
                format!("SELECT symbol, {columns} {} EVERY 1s", list(3, 25))
            }
            Screen::Figures => {
                let columns = pick(first, &["open, high, low, close, volume", "high, low", "vwap, volume"]);
                let (window, step) =
                    (pick(second, &["1m", "5m", "24h"]), pick(third, &["500ms", "1s", "1s"]));
                format!("SELECT {columns} {one} WINDOW {window} EVERY {step}")
            }
            Screen::Candles => {
                let window = pick(first, &["1s", "1m"]);
                format!("SELECT open, high, low, close, volume {one} WINDOW {window} EVERY 1s ALIGNED")
            }
            Screen::Alerts => {
                let price = self.market.price(rank, now_ms, random.within(-0.08, -0.012));
                format!("SELECT * {one} AND price < {price} WINDOW 1m")
            }
            Screen::Trades => format!("SELECT * {one} WINDOW 30s EVERY 500ms"),
            Screen::Board => {
                "SELECT symbol, close, volume FROM trades GROUP BY symbol WINDOW 1m EVERY 5s".into()
            }
            Screen::LongList => {
                format!("SELECT symbol, open, high, low, close {} EVERY 2s ALIGNED", list(80, 200))
            }
        }
    }
}

/// Each trouble at the share of the processors at which it should be ridden out.
pub fn rows() -> Vec<Row> {
    let at = |load| Setup { load, ..AUDIENCE };
    let in_burst = |load, relays| Setup { has_burst: true, relays, subscribers: 200 * relays, ..at(load) };
    vec![
        Row::new("one of three regions is lost at 65%", in_burst(0.65, 6), lose_region),
        Row::new("one of four regions is lost at 70%", in_burst(0.7, 8), lose_region),
        Row::new("everybody is cut off for 5 s at 60%", at(0.6), cut),
        Row::new("every relay restarts in turn at 70%", at(0.7), restart_in_turn),
    ]
}

/// Those who have not left. What a subscriber was owed when it left does not count.
fn stayers(world: &World) -> impl Iterator<Item = usize> + Clone {
    (0..world.users.len()).filter(|user| world.users[*user].queries[0].until.is_none())
}

/// The relays of the region whose load is nearest to an even share, as that of thousands of subscribers would be.
fn usual_region(world: &World) -> Range<usize> {
    let regions = world.relays.chunks(REGION_RELAYS);
    let cores = Vec::from_iter(regions.map(|all| all.iter().map(|it| it.processor.cores).sum::<f64>()));
    let error = |region: &usize| (cores[*region] - cores.iter().sum::<f64>() / cores.len() as f64).abs();
    let region = (0..cores.len()).min_by(|one, other| error(one).total_cmp(&error(other))).unwrap_or(0);
    region * REGION_RELAYS..(region + 1) * REGION_RELAYS
}

/// A region falls silent, and the feed pauses. The others' subscribers are judged from a second later.
pub fn lose_region(crowd: &mut Crowd, score: &mut Score) {
    let (start, lost) = (crowd.settled_at, usual_region(&crowd.world));
    let displaced = crowd.served_by(lost.clone());
    lost.for_each(|relay| crowd.world.switch_off(relay));
    crowd.world.exchange.down = true;
    crowd.run(PAUSE_MS);
    crowd.world.exchange.down = false;
    let end = crowd.watch(12_000).end;
    let settled = stayers(&crowd.world).filter(|user| crowd.settled().contains(user));
    let (displaced, others): (Vec<_>, _) = settled.partition(|user| displaced.binary_search(user).is_ok());
    let longest = Waits::of(&crowd.world, start..end, displaced).longest;
    score.within("longest wait p99", quantile(&longest, 0.99), 2000);
    score.few_late("share late of the others", &Waits::of(&crowd.world, start + ms(1000)..end, others));
    score.none("refused", crowd.refused(crowd.settled()));
}

/// Nothing passes either way for 5 s.
pub fn cut(crowd: &mut Crowd, score: &mut Score) {
    crowd.set_cut(true, true);
    crowd.world.run(5000);
    crowd.set_cut(false, false);
    let (start, mut recovery) = (crowd.world.now(), Duration::MAX);
    crowd.run(2000);
    while recovery == Duration::MAX && crowd.world.now() < start + LONGEST_RECOVERY {
        let end = crowd.watch(0).end;
        recovery = Waits::of(&crowd.world, start..end, stayers(&crowd.world)).recovery();
    }
    score.within("seconds to recover", recovery, 5000);
    score.none("refused", crowd.refused(crowd.settled()));
}

/// Each relay drains until it is empty, is down for a second, and has nine before the next drains.
pub fn restart_in_turn(crowd: &mut Crowd, score: &mut Score) {
    for relay in 0..crowd.setup.relays {
        crowd.world.drain(relay);
        for _ in 0..DRAIN_S {
            if crowd.world.relays[relay].stats().leases > 0 {
                crowd.run(1000);
            }
        }
        crowd.world.kill(relay);
        crowd.run(1000);
        crowd.world.restart(relay);
        crowd.run(9000);
    }
    let (world, span) = (&crowd.world, crowd.settled_at..crowd.world.now() - ms(1000));
    let results = world.users.iter().flat_map(|user| &user.queries).flat_map(|query| &query.results);
    let stale = results.filter(|taken| !taken.fresh && span.contains(&end_of(taken.epoch())));
    score.none("stale results", stale.count());
    score.report("share late", Waits::of(world, span, stayers(world)).late());
    crowd.run(RETURN_MS);
    score.at_most("fullest relay, in its shares", fullest(&crowd.world), 1.3);
}

/// The most leases that any relay has for the size of its processor, against the average.
fn fullest(world: &World) -> f64 {
    let sizes = || world.relays.iter().map(|relay| (relay.stats().leases as f64, relay.processor.cores));
    let (leases, cores) = sizes().fold((0.0, 0.0), |sum, size| (sum.0 + size.0, sum.1 + size.1));
    sizes().map(|size| size.0 / size.1).fold(0.0, f64::max) / (leases / cores)
}
