//! Long, lossy and narrow lines, and machines that fail. Delays are in milliseconds from an epoch's signing.

use tickproof_core::{MS, SECOND};
use tickproof_feed::sender::Line;

use crate::net::{Conditions, FAR};
use crate::world::{USUAL_BYTES, World};

const LINE: u64 = 250_000_000;

/// Each seed with whole epochs, and with bodies ahead of their heads.
fn worlds(conditions: Conditions) -> impl Iterator<Item = World> {
    [None, Some(10 * MS)].into_iter().flat_map(move |ahead| {
        (0..3).map(move |seed| {
            let mut world = World::new(seed, 3, LINE, 6, conditions);
            world.ahead = ahead;
            world
        })
    })
}

#[test]
#[ignore = "long"]
fn a_body_that_goes_ahead_leaves_only_the_distance_to_wait_for_and_is_not_sent_again() {
    let mut world = World::new(1, 3, LINE, 6, FAR);
    (world.ahead, world.epoch_bytes) = (Some(30 * MS), 3 * USUAL_BYTES);
    world.run(6 * SECOND);
    let [late] = world.delays(1, [0.99]);
    assert!(late <= 23 && world.copies() < 1.12, "{late} {}", world.copies());
    assert!(world.sites.iter().all(|site| site.bodies + 1 >= site.delays.len()));
}

#[test]
#[ignore = "long"]
fn a_far_site_waits_for_no_repair_and_costs_little_more_than_one_copy() {
    for (round_trip, loss) in [(40, 0.0005), (40, 0.005), (120, 0.0)] {
        for mut world in worlds(Conditions { round_trip: round_trip * MS, loss, ..FAR }) {
            world.run(10 * SECOND);
            let [longest] = world.delays(0, [1.0]);
            assert!(longest <= round_trip / 2 + 10 && world.copies() < 1.12, "{longest} {}", world.copies());
            assert!(world.machines.iter().all(|machine| machine.sender.followers() == 2));
        }
    }
}

#[test]
fn an_upstream_that_is_not_followed_costs_a_site_little_more_than_each_head() {
    let mut world = World::new(1, 2, LINE, 1, FAR);
    world.run(2 * SECOND);
    let before = world.machines[1].sent_bytes;
    world.run(10 * SECOND);
    let each = (world.machines[1].sent_bytes - before) / 100;
    assert!((180..240).contains(&each), "{each}");
}

#[test]
#[ignore = "long"]
fn a_burst_is_on_time() {
    for mut world in worlds(FAR) {
        world.run(3 * SECOND);
        world.epoch_bytes *= 3;
        world.run(3 * SECOND);
        let [longest] = world.delays(0, [1.0]);
        assert!(longest <= 45, "{longest}");
    }
}

#[test]
#[ignore = "long"]
fn a_bad_line_never_leaves_a_site_behind() {
    let bad = [
        Conditions { loss: 0.05, ..FAR },
        Conditions { outage: (50 * MS, 730 * MS), ..FAR },
        Conditions { longest_datagram: 0, ..FAR },
        Conditions { longest_datagram: 1200, ..FAR },
    ];
    for (conditions, mut world) in bad.into_iter().flat_map(|bad| worlds(bad).map(move |world| (bad, world)))
    {
        world.run(15 * SECOND);
        let [usual, late] = world.delays(0, [0.5, 0.99]);
        assert!(
            usual <= 100 && late <= 350 && world.copies() < 1.5,
            "{conditions:?}: {usual} {late} {}",
            world.copies()
        );
    }
}

#[test]
#[ignore = "long"]
fn random_loss_is_not_taken_for_a_full_queue() {
    for mut world in worlds(Conditions { loss: 0.05, ..FAR }) {
        world.run(15 * SECOND);
        let [usual] = world.delays(50, [0.5]);
        assert!(usual <= 45, "{usual}");
    }
}

#[test]
fn a_path_that_starts_to_drop_long_datagrams_trips_the_breaker_once_and_is_used_again_when_it_mends() {
    let mut world = World::new(1, 1, LINE, 1, FAR);
    world.run(2 * SECOND);
    world.sites[0].conditions.longest_datagram = 1200;
    world.run(9 * SECOND);
    let tripped = world.machines[0].sender.stats;
    assert!(tripped.trips == 1 && tripped.streamed > 80, "{tripped:?}");
    world.sites[0].conditions = FAR;
    world.run(SECOND);
    let streamed = world.machines[0].sender.stats.streamed;
    world.run(2 * SECOND);
    assert_eq!(world.machines[0].sender.stats.streamed, streamed);
    world.delays(0, []);
}

#[test]
#[ignore = "long"]
fn a_line_narrower_than_the_burst_recovers_after_it() {
    for queue in [5 * MS, 200 * MS] {
        for mut world in worlds(Conditions { bytes_per_s: 2.0 * 10.0 * USUAL_BYTES as f64, queue, ..FAR }) {
            world.run(5 * SECOND);
            world.epoch_bytes = 3 * USUAL_BYTES;
            world.run(3 * SECOND);
            world.epoch_bytes = USUAL_BYTES;
            // What the line could not carry takes it 4.6 s at least, headers included.
            world.run(12 * SECOND);
            let first = world.exchange.epochs.len();
            world.run(4 * SECOND);
            let [late] = world.delays(first, [0.99]);
            assert!(late <= 250, "{queue}: {late}");
        }
    }
}

#[test]
#[ignore = "long"]
fn a_machine_that_dies_or_freezes_at_any_moment_delays_its_sites_briefly() {
    for (seed, dies) in (0..12).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::new(seed, 3, LINE, 6, FAR);
        world.run(2 * SECOND + [seed as i64 * MS, seed as i64 * 8 * MS][seed as usize % 2]);
        if dies {
            world.kill(0)
        } else {
            world.machines[0].frozen = true
        }
        world.run(SECOND);
        let [longest] = world.delays(0, [1.0]);
        assert!((30..=260).contains(&longest) || dies && longest < 30, "{seed} {dies}: {longest}");
        assert_eq!([1, 2].map(|machine| world.machines[machine].sender.followers()), [3, 3]);
    }
}

#[test]
#[ignore = "long"]
fn sites_leave_a_slow_machine_and_return_once_it_keeps_up() {
    for mut world in worlds(FAR) {
        world.run(2 * SECOND);
        world.machines[1].lag = 400 * MS;
        world.run(6 * SECOND);
        assert_eq!(world.machines[1].sender.followers(), 0);
        world.machines[1].lag = 0;
        world.run(3 * SECOND);
        assert_eq!(world.machines[1].sender.followers(), 2);
        let [longest] = world.delays(0, [1.0]);
        assert!(longest <= 140, "{longest}");
    }
}

#[test]
#[ignore = "long"]
fn machines_that_stall_by_turns_cost_a_round_trip_and_each_keeps_its_own_sites() {
    for mut world in worlds(Conditions { round_trip: 2 * MS, loss: 0.0, ..FAR }) {
        world.run(2 * SECOND + 50 * MS);
        for machine in [0, 1].repeat(4) {
            world.machines[machine].frozen = true;
            world.run(200 * MS);
            world.thaw(machine);
            world.run(2300 * MS);
            assert!(world.machines.iter().all(|machine| machine.sender.followers() == 2));
        }
        let [longest] = world.delays(0, [1.0]);
        assert!(longest <= 30, "{longest}");
    }
}

#[test]
#[ignore = "long"]
fn sites_that_have_crowded_one_machine_go_home_while_they_are_still_behind() {
    // After the longer freeze the machines hear of the newest epoch first, and so never hold those before it.
    for (frozen_ms, recovery_ms) in [(1950, 1000), (2000, 3000)] {
        let mut world = World::new(1, 4, LINE, 24, FAR);
        world.machines.iter_mut().for_each(|machine| machine.line = Line::new(None));
        world.run(2 * SECOND);
        world.machines[1..].iter_mut().for_each(|machine| machine.frozen = true);
        world.run(frozen_ms * MS);
        assert!(world.sites.iter().any(|site| site.delays.len() + 3 < world.exchange.epochs.len()));
        (1..4).for_each(|machine| world.thaw(machine));
        world.run(recovery_ms * MS);
        let first = world.exchange.epochs.len();
        world.run(SECOND);
        let [longest] = world.delays(first, [1.0]);
        assert!(longest <= 45, "{frozen_ms}: {longest}");
        assert!(world.machines.iter().all(|machine| machine.sender.followers() == 6));
    }
}

#[test]
#[ignore = "long"]
fn the_operators_line_is_full_for_five_seconds() {
    for seed in 0..3 {
        let mut world = World::new(seed, 3, 25_000_000, 12, FAR);
        world.run(3 * SECOND);
        world.machines.iter_mut().for_each(|machine| machine.bytes_per_s /= 6.0);
        world.run(5 * SECOND);
        assert!(world.sites.iter().any(|site| site.delays.len() + 10 < world.exchange.epochs.len()));
        world.machines.iter_mut().for_each(|machine| machine.bytes_per_s *= 6.0);
        world.run(4 * SECOND);
        let first = world.exchange.epochs.len();
        world.run(3 * SECOND);
        let [late] = world.delays(first, [0.99]);
        assert!(late <= 200, "{late}");
    }
}

#[test]
fn a_pause_of_every_machine_moves_nobody_and_a_long_one_is_made_up_by_calls() {
    for pause in [SECOND, 9 * SECOND] {
        let mut world = World::new(1, 1, LINE, 2, FAR);
        world.run(2 * SECOND);
        world.machines[0].frozen = true;
        let moves = world.moves();
        world.run(pause);
        assert_eq!(world.moves(), moves);
        world.thaw(0);
        world.run(3 * SECOND);
        let [longest] = world.delays(world.exchange.epochs.len() - 5, [1.0]);
        assert!(longest <= 30, "{longest}");
    }
}
