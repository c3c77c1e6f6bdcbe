//! The name that a file's stream gets when the user gives none.

use sha2::{Digest, Sha256};
use tickproof_core::Submission;
use tickproof_publisher::FileName;
use tickproof_publisher::protocol::Listed;

use super::likeness::Likeness;
use crate::trade_file::Row;

/// How many rows release 0.3.0 took into [`FileName::text`].
const TEXT_ROWS: u64 = 64;

/// What identifies a file's rows, however the file is named or saved.
#[derive(Default)]
pub struct Contents {
    pub rows: u64,
    pub likeness: Likeness,
    trades: Sha256,
    /// The same with the symbols as they are written, once one has needed cleaning.
    written: Option<Sha256>,
    /// Of what is no part of the trades, and may be all that tells two files apart.
    others: Sha256,
    /// Of the text up to each of the first [`TEXT_ROWS`] rows.
    texts: Vec<Sha256>,
    /// The last trade, as it is hashed.
    encoded: Vec<u8>,
}

impl Contents {
    pub fn add(&mut self, row: &Row<'_>) {
        let symbol = row.written_symbol();
        if self.written.is_some() || symbol != row.trade.symbol {
            let written = self.written.get_or_insert_with(|| self.trades.clone());
            encode(&mut self.encoded, &Submission { symbol: &symbol, ..row.trade });
            written.update(&self.encoded);
        }
        if self.rows < TEXT_ROWS {
            let earlier = self.texts.last().cloned().unwrap_or_default();
            self.texts.push(row.text().fold(earlier, Sha256::chain_update));
        }
        self.rows += 1;
        self.likeness.add(row);
        encode(&mut self.encoded, &row.trade);
        self.trades.update(&self.encoded);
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
    pub fn name(&self) -> String {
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

/// Replaces `bytes` by the trade, as it is hashed.
pub fn encode(bytes: &mut Vec<u8>, trade: &Submission<'_>) {
    bytes.clear();
    bytes.extend([trade.symbol.len() as u8, trade.reference.len() as u8, trade.side as u8]);
    bytes.extend(trade.price.0.to_le_bytes());
    bytes.extend(trade.qty.0.to_le_bytes());
    bytes.extend(trade.symbol.as_bytes());
    bytes.extend(trade.reference.as_bytes());
}

fn short(hash: &Sha256, bytes: usize) -> String {
    hex::encode(&hash.clone().finalize()[..bytes])
}
