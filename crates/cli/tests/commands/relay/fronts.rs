//! Relays behind nginx.

use std::net::TcpStream;
use std::process::Command;

use rustix::process::Signal;
use tickproof_lab::cluster::Ports;

use super::{COUNT, OwnRelay, watch};
use crate::support::{Network, PROGRAM, nginx, results, wait_until};

/// Only a pause longer than nginx's patience shows anything, so this takes 40 s, nearly all of them idle.
#[test]
#[ignore = "long"]
fn nginx_as_the_manual_sets_it_up_passes_results_and_cuts_no_slow_query() {
    let network = Network::start(1);
    let relay = OwnRelay::start(&network, &[]);
    let Some((_nginx, front)) = nginx(&network, "relay.md", &[&relay.address]) else { return };
    let slow = watch(&network, &front, &["--count", "2", "SELECT count FROM trades WINDOW 1s EVERY 38s"]);
    let events = slow.succeeds().events();
    assert!(events.iter().all(|event| event["event"] == "result"), "{events:?}");
    assert_eq!(relay.metric("admitted_total"), 1.0);
}

#[test]
fn a_draining_relay_hands_its_subscribers_to_another_behind_the_same_address() {
    let network = Network::start(1);
    let relay = OwnRelay::start(&network, &["--drain", "1h"]);
    let spare = format!("{} backup", network.relay(0));
    let Some((_nginx, front)) = nginx(&network, "relay.md", &[&relay.address, &spare]) else { return };
    let mut ports = Ports::new(None);
    let (url, dead) = (format!("ws://{front}"), format!("ws://{}", ports.take().unwrap()));
    let mut subscribers = [
        watch(&network, &url, &[COUNT]),
        watch(&network, &front, &[COUNT]),
        watch(&network, &url, &["--relay", &dead, COUNT]),
    ];
    subscribers.iter_mut().for_each(|it| it.wait_for_event("it is served", |event| event["fresh"] == true));
    relay.run.signal(Signal::TERM);
    // It ends only when nobody is left.
    relay.run.succeeds();
    for subscriber in subscribers {
        let seen = subscriber.events().len();
        wait_until("it is still served", || subscriber.events()[seen..].iter().any(|it| it["fresh"] == true));
        let events = subscriber.events();
        let epochs =
            Vec::from_iter(results(&events, 0).iter().map(|result| result["epoch"].as_u64().unwrap()));
        assert!(epochs.is_sorted_by(|earlier, later| earlier + 1 == *later), "{events:?}");
    }
}

#[test]
fn a_relay_counts_as_full_when_one_address_can_have_no_more_connections() {
    let (network, mut limited) = (Network::start(1), Command::new("prlimit"));
    limited.args(["--nofile=400", PROGRAM]);
    let relay = OwnRelay::start_by(limited, &network, "127.0.0.1", &["--reserve", "50"]);
    assert_eq!(relay.metric("seats_used"), 0.0);
    // Of 297 connections, joiners may have half, and one address 16 in 17 of those.
    let _held = Vec::from_iter((0..140).map(|_| TcpStream::connect(&relay.address).unwrap()));
    wait_until("it is full", || (0.99..1.02).contains(&relay.metric("seats_used")));
}

#[test]
fn status_reaches_a_listed_relay_behind_nginx() {
    let network = Network::start(1);
    let relay = OwnRelay::start(&network, &[]);
    let Some((_nginx, front)) = nginx(&network, "relay.md", &[&relay.address]) else { return };
    network.run(&["relays", "add", "--operator=operator.toml", &format!("ws://{front}")]).succeeds();
    wait_until("status passes", || {
        network.run(&["status", "--feed=feed.toml", "--quick"]).exit_code() == Some(0)
    });
}
