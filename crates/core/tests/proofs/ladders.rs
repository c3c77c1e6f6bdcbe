//! Filters on markets so busy that segments, pages and spans of every height have ladders.

use rand::prelude::*;
use tickproof_core::evidence::Update;
use tickproof_core::{Epoch, Price, Qty, Seq, Side, Trade};
use tickproof_forest::PAGE_EPOCHS;

use crate::bundles::serve_at_random;
use crate::damage::damaged;
use crate::properties::Seed;
use crate::random;
use crate::world::{World, take_bundles, update};

const LOT: u64 = 1_000_000_000;

/// Two symbols with a few trades in each epoch, and now and then very many.
pub fn market(rng: &mut StdRng, epochs: u64, lots_divide: bool) -> Vec<Trade> {
    let (mut trades, mut level) = (Vec::new(), *[-20, 9100].choose(rng).unwrap());
    for epoch in 0..epochs {
        level += rng.random_range(-1..=1);
        for _ in 0..if rng.random_bool(0.03) { 150 } else { 9 } {
            let lots = (1.0 / rng.random_range(0.0005..1.0f64)) as u64;
            let part = *[0, 0, 500_000_000, rng.random_range(0..LOT)].choose(rng).unwrap();
            trades.push(Trade {
                seq: Seq(trades.len() as u64 + 1),
                time_ns: random::feed().start_ns(Epoch(epoch)),
                symbol: ["A", "B"][usize::from(rng.random_bool(0.4))].into(),
                price: Price((level + rng.random_range(-4..=4)) * 250_000_000),
                qty: Qty(lots * LOT + if lots_divide { part } else { 0 }),
                side: *[Side::Buy, Side::Sell, Side::Sell, Side::Unknown].choose(rng).unwrap(),
                kind: Default::default(),
                reference: "".into(),
            });
        }
    }
    trades
}

fn query(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let (trade, sign) =
        (trades.choose(rng).unwrap(), ["<", "<=", "=", ">", ">=", ">=", ">="].choose(rng).unwrap());
    let bound = match rng.random_range(0..6) {
        0 => format!("price {sign} {}", trade.price),
        1 => format!("qty {sign} {}", trade.qty),
        2 => format!(
            "qty BETWEEN 2 AND {} AND price > {}",
            rng.random_range(2..40),
            Price(trade.price.0 - 9 * LOT as i64)
        ),
        _ => format!("qty {sign} {}", ["1.5", "2", "3", "7", "25", "137", "1100"].choose(rng).unwrap()),
    };
    let columns = ["count, vwap", "open, high, low, close, volume"].choose(rng).unwrap();
    let symbols = ["", "symbol = 'A' AND ", "symbol IN ('A', 'B') AND "].choose(rng).unwrap();
    let (side, group) =
        (["", "", " AND side = 'buy'"].choose(rng).unwrap(), ["", " GROUP BY symbol"].choose(rng).unwrap());
    let (window, step) = (rng.random_range(epochs / 2..epochs), [1, 10, 70, 300].choose(rng).unwrap());
    format!(
        "SELECT {columns} FROM trades WHERE {symbols}{bound}{side}{group} WINDOW {window}00ms EVERY {step}00ms"
    )
}

#[test]
#[ignore = "long"]
fn filters_are_exact_by_ladders_of_every_height_and_where_a_bound_cuts_a_rung() {
    for seed in random::seeds(4).map(Seed) {
        let (rng, epochs) =
            (&mut StdRng::seed_from_u64(seed.0), [75, 20][seed.0 as usize / 2 % 2] * PAGE_EPOCHS);
        let trades = market(rng, epochs, seed.0 % 2 == 1);
        let world = World::new(&trades, epochs);
        for _ in 0..25 {
            let (query, first) = (query(rng, &trades, epochs), epochs - rng.random_range(1..330));
            serve_at_random(rng, &mut [world.subscribe(&query, first)], first);
        }
    }
}

/// Lanes with too few trades for a page's ladder, of which one has busy spells, one skips pages, and one has a trade too
/// large for any ladder.
fn quiet_market(rng: &mut StdRng, epochs: u64) -> Vec<Trade> {
    let mut trades = market(rng, epochs, false);
    trades.retain_mut(|trade| {
        let page = (trade.time_ns - random::feed().genesis_ns) / random::EPOCH_NS / PAGE_EPOCHS;
        if &*trade.symbol == "B" && rng.random_bool(0.01) {
            trade.symbol = "C".into();
            return true;
        }
        rng.random_bool(if &*trade.symbol == "A" && page % 11 == 3 { 1.0 } else { 0.12 })
    });
    let huge = trades.iter_mut().rfind(|trade| &*trade.symbol == "B").unwrap();
    (huge.price, huge.qty) = (Price(i64::MIN), Qty(u64::MAX));
    (1..).zip(&mut trades).for_each(|(seq, trade)| trade.seq = Seq(seq));
    trades
}

#[test]
#[ignore = "long"]
fn the_spans_of_quiet_lanes_have_ladders_that_are_exact_also_after_an_upgrade_or_a_restart() {
    for seed in random::seeds(2).map(Seed) {
        let (rng, epochs) = (&mut StdRng::seed_from_u64(seed.0), 140 * PAGE_EPOCHS);
        let (trades, upgrade) =
            (quiet_market(rng, epochs), seed.0 % 2 * rng.random_range(1..70) * PAGE_EPOCHS);
        let world = World::upgraded(random::feed(), &trades, epochs, upgrade);
        for _ in 0..25 {
            let (query, first) = (query(rng, &trades, epochs), epochs - rng.random_range(1..330));
            serve_at_random(rng, &mut [world.subscribe(&query, first)], first);
        }
        let (newest, keyring) = (world.views.last().unwrap(), &mut world.keyring());
        let mut view =
            newest.at(world.views[rng.random_range(2300..4000)].checkpoint().as_ref(), keyring).unwrap();
        while view.end() < newest.end() {
            view = view.follow(newest.epoch(view.end()).unwrap(), keyring).unwrap();
        }
        if upgrade == 0 {
            let query = "SELECT high, vwap FROM trades WHERE symbol = 'A' AND qty >= 3 WINDOW 1h EVERY 1h";
            let bytes = take_bundles(newest, &mut [world.subscribe(query, world.last())], usize::MAX);
            assert!(bytes < 8000, "{bytes} B");
        }
    }
}

#[test]
fn a_filtered_first_window_is_small_and_every_byte_of_its_ladders_is_checked() {
    // Two pages before the lane's origin, and a span of 64.
    let epochs = 66 * PAGE_EPOCHS;
    let world = World::new(&market(&mut StdRng::seed_from_u64(1), epochs, true), epochs);
    let selections = [
        ("vwap", "qty >= 3"),
        ("open, high, low, close", "qty > 2.5"),
        ("count", "price > 0 AND price < 2275"),
    ];
    for (columns, bound) in selections {
        let query = format!("SELECT {columns} FROM trades WHERE symbol = 'A' AND {bound} WINDOW 1h EVERY 1h");
        let (client, view) = (world.subscribe(&query, world.last()), world.views.last().unwrap());
        let (frame, mut honest) = (client.peek(view).unwrap(), [client.clone()]);
        assert!(take_bundles(view, &mut honest, usize::MAX) < 4500, "{} B: {query}", frame.len());
        let one_page_and_a_span = query.replace("WINDOW 1h", "WINDOW 208s");
        let bytes =
            take_bundles(view, &mut [world.subscribe(&one_page_and_a_span, world.last())], usize::MAX);
        assert!(bytes < 4000, "{bytes} B: {one_page_and_a_span}");
        honest[0].assert_exact();
        for proof in damaged(update(&frame).proof, 8).filter(|proof| proof != update(&frame).proof) {
            assert!(
                client.clone().offer(world.last(), &Update { proof: &proof, ..update(&frame) }).is_err(),
                "{query}"
            );
        }
    }
}
