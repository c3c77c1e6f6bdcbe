//! Packed tables and leaving edges, and boards that are sent prices only.

use std::collections::BTreeSet;

use rand::prelude::*;
use tickproof_core::codec::Put;
use tickproof_core::evidence::{Method, Update};
use tickproof_core::proof::packed::{PACKED_EDGE, PACKED_TABLES, Part};
use tickproof_core::proof::pass::PRUNED;
use tickproof_core::proof::table::PRICES_ONLY;
use tickproof_core::{Epoch, Hasher, Outcome, Query, Rejection, Tag};
use tickproof_forest::{Packing, Prover};

use crate::damage::damaged;
use crate::history::{EPOCHS, FIRST, MOMENTS, QUERIES, history, trades};
use crate::lies::Trial;
use crate::properties::{for_drawn, for_markets};
use crate::random;
use crate::rig::{Exchange, User};
use crate::world::{Client, World, update};

/// It reads no sums.
pub const MOVERS: &str = "SELECT symbol, open, close FROM trades GROUP BY symbol WINDOW 10s EVERY 300ms";

fn subscribe<'a>(world: &'a World, query: &'a str, first: u64) -> Client<'a> {
    let mut client = world.subscribe(query, first);
    client.read_quotes(true);
    client
}

/// The proof that `client` is due from the view of `head`, and the one that a subscriber of 0.5.0 would get.
fn proofs(client: &Client<'_>, head: u64) -> [Vec<u8>; 2] {
    [true, false].map(|packs| {
        let mut client = client.clone();
        client.read_quotes(packs);
        update(&client.peek(&client.world.views[head as usize]).unwrap()).proof.to_vec()
    })
}

/// Serves random queries, and their like with no filter, by relays that come and go. Some of those pack nothing.
fn serve_packed(rng: &mut StdRng, world: &World, queries: &[String], forms: &mut BTreeSet<&str>) {
    let columns = [
        "open, close",
        "high",
        "close",
        "vwap, low",
        "count",
        "prev_close, open",
        "last, high",
        "last",
        "last, close",
    ];
    let unfiltered = queries.iter().map(|query| {
        let sliding = &query[query.rfind("WINDOW").unwrap()..];
        let window = *[sliding, sliding, "SINCE EACH 6s EVERY 600ms"].choose(rng).unwrap();
        let symbols =
            ["", "WHERE symbol IN ('S0', 'S1', 'S2', 'S5')", "WHERE symbol = 'S0'"].choose(rng).unwrap();
        format!(
            "SELECT symbol, {} FROM trades {symbols} GROUP BY symbol {window}",
            columns.choose(rng).unwrap()
        )
    });
    for query in queries.iter().chain(&Vec::from_iter(unfiltered)) {
        let mut client = subscribe(world, query, rng.random_range(0..=world.last()));
        while client.subscription.due().0 <= world.last() {
            let head =
                (client.subscription.due().0 + [0, 0, 0, 1, 7, 40].choose(rng).unwrap()).min(world.last());
            let ([packed, plain], plan) = (proofs(&client, head), client.stream.plan().clone());
            let same = packed.iter().zip(&plain).take_while(|(one, other)| one == other).count();
            forms.extend(match packed[same..] {
                [] => None,
                [PRUNED, ..] if !client.may_get_tables() => Some("pruned"),
                [PACKED_EDGE, ..] if !client.may_get_tables() => Some("edge"),
                _ if packed[same..].starts_with(&PACKED_TABLES) => Some("tables"),
                _ => packed[same..].starts_with(&PRICES_ONLY).then_some("prices"),
            });
            assert!(
                packed.len() <= plain.len() || plan.takes_prices_only() || plan.reads_only_newest(),
                "{query}"
            );
            if rng.random_bool(0.2) {
                client.fail_over();
                client.read_quotes(plan.takes_prices_only() || rng.random_bool(0.7));
            }
            assert!(client.take_one(&world.views[head as usize], None));
        }
        client.assert_exact();
    }
}

#[test]
fn packed_proofs_are_exact_and_never_longer() {
    let mut forms = BTreeSet::new();
    for_markets(3, |rng, world, queries| serve_packed(rng, world, queries, &mut forms));
    assert_eq!(Vec::from_iter(forms), ["edge", "prices", "pruned", "tables"]);
}

#[test]
#[ignore = "long"]
fn so_they_are_in_many_markets_with_kinds() {
    for_drawn(30, random::market_of_kinds, random::query, |rng, world, queries| {
        serve_packed(rng, world, queries, &mut BTreeSet::new())
    });
}

/// Random walks by quarters, in which each epoch has a few trades of most symbols.
fn walks(symbols: usize, epochs: u64) -> World {
    let (rng, mut ticks, mut lines) = (&mut StdRng::seed_from_u64(1), vec![4000; symbols], Vec::new());
    for (epoch, symbol) in (0..epochs).flat_map(|epoch| (0..symbols).map(move |symbol| (epoch, symbol))) {
        for _ in 0..rng.random_range(0..4) {
            ticks[symbol] += rng.random_range(-2..=2);
            let (price, qty) = (f64::from(ticks[symbol]) / 4.0, rng.random_range(1..20));
            lines.push(format!("{epoch} S{symbol} {price} {qty} {}", ["buy", "sell"].choose(rng).unwrap()));
        }
    }
    World::new(&trades(&lines), epochs)
}

#[test]
fn a_list_s_leaving_edges_and_a_board_of_prices_take_about_half() {
    let world = walks(300, 360);
    let list = "SELECT symbol, open FROM trades WHERE symbol IN ('S1', 'S2', 'S3', 'S4') GROUP BY symbol WINDOW 25s EVERY 1s";
    for (query, percent) in [(list, 60), (&MOVERS.replace("300ms", "5s"), 50)] {
        let (mut client, mut bytes) = (subscribe(&world, query, 259), [0; 2]);
        client.follow(259);
        while let head @ ..360 = client.subscription.due().0 {
            let [packed, plain] = proofs(&client, head);
            let same = packed.iter().zip(&plain).take_while(|(one, other)| one == other).count();
            bytes = [bytes[0] + packed.len() - same, bytes[1] + plain.len() - same];
            client.catch_up(head);
        }
        client.assert_exact();
        assert!(100 * bytes[0] < percent * bytes[1], "{bytes:?}: {query}");
    }
}

/// They open the same spans, in shapes that differ with their steps, their phases and the lengths of their lists.
#[test]
fn a_leaving_edge_is_the_same_whoever_has_had_its_spans_before() {
    let mut queries = Vec::new();
    for (columns, names) in
        ["open", "volume", "low"].into_iter().flat_map(|it| [(it, ""), (it, ", 'S2', 'S3'")])
    {
        let from = format!("FROM trades WHERE symbol IN ('S0', 'S1'{names}) GROUP BY symbol");
        let windows = ["25s EVERY 1s", "21s EVERY 4s", "25s EVERY 9s"];
        queries.extend(windows.map(|window| format!("SELECT symbol, {columns} {from} WINDOW {window}")));
    }
    let crowd = Vec::from_iter(queries.iter().flat_map(|query| [259, 266, 291].map(|first| (query, first))));
    let [mut forwards, backwards] = [crowd.clone(), crowd.into_iter().rev().collect()].map(|crowd| {
        let world = walks(4, 520);
        let edges = |(query, first): (&String, u64)| {
            let (mut client, mut frames) = (subscribe(&world, query, first), Vec::new());
            while let head @ ..520 = client.subscription.due().0 {
                frames.push(client.peek(&world.views[head as usize]).unwrap());
                client.catch_up(head);
            }
            client.assert_exact();
            frames
        };
        Vec::from_iter(crowd.into_iter().map(edges))
    });
    forwards.reverse();
    assert!(forwards == backwards);
}

/// A few changes leave the unpacked proof as it was, and those are taken.
#[test]
#[ignore = "long"]
fn no_damage_to_a_packed_proof_changes_a_result() {
    let (world, mut tried) = (World::new(&history(), EPOCHS), 0);
    for moment in MOMENTS {
        for query in QUERIES.into_iter().chain([MOVERS]) {
            let mut client = subscribe(&world, query, FIRST);
            moment.caught_up_to.map(|last| client.follow(last));
            let [packed, plain] = proofs(&client, moment.head);
            let same = packed.iter().zip(&plain).take_while(|(one, other)| one == other).count();
            let frame = client.peek(&world.views[moment.head as usize]).unwrap();
            let mut trial = Trial::new(client, moment.head);
            for rest in damaged(&packed[same..], 8).filter(|_| packed != plain) {
                _ = trial.offer(&Update { proof: &[&packed[..same], &rest].concat(), ..update(&frame) });
                tried += 1;
            }
            trial.finish();
        }
    }
    assert!(tried > 50_000, "{tried}");
}

#[test]
fn false_packed_bytes_take_little_memory() {
    const FALSE_BYTES: usize = 1 << 20;
    let (world, rng) = (World::new(&history(), EPOCHS), &mut StdRng::seed_from_u64(1));
    let (mut board, mut list) = (subscribe(&world, MOVERS, FIRST), subscribe(&world, QUERIES[4], FIRST));
    let frames =
        [&mut board, &mut list].map(|it| it.follow(FIRST).peek(&world.views[FIRST as usize + 3]).unwrap());
    let mut rejections = BTreeSet::new();
    for round in 0..300 {
        // Bytes that repeat soon cost the fewest bits for each number.
        let mut bytes = Vec::from_iter(rng.random_iter::<u8>().take(24));
        if round == 0 {
            // A hop with all columns, three zeros, and over 2^26 changes.
            bytes = vec![0b110, 0b100, 0b100, 0, 0, 0xc0];
        }
        bytes.extend([0xff, 0x55, 0xdb, 0x11, 0][round / 3 % 5..][..1].repeat(FALSE_BYTES));
        let mut proof = [&PACKED_TABLES[..], &[[Part::Hop, Part::Tiles][round % 2] as u8]].concat();
        proof.put_blob(&bytes);
        let (client, genuine) =
            if round % 3 == 2 { (&mut list, &frames[1]) } else { (&mut board, &frames[0]) };
        if round % 3 == 2 {
            proof = [update(genuine).proof, &[PACKED_EDGE], &bytes].concat();
        }
        let lie = Update { proof: &proof, ..update(genuine) };
        let memory = allocation_counter::measure(|| {
            _ = rejections.insert(client.offer(FIRST + 3, &lie).unwrap_err().to_string())
        });
        assert!(memory.bytes_max < 20 * FALSE_BYTES as u64, "{} bytes in round {round}", memory.bytes_max);
    }
    for reason in ["it unpacks to too much", "the tree is too deep", "cut short"] {
        assert!(rejections.iter().any(|it| it.ends_with(reason)), "{rejections:?}");
    }
}

#[test]
fn only_a_board_without_sums_takes_prices_only() {
    let world = World::new(&history(), EPOCHS);
    let frame =
        subscribe(&world, MOVERS, FIRST).follow(FIRST).peek(&world.views[FIRST as usize + 3]).unwrap();
    assert_eq!(update(&frame).method, Method::Held);
    for (columns, is_taken) in
        [("high", true), ("open, count", false), ("open, volume", false), ("open, prev_close", false)]
    {
        let query = MOVERS.replace("open, close", columns);
        let mut client = subscribe(&world, &query, FIRST);
        assert_eq!(client.follow(FIRST).offer(FIRST + 3, &update(&frame)).is_ok(), is_taken, "{columns}");
    }
}

#[test]
fn a_relay_of_the_release_before_is_asked_for_the_whole_window_and_not_blamed() {
    let exchange = Exchange::new(40);
    let mut user = User::new(&exchange);
    let query = user.subscribe_at("SELECT symbol, open FROM trades GROUP BY symbol WINDOW 1s", 20);
    let hear_new = |user: &mut User, head: usize| {
        let (mut stream, mut bundle) = (user.stream(query).unwrap().reading_quotes(true), Vec::new());
        let packing = Packing { budget_bytes: usize::MAX, delegation: true };
        Prover::default().bundle(&exchange.views[head], [(query.0, &mut stream)], packing, &mut bundle);
        user.receive(&bundle)
    };
    let one: Result<_, Rejection> = Ok(Outcome::Advanced { results: 1 });
    assert_eq!([20, 21].map(|head| hear_new(&mut user, head)), [one; 2]);
    assert_eq!(user.hear(&exchange, query, 22), Outcome::AskAgain);
    assert_eq!([22, 23].map(|head| Ok(user.hear(&exchange, query, head))), [one; 2]);
    assert_eq!([24, 25].map(|head| hear_new(&mut user, head)), [one; 2]);
    assert_eq!(user.verifier.progress(query).unwrap().cursor.first, Epoch(22));
}

#[test]
fn a_close_opens_only_the_spans_of_a_symbol_that_has_fallen_idle() {
    let busy = (0..700).flat_map(|epoch| [format!("{epoch} A {epoch} 1"), format!("{epoch} B 1 1")]);
    let lines =
        Vec::from_iter(busy.take(2 * 300).chain((300..700).map(|epoch| format!("{epoch} A {epoch} 1"))));
    let world = World::new(&trades(&lines), 700);
    let query =
        "SELECT symbol, close FROM trades WHERE symbol IN ('A', 'B') GROUP BY symbol WINDOW 40s EVERY 1s";
    let (mut client, mut opened) = (subscribe(&world, query, 409), Vec::new());
    client.follow(409);
    while let head @ ..700 = client.subscription.due().0 {
        let [pruned, plain] = proofs(&client, head);
        opened.extend((!plain.starts_with(&pruned)).then_some(head));
        if head == 599 {
            // A relay of 0.5.0 takes it to hold what it does not, and so proves a new first window.
            let mut other = client.clone();
            other.read_quotes(false);
            other.fail_over();
            assert_eq!(other.follow(699).restarts, 1);
            other.assert_exact();
        }
        client.catch_up(head).fail_over();
    }
    client.assert_exact();
    assert!((1..=4).contains(&opened.len()), "{opened:?}");
}

#[test]
fn a_receipt_has_nothing_that_the_release_before_cannot_verify() {
    let world = walks(30, 100);
    let [start_ns, end_ns] = [10, 90].map(|edge| world.feed.start_ns(Epoch(edge)));
    let query = Query::over("SELECT symbol, high FROM trades GROUP BY symbol EVERY 4s", start_ns, end_ns)
        .unwrap()
        .text;
    let mut client = subscribe(&world, &query, 49);
    for head in [49, 89] {
        let [ours, theirs] = proofs(&client, head);
        assert_eq!(ours, theirs);
        client.catch_up(head);
    }
}

/// No digest of the exchange's covers the scale in which such prices are written.
#[test]
fn a_false_scale_changes_no_result_and_is_not_held_against_the_next_relay() {
    let world = World::new(&trades(&["1 A 1 1", "11 A 2 1", "12 A 3 1"]), 14);
    let mut client = subscribe(&world, "SELECT symbol, last FROM trades GROUP BY symbol WINDOW 1s", 10);
    let frame = client.follow(10).peek(&world.views[11]).unwrap();
    let scales = |scale: u8| Hasher::new(Tag::Values).put(&[scale]).finish().0;
    // The marker, the first window's end and the hop's three numbers come before the change, and two digests after it.
    let (before, change, after) = (..6, [2, 2], 8..72);
    let proof = update(&frame).proof;
    assert_eq!((&proof[6..8], &proof[72..104]), (&change[..], &scales(0x99)[..]));
    let lie = [&proof[before], &[3, 0x89, 20], &proof[after], &scales(0x89), &proof[104..]].concat();
    client.offer(11, &Update { proof: &lie, ..update(&frame) }).unwrap();
    client.fail_over();
    client.assert_exact();
    let frame = client.peek(&world.views[12]).unwrap();
    assert!(matches!(client.offer(12, &update(&frame)), Err(Rejection::OutOfPlace { .. })));
}

/// Contracts expire, and a board may run for months.
#[test]
#[ignore = "long"]
fn a_board_of_prices_only_is_exact_across_eras_and_forgets_idle_symbols() {
    let lines = (0..288u64).flat_map(|epoch| {
        let crowd = (0..17_000).filter(move |_| epoch % 64 == 10 && epoch < 192);
        crowd.map(move |n| format!("{epoch} X{epoch}-{n} 5 2")).chain([format!("{epoch}+5 A {epoch} 2")])
    });
    let world = World::new(&trades(&Vec::from_iter(lines)), 288);
    let mut client = subscribe(
        &world,
        "SELECT symbol, open, close FROM trades GROUP BY symbol WINDOW 2500ms EVERY 800ms",
        31,
    );
    client.follow(287).assert_exact();
    client.answers = Vec::new();
    let memory = -allocation_counter::measure(|| drop(client.subscription)).bytes_current;
    assert!(memory < 64 << 10, "{memory} bytes for one symbol's row");
}

/// The table at the window's end has no last price for them, so their bars are in billionths.
#[test]
#[ignore = "long"]
fn tiles_are_packed_with_symbols_that_an_era_has_left_behind() {
    let crowd = (0..17_000).map(|n| format!("10 X{n} 5.25 2"));
    let lines = crowd.chain((11..90).map(|epoch| format!("{epoch} A {epoch} 2")));
    let world = World::new(&trades(&Vec::from_iter(lines)), 90);
    let mut client =
        subscribe(&world, "SELECT symbol, high FROM trades GROUP BY symbol WINDOW 8s EVERY 1s", 79);
    let [packed, plain] = proofs(&client, 79);
    assert!(packed.starts_with(&PACKED_TABLES) && packed.len() < plain.len());
    client.follow(89).assert_exact();
}
