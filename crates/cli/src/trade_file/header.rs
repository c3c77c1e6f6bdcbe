//! Finds the header below any title, and with it the separator and the columns.

use std::str::FromStr;

use anyhow::{Result, bail};

use super::records::{Lines, Record};
use super::{bad_line, unpadded};
use crate::exit::BadInput;

/// How far down a header is looked for.
const MAX_TITLE_LINES: usize = 100;
const SEPARATORS: [u8; 4] = *b",;\t|";

/// The parts of a trade. The first three are required.
pub const PARTS: [&str; 5] = ["symbol", "price", "qty", "side", "ref"];
const REQUIRED: usize = 3;

/// `--columns`: for each of [`PARTS`], the column's name if it has another. An empty name is no column.
#[derive(Clone, Debug, Default)]
pub struct ColumnNames([Option<String>; 5]);

impl FromStr for ColumnNames {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut names = Self::default();
        for pair in text.split(',') {
            let (part, name) = pair.split_once('=').ok_or("expected pairs such as symbol=Ticker,qty=Size")?;
            let index = PARTS.iter().position(|known| part.trim().eq_ignore_ascii_case(known));
            let index = index.ok_or_else(|| format!("{part:?} is none of {}", PARTS.join(", ")))?;
            if index < REQUIRED && name.trim().is_empty() {
                return Err(format!("{part} needs a column"));
            }
            if names.0[index].replace(name.trim().into()).is_some() {
                return Err(format!("{part} is given twice"));
            }
        }
        Ok(names)
    }
}

impl ColumnNames {
    fn name(&self, part: usize) -> &str {
        self.0[part].as_deref().unwrap_or(PARTS[part])
    }

    /// Where `part` is among the `titles` of a line.
    fn places(&self, part: usize, titles: &[String]) -> Vec<usize> {
        let name = self.name(part).to_lowercase();
        (0..titles.len()).filter(|at| !name.is_empty() && titles[*at].to_lowercase() == name).collect()
    }

    /// The parts that need a column, and have none among `titles`.
    fn missing(&self, titles: &[String]) -> Vec<usize> {
        let needed =
            |part: &usize| *part < REQUIRED || self.0[*part].as_ref().is_some_and(|name| !name.is_empty());
        (0..PARTS.len()).filter(needed).filter(|part| self.places(*part, titles).is_empty()).collect()
    }
}

pub struct Header {
    pub separator: u8,
    /// For each of [`PARTS`], its field.
    pub columns: [Option<usize>; 5],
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
    titles: Vec<String>,
    padded: bool,
}

impl Header {
    /// Reads up to and including the header.
    pub fn find(lines: &mut Lines, names: &ColumnNames) -> Result<Self> {
        let mut records = SEPARATORS.map(Record::new);
        let (mut line, mut above) = (Vec::new(), Vec::new());
        while lines.number < MAX_TITLE_LINES as u64 && lines.next(&mut line)? {
            for record in &mut records {
                record.split(&mut line, None)?;
                let titles = record.fields().map(|field| unpadded(&String::from_utf8_lossy(field)).into());
                let candidate = Candidate {
                    line: lines.number,
                    separator: record.separator(),
                    titles: titles.collect(),
                    padded: record.fields().any(|field| field.starts_with(b" ")),
                };
                if names.missing(&candidate.titles).is_empty() {
                    return Self::from_candidate(&candidate, &above, names);
                }
                above.push(candidate);
            }
        }
        Err(not_found(&above, names))
    }

    fn from_candidate(header: &Candidate, above: &[Candidate], names: &ColumnNames) -> Result<Self> {
        let Candidate { line, separator, ref titles, padded } = *header;
        let mut columns = [None; 5];
        for (part, column) in columns.iter_mut().enumerate() {
            let places = names.places(part, titles);
            if places.len() > 1 {
                return Err(bad_line(
                    line,
                    format!("two columns are named {:?}; rename one", names.name(part)),
                ));
            }
            *column = places.first().copied();
        }
        let numeric = |text: &str| text.replace(',', ".").parse::<f64>().is_ok();
        for row in above.iter().filter(|row| row.separator == separator && row.titles.len() == titles.len()) {
            if columns[1..REQUIRED].iter().flatten().all(|column| numeric(&row.titles[*column])) {
                bail!(bad_line(
                    row.line,
                    format!("this looks like a trade, but the header is on line {line}")
                ));
            }
        }
        let named_width = titles.iter().rposition(|title| !title.is_empty()).map_or(0, |last| last + 1);
        Ok(Self { separator, columns, named_width, width: titles.len(), padded })
    }
}

/// Describes the line that came closest to being a header.
fn not_found(candidates: &[Candidate], names: &ColumnNames) -> anyhow::Error {
    let filled = |candidate: &Candidate| candidate.titles.iter().filter(|title| !title.is_empty()).count();
    let distance =
        |candidate: &&Candidate| (names.missing(&candidate.titles).len(), usize::MAX - filled(candidate));
    let Some(closest) = candidates.iter().filter(|candidate| filled(candidate) > 0).min_by_key(distance)
    else {
        return BadInput("it is empty; a trade file starts with a header such as symbol,price,qty".into())
            .into();
    };
    if candidates[0].titles.iter().any(|title| title.contains(|c: char| c < '\t')) {
        return BadInput("it is not text; unpack it, or save it from the spreadsheet as CSV".into()).into();
    }
    let missing = names.missing(&closest.titles);
    let wanted: Vec<_> = missing.iter().map(|part| format!("{:?}", names.name(*part))).collect();
    let flag: Vec<_> = missing.iter().map(|part| format!("{}=NAME", PARTS[*part])).collect();
    let shown: Vec<_> = closest.titles.iter().take(30).map(|title| super::quoted(title)).collect();
    let (wanted, flag, shown) = (wanted.join(" or "), flag.join(","), shown.join(", "));
    bad_line(closest.line, format!("no column is named {wanted} among {shown}; choose with --columns {flag}"))
}
