//! Seeded storms in which nobody lies and no byte is changed. Every message must then verify.
//!
//! `TICKPROOF_SEEDS=START..END` replaces the seeds, for a longer search.

use std::sync::Arc;

use rand::prelude::*;
use tickproof_core::{Epoch, QueryId, Start};
use tickproof_delivery::Choice;
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::assert_safe;
use tickproof_sim::net::{Impairment, Link, Paths, Unit};
use tickproof_sim::{Activity, Conduct, Mix, Trading, Transport, World, in_parallel, ms, seeds_or};

const USERS: usize = 12;
const MOST_QUERIES: usize = 4;

struct Storm {
    world: World,
    mix: Mix,
    rng: StdRng,
    /// By subscriber.
    live: [Vec<QueryId>; USERS],
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let spec = MarketSpec { rate: rng.random_range(500..6000), symbols: 40, ..MarketSpec::default() };
        let market = Arc::new(Market::new(&spec, seed).unwrap());
        let paths = *[Paths::Far, Paths::Mixed].choose(&mut rng).unwrap();
        let mut world = World::new(paths, rng.random_range(1..=4), seed);
        (world.exchange.trading, world.options.choice) = (Trading::Market(market.clone()), Choice::Spread);
        world.run(8000);
        for user in 0..USERS {
            world.set_transport([Transport::Datagram, Transport::Datagram, Transport::Browser][user % 3]);
            world.join(crate::support::NO_QUERY);
        }
        let mix = Mix::new(market, world.now());
        let mut storm = Self { world, mix, rng, live: Default::default() };
        (0..2 * USERS).for_each(|turn| storm.change_queries(turn % USERS));
        storm
    }

    fn change_queries(&mut self, user: usize) {
        let Self { world, mix, rng, live } = self;
        if live[user].len() > rng.random_range(0..MOST_QUERIES) {
            let place = rng.random_range(0..live[user].len());
            world.unsubscribe(user, live[user].swap_remove(place));
        }
        let query = match rng.random_range(0..6) {
            0 => format!("SELECT * FROM trades WINDOW 4s EVERY {}00ms", rng.random_range(1..20)),
            1 => mix.costly(rng.random_range(0..12), &mut world.random),
            _ => mix.short(&mut world.random),
        };
        let earlier = Epoch(world.exchange.end().0 - rng.random_range(0..60));
        live[user].push(world.subscribe(
            user,
            &query,
            if rng.random() { Start::Now } else { Start::At(earlier) },
        ));
    }

    fn strike(&mut self) {
        let Self { world, rng, .. } = self;
        let (relay, user) = (rng.random_range(0..world.relays.len()), rng.random_range(0..USERS));
        let (access, line) = (&mut world.net.accesses[user], &mut world.net.lines[relay]);
        match rng.random_range(0..32) {
            0..4 => {
                line.impairment = Impairment {
                    segment_loss: 0.0,
                    loss: rng.random_range(0.0..0.15),
                    request_loss: rng.random_range(0.0..0.15),
                    repeats: rng.random_range(0.0..0.5),
                    jitter: ms(*[0, 20, 300, 1500].choose(rng).unwrap()),
                    delay: ms(rng.random_range(0..60)),
                    damage: 0.0,
                }
            }
            4 => world.conduct(relay).frozen = true,
            5 => world.conduct(relay).lag = ms(rng.random_range(0..3000)),
            6 => world.kill(relay),
            7 => world.switch_off(relay),
            8 => world.exchange.down = true,
            9 => world.exchange.rotate_key(),
            10 => access.change_address(),
            11 => access.mtu = *[1280, 1500].choose(rng).unwrap(),
            12 => (access.cut_up, access.cut_down) = (rng.random(), rng.random()),
            13 => access.blocks_connections = !access.is_browser,
            14 => {
                let link = Link::queueing(Unit::Bytes, 300e3, ms(rng.random_range(20..2000)));
                world.net.accesses[user].link = Some(world.net.add_link(link));
            }
            15 => world.set_activity(user, *[Activity::Busy, Activity::Stopped].choose(rng).unwrap()),
            16..22 => self.change_queries(user),
            22..27 => self.heal_user(user),
            _ => self.heal_relay(relay),
        }
    }

    fn heal_user(&mut self, user: usize) {
        self.world.set_activity(user, Activity::Reading);
        let access = &mut self.world.net.accesses[user];
        (access.cut_up, access.cut_down, access.blocks_connections, access.link) =
            (false, false, false, None);
    }

    fn heal_relay(&mut self, relay: usize) {
        *self.world.conduct(relay) = Conduct::default();
        self.world.restart(relay);
        self.world.exchange.down = false;
    }
}

/// Returns the results and the messages that failed verification.
fn run(seed: u64) -> [u64; 2] {
    let mut storm = Storm::new(seed);
    for _ in 0..200 {
        storm.strike();
        storm.world.run(storm.rng.random_range(1..400));
    }
    (0..USERS).for_each(|user| storm.heal_user(user));
    (0..storm.world.relays.len()).for_each(|relay| storm.heal_relay(relay));
    let Storm { mut world, live, .. } = storm;
    world.net.lines.iter_mut().for_each(|line| line.impairment = Impairment::default());
    world.run(20_000);
    assert_safe(&world);
    for (number, (user, ids)) in world.users.iter().zip(live).enumerate() {
        for query in ids.iter().map(|id| &user.queries[id.0 as usize]) {
            let last = query.results.last().map(|taken| (taken.at, taken.fresh));
            assert!(
                last.is_some_and(|(at, _)| at + ms(12_000) > world.now()),
                "subscriber {number} has {last:?} for {}",
                query.text
            );
        }
    }
    let counts =
        Vec::from_iter(world.users.iter().map(|it| it.subscriber.stats(it.clock(world.now())).counts));
    [counts.iter().map(|it| it.results).sum(), counts.iter().map(|it| it.unverified).sum()]
}

#[test]
fn every_honest_message_verifies() {
    let outcomes = in_parallel(seeds_or(0..4), |seed| (seed, std::panic::catch_unwind(|| run(seed)).ok()));
    let results: u64 = outcomes.iter().filter_map(|(_, counts)| Some(counts.as_ref()?[0])).sum();
    println!("{results} results");
    let failed = Vec::from_iter(outcomes.iter().filter(|(_, counts)| counts.is_none_or(|it| it[1] > 0)));
    assert!(
        failed.is_empty() && results > 0,
        "seeds failed, with these results and unverified messages: {failed:?}"
    );
}
