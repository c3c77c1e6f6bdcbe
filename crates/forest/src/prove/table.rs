//! Proves tables of totals. Each change is built once for a head, however many subscribers need it.

use rustc_hash::FxHashMap;
use tickproof_core::Digest;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::proof::table::put_difference;

use crate::{Unavailable, View};

/// Memory for changes: some hundreds for a thousand symbols.
const MAX_MEMO_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Memo {
    /// The root of tables that the changes lead to.
    root: Digest,
    /// Each change with its path, by the edges that it runs between.
    changes: FxHashMap<(u64, u64), Vec<u8>>,
    bytes: usize,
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
        if self.root != details.tables || self.bytes > MAX_MEMO_BYTES {
            *self = Self { root: details.tables, ..Self::default() };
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
            let (old, new, mut change) = (view.table(from)?, view.table(to)?, Vec::new());
            put_difference(&old, &new, &mut change);
            view.state.lanes[1..][old.len()..new.len()]
                .iter()
                .for_each(|lane| change.put_blob(lane.name.as_bytes()));
            change.close_blob(0);
            view.table_path(to)?.encode(&mut change);
            self.bytes += change.len();
            self.changes.insert((from, to), change);
        }
        Ok(&self.changes[&(from, to)])
    }
}
