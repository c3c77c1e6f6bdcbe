//! Collects an epoch's trades by symbol.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tickproof_core::{Epoch, Feed, Price, Qty, Seq, Side, Submission};

use crate::index::{self, Context, Shape};
use crate::{Body, MAX_BODY_BYTES};

/// From this many trades on, an epoch's symbols are indexed on several cores.
const PARALLEL_TRADES: usize = 20_000;

/// A trade in its symbol's list.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Item {
    pub time_ns: u64,
    pub price: Price,
    pub qty: Qty,
    /// Its place in the batch.
    pub index: u32,
    pub side: Side,
}

/// The sequenced trades of one epoch.
#[derive(Clone, Debug)]
pub struct Batch {
    first: Seq,
    symbols: FxHashMap<Box<str>, Vec<Item>>,
    references: String,
    /// Where each trade's reference starts in `references`, and then where the last one ends.
    reference_edges: Vec<u32>,
}

impl Batch {
    /// An empty batch whose first trade will be number `first`.
    pub fn new(first: Seq) -> Self {
        Self { first, symbols: FxHashMap::default(), references: String::new(), reference_edges: vec![0] }
    }

    /// Adds the next trade, which must pass [`Submission::check`]. Time must not go back or leave the epoch.
    #[inline]
    pub fn push(&mut self, time_ns: u64, trade: &Submission<'_>) {
        let Submission { symbol, price, qty, side, reference } = *trade;
        let item = Item { time_ns, price, qty, index: self.len() as u32, side };
        match self.symbols.get_mut(symbol) {
            Some(items) => items.push(item),
            None => _ = self.symbols.insert(symbol.into(), vec![item]),
        }
        self.references.push_str(reference);
        self.reference_edges.push(self.references.len() as u32);
    }

    /// The number of trades.
    pub fn len(&self) -> usize {
        self.reference_edges.len() - 1
    }

    /// The number of different symbols.
    pub fn symbol_count(&self) -> usize {
        self.symbols.len()
    }

    /// Whether a trade has this symbol.
    pub fn has_symbol(&self, symbol: &str) -> bool {
        self.symbols.contains_key(symbol)
    }

    /// Whether there are no trades.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Lays the trades out as trees. The same trades give the same bytes on every node. Trees that
    /// would pass [`MAX_BODY_BYTES`] give way to plainer ones, which make filtered proofs larger.
    ///
    /// # Panics
    /// If a trade's time is outside `epoch`, or before that of an earlier trade of its symbol.
    pub fn index(self, feed: &Feed, epoch: Epoch) -> Body {
        let parallel = self.len() >= PARALLEL_TRADES;
        let context = Context {
            times: feed.start_ns(epoch)..feed.end_ns(epoch),
            first: self.first,
            references: &self.references,
            reference_edges: &self.reference_edges,
        };
        let mut symbols: Vec<(Box<str>, Vec<Item>)> = self.symbols.into_iter().collect();
        let lay_out = |symbols: &mut [(Box<str>, Vec<Item>)], shape| {
            let segment =
                |(name, items): &mut (Box<str>, Vec<Item>)| index::segment(&context, name, items, shape);
            index::market(if parallel {
                symbols.par_iter_mut().map(segment).collect()
            } else {
                symbols.iter_mut().map(segment).collect()
            })
        };
        let body = lay_out(&mut symbols, Shape::Selective);
        if body.len() <= MAX_BODY_BYTES {
            return body.into();
        }
        symbols.iter_mut().for_each(|(_, items)| items.sort_unstable_by_key(|item| item.index));
        lay_out(&mut symbols, Shape::Plain).into()
    }
}
