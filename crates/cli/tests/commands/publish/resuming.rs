//! `--resume` skips rows, or starts at the first, only on evidence, and a run that stopped can be continued as it says.

use std::fs;
use std::io::Read;
use std::net::TcpListener;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use sha2::{Digest, Sha256};
use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_publisher::{Publisher, PublisherFile, Start, TradeBatch};

use super::check_feed;
use crate::support::{Ledger, Network, Run, command, preload, wait_until};

pub fn publish(network: &Network, args: &[&str]) -> Run {
    network.run(&[&["publish", "--to", "publisher.toml"], args].concat())
}

fn pipe(network: &Network, args: &[&str], text: &str) -> Run {
    let mut run = publish(network, &[args, &["-"]].concat());
    run.write(text);
    run
}

pub fn write(network: &Network, name: &str, text: &str) {
    fs::write(network.dir().join(name), text).unwrap();
}

/// The sequence numbers in an acknowledgement file.
fn seqs(network: &Network, name: &str) -> Vec<u64> {
    let seq = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["seq"].as_u64().unwrap();
    fs::read_to_string(network.dir().join(name)).unwrap().lines().map(seq).collect()
}

/// The stream that a refusal offers to continue, after checking that it also offers to start anew.
pub fn offered(run: Run) -> String {
    let message = run.ends_with(2).stderr();
    assert!(message.contains("leave out --resume"), "{message}");
    message.trim_end().rsplit_once("--stream ").unwrap().1.into()
}

/// Starts a run that finds no exchange, and waits for it to give up.
pub fn in_an_outage(network: &Network, start: impl FnOnce() -> Run) {
    let (path, silent) = (network.publisher_path(), TcpListener::bind("127.0.0.1:0").unwrap());
    let working = fs::read_to_string(&path).unwrap();
    let nodes = PublisherFile::load(&path).unwrap().nodes;
    let lost = nodes.iter().fold(working.replace("patience_s = 120", "patience_s = 1"), |text, node| {
        text.replace(node, &silent.local_addr().unwrap().to_string())
    });
    fs::write(&path, lost).unwrap();
    start().ends_with(1);
    fs::write(&path, working).unwrap();
}

#[test]
fn a_file_that_only_looks_like_an_earlier_one_is_not_taken_for_it() {
    let network = Network::start(0);
    write(&network, "first.csv", "id,symbol,price,qty\nT-1,TIN,25000,1\n");
    write(&network, "other.csv", "id,symbol,price,qty\nT-2,TIN,25000,1\n");
    publish(&network, &["first.csv"]).succeeds();
    offered(publish(&network, &["--resume", "--acks", "acks", "other.csv"]));
    publish(&network, &["--acks", "acks", "other.csv"]).succeeds();
    publish(&network, &["--resume", "--acks", "acks", "other.csv"]).succeeds();
    assert_eq!(seqs(&network, "acks"), [2]);

    fs::copy(network.dir().join("first.csv"), network.dir().join("same.csv")).unwrap();
    in_an_outage(&network, || publish(&network, &["same.csv"]));
    offered(publish(&network, &["--resume", "same.csv"]));
}

#[test]
fn a_file_that_was_extended_and_moved_is_continued_and_not_repeated() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 100);
    write(&network, "early.csv", &ledger.csv(70));
    publish(&network, &["early.csv"]).succeeds();
    write(&network, "edited.csv", &ledger.csv(100).replace("row 50", "row X"));
    offered(publish(&network, &["--resume", "edited.csv"]));
    // The name that is offered does not make a finished file's last line wait for its end.
    write(&network, "late.csv", ledger.csv(100).trim_end());
    let stream = offered(ledger.publish(&["--resume", "late.csv"]));
    ledger.publish(&["--resume", "--stream", &stream, "late.csv"]).succeeds();
    check_feed(&network, &ledger, 100);
}

#[test]
fn a_file_that_was_moved_and_edited_in_its_first_rows_is_not_repeated() {
    let network = Network::start(0);
    for rows in [3, 20, 63, 64, 5000] {
        let text = |rows_now: usize| {
            let row = |row| format!("TIN{rows},{row},1\n");
            format!("symbol,price,qty\n{}", String::from_iter((1..=rows_now).map(row)))
        };
        write(&network, "day.csv", &text(rows));
        publish(&network, &["--resume", "day.csv"]).succeeds();
        let first = format!("TIN{rows},1,1\n");
        for instead in ["", "LEAD,1,1\n", &format!("LEAD,1,1\n{first}")] {
            for rows_now in [rows, rows * 3 / 2] {
                write(&network, "moved.csv", &text(rows_now).replace(&first, instead));
                offered(publish(&network, &["--resume", "moved.csv"]));
            }
        }
    }
}

/// The note is out of reach wherever `publisher.toml`'s folder cannot be written.
#[test]
fn an_interrupted_file_that_is_read_with_other_flags_is_not_repeated_although_it_has_no_note() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 2000);
    let run = ledger.publish(&["--rate", "100", "trades.csv"]);
    ledger.wait_for_more();
    run.killed();
    fs::rename(network.dir().join("trades.csv"), network.dir().join("moved.csv")).unwrap();
    let other_flags = ["--resume", "--columns", "ref=", "moved.csv"];
    publish(&network, &other_flags).refuses("with other flags");
    publish(&network, &["--resume", "moved.csv"]).succeeds();
    // A run can also be interrupted when the exchange has all its rows.
    publish(&network, &other_flags).refuses("with other flags");
}

#[test]
fn a_file_with_refs_is_not_repeated_however_it_is_corrected_sorted_or_extended() {
    let network = Network::start(0);
    let text = |symbol: &str, rows: &mut dyn Iterator<Item = u32>, corrected: u32| {
        let row = |(at, row)| format!("{at},{symbol},{},1,r{row}\n", u32::from(row % 10 == corrected));
        format!("n,symbol,price,qty,ref\n{}", String::from_iter(rows.enumerate().map(row)))
    };
    for (symbol, rows) in [("TIN", 40), ("LEAD", 5000)] {
        write(&network, "day.csv", &text(symbol, &mut (0..rows), 10));
        publish(&network, &["day.csv"]).succeeds();
        let sorted = text(symbol, &mut (0..rows).rev(), 10);
        for edited in [text(symbol, &mut (0..rows), 0), text(symbol, &mut (1..rows * 5), 10), sorted] {
            write(&network, "day.csv", &edited);
            offered(publish(&network, &["--resume", "day.csv"]));
        }
    }
}

#[test]
fn a_short_export_with_its_newest_trade_first_is_not_repeated_however_it_has_grown() {
    let network = Network::start(0);
    for (symbol, id, [before, after]) in
        [("TIN", "id", [3, 30]), ("LEAD", "id", [40, 5000]), ("ZINC", "ref", [10, 60_000])]
    {
        let export = |rows: u32| {
            let rows = String::from_iter((0..rows).rev().map(|row| format!("{row},{symbol},1,1\n")));
            write(&network, "day.csv", &format!("{id},symbol,price,qty\n{rows}"));
            publish(&network, &["--resume", "day.csv"])
        };
        export(before).succeeds();
        offered(export(after));
    }
}

#[test]
fn a_ref_that_many_trades_share_still_tells_a_sorted_file_from_another_day() {
    let network = Network::start(0);
    let export = |seconds: &mut dyn Iterator<Item = u32>| {
        let rows = String::from_iter(seconds.map(|second| format!("TIN,1,1,{second}\n").repeat(3)));
        write(&network, "day.csv", &format!("symbol,price,qty,ref\n{rows}"));
        publish(&network, &["--resume", "day.csv"])
    };
    export(&mut (0..500)).succeeds();
    offered(export(&mut (0..500).rev()));
    export(&mut (500..1000)).succeeds();
}

#[test]
fn a_short_file_that_was_continued_as_it_grew_is_recognised_after_an_edit() {
    let network = Network::start(0);
    let export = |rows: std::ops::Range<u32>, flags: &[&str]| {
        let rows = String::from_iter(rows.map(|row| format!("TIN,{},1\n", row % 100)));
        write(&network, "day.csv", &format!("symbol,price,qty\n{rows}"));
        publish(&network, &[flags, &["--resume", "day.csv"]].concat())
    };
    export(0..30, &[]).succeeds();
    let stream = offered(export(0..600, &[]));
    export(0..600, &["--stream", &stream]).succeeds();
    offered(export(1..600, &[]));
}

/// Its samples are single trades, which recur.
#[test]
#[should_panic = "another day is refused"]
fn known_issue_nor_is_another_day_taken_for_such_a_file() {
    let network = Network::start(0);
    let export = |rows: u32, step: u32, flags: &[&str]| {
        let rows = String::from_iter((1..=rows).map(|row| format!("TIN,{},1\n", row * step % 100)));
        write(&network, "day.csv", &format!("symbol,price,qty\n{rows}"));
        publish(&network, &[flags, &["--resume", "day.csv"]].concat())
    };
    export(30, 1, &[]).succeeds();
    export(600, 3, &[]).succeeds();
    let stream = offered(export(600, 1, &[]));
    export(600, 1, &["--stream", &stream]).succeeds();
    assert_ne!(export(600, 7, &[]).exit_code(), Some(2), "another day is refused");
}

/// Its ignored columns may be all that tells it from another day's.
#[test]
#[should_panic = "it is published again"]
fn known_issue_a_short_file_is_repeated_if_an_early_row_and_its_ignored_column_have_changed() {
    let network = Network::start(0);
    let export = |first: u32| {
        let rows = String::from_iter((first..40).map(|row| format!("{},TIN,{row},1\n", row - first)));
        write(&network, "day.csv", &format!("n,symbol,price,qty\n{rows}"));
        publish(&network, &["--resume", "day.csv"])
    };
    export(0).succeeds();
    assert_ne!(export(1).exit_code(), Some(0), "it is published again");
}

/// Otherwise two runs that overlap would both find no rows, and both publish.
#[test]
fn two_exports_of_a_short_file_are_one_stream() {
    let network = Network::start(0);
    let stream = |export| {
        write(&network, export, "symbol,price,qty\nTIN,1,1\n");
        publish(&network, &[export]).succeeds();
    };
    ["first.csv", "second.csv"].into_iter().for_each(stream);
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    let survey = tokio::runtime::Runtime::new().unwrap().block_on(tickproof_publisher::survey(&file, &[]));
    assert_eq!(survey.unwrap().streams.len(), 1);
}

#[test]
fn a_short_file_with_exactly_an_earlier_one_s_rows_is_not_taken_for_it() {
    let network = Network::start(0);
    let text = Ledger::new(network.dir(), 3).csv(3);
    let publishes_nothing =
        |name| publish(&network, &["--resume", name]).succeeds().stderr().contains("published 0 trades");
    publish(&network, &["trades.csv"]).succeeds();
    write(&network, "next.csv", &text);
    let stream = offered(publish(&network, &["--resume", "next.csv"]));
    publish(&network, &["--resume", "--stream", &stream, "next.csv"]).succeeds();
    fs::rename(network.dir().join("trades.csv"), network.dir().join("moved.csv")).unwrap();
    assert!(publishes_nothing("moved.csv"));
    write(&network, "moved.csv", &text);
    offered(publish(&network, &["--resume", "moved.csv"]));

    // So many rows are evidence enough, as when a job fetches its file again.
    let text = Ledger::new(network.dir(), 64).csv(64);
    publish(&network, &["trades.csv"]).succeeds();
    write(&network, "copy.csv", &text);
    assert!(publishes_nothing("copy.csv"));
}

#[test]
fn streams_that_earlier_versions_named_are_resumed() {
    let network = Network::start(0);
    // One version kept a symbol's mark, and the next did not. Neither took other columns into the name.
    for (published, price) in [("\u{feff}TIN", 1), ("TIN", 2)] {
        let (price, qty) = (Price(price * 1_000_000_000), Qty(1_000_000_000));
        let trades = ["TIN", published, "TIN"].map(|symbol| Submission {
            symbol,
            price,
            qty,
            side: Side::Unknown,
            reference: "",
        });
        let (mut hash, mut batch) = (Sha256::new(), TradeBatch::default());
        for Submission { symbol, .. } in trades {
            hash.update(
                [
                    &[symbol.len() as u8, 0, 0][..],
                    &price.0.to_le_bytes(),
                    &qty.0.to_le_bytes(),
                    symbol.as_bytes(),
                ]
                .concat(),
            );
        }
        trades[..2].iter().for_each(|trade| batch.push(trade));
        let name = format!("file-{}", hex::encode(&hash.finalize()[..16]));
        let file = PublisherFile::load(&network.publisher_path()).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (mut publisher, mut acks) = Publisher::open(&file, &name, Start::New).await.unwrap();
            publisher.send(batch).await.unwrap();
            acks.next().await.unwrap();
        });
        write(
            &network,
            "day.csv",
            &format!("symbol,price,qty,id\nTIN,{price},1,a\n\u{feff}TIN,{price},1,b\nTIN,{price},1,c\n"),
        );
        assert!(
            publish(&network, &["--resume", "day.csv"]).succeeds().stderr().contains("published 1 trade in")
        );
        // That name says nothing of the ids, which may now be another day's.
        offered(publish(&network, &["--resume", "day.csv"]));
    }
}

#[test]
fn a_pipe_that_never_started_is_not_given_the_last_run_s_acknowledgements() {
    let network = Network::start(0);
    let day = |symbol: &str| format!("symbol,price,qty\nOPEN,1,1\n{symbol},2,1\n{symbol},3,1\n");
    pipe(&network, &["--acks", "acks"], &day("MON")).succeeds();
    in_an_outage(&network, || pipe(&network, &["--acks", "acks"], &day("TUE")));
    pipe(&network, &["--acks", "acks", "--resume"], &day("TUE")).refuses("leave out --resume");
    assert_eq!(seqs(&network, "acks"), [0; 0]);
    // An empty file alone does not show that a run never started: this one was left by a refusal.
    pipe(&network, &["--acks", "acks", "--resume"], &day("MON").replace("OPEN,1,1\n", ""))
        .refuses("first row");
    in_an_outage(&network, || pipe(&network, &["--acks", "acks"], &day("TUE").replace("OPEN", "TUE")));
    pipe(&network, &["--acks", "acks", "--resume"], &day("TUE").replace("OPEN", "TUE")).succeeds();
    assert_eq!(seqs(&network, "acks"), [4, 5, 6]);
}

#[test]
fn acknowledgements_of_another_run_are_never_kept() {
    let network = Network::start(0);
    write(&network, "long.csv", "symbol,price,qty\nTIN,1,1\nTIN,2,1\n");
    write(&network, "short.csv", "symbol,price,qty\nLEAD,1,1\n");
    write(&network, "bad.csv", "symbol,price,qty\nLEAD,x,1\n");
    publish(&network, &["long.csv"]).succeeds();
    publish(&network, &["--acks", "acks", "short.csv"]).succeeds();
    publish(&network, &["--acks", "acks", "--resume", "long.csv"]).refuses("not the interrupted run's");
    write(&network, "new.csv", "symbol,price,qty\nZINC,1,1\n");
    publish(&network, &["--acks", "acks", "--resume", "new.csv"]).refuses("not the interrupted run's");
    // Like a run that is stopped while it checks its file.
    publish(&network, &["--acks", "acks", "bad.csv"]).refuses("line 2");
    assert_eq!(seqs(&network, "acks"), [0; 0]);
}

#[test]
fn a_pipe_whose_acks_are_a_link_to_a_new_file_is_resumed() {
    let network = Network::start(0);
    std::os::unix::fs::symlink("monday", network.dir().join("current")).unwrap();
    pipe(&network, &["--acks", "current"], "symbol,price,qty\nTIN,1,1\nTIN,2").ends_with(3);
    pipe(&network, &["--acks", "current", "--resume"], "symbol,price,qty\nTIN,1,1\nTIN,2,1\n").succeeds();
    assert_eq!(seqs(&network, "monday"), [1, 2]);
}

#[test]
fn a_run_whose_acks_pipe_is_full_ends_at_a_signal_and_says_how_to_go_on() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 20_000);
    let mut run =
        command(network.dir(), &["publish", "--to", "publisher.toml", "--acks", "/dev/stdout", "-"]);
    let trades = fs::File::open(network.dir().join("trades.csv")).unwrap();
    let mut run = run.stdin(trades).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the pipe fills", || rustix::io::ioctl_fionread(run.stdout.as_ref().unwrap()).unwrap() > 0);
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    wait_until("it ends", || run.try_wait().unwrap().is_some());
    let [mut lines, mut message] = [String::new(), String::new()];
    run.stdout.take().unwrap().read_to_string(&mut lines).unwrap();
    run.stderr.take().unwrap().read_to_string(&mut message).unwrap();
    assert_eq!((run.wait().unwrap().code(), lines.ends_with("}\n")), (Some(130), true));

    let advice = message.split_once("(add ").unwrap().1.split_once(" to continue").unwrap().0;
    let args = Vec::from_iter(["--acks", "/dev/stdout"].into_iter().chain(advice.split(' ')));
    let acks = pipe(&network, &args, &ledger.csv(20_000)).succeeds().events();
    assert!(acks.iter().map(|ack| ack["seq"].as_u64().unwrap()).eq(1..=20_000));
}

#[test]
fn a_run_whose_acknowledgements_are_no_longer_kept_is_told_how_to_go_on() {
    let network = Network::start(0);
    let file = PublisherFile::load(&network.publisher_path()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (mut publisher, mut acks) = Publisher::open(&file, "day", Start::New).await.unwrap();
        let mut batch = TradeBatch::default();
        batch.push(&Submission {
            symbol: "TIN",
            price: Price(0),
            qty: Qty(0),
            side: Side::Unknown,
            reference: "",
        });
        let taking = tokio::spawn(async move { while acks.next().await.unwrap().is_some() {} });
        for _ in 0..2050 {
            publisher.send(batch.clone()).await.unwrap();
        }
        drop(publisher);
        taking.await.unwrap();
    });
    write(&network, "day.csv", &format!("symbol,price,qty\n{}", "TIN,0,0\n".repeat(2051)));
    let resume = |acks| publish(&network, &["--stream", "day", "--resume", "--acks", acks, "day.csv"]);
    assert!(resume("acks").ends_with(1).stderr().contains("leave out --acks"));
    let acks = resume("/dev/stdout").succeeds().events();
    assert!(acks.iter().map(|ack| ack["row"].as_u64().unwrap()).eq(3..=2051));
}

/// Otherwise a power cut could bring the old lines back, to pass for those of the new rows.
#[test]
fn nothing_is_published_until_the_emptying_of_acks_is_on_the_disk() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 1);
    ledger.publish(&["trades.csv"]).succeeds();
    let failing = r#"
        unsafe extern "C" { safe fn close(fd: i32) -> i32; }
        #[unsafe(no_mangle)] extern "C" fn fsync(_: i32) -> i32 { close(-1) }
        #[unsafe(no_mangle)] extern "C" fn fdatasync(_: i32) -> i32 { close(-1) }
    "#;
    let mut unsynced =
        command(network.dir(), &["publish", "--to", "publisher.toml", "--acks", "acks.jsonl", "trades.csv"]);
    Run::start(unsynced.env("LD_PRELOAD", preload(network.dir(), "failing", failing))).ends_with(1);
    ledger.publish(&["trades.csv"]).succeeds();
    assert_eq!(seqs(&network, "acks.jsonl"), [2]);
}
