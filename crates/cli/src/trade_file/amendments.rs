//! Reads and writes files of busts and corrections.

use std::io::{self, BufWriter, Cursor, Write};
use std::sync::Arc;

use anyhow::{Result, bail};
use tickproof_core::{Price, Qty, Seq};
use tickproof_publisher::{Amendment, AmendmentByRef, MAX_AMENDMENTS, Sought};
use tickproof_session::First;

use super::format::{Text, column_names};
use super::header::Header;
use super::layout::Layout;
use super::numbers::is_number;
use super::table::Table;
use super::writer::write_text;
use super::{bad_line, quoted, unpadded};

/// [`Amendment::COLUMNS`], and the two that name a trade under `--by-ref`.
const PARTS: [&str; 11] =
    ["action", "seq", "symbol", "was_price", "was_qty", "price", "qty", "id", "was_time_ns", "ref", "time"];

/// Places among [`PARTS`].
const ACTION: usize = 0;
const SEQ: usize = 1;
const SYMBOL: usize = 2;
const WAS: [usize; 2] = [3, 4];
const NOW: [usize; 2] = [5, 6];
const ID: usize = 7;
const TIME: usize = 8;
const REQUIRED: [usize; 6] = [ACTION, SEQ, TIME, SYMBOL, WAS[0], WAS[1]];
const REF: usize = 9;
const NEAR: usize = 10;
const REQUIRED_BY_REF: [usize; 4] = [ACTION, SYMBOL, REF, NEAR];

type ColumnNames = [Option<String>; PARTS.len()];

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct Format {
    /// Rows name their trades by symbol, ref and a time that is right to a minute, in place of seq and was_time_ns. A
    /// bust then needs no was_price or was_qty
    #[arg(long, requires = "to")]
    pub by_ref: bool,
    /// The header's names for action, seq, symbol, was_price, was_qty, price, qty, id, was_time_ns, ref and time, where they
    /// differ
    #[arg(long, value_name = "seq=A,was_price=B,...", default_value = "", hide_default_value = true)]
    #[arg(value_parser = |text: &str| column_names(text, PARTS, &[]))]
    columns: ColumnNames,
    #[command(flatten)]
    pub text: Text,
}

impl Layout for Format {
    const ROW: &str = "an amendment";
    const PARTS: &[&str] = &PARTS;
    const NUMBERS: [usize; 2] = WAS;
    const SIGNED: [usize; 2] = NOW;
    const USUAL_HEADER: &str = "action,seq,symbol,was_price,was_qty,price,qty,was_time_ns";
    const WITHOUT_HEADER: &str = "add one, such as action,seq,symbol,was_price,was_qty,price,qty,was_time_ns";
    const UNREAD: &str =
        "If one holds a part of an amendment, name it, as in --columns price=NewPrice. If none does";

    fn text(&self) -> &Text {
        &self.text
    }

    fn given_name(&self, part: usize) -> Option<&str> {
        let unused = if self.by_ref { [SEQ, TIME] } else { [REF, NEAR] };
        if unused.contains(&part) { Some("") } else { self.columns[part].as_deref() }
    }

    fn is_required(&self, part: usize) -> bool {
        if self.by_ref { REQUIRED_BY_REF.contains(&part) } else { REQUIRED.contains(&part) }
    }

    fn left_out(&self) -> impl Iterator<Item = &str> {
        PARTS
            .into_iter()
            .zip(&self.columns)
            .filter(|(_, name)| name.as_deref() == Some(""))
            .map(|(part, _)| part)
    }

    fn other_remedy(&self, missing: &[usize]) -> &'static str {
        match missing.contains(&TIME) {
            true if missing.contains(&SEQ) => {
                "give --by-ref if the rows have the trades' refs and times, or "
            }
            true => {
                "add was_time_ns, with the time_ns of the acknowledgement or result that gave you the seq, or "
            }
            false => "",
        }
    }

    /// The exchange compares the time, the symbol and the old values with the trade, so it finds a cut in one of those.
    /// A ref that is cut may be another trade's.
    fn is_whole(&self, header: &Header, last: usize, word: &str, is_quoted: bool) -> bool {
        let holds = |part: usize| header.columns[part] == Some(last);
        let may_go_on = self.by_ref || holds(ID) || holds(TIME) && word.is_empty();
        !may_go_on && (is_quoted || word.is_empty() || ![SEQ, NOW[0], NOW[1]].into_iter().any(holds))
    }

    fn could_be_row<'a>(&self, text: impl Fn(usize) -> &'a str) -> bool {
        self.by_ref || [SEQ, WAS[0], WAS[1]].into_iter().all(|part| is_number(text(part)))
    }
}

/// What a file holds.
pub struct Contents<R> {
    pub rows: Vec<R>,
    /// The line on which each row starts.
    pub lines: Vec<u64>,
}

/// Reads the rest of the table's present line.
pub type ReadRow<R> = fn(&mut Table, u64, &Text) -> Result<R>;

/// Reads a whole file. Any row can settle an ambiguous one, not only those above.
pub fn read<R>(bytes: &Arc<[u8]>, format: &Format, read_row: ReadRow<R>) -> Result<Contents<R>> {
    let open = || {
        let mut lines = format.text.lines(Cursor::new(bytes.clone()))?;
        Header::find(&mut lines, format).map(|header| Table::new(lines, header, format))
    };
    let (mut first, mut second) = (open()?, open()?);
    read_rows(&mut first, format, read_row, true)?;
    second.learnt = first.learnt;
    if let Some(line) = first.learnt.unended {
        bail!(bad_line(line, "it has no line end, so it may be cut short; give --finished if it is whole"));
    }
    read_rows(&mut second, format, read_row, false)
}

fn read_rows<R>(
    table: &mut Table,
    format: &Format,
    read_row: ReadRow<R>,
    passes_over_doubts: bool,
) -> Result<Contents<R>> {
    let mut contents = Contents { rows: Vec::new(), lines: Vec::new() };
    for _ in 0..=MAX_AMENDMENTS {
        let next = table.next_record(format);
        let read = |line| read_row(table, line, &format.text).map(|row| (line, row));
        match next.and_then(|line| line.map(read).transpose()) {
            Ok(Some((line, row))) => {
                contents.lines.push(line);
                contents.rows.push(row);
            }
            Ok(None) => return Ok(contents),
            Err(_) if passes_over_doubts && std::mem::take(&mut table.undecided) => {}
            Err(error) => return Err(error),
        }
    }
    Err(too_many())
}

pub fn too_many() -> anyhow::Error {
    crate::exit::bad_input(format!("it is too long; split it into files of at most {MAX_AMENDMENTS} rows"))
}

pub fn by_seq(table: &mut Table, line: u64, flags: &Text) -> Result<Amendment> {
    // All are read before any fails, since each may show how the file writes numbers.
    let (seq, was) = (
        read_whole(table, line, SEQ, "sequence number").map(Seq),
        (table.price(line, WAS[0], flags), table.qty(line, WAS[1], flags)),
    );
    let now = read_values(table, line, NOW, flags);
    let time = read_whole(table, line, TIME, "time in nanoseconds");
    let text = |part| table.text(line, part).map(unpadded);
    let row =
        Amendment::from_row(text(ACTION)?, (seq?, time?), text(SYMBOL)?, (was.0?, was.1?), now?, text(ID)?);
    row.map_err(|error| bad_line(line, error))
}

pub fn by_ref(table: &mut Table, line: u64, flags: &Text) -> Result<AmendmentByRef> {
    let [was, now] = [WAS, NOW].map(|parts| read_values(table, line, parts, flags));
    let text = |part| table.text(line, part).map(unpadded);
    let reference = if table.header.padded { text(REF)? } else { table.text(line, REF)? };
    let time = text(NEAR)?;
    let near_ns = time.parse().and_then(First::time_ns);
    let near_ns = near_ns.map_err(|error| bad_line(line, format!("time {}: {error}", quoted(time))))?;
    let trade = Sought { symbol: text(SYMBOL)?.into(), reference: reference.into(), near_ns };
    AmendmentByRef::from_row(text(ACTION)?, trade, was?, now?, text(ID)?)
        .map_err(|error| bad_line(line, error))
}

/// Reads a price and a quantity, each of which may be empty.
fn read_values(
    table: &mut Table,
    line: u64,
    parts: [usize; 2],
    flags: &Text,
) -> Result<(Option<Price>, Option<Qty>)> {
    let [has_price, has_qty] =
        parts.map(|part| !table.text(line, part).is_ok_and(|text| unpadded(text).is_empty()));
    let price = has_price.then(|| table.price(line, parts[0], flags)).transpose();
    let qty = has_qty.then(|| table.qty(line, parts[1], flags)).transpose();
    Ok((price?, qty?))
}

/// Reads an integer that names a trade.
fn read_whole(table: &mut Table, line: u64, part: usize, meaning: &str) -> Result<u64> {
    let text = unpadded(table.text(line, part)?);
    if is_number(text) && text.contains(['e', 'E']) {
        let advice = "a spreadsheet may have rounded it; save that column with all its digits";
        bail!(bad_line(line, format!("{} {} has an exponent, so {advice}", PARTS[part], quoted(text))));
    }
    table.read(line, part, false, |digits| {
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let number = whole.parse().ok().filter(|_| fraction.bytes().all(|digit| digit == b'0'));
        number.ok_or_else(|| format!("is not a trade's {meaning}"))
    })
}

/// Writes standard CSV.
pub fn write(out: impl Write, rows: &[Amendment]) -> io::Result<()> {
    let out = &mut BufWriter::new(out);
    writeln!(out, "{}", Amendment::COLUMNS.join(","))?;
    for row in rows {
        write!(out, "{},{},", row.action(), row.seq.0)?;
        write_text(out, &row.symbol)?;
        let now = row.now.map_or(",".into(), |(price, qty)| format!("{price},{qty}"));
        write!(out, ",{},{},{now},", row.was.0, row.was.1)?;
        write_text(out, &row.id)?;
        writeln!(out, ",{}", row.was_time_ns)?;
    }
    out.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str = "action,seq,symbol,was_price,was_qty,price,qty,id,was_time_ns\n\
                         bust,1017,COPPER,91015,2,,,,7\ncorrect,1018,COPPER,9001.5,1500,9101.5,3,Zürich,7\n";

    fn understood(file: &str, format: &Format) -> String {
        let mut out = Vec::new();
        match read(&file.as_bytes().into(), format, by_seq) {
            Ok(contents) => {
                write(&mut out, &contents.rows).map(|()| String::from_utf8(out).unwrap()).unwrap()
            }
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn every_way_of_saving_a_file_gives_the_same_amendments() {
        let european = CLEAN.replace(',', ";").replace('.', ",");
        for file in [
            CLEAN.into(),
            format!("\u{feff}Breaks of 4 January\n\n{}", CLEAN.replace('\n', "\r\n")),
            CLEAN.replace(',', ", ").replace("bust", "Bust").replace("was_qty", "Was Qty"),
            CLEAN.replace('\n', ",\n,,,\n"),
            CLEAN.replace("1017", "\"1,017\"").replace("1018", "1018.0"),
            european.replace("1017", "1.017").replace("1500", "1.500").replace("9101,", "9.101,"),
            european,
        ] {
            assert_eq!(understood(&file, &Format::default()), CLEAN, "{file}");
        }
        let columns = column_names("seq=No,id=Ticket", PARTS, &REQUIRED).unwrap();
        let renamed = CLEAN.replace("seq", "No").replace(",id", ",Ticket");
        assert_eq!(understood(&renamed, &Format { columns, ..Format::default() }), CLEAN);
    }

    #[test]
    fn a_row_with_two_readings_or_none_is_refused_with_its_line() {
        for (rows, error) in [
            ("cancel,1,A,1,1,,\n", "line 2: the action \"cancel\" is not bust or correct"),
            ("bust,1,A,1,1,,\n\nbust,2,A,5,10,5,4\n", "line 4: a bust removes the whole trade"),
            ("correct,1,A,1,1,2,\n", "line 2: a correction needs both"),
            ("bust,1.23457E+11,A,1,1,,\n", "line 2: seq \"1.23457E+11\" has an exponent"),
            ("bust,1.5,A,1,1,,\n", "line 2: seq \"1.5\" is not a trade's"),
            ("bust,-1,A,1,1,,\n", "line 2: seq \"-1\" is not a trade's"),
            ("bust,1,A,,1,,\n", "line 2: was_price \"\" is not a decimal"),
            ("correct,1,A,1,1,\"1,500\",1\n", "line 2: price \"1,500\" may have decimals or thousands"),
            ("correct,1,A,1,1,110'165,1\n", "line 2: price \"110'165\" may be in 32nds"),
            ("correct,1,A,1,1,9101,5,3\n", "line 2: expected 8 fields, found 9"),
            ("correct,1,A,1,1,2,25", "line 2: it has no line end"),
        ] {
            let timed = |line: &str| if line == "\n" { line.into() } else { format!("7,{line}") };
            let rows = String::from_iter(rows.split_inclusive('\n').map(timed));
            let said =
                understood(&format!("was_time_ns,{}\n{rows}", PARTS[..ID].join(",")), &Format::default());
            assert!(said.starts_with(error), "{said}");
        }
        for (file, error) in [
            ("", "it is empty; an amendment file starts with a header"),
            ("bust,1,A,1,1,,\n", "line 1: this looks like an amendment, so the file has no header"),
            ("symbol,price,qty\nA,1,1\n", "line 1: no column is named \"action\" or \"seq\""),
            (
                &format!("was_time_ns,{}\n7,correct,1,A,1,1,9101,5,3,\n", PARTS[..TIME].join(",")),
                "line 2: expected 9 fields, found 10, so",
            ),
        ] {
            let said = understood(file, &Format::default());
            assert!(said.starts_with(error), "{said}");
        }
    }

    #[test]
    fn a_column_is_read_or_ignored_by_name() {
        let file = "was_time_ns,action,seq,symbol,was_price,was_qty,New qty\n7,bust,1,A,2,3,1\n";
        assert!(understood(file, &Format::default()).ends_with("add --ignore New_qty"));
        let text = Text { ignore: vec!["New_qty".into()], ..Text::default() };
        assert!(understood(file, &Format { text, ..Format::default() }).ends_with("\nbust,1,A,2,3,,,,7\n"));
    }

    #[test]
    fn a_trade_s_time_is_read_exactly_or_not_at_all() {
        let file = |time| format!("{}\nbust,1,A,2,3,,,,{time}\n", Amendment::COLUMNS.join(","));
        let whole = file("1799150470123456789");
        assert_eq!(understood(&whole, &Format::default()), whole);
        assert!(understood(&file("1.79915E+18"), &Format::default()).contains("has an exponent"));
        assert!(understood(&file(""), &Format::default()).starts_with("line 2: was_time_ns"));
    }

    #[test]
    fn busts_need_no_columns_for_new_values_and_no_last_line_end() {
        for file in [
            "was_time_ns,action,seq,symbol,was_price,was_qty\n7,bust,1,A,2,3",
            "was_time_ns,action,seq,symbol,was_price,was_qty,price,qty\n7,bust,1,A,2,3,,",
        ] {
            assert!(understood(file, &Format::default()).ends_with("\nbust,1,A,2,3,,,,7\n"));
        }
    }
}
