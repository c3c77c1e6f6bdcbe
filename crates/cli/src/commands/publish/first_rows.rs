//! How an input begins, both as text and as trades. Other flags leave the text as it is, and another spelling the trades.

use tickproof_publisher::{Beginning, TradeBatch, Trail};

use crate::trade_file::Row;

#[derive(Clone, Default)]
pub struct FirstRows {
    rows: u64,
    trades: Trail,
    text: crc32fast::Hasher,
    text_checksums: Vec<u32>,
}

impl FirstRows {
    pub fn add(&mut self, row: &Row<'_>) {
        if self.rows == Beginning::ROWS {
            return;
        }
        self.rows += 1;
        let mut batch = TradeBatch::default();
        batch.push_as(row.kind, &row.trade);
        self.trades.add(&batch.into_rows(self.rows));
        self.text.update(&row.plain_text());
        // A line with no end may yet grow, so it counts only if there is no other.
        if self.rows.is_power_of_two() && (row.is_ended || self.rows == 1) {
            self.text_checksums.push(self.text.clone().finalize());
        }
    }

    pub fn beginnings(&self) -> [Beginning; 2] {
        [Beginning::new(&self.text_checksums), self.trades.beginning()]
    }
}
