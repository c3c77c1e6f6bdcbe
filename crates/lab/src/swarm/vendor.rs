//! The length of the JSON in which a market-data vendor would send the same results, with no proof.
//!
//! The messages have the fields of Massive's WebSocket feed: one aggregate for each row that has changed, and one message
//! for each new trade. An aggregate has every field, whichever the query selects.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::fast::FixedState;
use tickproof_core::{Answer, Column, Content, Row, Trade, Value};

/// Stands for a time in milliseconds.
const MS: u64 = 1_800_000_000_000;

/// What one query's subscriber has been sent.
pub struct Vendor {
    /// For rows that name no symbol.
    symbol: String,
    /// The hashes of the last result's rows.
    rows: HashSet<u64>,
}

impl Vendor {
    pub fn new(symbol: &str) -> Self {
        Self { symbol: symbol.into(), rows: HashSet::default() }
    }

    /// The bytes of the array of messages for the next result, which are none if nothing has changed.
    pub fn bytes(&mut self, answer: &Answer) -> u64 {
        match answer.content() {
            Content::Trades(change) => array_bytes(change.added.iter().map(trade)),
            Content::Rows(rows) => {
                let before = std::mem::take(&mut self.rows);
                let is_new = |row: &Row<'_>| {
                    let hash = FixedState::default().hash_one(Vec::from_iter(row.cells()));
                    self.rows.insert(hash);
                    !before.contains(&hash)
                };
                array_bytes(rows.iter().filter(is_new).map(|row| aggregate(row, &self.symbol)))
            }
        }
    }
}

fn array_bytes(messages: impl Iterator<Item = String>) -> u64 {
    messages.map(|message| message.len() as u64 + 1).reduce(|a, b| a + b).map_or(0, |bytes| bytes + 1)
}

fn trade(Trade { symbol, seq, price, qty, .. }: &Trade) -> String {
    let seq = seq.0;
    format!(
        r#"{{"ev":"T","sym":"{symbol}","x":4,"i":"{seq}","z":3,"p":{price},"s":{qty},"t":{MS},"q":{seq}}}"#
    )
}

/// The row's first traded price stands for each price. A figure that the row lacks is a typical one.
fn aggregate(row: Row<'_>, symbol: &str) -> String {
    let text = |column| match row.get(column)? {
        Value::Symbol(name) => Some(name.to_owned()),
        Value::Decimal(number) => Some(number.to_string()),
        Value::Null | Value::Count(_) => None,
    };
    let prices = [Column::Close, Column::Last, Column::Open, Column::High, Column::Low];
    let p = prices.into_iter().find_map(text).unwrap_or("100.25".into());
    let (name, volume) =
        (text(Column::Symbol).unwrap_or(symbol.into()), text(Column::Volume).unwrap_or("10000".into()));
    format!(
        r#"{{"ev":"A","sym":"{name}","v":100,"av":{volume},"op":{p},"vw":{p}00,"o":{p},"c":{p},"h":{p},"l":{p},"a":{p}00,"z":3,"s":{MS},"e":{MS}}}"#
    )
}
