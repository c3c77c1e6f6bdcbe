//! `watch` and `verify`.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::support::{Ledger, Network, PROGRAM, QUERIES, Scene, results};

#[test]
fn a_cursor_carries_on_after_a_kill_with_no_result_skipped() {
    let network = Network::start(2);
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &["--cursor", "place"]));
    let mut runs = Vec::new();
    for relay in [1, 0] {
        scene.wait_until_live();
        scene.wait_until_live();
        runs.push(scene.watch.killed().events());
        scene.ledger.wait_for_more();
        scene.watch = network.watch(&[relay], &["--cursor", "place"]);
    }
    let (ledger, last) = scene.finish_unchecked();
    runs.push(last);
    runs.iter().for_each(|events| ledger.check(events));
    for pair in runs.windows(2) {
        for query in 0..QUERIES.len() {
            let epochs = |events| {
                Vec::from_iter(results(events, query).iter().map(|result| result["epoch"].as_u64().unwrap()))
            };
            let (before, after) = (epochs(&pair[0]), epochs(&pair[1]));
            let [.., second_last, last] = before[..] else { panic!("each run waited for two results") };
            // A kill between printing a batch and saving the place repeats that batch, of at most 64 events.
            let (next, repeatable) =
                (last + (last - second_last), &before[before.len().saturating_sub(64)..]);
            assert!(after[0] == next || repeatable.contains(&after[0]), "{last}, then {}", after[0]);
        }
    }
}

#[test]
fn a_cursor_holds_the_place_of_a_first_result_that_could_not_be_printed() {
    let network = Network::start(1);
    let args = ["watch", "--feed", "feed.toml", "--json", "--cursor", "place", "--count", "1", QUERIES[0]];
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    Command::new(PROGRAM).current_dir(network.dir()).args(args).stdout(writer).status().unwrap();
    let epoch = |args: &[&str]| results(&network.run(args).succeeds().events(), 0)[0]["epoch"].as_u64();
    let later = epoch(&[&args[..4], &args[6..]].concat());
    assert!(epoch(&args) < later);
}

#[test]
fn from_and_count_pick_a_run_of_past_results() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    ledger.publish(&["--rate", "2000", "trades.csv"]).succeeds();
    let first = ledger.acks()[500]["epoch"].clone();
    let events = network.watch(&[0], &["--from", &first.to_string(), "--count", "4"]).succeeds().events();
    ledger.check(&events);
    for query in 0..QUERIES.len() {
        assert_eq!((&results(&events, query)[0]["epoch"], results(&events, query).len()), (&first, 4));
    }
}

#[test]
fn a_recording_proves_its_results_offline_and_a_changed_one_does_not() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 2000);
    ledger.publish(&["trades.csv"]).succeeds();
    let watched = network.watch(&[0], &["--record", "evidence", "--count", "3"]).succeeds().events();
    let verify = || network.run(&["verify", "--feed", "feed.toml", "evidence", "--json"]);
    let verified = verify().succeeds().events();
    ledger.check(&verified);
    for query in 0..QUERIES.len() {
        let epochs = |events| {
            Vec::from_iter(results(events, query).into_iter().map(|result: &Value| result["epoch"].clone()))
        };
        assert_eq!(epochs(&verified), epochs(&watched));
    }

    let path = network.dir().join("evidence");
    let mut evidence = fs::read(&path).unwrap();
    let in_the_first_window = evidence.len() / 2;
    evidence[in_the_first_window] ^= 1;
    fs::write(&path, evidence).unwrap();
    verify().ends_with(1);
}

#[test]
fn a_bad_query_is_pointed_at() {
    let network = Network::start(1);
    let watch = |query| network.run(&["watch", "--feed", "feed.toml", query]);
    watch("SELECT average FROM trades WINDOW 1s").refuses("         ^^^^^^^");
    watch("SELECT vwap FROM trades WINDOW 150ms").refuses("^^^^^");
}
