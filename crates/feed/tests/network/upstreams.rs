//! Following, and leaving an upstream that fails.

use std::io::Write;
use std::time::Duration;

use tickproof_core::Epoch;
use tickproof_core::codec::Encoded;
use tickproof_feed::Limits;
use tickproof_feed::wire::{Refusal, Reply};
use tickproof_forest::PAGE_EPOCHS;

use crate::rig::{Exchange, Fault, Market, Proxy, Relay, eventually, listener};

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
    assert_eq!(
        view.latest().unwrap().to_bytes(),
        exchange.view().epoch(Epoch(view.end().0 - 1)).unwrap().to_bytes()
    );
    assert_eq!((second.metric("depth"), second.metric("lies")), (2.0, 0.0));
    let streamed = || exchange.total("streamed_epochs") + first.metric("streamed_epochs");
    eventually("epochs come by datagram", || {
        let before = streamed();
        second.passes(&exchange, 3);
        streamed() == before
    });
    eventually("it is ready", || second.follower.ready().is_ok());
}

#[test]
fn the_signatures_of_quotes_reach_the_end_of_a_chain_of_relays() {
    let exchange = Exchange::small(1);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    eventually("both serve quotes", || [&first, &second].iter().all(|it| it.metric("quoted_epochs") >= 5.0));
    assert_eq!((first.metric("misquoted_epochs"), second.metric("misquoted_epochs")), (0.0, 0.0));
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
fn leaves_its_parent(fault: Fault) -> (Relay, (Exchange, Vec<Proxy>)) {
    let exchange = Exchange::small(2);
    let proxies: Vec<_> = exchange.file.upstreams.iter().map(|node| Proxy::new(node, Fault::None)).collect();
    let relay = Relay::of(&exchange, &[&proxies[0].address, &proxies[1].address]);
    relay.passes(&exchange, 2);
    eventually("it has one parent", || exchange.total("followers") == 1.0);
    // A relay that has only just started may still move to its home, and then the other is spoiled instead.
    eventually("it has left a spoiled parent", || {
        let parent = usize::from(exchange.metric(1, "followers") == 1.0);
        let (spoiled, moves) = (proxies[parent].spoiled(), relay.metric("moves"));
        proxies[1 - parent].set(Fault::None);
        proxies[parent].set(fault);
        eventually("it has moved", || exchange.metric(1 - parent, "followers") == 1.0);
        proxies[parent].spoiled() > spoiled && relay.metric("moves") > moves
    });
    relay.passes(&exchange, 3);
    assert_eq!(relay.jumps(), 0);
    (relay, (exchange, proxies))
}

fn catches(fault: Fault) {
    let (relay, _running) = leaves_its_parent(fault);
    eventually("the lie was caught", || relay.metric("lies") > 0.0);
}

#[test]
fn a_parent_that_is_merely_slow_is_left() {
    assert_eq!(leaves_its_parent(Fault::Delay(Duration::from_millis(400))).0.metric("lies"), 0.0);
}

#[test]
fn a_frozen_parent_is_left() {
    assert_eq!(leaves_its_parent(Fault::Freeze).0.metric("lies"), 0.0);
}

#[test]
fn a_parent_that_alters_an_epoch_is_left() {
    catches(Fault::Alter);
}

#[test]
#[ignore = "long"]
fn a_parent_that_renumbers_an_epoch_or_forges_a_head_or_a_retired_key_is_left() {
    for fault in [Fault::Renumber, Fault::ForgeHead, Fault::ForgeRetiredKey] {
        catches(fault);
    }
}

#[test]
fn a_parent_that_announces_epochs_and_never_sends_them_is_left() {
    leaves_its_parent(Fault::Withhold);
    leaves_its_parent(Fault::Deny);
}

#[test]
#[ignore = "long"]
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
#[ignore = "long"]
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
#[ignore = "long"]
fn a_relay_that_is_cut_off_is_not_ready_and_then_makes_up_the_gap() {
    let exchange = Exchange::small(1);
    let proxy = Proxy::new(&exchange.file.upstreams[0], Fault::None);
    let relay = Relay::of(&exchange, &[&proxy.address]);
    relay.passes(&exchange, 2);
    proxy.set(Fault::Freeze);
    eventually("it is not ready", || relay.follower.ready().is_err());
    proxy.set(Fault::None);
    relay.passes(&exchange, 2);
    assert_eq!(relay.jumps(), 0);
}

#[test]
#[ignore = "long"]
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

#[test]
#[ignore = "long"]
fn bodies_that_come_ahead_give_a_chain_of_relays_the_same_epochs() {
    let market = Market { trades_per_epoch: 2000, ..Market::SMALL };
    let exchange = Exchange::new(1, Limits::EXCHANGE, market, Vec::new());
    exchange.run(true);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    second.passes(&exchange, 5);
    exchange.rotate_key();
    second.passes(&exchange, PAGE_EPOCHS);
    let view = second.view();
    assert_eq!(
        view.latest().unwrap().to_bytes(),
        exchange.view().epoch(Epoch(view.end().0 - 1)).unwrap().to_bytes()
    );
    assert_eq!((second.jumps(), first.metric("lies"), second.metric("lies")), (0, 0.0, 0.0));
}

#[test]
fn a_signed_epoch_that_does_not_rebuild_is_never_shown_or_stored_and_is_reported() {
    // It would have ended a page, and so been written.
    let (exchange, wrong) =
        (Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new()), Epoch(PAGE_EPOCHS - 1));
    let proxy = Proxy::new(&exchange.file.upstreams[0], Fault::Misbuild(exchange.file.feed, wrong));
    exchange.advance(PAGE_EPOCHS);
    let relay = Relay::of(&exchange, &[&proxy.address]);
    let complaint = format!("signed epoch {wrong} does not rebuild");
    eventually("it says so", || relay.follower.ready().is_err_and(|why| why.starts_with(&complaint)));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let report = runtime.block_on(tickproof_feed::inspect(&exchange.file.feed, &relay.address)).unwrap();
    assert!(report.warnings.iter().any(|warning| warning.starts_with(&complaint)), "{report:?}");
    assert_eq!((relay.view().end(), report.newest.unwrap().1.head.epoch.next()), (wrong, wrong));
    let archive = relay.view().archive().clone();
    let _folder = relay.stop();
    assert_eq!(archive.bytes_on_disk(), 0);
}

/// A balancer may lead there for a moment.
#[test]
fn an_address_that_once_led_to_the_relay_itself_is_dialled_again() {
    let (exchange, (port, address)) = (Exchange::small(1), listener());
    let relay = Relay::of(&exchange, &[&address]);
    let (mut first, _) = port.accept().unwrap();
    first.write_all(&Reply::Refused(Refusal::Itself).frame()).unwrap();
    let _balancer = Proxy::on(port, &exchange.file.upstreams[0], Fault::None);
    relay.passes(&exchange, 2);
}
