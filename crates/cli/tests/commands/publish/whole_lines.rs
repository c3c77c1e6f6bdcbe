//! Only whole lines that were checked become trades.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Output;

use flate2::write::GzEncoder;

use super::check_feed;
use crate::support::{Ledger, Network, command, tickproof};

const CUT: &str = "symbol,price,qty\nTIN,1,2\nTIN,1,25";

fn redirected(dir: &Path) -> Output {
    command(dir, &["publish", "--dry-run", "-"])
        .stdin(File::open(dir.join("day.csv")).unwrap())
        .output()
        .unwrap()
}

#[test]
fn a_cut_line_that_was_packed_whole_is_held_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut packed = GzEncoder::new(Vec::new(), Default::default());
    packed.write_all(CUT.as_bytes()).unwrap();
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&packed.finish().unwrap()).unwrap();
    drop(writer);
    let mut publish = command(dir.path(), &["publish", "--dry-run", "--compression", "gzip", "-"]);
    let Output { status, stdout, .. } = publish.stdin(reader).output().unwrap();
    assert_eq!((status.code(), &stdout[..]), (Some(3), &b"symbol,price,qty,side,ref\nTIN,1,2,,\n"[..]));
}

#[test]
fn a_growing_file_s_rows_count_although_its_last_quote_is_still_open() {
    let dir = tempfile::tempdir().unwrap();
    let run = |end: &str| {
        fs::write(dir.path().join("day.csv"), format!("symbol,price,qty,note\nTIN,1,2,\nTIN,1,3,{end}"))
            .unwrap();
        tickproof(
            dir.path(),
            &["publish", "--dry-run", "--stream=day", "--resume", "--ignore=note", "day.csv"],
        )
    };
    let growing = run("\"first line\nsec").ends_with(3);
    assert!(growing.stdout().ends_with("\nTIN,1,2,,\n") && growing.stderr().contains("line 3 "));
    run("\"stray\nTIN,1,4,\nTIN,1").refuses("line 3: a quote opens");
}

/// Zeros that stand for bytes to come would unpack as more rows, and only the checksum at its end shows that.
#[test]
fn a_packed_file_gives_no_row_until_it_is_ended() {
    let (dir, mut packed) = (tempfile::tempdir().unwrap(), GzEncoder::new(Vec::new(), Default::default()));
    packed.write_all(CUT.as_bytes()).and_then(|()| packed.flush()).unwrap();
    fs::write(dir.path().join("day.gz"), packed.get_ref()).unwrap();
    let run = tickproof(dir.path(), &["publish", "--dry-run", "--stream", "day", "--resume", "day.gz"]);
    assert_eq!(run.ends_with(2).stdout(), "");
}

#[test]
fn a_file_whose_last_line_may_be_cut_gives_no_trade_until_the_user_says_that_it_is_whole() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("day.csv"), CUT).unwrap();
    let by_path =
        |flags: &[&str]| tickproof(dir.path(), &[&["publish", "--dry-run", "day.csv"], flags].concat());
    for flags in [&[][..], &["--stream", "day"]] {
        let run = by_path(flags).ends_with(2);
        assert!(
            run.stdout().is_empty()
                && run.stderr().contains("line 3 ")
                && run.stderr().contains("--finished")
        );
    }
    let Output { status, stdout, .. } = redirected(dir.path());
    assert!(status.code() == Some(2) && stdout.is_empty());
    assert!(by_path(&["--finished"]).succeeds().stdout().ends_with("TIN,1,25,,\n"));
}

#[test]
#[ignore = "long"]
fn a_file_that_is_exported_again_during_its_run_gives_only_the_rows_that_were_checked() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 8000);
    let (path, text) = (network.dir().join("trades.csv"), ledger.csv(8000));
    // A full pipe holds the printing within the file's first block, however slow this test is.
    let mut print = command(network.dir(), &["publish", "--dry-run", "trades.csv"]);
    let mut print = print.stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(print.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    fs::write(&path, text.replace("row", "cut")).unwrap();
    let Output { status, stdout, .. } = print.wait_with_output().unwrap();
    assert!(!status.success() && text[1..].starts_with(str::from_utf8(&stdout).unwrap()));

    fs::write(&path, &text).unwrap();
    let mut run = ledger.publish(&["--rate", "2000", "trades.csv"]);
    ledger.wait_for_more();
    fs::write(&path, "").unwrap();
    run.exit_code();
    fs::write(&path, &text).unwrap();
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    check_feed(&network, &ledger, 8000);
}
