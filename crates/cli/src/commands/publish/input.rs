//! The trades to publish: a file that has been checked whole, or a pipe.

use std::fs::File;
use std::io::Seek;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tickproof_publisher::{Beginning, TradeBatch};

use super::frozen::Frozen;
use crate::exit::{BadInput, UnendedLine, bad_input};
use crate::progress;
use crate::stdin::Stdin;
use crate::trade_file::{Compression, Format, Line, Reader, Row};

const GROWING: &str = "publish a growing file with --resume";

/// What a file held when it was checked.
#[derive(Default)]
struct Contents {
    rows: u64,
    first: TradeBatch,
}

impl Contents {
    fn add(&mut self, row: &Row<'_>) {
        self.rows += 1;
        add_if_early(&mut self.first, row);
    }
}

/// Returns whether it took the row.
fn add_if_early(first: &mut TradeBatch, row: &Row<'_>) -> bool {
    ((first.len() as u64) < Beginning::ROWS).then(|| first.push_as(row.kind, &row.trade)).is_some()
}

pub struct Input {
    name: String,
    reader: Reader,
    rows: Option<u64>,
    first: Arc<Mutex<TradeBatch>>,
    /// Whether rows are still to be added to `first` as they are read.
    is_beginning: bool,
}

impl Input {
    pub fn open(path: &Path, mut format: Format) -> Result<Self> {
        let name = Stdin::name_or(path);
        format.text.compression = format.text.compression.or(Compression::of(path));
        let (checked, reader) = Self::start(path, format).with_context(|| name.clone())?;
        let (rows, first) = checked.map(|Contents { rows, first }| (rows, first)).unzip();
        Ok(Self {
            name,
            reader,
            rows,
            is_beginning: rows.is_none(),
            first: Arc::new(Mutex::new(first.unwrap_or_default())),
        })
    }

    fn start(path: &Path, mut format: Format) -> Result<(Option<Contents>, Reader)> {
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
        let (contents, reader) = checked?;
        if let (Err(UnendedLine(line)), false) = (reader.finish(), format.may_grow) {
            bail!(BadInput(format!(
                "line {line} has no line end, so it may be cut short, and nothing was published; give --finished if \
                 the line is whole, or {GROWING}"
            )));
        }
        Ok((Some(contents), reader))
    }

    /// Call it after the last trade.
    pub fn finish(&self) -> Result<()> {
        self.reader.finish().with_context(|| self.name.clone())
    }

    /// How many trades a file has.
    pub fn rows(&self) -> Option<u64> {
        self.rows
    }

    /// Of a file's rows, or of those of a pipe's that have been read by the time that it is locked.
    pub fn first_rows(&self) -> Arc<Mutex<TradeBatch>> {
        self.first.clone()
    }

    pub fn next(&mut self) -> Result<Option<Line<'_>>> {
        let line = self.reader.next_line().with_context(|| self.name.clone())?;
        if let Some(row) = line.as_ref().and_then(|line| line.row) {
            self.is_beginning = self.is_beginning && add_if_early(&mut self.first.lock(), &row);
        }
        Ok(line)
    }
}
