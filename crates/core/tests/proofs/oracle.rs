//! The oracle against a scan of every trade for every result, which reads queries by the product's parser.

use std::collections::BTreeMap;

use rand::prelude::*;
use tickproof_core::{Column, Decimal, Epoch, I256, Query, Timetable, Trade};
use tickproof_oracle::{Cell, Oracle, Outcome, TradeMark};

use crate::random;

/// The matching trades before the window that ends with `epoch`, and those in it.
fn window<'a>(trades: &'a [Trade], query: &Query, epoch: Epoch) -> (Vec<&'a Trade>, Vec<&'a Trade>) {
    let (end_ns, length_ns) = (random::feed().end_ns(epoch), query.window.duration.as_nanos() as u64);
    let start_ns = match &query.anchor {
        Some(_) => Timetable::new(&random::feed(), query).unwrap().start_ns(epoch),
        None if query.since => (end_ns - 1) / length_ns * length_ns,
        None => end_ns - length_ns,
    };
    let wanted = |trade: &&Trade| {
        trade.time_ns < end_ns
            && query.symbols.as_ref().is_none_or(|symbols| symbols.contains(&trade.symbol))
            && query.kinds.contains(&trade.kind)
            && query.filter.matches(trade.price, trade.qty, trade.side)
    };
    trades.iter().filter(wanted).partition(|trade| trade.time_ns < start_ns)
}

fn cell(column: Column, [earlier, trades]: &[Vec<&Trade>; 2]) -> Cell {
    let last = trades.last().or(earlier.last());
    let decimal = |units: I256, decimals| Cell::Decimal(Decimal { units, decimals });
    let volume: I256 = trades.iter().map(|trade| I256::from(trade.qty.0)).sum();
    let turnover: I256 = trades.iter().map(|trade| I256::from(trade.qty.0) * I256::from(trade.price.0)).sum();
    let mut prices = trades.iter().map(|trade| Decimal::from(trade.price));
    let price = match column {
        Column::Symbol => return Cell::Symbol((*last.unwrap().symbol).into()),
        Column::Kind => return Cell::Symbol(last.unwrap().kind.name().into()),
        Column::Computed => unreachable!("these queries have no expression"),
        Column::Count => return Cell::Count(trades.len() as u64),
        Column::Volume => return decimal(volume, 9),
        Column::Turnover => return decimal(turnover, 18),
        Column::Vwap if volume == 0 => None,
        Column::Vwap => {
            let candidates = [-1, 0, 1].map(|nudge| turnover / volume + nudge);
            let nearest =
                candidates.into_iter().min_by_key(|vwap| ((vwap * volume - turnover).abs(), vwap & 1));
            nearest.map(|units| Decimal { units, decimals: 9 })
        }
        Column::Last => last.map(|trade| trade.price.into()),
        Column::PrevClose => earlier.last().map(|trade| trade.price.into()),
        Column::Open => prices.next(),
        Column::Close => prices.next_back(),
        Column::High => prices.max_by_key(|price| price.units),
        Column::Low => prices.min_by_key(|price| price.units),
    };
    price.map_or(Cell::Null, Cell::Decimal)
}

fn scan(query: &Query, earlier: &[&Trade], now: &[&Trade], before: Option<&[&Trade]>) -> Outcome {
    if query.columns.is_empty() {
        let lacks =
            |list: &[&Trade], trade: &Trade| list.binary_search_by_key(&trade.seq, |t| t.seq).is_err();
        let old = before.unwrap_or_default();
        return Outcome::Trades {
            reset: before.is_none(),
            expired: old.iter().filter(|trade| lacks(now, trade)).count() as u64,
            size: now.len() as u64,
            added: now.iter().filter(|trade| lacks(old, trade)).map(|trade| TradeMark::of(trade)).collect(),
        };
    }
    let mut groups: BTreeMap<_, [Vec<&Trade>; 2]> = BTreeMap::new();
    if !query.grouped && !query.by_kind {
        groups.insert((None, None), Default::default());
    }
    let looks_back = query.columns.contains(&Column::Last) || query.columns.contains(&Column::PrevClose);
    let earlier = earlier.iter().filter(|_| looks_back).map(|trade| (0, trade));
    for (part, trade) in earlier.chain(now.iter().map(|trade| (1, trade))) {
        let key = (query.grouped.then_some(&trade.symbol), query.by_kind.then_some(trade.kind.name()));
        groups.entry(key).or_default()[part].push(trade);
    }
    Outcome::Cells(
        groups.values().flat_map(|group| query.columns.iter().map(|column| cell(*column, group))).collect(),
    )
}

#[test]
fn agrees_with_a_scan_of_every_trade() {
    for seed in random::seeds(60) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let trades = [random::market, random::market_of_kinds][usize::from(seed >= 30)](rng, 150);
        let oracle = Oracle::new(&random::feed());
        let mut chunks: Vec<&[Trade]> = trades.chunks(rng.random_range(1..2000)).collect();
        chunks.shuffle(rng);
        chunks.into_iter().for_each(|chunk| oracle.record_trades(chunk));
        for _ in 0..40 {
            let text = [random::query, random::query, random::query_of_kinds, random::query_of_sessions]
                [seed as usize / 15 % 4](rng, &trades, 150);
            let query: Query = text.parse().unwrap();
            let step = query.every.as_ref().map_or(1, |every| every.duration.as_millis() as usize / 100);
            let epochs: Vec<Epoch> =
                (rng.random_range(0..150)..160).step_by(step).take(20).map(Epoch).collect();
            let mut before = None;
            for (epoch, outcome) in epochs.iter().zip(oracle.expected(&text, &epochs).unwrap()) {
                let (earlier, now) = window(&trades, &query, *epoch);
                assert_eq!(
                    outcome,
                    scan(&query, &earlier, &now, before.as_deref()),
                    "seed {seed}, epoch {epoch}: {text}"
                );
                before = Some(now);
            }
        }
    }
}
