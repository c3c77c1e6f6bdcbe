//! The README's known issues of delivery. Each test says what should hold, and is expected to fail.

use tickproof_delivery::Choice;
use tickproof_protocol::RelayList;
use tickproof_sim::net::Line;
use tickproof_sim::{World, ms};

use crate::support::*;

/// A subscriber with few queries hears of the list from the relays that it races. This one has too many to race.
#[test]
#[should_panic(expected = "a removed relay has hidden the list")]
fn a_relay_cannot_hide_a_newer_list() {
    let mut world = started(true, 2);
    (world.options.relays, world.options.choice) = (World::listed([0, 1]), Choice::Spread);
    world.join(&[EVERY_SECOND; 20]);
    world.run(2000);
    let other = 1 - world.users[0].relay().unwrap();
    let (exchange, relays) = (&world.exchange, vec![Line::address(other).to_string()]);
    world.conduct(other).list = Some(RelayList::sign(&exchange.feed, &exchange.root, 1, relays));
    world.run(100_000);
    assert_eq!(world.users[0].relay(), Some(other), "a removed relay has hidden the list");
}

/// Only home's handshake shows how long one may take.
#[test]
#[should_panic(expected = "it has hung up on them")]
fn far_relays_are_waited_for_when_a_near_home_freezes() {
    let mut world = started(false, 3);
    (1..3).for_each(|relay| delay(&mut world, relay, 400));
    world.join(&[VWAP]);
    world.run(5000);
    freeze(&mut world, [0]);
    world.run(5000);
    assert_ne!(world.users[0].relay(), Some(0), "it has hung up on them");
}

/// A subscriber's old lease keeps its seat while it opens another.
#[test]
#[should_panic(expected = "were refused")]
fn nobody_is_refused_after_a_cut_by_a_relay_that_held_them_all() {
    let mut world = genesis(false, 1);
    world.relays[0].limits.subscribers = 110;
    world.kill(0);
    world.restart(0);
    world.run(5000);
    join(&mut world, 100, &[EVERY_SECOND]);
    for (is_cut, milliseconds) in [(false, 3000), (true, 8000), (false, 5000)] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(milliseconds);
    }
    let refused = world.users.iter().filter(|user| user.was_refused_since(ms(8000))).count();
    assert_eq!(refused, 0, "they were refused");
}
