//! The archive, from `init` to a restore.

use std::fs;

use rustix::process::Signal;
use tickproof_lab::cluster::{Node, Ports, Spec};

use crate::support::{Ledger, Network, Run, WITNESS, nginx, tickproof, wait_until};

/// Its one listed relay keeps about two pages.
fn forgetful(spec: &mut Spec) {
    let relay_args = ["--keep-trades=1s", "--keep-summaries=1s"].map(String::from).into();
    (spec.relays, spec.epoch_ms, spec.relay_args) = (1, 20, relay_args);
}

fn relay(network: &Network, address: &str, flags: &[&str]) -> Run {
    network.run(&[&["relay", "--feed", "feed.toml", "--dir", "archive", "--listen", address], flags].concat())
}

fn archive(network: &Network, address: &str) -> Run {
    let archive = relay(network, address, &["--credentials", "archive.toml"]);
    wait_until("the archive has all history", || !warnings(network).contains("archive"));
    archive
}

/// The same for one that `archive set` has just named.
fn new_archive(network: &Network, address: &str) -> Run {
    let archive = relay(network, address, &["--credentials", "archive.toml"]);
    network.operate(&["witnesses", "add", address]).succeeds();
    wait_until("the archive has all history", || !warnings(network).contains("archive"));
    archive
}

fn missing_at_archive(network: &Network) -> u64 {
    let nodes = network.report()["nodes"].as_array().unwrap().clone();
    nodes.iter().find(|row| row["role"] == "archive").unwrap()["missing_files"].as_u64().unwrap()
}

fn warnings(network: &Network) -> String {
    network.report()["warnings"].to_string()
}

/// Publishes 100 trades, waits until the relay has deleted them, and returns a query for all trades so far.
fn publish_and_outlive(network: &Network, stream: &str) -> String {
    Ledger::new(network.dir(), 100);
    network.run(&["publish", "--to", "publisher.toml", "--stream", stream, "trades.csv"]).succeeds();
    let query = network.trades_until_now();
    wait_until("the relay has deleted them", || {
        let mut asked = network.run(&["query", "--feed", "feed.toml", "--relay", &network.relay(0), &query]);
        asked.exit_code() == Some(1) && asked.stderr().contains("gone")
    });
    query
}

/// How many trades an ordinary client gets for such a query, and has a receipt for.
fn count(network: &Network, query: &str) -> usize {
    fs::remove_file(network.dir().join("receipt")).ok();
    network.run(&["query", "--feed", "feed.toml", "--record", "receipt", query]).succeeds();
    let verified = network.run(&["verify", "--feed", "feed.toml", "--json", "receipt"]).succeeds();
    verified.events()[0]["added"].as_array().unwrap().len()
}

#[test]
#[ignore = "long"]
fn a_restore_from_a_backup_that_is_older_than_every_other_relays_history_leaves_no_gap() {
    let (network, address) = Network::beside_its_archive(forgetful);
    let archive = archive(&network, &address);
    network.operate(&["backup", "--to", "backup"]).succeeds();
    network.pass_pages(2);
    let query = publish_and_outlive(&network, "only");
    assert_eq!(count(&network, &query), 100);
    network.restore_all("backup");
    network.recover(&[]);
    wait_until("all is well", || warnings(&network) == "[]");
    assert!(network.report()["gap"].is_null());

    // Only the members have the trades now.
    drop(archive);
    fs::remove_dir_all(network.dir().join("archive")).unwrap();
    let _archive = self::archive(&network, &address);
    assert_eq!(count(&network, &query), 100);
}

#[test]
#[ignore = "long"]
fn trades_before_an_accepted_gap_are_proven_under_later_keys_and_after_a_second_restore() {
    let (network, address) = Network::beside_its_archive(forgetful);
    let publish_in_pages = |name: &str| {
        for page in 0..5 {
            network
                .run(&["publish", "--to=publisher.toml", "--stream", &format!("{name}-{page}"), "trades.csv"])
                .succeeds();
            network.pass_pages(1);
        }
    };
    Ledger::new(network.dir(), 20);
    publish_in_pages("kept");
    let query = network.trades_until_now();
    network.operate(&["backup", "--to", "backup"]).succeeds();
    // The nodes that lead to those pages are now made in later ones.
    publish_in_pages("lost");
    publish_in_pages("also lost");
    publish_and_outlive(&network, "last");
    let in_gap = network.trades_until_now();
    let witnesses = [1, 2].map(Node::Witness);
    network.kill_together(&witnesses).unwrap();
    network.restore_all("backup");
    witnesses.into_iter().for_each(|witness| network.erase(witness));
    let first = relay(&network, &address, &["--credentials", "archive.toml"]);
    network.recover_at_a_loss();
    assert!(!network.report()["gap"].is_null());
    assert_eq!(count(&network, &query), 100);
    assert!(network.run(&["query", "--feed", "feed.toml", &in_gap]).ends_with(1).stderr().contains("gone"));
    network.operate(&["keys", "rotate"]).succeeds();
    assert_eq!(count(&network, &query), 100);

    network.operate(&["backup", "--to", "later"]).exit_code();
    let is_brink = |entry: fs::DirEntry| entry.path().extension().is_some_and(|it| it == "brink");
    assert!(fs::read_dir(network.dir().join("later/forest")).unwrap().flatten().any(is_brink));
    network.restore_all("later");
    network.recover(&[]);
    drop(first);
    fs::remove_dir_all(network.dir().join("archive")).unwrap();
    let _second = relay(&network, &address, &["--credentials", "archive.toml"]);
    assert_eq!(count(&network, &query), 100);
}

#[test]
#[ignore = "long"]
fn a_feed_adds_an_archive_which_fills_in_whatever_it_has_missed() {
    let mut ports = Ports::new(None);
    let (network, address) = (
        Network::with(|spec| {
            forgetful(spec);
            spec.witnesses = 2
        }),
        ports.take().unwrap(),
    );
    let before_it = publish_and_outlive(&network, "first");

    network.operate(&["archive", "set", &address, "--out", "archive.toml"]).succeeds();
    assert!(warnings(&network).contains(&format!("archive {address}: no answer")));
    new_archive(&network, &address).killed();
    let while_down = publish_and_outlive(&network, "second");
    // Its next start does not accept the key that signed what it has missed.
    network.operate(&["keys", "rotate"]).succeeds();
    let _archive = archive(&network, &address);
    assert_eq!([&before_it, &while_down].map(|query| count(&network, query)), [100, 200]);
    assert_eq!(missing_at_archive(&network), 0);
}

#[test]
#[ignore = "long"]
fn history_that_the_members_had_deleted_is_no_warning_and_ends_a_query() {
    let mut ports = Ports::new(None);
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms, spec.retention_s) = (1, 20, Some(1)));
    Ledger::new(network.dir(), 100).publish(&["trades.csv"]).succeeds();
    let (address, query) = (ports.take().unwrap(), network.trades_until_now());
    let ask = |relay: &str| network.run(&["query", "--feed", "feed.toml", "--relay", relay, &query]);
    wait_until("the witness has deleted them", || ask(&network.node(WITNESS).address).exit_code() == Some(1));
    network.pass_pages(6);
    network.kill(Node::Relay(0)).and_then(|()| network.wipe(Node::Relay(0))).unwrap();
    network.restart(Node::Relay(0)).unwrap();
    network.operate(&["archive", "set", &address, "--out", "archive.toml"]).succeeds();
    let _archive = new_archive(&network, &address);
    assert_ne!(missing_at_archive(&network), 0);
    assert!(network.report()["archive_lacks"].is_number());
    assert!(network.run(&["query", "--feed", "feed.toml", &query]).ends_with(1).stderr().contains("gone"));
}

#[test]
#[ignore = "long"]
fn a_gap_in_the_archive_does_not_hide_the_history_before_it() {
    let (network, address) =
        Network::beside_its_archive(|spec| (spec.relays, spec.epoch_ms, spec.retention_s) = (0, 20, Some(1)));
    let first = archive(&network, &address);
    Ledger::new(network.dir(), 100).publish(&["trades.csv"]).succeeds();
    let query = network.trades_until_now();
    let ask =
        || network.run(&["query", "--feed", "feed.toml", "--relay", &address, &query]).succeeds().stdout();
    let before = ask();
    network.pass_pages(2);
    network
        .run(&["query", "--feed", "feed.toml", "--relay", &address, &network.trades_until_now()])
        .succeeds();
    first.signal(Signal::TERM);
    first.succeeds();
    // A local cluster releases its history without waiting for the archive.
    network.run(&["publish", "--to", "publisher.toml", "--stream", "lost", "trades.csv"]).succeeds();
    let lost = network.trades_until_now();
    for witness in [1, 2].map(|number| network.node(Node::Witness(number)).address) {
        let ask = || network.run(&["query", "--feed", "feed.toml", "--relay", &witness, &lost]);
        wait_until("the witness has deleted them", || ask().exit_code() == Some(1));
    }
    network.pass_pages(8);
    let _second = archive(&network, &address);
    assert_ne!(missing_at_archive(&network), 0);
    assert_eq!(ask().replace(" fresh ", " past "), before.replace(" fresh ", " past "));
}

#[test]
#[ignore = "long"]
fn nor_does_one_after_a_head_that_the_members_have_deleted_even_under_later_keys_and_on_new_disks() {
    let change =
        |spec: &mut Spec| (spec.relays, spec.epoch_ms, spec.witnesses, spec.has_archive) = (0, 20, 3, true);
    // This retention is only the members', so nothing but the operator releases history.
    let network = Network::with_topology(change, |topology| topology.retention_s = Some(1));
    let address = network.node(WITNESS).address;
    let publish_in_pages = |name: &str| {
        for page in 0..5 {
            let stream = format!("{name}-{page}");
            network.run(&["publish", "--to=publisher.toml", "--stream", &stream, "trades.csv"]).succeeds();
            network.pass_pages(1);
        }
    };
    let ask = |relay: &str, query: &str| network.run(&["query", "--feed=feed.toml", "--relay", relay, query]);
    Ledger::new(network.dir(), 20);
    publish_in_pages("kept");
    let query = network.trades_until_now();
    network.pass_pages(2);
    ask(&address, &network.trades_until_now()).succeeds();
    wait_until("the archive has all history", || missing_at_archive(&network) == 0);
    network.pass_pages(2);
    network.kill(WITNESS).unwrap();
    // The nodes that lead to those pages are now made in later ones.
    publish_in_pages("lost");
    publish_in_pages("also lost");
    let lost = network.trades_until_now();
    network.pass_pages(40);
    network.operate(&["archive", "release", "--before", &jiff::Timestamp::now().to_string()]).succeeds();
    network.pass_pages(6);
    network.restart(WITNESS).unwrap();
    let count = || {
        let asked = ["query", "--feed=feed.toml", "--json", "--relay", &address, &query];
        let events = network.run(&asked).succeeds().events();
        events.iter().find_map(|event| event["added"].as_array()).unwrap().len()
    };
    assert!(ask(&address, &lost).ends_with(1).stderr().contains("gone"));
    assert_eq!(count(), 100);
    network.operate(&["keys", "rotate"]).succeeds();
    assert_eq!(count(), 100);

    network.operate(&["backup", "--to", "backup"]).exit_code();
    network.restore_all("backup");
    network.recover(&[]);
    assert_eq!(count(), 100);
}

#[test]
#[ignore = "long"]
fn members_keep_what_the_archive_lacks_while_it_moves() {
    let mut ports = Ports::new(None);
    let change =
        |spec: &mut Spec| (spec.relays, spec.epoch_ms, spec.witnesses, spec.has_archive) = (0, 20, 3, true);
    // This retention is only the members', so nothing releases history.
    let network = Network::with_topology(change, |topology| topology.retention_s = Some(1));
    let (former, address) = (network.node(WITNESS).address, ports.take().unwrap());
    network.kill(WITNESS).unwrap();
    Ledger::new(network.dir(), 100).publish(&["trades.csv"]).succeeds();
    let query = network.trades_until_now();
    network.pass_pages(4);
    network.operate(&["backup", "--to", "backup"]).succeeds();
    fs::remove_file(network.dir().join("archive.toml")).unwrap();
    network.operate(&["archive", "set", &address, "--out", "archive.toml"]).succeeds();
    network.pass_pages(4);
    [1, 2].into_iter().for_each(|number| network.pause(Node::Witness(number)).unwrap());
    let _moved = relay(&network, &address, &["--credentials", "archive.toml"]);
    let ask = || network.run(&["query", "--feed", "feed.toml", "--unconfirmed", "--relay", &address, &query]);
    wait_until("it has the trades from the members", || ask().exit_code() == Some(0));
    [1, 2].into_iter().for_each(|number| network.resume(Node::Witness(number)).unwrap());
    network.operate(&["witnesses", "add", &address, "--replace", &former]).succeeds();
    wait_until("all is well", || warnings(&network) == "[]");
    assert_eq!(missing_at_archive(&network), 0);
}

#[test]
#[ignore = "long"]
fn no_slip_on_the_command_line_makes_the_archive_delete_history() {
    let (network, address) = Network::beside_its_archive(forgetful);
    let ordinary = relay(&network, &address, &[]);
    wait_until("status says so", || warnings(&network).contains("it runs as an ordinary relay"));
    drop(ordinary);
    drop(archive(&network, &address));
    relay(&network, &address, &[]).refuses("is the archive's folder");
    relay(&network, &address, &["--credentials", "relay-0.toml"]).refuses("is the archive's folder");
    for flag in ["--keep-trades=1h", "--keep-summaries=1h", "--max-disk=1GB"] {
        relay(&network, &address, &["--credentials", "archive.toml", flag]).refuses("archive");
    }
}

#[test]
fn off_loopback_a_topology_names_three_witnesses_with_an_archive() {
    let dir = tempfile::tempdir().unwrap();
    let init = |lines: &str| {
        let nodes = "[[exchange]]\naddress = \"a.invalid:1\"\nfeed = \"a.invalid:2\"\n";
        fs::write(dir.path().join("topology.toml"), format!("access = 'open'\n{lines}\n{nodes}")).unwrap();
        tickproof(dir.path(), &["init", "--topology", "topology.toml", "--dir", "net"])
    };
    let beside_two =
        |archive: &str| init(&format!("archive = '{archive}'\nwitnesses = ['c.invalid:3', 'd.invalid:3']"));
    init("").refuses("archive");
    init("archive = 'b.invalid:3'").refuses("needs 3");
    beside_two("none").refuses("archive");
    beside_two("no").refuses("not an address");
    beside_two("tls://a.invalid:2").refuses("twice");
    let too_many = (1..=2049).map(|port| format!("r.invalid:{port}")).collect::<Vec<_>>();
    for relays in [too_many, vec![format!("wss://r.invalid/{}", "x".repeat(2000))]] {
        let own = "archive = 'b.invalid:3'\nwitnesses = ['c.invalid:3', 'd.invalid:3']";
        init(&format!("{own}\nrelays = {relays:?}")).refuses("holds 2048 addresses");
    }
    let said = beside_two("b.invalid:3").succeeds().stdout();
    assert!(["archive.toml", "witness-0.toml", "witness-1.toml"].iter().all(|file| said.contains(file)));
}

#[test]
#[ignore = "long"]
fn status_knows_an_ordinary_relay_from_the_archive_behind_a_web_server() {
    let mut ports = Ports::new(None);
    let (network, address) = (
        Network::with(|spec| {
            forgetful(spec);
            spec.witnesses = 2
        }),
        ports.take().unwrap(),
    );
    let Some((_nginx, front)) = nginx(&network, "relay.md", &[&address]) else { return };
    network.operate(&["archive", "set", &front, "--out", "archive.toml"]).succeeds();
    let (ordinary, status) = (relay(&network, &address, &[]), || network.operate(&["status"]));
    wait_until("status says so", || {
        let mut status = status();
        status.exit_code() == Some(1) && status.stdout().contains("it runs as an ordinary relay")
    });
    drop(ordinary);
    let _archive = relay(&network, &address, &["--credentials", "archive.toml"]);
    network.operate(&["witnesses", "add", &front]).succeeds();
    wait_until("status passes", || status().exit_code() == Some(0));
}
