//! Seeded storms of lies, delays, loss and crashes. Nothing may go wrong in one, and afterwards all must recover.
//!
//! `TICKPROOF_SEEDS=START..END` replaces the seeds, for a longer search.

use std::collections::BTreeSet;

use rand::prelude::*;
use rayon::prelude::*;
use tickproof_core::Epoch;
use tickproof_core::wire::{Refusal, Verdict};
use tickproof_failover::{Choice, QueryId, Start};
use tickproof_lab::liar::Mode;

use crate::network::{Network, QUERIES, end_of, ms};

const MORE_QUERIES: [&str; 4] = [
    "SELECT symbol, high, volume FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 3s EVERY 700ms",
    "SELECT count, turnover FROM trades WHERE symbol IN ('TIN', 'ZINC', 'LEAD') WINDOW 10s EVERY 2s ALIGNED",
    "SELECT * FROM trades WHERE qty BETWEEN 1 AND 2 WINDOW 500ms EVERY 1500ms",
    "SELECT close FROM trades WINDOW 1h",
];

struct Storm {
    network: Network,
    rng: StdRng,
    /// By subscriber and query.
    live: BTreeSet<(usize, u32)>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut network = Network::seeded(seed, rng.random_range(1..=5));
        network.run(4000);
        for _ in 0..6 {
            network.options.choice = *[Choice::InOrder, Choice::Spread].choose(&mut rng).unwrap();
            network.options.datagrams = rng.random();
            let user = network.join(&[]);
            network.users[user].drift = rng.random_range(-200.0..200.0);
        }
        let mut storm = Self { network, rng, live: BTreeSet::new() };
        (0..10).for_each(|_| storm.subscribe());
        storm
    }

    fn subscribe(&mut self) {
        let Self { network, rng, live } = self;
        let (user, query) =
            (rng.random_range(0..6), [QUERIES, MORE_QUERIES].as_flattened()[rng.random_range(0..8)]);
        let first = Epoch(rng.random_range(0..network.exchange.views.len() as u64 + 20));
        let start = if rng.random() { Start::Now } else { Start::At(first) };
        live.insert((user, network.subscribe(user, query, start).0));
    }

    /// Makes a relay lie to pings, or lose datagrams both ways.
    fn strike_datagrams(&mut self) {
        let Self { network, rng, .. } = self;
        let conduct = network.conduct(rng.random_range(0..network.relays.len()));
        let answers = [None, Some(Verdict::Yes), Some(Verdict::No), Some(Verdict::Elsewhere)];
        match rng.random_range(0..8) {
            0 | 1 => conduct.answers_pings = answers.choose(rng).copied(),
            2 => (conduct.announces_ms, conduct.loss) = (Some(rng.random_range(0..2000)), 0.4),
            3 => conduct.request_loss = rng.random(),
            _ => {}
        }
    }

    fn strike(&mut self) {
        let Self { network, rng, live } = self;
        let (relay, user) = (rng.random_range(0..network.relays.len()), rng.random_range(0..6));
        let (now, part) = (network.now(), *["", "GROUP", "*"].choose(rng).unwrap());
        let conduct = network.conduct(relay);
        match rng.random_range(0..26) {
            0..=2 => conduct.lie = Mode::ALL.choose(rng).copied(),
            3 => conduct.frozen = true,
            4 => conduct.lag = ms(rng.random_range(0..3000)),
            5 => (conduct.cut_off_at, conduct.hides_stalls) = (Some(now), rng.random()),
            6 => conduct.holds_nonces = ms(rng.random_range(0..10_000)),
            7 => conduct.withholds = Some(part),
            8 => conduct.refuses = Some((part, Refusal::Busy)),
            // Relay 0 never refuses for good, so no query may end.
            9 if relay > 0 => conduct.refuses = Some((part, Refusal::HistoryGone)),
            10 => conduct.draining = true,
            11 => conduct.latency = ms(rng.random_range(0..200)),
            12 => conduct.bytes_per_second = Some(rng.random_range(2000..50_000)),
            13 => (conduct.piece_epochs, conduct.spread) = (Some(rng.random_range(1..40)), rng.random()),
            14 | 15 => {
                (conduct.loss, conduct.repeats, conduct.damage) =
                    (rng.random(), rng.random(), rng.random_range(0.0..0.2));
                conduct.jitter = ms(rng.random_range(0..500));
            }
            16 => network.kill(relay),
            17 => network.exchange.down = true,
            18 => network.exchange.rotate_key(),
            19 => (network.users[user].reading, network.users[user].stopped) = (rng.random(), rng.random()),
            20 => self.subscribe(),
            21 => {
                if let Some((user, id)) = live.iter().copied().choose(rng) {
                    live.remove(&(user, id));
                    network.unsubscribe(user, QueryId(id));
                }
            }
            _ => heal(network, relay),
        }
    }
}

fn heal(network: &mut Network, relay: usize) {
    // A relay that has drained goes on to stop.
    if std::mem::take(network.conduct(relay)).draining {
        network.kill(relay);
    }
    network.restart(relay);
    network.exchange.down = false;
}

/// A storm that has run, after which every application reads again.
fn rage(seed: u64, strikes_datagrams: bool) -> Storm {
    let mut storm = Storm::new(seed);
    for _ in 0..60 {
        storm.strike();
        if strikes_datagrams {
            storm.strike_datagrams();
        }
        let pause = *[5, 50, 300, 1500].choose(&mut storm.rng).unwrap();
        storm.network.run(storm.rng.random_range(1..=pause));
    }
    storm.network.users.iter_mut().for_each(|user| (user.reading, user.stopped) = (true, false));
    storm
}

fn run(seed: u64, strikes_datagrams: bool) -> [usize; 3] {
    let Storm { mut network, live, .. } = rage(seed, strikes_datagrams);
    (0..network.relays.len()).for_each(|relay| heal(&mut network, relay));
    // The longest rest, then as long again for what a throttled connection still holds.
    network.run(20_000);

    network.assert_safe();
    live.iter().for_each(|(user, id)| network.assert_current(*user, *id));
    tally(&network)
}

/// The other relays stay as the storm left them, so a subscriber may be late, but not stuck.
fn run_with_one_good_relay(seed: u64) -> [usize; 3] {
    let Storm { mut network, live, .. } = rage(seed, true);
    heal(&mut network, 0);
    network.run(90_000);

    network.assert_safe();
    for (user, id) in live {
        let last = network.users[user].results(id).pop().map(|taken| end_of(taken.epoch()));
        assert!(last >= Some(network.now() - ms(10_000)), "subscriber {user} is stuck at {last:?}");
    }
    tally(&network)
}

/// How many lies were caught, how often subscribers moved, and how many results were stale.
fn tally(network: &Network) -> [usize; 3] {
    let total = |count: fn(&crate::network::User) -> usize| network.users.iter().map(count).sum();
    [
        total(|user| user.rejections().len()),
        total(|user| user.switches().len()),
        total(|user| user.results(0).iter().filter(|taken| !taken.fresh).count()),
    ]
}

#[test]
fn storms_break_no_promise_and_all_recover() {
    run_all(|seed| run(seed, false));
}

#[test]
fn so_do_storms_that_also_falsify_pings_and_lose_requests() {
    run_all(|seed| run(seed, true));
}

#[test]
fn one_good_relay_is_enough() {
    run_all(run_with_one_good_relay);
}

fn run_all(run: fn(u64) -> [usize; 3]) {
    let seeds = std::env::var("TICKPROOF_SEEDS").unwrap_or("0..40".into());
    let (start, end) = seeds.split_once("..").expect("TICKPROOF_SEEDS is START..END");
    let outcomes: Vec<_> = (start.parse::<u64>().unwrap()..end.parse().unwrap())
        .into_par_iter()
        .map(|seed| std::panic::catch_unwind(|| run(seed)).map_err(|_| seed))
        .collect();
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert!(failed.is_empty(), "seeds {failed:?} failed");
    let totals = [0, 1, 2].map(|index| outcomes.iter().flatten().map(|counts| counts[index]).sum::<usize>());
    println!("[rejections, switches, stale results] = {totals:?}");
    assert!(totals.iter().all(|total| *total > 0), "the storms hit nothing");
}

#[test]
fn a_seed_gives_the_same_storm_again() {
    assert_eq!(run(1, true), run(1, true));
}
