//! Results as CSV.

use tickproof_client::{Answer, Content, Query, Sources, Trade, Value};
use tickproof_json::{is_harmless, write_decimal, write_integer};
use tickproof_session::harmless;

use crate::failure::Failure;

const TRADE_COLUMNS: [&str; 8] = ["seq", "time_ns", "symbol", "price", "qty", "side", "kind", "ref"];
const HEADER_END: &str = "epoch,end_ns,fresh,fresh_until_ns,sources\n";

/// Refuses a query that would give two columns one name. A spreadsheet ignores letter case.
pub(crate) fn check_names(query: &Query) -> Result<(), Failure> {
    let is_taken = |name: &str| HEADER_END.trim_end().split(',').any(|own| own.eq_ignore_ascii_case(name));
    match query.names().into_iter().find(|name| is_taken(name)) {
        Some(name) => {
            Err(Failure::bad(format!("CSV has its own column {name}; choose another name after AS")))
        }
        None => Ok(()),
    }
}

/// Appends a line for each row or trade of a whole result, after the header if `out` is empty.
pub(crate) fn write(out: &mut Vec<u8>, answer: &Answer, fresh_until_ns: Option<u64>) {
    let fresh = fresh_until_ns.map_or("false,".into(), |until_ns| format!("true,{until_ns}"));
    let sources = answer.sources().map_or("", Sources::name);
    let end = format!("{},{},{fresh},{sources}\n", answer.epoch(), answer.end_ns());
    match answer.content() {
        Content::Rows(rows) => {
            if out.is_empty() {
                write_line(out, rows.names().map(Value::Symbol), HEADER_END);
            }
            rows.iter().for_each(|row| write_line(out, row.cells().map(|(_, value)| value), &end));
        }
        Content::Trades(change) => {
            if out.is_empty() {
                write_line(out, TRADE_COLUMNS.map(Value::Symbol), HEADER_END);
            }
            change.added.iter().for_each(|trade| write_line(out, cells(trade), &end));
        }
    }
}

fn cells(trade: &Trade) -> [Value<'_>; TRADE_COLUMNS.len()] {
    [
        Value::Count(trade.seq.0),
        Value::Count(trade.time_ns),
        Value::Symbol(&trade.symbol),
        Value::Decimal(trade.price.into()),
        Value::Decimal(trade.qty.into()),
        trade.side.name().map_or(Value::Null, Value::Symbol),
        Value::Symbol(trade.kind.name()),
        Value::Symbol(&trade.reference),
    ]
}

fn write_line<'a>(out: &mut Vec<u8>, cells: impl IntoIterator<Item = Value<'a>>, end: &str) {
    for cell in cells {
        match cell {
            Value::Null => {}
            Value::Symbol(text) => write_text(out, text),
            Value::Count(count) => write_integer(out, count),
            Value::Decimal(decimal) => write_decimal(out, decimal),
        }
        out.push(b',');
    }
    out.extend_from_slice(end.as_bytes());
}

/// A publisher chooses symbols and references, and neither a spreadsheet nor a terminal may obey them.
fn write_text(out: &mut Vec<u8>, text: &str) {
    let is_plain = |it| is_harmless(it) && !matches!(it, ',' | ';' | '"');
    if !needs_guard(text) && text.chars().all(is_plain) {
        return out.extend_from_slice(text.as_bytes());
    }
    // In much of Europe a spreadsheet starts a cell at each semicolon, and then overlooks our quotes.
    let guarded = |part| format!("{}{}", if needs_guard(part) { "'" } else { "" }, harmless(part));
    let text = Vec::from_iter(text.split(';').map(guarded)).join(";");
    out.extend(format!("\"{}\"", text.replace('"', "\"\"")).bytes());
}

/// Text that starts with the guard gets another, so that it stays apart from the text that was given one.
fn needs_guard(text: &str) -> bool {
    text.trim_start().starts_with(['=', '+', '-', '@', '"', '\''])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cell_starts_a_formula_whichever_separator_a_spreadsheet_expects() {
        for (text, cell) in [
            ("BRK-B", "BRK-B"),
            ("=1", r#""'=1""#),
            ("'=1", r#""''=1""#),
            ("a;=1+1;b", r#""a;'=1+1;b""#),
            (r#"a;"=1"#, r#""a;'""=1""#),
        ] {
            let mut out = Vec::new();
            write_text(&mut out, text);
            assert_eq!(String::from_utf8(out).unwrap(), cell);
        }
    }
}
