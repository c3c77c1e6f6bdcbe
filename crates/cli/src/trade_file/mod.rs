//! Reads trades from CSV files as people save them.
//!
//! Whatever has one meaning is read: other separators and line ends, a title above the header, blank rows,
//! decimal commas. Whatever has two is an error that names the line and the flag that settles it.

mod format;
mod header;
mod numbers;
mod records;
mod shift;
#[cfg(test)]
mod tests;
mod writer;

use std::borrow::Cow;
use std::fmt::Display;
use std::io::Read;
use std::str::FromStr;

use anyhow::Result;
use encoding_rs_io::DecodeReaderBytesBuilder;
use tickproof_core::{NumberError, Qty, Submission, TradeKind};
use tickproof_publisher::{RowError, RowRules, quoted};

use self::format::{ACTION, KIND, NUMBERS, PARTS, REF, SIDE, SYMBOL};
pub use self::format::{Compression, Format};
use self::header::{Header, SEPARATORS};
use self::numbers::{Notation, Problem};
use self::records::{Lines, Record};
pub use self::writer::Writer;
use crate::exit::{BadInput, UnendedLine};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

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
    lines: Lines,
    line: Vec<u8>,
    header: Header,
    record: Record,
    /// The width of the first row, which all must have.
    width: Option<usize>,
    notation: Notation,
    /// Whether a row has shown that fields beyond the header's do not come from commas in numbers.
    has_own_surplus: bool,
    /// Whether the last error was a doubt that a later row may settle.
    undecided: bool,
    /// Whether the last row began with a byte-order mark.
    marked: bool,
    digits: String,
    rules: RowRules,
    /// The last line, if it was left out because it may have been cut.
    unended: Option<u64>,
}

impl Reader {
    /// Reads as far as the header.
    pub fn new(source: impl Read + Send + 'static, format: &Format) -> Result<Self> {
        let source: Box<dyn Read + Send> = match format.compression {
            None => Box::new(source),
            Some(Compression::Gzip) => Box::new(flate2::read::MultiGzDecoder::new(source)),
            Some(Compression::Zstd) => Box::new(zstd::Decoder::new(source)?),
        };
        // Unless asked to transcode, bytes pass unchanged, so damage in UTF-8 is reported and not replaced.
        let encoding = format.encoding.filter(|encoding| *encoding != encoding_rs::UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        decoder.encoding(encoding).utf8_passthru(true).strip_bom(true).bom_override(true);
        let mut lines = Lines::new(Box::new(decoder.build(source)));
        let header = Header::find(&mut lines, format).map_err(|error| {
            let may_be_cut = format.may_grow && lines.is_unended && lines.number == 1 && !format.finished;
            if may_be_cut { UnendedLine(1).into() } else { error }
        })?;
        Ok(Self {
            format: format.clone(),
            lines,
            line: Vec::new(),
            record: Record::new(header.separator),
            has_own_surplus: format.no_header,
            header,
            width: None,
            notation: format.decimal.map(Notation::told).unwrap_or_default(),
            undecided: false,
            marked: false,
            digits: String::new(),
            rules: format.rules(),
            unended: None,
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
                    Err(error) if !std::mem::take(&mut reader.undecided) => return Err(error),
                    Err(_) => passed_over = true,
                }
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
        let Self { notation, has_own_surplus, unended, .. } = *self;
        Ok(Self { notation, has_own_surplus, unended, ..Self::new(source, &self.format)? })
    }

    /// The text above the header.
    pub fn title(&self) -> &[u8] {
        &self.header.title
    }

    /// The columns that give no part of a trade, as they are to be shown.
    pub fn ignored(&self) -> &[String] {
        &self.header.ignored
    }

    /// Fails if the last line was left out because it may have been cut. That is known at the end, or after
    /// [`check`](Self::check).
    pub fn finish(&self) -> Result<(), UnendedLine> {
        self.unended.map_or(Ok(()), |line| Err(UnendedLine(line)))
    }

    /// The next trade with the rest of its row, or `None` at the end.
    pub fn next_row(&mut self) -> Result<Option<Row<'_>>> {
        let Some(line) = self.next_record()? else { return Ok(None) };
        self.check_shift(line)?;
        for at in &self.header.actions {
            let action = String::from_utf8_lossy(self.record.field(*at));
            self.rules.check_action(unpadded(&action)).map_err(|error| bad_row(line, &error))?;
        }
        let (price, qty) = (
            self.number(line, 1, self.format.price_scale),
            self.number::<Qty>(line, 2, self.format.qty_scale),
        );
        let (price, qty) = (price?, qty?);
        let text = |part| text(&self.record, &self.header, line, part);
        let word = unpadded(text(SIDE)?);
        let side = self.format.sides.side(word).ok_or_else(|| {
            let advice =
                "say what it means, as in --sides buy=B,sell=A,none=N, or ignore it with --columns side=";
            bad_line(line, format!("side {} is not buy, sell or empty; {advice}", quoted(word)))
        })?;
        let reference = if self.header.padded { unpadded(text(REF)?) } else { text(REF)? };
        let symbol = self.format.symbol.as_deref().map_or_else(|| text(SYMBOL).map(unpadded), Ok)?;
        let trade = Submission { symbol, price, qty, side, reference };
        let written = (symbol, self.marked && self.header.columns[SYMBOL] == Some(0));
        let row = Row {
            trade,
            kind: self.rules.kind(unpadded(text(KIND)?)).map_err(|error| bad_row(line, &error))?,
            is_ended: !self.lines.is_unended,
            record: &self.record,
            header: &self.header,
            written,
        };
        let trade = self.rules.admit(trade, row.others()).map_err(|error| bad_row(line, &error))?;
        Ok(Some(Row { trade, ..row }))
    }

    /// Whether no longer line could give another trade than this record, which has no line end.
    fn is_whole(&self) -> bool {
        let Self { record, header, .. } = self;
        if record.width() < self.width.unwrap_or(header.named_width) {
            return false;
        }
        let last = record.width() - 1;
        let (holds, word) =
            (|part: usize| header.columns[part] == Some(last), String::from_utf8_lossy(record.field(last)));
        // In text, what looks like the closing quote may be the first of two that stand for one.
        let is_text = holds(SYMBOL) || holds(REF) || holds(KIND);
        let may_go_on = NUMBERS.into_iter().any(holds)
            || holds(SIDE) && !self.format.sides.is_whole(unpadded(&word))
            || header.actions.contains(&last) && !unpadded(&word).eq_ignore_ascii_case("new");
        !is_text && (self.line.ends_with(b"\"\n") || !may_go_on) || record.fields().all(is_blank)
    }

    /// Refuses a row that is another trade if its numbers have commas in them. All rows have one width, so if that is
    /// beyond the header's, one row that cannot be read so speaks for the rest.
    fn check_shift(&mut self, line: u64) -> Result<()> {
        if self.has_own_surplus || !shift::has_surplus(&self.record, &self.header) {
            return Ok(());
        }
        let Some([price, qty]) = shift::other_reading(&self.record, &self.header, &self.format) else {
            self.has_own_surplus = self.record.width() > self.header.width;
            return Ok(());
        };
        self.undecided = true;
        Err(bad_line(
            line,
            format!(
                "expected {} fields, found {}, so this may be price {} and qty {}; a number with a comma in it needs \
                 quotes. If none has one, give the header a name for every field",
                self.header.named_width,
                self.record.width(),
                quoted(&price),
                quoted(&qty)
            ),
        ))
    }

    /// Fills `record` with the next row that is not blank, and returns its line.
    fn next_record(&mut self) -> Result<Option<u64>> {
        while self.lines.next(&mut self.line)? {
            let (line, Header { separator, named_width, width, .. }) = (self.lines.number, &self.header);
            // Files that were joined have a mark each, and it would hide a quote behind it.
            self.marked = self.line.starts_with(BYTE_ORDER_MARK);
            if self.marked {
                self.line.drain(..BYTE_ORDER_MARK.len());
            }
            let closed = self.record.split(&mut self.line, Some(&mut self.lines))?;
            // Two stray quotes would otherwise hide the rows between them inside one field.
            let hides_rows = |field: &[u8]| {
                let parts = field.split(|byte| [*separator, b'\n'].contains(byte));
                let numbers = parts.filter(|part| numbers::is_number(String::from_utf8_lossy(part).trim()));
                field.contains(&b'\n')
                    && memchr::memchr_iter(*separator, field).count() + 1 >= *named_width
                    && numbers.count() >= 2
            };
            let hides_rows = self.lines.number > line && self.record.fields().any(hides_rows);
            let may_be_cut = self.lines.is_unended && !self.format.finished;
            if may_be_cut && !hides_rows && !(closed && self.is_whole()) {
                self.unended = Some(line);
                return Ok(None);
            }
            if !closed || hides_rows {
                return Err(bad_line(line, OPEN_QUOTE));
            }
            if self.record.fields().all(is_blank) {
                continue;
            }
            let found = self.record.width();
            let fits = found >= *named_width && self.record.fields().skip(*width).all(is_blank);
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

    fn number<T: FromStr<Err = NumberError>>(
        &mut self,
        line: u64,
        part: usize,
        scale: Option<u8>,
    ) -> Result<T> {
        let text = unpadded(text(&self.record, &self.header, line, part)?);
        if PARTS[part] == "price" && self.notation.may_be_in_32nds(text) {
            self.undecided = true;
            let advice = "write it as a decimal, or give --decimal point if the apostrophe groups thousands";
            return Err(bad_line(line, format!("price {} may be in 32nds; {advice}", quoted(text))));
        }
        let cause = match self.notation.read(text, self.header.separator == b',', &mut self.digits) {
            Ok(digits) => match numbers::scaled(digits, scale).map(|digits| digits.parse()) {
                Some(Ok(number)) => return Ok(number),
                Some(Err(error @ (NumberError::PriceRange | NumberError::QtyRange)))
                    if scale.is_none() && digits.bytes().all(|byte| byte.is_ascii_digit()) =>
                {
                    format!("{error}; if it counts units of 10^-N, give --{}-scale N", PARTS[part])
                }
                Some(Err(error)) => error.to_string(),
                None => format!("is not the integer that --{}-scale expects", PARTS[part]),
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

fn is_blank(field: &[u8]) -> bool {
    field.trim_ascii().is_empty()
}

fn bad_row(line: u64, error: &RowError) -> anyhow::Error {
    let remedy = match error {
        RowError::Total(_) => "; remove the row, or give --no-totals if every row is a trade",
        RowError::Unlisted(_) => "; remove the row, or add the symbol to the --symbols file",
        RowError::Kind(_) => "; say what the column's values mean, as in --kinds 'odd=I|X,regular=*'",
        RowError::Code(_) => "; add it to --kinds, where regular=* covers all the rest",
        RowError::Action(_) => {
            "; remove the row and any that it undoes. If it is a trade, say so as in --actions new=T, or give \
             --columns side=action if that column holds sides"
        }
        _ => "",
    };
    bad_line(line, format!("{error}{remedy}"))
}

fn bad_line(line: u64, cause: impl Display) -> anyhow::Error {
    BadInput(format!("line {line}: {cause}")).into()
}
