//! The form in which the oracle's results and the product's are compared.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};
use tickproof_core::{Answer, Content, Decimal, Epoch, Seq, Submission, Trade, TradeKind, Value};

use super::Told;

/// Fingerprints guard against mistakes, not against an attacker, so a fast hash with a fixed seed will do.
const HASH: FixedState = FixedState::with_seed(0x7469_636b);

/// One result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// An aggregate's cells, row after row.
    Cells(Vec<Cell>),
    /// How the trades differ from the last result's.
    Trades {
        /// Whether `added` is the whole window.
        reset: bool,
        /// How many left.
        expired: u64,
        /// How many the window holds.
        size: u64,
        /// Those that entered, in order.
        added: Vec<TradeMark>,
    },
    /// One of those, from a result that tells of amendments.
    Telling(Box<Self>, Vec<Told>),
}

/// A [`Value`] that owns its text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cell {
    /// See [`Value::Null`].
    Null,
    /// See [`Value::Symbol`].
    Symbol(Box<str>),
    /// See [`Value::Count`].
    Count(u64),
    /// See [`Value::Decimal`].
    Decimal(Decimal),
}

/// Stands for one trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TradeMark {
    /// Its sequence number.
    pub seq: u64,
    /// A hash of all its other fields.
    pub rest: u64,
}

/// All that need be kept of a result to check it later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The last epoch of its window.
    pub epoch: Epoch,
    /// A hash of its content, comparable between processes of one build.
    pub fingerprint: u64,
}

impl TradeMark {
    pub(super) fn new(seq: Seq, time_ns: u64, kind: TradeKind, trade: &Submission<'_>) -> Self {
        let Submission { symbol, price, qty, side, reference } = *trade;
        Self {
            seq: seq.0,
            rest: HASH.hash_one((time_ns, symbol, price.0, qty.0, side as u8, reference, kind)),
        }
    }

    /// The mark of a whole trade.
    pub fn of(trade: &Trade) -> Self {
        Self::new(trade.seq, trade.time_ns, trade.kind, &trade.submission())
    }
}

impl Outcome {
    /// What the product answered.
    pub fn of(answer: &Answer) -> Self {
        let owned = |(_, value)| match value {
            Value::Null => Cell::Null,
            Value::Symbol(symbol) => Cell::Symbol(symbol.into()),
            Value::Count(count) => Cell::Count(count),
            Value::Decimal(decimal) => Cell::Decimal(decimal),
        };
        let plain = match answer.content() {
            Content::Rows(rows) => Self::Cells(rows.iter().flat_map(|row| row.values()).map(owned).collect()),
            Content::Trades(change) => Self::Trades {
                reset: change.reset,
                expired: change.expired,
                size: change.size,
                added: change.added.iter().map(TradeMark::of).collect(),
            },
        };
        plain.telling(Told::by(answer))
    }

    pub(super) fn telling(self, told: Vec<Told>) -> Self {
        if told.is_empty() { self } else { Self::Telling(Box::new(self), told) }
    }

    /// What [`Seen::of`] gives for an answer with this content.
    pub fn fingerprint(&self) -> u64 {
        match self {
            Self::Cells(cells) => hash_all(cells.iter().map(|cell| match cell {
                Cell::Null => Value::Null,
                Cell::Symbol(symbol) => Value::Symbol(symbol),
                Cell::Count(count) => Value::Count(*count),
                Cell::Decimal(decimal) => Value::Decimal(*decimal),
            })),
            Self::Trades { reset, expired, size, added } => HASH.hash_one((reset, expired, size, added)),
            Self::Telling(plain, told) => HASH.hash_one((plain.fingerprint(), told)),
        }
    }
}

impl Seen {
    /// What the product answered. Rows are hashed in place, since a swarm takes millions of them a second.
    pub fn of(answer: &Answer) -> Self {
        let fingerprint = match answer.content() {
            Content::Rows(rows) if rows.restated().is_empty() => {
                hash_all(rows.iter().flat_map(|row| row.values()).map(|(_, value)| value))
            }
            _ => Outcome::of(answer).fingerprint(),
        };
        Self { epoch: answer.epoch(), fingerprint }
    }
}

fn hash_all<'a>(values: impl Iterator<Item = Value<'a>>) -> u64 {
    let mut hasher = HASH.build_hasher();
    values.for_each(|value| value.hash(&mut hasher));
    hasher.finish()
}
