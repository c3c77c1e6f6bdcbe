//! The trades to publish: a file that has been checked whole, or a pipe.

use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use sha2::{Digest, Sha256};
use tickproof_core::Submission;

use super::stdin::Stdin;
use crate::exit::{BadInput, UnendedLine, bad_input};
use crate::progress;
use crate::trade_file::{Compression, Format, Reader};

/// How long a file must have been left alone for its end to count as a line end.
const REST: Duration = Duration::from_secs(1);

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
    /// `may_grow` says that a file may still be being written.
    pub fn open(path: &Path, format: &Format, may_grow: bool) -> Result<Self> {
        let is_stdin = path == Path::new("-");
        let name = if is_stdin { "standard input".into() } else { path.display().to_string() };
        let metadata = if is_stdin { Stdin::metadata() } else { fs::metadata(path) };
        let file = metadata.ok().filter(Metadata::is_file);
        let mut format = format.clone();
        format.compression = format.compression.or(Compression::of(path));
        // A compressed text that was cut short does not unpack.
        format.finished |= file.is_some() && !may_grow || format.compression.is_some();
        let open = || File::open(path).map_err(bad_input);
        let opened = match file {
            _ if is_stdin => Reader::new(Stdin, &format).map(|reader| (None, reader)),
            None => open().and_then(|pipe| Ok((None, Reader::new(pipe, &format)?))),
            Some(file) => {
                let _spinner = progress::checking();
                // What is appended from now on is the next run's.
                let checked = Reader::check(|| Ok(open()?.take(file.len())), &format, Contents::add);
                let at_rest = if may_grow { Ok(()) } else { check_at_rest(path, &file) };
                at_rest.and(checked).map(|(contents, reader)| (Some(contents), reader))
            }
        };
        let (checked, reader) = opened.with_context(|| name.clone())?;
        if !reader.ignored().is_empty() {
            errln!("{name}: ignoring the columns {}", reader.ignored().join(", "));
        }
        Ok(Self { name, reader, checked, read: Contents::default() })
    }

    /// Call it after the last trade.
    pub fn finish(&self) -> Result<()> {
        self.reader.unended().map_or(Ok(()), |line| Err(UnendedLine(line))).with_context(|| self.name.clone())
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

/// Refuses a file that has grown since `before`. One that was just written, and ends within a line, gets a
/// moment to show it.
fn check_at_rest(path: &Path, before: &Metadata) -> Result<()> {
    let mut last = [b'\n'];
    File::open(path)?.read_at(&mut last, before.len().saturating_sub(1))?;
    if !b"\r\n".contains(&last[0]) {
        thread::sleep(REST.saturating_sub(before.modified()?.elapsed().unwrap_or(REST)));
    }
    if fs::metadata(path)?.len() != before.len() {
        bail!(BadInput("it is being written; publish a growing file with --stream NAME --resume".into()));
    }
    Ok(())
}
