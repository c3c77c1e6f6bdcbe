//! Notices when the fields beyond a header may come from unquoted commas in numbers, and not from a comma that ends
//! each row.

use super::format::Format;
use super::header::Header;
use super::numbers::{Notation, Problem, is_number};
use super::records::Record;
use super::unpadded;

/// As many as `1,234,567` and `1,000` have together.
const MAX_JOINS: usize = 3;

/// Whether the row has more fields than the header accounts for.
pub fn has_surplus(record: &Record, header: &Header) -> bool {
    let is_filled = |field: &[u8]| !field.trim_ascii().is_empty();
    header.separator == b','
        && (record.width() > header.width || record.fields().skip(header.named_width).any(is_filled))
}

/// The price and quantity of another trade that the row gives, if neighbouring fields are joined into numbers.
pub fn other_reading(record: &Record, header: &Header, format: &Format) -> Option<[String; 2]> {
    let fields = Vec::from_iter(record.fields().map(|field| String::from_utf8_lossy(field).into_owned()));
    let joins = MAX_JOINS.min(fields.len() - header.named_width);
    join(&fields, 0, joins, header, format)
}

fn join(
    fields: &[String],
    from: usize,
    joins: usize,
    header: &Header,
    format: &Format,
) -> Option<[String; 2]> {
    let last = header.columns[1].max(header.columns[2]).filter(|_| joins > 0)?;
    (from..=last).find_map(|at| {
        let number = format!("{},{}", fields[at], fields.get(at + 1).filter(|next| !next.is_empty())?);
        if fields[at].trim().is_empty() || !is_number(number.trim()) {
            return None;
        }
        let joined = [&fields[..at], &[number], &fields[at + 2..]].concat();
        as_trade(&joined, header, format).or_else(|| join(&joined, at, joins - 1, header, format))
    })
}

fn as_trade(fields: &[String], header: &Header, format: &Format) -> Option<[String; 2]> {
    let text = |part: usize| header.columns[part].map_or("", |column| unpadded(&fields[column]));
    let mut notation = format.decimal.map(Notation::told).unwrap_or_default();
    let mut reads =
        |text| matches!(notation.read(text, true, &mut String::new()), Ok(_) | Err(Problem::Ambiguous));
    let is_sound = !text(1).is_empty() && !text(2).is_empty() && reads(text(1)) && reads(text(2));
    (is_sound && format.sides.side(text(3)).is_some()).then(|| [text(1).into(), text(2).into()])
}
