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
mod writer;

use std::borrow::Cow;
use std::fmt::Display;
use std::io::Read;

use anyhow::{Result, bail};
use tickproof_core::{Submission, TradeKind};
use tickproof_publisher::{RowError, RowRules, Sums, quoted};

use self::format::{ACTION, KIND, PARTS, REF, SIDE, SYMBOL};
pub use self::format::{Compression, Format};
use self::header::{Header, SEPARATORS};
use self::records::Record;
use self::table::Table;
pub use self::writer::Writer;
use crate::exit::{BadInput, UnendedLine};

const OPEN_QUOTE: &str = "a quote opens here and is not closed in this row";

/// A trade, and the rest of its row.
pub struct Row<'a> {
    pub trade: Submission<'a>,
    pub kind: TradeKind,
    /// Whether a line end follows it.
    pub is_ended: bool,
    record: &'a Record,
    header: &'a Header,
    /// The symbol before it was cleaned, and whether a byte-order mark was taken from before it.
    written: (&'a str, bool),
}

impl<'a> Row<'a> {
    /// The fields that give no part of the trade.
    pub fn others(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let columns = self.header.columns;
        let fields = self.record.fields().enumerate();
        fields
            .filter(move |(at, _)| !columns[..ACTION].contains(&Some(*at)))
            .map(|(_, field)| field.trim_ascii())
    }

    /// All its fields.
    pub fn text(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.record.fields().map(<[u8]>::trim_ascii)
    }

    /// What no flag changes: the fields that read the same in every encoding, with a comma for every kind of separator.
    pub fn plain_text(&self) -> Vec<u8> {
        let is_plain = |byte: &u8| byte.is_ascii_graphic() || byte.is_ascii_whitespace();
        let fields = self.text().filter(|field| field.iter().all(is_plain));
        let bytes = fields.flat_map(|field| field.iter().chain(b","));
        bytes.map(|byte| if SEPARATORS.contains(byte) { b',' } else { *byte }).collect()
    }

    /// The symbol with its byte-order mark and NULs.
    pub fn written_symbol(&self) -> Cow<'a, str> {
        match self.written {
            (symbol, true) => format!("\u{feff}{symbol}").into(),
            (symbol, false) => symbol.into(),
        }
    }
}

/// Yields a file's trades in order, each as soon as its line has arrived.
pub struct Reader {
    format: Format,
    table: Table,
    rules: RowRules,
    sums: Sums,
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
                match reader.next_row().map(|row| row.map(|row| add(&mut sum, &row))) {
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
    pub fn restart(&self, source: impl Read + Send + 'static) -> Result<Self> {
        let mut reader = Self::new(source, &self.format)?;
        reader.table.learnt = self.table.learnt;
        Ok(reader)
    }

    /// The text above the header.
    pub fn title(&self) -> &[u8] {
        &self.table.header.title
    }

    /// The columns that give no part of a trade, as they are to be shown.
    pub fn ignored(&self) -> &[String] {
        &self.table.header.ignored
    }

    /// Fails if the last line was left out because it may have been cut. That is known at the end, or after
    /// [`check`](Self::check).
    pub fn finish(&self) -> Result<(), UnendedLine> {
        self.table.learnt.unended.map_or(Ok(()), |line| Err(UnendedLine(line)))
    }

    /// The next trade with the rest of its row, or `None` at the end.
    pub fn next_row(&mut self) -> Result<Option<Row<'_>>> {
        let Some(line) = self.table.next_record(&self.format)? else { return Ok(None) };
        for at in &self.table.header.actions {
            let action = String::from_utf8_lossy(self.table.record.field(*at));
            self.rules.check_action(unpadded(&action)).map_err(|error| bad_row(line, &error))?;
        }
        for (at, column) in &self.table.header.statuses {
            let value = String::from_utf8_lossy(self.table.record.field(*at));
            self.rules.check_status(column, unpadded(&value)).map_err(|error| bad_row(line, &error))?;
        }
        let (price, qty) =
            (self.table.price(line, 1, &self.format.text), self.table.qty(line, 2, &self.format.text));
        let (price, qty) = (price?, qty?);
        let text = |part| self.table.text(line, part);
        let word = unpadded(text(SIDE)?);
        let side = self.format.sides.side(word).ok_or_else(|| {
            let advice =
                "say what it means, as in --sides buy=B,sell=A,none=N, or ignore it with --columns side=";
            bad_line(line, format!("side {} is not buy, sell or empty; {advice}", quoted(word)))
        })?;
        let reference = if self.table.header.padded { unpadded(text(REF)?) } else { text(REF)? };
        let symbol = self.format.symbol.as_deref().map_or_else(|| text(SYMBOL).map(unpadded), Ok)?;
        let trade = Submission { symbol, price, qty, side, reference };
        let written = (symbol, self.table.marked && self.table.header.columns[SYMBOL] == Some(0));
        let row = Row {
            trade,
            kind: self.rules.kind(unpadded(text(KIND)?)).map_err(|error| bad_row(line, &error))?,
            is_ended: !self.table.is_unended,
            record: &self.table.record,
            header: &self.table.header,
            written,
        };
        let trade = self.rules.admit(trade, row.others()).map_err(|error| bad_row(line, &error))?;
        self.rules.check_sums(&mut self.sums, &trade).map_err(|error| bad_row(line, &error))?;
        self.first_line.get_or_insert(line);
        Ok(Some(Row { trade, ..row }))
    }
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
        RowError::Cancel(_) => {
            "; remove the row, and give a bust to `tickproof amend`. If it is a trade, name that column and all the values \
             that mean a trade, as in --columns action=Status --actions new=Filled,new=Cancelled"
        }
        RowError::Status(..) => {
            "; remove the row, and give a bust or correction to `tickproof amend`. If it is a trade, name the column that \
             marks cancels and its values for a trade, as in --columns action=Status --actions new=Filled,new=T, \
             or give --columns action= if no such column ever marks a cancel, with --actions new=Y if even a yes is a trade"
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
