//! Finds the header below any title, and with it the separator and the columns.

use anyhow::{Result, bail};

use super::format::{ACTION, Format, KIND, NUMBERS, PARTS, SYMBOL};
use super::numbers::is_number;
use super::records::{Lines, Record};
use super::{OPEN_QUOTE, bad_line, quoted, unpadded};
use crate::exit::BadInput;

/// How far down a header is looked for.
const MAX_TITLE_LINES: u64 = 100;
/// How long a header of several lines may be.
const MAX_HEADING_BYTES: usize = 1 << 16;
pub const SEPARATORS: [u8; 4] = *b",;\t|";

/// For each of [`PARTS`], its field.
type Columns = [Option<usize>; PARTS.len()];

const NO_HEADER: &str = "this looks like a trade, so the file has no header; give --no-header, and the \
                         columns' positions as in --columns symbol=1,price=2,qty=3";

pub struct Header {
    pub separator: u8,
    pub columns: Columns,
    /// The fields that say whether a row is a new trade.
    pub actions: Vec<usize>,
    /// The other fields, as they are to be shown.
    pub ignored: Vec<String>,
    /// The fields up to the last one that has a name.
    pub named_width: usize,
    pub width: usize,
    /// Whether separators are followed by spaces, which are then layout and no part of a ref.
    pub padded: bool,
    /// The lines above it.
    pub title: Vec<u8>,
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

    /// Whether it has a trade, perhaps behind a stray quote.
    fn holds_trade(&self, columns: &Columns) -> bool {
        let bare = self.text.iter().copied().filter(|byte| *byte != b'"').collect();
        self.is_trade(columns)
            || self.is_open
                && Self::new(bare, self.line, self.separator).is_ok_and(|bare| bare.is_trade(columns))
    }

    fn filled(&self) -> usize {
        self.fields.iter().filter(|field| !field.is_empty()).count()
    }

    /// Whether it is `0,1,2…`, the header that a table without column names is saved with.
    fn counts_columns(&self) -> bool {
        let filled = self.fields.iter().filter(|field| !field.is_empty());
        self.filled() > 2 && filled.enumerate().all(|(at, field)| *field == at.to_string())
    }

    fn is_trade(&self, columns: &Columns) -> bool {
        let field = |part: usize| columns[part].and_then(|column| self.fields.get(column));
        NUMBERS.into_iter().all(|part| field(part).is_some_and(|text| is_number(text)))
            && !self.counts_columns()
    }

    /// Where the column for `part` is, if this is the header.
    fn places(&self, part: usize, format: &Format) -> Vec<usize> {
        let name = name(part, format);
        let named = |is_named: &dyn Fn(&str) -> bool| {
            Vec::from_iter(
                (0..self.fields.len()).filter(|at| !name.is_empty() && is_named(&self.fields[*at])),
            )
        };
        // Case tells columns apart only in a name that the user has spelt.
        let exact = named(&|field| format.columns.0[part].is_some() && field == name);
        if exact.is_empty() { named(&|field| field.to_lowercase() == name.to_lowercase()) } else { exact }
    }

    /// The parts that need a column, and have none if this is the header.
    fn missing(&self, format: &Format) -> Vec<usize> {
        (0..PARTS.len())
            .filter(|part| is_needed(*part, format) && self.places(*part, format).is_empty())
            .collect()
    }
}

fn name(part: usize, format: &Format) -> &str {
    format.columns.0[part].as_deref().unwrap_or(if part == KIND { "" } else { PARTS[part] })
}

fn is_needed(part: usize, format: &Format) -> bool {
    NUMBERS.contains(&part)
        || part == SYMBOL && format.symbol.is_none()
        || format.columns.0[part].as_ref().is_some_and(|name| !name.is_empty())
}

impl Header {
    /// Reads up to and including the header, if there is one.
    pub fn find(lines: &mut Lines, format: &Format) -> Result<Self> {
        if format.kinds.is_some() && !format.has_kinds() {
            bail!(BadInput("--kinds needs the column that it reads, as in --columns kind=COND".into()));
        }
        let (mut line, mut above, mut open) = (Vec::new(), Vec::new(), Vec::<Candidate>::new());
        while lines.number < MAX_TITLE_LINES && lines.next(&mut line)? {
            let alone = Candidate::all(&line, lines.number)?;
            if format.no_header && !alone.iter().any(Candidate::is_blank) {
                lines.again = Some(line);
                return Self::by_position(&alone, format);
            }
            let go_on = |start: Candidate| {
                Candidate::new([&start.text[..], &line].concat(), start.line, start.separator)
            };
            let joined: Vec<_> = open.drain(..).map(go_on).collect::<Result<_>>()?;
            let mut candidates = joined.iter().chain(&alone);
            if let Some(header) = candidates.find(|it| !it.is_open && it.missing(format).is_empty()) {
                if header.line < lines.number {
                    above.extend(alone.iter().cloned());
                }
                return Self::by_name(header, &above, format);
            }
            open.extend(joined.into_iter().filter(|it| it.is_open && it.text.len() < MAX_HEADING_BYTES));
            open.extend(alone.iter().filter(|it| it.is_open).cloned());
            above.extend(alone);
        }
        if let Some(header) = above.iter().find(|it| it.is_open && it.missing(format).is_empty()) {
            bail!(bad_line(header.line, OPEN_QUOTE));
        }
        Err(not_found(&above, format))
    }

    fn by_name(header: &Candidate, above: &[Candidate], format: &Format) -> Result<Self> {
        let mut columns = [None; PARTS.len()];
        for (part, column) in columns.iter_mut().enumerate() {
            let places = header.places(part, format);
            if places.len() > 1 {
                bail!(bad_line(
                    header.line,
                    format!(
                        "two columns are named {:?}; rename one, or give its exact spelling with --columns {}=NAME",
                        name(part, format),
                        PARTS[part]
                    )
                ));
            }
            *column = places.first().copied();
        }
        if header.is_trade(&columns) {
            bail!(bad_line(header.line, NO_HEADER));
        }
        if let Some(row) = above.iter().find(|row| row.holds_trade(&columns)) {
            bail!(if row.line < header.line {
                bad_line(
                    row.line,
                    format!("this looks like a trade, but the header is on line {}", header.line),
                )
            } else {
                bad_line(header.line, OPEN_QUOTE)
            });
        }
        let title = above.iter().filter(|row| row.line < header.line && row.separator == header.separator);
        let title = title.flat_map(|row| row.fields.concat().into_bytes()).collect();
        Ok(Self { title, ..Self::new(header, columns, format, |at| quoted(&header.fields[at]))? })
    }

    fn by_position(first_row: &[Candidate], format: &Format) -> Result<Self> {
        let mut columns = [None; PARTS.len()];
        let unnamed = format.columns.0.iter().all(Option::is_none) && format.symbol.is_none();
        for part in (0..PARTS.len()).filter(|part| is_needed(*part, format)) {
            let position = if unnamed { Some(part + 1) } else { name(part, format).parse().ok() };
            let Some(column) = position.and_then(|position: usize| position.checked_sub(1)) else {
                let or = if part == SYMBOL { ", or --symbol NAME" } else { "" };
                bail!(BadInput(format!(
                    "--no-header needs --columns {}=POSITION, counted from 1{or}",
                    PARTS[part]
                )));
            };
            columns[part] = Some(column);
        }
        let width = columns.iter().flatten().max().map_or(0, |last| last + 1);
        // Commas come last, as they may be decimal marks.
        let Some(row) =
            first_row.iter().rev().find(|row| row.fields.len() >= width && row.is_trade(&columns))
        else {
            if first_row.iter().any(|row| row.is_open && row.holds_trade(&columns)) {
                bail!(bad_line(first_row[0].line, OPEN_QUOTE));
            }
            let advice = "check the positions in --columns, or leave out --no-header if this is one";
            bail!(bad_line(first_row[0].line, format!("this is not a trade in those columns; {advice}")));
        };
        let header = Self::new(row, columns, format, |at| (at + 1).to_string())?;
        Ok(Self { named_width: width, ..header })
    }

    fn new(
        line: &Candidate,
        columns: Columns,
        format: &Format,
        show: impl Fn(usize) -> String,
    ) -> Result<Self> {
        if format.symbol.is_some() && columns[SYMBOL].is_some() {
            bail!(bad_line(
                line.line,
                "it has a symbol column; leave out --symbol, or add --columns symbol="
            ));
        }
        let Candidate { separator, padded, ref fields, .. } = *line;
        let named_width = fields.iter().rposition(|field| !field.is_empty()).map_or(0, |last| last + 1);
        // No flag gets a column of this name ignored, but it may hold a part of the trade, such as its side.
        let is_action = |at: &usize| {
            fields[*at].eq_ignore_ascii_case(PARTS[ACTION]) && !columns[..ACTION].contains(&Some(*at))
                || is_needed(ACTION, format) && columns[ACTION] == Some(*at)
        };
        let actions = Vec::from_iter((0..fields.len()).filter(is_action));
        let is_ignored = |at: &usize| !columns.contains(&Some(*at)) && !actions.contains(at);
        let ignored = (0..named_width).filter(is_ignored).map(show).collect();
        Ok(Self {
            separator,
            columns,
            actions,
            ignored,
            named_width,
            width: fields.len(),
            padded,
            title: Vec::new(),
        })
    }
}

/// Describes the line that came closest to being a header.
fn not_found(candidates: &[Candidate], format: &Format) -> anyhow::Error {
    let distance =
        |candidate: &&Candidate| (candidate.missing(format).len(), usize::MAX - candidate.filled());
    let Some(closest) = candidates.iter().filter(|candidate| candidate.filled() > 0).min_by_key(distance)
    else {
        return BadInput("it is empty; a trade file starts with a header such as symbol,price,qty".into())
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
    if closest.fields.iter().filter(|field| is_number(field)).count() >= NUMBERS.len()
        && !closest.counts_columns()
    {
        return bad_line(closest.line, NO_HEADER);
    }
    let missing = closest.missing(format);
    let wanted: Vec<_> = missing.iter().map(|part| format!("{:?}", name(*part, format))).collect();
    let flag: Vec<_> = missing.iter().map(|part| format!("{}=NAME", PARTS[*part])).collect();
    let shown: Vec<_> = closest.fields.iter().take(30).map(|field| quoted(field)).collect();
    let (wanted, flag, shown) = (wanted.join(" or "), flag.join(","), shown.join(", "));
    let one = if missing.contains(&SYMBOL) {
        "give a file of one symbol --symbol NAME, and otherwise "
    } else {
        ""
    };
    let shown = tickproof_core::secret::hide_keys(&shown);
    bad_line(
        closest.line,
        format!("no column is named {wanted} among {shown}; {one}choose with --columns {flag}"),
    )
}
