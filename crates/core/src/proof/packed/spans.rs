//! A packed leaving edge of a query with no filter: the children of the held spans that it opens.
//!
//! A span's label follows what lies beneath it, so that it can be told from that or left out.

use super::bits::{BitReader, Coder, Model, Tick, length};
use crate::Tag;
use crate::codec::{Malformed, Put};
use crate::proof::bars::COLUMNS;
use crate::proof::node::{EpochLabel, Node, PAGE_EPOCHS, SHORT_LADDERS, SpanLabel};
use crate::proof::stats::Scale;
use crate::proof::summary::Summary;

/// Higher than any genuine span.
const MAX_HEIGHT: u32 = 48;

/// What a proof shows of a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    /// Its digest.
    Digest,
    /// Its child's digest, and its label.
    Closed,
    /// Its child, and its label unless both spans beneath it have shown theirs.
    Opened,
}

/// One epoch of a page, or one side of a summary. Prices are in units of the scale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Numbers {
    /// The trades, or 0 if nothing else is stated.
    pub count: u64,
    /// Their volume.
    pub volume: u64,
    /// Their turnover, less the low times the volume.
    pub turnover: i64,
    /// Their lowest price, less a base.
    pub low: i64,
    /// Their high, open and close, less the low.
    pub above: [i64; 3],
}

/// A page's first two columns. Without the second, each row's low is its mean price rounded down.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// How many rows it has.
    pub length: usize,
    /// Each row, with the scale and the base price if it states those.
    pub rows: [(Option<(u8, i64)>, Numbers); PAGE_EPOCHS as usize],
}

/// The numbers of a span's label.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// Its height, its first page and its count of pages.
    pub place: [u64; 3],
    /// That of its summary.
    pub scale: u8,
    /// The base of each side's low, which is the first side's open.
    pub base: i64,
    /// Each side's numbers, its smallest and largest quantity, and the sequence numbers of its open and its close.
    pub sides: [(Numbers, [u64; 2], [i64; 2]); 3],
}

/// The layout, and what it has learned of one leaving edge.
#[derive(Default)]
pub struct Spans {
    /// How many columns each page shows.
    columns: u64,
    /// The last page that was named, and the last scale, price in billionths and sequence number that were stated.
    page: i64,
    scale: u8,
    price: Option<i64>,
    seq: i64,
    /// For places: a page, a height, and the pages without trades.
    places: [Model; 3],
    rescaled: Model,
    ticks: Model,
    /// For a lane's first base price, and for its later ones.
    bases: [Model; 2],
    /// For rows, for the sides of a page's label, and for those of any other.
    numbers: [Models; 3],
    quantities: [Model; 2],
    /// For the open and the close of a label's first side, and of its others.
    seqs: [[Model; 2]; 2],
}

#[derive(Default)]
struct Models {
    count: Model,
    volume: Model,
    range: Model,
    moves: Model,
}

impl Numbers {
    fn prices(&self) -> [i64; 5] {
        [self.turnover, self.low, self.above[0], self.above[1], self.above[2]]
    }
}

impl Models {
    /// What follows the `count` of some trades, whose open is near `last`. That becomes their close. Both are in ticks.
    #[inline(always)]
    fn numbers(
        &mut self,
        coder: &mut impl Coder,
        (count, tick, has_prices): (u64, Tick, bool),
        last: &mut i64,
        given: &Numbers,
    ) -> Numbers {
        let ticks = |price: i64| tick.count(price).cast_unsigned();
        let volume = coder.shifted(&mut self.volume, length(count), || given.volume.wrapping_sub(count));
        let (volume, mut above) = (volume.wrapping_add(count), [0; 3]);
        let mut most = if count > 1 { volume.wrapping_sub(1) } else { 0 };
        if has_prices && count > 1 {
            let high = coder.number(&mut self.range, || ticks(given.above[0]));
            above = [
                high,
                coder.up_to(high, || ticks(given.above[1])),
                coder.up_to(high, || ticks(given.above[2])),
            ];
            most = high.saturating_mul(volume);
        }
        let turnover = coder.up_to(most, || ticks(given.turnover));
        let low =
            coder.near(&mut self.moves, 0, last.wrapping_sub_unsigned(above[1]), || tick.count(given.low));
        *last = low.wrapping_add_unsigned(above[2]);
        let (turnover, above) =
            (tick.times(turnover.cast_signed()), above.map(|it| tick.times(it.cast_signed())));
        Numbers { count, volume, turnover, low: tick.times(low), above }
    }
}

impl Spans {
    /// Starts with how many columns each page shows.
    pub fn start(coder: &mut impl Coder, columns: usize) -> Self {
        let columns = 1 + coder.up_to(COLUMNS as u64 - 1, || columns as u64 - 1);
        let seqs = [[Model::about(26), Model::about(20)], [Model::about(14); 2]];
        let (places, bases) = ([12, 1, 0].map(Model::about), [20, 6].map(Model::about));
        Self { columns, places, bases, seqs, ..Self::default() }
    }

    /// Whether another held span follows.
    pub fn next(&mut self, coder: &mut impl Coder, follows: bool) -> bool {
        self.price = None;
        for models in &mut self.numbers {
            [&mut models.count, &mut models.range, &mut models.moves].into_iter().for_each(Model::doubt);
        }
        coder.flag(|| follows)
    }

    /// The child of a span: `None` for a page, or else its ladders' bits and the page at which it is split.
    pub fn child(&mut self, coder: &mut impl Coder, fork: Option<(u8, u64)>) -> Option<(u8, u64)> {
        let (ladders, page) = fork.unwrap_or_default();
        coder
            .flag(|| fork.is_some())
            .then(|| (coder.bits(2, || ladders.into()) as u8, self.place(coder, page)))
    }

    /// What is shown of a span beneath a split.
    pub fn shown(&mut self, coder: &mut impl Coder, shown: Shown) -> Shown {
        match coder.flag(|| shown == Shown::Opened) {
            true => Shown::Opened,
            false if coder.flag(|| shown == Shown::Closed) => Shown::Closed,
            false => Shown::Digest,
        }
    }

    fn place(&mut self, coder: &mut impl Coder, page: u64) -> u64 {
        self.page = coder.near(&mut self.places[0], 0, self.page, || page.cast_signed());
        self.page.cast_unsigned()
    }

    /// A scale, a base price, and the tick of that and of some `prices`.
    fn base(
        &mut self,
        coder: &mut impl Coder,
        (scale, base): (u8, i64),
        prices: impl Iterator<Item = i64>,
    ) -> (u8, i64, Tick) {
        if coder.flag(|| scale != self.scale) {
            self.scale = coder.bits(8, || scale.into()) as u8;
        }
        let (unit, tick) =
            (Scale(self.scale).price_unit(), coder.tick(&mut self.ticks, prices.chain([base])));
        let model = &mut self.bases[usize::from(self.price.is_some())];
        let guess = tick.nearest(self.price.unwrap_or_default() / unit);
        let base = tick.times(coder.near(model, 0, guess, || tick.count(base)));
        self.price = Some(base.wrapping_mul(unit));
        (self.scale, base, tick)
    }

    /// A page's columns. The third follows as it is, if it is shown, after 16 bits of its length. Then come the page's two digests.
    pub fn page(&mut self, coder: &mut impl Coder, given: &Page) -> Page {
        let mut page =
            Page { length: 1 + coder.bits(5, || given.length as u64 - 1) as usize, ..Page::default() };
        let trading = given.rows.iter().filter(|(_, row)| row.count > 0);
        // A bit for each row with trades after the first, which always states a scale.
        let rescaled = || trading.rfold(0, |mask, (scale, _)| mask << 1 | u64::from(scale.is_some())) >> 1;
        let mut rescaled = coder.number(&mut self.rescaled, rescaled) << 1 | 1;
        let (mut tick, mut last) = (Tick::ONE, 0);
        for (offset, (stated, row)) in page.rows[..page.length].iter_mut().enumerate() {
            let (base, numbers) = &given.rows[offset];
            let count = coder.number(&mut self.numbers[0].count, || numbers.count);
            if count == 0 {
                continue;
            } else if rescaled & 1 == 1 {
                let run = given.rows[offset + 1..].iter().take_while(|(scale, _)| scale.is_none());
                let prices = run.map(|(_, row)| row).chain([numbers]).flat_map(Numbers::prices);
                let (scale, price, own) = self.base(coder, base.unwrap_or_default(), prices);
                (*stated, tick, last) = (Some((scale, price)), own, 0);
            }
            *row = self.numbers[0].numbers(coder, (count, tick, self.columns > 1), &mut last, numbers);
            rescaled >>= 1;
        }
        page
    }

    /// A span's label.
    pub fn label(&mut self, coder: &mut impl Coder, given: &Label) -> Label {
        let height = coder.number(&mut self.places[1], || given.place[0]).min(MAX_HEIGHT.into());
        let start = self.place(coder, given.place[1]);
        let idle = coder.number(&mut self.places[2], || given.place[2].wrapping_sub(1 << height));
        let prices = given.sides.iter().flat_map(|(numbers, ..)| numbers.prices());
        let (scale, base, tick) = self.base(coder, (given.scale, given.base), prices);
        let place = [height, start, idle.wrapping_add(1 << height)];
        let (mut label, mut first) = (Label { place, scale, base, ..Label::default() }, None);
        let models = &mut self.numbers[1 + usize::from(height > 0)];
        for (side, (numbers, [least, most], [open, close])) in label.sides.iter_mut().zip(&given.sides) {
            if !coder.flag(|| numbers.count > 0) {
                continue;
            }
            let count = coder.shifted(&mut models.count, height as u32, || numbers.count - 1).wrapping_add(1);
            let numbers = models.numbers(coder, (count, tick, true), &mut 0, numbers);
            let least = coder.number(&mut self.quantities[0], || *least);
            let most = coder.shifted(&mut self.quantities[1], length(numbers.volume), || *most);
            let [opens, closes] = &mut self.seqs[usize::from(first.is_some())];
            self.seq = coder.near(opens, 0, self.seq, || *open);
            let close = coder.near(closes, 0, first.unwrap_or(self.seq), || *close);
            (*side, first) = ((numbers, [least, most], [self.seq, close]), Some(close));
        }
        label
    }
}

pub(super) fn unpack(bits: &mut BitReader<'_>, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut unpacking = Unpacking { spans: Spans::start(bits, 0), bits, out };
    while unpacking.spans.next(unpacking.bits, false) {
        unpacking.child(0)?;
    }
    Ok(())
}

struct Unpacking<'a, 'b> {
    spans: Spans,
    bits: &'a mut BitReader<'b>,
    out: &'a mut Vec<u8>,
}

impl Unpacking<'_, '_> {
    /// Appends the child of a span. Returns the span's label, if that follows from the labels beneath it.
    fn child(&mut self, depth: u32) -> Result<Option<Vec<u8>>, Malformed> {
        let Some((ladders, page)) = self.spans.child(self.bits, None) else {
            return self.page().map(|()| None);
        };
        if depth == MAX_HEIGHT {
            return Err(Malformed("the tree is too deep"));
        }
        self.out.extend((ladders > 0).then_some(SHORT_LADDERS + ladders));
        self.bits.copy(ladder_bytes(ladders) as u64, self.out)?;
        EpochLabel::new(page.wrapping_mul(PAGE_EPOCHS)).node(Tag::Split).put(self.out);
        let (Some(left), Some(right)) = (self.span(depth)?, self.span(depth)?) else { return Ok(None) };
        let (left, right, mut label) = (SpanLabel::read(&left)?, SpanLabel::read(&right)?, Vec::new());
        let mut summary = Summary::from_bytes(left.summary)?;
        summary.merge(&Summary::from_bytes(right.summary)?);
        label.push(left.height.wrapping_add(1));
        label.put_varint(left.epochs.start / PAGE_EPOCHS);
        label.put_varint(right.epochs.end.wrapping_sub(left.epochs.start) / PAGE_EPOCHS);
        summary.encode(&mut label);
        Ok(Some(label))
    }

    /// Appends a span, and returns its label if that is shown.
    fn span(&mut self, depth: u32) -> Result<Option<Vec<u8>>, Malformed> {
        let start = self.out.len();
        let merged = match self.spans.shown(self.bits, Shown::Digest) {
            Shown::Digest => return self.bits.copy(32, self.out).map(|()| None),
            Shown::Closed => self.bits.copy(32, self.out).map(|()| None)?,
            Shown::Opened => self.child(depth + 1)?,
        };
        let label = merged.unwrap_or_else(|| self.spans.label(self.bits, &Label::default()).to_bytes());
        let end = self.out.len();
        Node { tag: Tag::Span, label: &label }.put(self.out);
        self.out[start..].rotate_left(end - start);
        self.bits.check(self.out.len()).map(|()| Some(label))
    }

    fn page(&mut self) -> Result<(), Malformed> {
        let Self { spans, bits, out } = self;
        let page = spans.page(*bits, &Page::default());
        Node::PAGE.put(out);
        out.push(Tag::Column as u8);
        let start = out.len();
        for (base, Numbers { count, volume, turnover, low, .. }) in &page.rows[..page.length] {
            out.put_varint(count << 1 | u64::from(base.is_some()));
            if let Some((scale, price)) = base {
                out.push(*scale);
                out.put_signed(*price);
            }
            if *count > 0 {
                out.put_varint(*volume);
                out.put_signed(turnover.wrapping_add(low.wrapping_mul(volume.cast_signed())));
            }
        }
        out.close_blob(start);
        if spans.columns > 1 {
            let (start, mut last) = (out.len(), 0);
            for (base, row) in page.rows.iter().filter(|(_, row)| row.count > 0) {
                out.put_signed(row.low.wrapping_sub(if base.is_some() { 0 } else { last }));
                row.above.iter().for_each(|steps| out.put_varint(steps.cast_unsigned()));
                last = row.low;
            }
            out.close_blob(start);
        }
        if spans.columns == COLUMNS as u64 {
            let bytes = bits.bits(16, || 0);
            out.put_varint(bytes);
            bits.copy(bytes, out)?;
        }
        bits.copy(64, out)
    }
}

/// What the digests take that stand for the `ladders` with these bits. One by quantity has its extremes too.
pub fn ladder_bytes(ladders: u8) -> usize {
    32 * usize::from(2 * (ladders & 1) + (ladders >> 1))
}

impl Label {
    fn to_bytes(&self) -> Vec<u8> {
        let (mut out, mut low, mut seq) = (Vec::with_capacity(96), 0, 0);
        out.push(self.place[0] as u8);
        self.place[1..].iter().for_each(|pages| out.put_varint(*pages));
        out.push(self.scale);
        out.push(self.sides.iter().rfold(0, |mask, (side, ..)| mask << 1 | u8::from(side.count > 0)));
        for (side, quantities, [open, close]) in self.sides.iter().filter(|(side, ..)| side.count > 0) {
            out.put_varint(side.count);
            let before = std::mem::replace(&mut low, self.base.wrapping_add(side.low));
            out.put_signed(low.wrapping_sub(before));
            side.above.iter().for_each(|steps| out.put_varint(steps.cast_unsigned()));
            quantities.iter().for_each(|quantity| out.put_varint(*quantity));
            out.put_signed(open.wrapping_sub(std::mem::replace(&mut seq, *open)));
            out.put_varint(close.wrapping_sub(*open).cast_unsigned());
            out.put_varint(side.volume);
            out.put_signed(side.turnover);
        }
        out
    }
}
