//! Paths through the tree over every epoch's table and tiles.

use tickproof_core::merkle::{Path, Step};
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Epoch, Format, Word};

use crate::market::{Item, Tables, leaf};
use crate::{Tree, Unavailable, View};

impl View {
    /// Passes `read` what the page of the epoch before edge `end` holds of tables.
    pub(super) fn with_tables<T>(&self, end: u64, read: impl FnOnce(&Tables) -> T) -> Result<T, Unavailable> {
        let page = (end - 1) / PAGE_EPOCHS;
        Ok(if page < self.pages() {
            read(&self.page(page)?.header.tables)
        } else {
            read(&self.state.market.open)
        })
    }

    /// The page from which the tables of `page` are rebuilt.
    pub(crate) fn base_of(&self, page: u64) -> Result<u64, Unavailable> {
        // Each file of format 1 holds the table at its start.
        let is_old = self.state.format == Format::One || page * PAGE_EPOCHS < self.state.market.upgraded;
        if is_old { Ok(page) } else { self.with_tables(page * PAGE_EPOCHS + 1, |tables| tables.base) }
    }

    /// The path from an item at edge `end` to this view's root of tables.
    pub(super) fn market_path(&self, end: u64, item: Item) -> Result<Path, Unavailable> {
        let (page, offset) = ((end - 1) / PAGE_EPOCHS, ((end - 1) % PAGE_EPOCHS) as usize);
        let (mut path, mut older) = self.with_tables(end, |tables| {
            let items = tables.items(end);
            let index = match item {
                Item::Table => 0,
                Item::Tile(height) => height as usize + 1,
                Item::Word => items.len(),
            };
            let word = tables.word(Epoch(end - 1)).map(Word::digest);
            let mut steps = Vec::from_iter((index > 0).then(|| Step::Left(leaf(&items[..index]))));
            steps.extend(items.iter().copied().chain(word).skip(index + 1).map(Step::Right));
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
