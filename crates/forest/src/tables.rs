//! The append-only tree over every epoch's table of totals, which lets a new head prove an old table.

use std::sync::Arc;

use tickproof_core::Digest;
use tickproof_core::merkle::{Path, Step, Tree, pair};
use tickproof_core::proof::node::{PAGE_EPOCHS, Totals};
use tickproof_core::proof::table::{put_difference, table_digest};

use crate::{Unavailable, View};

/// The tree as of one epoch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tables {
    /// The roots of the perfect subtrees over finished pages, tallest first: one for each bit of their count.
    pub peaks: Vec<Digest>,
    /// The digests of the open page's tables.
    pub digests: Vec<Digest>,
    /// The table at the open page's start as a difference from nothing, then each epoch's difference.
    pub rows: Vec<Arc<[u8]>>,
    /// The newest table.
    pub newest: Arc<[Totals]>,
}

impl Tables {
    /// Adds the table at edge `end`.
    pub fn append(&mut self, end: u64, names: &Digest, table: Arc<[Totals]>) {
        let difference = |old: &[Totals], new: &[Totals]| {
            let mut row = Vec::with_capacity(16 * new.len());
            put_difference(old, new, &mut row);
            Arc::from(row)
        };
        if self.rows.is_empty() {
            self.rows.push(difference(&[], &self.newest));
        }
        self.rows.push(difference(&self.newest, &table));
        self.digests.push(table_digest(end, names, &table));
        self.newest = table;
    }

    /// Finishes `page`. Returns the nodes that end with it, lowest first.
    pub fn seal(&mut self, page: u64) -> Vec<Digest> {
        let mut node = Tree::new(self.digests.drain(..)).root();
        let mut finished = vec![node];
        for left in self.peaks.drain(self.peaks.len() - page.trailing_ones() as usize..).rev() {
            node = pair(&left, &node);
            finished.push(node);
        }
        self.peaks.push(node);
        self.rows.clear();
        finished
    }

    /// The root.
    pub fn root(&self) -> Digest {
        self.right_edge(self.peaks.len()).unwrap_or_default()
    }

    /// The node over the open page and the last `peaks` peaks, unless all of that is empty.
    fn right_edge(&self, peaks: usize) -> Option<Digest> {
        let open = (!self.digests.is_empty()).then(|| Tree::new(self.digests.iter().copied()).root());
        self.peaks
            .iter()
            .rev()
            .take(peaks)
            .copied()
            .fold(open, |right, left| Some(right.map_or(left, |right| pair(&left, &right))))
    }
}

impl View {
    /// The path from the table at edge `end` to this view's root of tables.
    pub(crate) fn table_path(&self, end: u64) -> Result<Path, Unavailable> {
        let (page, offset, tables) = ((end - 1) / PAGE_EPOCHS, (end - 1) % PAGE_EPOCHS, &self.state.tables);
        let file = (page < self.pages()).then(|| self.page(page)).transpose()?;
        let (digests, peaks) = file
            .as_ref()
            .map_or((&tables.digests, &tables.peaks), |file| (&file.header.tables, &file.header.peaks));
        let mut path = Tree::new(digests.iter().copied()).path(offset as usize);
        let mut older = peaks.iter().rev();
        for height in 0..=u64::BITS - self.pages().leading_zeros() {
            let (start, end) = (((page >> height) + 1) << height, ((page >> height) + 2) << height);
            if page >> height & 1 == 1 {
                path.0.extend(older.next().copied().map(Step::Left));
            } else if end <= self.pages() {
                path.0.push(Step::Right(self.page(end - 1)?.header.finished[height as usize]));
            } else if start <= self.pages() {
                path.0
                    .extend(tables.right_edge((self.pages() - start).count_ones() as usize).map(Step::Right));
            }
        }
        Ok(path)
    }
}
