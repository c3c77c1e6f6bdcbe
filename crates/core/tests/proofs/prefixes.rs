//! `LIKE`: a result has every symbol with the prefix, also one that is listed later, and no other.

use std::sync::LazyLock;

use rand::prelude::*;
use tickproof_core::proof::plan::Plan;
use tickproof_core::query::MAX_NAMED_LANES;
use tickproof_core::{Cursor, Epoch, Rejection, Seq, Trade};
use tickproof_forest::{Packing, Prover, Stream};

use crate::history::trades;
use crate::properties::{Seed, for_drawn, serve_and_cut};
use crate::random;
use crate::rig::User;
use crate::world::{Client, World, take_bundles, update};

pub fn query(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let draw = *[random::query, random::query_of_kinds, random::query_of_sessions].choose(rng).unwrap();
    let mut text = draw(rng, trades, epochs);
    if (text.contains("symbol =") || text.contains("symbol IN")) && rng.random_bool(0.9) {
        return query(rng, trades, epochs);
    }
    for _ in 0..*[1, 1, 1, 2].choose(rng).unwrap() {
        let prefix = ["S", "S", "S1", "S1", "S2", "S10", "A", "O''", "é", "Z", "\0", "!", "~", ""]
            .choose(rng)
            .unwrap();
        text = text
            .replace(" WHERE ", " AND ")
            .replace("FROM trades", &format!("FROM trades WHERE symbol LIKE '{prefix}%'"));
    }
    text
}

#[test]
#[ignore = "long"]
fn every_shape_is_exact_through_new_listings_failovers_and_cuts() {
    for_drawn(8, random::market_of_kinds, query, |rng, world, queries| {
        for query in queries {
            serve_and_cut(world.subscribe(query, rng.random_range(0..=world.last())), rng);
        }
    });
}

#[test]
fn no_proof_that_leaves_out_a_symbol_or_a_new_listing_verifies() {
    for new in ["CU", "CU2", "CU4"] {
        let listing = format!("1 {new} 1 1");
        let world = World::new(&trades(&["0 CT 1 1", "0 CU1 1 1", "0 CU3 1 1", "0 CV 1 1", &listing]), 2);
        let text = |among: &str| {
            format!("SELECT symbol, count FROM trades WHERE symbol {among} GROUP BY symbol WINDOW 1s")
        };
        let (query, mut rejected) = (text("LIKE 'CU%'"), 0);
        for (first, subset) in (0..2).flat_map(|first| (1..32).map(move |subset| (first, subset))) {
            let names = ["CU", "CU1", "CU2", "CU3", "CU4"]
                .into_iter()
                .enumerate()
                .filter(|(at, _)| subset >> at & 1 == 1);
            let list = text(&format!("IN ('{}')", Vec::from_iter(names.map(|(_, name)| name)).join("','")));
            let frame = world.subscribe(&list, first).follow(0).peek(&world.views[1]).unwrap();
            let mut victim = world.subscribe(&query, first);
            rejected += usize::from(victim.follow(0).offer(1, &update(&frame)).is_err());
            victim.fail_over();
            victim.follow(1).assert_exact();
        }
        // A few lists open just the same lanes.
        assert!(rejected >= 48, "{rejected}");
    }
}

#[test]
fn a_prefix_costs_what_the_list_of_its_symbols_does() {
    let tape =
        Vec::from_iter((0..400).map(|at| format!("{} C{}{} {at} 1", at / 10, ["", "U"][at % 2], at % 14)));
    let world = World::new(&trades(&Vec::from_iter(tape.iter().map(String::as_str))), 40);
    let [prefix, list] =
        ["LIKE 'CU%'", "IN ('CU', 'CU1', 'CU3', 'CU5', 'CU7', 'CU9', 'CU11', 'CU13')"].map(|among| {
            let query =
                format!("SELECT symbol, last FROM trades WHERE symbol {among} GROUP BY symbol WINDOW 1s");
            let mut clients = [world.subscribe(&query, 5)];
            world.views.iter().map(|view| take_bundles(view, &mut clients, usize::MAX)).sum::<usize>()
        });
    assert_eq!(prefix, list);
}

#[test]
fn a_prefix_is_still_served_once_it_has_more_symbols_than_a_query_may_name() {
    let [early, late] = trades(&["0 A 1 1", "1 A 1 1"]).try_into().unwrap();
    let listed = |at: usize| {
        let trade = if at < MAX_NAMED_LANES { &early } else { &late };
        Trade { seq: Seq(at as u64 + 1), symbol: format!("CU{at}").into(), ..trade.clone() }
    };
    let world = World::new(&Vec::from_iter((0..=MAX_NAMED_LANES).map(listed)), 2);
    let mut client = world.subscribe("SELECT count FROM trades WHERE symbol LIKE 'CU%' WINDOW 1s", 0);
    client.follow(0).assert_exact();
    client.follow(1).assert_exact();
}

/// Each of 45 epochs lists 200 symbols with the prefix `CU`, in two kinds, and two without it. The last name is busted.
static EXPIRIES: LazyLock<World> = LazyLock::new(|| {
    let line = |at: usize| {
        let prefix = ["CT", "CV"].get(at % 202).unwrap_or(&"CU");
        format!("{} {prefix}{} {} 1", at / 202, 9999 - at, 1 + at % 5)
    };
    let mut all = trades(&Vec::from_iter((0..45 * 202).map(line)));
    all.iter_mut().step_by(7).for_each(|trade| trade.kind = "odd".parse().unwrap());
    World::amended(&all, 70, &[(64, Seq(3), None)])
});

#[test]
fn a_prefix_is_served_live_and_for_the_past_however_many_symbols_have_had_it() {
    for (columns, rest) in [
        ("count FROM trades", "WINDOW 1s EVERY 500ms"),
        ("count FROM trades", "AND price > 9 WINDOW 1s EVERY 200ms ON CHANGE"),
        ("count FROM amended_trades", "WINDOW 1m EVERY 1s"),
        ("* FROM trades", "AND kind = 'odd' WINDOW 1s EVERY 1s"),
        (
            "symbol, vwap FROM trades",
            "AND price > 2 AND kind IN ('odd', 'regular') GROUP BY symbol WINDOW 3s EVERY 2s",
        ),
    ] {
        let query = format!("SELECT {columns} WHERE symbol LIKE 'CU%' {rest}");
        let [mut live, mut late] = [(); 2].map(|()| [EXPIRIES.subscribe(&query, 9)]);
        EXPIRIES.views.iter().for_each(|view| _ = take_bundles(view, &mut live, usize::MAX));
        take_bundles(EXPIRIES.views.last().unwrap(), &mut late, 1000);
        live[0].assert_exact();
        assert!(live[0].answers == late[0].answers && live[0].answers.len() > 3, "{query}");
    }
}

#[test]
fn a_proof_of_a_wide_prefix_cannot_leave_out_some_of_its_symbols() {
    let text = |prefix| format!("SELECT count FROM trades WHERE symbol LIKE '{prefix}%' WINDOW 1m");
    let (all, most) = (text("C"), text("CU"));
    let frame = EXPIRIES.subscribe(&most, 69).peek(&EXPIRIES.views[69]).unwrap();
    assert!(EXPIRIES.subscribe(&all, 69).offer(69, &update(&frame)).is_err());
    EXPIRIES.subscribe(&most, 69).offer(69, &update(&frame)).unwrap();
}

/// The same client, with a relay that has made this choice for it.
pub fn routed<'a>(client: &Client<'a>, by_board: bool) -> Client<'a> {
    let cursor = Cursor { by_board: Some(by_board), ..client.subscription.cursor() };
    Client { stream: Stream::new(client.stream.plan().clone(), cursor).unwrap(), ..client.clone() }
}

/// A query with a prefix that the whole board can prove too.
fn query_with_board(rng: &mut StdRng, trades: &[Trade], epochs: u64) -> String {
    let has_board =
        |text: &String| Plan::new(&random::feed(), &text.parse().unwrap()).unwrap().board().is_some();
    std::iter::repeat_with(|| query(rng, trades, epochs)).find(has_board).unwrap()
}

#[test]
#[ignore = "long"]
fn any_relay_carries_on_by_lanes_or_by_the_board_whichever_the_first_chose() {
    for seed in random::seeds(8).map(Seed) {
        let (rng, epochs) = (&mut StdRng::seed_from_u64(seed.0), 200);
        let trades = random::market_of_kinds(rng, epochs);
        let world = World::amended(&trades, epochs, &random::amendments(rng, &trades, 1..epochs));
        for _ in 0..20 {
            let mut query = query_with_board(rng, &trades, epochs);
            if rng.random() && !query.contains("last") && !query.contains("prev_close") {
                query = query.replace("FROM trades", "FROM amended_trades");
            }
            let client = world.subscribe(&query, rng.random_range(0..epochs));
            for by_board in [false, true].into_iter().filter(|_| client.first.0 < epochs) {
                serve_and_cut(routed(&client, by_board), rng);
                routed(&client, by_board).follow(world.last()).assert_exact();
            }
        }
    }
}

/// In each epoch, 30 symbols trade that start with `A`, 30 with `B` and 2 with `C`.
pub fn three_families() -> World {
    let names = (0..62).map(|at| format!("{}{at}", ["A", "B", "C"][at / 30]));
    let tape =
        Vec::from_iter((0..20).flat_map(|at| names.clone().map(move |name| format!("{at} {name} {at} 1"))));
    World::new(&trades(&Vec::from_iter(tape.iter().map(String::as_str))), 20)
}

pub fn family(prefix: &str) -> String {
    format!("SELECT symbol, last FROM trades WHERE symbol LIKE '{prefix}%' GROUP BY symbol SINCE EACH 1s")
}

#[test]
fn wide_prefixes_share_the_bytes_of_the_board_and_a_narrow_one_takes_fewer() {
    let (world, queries) = (three_families(), ["", "A", "B", "C"].map(family));
    let mut clients = queries.each_ref().map(|query| [world.subscribe(query, 5)]);
    for view in &world.views[5..] {
        let [board, a, b, c] = clients.each_mut().map(|client| take_bundles(view, client, usize::MAX));
        assert!(a == board + 1 && a == b && c < board, "{board} {a} {b} {c}");
        assert_eq!(clients[1][0].stream.key(), clients[2][0].stream.key());
        assert_ne!(clients[0][0].stream.key(), clients[1][0].stream.key());
    }
    clients.iter().for_each(|[client]| client.assert_exact());
}

#[test]
fn a_relay_that_chose_otherwise_and_lost_the_race_is_no_liar() {
    let (world, query) = (three_families(), family("A"));
    for by_board in [false, true] {
        let [mut winner, mut loser] = [by_board, !by_board].map(|it| routed(&world.subscribe(&query, 5), it));
        let frame = loser.follow(5).peek(&world.views[6]).unwrap();
        assert!(matches!(winner.follow(5).offer(6, &update(&frame)), Err(Rejection::OutOfPlace { .. })));
        loser.stream.rewind(winner.subscription.cursor()).unwrap();
        Client { stream: loser.stream, ..winner }.follow(19).assert_exact();
    }
}

#[test]
fn no_cursor_that_a_subscriber_makes_up_crashes_the_prover() {
    let world = three_families();
    let sliding = "SELECT symbol, vwap FROM trades WHERE symbol LIKE 'A%' GROUP BY symbol WINDOW 1s EVERY 1s";
    for query in [family("A"), family("A") + " EVERY 1s", sliding.to_owned()] {
        let client = world.subscribe(&query, 5);
        for (known, held) in (0..20).flat_map(|known| [(Epoch(known), false), (Epoch(known), true)]) {
            for by_board in [None, Some(false), Some(true)] {
                let cursor = Cursor { known, held, by_board, ..client.subscription.cursor() };
                let Ok(stream) = Stream::new(client.stream.plan().clone(), cursor) else { continue };
                assert!(!held || stream.cursor().by_board.is_some(), "{cursor:?}");
                for view in &world.views {
                    let packing = Packing { budget_bytes: usize::MAX, delegation: false };
                    let mut stream = stream.clone();
                    Prover::default().bundle(view, (0..).zip([&mut stream]), packing, &mut Vec::new());
                }
            }
        }
    }
}

#[test]
fn a_narrow_prefix_is_cheap_again_after_a_relay_that_chose_the_board() {
    let world = three_families();
    for (query, stays) in [(family("C"), false), (family("A"), true)] {
        let (mut user, mut bundle) = (User::of(world.feed), Vec::new());
        let (id, mut stream) =
            (user.subscribe_at(&query, 5), routed(&world.subscribe(&query, 5), true).stream);
        Prover::default().bundle(
            &world.views[5],
            [(id.0, &mut stream)],
            Packing { budget_bytes: 1, delegation: true },
            &mut bundle,
        );
        user.receive(&bundle).unwrap();
        for view in &world.views[6..9] {
            assert_eq!(user.verifier.progress(id).unwrap().cursor.by_board, Some(stays));
            user.receive(&user.bundle_from(view, id, usize::MAX)).unwrap();
        }
        assert_eq!(user.told(), "5! 6! 7! 8!");
        let (entries, outcome) = crate::recordings::replay(world.feed, 0, &user.verifier.take_recording());
        assert!(outcome.is_ok() && entries.len() == 5);
    }
}

/// See `docs/known-issues.md`.
#[test]
#[should_panic = "it still takes its lanes"]
fn a_wide_prefix_is_cheap_again_after_a_relay_that_chose_its_lanes() {
    let (world, query, mut bundle) = (three_families(), family("A"), Vec::new());
    let (mut user, packing) = (User::of(world.feed), Packing { budget_bytes: 1, delegation: true });
    let (id, mut stream) = (user.subscribe_at(&query, 5), routed(&world.subscribe(&query, 5), false).stream);
    Prover::default().bundle(&world.views[5], [(id.0, &mut stream)], packing, &mut bundle);
    user.receive(&bundle).unwrap();
    user.receive(&user.bundle_from(&world.views[9], id, usize::MAX)).unwrap();
    assert!(user.verifier.progress(id).unwrap().cursor.by_board == Some(true), "it still takes its lanes");
}
