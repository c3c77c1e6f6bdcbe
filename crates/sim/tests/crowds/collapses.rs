//! Troubles that once outlasted their cause.

use tickproof_sim::cases::passing::aftermath;
use tickproof_sim::cases::tipping::{self, Jolt, Short};
use tickproof_sim::cases::{Crowd, Limit, Setup};
use tickproof_sim::net::Paths;
use tickproof_sim::{in_parallel, ms};

fn setup(limit: Limit, relays: usize, subscribers: usize, load: f64, seed: u64) -> Setup {
    Setup { paths: Paths::Far, datagrams: true, limit, relays, subscribers, load, symbols: 200, seed }
}

#[test]
fn the_searches_of_those_behind_a_deep_queue_let_it_drain() {
    in_parallel([Jolt::Cut(300), Jolt::Cut(5000)], |jolt| {
        let aftermath =
            tipping::jolt(setup(Limit::None, 60, 900, 0.6, crate::seed()), Short::Ninth(600), jolt);
        assert!(
            aftermath.recovery <= ms(25_000) && aftermath.stuck + aftermath.refused == 0,
            "{jolt:?}: {aftermath:?}"
        );
    });
}

/// With seed 101 the same leases lose the end of every burst.
#[test]
fn a_policer_cannot_hide_its_losses_from_the_survivors_of_a_dead_site() {
    in_parallel([101, crate::seed()], |seed| {
        let mut crowd = Crowd::settle(setup(Limit::Policer, 4, 1600, 0.375, seed));
        (0..2).for_each(|relay| crowd.world.switch_off(relay));
        let everyone = crowd.settled();
        let aftermath = aftermath(&mut crowd, everyone);
        assert!(
            aftermath.recovery <= ms(6000) && aftermath.stuck + aftermath.refused == 0,
            "seed {seed}: {aftermath:?}"
        );
    });
}
