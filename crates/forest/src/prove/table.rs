//! Proves tables and tiles. Each piece is built once, however many subscribers need it.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::merkle::Step;
use tickproof_core::proof::log::flag;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::packed::tiles::MAX_TILES;
use tickproof_core::proof::plan::Plan;
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::proof::table::{Columns, PRICES_ONLY, column_digest, hash_scales};
use tickproof_core::proof::tile::{Bar, read_bars, tiling};
use tickproof_core::proof::totals::Depth;
use tickproof_core::{Digest, Format, Hasher, Tag};

use super::packed::{Layout, Packed};
use super::{Room, Stream};
use crate::directory::{PathSink, Paths};
use crate::market::{Item, Piece, Table, tiles_before};
use crate::write::packed::{pack_hop, pack_tiles};
use crate::write::{put_bars, put_changes, put_price_changes};
use crate::{GENUINE, Unavailable, Unproven, View};

/// A piece, with the digest of its table's leaf.
type PieceKey = (Digest, Piece);
/// The bits of some pieces, and the length of their usual form.
type Bits<T> = (T, usize);

/// The paths from one root of tables to the items that end at each edge.
#[derive(Default)]
pub(super) struct TablePaths {
    paths: FxHashMap<(u64, Item), Arc<[Step]>>,
    root: Option<Digest>,
    pub last: Layout,
}

/// One update in the making.
struct Update<'a> {
    known: &'a mut TablePaths,
    view: &'a View,
    plan: &'a Plan,
    out: &'a mut Vec<u8>,
    /// It fails once `out` is longer than this.
    full_at: usize,
    /// A piece ends once `out` is this long.
    piece_at: usize,
    /// Whether it shows [prices only](PRICES_ONLY).
    lacks_sums: bool,
    /// Whether it is to be [packed](Layout::pack).
    packs: bool,
    /// The path from the root to each leaf that the verifier will have computed, in that order.
    paths: Vec<Arc<[Step]>>,
}

impl TablePaths {
    /// Writes the stream's next update against the view's head, and returns the edge at which that ends. It starts a
    /// first window `anew`, or builds on the tables that the subscriber holds.
    pub fn prove(
        &mut self,
        view: &View,
        stream: &Stream,
        anew: bool,
        out: &mut Vec<u8>,
        room: &Room,
    ) -> Result<u64, Unproven> {
        let root = view.moments.newest().map(|newest| newest.tables);
        if std::mem::replace(&mut self.root, root) != root {
            self.paths.clear();
        }
        let (&Stream { ref plan, schedule, known, .. }, began) = (stream, out.len());
        self.last = Layout { start: began, pieces: Vec::new() };
        let lacks_sums = stream.packs() && plan.takes_prices_only() && !anew && known >= schedule.first;
        out.extend(PRICES_ONLY.iter().filter(|_| lacks_sums));
        let mut update = Update {
            lacks_sums,
            packs: stream.packs(),
            known: self,
            view,
            plan,
            // The rest of the frame is for the paths, and for the updates that come before in its bundle.
            full_at: began + room.frame_bytes / 32 * 31,
            piece_at: began + room.piece_bytes,
            out,
            paths: Vec::new(),
        };
        let end = schedule.next_end(known);
        if plan.looks_back && view.with_tables(end, |tables| tables.era)? > 0 {
            return Err(Unproven::IdleSymbols);
        }
        // A window that grows is proven as its parts, each like a window of its own.
        let window = if schedule.grows { known } else { schedule.start_of(end) }..end;
        let to = if anew {
            update.begin(window, known)?
        } else if known < schedule.first {
            update.piece(window, known)?
        } else if schedule.grows {
            update.move_table(known, end, plan.depths()[1])?;
            update.tiles(&window, 0..0).map(|()| end)?
        } else {
            update.slide(&schedule, known).map(|()| end)?
        };

        put_table_paths(view, update.paths.iter().map(|path| &path[..]), update.out);
        Ok(to)
    }
}

/// Writes the paths to the view's head from some leaves of the tree of tables, given the steps down to each.
pub(super) fn put_table_paths<'a>(view: &View, leaves: impl Iterator<Item = &'a [Step]>, out: &mut Vec<u8>) {
    let mut paths = Paths::new(out);
    paths.digest(&view.state.directory.root());
    put_paths(leaves.zip(0..).collect(), &mut paths);
    if let Some(flag) = flag(view.state.directory.logs.edge) {
        paths.digest(&flag);
        paths.pair();
    }
    paths.pair();
    paths.stamp(&view.state.stint());
    paths.finish();
}

/// The table at edge `end`, made from the nearest earlier one at hand.
fn table(view: &View, end: u64) -> Result<Table, Unavailable> {
    let (page, count, market) =
        ((end - 1) / PAGE_EPOCHS, ((end - 1) % PAGE_EPOCHS) as usize + 1, &view.state.market);
    let file = (page < view.pages()).then(|| view.page(page)).transpose()?;
    let (tables, format) =
        file.as_ref().map_or((&market.open, Format::Two), |file| (&file.header.tables, file.header.format()));
    let at_hand = |(index, leaf)| Some((index + 2, view.memo.tables.get(leaf)?));
    let nearest = if end == view.state.end && market.open.era < end {
        Some((count + 1, market.newest.clone()))
    } else {
        tables.leaves[..count].iter().enumerate().rev().find_map(at_hand)
    };
    let (first_entry, mut found) = match nearest {
        Some(found) => found,
        None if file.is_none() => (1, market.first.clone()),
        None if format == Format::Two && tables.base < page => (1, table(view, page * PAGE_EPOCHS)?),
        None => (0, Table::default()),
    };
    for entry in first_entry..=count {
        let change = match &file {
            Some(file) => file.table_change(&view.archive, entry)?,
            None => market.changes[entry - 1].to_vec(),
        };
        found.apply(&change, format).expect(GENUINE);
    }
    view.memo.tables.insert(tables.leaves[count - 1], &found, size_of_val(found.rows.as_slice()));
    Ok(found)
}

impl Update<'_> {
    /// The edges of the tables that lead from edge `from` to `to`, the last first, and the era of the first.
    fn edges(&self, from: u64, to: u64) -> Result<(Vec<u64>, u64), Unavailable> {
        let mut edges = vec![to];
        loop {
            match self.view.with_tables(edges[edges.len() - 1], |tables| tables.era)? {
                era if era > from => edges.push(era),
                era => return Ok((edges, era)),
            }
        }
    }

    /// The end of the era that follows edge `from`, or `to` if that comes first.
    fn era_end(&self, from: u64, to: u64) -> Result<u64, Unavailable> {
        let era_before = |edge| self.view.with_tables(edge, |tables| tables.era);
        let mut end = if era_before(to)? > from { (from + 1).next_multiple_of(PAGE_EPOCHS) } else { to };
        while end < to && era_before(end + 1)? <= from {
            end += PAGE_EPOCHS;
        }
        Ok(end)
    }

    /// Writes a first window, or if that passes a frame a piece that ends after edge `known`. Returns where it ends.
    fn begin(&mut self, window: Range<u64>, known: u64) -> Result<u64, Unproven> {
        let depth = self.plan.depths()[1];
        if self.edges(window.start, window.end)?.1 < window.start {
            self.hop(None, window.start, depth)?;
        }
        let (bytes, paths) = (self.out.len(), self.paths.len());
        match self.move_table(window.start, window.end, depth).and_then(|()| self.tiles(&window, 0..0)) {
            Err(Unproven::TooManyBytes) => {
                self.out.truncate(bytes);
                self.paths.truncate(paths);
                self.known.last.pieces.retain(|piece| piece.place.start < bytes);
                let mut to = window.start;
                while to <= known.max(window.start) {
                    to = self.piece(window.clone(), to)?;
                }
                Ok(to)
            }
            whole => whole.map(|()| window.end),
        }
    }

    /// Writes the piece of a first window that starts at edge `from`, and returns where it ends.
    fn piece(&mut self, window: Range<u64>, mut from: u64) -> Result<u64, Unproven> {
        loop {
            let to = self.era_end(from, window.end)?;
            self.hop(Some(std::mem::replace(&mut from, to)), to, self.plan.depths()[1])?;
            if to == window.end {
                return self.tiles(&window, 0..0).map(|()| to);
            }
            // The era that an upgrade ends may have too few rows to end a piece.
            if self.out.len() >= self.piece_at && to != self.view.state.market.upgraded {
                if self.plan.grows {
                    self.tiles(&(window.start..to), 0..0)?;
                }
                return Ok(to);
            }
        }
    }

    /// Moves the window that ends at edge `before` by a step.
    fn slide(&mut self, schedule: &Schedule, before: u64) -> Result<(), Unproven> {
        let ([start_depth, depth], end) = (self.plan.depths(), before + schedule.step);
        let [old, new] = [before, end].map(|end| schedule.start_of(end)..end);
        self.out.put_varint(schedule.shaping_first(before));
        self.move_table(before, end, depth)?;
        if schedule.proves_start(end, schedule.keeps_changes()) && !self.lacks_sums {
            self.move_table(old.start, new.start, start_depth)?;
        }
        self.tiles(&new, old)
    }

    /// Writes the tiles of a window that the query reads, but for those of the window that is `held`.
    fn tiles(&mut self, window: &Range<u64>, held: Range<u64>) -> Result<(), Unproven> {
        if !self.plan.reads_range {
            return Ok(());
        }
        let held = Vec::from_iter(tiling(held));
        let new = Vec::from_iter(tiling(window.clone()).filter(|tile| !held.contains(tile)));
        let (view, end) = (self.view, window.end);
        for tiles in new.chunks(MAX_TILES) {
            let (leaf, start) = (leaf_at(view, end)?, self.out.len());
            let keys =
                Arc::from_iter(tiles.iter().map(|tile| (leaf, Piece::Tile(tile.end, height_of(tile)))));
            let pack = || {
                let bars = tiles.iter().map(|tile| read_tile(view, tile)).collect::<Result<Vec<_>, _>>()?;
                let (bars, table) = (Vec::from_iter(bars.iter().map(|bars| &bars[..])), table(view, end)?);
                Ok(pack_tiles(&bars, |lane| table.get(lane)).ok())
            };
            if let Some((bits, plain_bytes)) = self.packed(&keys, pack)? {
                self.out.resize(start + plain_bytes, 0);
                let (place, tiles) = (start..self.out.len(), Some((tiles.to_vec(), end)));
                self.known.last.pieces.push(Packed { place, bits, tiles });
            } else {
                for (tile, key) in tiles.iter().zip(&*keys) {
                    self.put(*key, |out| put_tile(view, tile, end, out))?;
                }
            }
            tiles.iter().try_for_each(|tile| self.note_path(tile.end, Item::Tile(height_of(tile))))?;
        }
        Ok(())
    }

    fn move_table(&mut self, mut from: u64, to: u64, depth: Depth) -> Result<(), Unproven> {
        if from < to {
            for edge in self.edges(from, to)?.0.into_iter().rev() {
                self.hop(Some(std::mem::replace(&mut from, edge)), edge, depth)?;
            }
        }
        Ok(())
    }

    /// The packed form of some pieces, if it packs and they have one.
    fn packed(
        &self,
        keys: &Arc<[PieceKey]>,
        pack: impl FnOnce() -> Result<Option<Bits<Vec<u8>>>, Unavailable>,
    ) -> Result<Option<Bits<Arc<[u8]>>>, Unavailable> {
        let known = &self.view.memo.packed;
        if !self.packs {
            return Ok(None);
        } else if let Some(packed) = known.get(keys) {
            return Ok(Some(packed));
        }
        let packed = pack()?.map(|(bits, plain_bytes)| (Arc::<[u8]>::from(bits), plain_bytes));
        Ok(packed.inspect(|packed| known.insert(keys.clone(), packed, packed.0.len())))
    }

    /// Writes a piece in its usual form.
    fn put(
        &mut self,
        key: PieceKey,
        build: impl FnOnce(&mut Vec<u8>) -> Result<(), Unavailable>,
    ) -> Result<(), Unproven> {
        if let Some(bytes) = self.view.memo.pieces.get(&key) {
            self.out.extend_from_slice(&bytes);
        } else {
            let mut bytes = Vec::new();
            build(&mut bytes)?;
            self.out.extend_from_slice(&bytes);
            self.view.memo.pieces.insert(key, &bytes[..].into(), bytes.len());
        }
        self.check_size()
    }

    fn check_size(&self) -> Result<(), Unproven> {
        if self.out.len() > self.full_at { Err(Unproven::TooManyBytes) } else { Ok(()) }
    }

    /// Notes the path of a piece that has been written, and ends in `item` at edge `end`.
    fn note_path(&mut self, end: u64, item: Item) -> Result<(), Unproven> {
        self.check_size()?;
        let path = match self.known.paths.entry((end, item)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                place.insert(self.view.market_path(end, item)?.0.into_iter().rev().collect())
            }
        };
        self.paths.push(path.clone());
        Ok(())
    }

    fn hop(&mut self, from: Option<u64>, to: u64, depth: Depth) -> Result<(), Unproven> {
        let (view, columns) =
            (self.view, if self.lacks_sums { Columns::Prices } else { Columns::UpTo(depth) });
        let (key, start) = ((leaf_at(view, to)?, Piece::Hop(from, columns)), self.out.len());
        self.put(key, |out| {
            let (era, is_old) = view.with_tables(to, |tables| (tables.era, tables.items.is_empty()))?;
            let old = from
                .filter(|from| *from > era)
                .map(|from| table(view, from))
                .transpose()?
                .unwrap_or_default();
            let (new, columns) =
                (table(view, to)?, if is_old { Columns::UpTo(Depth::Turnover) } else { columns });
            out.put_varint(to - from.unwrap_or(to));
            out.put_varint(if is_old { 0 } else { to - era });
            out.put_varint((new.rows.len() - old.rows.len()) as u64);
            for lane in &new.lanes()[old.rows.len()..] {
                if !is_old {
                    out.put_varint((*lane).into());
                }
                view.state.names.listed(*lane).put(out);
            }
            match columns {
                Columns::UpTo(depth) => put_changes(&old.rows, &new.rows, depth, out),
                Columns::Prices => put_price_changes(&old.rows, &new.rows, out),
            }
            let unread = Depth::ALL.into_iter().filter(|column| !columns.has(*column));
            let market = &view.state.market;
            let known = market.columns.filter(|_| Arc::ptr_eq(&market.newest.rows, &new.rows));
            let digest =
                |column| known.map_or_else(|| column_digest(&new.rows, column), |all| all[column as usize]);
            unread.for_each(|column| digest(column).encode(out));
            if columns == Columns::Prices {
                hash_scales(&mut Hasher::new(Tag::Values), &new.rows).finish().encode(out);
            }
            Ok(())
        })?;
        let (place, plain) = (start..self.out.len(), &self.out[start..]);
        let packed =
            self.packed(&[key].into(), || Ok(pack_hop(plain, columns).ok().zip(Some(plain.len()))))?;
        self.known.last.pieces.extend(packed.map(|(bits, _)| Packed { place, bits, tiles: None }));
        self.note_path(to, Item::Table)
    }
}

/// The digest of the leaf of the table at edge `end`.
fn leaf_at(view: &View, end: u64) -> Result<Digest, Unavailable> {
    view.with_tables(end, |tables| tables.leaves[((end - 1) % PAGE_EPOCHS) as usize])
}

fn height_of(tile: &Range<u64>) -> u32 {
    (tile.end - tile.start).ilog2()
}

/// Writes a tile against the table at edge `end`.
pub(super) fn put_tile(
    view: &View,
    tile: &Range<u64>,
    end: u64,
    out: &mut Vec<u8>,
) -> Result<(), Unavailable> {
    let (bars, table) = (read_tile(view, tile)?, table(view, end)?);
    put_bars(&bars, |lane| table.get(lane), out);
    Ok(())
}

fn read_tile(view: &View, tile: &Range<u64>) -> Result<Arc<Vec<Bar>>, Unavailable> {
    let (end, height) = (tile.end, height_of(tile));
    let key = (leaf_at(view, end)?, height);
    if let Some(bars) = view.memo.tiles.get(&key) {
        return Ok(bars);
    }
    let (page, index) =
        ((end - 1) / PAGE_EPOCHS, tiles_before(((end - 1) % PAGE_EPOCHS) as usize) + height as usize);
    let stored: Arc<[u8]> = if page < view.pages() {
        view.page(page)?.tile(&view.archive, index)?.into()
    } else {
        view.state.market.tiles[index].clone()
    };
    let table = table(view, end)?;
    let bars = Arc::new(read_bars(&mut Reader::new(&stored), |lane| table.get(lane)).expect(GENUINE));
    // No other window is likely to have a tile of one epoch.
    if height > 0 {
        view.memo.tiles.insert(key, &bars, bars.capacity() * size_of::<Bar>());
    }
    Ok(bars)
}

/// Writes the subtree that some leaves lie in, given their steps down from its root and their indices.
fn put_paths(leaves: Vec<(&[Step], u32)>, paths: &mut Paths<'_>) {
    let Some((Step::Left(sibling) | Step::Right(sibling), _)) = leaves[0].0.split_first() else {
        return paths.leaf(leaves[0].1);
    };
    let (right, left): (Vec<_>, Vec<_>) =
        leaves.iter().partition(|(steps, _)| matches!(steps[0], Step::Left(_)));
    for side in [left, right] {
        if side.is_empty() {
            paths.digest(sibling);
        } else {
            put_paths(
                side.into_iter().map(|&(steps, index): &(&[Step], u32)| (&steps[1..], index)).collect(),
                paths,
            );
        }
    }
    paths.pair();
}
