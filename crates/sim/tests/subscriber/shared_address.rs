//! Subscribers at one address, as in an office or behind a web server.

use tickproof_core::QueryId;
use tickproof_sim::judge::assert_current;
use tickproof_sim::{World, ms};

use crate::support::*;

fn join_there(world: &mut World) -> usize {
    let user = world.join(&[VWAP]);
    world.net.accesses[user].shares_address = true;
    world.run(230);
    user
}

/// So many share a line on which a queue has just grown.
fn on_a_bad_line(datagrams: bool, count: usize) -> World {
    let mut world = started(datagrams, 1);
    (0..count).for_each(|_| _ = join_there(&mut world));
    for one_way_ms in [0, 0, 0, 60, 80, 100, 120, 140] {
        delay(&mut world, 0, one_way_ms);
        world.run(1000);
    }
    world
}

#[test]
fn a_few_on_a_bad_line_keep_no_joiner_out() {
    for datagrams in [true, false] {
        let mut world = on_a_bad_line(datagrams, 6);
        let user = join_there(&mut world);
        world.run(3000);
        assert!(!world.users[user].results(0).is_empty(), "datagrams: {datagrams}");
    }
}

#[test]
fn a_crowds_trouble_is_forgotten_once_its_line_is_sound() {
    let mut world = on_a_bad_line(true, 60);
    assert!(world.relays[0].stats().is_shut);
    delay(&mut world, 0, 0);
    (1..60).for_each(|user| world.unsubscribe(user, QueryId(0)));
    world.run(7000);
    let user = join_there(&mut world);
    world.run(1000);
    assert_current(&world, user, 0);
}

#[test]
fn a_joiner_whom_the_crowds_trouble_keeps_out_is_told() {
    let mut world = on_a_bad_line(true, 60);
    let joiners = [true, false].map(|datagrams| {
        world.options.datagrams = datagrams;
        join_there(&mut world)
    });
    world.run(22_000);
    for user in joiners.map(|user| &world.users[user]) {
        assert!(user.results(0).is_empty() && user.was_refused_since(ms(0)), "{:?}", user.events);
    }
}
