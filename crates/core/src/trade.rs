//! Trades, before and after the exchange has sequenced them.

use std::sync::Arc;

use crate::{Price, Qty, TradeKind};

/// The longest symbol, which every proof about it carries.
pub const MAX_SYMBOL_BYTES: usize = 64;
/// The longest `ref`.
pub const MAX_REFERENCE_BYTES: usize = 64;
/// The most symbols in a feed, where each [lane](crate::kind) of a further kind counts as one. Each costs every node a kilobyte or more of memory for ever, and work only while it trades.
pub const MAX_SYMBOLS: usize = 4_000_000;
/// The most symbols that trade in one epoch, each of which needs room in its body.
pub const MAX_EPOCH_SYMBOLS: usize = 50_000;

/// An instrument's name. Symbols compare and sort by their bytes.
pub type Symbol = Arc<str>;

/// A trade's place in the feed: dense, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seq(pub u64);

/// Which party took the other's price.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Side {
    /// The venue did not say.
    #[default]
    Unknown,
    /// The buyer.
    Buy,
    /// The seller.
    Sell,
}

impl Side {
    /// Every side, indexed by its code in the formats.
    pub const ALL: [Self; 3] = [Self::Unknown, Self::Buy, Self::Sell];

    /// `buy`, `sell` or nothing.
    pub fn name(self) -> Option<&'static str> {
        [None, Some("buy"), Some("sell")][self as usize]
    }
}

/// A trade as a publisher submits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission<'a> {
    /// What was traded.
    pub symbol: &'a str,
    /// At what price.
    pub price: Price,
    /// How much.
    pub qty: Qty,
    /// Who took the price.
    pub side: Side,
    /// The venue's own id or time, or empty.
    pub reference: &'a str,
}

/// A sequenced trade.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Trade {
    /// Its place in the feed.
    pub seq: Seq,
    /// Exchange time, in nanoseconds since 1970.
    pub time_ns: u64,
    /// What was traded.
    pub symbol: Symbol,
    /// At what price.
    pub price: Price,
    /// How much.
    pub qty: Qty,
    /// Who took the price.
    pub side: Side,
    /// The venue's own id or time, or empty.
    pub reference: Box<str>,
    /// What its publisher said that it is.
    pub kind: TradeKind,
}

impl Trade {
    /// What the publisher submitted beside its kind.
    pub fn submission(&self) -> Submission<'_> {
        let Self { price, qty, side, .. } = *self;
        Submission { symbol: &self.symbol, price, qty, side, reference: &self.reference }
    }
}
