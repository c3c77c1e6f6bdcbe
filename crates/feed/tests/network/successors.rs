//! A relay outlives the upstreams that it started with.

use std::thread;
use std::time::Duration;

use tempfile::TempDir;
use tickproof_core::{Epoch, FeedFile, RootKey};
use tickproof_feed::wire::{Lineup, Place};
use tickproof_feed::{Limits, Visit};

use crate::rig::{Exchange, Market, Relay, eventually, listener, signer};

#[test]
#[ignore = "long"]
fn a_relay_follows_the_successors_of_all_its_upstreams_and_remembers_them() {
    let exchange = Exchange::small(4);
    let nodes = &exchange.file.upstreams;
    let file = FeedFile { upstreams: nodes[..2].to_vec(), ..exchange.file.clone() };
    exchange.set_upstreams(&nodes[..2]);
    let relay = Relay::start(&file, listener().0, TempDir::new().unwrap(), |_| {});
    relay.passes(&exchange, 2);
    for old in 0..2 {
        exchange.set_upstreams(&nodes[old + 1..old + 3]);
        exchange.kill(old);
        let stored = || std::fs::read_to_string(relay.dir().join("upstreams.txt")).unwrap_or_default();
        eventually("it knows the successor", || stored().contains(&nodes[old + 2]));
        relay.passes(&exchange, 2);
    }
    Relay::start(&file, listener().0, relay.stop(), |_| {}).passes(&exchange, 2);
}

#[test]
fn a_false_successor_cuts_nobody_off() {
    let (exchange, dir) = (Exchange::small(1), TempDir::new().unwrap());
    std::fs::write(dir.path().join("upstreams.txt"), listener().1).unwrap();
    Relay::start(&exchange.file, listener().0, dir, |_| {}).passes(&exchange, 2);
}

#[test]
#[ignore = "long"]
fn a_relay_that_was_given_one_member_follows_its_successors_and_remembers_them() {
    let exchange = Exchange::small(4);
    let nodes = &exchange.file.upstreams;
    exchange.set_upstreams(&nodes[..2]);
    let relay = Relay::of(&exchange, &[&nodes[0]]);
    let knows =
        |node| std::fs::read_to_string(relay.dir().join("members.txt")).unwrap_or_default().contains(node);
    eventually("it knows the members", || knows(&nodes[1]));
    for old in 0..2 {
        exchange.set_upstreams(&nodes[old + 1..old + 3]);
        exchange.kill(old);
        eventually("it knows the successor", || knows(&nodes[old + 2]));
        relay.passes(&exchange, 2);
    }
    Relay::in_folder(&exchange, &[&nodes[0]], relay.stop()).passes(&exchange, 2);
}

#[test]
#[ignore = "long"]
fn no_member_stands_in_for_a_relay_that_was_given() {
    let exchange = Exchange::small(2);
    let (nodes, dead) = (&exchange.file.upstreams, listener().1);
    let relay = Relay::of(&exchange, &[&dead, &nodes[0]]);
    eventually("it knows the members", || relay.dir().join("members.txt").exists());
    // Its links are dialled again within half a second.
    relay.passes(&exchange, 15);
    assert_eq!([0, 1].map(|node| exchange.metric(node, "connections")), [1.0, 0.0]);
}

#[test]
#[ignore = "long"]
fn a_relay_that_was_away_while_all_were_replaced_finds_their_successors() {
    let (port, address) = listener();
    let exchange = Exchange::new(2, Limits::EXCHANGE, Market::SMALL, vec![address.clone()]);
    let nodes = &exchange.file.upstreams;
    let file = |node: usize| FeedFile { upstreams: vec![nodes[node].clone()], ..exchange.file.clone() };
    exchange.set_upstreams(&nodes[1..]);
    exchange.kill(0);
    exchange.run(true);
    let neighbour = Relay::start(&file(1), port, TempDir::new().unwrap(), |_| {});
    let relay = Relay::start(&file(0), listener().0, TempDir::new().unwrap(), |_| {});
    let lineup = Lineup { place: Place::default(), members: Vec::new(), upstreams: nodes[1..].to_vec() };
    let feed = exchange.file.feed;
    let offer = |root: &RootKey| {
        let signed = lineup.clone().sign(&feed, &signer(root, &feed, 1, Epoch(0)));
        let swap = async { Visit::start(&feed, &address).await?.swap_lineups(Some(signed)).await };
        tokio::runtime::Runtime::new().unwrap().block_on(swap).unwrap()
    };
    assert_eq!(offer(&RootKey::new(&[9; 32])), None, "only the exchange's word counts");
    assert!(offer(&exchange.root).is_some());
    neighbour.passes(&exchange, 30);
    assert!(relay.seen.lock().view.is_some(), "it has no feed");
}

/// As the leader does, when the members feed the relays.
fn bring_lineup(exchange: &Exchange, relay: &Relay) {
    let FeedFile { feed, upstreams, .. } = exchange.file.clone();
    let lineup = Lineup { place: Place::default(), members: Vec::new(), upstreams };
    let signed = lineup.sign(&feed, &signer(&exchange.root, &feed, 1, Epoch(0)));
    let swap = async { Visit::start(&feed, &relay.address).await?.swap_lineups(Some(signed)).await };
    assert!(tokio::runtime::Runtime::new().unwrap().block_on(swap).unwrap().is_some());
}

#[test]
#[ignore = "long"]
fn so_does_one_whose_new_feed_file_names_members_that_have_come_and_gone() {
    let exchange = Exchange::small(1);
    let relay = Relay::start(&exchange.file, listener().0, TempDir::new().unwrap(), |_| {});
    eventually("it has asked the member", || relay.dir().join("upstreams.txt").exists());
    bring_lineup(&exchange, &relay);
    let file = FeedFile { upstreams: vec![listener().1], ..exchange.file.clone() };
    Relay::start(&file, listener().0, relay.stop(), |_| {}).passes(&exchange, 1);
}

#[test]
#[ignore = "long"]
fn no_member_stands_in_for_an_own_relay_that_only_the_feed_file_names() {
    let (exchange, (port, own)) = (Exchange::small(1), listener());
    let nodes = &exchange.file.upstreams;
    let file = FeedFile { upstreams: vec![own], ..exchange.file.clone() };
    let upstream = Relay::start(&file, port, TempDir::new().unwrap(), |it| it.upstreams = nodes.clone());
    let relay = Relay::start(&file, listener().0, TempDir::new().unwrap(), |_| {});
    bring_lineup(&exchange, &relay);
    let stored = || std::fs::read_to_string(relay.dir().join("upstreams.txt")).unwrap_or_default();
    eventually("it has asked its upstream", || !stored().is_empty());
    drop(upstream);
    Relay::of(&exchange, &[&nodes[0]]).passes(&exchange, 30);
    assert!(!stored().contains(&nodes[0]), "it has turned to the member");
}

#[test]
#[ignore = "long"]
fn nor_for_one_that_a_new_feed_file_names_before_it_runs() {
    let exchange = Exchange::small(1);
    let relay = Relay::start(&exchange.file, listener().0, TempDir::new().unwrap(), |_| {});
    eventually("it has asked the member", || relay.dir().join("upstreams.txt").exists());
    let file = FeedFile { upstreams: vec![listener().1], ..exchange.file.clone() };
    let relay = Relay::start(&file, listener().0, relay.stop(), |_| {});
    Relay::of(&exchange, &[&exchange.file.upstreams[0]]).passes(&exchange, 25);
    assert!(relay.seen.lock().epochs.len() <= 1, "it has turned to the member");
}

/// A known issue. To a new relay, an own relay that is down looks like a member that was replaced.
#[test]
#[ignore = "long"]
#[should_panic(expected = "it stays with the member")]
fn a_relay_that_first_starts_while_an_own_relay_is_down_follows_it_once_it_runs() {
    let (exchange, (port, own)) = (Exchange::small(1), listener());
    let nodes = &exchange.file.upstreams;
    let file = FeedFile { upstreams: vec![own], ..exchange.file.clone() };
    let relay = Relay::start(&file, listener().0, TempDir::new().unwrap(), |_| {});
    bring_lineup(&exchange, &relay);
    eventually("it has the feed from the member", || relay.seen.lock().epochs.len() > 1);

    let upstream = Relay::start(&file, port, TempDir::new().unwrap(), |it| it.upstreams = nodes.clone());
    upstream.passes(&exchange, 30);
    let is_followed = || upstream.metric("connections") > 0.0;
    let has_returned = is_followed();
    // The control.
    let _restarted = Relay::start(&file, listener().0, relay.stop(), |_| {});
    eventually("a restart brings it back", is_followed);
    assert!(has_returned, "it stays with the member");
}

#[test]
#[ignore = "long"]
fn a_replaced_member_that_still_runs_and_names_itself_holds_no_relay() {
    let (port, address) = listener();
    let old = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, vec![address.clone()]);
    let new = Exchange::of(old.file.feed.id, 1, Limits::EXCHANGE, Market::SMALL, vec![address]);
    let relay = Relay::start(&old.file, port, TempDir::new().unwrap(), |_| {});
    eventually("it has asked the member", || relay.dir().join("upstreams.txt").exists());
    new.run(true);
    bring_lineup(&new, &relay);
    relay.passes(&new, 2);
}

#[test]
#[ignore = "long"]
fn nor_does_one_that_is_the_first_to_answer_a_new_relay() {
    let (port, address) = listener();
    let old = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, vec![address.clone()]);
    let new = Exchange::of(old.file.feed.id, 1, Limits::EXCHANGE, Market::SMALL, vec![address]);
    old.set_upstreams(&[listener().1]);
    let relay = Relay::start(&old.file, port, TempDir::new().unwrap(), |_| {});
    new.run(true);
    bring_lineup(&new, &relay);
    relay.passes(&new, 2);
}

/// A known issue. A member that does not name the address that was dialled looks like one that was replaced.
#[test]
#[ignore = "long"]
#[should_panic(expected = "it has hung up")]
fn a_relay_that_reaches_a_member_through_nat_keeps_its_link_while_the_feed_pauses() {
    let keeps_link = |is_given: bool, seconds: u32| {
        let (port, address) = listener();
        let mut exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, vec![address]);
        let file = exchange.file.clone();
        exchange.file.upstreams = vec![listener().1];
        exchange.set_upstreams(&exchange.file.upstreams);
        let given = if is_given { file.upstreams.clone() } else { Vec::new() };
        let relay = Relay::start(&file, port, TempDir::new().unwrap(), |it| it.upstreams = given);
        let is_linked = || exchange.metric(0, "connections") > 0.0;
        eventually("it is linked", is_linked);
        bring_lineup(&exchange, &relay);
        (0..100 * seconds).all(|_| {
            thread::sleep(Duration::from_millis(10));
            is_linked()
        })
    };
    assert!(keeps_link(true, 3), "the control has lost its link");
    assert!(keeps_link(false, 30), "it has hung up");
}
