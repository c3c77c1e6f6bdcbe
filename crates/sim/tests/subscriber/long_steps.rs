//! A few subscribers with long steps make few marks, and their relay must not steer itself to a halt by those.

use tickproof_sim::judge::{assert_current, assert_well};
use tickproof_sim::{World, ms};

use super::DATAGRAMS;
use crate::support::*;

fn ten_with_step(seconds: u64) -> World {
    let mut world = busy_market(0);
    (world.options.datagrams, world.options.relays) = (DATAGRAMS, World::listed([0]));
    let board = format!(
        "SELECT symbol, close, volume FROM trades GROUP BY symbol WINDOW 10s EVERY {seconds}s ALIGNED"
    );
    join(&mut world, 10, &[&board]);
    world.run(3000 * seconds - 3200);
    world
}

#[test]
fn a_cut_leaves_no_trace() {
    for (step, cut_ms) in [(5, 600), (5, 5000), (10, 12_000)] {
        let mut world = ten_with_step(step);
        let usual = world.relays[0].stats().link.bytes_per_second;
        for (is_cut, milliseconds) in [(true, cut_ms), (false, 6000)] {
            world.net.accesses.iter_mut().for_each(|it| (it.cut_up, it.cut_down) = (is_cut, is_cut));
            world.run(milliseconds);
        }
        world.join(&[VWAP]);
        world.run(1000 * step);
        assert_well(&world);
        world.run(15_000);
        let rate = world.relays[0].stats().link.bytes_per_second;
        assert!(
            rate > usual / 2.0,
            "a step of {step} s and a cut of {cut_ms} ms leave {rate} bytes a second"
        );
    }
}

#[test]
fn nor_do_subscribers_who_vanish() {
    let mut world = ten_with_step(5);
    world.net.accesses.iter_mut().for_each(|it| (it.cut_up, it.cut_down) = (true, true));
    world.run(15_000);
    let user = world.join(&[TABLE]);
    world.run(3000);
    assert_current(&world, user, 0);
    assert!(world.users[user].queries[0].first_wait() < ms(2000));
}
