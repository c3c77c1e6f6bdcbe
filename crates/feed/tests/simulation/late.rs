//! Machines that get an epoch late now and then. Each world has a twin whose sites can only stay at home.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tickproof_core::{Epoch, MS, Nanos, SECOND};
use tickproof_feed::sender::Line;
use tickproof_feed::wire::{Receipt, Request};

use crate::net::{Conditions, FAR};
use crate::world::{EPOCH, World};

/// A compressed epoch at 400,000 trades a second in 1,000 symbols.
const BYTES: usize = 227_000;
/// Epochs before any is late.
const WARM_UP: usize = 20;

#[derive(Clone, Copy)]
struct Case {
    machines: usize,
    epochs: usize,
    epoch_bytes: usize,
    conditions: Conditions,
    /// Whether all sites but the first follow every machine, and claim heavy loss.
    rivals: bool,
    /// The chance that a machine gets an epoch late, and by how many milliseconds.
    late: (f64, [Nanos; 2]),
}

/// Five sites to a machine, whose line carries 100 MB/s and is not stated.
fn run(seed: u64, case: Case, stays: bool) -> World {
    let (sites, new) = (5 * case.machines, if case.rivals { World::with_rogues } else { World::new });
    let (mut world, mut random) =
        (new(seed, case.machines, 100_000_000, sites, case.conditions), StdRng::seed_from_u64(!seed));
    world.machines.iter_mut().for_each(|machine| (machine.line, machine.queue) = (Line::new(None), 50 * MS));
    (world.ahead, world.epoch_bytes) = (Some(10 * MS), BYTES);
    if stays {
        world.keep_at_home();
    }
    world.run(SECOND - EPOCH / 2);
    for epoch in 0..WARM_UP + case.epochs {
        for (site, machine) in (1..sites).flat_map(|site| (0..case.machines).map(move |it| (site, it))) {
            if case.rivals {
                let through = 100 * (epoch as u64 + 1);
                world.say(site, machine, &Request::Receipt(Receipt { received: through / 4 * 3, through }));
                if epoch % 20 == 0 {
                    world.say(site, machine, &Request::Follow(Epoch(epoch as u64)..Epoch::MAX));
                }
            }
        }
        if epoch >= WARM_UP {
            world.epoch_bytes = case.epoch_bytes;
            let (chance, [least, most]) = case.late;
            for machine in &mut world.machines {
                let until = world.now + EPOCH / 2 + random.random_range(least..=most) * MS;
                machine.held_until =
                    machine.held_until.max(if random.random_bool(chance) { until } else { 0 });
            }
        }
        world.run(EPOCH);
    }
    world.run(5 * EPOCH);
    world
}

const STALLS: Case = Case {
    machines: 3,
    epochs: 40,
    epoch_bytes: BYTES,
    // So that the twins differ in nothing else.
    conditions: Conditions { loss: 0.0, ..FAR },
    rivals: false,
    late: (0.06, [60, 160]),
};

/// The most milliseconds by which an epoch came earlier than in the twin. It fails if any came later.
fn gain(seed: u64, case: Case) -> Nanos {
    let [stayed, asked] = [true, false].map(|stays| run(seed, case, stays));
    asked.delays(0, []);
    let sites = stayed.sites.iter().zip(&asked.sites);
    let epochs = sites.flat_map(|(stayed, asked)| stayed.delays.iter().zip(&asked.delays).skip(WARM_UP));
    let gains = Vec::from_iter(epochs.map(|(stayed, asked)| (stayed - asked) / MS));
    // A machine's own delay is drawn anew in each world, and so is when its timers fire.
    assert!(gains.iter().all(|gain| *gain >= -3), "{:?}", gains.iter().min());
    assert!(asked.sites[0].receiver.stats.hedges > 0, "no epoch was late");
    gains.into_iter().max().unwrap()
}

#[test]
#[ignore = "long"]
fn in_a_burst_asking_a_second_machine_makes_some_epochs_earlier_and_none_later() {
    assert!(gain(1, Case { epoch_bytes: 3 * BYTES, ..STALLS }) >= 20);
}

#[test]
fn nor_is_one_later_when_rivals_take_all_that_the_second_can_spare() {
    gain(1, Case { rivals: true, ..STALLS });
}

#[test]
#[ignore = "long"]
fn a_late_epoch_costs_its_site_two_more_copies_at_most() {
    let [calm, late] =
        [0.0, STALLS.late.0].map(|chance| run(1, Case { late: (chance, [130; 2]), ..STALLS }, false));
    let hedges: u64 = late.sites.iter().map(|site| site.receiver.stats.hedges).sum();
    let extra =
        (late.copies() / calm.copies() - 1.0) * (late.sites.len() * late.exchange.epochs.len()) as f64;
    assert!(hedges > 0 && extra <= 2.0 * hedges as f64, "{extra} {hedges}");
}

#[test]
fn a_machine_that_is_steadily_late_is_left_even_if_a_request_to_another_would_be_later_still() {
    for lag in [55, 70, 85, 100, 150] {
        let mut world = World::new(1, 3, 250_000_000, 3, FAR);
        world.run(2 * SECOND);
        world.machines[0].lag = lag * MS;
        world.run(3 * SECOND);
        let [longest] = world.delays(20, [1.0]);
        assert!(longest <= 30 && world.machines[0].sender.followers() == 0, "{lag}: {longest}");
    }
}

#[test]
fn a_frozen_machine_costs_a_site_little_more_than_one_round_trip_however_far_it_is() {
    for round_trip in [40, 120] {
        let mut world = World::new(1, 3, 250_000_000, 6, Conditions { round_trip: round_trip * MS, ..FAR });
        world.run(3 * SECOND + EPOCH / 2);
        world.machines[0].frozen = true;
        world.run(2 * SECOND);
        let [longest] = world.delays(0, [1.0]);
        assert!(longest <= round_trip / 2 + round_trip + 65, "{longest}");
    }
}
