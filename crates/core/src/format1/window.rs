//! The window of sums for every symbol: the table at its end less the table at its start.

use std::collections::VecDeque;

use super::ledger::{Ledger, tables_root};
use crate::advance::Advance;
use crate::answer::{Groups, TableRow};
use crate::proof::totals::Totals;
use crate::{Head, Rejection};

#[derive(Clone, Debug, Default)]
pub(crate) struct TableWindow {
    start: Ledger,
    end: Ledger,
    /// The verified changes that moved `end` and will move `start`, oldest first.
    changes: VecDeque<Box<[u8]>>,
    /// Positions in the table, in the order of their symbols.
    sorted: Vec<usize>,
}

impl TableWindow {
    /// Returns the rows of the update's one result.
    pub fn apply(&mut self, head: &Head, advance: &Advance<'_>) -> Result<Groups, Rejection> {
        let Advance { schedule, to, .. } = *advance;
        advance.check_one_result()?;
        let mut reader = advance.reader();
        let root = tables_root(&mut reader, head)?;
        let (end, change) = self.end.advanced(to, root, &mut reader)?;
        let start = schedule.start_of(to);
        let proven = if schedule.proves_start(to, schedule.starts_at_ends()) {
            Some(self.start.advanced(start, root, &mut reader)?.0)
        } else {
            None
        };
        reader.finish()?;

        // All is verified, and nothing below fails.
        self.end = end;
        if schedule.starts_at_ends() && to > schedule.first {
            self.changes.push_back(change.into());
        }
        if let Some(proven) = proven {
            self.start = proven;
        } else if start > 0 {
            let change = self.changes.pop_front().expect("a change was kept for each end");
            self.start.apply(&change).expect("the change applied to the same table before");
        }
        Ok(self.rows())
    }

    fn rows(&mut self) -> Groups {
        let Ledger { names, totals, .. } = &self.end;
        if self.sorted.len() < names.len() {
            self.sorted.extend(self.sorted.len()..names.len());
            self.sorted.sort_by_key(|index| &names[*index]);
        }
        let mut rows = Vec::with_capacity(names.len());
        rows.extend(self.sorted.iter().filter_map(|&index| {
            let sums = totals[index].sums.minus(&self.start.totals.get(index).unwrap_or(&Totals::ZERO).sums);
            (sums.count > 0).then_some(TableRow { slot: index as u32, sums, ..TableRow::default() })
        }));
        Groups::Table { names: names.clone(), naming: Default::default(), rows: rows.into() }
    }
}
