//! Subscribers through restarts of a whole network, and through a rollback of its disks that nothing shows.

mod register;

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;
use tickproof_disk::copy_folder;
use tickproof_lab::cluster::Node;

use crate::support::{Network, Run};

const NODES: [Node; 5] =
    [Node::Exchange(0), Node::Exchange(1), Node::Exchange(2), Node::Relay(0), Node::Witness(0)];
const QUERY: &str = "SELECT count FROM trades WHERE symbol = 'TIN' WINDOW 5m";

/// Kills every node, passes `change` each one's data folder and a place for its image, and starts them again.
pub fn restart(network: &Network, change: fn(&Path, &Path)) {
    network.kill_together(&NODES).unwrap();
    for home in NODES.map(|node| network.dir().join(network.node(node).name)) {
        change(&home.join("data"), &home.join("image"));
    }
    NODES.into_iter().for_each(|node| network.restart(node).unwrap());
}

/// For [`restart`]: puts each node's image in the place of its data.
pub fn roll_back(data: &Path, image: &Path) {
    fs::remove_dir_all(data).and_then(|()| fs::rename(image, data)).unwrap();
    // Unlike a copy of the folder, an image of the disk leaves no trace there.
    fs::write(data.join("raft/birth"), "").ok();
}

pub fn publish(network: &Network, stream: &str, trades: usize) {
    fs::write(network.dir().join("trades.csv"), format!("symbol,price,qty\n{}", "TIN,1,1\n".repeat(trades)))
        .unwrap();
    network.run(&["publish", "--to", "publisher.toml", "--stream", stream, "trades.csv"]).succeeds();
}

fn watch(network: &Network, flags: &[&str]) -> Run {
    network.run(&[&["watch", "--feed", "feed.toml", "--json", QUERY], flags].concat())
}

/// Each new count up to `last`, and each notice or rejection between them.
fn told(watch: &mut Run, last: u64) -> String {
    let count = |event: &Value| event["rows"][0]["count"].as_u64();
    watch.wait_for_event("the last count", |event| count(event) == Some(last));
    let word = |event: Value| match event["event"].as_str()? {
        name @ ("rewritten" | "rejected") => Some(name.to_owned()),
        _ => Some(count(&event).filter(|count| *count > 0)?.to_string()),
    };
    let mut words = Vec::from_iter(watch.events().into_iter().filter_map(word));
    words.dedup();
    words.join(" ")
}

#[test]
fn a_reader_that_resumes_within_a_stop_is_told_only_if_that_was_rolled_back() {
    let network = Network::start(1);
    let mut running = watch(&network, &[]);
    publish(&network, "kept", 1);
    assert_eq!(told(&mut running, 1), "1");
    restart(&network, |data, image| copy_folder(data, image).unwrap());
    publish(&network, "lost", 2);
    assert_eq!(told(&mut running, 3), "1 3");
    let events = running.killed().events();
    let in_stop = events.iter().rfind(|event| event["history"].is_string() && event["rows"][0]["count"] == 1);
    let (epoch, history) = (&in_stop.unwrap()["epoch"], in_stop.unwrap()["history"].as_str().unwrap());
    let resume =
        |history, last| told(&mut watch(&network, &["--after", &format!("0={epoch}@{history}")]), last);
    assert!(["1 3", "3"].contains(&&*resume(history, 3)));
    assert!(resume("0", 3).starts_with("rewritten"), "the epoch alone cannot tell");
    let line = network.run(&["watch", "--feed=feed.toml", "--count=1", &format!("--from={epoch}"), QUERY]);
    assert!(line.succeeds().stdout().contains(&format!(" count=1 history={history}\n")));

    restart(&network, roll_back);
    publish(&network, "new", 7);
    assert_eq!(resume(history, 8), "rewritten 1 8");
}

#[test]
#[ignore = "long"]
fn a_rollback_is_told_before_any_result_and_restarts_are_not() {
    let network = Network::start(1);
    let resume = |last| {
        let mut watch = watch(&network, &["--cursor", "cursor", "--exec", "cat"]);
        let told = told(&mut watch, last);
        watch.signal(Signal::TERM);
        watch.exit_code();
        told
    };
    let mut running = watch(&network, &[]);
    publish(&network, "kept", 1);
    assert_eq!(resume(1), "1");
    restart(&network, |_, _| {});
    publish(&network, "also kept", 1);
    restart(&network, |data, image| copy_folder(data, image).unwrap());
    publish(&network, "lost", 3);
    assert!(["1 2 5", "2 5"].contains(&&*resume(5)));
    assert_eq!(told(&mut running, 5), "1 2 5");

    restart(&network, roll_back);
    publish(&network, "new", 7);
    assert_eq!(told(&mut running, 9), "1 2 5 rewritten 2 9");
    assert_eq!(resume(9), "rewritten 2 9");
}

#[test]
#[ignore = "long"]
fn a_rollback_over_two_restarts_is_told_with_its_epoch() {
    let network = Network::start(1);
    let mut running = watch(&network, &[]);
    publish(&network, "kept", 1);
    told(&mut running, 1);
    restart(&network, |data, image| copy_folder(data, image).unwrap());
    publish(&network, "lost", 1);
    told(&mut running, 2);
    restart(&network, |_, _| {});
    publish(&network, "also lost", 1);
    told(&mut running, 3);
    restart(&network, roll_back);
    publish(&network, "new", 7);
    told(&mut running, 8);
    let notice = running.events().into_iter().find(|event| event["event"] == "rewritten").unwrap();
    assert!(notice["epoch"].is_u64(), "it has no epoch: {notice}");
}
