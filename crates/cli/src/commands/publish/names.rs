//! The names that streams get when the user gives none.

use std::path::Path;

use sha2::{Digest, Sha256};
use tickproof_core::Submission;
use tickproof_publisher::protocol::FAMILY_END;

use crate::trade_file::Row;

/// What identifies a file's rows, however the file is named or saved.
#[derive(Default)]
pub struct Contents {
    pub rows: u64,
    trades: Sha256,
    /// The same with the symbols as they are written, once one has needed cleaning.
    written: Option<Sha256>,
    /// Of what is no part of the trades, and may be all that tells two files apart.
    others: Sha256,
}

impl Contents {
    pub fn add(&mut self, row: &Row<'_>) {
        let symbol = row.written_symbol();
        if self.written.is_some() || symbol != row.trade.symbol {
            let written = self.written.get_or_insert_with(|| self.trades.clone());
            hash_trade(written, &Submission { symbol: &symbol, ..row.trade });
        }
        self.add_trade(&row.trade);
        row.others().for_each(|field| self.add_other(field));
    }

    pub fn add_trade(&mut self, trade: &Submission<'_>) {
        self.rows += 1;
        hash_trade(&mut self.trades, trade);
    }

    pub fn add_other(&mut self, text: &[u8]) {
        if !text.is_empty() {
            self.others.update(text);
            self.others.update(b"\n");
        }
    }

    pub fn name(&self) -> String {
        format!("{}{FAMILY_END}{}", self.plain_name(), short(&self.others, 8))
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

fn hash_trade(hash: &mut Sha256, trade: &Submission<'_>) {
    hash.update([trade.symbol.len() as u8, trade.reference.len() as u8, trade.side as u8]);
    hash.update(trade.price.0.to_le_bytes());
    hash.update(trade.qty.0.to_le_bytes());
    hash.update(trade.symbol);
    hash.update(trade.reference);
}

fn short(hash: &Sha256, bytes: usize) -> String {
    hex::encode(&hash.clone().finalize()[..bytes])
}

/// Whether [`Contents`] gave it, so that it stands for a finished file even when the user passes it on.
pub fn is_of_a_file(name: &str) -> bool {
    let hash = name.strip_prefix("file-").and_then(|rest| rest.get(..32));
    hash.is_some_and(|hash| hash.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// The same for every spelling of the path of a file that exists.
pub fn path_hash(path: &Path) -> String {
    let resolved = path.canonicalize().unwrap_or_else(|_| path.into());
    short(&Sha256::new_with_prefix(resolved.as_os_str().as_encoded_bytes()), 8)
}
