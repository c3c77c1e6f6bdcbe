//! Trades as a table of numbers and a list of distinct texts.
//!
//! Writing and parsing an object for each trade took three times as long as verifying it. Times, symbols, prices
//! and quantities repeat, so this way few strings are made, and the trades that have one share it.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use tickproof_core::{Answer, Price, Qty, Trade};
use tickproof_json::{write_decimal, write_integer, write_result_with, write_string};

/// The low and high halves of `seq`, and then the places in the list of `time_ns`, `symbol`, `price`, `qty`,
/// `side`, `ref` and `kind`.
pub type Record = [u32; 9];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Text<'a> {
    Time(u64),
    Price(Price),
    Qty(Qty),
    Plain(&'a str),
}

thread_local! {
    static TABLE: RefCell<Vec<Record>> = RefCell::default();
}

/// Where the [`Record`]s of the last result of a `SELECT *` are.
#[unsafe(no_mangle)]
pub extern "C" fn table() -> *const Record {
    TABLE.with_borrow(|table| table.as_ptr())
}

/// How many there are.
#[unsafe(no_mangle)]
pub extern "C" fn table_length() -> usize {
    TABLE.with_borrow(Vec::len)
}

/// Appends a result's JSON form. In place of trades, `added` has the texts that [`table`] refers to.
pub fn write_result(out: &mut Vec<u8>, query: u32, answer: &Answer, fresh: bool, relay: Option<&str>) {
    write_result_with(out, query, answer, fresh, relay, |out, added| TABLE.set(tabulate(out, added)));
}

/// Appends the list as a JSON array that starts with `null`, and returns the table.
fn tabulate(out: &mut Vec<u8>, trades: &[Trade]) -> Vec<Record> {
    out.extend_from_slice(b"[null");
    let mut places = FxHashMap::default();
    let mut place = |text: Option<_>| {
        let Some(text) = text else { return 0 };
        let next = places.len() as u32 + 1;
        *places.entry(text).or_insert_with(|| {
            append(out, text);
            next
        })
    };
    // A batch's trades share a time, and there are few sides, so neither is worth a lookup for each trade.
    let (mut time, mut sides) = ((None, 0), [None; 3]);
    let records = trades.iter().map(|trade| {
        if time.0 != Some(trade.time_ns) {
            time = (Some(trade.time_ns), place(Some(Text::Time(trade.time_ns))));
        }
        [
            trade.seq.0 as u32,
            (trade.seq.0 >> 32) as u32,
            time.1,
            place(Some(Text::Plain(&trade.symbol))),
            place(Some(Text::Price(trade.price))),
            place(Some(Text::Qty(trade.qty))),
            *sides[trade.side as usize].get_or_insert_with(|| place(trade.side.name().map(Text::Plain))),
            place((!trade.reference.is_empty()).then_some(Text::Plain(&trade.reference))),
            place((!trade.kind.is_regular()).then(|| Text::Plain(trade.kind.name()))),
        ]
    });
    let table = records.collect();
    out.push(b']');
    table
}

fn append(out: &mut Vec<u8>, text: Text<'_>) {
    out.push(b',');
    match text {
        Text::Time(time_ns) => quote(out, |out| write_integer(out, time_ns)),
        Text::Price(price) => quote(out, |out| write_decimal(out, price.into())),
        Text::Qty(qty) => quote(out, |out| write_decimal(out, qty.into())),
        Text::Plain(plain) => write_string(out, plain),
    }
}

fn quote(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.push(b'"');
    write(out);
    out.push(b'"');
}
