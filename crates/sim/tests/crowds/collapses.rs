//! Troubles that once outlasted their cause. With the seeds that are named here, release 0.2.0 takes 29 s or never recovers.

use tickproof_sim::cases::passing::{Aftermath, aftermath};
use tickproof_sim::cases::tipping::{self, Jolt, Short};
use tickproof_sim::cases::{Crowd, Limit, Setup};
use tickproof_sim::net::Paths;
use tickproof_sim::{in_parallel, ms};

fn setup(limit: Limit, relays: usize, subscribers: usize, load: f64, seed: u64) -> Setup {
    Setup { paths: Paths::Far, datagrams: true, limit, relays, subscribers, load, symbols: 200, seed }
}

fn is_within(Aftermath { recovery, refused, stuck, burst }: Aftermath, most_ms: u64) -> bool {
    recovery <= ms(most_ms) && stuck + refused == 0 && burst <= 8.0
}

#[test]
fn the_searches_of_those_behind_a_deep_queue_let_it_drain() {
    let runs = [Jolt::Cut(300), Jolt::Cut(5000)].map(|jolt| [400, crate::seed()].map(|seed| (jolt, seed)));
    in_parallel(runs.concat(), |(jolt, seed)| {
        let aftermath = tipping::jolt(setup(Limit::None, 60, 900, 0.6, seed), Short::Ninth(600), jolt);
        assert!(is_within(aftermath, 17_000), "{jolt:?}, seed {seed}: {aftermath:?}");
    });
}

/// The same leases lose the end of every burst. Suspicion of them returns after 10 s, so the run goes on past that.
#[test]
fn a_policer_cannot_hide_its_losses_from_the_survivors_of_a_dead_site() {
    in_parallel([401, 406, 411, 101, crate::seed()], |seed| {
        let mut crowd = Crowd::settle(setup(Limit::Policer, 4, 1600, 0.375, seed));
        (0..2).for_each(|relay| crowd.world.switch_off(relay));
        let everyone = crowd.settled();
        let aftermath = aftermath(&mut crowd, everyone);
        assert!(is_within(aftermath, 6000), "seed {seed}: {aftermath:?}");
        let later = crowd.waits(20_000);
        assert!(later.is_normal(), "seed {seed}, late: {:.3?}", later.late_by_second());
    });
}
