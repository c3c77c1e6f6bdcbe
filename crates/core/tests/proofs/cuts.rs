//! Wherever a relay runs out of room, its update verifies, is the one that it would have made for that end, and leaves a
//! cursor from which any relay goes on.

use std::collections::BTreeSet;

use rand::prelude::*;
use tickproof_core::Epoch;
use tickproof_core::evidence::{Bundle, Claim};
use tickproof_forest::{PAGE_EPOCHS, Packing, Prover, Room, SignedEpoch, View};

use crate::ladders::market;
use crate::properties::Seed;
use crate::random;
use crate::world::{Client, World, offer_bundle, update};

const EPOCHS: u64 = 11 * PAGE_EPOCHS + 5;
/// More than any update here takes.
const AMPLE_BYTES: usize = 1 << 18;

/// One lane, several, the market's, every lane and then the market's, and every lane throughout.
const SELECTIONS: [&str; 9] = [
    "count, volume FROM trades WHERE qty > 1.25",
    "high, close, vwap FROM trades WHERE symbol = 'A' AND qty >= 1.3125",
    "count, vwap FROM trades WHERE symbol IN ('A', 'B') AND qty < 2.625",
    "symbol, low, volume FROM trades WHERE qty > 1.25 GROUP BY symbol",
    "symbol, count FROM trades WHERE side = 'buy' GROUP BY symbol",
    "count, vwap FROM trades WHERE price > -9 AND qty > 1.25",
    "* FROM trades WHERE qty > 30.25",
    "open, high, volume FROM trades WHERE symbol = 'A'",
    "open, close FROM trades WHERE symbol IN ('A', 'B')",
];
/// Windows and steps in epochs. A step that holds whole pages lets their ladders be climbed.
const LENGTHS: [(u64, u64); 4] = [(100, 100), (256, 64), (40, 96), (70, 7)];

/// What runs out.
#[derive(Clone, Copy, Debug)]
enum Limit {
    Lane,
    Update,
}

/// Takes one bundle that was proven with so many `bytes` of room, and returns where its first update ends.
fn take(client: &mut Client<'_>, view: &View, limit: Limit, bytes: usize) -> u64 {
    let (room, budget_bytes) = match limit {
        Limit::Lane => (Room { lane_bytes: bytes, ..Room::default() }, bytes),
        Limit::Update => (Room { update_bytes: bytes, ..Room::default() }, AMPLE_BYTES),
    };
    let (mut before, mut bundle) = (client.stream.clone(), Vec::new());
    let packing = Packing { budget_bytes, delegation: false };
    let packed = Prover::with_room(room).bundle(view, [(0, &mut client.stream)], packing, &mut bundle);
    let place = format!("{limit:?} of {bytes} B from {:?}: {}", before.cursor(), client.query);
    let keyring = &mut client.world.keyring();
    assert_eq!(offer_bundle(&bundle, std::slice::from_mut(client), keyring), Ok(()), "{place}");
    assert_eq!(client.stream.cursor(), client.subscription.cursor(), "{place}");

    let Some(Ok(Claim::Update { anchor, update: sent, .. })) = Bundle::new(&bundle).next() else {
        panic!("no update: {place}")
    };
    if packed.updates == 1 && anchor.epoch().next() == view.end() {
        let mut frame = Vec::new();
        assert!(Prover::default().advance_to(view, &mut before, 0, sent.to, &mut frame).unwrap());
        assert!(update(&frame).proof == sent.proof, "{place}");
    }
    sent.to.0
}

/// Has the next update end at each edge where room can run out, and returns how many there are.
fn sweep(client: &Client<'_>, view: &View, limit: Limit) -> usize {
    let mut uncut = client.clone();
    uncut.take_all(view);
    uncut.assert_exact();
    let mut ends = BTreeSet::new();
    let mut end_with = |bytes: usize| {
        let mut cut = client.clone();
        let end = take(&mut cut, view, limit, bytes);
        if ends.insert(end) {
            cut.fail_over();
            cut.take_all(view);
            assert!(cut.answers == uncut.answers, "after a cut at {end}: {}", client.query);
        }
        (bytes, end)
    };
    let mut spans = vec![[0, AMPLE_BYTES].map(&mut end_with)];
    while let Some([low, high]) = spans.pop() {
        if low.1 + 1 < high.1 && low.0 + 1 < high.0 {
            let middle = end_with(low.0.midpoint(high.0));
            spans.extend([[low, middle], [middle, high]]);
        }
    }
    ends.len()
}

/// The newest view without its signed cut, so that a bundle's paths lead to the head, as those of one update do.
fn under_heads(world: &World) -> View {
    let keyring = &mut world.keyring();
    world.views.iter().fold(world.views[0].at(None, keyring).unwrap(), |view, next| {
        let signed = SignedEpoch { cut: None, ..SignedEpoch::clone(next.latest().unwrap()) };
        view.follow(signed.into(), keyring).unwrap()
    })
}

fn sweep_all(limit: Limit) -> usize {
    let mut cuts = 0;
    for seed in random::seeds(1).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let world = World::new(&market(rng, EPOCHS, true), EPOCHS);
        let view = &under_heads(&world);
        for (selection, (window, step)) in
            SELECTIONS.iter().flat_map(|it| LENGTHS.map(|lengths| (it, lengths)))
        {
            let query = format!("SELECT {selection} WINDOW {window}00ms EVERY {step}00ms");
            let first = world.last() - rng.random_range(100..150);
            let mut client = world.subscribe(&query, first);
            // In a first window, from a result whose lanes are held, and from between two results.
            cuts += sweep(&client, view, limit);
            cuts += sweep(client.catch_up(first), view, limit);
            client.take_one(view, Some(Epoch(first + rng.random_range(2..step))));
            cuts += sweep(&client, view, limit);
        }
    }
    cuts
}

#[test]
fn an_update_verifies_wherever_a_lane_runs_out_of_room() {
    let cuts = sweep_all(Limit::Lane);
    assert!(cuts > 2000, "{cuts}");
}

#[test]
#[ignore = "long"]
fn and_wherever_the_whole_update_does() {
    let cuts = sweep_all(Limit::Update);
    assert!(cuts > 300, "{cuts}");
}
