//! Proves tables and tiles. Each piece is built once, however many subscribers need it.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::merkle::Step;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::plan::Plan;
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::proof::table::column_digest;
use tickproof_core::proof::tile::{Bar, read_bars, tiling};
use tickproof_core::proof::totals::Depth;
use tickproof_core::{Digest, Format};

use super::Room;
use crate::directory::{PathSink, Paths};
use crate::market::{Item, Piece, Table, tiles_before};
use crate::write::{put_bars, put_changes};
use crate::{GENUINE, Unavailable, Unproven, View};

/// The paths from one root of tables to the items that end at each edge.
#[derive(Default)]
pub(super) struct TablePaths {
    paths: FxHashMap<(u64, Item), Arc<[Step]>>,
    root: Option<Digest>,
}

/// One update in the making.
struct Update<'a> {
    known: &'a mut TablePaths,
    view: &'a View,
    out: &'a mut Vec<u8>,
    /// It fails once `out` is longer than this.
    full_at: usize,
    /// The path from the root to each leaf that the verifier will have computed, in that order.
    paths: Vec<Arc<[Step]>>,
}

impl TablePaths {
    /// Writes the proof of the window that ends at edge `end`, against the view's head.
    pub fn prove(
        &mut self,
        view: &View,
        plan: &Plan,
        schedule: &Schedule,
        end: u64,
        out: &mut Vec<u8>,
        room: &Room,
    ) -> Result<(), Unproven> {
        let root = view.moments.newest().map(|newest| newest.tables);
        if std::mem::replace(&mut self.root, root) != root {
            self.paths.clear();
        }
        let (mut update, [start_depth, depth]) = (
            Update { known: self, view, full_at: out.len() + room.frame_bytes, out, paths: Vec::new() },
            plan.depths(),
        );
        let (start, before) =
            (schedule.start_of(end), end.checked_sub(schedule.step).filter(|_| end > schedule.first));
        update.check_symbols(
            before.map_or(start, |before| schedule.start_of(before)),
            end,
            before.is_some(),
            room.board_symbols,
        )?;
        match before {
            None => {
                if update.edges(start, end)?.1 < start {
                    update.hop(None, start, depth)?;
                }
                update.move_table(start, end, depth)?;
            }
            Some(before) => {
                update.out.put_varint(schedule.shaping_first(before));
                update.move_table(before, end, depth)?;
                if schedule.proves_start(end, schedule.keeps_changes()) {
                    update.move_table(schedule.start_of(before), start, start_depth)?;
                }
            }
        }
        if plan.reads_range {
            let held = Vec::from_iter(
                before.into_iter().flat_map(|before| tiling(schedule.start_of(before)..before)),
            );
            tiling(start..end)
                .filter(|tile| !held.contains(tile))
                .try_for_each(|tile| update.tile(tile, end))?;
        }

        let (steps, mut paths) =
            (Vec::from_iter(update.paths.iter().map(|path| &path[..]).zip(0..)), Paths::new(update.out));
        paths.digest(&view.state.directory.root());
        put_paths(steps, &mut paths);
        paths.pair();
        paths.finish();
        Ok(())
    }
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

    /// Fails if a subscriber may have too many symbols once it has the tables from edge `from` to `to`.
    fn check_symbols(&self, from: u64, to: u64, is_held: bool, limit: usize) -> Result<(), Unproven> {
        if self.view.state.lanes() <= limit {
            return Ok(());
        }
        // An era's last table has every row of the earlier ones, and a held table at `from` may be such a one.
        let mut lanes = FxHashSet::<u32>::default();
        for edge in self.edges(from.saturating_sub(u64::from(is_held)), to)?.0 {
            lanes.extend(table(self.view, edge)?.lanes());
            if lanes.len() >= limit {
                return Err(Unproven::TooManySymbols);
            }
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

    /// Writes a piece that ends in `item` at edge `end`, and notes its path.
    fn put(
        &mut self,
        (end, item): (u64, Item),
        (edge, piece): (u64, Piece),
        build: impl FnOnce(&mut Vec<u8>) -> Result<(), Unavailable>,
    ) -> Result<(), Unproven> {
        let key = (
            self.view.with_tables(edge, |tables| tables.leaves[((edge - 1) % PAGE_EPOCHS) as usize])?,
            piece,
        );
        if let Some(bytes) = self.view.memo.pieces.get(&key) {
            self.out.extend_from_slice(&bytes);
        } else {
            let mut bytes = Vec::new();
            build(&mut bytes)?;
            self.out.extend_from_slice(&bytes);
            self.view.memo.pieces.insert(key, &bytes[..].into(), bytes.len());
        }
        if self.out.len() > self.full_at {
            return Err(Unproven::TooManyBytes);
        }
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
        let view = self.view;
        self.put((to, Item::Table), (to, Piece::Hop(from, depth)), |out| {
            let (era, is_old) = view.with_tables(to, |tables| (tables.era, tables.items.is_empty()))?;
            let old = from
                .filter(|from| *from > era)
                .map(|from| table(view, from))
                .transpose()?
                .unwrap_or_default();
            let (new, depth) = (table(view, to)?, if is_old { Depth::Turnover } else { depth });
            out.put_varint(to - from.unwrap_or(to));
            out.put_varint(if is_old { 0 } else { to - era });
            out.put_varint((new.rows.len() - old.rows.len()) as u64);
            for lane in &new.lanes()[old.rows.len()..] {
                if !is_old {
                    out.put_varint((*lane).into());
                }
                out.put_blob(view.state.names.get(*lane).as_bytes());
            }
            put_changes(&old.rows, &new.rows, depth, out);
            let unread = Depth::ALL.into_iter().filter(|column| *column > depth);
            unread.for_each(|column| column_digest(&new.rows, column).encode(out));
            Ok(())
        })
    }

    /// Writes a tile against the table at edge `end`.
    fn tile(&mut self, epochs: Range<u64>, end: u64) -> Result<(), Unproven> {
        let (view, height) = (self.view, (epochs.end - epochs.start).ilog2());
        self.put((epochs.end, Item::Tile(height)), (end, Piece::Tile(epochs.end, height)), |out| {
            let (bars, table) = (read_tile(view, epochs.end, height)?, table(view, end)?);
            put_bars(&bars, |lane| table.get(lane), out);
            Ok(())
        })
    }
}

fn read_tile(view: &View, end: u64, height: u32) -> Result<Vec<Bar>, Unavailable> {
    let (page, index) =
        ((end - 1) / PAGE_EPOCHS, tiles_before(((end - 1) % PAGE_EPOCHS) as usize) + height as usize);
    let stored: Arc<[u8]> = if page < view.pages() {
        view.page(page)?.tile(&view.archive, index)?.into()
    } else {
        view.state.market.tiles[index].clone()
    };
    let table = table(view, end)?;
    Ok(read_bars(&mut Reader::new(&stored), |lane| table.get(lane)).expect(GENUINE))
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
