//! The trades to publish: a file that has been checked whole, or a pipe.

use std::fs::File;
use std::io::Seek;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;

use super::first_rows::FirstRows;
use super::frozen::Frozen;
use super::names::Contents;
use crate::exit::{BadInput, UnendedLine, bad_input};
use crate::progress;
use crate::stdin::Stdin;
use crate::trade_file::{Compression, Format, Reader, Row};

const GROWING: &str = "publish a growing file with --resume";

/// A file, and what it held when it was checked.
type Checked = (Arc<Frozen>, Contents);

pub struct Input {
    name: String,
    reader: Reader,
    checked: Option<Checked>,
    first: Arc<Mutex<FirstRows>>,
    /// Whether rows are still to be added to `first` as they are read.
    is_beginning: bool,
}

impl Input {
    /// `may_grow` says that a file may still be being written.
    pub fn open(path: &Path, format: &Format, may_grow: bool) -> Result<Self> {
        let name = Stdin::name_or(path);
        let mut format = format.clone();
        format.text.compression = format.text.compression.or(Compression::of(path));
        format.may_grow = may_grow;
        let (checked, reader) = Self::start(path, format).with_context(|| name.clone())?;
        if !reader.ignored().is_empty() {
            errln!("{name}: ignoring the columns {}", reader.ignored().join(", "));
        }
        let first = checked.as_ref().map(|(_, contents)| contents.first.clone()).unwrap_or_default();
        Ok(Self {
            name,
            reader,
            is_beginning: checked.is_none(),
            checked,
            first: Arc::new(Mutex::new(first)),
        })
    }

    fn start(path: &Path, mut format: Format) -> Result<(Option<Checked>, Reader)> {
        let is_stdin = path == Path::new("-");
        let mut file = if is_stdin { Stdin::file() } else { File::open(path) }.map_err(bad_input)?;
        let before = file.metadata()?;
        if !before.is_file() {
            format.may_grow = true;
            return Ok((
                None,
                if is_stdin { Reader::new(Stdin, &format) } else { Reader::new(file, &format) }?,
            ));
        }
        let (range, file) = (file.stream_position()?..before.len(), Arc::new(file));
        let (frozen, _spinner) = (Frozen::new(file.clone(), range), progress::checking());
        let checked = Reader::check(|| Ok(frozen.read()), &format, Contents::add);
        if !format.may_grow && file.metadata()?.len() != before.len() {
            bail!(BadInput(format!("it is being written; {GROWING}")));
        }
        let (mut contents, reader) = checked?;
        if let (Err(UnendedLine(line)), false) = (reader.finish(), format.may_grow) {
            bail!(BadInput(format!(
                "line {line} has no line end, so it may be cut short, and nothing was published; give --finished if \
                 the line is whole, or {GROWING}"
            )));
        }
        contents.add_other(reader.title());
        Ok((Some((frozen, contents)), reader))
    }

    /// Call it after the last trade.
    pub fn finish(&self) -> Result<()> {
        self.reader.finish().with_context(|| self.name.clone())
    }

    /// What a file holds.
    pub fn contents(&self) -> Option<&Contents> {
        self.checked.as_ref().map(|(_, contents)| contents)
    }

    /// Of a file's rows, or of those of a pipe's that have been read by the time that it is locked.
    pub fn first_rows(&self) -> Arc<Mutex<FirstRows>> {
        self.first.clone()
    }

    /// Shows `wants_more` a file's trades from the first, apart from [`next`](Self::next).
    pub fn scan(&self, mut wants_more: impl FnMut(&Row<'_>) -> bool) -> Result<()> {
        let Some((frozen, _)) = &self.checked else { return Ok(()) };
        let mut scan = || {
            let mut reader = self.reader.restart(frozen.read())?;
            while reader.next_row()?.is_some_and(|row| wants_more(&row)) {}
            anyhow::Ok(())
        };
        scan().with_context(|| self.name.clone())
    }

    pub fn next(&mut self) -> Result<Option<Row<'_>>> {
        let Some(row) = self.reader.next_row().with_context(|| self.name.clone())? else { return Ok(None) };
        self.is_beginning = self.is_beginning && self.first.lock().add(&row);
        Ok(Some(row))
    }
}
