//! Which of a relay's credentials count, after the operator's commands.

use std::fs;

use tickproof_lab::cluster::Ports;

use crate::support::{Network, Run, wait_until};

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
    wait_until("it is a stranger", || archive.stderr().contains(STRANGER));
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
