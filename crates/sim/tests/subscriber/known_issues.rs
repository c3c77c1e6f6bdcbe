//! The README's known issues of delivery. Each test says what should hold, and is expected to fail.

use tickproof_delivery::Choice;
use tickproof_protocol::RelayList;
use tickproof_sim::World;
use tickproof_sim::net::Line;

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
