//! Which of a relay's credentials count, after the operator's commands.

use std::fs;

use tickproof_lab::cluster::{Node, Ports};

use crate::support::{Ledger, Network, Run, wait_until};

const STRANGER: &str = "linked as a stranger";

/// A network, and the address of its archive.
fn with_archive(ports: &mut Ports) -> (Network, String) {
    let address = ports.take().unwrap();
    let network = Network::with_topology(
        |spec| (spec.relays, spec.epoch_ms) = (1, 20),
        |topology| topology.archive = Some(address.clone()),
    );
    (network, address)
}

fn start_archive(network: &Network, address: &str) -> Run {
    let flags = ["--dir", "archive", "--credentials", "archive.toml", "--listen", address];
    network.run(&[&["relay", "--feed", "feed.toml"], &flags[..]].concat())
}

#[test]
#[ignore = "long"]
fn replaced_credentials_lose_their_open_link() {
    let mut ports = Ports::new(None);
    let (network, address) = with_archive(&mut ports);
    let archive = start_archive(&network, &address);
    wait_until("it follows", || !network.report()["warnings"].to_string().contains("archive"));
    assert!(!archive.stderr().contains(STRANGER));
    network.operate(&["archive", "set", &address, "--out", "new.toml"]).succeeds();
    let report = network.report();
    let row = report["nodes"].as_array().unwrap().iter().find(|row| row["role"] == "archive").unwrap();
    assert!(row["problem"].to_string().contains("without its newest credentials"), "{row}");
    wait_until("it is a stranger", || archive.stderr().contains(STRANGER));

    // Its word is void, so nothing is acknowledged once the listed relay is down.
    network.kill(Node::Relay(0)).unwrap();
    let mut publish = Ledger::new(network.dir(), 1).publish(&["trades.csv"]);
    wait_until("the publisher says why it waits", || publish.stderr().contains("acknowledges nothing until"));
    assert!(publish.is_running());
}

#[test]
#[ignore = "long"]
fn a_removed_relay_of_the_operators_is_a_stranger() {
    let mut ports = Ports::new(None);
    let (network, address) = with_archive(&mut ports);
    network.operate(&["archive", "decline"]).succeeds();
    let archive = start_archive(&network, &address);
    wait_until("it is a stranger", || archive.stderr().contains(STRANGER));
}

/// A recovery gives the members that record.
#[test]
#[ignore = "long"]
fn the_operators_file_records_when_the_archive_got_new_credentials() {
    let mut ports = Ports::new(None);
    let (network, address) = with_archive(&mut ports);
    network.operate(&["archive", "set", &address, "--out", "new.toml"]).succeeds();
    let file = fs::read_to_string(network.dir().join("operator.toml")).unwrap();
    assert!(file.contains(&format!("[issued_ms]\n{address:?} = ")));
}

#[test]
#[ignore = "long"]
fn the_archive_gets_no_other_relays_credentials() {
    let mut ports = Ports::new(None);
    let (network, address) = with_archive(&mut ports);
    network.operate(&["relays", "add", "--out", "new.toml", &address]).refuses("is the archive");
    network.operate(&["relays", "add", &address]).succeeds();
    network.operate(&["relays", "issue", "--out", "new.toml", &address]).refuses("is the archive");
}

#[test]
#[ignore = "long"]
fn members_learn_the_scheme_by_which_to_call_an_own_relay() {
    let mut ports = Ports::new(None);
    let (network, address) = (Network::brisk(1), format!("tls://{}", ports.take().unwrap()));
    network.operate(&["relays", "issue", "--own", "--out", "own.toml", &address]).succeeds();
    assert!(network.report()["nodes"].as_array().unwrap().iter().any(|row| row["address"] == address));
}
