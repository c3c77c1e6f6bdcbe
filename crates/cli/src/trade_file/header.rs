//! Finds the header below any title, and with it the separator and the columns.

use anyhow::{Result, bail};

use super::layout::{Columns, Layout};
use super::numbers::is_number;
use super::records::{Lines, Record};
use super::unread::{Unread, is_ignored};
use super::{OPEN_QUOTE, bad_line, damage, quoted, unpadded};
use crate::exit::BadInput;

/// How far down a header is looked for.
const MAX_TITLE_LINES: u64 = 100;
/// How long a header of several lines may be.
const MAX_HEADING_BYTES: usize = 1 << 16;
pub const SEPARATORS: [u8; 4] = *b",;\t|";

pub struct Header {
    pub line: u64,
    /// Whether as many headings are numbers as a row has. With no row below it, the rows are then likely to be in this line.
    pub has_numbers: bool,
    pub separator: u8,
    pub parts: &'static [&'static str],
    pub columns: Columns,
    pub unread: Unread,
    /// The fields up to the last one that has a name.
    pub named_width: usize,
    pub width: usize,
    /// Whether separators are followed by spaces, which are then layout and no part of a ref.
    pub padded: bool,
}

/// One way to split one line, or the several that a quote joins.
#[derive(Clone)]
struct Candidate {
    line: u64,
    separator: u8,
    fields: Vec<String>,
    padded: bool,
    /// Whether a quote is still open at its end.
    is_open: bool,
    text: Vec<u8>,
}

impl Candidate {
    fn new(mut text: Vec<u8>, line: u64, separator: u8) -> Result<Self> {
        let mut record = Record::new(separator);
        let is_open = !record.split(&mut text, None)?;
        let fields =
            record.fields().map(|field| unpadded(&String::from_utf8_lossy(field)).replace('\n', " "));
        let padded = record.fields().any(|field| field.starts_with(b" "));
        Ok(Self { line, separator, fields: fields.collect(), padded, is_open, text })
    }

    fn all(text: &[u8], line: u64) -> Result<Vec<Self>> {
        SEPARATORS.into_iter().map(|separator| Self::new(text.into(), line, separator)).collect()
    }

    fn is_blank(&self) -> bool {
        !self.is_open && self.filled() == 0
    }

    /// Whether it has a row, perhaps behind a stray quote.
    fn holds_row<L: Layout>(&self, columns: &Columns) -> bool {
        let bare = self.text.iter().copied().filter(|byte| *byte != b'"').collect();
        self.is_row::<L>(columns)
            || self.is_open
                && Self::new(bare, self.line, self.separator).is_ok_and(|bare| bare.is_row::<L>(columns))
    }

    fn filled(&self) -> usize {
        self.fields.iter().filter(|field| !field.is_empty()).count()
    }

    /// Whether it is `0,1,2…`, the header that a table without column names is saved with.
    fn counts_columns(&self) -> bool {
        let filled = self.fields.iter().filter(|field| !field.is_empty());
        self.filled() > 2 && filled.enumerate().all(|(at, field)| *field == at.to_string())
    }

    fn is_row<L: Layout>(&self, columns: &Columns) -> bool {
        let field = |part: usize| columns[part].and_then(|column| self.fields.get(column));
        L::NUMBERS.into_iter().all(|part| field(part).is_some_and(|text| is_number(text)))
            && !self.counts_columns()
    }

    /// Where the column for `part` is, if this is the header.
    fn places<L: Layout>(&self, part: usize, layout: &L) -> Vec<usize> {
        let name = layout.name(part);
        if !layout.is_needed(part) && is_ignored(name, layout) {
            return Vec::new();
        }
        let named = |is_named: &dyn Fn(&str) -> bool| {
            Vec::from_iter(
                (0..self.fields.len()).filter(|at| !name.is_empty() && is_named(&self.fields[*at])),
            )
        };
        // Case tells columns apart only in a name that the user has spelt.
        let exact = named(&|field| layout.given_name(part).is_some() && field == name);
        let plain = |text: &str| text.to_lowercase().replace(' ', "_");
        if exact.is_empty() { named(&|field| plain(field) == plain(name)) } else { exact }
    }

    /// The parts that need a column, and have none if this is the header.
    fn missing<L: Layout>(&self, layout: &L) -> Vec<usize> {
        (0..L::PARTS.len())
            .filter(|part| layout.is_needed(*part) && self.places(*part, layout).is_empty())
            .collect()
    }
}

impl Header {
    /// Reads up to and including the header, if there is one.
    pub fn find<L: Layout>(lines: &mut Lines, layout: &L) -> Result<Self> {
        let (mut line, mut above, mut open) = (Vec::new(), Vec::new(), Vec::<Candidate>::new());
        while lines.number < MAX_TITLE_LINES && lines.next(&mut line)? {
            let alone = Candidate::all(&line, lines.number)?;
            if !layout.has_header() && !alone.iter().any(Candidate::is_blank) {
                lines.again = Some(line);
                return Self::by_position(&alone, layout);
            }
            let go_on = |start: Candidate| {
                Candidate::new([&start.text[..], &line].concat(), start.line, start.separator)
            };
            let joined: Vec<_> = open.drain(..).map(go_on).collect::<Result<_>>()?;
            let mut candidates = joined.iter().chain(&alone);
            if let Some(header) = candidates.find(|it| !it.is_open && it.missing(layout).is_empty()) {
                if lines.is_unended && line.ends_with(b"\0\n") {
                    bail!(bad_line(lines.number, damage::HOLE));
                }
                if header.line < lines.number {
                    above.extend(alone.iter().cloned());
                }
                return Self::by_name(header, &above, layout);
            }
            open.extend(joined.into_iter().filter(|it| it.is_open && it.text.len() < MAX_HEADING_BYTES));
            open.extend(alone.iter().filter(|it| it.is_open).cloned());
            above.extend(alone);
        }
        if let Some(header) = above.iter().find(|it| it.is_open && it.missing(layout).is_empty()) {
            bail!(bad_line(header.line, OPEN_QUOTE));
        }
        Err(not_found(&above, layout))
    }

    fn by_name<L: Layout>(header: &Candidate, above: &[Candidate], layout: &L) -> Result<Self> {
        let mut columns = Columns::default();
        for (part, column) in columns[..L::PARTS.len()].iter_mut().enumerate() {
            let places = header.places(part, layout);
            if places.len() > 1 {
                bail!(bad_line(
                    header.line,
                    format!(
                        "two columns are named {:?}; rename one, or give its exact spelling with --columns {}=NAME",
                        layout.name(part),
                        L::PARTS[part]
                    )
                ));
            }
            *column = places.first().copied();
        }
        if !header.fields.iter().all(|field| damage::is_plain(field.as_bytes())) {
            bail!(bad_line(header.line, damage::HOLE));
        }
        if header.is_row::<L>(&columns) {
            bail!(bad_line(header.line, no_header::<L>()));
        }
        if let Some(row) = above.iter().find(|row| row.holds_row::<L>(&columns)) {
            bail!(if row.line < header.line {
                bad_line(
                    row.line,
                    format!("this looks like {}, but the header is on line {}", L::ROW, header.line),
                )
            } else {
                bad_line(header.line, OPEN_QUOTE)
            });
        }
        Self::new(header, &header.fields, columns, layout)
    }

    fn by_position<L: Layout>(first_row: &[Candidate], layout: &L) -> Result<Self> {
        let mut columns = Columns::default();
        for part in (0..L::PARTS.len()).filter(|part| layout.is_needed(*part)) {
            columns[part] = Some(layout.position(part).map_err(BadInput)?);
        }
        let width = columns.iter().flatten().max().map_or(0, |last| last + 1);
        // Commas come last, as they may be decimal marks.
        let Some(row) =
            first_row.iter().rev().find(|row| row.fields.len() >= width && row.is_row::<L>(&columns))
        else {
            if first_row.iter().any(|row| row.is_open && row.holds_row::<L>(&columns)) {
                bail!(bad_line(first_row[0].line, OPEN_QUOTE));
            }
            let advice = "check the positions in --columns, or leave out --no-header if this is one";
            bail!(bad_line(first_row[0].line, format!("this is not {} in those columns; {advice}", L::ROW)));
        };
        let header = Self::new(row, &vec![String::new(); row.fields.len()], columns, layout)?;
        Ok(Self { named_width: width, ..header })
    }

    fn new<L: Layout>(
        line: &Candidate,
        headings: &[String],
        mut columns: Columns,
        layout: &L,
    ) -> Result<Self> {
        let Candidate { separator, padded, ref fields, .. } = *line;
        let named_width = fields.iter().rposition(|field| !field.is_empty()).map_or(0, |last| last + 1);
        if damage::holds_next_row(fields, columns.iter().flatten().max().map_or(0, |last| last + 1)) {
            bail!(bad_line(line.line, damage::UNKNOWN_ENDS));
        }
        layout.settle(&mut columns).map_err(|cause| bad_line(line.line, cause))?;
        Ok(Self {
            line: line.line,
            has_numbers: layout.has_header()
                && !line.counts_columns()
                && fields.iter().filter(|field| is_number(field)).count() >= L::NUMBERS.len(),
            separator,
            parts: L::PARTS,
            columns,
            unread: Unread::among(headings, line.line, &columns, layout)?,
            named_width,
            width: fields.len(),
            padded,
        })
    }
}

fn no_header<L: Layout>() -> String {
    format!("this looks like {}, so the file has no header; {}", L::ROW, L::WITHOUT_HEADER)
}

/// Describes the line that came closest to being a header.
fn not_found<L: Layout>(candidates: &[Candidate], layout: &L) -> anyhow::Error {
    let distance =
        |candidate: &&Candidate| (candidate.missing(layout).len(), usize::MAX - candidate.filled());
    let Some(closest) = candidates.iter().filter(|candidate| candidate.filled() > 0).min_by_key(distance)
    else {
        return BadInput(format!(
            "it is empty; {} file starts with a header such as {}",
            L::ROW,
            L::USUAL_HEADER
        ))
        .into();
    };
    if candidates
        .iter()
        .flat_map(|candidate| &candidate.fields)
        .any(|field| field.contains(|c: char| c < '\t'))
    {
        let advice = "give --compression gzip or zstd, unpack it, or save it from the spreadsheet as CSV. \
                      UTF-16 without a byte-order mark needs --encoding utf-16le or utf-16be";
        return BadInput(format!("it is not text; {advice}")).into();
    }
    if closest.fields.iter().filter(|field| is_number(field)).count() >= L::NUMBERS.len()
        && !closest.counts_columns()
    {
        return bad_line(closest.line, no_header::<L>());
    }
    let missing = closest.missing(layout);
    let wanted: Vec<_> = missing.iter().map(|part| format!("{:?}", layout.name(*part))).collect();
    let flag: Vec<_> = missing.iter().map(|part| format!("{}=NAME", L::PARTS[*part])).collect();
    let shown: Vec<_> = closest.fields.iter().take(30).map(|field| quoted(field)).collect();
    let (wanted, flag, shown) = (wanted.join(" or "), flag.join(","), shown.join(", "));
    let one = layout.other_remedy(&missing);
    let shown = tickproof_core::secret::hide_keys(&shown);
    bad_line(
        closest.line,
        format!("no column is named {wanted} among {shown}; {one}choose with --columns {flag}"),
    )
}
