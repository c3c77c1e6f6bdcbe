//! The window of a row for every symbol: what the tables have gained up to its end, less what they had up to its
//! start, with prices from the tiles that make it up.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crate::advance::Advance;
use crate::answer::Groups;
use crate::codec::{Encoded, Reader};
use crate::proof::table::{
    MAX_BOARD_SYMBOLS, SPARE_ROWS, chain_name, column_digest, read_changes, table_digest,
};
use crate::proof::tile::{Bar, read_bars, tile_digest, tiling};
use crate::proof::totals::{Depth, Totals};
use crate::verify::Root;
use crate::{Digest, Epoch, Price, Rejection, Symbol, format1};

#[derive(Clone, Debug, Default)]
pub(super) struct TableWindow {
    start: Table,
    end: Table,
    symbols: Symbols,
    tiles: Vec<(Range<u64>, Arc<[Bar]>)>,
    /// The verified moves of `end` that will move `start`, oldest first.
    moves: VecDeque<Arc<[u8]>>,
    /// The slots in the order of their names.
    sorted: Vec<usize>,
    /// Whether it began after the subscription's first result.
    is_renewed: bool,
}

/// Each symbol that has been met has a *slot* in these lists.
#[derive(Clone, Debug, Default)]
struct Symbols {
    /// By the number of its lane.
    slots: Arc<BTreeMap<u32, usize>>,
    names: Arc<Vec<Symbol>>,
    /// Its sums in the window, and its scale and last price at the end.
    window: Vec<Totals>,
}

/// The table at one edge.
#[derive(Clone, Debug, Default)]
struct Table {
    edge: u64,
    /// `None` before the first is read.
    era: Option<u64>,
    names: Digest,
    rows: Vec<Totals>,
    /// Each row's.
    slots: Vec<usize>,
}

/// Moves one of the two tables, and notes the digests that must be signed for that to be true.
struct Mover<'m, 'a> {
    reader: &'m mut Reader<'a>,
    symbols: &'m mut Symbols,
    /// `None` for a move that was verified before.
    leaves: Option<&'m mut Vec<Digest>>,
    /// How many the head has.
    lanes: u32,
    depth: Depth,
    is_end: bool,
    reads_prices: bool,
}

impl TableWindow {
    pub fn new(is_renewed: bool) -> Self {
        Self { is_renewed, ..Self::default() }
    }

    /// Returns the window after the update, and the rows of its one result.
    pub fn advanced(&self, advance: &Advance<'_>, root: &mut Root<'_>) -> Result<(Self, Groups), Rejection> {
        let Advance { plan, schedule, from, to, .. } = *advance;
        advance.check_one_result()?;
        let (mut next, mut leaves, reader) = (self.clone(), Vec::new(), &mut advance.reader());
        if to > schedule.first {
            let first = reader.varint()?;
            if first != schedule.shaping_first(from) {
                // Two honest relays may have proven the window anew at different results.
                let is_later =
                    (schedule.first + 1..=from).contains(&first) && schedule.last_end(first) == Some(first);
                return Err(if self.is_renewed || is_later {
                    Rejection::OutOfPlace { expected: Epoch(from), got: Epoch(from) }
                } else {
                    Rejection::Shape("its window began elsewhere")
                });
            }
        }
        let (Self { start, end, symbols, tiles, moves, .. }, starts_at) = (&mut next, schedule.start_of(to));
        let ([start_depth, depth], reads_prices) = (plan.depths(), plan.columns > 1);
        let lanes = root.head().ok_or(Rejection::Shape("a table needs a head"))?.lanes;
        let mut mover =
            Mover { reader, symbols, leaves: Some(&mut leaves), lanes, depth, is_end: true, reads_prices };
        if to == schedule.first {
            end.edge = starts_at;
            if mover.reader.clone().varint()? == 0 {
                mover.hop(end, true)?;
            }
            *start = end.clone();
        }
        let unread = mover.reader.rest();
        mover.move_to(end, to)?;
        if schedule.keeps_changes() && to > schedule.first {
            moves.push_back(unread[..unread.len() - mover.reader.rest().len()].into());
        }
        mover.is_end = false;
        if schedule.proves_start(to, schedule.keeps_changes()) {
            Mover { depth: start_depth, ..mover }.move_to(start, starts_at)?;
        } else if starts_at > 0 {
            let kept = moves.pop_front().expect("a move was kept for each end");
            Mover { reader: &mut Reader::new(&kept), leaves: None, ..mover }.move_to(start, starts_at)?;
        }
        let mut tile = |epochs: Range<u64>| -> Result<_, Rejection> {
            if let Some(held) = self.tiles.iter().find(|(held, _)| *held == epochs) {
                return Ok(held.clone());
            }
            if reader.clone().length()? > symbols.names.len() {
                return Err(Rejection::Shape("too many symbols"));
            }
            let bars = read_bars(reader, |lane| symbols.slots.get(&lane).map(|slot| &symbols.window[*slot]))?;
            leaves.push(tile_digest(&epochs, &bars));
            Ok((epochs, bars.into()))
        };
        if plan.reads_range {
            *tiles = tiling(starts_at..to).map(&mut tile).collect::<Result<_, _>>()?;
        }
        root.prove(&leaves, &[], reader)?;
        reader.finish()?;
        if next.start.era != self.start.era {
            next.forget_idle();
        }
        let rows = next.rows();
        Ok((next, rows))
    }

    /// Frees the slots of the symbols that are in neither table, and have no trade in the window.
    fn forget_idle(&mut self) {
        let (old, mut new) = (std::mem::take(&mut self.symbols), Symbols::default());
        let lanes: BTreeMap<usize, u32> = old.slots.iter().map(|(lane, slot)| (*slot, *lane)).collect();
        let mut keep = |slot: usize| new.slot(lanes[&slot], &old.names[slot], old.window[slot]);
        self.start.slots.iter_mut().chain(&mut self.end.slots).for_each(|slot| *slot = keep(*slot));
        (0..old.names.len()).filter(|slot| old.window[*slot].sums.count > 0).for_each(|slot| _ = keep(slot));
        (self.symbols, self.sorted) = (new, Vec::new());
    }

    fn rows(&mut self) -> Groups {
        let Symbols { slots, names, window } = &self.symbols;
        if self.sorted.len() < names.len() {
            self.sorted.extend(self.sorted.len()..names.len());
            self.sorted.sort_by_key(|slot| &names[*slot]);
        }
        let mut ranges = vec![[Price(0), Price(i64::MIN), Price(i64::MAX)]; names.len()];
        for bar in self.tiles.iter().rev().flat_map(|(_, bars)| bars.iter()) {
            let [open, high, low] = &mut ranges[slots[&bar.lane]];
            (*open, *high, *low) = (bar.open, bar.high.max(*high), bar.low.min(*low));
        }
        let mut rows = Vec::with_capacity(names.len());
        rows.extend(self.sorted.iter().filter(|slot| window[**slot].sums.count > 0).map(|&slot| {
            let [open, high, low] = ranges[slot];
            (slot, window[slot].sums, [open, high, low, window[slot].close])
        }));
        Groups::Table { names: names.clone(), rows }
    }
}

impl Symbols {
    /// A lane's slot. A new one gets this name and these totals.
    fn slot(&mut self, lane: u32, name: &str, totals: Totals) -> usize {
        if !self.slots.contains_key(&lane) {
            Arc::make_mut(&mut self.slots).insert(lane, self.names.len());
            Arc::make_mut(&mut self.names).push(name.into());
            self.window.push(totals);
        }
        self.slots[&lane]
    }
}

impl Mover<'_, '_> {
    /// Reads the tables that lead to edge `to`: the last of each era on the way, and then that at `to`.
    fn move_to(&mut self, table: &mut Table, to: u64) -> Result<(), Rejection> {
        let from = table.edge;
        while table.edge < to {
            let edge = table.edge;
            self.hop(table, false)?;
            // Only the first era can end with few rows, at an upgrade. More would each have their rows hashed again.
            let ends_early = table.edge < to && table.era != Some(0) && table.rows.len() <= SPARE_ROWS;
            if table.edge == edge || table.edge > to || ends_early || (edge > from && table.era != Some(edge))
            {
                return Err(Rejection::Shape("a table is out of place"));
            }
        }
        Ok(())
    }

    /// Reads a later table of the same era, or one of an era that starts here. What it adds has entered or left
    /// the window, unless it is the table that the first window `starts` with.
    fn hop(&mut self, table: &mut Table, starts: bool) -> Result<(), Rejection> {
        let Self { reader, symbols, lanes, is_end, .. } = self;
        let (edge, code) = (table.edge.saturating_add(reader.varint()?), reader.varint()?);
        // A table of format 1 has no columns and no prices, and its era starts at the genesis.
        let (is_old, era) = (code == 0, if code == 0 { 0 } else { edge.wrapping_sub(code) });
        if is_old && self.reads_prices {
            return Err(Rejection::Shape("a table has no prices"));
        } else if starts || era == table.edge {
            *table = Table::default();
        } else if table.era != Some(era) {
            return Err(Rejection::Shape("a table is of another era"));
        }
        (table.edge, table.era) = (edge, Some(era));

        for _ in 0..reader.length()? {
            let lane = if is_old { table.rows.len() as u32 + 1 } else { reader.varint32()? };
            let name = reader.text()?;
            table.names = if is_old {
                format1::chain_name(&table.names, name)
            } else {
                chain_name(&table.names, lane, name)
            };
            if lane.max(table.rows.len() as u32) >= *lanes
                || symbols.names.len().max(table.rows.len()) == MAX_BOARD_SYMBOLS
            {
                return Err(Rejection::Shape("too many symbols"));
            }
            table.slots.push(symbols.slot(lane, name, Totals::ZERO));
            table.rows.push(Totals::ZERO);
        }
        let (depth, window) = (if is_old { Depth::Turnover } else { self.depth }, &mut symbols.window);
        read_changes(&mut table.rows, depth, reader, |row, added| {
            let sums = &mut window[table.slots[row]].sums;
            if !starts {
                *sums = if *is_end { sums.plus(added) } else { sums.minus(added) };
            }
        })?;
        // Its digest leaves the last price out, and later changes are written against that.
        if is_old && table.rows.iter().any(|row| row.close != Price(0)) {
            return Err(Rejection::Shape("a table has no prices"));
        }
        for (row, slot) in table.rows.iter().zip(&table.slots).filter(|_| *is_end) {
            (window[*slot].scale, window[*slot].close) = (row.scale, row.close);
        }

        let Some(leaves) = &mut self.leaves else {
            return Ok(reader
                .take(size_of::<Digest>() * (Depth::Turnover as usize - depth as usize))
                .map(drop)?);
        };
        let mut column = |column| {
            if column <= depth { Ok(column_digest(&table.rows, column)) } else { Digest::decode(reader) }
        };
        leaves.push(if is_old {
            format1::table_digest(edge, &table.names, &table.rows)
        } else {
            table_digest(
                era,
                edge,
                &table.names,
                &[column(Depth::Volume)?, column(Depth::Close)?, column(Depth::Turnover)?],
            )
        });
        Ok(())
    }
}
