//! `last` and `prev_close` under `amended_trades`.

use std::collections::BTreeSet;

use rand::prelude::*;
use tickproof_core::evidence::Update;
use tickproof_core::{Epoch, Price, Seq};
use tickproof_forest::{Forest, Prover, Retention, Unavailable, Unproven};

use super::{cells, steady, to};
use crate::bundles::serve_in_groups;
use crate::damage::damaged;
use crate::history::trades;
use crate::properties::Seed;
use crate::random;
use crate::world::{Amend, World, update};

const PRICES: &str = "SELECT last, prev_close FROM amended_trades";
const ROWS: &str = "SELECT symbol, last, prev_close FROM amended_trades";

/// `A` trades in four pages and `B` once. Then they are amended from the newest trade back, one step in each page.
fn unwound() -> World {
    let lines = ["1 A 1 1", "40 A 2 1", "41 B 7 1", "100 A 3 1", "101 A 4 1", "101 A 5 1", "170 A 6 1"];
    let steps =
        [(7, to("66", "1")), (7, None), (6, None), (5, None), (4, None), (3, None), (2, None), (1, None)];
    let amends = (256..).step_by(32).zip(steps).map(|(edge, (seq, now))| (edge, Seq(seq), now));
    World::amended(&trades(&lines), 500, &Vec::from_iter(amends))
}

#[test]
fn a_last_price_falls_back_to_the_newest_trade_that_stands() {
    let world = unwound();
    let board =
        ["6 6; B 7 7", "66 66; B 7 7", "5 5; B 7 7", "4 4; B 7 7", "3 3; B 7 7", "2 2; B 7 7", "2 2", "1 1"];
    let board = Vec::from_iter(board.iter().map(|rows| format!("A {rows}")).chain([String::new()]));
    let [own, market] = [
        ["6", "66", "5", "4", "3", "2", "2", "1", "null"],
        ["6", "66", "5", "4", "3", "7", "2", "1", "null"],
    ]
    .map(|prices| Vec::from_iter(prices.map(|price| format!("{price} {price}"))));
    for (what, expected) in [
        (format!("{ROWS} GROUP BY symbol"), &board),
        (format!("{ROWS} WHERE symbol IN ('A', 'B') GROUP BY symbol"), &board),
        (format!("{PRICES} WHERE symbol = 'A'"), &own),
        (format!("{PRICES} WHERE symbol LIKE 'A%'"), &own),
        (format!("{PRICES} WHERE symbol IN ('A', 'B')"), &market),
        (PRICES.into(), &market),
    ] {
        for query in ["WINDOW 1s", "SINCE EACH 2s"].map(|window| format!("{what} {window}")) {
            let mut live = world.subscribe(&query, 0);
            live.follow(499).assert_exact();
            for (epoch, expected) in (223..).step_by(32).zip(expected) {
                let mut joiner = world.subscribe(&query, epoch);
                joiner.catch_up(499).assert_exact();
                let both = [&live.answers[epoch as usize], &joiner.answers[0]].map(cells);
                assert_eq!(both, [expected.clone(), expected.clone()], "{query} at {epoch}");
            }
        }
    }
}

#[test]
fn a_bust_of_the_previous_close_leaves_the_last_price_alone() {
    let world =
        World::amended(&trades(&["1 A 100 1", "2 A 10000 1", "90 A 101 1"]), 130, &[(128, Seq(2), None)]);
    let query = format!("{PRICES} WHERE symbol = 'A' WINDOW 5s");
    let mut client = world.subscribe(&query, 126);
    assert_eq!(Vec::from_iter(client.follow(127).answers.iter().map(cells)), ["101 10000", "101 100"]);
}

/// Few trades, most of which are busted in runs that end with a symbol's newest.
fn thin_world(rng: &mut StdRng, epochs: u64) -> World {
    let share = *[0.01, 0.05, 0.4].choose(rng).unwrap();
    let lines = (0..2 * epochs).filter_map(|half| {
        let symbol = *["A", "A", "AB", "C"].choose(rng).unwrap();
        rng.random_bool(share).then(|| format!("{} {symbol} {} 1", half / 2, half + 1))
    });
    let (trades, mut busted, mut amends) =
        (trades(&Vec::from_iter(lines)), BTreeSet::new(), Vec::<Amend>::new());
    for edge in (32..epochs).step_by(32) {
        let (symbol, until) =
            (*["A", "AB", "C"].choose(rng).unwrap(), *[edge, rng.random_range(0..edge)].choose(rng).unwrap());
        let signed = trades.iter().rev().filter(|it| it.time_ns < random::feed().start_ns(Epoch(until)));
        let standing = signed.filter(|it| *it.symbol == *symbol && !busted.contains(&it.seq));
        for trade in
            Vec::from_iter(standing.take(*[0, 0, 1, 2, 5, 60].choose(rng).unwrap())).into_iter().rev()
        {
            let now = rng.random_bool(0.05).then(|| (Price(-trade.price.0), trade.qty));
            busted.extend(now.is_none().then_some(trade.seq));
            amends.push((edge, trade.seq, now));
        }
    }
    World::amended(&trades, epochs, &amends)
}

#[test]
fn runs_of_busts_leave_exact_prices_through_any_cuts_and_failovers() {
    for seed in random::seeds(6).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let world = thin_world(rng, 450);
        let queries = Vec::from_iter((0..24).map(|_| {
            let columns = ["last", "prev_close", "last, prev_close, volume", "prev_close, last, high, open"]
                .choose(rng);
            let symbols = ["", "WHERE symbol = 'A'", "WHERE symbol IN ('A', 'C')", "WHERE symbol LIKE 'A%'"]
                .choose(rng);
            let (step, steps) = (*[1, 7, 32, 50].choose(rng).unwrap(), rng.random_range(1..6));
            let window =
                [format!("WINDOW {}", rng.random_range(1..200)), format!("SINCE EACH {}", step * steps)];
            let (group, window) = (["", "GROUP BY symbol"].choose(rng).unwrap(), window.choose(rng).unwrap());
            let (columns, symbols) = (columns.unwrap(), symbols.unwrap());
            format!("SELECT {columns} FROM amended_trades {symbols} {group} {window}00ms EVERY {step}00ms")
        }));
        serve_in_groups(rng, &world, &queries);
        for query in &queries {
            let mut client = world.subscribe(query, rng.random_range(0..=world.last()));
            while client.subscription.due().0 <= world.last() {
                let cut = client.subscription.cursor().known.0 + *[1, 5, 17, 32, 75].choose(rng).unwrap();
                let head =
                    (client.subscription.due().0 + *[0, 1, 100].choose(rng).unwrap()).min(world.last());
                client.take_one(&world.views[head as usize], Some(Epoch(cut)));
                client.fail_over();
            }
            client.assert_exact();
        }
    }
}

#[test]
fn a_relay_cannot_stop_looking_back_before_a_bust() {
    // The first window starts in page 14. The busted trade of page 5 would pass if that page could be stated.
    let (world, query) = (unwound(), format!("{PRICES} WHERE symbol = 'A' WINDOW 1s"));
    let client = world.subscribe(&query, 479);
    let frame = client.peek(&world.views[479]).unwrap();
    let genuine = update(&frame);
    for proof in damaged(genuine.proof, 1).filter(|proof| proof != genuine.proof) {
        assert!(client.clone().offer(479, &Update { proof: &proof, ..genuine }).is_err());
    }
}

#[test]
fn a_log_that_stops_short_of_the_last_price_is_rejected() {
    // A proof for the trades as reported is whole and true, and shows no notice. It lacks only the stated page.
    let world = World::amended(&trades(&["1 A 100 1", "40 A 10000 1"]), 200, &[(64, Seq(2), None)]);
    let query = format!("{PRICES} WHERE symbol = 'A' WINDOW 1s");
    let frame = world.subscribe(&query.replace("amended_", ""), 199).peek(&world.views[199]).unwrap();
    let (reported, mut reasons) = (update(&frame), BTreeSet::new());
    for (at, pages) in (0..reported.proof.len()).flat_map(|at| (0..7).map(move |pages| (at, pages))) {
        let proof = [&reported.proof[..at], &[pages], &reported.proof[at..]].concat();
        let outcome = world.subscribe(&query, 199).offer(199, &Update { proof: &proof, ..reported });
        reasons.insert(outcome.unwrap_err().to_string());
    }
    for reason in ["lies in another page", "is left out", "before the first epoch"] {
        assert!(reasons.iter().any(|it| it.contains(reason)), "{reason}: {reasons:?}");
    }
}

#[test]
fn a_relay_needs_an_expired_page_only_if_an_amendment_lies_in_or_after_that_of_the_last_price() {
    // `A` last trades in page 3, and is amended later: in page 0, or in page 3.
    for (seq, expected) in [(2, Ok("11 11".to_owned())), (100, Err(Unproven::from(Unavailable::Expired)))] {
        let world = World::amended(&steady(100), 600, &[(160, Seq(seq), None)]);
        let (dir, retention) =
            (tempfile::tempdir().unwrap(), Retention { trades_epochs: 32, pages_epochs: 64 });
        let mut forest = Forest::create(dir.path(), world.feed, retention).unwrap();
        for view in &world.views {
            forest.follow(view.latest().unwrap().clone(), &mut world.keyring()).unwrap();
            forest.flush().unwrap();
        }
        let query = format!("{PRICES} WHERE symbol = 'A' WINDOW 1s");
        let mut client = world.subscribe(&query, 599);
        let (view, mut stream) = (forest.view(), client.stream.clone());
        let outcome =
            Prover::default().advance_to(&view, &mut stream, 0, Epoch(600), &mut Vec::new()).map(|_| {
                client.take_all(&view);
                cells(&client.answers[0])
            });
        assert_eq!(outcome, expected);
        client.catch_up(599).assert_exact();
    }
}
