//! The trades to publish: a file that has been checked whole, or a pipe.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, bail};
use sha2::{Digest, Sha256};
use tickproof_core::Submission;

use crate::exit::bad_input;
use crate::progress;
use crate::trade_file::{Format, Reader};

/// What identifies a list of trades, however its file is named or spelled.
#[derive(Default)]
struct Contents {
    rows: u64,
    hash: Sha256,
}

impl Contents {
    fn add(&mut self, trade: &Submission<'_>) {
        self.rows += 1;
        self.hash.update([trade.symbol.len() as u8, trade.reference.len() as u8, trade.side as u8]);
        self.hash.update(trade.price.0.to_le_bytes());
        self.hash.update(trade.qty.0.to_le_bytes());
        self.hash.update(trade.symbol);
        self.hash.update(trade.reference);
    }

    fn fingerprint(&self) -> String {
        hex::encode(&self.hash.clone().finalize()[..16])
    }
}

pub struct Input {
    name: String,
    reader: Reader,
    /// What a file held when it was checked.
    checked: Option<Contents>,
    read: Contents,
}

impl Input {
    pub fn open(path: &Path, format: &Format) -> Result<Self> {
        let is_stdin = path == Path::new("-");
        let name = if is_stdin { "standard input".into() } else { path.display().to_string() };
        let open = || File::open(path).map_err(bad_input);
        let opened = if is_stdin {
            Reader::new(io::stdin(), format).map(|reader| (None, reader))
        } else if fs::metadata(path).is_ok_and(|metadata| metadata.is_file()) {
            let _spinner = progress::checking();
            Reader::check(open, format, Contents::add).map(|(contents, reader)| (Some(contents), reader))
        } else {
            open().and_then(|pipe| Ok((None, Reader::new(pipe, format)?)))
        };
        let (checked, reader) = opened.with_context(|| name.clone())?;
        Ok(Self { name, reader, checked, read: Contents::default() })
    }

    /// How many trades a file has.
    pub fn rows(&self) -> Option<u64> {
        self.checked.as_ref().map(|contents| contents.rows)
    }

    /// A hash of a file's trades.
    pub fn fingerprint(&self) -> Option<String> {
        self.checked.as_ref().map(Contents::fingerprint)
    }

    pub fn next(&mut self) -> Result<Option<Submission<'_>>> {
        let trade = self.reader.next().with_context(|| self.name.clone())?;
        let Some(checked) = &self.checked else { return Ok(trade) };
        let unchanged = match &trade {
            Some(trade) => {
                self.read.add(trade);
                self.read.rows <= checked.rows
            }
            None => self.read.fingerprint() == checked.fingerprint(),
        };
        if !unchanged {
            bail!("{} changed while it was being published", self.name);
        }
        Ok(trade)
    }
}
