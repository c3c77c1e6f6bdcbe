//! A filtered board that is sent its steps ahead gets the same results, and has little left to read when one is due.

use std::collections::BTreeSet;

use rand::prelude::*;
use tickproof_core::evidence::{Bundle, Claim, Update};
use tickproof_core::proof::ahead::Form;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Keyring, QueryId, Rejection, Start, Verifier};
use tickproof_forest::{Packing, Prover, View};

use crate::amendments::for_amended;
use crate::history::trades;
use crate::rig::{Exchange, User, end};
use crate::world::{Client, World, bundle, offer_bundle};

const BOARD: &str =
    "SELECT symbol, volume, high FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 25s EVERY 10s";
const FIRST: u64 = 259;

/// Each of so many symbols trades in every epoch.
fn busy(symbols: u64) -> World {
    let lines = (0..570u64).flat_map(|epoch| {
        (0..symbols).map(move |n| {
            format!(
                "{epoch} S{n} {} {} {}",
                90 + (epoch + n) % 9,
                1 + epoch % 4,
                ["buy", "sell"][(epoch + n) as usize % 3 / 2]
            )
        })
    });
    World::new(&trades(&Vec::from_iter(lines)), 570)
}

fn only_update(bundle: &[u8]) -> Option<Update<'_>> {
    Bundle::new(bundle).last().map(|claim| match claim.unwrap() {
        Claim::Update { update, .. } => update,
        _ => panic!("no update"),
    })
}

/// Takes all that a relay sends from `view`, and returns the first byte and the length of each proof.
#[track_caller]
fn serve(client: &mut Client<'_>, view: &View, budget_bytes: usize) -> Vec<(u8, usize)> {
    let (mut proofs, keyring) = (Vec::new(), &mut client.world.keyring());
    loop {
        let (mut out, packing) = (Vec::new(), Packing { budget_bytes, delegation: false });
        client.stream.send_ahead();
        assert_eq!(
            Prover::default().bundle_once(view, (0, &mut client.stream), packing, &mut out).failed,
            []
        );
        let Some(Update { proof, .. }) = only_update(&out) else { return proofs };
        proofs.push((proof[0], proof.len()));
        assert_eq!(offer_bundle(&out, std::slice::from_mut(client), keyring), Ok(()), "{}", client.query);
        assert_eq!(client.stream.cursor(), client.subscription.cursor(), "{}", client.query);
    }
}

#[test]
fn the_update_that_completes_a_result_holds_one_epoch() {
    let world = busy(20);
    let [mut usual, mut ahead] = [(); 2].map(|()| world.subscribe(BOARD, FIRST));
    usual.follow(world.last());
    for view in &world.views {
        let (results, proofs) = (ahead.answers.len(), serve(&mut ahead, view, usize::MAX));
        if results > 0 && ahead.answers.len() > results {
            let [(_, bytes)] = proofs[..] else { panic!("{proofs:?}") };
            assert!(bytes * 10 < usual.updates[results].1, "{bytes} of {:?}", usual.updates);
        }
    }
    assert_eq!((ahead.answers.len(), &ahead.answers), (4, &usual.answers));
    ahead.assert_exact();
}

#[test]
fn a_subscriber_who_lacks_the_early_edge_blames_nobody_and_one_who_has_it_takes_it_again() {
    let world = busy(3);
    let mut client = world.subscribe(BOARD, FIRST);
    client.catch_up(FIRST);
    let (mut other, before) = (client.clone(), &world.views[FIRST as usize + 99]);
    serve(&mut client, before, usize::MAX);
    other.take_one(before, Some(before.end()));

    let last = bundle(&world.views[FIRST as usize + 100], &mut [client.clone()], usize::MAX);
    let outcome = other.offer(FIRST + 100, &only_update(&last).unwrap());
    assert_eq!(outcome, Err(Rejection::OutOfPlace { expected: before.end(), got: before.end() }));
    for mut client in [client, other] {
        client.fail_over();
        client.catch_up(world.last()).assert_exact();
    }
}

#[test]
fn no_other_form_and_no_damage_leads_to_a_wrong_result() {
    let (world, mut rejected) = (busy(2), 0);
    let mut client = world.subscribe(BOARD, FIRST);
    client.catch_up(FIRST).stream.send_ahead();
    for head in FIRST + 1..=FIRST + 200 {
        let view = &world.views[head as usize];
        let honest = bundle(view, &mut [client.clone()], usize::MAX);
        let Some(update) = only_update(&honest) else { continue };
        let has_form = Form::ALL.iter().any(|form| form.byte() == Some(update.proof[0]));
        let rest = &update.proof[usize::from(has_form)..];
        let renamed = Form::ALL.map(|form| [form.byte().as_slice(), rest].concat());
        let damaged = (0..update.proof.len()).step_by(7).map(|at| {
            let mut proof = update.proof.to_vec();
            proof[at] ^= 1 << (at % 8);
            proof
        });
        for proof in renamed.into_iter().chain(damaged).filter(|proof| proof != update.proof) {
            let mut victim = client.clone();
            if victim.offer(head, &Update { proof: &proof, ..update }).is_ok() {
                victim.fail_over();
                victim.catch_up(world.last()).assert_exact();
            } else {
                rejected += 1;
            }
        }
        serve(&mut client, view, usize::MAX);
    }
    assert!(rejected > 2000 && client.subscription.due() == Epoch(FIRST + 300), "{rejected}");
}

#[test]
fn an_early_edge_serves_only_its_own_result() {
    let world = busy(2);
    let mut client = world.subscribe(BOARD, FIRST);
    world.views[..FIRST as usize + 100].iter().for_each(|view| _ = serve(&mut client, view, usize::MAX));
    client.fail_over();
    client.catch_up(FIRST + 100);
    let (mut other, before) = (client.clone(), &world.views[FIRST as usize + 199]);
    serve(&mut other, before, usize::MAX);
    client.take_one(before, Some(before.end()));

    let last = bundle(&world.views[FIRST as usize + 200], &mut [other], usize::MAX);
    let outcome = client.offer(FIRST + 200, &only_update(&last).unwrap());
    assert!(matches!(outcome, Err(Rejection::OutOfPlace { .. })), "{outcome:?}");
}

#[test]
fn results_are_the_same_with_amendments_kinds_shared_bundles_and_failovers() {
    let mut first_bytes = BTreeSet::new();
    for_amended(5, |rng, world, drawn| {
        let mut board = || {
            let mut pick = |all: &[&'static str]| *all.choose(rng).unwrap();
            format!(
                "SELECT symbol, {} FROM {} WHERE {} GROUP BY symbol {}",
                pick(&["volume", "vwap, count", "open, high, low, close"]),
                pick(&["trades", "amended_trades"]),
                pick(&["side = 'buy'", "side = 'sell'", "side = 'buy' AND qty >= 2", "price > 10"]),
                pick(&[
                    "WINDOW 20s EVERY 10s",
                    "WINDOW 13s EVERY 700ms",
                    "WINDOW 3s EVERY 9s",
                    "WINDOW 8s",
                    "SINCE EACH 20s EVERY 5s"
                ]),
            )
        };
        let boards = Vec::from_iter((0..12).map(|_| board()));
        for query in boards.iter().chain(drawn) {
            let mut usual = world.subscribe(query, rng.random_range(0..=world.last() / 2));
            if !usual.subscription.plan().may_go_ahead() {
                continue;
            }
            let mut clients = [usual.clone(), usual.clone()];
            for view in &world.views {
                for (client, often) in clients.iter_mut().zip([0.9, 0.1]) {
                    if rng.random_bool(0.02) {
                        client.fail_over();
                    } else if rng.random_bool(often) {
                        let proofs = serve(client, view, *[500, usize::MAX].choose(rng).unwrap());
                        first_bytes.extend(proofs.into_iter().map(|(byte, _)| byte));
                    }
                }
            }
            usual.follow(world.last()).assert_exact();
            for client in &mut clients {
                assert!(client.catch_up(world.last()).answers == usual.answers, "{query}");
            }
        }
    });
    let by_market = Form::ALL.iter().filter(|form| form.by_market).flat_map(|form| form.byte());
    assert!(first_bytes.is_superset(&by_market.collect()), "{first_bytes:?}");
}

const ALIGNED: &str =
    "SELECT symbol, count FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 3s EVERY 10s ALIGNED";

/// One who joins so many `epochs` before an aligned result, and the epoch of that result.
fn joining(epochs: u64, records: bool) -> (Exchange, User, QueryId, u64) {
    let mut exchange = Exchange::new(0);
    let plan = Plan::new(&exchange.feed, &ALIGNED.parse().unwrap()).unwrap();
    let Epoch(first) = plan.align(Epoch(200));
    exchange.run(first - epochs);
    let verifier = Verifier::new(Keyring::new(exchange.feed, 0), [9; 32], records);
    let mut user = User { verifier, now: end(first - epochs - 1), ..User::new(&exchange) };
    let query = user.subscribe(ALIGNED, Start::Now);
    user.renew(&mut exchange, end(0));
    (exchange, user, query, first)
}

#[test]
fn an_aligned_board_takes_a_running_start_which_its_application_does_not_see() {
    for (epochs, records, runs) in
        [(50, false, true), (99, false, true), (5, false, false), (0, false, false), (50, true, false)]
    {
        let (mut exchange, mut user, query, first) = joining(epochs, records);
        let progress = user.verifier.progress(query).unwrap();
        assert_eq!(
            (progress.due.0, progress.cursor.first.0),
            (first, if runs { first - 100 } else { first })
        );
        exchange.run(epochs);
        for head in first - epochs..=first {
            user.now = end(head);
            user.verifier.handle_timeout(user.now);
            user.hear(&exchange, query, head);
        }
        assert_eq!(user.told(), format!("started@{first} {first}"));
    }
}

#[test]
fn a_rollback_during_a_running_start_rewrites_nothing() {
    let (exchange, mut user, query, first) = joining(50, false);
    user.hear(&exchange, query, first - 50);
    let mut other = Exchange::new(first - 120);
    (other.price, other.resumed) = (2, Some(Epoch(first - 10)));
    other.run(121);
    user.now = end(first);
    (0..3).for_each(|_| _ = user.hear(&other, query, first));
    assert_eq!(user.told(), format!("started@{first} {first}"));
}

/// Its short updates are proven by the market's one lane, which has less room than all of the symbols' together.
#[test]
#[ignore = "long"]
fn a_board_of_a_wide_market_that_has_missed_a_step_gets_updates_that_verify() {
    let listed = (0..140_000).map(|n| format!("0 S{n} 1 1 sell"));
    let busy = (32..61)
        .flat_map(|epoch| (0..35_000).map(move |n| format!("{epoch} S{} 1 1 buy", 4 * n + epoch % 4)));
    let world = World::new(&trades(&Vec::from_iter(listed.chain(busy))), 62);
    let mut client = world.subscribe(
        "SELECT symbol, count FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 3s EVERY 3s",
        31,
    );
    serve(client.catch_up(31), &world.views[61], usize::MAX);
    assert_eq!(client.answers.len(), 2);
    client.assert_exact();
}
