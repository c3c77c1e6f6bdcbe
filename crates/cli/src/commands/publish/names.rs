//! The name that earlier releases gave a file's stream when the user gave none.

use sha2::{Digest, Sha256};
use tickproof_core::Submission;
use tickproof_publisher::FileName;
use tickproof_publisher::protocol::Listed;

use super::first_rows::FirstRows;
use crate::trade_file::Row;

/// How many rows release 0.3.0 took into [`FileName::text`].
const TEXT_ROWS: u64 = 64;

/// What identifies a file's rows, however the file is named or saved.
#[derive(Default)]
pub struct Contents {
    pub rows: u64,
    pub first: FirstRows,
    trades: Sha256,
    /// The same with the symbols as they are written, once one has needed cleaning.
    written: Option<Sha256>,
    /// Of what is no part of the trades, and may be all that tells two files apart.
    others: Sha256,
    /// Of the text up to each of the first [`TEXT_ROWS`] rows.
    texts: Vec<Sha256>,
}

impl Contents {
    pub fn add(&mut self, row: &Row<'_>) {
        let symbol = row.written_symbol();
        if self.written.is_some() || symbol != row.trade.symbol {
            let written = self.written.get_or_insert_with(|| self.trades.clone());
            hash(written, &Submission { symbol: &symbol, ..row.trade });
        }
        if self.rows < TEXT_ROWS {
            let earlier = self.texts.last().cloned().unwrap_or_default();
            self.texts.push(row.text().fold(earlier, Sha256::chain_update));
        }
        self.rows += 1;
        self.first.add(row);
        hash(&mut self.trades, &row.trade);
        if !row.kind.is_regular() {
            // No trade starts with a zero, since every symbol has a length.
            self.trades.update([&[0], row.kind.name().as_bytes(), &[0]].concat());
        }
        row.others().for_each(|field| self.add_other(field));
    }

    pub fn add_other(&mut self, text: &[u8]) {
        if !text.is_empty() {
            self.others.update(text);
            self.others.update(b"\n");
        }
    }

    /// As [`FileName`] reads it.
    fn name(&self) -> String {
        let Self { trades, others, rows, .. } = self;
        format!("file-{}~{}-{rows}", short(trades, 16), short(others, 8))
    }

    /// What the exchange keeps of this file's name in any release, once it has forgotten the stream.
    pub fn hashes(&self) -> Vec<String> {
        [format!("file-{}", short(&self.trades, 16))].into_iter().chain(self.unclean_name()).collect()
    }

    /// Whether some release gives this name to a file with these rows.
    pub fn is_named(&self, name: &str) -> bool {
        let own = self.name();
        let agree = |(own, other): (FileName, FileName)| {
            own.trades == other.trades && (other.others.is_none() || other.others == own.others)
        };
        FileName::parse(&own).zip(FileName::parse(name)).is_some_and(agree)
            || self.unclean_name().as_deref() == Some(name)
    }

    /// Whether release 0.3.0 named this stream for the same text, either as it is or before it grew.
    pub fn has_text_of(&self, stream: &Listed) -> bool {
        let Some(FileName { text: Some(hash), .. }) = FileName::parse(&stream.name) else { return false };
        [self.rows, stream.summary.rows].into_iter().filter(|rows| *rows > 0).any(|rows| {
            let text = self.texts.get(rows.min(TEXT_ROWS) as usize - 1);
            text.is_some_and(|text| short(&text.clone().chain_update(rows.to_le_bytes()), 4) == hash)
        })
    }

    /// As release 0.1.0 named it, which did not clean symbols, if that differs.
    pub fn unclean_name(&self) -> Option<String> {
        self.written.as_ref().map(|written| format!("file-{}", short(written, 16)))
    }
}

fn hash(trades: &mut Sha256, trade: &Submission<'_>) {
    trades.update([trade.symbol.len() as u8, trade.reference.len() as u8, trade.side as u8]);
    trades.update(trade.price.0.to_le_bytes());
    trades.update(trade.qty.0.to_le_bytes());
    trades.update(trade.symbol);
    trades.update(trade.reference);
}

fn short(hash: &Sha256, bytes: usize) -> String {
    hex::encode(&hash.clone().finalize()[..bytes])
}
