//! Reads trades and amendments from CSV files as people save them.
//!
//! Whatever has one meaning is read: other separators and line ends, a title above the header, blank rows,
//! decimal commas. Whatever has two is an error that names the line and the flag that settles it.

pub mod amendments;
mod damage;
mod format;
mod header;
mod layout;
mod numbers;
mod records;
mod shift;
mod table;
#[cfg(test)]
mod tests;
mod unread;
mod writer;

use std::fmt::Display;
use std::io::Read;

use anyhow::{Result, bail};
use tickproof_core::{Submission, TradeKind};
use tickproof_publisher::{LastPosition, RowError, RowRules, Sums, quoted};
use tickproof_session::First;

use self::format::{ACTION, KIND, PARTS, POSITION, PROGRESS, REF, SIDE, SYMBOL};
pub use self::format::{Compression, Format};
use self::header::Header;
use self::table::Table;
pub use self::writer::Writer;
use crate::exit::{BadInput, UnendedLine};

const OPEN_QUOTE: &str = "a quote opens here and is not closed in this row";

/// A trade, and its kind.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub trade: Submission<'a>,
    pub kind: TradeKind,
}

/// A trade, or where the source stands, or first the one and then the other.
pub struct Line<'a> {
    pub row: Option<Row<'a>>,
    pub position: Option<&'a str>,
    /// The source has no later line with a trade from before this time.
    pub through_ns: Option<u64>,
}

/// Yields a file's trades in order, each as soon as its line has arrived.
pub struct Reader {
    format: Format,
    table: Table,
    rules: RowRules,
    sums: Sums,
    last_position: LastPosition,
    /// The line of the first trade.
    first_line: Option<u64>,
}

impl Reader {
    /// Reads as far as the header.
    pub fn new(source: impl Read + Send + 'static, format: &Format) -> Result<Self> {
        if format.kinds.is_some() && !format.has_kinds() {
            bail!(BadInput("--kinds needs the column that it reads, as in --columns kind=COND".into()));
        }
        let mut lines = format.text.lines(source)?;
        let header = Header::find(&mut lines, format).map_err(|error| {
            let may_be_cut =
                format.may_grow && lines.is_unended && lines.number == 1 && !format.text.finished;
            if may_be_cut { UnendedLine(1).into() } else { error }
        })?;
        Ok(Self {
            table: Table::new(lines, header, format),
            format: format.clone(),
            rules: format.rules(),
            sums: Sums::default(),
            last_position: LastPosition::at(format.after.clone().map(Into::into)),
            first_line: None,
        })
    }

    /// Checks every row of a source that can be opened again, and folds them with `add`. Returns that and a
    /// reader at the first row. Any row in the source can settle an ambiguous one, not only those above.
    pub fn check<R: Read + Send + 'static, T: Default>(
        open: impl Fn() -> Result<R>,
        format: &Format,
        mut add: impl FnMut(&mut T, &Row<'_>),
    ) -> Result<(T, Self)> {
        let mut reader = Self::new(open()?, format)?;
        let mut last_pass = false;
        loop {
            let (mut sum, mut passed_over) = (T::default(), false);
            loop {
                match reader
                    .next_line()
                    .map(|line| line.map(|line| line.row.iter().for_each(|row| add(&mut sum, row))))
                {
                    Ok(Some(())) => {}
                    Ok(None) => break,
                    Err(error) if last_pass => return Err(error),
                    Err(error) if !std::mem::take(&mut reader.table.undecided) => return Err(error),
                    Err(_) => passed_over = true,
                }
            }
            if let Some(line) = reader.first_line.filter(|_| !passed_over && reader.sums.are_in_first_row()) {
                return Err(bad_row(line, &RowError::Sum));
            }
            reader = reader.restart(open()?)?;
            if !passed_over {
                return Ok((sum, reader));
            }
            last_pass = true;
        }
    }

    /// A reader at the first row of the same text, which knows what this one has learnt.
    fn restart(&self, source: impl Read + Send + 'static) -> Result<Self> {
        let mut reader = Self::new(source, &self.format)?;
        reader.table.learnt = self.table.learnt;
        Ok(reader)
    }

    /// Fails if the last line was left out because it may have been cut. That is known at the end, or after
    /// [`check`](Self::check).
    pub fn finish(&self) -> Result<(), UnendedLine> {
        self.table.learnt.unended.map_or(Ok(()), |line| Err(UnendedLine(line)))
    }

    /// `None` at the end.
    pub fn next_line(&mut self) -> Result<Option<Line<'_>>> {
        let Some(line) = self.table.next_record(&self.format)? else { return Ok(None) };
        let columns = self.table.header.columns;
        let mut fields = self.table.record.fields().enumerate();
        if fields.all(|(at, field)| columns[POSITION..=PROGRESS].contains(&Some(at)) || is_blank(field)) {
            let position = read_position(&self.table, line, false, &mut self.last_position)?;
            return Ok(Some(Line { row: None, position, through_ns: read_progress(&self.table, line)? }));
        }
        drop(fields);
        if let Some(at) = columns[ACTION] {
            let action = String::from_utf8_lossy(self.table.record.field(at));
            self.rules.check_action(unpadded(&action)).map_err(|error| bad_row(line, &error))?;
        }
        let (price, qty) =
            (self.table.price(line, 1, &self.format.text), self.table.qty(line, 2, &self.format.text));
        let (price, qty) = (price?, qty?);
        let text = |part| self.table.text(line, part);
        let word = unpadded(text(SIDE)?);
        let side = self.format.sides.side(word).ok_or_else(|| {
            let advice = "say what it means, as in --sides buy=B,sell=A,none=N, or give --ignore side";
            bad_line(line, format!("side {} is not buy, sell or empty; {advice}", quoted(word)))
        })?;
        let reference = if self.table.header.padded { unpadded(text(REF)?) } else { text(REF)? };
        let symbol = self.format.symbol.as_deref().map_or_else(|| text(SYMBOL).map(unpadded), Ok)?;
        let trade = Submission { symbol, price, qty, side, reference };
        let kind = self.rules.kind(unpadded(text(KIND)?)).map_err(|error| bad_row(line, &error))?;
        // A position may be any word, and so may a part of the trade.
        let is_other = |at: usize| !columns[..ACTION].contains(&Some(at)) && columns[POSITION] != Some(at);
        let others = self.table.record.fields().enumerate().filter(|(at, _)| is_other(*at));
        let others = others.map(|(_, field)| field.trim_ascii());
        let trade = self.rules.admit(trade, others).map_err(|error| bad_row(line, &error))?;
        self.rules.check_sums(&mut self.sums, &trade).map_err(|error| bad_row(line, &error))?;
        self.first_line.get_or_insert(line);
        let position = read_position(&self.table, line, true, &mut self.last_position)?;
        Ok(Some(Line {
            row: Some(Row { trade, kind }),
            position,
            through_ns: read_progress(&self.table, line)?,
        }))
    }
}

/// That of the table's present line.
fn read_position<'a>(
    table: &'a Table,
    line: u64,
    has_trade: bool,
    last: &mut LastPosition,
) -> Result<Option<&'a str>> {
    let position = Some(unpadded(table.text(line, POSITION)?)).filter(|text| !text.is_empty());
    if position.is_some_and(|text| text.contains(char::is_control)) {
        return Err(bad_line(line, "the position has a control character"));
    }
    last.pass(has_trade, position.map(str::as_bytes)).map_err(|cause| bad_line(line, cause))?;
    Ok(position)
}

/// That of the table's present line.
fn read_progress(table: &Table, line: u64) -> Result<Option<u64>> {
    let Some(text) = Some(unpadded(table.text(line, PROGRESS)?)).filter(|text| !text.is_empty()) else {
        return Ok(None);
    };
    let time_ns = text.parse().and_then(First::time_ns);
    time_ns.map(Some).map_err(|error| bad_line(line, format!("progress {}: {error}", quoted(text))))
}

/// A field without the spaces around it, and without quotes that a leading space hid from the parser.
fn unpadded(field: &str) -> &str {
    let trimmed = field.trim();
    let unquoted = || trimmed.strip_prefix('"')?.strip_suffix('"');
    if field.starts_with(' ') { unquoted().unwrap_or(trimmed) } else { trimmed }
}

fn is_blank(field: &[u8]) -> bool {
    field.trim_ascii().is_empty()
}

fn bad_row(line: u64, error: &RowError) -> anyhow::Error {
    let remedy = match error {
        RowError::Total(_) | RowError::Sum => "; remove the row, or give --no-totals if every row is a trade",
        RowError::Unlisted(_) => "; remove the row, or add the symbol to the --symbols file",
        RowError::Kind(_) => "; say what the column's values mean, as in --kinds 'odd=I|X,regular=*'",
        RowError::Code(_) => {
            "; add it to --kinds, in double quotes if it has a comma or a |. regular=* covers all the rest"
        }
        RowError::Action(_) => {
            "; remove the row, and give a bust or correction to `tickproof amend`. If it is a trade, say so as in --actions new=T, or give \
             --columns side=action if that column holds sides"
        }
        _ => "",
    };
    bad_line(line, format!("{error}{remedy}"))
}

fn bad_line(line: u64, cause: impl Display) -> anyhow::Error {
    BadInput(format!("line {line}: {cause}")).into()
}
