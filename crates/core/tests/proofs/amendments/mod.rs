//! Busts and corrections: `trades` tells of them, `amended_trades` nets them out, and no relay can change either.

mod clocks;
mod cousins;
mod lasts;
mod lies;
mod masses;
mod netting;
mod pieces;
mod properties;
mod restarts;
mod sizes;
mod storage;

use std::sync::LazyLock;

use tickproof_core::{Answer, Content, Epoch, Price, Qty, Query, Trade, Value};

pub use self::properties::for_amended;
use crate::history::{EPOCHS, amendments, history, trades};
use crate::world::World;

/// The small history with its amendments.
static WORLD: LazyLock<World> = LazyLock::new(|| World::amended(&history(), EPOCHS, &amendments(&history())));

/// A correction to this price and quantity.
fn to(price: &str, qty: &str) -> Option<(Price, Qty)> {
    Some((price.parse().unwrap(), qty.parse().unwrap()))
}

/// `A` trades once in each epoch, so the trade of epoch `n` has the number `n + 1`.
fn steady(epochs: u64) -> Vec<Trade> {
    trades(&Vec::from_iter(
        (0..epochs).map(|epoch| format!("{epoch} A {} {} buy", 10 + epoch % 7, 1 + epoch % 3)),
    ))
}

/// An aggregate's cells, with a semicolon between rows.
fn cells(answer: &Answer) -> String {
    let Content::Rows(rows) = answer.content() else { panic!("it lists trades") };
    let cell = |(_, value)| match value {
        Value::Null => "null".to_owned(),
        Value::Symbol(symbol) => symbol.to_owned(),
        Value::Count(count) => count.to_string(),
        Value::Decimal(decimal) => decimal.to_string(),
    };
    Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.values().map(cell)).join(" "))).join("; ")
}

/// A query between two edges as of a third, and the same as the oracle reads it.
fn receipt(world: &World, what: &str, edges: [u64; 3]) -> (String, String) {
    let [start_ns, end_ns, as_of_ns] = edges.map(|edge| world.feed.start_ns(Epoch(edge)));
    let (time, length) = (jiff::Timestamp::from_nanosecond(as_of_ns.into()).unwrap(), edges[1] - edges[0]);
    let text = Query::over(what, start_ns, end_ns).unwrap().text;
    (
        format!("{text} AS OF '{time}'"),
        format!("{what} WINDOW {length}00ms EVERY {length}00ms AS OF '{time}'"),
    )
}
