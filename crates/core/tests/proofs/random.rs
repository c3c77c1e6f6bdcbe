//! Seeded markets and queries that are small, and rich in ties, gaps and extremes.

use std::collections::HashSet;
use std::ops::Range;

use rand::prelude::*;
use tickproof_core::query::Filter;
use tickproof_core::{Digest, Epoch, Feed, Price, Qty, Query, RootKey, Seq, Side, Symbol, Trade, TradeKind};

use crate::world::Amend;

pub const EPOCH_NS: u64 = 100_000_000;
pub const ROOT_SECRET: [u8; 32] = [7; 32];
const KINDS: [&str; 6] = ["regular", "odd", "o", "oddlot", "a", "zzzzzzzzzzzzzzz"];

/// Its genesis is no multiple of any usual step.
pub fn feed() -> Feed {
    let root_key = RootKey::new(&ROOT_SECRET).public();
    Feed { id: Digest([1; 32]), root_key, genesis_ns: 17_991_504_703 * EPOCH_NS, epoch_ns: EPOCH_NS }
}

/// The seeds of a property test. `TICKPROOF_SEEDS=START..END` replaces them, for a longer search.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("TICKPROOF_SEEDS") else { return 0..usual };
    let (start, end) = range.split_once("..").expect("TICKPROOF_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Trades in sequence order.
pub fn market(rng: &mut StdRng, epochs: u64) -> Vec<Trade> {
    let odd_names = ["O'K", "é", "A", "AA", "a", " ", "\0", &"Z".repeat(64)].map(Symbol::from);
    let symbol_count = *[1, 2, 3, 5, 9, 20, 70, 300].choose(rng).unwrap();
    let mut symbols: Vec<Symbol> = (0..symbol_count).map(|index| format!("S{index}").into()).collect();
    let odd_count = rng.random_range(0..4);
    symbols.extend(odd_names.choose_multiple(rng, odd_count).cloned());
    symbols.shuffle(rng);
    let tick = *[1, 5, 250_000_000, 1_000_000_000].choose(rng).unwrap();
    let mut levels: Vec<i64> = symbols.iter().map(|_| *[0, 3, -40, 9100].choose(rng).unwrap()).collect();
    let (extreme, spread) = (*[0.0, 0.0, 0.02, 0.6].choose(rng).unwrap(), *[0, 2, 30].choose(rng).unwrap());
    let sides = *[&Side::ALL[..], &Side::ALL[1..], &Side::ALL[..1]].choose(rng).unwrap();
    let listed_by = rng.random_range(1..=epochs);

    let (mut trades, mut busy) = (Vec::new(), 3);
    for epoch in 0..epochs {
        if rng.random_bool(0.04) {
            busy = *[0, 0, 1, 4, 25].choose(rng).unwrap();
        }
        let most = if rng.random_bool(0.01) { 1500 } else { busy };
        let count = rng.random_range(0..=most);
        let mut offsets: Vec<u64> = (0..count)
            .map(|_| *[0, 1, EPOCH_NS - 1, rng.random_range(0..EPOCH_NS)].choose(rng).unwrap())
            .collect();
        offsets.sort_unstable();
        let listed = (1 + symbols.len() as u64 * epoch / listed_by).min(symbols.len() as u64) as usize;
        for offset in offsets {
            let index = rng.random_range(0..listed).min(rng.random_range(0..listed));
            levels[index] += i64::from(rng.random_bool(0.1)) * rng.random_range(-1..=1);
            let mut price = (levels[index] + rng.random_range(-spread..=spread)) * tick;
            let mut qty =
                *[0, 1, 2, 1_000_000_000, rng.random_range(0..50) * 500_000_000].choose(rng).unwrap();
            if rng.random_bool(extreme) {
                price = *[i64::MIN, i64::MAX, rng.random(), price].choose(rng).unwrap();
                qty = *[u64::MAX, rng.random(), qty].choose(rng).unwrap();
            }
            trades.push(Trade {
                seq: Seq(trades.len() as u64 + 1),
                time_ns: feed().start_ns(Epoch(epoch)) + offset,
                symbol: symbols[index].clone(),
                price: Price(price),
                qty: Qty(qty),
                side: *sides.choose(rng).unwrap(),
                reference: "ré".repeat(*[0, 0, 0, 1, 21].choose(rng).unwrap()).into(),
                kind: TradeKind::REGULAR,
            });
        }
    }
    trades
}

/// A query whose thresholds lie on, beside and between the values in `trades`.
pub fn query(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let mut conditions = Vec::new();
    let symbol = |rng: &mut StdRng| match trades.choose(rng).filter(|_| rng.random_bool(0.9)) {
        Some(trade) => format!("'{}'", trade.symbol.replace('\'', "''")),
        None => format!("'{}'", ["!", "S", "S1", "S10x", "~"].choose(rng).unwrap()),
    };
    for _ in 0..*[0, 0, 0, 1, 1, 1, 1, 2].choose(rng).unwrap() {
        let names: Vec<String> = (0..*[1, 1, 2, 6, 20].choose(rng).unwrap()).map(|_| symbol(rng)).collect();
        conditions.push(match &names[..] {
            [name] => format!("symbol = {name}"),
            _ => format!("symbol IN ({})", names.join(", ")),
        });
    }
    for _ in 0..*[0, 0, 0, 0, 1, 1, 1, 2, 3].choose(rng).unwrap() {
        conditions.push(condition(rng, trades));
    }
    conditions.shuffle(rng);
    let filter =
        if conditions.is_empty() { String::new() } else { format!(" WHERE {}", conditions.join(" AND ")) };

    let all = ["count", "volume", "turnover", "vwap", "open", "high", "low", "close"];
    let mut columns = match rng.random_range(0..4) {
        0 => vec!["*"],
        1 => all.to_vec(),
        2 => all[..4].to_vec(),
        _ => all.choose_multiple(rng, 2).copied().collect(),
    };
    let grouped = columns != ["*"] && rng.random_bool(0.5);
    if grouped && rng.random_bool(0.9) {
        columns.push("symbol");
    }
    columns.shuffle(rng);
    let group = if grouped { " GROUP BY symbol" } else { "" };

    let length = |rng: &mut StdRng| {
        let round = *[1, 2, 5, 10, 31, 32, 33, 64, 100, 128].choose(rng).unwrap();
        *[round, rng.random_range(1..12), rng.random_range(1..=epochs)].choose(rng).unwrap()
    };
    let step = *[1, rng.random_range(2..12), length(rng)].choose(rng).unwrap();
    let window = *[length(rng), length(rng), step * rng.random_range(1..12)].choose(rng).unwrap();
    let every = match (step, rng.random_bool(0.3)) {
        (1, false) => String::new(),
        (_, aligned) => format!(" EVERY {}ms{}", step * 100, if aligned { " ALIGNED" } else { "" }),
    };
    format!("SELECT {} FROM trades{filter}{group} WINDOW {}ms{every}", columns.join(", "), window * 100)
}

/// A [`market`] in which some or all of the trades have other kinds, from some point on.
pub fn market_of_kinds(rng: &mut StdRng, epochs: u64) -> Vec<Trade> {
    let mut trades = market(rng, epochs);
    let (count, share) = (rng.random_range(1..=3), *[0.05, 0.5, 0.5, 1.0].choose(rng).unwrap());
    let kinds = Vec::from_iter(KINDS[1..].choose_multiple(rng, count));
    let first = *[0, rng.random_range(0..=trades.len())].choose(rng).unwrap();
    for trade in &mut trades[first..] {
        if rng.random_bool(share) {
            trade.kind = kinds.choose(rng).unwrap().parse().unwrap();
        }
    }
    trades
}

/// A [`query`] that may name kinds, and group by them.
pub fn query_of_kinds(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let mut text = query(rng, trades, epochs);
    for _ in 0..*[0, 1, 1, 1, 1, 2].choose(rng).unwrap() {
        let kinds = Vec::from_iter((0..rng.random_range(1..=5)).map(|_| match trades.choose(rng) {
            Some(trade) if rng.random_bool(0.6) => trade.kind.name(),
            _ => KINDS.choose(rng).unwrap(),
        }));
        let condition = format!("FROM trades WHERE kind IN ('{}')", kinds.join("', '"));
        text = text.replace(" WHERE ", " AND ").replace("FROM trades", &condition);
    }
    if !text.starts_with("SELECT *") && rng.random_bool(0.4) {
        let group = if text.contains("GROUP BY") { ", kind WINDOW" } else { " GROUP BY kind WINDOW" };
        text =
            text.replace(" WINDOW", group).replace("SELECT", ["SELECT kind,", "SELECT"].choose(rng).unwrap());
    }
    text
}

/// A query with `SINCE`, or with `last` or `prev_close`, or both.
pub fn query_of_sessions(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let mut text = [query, query, query_of_kinds].choose(rng).unwrap()(rng, trades, epochs);
    let parsed: Query = text.parse().unwrap();
    let looks_back = !parsed.columns.is_empty() && parsed.filter == Filter::ALL && rng.random_bool(0.8);
    if looks_back {
        let columns = ["SELECT last,", "SELECT prev_close,", "SELECT prev_close, last,"];
        text = text.replace("SELECT", columns.choose(rng).unwrap());
    }
    if looks_back && rng.random_bool(0.6) {
        return text;
    }
    let what = &text[..text.rfind(" WINDOW").unwrap()];
    if looks_back && rng.random_bool(0.3) {
        // That is 49.7 s after the genesis.
        return format!(
            "{what} SINCE '07:02 America/New_York' EVERY {}00ms",
            [1, 5, 9, 32].choose(rng).unwrap()
        );
    }
    let step = *[1, 1, rng.random_range(2..12), 32, 70].choose(rng).unwrap();
    let steps =
        *[1, 2, rng.random_range(1..12), rng.random_range(1..=epochs.div_ceil(step))].choose(rng).unwrap();
    format!("{what} SINCE EACH {}00ms EVERY {step}00ms", step * steps)
}

fn condition(rng: &mut StdRng, trades: &[Trade]) -> String {
    let field = *["price", "price", "qty", "side"].choose(rng).unwrap();
    let number = |rng: &mut StdRng| {
        let nudge = *[0, 0, 0, -1, 1, 125_000_000].choose(rng).unwrap();
        match trades.choose(rng) {
            Some(trade) if field == "price" => Price(trade.price.0.saturating_add(nudge)).to_string(),
            Some(trade) => Qty(trade.qty.0.saturating_add_signed(nudge)).to_string(),
            None => "0".to_owned(),
        }
    };
    match (field, *["=", "<", "<=", ">", ">=", "BETWEEN"].choose(rng).unwrap()) {
        ("side", _) => format!("side = '{}'", ["buy", "sell"].choose(rng).unwrap()),
        (_, "BETWEEN") => format!("{field} BETWEEN {} AND {}", number(rng), number(rng)),
        (_, sign) => format!("{field} {sign} {}", number(rng)),
    }
}

/// Up to four stints within `epochs`, each as the epochs from its first until it resumed.
pub fn stints(rng: &mut StdRng, epochs: Range<u64>) -> Vec<Range<u64>> {
    let count = 2 * rng.random_range(0..5);
    let mut edges = Vec::from_iter((0..count).flat_map(|_| epochs.clone().choose(rng)));
    edges.sort_unstable();
    edges.as_chunks().0.iter().map(|&[first, resumed]| first..resumed).filter(|it| !it.is_empty()).collect()
}

/// Busts and corrections of new trades and old, of neighbours, and of one trade several times.
pub fn amendments(rng: &mut StdRng, trades: &[Trade], edges: Range<u64>) -> Vec<Amend> {
    let (share, mut busted, mut all) =
        (*[0.15, 0.5, 1.0].choose(rng).unwrap(), HashSet::new(), Vec::<Amend>::new());
    for edge in edges.filter(|edge| edge % 32 == 0) {
        let signed = trades.partition_point(|trade| trade.time_ns < feed().start_ns(Epoch(edge))) as u64;
        let count =
            if signed > 0 && rng.random_bool(share) { *[1, 2, 6, 40].choose(rng).unwrap() } else { 0 };
        for _ in 0..count {
            // Most epochs have few trades, and most trades lie in a few epochs.
            let time_ns = feed().start_ns(Epoch(rng.random_range(0..edge)));
            let by_time =
                trades.partition_point(|trade| trade.time_ns < time_ns) as u64 + rng.random_range(0..2);
            let earlier = all.choose(rng).map_or(1, |(_, seq, _)| seq.0);
            let seqs = [rng.random_range(1..=signed), by_time, by_time, signed, earlier, earlier + 1];
            let seq = Seq(*seqs.choose(rng).unwrap().clamp(&1, &signed));
            let (own, other) = (&trades[seq.0 as usize - 1], trades.choose(rng).unwrap());
            let price =
                *[own.price, other.price, Price(own.price.0 ^ 1), Price(rng.random())].choose(rng).unwrap();
            let qty = *[own.qty, other.qty, Qty(0), Qty(rng.random())].choose(rng).unwrap();
            let now = rng.random_bool(0.6).then_some((price, qty));
            if !busted.contains(&seq) {
                busted.extend(now.is_none().then_some(seq));
                all.push((edge, seq, now));
            }
        }
    }
    all
}

/// A query of any shape, mostly of `amended_trades`.
pub fn query_of_amendments(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let text = [query, query_of_kinds, query_of_sessions].choose(rng).unwrap()(rng, trades, epochs);
    if rng.random_bool(0.2) {
        return text;
    }
    text.replace("FROM trades", "FROM amended_trades")
}
