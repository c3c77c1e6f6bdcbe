//! `verify`, on recordings that a real `watch` made.

use std::fs;

use crate::support::{Network, Run};

const COUNT: &str = "SELECT count FROM trades WINDOW 1s";

fn record(network: &Network, args: &[&str]) -> Vec<u8> {
    network.run(&[&["watch", "--feed", "feed.toml", "--record", "part"], args].concat()).succeeds();
    let path = network.dir().join("part");
    let bytes = fs::read(&path).unwrap();
    fs::remove_file(path).unwrap();
    bytes
}

fn verify(network: &Network, parts: &[&[u8]], flags: &[&str]) -> Run {
    fs::write(network.dir().join("joined"), parts.concat()).unwrap();
    network.run(&[&["verify", "--feed", "feed.toml", "--json", "joined"], flags].concat())
}

#[test]
#[ignore = "long"]
fn it_states_each_range_and_fails_on_a_gap_or_a_retired_key() {
    let network = Network::start(1);
    let [early, middle, late] =
        ["2", "5", "8"].map(|from| record(&network, &["--from", from, "--count", "3", COUNT]));
    let whole = verify(&network, &[&late, &early, &middle], &[]).succeeds();
    assert!(whole.stderr().contains("epochs 2 to 10, 9 in all"));
    let cut = verify(&network, &[&early, &late], &[]).ends_with(1);
    assert!(cut.stderr().contains("missing between epochs 4 and 8"));

    let retired = tickproof_core::FeedFile { lowest_serial: 2, ..network.feed_file() };
    fs::write(network.dir().join("feed.toml"), retired.to_string()).unwrap();
    let refused = verify(&network, &[&early], &[]).ends_with(1);
    assert!(refused.events().is_empty() && refused.stderr().contains("pass --lowest-serial 1"));
    assert_eq!(verify(&network, &[&early], &["--lowest-serial", "1"]).succeeds().events().len(), 3);
}

#[test]
#[ignore = "long"]
fn a_file_that_is_no_recording_is_wrong_input() {
    verify(&Network::start(1), &[b"symbol,price,qty\n"], &[]).refuses("it is no recording");
}

#[test]
fn a_folder_is_wrong_input_and_no_forgery() {
    Network::start(1).run(&["verify", "--feed", "feed.toml", "."]).refuses("cannot read .");
}

#[test]
fn the_receipt_of_a_fixed_interval_shows_its_query_and_its_ends() {
    let network = Network::start(1);
    let [start_ns, end_ns] =
        [2, 7].map(|epoch| network.feed_file().feed.start_ns(tickproof_core::Epoch(epoch)));
    let text = tickproof_core::Query::over("SELECT vwap FROM trades", start_ns, end_ns).unwrap().text;
    let events = verify(&network, &[&record(&network, &[&text])], &[]).succeeds().events();
    assert_eq!(events.len(), 1);
    let fields = ["text", "start_ns", "end_ns"].map(|name| events[0][name].as_str().unwrap().to_owned());
    assert_eq!(fields, [text, start_ns.to_string(), end_ns.to_string()]);
}

#[test]
#[ignore = "long"]
fn recordings_from_both_sides_of_a_new_key_can_be_joined_newest_first() {
    let network = Network::start(1);
    let early = record(&network, &["--from", "2", "--count", "3", COUNT]);
    network.run(&["keys", "rotate", "--no-retire", "--operator", "operator.toml"]).succeeds();
    let late = record(&network, &["--count", "20", "SELECT volume FROM trades WINDOW 1s"]);
    assert_eq!(verify(&network, &[&late, &early], &[]).succeeds().events().len(), 23);
    assert_eq!(verify(&network, &[&early], &["--lowest-serial", "2"]).ends_with(1).events().len(), 0);
}

fn receipt(network: &Network, column: &str) -> Vec<u8> {
    let [start_ns, end_ns] =
        [2, 7].map(|epoch| network.feed_file().feed.start_ns(tickproof_core::Epoch(epoch)));
    let text = format!("SELECT {column} FROM trades");
    record(network, &[&tickproof_core::Query::over(&text, start_ns, end_ns).unwrap().text])
}

#[test]
fn joined_receipts_show_each_result_under_its_own_query_and_none_may_lack_its_result() {
    let network = Network::start(1);
    let [count, volume] = ["count", "volume"].map(|column| receipt(&network, column));
    verify(&network, &[&count, &volume], &[]).succeeds();
    let mut shell = std::process::Command::new("sh");
    shell.current_dir(network.dir()).args([
        "-c",
        "\"$0\" verify --feed feed.toml joined 2>&1",
        crate::support::PROGRAM,
    ]);
    let shown = Run::start(&mut shell).succeeds().stdout();
    let places = ["SELECT count", "count=0", "SELECT volume", "# from here on", "volume=0"]
        .map(|text| shown.find(text).unwrap());
    assert!(places.is_sorted(), "{shown}");

    // A run of several intervals is no receipt, and may be stopped before one of them.
    let never = "SELECT volume FROM trades DURING '2100-01-01T00:00:00Z' TO '2100-01-01T00:00:01Z'";
    let [start_ns, end_ns] =
        [2, 7].map(|epoch| network.feed_file().feed.start_ns(tickproof_core::Epoch(epoch)));
    let past = tickproof_core::Query::over("SELECT count FROM trades", start_ns, end_ns).unwrap().text;
    let mut both = network.run(&["watch", "--feed", "feed.toml", "--record", "both", &past, never]);
    both.wait_for_line("one is answered", |line| line.contains("count=0"));
    both.signal(rustix::process::Signal::TERM);
    both.exit_code();
    network.run(&["verify", "--feed", "feed.toml", "both"]).succeeds();

    // Without the frame that delivers its result.
    let cut = &volume[..volume.len() - 4];
    assert!(
        verify(&network, &[&count, cut], &[])
            .ends_with(1)
            .stderr()
            .contains("before the result of: SELECT volume")
    );
}

/// A subscriber of 0.3.0 recorded one result before two restarts of an exchange of 0.4.0, and one after them.
#[test]
fn an_old_recording_across_two_restarts_verifies() {
    let dir = std::path::Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/two-restarts"));
    let verified = crate::support::command(dir, &["verify", "--feed=feed.toml", "proofs"])
        .stderr(std::process::Stdio::piped())
        .output()
        .unwrap();
    assert!(verified.status.success(), "{}", String::from_utf8_lossy(&verified.stderr));
}
