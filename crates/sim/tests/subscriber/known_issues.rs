//! The README's known issues of delivery. Each test says what should hold, and is expected to fail.

use tickproof_delivery::Choice;
use tickproof_sim::judge::{assert_safe, assert_well};
use tickproof_sim::ms;
use tickproof_sim::net::{Link, Unit};

use crate::support::*;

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

/// A proxy looks like one party that feigns its losses, so its updates are merged and the rate stays.
#[test]
#[should_panic(expected = "it has not slowed down")]
fn a_relay_slows_down_for_a_proxys_full_link_beside_seven_others() {
    let usage_of_rate = |is_proxy| {
        let mut world = started(true, 1);
        join(&mut world, 7, &[VWAP]);
        let link = world.net.add_link(Link::queueing(Unit::Packets, 6000.0, ms(20)));
        for _ in 0..100 {
            let user = world.join(&[VWAP]);
            (world.net.accesses[user].shares_address, world.net.accesses[user].link) = (is_proxy, Some(link));
            world.run(50);
        }
        world.run(5000);
        world.net.links[link].rate = 700.0;
        world.run(10_000);
        assert_safe(&world);
        world.relays[0].stats().link.usage
    };
    assert!(usage_of_rate(false) > 0.5, "the control has kept its rate");
    let usage = usage_of_rate(true);
    assert!(usage > 0.5, "it has not slowed down: updates take {usage} of its rate");
}

/// Datagrams have just worked, so the silence looks like a cut, in which connections are tried seldom.
#[test]
#[should_panic(expected = "it was slow to connect")]
fn a_failover_soon_finds_a_relay_whose_firewall_drops_datagrams() {
    let wait = |request_loss| {
        let mut world = started(true, 2);
        world.options.choice = Choice::Spread;
        world.kill(1);
        world.join(&[VWAP]);
        world.run(3000);
        world.restart(1);
        world.net.lines[1].impairment.request_loss = request_loss;
        world.kill(0);
        world.run(30_000);
        assert_well(&world);
        longest_wait(&world)
    };
    assert!(wait(0.0) < ms(2000), "the control is slow");
    let wait = wait(1.0);
    assert!(wait < ms(2000), "it was slow to connect: {wait:?}");
}
