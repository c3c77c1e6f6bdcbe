//! How an input begins. Other flags leave its text as it is, and another spelling its trades.

use tickproof_publisher::protocol::{Proposal, Source};
use tickproof_publisher::{Beginning, TradeBatch};

use crate::trade_file::Row;

#[derive(Clone, Default)]
pub struct FirstRows {
    trades: TradeBatch,
    text: crc32fast::Hasher,
    text_checksums: Vec<u32>,
}

impl FirstRows {
    /// Returns whether it took the row.
    pub fn add(&mut self, row: &Row<'_>) -> bool {
        let rows = self.trades.len() as u64 + 1;
        if rows > Beginning::ROWS {
            return false;
        }
        self.trades.push_as(row.kind, &row.trade);
        self.text.update(&row.plain_text());
        // A line with no end may yet grow, so it counts only if there is no other.
        if rows.is_power_of_two() && (row.is_ended || rows == 1) {
            self.text_checksums.push(self.text.clone().finalize());
        }
        true
    }

    /// `None` if there is no row.
    pub fn proposal(&self, stream: &str) -> Option<(Source, Proposal)> {
        let first = self.trades.clone().into_rows(1);
        let beginnings = [Beginning::new(&self.text_checksums), Beginning::of(&first)];
        (first.count > 0)
            .then(|| (Source { beginnings, stream: None }, Proposal { stream: stream.into(), first }))
    }
}
