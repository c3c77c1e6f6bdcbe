//! `watch --exec`, whose exit code moves the cursor.

use std::fs;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tickproof_lab::market::Random;

use crate::resume::{assert_each_once, traded};
use crate::support::{Network, QUERIES, Run, results, wait_until};

/// Prints its input, and ends once there is a file named `go`.
const HELD: &str = "cat; until [ -e go ] || [ ! -e feed.toml ]; do sleep 0.01; done";

fn start(network: &Network, command: &str, flags: &[&str]) -> Run {
    let args = ["watch", "--feed", "feed.toml", "--json", "--from", "0", "--cursor", "place", QUERIES[0]];
    network.run(&[&args[..], &["--exec", command], flags].concat())
}

fn epochs(run: &Run) -> Vec<u64> {
    results(&run.events(), 0).iter().map(|result| result["epoch"].as_u64().unwrap()).collect()
}

/// Where the next run begins, which this does not change.
fn next_epoch(network: &Network) -> u64 {
    epochs(&start(network, "! grep '\"result\"'", &["--count", "1"]).ends_with(1))[0]
}

#[test]
#[ignore = "long"]
fn only_exit_code_0_moves_the_cursor() {
    let network = Network::start(1);
    for failing in ["cat; exit 3", "cat; kill -KILL $$", "PASSWORD=hunter2 ./absent"] {
        let run = start(&network, failing, &[]).ends_with(1);
        assert!(run.stderr().contains("not acknowledged") && !run.stderr().contains("hunter2"));
        assert_eq!(next_epoch(&network), 0);
    }
    start(&network, " ", &[]).refuses("expected a command");
    assert_eq!(epochs(&start(&network, "cat", &["--count", "3"]).succeeds()), [0, 1, 2]);
    assert_eq!(epochs(&start(&network, "cat", &["--count", "1"]).succeeds()), [3]);
}

/// The command stores a batch or fails, and sometimes takes `watch` with it.
#[test]
#[ignore = "long"]
fn a_command_that_stores_all_or_nothing_has_each_result_once() {
    let (network, mut random) = (traded(), Random::keyed(4, 0));
    let (flags, path) = (["--from", "0", "--cursor", "place", "--exec"], |name| network.dir().join(name));
    let length = || fs::metadata(path("stored")).map_or(0, |it| it.len());
    for failure in ["exit 1", "kill -KILL $PPID $$", "kill -TERM $PPID; rm fail"].into_iter().cycle().take(18)
    {
        let (command, before) = (format!("if [ -e fail ]; then {failure}; fi; cat >> stored"), length());
        let mut run = network.watch(&[0], &[&flags[..], &[&command]].concat());
        wait_until("more is stored", || length() > before);
        thread::sleep(Duration::from_micros(random.below(20_000)));
        fs::write(path("fail"), "").unwrap();
        run.exit_code();
        fs::remove_file(path("fail")).ok();
    }
    network.watch(&[0], &[&flags[..], &["cat >> stored", "--count", "2"]].concat()).succeeds();
    assert_each_once(&fs::read_to_string(path("stored")).unwrap());
}

#[test]
#[ignore = "long"]
fn a_stop_waits_for_the_command_and_a_second_does_not() {
    let network = Network::start(1);
    for is_stopped_twice in [true, false] {
        let mut run = start(&network, HELD, &[]);
        run.wait_for_event("the command runs", |_| true);
        run.signal(Signal::TERM);
        wait_until("it waits", || run.stderr().contains("waiting for the command"));
        if is_stopped_twice {
            run.signal(Signal::TERM);
            wait_until("it ends", || !run.is_running());
        }
        fs::write(network.dir().join("go"), "").unwrap();
        let run = run.ends_with(if is_stopped_twice { 130 } else { 0 });
        assert_eq!(next_epoch(&network), if is_stopped_twice { 0 } else { epochs(&run).len() as u64 });
        fs::remove_file(network.dir().join("go")).unwrap();
    }
}

#[test]
#[ignore = "long"]
fn results_that_have_waited_for_a_slow_command_come_together_and_are_not_called_fresh() {
    let network = Network::start(1);
    let mut run = start(&network, &format!("echo '{{}}'; {HELD}"), &[]);
    run.wait_for_event("the command runs", |_| true);
    let clock = network.run(&["watch", "--feed", "feed.toml", "--json", "--count", "35", QUERIES[0]]);
    let present = *epochs(&clock.succeeds()).last().unwrap();
    fs::write(network.dir().join("go"), "").unwrap();
    run.wait_for_event("it is up to date", |event| event["epoch"] == present);
    let events = run.events();
    let second = events.split(|event| event["event"].is_null()).nth(2).unwrap();
    let aged = second.iter().position(|event| event["epoch"] == present - 25).unwrap();
    assert_eq!(second[aged]["fresh"], false);
    assert!(second[..aged].iter().any(|event| event["event"] == "stale"));
}

/// Otherwise the old batch could be stored beside its repeat, or on top of later results.
#[test]
fn a_run_waits_for_the_command_that_a_killed_run_has_left() {
    let network = Network::start(1);
    let mut killed = start(&network, &format!("{HELD}; echo old >> order"), &[]);
    killed.wait_for_event("the command runs", |_| true);
    killed.signal(Signal::KILL);
    wait_until("it ends", || !killed.is_running());
    let mut next = start(&network, "echo new >> order", &["--count", "1"]);
    wait_until("it waits or ends", || next.stderr().contains("waiting for") || !next.is_running());
    fs::write(network.dir().join("go"), "").unwrap();
    next.succeeds();
    assert!(fs::read_to_string(network.dir().join("order")).unwrap().starts_with("old\nnew\n"));
    assert!(!network.dir().join("place.exec-batch").exists());
}

#[test]
#[ignore = "long"]
fn rows_that_a_limit_hides_count_towards_what_may_wait() {
    let network = Network::start(1);
    let rows = String::from_iter((0..10_000).map(|symbol| format!("S{symbol},1,1\n")));
    fs::write(network.dir().join("wide.csv"), format!("symbol,price,qty\n{rows}")).unwrap();
    network.run(&["publish", "--to=publisher.toml", "--stream=wide", "wide.csv"]).succeeds();
    let board = "SELECT symbol, count FROM trades GROUP BY symbol ORDER BY count LIMIT 1 WINDOW 1h";
    let hangs_once = "--exec=grep -c rows || exit 0; [ -e slept ] || { touch slept; sleep 4; }";
    let run =
        network.run(&["watch", "--feed=feed.toml", "--json", "--count=30", hangs_once, board]).succeeds();
    assert!(run.stdout().lines().all(|results| results.parse::<u32>().unwrap() <= 10), "{}", run.stdout());
}
