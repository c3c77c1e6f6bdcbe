//! Chooses the shape of an epoch's trees. Verifiers and relays accept any shape, but all nodes of one
//! exchange must choose the same.
//!
//! A segment peels off its largest trades in tiers, so a query for large trades stops near the root. Each
//! tier splits between prices, so a price bound cuts one leaf at most, and then between quantities. The market's
//! tree does the same with whole segments.

use std::cell::OnceCell;
use std::cmp::{Ordering, Reverse};
use std::hint::select_unpredictable;
use std::ops::Range;

use rayon::prelude::*;
use smallvec::SmallVec;
use tickproof_core::proof::leaf::Entry;
use tickproof_core::proof::node::Node;
use tickproof_core::proof::stats::{MAX_POWER, Scale, Stats};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Price, Qty, Seq, Side, Tag};

use crate::body::put_sum_header;
use crate::unit::Unit;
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
/// The children of a node over more symbols than this are laid out side by side.
const SHARED_SYMBOLS: usize = 512;
/// The symbols in each of the market's tiers but the last. Every further tier makes a price bound dearer.
const TIER_SYMBOLS: [usize; 2] = [4, 16];
/// Past this depth, splits halve by position, so that no choice of prices makes a tree deep.
const MAX_SPLIT_DEPTH: u32 = 24;
/// Room that is usually enough for a trade with its share of summaries, and for a segment's share of the market's.
const USUAL_TRADE_BYTES: usize = 10;
const FORK_SHARE_BYTES: usize = 32;

/// A trade in its symbol's list.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Item {
    pub time_ns: u64,
    pub price: Price,
    pub qty: Qty,
    /// Its place in the batch.
    pub index: u32,
    pub side: Side,
}

/// What the items of a batch leave out.
pub(crate) struct Context<'a> {
    pub times: Range<u64>,
    pub first: Seq,
    pub references: &'a str,
    pub reference_edges: &'a [u32],
}

/// What a parent needs of a finished subtree.
struct Subtree {
    digest: Digest,
    summary: Summary,
}

/// A finished subtree under its symbol's name.
pub(crate) struct Segment {
    bytes: Vec<u8>,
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

/// Indexes each symbol's trades, which are in sequence order.
pub(crate) fn segments(context: &Context<'_>, symbols: &[(&str, &[Item])], shape: Shape) -> Vec<Segment> {
    let most = symbols.iter().map(|(_, items)| items.len()).max().unwrap_or(0);
    let (out, mut room) =
        (Backwards::with_capacity(USUAL_TRADE_BYTES * most), vec![Item::default(); 2 * most]);
    let mut builder = Builder { context, scale: Scale::COARSEST, time_power: 0, out, label: Vec::new() };
    symbols.iter().map(|(name, items)| builder.segment(name, items, shape, &mut room)).collect()
}

/// Joins the segments into one tree: in tiers by their largest trade, and in each tier by price.
pub(crate) fn market<'a>(segments: impl Iterator<Item = &'a Segment>) -> Vec<u8> {
    let mut ranked = Vec::from_iter(segments.map(|segment| {
        let sides = segment.subtree.summary.sides.iter();
        let (low, largest) = sides.fold((Stats::EMPTY.low, Qty(0)), |(low, largest), side| {
            (low.min(side.low), largest.max(side.max_qty))
        });
        Ranked { low, largest: Reverse(largest), segment }
    }));
    let mut out = Backwards::for_market(&ranked);
    if !ranked.is_empty() {
        symbols_by_tier(&mut ranked, &TIER_SYMBOLS, &mut out);
    }
    out.take()
}

/// A segment, with what it is sorted by at hand.
struct Ranked<'a> {
    low: Price,
    largest: Reverse<Qty>,
    segment: &'a Segment,
}

impl Ranked<'_> {
    fn by_size(&self, other: &Self) -> Ordering {
        self.largest.cmp(&other.largest).then_with(|| self.segment.bytes.cmp(&other.segment.bytes))
    }
}

fn symbols_by_tier(segments: &mut [Ranked<'_>], tiers: &[usize], out: &mut Backwards) -> Subtree {
    let Some((tier, tiers)) = tiers.split_first().filter(|(tier, _)| segments.len() > 4 * **tier) else {
        segments.sort_unstable_by(|a, b| a.low.cmp(&b.low).then_with(|| a.by_size(b)));
        return symbols_in_order(segments, out);
    };
    segments.select_nth_unstable_by(*tier, Ranked::by_size);
    let (end, (large, rest)) = (out.len(), segments.split_at_mut(*tier));
    let (rest, large) = (symbols_by_tier(rest, tiers, out), symbols_by_tier(large, &[], out));
    out.fork(end, &[&large, &rest])
}

fn symbols_in_order(segments: &[Ranked<'_>], out: &mut Backwards) -> Subtree {
    let (end, mut group) = (out.len(), 1);
    while group * MARKET_FAN_OUT < segments.len() {
        group *= MARKET_FAN_OUT;
    }
    // A child of one symbol has no fork of its own.
    if segments.len() > SHARED_SYMBOLS && segments.len() % group != 1 {
        let lay_out = |segments: &[Ranked<'_>]| {
            let mut own = Backwards::for_market(segments);
            (symbols_in_order(segments, &mut own), own)
        };
        let children: Vec<_> = segments.par_chunks(group).map(lay_out).collect();
        children.iter().rev().for_each(|(_, own)| out.prepend(&own.bytes[own.start..]));
        return out.fork(end, &Vec::from_iter(children.iter().map(|(child, _)| child)));
    }
    let forks: [OnceCell<Subtree>; MARKET_FAN_OUT] = Default::default();
    let mut children = SmallVec::<[&Subtree; MARKET_FAN_OUT]>::new();
    for (segments, fork) in segments.chunks(group).rev().zip(&forks) {
        children.push(match segments {
            [Ranked { segment, .. }] => {
                out.prepend(&segment.bytes);
                &segment.subtree
            }
            _ => fork.get_or_init(|| symbols_in_order(segments, out)),
        });
    }
    children.reverse();
    out.fork(end, &children)
}

/// A tree's bytes, written from the last to the first. A parent comes before its children and is made after them, so
/// this way nothing has to be moved.
struct Backwards {
    /// What is written lies from `start` on.
    bytes: Vec<u8>,
    start: usize,
    /// Room to make a summary's label, and a header.
    label: Vec<u8>,
    header: Vec<u8>,
}

impl Backwards {
    fn with_capacity(bytes: usize) -> Self {
        Self { bytes: vec![0; bytes], start: bytes, label: Vec::new(), header: Vec::new() }
    }

    fn for_market(segments: &[Ranked<'_>]) -> Self {
        Self::with_capacity(segments.iter().map(|it| it.segment.bytes.len() + FORK_SHARE_BYTES).sum())
    }

    fn len(&self) -> usize {
        self.bytes.len() - self.start
    }

    fn prepend(&mut self, bytes: &[u8]) {
        if bytes.len() > self.start {
            let added = bytes.len() + self.bytes.len();
            self.bytes.splice(..0, std::iter::repeat_n(0, added));
            self.start += added;
        }
        self.start -= bytes.len();
        self.bytes[self.start..][..bytes.len()].copy_from_slice(bytes);
    }

    fn prepend_with(&mut self, put: impl FnOnce(&mut Vec<u8>)) {
        let mut header = std::mem::take(&mut self.header);
        header.clear();
        put(&mut header);
        self.prepend(&header);
        self.header = header;
    }

    /// Gives what is written, and starts again.
    fn take(&mut self) -> Vec<u8> {
        let start = std::mem::replace(&mut self.start, self.bytes.len());
        self.bytes[start..].to_vec()
    }

    /// Puts a summary and a list above the children, which have been written since its length was `end`.
    fn fork(&mut self, end: usize, children: &[&Subtree]) -> Subtree {
        let list = Node { tag: Tag::List, label: &[children.len() as u8] };
        let (mut hasher, mut summary) = (list.hasher(), Summary::EMPTY);
        for child in children {
            hasher.put(&child.digest.0);
            summary.merge(&child.summary);
        }
        self.prepend_with(|out| list.put(out));
        Subtree { digest: self.summarise(end, &summary, hasher.finish()), summary }
    }

    /// Puts a summary above the child that has been written since its length was `end`, and returns its digest.
    fn summarise(&mut self, end: usize, summary: &Summary, child: Digest) -> Digest {
        let (mut label, child_len) = (std::mem::take(&mut self.label), self.len() - end);
        label.clear();
        summary.encode(&mut label);
        let sum = Node { tag: Tag::Sum, label: &label };
        self.prepend_with(|out| _ = put_sum_header(sum, &child, child_len, out));
        let digest = sum.digest(&[child]);
        self.label = label;
        digest
    }
}

/// The quantities that the trades of each tier are above, falling, and where each tier ends.
fn tiers(items: &[Item]) -> SmallVec<[(Qty, usize); 8]> {
    let sizes = std::iter::successors(Some(TIER_TRADES), |tier| Some(tier * TIER_TRADES));
    let (mut tiers, is_peeled) =
        (SmallVec::new(), |tier: usize, left| left > MIXED_LEAF_TRADES.max(4 * tier));
    let reach: usize = sizes.clone().take_while(|tier| is_peeled(*tier, items.len())).sum();
    let (mut largest, mut taken) = (Vec::from_iter(items.iter().map(|item| Reverse(item.qty))), 0);
    largest.select_nth_unstable(reach);
    largest.truncate(reach + 1);
    for tier in sizes {
        if !is_peeled(tier, items.len() - taken) {
            break;
        }
        let (before, &mut Reverse(threshold), _) = largest.select_nth_unstable(taken + tier);
        let end = before.iter().filter(|qty| qty.0 > threshold).count();
        tiers.extend((end > std::mem::replace(&mut taken, end)).then_some((threshold, end)));
    }
    tiers
}

/// Some of a symbol's trades in sequence order, and room for as many. A split moves them there, and the two swap.
struct Run<'a>(&'a mut [Item], &'a mut [Item]);

impl Run<'_> {
    fn cut(self, count: usize) -> [Self; 2] {
        let ((left, right), (left_room, right_room)) =
            (self.0.split_at_mut(count), self.1.split_at_mut(count));
        [Self(left, left_room), Self(right, right_room)]
    }

    /// Moves the trades below about the median key to the front and counts them, unless all keys are equal. Both parts
    /// stay in sequence order.
    fn split<K: Ord + Copy>(&mut self, key: impl Fn(&Item) -> K) -> Option<usize> {
        let Self(items, room) = self;
        let mut sample: [K; 15] = std::array::from_fn(|index| key(&items[index * items.len() / 15]));
        let median = *sample.select_nth_unstable(7).1;
        let (below, above) = items.iter().map(&key).fold((0, 0), |(below, above), key| {
            (below + usize::from(key < median), above + usize::from(key > median))
        });
        if below + above == 0 {
            return None;
        }
        let (with_median, count) = if below >= above { (false, below) } else { (true, items.len() - above) };
        let (mut front, mut back) = (0, count);
        for item in &**items {
            // A branch here would be mispredicted half of the time.
            let is_first = (key(item) < median) | (with_median & (key(item) == median));
            room[select_unpredictable(is_first, front, back)] = *item;
            (front, back) = (front + usize::from(is_first), back + usize::from(!is_first));
        }
        std::mem::swap(items, room);
        Some(count)
    }
}

struct Builder<'a> {
    context: &'a Context<'a>,
    /// Those of the segment in hand.
    scale: Scale,
    time_power: u8,
    out: Backwards,
    label: Vec<u8>,
}

impl Builder<'_> {
    /// `room` is for twice as many trades.
    fn segment(&mut self, name: &str, items: &[Item], shape: Shape, room: &mut [Item]) -> Segment {
        let (Range { start, end }, [mut price, mut qty, mut time]) =
            (self.context.times.clone(), [Unit::new(MAX_POWER); 3]);
        let mut last_ns = start;
        for item in items {
            assert!((last_ns..end).contains(&item.time_ns), "a trade's time is out of place");
            last_ns = item.time_ns;
            price.fit(item.price.0.unsigned_abs());
            qty.fit(item.qty.0);
            time.fit(item.time_ns - start);
        }
        (self.scale, self.time_power) = (Scale::new(price.power, qty.power), time.power);
        let (own, room) = room[..2 * items.len()].split_at_mut(items.len());
        let mut subtree = match shape {
            _ if items.len() <= MIXED_LEAF_TRADES => self.leaf(items),
            Shape::Selective => self.by_tier(items, Run(own, room)),
            Shape::Plain => {
                own.copy_from_slice(items);
                self.by_price(Run(own, room), MAX_SPLIT_DEPTH, false)
            }
        };
        let symbol = Node { tag: Tag::Symbol, label: name.as_bytes() };
        self.out.prepend_with(|out| symbol.put(out));
        subtree.digest = symbol.digest(&[subtree.digest]);
        Segment { bytes: self.out.take(), subtree }
    }

    /// Splits off the largest trades in larger and larger tiers. `run` is only room for them.
    fn by_tier(&mut self, items: &[Item], mut run: Run<'_>) -> Subtree {
        let tiers = tiers(items);
        let starts = || [0].into_iter().chain(tiers.iter().map(|(_, end)| *end));
        let mut next: SmallVec<[usize; 8]> = starts().collect();
        let (next, thresholds) = (&mut next[..], &tiers[..]);
        for item in items {
            let place = &mut next[thresholds.iter().filter(|(threshold, _)| item.qty <= *threshold).count()];
            run.0[*place] = *item;
            *place += 1;
        }
        let (end, mut rest) = (self.out.len(), None);
        for start in starts().rev() {
            let tier;
            [run, tier] = run.cut(start);
            let tier = self.by_price(tier, 0, false);
            rest = Some(match rest {
                Some(rest) => self.out.fork(end, &[&tier, &rest]),
                None => tier,
            });
        }
        rest.expect("the last tier is the rest")
    }

    /// A run `is_level` if it is known to have one price.
    fn by_price(&mut self, mut run: Run<'_>, depth: u32, is_level: bool) -> Subtree {
        let (len, may_split) = (run.0.len(), depth < MAX_SPLIT_DEPTH);
        if len <= MIXED_LEAF_TRADES {
            return self.leaf(run.0);
        }
        let by_price = if may_split && !is_level { run.split(|item| item.price) } else { None };
        if by_price.is_none() && len <= LEVEL_LEAF_TRADES {
            return self.leaf(run.0);
        }
        let count = by_price.or_else(|| if may_split { run.split(|item| item.qty) } else { None });
        let (end, [left, right]) = (self.out.len(), run.cut(count.unwrap_or(len / 2)));
        let [right, left] = [right, left].map(|run| self.by_price(run, depth + 1, by_price.is_none()));
        self.out.fork(end, &[&left, &right])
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
        let (end, node) = (self.out.len(), Node { tag: Tag::Trades, label: &self.label });
        self.out.prepend_with(|out| node.put(out));
        let mut digest = node.digest(&[]);
        if self.label.len() > BARE_LEAF_BYTES {
            digest = self.out.summarise(end, &summary, digest);
        }
        Subtree { digest, summary }
    }
}
