//! What a relay does as it runs short: it says that it is late, merges, queues, and at last refuses.

use tickproof_core::nanos;
use tickproof_delivery::Choice;
use tickproof_sim::judge::{Waits, assert_current, assert_safe, assert_well};
use tickproof_sim::net::{End, Link, Unit};
use tickproof_sim::{Activity, World, ms};

use super::DATAGRAMS;
use crate::support::*;

/// A relay whose hundred subscribers, each due in every epoch, take this share of its processor.
fn loaded(share: f64) -> World {
    loaded_among(1, share)
}

/// The same as the first of so many relays.
fn loaded_among(relays: usize, share: f64) -> World {
    let mut world = started(DATAGRAMS, relays);
    join(&mut world, 100, &[VWAP]);
    world.run(3000);
    let before = world.relays[0].processor.used;
    world.run(2000);
    world.relays[0].processor.cores = (world.relays[0].processor.used - before).as_secs_f64() / 2.0 / share;
    world
}

/// The share of the first hundred's results that are late in the next five seconds.
fn late_share(world: &mut World) -> f64 {
    let start = world.now();
    world.run(6000);
    Waits::of(world, start..start + ms(5000), 0..100).late()
}

#[test]
fn a_pause_of_the_feed_sets_nobody_asking() {
    let mut world = crowd(DATAGRAMS, 4, 200, Choice::Spread);
    world.run(10_000);
    let received =
        |world: &World| world.net.lines.iter().map(|line| line.packets[End::Relay as usize]).sum::<u64>();
    let [calm, paused] = [false, true].map(|is_down| {
        let before = received(&world);
        world.exchange.down = is_down;
        world.run(500);
        received(&world) - before
    });
    assert!(paused < calm, "{paused} packets against {calm}");
    world.exchange.down = false;
    world.run(1500);
    assert_well(&world);
}

#[test]
fn merging_keeps_results_on_time_past_capacity_and_ends_with_its_cause() {
    let mut world = loaded(1.1);
    world.run(3000);
    assert_eq!(late_share(&mut world), 0.0);
    let stats = world.relays[0].stats();
    assert!(stats.merging > 0.0 && stats.wait < nanos(ms(150)), "{stats:?}");
    world.relays[0].processor.cores *= 2.0;
    world.run(3000);
    assert_eq!(world.relays[0].stats().merging, 0.0);
    assert_well(&world);
}

#[test]
fn a_joiner_waits_quietly_in_the_queue_and_is_served_once_there_is_room() {
    let mut world = loaded(0.95);
    world.run(3000);
    let user = world.join(&[VWAP]);
    world.run(4000);
    assert_eq!((world.relays[0].stats().waiting, world.users[user].results(0).len()), (1, 0));
    assert!(world.users[user].packets.count < 8, "{} packets", world.users[user].packets.count);
    world.relays[0].processor.cores *= 4.0;
    world.run(2000);
    assert_current(&world, user, 0);
    assert!(!world.users[user].was_refused_since(ms(0)));
}

#[test]
#[ignore = "sweep"]
fn joiners_are_refused_once_the_shortage_has_lasted_and_the_admitted_stay_on_time() {
    for joiners in [1, 60] {
        let mut world = loaded(0.95);
        world.run(3000);
        join(&mut world, joiners, &[VWAP]);
        world.run(25_000);
        assert!(
            world.users[100..].iter().all(|user| user.was_refused_since(ms(0))),
            "one of {joiners} was not told"
        );
        let late = late_share(&mut world);
        assert!(late < 0.01, "{late} late beside {joiners}");
        assert_safe(&world);
    }
}

#[test]
fn a_relay_takes_joiners_soon_after_most_packets_were_lost() {
    for (joiners, after_ms, most_ms) in [(1, 2000, 1000), (20, 0, 10_000)] {
        let mut world = crowd(DATAGRAMS, 1, 40, Choice::InOrder);
        for (loss, milliseconds) in [(0.0, 3000), (0.6, 10_000), (0.0, after_ms)] {
            world.net.lines[0].impairment.loss = loss;
            world.run(milliseconds);
        }
        join(&mut world, joiners, &[VWAP]);
        world.run(25_000);
        assert_well(&world);
        let wait = world.users[40..].iter().map(|user| user.queries[0].first_wait()).max();
        assert!(wait < Some(ms(most_ms)), "the door stays shut for {joiners}: {wait:?}");
    }
}

/// A proxy looks like one party that feigns its losses, so only its own updates are merged.
#[test]
fn a_relay_slows_down_for_a_proxys_full_link() {
    for others in [6, 7] {
        let mut world = started(DATAGRAMS, 1);
        join(&mut world, others, &[VWAP]);
        // TCP acknowledges each update.
        let packets = if DATAGRAMS { 1.0 } else { 2.0 };
        let link = world.net.add_link(Link::queueing(Unit::Packets, 6000.0 * packets, ms(20)));
        for _ in 0..100 {
            let user = world.join(&[VWAP]);
            (world.net.accesses[user].shares_address, world.net.accesses[user].link) = (true, Some(link));
            world.run(50);
        }
        world.run(5000);
        world.net.links[link].rate = 700.0 * packets;
        world.run(5000);
        let before = world.relays[0].stats().bundles;
        world.run(5000);
        assert_safe(&world);
        let sent = (world.relays[0].stats().bundles - before) / 5 - 10 * others as u64;
        assert!(sent < 700, "it has not slowed down beside {others}: {sent} updates a second");
    }
}

#[test]
fn a_busy_relay_sends_its_subscribers_away_in_turn() {
    let mut world = loaded_among(2, 0.7);
    world.run(5000);
    world.drain(0);
    world.run(3000);
    assert!((30..90).contains(&world.relays[0].stats().leases), "{:?}", world.relays[0].stats());
    world.run(6000);
    assert_eq!(world.relays[0].stats().leases, 0);
    assert_well(&world);
    assert!(never_stale(&world));
}

#[test]
fn a_stall_of_a_relay_that_says_it_is_busy_sends_nobody_to_the_standby() {
    let mut world = loaded_among(2, 0.5);
    for _ in 0..20 {
        world.relays[0].processor.cores *= 0.964;
        world.run(500);
    }
    let (before, now) = (world.relays[1].stats().admitted, world.now());
    assert!(world.relays[0].stats().merging > 0.0 && before < 10, "{:?}", world.relays[0].stats());
    world.relays[0].processor.stall(ms(300), now);
    world.run(3000);
    assert_safe(&world);
    assert!(longest_wait(&world) > ms(300), "the stall hit nothing");
    assert_eq!(world.relays[1].stats().admitted, before);
}

#[test]
fn five_missed_seconds_are_proven_at_once_and_not_from_history() {
    let mut world = started(DATAGRAMS, 2);
    world.join(&[EVERY_SECOND; 3]);
    world.run(3000);
    world.kill(0);
    world.set_activity(0, Activity::Stopped);
    world.run(5000);
    world.set_activity(0, Activity::Reading);
    world.run(1000);
    assert_well(&world);
    assert_eq!((world.users[0].relay(), world.relays[1].stats().pieces), (Some(1), 0));
}
