//! The rows below a header, as fields, text and numbers.

use std::str::FromStr;

use anyhow::Result;
use tickproof_core::{NumberError, Price, Qty};

use super::format::Text;
use super::header::Header;
use super::layout::Layout;
use super::numbers::{self, Notation, Problem};
use super::records::{Lines, Record};
use super::{OPEN_QUOTE, bad_line, damage, is_blank, quoted, shift, unpadded};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Table {
    lines: Lines,
    line: Vec<u8>,
    pub header: Header,
    pub record: Record,
    /// The width of the first row, which all must have.
    width: Option<usize>,
    /// The lengths of the fields in the first row, or in the second while the first is being judged.
    lengths: Vec<usize>,
    /// Whether a row so far has ended with a NUL and then a line end.
    has_padded_ends: bool,
    /// Whether the text ended within the last row.
    pub is_unended: bool,
    pub learnt: Learnt,
    /// Whether the last error was a doubt that a later row may settle.
    pub undecided: bool,
    digits: String,
}

/// What one pass over a text can tell the next.
#[derive(Clone, Copy)]
pub struct Learnt {
    notation: Notation,
    /// Whether a row has shown that fields beyond the header's do not come from commas in numbers.
    has_own_surplus: bool,
    /// The last line, if it was left out because it may have been cut.
    pub unended: Option<u64>,
}

impl Table {
    /// `lines` have been read as far as the header.
    pub fn new(lines: Lines, header: Header, layout: &impl Layout) -> Self {
        let notation = layout.text().decimal.map(Notation::told).unwrap_or_default();
        Self {
            lines,
            line: Vec::new(),
            record: Record::new(header.separator),
            header,
            width: None,
            lengths: Vec::new(),
            has_padded_ends: false,
            is_unended: false,
            learnt: Learnt { notation, has_own_surplus: !layout.has_header(), unended: None },
            undecided: false,
            digits: String::new(),
        }
    }

    /// Fills `record` with the next row that is not blank, and returns its line.
    pub fn next_record<L: Layout>(&mut self, layout: &L) -> Result<Option<u64>> {
        while self.lines.next(&mut self.line)? {
            let line = self.lines.number;
            // Files that were joined have a mark each, and it would hide a quote behind it.
            if self.line.starts_with(BYTE_ORDER_MARK) {
                self.line.drain(..BYTE_ORDER_MARK.len());
            }
            let closed = self.record.split(&mut self.line, Some(&mut self.lines))?;
            self.is_unended = self.lines.is_unended;
            let (has_lines, may_be_cut) =
                (self.lines.number > line, self.is_unended && !layout.text().finished);
            if self.has_hole()? {
                return Err(bad_line(line, damage::HOLE));
            }
            let Header { separator, named_width, width, .. } = &self.header;
            // Two stray quotes would otherwise hide the rows between them inside one field.
            let hides_rows = |field: &[u8]| {
                let parts = field.split(|byte| [*separator, b'\n'].contains(byte));
                let numbers = parts.filter(|part| numbers::is_number(String::from_utf8_lossy(part).trim()));
                field.contains(&b'\n')
                    && memchr::memchr_iter(*separator, field).count() + 1 >= *named_width
                    && numbers.count() >= 2
            };
            let hides_rows = has_lines && self.record.fields().any(hides_rows);
            if may_be_cut && !hides_rows && !(closed && self.is_whole(layout)) {
                self.learnt.unended = Some(line);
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
            if fits && self.width.is_none() {
                self.lengths = self.record.fields().map(<[u8]>::len).collect();
            }
            if fits && found == *self.width.get_or_insert(found) {
                self.check_shift(line, layout)?;
                return self.header.unread.check::<L>(&self.record, line).map(|()| Some(line));
            }
            let expected = self.width.unwrap_or(*width);
            let advice = match *separator {
                b',' if found > expected => "; a value with a comma in it needs quotes",
                _ => "",
            };
            return Err(bad_line(line, format!("expected {expected} fields, found {found}{advice}")));
        }
        if self.width.is_none() && self.header.has_numbers {
            return Err(bad_line(self.header.line, damage::UNKNOWN_ENDS));
        }
        Ok(None)
    }

    /// Whether the record has NULs that the width of their column does not explain. The first row is held against the next.
    fn has_hole(&mut self) -> Result<bool> {
        if self.record.fields().last().is_some_and(|field| field.ends_with(&[0])) {
            // Zeros that run to the text's end can have any length, so an equal width alone may be chance.
            if self.is_unended && !self.has_padded_ends {
                return Ok(true);
            }
            self.has_padded_ends = true;
        }
        let doubtful = Vec::from_iter(damage::doubtful_fields(&self.record, !self.is_unended));
        let mut line = Vec::new();
        if !doubtful.is_empty() && self.width.is_none() && self.lines.next(&mut line)? {
            let mut next = Record::new(self.header.separator);
            next.split(&mut line, None)?;
            (self.lengths, self.lines.again) = (next.fields().map(<[u8]>::len).collect(), Some(line));
        }
        let fills_column = |at: usize| {
            let field = self.record.field(at);
            damage::is_padded(field) && self.lengths.get(at) == Some(&field.len())
        };
        Ok(!doubtful.into_iter().all(fills_column))
    }

    /// Whether no longer line could give another row than this record, which has no line end.
    fn is_whole(&self, layout: &impl Layout) -> bool {
        let Self { record, header, .. } = self;
        if record.width() < self.width.unwrap_or(header.named_width) {
            return false;
        }
        let last = record.width() - 1;
        let word = String::from_utf8_lossy(record.field(last));
        layout.is_whole(header, last, unpadded(&word), self.line.ends_with(b"\"\n"))
            || record.fields().all(is_blank)
    }

    /// Refuses a row that is another if its numbers have commas in them. All rows have one width, so if that is
    /// beyond the header's, one row that cannot be read so speaks for the rest.
    fn check_shift(&mut self, line: u64, layout: &impl Layout) -> Result<()> {
        if self.learnt.has_own_surplus || !shift::has_surplus(&self.record, &self.header) {
            return Ok(());
        }
        let Some([price, qty]) = shift::other_reading(&self.record, &self.header, layout) else {
            self.learnt.has_own_surplus = self.record.width() > self.header.width;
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

    /// One part of the row, or nothing if the file has no such column.
    pub fn text(&self, line: u64, part: usize) -> Result<&str> {
        let text = text(&self.record, &self.header, line, part)?;
        if damage::has_escaped_quote(&self.line, text) {
            let name = self.header.parts[part];
            return Err(bad_line(
                line,
                format!("the {name} has a quote after a backslash; CSV writes a quote as two"),
            ));
        }
        Ok(text)
    }

    pub fn price(&mut self, line: u64, part: usize, flags: &Text) -> Result<Price> {
        self.number(line, part, "price", flags.price_scale)
    }

    pub fn qty(&mut self, line: u64, part: usize, flags: &Text) -> Result<Qty> {
        self.number(line, part, "qty", flags.qty_scale)
    }

    /// `unit` is what the flag for its `scale` calls it.
    fn number<T: FromStr<Err = NumberError>>(
        &mut self,
        line: u64,
        part: usize,
        unit: &str,
        scale: Option<u8>,
    ) -> Result<T> {
        self.read(line, part, unit == "price", |digits| {
            match numbers::scaled(digits, scale).map(|digits| digits.parse()) {
                Some(Err(error @ (NumberError::PriceRange | NumberError::QtyRange)))
                    if scale.is_none() && digits.bytes().all(|byte| byte.is_ascii_digit()) =>
                {
                    Err(format!("{error}; if it counts units of 10^-N, give --{unit}-scale N"))
                }
                Some(number) => number.map_err(|error| error.to_string()),
                None => Err(format!("is not the integer that --{unit}-scale expects")),
            }
        })
    }

    /// Gives `parse` a part as plain digits, with an optional sign and point.
    pub fn read<T>(
        &mut self,
        line: u64,
        part: usize,
        is_price: bool,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<T> {
        let (text, name) = (unpadded(text(&self.record, &self.header, line, part)?), self.header.parts[part]);
        if is_price && self.learnt.notation.may_be_in_32nds(text) {
            self.undecided = true;
            let advice = "write it as a decimal, or give --decimal point if the apostrophe groups thousands";
            return Err(bad_line(line, format!("{name} {} may be in 32nds; {advice}", quoted(text))));
        }
        let cause = match self
            .learnt
            .notation
            .read(text, self.header.separator == b',', &mut self.digits)
            .map(parse)
        {
            Ok(Ok(number)) => return Ok(number),
            Ok(Err(cause)) => cause,
            Err(Problem::NoNumber) => NumberError::Syntax.to_string(),
            Err(Problem::OtherMark(mark)) => format!("does not fit a file with a decimal {}", mark.name()),
            Err(Problem::Ambiguous) => {
                self.undecided = true;
                "may have decimals or thousands; give the decimal mark with --decimal point or --decimal comma".into()
            }
        };
        Err(bad_line(line, format!("{name} {} {cause}", quoted(text))))
    }
}

fn text<'a>(record: &'a Record, header: &Header, line: u64, part: usize) -> Result<&'a str> {
    let field = header.columns[part].map_or(&[][..], |column| record.field(column));
    let advice = "name the file's encoding, as in --encoding windows-1252";
    str::from_utf8(field)
        .map_err(|_| bad_line(line, format!("the {} is not UTF-8; {advice}", header.parts[part])))
}
