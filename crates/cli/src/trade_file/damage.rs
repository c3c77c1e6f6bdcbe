//! Notices text that would read as fewer rows than its writer wrote.

use tickproof_core::MAX_SYMBOL_BYTES;

use super::numbers::is_number;
use super::records::Record;

pub const HOLE: &str = "it has NUL bytes in the place of text, as a power cut or a write over NFS can leave, so rows may be \
    missing here; get a whole copy of the file. If you know that the NULs only pad its fields, remove them with tr -d '\\0'";

pub const UNKNOWN_ENDS: &str =
    "this line seems to hold more rows, with line ends other than LF, CRLF or CR; convert those to LF";

/// What other systems end lines or records with, and the escapes that a program may have failed to expand.
const FOREIGN_ENDS: [&str; 9] =
    ["\u{85}", "\u{2028}", "\u{2029}", "\u{1e}", "\u{b}", "\u{c}", "\0", "\\n", "\\r"];

/// Whether any NULs in a field fill its end.
pub fn is_padded(field: &[u8]) -> bool {
    memchr::memchr(0, field).is_none_or(|first| field[first..].iter().all(|byte| *byte == 0))
}

/// Whether a field has no NULs, or is short and padded with them.
pub fn is_plain(field: &[u8]) -> bool {
    !field.contains(&0) || field.len() <= MAX_SYMBOL_BYTES && is_padded(field)
}

/// The fields whose NULs may stand for lost text. Only padding to a column's fixed width explains them, since a hole that
/// swallows a line end makes its field longer.
pub fn doubtful_fields(record: &Record, is_ended: bool) -> impl Iterator<Item = usize> {
    let width = if record.contains(0) { record.width() } else { 0 };
    (0..width).filter(move |at| {
        let field = record.field(*at);
        !is_plain(field)
            || *at == 0 && field.starts_with(&[0])
            || !is_ended && at + 1 == width && field.ends_with(&[0])
    })
}

/// Whether a first line goes on, after a foreign line end, with a row of `width` fields.
pub fn holds_next_row(fields: &[String], width: usize) -> bool {
    let ended = fields.iter().position(|field| FOREIGN_ENDS.iter().any(|end| field.contains(end)));
    ended.is_some_and(|at| {
        at + 1 >= width && fields.len() - at >= width && fields[at + 1..].iter().any(|field| is_number(field))
    })
}

/// Whether a quote in `line` was escaped with a backslash, and the parser has made `field` of it.
pub fn has_escaped_quote(line: &[u8], field: &str) -> bool {
    field.ends_with('"')
        && field.contains('\\')
        && !field.contains("\\\"")
        && memchr::memmem::find(line, b"\\\"").is_some()
}
