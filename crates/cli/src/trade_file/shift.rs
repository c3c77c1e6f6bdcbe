//! Notices when the fields beyond a header may come from unquoted commas in numbers, and not from a comma that ends
//! each row.

use super::header::Header;
use super::layout::Layout;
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

/// Another price and quantity that the row gives, if neighbouring fields are joined into numbers.
pub fn other_reading<L: Layout>(record: &Record, header: &Header, layout: &L) -> Option<[String; 2]> {
    let fields = Vec::from_iter(record.fields().map(|field| String::from_utf8_lossy(field).into_owned()));
    let joins = MAX_JOINS.min(fields.len() - header.named_width);
    join(&fields, 0, joins, header, layout)
}

fn join<L: Layout>(
    fields: &[String],
    from: usize,
    joins: usize,
    header: &Header,
    layout: &L,
) -> Option<[String; 2]> {
    let last = L::SIGNED.into_iter().filter_map(|part| header.columns[part]).max().filter(|_| joins > 0)?;
    (from..=last).find_map(|at| {
        let number = format!("{},{}", fields[at], fields.get(at + 1).filter(|next| !next.is_empty())?);
        if fields[at].trim().is_empty() || !is_number(number.trim()) {
            return None;
        }
        let joined = [&fields[..at], &[number], &fields[at + 2..]].concat();
        as_row(&joined, header, layout).or_else(|| join(&joined, at, joins - 1, header, layout))
    })
}

fn as_row<L: Layout>(fields: &[String], header: &Header, layout: &L) -> Option<[String; 2]> {
    let text = |part: usize| header.columns[part].map_or("", |column| unpadded(&fields[column]));
    let mut notation = layout.text().decimal.map(Notation::told).unwrap_or_default();
    let mut reads =
        |text| matches!(notation.read(text, true, &mut String::new()), Ok(_) | Err(Problem::Ambiguous));
    let numbers = L::SIGNED.map(text);
    let is_sound = numbers.into_iter().all(|number| !number.is_empty() && reads(number));
    (is_sound && layout.could_be_row(text)).then(|| numbers.map(String::from))
}
