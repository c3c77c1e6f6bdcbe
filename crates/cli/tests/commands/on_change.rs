//! `watch` with `ON CHANGE`, whose results skip epochs.

use std::fs::{self, File};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Network, Run, command, results, wait_until};

const COUNT: &str = "SELECT count FROM trades WHERE price > 5 WINDOW 1h ON CHANGE";
const WATCH: [&str; 7] = ["watch", "--feed", "feed.toml", "--json", "--cursor", "place", COUNT];

fn watch(network: &Network, flags: &[&str]) -> Run {
    network.run(&[&WATCH, flags].concat())
}

fn trade(network: &Network, price: u32) {
    let name = format!("{price}.csv");
    fs::write(network.dir().join(&name), format!("symbol,price,qty\nTIN,{price},1\n")).unwrap();
    network.run(&["publish", "--to", "publisher.toml", "--stream", &name, &name]).succeeds();
}

fn counts(events: &[Value]) -> Vec<u64> {
    results(events, 0).iter().map(|result| result["rows"][0]["count"].as_u64().unwrap()).collect()
}

#[test]
fn each_change_is_printed_once_through_a_kill_and_the_recording_proves_the_same() {
    let network = Network::start(1);
    let out = network.dir().join("out");
    let start = |flags: &[&str]| {
        let file = File::options().create(true).append(true).open(&out).unwrap();
        command(network.dir(), &WATCH).args(["--record", "proofs"]).args(flags).stdout(file).spawn().unwrap()
    };
    let printed =
        || counts(&Vec::from_iter(fs::read_to_string(&out).unwrap().lines().flat_map(serde_json::from_str)));
    let mut first = start(&[]);
    wait_until("it has its first result", || printed() == [0]);
    [6, 1, 7, 3, 8].into_iter().for_each(|price| trade(&network, price));
    wait_until("it has the trades", || printed().contains(&3));
    first.kill().unwrap();
    first.wait().unwrap();
    [2, 9, 10].into_iter().for_each(|price| trade(&network, price));
    assert!(start(&["--count", "3"]).wait().unwrap().success());
    assert_eq!(printed(), [0, 1, 2, 3, 3, 4, 5], "each run has a first result");
    let proven = network.run(&["verify", "--feed", "feed.toml", "--json", "proofs"]).succeeds();
    assert_eq!(counts(&proven.events()), [0, 1, 2, 3, 3, 4, 5]);
}

#[test]
#[ignore = "long"]
fn a_quiet_query_moves_its_cursor_without_a_command_and_says_when_it_is_fresh_again() {
    let network = Network::start(1);
    let mut run = watch(&network, &["--exec", "cat"]);
    run.wait_for_event("it has its first result", |event| event["event"] == "result");
    let first = results(&run.events(), 0)[0]["epoch"].as_u64().unwrap();
    wait_until("the cursor moves", || {
        let cursor = serde_json::from_slice::<Value>(&fs::read(network.dir().join("place")).unwrap());
        cursor.is_ok_and(|cursor| cursor["queries"][0]["next_epoch"].as_u64() > Some(first + 50))
    });
    let before = run.events().len();
    run.signal(Signal::STOP);
    let clock = ["watch", "--feed", "feed.toml", "--count", "30", "SELECT count FROM trades WINDOW 1s"];
    network.run(&clock).succeeds();
    run.signal(Signal::CONT);
    wait_until("it is fresh again", || run.events()[before..].iter().any(|it| it["event"] == "unchanged"));
    let count = |name: &str| run.events().iter().filter(|event| event["event"] == name).count();
    assert!(count("result") == 1 && count("unchanged") <= count("stale"), "{}", run.stdout());
}

#[test]
fn a_quiet_querys_recording_reaches_the_time_at_which_it_stopped() {
    let network = Network::start(1);
    let recorded = || fs::metadata(network.dir().join("proofs")).unwrap().len();
    let watch = |flags: &[&str]| network.run(&[&WATCH[..4], flags].concat());
    for _ in 0..5 {
        let mut quiet = watch(&["--record=proofs", COUNT]);
        quiet.wait_for_event("it has a result", |event| event["event"] == "result");
        let before = recorded();
        // A proof comes every five epochs, so after just five it may still be on its way.
        watch(&["--count=15", "SELECT count FROM trades WINDOW 1h"]).succeeds();
        quiet.signal(Signal::TERM);
        quiet.exit_code();
        assert!(recorded() > before, "the recording ends early");
        fs::remove_file(network.dir().join("proofs")).unwrap();
    }
}

#[test]
#[ignore = "long"]
fn a_change_that_aged_in_a_batch_is_soon_followed_by_word_that_it_still_holds() {
    let network = Network::start(1);
    let holds = "cat; until [ ! -e hold ] || [ ! -e feed.toml ]; do sleep 0.01; done";
    let mut run = watch(&network, &["--exec", holds]);
    run.wait_for_event("a result", |event| event["fresh"] == true);
    fs::write(network.dir().join("hold"), "").unwrap();
    for count in 1..=2 {
        fs::write(network.dir().join("trade.csv"), "symbol,price,qty\nTIN,9,1\n").unwrap();
        network
            .run(&["publish", "--to=publisher.toml", &format!("--stream={count}"), "trade.csv"])
            .succeeds();
    }
    network
        .run(&["watch", "--feed=feed.toml", "--count=25", "SELECT count FROM trades WINDOW 1s"])
        .succeeds();
    fs::remove_file(network.dir().join("hold")).unwrap();
    run.wait_for_event("freshness", |event| event["event"] == "unchanged");
    let events = run.events();
    let change = results(&events, 0).last().unwrap()["epoch"].as_u64().unwrap();
    let holds = events.iter().find(|event| event["event"] == "unchanged").unwrap()["epoch"].as_u64().unwrap();
    assert_ne!(holds, change + 100, "only the reminder came");
}
