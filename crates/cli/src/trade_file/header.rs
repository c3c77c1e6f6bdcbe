//! Finds the header below any title, and with it the separator and the columns.

use anyhow::{Result, bail};

use super::format::{Format, PARTS};
use super::numbers::is_number;
use super::records::{Lines, Record};
use super::{bad_line, quoted, unpadded};
use crate::exit::{BadInput, UnendedLine};

/// How far down a header is looked for.
const MAX_TITLE_LINES: u64 = 100;
const SEPARATORS: [u8; 4] = *b",;\t|";

/// Places among [`PARTS`].
const SYMBOL: usize = 0;
const NUMBERS: [usize; 2] = [1, 2];

const NO_HEADER: &str = "this looks like a trade, so the file has no header; give --no-header, and the \
                         columns' positions as in --columns symbol=1,price=2,qty=3";

pub struct Header {
    pub separator: u8,
    /// For each of [`PARTS`], its field.
    pub columns: [Option<usize>; 5],
    /// The other fields, as they are to be shown.
    pub ignored: Vec<String>,
    /// The fields up to the last one that has a name.
    pub named_width: usize,
    pub width: usize,
    /// Whether separators are followed by spaces, which are then layout and no part of a ref.
    pub padded: bool,
}

/// One way to split one line.
struct Candidate {
    line: u64,
    separator: u8,
    fields: Vec<String>,
    padded: bool,
}

impl Candidate {
    fn all(line: &mut Vec<u8>, number: u64) -> Result<Vec<Self>> {
        let split = |separator: u8| {
            let mut record = Record::new(separator);
            record.split(line, None)?;
            let fields = record.fields().map(|field| unpadded(&String::from_utf8_lossy(field)).into());
            let padded = record.fields().any(|field| field.starts_with(b" "));
            Ok(Self { line: number, separator, fields: fields.collect(), padded })
        };
        SEPARATORS.into_iter().map(split).collect()
    }

    fn filled(&self) -> usize {
        self.fields.iter().filter(|field| !field.is_empty()).count()
    }

    /// Whether it is `0,1,2…`, the header that a table without column names is saved with.
    fn counts_columns(&self) -> bool {
        let filled = self.fields.iter().filter(|field| !field.is_empty());
        self.filled() > 2 && filled.enumerate().all(|(at, field)| *field == at.to_string())
    }

    fn is_trade(&self, columns: &[Option<usize>; 5]) -> bool {
        let field = |part: usize| columns[part].and_then(|column| self.fields.get(column));
        NUMBERS.into_iter().all(|part| field(part).is_some_and(|text| is_number(text)))
            && !self.counts_columns()
    }

    /// Where the column for `part` is, if this is the header.
    fn places(&self, part: usize, format: &Format) -> Vec<usize> {
        let name = name(part, format).to_lowercase();
        (0..self.fields.len())
            .filter(|at| !name.is_empty() && self.fields[*at].to_lowercase() == name)
            .collect()
    }

    /// The parts that need a column, and have none if this is the header.
    fn missing(&self, format: &Format) -> Vec<usize> {
        (0..PARTS.len())
            .filter(|part| is_needed(*part, format) && self.places(*part, format).is_empty())
            .collect()
    }
}

fn name(part: usize, format: &Format) -> &str {
    format.columns.0[part].as_deref().unwrap_or(PARTS[part])
}

fn is_needed(part: usize, format: &Format) -> bool {
    NUMBERS.contains(&part)
        || part == SYMBOL && format.symbol.is_none()
        || format.columns.0[part].as_ref().is_some_and(|name| !name.is_empty())
}

impl Header {
    /// Reads up to and including the header, if there is one.
    pub fn find(lines: &mut Lines, format: &Format) -> Result<Self> {
        let (mut line, mut above) = (Vec::new(), Vec::new());
        while lines.number < MAX_TITLE_LINES && lines.next(&mut line)? {
            let candidates = Candidate::all(&mut line, lines.number)?;
            if format.no_header && candidates.iter().all(|candidate| candidate.filled() > 0) {
                lines.again = Some(line);
                return Self::by_position(&candidates, format);
            }
            for candidate in candidates {
                if candidate.missing(format).is_empty() {
                    return Self::by_name(&candidate, &above, format);
                }
                above.push(candidate);
            }
        }
        match lines.unended {
            Some(1) => Err(UnendedLine(1).into()),
            _ => Err(not_found(&above, format)),
        }
    }

    fn by_name(header: &Candidate, above: &[Candidate], format: &Format) -> Result<Self> {
        let mut columns = [None; 5];
        for (part, column) in columns.iter_mut().enumerate() {
            let places = header.places(part, format);
            if places.len() > 1 {
                bail!(bad_line(
                    header.line,
                    format!("two columns are named {:?}; rename one", name(part, format))
                ));
            }
            *column = places.first().copied();
        }
        if header.is_trade(&columns) {
            bail!(bad_line(header.line, NO_HEADER));
        }
        let alike =
            |row: &&Candidate| row.separator == header.separator && row.fields.len() == header.fields.len();
        if let Some(row) = above.iter().filter(alike).find(|row| row.is_trade(&columns)) {
            bail!(bad_line(
                row.line,
                format!("this looks like a trade, but the header is on line {}", header.line)
            ));
        }
        Self::new(header, columns, format, |at| quoted(&header.fields[at]))
    }

    fn by_position(first_row: &[Candidate], format: &Format) -> Result<Self> {
        let mut columns = [None; 5];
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
            let advice = "check the positions in --columns, or leave out --no-header if this is one";
            bail!(bad_line(first_row[0].line, format!("this is not a trade in those columns; {advice}")));
        };
        let header = Self::new(row, columns, format, |at| (at + 1).to_string())?;
        Ok(Self { named_width: width, ..header })
    }

    fn new(
        line: &Candidate,
        columns: [Option<usize>; 5],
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
        let ignored = (0..named_width).filter(|at| !columns.contains(&Some(*at))).map(show).collect();
        Ok(Self { separator, columns, ignored, named_width, width: fields.len(), padded })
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
        let advice = "give --compression gzip or zstd, unpack it, or save it from the spreadsheet as CSV";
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
    bad_line(
        closest.line,
        format!("no column is named {wanted} among {shown}; {one}choose with --columns {flag}"),
    )
}
