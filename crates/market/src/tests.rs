use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use super::*;

fn fills(market: &Market, span: Range<i64>) -> Vec<Fill> {
    let mut out = Vec::new();
    span.for_each(|ms| market.slice(ms, &mut out));
    out
}

fn standard(seed: u64) -> Market {
    Market::new(&MarketSpec::default(), seed).unwrap()
}

#[test]
fn a_seed_decides_the_trades() {
    assert_eq!(fills(&standard(1), -5..5), fills(&standard(1), -5..5));
    assert_ne!(fills(&standard(1), -5..5), fills(&standard(2), -5..5));
}

#[test]
fn every_second_has_exactly_the_rate_in_uneven_slices() {
    for rate in [1, 37, 400_000] {
        let market = Market::new(&MarketSpec { rate, ..Default::default() }, 3).unwrap();
        assert_eq!(fills(&market, -1000..0).len() as u64, rate);
        assert_eq!(fills(&market, 0..333).len() as i64, market.count_before(333));
    }
    let market = standard(3);
    let sizes: Vec<_> =
        (-9000..9000).map(|ms| market.count_before(ms + 1) - market.count_before(ms)).collect();
    assert!(sizes.iter().all(|size| *size >= 0));
    assert!(sizes.iter().any(|size| *size < 250) && sizes.iter().any(|size| *size > 550));
}

#[test]
fn a_burst_loads_and_moves_its_symbol() {
    let (at, lasts) = (Duration::from_secs(1), Duration::from_secs(2));
    let burst = vec![Burst { at, lasts, factor: 3.0, symbol_rank: Some(7), price_move: -0.5 }];
    let spec = MarketSpec { rate: 1000, ticks_per_second: 0.0, burst, ..Default::default() };
    let market = Market::new(&spec, 1).unwrap();
    let during = fills(&market, 1000..3000);
    assert_eq!((during.len(), market.count_before(4000)), (6000, 8000));
    assert!(during.iter().filter(|fill| fill.symbol == 6).count() >= 4000);
    assert_eq!(market.price(6, 9000, 0.0), market.price(6, 0, -0.5));
    assert_eq!(market.price(5, 9000, 0.0), market.price(5, 0, 0.0));
}

#[test]
fn copper_is_twentieth_and_crosses_9100() {
    let market = standard(1);
    assert_eq!(market.name(19), "COPPER");
    let prices: Vec<_> = (0..300).map(|tenth| market.price(19, tenth * 100, 0.0).0 / 1_000_000_000).collect();
    assert!(prices.iter().all(|price| (9050..9150).contains(price)));
    assert!(prices.iter().any(|price| *price < 9100) && prices.iter().any(|price| *price > 9100));
}

#[test]
fn names_are_distinct() {
    let symbols = tickproof_core::MAX_EPOCH_SYMBOLS as u32;
    let market = Market::new(&MarketSpec { symbols, ..Default::default() }, 1).unwrap();
    assert_eq!((0..symbols).map(|rank| market.name(rank)).collect::<HashSet<_>>().len(), symbols as usize);
}

#[test]
fn prices_move_as_asked_and_sometimes_sweep() {
    let market = standard(1);
    let moves = (0..5000).map(|second| {
        market.bid(second as u32 % 19, second * 1000 + 1000) - market.bid(second as u32 % 19, second * 1000)
    });
    let typical = (moves.map(|ticks| ticks * ticks).sum::<f64>() / 5000.0).sqrt();
    assert!((4.0..6.0).contains(&typical), "{typical}");

    let fills = fills(&market, 0..5000);
    let sweep = |a: &Fill, b: &Fill| a.symbol == b.symbol && a.side == b.side && a.price != b.price;
    assert!(fills.chunk_by(sweep).any(|run| run.len() >= 100));
    let large = fills.iter().filter(|fill| fill.qty >= Market::qty_quantile(0.999)).count();
    assert!((1800..2200).contains(&large), "{large}");
}

#[test]
fn an_aged_market_lists_at_random_and_changes_its_busy_symbols() {
    let (listed, drift) = (Some(3000), Some(Duration::from_secs(1)));
    let spec = MarketSpec { rate: 50_000, listed, drift, fractional: true, ..Default::default() };
    let market = Market::new(&spec, 1).unwrap();
    let mut order: Vec<_> = fills(&market, 0..1000).iter().map(|fill| fill.symbol).collect();
    order.dedup();
    assert_eq!((order.len(), HashSet::<_>::from_iter(&order).len()), (3000, 3000));
    assert!(order[..100].iter().filter(|symbol| **symbol < 100).count() < 15);

    let busiest = |second: i64| {
        let mut counts = vec![0; 1000];
        fills(&market, second * 1000..second * 1000 + 1000)
            .iter()
            .for_each(|fill| counts[fill.symbol as usize] += 1);
        (0..1000).filter(|symbol| counts[*symbol] > 500).collect::<Vec<_>>()
    };
    assert!((1..5).all(|second| busiest(second) != busiest(second + 1)));
    assert!(fills(&market, 1000..1010).iter().any(|fill| fill.qty.0 % 10_000 != 0));
}
