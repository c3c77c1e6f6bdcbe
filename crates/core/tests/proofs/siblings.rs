//! Paths that refer to the siblings of the last ones, on a market where most symbols lie idle.

use rand::prelude::*;
use tickproof_core::codec::{Put, Reader};
use tickproof_core::evidence::{Anchor, Bundle, Claim, Update};
use tickproof_core::merkle::{MAX_PATH_STEPS, pair, read_paths};
use tickproof_core::{Digest, Rejection};

use crate::bundles::serve_at_random;
use crate::damage::damaged;
use crate::history::trades;
use crate::world::{Client, World, bundle, offer_bundle, take_bundles, update};

const EPOCHS: u64 = 80;
const ONE: &str = "SELECT close, vwap FROM trades WHERE symbol = 'Q150' WINDOW 1s";
const ALERT: &str = "SELECT * FROM trades WHERE symbol = 'Q150' AND price < 1 WINDOW 1s";
const LIST: &str =
    "SELECT symbol, close FROM trades WHERE symbol IN ('A', 'Q150', 'Q20', 'Q61x') GROUP BY symbol WINDOW 1s";

/// Two hundred symbols of which one trades now and then, and a late listing. With `busy` trades an epoch there is a cut.
fn world(busy: u64) -> World {
    let lines = (0..EPOCHS).flat_map(|epoch| {
        let quiet = (0..200).filter(move |n| epoch == 0 || (epoch % 3 == 0 && *n == epoch * 7 % 200));
        let names = quiet.map(|n| format!("Q{n}")).chain((epoch == 50).then(|| "Q61a".to_owned()));
        names
            .chain((0..busy).map(|_| "A".to_owned()))
            .map(move |name| format!("{epoch} {name} {} 2", 5 + epoch))
    });
    World::new(&trades(&Vec::from_iter(lines)), EPOCHS)
}

/// A subscriber who has followed its first results, and is due that of epoch 41.
fn settled<'a>(world: &'a World, query: &'a str) -> [Client<'a>; 1] {
    let mut clients = [world.subscribe(query, 38)];
    (38..=40).for_each(|head| _ = take_bundles(&world.views[head], &mut clients, usize::MAX));
    clients
}

#[test]
#[ignore = "long"]
fn an_idle_lane_takes_no_digest_that_has_not_changed_at_any_relay() {
    // Under the cut none has. Under the head, those over the busy lanes and over the tables have.
    for (busy, most_bytes) in [(1500, 110), (1, 250)] {
        let world = world(busy);
        for query in [ONE, ALERT] {
            let mut clients = settled(&world, query);
            let own = bundle(&world.views[41], &mut clients.clone(), usize::MAX);
            assert!(
                own.len() <= most_bytes && clients[0].subscription.cursor().siblings > 3,
                "{}",
                own.len()
            );
            clients[0].fail_over();
            assert_eq!(bundle(&world.views[41], &mut clients, usize::MAX), own);
        }
    }
}

#[test]
#[ignore = "long"]
fn results_are_exact_as_places_anchors_and_listings_change() {
    for (world, seed) in
        [world(1500), world(1)].iter().flat_map(|world| (0..20).map(move |seed| (world, seed)))
    {
        let rng = &mut StdRng::seed_from_u64(seed);
        let slow = format!("{LIST} EVERY 300ms");
        for queries in [&[ONE][..], &[ALERT], &[LIST], &[ONE, &slow]] {
            let mut clients = Vec::from_iter(queries.iter().map(|query| world.subscribe(query, 2 * seed)));
            let live = &world.views[..if seed % 2 == 0 { EPOCHS as usize - 9 } else { 0 }];
            live.iter().for_each(|view| _ = take_bundles(view, &mut clients, usize::MAX));
            serve_at_random(rng, &mut clients, live.len() as u64);
        }
    }
}

#[test]
#[ignore = "long"]
fn an_update_that_builds_on_another_anchors_siblings_is_out_of_place_and_no_lie() {
    let world = world(1500);
    let (mut under_cut, mut under_head) = (settled(&world, ONE), settled(&world, ONE));
    take_bundles(&world.views[41], &mut under_cut, usize::MAX);
    under_head[0].catch_up(41);
    let misfit = bundle(&world.views[42], &mut under_cut, usize::MAX);
    let outcome = offer_bundle(&misfit, &mut under_head, &mut world.keyring());
    assert!(matches!(outcome, Err(Rejection::OutOfPlace { .. })), "{outcome:?}");

    under_head[0].fail_over();
    assert_eq!(take_bundles(&world.views[42], &mut under_head, usize::MAX), misfit.len());
    under_head[0].assert_exact();
}

#[test]
#[ignore = "long"]
fn held_siblings_do_not_hide_a_trade_or_any_damage() {
    // Q94 trades in epoch 42.
    let (world, query) = (world(1500), ONE.replace("150", "94"));
    let mut clients = settled(&world, &query);
    let idle = bundle(&world.views[41], &mut clients, usize::MAX);
    let claim = |bundle| match Bundle::new(bundle).next() {
        Some(Ok(Claim::Update { anchor: anchor @ Anchor::Node(_), update, .. })) => (anchor, update),
        other => panic!("{other:?}"),
    };
    let ((anchor, genuine), keyring) = (claim(&idle), &mut world.keyring());
    for proof in damaged(genuine.proof, 8).filter(|proof| proof != genuine.proof) {
        let outcome = clients[0].subscription.accept(keyring, &anchor, &Update { proof: &proof, ..genuine });
        assert!(outcome.is_err(), "{proof:?} for {:?}", genuine.proof);
    }
    offer_bundle(&idle, &mut clients, keyring).unwrap();

    let traded = bundle(&world.views[42], &mut clients, usize::MAX);
    let (anchor, update) = claim(&traded);
    let lie = Update { proof: genuine.proof, ..update };
    assert_eq!(clients[0].subscription.accept(keyring, &anchor, &lie), Err(Rejection::WrongRoot));
    offer_bundle(&traded, &mut clients, keyring).unwrap();
    clients[0].assert_exact();
}

/// Or a liar could leave a subscriber with siblings that no honest relay expects.
#[test]
fn paths_open_no_pair_without_a_leaf_beneath_it() {
    let [leaf, left, right] = [1, 2, 3].map(|byte| Digest([byte; 32]));
    let held = [left, right, pair(&left, &right)];
    let read = |paths: &[u8]| read_paths(&mut Reader::new(paths), &[leaf], &held, |_| {}).ok();
    assert_eq!(read(&[2, 1, 0, 3, 3]), Some(pair(&leaf, &held[2])));
    assert_eq!(read(&[2, 1, 3, 3, 0]), Some(pair(&held[2], &leaf)));
    assert_eq!(read(&[3, 1, 0, 1, 1, 5, 2]), None);
    assert_eq!(read(&[2, 1, 0, 3, 4]), None);
}

#[test]
fn a_million_references_take_little_memory() {
    let world = world(1);
    let [mut client] = settled(&world, ONE);
    let frame = client.peek(&world.views[41]).unwrap();
    // The lane's form and what it builds on, then 2^20 nodes, of which the first is the leaf.
    let proof =
        [&update(&frame).proof[..3], &[0x80, 0x80, 0x40, 1, 0], &[3, 1].repeat((1 << 20) - 1)].concat();
    let lie = Update { proof: &proof, ..update(&frame) };
    let memory = allocation_counter::measure(|| {
        assert_eq!(client.offer(41, &lie), Err(Rejection::Shape("the paths are too long")))
    });
    assert!(memory.bytes_max < 64 << 10, "{memory:?}");
}

#[test]
fn nor_does_reading_them_all() {
    let [leaf, held] = [1, 2].map(|byte| Digest([byte; 32]));
    let (paths, mut shown) = ([&[0x80, 0x80, 0x40, 1, 0][..], &[3, 1].repeat((1 << 20) - 1)].concat(), 0);
    let memory = allocation_counter::measure(|| {
        read_paths(&mut Reader::new(&paths), &[leaf], &[held], |_| shown += 1).unwrap();
    });
    assert_eq!(shown, 1 << 20);
    assert!(memory.bytes_max < 64 << 10, "{memory:?}");
}

#[test]
fn as_many_references_as_one_leaf_may_have_are_read_in_little_memory() {
    let world = world(1);
    let [mut client] = settled(&world, ONE);
    let frame = client.peek(&world.views[41]).unwrap();
    for (nodes, why) in [
        (MAX_PATH_STEPS, Rejection::WrongRoot),
        (MAX_PATH_STEPS + 1, Rejection::Shape("the paths are too long")),
    ] {
        let mut proof = update(&frame).proof[..3].to_vec();
        proof.put_varint(nodes as u64);
        proof.extend([&[1, 0], &[3, 1].repeat(nodes - 1)[..]].concat());
        let lie = Update { proof: &proof, ..update(&frame) };
        let memory = allocation_counter::measure(|| assert_eq!(client.offer(41, &lie), Err(why)));
        assert!(memory.bytes_max < 64 << 10, "{memory:?}");
    }
}

#[test]
fn a_long_window_is_renewed_in_a_stint() {
    let world = World::stamped(&crate::history::trades(&["0 A 1 1", "4000 A 2 1"]), 4120);
    let mut client = world.subscribe("SELECT vwap FROM trades WHERE symbol = 'A' WINDOW 410s", 5);
    client.follow(world.last()).assert_exact();
    assert!(client.subscription.cursor().first > client.first);
}
