//! Recomputes the digests of tables and tiles from a proof, a few rows at a time, so that a false one takes little memory.

use std::borrow::Cow;
use std::ops::Range;

use crate::codec::{Encoded, Malformed, Reader};
use crate::proof::name::SignedName;
use crate::proof::stats::Scale;
use crate::proof::table::{
    CHUNK_ROWS, Changes, Columns, SPARE_ROWS, chain_name, hash_rows, hash_scales, table_digest,
};
use crate::proof::tile::{Bar, bars, tile_hasher};
use crate::proof::totals::{Depth, Totals};
use crate::{Digest, Epoch, Hasher, Price, Rejection, Tag, format1};

/// All of a table but its rows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Heading {
    pub edge: u64,
    /// `None` before the first table is read.
    pub era: Option<u64>,
    names: Digest,
    pub rows: usize,
}

/// What leads from one table to the next. It is true only once the digest of that has matched a signed one.
#[derive(Clone, Debug)]
pub(crate) struct Hop<'a> {
    pub to: Heading,
    /// How many rows it builds on: all of the last table's, or none.
    pub kept: usize,
    /// A table of format 1 has no columns and no prices, and its era starts at the genesis.
    is_old: bool,
    columns: Columns,
    names: Cow<'a, [u8]>,
    changes: Cow<'a, [u8]>,
}

/// The hops that one update takes from a table that is held.
pub(crate) struct Trail<'a, 'h> {
    /// Where they have come to.
    pub at: Heading,
    held: &'h [Totals],
    pub hops: Vec<Hop<'a>>,
    columns: Columns,
    reads_prices: bool,
    /// How many the head has.
    lanes: u32,
}

/// What the bars of tiles are written against: the last price and the scale of each row of one table, by lane.
pub(crate) struct Closes(Vec<(u32, Scale, Price)>);

impl Hop<'_> {
    /// The lane and the name of each new row.
    pub fn names(&self) -> impl Iterator<Item = (u32, SignedName<'_>)> {
        let mut reader = Reader::new(&self.names);
        (self.kept..self.to.rows)
            .map(move |row| read_name(row, self.is_old, &mut reader).expect("it was read before"))
    }

    pub fn changes(&self) -> Changes<'_> {
        Changes::new(self.to.rows, self.columns, Reader::new(&self.changes))
    }

    pub fn into_owned(self) -> Hop<'static> {
        let (names, changes) = (self.names.into_owned().into(), self.changes.into_owned().into());
        Hop { names, changes, ..self }
    }
}

fn read_name<'a>(
    row: usize,
    is_old: bool,
    reader: &mut Reader<'a>,
) -> Result<(u32, SignedName<'a>), Malformed> {
    Ok(match is_old {
        true => (row as u32 + 1, SignedName { text: reader.text()?, is_fenced: false }),
        false => (reader.varint32()?, SignedName::read(reader)?),
    })
}

impl<'a, 'h> Trail<'a, 'h> {
    pub fn new(at: Heading, held: &'h [Totals], columns: Columns, reads_prices: bool, lanes: u32) -> Self {
        Self { at, held, hops: Vec::new(), columns, reads_prices, lanes }
    }

    /// Reads the tables that lead to edge `to`, which are the last of each era on the way and then that at `to`, and
    /// appends their digests to `leaves`.
    pub fn move_to(
        &mut self,
        to: u64,
        reader: &mut Reader<'a>,
        leaves: &mut Vec<Digest>,
    ) -> Result<(), Rejection> {
        let from = self.at.edge;
        while self.at.edge < to {
            let before = self.at.edge;
            leaves.push(self.hop(false, reader)?);
            let Heading { edge, era, rows, .. } = self.at;
            // Only the first era can end with few rows, at an upgrade. More would each have their rows hashed again.
            let ends_early = edge < to && era != Some(0) && rows <= SPARE_ROWS;
            if edge == before || edge > to || ends_early || (before > from && era != Some(before)) {
                return Err(Rejection::Shape("a table is out of place"));
            }
        }
        Ok(())
    }

    /// Reads a later table of the same era, one of an era that starts here, or the one that a first window `starts`
    /// with. Returns its digest.
    pub fn hop(&mut self, starts: bool, reader: &mut Reader<'a>) -> Result<Digest, Rejection> {
        let (edge, code) = (self.at.edge.saturating_add(reader.varint()?), reader.varint()?);
        let (is_old, era) = (code == 0, if code == 0 { 0 } else { edge.wrapping_sub(code) });
        if is_old && self.reads_prices {
            return Err(Rejection::Shape("a table has no prices"));
        } else if starts || era == self.at.edge {
            self.at = Heading::default();
        } else if self.at.era != Some(era) {
            return Err(Rejection::Shape("a table is of another era"));
        }
        let (kept, added, unread) = (self.at.rows, reader.length()?, reader.rest());
        let mut names = self.at.names;
        for row in kept..kept + added {
            let (lane, name) = read_name(row, is_old, reader)?;
            if lane.max(row as u32) >= self.lanes {
                return Err(Rejection::Shape("too many symbols"));
            }
            names =
                if is_old { format1::chain_name(&names, name.text) } else { chain_name(&names, lane, name) };
        }
        self.at = Heading { edge, era: Some(era), names, rows: kept + added };

        let columns = if is_old { Columns::UpTo(Depth::Turnover) } else { self.columns };
        let (listed, rest) = unread.split_at(unread.len() - reader.rest().len());
        self.hops.push(Hop {
            to: self.at,
            kept,
            is_old,
            columns,
            names: listed.into(),
            changes: rest.into(),
        });
        let mut old = format1::table_hasher(edge, &names);
        let mut hashers = Depth::ALL.map(|column| (column, Hasher::new(Tag::Values)));
        let mut scales = Hasher::new(Tag::Values);
        let length = self.read_rows(|rows| {
            // An old digest leaves the last price out, and later changes are written against that.
            if is_old && rows.iter().any(|row| row.close != Price(0)) {
                return Err(Rejection::Shape("a table has no prices"));
            } else if is_old {
                hash_rows(&mut old, rows, format1::COLUMNS);
                return Ok(());
            } else if columns == Columns::Prices {
                hash_scales(&mut scales, rows);
            } else if rows.iter().any(|row| row.sums.count == 0) {
                // It would take fewer bytes than a true one, so a frame could hold more of them.
                return Err(Rejection::Shape("a row has no trades"));
            }
            for (column, hasher) in hashers.iter_mut().filter(|(column, _)| columns.has(*column)) {
                hash_rows(hasher, rows, [*column]);
            }
            Ok(())
        })?;
        self.hops.last_mut().expect("just pushed").changes = reader.take(length)?.into();
        if is_old {
            return Ok(old.finish());
        }
        let [volume, close, turnover] =
            hashers.map(
                |(column, mut hasher)| {
                    if columns.has(column) { Ok(hasher.finish()) } else { Digest::decode(reader) }
                },
            );
        let digest = table_digest(era, edge, &names, &[volume?, close?, turnover?]);
        if columns == Columns::Prices && Digest::decode(reader)? != scales.finish() {
            return Err(Rejection::OutOfPlace { expected: Epoch(edge), got: Epoch(edge) });
        }
        Ok(digest)
    }

    /// What the table that it has come to is made of: held rows, and one or two hops.
    fn parts(&self) -> (&[Totals], &[Hop<'a>]) {
        let afresh = self.hops.iter().rposition(|hop| hop.kept == 0);
        afresh.map_or((self.held, &self.hops), |first| (&[], &self.hops[first..]))
    }

    /// Passes on that table's rows in order, and returns how many bytes the last hop's changes take.
    fn read_rows(
        &self,
        mut each: impl FnMut(&[Totals]) -> Result<(), Rejection>,
    ) -> Result<usize, Rejection> {
        let ((held, hops), mut rows) = (self.parts(), Vec::new());
        let (mut held, mut changes) =
            (held.chunks(CHUNK_ROWS), Vec::from_iter(hops.iter().map(Hop::changes)));
        for first in (0..self.at.rows).step_by(CHUNK_ROWS) {
            rows.clear();
            rows.extend_from_slice(held.next().unwrap_or_default());
            rows.resize(CHUNK_ROWS.min(self.at.rows - first), Totals::ZERO);
            changes.iter_mut().try_for_each(|changes| changes.apply(&mut rows, |_, _| {}))?;
            each(&rows)?;
        }
        Ok(hops
            .last()
            .zip(changes.last())
            .map_or(0, |(hop, read)| hop.changes.len() - read.reader.rest().len()))
    }

    /// Those of the table that it has come to, given the lanes of the held rows.
    pub fn closes(&self, held_lanes: &[u32]) -> Result<Closes, Rejection> {
        let ((held, hops), mut closes) = (self.parts(), Vec::with_capacity(self.at.rows));
        let added = hops.iter().flat_map(Hop::names).map(|(lane, _)| lane);
        let mut lanes = held_lanes[..held.len()].iter().copied().chain(added);
        self.read_rows(|rows| {
            closes.extend(rows.iter().zip(&mut lanes).map(|(row, lane)| (lane, row.scale, row.close)));
            Ok(())
        })?;
        closes.sort_unstable_by_key(|(lane, ..)| *lane);
        Ok(Closes(closes))
    }
}

impl Closes {
    /// Reads a tile's bars.
    pub fn bars(
        &self,
        reader: &mut Reader<'_>,
    ) -> Result<impl Iterator<Item = Result<Bar, Malformed>>, Malformed> {
        // Both rise by lane.
        let mut rows = self.0.iter();
        bars(reader, move |lane| rows.find(|row| row.0 == lane).map(|&(_, scale, close)| (close, scale)))
    }

    /// Reads the tile over `epochs` under a head with so many `lanes`, and returns its digest.
    pub fn tile_digest(
        &self,
        epochs: &Range<u64>,
        lanes: u32,
        reader: &mut Reader<'_>,
    ) -> Result<Digest, Rejection> {
        if reader.clone().length()? >= lanes as usize {
            return Err(Rejection::Shape("too many symbols"));
        }
        let mut hasher = tile_hasher(epochs);
        for bar in self.bars(reader)? {
            hasher.put(&bar?.hashed());
        }
        Ok(hasher.finish())
    }
}
