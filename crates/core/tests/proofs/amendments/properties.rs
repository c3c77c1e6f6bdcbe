//! Random markets, amendments and queries against the oracle, by every route that a result can take.

use std::sync::Arc;

use rand::prelude::*;
use tickproof_core::{Epoch, Query};
use tickproof_forest::{Packing, Prover, Room};

use super::receipt;
use crate::bundles::{serve_at_random, serve_in_groups, share_equal_streams};
use crate::properties::{Seed, reopen_and_restore};
use crate::world::{World, bundle, offer_bundle, take_bundles};
use crate::{computed, ladders, prefixes, random};

pub fn for_amended(count: u64, mut test: impl FnMut(&mut StdRng, &World, &[String])) {
    for seed in random::seeds(count).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let epochs = *[130, 200, 300, 600].choose(rng).unwrap();
        let trades = match seed.0 % 5 {
            0 | 1 => random::market(rng, epochs),
            2 | 3 => random::market_of_kinds(rng, epochs),
            _ => ladders::market(rng, epochs, true),
        };
        let (amends, stints) =
            (random::amendments(rng, &trades, 1..epochs), random::stints(rng, 0..seed.0 % 2 * 9));
        let mut queries = Vec::from_iter((0..30).map(|_| random::query_of_amendments(rng, &trades, epochs)));
        let computed = [computed::query, prefixes::query]
            .repeat(5)
            .into_iter()
            .map(|draw| draw(rng, &trades, epochs).replace("FROM trades", "FROM amended_trades"));
        queries.extend(computed);
        // Relays lag here by any amount, and an update from before the stint would rightly be ignored.
        let stints = &Vec::from_iter(stints.first().map(|stint| 0..stint.end));
        test(
            rng,
            &World::with_amendments(random::feed(), &trades, epochs, 0, &[(1, 0)], stints, &amends),
            &queries,
        );
    }
}

#[test]
fn live_and_late_subscribers_get_the_same_exact_results() {
    let (mut told, mut renewed, mut restarts) = (0, 0, 0);
    for_amended(10, |rng, world, queries| {
        for query in queries {
            let mut live = world.subscribe(query, rng.random_range(0..=world.last()));
            let mut late = live.clone();
            live.follow(world.last()).assert_exact();
            assert!(late.catch_up(world.last()).answers == live.answers, "{query}");
            told += live.answers.iter().filter(|answer| answer.tells_of_amendments()).count();
            renewed += usize::from(live.restarts == 0 && live.subscription.cursor().first > live.first);
            restarts += live.restarts;
        }
    });
    assert!(told > 100 && renewed > 10 && restarts > 10, "{told} {renewed} {restarts}");
}

#[test]
fn any_relay_carries_on_wherever_another_cut_its_updates() {
    for_amended(10, |rng, world, queries| {
        for query in queries {
            let mut client = world.subscribe(query, rng.random_range(0..=world.last()));
            while client.subscription.due().0 <= world.last() {
                let cut =
                    client.subscription.cursor().known.0 + *[1, 1, 2, 5, 17, 32, 75].choose(rng).unwrap();
                let least = *[cut - 1, client.subscription.due().0].choose(rng).unwrap();
                let head = (least + *[0, 0, 1, 50].choose(rng).unwrap()).min(world.last());
                client.take_one(&world.views[head as usize], Some(Epoch(cut)));
                if rng.random_bool(0.3) {
                    client.fail_over();
                }
            }
            client.assert_exact();
        }
    });
}

#[test]
fn results_are_exact_from_bundles_with_failovers_and_budgets() {
    for_amended(10, serve_in_groups);
}

#[test]
fn a_disturbed_window_that_is_too_large_for_one_update_is_asked_for_again() {
    let mut restarts = 0;
    for_amended(5, |rng, world, queries| {
        for query in queries {
            let (mut clients, keyring) =
                ([world.subscribe(query, rng.random_range(0..99))], &mut world.keyring());
            let piece_bytes = if clients[0].may_get_tables() { usize::MAX / 2 } else { 600 };
            let prover = &mut Prover::with_room(Room { piece_bytes, lane_bytes: 200, ..Room::default() });
            for view in world.views.iter().step_by(rng.random_range(1..50)) {
                while clients[0].subscription.due() < view.end() {
                    let (mut out, packing) = (Vec::new(), Packing { budget_bytes: 900, delegation: false });
                    assert!(
                        prover.bundle(view, [(0, &mut clients[0].stream)], packing, &mut out).updates > 0
                    );
                    let (waits, before) = (clients[0].stream.due() == Epoch::MAX, clients[0].restarts);
                    assert_eq!(offer_bundle(&out, &mut clients, keyring), Ok(()), "{query}");
                    assert_eq!(waits, clients[0].restarts > before, "{query}");
                }
            }
            clients[0].assert_exact();
            restarts += if query.contains("SINCE") { 0 } else { clients[0].restarts };
        }
    });
    assert!(restarts > 20, "{restarts}");
}

#[test]
#[ignore = "long"]
fn streams_with_one_key_still_get_one_bundle() {
    for_amended(3, |rng, world, queries| _ = share_equal_streams(rng, world, queries));
}

#[test]
#[ignore = "long"]
fn shared_steps_cohorts_and_tables_change_no_result() {
    for_amended(3, |rng, world, queries| {
        let keyring = &mut world.keyring().sharing_tables(Arc::default());
        let crowd = queries.iter().cycle().take(8 * queries.len());
        let mut crowd =
            Vec::from_iter(crowd.map(|query| [world.subscribe(query, rng.random_range(0..8) * 10)]));
        for view in &world.views {
            view.share_steps();
            for client in &mut crowd {
                while client[0].subscription.due() < view.end() {
                    assert_eq!(offer_bundle(&bundle(view, client, usize::MAX), client, keyring), Ok(()));
                }
            }
        }
        crowd.iter().flatten().for_each(|client| client.assert_exact());
    });
}

#[test]
fn reopened_and_restored_forests_prove_the_same() {
    for_amended(5, reopen_and_restore);
}

#[test]
fn a_receipt_is_exact_as_of_any_later_time() {
    for_amended(10, |rng, world, queries| {
        for query in queries.iter().filter(|query| query.contains("amended_trades")) {
            let mut edges = [(); 3].map(|()| rng.random_range(0..=world.last()));
            edges.sort_unstable();
            let (start, end, as_of) = (edges[0], edges[1] + 1, edges[2] + 1);
            let as_of = *[as_of, end.max(as_of / 32 * 32), end.max((as_of / 32 * 32).max(1) - 1)]
                .choose(rng)
                .unwrap();
            let what = &query[..query.rfind(" WINDOW").or(query.rfind(" SINCE")).unwrap()];
            let (text, for_oracle) = receipt(world, what, [start, end, as_of]);
            let mut clients = [world.subscribe(&text, end - 1)];
            clients[0].stream = clients[0].stream.clone().until(Epoch(end));
            if as_of > 1 {
                assert_eq!(bundle(&world.views[as_of as usize - 2], &mut clients, 700), b"");
            }
            let (view, keyring) =
                (&world.views[rng.random_range(as_of - 1..=world.last()) as usize], &mut world.keyring());
            while clients[0].answers.is_empty() {
                let bundle = bundle(view, &mut clients, 700);
                assert!(!bundle.is_empty() && offer_bundle(&bundle, &mut clients, keyring).is_ok(), "{text}");
            }
            world.oracle.assert_exact(&for_oracle, &clients[0].answers);
        }
    });
}

#[test]
fn trades_from_before_an_upgrade_can_be_amended() {
    for seed in random::seeds(3).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let trades = random::market(rng, 260);
        let amends = random::amendments(rng, &trades, 97..260);
        let world = World::with_amendments(random::feed(), &trades, 260, 96, &[(1, 0)], &[], &amends);
        let board = "SELECT symbol, high, close FROM trades GROUP BY symbol WINDOW 9s EVERY 300ms".to_owned();
        for query in Vec::from_iter((0..30).map(|_| random::query(rng, &trades, 260)).chain([board])) {
            let query = query.replace("FROM trades", "FROM amended_trades");
            let mut clients = [world.subscribe(&query, rng.random_range(50..150))];
            take_bundles(&world.views[96], &mut clients, 700);
            serve_at_random(rng, &mut clients, 96);
        }
    }
}

#[test]
fn each_part_of_an_interval_is_exact_as_of_its_own_end_or_of_one_later_time() {
    for_amended(6, |rng, world, queries| {
        for query in queries.iter().filter(|query| query.contains("amended_trades")) {
            let (step, parts) = (*[1, 7, 32, 40].choose(rng).unwrap(), rng.random_range(2..=3));
            let end = rng.random_range(step * parts..=world.last());
            let as_of = rng.random_range(end..=world.last());
            let [start_ns, end_ns, as_of_ns] =
                [end - step * parts, end, as_of].map(|it| world.feed.start_ns(Epoch(it)));
            let time = jiff::Timestamp::from_nanosecond(as_of_ns.into()).unwrap();
            let what = &query[..query.rfind(" WINDOW").or(query.rfind(" SINCE")).unwrap()];
            for rest in [String::new(), format!("AS OF '{time}'")] {
                let text =
                    Query::over(&format!("{what} EVERY {step}00ms {rest}"), start_ns, end_ns).unwrap().text;
                let mut client = world.subscribe(&text, end - step * (parts - 1) - 1);
                while client.answers.len() < parts as usize {
                    let cut = (client.subscription.cursor().known.0 + rng.random_range(1..70)).min(end);
                    client.fail_over();
                    let head = rng.random_range(as_of - 1..=world.last());
                    assert!(client.take_one(&world.views[head as usize], Some(Epoch(cut))), "{text}");
                }
                world.oracle.assert_exact(&text, &client.answers);
            }
        }
    });
}
