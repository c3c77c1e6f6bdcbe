//! A body as the feed sends it: without the summaries and digests that its trades imply, and with like values side
//! by side. That compresses to under half of what the body itself does (journal/feed-columns.md).

use std::ops::Range;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::leaf::{HAS_REFERENCE, LARGE_MOVE};
use tickproof_core::proof::node::Node;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Tag};

use crate::body::{Body, MAX_DEPTH, put_sum_header};

/// The longest body in columns, which is eight times a burst's. It bounds the work that unchecked columns can cause.
const MAX_BYTES: usize = 8 << 20;

const OUT_OF_PLACE: Malformed = Malformed("a node is out of place in a body");
const TOO_LARGE: Malformed = Malformed("a body is too large for columns");

/// A body's nodes are taken in order, and each value goes to the column of its kind.
#[derive(Clone, Copy)]
enum Column {
    /// Tags, the labels of lists, and each leaf's scales and number of trades.
    Shape,
    /// Symbols and `ref`s.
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

    /// Restores a body from all its [columns](Self::columns), end to end. Nothing is checked.
    pub fn from_columns(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut columns) = (Reader::new(bytes), std::array::repeat(Reader::new(&[])));
        for column in &mut columns {
            *column = Reader::new(reader.blob()?);
        }
        let (nodes, headers, places, label) = Default::default();
        let mut restorer = Restorer { columns, nodes, headers, places, label };
        restorer.subtree(0)?;
        restorer.columns.iter().chain([&reader]).try_for_each(Reader::finish)?;
        Ok(restorer.finish().into())
    }
}

fn split_node(body: &mut Reader<'_>, columns: &mut [Vec<u8>; COLUMNS]) -> Result<(), Malformed> {
    let (Node { tag, label }, shape) = (Node::read(body)?, &mut columns[Column::Shape as usize]);
    shape.push(tag as u8);
    match (tag, label) {
        (Tag::Sum, _) => _ = (Digest::decode(body)?, body.varint()?),
        (Tag::List, [children]) => shape.push(*children),
        (Tag::Symbol, name) => columns[Column::Texts as usize].put_blob(name),
        (Tag::Trades, [scale, time_power, trades @ ..]) => {
            shape.extend([scale, time_power]);
            let (mut split, mut count) = (Split(Reader::new(trades), columns), 0);
            while !split.0.is_empty() {
                split.trade(count == 0)?;
                count += 1;
            }
            columns[Column::Shape as usize].put_varint(count);
        }
        _ => return Err(OUT_OF_PLACE),
    }
    Ok(())
}

/// Moves trades between a leaf and the columns, in one direction.
trait Mover<'a> {
    /// Where a value of this column is read, and where it is written.
    fn ends(&mut self, column: Column) -> (&mut Reader<'a>, &mut Vec<u8>);

    #[inline(always)]
    fn trade(&mut self, is_first: bool) -> Result<(), Malformed> {
        let flags = self.byte(Column::Flags)?;
        if flags.cast_signed() >> 3 == LARGE_MOVE {
            self.varint(Column::Leaps)?;
        }
        if is_first {
            self.varint(Column::Leaps)?;
            self.varint(Column::Leaps)?;
        } else {
            if self.byte(Column::LowSeqs)? >= 0x80 {
                self.varint(Column::HighSeqs)?;
            }
            self.varint(Column::Times)?;
        }
        self.varint(Column::Qtys)?;
        if flags & HAS_REFERENCE != 0 {
            let (from, to) = self.ends(Column::Texts);
            to.put_blob(from.blob()?);
        }
        Ok(())
    }

    #[inline(always)]
    fn byte(&mut self, column: Column) -> Result<u8, Malformed> {
        let (from, to) = self.ends(column);
        from.byte().inspect(|byte| to.push(*byte))
    }

    #[inline(always)]
    fn varint(&mut self, column: Column) -> Result<(), Malformed> {
        while self.byte(column)? >= 0x80 {}
        Ok(())
    }
}

struct Split<'a, 'b>(Reader<'a>, &'b mut [Vec<u8>; COLUMNS]);

impl<'a> Mover<'a> for Split<'a, '_> {
    #[inline(always)]
    fn ends(&mut self, column: Column) -> (&mut Reader<'a>, &mut Vec<u8>) {
        (&mut self.0, &mut self.1[column as usize])
    }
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
}

impl<'a> Mover<'a> for Restorer<'a> {
    #[inline(always)]
    fn ends(&mut self, column: Column) -> (&mut Reader<'a>, &mut Vec<u8>) {
        (&mut self.columns[column as usize], &mut self.label)
    }
}

impl<'a> Restorer<'a> {
    fn shape(&mut self) -> &mut Reader<'a> {
        &mut self.columns[Column::Shape as usize]
    }

    fn len(&self) -> usize {
        self.nodes.len() + self.headers.len()
    }

    fn subtree(&mut self, depth: u32) -> Result<(Digest, Summary), Malformed> {
        const SUM: u8 = Tag::Sum as u8;
        const LIST: u8 = Tag::List as u8;
        const SYMBOL: u8 = Tag::Symbol as u8;
        const TRADES: u8 = Tag::Trades as u8;
        match self.shape().byte()? {
            _ if depth > MAX_DEPTH || self.len() > MAX_BYTES => Err(TOO_LARGE),
            SUM => {
                let (start, place) = (self.len(), self.places.len());
                self.places.push((self.nodes.len(), 0..0));
                let (child, summary) = self.subtree(depth + 1)?;
                self.label.clear();
                summary.encode(&mut self.label);
                let (sum, header) = (Node { tag: Tag::Sum, label: &self.label }, self.headers.len());
                put_sum_header(sum, &child, self.len() - start, &mut self.headers);
                self.places[place].1 = header..self.headers.len();
                Ok((sum.digest(&[child]), summary))
            }
            LIST => {
                let list = Node { tag: Tag::List, label: self.shape().take(1)? };
                list.put(&mut self.nodes);
                let (mut hasher, mut summary) = (list.hasher(), Summary::EMPTY);
                for _ in 0..list.label[0] {
                    let child = self.subtree(depth + 1)?;
                    hasher.put(&child.0.0);
                    summary.merge(&child.1);
                }
                Ok((hasher.finish(), summary))
            }
            SYMBOL => {
                let symbol = Node { tag: Tag::Symbol, label: self.columns[Column::Texts as usize].blob()? };
                symbol.put(&mut self.nodes);
                self.subtree(depth + 1).map(|(child, summary)| (symbol.digest(&[child]), summary))
            }
            TRADES => {
                let scales = self.shape().take(2)?;
                scales.clone_into(&mut self.label);
                (0..self.shape().varint()?).try_for_each(|index| self.trade(index == 0))?;
                let leaf = Node { tag: Tag::Trades, label: &self.label };
                leaf.put(&mut self.nodes);
                Ok((leaf.digest(&[]), Summary::of_leaf(leaf.label)?))
            }
            _ => Err(OUT_OF_PLACE),
        }
    }

    fn finish(self) -> Vec<u8> {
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
            [Err(TOO_LARGE), Err(TOO_LARGE)]
        );
    }
}
