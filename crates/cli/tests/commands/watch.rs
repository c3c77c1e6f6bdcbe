//! `watch` and `verify`.

use std::time::{Duration, SystemTime};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Ledger, Network, QUERIES, results};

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
fn results_that_aged_in_the_socket_of_a_stopped_watch_are_not_fresh() {
    let network = Network::start(1);
    let now_ns = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos();
    let end_ns = |event: &Value| event["end_ns"].as_str().map(|end| end.parse::<u128>().unwrap());
    for flags in [&[][..], &["--no-datagrams"]] {
        let mut watch = network.watch(&[0], flags);
        watch.wait_for_event("a result is fresh", |event| event["fresh"] == true);
        watch.signal(Signal::STOP);
        // By then it has surely stopped, and the pipe has been read.
        thread::sleep(Duration::from_millis(500));
        let stopped_ns = now_ns();
        thread::sleep(Duration::from_secs(3));
        let woken_ns = now_ns();
        watch.signal(Signal::CONT);
        watch.wait_for_event("it is fresh again", |event| {
            event["fresh"] == true && end_ns(event) > Some(woken_ns)
        });
        let events = watch.events();
        let aged = |event: &&Value| {
            end_ns(event).is_some_and(|end| (stopped_ns..woken_ns - 2_000_000_000).contains(&end))
        };
        assert!(
            events.iter().filter(aged).count() >= 9
                && events.iter().filter(aged).all(|it| it["fresh"] == false)
        );
    }
}

#[test]
fn a_bad_query_is_pointed_at() {
    let network = Network::start(1);
    let watch = |query| network.run(&["watch", "--feed", "feed.toml", query]);
    watch("SELECT average FROM trades WINDOW 1s").refuses("         ^^^^^^^");
    watch("SELECT vwap FROM trades WINDOW 150ms").refuses("^^^^^");
}
