//! The names that streams get when the user gives none.

use std::path::Path;

use sha2::{Digest, Sha256};
use tickproof_core::Submission;
use tickproof_publisher::protocol::{FAMILY_END, is_family};

use super::samples::{LONG_FILE_ROWS, Samples};
use crate::trade_file::Row;

/// What identifies a file's rows, however the file is named or saved.
#[derive(Default)]
pub struct Contents {
    pub rows: u64,
    pub samples: Samples,
    trades: Sha256,
    /// The same with the symbols as they are written, once one has needed cleaning.
    written: Option<Sha256>,
    /// Of what is no part of the trades, and may be all that tells two files apart.
    others: Sha256,
    /// Of the first rows as they are written, whichever trades the flags make of them.
    text: Sha256,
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
        if self.rows < LONG_FILE_ROWS {
            row.text().for_each(|field| self.text.update(field));
        }
        self.add_trade(&row.trade);
        self.samples.add(&self.encoded, row.trade.reference, row.others());
        row.others().for_each(|field| self.add_other(field));
    }

    pub fn add_trade(&mut self, trade: &Submission<'_>) {
        self.rows += 1;
        encode(&mut self.encoded, trade);
        self.trades.update(&self.encoded);
    }

    pub fn add_other(&mut self, text: &[u8]) {
        if !text.is_empty() {
            self.others.update(text);
            self.others.update(b"\n");
        }
    }

    /// Whether another day may have just the same trades.
    pub fn is_short(&self) -> bool {
        self.rows < LONG_FILE_ROWS
    }

    /// Whether it has ignored columns or a title.
    pub fn has_others(&self) -> bool {
        self.others.clone().finalize() != Sha256::new().finalize()
    }

    pub fn name(&self) -> String {
        let (others, samples) = (short(&self.others, 8), self.samples.suffix());
        format!("{}{FAMILY_END}{others}{}{samples}", self.plain_name(), self.text_mark())
    }

    /// The part of the name that other flags do not change.
    pub fn text_mark(&self) -> String {
        format!(".{}", short(&self.text.clone().chain_update(self.rows.to_le_bytes()), 4))
    }

    /// By the trades alone, as earlier versions named it.
    pub fn plain_name(&self) -> String {
        format!("file-{}", short(&self.trades, 16))
    }

    /// As the version that did not clean symbols named it, if that differs.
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

/// Whether [`Contents`] gave it, so that it stands for a finished file even when the user passes it on.
pub fn is_of_a_file(name: &str) -> bool {
    is_family(plain(name))
}

/// [`Contents::plain_name`], given [`Contents::name`].
pub fn plain(name: &str) -> &str {
    name.split_once(FAMILY_END).map_or(name, |(plain, _)| plain)
}

/// The same for every spelling of the path of a file that exists.
pub fn path_hash(path: &Path) -> String {
    let resolved = path.canonicalize().unwrap_or_else(|_| path.into());
    short(&Sha256::new_with_prefix(resolved.as_os_str().as_encoded_bytes()), 8)
}
