//! Collects an epoch's trades by kind and symbol.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tickproof_core::proof::node::Node;
use tickproof_core::{Epoch, Feed, Seq, Submission, Tag, TradeKind};

use crate::index::{self, Context, Item, Shape};
use crate::{Body, MAX_TREE_BYTES};

/// From this many trades on, an epoch's symbols are indexed on several cores.
const PARALLEL_TRADES: usize = 20_000;
/// The trades that one core takes at a time, unless one symbol has more.
const JOB_TRADES: usize = 2000;

/// The trades of one kind, by the names of their lanes.
type Lanes = FxHashMap<Box<str>, Vec<Item>>;

/// The sequenced trades of one epoch.
#[derive(Clone, Debug)]
pub struct Batch {
    first: Seq,
    regular: Lanes,
    others: BTreeMap<TradeKind, Lanes>,
    /// See [`Self::symbol_count`].
    lanes: usize,
    references: String,
    /// Where each trade's reference starts in `references`, and then where the last one ends.
    reference_edges: Vec<u32>,
}

impl Batch {
    /// An empty batch whose first trade will be number `first`.
    pub fn new(first: Seq) -> Self {
        Self {
            first,
            regular: Lanes::default(),
            others: BTreeMap::new(),
            lanes: 0,
            references: String::new(),
            reference_edges: vec![0],
        }
    }

    /// Adds the next trade, which must be within the feed's limits. Time must not go back or leave the epoch.
    #[inline]
    pub fn push(&mut self, time_ns: u64, trade: &Submission<'_>) {
        self.push_as(TradeKind::REGULAR, time_ns, trade);
    }

    /// The same for a trade of any kind.
    #[inline]
    pub fn push_as(&mut self, kind: TradeKind, time_ns: u64, trade: &Submission<'_>) {
        let Submission { symbol, price, qty, side, reference } = *trade;
        let (item, name) = (Item { time_ns, price, qty, index: self.len() as u32, side }, kind.lane(symbol));
        let lanes = if kind.is_regular() { &mut self.regular } else { self.others.entry(kind).or_default() };
        match lanes.get_mut(&*name) {
            Some(items) => items.push(item),
            None => {
                self.lanes += 1 + usize::from(lanes.is_empty() && !kind.is_regular());
                lanes.insert(name.into(), vec![item]);
            }
        }
        self.references.push_str(reference);
        self.reference_edges.push(self.references.len() as u32);
    }

    /// The number of trades.
    pub fn len(&self) -> usize {
        self.reference_edges.len() - 1
    }

    /// The number of lanes that have trades, but for the regular market's.
    pub fn symbol_count(&self) -> usize {
        self.lanes
    }

    /// Whether one of those lanes has this name.
    pub fn has_symbol(&self, lane: &str) -> bool {
        let (kind, symbol) = TradeKind::of_lane(lane);
        self.regular.contains_key(lane)
            || self.others.get(&kind).is_some_and(|lanes| symbol.is_empty() || lanes.contains_key(lane))
    }

    /// Whether there are no trades.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Lays the trades out as trees. The same trades give the same bytes on every node. Trees that
    /// would pass [`MAX_TREE_BYTES`] give way to plainer ones, which make filtered proofs larger.
    ///
    /// # Panics
    /// If a trade's time is outside `epoch`, or before that of an earlier trade of its symbol.
    pub fn index(&self, feed: &Feed, epoch: Epoch) -> Body {
        self.index_with_streams(feed, epoch, &[])
    }

    /// The same with the [records of their streams](Body::with_streams), which count towards that limit.
    pub fn index_with_streams(&self, feed: &Feed, epoch: Epoch, records: &[u8]) -> Body {
        let context = Context {
            times: feed.start_ns(epoch)..feed.end_ns(epoch),
            first: self.first,
            references: &self.references,
            reference_edges: &self.reference_edges,
        };
        let lay_out = |shape| {
            let mut body = self.market(&self.regular, &context, shape);
            for (kind, lanes) in &self.others {
                Node { tag: Tag::Market, label: kind.lane("").as_bytes() }.put(&mut body);
                body.extend(self.market(lanes, &context, shape));
            }
            body
        };
        let body = lay_out(Shape::Selective);
        let fits = body.len() + records.len() <= MAX_TREE_BYTES;
        Body::from(if fits { body } else { lay_out(Shape::Plain) }).with_streams(records)
    }

    /// The tree of one kind's trades.
    fn market(&self, lanes: &Lanes, context: &Context<'_>, shape: Shape) -> Vec<u8> {
        let (symbols, mut trades) =
            (Vec::from_iter(lanes.iter().map(|(name, items)| (&**name, &**items))), 0);
        let mut jobs = Vec::from_iter(symbols.split_inclusive(|(_, items)| {
            trades = trades % JOB_TRADES + items.len();
            trades >= JOB_TRADES
        }));
        // The busiest symbols take longest, and end their jobs. They go first, so that no core is left with one at the end.
        jobs.sort_unstable_by_key(|job| Reverse(job.last().map(|(_, items)| items.len())));
        let segments = |job: &&[_]| index::segments(context, job, shape);
        let segments: Vec<_> = if self.len() >= PARALLEL_TRADES && jobs.len() > 1 {
            jobs.iter().par_bridge().map(segments).collect()
        } else {
            jobs.iter().map(segments).collect()
        };
        index::market(segments.iter().flatten())
    }
}
