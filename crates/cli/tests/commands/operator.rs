//! The commands of a real deployment.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;
use tickproof_lab::cluster::{Node, Ports};

use crate::support::{Ledger, Network, Run, Scene, tickproof, wait_until, watch};

/// Runs one of the operator's commands to its end.
#[track_caller]
fn operate(dir: &Path, args: &[&str]) -> Run {
    tickproof(dir, &[args, &["--operator", "operator.toml"]].concat()).succeeds()
}

fn relay(dir: &Path, address: &str, flags: &[&str]) -> Run {
    let args = ["relay", "--feed", "feed.toml", "--dir", address, "--listen", address];
    tickproof(dir, &[&args, flags].concat())
}

#[test]
#[ignore = "long"]
fn init_exchange_and_relay_make_a_network_by_hand() {
    let (folder, mut ports) = (tempfile::tempdir().unwrap(), Ports::new(None));
    let (dir, mut address) = (folder.path(), || ports.take().unwrap());
    let (first, second, witness) = (address(), address(), address());
    let nodes: String = (0..3)
        .map(|_| format!("[[exchange]]\naddress = {:?}\nfeed = {:?}\n", address(), address()))
        .collect();
    fs::write(dir.join("topology.toml"), format!("relays = [{first:?}]\nwitnesses = [{witness:?}]\n{nodes}"))
        .unwrap();
    let init = || tickproof(dir, &["init", "--topology", "topology.toml", "--dir", "."]);
    init().succeeds();
    let feed = fs::read(dir.join("feed.toml")).unwrap();
    init().ends_with(1);
    assert_eq!(fs::read(dir.join("feed.toml")).unwrap(), feed);
    for secret in ["operator.toml", "publisher.toml", "exchange-0/node.toml"] {
        assert_eq!(fs::metadata(dir.join(secret)).unwrap().permissions().mode() & 0o077, 0, "{secret}");
    }

    // No node needs the root key.
    fs::remove_file(dir.join("operator.toml")).unwrap();
    let exchange = |node| tickproof(dir, &["exchange", "--config", &format!("exchange-{node}/node.toml")]);
    let mut running = Vec::from_iter((0..3).map(exchange));
    running.extend([relay(dir, &first, &[]), relay(dir, &second, &["--upstream", &first])]);
    running.push(relay(dir, &witness, &["--credentials", "witness-0.toml"]));
    let ledger = Ledger::new(dir, 1000);
    ledger.publish(&["trades.csv"]).succeeds();
    ledger.check_watch(&mut watch(dir, &[second], &[]));
    for node in running {
        node.signal(Signal::TERM);
        node.succeeds();
    }
}

#[test]
#[ignore = "long"]
fn the_signing_key_changes_under_a_live_subscriber() {
    let network = Network::start(1);
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    scene.wait_until_live();
    for flags in [&["--no-retire"][..], &[]] {
        operate(network.dir(), &[&["keys", "rotate"], flags].concat());
        scene.wait_until_live();
        scene.wait_until_live();
    }
    scene.ledger.wait_for_end(&mut network.watch(&[0], &[]));
    assert!(scene.finish().iter().all(|event| event["event"] != "rejected"));
}

#[test]
#[ignore = "long"]
fn a_publisher_publishes_until_it_is_revoked() {
    let network = Network::start(0);
    Ledger::new(network.dir(), 10);
    let publish = |file| network.run(&["publish", "--to", file, "--stream", "day", "trades.csv"]);
    operate(network.dir(), &["publishers", "add", "desk", "--out", "desk.toml"]);
    publish("desk.toml").succeeds();
    operate(network.dir(), &["publishers", "revoke", "desk"]);
    assert!(publish("desk.toml").ends_with(1).stderr().contains("the exchange refused"));
    publish("publisher.toml").refuses("of the publisher \"desk\"");
    network.run(&["publish", "--to", "publisher.toml", "--stream", "again", "trades.csv"]).succeeds();
}

#[test]
#[ignore = "long"]
fn the_operators_files_stay_where_their_links_lead() {
    let network = Network::start(0);
    let files = ["operator.toml", "feed.toml"].map(|name| {
        let (link, target) = (network.dir().join(name), network.dir().join(format!("{name}.real")));
        std::fs::rename(&link, &target).unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        (link, std::fs::read(&target).unwrap(), target)
    });
    operate(network.dir(), &["keys", "rotate", "--retire"]);
    for (link, before, target) in files {
        assert!(link.is_symlink() && std::fs::read(target).unwrap() != before, "{link:?}");
    }
}

#[test]
fn a_command_through_a_link_waits_for_one_that_holds_the_operators_folder() {
    let network = Network::start(0);
    std::fs::create_dir(network.dir().join("home")).unwrap();
    std::os::unix::fs::symlink("../operator.toml", network.dir().join("home/operator.toml")).unwrap();
    let folder = std::fs::File::open(network.dir()).unwrap();
    folder.lock().unwrap();
    let add =
        network.run(&["publishers", "add", "desk", "--out", "desk.toml", "--operator", "home/operator.toml"]);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(!network.dir().join("desk.toml").exists());
    folder.unlock().unwrap();
    add.succeeds();
}

#[test]
#[ignore = "long"]
fn a_dead_member_is_replaced_and_then_counts() {
    let (network, mut ports) = (Network::start(1), Ports::new(None));
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    scene.wait_until_live();
    network.kill(Node::Exchange(2)).unwrap();
    let (address, feed) = (ports.take().unwrap(), ports.take().unwrap());
    operate(network.dir(), &["members", "prepare", "--address", &address, "--feed", &feed]);
    let _joined = network.run(&["exchange", "--config", "exchange-3/node.toml"]);
    wait_until("the new node listens", || TcpStream::connect(&address).is_ok());
    operate(network.dir(), &["members", "replace", "exchange-2", "exchange-3"]);
    network.kill(Node::Exchange(1)).unwrap();
    scene.wait_until_live();
    scene.wait_until_live();
    scene.finish();
}

#[test]
#[ignore = "long"]
fn subscribers_follow_the_signed_list_of_relays() {
    let (network, mut ports) = (Network::start(1), Ports::new(None));
    let mut scene = Scene::start(network.dir(), || network.watch(&[], &[]));
    scene.wait_until_live();
    let newcomer = ports.take().unwrap();
    let _relay = relay(network.dir(), &newcomer, &[]);
    operate(network.dir(), &["relays", "add", &newcomer]);
    operate(network.dir(), &["relays", "remove", &network.relay(0)]);
    scene.watch.wait_for_event("the new relay serves", |event| {
        event["event"] == "result" && event["relay"] == *newcomer
    });
    scene.finish();
}

#[test]
#[ignore = "long"]
fn status_names_a_dead_node_and_a_key_that_ends_soon() {
    let network = Network::start(2);
    let status = |flags: &[&str]| -> (Option<i32>, Value) {
        let mut run = network.run(&[&["status", "--feed", "feed.toml", "--json"], flags].concat());
        (run.exit_code(), run.events().remove(0))
    };
    wait_until("all is well", || status(&[]).0 == Some(0));
    let (code, report) = status(&["--warn-days", "1000"]);
    assert!(code == Some(1) && report["warnings"].to_string().contains("key"), "{report}");

    network.kill(Node::Relay(1)).unwrap();
    let (code, report) = status(&[]);
    let dead = report["nodes"].as_array().unwrap().iter().find(|node| node["address"] == *network.relay(1));
    assert!(code == Some(1) && dead.unwrap()["problem"].is_string(), "{report}");
}
