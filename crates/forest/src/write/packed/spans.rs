//! Packs the leaving edge of a query with no filter.

use std::ops::Range;

use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::node::{EpochLabel, Node, PAGE_EPOCHS, SHORT_LADDERS, SpanLabel};
use tickproof_core::proof::packed::bits::Coder;
use tickproof_core::proof::packed::spans::{Label, Numbers, Page, Shown, Spans, ladder_bytes};
use tickproof_core::proof::pass::{Pass, Use};
use tickproof_core::{Digest, Tag};

use super::TOO_WIDE;
use super::bits::BitWriter;
use crate::prove::Print;

/// The child of one held span, packed as a run of its own.
#[derive(Default)]
pub struct Opening {
    pub bytes: Vec<u8>,
    /// What the usual form takes.
    pub plain_bytes: usize,
    /// Those that it shows, in pre-order.
    pub spans: Vec<Beneath>,
}

/// A span beneath a held one.
#[derive(Clone)]
pub struct Beneath {
    pub shown: Shown,
    /// Its place in its parent's split.
    pub within: Range<u64>,
    /// Whether that ends where its next sibling starts.
    pub is_left: bool,
    /// Of those that follow it in the list, how many lie beneath it.
    pub beneath: u32,
    /// Unless only its digest is shown, these are from its label. It starts where its place does.
    pub height: u8,
    pub end: u64,
    /// Its child's, if it is closed.
    pub print: Print,
}

impl Beneath {
    #[inline]
    pub fn epochs(&self) -> Range<u64> {
        self.within.start..self.end
    }

    /// What a leaving edge with no filter shows of it. That is known for certain only if its label was shown.
    #[inline]
    pub fn shown_by(&self, pass: &Pass<'_>) -> Shown {
        match pass.reaches(&self.within) {
            false => Shown::Digest,
            true if pass.span_use(&self.epochs()) == Use::Prune => Shown::Opened,
            true => Shown::Closed,
        }
    }
}

impl Opening {
    /// Becomes what `pass` has written of the child of the held span over `epochs`.
    pub fn pack(&mut self, plain: &[u8], pass: &Pass<'_>, epochs: &Range<u64>) -> Result<(), Malformed> {
        let mut bits = BitWriter::reusing(std::mem::take(&mut self.bytes));
        let (spans, reader) = (Spans::start(&mut bits, pass.columns), Reader::new(plain));
        self.spans.clear();
        let mut packing = Packing { spans, bits, pass, reader, shown: &mut self.spans };
        packing.spans.next(&mut packing.bits, true);
        packing.child(epochs)?;
        packing.spans.next(&mut packing.bits, false);
        (self.bytes, self.plain_bytes) = (packing.bits.finish(), plain.len());
        packing.reader.finish()
    }
}

struct Packing<'a> {
    spans: Spans,
    bits: BitWriter,
    pass: &'a Pass<'a>,
    reader: Reader<'a>,
    shown: &'a mut Vec<Beneath>,
}

impl Packing<'_> {
    /// Packs the child of the span over `epochs`, and says whether that shows two labels.
    fn child(&mut self, epochs: &Range<u64>) -> Result<bool, Malformed> {
        let ladders = (1..4).find(|bits| self.reader.skip(SHORT_LADDERS + bits)).unwrap_or(0);
        let (digests, node) = (self.reader.take(ladder_bytes(ladders))?, Node::read(&mut self.reader)?);
        if node.tag == Tag::Page {
            self.spans.child(&mut self.bits, None);
            return self.page().map(|()| false);
        }
        let at = EpochLabel::read(node.label)?;
        self.spans.child(&mut self.bits, Some((ladders, at / PAGE_EPOCHS)));
        self.bits.copy(digests);
        Ok(self.span(epochs.start..at, true)? & self.span(at..epochs.end, false)?)
    }

    /// Packs a span that lies `within` some epochs, and says whether that shows its label.
    fn span(&mut self, within: Range<u64>, is_left: bool) -> Result<bool, Malformed> {
        let (index, end, print) = (self.shown.len(), within.end, Print::default());
        let mut span = Beneath { shown: Shown::Digest, within, is_left, beneath: 0, height: 0, end, print };
        if !self.pass.reaches(&span.within) {
            self.spans.shown(&mut self.bits, Shown::Digest);
            self.shown.push(span);
            return self.copy(32).map(|()| false);
        }
        let label = SpanLabel::read(Node::read(&mut self.reader)?.label)?;
        (span.height, span.end) = (label.height, label.epochs.end);
        let shown = self.spans.shown(&mut self.bits, span.shown_by(self.pass));
        self.shown.push(Beneath { shown, ..span });
        let is_implied = if shown == Shown::Opened {
            self.child(&label.epochs)?
        } else {
            self.shown[index].print = Print::of(&Digest::decode(&mut self.reader.clone())?);
            self.copy(32).map(|()| false)?
        };
        self.shown[index].beneath = (self.shown.len() - index - 1) as u32;
        if !is_implied {
            let label = read_label(&label)?;
            if self.spans.label(&mut self.bits, &label) != label {
                return Err(TOO_WIDE);
            }
        }
        Ok(true)
    }

    fn page(&mut self) -> Result<(), Malformed> {
        let sums = Node::read(&mut self.reader)?.label;
        let prices = (self.pass.columns > 1).then(|| self.reader.blob()).transpose()?;
        let page = read_page(sums, prices)?;
        if self.spans.page(&mut self.bits, &page) != page {
            return Err(TOO_WIDE);
        } else if self.pass.columns == COLUMNS {
            let order = self.reader.blob()?;
            self.bits.bits(16, || order.len() as u64);
            self.bits.copy(order);
        }
        self.copy(64)
    }

    fn copy(&mut self, bytes: usize) -> Result<(), Malformed> {
        self.reader.take(bytes).map(|bytes| self.bits.copy(bytes))
    }
}

fn read_above(reader: &mut Reader<'_>) -> Result<[i64; 3], Malformed> {
    reader.three_varints().map(|steps| steps.map(u64::cast_signed))
}

fn read_page(sums: &[u8], prices: Option<&[u8]>) -> Result<Page, Malformed> {
    let (sums, mut prices, mut page, mut low) =
        (&mut Reader::new(sums), prices.map(Reader::new), Page::default(), 0);
    while !sums.is_empty() {
        let (code, (base, row)) = (sums.varint()?, &mut page.rows[page.length]);
        page.length += 1;
        if code == 0 {
            continue;
        } else if code & 1 == 1 {
            (*base, low) = (Some((sums.byte()?, sums.signed()?)), 0);
        }
        let (volume, turnover) = (sums.varint()?, sums.signed()?);
        let mut above = [0; 3];
        match &mut prices {
            Some(prices) => (low, above) = (prices.signed()?.wrapping_add(low), read_above(prices)?),
            None => low = turnover.checked_div_euclid(volume.cast_signed()).ok_or(TOO_WIDE)?,
        }
        let turnover = turnover.wrapping_sub(low.wrapping_mul(volume.cast_signed()));
        *row = Numbers { count: code >> 1, volume, turnover, low, above };
    }
    Ok(page)
}

fn read_label(SpanLabel { height, epochs, summary }: &SpanLabel<'_>) -> Result<Label, Malformed> {
    let reader = &mut Reader::new(summary);
    let [scale, present] = reader.array()?;
    let place = [(*height).into(), epochs.start / PAGE_EPOCHS, (epochs.end - epochs.start) / PAGE_EPOCHS];
    let (mut label, mut base, mut low, mut seq) =
        (Label { place, scale, ..Label::default() }, None, 0i64, 0i64);
    for (_, side) in label.sides.iter_mut().enumerate().filter(|(side, _)| present >> side & 1 == 1) {
        let count = reader.varint()?;
        low = low.wrapping_add(reader.signed()?);
        let (above, quantities) = (read_above(reader)?, [reader.varint()?, reader.varint()?]);
        seq = seq.wrapping_add(reader.signed()?);
        let seqs = [seq, seq.wrapping_add_unsigned(reader.varint()?)];
        let low = low.wrapping_sub(*base.get_or_insert(low.wrapping_add(above[1])));
        *side = (
            Numbers { count, volume: reader.varint()?, turnover: reader.signed()?, low, above },
            quantities,
            seqs,
        );
    }
    Ok(Label { base: base.unwrap_or_default(), ..label })
}
