//! Random markets and queries against the oracle, by every route that a result can take.

use std::collections::HashSet;

use rand::prelude::*;
use tickproof_core::evidence::Method;
use tickproof_core::proof::plan::Scope;
use tickproof_core::{Epoch, Keyring, Trade};
use tickproof_forest::{Forest, Retention};

use crate::bundles::serve_at_random;
use crate::random;
use crate::sources::random_lags;
use crate::world::{Client, World};

const QUERIES_PER_MARKET: usize = 30;

/// Names the seed of a test that fails.
pub struct Seed(pub u64);

impl Drop for Seed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("to repeat this, set TICKPROOF_SEEDS={}..{}", self.0, self.0 + 1);
        }
    }
}

pub fn for_markets(count: u64, test: impl FnMut(&mut StdRng, &World, &[String])) {
    for_drawn(count, random::market, random::query, test);
}

pub fn for_drawn(
    count: u64,
    market: fn(&mut StdRng, u64) -> Vec<Trade>,
    query: fn(&mut StdRng, &[Trade], u64) -> String,
    mut test: impl FnMut(&mut StdRng, &World, &[String]),
) {
    for seed in random::seeds(count).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let epochs = *[70, 200, 300, 600].choose(rng).unwrap();
        let trades = market(rng, epochs);
        let queries: Vec<String> = (0..QUERIES_PER_MARKET).map(|_| query(rng, &trades, epochs)).collect();
        let world = match seed.0 % 4 {
            1 => World::new(&trades, epochs),
            3 => World::watched(&trades, epochs, random_lags(&mut rng.clone(), epochs)),
            _ => World::stamped(&trades, epochs),
        };
        test(rng, &world, &queries);
    }
}

/// Subscribes at a random epoch, lets `run` deliver results, and checks them and all that remain.
fn for_subscribers(markets: u64, mut run: impl FnMut(&mut StdRng, &mut Client<'_>)) {
    for_markets(markets, |rng, world, queries| {
        for query in queries {
            let mut client = world.subscribe(query, rng.random_range(0..=world.last()));
            run(rng, &mut client);
            client.catch_up(world.last()).assert_exact();
        }
    });
}

#[test]
#[ignore = "long"]
fn live_results_are_exact_by_every_method_and_scope() {
    let mut used = HashSet::new();
    for_subscribers(24, |_, client| {
        client.follow(client.world.last());
        let plan = client.subscription.plan();
        let scopes = [true, false].map(|first_window| match plan.scope(first_window) {
            Scope::Named(_) | Scope::Prefixed(_) => "named",
            Scope::Market(_) => "market",
            Scope::Every(_) => "every",
        });
        used.extend(client.updates.iter().map(|(method, _)| (*method, scopes)));
    });
    // Trees: named, market, every lane, and every lane and then the market. Held: named, market and tables,
    // and with some seeds the market after every lane.
    used.remove(&(Method::Held, ["every", "market"]));
    let scopes_of = |wanted: Method| used.iter().filter(|(method, _)| *method == wanted).count();
    assert_eq!([Method::Trees, Method::Held, Method::Table].map(scopes_of), [4, 3, 1]);
}

#[test]
#[ignore = "long"]
fn one_late_head_proves_a_first_window_and_all_results_since() {
    for_subscribers(24, |_, _| {});
}

#[test]
#[ignore = "long"]
fn any_relay_at_any_head_resumes_from_the_cursor() {
    for_subscribers(24, |rng, client| {
        while client.subscription.due().0 <= client.world.last() {
            if rng.random_bool(0.4) {
                client.fail_over();
            }
            let ahead = *[0, 0, 0, 1, 2, 7, 40].choose(rng).unwrap();
            let head = (client.subscription.due().0 + ahead).min(client.world.last());
            assert!(client.take_one(&client.world.views[head as usize], None));
        }
    });
}

#[test]
#[ignore = "long"]
fn an_honest_relay_carries_on_wherever_another_cut_its_updates() {
    for_subscribers(40, cut_at_random);
}

/// Checks one copy of `client` that is served at random, and another whose updates are cut at random. Returns the second.
pub fn serve_and_cut<'a>(mut client: Client<'a>, rng: &mut StdRng) -> Client<'a> {
    serve_at_random(rng, &mut [client.clone()], 0);
    cut_at_random(rng, &mut client);
    client.assert_exact();
    client
}

fn cut_at_random(rng: &mut StdRng, client: &mut Client<'_>) {
    let (first, last) = (client.first.0, client.world.last());
    while client.subscription.due().0 <= last {
        let mut cut = client.subscription.cursor().known.0 + *[1, 1, 2, 5, 17, 32, 75].choose(rng).unwrap();
        if client.may_get_tables() {
            cut = client.subscription.due().0 + 1;
        }
        let head = ((cut - 1).max(first) + *[0, 0, 1, 50].choose(rng).unwrap()).min(last);
        let view = &client.world.views[head as usize];
        // An update that an amendment disturbs ends only at a result.
        let may_wait = client.stream.plan().has_holes() && head < client.subscription.due().0;
        assert!(client.take_one(view, Some(Epoch(cut))) || may_wait);
        if rng.random_bool(0.3) {
            client.fail_over();
            if rng.random_bool(0.5) {
                client.take_one(view, None);
            }
        }
    }
}

#[test]
#[ignore = "long"]
fn reopened_and_restored_forests_prove_the_same() {
    for_markets(10, reopen_and_restore);
}

pub fn reopen_and_restore(rng: &mut StdRng, world: &World, queries: &[String]) {
    let (dir, keyring) = (tempfile::tempdir().unwrap(), &mut Keyring::new(world.feed, 0));
    let newest = world.views.last().unwrap();
    let mut follow = |forest: &mut Forest, end: u64| {
        for epoch in forest.view().end().0..end {
            forest.follow(newest.epoch(Epoch(epoch)).unwrap(), keyring).unwrap();
        }
        forest.flush().unwrap();
    };
    let joined = rng.random_range(32..=world.last());
    let checkpoint = world.views[joined as usize].checkpoint().unwrap();
    let mut forest =
        Forest::restore(dir.path(), Retention::FOR_EVER, &checkpoint, &mut Keyring::new(world.feed, 0))
            .unwrap();
    let (archive, view) = (forest.archive().clone(), forest.view());
    for id in archive.missing(&view) {
        archive.import(&view, id, &newest.archive().export(id).unwrap()).unwrap();
    }
    drop((archive, view));

    let mut clients: Vec<Client<'_>> =
        queries.iter().map(|query| world.subscribe(query, rng.random_range(0..=joined))).collect();
    let mut serve = |forest: &Forest| {
        for client in &mut clients {
            client.fail_over();
            client.take_all(&forest.view());
            client.assert_exact();
        }
    };
    serve(&forest);
    follow(&mut forest, rng.random_range(joined..=world.last()));
    serve(&forest);
    drop(forest);

    // A forest that stops before it finishes a page of its own has no checkpoint on disk.
    let mut forest =
        Forest::open(dir.path(), world.feed, Retention::FOR_EVER).unwrap().unwrap_or_else(|| {
            Forest::restore(dir.path(), Retention::FOR_EVER, &checkpoint, &mut Keyring::new(world.feed, 0))
                .unwrap()
        });
    follow(&mut forest, world.last() + 1);
    serve(&forest);
    for query in queries {
        let mut newcomer = world.subscribe(query, rng.random_range(0..=world.last()));
        newcomer.take_all(&forest.view());
        newcomer.assert_exact();
    }
}

/// Few random queries are such. Their first window goes by every lane, and the rest by the market's.
#[test]
fn long_windows_over_the_market_with_two_bounds_are_exact() {
    for_markets(12, |rng, world, _| {
        for (columns, sign) in
            [("count, vwap", ">="), ("open, high, low, close", ">="), ("close, volume", "<")]
        {
            let (price, qty) = (["0", "3", "2275"].choose(rng).unwrap(), ["1", "7.5"].choose(rng).unwrap());
            let (window, step) = (rng.random_range(256..400), [1, 7, 50, 500].choose(rng).unwrap());
            let query = format!(
                "SELECT {columns} FROM trades WHERE price {sign} {price} AND qty {sign} {qty} WINDOW {window}00ms EVERY {step}00ms"
            );
            serve_at_random(rng, &mut [world.subscribe(&query, world.last() / 2)], 0);
        }
    });
}
