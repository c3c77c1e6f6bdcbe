//! Which results of `ON CHANGE` a relay holds back, and which an application gets.

use rand::prelude::*;
use tickproof_core::evidence::{Bundle, Claim};
use tickproof_core::{Answer, Content, Epoch, Keyring, Query, Subscription};
use tickproof_forest::{Packing, Prover, Quiet, Stream};
use tickproof_session::{Cursor, LastChange, Overlap};

use crate::properties::for_drawn;
use crate::random;
use crate::world::World;

/// Serves a query as a relay does. Returns each result, with how many epochs it was held back.
fn serve(world: &World, query: &str, first: u64) -> Vec<(Answer, u64)> {
    let feed = *world.views[0].feed();
    let mut subscription = Subscription::new(&feed, &query.parse().unwrap(), Epoch(first)).unwrap();
    let mut stream = Stream::new(subscription.plan().clone(), subscription.cursor())
        .unwrap()
        .reading_quotes(first % 2 == 1);
    let (mut keyring, mut quiet, mut results) = (Keyring::new(feed, 0), Quiet::default(), Vec::new());
    for view in &world.views {
        if stream.due() >= view.end() || quiet.holds(view, &mut stream) {
            continue;
        }
        let (packing, mut bytes) = (Packing { budget_bytes: usize::MAX, delegation: true }, Vec::new());
        Prover::default().bundle(view, [(0, &mut stream)], packing, &mut bytes);
        for claim in Bundle::new(&bytes) {
            match claim.unwrap() {
                Claim::Update { anchor, update, .. } => {
                    for answer in subscription.accept(&mut keyring, &anchor, &update).unwrap() {
                        let held = view.end().0 - 1 - answer.epoch().0;
                        results.push((answer, held));
                    }
                }
                Claim::Delegation(delegation) => keyring.admit(&delegation).unwrap(),
                Claim::Time { .. } | Claim::Standing(_) => unreachable!(),
            }
        }
    }
    results
}

#[test]
#[ignore = "long"]
fn no_change_is_held_back_and_the_application_gets_just_the_changes() {
    let (mut unchanged, mut held_back) = (0, 0);
    let mut test = |rng: &mut StdRng, world: &World, queries: &[String]| {
        for query in queries {
            let what = query.split(" WINDOW").next().unwrap().split(" SINCE").next().unwrap();
            let (step, clause) =
                (rng.random_range(1..=2) * 100, ["WINDOW", "SINCE EACH"][rng.random_range(0..2)]);
            // The longer windows start before the epochs that a view remembers.
            let length = [200, 600, 3400, 11_600, 13_000].choose(rng).unwrap();
            let query = format!("{what} {clause} {length}ms EVERY {step}ms ON CHANGE");
            let (mut last, mut before, mut trades) = (LastChange::default(), None, Vec::new());
            for (answer, held) in serve(world, &query, rng.random_range(0..=world.last() / 2)) {
                let rows = match answer.content() {
                    Content::Rows(rows) => format!("{rows:?}"),
                    Content::Trades(change) => {
                        trades.drain(..change.expired as usize);
                        trades.extend(change.added.iter().map(|trade| trade.seq));
                        format!("{trades:?}")
                    }
                };
                let shown = Some((rows, answer.is_since().then_some(answer.start_ns()), answer.sources()));
                let differs = std::mem::replace(&mut before, shown.clone()) != shown;
                assert_eq!(last.is_new(&answer), differs, "epoch {}: {query}", answer.epoch());
                assert!(held <= if differs { 0 } else { 4 }, "epoch {}: {query}", answer.epoch());
                (unchanged, held_back) = (unchanged + u32::from(!differs), held_back + u32::from(held > 0));
            }
        }
    };
    for_drawn(8, random::market_of_kinds, random::query_of_sessions, &mut test);
    for_drawn(8, random::market_of_kinds, random::query_of_kinds, &mut test);
    assert!(2 * held_back > unchanged, "{held_back} of {unchanged}");
}

#[test]
fn the_clause_comes_last_and_not_after_a_fixed_interval() {
    for (rest, advice) in [
        ("WINDOW 1s ON", "expected ON CHANGE"),
        ("WINDOW 1s ON CHANGE EVERY 1s", "ON CHANGE comes last"),
        ("DURING '2027-01-05T13:00:00Z' TO '2027-01-05T14:00:00Z' ON CHANGE", "has one result"),
    ] {
        let error = format!("SELECT count FROM trades {rest}").parse::<Query>().unwrap_err();
        assert!(error.message.contains(advice), "{error}");
    }
}

#[test]
fn a_window_that_begins_anew_after_results_that_were_held_back_repeats_its_trades() {
    let (feed, query) = (random::feed(), "SELECT * FROM trades WINDOW 5m ON CHANGE");
    let world = World::new(&[0, 1, 2].map(|epoch| crate::rig::trade(&feed, Epoch(epoch), 1)), 20);
    let mut cursor = Cursor::new(&feed, &[query]).unwrap();
    cursor.pass(0, &serve(&world, query, 5)[0].0);
    assert_eq!(cursor.overlap(0, &serve(&world, query, 15)[0].0), Some(Overlap { repeated: 3, expired: 0 }));
}
