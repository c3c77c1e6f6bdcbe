//! What answers a query with a row for every symbol: a table of totals for each epoch, and tiles of prices.

mod memo;
mod table;
mod tiles;
mod tree;

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::merkle::pair;
use tickproof_core::proof::lane::Prices;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::stats::{Scale, Sums};
use tickproof_core::proof::table::{SPARE_ROWS, chain_name, table_digest};
use tickproof_core::proof::tile::{Bar, read_bars};
use tickproof_core::proof::totals::Totals;
use tickproof_core::{Digest, Epoch, Format, Hasher, Tag, Word, format1};

pub(crate) use self::memo::{Memo, Piece};
use self::table::Spare;
pub(crate) use self::table::Table;
use self::tiles::{Tile, Tiles, waiting_heights};
pub(crate) use self::tiles::{tiles_before, tiles_ending};
pub(crate) use self::tree::{Item, leaf};
use crate::Tree;
use crate::fetch::{ROWS_AHEAD, fetch};
use crate::hashes::column_digests;
use crate::integers::sorted_by_number;
use crate::names::Names;
use crate::threads::Threads;
use crate::write::put_bars;

/// A page's file holds the table at its start at least this often. It does so sooner once the changes since the last
/// that it holds are as large, so a quiet market stores little.
pub(crate) const MAX_BASE_PAGES: u64 = 64;
/// About what a row of such a table takes.
const ROW_BYTES: u64 = 16;

/// One symbol's trades in one epoch.
pub(crate) struct Traded {
    pub lane: u32,
    pub sums: Sums,
    pub scale: Scale,
    pub prices: Prices,
}

/// What a page's header says of its tables and tiles.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tables {
    /// Each epoch's leaf in the tree of tables.
    pub leaves: Vec<Digest>,
    /// The roots of the perfect subtrees over earlier pages, tallest first: one for each bit of their count.
    pub peaks: Vec<Digest>,
    /// The nodes that end with this page, lowest first.
    pub finished: Vec<Digest>,
    /// Each epoch's table and then its tiles. Format 1 has none of these, and zeros for what follows.
    pub items: Vec<Digest>,
    /// The edge at which the era of the page's tables starts.
    pub era: u64,
    /// The last page, up to this one, whose file holds the table at its start.
    pub base: u64,
    /// Those of its epochs that have one, which are its last.
    pub words: Vec<Word>,
}

/// The tables and tiles as of one epoch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Market {
    /// The edge from which the feed has format 2, once it has.
    pub upgraded: u64,
    /// The open page's, so far.
    pub open: Tables,
    /// Over its leaves.
    open_tree: Tree,
    /// The table at its start.
    pub first: Table,
    /// Each of its epochs' change to the table, as stored.
    pub changes: Vec<Arc<[u8]>>,
    /// The tiles that have ended in it, as stored: against the table at their end.
    pub tiles: Vec<Arc<[u8]>>,
    pub newest: Table,
    spare: Spare,
    /// The hash chain of that table's names, and the digests of its columns.
    names: Digest,
    pub columns: Option<[Digest; 3]>,
    waiting: Tiles,
    /// The bytes of changes since the start of the base page.
    changed_bytes: u64,
}

impl Market {
    /// Adds the epoch before edge `end`.
    pub fn append(
        &mut self,
        end: u64,
        format: Format,
        names: &Names,
        (traded, word): (Vec<Traded>, Option<Word>),
        threads: Threads,
    ) {
        let (by_lane, before) = (sorted_by_number(&traded, |it| it.lane), self.newest.clone());
        let changed = self.add_rows(&by_lane, format, names);
        let Self { newest, columns, waiting, upgraded, .. } = self;
        let hash_columns = || {
            if format == Format::Two {
                columns.get_or_insert_with(|| column_digests(&newest.rows));
            }
        };
        let store = || {
            let change = newest.stored_change_of(&before, &changed, format);
            (
                change,
                (format == Format::Two)
                    .then(|| end_tiles(waiting, end, *upgraded, &by_lane, newest, threads)),
            )
        };
        let ((change, tiles), ()) = threads.join(store, hash_columns);
        if !changed.is_empty() {
            self.spare = Spare::new(before, changed);
        }
        self.changed_bytes += change.len() as u64;
        self.changes.push(change.into());

        let leaf = match tiles {
            None => format1::table_digest(end, &self.names, &self.newest.rows),
            Some(tiles) => self.append_items(end, tiles),
        };
        let leaf = word.map_or(leaf, |word| pair(&leaf, &word.digest()));
        self.open.words.extend(word);
        self.open_tree.update([(self.open.leaves.len(), leaf)]);
        self.open.leaves.push(leaf);
    }

    /// Adds an epoch's trades, in the order of their lanes, to the newest table. Returns the rising rows that have changed.
    fn add_rows(&mut self, traded: &[&Traded], format: Format, names: &Names) -> Vec<usize> {
        if traded.is_empty() {
            return Vec::new();
        }
        self.newest.unshare(&self.spare, traded.len());
        let rows = Vec::from_iter(traded.iter().map(|it| (self.row(it.lane, format, names), *it)));
        let (rows, all) =
            (sorted_by_number(&rows, |(row, _)| *row as u32), Arc::make_mut(&mut self.newest.rows));
        for (nth, &&(row, Traded { sums, scale, prices, .. })) in rows.iter().enumerate() {
            rows.get(nth + ROWS_AHEAD).inspect(|(later, _)| fetch(&all[*later]));
            let close = if format == Format::One { all[row].close } else { prices.close };
            all[row] = Totals { sums: all[row].sums.plus(sums), scale: all[row].scale.common(*scale), close };
        }
        self.columns = None;
        rows.iter().map(|(row, _)| *row).collect()
    }

    fn row(&mut self, lane: u32, format: Format, names: &Names) -> usize {
        self.newest.find(lane).unwrap_or_else(|| {
            self.chain_name(lane, format, names);
            self.newest.add(lane)
        })
    }

    fn chain_name(&mut self, lane: u32, format: Format, names: &Names) {
        self.names = match format {
            Format::One => format1::chain_name(&self.names, names.get(lane)),
            Format::Two => chain_name(&self.names, lane, names.listed(lane)),
        };
    }

    fn table_digest(&mut self, end: u64) -> Digest {
        table_digest(
            self.open.era,
            end,
            &self.names,
            self.columns.get_or_insert_with(|| column_digests(&self.newest.rows)),
        )
    }

    /// Adds the digests of the newest table and of the tiles that end with it, and returns their leaf.
    fn append_items(&mut self, end: u64, tiles: Vec<(Digest, Arc<[u8]>)>) -> Digest {
        let (start, table) = (self.open.items.len(), self.table_digest(end));
        self.open.items.push(table);
        for (digest, stored) in tiles {
            self.open.items.push(digest);
            self.tiles.push(stored);
        }
        leaf(&self.open.items[start..])
    }

    /// Starts format 2, and an era, at the page's edge `end`.
    pub fn upgrade(&mut self, end: u64) {
        self.upgraded = end;
        self.waiting =
            Tiles(waiting_heights(end).map(|height| Tile::new(end, height, Arc::default())).collect());
        self.start_era(end);
    }

    fn start_era(&mut self, end: u64) {
        (self.first, self.newest, self.spare, self.names, self.columns) = Default::default();
        (self.open.era, self.open.base, self.changed_bytes) = (end, end / PAGE_EPOCHS, 0);
    }

    /// Takes its share of the file of `page`, which has all its epochs.
    pub fn take_entries(&mut self, page: u64, format: Format) -> Vec<Arc<[u8]>> {
        let holds_first = format == Format::One || self.open.base == page;
        let first =
            if holds_first { self.first.stored_change(&Table::default(), format) } else { Vec::new() };
        let (changes, tiles) = (std::mem::take(&mut self.changes), std::mem::take(&mut self.tiles));
        [first.into()].into_iter().chain(changes).chain(tiles).collect()
    }

    /// Then finishes that page, in which `active` lanes traded, and returns its share of the file's header.
    pub fn finish_page(&mut self, page: u64, format: Format, active: usize) -> Tables {
        let (mut peaks, mut node) = (self.open.peaks.clone(), std::mem::take(&mut self.open_tree).root());
        self.open.finished.push(node);
        for left in peaks.drain(peaks.len() - page.trailing_ones() as usize..).rev() {
            node = pair(&left, &node);
            self.open.finished.push(node);
        }
        peaks.push(node);
        let next = Tables { peaks, era: self.open.era, base: self.open.base, ..Tables::default() };
        let (finished, rows, end) =
            (std::mem::replace(&mut self.open, next), self.newest.rows.len(), (page + 1) * PAGE_EPOCHS);
        self.first = self.newest.clone();
        if format == Format::Two && rows > SPARE_ROWS + 2 * active {
            self.start_era(end);
        } else if self.changed_bytes >= ROW_BYTES * rows as u64 || page + 1 - self.open.base >= MAX_BASE_PAGES
        {
            (self.open.base, self.changed_bytes) = (page + 1, 0);
        }
        finished
    }

    /// Commits to all that [`Self::put_carried`] writes.
    pub fn carried_digest(&mut self) -> Digest {
        let mut hasher = Hasher::new(Tag::Carry);
        hasher.put([self.upgraded, self.open.base, self.changed_bytes].map(u64::to_le_bytes).as_flattened());
        hasher.put(&self.table_digest(0).0);
        self.waiting.0.iter().for_each(|tile| _ = hasher.put(&tile.digest.0));
        hasher.finish()
    }

    /// Appends what a checkpoint of format 2 holds of it, but for the peaks.
    pub fn put_carried(&self, out: &mut Vec<u8>) {
        [self.upgraded, self.open.era, self.open.base, self.changed_bytes]
            .into_iter()
            .for_each(|number| out.put_varint(number));
        out.put_blob(&self.newest.stored_change(&Table::default(), Format::Two));
        self.waiting.0.iter().for_each(|tile| put_bars(&tile.bars, |lane| self.newest.get(lane), out));
    }

    /// Reads what [`Self::put_carried`] wrote at edge `end`.
    pub fn read_carried(
        end: u64,
        peaks: Vec<Digest>,
        names: &Names,
        reader: &mut Reader<'_>,
    ) -> Result<Self, Malformed> {
        let mut number = || Epoch::decode(reader).map(|number| number.0);
        let (upgraded, era, base, changed_bytes, mut table) =
            (number()?, number()?, number()?, number()?, Table::default());
        // A byte can stand for a row or a bar, which takes far more memory. The head signs how many lanes there are.
        let check_count = |list: &[u8]| match Reader::new(list).varint() {
            Ok(count) if count > names.len() as u64 => Err(Malformed("more rows than lanes")),
            _ => Ok(()),
        };
        let rows = reader.blob()?;
        check_count(rows).and_then(|()| table.apply(rows, Format::Two))?;
        let mut tile = |height| {
            check_count(reader.rest())?;
            Ok(Tile::new(end, height, read_bars(reader, |lane| table.get(lane))?.into()))
        };
        let waiting = Tiles(waiting_heights(end).map(&mut tile).collect::<Result<_, Malformed>>()?);
        if table.lanes().iter().any(|lane| *lane as usize >= names.len()) {
            return Err(Malformed("no such lane"));
        }
        let market = Self::with_table(peaks, table, Format::Two, names);
        Ok(Self { upgraded, waiting, changed_bytes, open: Tables { era, base, ..market.open }, ..market })
    }

    /// At a page's end, with this table.
    pub fn with_table(peaks: Vec<Digest>, table: Table, format: Format, names: &Names) -> Self {
        let mut market = Self { open: Tables { peaks, ..Tables::default() }, ..Self::default() };
        table.lanes().iter().for_each(|lane| market.chain_name(*lane, format, names));
        Self { first: table.clone(), newest: table, ..market }
    }
}

/// Adds an epoch to the `waiting` tiles. Returns the digest of each that ends at edge `end`, and that tile as it is stored.
fn end_tiles(
    waiting: &mut Tiles,
    end: u64,
    upgraded: u64,
    traded: &[&Traded],
    table: &Table,
    threads: Threads,
) -> Vec<(Digest, Arc<[u8]>)> {
    let bar = |&&Traded { lane, prices: Prices { open, high, low, .. }, .. }| Bar { lane, open, high, low };
    let ended = waiting.push(end, traded.iter().map(bar).collect(), threads);
    threads.map(ended.into_iter().enumerate().collect(), |(height, tile)| {
        // A tile that starts before the upgrade lacks those trades, so it is never signed.
        let (whole, mut stored) = (end - (1 << height) >= upgraded, Vec::with_capacity(4 * tile.bars.len()));
        put_bars(if whole { &tile.bars } else { &[] }, |lane| table.get(lane), &mut stored);
        (if whole { tile.digest } else { Digest::default() }, stored.into())
    })
}

#[test]
fn a_checkpoint_gets_no_more_rows_or_bars_than_it_has_lanes() {
    let mut list = vec![100];
    list.resize(1000, 0);
    for (rows, bars) in [(&list[..], &[][..]), (&[], &list)] {
        let mut carried = vec![0; 4];
        carried.put_blob(rows);
        carried.extend(bars);
        let read =
            Market::read_carried(PAGE_EPOCHS, Vec::new(), &Names::default(), &mut Reader::new(&carried));
        assert_eq!(read.err(), Some(Malformed("more rows than lanes")));
    }
}
