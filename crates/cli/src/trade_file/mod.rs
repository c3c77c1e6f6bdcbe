//! Reads trades from CSV files as people save them.
//!
//! Whatever has one meaning is read: other separators and line ends, a title above the header, blank rows,
//! decimal commas. Whatever has two is an error that names the line and the flag that settles it.

mod header;
mod numbers;
mod records;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt::Display;
use std::io::Read;
use std::str::FromStr;

use anyhow::Result;
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use tickproof_core::{NumberError, Qty, Side, Submission};

use self::header::{ColumnNames, Header, PARTS};
use self::numbers::{Mark, Notation, Problem};
use self::records::{Lines, Record};
pub use self::writer::Writer;
use crate::exit::BadInput;

/// What a file cannot say about itself.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct Format {
    /// The header's names for symbol, price, qty, side and ref, where they differ. `side=` ignores a column
    #[arg(long, value_name = "symbol=A,price=B,...")]
    columns: Option<ColumnNames>,
    /// The decimal mark, for a file whose numbers can all be read both ways, as 1,500 can
    #[arg(long, value_name = "MARK")]
    decimal: Option<Mark>,
    /// The text's encoding, such as windows-1252 [default: UTF-8, or what a byte-order mark says]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
}

fn parse_encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .ok_or("expected a name such as windows-1252 or shift_jis")
}

/// Yields a file's trades in order, each as soon as its line has arrived.
pub struct Reader {
    lines: Lines,
    line: Vec<u8>,
    header: Header,
    record: Record,
    /// The width of the first row, which all must have.
    width: Option<usize>,
    notation: Notation,
    /// Whether the last error was a number that a later row may settle.
    undecided: bool,
    digits: String,
    rows: u64,
    volume: u128,
}

impl Reader {
    /// Reads as far as the header.
    pub fn new(source: impl Read + Send + 'static, format: &Format) -> Result<Self> {
        // Unless asked to transcode, bytes pass unchanged, so damage in UTF-8 is reported and not replaced.
        let encoding = format.encoding.filter(|encoding| *encoding != encoding_rs::UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        decoder.encoding(encoding).utf8_passthru(true).strip_bom(true).bom_override(true);
        let mut lines = Lines::new(Box::new(decoder.build(source)));
        let header = Header::find(&mut lines, &format.columns.clone().unwrap_or_default())?;
        Ok(Self {
            lines,
            line: Vec::new(),
            record: Record::new(header.separator),
            header,
            width: None,
            notation: format.decimal.map(Notation::told).unwrap_or_default(),
            undecided: false,
            digits: String::new(),
            rows: 0,
            volume: 0,
        })
    }

    /// Checks every row of a source that can be opened again, and folds them with `add`. Returns that and a
    /// reader at the first row. Any number in the source can settle an ambiguous one, not only those above.
    pub fn check<R: Read + Send + 'static, T: Default>(
        open: impl Fn() -> Result<R>,
        format: &Format,
        mut add: impl FnMut(&mut T, &Submission<'_>),
    ) -> Result<(T, Self)> {
        let mut reader = Self::new(open()?, format)?;
        let mut last_pass = false;
        loop {
            let (mut sum, mut passed_over) = (T::default(), false);
            loop {
                match reader.next().map(|trade| trade.map(|trade| add(&mut sum, &trade))) {
                    Ok(Some(())) => {}
                    Ok(None) => break,
                    Err(error) if last_pass => return Err(error),
                    Err(error) if !std::mem::take(&mut reader.undecided) => return Err(error),
                    Err(_) => passed_over = true,
                }
            }
            reader = Self { notation: reader.notation, ..Self::new(open()?, format)? };
            if !passed_over {
                return Ok((sum, reader));
            }
            last_pass = true;
        }
    }

    /// The next trade, or `None` at the end.
    pub fn next(&mut self) -> Result<Option<Submission<'_>>> {
        let Some(line) = self.next_record()? else { return Ok(None) };
        let (price, qty) = (self.number(line, 1), self.number::<Qty>(line, 2));
        let (price, qty) = (price?, qty?);
        let text = |part| text(&self.record, &self.header, line, part);
        let side = match unpadded(text(3)?) {
            "" => Side::Unknown,
            side if side.eq_ignore_ascii_case("buy") => Side::Buy,
            side if side.eq_ignore_ascii_case("sell") => Side::Sell,
            side => {
                let advice = "--columns side= leaves that column out";
                return Err(bad_line(
                    line,
                    format!("side {} is not buy, sell or empty; {advice}", quoted(side)),
                ));
            }
        };
        let reference = if self.header.padded { unpadded(text(4)?) } else { text(4)? };
        let trade = Submission { symbol: unpadded(text(0)?), price, qty, side, reference };
        trade.check().map_err(|error| bad_line(line, error))?;
        if u128::from(qty.0) == self.volume && self.rows > 1 && is_total(trade.symbol) {
            return Err(bad_line(line, "this is the total of the rows above, and no trade; remove it"));
        }
        (self.rows, self.volume) = (self.rows + 1, self.volume + u128::from(qty.0));
        Ok(Some(trade))
    }

    /// Fills `record` with the next row that is not blank, and returns its line.
    fn next_record(&mut self) -> Result<Option<u64>> {
        while self.lines.next(&mut self.line)? {
            let (line, Header { separator, named_width, width, .. }) = (self.lines.number, &self.header);
            let closed = self.record.split(&mut self.line, Some(&mut self.lines))?;
            // Two stray quotes would otherwise hide the rows between them inside one field.
            let hides_rows = |field: &[u8]| {
                field.contains(&b'\n') && memchr::memchr_iter(*separator, field).count() + 1 >= *named_width
            };
            if !closed || self.lines.number > line && self.record.fields().any(hides_rows) {
                return Err(bad_line(line, "a quote opens here and is not closed in this row"));
            }
            let blank = |field: &[u8]| field.trim_ascii().is_empty();
            if self.record.fields().all(blank) {
                continue;
            }
            let found = self.record.width();
            let fits = found >= *named_width && self.record.fields().skip(*width).all(blank);
            if fits && found == *self.width.get_or_insert(found) {
                return Ok(Some(line));
            }
            let expected = self.width.unwrap_or(*width);
            let advice = match *separator {
                b',' if found > expected => "; a value with a comma in it needs quotes",
                _ => "",
            };
            return Err(bad_line(line, format!("expected {expected} fields, found {found}{advice}")));
        }
        Ok(None)
    }

    fn number<T: FromStr<Err = NumberError>>(&mut self, line: u64, part: usize) -> Result<T> {
        let text = unpadded(text(&self.record, &self.header, line, part)?);
        let cause = match self.notation.read(text, self.header.separator == b',', &mut self.digits) {
            Ok(digits) => match digits.parse() {
                Ok(number) => return Ok(number),
                Err(error) => error.to_string(),
            },
            Err(Problem::NoNumber) => NumberError::Syntax.to_string(),
            Err(Problem::OtherMark(mark)) => format!("does not fit a file with a decimal {}", mark.name()),
            Err(Problem::Ambiguous) => {
                self.undecided = true;
                "may have decimals or thousands; give the decimal mark with --decimal point or --decimal comma".into()
            }
        };
        Err(bad_line(line, format!("{} {} {cause}", PARTS[part], quoted(text))))
    }
}

/// One of [`PARTS`] of a row, or nothing if the file has no such column.
fn text<'a>(record: &'a Record, header: &Header, line: u64, part: usize) -> Result<&'a str> {
    let field = header.columns[part].map_or(&[][..], |column| record.field(column));
    let advice = "name the file's encoding, as in --encoding windows-1252";
    str::from_utf8(field).map_err(|_| bad_line(line, format!("the {} is not UTF-8; {advice}", PARTS[part])))
}

/// A field without the spaces around it, and without quotes that a leading space hid from the parser.
fn unpadded(field: &str) -> &str {
    let trimmed = field.trim();
    let unquoted = || trimmed.strip_prefix('"')?.strip_suffix('"');
    if field.starts_with(' ') { unquoted().unwrap_or(trimmed) } else { trimmed }
}

fn is_total(symbol: &str) -> bool {
    matches!(symbol.trim_end_matches(':').to_lowercase().as_str(), "total" | "totals" | "grand total" | "sum")
}

/// A file's text, made short and safe for a terminal.
fn quoted(text: &str) -> String {
    let shown: String = text.chars().take(40).collect();
    format!("{shown:?}{}", if shown.len() < text.len() { "…" } else { "" })
}

fn bad_line(line: u64, cause: impl Display) -> anyhow::Error {
    BadInput(format!("line {line}: {cause}")).into()
}
