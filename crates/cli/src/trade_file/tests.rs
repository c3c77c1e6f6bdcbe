use std::io::Cursor;

use clap::Parser;

use super::format::Text;
use super::numbers::Mark;
use super::*;

const CLEAN: &str = "symbol,price,qty,side,ref\nCOPPER,9101.5,1500,buy,a 1\nOIL,-37.63,0.125,,Zürich\n";

/// The file's trades as standard CSV, or the error.
fn read(file: impl AsRef<[u8]>, format: &Format) -> String {
    let open = || Ok(Cursor::new(file.as_ref().to_vec()));
    let rewrite = || -> Result<Vec<u8>> {
        let text = Text { finished: true, ..format.text.clone() };
        let ((), mut reader) = Reader::check(open, &Format { text, ..format.clone() }, |(), _| {})?;
        let mut out = Vec::new();
        let mut writer = Writer::new(&mut out)?;
        while let Some(Row { trade, .. }) = reader.next_line()?.and_then(|line| line.row) {
            writer.write(&trade)?;
        }
        drop(writer);
        Ok(out)
    };
    rewrite().map_or_else(|error| error.to_string(), |out| String::from_utf8(out).unwrap())
}

fn prices(texts: &[&str], decimal: Option<Mark>) -> String {
    let rows: String = texts.iter().map(|price| format!("A;{price};1\n")).collect();
    let out = read(
        format!("symbol;price;qty\n{rows}"),
        &Format { text: Text { decimal, ..Text::default() }, ..Format::default() },
    );
    out.replace("symbol,price,qty,side,ref\n", "").replace("A,", "").replace(",1,,\n", " ").trim().into()
}

#[test]
fn every_way_of_saving_a_file_gives_the_same_trades() {
    let semicolons = CLEAN.replace(',', ";");
    let variants = [
        CLEAN.to_string(),
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.trim_end().to_string(),
        CLEAN.replace('\n', "\n\n  \n,,,,\n"),
        CLEAN.replace('\n', ",\n"),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', " | "),
        CLEAN.replace(',', ", ").replace("a 1", "\"a 1\""),
        CLEAN.replace("symbol,price", " Symbol ,PRICE").replace("buy", "Buy"),
        CLEAN
            .replace("9101.5", "9.1015E+03")
            .replace("0.125", "125e-3")
            .replace('-', "−")
            .replace("e−", "e-"),
        CLEAN.replace("9101.5", "\"9,101.5\"").replace("1500", "\"1,500\""),
        format!("Trades of 5 \"May\n\nsep=,\nsymbol: all\n{CLEAN}"),
        semicolons.replace('.', ","),
        semicolons.replace('.', ",").replace("9101", "9.101").replace("1500", "1.500"),
        semicolons.replace('.', ",").replace("9101", "9\u{a0}101").replace("1500", "1 500"),
        "ref,note,qty,price,side,symbol\na 1,\"two\nlines\",1500,9101.5,buy,COPPER\nZürich,,.125,-37.63,,OIL"
            .into(),
    ];
    for file in variants {
        assert_eq!(read(&file, &format_of("")), CLEAN, "{file:?}");
    }
    let utf16: Vec<u8> = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read(utf16, &Format::default()), CLEAN);
}

#[test]
fn a_legacy_encoding_needs_its_name() {
    let file = encoding_rs::WINDOWS_1252.encode(CLEAN).0;
    assert!(read(&file, &Format::default()).starts_with("line 3: the ref is not UTF-8"));
    assert_eq!(
        read(
            &file,
            &Format {
                text: Text { encoding: Some(encoding_rs::WINDOWS_1252), ..Text::default() },
                ..Format::default()
            }
        ),
        CLEAN
    );
}

#[test]
fn a_ref_is_kept_as_written() {
    let file = "symbol,price,qty,side,ref\nA,1,1,, 007 \nA,1,1,,\"a,\"\"b\"\"\"\n";
    assert_eq!(read(file, &Format::default()), file);
}

#[test]
fn an_ambiguous_number_is_settled_by_the_file_or_the_user() {
    assert_eq!(prices(&["14,890", "4399,000"], None), "14.89 4399");
    assert_eq!(prices(&["14,890", "0,125"], None), "14.89 0.125");
    assert_eq!(prices(&["14,890", "1,000.5"], None), "14890 1000.5");
    assert_eq!(prices(&["14.890", "1.000.000"], None), "14890 1000000");
    assert_eq!(prices(&["14,890"], Some(Mark::Comma)), "14.89");
    assert_eq!(prices(&["14,890"], Some(Mark::Point)), "14890");
    for unsettled in [&["14,890", "7"][..], &["14.890"], &["14,890", "14.5"]] {
        let message = prices(unsettled, None);
        assert!(message.starts_with("line 2: price") && message.contains("--decimal"), "{message}");
    }
    assert!(prices(&["1.5", "1,5"], None).starts_with("line 3: price \"1,5\" does not fit"));
    assert!(read("symbol,price,qty\nA,1.500,1\n", &Format::default()).ends_with("A,1.5,1,,\n"));
}

#[test]
fn columns_can_be_renamed_or_left_out() {
    let format = |names: &str| Format { columns: names.parse().unwrap(), ..Format::default() };
    let file = "Ticker,Px,qty,side,id\nA,1,2,B,7\n";
    assert!(read(file, &format("symbol=ticker,price=Px,side=,ref=id")).ends_with("\nA,1,2,,7\n"));
    assert!(read(file, &format("symbol=ticker,price=Px,ref=time")).contains("no column is named \"time\""));
    assert!(read(file, &Format::default()).ends_with("--columns symbol=NAME,price=NAME"));
}

#[test]
fn a_bad_row_is_reported_with_its_line_and_cause() {
    let cases = [
        ("A,1.0000000001,1,,", "price \"1.0000000001\" has more than 9 decimals"),
        ("A,1e-10,1,,", "more than 9 decimals"),
        ("A,1e999999999,1,,", "is not a decimal number"),
        ("A,NaN,1,,", "price \"NaN\" is not a decimal number"),
        ("A,,1,,", "price \"\" is not a decimal number"),
        ("A,1,-1,,", "qty \"-1\" is outside"),
        ("A,1,1,\u{1b}[2J,", "side \"\\u{1b}[2J\""),
        (",1,1,,", "the symbol is empty"),
        ("A,1,5,1,,", "expected 5 fields, found 6"),
        ("A,1,1", "expected 5 fields, found 3"),
        ("A,1,1,,\"x", "a quote opens here"),
        ("A,1,1,,\"x\nA,1,1,,\"y", "a quote opens here"),
        ("Total,9063.87,1500.125,,", "a row of totals"),
    ];
    for (row, cause) in cases {
        let message = read(format!("Title\n{CLEAN}\n{row}\n").replace('\n', "\r\n"), &Format::default());
        assert!(message.starts_with("line 6: ") && message.contains(cause), "{row:?}: {message}");
    }
}

#[test]
fn a_file_without_one_clear_header_is_refused() {
    for (file, cause) in [
        ("", "it is empty"),
        ("PK\u{3}\u{4}\0\0", "it is not text"),
        ("symbol,price,qty,Price\n", "two columns are named"),
        ("A,1,2\nsymbol,price,qty\nB,1,2\n", "line 1: this looks like a trade"),
    ] {
        assert!(read(file, &Format::default()).contains(cause), "{file:?}");
    }
}

/// With these flags, and one that ignores the columns that these tests use for asides.
fn format_of(flags: &str) -> Format {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        format: Format,
    }
    Flags::parse_from(format!("publish --ignore note,time {flags}").split_whitespace()).format
}

/// Reads a file under these flags, and leaves out the header of the answer.
fn read_with(file: impl AsRef<[u8]>, flags: &str) -> String {
    read(file, &format_of(flags)).replace("symbol,price,qty,side,ref\n", "")
}

#[test]
fn a_first_trade_is_never_taken_for_the_header() {
    let file = "TIN,100,7\nTIN,101,2\nTIN,102,3\n";
    for flags in ["", "--columns symbol=TIN,price=100,qty=7", "--columns symbol=TIN,price=101,qty=2"] {
        let message = read_with(file, flags);
        assert!(message.contains("no header") && message.contains("--no-header"), "{message}");
    }
    let all = "TIN,100,7,,\nTIN,101,2,,\nTIN,102,3,,\n";
    assert_eq!(read_with(file, "--no-header"), all);
    assert_eq!(read_with(format!("0,1,2\n{file}"), "--columns symbol=0,price=1,qty=2"), all);
    assert!(read_with(format!("0,1,2\n{file}"), "--no-header").contains("line 1"));
    assert!(read_with(format!("symbol,price,qty\n{file}"), "--no-header").contains("leave out --no-header"));
    let flags = "--no-header --symbol X --columns price=2,qty=3,ref=1";
    assert_eq!(read_with("\n17;1,5;2,25\n18;2;1\n", flags), "X,1.5,2.25,,17\nX,2,1,,18\n");
}

#[test]
fn unseen_characters_never_split_a_symbol() {
    let file = "symbol,price,qty\nTIN,10,1\n\u{feff}TIN,20,1\nTIN\0\0,30,1\n TIN\u{a0} ,100,1\n\u{feff}\"TIN\",5,1\n";
    assert_eq!(read_with(file, ""), "TIN,10,1,,\nTIN,20,1,,\nTIN,30,1,,\nTIN,100,1,,\nTIN,5,1,,\n");
    assert_eq!(read_with("symbol,price,qty\n❤\u{fe0f}USD,1,1\n", ""), "❤\u{fe0f}USD,1,1,,\n");
    for symbol in ["TIN\u{200d}", "T\u{200b}IN", "TIN\u{200e}", "T\u{a0}IN", "TIN\u{1b}"] {
        let message = read_with(format!("symbol,price,qty\n{symbol},1,1\n"), "");
        assert!(message.starts_with("line 2: the symbol has the invisible character U+"), "{message}");
    }
    assert!(read_with("symbol,price,qty\n\0\0TIN,1,1\n", "").starts_with("line 2: it has NUL bytes"));
}

#[test]
fn a_venue_s_own_conventions_take_flags_that_the_refusals_name() {
    let file = "px,size,aggressor\n9101500000000,15,B\n-5,1,a\n0,200,N\n";
    let mut flags = "--columns price=px,qty=size,side=aggressor".to_string();
    for (named, given) in [
        ("--symbol NAME", " --symbol ES"),
        ("--price-scale N", " --price-scale 9 --qty-scale 1"),
        ("--sides", " --sides buy=B,sell=A,none=N"),
    ] {
        assert!(read_with(file, &flags).contains(named), "{}", read_with(file, &flags));
        flags += given;
    }
    assert_eq!(read_with(file, &flags), "ES,9101.5,1.5,buy,\nES,-0.000000005,0.1,sell,\nES,0,20,,\n");
    assert!(read_with(CLEAN, "--price-scale 2").contains("is not the integer"));
    assert!(read_with(CLEAN, "--symbol ES").contains("--ignore symbol"));
    let makers = "symbol,price,qty,side\nA,1,1,buy\nA,1,1,sell\n";
    assert_eq!(read_with(makers, "--sides buy=sell,sell=buy"), "A,1,1,sell,\nA,1,1,buy,\n");
}

#[test]
fn a_compressed_file_is_read_whole_or_refused() {
    let mut gzip = Vec::new();
    flate2::read::GzEncoder::new(CLEAN.as_bytes(), Default::default()).read_to_end(&mut gzip).unwrap();
    for (file, kind) in [(gzip, "gzip"), (zstd::encode_all(CLEAN.as_bytes(), 0).unwrap(), "zstd")] {
        let flag = format!("--compression {kind}");
        assert_eq!(read_with(&file, &flag), read_with(CLEAN, ""));
        assert!(read_with(&file, "").contains("--compression"), "{}", read_with(&file, ""));
        assert!((1..file.len()).all(|cut| !read_with(&file[..cut], &flag).contains("COPPER,")));
    }
}

#[test]
fn a_price_that_may_be_in_32nds_is_not_read_as_thousands_without_evidence() {
    assert!(prices(&["110'165", "99.5"], None).contains("line 2: price \"110'165\" may be in 32nds"));
    assert_eq!(prices(&["110'165"], Some(Mark::Point)), "110165");
    assert!(prices(&["110'165", "-1'085", "+110'165", "1'455"], None).contains("line 2: "));
    assert_eq!(prices(&["110'165", "9'700"], None), "110165 9700");
    assert_eq!(prices(&["110’165", "1’100.5"], None), "110165 1100.5");
    assert_eq!(read_with("symbol,price,qty\nTIN,9'100,1'000", ""), "TIN,9100,1000,,\n");
}

#[test]
fn a_total_is_refused_wherever_its_label_is_and_a_ticker_is_not() {
    for (rows, flags) in [
        ("time,price,qty\n9:00,2100,2\n9:01,2102,3\nTotal,4202,5", "--symbol ETH"),
        ("symbol,price,qty\nTIN,10,2\nTIN,12,3\nTIN Total,22,5", ""),
        ("symbol,price,qty\nLEAD,9,1\nTIN,12,3\nLEAD Total,9,1", ""),
        ("symbol,price,qty,note\nLEAD,9,1,\nTIN,12,3,\nLEAD,9,1,Total", ""),
        ("symbol,price,qty\nLEAD,9,1\nTIN,12,3\nTotal:,12,3", ""),
        ("symbol,price,qty\nLEAD,9,1\nTIN,12,3\nGrand Total,10.5,2", ""),
        ("symbol,price,qty\nTIN,10,2\nTIN,12,3\nTOTAL,22,5", ""),
        ("symbol,price,qty\nTIN,10,5\nTIN,20,3\nTOTAL,16,2", ""),
        ("symbol,price,qty\nTIN,10,5\nTIN,20,3\nSUM,16,2", ""),
        ("symbol,price,qty\nTIN,10,5\nTIN,20,3\nSumma,16,2", ""),
        ("symbol,price,qty\nTIN,10,5\nTIN,20,3\nAverage,15,4", ""),
        ("symbol,price,qty\nSA,18,5\nBNP,60,3\nTotal SA,55,7", ""),
        ("symbol,price,qty,note\nTIN,10,5,\nTIN,20,3,\nTIN,16,2,Total buys", ""),
        ("symbol,price,qty\nTIN,10,2\nTIN,12,3\nSub-total,11,5", ""),
        ("symbol,price,qty\nTIN,10,2\nTIN,12,3\nGRAND_TOTAL,11,2.5", ""),
        ("symbol,price,qty\nTIN,10,2\nTIN,12,3\nGrandTotal,11,5", ""),
        ("symbol,price,qty\nTIN,10,2\nTIN,12,3\nTotal.,11,5", ""),
        ("symbol,price,qty\nTIN,10,2\nTIN,12,3\nGesamtergebnis,11,5", ""),
        ("symbol,price,qty\nTIN,10,2\nZINC,12,3\nAll,11,2.5", ""),
        ("Report\nsymbol,price,qty\nTIN,10,2\nTotal,10,2", ""),
        ("symbol,price,qty,side\nTIN,10,2,buy\nZINC,20,3,buy\nTOTAL,16,5,buy", ""),
        ("symbol,price,qty,side\nTIN,10,2,buy\nZINC,20,3,sell\nGrand Total,16,5,buy", ""),
        ("symbol,price,qty,side\nTIN,10,5,buy\nTIN,20,3,sell\nTOTAL,16,2,", ""),
        ("symbol,price,qty,note\nTIN,10,2,FULL\nZINC,20,3,PART\nTOTAL,16,5,", ""),
        ("Report\n\nsymbol,price,qty\nTotal,16,5\nTIN,10,2", ""),
        ("time,price,qty\n9:00,10,0.33\n9:01,10,0.33\nTotal,10,0.67", "--symbol ETH"),
        ("symbol,price,qty\nTIN,1,2.123\nTIN,3,4.001\nTOTAL,2,6.12", ""),
        ("symbol,price,qty\nTIN,1,0.33\nTIN,3,0.33\nTOTAL,2,0.67", ""),
        ("symbol,price,qty\nTIN,1,50.25\nZINC,3,70.5\nSUM,2,121", ""),
        ("symbol,price,qty,note\nTIN,1,2.123,\nTIN,3,4.001,\nTIN,2,6.12,Total", ""),
    ] {
        let message = read_with(rows, flags);
        assert!(message.starts_with("line 4: ") && message.contains("--no-totals"), "{rows}: {message}");
        assert!(!read_with(rows, &format!("{flags} --no-totals")).contains("line"));
    }
    let tickers = "ALL,41,2\nSUM-USD,41,4\nTOTAL.PA,41,8\nTotalEnergies,41,14\n";
    assert_eq!(read_with(format!("symbol,price,qty\n{tickers}"), ""), tickers.replace('\n', ",,\n"));
}

#[test]
fn a_total_is_refused_even_if_its_label_reads_like_a_name() {
    for label in ["Total Amount", "TOTAL LOTS", "Total Monday", "Total Gas", "Total TIN", "Desk A Total"] {
        let read = read_with(format!("note,symbol,price,qty\n{label},TIN,1,2\n"), "");
        assert!(read.contains("--no-totals"), "{label}");
    }
}

#[test]
fn a_list_of_symbols_admits_its_own_and_no_other() {
    let list = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&list, "\u{feff}TIN \r\n\r\nSUM").unwrap();
    let read = |rows| {
        read_with(format!("symbol,price,qty\n{rows}"), &format!("--symbols {}", list.path().display()))
    };
    assert_eq!(read("TIN,1,2\nSUM,1,2"), "TIN,1,2,,\nSUM,1,2,,\n");
    assert!(read("TIN,1,2\nNet,1,2").starts_with("line 3: the symbol \"Net\" is not listed"));
}

#[test]
fn a_column_of_actions_is_checked_unless_it_is_ignored_by_name() {
    let file = |action| format!("symbol,price,qty, Action,note\nTIN,1,1,,ok\nTIN,2,1,{action},late\n");
    for (action, flags) in [
        ("cancel", ""),
        ("T", ""),
        ("buy", ""),
        ("C", "--actions new=T"),
        ("new", "--columns action=note --actions new=ok --ignore action"),
    ] {
        let message = read_with(file(action), flags);
        assert!(message.starts_with("line 3: the action") && message.contains("--actions"), "{message}");
    }
    for flags in ["--columns action=", "--columns action=note --actions new=ok,new=late"] {
        assert!(read_with(file("cancel"), flags).ends_with("--ignore Action"));
    }
    for (action, flags, side) in [
        ("NEW", "", ""),
        ("T", "--actions new=F,new=T", ""),
        ("buy", "--columns side=action", "buy"),
        ("hold", "--ignore action", ""),
    ] {
        assert_eq!(read_with(file(action), flags), format!("TIN,1,1,,\nTIN,2,1,{side},\n"));
    }
}

#[test]
fn a_line_that_is_cut_at_any_byte_gives_its_own_trade_or_none() {
    let trade = |text: &str, flags| {
        let mut reader = Reader::new(Cursor::new(text.to_owned()), &format_of(flags)).unwrap();
        let trade =
            reader.next_line().ok()?.and_then(|line| line.row).map(|Row { trade, .. }| format!("{trade:?}"));
        reader.finish().ok().map(|()| trade.expect("no row is left out unannounced"))
    };
    for (header, row, flags, needs_no_end) in [
        ("symbol,price,qty", "TIN,1,25 000", "", false),
        ("symbol,qty,price", "TIN,1,2.5e3", "", false),
        ("price,qty,symbol", "1,2,TINS", "", false),
        ("symbol,price,qty,ref", "TIN,1,2,a1", "", false),
        ("symbol,price,qty,ref", "TIN,1,2,\"12\"\" bar\"", "", false),
        ("symbol,price,qty,side", "TIN,1,2,", "", false),
        ("symbol,price,qty,action", "TIN,1,2,", "", false),
        ("symbol,price,qty,action", "TIN,1,2,new", "", true),
        ("symbol,price,qty", "TIN,1,\"2500\"", "", true),
        ("symbol,price,qty,", "TIN,1.5,25,", "", true),
        ("symbol,price,qty,side", "TIN,1,25,Sell", "", true),
        ("symbol,price,qty,side", "TIN,1,25,10", "--sides buy=1,sell=10", true),
        ("symbol,price,qty,time,note", "TIN,1,25,9:00,\"two\nlines\"", "", true),
    ] {
        let whole = trade(&format!("{header}\n{row}\n"), flags);
        assert!(whole.is_some(), "{row}");
        for cut in 1..=row.len() {
            let read = trade(&format!("{header}\n{}", &row[..cut]), flags);
            assert!(read == whole || read.is_none(), "{:?}: {read:?}", &row[..cut]);
            assert!(cut < row.len() || (read == whole) == needs_no_end, "{row}");
        }
    }
}

#[test]
fn digits_that_are_grouped_in_lakhs_are_read() {
    let read = |price| read_with(format!("symbol,price,qty\nMRF,\"{price}\",2\n"), "");
    assert_eq!(read("123,456.50"), "MRF,123456.5,2,,\n");
    assert_eq!(read("1,23,456.50"), read("123,456.50"));
    assert!(["123,45,678", "1,234,56,789", "1,23,45"].iter().all(|price| read(price).starts_with("line 2")));
}

#[test]
fn unquoted_commas_in_numbers_are_told_from_commas_that_end_rows() {
    for (file, reading) in [
        ("symbol,price,qty,ref\nCOPPER,9101,50,2,\n", "price \"9101,50\" and qty \"2\""),
        ("symbol,price,qty,\nCOPPER,9,101.50,2,\n", "price \"9,101.50\" and qty \"2\""),
        ("symbol,price,qty,\nCOPPER,9.5,1,500\n", "price \"9.5\" and qty \"1,500\""),
    ] {
        let message = read_with(file, "");
        assert!(message.starts_with("line 2: ") && message.contains(reading), "{message}");
    }
    assert!(
        read_with("symbol,price,qty,,\nTIN,950.5,2,checked,\nZINC,1,250.5,3,\n", "--ignore 4")
            .starts_with("line 3: ")
    );
    assert_eq!(read_with("symbol,price,qty\nTIN,10,2,\n", ""), "TIN,10,2,,\n");
    assert_eq!(read_with("symbol,price,qty,ref,\nTIN,10,2,7,\n", ""), "TIN,10,2,,7\n");
    assert_eq!(read_with("symbol,price,qty,ref\nTIN,10,2,7,\n", "--decimal point"), "TIN,10,2,,7\n");
    assert_eq!(
        read_with("symbol,price,qty,ref\nTIN,10,2,7,\nTIN,10.5,2,8,\n", ""),
        "TIN,10,2,,7\nTIN,10.5,2,,8\n"
    );
}

#[test]
fn no_trade_is_taken_for_a_title_or_a_heading() {
    for (file, flags, cause) in [
        ("TIN,10,2,\nsymbol,price,qty\nTIN,12,4,\n", "", "this looks like a trade"),
        ("\"TIN,10,2\nsymbol,price,qty\nTIN,12,4\n", "", "this looks like a trade"),
        ("\"TIN,10,2\nTIN,11,3\n", "--no-header", "a quote opens here"),
        ("symbol,price,qty,\"note\nTIN,10,2,\"a\nTIN,11,3,b\n", "", "a quote opens here"),
        ("symbol,price,qty,\"note\nTIN,10,2,a\n", "", "a quote opens here"),
    ] {
        let message = read_with(file, flags);
        assert!(message.starts_with("line 1: ") && message.contains(cause), "{file}: {message}");
    }
}

#[test]
fn ordinary_exports_are_read() {
    for (file, flags) in [
        ("T,s,S,v,p\n1,TIN,Buy,1020,1.86\n", "--columns symbol=s,price=p,qty=v --ignore T,S"),
        ("symbol,price,qty,note\nTIN,1.86,1020,\"Late, by phone,\nconfirmed, see ticket\"\n", ""),
        ("symbol,price,qty,\"Trade\ntime\"\nTIN,1.86,1020,9:00\n", "--ignore Trade_time"),
        ("symbol,\"Last\ntime\",price,qty\nTIN,9:00,1.86,1020\n", "--ignore Last_time"),
        ("symbol,qty,price\nTIN,\"1,020\",1.86\n", ""),
        ("Opening balance,\"12,500.00\"\n\"Net: $1,234,567.00\"\nsymbol,price,qty\nTIN,1.86,1020\n", ""),
    ] {
        assert_eq!(read_with(file, flags), "TIN,1.86,1020,,\n", "{file}");
    }
    assert!(read_with("symbol,price,qty\nTIN,1.860,\"1,020\"\n", "").contains("--decimal"));
    let unmarked: Vec<u8> = CLEAN.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert!(read_with(&unmarked, "").contains("--encoding utf-16le"));
    assert_eq!(read_with(&unmarked, "--encoding utf-16le"), read_with(CLEAN, ""));
}

#[test]
fn damaged_text_never_becomes_a_symbol_or_a_ref() {
    for mark in ['\u{61c}', '\u{3164}', '\u{180e}', '\u{34f}', '\u{e0041}'] {
        assert!(read_with(format!("symbol,price,qty\n2222{mark},1,1\n"), "").contains("invisible character"));
    }
    for row in [&b"\x83g\x83,1,1,"[..], b"A,1,1,\x83g\x83"] {
        let message = read_with([b"symbol,price,qty,ref\n", row, b"\n"].concat(), "--encoding shift_jis");
        assert!(message.starts_with("line 2: ") && message.contains("undecodable"), "{message}");
    }
}

#[test]
fn a_column_of_kinds_is_read_only_when_named_and_each_value_is_matched_whole() {
    let kinds = |values: &str, columns: &str, codes: Option<&str>| {
        let file = format!("symbol,price,qty,kind\nA,1,1,{}", values.replace(';', "\nA,1,1,"));
        let kinds = codes.map(super::format::parse_kinds).transpose()?;
        let format = Format { columns: columns.parse()?, kinds, ..format_of("--ignore kind") };
        let add = |names: &mut Vec<String>, row: &Row<'_>| names.push(row.kind.to_string());
        let checked = Reader::check(|| Ok(Cursor::new(file.clone())), &format, add);
        checked.map(|(names, _)| names.join(" ")).map_err(|error| error.to_string())
    };
    assert_eq!(kinds("odd;Future\n", "", None).unwrap(), "regular regular");
    assert_eq!(kinds(" odd ;;regular\n", "kind=kind", None).unwrap(), "odd regular regular");
    assert_eq!(
        kinds(" I;@ I;i;II;\n", "kind=kind", Some("odd=I|@ I,late=*")).unwrap(),
        "odd odd late late regular"
    );
    assert_eq!(kinds("odd;od", "kind=kind", None).unwrap(), "odd", "the last line may have been cut");
    for (values, columns, codes, cause) in [
        ("odd;I\n", "kind=kind", None, "line 3: \"I\" is no kind"),
        ("I;X\n", "kind=kind", Some("odd=I"), "line 3: no kind of trade is given for \"X\""),
        ("I\n", "", Some("odd=I"), "--columns kind="),
        ("I\n", "kind=COND", None, "no column is named \"COND\""),
        ("I\n", "kind=kind", Some("odd=I,late=I"), "\"I\" is given twice"),
        ("I\n", "kind=kind", Some("Odd=I"), "\"Odd\" is no kind"),
        ("I\n", "kind=kind", Some("odd=I|"), "always means a regular"),
    ] {
        let error = kinds(values, columns, codes).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}
