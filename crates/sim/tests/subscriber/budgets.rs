//! Subscribers add few packets to a network that is in trouble, and still find room once there is some.

use tickproof_core::Refusal;
use tickproof_delivery::Choice;
use tickproof_sim::judge::{assert_safe, assert_well};
use tickproof_sim::{Activity, World, ms};

use super::DATAGRAMS;
use crate::support::*;

/// The most unprompted packets that any subscriber sends in so many milliseconds. All keep to 4 a second and 8 more.
fn packets(world: &mut World, milliseconds: u64) -> u64 {
    let before: Vec<_> = world.users.iter().map(|user| user.packets.count).collect();
    world.run(milliseconds);
    assert_eq!(world.users.iter().position(|user| user.packets.burst > 8.0), None);
    world.users.iter().zip(before).map(|(user, before)| user.packets.count - before).max().unwrap()
}

/// Joiners who have just come to relays that have no seat.
fn full_network(relays: usize) -> World {
    let mut world = started(DATAGRAMS, relays);
    world.options.choice = Choice::Spread;
    (0..relays).for_each(|relay| set_full(&mut world, relay, true));
    join(&mut world, 40, &[EVERY_SECOND]);
    world
}

#[test]
fn an_exchange_outage_opens_no_lease_and_ends_with_its_cause() {
    let mut world = crowd(DATAGRAMS, 6, 40, Choice::Spread);
    world.exchange.down = true;
    let before = admitted(&world);
    packets(&mut world, 20_000);
    let sent = packets(&mut world, 20_000);
    assert!(sent < 20, "{sent} packets");
    assert_eq!(admitted(&world), before);
    world.exchange.down = false;
    world.run(1500);
    assert_well(&world);
}

#[test]
#[ignore = "sweep"]
fn a_search_dies_down_while_every_relay_is_late() {
    let troubles: [fn(&mut World, usize, u64); 2] = [
        |world, relay, late| delay(world, relay, late / 2),
        |world, relay, late| world.conduct(relay).lag = ms(late),
    ];
    for trouble in troubles {
        let mut world = crowd(DATAGRAMS, 4, 100, Choice::Spread);
        (0..4).for_each(|relay| trouble(&mut world, relay, 1500));
        packets(&mut world, 30_000);
        let sent = packets(&mut world, 60_000);
        assert!(sent < 60, "{sent} packets in a minute");
        (0..4).for_each(|relay| trouble(&mut world, relay, 0));
        world.run(5000);
        assert_well(&world);
    }
}

#[test]
fn a_relay_that_is_steadily_far_is_not_asked_for_repairs() {
    let mut world = started(DATAGRAMS, 1);
    world.join(&[VWAP]);
    world.run(1500);
    delay(&mut world, 0, 220);
    world.run(30_000);
    assert_safe(&world);
    let stats = world.relays[0].stats();
    assert!(stats.repairs < 10 && stats.bundles > 280, "{stats:?}");
}

#[test]
fn the_refused_wait_cheaply_and_come_in_when_there_is_room() {
    let mut world = full_network(20);
    let sent = packets(&mut world, 60_000);
    assert!(sent < 40, "{sent} packets");
    (0..20).for_each(|relay| set_full(&mut world, relay, false));
    // A joiner's longest pause, which is 8 s and a quarter.
    world.run(10_300);
    assert_well(&world);
}

/// A joiner that meets full relays asks one in ten seconds at the least.
#[test]
fn the_one_relay_with_room_is_found_within_a_round_of_the_list() {
    let mut world = full_network(12);
    world.run(5000);
    set_full(&mut world, 7, false);
    world.run(120_000);
    assert_well(&world);
}

#[test]
fn a_long_list_is_gone_round_in_minutes() {
    let mut world = full_network(120);
    world.run(5000);
    set_full(&mut world, 7, false);
    world.run(if DATAGRAMS { 180_000 } else { 330_000 });
    assert_well(&world);
}

#[test]
fn a_subscriber_with_results_to_lose_finds_room_within_eight_seconds() {
    let mut world = started(DATAGRAMS, 20);
    world.join(&[VWAP]);
    world.run(1500);
    (1..20).for_each(|relay| set_full(&mut world, relay, true));
    world.kill(0);
    packets(&mut world, 60_000);
    assert!(packets(&mut world, 60_000) < 60);
    (1..20).for_each(|relay| set_full(&mut world, relay, false));
    world.run(8500);
    assert_well(&world);
}

#[test]
fn neither_dead_relays_nor_those_that_admit_and_refuse_keep_joiners_busy() {
    let troubles: [fn(&mut World, usize); 2] = [World::kill, |world, relay| {
        set_full(world, relay, false);
        refuse(world, [relay], Some((ANY, Refusal::Busy)));
    }];
    for trouble in troubles {
        let mut world = full_network(120);
        (0..20).for_each(|relay| trouble(&mut world, relay));
        packets(&mut world, 30_000);
        let sent = packets(&mut world, 60_000);
        assert!(sent < 60, "{sent} packets");
    }
}

/// Its process gets the processor only twice a second.
#[test]
fn a_machine_that_runs_its_timers_late_opens_fewer_connections() {
    let opened = |activity| {
        let mut world = crowd(false, 8, 40, Choice::Spread);
        freeze(&mut world, 0..8);
        for (activity, milliseconds) in [(activity, 499), (Activity::Reading, 1)].repeat(60) {
            (0..40).for_each(|user| world.set_activity(user, activity));
            world.run(milliseconds);
        }
        world.users.iter().map(|user| user.connections).sum::<usize>()
    };
    let [idle, busy] = [Activity::Reading, Activity::Stopped].map(opened);
    assert!(3 * busy < 2 * idle, "{busy} against {idle}");
}

/// A refusal that comes late must not give back what the budget has made up for since.
#[test]
fn connections_that_are_refused_slowly_allow_no_larger_burst() {
    let mut world = crowd(DATAGRAMS, 40, 100, Choice::Spread);
    for relay in 0..40 {
        delay(&mut world, relay, [0, 0, 0, 700][relay % 4]);
        world.kill(relay);
    }
    assert!(packets(&mut world, 60_000) > 60);
}
