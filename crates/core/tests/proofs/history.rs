//! One small history, with a query of each kind about it.

use tickproof_core::{Epoch, Seq, Side, Trade};

use crate::random;
use crate::world::{Amend, Client, World};

pub const EPOCHS: u64 = 200;
/// The first result. Its window starts inside the second page, and holds the third and fourth whole.
pub const FIRST: u64 = 149;

/// One of each kind of window, method, scope and set of columns. Each wants [`TARGET`]'s trades.
pub const QUERIES: [&str; 15] = [
    "SELECT * FROM trades WHERE symbol = 'B' AND price > 101 WINDOW 10s",
    "SELECT * FROM trades WHERE qty >= 7 WINDOW 10s EVERY 300ms",
    "SELECT count, vwap FROM trades WHERE symbol IN ('AA', 'B') WINDOW 10s",
    "SELECT count, turnover FROM trades WINDOW 10s EVERY 500ms",
    "SELECT open, high, low, close, volume FROM trades WHERE symbol = 'B' WINDOW 10s",
    "SELECT count, vwap FROM trades WHERE symbol = 'B' AND side = 'buy' AND price > 101 WINDOW 10s",
    "SELECT open, close FROM trades WHERE symbol IN ('A', 'B') WINDOW 10s EVERY 300ms",
    "SELECT symbol, count, vwap FROM trades GROUP BY symbol WINDOW 10s EVERY 500ms",
    "SELECT symbol, high, volume FROM trades GROUP BY symbol WINDOW 10s EVERY 300ms",
    "SELECT symbol, count, vwap FROM trades WHERE qty >= 7 GROUP BY symbol WINDOW 10s",
    "SELECT symbol, close, vwap FROM trades WHERE symbol IN ('A', 'B', 'BB') GROUP BY symbol WINDOW 10s",
    "SELECT symbol, close, volume FROM trades GROUP BY symbol WINDOW 10s",
    "SELECT count, vwap FROM trades WHERE symbol = 'B' AND qty >= 7 WINDOW 10s",
    "SELECT symbol, count FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 10s EVERY 500ms",
    "SELECT open, high, low, close FROM trades WHERE symbol = 'B' AND qty >= 7 WINDOW 10s",
];
/// About [`calm_history`]: lists that quotes prove at each step that has a bar, and alerts that movers or quotes do.
pub const LISTS_AND_ALERTS: [&str; 10] = [
    "SELECT symbol, last, volume FROM trades WHERE symbol IN ('A', 'C', 'D1', 'NONE') GROUP BY symbol WINDOW 1h EVERY 1s",
    "SELECT symbol, open, high, low FROM trades WHERE symbol IN ('C', 'D2') GROUP BY symbol WINDOW 10s EVERY 1s",
    "SELECT * FROM trades WHERE symbol = 'D3' AND price > 6000 WINDOW 10s",
    "SELECT count FROM trades WHERE symbol = 'A' AND price > 102 WINDOW 10s",
    "SELECT open, high, low, close FROM amended_trades WHERE symbol = 'B' WINDOW 10s",
    "SELECT open, high, low, prev_close FROM trades WHERE symbol = 'B' SINCE EACH 3s EVERY 500ms",
    "SELECT high, low FROM trades WHERE symbol IN ('A', 'D4') WINDOW 10s EVERY 2s",
    "SELECT symbol, open, volume FROM trades WHERE symbol IN ('A', 'D5') GROUP BY symbol WINDOW 10s EVERY 5s",
    "SELECT count, vwap FROM trades WHERE symbol = 'D6' WINDOW 9s EVERY 300ms",
    "SELECT * FROM trades WHERE symbol IN ('D7', 'D8') AND price < 4990 WINDOW 1s EVERY 200ms",
];
pub const TARGET: &str = "B";

/// Where a lie is told: an epoch that the update is about, and the heads before and of that update.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub epoch: u64,
    pub caught_up_to: Option<u64>,
    pub head: u64,
}

/// In the first window, in a live step, at a leaving edge with a filter and without, and in the middle of a catch-up.
pub const MOMENTS: [Moment; 5] = [
    Moment { epoch: 100, caught_up_to: None, head: FIRST },
    Moment { epoch: 164, caught_up_to: Some(163), head: 164 },
    Moment { epoch: 64, caught_up_to: Some(163), head: 168 },
    Moment { epoch: 100, caught_up_to: Some(177), head: 186 },
    Moment { epoch: 170, caught_up_to: Some(155), head: 190 },
];

/// Three symbols that trade in most epochs, with a larger segment of the target's at each moment.
pub fn history() -> Vec<Trade> {
    let mut lines = Vec::new();
    for epoch in 0..EPOCHS {
        if MOMENTS.iter().any(|moment| moment.epoch == epoch) {
            lines.extend((0..40).map(|n| format!("{epoch}+{n} {TARGET} {} {} buy", 102 + n % 5, 7 + n % 3)));
        }
        for (n, symbol) in (0..).zip(["A", TARGET, "C"]).filter(|(n, _)| (epoch + n) % 5 > 0) {
            let side = ["buy", "sell"][(epoch / 2 % 2) as usize];
            lines.push(format!(
                "{epoch}+100 {symbol} {} {} {side}",
                99 + (epoch + n) % 4,
                1 + (epoch * 3 + n) % 7
            ));
        }
    }
    trades(&lines)
}

/// The same with a busy fourth symbol, and more of the target's trades at each moment. So epochs have a cut, and
/// segments, pages and the market have ladders.
pub fn busy_history() -> Vec<Trade> {
    let busy = (0..EPOCHS).flat_map(|epoch| {
        (0..1000).map(move |n| format!("{epoch}+{} D {} {} sell", 200 + n, 50 + n % 7, 1 + n % 5))
    });
    let more = MOMENTS.iter().flat_map(|Moment { epoch, .. }| {
        (0..20).map(move |n| format!("{epoch}+150 {TARGET} 101 {} buy", 1 + n % 9))
    });
    with_history(busy.chain(more))
}

/// The first with forty more symbols, whose prices hardly move.
pub fn calm_history() -> Vec<Trade> {
    let traded = (0..EPOCHS)
        .flat_map(|epoch| (0..40).map(move |n| (epoch, n)))
        .filter(|(epoch, n)| epoch % (n + 1) == 0);
    with_history(traded.map(|(epoch, n)| format!("{epoch}+200 D{n} {}.25 3 buy", 5000 + (epoch + n) % 7)))
}

fn with_history(lines: impl Iterator<Item = String>) -> Vec<Trade> {
    let mut all = [history(), trades(&Vec::from_iter(lines))].concat();
    all.sort_by_key(|trade| trade.time_ns);
    (1..).zip(&mut all).for_each(|(seq, trade)| trade.seq = Seq(seq));
    all
}

/// Trades from lines of `EPOCH[+NANOSECONDS] SYMBOL PRICE QTY [SIDE]`.
pub fn trades(lines: &[impl AsRef<str>]) -> Vec<Trade> {
    let trade = |(index, line): (usize, &str)| {
        let words: Vec<&str> = line.split(' ').collect();
        let (epoch, offset) = words[0].split_once('+').unwrap_or((words[0], "0"));
        Trade {
            seq: Seq(index as u64 + 1),
            time_ns: random::feed().start_ns(Epoch(epoch.parse().unwrap())) + offset.parse::<u64>().unwrap(),
            symbol: words[1].into(),
            price: words[2].parse().unwrap(),
            qty: words[3].parse().unwrap(),
            side: Side::ALL.into_iter().find(|side| side.name() == words.get(4).copied()).unwrap(),
            kind: Default::default(),
            reference: "".into(),
        }
    };
    lines.iter().map(AsRef::as_ref).enumerate().map(trade).collect()
}

impl Moment {
    /// A subscriber whose next update is the one to lie in.
    pub fn subscriber<'a>(&self, world: &'a World, query: &'a str) -> Client<'a> {
        let mut client = world.subscribe(query, FIRST);
        self.caught_up_to.map(|last| client.follow(last));
        client
    }
}

/// Amendments of the target's trades in either history: two before the first result, and after it one of a trade that has
/// left the window, a second correction and a bust.
pub fn amendments(trades: &[Trade]) -> Vec<Amend> {
    let seq = |epoch: u64, nth: usize| {
        let start_ns = random::feed().start_ns(Epoch(epoch));
        trades
            .iter()
            .filter(|trade| trade.time_ns >= start_ns && &*trade.symbol == TARGET)
            .nth(nth)
            .unwrap()
            .seq
    };
    let to = |price: &str, qty: &str| Some((price.parse().unwrap(), qty.parse().unwrap()));
    vec![
        (96, seq(64, 0), None),
        (128, seq(100, 4), to("150.5", "70")),
        (160, seq(3, 0), None),
        (160, seq(100, 4), to("102", "8")),
        (192, seq(170, 1), None),
    ]
}

/// Each of [`QUERIES`] for `amended_trades`, some that grow, and three as reported.
pub fn amended_queries() -> Vec<String> {
    let growing = [0, 4, 8, 12].map(|query| QUERIES[query].replace("WINDOW 10s", "SINCE EACH 30s"));
    let netted = QUERIES.map(String::from).into_iter().chain(growing);
    let netted = netted.map(|query| query.replace("FROM trades", "FROM amended_trades"));
    netted.chain([0, 4, 7].map(|query| QUERIES[query].to_owned())).collect()
}
