//! `status` and `relays`.

mod credentials;

use std::net::UdpSocket;
use std::time::Duration;

use serde_json::Value;
use tickproof_lab::cluster::Node;
use tickproof_lab::liar::Mode;

use crate::support::{Network, command, wait_until};

/// The output of `status --json`, once it has ended with `code`.
fn status(network: &Network, args: &[&str], code: i32) -> Value {
    network.run(&[&["status", "--json"], args].concat()).ends_with(code).events().remove(0)
}

fn relays_in(status: &Value) -> Vec<&str> {
    let relays = status["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "relay");
    relays.map(|node| node["address"].as_str().unwrap()).collect()
}

#[test]
#[ignore = "long"]
fn status_shows_every_node_and_member() {
    let network = Network::start(2);
    let mut healthy = None;
    wait_until("status finds nothing wrong", || {
        let mut run = network.run(&["status", "--operator", "operator.toml"]);
        healthy = (run.exit_code() == Some(0)).then(|| run.stdout());
        healthy.is_some()
    });
    let text = healthy.unwrap();
    assert_eq!((text.matches(" ok\n").count(), text.matches(" leader ").count()), (9, 1), "{text}");
}

#[test]
#[ignore = "long"]
fn a_changed_relay_list_reaches_those_with_the_old_feed_file() {
    let network = Network::start(2);
    let (first, second) = (network.relay(0), network.relay(1));
    std::fs::copy(network.feed_path(), network.dir().join("old.toml")).unwrap();
    let relays = |action, relay| network.run(&["relays", action, "--operator", "operator.toml", relay]);
    let listed = || {
        std::fs::read_to_string(network.feed_path())
            .unwrap()
            .parse::<tickproof_core::FeedFile>()
            .unwrap()
            .relays
    };

    network.kill(Node::Exchange(0)).unwrap();
    relays("remove", &first).succeeds();
    assert_eq!(listed(), [second.as_str()]);
    assert_eq!(relays_in(&status(&network, &["--feed", "old.toml"], 1)), [&second]);
    relays("remove", &first).refuses("is not on the list");
    relays("remove", &second).refuses("is the last relay");
    relays("add", "no port").refuses("is not an address");
    relays("add", &first).succeeds();
    relays("add", &first).succeeds();
    assert_eq!(relays_in(&status(&network, &["--feed", "old.toml"], 1)), [&second, &first]);

    network.kill(Node::Exchange(1)).unwrap();
    assert!(relays("remove", &first).ends_with(1).stderr().contains("nothing was changed"));
    assert_eq!(listed(), [second.as_str(), &first]);
}

#[test]
#[ignore = "long"]
fn a_real_query_names_the_relays_that_lie_lag_or_cannot_serve() {
    let modes = [Mode::Garbage, Mode::Lag, Mode::Refuse];
    let network = Network::with(|spec| {
        spec.relays = 4;
        spec.liars = (0..modes.len()).map(|relay| (relay, None)).collect();
    });
    (0..).zip(modes).for_each(|(relay, mode)| network.lie(relay, Some(mode)).unwrap());
    wait_until("status names each of the three, and not the fourth", || {
        let mut run = network.run(&["status", "--feed", "feed.toml", "--json"]);
        run.exit_code();
        let nodes = run.events().remove(0)["nodes"].as_array().unwrap().clone();
        let problems: Vec<_> =
            nodes[3..].iter().map(|node| node["problem"].as_str().unwrap_or("none").to_string()).collect();
        problems
            .iter()
            .zip(["it lies", "it lags", "it cannot serve", "none"])
            .all(|(found, due)| found.starts_with(due))
    });
}

#[test]
#[ignore = "long"]
fn a_relay_that_takes_only_datagrams_is_warned_of() {
    let (network, front) = (Network::start(1), UdpSocket::bind("127.0.0.1:0").unwrap());
    let (address, relay) = (front.local_addr().unwrap().to_string(), network.relay(0).parse().unwrap());
    front.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    std::thread::spawn(move || {
        let (mut bytes, mut subscriber) = ([0; 65_536], relay);
        while let Ok((length, from)) = front.recv_from(&mut bytes) {
            subscriber = if from == relay { subscriber } else { from };
            front.send_to(&bytes[..length], if from == relay { subscriber } else { relay }).ok();
        }
    });
    network.operate(&["relays", "add", &address]).succeeds();
    let report = status(&network, &["--feed", "feed.toml"], 1);
    assert!(report["nodes"][4]["problem"].as_str().unwrap().starts_with("it cannot serve"), "{report}");
}

#[test]
fn a_warning_fails_status_although_nobody_reads_it() {
    let (network, (reader, writer)) = (Network::start(0), std::io::pipe().unwrap());
    drop(reader);
    let mut status = command(network.dir(), &["status", "--feed", "feed.toml", "--warn-days", "1000"]);
    assert_eq!(status.stdout(writer).output().unwrap().status.code(), Some(1));
}

#[test]
#[ignore = "long"]
fn no_node_is_blamed_just_after_a_rotation() {
    let network = Network::with(|spec| (spec.relays, spec.epoch_ms) = (1, 1000));
    for _ in 0..3 {
        network.operate(&["keys", "rotate"]).succeeds();
        let warnings = network.report()["warnings"].to_string();
        assert!(!warnings.contains("rejected"), "{warnings}");
    }
}
