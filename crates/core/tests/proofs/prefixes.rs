//! `LIKE`: a result has every symbol with the prefix, also one that is listed later, and no other.

use rand::prelude::*;
use tickproof_core::query::MAX_NAMED_LANES;
use tickproof_core::{Seq, Trade};
use tickproof_forest::{Prover, Unproven};

use crate::bundles::serve_at_random;
use crate::history::trades;
use crate::properties::{cut_at_random, for_drawn};
use crate::random;
use crate::world::{World, take_bundles, update};

pub fn query(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let draw = *[random::query, random::query_of_kinds, random::query_of_sessions].choose(rng).unwrap();
    let mut text = draw(rng, trades, epochs);
    if (text.contains("symbol =") || text.contains("symbol IN")) && rng.random_bool(0.9) {
        return query(rng, trades, epochs);
    }
    for _ in 0..*[1, 1, 1, 2].choose(rng).unwrap() {
        let prefix = ["S", "S", "S1", "S1", "S2", "S10", "A", "O''", "é", "Z", "\0", "!", "~", ""]
            .choose(rng)
            .unwrap();
        text = text
            .replace(" WHERE ", " AND ")
            .replace("FROM trades", &format!("FROM trades WHERE symbol LIKE '{prefix}%'"));
    }
    text
}

#[test]
fn every_shape_is_exact_through_new_listings_failovers_and_cuts() {
    for_drawn(8, random::market_of_kinds, query, |rng, world, queries| {
        for query in queries {
            let mut clients = [world.subscribe(query, rng.random_range(0..=world.last()))];
            let mut cut = clients[0].clone();
            serve_at_random(rng, &mut clients, 0);
            cut_at_random(rng, &mut cut);
            cut.assert_exact();
        }
    });
}

#[test]
fn no_proof_that_leaves_out_a_symbol_or_a_new_listing_verifies() {
    for new in ["CU", "CU2", "CU4"] {
        let listing = format!("1 {new} 1 1");
        let world = World::new(&trades(&["0 CT 1 1", "0 CU1 1 1", "0 CU3 1 1", "0 CV 1 1", &listing]), 2);
        let text = |among: &str| {
            format!("SELECT symbol, count FROM trades WHERE symbol {among} GROUP BY symbol WINDOW 1s")
        };
        let (query, mut rejected) = (text("LIKE 'CU%'"), 0);
        for (first, subset) in (0..2).flat_map(|first| (1..32).map(move |subset| (first, subset))) {
            let names = ["CU", "CU1", "CU2", "CU3", "CU4"]
                .into_iter()
                .enumerate()
                .filter(|(at, _)| subset >> at & 1 == 1);
            let list = text(&format!("IN ('{}')", Vec::from_iter(names.map(|(_, name)| name)).join("','")));
            let frame = world.subscribe(&list, first).follow(0).peek(&world.views[1]).unwrap();
            let mut victim = world.subscribe(&query, first);
            rejected += usize::from(victim.follow(0).offer(1, &update(&frame)).is_err());
            victim.fail_over();
            victim.follow(1).assert_exact();
        }
        // A few lists open just the same lanes.
        assert!(rejected >= 48, "{rejected}");
    }
}

#[test]
fn a_prefix_costs_what_the_list_of_its_symbols_does() {
    let tape =
        Vec::from_iter((0..400).map(|at| format!("{} C{}{} {at} 1", at / 10, ["", "U"][at % 2], at % 14)));
    let world = World::new(&trades(&Vec::from_iter(tape.iter().map(String::as_str))), 40);
    let [prefix, list] =
        ["LIKE 'CU%'", "IN ('CU', 'CU1', 'CU3', 'CU5', 'CU7', 'CU9', 'CU11', 'CU13')"].map(|among| {
            let query =
                format!("SELECT symbol, last FROM trades WHERE symbol {among} GROUP BY symbol WINDOW 1s");
            let mut clients = [world.subscribe(&query, 5)];
            world.views.iter().map(|view| take_bundles(view, &mut clients, usize::MAX)).sum::<usize>()
        });
    assert_eq!(prefix, list);
}

#[test]
fn a_prefix_is_refused_once_it_has_too_many_symbols() {
    let [early, late] = trades(&["0 A 1 1", "1 A 1 1"]).try_into().unwrap();
    let listed = |at: usize| {
        let trade = if at < MAX_NAMED_LANES { &early } else { &late };
        Trade { seq: Seq(at as u64 + 1), symbol: format!("CU{at}").into(), ..trade.clone() }
    };
    let world = World::new(&Vec::from_iter((0..=MAX_NAMED_LANES).map(listed)), 2);
    let mut client = world.subscribe("SELECT count FROM trades WHERE symbol LIKE 'CU%' WINDOW 1s", 0);
    client.follow(0).assert_exact();
    let refusal = Prover::default().advance(&world.views[1], &mut client.stream, 0, &mut Vec::new());
    assert_eq!(refusal, Err(Unproven::TooManyLanes));
}
