//! Genuine proofs of nearly the right thing. Whatever a subscriber takes of them must leave it exact.

use rand::prelude::*;
use tickproof_core::evidence::{Bundle, Claim, Evidence, Method, SharedPaths, Update};
use tickproof_core::{Cursor, Epoch, Price};
use tickproof_forest::{Prover, Stream};

use crate::history::{EPOCHS, FIRST, QUERIES, history};
use crate::properties::for_markets;
use crate::world::{Client, World, bundle, offer_bundle, take_bundles, update};

/// Offers the update that an honest relay would send to `query` from a cursor near the client's, under its label.
fn offer_cousin(rng: &mut StdRng, client: &mut Client<'_>, query: &str) -> Option<bool> {
    let (world, ours) = (client.world, client.subscription.cursor());
    let first = Epoch((ours.first.0 + *[4, 4, 4, 4, 0, 3, 5, 40].choose(rng)?).checked_sub(4)?);
    let theirs = Cursor { first, held: rng.random_bool(0.7), ..ours };
    let mut stream = Stream::new(world.subscribe(query, 0).subscription.plan().clone(), theirs).ok()?;
    let head = (client.subscription.due().0 + *[0, 0, 0, 1, 2, 33].choose(rng)?).min(world.last());
    let mut frame = Vec::new();
    Prover::default().advance(&world.views[head as usize], &mut stream, 0, &mut frame).ok()?.then_some(())?;
    let mut offered = Update { from: ours.known, ..update(&frame) };
    match rng.random_range(0..8) {
        0 => offered.to = Epoch(offered.to.0 + 1),
        1 => offered.to = Epoch(offered.to.0 - 1),
        2 => offered.to = client.subscription.due().next(),
        3 => offered.method = *[Method::Trees, Method::Held, Method::Table].choose(rng)?,
        _ => {}
    }
    Some(client.offer(head, &offered).is_ok())
}

#[test]
#[ignore = "long"]
fn whatever_is_taken_from_another_query_or_cursor_is_exact() {
    let mut outcomes = [0; 2];
    for_markets(6, |rng, world, queries| {
        let split = |query: &str| {
            let (what, when) = query.split_at(query.rfind(" WINDOW ").unwrap());
            let (select, rest) = what.split_at(what.find(" FROM ").unwrap());
            [select, rest, when].map(str::to_owned)
        };
        for query in queries {
            let mut client = world.subscribe(query, rng.random_range(0..=world.last()));
            for _ in 0..40 {
                let (mut parts, part) = (split(query), rng.random_range(0..3));
                parts[part] = split(queries.choose(rng).unwrap())[part].clone();
                let cousins =
                    [parts.concat(), query.clone(), format!("SELECT count FROM trades{}", parts[2])];
                for cousin in cousins.iter().filter(|text| text.parse::<tickproof_core::Query>().is_ok()) {
                    offer_cousin(rng, &mut client, cousin)
                        .inspect(|taken| outcomes[usize::from(*taken)] += 1);
                }
                client.fail_over();
                client.take_one(&world.views[client.subscription.due().0.min(world.last()) as usize], None);
            }
            client.catch_up(world.last()).assert_exact();
        }
    });
    assert!(outcomes.iter().all(|count| *count > 100), "{outcomes:?}");
}

#[test]
fn shared_paths_prove_no_lane_of_another_history() {
    let mut doctored = history();
    doctored.iter_mut().for_each(|trade| trade.price = Price(trade.price.0 + 1));
    let worlds = [history(), doctored].map(|trades| World::new(&trades, EPOCHS));
    // Fewer queries would go under signed nodes.
    let subscribe =
        |world| [2, 4, 10, 2, 4, 10, 2, 4, 10].map(|query| World::subscribe(world, QUERIES[query], FIRST));
    let [genuine, lie] = worlds
        .each_ref()
        .map(|world| bundle(&world.views[FIRST as usize], &mut subscribe(world), usize::MAX));
    let claims = |bundle| {
        Bundle::new(bundle).map(|claim| match claim {
            Ok(Claim::Update { anchor, update, .. }) => (anchor, update),
            other => panic!("{other:?}"),
        })
    };
    let is_taken =
        |bytes: &[u8]| offer_bundle(bytes, &mut subscribe(&worlds[0]), &mut worlds[0].keyring()).is_ok();
    assert!(is_taken(&genuine));

    for ((anchor, _), (false_anchor, update)) in claims(&genuine).zip(claims(&lie)) {
        // The genuine paths, and then the false paths under the genuine head.
        let (mut under_genuine, mut false_frame, mut under_false) = (Vec::new(), Vec::new(), Vec::new());
        anchor.encode(&mut under_genuine);
        false_anchor.encode(&mut false_frame);
        let signature = false_anchor.head().unwrap().signature;
        let paths =
            &false_frame[false_frame.windows(64).position(|bytes| bytes == signature).unwrap() + 64..];
        assert!(!paths.is_empty());
        SharedPaths::put(anchor.head().unwrap(), paths, &mut under_false);
        for mut bytes in [under_genuine, under_false] {
            Evidence::Update(update).encode(&mut bytes);
            assert!(!is_taken(&bytes));
        }
    }
}

#[test]
fn each_kind_of_window_refuses_the_methods_of_the_others() {
    let world = World::new(&history(), EPOCHS);
    for (query, other) in QUERIES.iter().flat_map(|query| QUERIES.iter().map(move |other| (query, other))) {
        let mut client = world.subscribe(query, FIRST);
        let frame = world.subscribe(other, FIRST).peek(&world.views[FIRST as usize]).unwrap();
        if client.offer(FIRST, &update(&frame)).is_ok() {
            assert!(
                update(&frame).method != Method::Table || client.subscription.plan().uses_table(),
                "{query}"
            );
            client.fail_over();
            let mut clients = [client];
            take_bundles(&world.views[FIRST as usize + 9], &mut clients, usize::MAX);
            clients[0].assert_exact();
        }
    }
}
