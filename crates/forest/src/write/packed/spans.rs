//! Packs the leaving edge of a query with no filter.

use std::ops::Range;

use tickproof_core::Tag;
use tickproof_core::codec::{Malformed, Reader};
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::node::{EpochLabel, Node, PAGE_EPOCHS, SHORT_LADDERS, SpanLabel};
use tickproof_core::proof::packed::bits::Coder;
use tickproof_core::proof::packed::spans::{Label, Numbers, Page, Shown, Spans, ladder_bytes};
use tickproof_core::proof::pass::Pass;

use super::TOO_WIDE;
use super::bits::BitWriter;

/// Packs what `pass` has written of the children of the `held` spans.
pub fn pack_edge(plain: &[u8], pass: &Pass<'_>, held: &[Range<u64>]) -> Result<Vec<u8>, Malformed> {
    let mut bits = BitWriter::with_room(plain.len());
    let mut packing =
        Packing { spans: Spans::start(&mut bits, pass.columns), bits, pass, reader: Reader::new(plain) };
    for epochs in held {
        packing.spans.next(&mut packing.bits, true);
        packing.child(epochs)?;
    }
    packing.spans.next(&mut packing.bits, false);
    packing.reader.finish().map(|()| packing.bits.finish())
}

struct Packing<'a> {
    spans: Spans,
    bits: BitWriter,
    pass: &'a Pass<'a>,
    reader: Reader<'a>,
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
        Ok(self.span(&(epochs.start..at))? & self.span(&(at..epochs.end))?)
    }

    /// Packs a span that lies within `epochs`, and says whether that shows its label.
    fn span(&mut self, epochs: &Range<u64>) -> Result<bool, Malformed> {
        if !self.pass.reaches(epochs) {
            self.spans.shown(&mut self.bits, Shown::Digest);
            return self.copy(32).map(|()| false);
        }
        let label = SpanLabel::read(Node::read(&mut self.reader)?.label)?;
        let opens = self.pass.opens(self.pass.span_use(&label.epochs), label.summary)?;
        self.spans.shown(&mut self.bits, if opens { Shown::Opened } else { Shown::Closed });
        let is_implied = if opens { self.child(&label.epochs)? } else { self.copy(32).map(|()| false)? };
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
