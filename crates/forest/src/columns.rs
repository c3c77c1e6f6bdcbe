//! A body as the feed sends it: without the summaries and digests that its trades imply, and with like values side
//! by side. That compresses to under half of what the body itself does (journal/feed-columns.md).

use std::ops::Range;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::leaf::{HAS_REFERENCE, LARGE_MOVE};
use tickproof_core::proof::node::Node;
use tickproof_core::proof::stats::{Scale, Stats};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Price, Qty, Seq, Tag};

use crate::body::{Body, Depth, OUT_OF_PLACE, put_sum_header, starts_with_tree};
use crate::hashes::Nodes;
use crate::write::put_trade;

/// The longest body in columns, which is eight times a burst's. It bounds the work that unchecked columns can cause.
const MAX_BYTES: usize = 8 << 20;

const TOO_LARGE: Malformed = Malformed("a body is too large for columns");

/// A body's nodes are taken in order, and each value goes to the column of its kind.
#[derive(Clone, Copy)]
enum Column {
    /// Tags, the labels of lists, and each leaf's scales and number of trades.
    Shape,
    /// Symbols, `ref`s, the records of streams and the word of the sources.
    Texts,
    Flags,
    /// Large changes of price, and each leaf's first place and time, which are large too.
    Leaps,
    /// The first byte of each step in sequence, and any others.
    LowSeqs,
    HighSeqs,
    Times,
    Qtys,
}

const COLUMNS: usize = Column::Qtys as usize + 1;

impl Body {
    /// Its columns, each behind its length and best compressed by itself. `None` unless it is laid out as a body.
    ///
    /// They restore it if its summaries and digests are true, as those of a [`crate::Batch`] are.
    pub fn columns(&self) -> Option<[Vec<u8>; COLUMNS]> {
        let bytes = Some(self.bytes()).filter(|bytes| (1..=MAX_BYTES).contains(&bytes.len()))?;
        let (mut columns, mut reader) = (<[Vec<u8>; COLUMNS]>::default(), Reader::new(bytes));
        while !reader.is_empty() {
            split_node(&mut reader, &mut columns).ok()?;
        }
        columns.iter_mut().for_each(|column| column.close_blob(0));
        Some(columns)
    }

    /// Restores a body from all its [columns](Self::columns), end to end. Only its shape is checked.
    pub fn from_columns(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut columns) = (Reader::new(bytes), std::array::repeat(Reader::new(&[])));
        for column in &mut columns {
            *column = Reader::new(reader.blob()?);
        }
        let (nodes, headers, places, label, digests) = Default::default();
        let mut restorer = Restorer { columns, nodes, headers, places, label, digests };
        if restorer.shape().is_empty() {
            return Err(OUT_OF_PLACE);
        }
        while starts_with_tree(restorer.shape().rest()) {
            restorer.take_label(Tag::Market)?;
            restorer.subtree(Depth::default(), &mut { Summary::EMPTY })?;
        }
        restorer.take_label(Tag::Streams)?;
        restorer.take_label(Tag::Sources)?;
        restorer.columns.iter().chain([&reader]).try_for_each(Reader::finish)?;
        Ok(Self::hashed(restorer.finish()))
    }
}

fn split_node(body: &mut Reader<'_>, columns: &mut [Vec<u8>; COLUMNS]) -> Result<(), Malformed> {
    let (Node { tag, label }, shape) = (Node::read(body)?, &mut columns[Column::Shape as usize]);
    shape.push(tag as u8);
    match (tag, label) {
        (Tag::Sum, _) => _ = (Digest::decode(body)?, body.varint()?),
        (Tag::List, [children]) => shape.push(*children),
        (Tag::Symbol | Tag::Market | Tag::Streams | Tag::Sources, name) => {
            columns[Column::Texts as usize].put_blob(name)
        }
        (Tag::Trades, [scale, time_power, trades @ ..]) => {
            shape.extend([scale, time_power]);
            let count = split_trades(Reader::new(trades), columns)?;
            columns[Column::Shape as usize].put_varint(count);
        }
        _ => return Err(OUT_OF_PLACE),
    }
    Ok(())
}

/// Returns how many they were.
fn split_trades(mut leaf: Reader<'_>, columns: &mut [Vec<u8>; COLUMNS]) -> Result<u64, Malformed> {
    let (leaf, mut count) = (&mut leaf, 0);
    while !leaf.is_empty() {
        let flags = move_byte(leaf, &mut columns[Column::Flags as usize])?;
        if flags.cast_signed() >> 3 == LARGE_MOVE {
            move_varint(leaf, &mut columns[Column::Leaps as usize])?;
        }
        if count == 0 {
            move_varint(leaf, &mut columns[Column::Leaps as usize])?;
            move_varint(leaf, &mut columns[Column::Leaps as usize])?;
        } else {
            if move_byte(leaf, &mut columns[Column::LowSeqs as usize])? >= 0x80 {
                move_varint(leaf, &mut columns[Column::HighSeqs as usize])?;
            }
            move_varint(leaf, &mut columns[Column::Times as usize])?;
        }
        move_varint(leaf, &mut columns[Column::Qtys as usize])?;
        if flags & HAS_REFERENCE != 0 {
            columns[Column::Texts as usize].put_blob(leaf.blob()?);
        }
        count += 1;
    }
    Ok(count)
}

#[inline(always)]
fn move_byte(leaf: &mut Reader<'_>, column: &mut Vec<u8>) -> Result<u8, Malformed> {
    leaf.byte().inspect(|byte| column.push(*byte))
}

#[inline(always)]
fn move_varint(leaf: &mut Reader<'_>, column: &mut Vec<u8>) -> Result<(), Malformed> {
    while move_byte(leaf, column)? >= 0x80 {}
    Ok(())
}

/// Reads a varint that mostly has one byte.
#[inline(always)]
fn read_short(column: &mut Reader<'_>) -> Result<u64, Malformed> {
    match column.rest() {
        [..0x80, ..] => column.byte().map(u64::from),
        _ => column.varint(),
    }
}

/// Reads a step in sequence, with no branch on whether it has a second byte.
#[inline(always)]
fn read_seqs(low_seqs: &mut Reader<'_>, high_seqs: &mut Reader<'_>) -> Result<u64, Malformed> {
    let low = u64::from(low_seqs.byte()?);
    let high = match high_seqs.rest() {
        [high @ ..0x80, ..] => high_seqs.take(low as usize >> 7).map(|_| u64::from(*high) * (low >> 7))?,
        _ if low < 0x80 => 0,
        _ => high_seqs.varint()?,
    };
    Ok(high << 7 | low & 0x7f)
}

/// A summary goes before the child that it is made from. So headers are gathered apart, and put in at the end.
struct Restorer<'a> {
    columns: [Reader<'a>; COLUMNS],
    /// All but the summaries' headers.
    nodes: Vec<u8>,
    headers: Vec<u8>,
    /// In the body's order: where each header goes among `nodes`, and lies in `headers`.
    places: Vec<(usize, Range<usize>)>,
    label: Vec<u8>,
    /// They fill in each header's digest of its child.
    digests: Nodes,
}

impl<'a> Restorer<'a> {
    fn shape(&mut self) -> &mut Reader<'a> {
        &mut self.columns[Column::Shape as usize]
    }

    fn len(&self) -> usize {
        self.nodes.len() + self.headers.len()
    }

    /// Restores a node that has only a label, if one with this tag is next.
    fn take_label(&mut self, tag: Tag) -> Result<(), Malformed> {
        if self.shape().skip(tag as u8) {
            Node { tag, label: self.columns[Column::Texts as usize].blob()? }.put(&mut self.nodes);
        }
        Ok(())
    }

    /// Adds its trades to `above`, which is the nearest summary.
    fn subtree(&mut self, depth: Depth, above: &mut Summary) -> Result<(), Malformed> {
        let code = self.shape().byte()?;
        let tag = [Tag::Sum, Tag::List, Tag::Symbol, Tag::Trades].into_iter().find(|tag| *tag as u8 == code);
        let tag = tag.ok_or(OUT_OF_PLACE)?;
        let below = depth.below(tag)?;
        let (label, children) = match tag {
            _ if self.len() > MAX_BYTES => return Err(TOO_LARGE),
            Tag::Sum => {
                let (start, place, mut summary) = (self.len(), self.places.len(), Summary::EMPTY);
                self.places.push((self.nodes.len(), 0..0));
                self.subtree(below, &mut summary)?;
                above.merge(&summary);
                self.label.clear();
                summary.encode(&mut self.label);
                let (sum, header) = (Node { tag, label: &self.label }, self.headers.len());
                let child = put_sum_header(sum, &Digest::default(), self.len() - start, &mut self.headers);
                self.digests.copy_newest(child, &mut self.headers);
                self.places[place].1 = header..self.headers.len();
                (&self.label[..], 1)
            }
            Tag::List => {
                let label = self.shape().take(1)?;
                Node { tag, label }.put(&mut self.nodes);
                (0..label[0]).try_for_each(|_| self.subtree(below, above))?;
                (label, label[0].into())
            }
            Tag::Symbol => {
                let label = self.columns[Column::Texts as usize].blob()?;
                Node { tag, label }.put(&mut self.nodes);
                self.subtree(below, above)?;
                (label, 1)
            }
            _ => {
                self.leaf(above)?;
                Node { tag, label: &self.label }.put(&mut self.nodes);
                (&self.label[..], 0)
            }
        };
        self.digests.add(Node { tag, label }, children, &mut self.headers);
        Ok(())
    }

    /// Makes a leaf's label, and adds its trades to `above`.
    fn leaf(&mut self, above: &mut Summary) -> Result<(), Malformed> {
        let (Self { columns, label, .. }, mut seq, mut price) = (self, Seq(0), Price(0));
        let [shape, texts, all_flags, leaps, low_seqs, high_seqs, times, qtys] = columns;
        let (scales, count) = (shape.take(2)?, shape.varint()?);
        let scale = Scale(scales[0]);
        scales.clone_into(label);
        above.scale = above.scale.common(scale);
        for (index, &flags) in all_flags.take(count.try_into().map_err(|_| TOO_LARGE)?)?.iter().enumerate() {
            let small = flags.cast_signed() >> 3;
            let change = if small == LARGE_MOVE { leaps.signed()? } else { small.into() };
            let (seqs, time) = match index {
                0 => (leaps.varint()?, leaps.varint()?),
                _ => (read_seqs(low_seqs, high_seqs)?, read_short(times)?),
            };
            let qty = read_short(qtys)?;
            put_trade(flags, change, [seqs, time, qty], label);
            if flags & HAS_REFERENCE != 0 {
                label.put_blob(texts.blob()?);
            }
            if label.len() > MAX_BYTES {
                return Err(TOO_LARGE);
            }
            seq.0 = seq.0.wrapping_add(seqs);
            price.0 = price.0.wrapping_add(change.wrapping_mul(scale.price_unit()));
            let side = above.sides.get_mut(usize::from(flags & 3)).ok_or(Malformed("unknown side"))?;
            side.merge(&Stats::of(seq, price, Qty(qty.wrapping_mul(scale.qty_unit()))));
        }
        Ok(())
    }

    fn finish(mut self) -> Vec<u8> {
        self.digests.hash(&mut self.headers);
        let (mut body, mut done) = (Vec::with_capacity(self.len()), 0);
        for (place, header) in self.places {
            body.extend_from_slice(&self.nodes[std::mem::replace(&mut done, place)..place]);
            body.extend_from_slice(&self.headers[header]);
        }
        body.extend_from_slice(&self.nodes[done..]);
        body
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Epoch, Feed, Price, Qty, RootKey, Seq, Side, Submission};

    use super::*;
    use crate::Batch;
    use crate::body::TOO_DEEP;

    /// Trades whose every field takes lengths from the least to the most.
    fn body(trades: u64, symbols: u64) -> Body {
        let root_key = RootKey::new(&[1; 32]).public();
        let feed = Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns: 100_000_000 };
        let mut batch = Batch::new(Seq(1 << 40));
        for index in 0..trades {
            let random = (index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let sized = |bits: u64| random >> 4 >> (bits % 60);
            let trade = Submission {
                symbol: &format!("S{}", sized(random >> 8) % symbols),
                price: Price(sized(random >> 16) as i64 * [1, -1][index as usize % 2]),
                qty: Qty(1 + sized(random >> 24)),
                side: Side::ALL[index as usize % 3],
                reference: ["", "", "réf"][(random >> 32) as usize % 3],
            };
            batch.push(index * index / 8, &trade);
        }
        batch.index(&feed, Epoch(0))
    }

    #[test]
    fn columns_restore_every_byte() {
        for (trades, symbols) in [(1, 1), (40, 1), (40, 40), (3000, 1), (20_000, 7), (20_000, 2000)] {
            let body = body(trades, symbols);
            assert!(Body::from_columns(&body.columns().unwrap().concat()) == Ok(body), "{trades} {symbols}");
        }
    }

    #[test]
    fn records_of_streams_go_in_columns_and_are_found_again() {
        for trades in [0, 1, 3000] {
            let body = body(trades, 7).with_streams(b"records");
            assert_eq!((body.streams(), body.has_trades()), (Some(&b"records"[..]), trades > 0));
            assert!(Body::from_columns(&body.columns().unwrap().concat()) == Ok(body), "{trades}");
        }
    }

    #[test]
    fn a_body_with_a_word_still_has_columns() {
        let word = tickproof_core::Word::after(None, Epoch(0), Some(7), 1000);
        for body in [Body::default(), body(40, 3).with_streams(b"records")] {
            let body = body.with_word(&word, b"settings");
            assert!(Body::from_columns(&body.columns().unwrap().concat()) == Ok(body));
        }
    }

    #[test]
    fn no_changed_or_cut_columns_give_the_same_body() {
        let body = body(120, 2);
        let columns = body.columns().unwrap().concat();
        for at in 0..columns.len() {
            assert!(Body::from_columns(&columns[..at]).is_err());
            for change in [1, 0x80, 0xff] {
                let changed = [&columns[..at], &[columns[at] ^ change], &columns[at + 1..]].concat();
                assert!(Body::from_columns(&changed).as_ref() != Ok(&body), "{at} {change}");
            }
        }
    }

    #[test]
    fn every_trade_lies_under_one_symbol() {
        let [sum, symbol, trades] = [Tag::Sum, Tag::Symbol, Tag::Trades].map(|tag| tag as u8);
        let restore = |shape: &[u8], names: &[u8]| {
            let mut columns = Vec::new();
            [shape, names].into_iter().for_each(|column| columns.put_blob(column));
            Body::from_columns(&[columns, vec![0; COLUMNS - 2]].concat()).err()
        };
        assert_eq!(restore(&[symbol, sum, trades, 0, 0, 0], b"\x01A"), None);
        assert_eq!(restore(&[sum, trades, 0, 0, 0], b""), Some(OUT_OF_PLACE));
        assert_eq!(restore(&[symbol, sum, symbol, trades, 0, 0, 0], b"\x01A\x01B"), Some(OUT_OF_PLACE));
    }

    #[test]
    fn a_few_bytes_cannot_make_a_deep_or_a_huge_body() {
        let of_shape = |shape: &[u8]| {
            let mut columns = Vec::new();
            columns.put_blob(shape);
            Body::from_columns(&[columns, vec![0; COLUMNS - 1]].concat())
        };
        let list =
            |child: &[u8], count: u8| [vec![Tag::List as u8, count], child.repeat(count.into())].concat();
        let chain = |sums: usize| [vec![Tag::Sum as u8; sums], list(&[], 0)].concat();
        assert!(of_shape(&list(&list(&chain(100), 255), 4)).is_ok());
        assert_eq!(
            [chain(1 << 20), list(&list(&chain(100), 255), 16)].map(|it| of_shape(&it)),
            [Err(TOO_DEEP), Err(TOO_LARGE)]
        );
    }
}
