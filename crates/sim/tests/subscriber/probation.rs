//! By datagram, neither a standby nor a new home can make a failover slower by what it says or does.

use std::time::Duration;

use tickproof_delivery::Choice;
use tickproof_liar::Mode;
use tickproof_sim::judge::assert_well;
use tickproof_sim::{World, ms};

use crate::support::*;

/// Relay 0 is everybody's home, and relay 1 the standby.
fn with_standbys() -> World {
    let mut world = crowd(true, 3, 40, Choice::InOrder);
    world.run(5000);
    world
}

fn longest_wait_afterwards(mut world: World) -> Duration {
    world.run(3000);
    assert_well(&world);
    assert!(world.users.iter().all(|user| user.relay() == Some(2)));
    longest_wait(&world)
}

#[test]
fn a_standby_that_gives_a_place_in_its_queue_costs_no_more_time_than_a_silent_one() {
    let [queued, silent] = [0..1, 0..2].map(|frozen| {
        let mut world = with_standbys();
        world.conduct(1).lie = Some(Mode::Queue);
        freeze(&mut world, frozen);
        longest_wait_afterwards(world)
    });
    assert!(queued <= silent && silent < ms(350), "{queued:?} against {silent:?}");
}

#[test]
fn a_new_home_that_grows_slow_and_then_lies_is_left_as_soon_as_the_first() {
    let mut world = with_standbys();
    freeze(&mut world, [0]);
    world.run(1300);
    assert!(world.users.iter().all(|user| user.relay() == Some(1)));
    for step in 1..=20 {
        delay(&mut world, 1, 20 * step);
        world.run(200);
    }
    world.conduct(1).lie = Some(Mode::Garbage);
    let longest = longest_wait_afterwards(world);
    assert!(longest < ms(350), "{longest:?}");
}
