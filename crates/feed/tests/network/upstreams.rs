//! Following, and leaving an upstream that fails.

use std::time::Duration;

use tempfile::TempDir;
use tickproof_core::{Digest, Epoch};

use crate::rig::{Exchange, Fault, Proxy, Relay, eventually, listener};

#[test]
fn a_chain_of_relays_rebuilds_every_epoch_in_order() {
    let exchange = Exchange::small(1);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    second.passes(&exchange, 5);
    exchange.rotate_key();
    second.passes(&exchange, 5);
    assert_eq!(second.seen.lock().epochs[0].0, Epoch(0));
    assert_eq!(second.jumps(), 0);
    let view = second.view();
    assert_eq!(view.latest(), Some(&exchange.view().epoch(Epoch(view.end().0 - 1)).unwrap()));
    assert_eq!((second.metric("depth"), second.metric("lies")), (2.0, 0.0));
    eventually("it is ready", || second.follower.ready().is_ok());
}

#[test]
fn a_burst_of_epochs_and_then_silence_leaves_no_relay_behind() {
    let exchange = Exchange::small(1);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    eventually("both are pushed to", || second.metric("depth") == 2.0);
    exchange.run(false);
    // A rebuild that waits for this lock falls behind what is pushed.
    for epochs in [100, 320] {
        let held = first.seen.lock();
        exchange.advance(epochs);
        drop(held);
        second.passes(&exchange, 0);
    }
}

/// Spoils the parent of a relay with two upstreams, and waits until the other has taken its place.
fn leaves_its_parent(fault: Fault) -> Relay {
    let exchange = Exchange::small(2);
    let proxies: Vec<_> = exchange.file.upstreams.iter().map(|node| Proxy::new(node, Fault::None)).collect();
    let relay = Relay::of(&exchange, &[&proxies[0].address, &proxies[1].address]);
    relay.passes(&exchange, 2);
    eventually("it has one parent", || exchange.total("followers") == 1.0);
    let parent = usize::from(exchange.metric(1, "followers") == 1.0);
    proxies[parent].set(fault);
    eventually("it has moved", || {
        (exchange.metric(parent, "followers"), exchange.total("followers")) == (0.0, 1.0)
    });
    relay.passes(&exchange, 3);
    assert!(proxies[parent].spoiled() > 0);
    assert_eq!(relay.jumps(), 0);
    relay
}

#[test]
fn a_parent_that_is_merely_slow_is_left() {
    assert_eq!(leaves_its_parent(Fault::Delay(Duration::from_millis(400))).metric("lies"), 0.0);
}

#[test]
fn a_frozen_parent_is_left() {
    assert!(leaves_its_parent(Fault::Freeze).metric("pulls") > 0.0);
}

#[test]
fn a_parent_that_alters_an_epoch_is_left() {
    assert!(leaves_its_parent(Fault::Alter).metric("lies") > 0.0);
}

#[test]
fn a_parent_that_renumbers_an_epoch_or_forges_a_head_or_a_retired_key_is_left() {
    for fault in [Fault::Renumber, Fault::ForgeHead, Fault::ForgeRetiredKey] {
        assert!(leaves_its_parent(fault).metric("lies") > 0.0, "{fault:?}");
    }
}

#[test]
fn a_parent_that_announces_epochs_and_never_sends_them_is_left() {
    leaves_its_parent(Fault::Withhold);
    leaves_its_parent(Fault::Deny);
}

#[test]
fn a_late_parent_is_kept_while_there_is_no_other_and_its_follower_offers_no_slot() {
    let exchange = Exchange::small(1);
    let parent = Proxy::new(&exchange.file.upstreams[0], Fault::None);
    let full =
        Relay::start(&exchange.file, listener().0, TempDir::new().unwrap(), |config| config.limits.slots = 0);
    let relay = Relay::of(&exchange, &[&parent.address, &full.address]);
    eventually("it has a parent", || relay.metric("depth") == 1.0 && relay.offers_a_slot(&exchange));
    parent.set(Fault::Delay(Duration::from_millis(400)));
    eventually("it distrusts its parent", || relay.metric("depth") < 0.0);
    relay.passes(&exchange, 5);
    assert_eq!(exchange.total("followers"), 2.0);
    eventually("it offers no slot", || !relay.offers_a_slot(&exchange));
    parent.set(Fault::None);
    eventually("all is as it was", || relay.metric("depth") == 1.0 && relay.offers_a_slot(&exchange));
}

#[test]
fn a_relay_that_was_paused_offers_no_slot_for_a_while() {
    let exchange = Exchange::small(1);
    let relay = Relay::of(&exchange, &[]);
    eventually("it offers a slot", || relay.offers_a_slot(&exchange));
    let pause_the_feeds_thread = |_| std::thread::sleep(Duration::from_millis(200));
    relay.follower.prove(vec![Digest::default()], pause_the_feeds_thread).unwrap();
    eventually("it offers none", || !relay.offers_a_slot(&exchange));
    eventually("it offers one again", || relay.offers_a_slot(&exchange));
}

#[test]
fn an_altered_epoch_is_never_passed_on() {
    let exchange = Exchange::small(1);
    let liar = Proxy::new(&exchange.file.upstreams[0], Fault::Alter);
    let first = Relay::of(&exchange, &[&liar.address]);
    let second = Relay::of(&exchange, &[&first.address]);
    eventually("the lie was repeated", || first.metric("lies") >= 2.0);
    assert!(first.seen.lock().view.is_none() && first.follower.ready().is_err());
    liar.set(Fault::None);
    second.passes(&exchange, 2);
    assert_eq!(second.metric("lies"), 0.0);
}

#[test]
fn exchange_nodes_can_die_one_by_one() {
    let exchange = Exchange::small(3);
    let relays = [(); 4].map(|()| Relay::of(&exchange, &[]));
    for node in 0..2 {
        relays.iter().for_each(|relay| relay.passes(&exchange, 2));
        exchange.kill(node);
    }
    eventually("all follow the survivor", || exchange.metric(2, "followers") == 4.0);
    for relay in &relays {
        relay.passes(&exchange, 2);
        assert_eq!(relay.jumps(), 0);
    }
}

#[test]
fn a_paused_exchange_is_a_stall_and_being_cut_off_is_not() {
    let exchange = Exchange::small(1);
    let proxy = Proxy::new(&exchange.file.upstreams[0], Fault::None);
    let relay = Relay::of(&exchange, &[&proxy.address]);
    relay.passes(&exchange, 2);
    exchange.run(false);
    eventually("it is stalled", || relay.seen.lock().stalled);
    exchange.run(true);
    eventually("it moves", || !relay.seen.lock().stalled);
    proxy.set(Fault::Freeze);
    eventually("it is not ready", || relay.follower.ready().is_err());
    assert!(!relay.seen.lock().stalled);
    proxy.set(Fault::None);
    relay.passes(&exchange, 2);
    assert_eq!(relay.jumps(), 0);
}

#[test]
fn two_relays_that_follow_each_other_find_the_way_back_to_the_exchange() {
    let exchange = Exchange::small(1);
    let way_in = Proxy::new(&exchange.file.upstreams[0], Fault::None);
    let (listener, loop_back) = listener();
    let first = Relay::of(&exchange, &[&way_in.address, &loop_back]);
    let second = Relay::of(&exchange, &[&first.address]);
    let _loop = Proxy::on(listener, &second.address, Fault::None);
    second.passes(&exchange, 2);
    way_in.set(Fault::Freeze);
    eventually("the first has given up its parent", || first.metric("depth") != 1.0);
    way_in.set(Fault::None);
    second.passes(&exchange, 2);
    eventually("the chain is as it was", || (first.metric("depth"), second.metric("depth")) == (1.0, 2.0));
}
