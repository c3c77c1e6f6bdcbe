//! Chooses the shape of an epoch's trees. Verifiers and relays accept any shape, but all nodes of one
//! exchange must choose the same.
//!
//! A segment peels off its largest trades in tiers, so a query for large trades stops near the root. Each
//! tier splits between prices, so a price bound cuts one leaf at most, and then between quantities. The market's
//! tree does the same with whole segments.

use std::cmp::Reverse;
use std::ops::Range;

use tickproof_core::proof::leaf::Entry;
use tickproof_core::proof::node::Node;
use tickproof_core::proof::stats::{MAX_POWER, Scale, Stats, ten_to};
use tickproof_core::proof::summary::Summary;
use tickproof_core::query::Bounds;
use tickproof_core::{Digest, Seq, Tag};

use crate::batch::Item;
use crate::body::put_sum_header;
use crate::write::put_leaf;

/// A leaf this short is cheaper to send than a summary and a digest, so it gets neither.
const BARE_LEAF_BYTES: usize = 80;
/// The most trades in a leaf with several prices.
const MIXED_LEAF_TRADES: usize = 48;
/// The most trades in a leaf with one price, which only a quantity bound can cut.
const LEVEL_LEAF_TRADES: usize = 256;
/// The most trades in the first tier, and how many times more each next tier holds.
const TIER_TRADES: usize = 8;
/// Children of a node over symbols.
const MARKET_FAN_OUT: usize = 8;
/// The symbols in each of the market's tiers but the last. Every further tier makes a price bound dearer.
const TIER_SYMBOLS: [usize; 2] = [4, 16];
/// Past this depth, splits halve by position, so that no choice of prices makes a tree deep.
const MAX_SPLIT_DEPTH: u32 = 24;

/// What the items of a batch leave out.
pub(crate) struct Context<'a> {
    pub times: Range<u64>,
    pub first: Seq,
    pub references: &'a str,
    pub reference_edges: &'a [u32],
}

/// What a parent needs of a finished subtree.
pub(crate) struct Subtree {
    digest: Digest,
    summary: Summary,
}

/// A finished subtree under its symbol's name.
pub(crate) struct Segment {
    bytes: Vec<u8>,
    bounds: Bounds,
    subtree: Subtree,
}

/// How a segment is split.
#[derive(Clone, Copy)]
pub(crate) enum Shape {
    /// By quantity and price. The choice of those can make leaves small, and summaries many.
    Selective,
    /// By position, into leaves of at least half [`LEVEL_LEAF_TRADES`], so that its size has a close bound.
    Plain,
}

/// Indexes one symbol's trades, which are in sequence order, and leaves them in another.
pub(crate) fn segment(context: &Context<'_>, name: &str, items: &mut [Item], shape: Shape) -> Segment {
    let in_epoch = |item: &Item| context.times.contains(&item.time_ns);
    assert!(
        items.iter().all(in_epoch) && items.is_sorted_by_key(|item| item.time_ns),
        "a trade's time is out of place"
    );
    let price_power = common_power(items.iter().map(|item| item.price.0.unsigned_abs()));
    let mut builder = Builder {
        context,
        scale: Scale::new(price_power, common_power(items.iter().map(|item| item.qty.0))),
        time_power: common_power(items.iter().map(|item| item.time_ns - context.times.start)),
        out: Vec::with_capacity(128 + 10 * items.len()),
        label: Vec::new(),
        spare: Vec::new(),
    };
    let symbol = Node { tag: Tag::Symbol, label: name.as_bytes() };
    symbol.put(&mut builder.out);
    let Subtree { digest, summary } = match shape {
        Shape::Selective => builder.by_tier(items, TIER_TRADES),
        Shape::Plain => builder.by_price(items, MAX_SPLIT_DEPTH),
    };
    Segment {
        bytes: builder.out,
        bounds: summary.total().bounds(),
        subtree: Subtree { digest: symbol.digest(&[digest]), summary },
    }
}

/// Joins the segments into one tree: in tiers by their largest trade, and in each tier by price.
pub(crate) fn market(segments: Vec<Segment>) -> Vec<u8> {
    let mut out = Vec::with_capacity(segments.iter().map(|segment| segment.bytes.len() + 32).sum());
    let mut sorted: Vec<&Segment> = segments.iter().collect();
    sorted.sort_unstable_by_key(|segment| (Reverse(segment.bounds.qty.1), &segment.bytes));
    if !sorted.is_empty() {
        symbols_by_tier(&mut sorted, &TIER_SYMBOLS, &mut out);
    }
    out
}

fn symbols_by_tier(segments: &mut [&Segment], tiers: &[usize], out: &mut Vec<u8>) -> Subtree {
    let Some((tier, tiers)) = tiers.split_first().filter(|(tier, _)| segments.len() > 4 * **tier) else {
        segments.sort_by_key(|segment| segment.bounds.price.0);
        return symbols_in_order(segments, out);
    };
    let (start, (large, rest)) = (out.len(), segments.split_at_mut(*tier));
    let children = [symbols_by_tier(large, &[], out), symbols_by_tier(rest, tiers, out)];
    fork(out, start, &children)
}

fn symbols_in_order(segments: &[&Segment], out: &mut Vec<u8>) -> Subtree {
    let start = out.len();
    let mut group = 1;
    while group * MARKET_FAN_OUT < segments.len() {
        group *= MARKET_FAN_OUT;
    }
    let child = |segments: &[&Segment]| match segments {
        [Segment { bytes, subtree, .. }] => {
            out.extend_from_slice(bytes);
            Subtree { ..*subtree }
        }
        _ => symbols_in_order(segments, out),
    };
    let children: Vec<Subtree> = segments.chunks(group).map(child).collect();
    fork(out, start, &children)
}

/// The highest power of ten that divides all the values.
fn common_power(values: impl Iterator<Item = u64>) -> u8 {
    let (mut power, mut last) = (MAX_POWER, 0);
    for value in values {
        while value != last && !value.is_multiple_of(ten_to(power)) {
            power -= 1;
        }
        last = value;
    }
    power
}

/// Puts a summary and a list above the children, which `out` holds from `start` on.
fn fork(out: &mut Vec<u8>, start: usize, children: &[Subtree]) -> Subtree {
    let list = Node { tag: Tag::List, label: &[children.len() as u8] };
    let (mut hasher, mut summary) = (list.hasher(), Summary::EMPTY);
    for child in children {
        hasher.put(&child.digest.0);
        summary.merge(&child.summary);
    }
    summarise(out, start, Some(list), Subtree { digest: hasher.finish(), summary })
}

/// Puts a summary above the child that `out` holds from `start` on, with `list` as that child's first node.
fn summarise(out: &mut Vec<u8>, start: usize, list: Option<Node<'_>>, child: Subtree) -> Subtree {
    let mut label = Vec::with_capacity(128);
    child.summary.encode(&mut label);
    let sum = Node { tag: Tag::Sum, label: &label };
    let mut header = Vec::with_capacity(label.len() + 48);
    put_sum_header(
        sum,
        &child.digest,
        out.len() - start + list.map_or(0, |list| 2 + list.label.len()),
        &mut header,
    );
    list.inspect(|list| list.put(&mut header));
    out.splice(start..start, header);
    Subtree { digest: sum.digest(&[child.digest]), ..child }
}

struct Builder<'a> {
    context: &'a Context<'a>,
    scale: Scale,
    time_power: u8,
    out: Vec<u8>,
    label: Vec<u8>,
    spare: Vec<Item>,
}

impl Builder<'_> {
    /// Splits off at most `tier` of the largest trades, then larger and larger tiers.
    fn by_tier(&mut self, items: &mut [Item], tier: usize) -> Subtree {
        if items.len() <= MIXED_LEAF_TRADES.max(4 * tier) {
            return self.by_price(items, 0);
        }
        let mut sizes: Vec<u64> = items.iter().map(|item| item.qty.0).collect();
        let threshold = *sizes.select_nth_unstable(items.len() - 1 - tier).1;
        let count = self.partition(items, |item| item.qty.0 > threshold);
        if count == 0 {
            return self.by_tier(items, tier * TIER_TRADES);
        }
        let (start, (large, rest)) = (self.out.len(), items.split_at_mut(count));
        let children = [self.by_price(large, 0), self.by_tier(rest, tier * TIER_TRADES)];
        fork(&mut self.out, start, &children)
    }

    fn by_price(&mut self, items: &mut [Item], depth: u32) -> Subtree {
        if items.len() <= MIXED_LEAF_TRADES {
            return self.leaf(items);
        }
        let mut count = None;
        if depth < MAX_SPLIT_DEPTH {
            count = self.split(items, |item| item.price);
        }
        if count.is_none() && items.len() <= LEVEL_LEAF_TRADES {
            return self.leaf(items);
        }
        if depth < MAX_SPLIT_DEPTH {
            count = count.or_else(|| self.split(items, |item| item.qty));
        }
        let (start, (left, right)) = (self.out.len(), items.split_at_mut(count.unwrap_or(items.len() / 2)));
        let children = [self.by_price(left, depth + 1), self.by_price(right, depth + 1)];
        fork(&mut self.out, start, &children)
    }

    /// Moves the trades below about the median key to the front and counts them, unless all keys are equal.
    fn split<K: Ord + Copy>(&mut self, items: &mut [Item], key: impl Fn(&Item) -> K) -> Option<usize> {
        let mut sample: [K; 15] = std::array::from_fn(|index| key(&items[index * items.len() / 15]));
        let median = *sample.select_nth_unstable(7).1;
        let below = items.iter().filter(|item| key(item) < median).count();
        let above = items.iter().filter(|item| key(item) > median).count();
        match (below, above) {
            (0, 0) => None,
            _ if below >= above => Some(self.partition(items, |item| key(item) < median)),
            _ => Some(self.partition(items, |item| key(item) <= median)),
        }
    }

    /// Moves the trades that go `first` to the front and counts them. Both parts stay in sequence order.
    fn partition(&mut self, items: &mut [Item], first: impl Fn(&Item) -> bool) -> usize {
        if self.spare.len() < items.len() {
            self.spare.resize(items.len(), items[0]);
        }
        // Each trade is written to both places, since a branch here would be mispredicted half of the time.
        let mut count = 0;
        for index in 0..items.len() {
            let item = items[index];
            items[count] = item;
            self.spare[index - count] = item;
            count += usize::from(first(&item));
        }
        let rest = items.len() - count;
        items[count..].copy_from_slice(&self.spare[..rest]);
        count
    }

    fn leaf(&mut self, items: &[Item]) -> Subtree {
        let Context { times, first, references, reference_edges } = self.context;
        let mut summary = Summary { scale: self.scale, sides: [Stats::EMPTY; 3] };
        let entries = items.iter().map(|&Item { time_ns, price, qty, index, side }| {
            let edge = |index: u32| reference_edges[index as usize] as usize;
            let reference =
                if references.is_empty() { "" } else { &references[edge(index)..edge(index + 1)] };
            let entry = Entry {
                seq: Seq(first.0 + u64::from(index)),
                offset_ns: time_ns - times.start,
                price,
                qty,
                side,
                reference,
            };
            summary.sides[side as usize].merge(&entry.stats());
            entry
        });
        self.label.clear();
        put_leaf(self.scale, self.time_power, entries, &mut self.label);
        let (start, node) = (self.out.len(), Node { tag: Tag::Trades, label: &self.label });
        node.put(&mut self.out);
        let leaf = Subtree { digest: node.digest(&[]), summary };
        if self.label.len() <= BARE_LEAF_BYTES { leaf } else { summarise(&mut self.out, start, None, leaf) }
    }
}
