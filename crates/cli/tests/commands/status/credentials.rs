//! Which of a relay's credentials count, after the operator's commands.

use std::fs;

use tickproof_lab::cluster::Node;

use crate::support::{Ledger, Network, Run, wait_until};

const STRANGER: &str = "linked as a stranger";

fn with_archive() -> (Network, String) {
    Network::beside_its_archive(|spec| (spec.relays, spec.epoch_ms) = (1, 20))
}

fn start_archive(network: &Network, address: &str) -> Run {
    let flags = ["--dir", "archive", "--credentials", "archive.toml", "--listen", address];
    network.run(&[&["relay", "--feed", "feed.toml"], &flags[..]].concat())
}

#[test]
#[ignore = "long"]
fn replaced_credentials_lose_their_open_link() {
    let (network, address) = with_archive();
    let archive = start_archive(&network, &address);
    wait_until("it follows", || !network.report()["warnings"].to_string().contains("archive"));
    assert!(!archive.stderr().contains(STRANGER));
    network.operate(&["archive", "set", &address, "--out", "new.toml"]).succeeds();
    let report = network.report();
    let row = report["nodes"].as_array().unwrap().iter().find(|row| row["role"] == "archive").unwrap();
    assert!(row["problem"].to_string().contains("without its newest credentials"), "{row}");
    wait_until("it is a stranger", || archive.stderr().contains(STRANGER));

    // Its word is void, so nothing is acknowledged once another witness is down.
    network.kill(Node::Witness(1)).unwrap();
    let mut publish = Ledger::new(network.dir(), 1).publish(&["trades.csv"]);
    wait_until("the publisher says why it waits", || publish.stderr().contains("most witnesses"));
    assert!(publish.is_running());
}

#[test]
#[ignore = "long"]
fn a_removed_relay_of_the_operators_is_a_stranger() {
    let network = Network::with(|spec| (spec.relays, spec.witnesses) = (1, 2));
    let address = network.node(Node::Witness(1)).address;
    network.operate(&["witnesses", "remove", &address]).succeeds();
    network.operate(&["relays", "remove", &address]).succeeds();
    wait_until("it is a stranger", || network.log(Node::Witness(1)).contains(STRANGER));
}

/// A recovery gives the members that record.
#[test]
#[ignore = "long"]
fn the_operators_file_records_when_the_archive_got_new_credentials() {
    let (network, address) = with_archive();
    network.operate(&["archive", "set", &address, "--out", "new.toml"]).succeeds();
    let file = fs::read_to_string(network.dir().join("operator.toml")).unwrap();
    assert!(file.contains(&format!("[issued_ms]\n{address:?} = ")));
}

#[test]
#[ignore = "long"]
fn the_archive_gets_no_other_relays_credentials() {
    let (network, address) = with_archive();
    network.operate(&["relays", "add", "--out", "new.toml", &address]).refuses("is the archive");
    network.operate(&["relays", "add", &address]).succeeds();
    network.operate(&["relays", "issue", "--out", "new.toml", &address]).refuses("is the archive");
}
