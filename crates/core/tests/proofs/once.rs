//! A bundle that is proven once serves each subscriber that is given it.

use std::sync::Barrier;

use tickproof_core::Epoch;
use tickproof_core::evidence::Bundle;
use tickproof_forest::{Packing, Prover};

use crate::history::{EPOCHS, FIRST, QUERIES, history};
use crate::properties::{for_drawn, for_markets};
use crate::random;
use crate::world::{Client, World, offer_bundle};

const BOARD: &str = QUERIES[13];

/// Gives the client numbered `id` a bundle from the view of `head`, and returns the epoch that signs it.
#[track_caller]
fn serve(clients: &mut [Client<'_>], id: usize, head: u64) -> Option<Epoch> {
    let (world, mut out) = (clients[id].world, Vec::new());
    let (view, packing) = (&world.views[head as usize], Packing { budget_bytes: 4000, delegation: false });
    let packed = Prover::default().bundle_once(view, (id as u32, &mut clients[id].stream), packing, &mut out);
    let mut keyring = world.keyring();
    keyring.admit(&view.latest().unwrap().delegation).unwrap();
    assert_eq!((offer_bundle(&out, clients, &mut keyring), packed.failed), (Ok(()), vec![]));
    assert_eq!(clients[id].stream.cursor(), clients[id].subscription.cursor(), "{}", clients[id].query);
    Bundle::new(&out).last().and_then(|claim| Some(claim.unwrap().place()?.head))
}

#[test]
fn a_later_asker_gets_the_first_ones_bundle_under_its_own_id_for_a_while() {
    let world = World::new(&history(), EPOCHS);
    let mut clients = [(); 3].map(|()| world.subscribe(BOARD, FIRST));
    assert_eq!(serve(&mut clients, 0, FIRST - 1), None);
    assert_eq!(serve(&mut clients, 0, FIRST), Some(Epoch(FIRST)));
    assert_eq!(serve(&mut clients, 1, FIRST + 3), Some(Epoch(FIRST)));
    assert_eq!(serve(&mut clients, 2, FIRST + 40), Some(Epoch(FIRST + 40)));
    clients.iter_mut().for_each(|client| client.follow(world.last()).assert_exact());
}

#[test]
fn none_is_given_under_a_newer_key_or_stint_or_from_an_earlier_view() {
    let (keys, stints) = ([(1, 0), (2, FIRST + 2)], [0..3, FIRST + 3..FIRST + 4]);
    let world = World::signed_by(random::feed(), &history(), EPOCHS, 0, &keys, &stints);
    for head in [FIRST + 1, FIRST, FIRST + 2, FIRST + 3] {
        assert_eq!(serve(&mut [world.subscribe(BOARD, FIRST)], 0, head), Some(Epoch(head)));
    }
}

#[test]
#[ignore = "long"]
fn subscribers_who_joined_apart_and_are_served_in_any_order_stay_exact() {
    use rand::prelude::*;
    let test = |rng: &mut StdRng, world: &World, queries: &[String]| {
        for query in queries {
            let (first, step) = (rng.random_range(0..=world.last() / 2), world.oracle.step(query).unwrap());
            let mut clients = [0, 0, 1, 3].map(|later| world.subscribe(query, first + later * step));
            for head in first..=world.last().min(first + 100) {
                (0..3).for_each(|_| _ = serve(&mut clients, rng.random_range(0..4), head));
            }
            clients.iter_mut().for_each(|client| client.catch_up(world.last()).assert_exact());
        }
    };
    for_markets(2, test);
    for_drawn(1, random::market_of_kinds, random::query_of_kinds, test);
    for_drawn(1, random::market_of_kinds, random::query_of_sessions, test);
}

#[test]
fn threads_that_ask_at_once_from_views_of_different_keys_and_stints_stay_exact() {
    const THREADS: u64 = 6;
    let (keys, stints) = ([(1, 0), (2, FIRST + 2)], [0..3, FIRST + 9..FIRST + 10]);
    let world = &World::signed_by(random::feed(), &history(), EPOCHS, 0, &keys, &stints);
    for query in QUERIES {
        let start = &Barrier::new(THREADS as usize);
        std::thread::scope(|scope| {
            for thread in 0..THREADS {
                scope.spawn(move || {
                    let mut clients = [world.subscribe(query, FIRST)];
                    start.wait();
                    (FIRST + thread / 2..FIRST + 40).for_each(|head| _ = serve(&mut clients, 0, head));
                    clients[0].catch_up(FIRST + 40).assert_exact();
                });
            }
        });
    }
}
