//! `query` and `symbols`, and a replay's end.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, PipeReader, Write};
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{Ledger, Network, Run, command, wait_until};

fn run(network: &Network, command: &str, args: &[&str]) -> Run {
    network.run(&[&[command, "--feed", "feed.toml"], args].concat())
}

#[test]
#[ignore = "long"]
fn an_interval_gives_one_result_and_a_receipt_that_states_it() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    ledger.publish(&["--rate", "2000", "trades.csv"]).succeeds();
    let (trades, feed) = (ledger.trades(), network.feed_file().feed);
    let [start_ns, end_ns] = [500, 1500].map(|at| feed.end_ns(feed.epoch_at(trades[at].time_ns).unwrap()));
    let (start, end) =
        (start_ns.to_string(), jiff::Timestamp::from_nanosecond(end_ns.into()).unwrap().to_string());
    let query = |args: &[&str]| {
        run(&network, "query", &[&["--json", "--start", &start, "--end", &end], args].concat())
    };

    let [mut result] =
        query(&["--record", "receipt", "SELECT count FROM trades"]).succeeds().events().try_into().unwrap();
    let count = trades.iter().filter(|trade| (start_ns..end_ns).contains(&trade.time_ns)).count();
    assert_eq!((&result["rows"][0]["count"], &result["start_ns"]), (&count.into(), &start.as_str().into()));
    assert!(result["text"].as_str().unwrap().starts_with("SELECT count FROM trades DURING"));
    result.as_object_mut().unwrap().retain(|name, _| name != "relay" && name != "fresh_until_ns");
    result["fresh"] = false.into();
    assert_eq!(run(&network, "verify", &["--json", "receipt"]).succeeds().events(), [result]);

    query(&["--record", "receipt", "SELECT count FROM trades"]).refuses("exists");
    query(&["SELECT count FROM trades WINDOW 1s"]).refuses("WINDOW");
    run(&network, "query", &["--start", "1799150470", "--end", &end, "SELECT count FROM trades"])
        .refuses("seconds");

    let symbols = BTreeSet::from_iter(trades.iter().map(|trade| &*trade.symbol));
    assert_eq!(
        Vec::from_iter(run(&network, "symbols", &[]).succeeds().stdout().lines()),
        Vec::from_iter(symbols)
    );
    let newest =
        run(&network, "query", &["--json", "SELECT count FROM trades WINDOW 1h"]).succeeds().events();
    assert_eq!(newest[0]["rows"][0]["count"], 2000);
}

#[test]
fn a_wait_for_an_interval_that_has_not_ended_can_time_out() {
    let network = Network::start(1);
    let args = [
        "--timeout",
        "0.3",
        "SELECT count FROM trades DURING '2200-01-01T00:00:00Z' TO '2200-01-01T00:01:00Z'",
    ];
    assert!(run(&network, "query", &args).ends_with(1).stderr().contains("no result came"));
}

#[test]
#[ignore = "long"]
fn a_replay_has_caught_up_when_no_result_is_due_although_its_last_is_old() {
    let network = Network::start(1);
    let query = "SELECT count FROM trades WINDOW 1s EVERY 1h";
    run(&network, "watch", &["--from", "30", "--count", "1", query]).succeeds();
    let mut watch = run(&network, "watch", &["--json", "--from", "0", query]);
    watch.wait_for_event("it catches up", |event| event["event"] == "caught_up");
    let events = watch.killed().events();
    let kinds = events.iter().map(|event: &Value| event["event"].as_str().unwrap());
    assert_eq!(
        Vec::from_iter(kinds.filter(|kind| ["result", "caught_up"].contains(kind))),
        ["result", "caught_up"]
    );
}

#[test]
fn a_symbol_that_has_never_traded_is_named_beside_its_empty_result() {
    let (network, text) = (Network::start(1), "SELECT count FROM trades WHERE symbol = 'copper' WINDOW 1s");
    let run = network.run(&["query", "--feed", "feed.toml", text]).succeeds();
    assert!(run.stdout().contains("count=0") && run.stderr().contains("never traded: query 0: 'copper'"));
}

/// Starts a command whose output goes to a pipe that is full, and returns it with the pipe's other end.
fn stuck(network: &Network, args: &[&str]) -> (Child, PipeReader) {
    let (reader, mut writer) = io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let args =
        [&args[..1], &["--feed", "feed.toml", "SELECT count FROM trades WINDOW 1s"], &args[1..]].concat();
    (command(network.dir(), &args).stdout(writer).spawn().unwrap(), reader)
}

fn wait_for_receipt(network: &Network) {
    wait_until("it has a result", || {
        fs::metadata(network.dir().join("receipt")).is_ok_and(|it| it.len() > 36)
    });
}

#[test]
#[ignore = "long"]
fn a_reader_that_does_not_read_holds_up_neither_a_signal_nor_the_timeout() {
    let network = Network::start(1);
    let [(mut signalled, _one), (mut timed, _other)] =
        [["query", "--record", "receipt"], ["query", "--timeout", "2"]].map(|args| stuck(&network, &args));
    wait_for_receipt(&network);
    kill_process(Pid::from_child(&signalled), Signal::TERM).unwrap();
    for (child, code) in [(&mut signalled, 130), (&mut timed, 1)] {
        wait_until("it ends", || child.try_wait().unwrap().is_some());
        assert_eq!(child.wait().unwrap().code(), Some(code));
    }
}

#[test]
#[ignore = "long"]
fn a_result_that_waits_for_room_in_a_pipe_is_judged_after_that() {
    let network = Network::start(1);
    wait_until("its result came while it was fresh", || {
        let (mut child, mut reader) = stuck(&network, &["query", "--json", "--record", "receipt"]);
        wait_for_receipt(&network);
        let came_ns = jiff::Timestamp::now().as_nanosecond();
        // Over 2 s of results.
        run(&network, "watch", &["--count", "25", "SELECT count FROM trades WINDOW 1s"]).succeeds();
        let result: serde_json::Value = serde_json::from_reader(&mut reader).unwrap();
        assert!(child.wait().unwrap().success());
        assert_eq!(result["fresh"], false);
        fs::remove_file(network.dir().join("receipt")).unwrap();
        came_ns - result["end_ns"].as_str().unwrap().parse::<i128>().unwrap() < 1_000_000_000
    });
}
