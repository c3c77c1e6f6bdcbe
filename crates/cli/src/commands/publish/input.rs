//! The trades to publish: a file that has been checked whole, or a pipe.

use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail};
use tickproof_core::Submission;
use tickproof_publisher::TradeBatch;
use tickproof_publisher::protocol::Rows;

use super::frozen::Frozen;
use super::names::Contents;
use super::rest::{GROWING, doubt};
use super::stdin::Stdin;
use crate::exit::{BadInput, UnendedLine, bad_input};
use crate::progress;
use crate::trade_file::{Compression, Format, IsFinished, Reader, Row};

/// A file, and what it held when it was checked.
type Checked = (Arc<Frozen>, Contents);

pub struct Input {
    name: String,
    reader: Reader,
    checked: Option<Checked>,
    /// The first trade, if it has been looked at.
    first: Option<Rows>,
    has_begun: bool,
}

impl Input {
    /// `may_grow` says that a file may still be being written.
    pub fn open(path: &Path, format: &Format, may_grow: bool) -> Result<Self> {
        let name = if path == Path::new("-") { "standard input".into() } else { path.display().to_string() };
        let mut format = format.clone();
        format.compression = format.compression.or(Compression::of(path));
        let (checked, reader) = Self::start(path, &format, may_grow).with_context(|| name.clone())?;
        if !reader.ignored().is_empty() {
            errln!("{name}: ignoring the columns {}", reader.ignored().join(", "));
        }
        Ok(Self { name, reader, checked, first: None, has_begun: false })
    }

    fn start(path: &Path, format: &Format, may_grow: bool) -> Result<(Option<Checked>, Reader)> {
        let is_stdin = path == Path::new("-");
        let mut file = if is_stdin { Stdin::file() } else { File::open(path) }.map_err(bad_input)?;
        let before = file.metadata()?;
        if !before.is_file() {
            let never: IsFinished = Arc::new(|| false);
            let reader =
                if is_stdin { Reader::new(Stdin, format, &never) } else { Reader::new(file, format, &never) };
            return Ok((None, reader?));
        }
        let (range, file) = (file.stream_position()?..before.len(), Arc::new(file));
        let (frozen, doubted) = (Frozen::new(file.clone(), range.clone()), Arc::new(OnceLock::new()));
        let is_finished: IsFinished = {
            let (file, doubted) = (file.clone(), doubted.clone());
            let is_packed = format.compression.is_some();
            Arc::new(move || !may_grow && doubted.get_or_init(|| doubt(&file, &before, is_packed)).is_none())
        };
        let _spinner = progress::checking();
        if is_stdin {
            // It is published like a pipe, but only as it is now.
            io::copy(&mut frozen.read(), &mut io::sink()).map_err(bad_input)?;
            return Ok((None, Reader::new(frozen.read(), format, &is_finished)?));
        }
        let checked = Reader::check(|| Ok(frozen.read()), format, &is_finished, Contents::add);
        if !may_grow && file.metadata()?.len() != range.end {
            bail!(BadInput(GROWING.into()));
        }
        if let Some(Some(doubt)) = doubted.get() {
            bail!(BadInput(format!(
                "its last line has no end, and {doubt}, or give --finished if that line is whole"
            )));
        }
        let (mut contents, reader) = checked?;
        contents.add_other(reader.title());
        Ok((Some((frozen, contents)), reader))
    }

    /// Call it after the last trade.
    pub fn finish(&self) -> Result<()> {
        self.reader.unended().map_or(Ok(()), |line| Err(UnendedLine(line))).with_context(|| self.name.clone())
    }

    /// What a file holds.
    pub fn contents(&self) -> Option<&Contents> {
        self.checked.as_ref().map(|(_, contents)| contents)
    }

    /// Shows `wants_more` a file's rows from the first, apart from [`next`](Self::next).
    pub fn scan(&self, mut wants_more: impl FnMut(&Row<'_>) -> bool) -> Result<()> {
        let Some((frozen, _)) = &self.checked else { return Ok(()) };
        let mut scan = || {
            let mut reader = self.reader.restart(frozen.read())?;
            while reader.next_row()?.is_some_and(|row| wants_more(&row)) {}
            anyhow::Ok(())
        };
        scan().with_context(|| self.name.clone())
    }

    /// The first trade, which [`next`](Self::next) will give again. Call it once at most, and before that.
    pub fn peek(&mut self) -> Result<Option<Submission<'_>>> {
        if let Some(trade) = self.reader.next().with_context(|| self.name.clone())? {
            let mut batch = TradeBatch::default();
            batch.push(&trade);
            self.first = Some(batch.into_rows(1));
        }
        Ok(self.first.iter().flat_map(Rows::submissions).flatten().next())
    }

    pub fn next(&mut self) -> Result<Option<Submission<'_>>> {
        match (std::mem::replace(&mut self.has_begun, true), &self.first) {
            (false, Some(first)) => Ok(first.submissions().flatten().next()),
            _ => self.reader.next().with_context(|| self.name.clone()),
        }
    }
}
