//! Changes of members and relays that are interrupted, repeated or made at once, and what `status` says of them.

use std::fs::{self, File};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tickproof_core::FeedFile;
use tickproof_exchange::{Operator, Topology};
use tickproof_lab::cluster::{Node, Ports, Spec};

use crate::support::{MEMBERS, Network, WITNESS, wait_until};

fn feed_file(network: &Network) -> FeedFile {
    fs::read_to_string(network.feed_path()).unwrap().parse().unwrap()
}

/// Holds up every command at the point where it would change the operator's files.
fn lock_folder(network: &Network) -> File {
    let folder = File::open(network.dir()).unwrap();
    folder.lock().map(|()| folder).unwrap()
}

fn wait_for_warning(network: &Network, part: &str) -> Value {
    let mut report = Value::Null;
    wait_until(&format!("status says {part:?}"), || {
        report = network.report();
        report["warnings"].to_string().contains(part)
    });
    report
}

#[test]
#[ignore = "long"]
fn a_new_member_keeps_as_much_history_as_the_old_one() {
    let (network, ports) = (Network::brisk(0), &mut Ports::new(None));
    // The members' retention was lifted since `init`.
    let operator = network.dir().join("operator.toml");
    fs::write(&operator, format!("retention_s = 1\n{}", fs::read_to_string(&operator).unwrap())).unwrap();
    let _short = network.start_successor(3, ports, |config| {
        assert!(!config.contains("retention_s"));
        format!("retention_s = 1\n{config}")
    });
    let refused = network.operate(&["members", "replace", "0", "3"]).ends_with(1).stderr();
    assert!(refused.contains("keeps less history than exchange-0"), "{refused}");
}

#[test]
fn a_member_refuses_a_retention_of_zero() {
    let network = Network::start(0);
    network.kill(Node::Exchange(0)).unwrap();
    let config = network.dir().join("exchange-0/node.toml");
    fs::write(&config, format!("retention_s = 0\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    network.run(&["exchange", "--config", "exchange-0/node.toml"]).refuses("retention_s must be positive");
}

#[test]
fn a_malformed_address_is_bad_input() {
    let network = Network::start(0);
    let relay = ["relay", "--feed", "feed.toml", "--dir", "own"];
    for flags in
        ["--listen 0.0.0.0:a", "--listen 127.0.0.1:0 --metrics 9101", "--listen 127.0.0.1:0 --upstream a"]
    {
        network.run(&Vec::from_iter(relay.into_iter().chain(flags.split(' ')))).refuses("address");
    }
    let config = network.dir().join("exchange-0/node.toml");
    let text =
        fs::read_to_string(&config).unwrap().replace("[addresses]", "[addresses]\nfeed_listen = '7001'");
    fs::write(&config, text).unwrap();
    network.run(&["exchange", "--config", "exchange-0/node.toml"]).refuses("is not an address");
}

/// Nobody reaches the members' feeds, so no history can be fetched.
#[test]
#[ignore = "long"]
fn status_names_a_member_that_lacks_history_and_a_replacement_that_was_given_up() {
    let ports = &mut Ports::new(None);
    let feeds = [(); 3].map(|()| ports.take().unwrap());
    let hide_feeds = |topology: &mut Topology| {
        topology
            .exchange
            .iter_mut()
            .zip(&feeds)
            .for_each(|(node, feed)| node.feed_listen = Some(feed.clone()))
    };
    // Only the witness finds them, and it then stops answering.
    let script = format!("exec \"$@\" --upstream {}", feeds.join(" --upstream "));
    let launcher = vec![["sh", "-c", &script, "sh"].map(String::from).into()];
    let change = |spec: &mut Spec| (spec.relays, spec.epoch_ms, spec.witness_launchers) = (0, 20, launcher);
    let network = Network::with_topology(change, hide_feeds);
    network.pass_pages(8);
    network.pause(WITNESS).unwrap();
    network.wipe(Node::Exchange(2)).and_then(|()| network.restart(Node::Exchange(2))).unwrap();
    let report = wait_for_warning(&network, "it has yet to fetch");
    let missing = |member: usize| report["members"][member]["missing_files"].as_u64();
    assert!(missing(0) == Some(0) && missing(2) > Some(0) && report["gap"].is_null(), "{report}");

    let successor = network.start_successor(3, ports, |config| config);
    let replacing = network.operate(&["members", "replace", "0", "3"]);
    wait_for_warning(&network, "exchange-3 has yet to take a member's place");
    drop((replacing, successor));
    wait_for_warning(&network, "exchange-3 has yet to take a member's place");
}

#[test]
#[ignore = "long"]
fn two_replacements_that_overlap_both_reach_the_files() {
    let (network, ports) = (Network::brisk(0), &mut Ports::new(None));
    let _successors = [3, 4].map(|number| network.start_successor(number, ports, |config| config));
    let (mut file, own_relay) = (feed_file(&network), ports.take().unwrap());
    file.upstreams.push(own_relay.clone());
    fs::write(network.feed_path(), file.to_string()).unwrap();
    network.operate(&["members", "replace", "7", "1"]).ends_with(1);
    let first = network.operate(&["members", "replace", "0", "3"]);
    let is_listed =
        |id| Operator::load(network.dir().join("operator.toml")).unwrap().members().contains_key(&id);
    wait_until("the first has recorded what it is about to do", || is_listed(3));
    // It is held after its handover, and writes the files only after the second's.
    let lock = lock_folder(&network);
    if is_listed(0) {
        wait_for_warning(&network, "the members are exchange-1, exchange-2, exchange-3,");
    }
    first.signal(Signal::STOP);
    let stat = format!("/proc/{}/stat", first.pid());
    wait_until("it stands still", || {
        [") T ", ") Z "].iter().any(|it| fs::read_to_string(&stat).unwrap().contains(it))
    });
    drop(lock);
    network.operate(&["members", "replace", "1", "4"]).succeeds();
    first.signal(Signal::CONT);
    first.succeeds();

    let operator = Operator::load(network.dir().join("operator.toml")).unwrap();
    assert!(operator.members().keys().eq(&[2, 3, 4]));
    let feeds = operator.members().values().map(|member| &member.feed);
    assert!(feeds.chain([&own_relay]).eq(&feed_file(&network).upstreams));
    wait_until(
        "only the absent relay is warned of",
        || matches!(&network.report()["warnings"].as_array().unwrap()[..], [only] if only.to_string().contains(&own_relay)),
    );
}

/// As after a restore from before a replacement.
#[test]
fn commands_find_a_leader_that_the_operators_file_lacks() {
    let (network, mut ports) = (Network::brisk(0), Ports::new(None));
    let leader = MEMBERS.iter().position(|node| *node == network.leader().unwrap()).unwrap();
    let (path, address) = (network.dir().join("operator.toml"), network.node(MEMBERS[leader]).address);
    let text = fs::read_to_string(&path).unwrap().replace(&format!("[members.{leader}]"), "[members.3]");
    fs::write(&path, text.replace(&address, &ports.take().unwrap())).unwrap();
    network.operate(&["publishers", "revoke", "first"]).succeeds();
    wait_for_warning(&network, "the members are exchange-0, exchange-1, exchange-2,");
    let _successor = network.start_successor(4, &mut ports, |config| config);
}

#[test]
#[ignore = "long"]
fn changes_of_the_relay_list_that_are_made_at_once_all_hold() {
    let (network, mut ports) = (Network::start(0), Ports::new(None));
    let [a, b, c] = [(); 3].map(|()| ports.take().unwrap());
    // A first start would wait for them.
    network.pass_pages(1);
    network.operate(&["relays", "add", &a, &b]).succeeds();
    let lock = lock_folder(&network);
    let changes =
        [["remove", &a], ["add", &c]].map(|[verb, relay]| network.operate(&["relays", verb, relay]));
    let listed = || {
        let report = network.report();
        let relays = report["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "relay");
        Vec::from_iter(relays.map(|node| node["address"].as_str().unwrap().to_owned()))
    };
    thread::sleep(Duration::from_millis(500));
    assert_eq!(listed(), [&*a, &b], "a list was signed while another command had its turn");
    drop(lock);
    changes.into_iter().for_each(|run| drop(run.succeeds()));
    assert_eq!(listed(), [&*b, &c]);
    assert_eq!(feed_file(&network).relays, [b, c]);
}

#[test]
#[ignore = "long"]
fn a_removal_holds_whether_the_file_or_the_members_have_missed_it() {
    let (network, mut ports) = (Network::start(0), Ports::new(None));
    let [a, b, c, d] = [(); 4].map(|()| ports.take().unwrap());
    network.pass_pages(1);
    network.operate(&["relays", "add", &a, &b, &c]).succeeds();
    let before = fs::read(network.feed_path()).unwrap();
    network.operate(&["relays", "remove", &a]).succeeds();
    fs::write(network.feed_path(), before).unwrap();
    network.operate(&["relays", "remove", &a]).succeeds();
    assert_eq!(feed_file(&network).relays, [&*b, &c]);
    network.operate(&["relays", "remove", &a]).refuses("is not on the list");

    // Members that are restored have the list of their backup.
    let file = feed_file(&network);
    let later = FeedFile { relays: vec![c.clone()], list_serial: file.list_serial.map(|it| it + 1), ..file };
    fs::write(network.feed_path(), later.to_string()).unwrap();
    network.operate(&["relays", "add", &d]).succeeds();
    assert_eq!(feed_file(&network).relays, [c, d]);
}

#[test]
fn adding_a_relay_again_by_its_bare_address_leaves_it_on_tls() {
    let network = Network::start(0);
    for relay in ["127.0.0.1:1", "tls://127.0.0.1:1", "127.0.0.1:1"] {
        network.operate(&["relays", "add", relay]).succeeds();
    }
    assert_eq!(feed_file(&network).relays, ["tls://127.0.0.1:1"]);
}
