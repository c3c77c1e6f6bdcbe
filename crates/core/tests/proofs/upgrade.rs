//! Windows across the things that divide a feed's history: its upgrade to format 2, the eras of its tables, and the
//! renewal of a long window.

use rand::prelude::*;
use tickproof_core::evidence::{Anchor, Method};
use tickproof_core::{Epoch, Format, Keyring, Series};
use tickproof_forest::{Body, Forest, PAGE_EPOCHS, Prover, Retention, Stream};

use crate::bundles::serve_at_random;
use crate::history::{EPOCHS, history, trades};
use crate::properties::Seed;
use crate::random;
use crate::world::{World, bundle, take_bundles, update};

const BOARDS: [&str; 4] = [
    "SELECT symbol, count, vwap FROM trades GROUP BY symbol WINDOW 5s EVERY 1s",
    "SELECT symbol, close, volume FROM trades GROUP BY symbol WINDOW 5s EVERY 1s",
    "SELECT symbol, open, high, low, close FROM trades GROUP BY symbol WINDOW 4500ms EVERY 1s",
    "SELECT symbol, volume FROM trades GROUP BY symbol WINDOW 1s EVERY 7s",
];

#[test]
#[ignore = "long"]
fn windows_before_across_and_after_an_upgrade_are_exact() {
    for seed in random::seeds(16).map(Seed) {
        let (rng, epochs) = (
            &mut StdRng::seed_from_u64(seed.0),
            *[100, 400].choose(&mut StdRng::seed_from_u64(seed.0)).unwrap(),
        );
        let (trades, upgrade) =
            (random::market(rng, epochs), rng.random_range(1..epochs / PAGE_EPOCHS) * PAGE_EPOCHS);
        let world = World::upgraded(random::feed(), &trades, epochs, upgrade);
        let drawn = Vec::from_iter((0..30).map(|_| random::query(rng, &trades, epochs)));
        for query in drawn.iter().map(String::as_str).chain(BOARDS) {
            let mut clients = [world.subscribe(query, rng.random_range(0..epochs))];
            assert_eq!(bundle(&world.views[upgrade as usize - 1], &mut clients, 0).len(), 0);
            serve_at_random(rng, &mut clients, upgrade);
        }
    }
}

#[test]
fn a_board_of_prices_moves_to_tables_once_its_window_has_passed_the_upgrade() {
    let world = World::upgraded(random::feed(), &history(), EPOCHS, 64);
    for query in BOARDS {
        let mut clients = [world.subscribe(query, 50)];
        world.views[64..].iter().for_each(|view| _ = take_bundles(view, &mut clients, usize::MAX));
        clients[0].assert_exact();
        let methods = Vec::from_iter(clients[0].updates.iter().map(|(method, _)| *method));
        assert_eq!(methods[0] == Method::Trees, query.contains("close"), "{query}");
        assert_eq!(methods.iter().filter(|method| **method == Method::Table).count(), 1, "{query}");
        assert_eq!(methods.last(), Some(&Method::Held));
    }
}

/// Resumes a board of prices two windows before epoch 640, with every symbol trading in the epochs that `trades_in`
/// picks. Returns how often its subscription began anew.
fn restarts_of_a_board(symbols: u64, upgrade: u64, trades_in: impl Fn(u64) -> bool) -> usize {
    const QUERY: &str =
        "SELECT symbol, open, high, low, close FROM trades GROUP BY symbol WINDOW 30s EVERY 30s";
    let rng = &mut StdRng::seed_from_u64(1);
    let lines =
        (0..640).filter(|epoch| trades_in(*epoch)).flat_map(|epoch| (0..symbols).map(move |n| (epoch, n)));
    let line = |(epoch, n)| {
        let [price, qty] = [(); 2].map(|()| rng.random_range(1..1_000_000));
        format!("{epoch} S{n} {price}.25 {qty}")
    };
    let world = World::upgraded(random::feed(), &trades(&Vec::from_iter(lines.map(line))), 641, upgrade);
    let (view, keyring) = (&world.views[640], &mut world.keyring());
    let mut series = Series::new(&world.feed, &QUERY.parse().unwrap(), Epoch(28)).unwrap();
    let (mut answers, mut restarts) = (Vec::new(), 0);
    while answers.len() < 3 {
        let (subscription, mut frame) = (series.subscription().unwrap(), Vec::new());
        let stream = &mut Stream::new(subscription.plan().clone(), subscription.cursor()).unwrap();
        assert!(Prover::default().advance(view, stream, 0, &mut frame).unwrap());
        let anchor = Anchor::Head(view.latest().unwrap().head);
        answers.extend(series.accept(keyring, &anchor, &update(&frame)).unwrap().0);
        restarts += usize::from(series.subscription().unwrap().cursor().first != stream.cursor().first);
    }
    assert!(answers.iter().map(|answer| answer.epoch().0).eq([28, 328, 628]));
    world.oracle.assert_exact(QUERY, &answers);
    restarts
}

#[test]
#[ignore = "long"]
fn only_a_board_of_very_many_lanes_begins_anew_in_place_of_a_renewal() {
    let restarts = |(symbols, upgrade)| restarts_of_a_board(symbols, upgrade, |epoch| epoch % 300 == 20);
    assert_eq!([(8191, 640), (8192, 640), (8192, 0)].map(restarts), [0, 1, 0]);
}

#[test]
#[ignore = "it takes a minute, and gigabytes"]
fn a_board_whose_window_would_overflow_a_frame_gets_it_in_pieces() {
    let is_at_an_edge = |epoch| [10, 19].contains(&(epoch / PAGE_EPOCHS));
    assert_eq!(restarts_of_a_board(40_000, 640, |epoch| is_at_an_edge(epoch) || epoch % PAGE_EPOCHS == 0), 1);
}

#[test]
fn a_relay_follows_the_upgrade_from_any_checkpoint_and_the_format_changes_only_once_at_a_page() {
    let world = World::upgraded(random::feed(), &history(), EPOCHS, 96);
    let newest = world.views.last().unwrap();
    for joined in [31, 95, 127] {
        let (dir, keyring) = (tempfile::tempdir().unwrap(), &mut Keyring::new(world.feed, 0));
        let checkpoint = world.views[joined].checkpoint().unwrap();
        let mut forest = Forest::restore(dir.path(), Retention::FOR_EVER, &checkpoint, keyring).unwrap();
        for epoch in joined as u64 + 1..EPOCHS {
            forest.follow(newest.epoch(Epoch(epoch)).unwrap(), keyring).unwrap();
        }
        let view = forest.view();
        for id in view.archive().missing(&view) {
            view.archive().import(&view, id, &newest.archive().export(id).unwrap()).unwrap();
        }
        let mut clients = BOARDS.map(|query| world.subscribe(query, 70));
        take_bundles(&view, &mut clients, usize::MAX);
        clients.iter().for_each(|client| client.assert_exact());
    }
    for (after, format) in [(70, Format::Two), (127, Format::One)] {
        let mut tip = world.views[after].tip();
        tip.format = format;
        assert!(tip.draft(Body::default(), Vec::new(), 1).is_err());
    }
}

#[test]
#[ignore = "long"]
fn idle_symbols_leave_the_tables_and_their_windows_stay_exact() {
    // Two crowds are listed and fall idle, which ends two eras. A few of them trade again.
    let crowd =
        |epoch: u64, prefix: char| (0..17_000).map(move |n| format!("{epoch} {prefix}{n} {} 2", 5 + n % 3));
    let steady = |epoch: u64| {
        [format!("{epoch}+5 A {} 1", 100 + epoch % 7), format!("{epoch}+6 X{} 0.5 3", epoch * 97)]
    };
    let lines = (0..170).flat_map(|epoch| {
        let listed = [(10, 'X'), (100, 'Y')].into_iter().filter(move |(at, _)| *at == epoch);
        listed.flat_map(|(at, prefix)| crowd(at, prefix)).chain(steady(epoch))
    });
    let world = World::new(&trades(&Vec::from_iter(lines)), 170);
    let long = "SELECT symbol, low, close, turnover FROM trades GROUP BY symbol WINDOW 16s EVERY 3s";
    let named = "SELECT symbol, close, count FROM trades WHERE symbol IN ('X97', 'X9700', 'Y5') GROUP BY symbol WINDOW 12s";
    for (query, first) in
        [(BOARDS[1], 40), (BOARDS[2], 113), (BOARDS[3], 9), (long, 100), (long, 169), (named, 5)]
    {
        serve_at_random(&mut StdRng::seed_from_u64(first), &mut [world.subscribe(query, first)], 0);
    }
    let brief = "SELECT symbol, close, volume FROM trades GROUP BY symbol WINDOW 1s";
    let bytes = take_bundles(&world.views[90], &mut [world.subscribe(brief, 90)], usize::MAX);
    assert!(bytes < 2000, "{bytes} B for a dozen symbols");

    let (dir, keyring) = (tempfile::tempdir().unwrap(), &mut Keyring::new(world.feed, 0));
    let checkpoint = world.views[130].checkpoint().unwrap();
    let mut forest = Forest::restore(dir.path(), Retention::FOR_EVER, &checkpoint, keyring).unwrap();
    (128..170)
        .for_each(|epoch| _ = forest.follow(world.views[169].epoch(Epoch(epoch)).unwrap(), keyring).unwrap());
}

#[test]
#[ignore = "long"]
fn a_window_of_very_many_steps_stays_exact_in_bounded_memory() {
    const WINDOW: u64 = 4200;
    let line = |epoch: u64| {
        format!("{epoch} {} {} {}", ["A", "B"][epoch as usize % 2], 100 + epoch * 7 % 23, 1 + epoch % 9)
    };
    let world = World::new(&trades(&Vec::from_iter((0..2 * WINDOW + 300).map(line))), 2 * WINDOW + 300);
    let selections = [
        "symbol, open, high, low, vwap FROM trades WHERE symbol IN ('A', 'B') GROUP BY symbol",
        "close, vwap FROM trades WHERE symbol = 'A'",
        "symbol, high, close, volume FROM trades GROUP BY symbol",
    ];
    for selection in selections {
        let query = format!("SELECT {selection} WINDOW {WINDOW}00ms");
        let mut clients = [world.subscribe(&query, 150)];
        serve_at_random(&mut StdRng::seed_from_u64(1), &mut clients, 0);
        let memory = allocation_counter::measure(|| drop(clients[0].subscription.clone())).bytes_max;
        assert!(memory < 64 << 10, "{memory} B: {query}");
    }
}
