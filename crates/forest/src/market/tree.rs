//! The append-only tree over every epoch's table and tiles, which lets a new head prove an old one.

use tickproof_core::Digest;
use tickproof_core::merkle::{Path, Step, pair};
use tickproof_core::proof::node::PAGE_EPOCHS;

use super::tiles::{tiles_before, tiles_ending};
use super::{Market, Tables};
use crate::Tree;
use crate::{Unavailable, View};

/// One of the things that end at an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Item {
    Table,
    /// The tile of this height.
    Tile(u32),
}

impl Tables {
    /// The digests of the table and the tiles that end at edge `end` of this page. Format 1 has only the leaf.
    fn items(&self, end: u64) -> &[Digest] {
        let offset = ((end - 1) % PAGE_EPOCHS) as usize;
        let first = offset + tiles_before(offset);
        self.items.get(first..first + 1 + tiles_ending(end)).unwrap_or(&self.leaves[offset..=offset])
    }
}

/// An epoch's leaf: its table, paired with each of its tiles in turn.
pub(super) fn leaf(items: &[Digest]) -> Digest {
    items.iter().copied().reduce(|node, tile| pair(&node, &tile)).expect("an epoch has a table")
}

impl Market {
    /// The root.
    pub fn root(&self) -> Digest {
        self.right_edge(self.open.peaks.len()).unwrap_or_default()
    }

    /// The node over the open page and the last `peaks` peaks, unless all of that is empty.
    fn right_edge(&self, peaks: usize) -> Option<Digest> {
        let open = (!self.open.leaves.is_empty()).then(|| self.open_tree.root());
        let peaks = self.open.peaks.iter().rev().take(peaks).copied();
        peaks.fold(open, |right, left| Some(right.map_or(left, |right| pair(&left, &right))))
    }
}

impl View {
    /// Passes `read` what the page of the epoch before edge `end` holds of tables.
    pub(crate) fn with_tables<T>(&self, end: u64, read: impl FnOnce(&Tables) -> T) -> Result<T, Unavailable> {
        let page = (end - 1) / PAGE_EPOCHS;
        Ok(if page < self.pages() {
            read(&self.page(page)?.header.tables)
        } else {
            read(&self.state.market.open)
        })
    }

    /// The path from an item at edge `end` to this view's root of tables.
    pub(crate) fn market_path(&self, end: u64, item: Item) -> Result<Path, Unavailable> {
        let (page, offset) = ((end - 1) / PAGE_EPOCHS, ((end - 1) % PAGE_EPOCHS) as usize);
        let (mut path, mut older) = self.with_tables(end, |tables| {
            let (items, index) =
                (tables.items(end), if let Item::Tile(height) = item { height as usize + 1 } else { 0 });
            let mut steps = Vec::from_iter((index > 0).then(|| Step::Left(leaf(&items[..index]))));
            steps.extend(items[index + 1..].iter().copied().map(Step::Right));
            steps.extend(Tree::new(tables.leaves.iter().copied()).path(offset).0);
            (steps, tables.peaks.clone())
        })?;
        for height in 0..=u64::BITS - self.pages().leading_zeros() {
            let (start, end) = (((page >> height) + 1) << height, ((page >> height) + 2) << height);
            if page >> height & 1 == 1 {
                path.extend(older.pop().map(Step::Left));
            } else if end <= self.pages() {
                path.push(Step::Right(self.page(end - 1)?.header.tables.finished[height as usize]));
            } else if start <= self.pages() {
                path.extend(
                    self.state
                        .market
                        .right_edge((self.pages() - start).count_ones() as usize)
                        .map(Step::Right),
                );
            }
        }
        Ok(Path(path))
    }
}
