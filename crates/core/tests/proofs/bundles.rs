//! Bundles as relays send them: under a cut or with shared paths, replayed or merged, and cut to a budget.

use std::collections::HashSet;
use std::mem::discriminant;

use rand::prelude::*;
use tickproof_core::evidence::{Anchor, Bundle, Claim};

use crate::damage::damaged;
use crate::history::{EPOCHS, FIRST, QUERIES, busy_history};
use crate::properties::for_markets;
use crate::world::{Client, World, bundle, offer_bundle, take_bundles};

/// Serves one subscriber from views at random distances from `head` on, with failovers and budgets, and checks it.
/// Most subscribers read quotes, and some of their relays send none.
pub fn serve_at_random(rng: &mut StdRng, clients: &mut [Client<'_>], mut head: u64) {
    let (world, reads_quotes) = (clients[0].world, clients[0].first.0 % 3 < 2);
    clients.iter_mut().for_each(|client| client.read_quotes(reads_quotes));
    while head < world.last() {
        head = (head + *[1, 1, 1, 1, 2, 3, 9, 40, 130].choose(rng).unwrap()).min(world.last());
        if rng.random_bool(0.2) {
            clients.iter_mut().for_each(Client::fail_over);
            clients.iter_mut().for_each(|client| client.read_quotes(reads_quotes && head % 5 < 4));
        }
        take_bundles(&world.views[head as usize], clients, *[0, 700, 40_000].choose(rng).unwrap());
    }
    clients.iter().for_each(Client::assert_exact);
}

fn anchors(bundle: &[u8]) -> Vec<Anchor> {
    let anchor = |claim| if let Ok(Claim::Update { anchor, .. }) = claim { Some(anchor) } else { None };
    Bundle::new(bundle).filter_map(anchor).collect()
}

/// Deals the queries out to subscribers, one or several to each, and serves each at random.
pub fn serve_in_groups(rng: &mut StdRng, world: &World, queries: &[String]) {
    let mut rest = queries;
    while let Some(own) = rest.split_off(..*[1, 1, 2, 7].choose(rng).unwrap()) {
        let subscribe = |query| world.subscribe(query, rng.random_range(0..=world.last()));
        let mut clients = Vec::from_iter(own.iter().map(String::as_str).map(subscribe));
        serve_at_random(rng, &mut clients, 0);
    }
}

#[test]
#[ignore = "long"]
fn results_are_exact_from_bundles_of_one_query_or_several() {
    for_markets(24, serve_in_groups);
}

#[test]
#[ignore = "long"]
fn streams_with_one_key_get_one_bundle_and_end_up_alike() {
    let mut shared = 0;
    for_markets(8, |rng, world, queries| shared += share_equal_streams(rng, world, queries));
    assert!(shared > 1000, "{shared}");
}

/// Gives two subscribers of each query one bundle wherever their keys are equal, and returns how often that was.
pub fn share_equal_streams(rng: &mut StdRng, world: &World, queries: &[String]) -> usize {
    let mut shared = 0;
    for query in queries {
        let (first, step) = (rng.random_range(0..world.last() / 2), world.oracle.step(query).unwrap());
        let [mut early, mut late] = [first, first + step].map(|first| [world.subscribe(query, first)]);
        for view in &world.views {
            if early[0].stream.key() == late[0].stream.key() && early[0].stream.due() < view.end() {
                let bytes = bundle(view, &mut early, usize::MAX);
                assert_eq!(bundle(view, &mut late.clone(), usize::MAX), bytes, "{query}");
                late[0].stream.share(&early[0].stream);
                for own in [&mut early, &mut late] {
                    offer_bundle(&bytes, own, &mut world.keyring()).unwrap();
                }
                assert_eq!(late[0].stream.cursor(), late[0].subscription.cursor(), "{query}");
                shared += 1;
            }
            for own in [&mut early, &mut late] {
                take_bundles(view, own, usize::MAX);
            }
        }
        [early, late].iter().flatten().for_each(Client::assert_exact);
    }
    shared
}

#[test]
#[ignore = "long"]
fn every_byte_of_a_bundle_is_checked_under_each_kind_of_anchor() {
    let (world, mut kinds) = (World::new(&busy_history(), EPOCHS), HashSet::new());
    let sets: [&[usize]; 8] = [&[0], &[4], &[10], &[11], &[12], &[14], &[8], &[0, 2, 4, 6]];
    for (set, head) in sets.into_iter().flat_map(|set| [(set, 164), (set, 167)]) {
        let mut clients = Vec::from_iter(set.iter().map(|query| world.subscribe(QUERIES[*query], FIRST)));
        (FIRST..164).for_each(|head| _ = take_bundles(&world.views[head as usize], &mut clients, usize::MAX));
        let genuine = bundle(&world.views[head], &mut clients.clone(), usize::MAX);
        kinds.extend(anchors(&genuine).iter().map(discriminant));
        let keyring = &mut world.keyring();
        for bytes in damaged(&genuine, 1) {
            // What verifies before the damage is kept, and so must be true.
            let mut persuaded = clients.clone();
            _ = offer_bundle(&bytes, &mut persuaded, keyring);
            for (client, before) in persuaded.iter_mut().zip(&clients) {
                if client.updates.len() > before.updates.len() {
                    client.fail_over();
                    client.catch_up(170).assert_exact();
                }
            }
        }
    }
    assert_eq!(kinds.len(), 3);
}

#[test]
#[ignore = "long"]
fn a_signed_node_proves_no_other_lane_or_epoch() {
    let world = World::new(&busy_history(), EPOCHS);
    let proven = |symbol: &str, epoch: u64| {
        let query = format!("SELECT count FROM trades WHERE symbol = '{symbol}' WINDOW 1s");
        bundle(&world.views[epoch as usize], &mut [world.subscribe(&query, FIRST)], 0)
    };
    let (genuine, query) = (proven("B", FIRST), "SELECT count FROM trades WHERE symbol = 'B' WINDOW 1s");
    let Some(Ok(Claim::Update { anchor: Anchor::Node(node), update, .. })) = Bundle::new(&genuine).next()
    else {
        panic!("it is not under the cut")
    };
    let accepts = |anchor: &Anchor| {
        world.subscribe(query, FIRST).subscription.accept(&mut world.keyring(), anchor, &update).is_ok()
    };
    assert!(accepts(&Anchor::Node(node)));
    assert!(!accepts(&Anchor::Node(tickproof_core::SignedNode { epoch: node.epoch.next(), ..node })));
    for other in [proven("D", FIRST), proven("B", FIRST + 1)] {
        assert!(!accepts(&anchors(&other)[0]));
    }
    let mut client = [world.subscribe(query, FIRST)];
    assert!(offer_bundle(&proven("D", FIRST), &mut client, &mut world.keyring()).is_err());
}

#[test]
fn a_failover_or_a_catch_up_takes_no_more_bytes_than_the_updates_that_it_replaces() {
    let world = World::new(&busy_history(), EPOCHS);
    let queries = [
        "SELECT close, vwap FROM trades WHERE symbol = 'B' WINDOW 3s",
        "SELECT symbol, close, vwap FROM trades WHERE symbol IN ('A', 'B', 'D') GROUP BY symbol WINDOW 3s EVERY 1s",
        "SELECT symbol, open, high FROM trades WHERE symbol IN ('A', 'D') GROUP BY symbol WINDOW 3s EVERY 1s",
        "SELECT * FROM trades WHERE symbol = 'D' AND price < 1 WINDOW 3s",
        "SELECT vwap FROM trades WHERE symbol = 'D' AND qty >= 3 WINDOW 3s EVERY 1s",
    ];
    for (query, missed) in
        queries.into_iter().flat_map(|query| [10, 20, 50, 100].map(|missed| (query, missed)))
    {
        let mut live = [world.subscribe(query, 40)];
        let mut follow = |epochs: std::ops::RangeInclusive<usize>| {
            (
                world.views[epochs]
                    .iter()
                    .map(|view| take_bundles(view, &mut live, usize::MAX))
                    .sum::<usize>(),
                live.clone(),
            )
        };
        let ((_, mut behind), (replaced, _)) = (follow(40..=50), follow(51..=50 + missed));
        behind[0].fail_over();
        let bytes = take_bundles(&world.views[50 + missed], &mut behind, usize::MAX);
        assert!(bytes <= replaced, "{bytes} B for {replaced} B in {missed} epochs: {query}");
        behind[0].assert_exact();
    }
}

#[test]
#[ignore = "long"]
fn the_updates_of_a_bundle_account_for_each_of_its_bytes_once() {
    let world = World::new(&busy_history(), EPOCHS);
    let mut clients = [0, 2, 7].map(|query| world.subscribe(QUERIES[query], FIRST));
    let bundle = bundle(&world.views[FIRST as usize], &mut clients, usize::MAX);
    let bytes = |claim| if let Ok(Claim::Update { bytes, .. }) = claim { bytes } else { 0 };
    assert_eq!(Bundle::new(&bundle).count(), 3);
    assert_eq!(Bundle::new(&bundle).map(bytes).sum::<usize>(), bundle.len());
}

#[test]
fn a_relay_that_is_given_the_cut_of_a_lost_history_does_not_use_it() {
    let (lost, kept) = (World::new(&busy_history(), FIRST + 1), World::stamped(&busy_history(), FIRST + 1));
    let [own, other] = [&kept, &lost].map(|world| world.views[FIRST as usize].latest().unwrap());
    for (cut, is_used) in [(&own.cut, true), (&other.cut, false)] {
        let given = tickproof_forest::SignedEpoch { cut: cut.clone(), ..(**own).clone() };
        let view = kept.views[FIRST as usize - 1].follow(given.into(), &mut kept.keyring()).unwrap();
        let mut client = [kept.subscribe("SELECT count FROM trades WHERE symbol = 'B' WINDOW 100ms", FIRST)];
        let proven = bundle(&view, &mut client, 0);
        assert_eq!(offer_bundle(&proven, &mut client, &mut kept.keyring()), Ok(()));
        assert_eq!(matches!(anchors(&proven)[0], Anchor::Node(_)), is_used);
    }
}
