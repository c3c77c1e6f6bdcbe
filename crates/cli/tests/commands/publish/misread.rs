//! Damaged and unusual files give their trades, or a refusal that names the cause.

use crate::support::tickproof;

/// Ignores the columns that these tests use for asides.
const DRY_RUN: [&str; 3] = ["publish", "--dry-run", "--ignore=time,note,desk"];

/// The rows as they are understood, or the refusal.
fn read(file: impl AsRef<[u8]>, flags: &[&str]) -> Result<String, String> {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("day.csv"), file).unwrap();
    let mut run = tickproof(dir.path(), &[&DRY_RUN[..], &["day.csv"], flags].concat());
    match run.exit_code() {
        Some(0) => Ok(run.stdout().split_once('\n').unwrap().1.into()),
        _ => Err(run.ends_with(2).stderr()),
    }
}

/// How many rows are read from a pipe, unless it is refused.
fn piped(text: &str) -> Option<usize> {
    let dir = tempfile::tempdir().unwrap();
    let mut run = tickproof(dir.path(), &[&DRY_RUN[..], &["-"]].concat());
    run.write(text);
    (run.exit_code() == Some(0)).then(|| run.stdout().lines().count() - 1)
}

#[track_caller]
fn assert_refused(file: impl AsRef<[u8]>, flags: &[&str], cause: &str) {
    let outcome = read(file, flags);
    assert!(outcome.as_ref().is_err_and(|said| said.contains(cause)), "{outcome:?}");
}

#[test]
fn zeros_in_the_place_of_rows_are_refused_wherever_they_start() {
    let (header, row) = ("time,symbol,note,price,qty,desk\n", "09:30,TIN,first,100,2,metals\n");
    let whole = header.to_owned() + &row.repeat(9);
    for (start, rows) in (0..row.len()).map(|start| (start, 3)).chain([(0, 1), (12, 1)]) {
        let mut holed = whole.clone().into_bytes();
        holed[header.len() + start..][..rows * row.len()].fill(0);
        assert_refused(holed, &[], "line 2: it has NUL bytes");
    }
    assert_refused(format!("{}\0\0\0", whole.trim_end()), &[], "line 10: it has NUL bytes");
    assert_refused(
        format!("{header}1,TIN,a{},1,2,\n", "\0".repeat(99)),
        &[],
        "only pad its fields, remove them",
    );
    assert_eq!(read(format!("{header}1,TIN\0\0,a\0,1,2,\0\0\n"), &[]).unwrap(), "TIN,1,2,,\n");
}

#[test]
fn nuls_that_fill_a_column_of_fixed_width_are_padding() {
    let row = |desk: &str, note: &str| format!("{desk:\0<8},TIN,1,2,{note:\0<100}\n");
    let header = "desk,symbol,price,qty,note\0\0\n";
    let whole = format!("{header}{}{}{}", row("", "a"), row("metals", ""), row("", "ccc"));
    for file in [&whole, whole.trim_end()] {
        assert_eq!(read(file, &[]).unwrap(), "TIN,1,2,,\n".repeat(3));
        assert_eq!(piped(file), Some(3));
    }
    // From a row's padding to the end of the next row.
    let (length, four) = (row("", "").len(), whole.clone() + &row("", "d"));
    for (line, start) in [(2, header.len()), (4, header.len() + 2 * length)] {
        let mut holed = four.clone().into_bytes();
        holed[start + length - 1..][..length].fill(0);
        assert_refused(holed, &[], &format!("line {line}: it has NUL bytes"));
    }
}

/// A power cut can leave a file at its full size, with zeros from any byte on.
#[test]
fn zeros_at_a_file_s_end_are_padding_only_in_a_column_that_has_had_some() {
    let first = "symbol,price,qty,note\nTIN,1,2,late report\n";
    for (kept, lost) in [("TIN,3,4,Bu", "sted now\n"), ("TIN,3,4,x", "\nTIN,5,6,\n")] {
        for flags in [&[][..], &["--finished"]] {
            assert_refused(format!("{first}{kept}{}", "\0".repeat(lost.len())), flags, "line 3: it has NUL");
        }
    }
    assert_refused("price,qty,symbol\n1,2,GOLD\n1,2,GO\0\0", &["--finished"], "line 3: it has NUL");
    let wider = "price,qty,symbol\n1,2,TIN\0\0\n1,2,GOOG".to_owned() + &"\0".repeat(12);
    assert_refused(wider, &["--finished"], "line 3: it has NUL");
    assert_refused("symbol,price,qty,side".to_owned() + &"\0".repeat(13), &[], "line 1: it has NUL");
    let padded = read("price,qty,symbol\n1,2,GOLD\n1,2,TIN\0\n1,2,GO\0\0", &["--finished"]);
    assert_eq!(padded.unwrap(), "GOLD,1,2,,\nTIN,1,2,,\nGO,1,2,,\n");
}

#[test]
fn rows_behind_unknown_line_ends_are_not_taken_for_columns() {
    let rows = "TIN,1,2,a\nTIN,3,4,b\n";
    for (end, last) in [("\u{85}", ""), ("\u{2028}", "\n"), ("\\n", "\n"), ("\u{1e}", "")] {
        assert_refused(format!("symbol,price,qty,note\n{rows}").replace('\n', end) + last, &[], "line ends");
        assert_refused(rows.replace('\n', end) + last, &["--no-header"], "line ends");
    }
    assert_refused("symbol,price,qty,note~TIN,1,2,a~", &["--ignore=note_TIN,1,2,a_"], "line ends");
    assert_eq!(read("symbol,price,qty,note\n", &[]).unwrap(), "");
    assert_eq!(read("symbol,price,qty,2027\nTIN,1,2,x\n", &["--ignore=2027"]).unwrap(), "TIN,1,2,,\n");
}

#[test]
fn the_mark_of_utf_8_overrules_a_named_encoding() {
    let read = read("\u{feff}symbol,price,qty\nCAFÉ,1,2\n", &["--encoding", "windows-1252"]);
    assert_eq!(read.unwrap(), "CAFÉ,1,2,,\n");
}

#[test]
fn a_flag_can_name_a_value_that_has_its_separators() {
    let file = "symbol,price,qty,\"a, b\"\nTIN,1,2,\"12,37\"\nTIN,3,4,F|I\n";
    let flags = |kinds| ["--columns", "kind=\"a, b\"", "--kinds", kinds];
    let kinds = read(file, &flags("odd=37|\"12,37\"|\"F|I\",regular=*")).unwrap();
    assert_eq!(kinds.matches("odd").count(), 2, "{kinds}");
    assert_refused(file, &flags("odd=F|I,regular=*"), "line 3: no kind of trade is given for \"F|I\"");
}

#[test]
fn a_column_is_read_or_ignored_by_name_and_the_refusal_gives_the_flag() {
    for (file, flags, line, names) in [
        ("symbol,price,qty,type\nTIN,1,2,X\n", &[][..], 1, "type"),
        ("symbol,price,qty,kind,position\nTIN,1,2,,\n", &[], 1, "kind,position"),
        ("symbol,price,qty,Status\nTIN,1,2,X\n", &["--columns", "action="], 1, "Status"),
        ("symbol,price,qty,ref,id\nTIN,1,2,7,\n", &["--columns", "ref=id"], 1, "ref"),
        (
            ",symbol,price,qty,\"Preço, \"\"$(x)\"\"\",-\u{1b},\n0,TIN,1,2,a,b,\n",
            &[],
            1,
            "1,Preço_____x__,__",
        ),
        (",symbol,price,qty\n0,TIN,1,2\n", &[], 2, "1"),
        ("TIN,1,2,X,,Y\n", &["--no-header"], 1, "4,6"),
    ] {
        let said = read(file, flags).unwrap_err();
        assert!(said.contains(&format!("line {line}: ")) && said.contains("--columns action="), "{said}");
        assert_eq!(said.trim_end().split_once(", add --ignore ").unwrap().1, names);
        assert_eq!(read(file, &[flags, &["--ignore", names]].concat()).unwrap(), "TIN,1,2,,\n");
    }
    let file = "symbol,price,qty,side,Trade Time\nTIN,1,2,buy,9:30\n";
    for flag in ["--ignore=side", "--columns=side="] {
        assert_eq!(read(file, &[flag, "--ignore=trade time,absent"]).unwrap(), "TIN,1,2,,\n");
    }
}

#[test]
fn a_column_with_no_heading_passes_only_while_it_is_empty() {
    let file = "symbol,price,qty,\nTIN,1.5,2,\n";
    assert_eq!(piped(file), Some(1));
    assert_eq!(piped(&format!("{file}TIN,1.5,2,X\n")), None);
    assert_refused("TIN,1,2,\nTIN,3,4,X\n", &["--no-header"], "line 2: some columns");
}

#[test]
fn a_column_that_marks_cancels_admits_only_the_values_that_are_explained() {
    let file = "symbol,price,qty,Status\nTIN,1,2,Done\nTIN,3,4,Cancelled\n";
    assert_refused(file, &["--actions=new=Done"], "no action column");
    assert_refused(file, &["--columns=action=Status", "--actions=new=Done"], "line 3: the action");
    assert_refused(file, &["--columns=kind=Status", "--kinds=regular=Done"], "line 3: no kind");
    let kinds = read(file, &["--columns=kind=Status", "--kinds=void=Cancelled,regular=Done"]);
    assert_eq!(kinds.unwrap(), "TIN,1,2,,,regular\nTIN,3,4,,,void\n");
}

#[test]
fn a_quote_that_a_backslash_escapes_is_not_moved() {
    let file = |reference| format!("symbol,price,qty,ref\nTIN,1,2,{reference}\n");
    assert_refused(file(r#""12\" bar""#), &[], "the ref has a quote after a backslash");
    assert_eq!(read(file(r#""12\"" bar""""#), &[]).unwrap(), "TIN,1,2,,\"12\\\"\" bar\"\"\"\n");
}

#[test]
fn a_total_with_an_unknown_label_is_known_by_its_numbers() {
    let file = |last: &str| format!("symbol,price,qty\nTIN,10,1\nTIN,11,2\n{last}\n");
    for total in ["Итого,21,3", "Razem,10.5,3", "合計,10.67,3", "TIN,32,3", "TIN,21,3"] {
        assert_refused(file(total), &[], "line 4: it may be a row of totals");
        assert_eq!(piped(&file(total)), None);
        read(file(total), &["--no-totals"]).unwrap();
    }
    for trade in ["TIN,11,3", "LEAD,7,3", "LEAD,21,4"] {
        read(file(trade), &[]).unwrap();
    }
    // Its label may come again, or stand in another field.
    for again in ["LEAD,5,4\nRazem,5,4\nRazem,26,7", "Razem,10,1\nRazem,11,2", "LEAD,5,4\nRazem,26,7"] {
        assert_refused(file(&format!("Razem,21,3\n{again}")), &[], "line 4: it may be a row of totals");
    }
    let turnover = "symbol,price,qty\nBTC,65000,0.5\nBTC,65100,0.3\nBTC,65200,0.4\nBTC,78110,1.2\n";
    assert_refused(turnover, &[], "line 5: it may be a row of totals");
    assert_refused(file("TIN,12,2\nTIN,33,5"), &[], "line 5: it may be a row of totals");
}

/// The manual states this as an assumption: a ticker `RAZEM` that trades once has the same bytes.
#[test]
fn one_that_sums_no_rows_is_a_trade_unless_the_symbols_are_listed() {
    let file = "symbol,price,qty,side\nTIN,10,2,sell\nTIN,12,3,buy\nRAZEM,11,1,\n";
    assert!(read(file, &[]).unwrap().contains("RAZEM"));
    let list = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&list, "TIN\n").unwrap();
    assert_refused(file, &["--symbols", list.path().to_str().unwrap()], "line 4: the symbol");
}

#[test]
fn a_total_with_an_unknown_label_above_its_rows_is_refused() {
    let file = "symbol,price,qty\nRAZEM,11,5\nTIN,10,2\nTIN,12,3\n";
    assert_refused(file, &[], "line 2: it may be a row of totals");
    read(format!("{file}LEAD,7,1\n"), &[]).unwrap();
    read(file.replace("RAZEM", "TIN"), &[]).unwrap();
}

#[test]
fn a_trade_that_sums_the_rows_above_it_is_known_by_its_symbol_s_other_trades() {
    let file = |rows: &str| format!("symbol,price,qty\n{}\n", rows.replace(' ', "\n"));
    for rows in
        ["TIN,1,1 TIN,2,2 TIN,3,3", "TIN,10,100 LEAD,11,100 TIN,10.5,200", "GOLD,2000,1 CORN,4,1 GOLD,2004,2"]
    {
        assert_eq!(read(file(rows), &[]).unwrap().lines().count(), 3);
        assert_eq!(piped(&file(rows)), Some(3));
    }
}
