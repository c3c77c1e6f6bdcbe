//! Listed relays that ask for all that they may.

use tickproof_core::{Epoch, MS, SECOND};
use tickproof_feed::sender::{Line, Rank};
use tickproof_feed::wire::{Receipt, Request};

use crate::net::FAR;
use crate::world::{World, key};

/// The longest delay of one site among 59 rivals, on lines that are just enough for honest ones.
fn beside(told: bool, mut rival: impl FnMut(Epoch, u64) -> Vec<Request>) -> (i64, f64) {
    let mut world = World::with_rogues(1, 6, 60_000_000, 60, FAR);
    if !told {
        world.machines.iter_mut().for_each(|machine| {
            // Nothing keeps the first class to the line's rate, so an epoch waits in the line's own queue.
            (machine.line, machine.queue) = (Line::new(None), 50 * MS);
        });
    }
    for turn in 1..=150 {
        let newest = Epoch(world.exchange.epochs.len().saturating_sub(1) as u64);
        for (site, machine) in (1..60).flat_map(|site| (0..2).map(move |machine| (site, machine))) {
            let home = site % 6 == machine;
            rival(newest, if home { turn } else { turn + 1000 })
                .iter()
                .for_each(|request| world.say(site, machine, request));
        }
        world.run(SECOND / 50);
    }
    world.run(50 * MS);
    (world.delays(0, [1.0])[0], world.copies())
}

fn receipt(turn: u64, of_a_hundred: u64) -> Request {
    Request::Receipt(Receipt { received: turn * of_a_hundred, through: turn * 100 })
}

#[test]
fn whatever_rivals_ask_or_claim_a_site_is_as_early() {
    is_as_early(true);
}

#[test]
fn so_it_is_where_the_machines_are_not_told_what_their_lines_carry() {
    is_as_early(false);
}

fn is_as_early(told: bool) {
    let follow = |turn| (turn == 1).then_some(Request::Follow(Epoch(0)..Epoch::MAX));
    let (honest, usual_copies) =
        beside(told, |_, turn| [receipt(turn, 100)].into_iter().chain(follow(turn)).collect());
    let greedy: [&dyn Fn(Epoch, u64) -> Vec<Request>; 4] = [
        // They follow every machine, and claim heavy loss.
        &|_, turn| [receipt(turn, 75)].into_iter().chain(follow(turn % 1000)).collect(),
        // They ask for each epoch again and again.
        &|newest, turn| {
            [receipt(turn, 100), Request::Repair(newest.into(), u32::MAX)]
                .into_iter()
                .chain(follow(turn % 1000))
                .collect()
        },
        // They keep starting over.
        &|newest, turn| {
            vec![receipt(turn, 100), Request::Follow(Epoch(newest.0.saturating_sub(turn % 3))..Epoch::MAX)]
        },
        // They take the stream.
        &|newest, turn| {
            Vec::from_iter(
                (turn % 10 == 0).then_some(Request::Follow(Epoch(newest.0.saturating_sub(5))..Epoch::MAX)),
            )
        },
    ];
    for (index, rival) in greedy.into_iter().enumerate() {
        let (longest, copies) = beside(told, rival);
        assert!(copies > 1.5 * usual_copies, "{index}: the rivals took only {copies} copies");
        assert!(longest <= honest + 10, "{index}: {longest} ms against {honest}");
    }
}

#[test]
fn a_site_that_has_fallen_behind_catches_up_among_rivals() {
    let mut world = World::with_rogues(1, 1, 12_000_000, 40, FAR);
    // Two of them are at home there too.
    (3..40).for_each(|site| world.machines[0].sender.set_rank(key(site), Rank::Listed));
    for turn in 1..=120 {
        let cut_off = (20..23).contains(&turn);
        world.sites[0].conditions.outage = (i64::from(cut_off) * (turn as i64 + 1) * 100 * MS, 100 * SECOND);
        for site in 1..40 {
            world.say(site, 0, &receipt(turn, 100));
            if turn == 1 {
                world.say(site, 0, &Request::Follow(Epoch(0)..Epoch::MAX));
            }
        }
        world.run(100 * MS);
    }
    let delays = &world.sites[0].delays;
    assert!(delays.len() + 2 >= world.exchange.epochs.len(), "{delays:?}");
    assert!(
        delays.iter().any(|delay| *delay > 300 * MS) && delays.iter().all(|delay| *delay < SECOND),
        "{delays:?}"
    );
}
