//! Proves tables of totals. Each change is built once for a head, however many subscribers need it.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tickproof_core::Digest;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::proof::node::{PAGE_EPOCHS, Totals};
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::proof::table::{apply_difference, put_difference};

use crate::{GENUINE, Unavailable, View};

/// Memory for changes: some hundreds for a thousand symbols.
const MAX_CHANGE_BYTES: usize = 8 << 20;
/// Memory for tables: some hundreds of a thousand symbols. Each edge in use needs a step's worth.
const MAX_TABLE_BYTES: usize = 24 << 20;

#[derive(Default)]
pub(super) struct Memo {
    /// The root of tables that the changes lead to.
    root: Digest,
    /// Each change with its path, by the edges that it runs between.
    changes: FxHashMap<(u64, u64), Vec<u8>>,
    change_bytes: usize,
    tables: FxHashMap<Digest, Arc<[Totals]>>,
    /// The digests in `tables`, oldest first.
    table_order: VecDeque<Digest>,
}

impl Memo {
    /// Writes the proof of the window that ends at edge `end`.
    pub fn prove(
        &mut self,
        view: &View,
        schedule: &Schedule,
        end: u64,
        out: &mut Vec<u8>,
    ) -> Result<(), Unavailable> {
        let details = &view.latest().expect("a result is due").details;
        if self.root != details.tables || self.change_bytes > MAX_CHANGE_BYTES {
            self.changes.clear();
            (self.root, self.change_bytes) = (details.tables, 0);
        }
        details.encode(out);
        let before = if end == schedule.first { 0 } else { end - schedule.step };
        out.extend_from_slice(self.change(view, before, end)?);
        if schedule.proves_start(end) {
            out.extend_from_slice(self.change(view, schedule.start_of(before), schedule.start_of(end))?);
        }
        Ok(())
    }

    fn change(&mut self, view: &View, from: u64, to: u64) -> Result<&[u8], Unavailable> {
        if !self.changes.contains_key(&(from, to)) {
            let (old, new, mut change) = (self.table(view, from)?, self.table(view, to)?, Vec::new());
            put_difference(&old, &new, &mut change);
            view.state.names.lanes[1..][old.len()..new.len()]
                .iter()
                .for_each(|(name, _)| change.put_blob(name.as_bytes()));
            change.close_blob(0);
            view.table_path(to)?.encode(&mut change);
            self.change_bytes += change.len();
            self.changes.insert((from, to), change);
        }
        Ok(&self.changes[&(from, to)])
    }

    /// The table of all trades before edge `end`, made from the nearest earlier one at hand in its page.
    fn table(&mut self, view: &View, end: u64) -> Result<Arc<[Totals]>, Unavailable> {
        let Some(epoch) = end.checked_sub(1) else { return Ok(Arc::default()) };
        let (page, count, tables) =
            (epoch / PAGE_EPOCHS, (epoch % PAGE_EPOCHS) as usize + 1, &view.state.tables);
        let file = (page < view.pages()).then(|| view.page(page)).transpose()?;
        let digests = &file.as_ref().map_or(&tables.digests, |file| &file.header.tables)[..count];
        let at_hand = |(index, digest)| Some((index + 2, self.tables.get(digest)?.clone()));
        let newest = (end == view.state.end).then(|| (count + 1, tables.newest.clone()));
        let (first_row, mut table) =
            newest.or_else(|| digests.iter().enumerate().rev().find_map(at_hand)).unwrap_or_default();
        if first_row <= count {
            let mut totals = table.to_vec();
            for row in first_row..=count {
                let bytes = file.as_ref().map_or_else(
                    || Ok(tables.rows[row].to_vec()),
                    |file| file.table_row(&view.archive, row),
                )?;
                apply_difference(&mut totals, &mut Reader::new(&bytes)).expect(GENUINE);
            }
            table = totals.into();
        }
        if self.tables.insert(digests[count - 1], table.clone()).is_none() {
            self.table_order.push_back(digests[count - 1]);
            let room = MAX_TABLE_BYTES / (size_of_val(&*tables.newest) + 1024);
            for oldest in self.table_order.drain(..self.table_order.len().saturating_sub(room)) {
                self.tables.remove(&oldest);
            }
        }
        Ok(table)
    }
}
