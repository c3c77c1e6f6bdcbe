//! Seeded storms of lies, delays, loss and crashes. Nothing may go wrong in one, and afterwards all must recover.
//!
//! `TICKPROOF_SEEDS=START..END` replaces the seeds, for a longer search.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::prelude::*;
use tickproof_core::{Epoch, QueryId, Refusal, Start};
use tickproof_delivery::Choice;
use tickproof_liar::Mode;
use tickproof_sim::judge::{assert_current, assert_safe};
use tickproof_sim::net::{Impairment, Link, Paths, Unit};
use tickproof_sim::{Activity, Conduct, User, World, end_of, in_parallel, ms, seeds_or};

use crate::support::*;

const FIRST_SEEDS: Range<u64> = 0..8;
const MORE_SEEDS: Range<u64> = 8..40;
const USERS: usize = 6;
const MORE_QUERIES: [&str; 4] = [
    "SELECT symbol, high, volume FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 3s EVERY 700ms",
    "SELECT count, turnover FROM trades WHERE symbol IN ('TIN', 'ZINC', 'LEAD') WINDOW 10s EVERY 2s ALIGNED",
    "SELECT * FROM trades WHERE qty BETWEEN 1 AND 2 WINDOW 500ms EVERY 1500ms",
    "SELECT close FROM trades WINDOW 1h",
];

struct Storm {
    world: World,
    rng: StdRng,
    /// By subscriber and query.
    live: BTreeSet<(usize, u32)>,
    draining: BTreeSet<usize>,
}

impl Storm {
    /// One that has run, after which every application reads again.
    fn rage(seed: u64, strikes_paths: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::new(Paths::Near, rng.random_range(1..=5), seed);
        world.run(4000);
        for _ in 0..USERS {
            world.options.choice = *[Choice::InOrder, Choice::Spread].choose(&mut rng).unwrap();
            world.options.datagrams = rng.random();
            let user = world.join(NO_QUERY);
            world.users[user].drift = rng.random_range(-200.0..200.0);
        }
        let mut storm = Self { world, rng, live: BTreeSet::new(), draining: BTreeSet::new() };
        (0..10).for_each(|_| storm.subscribe());
        for _ in 0..60 {
            storm.strike();
            if strikes_paths {
                storm.strike_path();
            }
            let pause = *[5, 50, 300, 1500].choose(&mut storm.rng).unwrap();
            storm.world.run(storm.rng.random_range(1..=pause));
        }
        for user in 0..USERS {
            storm.world.set_activity(user, Activity::Reading);
            let access = &mut storm.world.net.accesses[user];
            (access.cut_up, access.cut_down) = (false, false);
        }
        storm
    }

    fn subscribe(&mut self) {
        let Self { world, rng, live, .. } = self;
        let (user, query) =
            (rng.random_range(0..USERS), [QUERIES, MORE_QUERIES].as_flattened()[rng.random_range(0..8)]);
        let first = Epoch(rng.random_range(0..world.exchange.end().0 + 20));
        let start = if rng.random() { Start::Now } else { Start::At(first) };
        live.insert((user, world.subscribe(user, query, start).0));
    }

    fn strike_path(&mut self) {
        let Self { world, rng, .. } = self;
        let (relay, access) =
            (rng.random_range(0..world.relays.len()), &mut world.net.accesses[rng.random_range(0..USERS)]);
        match rng.random_range(0..16) {
            0 => access.change_address(),
            1 => access.blocks_datagrams = rng.random(),
            2 => access.mtu = *[1280, 1500].choose(rng).unwrap(),
            3 => access.nat_timeout = Some(ms(30_000)),
            4 => (access.cut_up, access.cut_down) = (rng.random(), rng.random()),
            5..=7 => (access.cut_up, access.cut_down) = (false, false),
            8 | 9 => world.net.lines[relay].impairment.request_loss = rng.random(),
            _ => {}
        }
    }

    fn strike(&mut self) {
        let Self { world, rng, live, draining } = self;
        let (relay, user) = (rng.random_range(0..world.relays.len()), rng.random_range(0..USERS));
        let (now, pick) = (world.now(), *[ANY, GROUPS, LISTS].choose(rng).unwrap());
        let (conduct, impairment) =
            (&mut world.relays[relay].conduct, &mut world.net.lines[relay].impairment);
        match rng.random_range(0..27) {
            0..=2 => conduct.lie = Mode::ALL.choose(rng).copied(),
            3 => conduct.frozen = true,
            4 => conduct.lag = ms(rng.random_range(0..3000)),
            5 => conduct.cut_off_at = Some(now),
            6 => conduct.holds_nonces = ms(rng.random_range(0..10_000)),
            7 => conduct.withholds = Some(pick),
            8 => conduct.refuses = Some((pick, Refusal::Busy)),
            // Relay 0 never refuses for good, so no query may end.
            9 if relay > 0 => conduct.refuses = Some((pick, Refusal::HistoryGone)),
            10 => {
                draining.insert(relay);
                world.drain(relay);
            }
            11 => impairment.delay = ms(rng.random_range(0..200)),
            12 => {
                let link = Link::queueing(Unit::Bytes, rng.random_range(2000.0..50_000.0), ms(2000));
                world.net.lines[relay].link = Some(world.net.add_link(link));
            }
            13 => {
                conduct.lie =
                    Mode::TRICKS.choose(rng).copied().filter(|mode| relay > 0 || *mode != Mode::Refuse);
                conduct.spread = rng.random();
            }
            14 | 15 => {
                (impairment.loss, impairment.repeats) = (rng.random(), rng.random());
                (impairment.damage, impairment.jitter) =
                    (rng.random_range(0.0..0.2), ms(rng.random_range(0..500)));
            }
            16 => world.kill(relay),
            17 => world.exchange.down = true,
            18 => world.exchange.rotate_key(),
            19 => world.set_activity(
                user,
                *[Activity::Reading, Activity::Busy, Activity::Stopped].choose(rng).unwrap(),
            ),
            20 => self.subscribe(),
            21 => {
                if let Some((user, id)) = live.iter().copied().choose(rng) {
                    live.remove(&(user, id));
                    world.unsubscribe(user, QueryId(id));
                }
            }
            22 => world.switch_off(relay),
            _ => self.heal(relay),
        }
    }

    fn heal(&mut self, relay: usize) {
        let world = &mut self.world;
        *world.conduct(relay) = Conduct::default();
        (world.net.lines[relay].impairment, world.net.lines[relay].link) = (Impairment::default(), None);
        // A relay that has drained goes on to stop.
        if self.draining.remove(&relay) {
            world.kill(relay);
        }
        world.restart(relay);
        world.exchange.down = false;
    }

    /// How many lies were caught, how often subscribers moved, and how many results were stale.
    fn tally(&self) -> [usize; 3] {
        let total = |count: fn(&User) -> usize| self.world.users.iter().map(count).sum();
        [
            total(|user| user.rejections().len()),
            total(|user| user.switches().len()),
            total(|user| {
                user.queries.iter().flat_map(|query| &query.results).filter(|taken| !taken.fresh).count()
            }),
        ]
    }
}

fn run(seed: u64, strikes_paths: bool) -> [usize; 3] {
    let mut storm = Storm::rage(seed, strikes_paths);
    (0..storm.world.relays.len()).for_each(|relay| storm.heal(relay));
    storm.world.run(20_000);
    assert_safe(&storm.world);
    storm.live.iter().for_each(|(user, id)| assert_current(&storm.world, *user, *id));
    storm.tally()
}

/// The other relays stay as the storm left them, so a subscriber may be late, but not stuck.
fn run_with_one_good_relay(seed: u64) -> [usize; 3] {
    let mut storm = Storm::rage(seed, true);
    storm.heal(0);
    storm.world.run(90_000);
    assert_safe(&storm.world);
    for (user, id) in &storm.live {
        let last = storm.world.users[*user].results(*id).last().map(|taken| end_of(taken.epoch()));
        assert!(last >= Some(storm.world.now() - ms(10_000)), "subscriber {user} is stuck at {last:?}");
    }
    storm.tally()
}

fn run_all(seeds: Range<u64>, run: fn(u64) -> [usize; 3]) {
    let outcomes =
        in_parallel(seeds_or(seeds), |seed| std::panic::catch_unwind(|| run(seed)).map_err(|_| seed));
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert!(failed.is_empty(), "seeds {failed:?} failed");
    let totals = [0, 1, 2].map(|index| outcomes.iter().flatten().map(|counts| counts[index]).sum::<usize>());
    assert!(totals.iter().all(|total| *total > 0), "the storms hit nothing: {totals:?}");
}

#[test]
fn storms_break_no_promise_and_all_recover() {
    run_all(FIRST_SEEDS, |seed| run(seed, false));
}

#[test]
fn so_do_storms_that_also_cut_paths_and_change_addresses() {
    run_all(FIRST_SEEDS, |seed| run(seed, true));
}

#[test]
fn one_good_relay_is_enough() {
    run_all(FIRST_SEEDS, run_with_one_good_relay);
}

#[test]
#[ignore = "sweep"]
fn so_it_is_in_more_storms() {
    run_all(MORE_SEEDS, |seed| run(seed, false));
    run_all(MORE_SEEDS, |seed| run(seed, true));
    run_all(MORE_SEEDS, run_with_one_good_relay);
}

/// In these, the stream's turn was put off by a slow search, a standby's pings or a place in a queue, or home's never came.
#[test]
fn every_relay_and_transport_has_its_turn() {
    in_parallel([22, 880, 1343], |seed| run(seed, true));
    in_parallel([714, 782], run_with_one_good_relay);
}

/// In these, home says that its feed is late just before datagrams stop passing.
#[test]
fn word_of_a_late_feed_expires_in_silence() {
    run(4254, true);
    run_with_one_good_relay(4528);
}

#[test]
fn a_seed_gives_the_same_storm_again() {
    let results = || {
        let users = Storm::rage(1, true).world.users;
        users.into_iter().flat_map(|user| user.queries).flat_map(|query| query.results).collect::<Vec<_>>()
    };
    assert_eq!(results(), results());
}
