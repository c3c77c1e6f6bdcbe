//! A run that stopped can be continued as it says.

use std::fs;
use std::io::{Read, Write};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_publisher::{Publisher, PublisherFile, Start, TradeBatch};

use super::check_feed;
use super::repeats::check_count;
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

#[test]
fn a_file_that_was_extended_and_moved_is_continued_and_not_repeated() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 100);
    write(&network, "early.csv", &ledger.csv(70));
    publish(&network, &["--stream", "trades", "early.csv"]).succeeds();
    write(&network, "edited.csv", &ledger.csv(100).replace("row 50", "row X"));
    ledger.publish(&["--resume", "edited.csv"]).refuses("not the ones");
    ledger.publish(&["--resume", "--columns", "ref=", "trades.csv"]).refuses("not the ones");
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    ledger.publish(&["trades.csv"]).refuses("add --resume");
    check_feed(&network, &ledger, 100);
}

#[test]
fn a_stream_s_rows_are_known_however_they_are_saved_or_given() {
    let network = Network::start(0);
    let args = ["--stream", "day", "--resume", "--acks", "acks", "--ignore=id"];
    let resume = |file| publish(&network, &[&args[..], &[file]].concat());
    write(&network, "saved.csv", "id;symbol;price;qty\r\nT-1;TIN;25000,0;1\r\nT-2;TIN;0,5;1\r\n");
    write(&network, "noon.csv", "id,symbol,price,qty\nT-1,TIN,25000,1\n");
    pipe(
        &network,
        &["--stream", "day", "--ignore=id"],
        "id,symbol,price,qty\nT-1,TIN,25000,1\nT-2,TIN,0.5,1\n",
    )
    .succeeds();
    resume("noon.csv").refuses("but 2 were published before");
    assert!(!network.dir().join("acks").exists());

    let mut redirected =
        command(network.dir(), &["publish", "--to", "publisher.toml", "--stream", "day", "--ignore=id", "-"]);
    redirected.stdin(fs::File::open(network.dir().join("saved.csv")).unwrap());
    assert_eq!(redirected.output().unwrap().status.code(), Some(2));
    resume("saved.csv").succeeds();
    assert_eq!(seqs(&network, "acks"), [1, 2]);
    check_count(&network, 2);
}

#[test]
#[ignore = "long"]
fn runs_of_one_file_that_start_together_make_each_row_one_trade() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    let runs = [(); 4].map(|()| publish(&network, &["--stream", "trades", "trades.csv"]));
    runs.into_iter().for_each(|mut run| _ = run.exit_code());
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    check_feed(&network, &ledger, 2000);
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
fn acknowledgements_of_another_run_are_neither_continued_nor_erased_by_a_refusal() {
    let network = Network::start(0);
    write(&network, "long.csv", "symbol,price,qty\nTIN,1,1\nTIN,2,1\n");
    write(&network, "short.csv", "symbol,price,qty\nLEAD,1,1\n");
    write(&network, "bad.csv", "symbol,price,qty\nLEAD,x,1\n");
    let run = |file: &str, flags: &[&str]| {
        publish(&network, &[&["--acks", "acks", "--stream", file, file], flags].concat())
    };
    run("long.csv", &[]).succeeds();
    run("short.csv", &[]).succeeds();
    run("long.csv", &["--resume"]).refuses("not the interrupted run's");
    write(&network, "new.csv", "symbol,price,qty\nZINC,1,1\n");
    run("new.csv", &["--resume"]).refuses("not the interrupted run's");
    let mut idle = pipe(&network, &["--acks", "acks", "--stream", "idle", "--resume"], "symbol,price,qty\n");
    wait_until("it is refused before its first row", || !idle.is_running());
    idle.refuses("not the interrupted run's");
    run("bad.csv", &[]).refuses("line 2");
    pipe(&network, &["--acks", "acks", "--stream", "piped"], "symbol,price,qty\nLEAD,x,1\n")
        .refuses("line 2");
    run("long.csv", &[]).refuses("add --resume");
    assert_eq!(seqs(&network, "acks"), [3]);
}

#[test]
#[ignore = "long"]
fn a_run_whose_acks_pipe_is_full_ends_at_a_signal_and_says_how_to_go_on() {
    let network = Network::start(0);
    let ledger = Ledger::new(network.dir(), 20_000);
    let mut run = command(
        network.dir(),
        &["publish", "--to", "publisher.toml", "--stream", "day", "--acks", "/dev/stdout", "-"],
    );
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
    let args =
        Vec::from_iter(["--stream", "day", "--acks", "/dev/stdout"].into_iter().chain(advice.split(' ')));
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
