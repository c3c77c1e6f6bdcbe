//! Proofs of a shape that no honest relay sends are refused for that shape, whether or not their digests are genuine.

use tickproof_core::codec::Put;
use tickproof_core::evidence::{Anchor, Bundle, Claim, Method, Update};
use tickproof_core::proof::ladder::{Axis, Coding};
use tickproof_core::proof::lane::MAX_NAME_BYTES;
use tickproof_core::proof::lane::{NAMED, WALKED};
use tickproof_core::proof::node::{Node, OPENED_SUM, SHORT_LIST};
use tickproof_core::proof::stats::{Scale, Stats};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Epoch, Price, Qty, Rejection, Seq, Tag};

use crate::history::{EPOCHS, FIRST, busy_history, history, trades};
use crate::random;
use crate::world::{World, bundle, take_bundles, update};

/// Why a made-up first window is rejected.
fn rejection(query: &str, method: Method, proof: &[u8]) -> Rejection {
    let world = World::new(&history(), FIRST + 1);
    let mut client = world.subscribe(query, FIRST);
    let from = client.subscription.cursor().known;
    client.offer(FIRST, &Update { id: 0, method, from, to: Epoch(FIRST + 1), proof }).unwrap_err()
}

pub fn node(tag: Tag, label: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    Node { tag, label }.put(&mut out);
    out
}

/// The market's lane up to its tree, with no trades.
pub fn market_lane(next: &str) -> Vec<u8> {
    let mut out = vec![NAMED | WALKED, 0];
    out.put_blob(next.as_bytes());
    [&out[..], &[0; 33]].concat()
}

/// The market's lane up to a ladder by quantity, of two trades of 1 and 9 billionths.
pub fn above_a_ladder() -> Vec<u8> {
    let mut stats = Stats::of(Seq(1), Price(1), Qty(1));
    stats.merge(&Stats::of(Seq(2), Price(1), Qty(9)));
    let summary = Summary { scale: Scale::new(0, 0), sides: [stats, Stats::EMPTY, Stats::EMPTY] };
    let mut label = Vec::new();
    summary.encode(&mut label);
    [market_lane(""), node(Tag::Sum, &label), node(Tag::Ladders, &[1])].concat()
}

#[test]
fn endless_forks_of_a_ladder_do_not_overflow_the_stack() {
    let top = above_a_ladder();
    // The bound falls in the lower part every time, or in the upper.
    for fork in [node(Tag::Fork, &[2 * 9, 0]), [node(Tag::Fork, &[1, 8, 0]), vec![0; 32]].concat()] {
        let (query, proof) = (
            "SELECT count FROM trades WHERE qty > 0.000000005 WINDOW 10s",
            [top.clone(), fork.repeat(200_000)],
        );
        assert_eq!(
            rejection(query, Method::Trees, &proof.concat()),
            Rejection::Shape("a node is out of place")
        );
    }
}

#[test]
fn a_lanes_names_are_no_longer_than_a_symbol() {
    for length in [MAX_NAME_BYTES, MAX_NAME_BYTES + 1] {
        let why = rejection(
            "SELECT count FROM trades WINDOW 10s",
            Method::Trees,
            &market_lane(&"s".repeat(length)),
        );
        assert_eq!(why == Rejection::Shape("a name is too long"), length > MAX_NAME_BYTES);
    }
}

#[test]
fn a_table_moves_forward_no_further_than_its_window_and_once_in_an_era() {
    // How far each hop moves, and how far back its era starts.
    for hops in [&[[101, 101]][..], &[[0, 5], [0, 5]], &[[10, 10], [90, 100]], &[[0, 50], [10, 60], [10, 70]]]
    {
        let proof = Vec::from_iter(hops.iter().flat_map(|hop| [&hop[..], &[0; 65]].concat()));
        let why =
            rejection("SELECT symbol, count FROM trades GROUP BY symbol WINDOW 10s", Method::Table, &proof);
        assert_eq!(why, Rejection::Shape("a table is out of place"), "{hops:?}");
    }
}

#[test]
fn tables_from_before_an_upgrade_give_no_last_price() {
    let world = World::upgraded(random::feed(), &history(), 100, 96);
    let queries = ["vwap", "vwap, close"]
        .map(|columns| format!("SELECT {columns} FROM trades GROUP BY symbol WINDOW 1s"));
    let frame = world.subscribe(&queries[0], 50).peek(&world.views[99]).unwrap();
    let outcome = world.subscribe(&queries[1], 50).offer(99, &update(&frame));
    assert_eq!(outcome, Err(Rejection::Shape("a table has no prices")));
}

#[test]
fn following_lanes_does_not_tell_which_of_several_symbols_traded_last() {
    let world = World::new(&history(), EPOCHS);
    let queries = ["high", "close"]
        .map(|column| format!("SELECT {column} FROM trades WHERE symbol IN ('A', 'B') WINDOW 10s"));
    let [mut follower, mut client] = queries.each_ref().map(|query| world.subscribe(query, FIRST));
    let frame = follower.follow(FIRST).peek(&world.views[FIRST as usize + 1]).unwrap();
    let outcome = client.follow(FIRST).offer(FIRST + 1, &update(&frame));
    assert_eq!(outcome, Err(Rejection::Shape("running totals do not cover these epochs")));
}

#[test]
#[ignore = "long"]
fn a_false_lane_under_a_signed_node_is_a_wrong_root_and_a_missing_key_is_not() {
    let world = World::new(&Vec::from_iter(busy_history().into_iter().take(3000)), 2);
    let client = world.subscribe("SELECT count FROM trades WHERE symbol = 'B' WINDOW 1s", 1);
    let genuine = bundle(&world.views[1], &mut [client.clone()], 0);
    let Some(Ok(Claim::Update { anchor: Anchor::Node(mut signed), update, .. })) =
        Bundle::new(&genuine).next()
    else {
        panic!("it is not under the cut")
    };
    signed.signature[0] ^= 1;
    for (serial, why) in [(1, Rejection::WrongRoot), (2, Rejection::UnknownKey(2))] {
        signed.serial = serial;
        let outcome =
            client.clone().subscription.accept(&mut world.keyring(), &Anchor::Node(signed), &update);
        assert_eq!(outcome, Err(why));
    }
}

#[test]
fn each_byte_of_a_bundle_counts_with_one_update() {
    let world = World::new(&history(), 20);
    let mut clients = [9, 19].map(|first| world.subscribe("SELECT count FROM trades WINDOW 1s", first));
    let genuine = bundle(&world.views[19], &mut clients, usize::MAX);
    let bytes = |claim| if let Ok(Claim::Update { bytes, .. }) = claim { bytes } else { 0 };
    assert_eq!(Bundle::new(&genuine).map(bytes).sum::<usize>(), genuine.len());
}

#[test]
fn a_renewed_window_builds_on_nothing_that_is_held() {
    let world = World::new(&trades(&["4000 A 1 1"]), 4099);
    let queries = ["1s", "409700ms"].map(|window| format!("SELECT count FROM trades WINDOW {window}"));
    let (mut brief, mut long) = (world.subscribe(&queries[0], 4097), world.subscribe(&queries[1], 0));
    // It says that the lane is as it was, which as a whole window would mean no trades.
    let frame = brief.follow(4097).peek(&world.views[4098]).unwrap();
    let outcome = long.catch_up(4097).offer(4098, &update(&frame));
    assert_eq!(outcome, Err(Rejection::Shape("it builds on a lane that is not held")));
    long.follow(4098).assert_exact();
}

#[test]
fn tables_for_another_first_window_are_a_lie_unless_relays_could_differ_on_where_that_ends() {
    let world = World::upgraded(random::feed(), &history(), 100, 64);
    let query = "SELECT symbol, close FROM trades GROUP BY symbol WINDOW 1s";
    for (first, began_on_lanes) in [(70, true), (80, false)] {
        let mut clients = [world.subscribe(query, first)];
        world.views[70..=80].iter().for_each(|view| _ = take_bundles(view, &mut clients, usize::MAX));
        let frame = clients[0].peek(&world.views[81]).unwrap();
        let proof = [&[1], &update(&frame).proof[1..]].concat();
        let why = clients[0].offer(81, &Update { proof: &proof, ..update(&frame) }).unwrap_err();
        assert_eq!(matches!(why, Rejection::OutOfPlace { .. }), began_on_lanes, "{why}");
    }
}

#[test]
fn a_summary_is_left_out_only_where_it_must_be_opened() {
    // One trade of 1 billionth, in a list of one.
    let tree =
        [market_lane(""), vec![OPENED_SUM, SHORT_LIST + 1], node(Tag::Trades, &[0, 0, 0, 1, 0, 1])].concat();
    let is_needless =
        |query| rejection(query, Method::Trees, &tree) == Rejection::Shape("a summary is opened for nothing");
    let queries = ["SELECT * FROM trades WINDOW 10s", "SELECT * FROM trades WHERE qty > 1 WINDOW 10s"];
    assert_eq!(queries.map(is_needless), [false, true]);
    let endless = [market_lane(""), vec![OPENED_SUM; 100_000]].concat();
    assert_eq!(rejection(queries[0], Method::Trees, &endless), Rejection::Shape("the tree is too deep"));
}

#[test]
fn short_rungs_grow_to_their_label_and_have_a_limit() {
    let coding =
        Coding { axis: Axis::Qty, scale: Scale::new(0, 1), base: Price(0), sides: [false, true, true] };
    // A tick of 5. One buy of 3 lots, 2 ticks up; then 4 sells of 4 to 6 lots, 20 in all, 7 ticks of a lot up.
    let short = [10, 2 << 4 | 1, 2, 3 << 4 | 3 << 2, 2, 4, 20, 7];
    assert_eq!(coding.lengthen(20, &short), Ok(vec![2, 1, 60, 0, 3, 2, 0, 4, 20, 70]));
    let one_side = Coding { sides: [true, false, false], ..coding };
    assert_eq!(one_side.lengthen(20, &[10, 3 << 2 | 1, 2, 4, 7]), Ok(vec![3, 2, 1, 4, 70]));
    assert_eq!([4096, 4097].map(|bytes| coding.lengthen(0, &vec![0; bytes]).is_ok()), [true, false]);
}

#[test]
fn a_proof_has_two_bytes_for_each_node_and_six_for_each_summary_that_it_leaves_out() {
    let trade = node(Tag::Trades, &[0, 0, 0, 1, 0, 1]);
    for (nest, is_allowed) in [
        (vec![SHORT_LIST + 1; 6], true),
        (vec![SHORT_LIST + 1; 9], false),
        (vec![OPENED_SUM; 1], true),
        (vec![OPENED_SUM; 2], false),
    ] {
        let list = |child: Vec<u8>| [node(Tag::List, &[50]), child.repeat(50)].concat();
        let proof = [market_lane(""), list(list([nest, trade.clone()].concat()))].concat();
        let why = rejection("SELECT * FROM trades WINDOW 10s", Method::Trees, &proof);
        assert_eq!(why != Rejection::Shape("more nodes than a true proof has"), is_allowed, "{why}");
    }
}

#[test]
fn the_densest_true_proof_is_within_that() {
    let world = World::new(&trades(&Vec::from_iter((0..3000).map(|epoch| format!("{epoch} A 0 0")))), 3000);
    world.subscribe("SELECT * FROM trades WINDOW 5m", 2999).catch_up(2999).assert_exact();
}
