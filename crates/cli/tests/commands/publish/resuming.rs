//! Only a name or a file's hash identifies a run, and a run that stopped can be continued as it says.

use std::fs;
use std::io::{Read, Write};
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

pub fn pipe(network: &Network, args: &[&str], text: &str) -> Run {
    let mut run = publish(network, &[args, &["-"]].concat());
    run.write(text);
    run
}

pub fn write(network: &Network, name: &str, text: &str) {
    fs::write(network.dir().join(name), text).unwrap();
}

/// The sequence numbers in an acknowledgement file.
pub fn seqs(network: &Network, name: &str) -> Vec<u64> {
    let seq = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["seq"].as_u64().unwrap();
    fs::read_to_string(network.dir().join(name)).unwrap().lines().map(seq).collect()
}

/// The stream that a refusal offers to continue, after checking that it also offers to start anew.
pub fn offered(run: Run) -> String {
    let message = run.ends_with(2).stderr();
    assert!(message.contains("leave out --resume"), "{message}");
    message.split('"').nth(1).unwrap().into()
}

#[test]
#[ignore = "long"]
fn the_same_trades_from_another_file_are_neither_repeated_nor_skipped_unasked() {
    let network = Network::start(0);
    write(&network, "first.csv", "id,symbol,price,qty\nT-1,TIN,25000,1\n");
    write(&network, "other.csv", "id,symbol,price,qty\nT-2,TIN,25000,1\n");
    write(&network, "saved.csv", "id;symbol;price;qty\r\nT-1;TIN;25000,0;1\r\n");
    publish(&network, &["first.csv"]).succeeds();
    for args in [&["other.csv"][..], &["--resume", "other.csv"], &["saved.csv"]] {
        offered(publish(&network, args));
    }
    publish(&network, &["--resume", "--acks", "acks", "saved.csv"]).succeeds();
    assert_eq!(seqs(&network, "acks"), [1]);
    publish(&network, &["--stream", "tuesday", "--acks", "acks", "other.csv"]).succeeds();
    assert_eq!(seqs(&network, "acks"), [2]);
}

#[test]
#[ignore = "long"]
fn resuming_never_starts_a_file_however_it_was_edited() {
    let network = Network::start(0);
    let export = |first: u32, flags: &[&str]| {
        let rows = String::from_iter((first..40).map(|row| format!("{},TIN,{row},1\n", row - first)));
        write(&network, "day.csv", &format!("n,symbol,price,qty\n{rows}"));
        publish(&network, &[flags, &["--acks", "acks", "day.csv"]].concat())
    };
    export(0, &["--resume"]).refuses("no run of this file");
    assert!(!network.dir().join("acks").exists());
    export(0, &[]).succeeds();
    assert_eq!(seqs(&network, "acks"), Vec::from_iter(1..=40));
    write(&network, "acks", "");
    export(1, &["--resume"]).refuses("no run of this file");
}

#[test]
fn a_file_that_was_extended_and_moved_is_continued_and_not_repeated() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 100);
    write(&network, "early.csv", &ledger.csv(70));
    publish(&network, &["early.csv"]).succeeds();
    let stream = offered(ledger.publish(&["--resume", "trades.csv"]));
    write(&network, "edited.csv", &ledger.csv(100).replace("row 50", "row X"));
    publish(&network, &["--resume", "--stream", &stream, "edited.csv"]).refuses("not the ones");
    ledger.publish(&["--resume", "--stream", &stream, "trades.csv"]).succeeds();
    assert_eq!(offered(ledger.publish(&["trades.csv"])), stream);
    check_feed(&network, &ledger, 100);
}

#[test]
#[ignore = "long"]
fn a_file_is_not_repeated_with_other_flags_from_standard_input_or_without_its_name() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 2000);
    let run = ledger.publish(&["--rate", "100", "trades.csv"]);
    ledger.wait_for_more();
    run.killed();
    fs::rename(network.dir().join("trades.csv"), network.dir().join("moved.csv")).unwrap();
    for _interrupted_and_then_finished in 0..2 {
        publish(&network, &["moved.csv"]).refuses("add --resume");
        publish(&network, &["--columns", "ref=", "moved.csv"]).refuses("begins like");
        publish(&network, &["--columns", "ref=", "--resume", "moved.csv"]).refuses("begins like");
        let mut redirected = command(network.dir(), &["publish", "--to", "publisher.toml", "-"]);
        redirected.stdin(fs::File::open(network.dir().join("moved.csv")).unwrap());
        assert_eq!(redirected.output().unwrap().status.code(), Some(2));
        ledger.publish(&["--resume", "moved.csv"]).succeeds();
    }
    assert_eq!(ledger.trades().len(), 2000);
    write(&network, "named.csv", &ledger.csv(5));
    publish(&network, &["--stream", "monday", "named.csv"]).succeeds();
    assert_eq!(offered(publish(&network, &["named.csv"])), "monday");
}

#[test]
#[ignore = "long"]
fn runs_of_one_file_that_start_together_make_each_row_one_trade() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    let runs = [(); 4].map(|()| publish(&network, &["trades.csv"]));
    runs.into_iter().for_each(|mut run| _ = run.exit_code());
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    check_feed(&network, &ledger, 2000);
}

#[test]
fn a_file_is_not_repeated_after_a_run_of_another_name_that_stopped_sooner_or_later() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 100);
    write(&network, "noon.csv", &ledger.csv(50));
    pipe(&network, &["--stream", "monday"], &ledger.csv(30)).succeeds();
    assert_eq!(offered(ledger.publish(&["trades.csv"])), "monday");
    ledger.publish(&["--stream", "monday", "--resume", "trades.csv"]).succeeds();
    assert_eq!(offered(ledger.publish(&["noon.csv"])), "monday");
    check_feed(&network, &ledger, 100);
}

#[test]
fn acknowledgements_that_another_run_wrote_meanwhile_are_not_written_again() {
    let network = Network::start(0);
    let (args, rows) = (["--stream", "day", "--resume", "--acks", "acks"], "symbol,price,qty\nTIN,1,1\n");
    let mut slow = command(network.dir(), &[&["publish", "--to", "publisher.toml", "-"][..], &args].concat());
    let mut slow = slow.stdin(Stdio::piped()).spawn().unwrap();
    // More blank lines than a pipe holds, so the run has looked for `--acks` once they are written.
    let mut engine = slow.stdin.take().unwrap();
    engine.write_all((" ".repeat(30_000) + "\n").repeat(5).as_bytes()).unwrap();
    pipe(&network, &args, rows).succeeds();
    engine.write_all(rows.as_bytes()).unwrap();
    drop(engine);
    assert!(slow.wait().unwrap().success());
    assert_eq!(seqs(&network, "acks"), [1]);
}

#[test]
#[ignore = "long"]
fn streams_that_earlier_versions_named_are_resumed() {
    let network = Network::start(0);
    let third = format!("~{}.0a1b2c3d+0102030403", hex::encode(&Sha256::digest("a\nb\nc\n")[..8]));
    // One version kept a symbol's mark, and the next did not. Only the third took other columns into the name.
    for (published, price, rest) in [("\u{feff}TIN", 1, ""), ("TIN", 2, ""), ("TIN", 3, &third)] {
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
        let name = format!("file-{}{rest}", hex::encode(&hash.finalize()[..16]));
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
        publish(&network, &["day.csv"]).refuses("add --resume");
        assert!(
            publish(&network, &["--resume", "day.csv"]).succeeds().stderr().contains("published 1 trade in")
        );
    }
}

#[test]
#[ignore = "long"]
fn acknowledgements_of_another_run_are_neither_continued_nor_erased_by_a_refusal() {
    let network = Network::start(0);
    write(&network, "long.csv", "symbol,price,qty\nTIN,1,1\nTIN,2,1\n");
    write(&network, "short.csv", "symbol,price,qty\nLEAD,1,1\n");
    write(&network, "bad.csv", "symbol,price,qty\nLEAD,x,1\n");
    publish(&network, &["long.csv"]).succeeds();
    publish(&network, &["--acks", "acks", "short.csv"]).succeeds();
    publish(&network, &["--acks", "acks", "--resume", "long.csv"]).refuses("not the interrupted run's");
    write(&network, "new.csv", "symbol,price,qty\nZINC,1,1\n");
    publish(&network, &["--acks", "acks", "--resume", "new.csv"]).refuses("no run of this file");
    let stranger = ["--acks", "acks", "--stream", "new", "--resume", "new.csv"];
    publish(&network, &stranger).refuses("not the interrupted run's");
    publish(&network, &["--acks", "acks", "bad.csv"]).refuses("line 2");
    pipe(&network, &["--acks", "acks"], "symbol,price,qty\nLEAD,x,1\n").refuses("line 2");
    publish(&network, &["--acks", "acks", "long.csv"]).refuses("published already");
    assert_eq!(seqs(&network, "acks"), [3]);
}

#[test]
#[ignore = "long"]
fn a_pipe_is_resumed_only_by_its_name_which_the_refusal_lists() {
    let network = Network::start(0);
    pipe(&network, &["--stream", "sunday"], "symbol,price,qty\nLEAD,1,1\n").succeeds();
    pipe(&network, &["--acks", "acks"], "symbol,price,qty\nTIN,1,1\nTIN,2").ends_with(3);
    let whole = "symbol,price,qty\nTIN,1,1\nTIN,2,1\n";
    let stream = offered(pipe(&network, &["--acks", "acks", "--resume"], whole));
    pipe(&network, &["--acks", "acks", "--resume", "--stream", &stream], whole).succeeds();
    assert_eq!(seqs(&network, "acks"), [2, 3]);
}

#[test]
#[ignore = "long"]
fn a_run_whose_acks_pipe_is_full_ends_at_a_signal_and_says_how_to_go_on() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 20_000);
    let mut run =
        command(network.dir(), &["publish", "--to", "publisher.toml", "--acks", "/dev/stdout", "-"]);
    let ((trades, mut engine), text) = (std::io::pipe().unwrap(), ledger.csv(20_000));
    std::thread::spawn(move || engine.write_all(text.as_bytes()));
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
#[ignore = "long"]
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
#[ignore = "long"]
fn nothing_is_published_until_the_emptying_of_acks_is_on_the_disk() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 1);
    ledger.publish(&["trades.csv"]).succeeds();
    let failing = r#"
        unsafe extern "C" { safe fn close(fd: i32) -> i32; }
        #[unsafe(no_mangle)] extern "C" fn fsync(_: i32) -> i32 { close(-1) }
        #[unsafe(no_mangle)] extern "C" fn fdatasync(_: i32) -> i32 { close(-1) }
    "#;
    let mut unsynced = command(
        network.dir(),
        &["publish", "--to", "publisher.toml", "--acks", "acks.jsonl", "--stream", "next", "trades.csv"],
    );
    Run::start(unsynced.env("LD_PRELOAD", preload(network.dir(), "failing", failing))).ends_with(1);
    ledger.publish(&["--stream", "next", "trades.csv"]).succeeds();
    assert_eq!(seqs(&network, "acks.jsonl"), [2]);
}
