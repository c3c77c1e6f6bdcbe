//! A result is served whenever its own window is kept, live or catching up.

mod gaps;

use rand::prelude::*;
use tickproof_core::evidence::{Method, Update};
use tickproof_core::{Cursor, Epoch, Rejection, Trade};
use tickproof_forest::{Forest, PAGE_EPOCHS, Prover, Retention, Stream, Unproven};

use crate::history::{EPOCHS, history, trades};
use crate::properties::Seed;
use crate::random;
use crate::world::{Client, World, take_bundles, update};

const KEPT: u64 = 5 * PAGE_EPOCHS;
const RETENTION: Retention = Retention { trades_epochs: KEPT, pages_epochs: KEPT };

/// A hundred symbols, and then so few trades that tables are stored seldom.
fn quiet_market(epochs: u64) -> Vec<Trade> {
    let later = (1..epochs).step_by(13).map(|epoch| format!("{epoch} S{} {} 2", epoch % 7, epoch % 11));
    trades(&Vec::from_iter((0..100).map(|n| format!("0 S{n} 5 1")).chain(later)))
}

/// Serves each client from a relay that keeps little, at random times up to the last at which its window is kept.
fn serve_within_retention(rng: &mut StdRng, world: &World, clients: &mut [Client<'_>]) {
    let (dir, keyring) = (tempfile::tempdir().unwrap(), &mut world.keyring());
    let mut forest = Forest::create(dir.path(), world.feed, RETENTION).unwrap();
    for signed in world.views.iter().map(|view| view.latest().unwrap()) {
        let end = forest.follow(signed.clone(), keyring).unwrap().end().0;
        if end.is_multiple_of(PAGE_EPOCHS) {
            forest.flush().unwrap();
            // No table that was made earlier is at hand in a new view.
            let checkpoint = forest.view().checkpoint().unwrap();
            forest.jump(&checkpoint, keyring).unwrap();
        }
        for client in &mut *clients {
            let (due, window) = (client.subscription.due().0, client.subscription.plan().window);
            if due + KEPT <= end + window || rng.random_bool(0.01) {
                client.fail_over();
                take_bundles(&forest.view(), std::slice::from_mut(client), 40_000);
            }
        }
    }
    clients.iter().for_each(Client::assert_exact);
}

#[test]
#[ignore = "long"]
fn a_result_needs_no_history_from_before_its_window() {
    const EPOCHS: u64 = 20 * PAGE_EPOCHS;
    for seed in random::seeds(3).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let trades = if seed.0 == 0 { quiet_market(EPOCHS) } else { random::market(rng, EPOCHS) };
        let world = World::new(&trades, EPOCHS);
        let boards = ["open, close", "count", "vwap"]
            .map(|columns| format!("SELECT symbol, {columns} FROM trades GROUP BY symbol WINDOW 1s"));
        let drawn = Vec::from_iter((0..20).map(|_| random::query(rng, &trades, EPOCHS)));
        let mut queries = Vec::new();
        for query in boards.iter().chain(&drawn) {
            let what = &query[..query.rfind(" WINDOW ").unwrap()];
            let lengths = [(42, 154), (154, 154), (154, 13), (rng.random_range(1..KEPT - 2), 200)];
            queries
                .extend(lengths.map(|(window, step)| format!("{what} WINDOW {window}00ms EVERY {step}00ms")));
        }
        let mut clients =
            Vec::from_iter(queries.iter().map(|it| world.subscribe(it, rng.random_range(0..KEPT))));
        serve_within_retention(rng, &world, &mut clients);
    }
}

#[test]
fn a_new_relay_fetches_the_pages_that_its_oldest_tables_are_rebuilt_from() {
    let world = World::new(&quiet_market(12 * PAGE_EPOCHS), 12 * PAGE_EPOCHS);
    let (dir, newest) = (tempfile::tempdir().unwrap(), world.views.last().unwrap());
    let checkpoint = newest.checkpoint().unwrap();
    let view = Forest::restore(dir.path(), RETENTION, &checkpoint, &mut world.keyring()).unwrap().view();
    let losses = view.archive().losses();
    assert_eq!(view.archive().missing(&view).len(), 10);
    while let Some(id) = view.archive().missing(&view).first() {
        view.archive().import(&view, *id, &newest.archive().export(*id).unwrap()).unwrap();
    }
    assert!(view.archive().losses() > losses, "it looks again for what is missing");
    let query = "SELECT symbol, close FROM trades GROUP BY symbol WINDOW 15s";
    let mut clients = [world.subscribe(query, world.last())];
    take_bundles(&view, &mut clients, usize::MAX);
    clients[0].assert_exact();
}

#[test]
fn a_window_is_proven_anew_only_for_a_cursor_that_takes_that() {
    let world = World::new(&history(), EPOCHS);
    let (dir, newest) = (tempfile::tempdir().unwrap(), world.views.last().unwrap());
    let mut relay =
        Forest::restore(dir.path(), RETENTION, &world.views[127].checkpoint().unwrap(), &mut world.keyring())
            .unwrap();
    (128..EPOCHS).for_each(|epoch| {
        _ = relay.follow(newest.epoch(Epoch(epoch)).unwrap(), &mut world.keyring()).unwrap()
    });
    let query = "SELECT symbol, close FROM trades GROUP BY symbol WINDOW 1s EVERY 13s";
    let mut client = world.subscribe(query, 69);
    let cursor = client.catch_up(69).subscription.cursor();
    let [renewable, old] = [cursor, Cursor { siblings: 0, ..cursor }].map(|cursor| {
        let mut stream = Stream::new(client.stream.plan().clone(), cursor).unwrap();
        Prover::default().advance(&relay.view(), &mut stream, 0, &mut Vec::new())
    });
    assert!(renewable == Ok(true) && matches!(old, Err(Unproven::History(_))), "{renewable:?}, {old:?}");
}

#[test]
fn a_relay_that_has_not_heard_of_anothers_renewal_is_no_liar() {
    let world = World::new(&history(), EPOCHS);
    let query = "SELECT symbol, high, vwap FROM trades GROUP BY symbol WINDOW 3s EVERY 1s";
    let (view, mut held) = (world.views.last().unwrap(), world.subscribe(query, 99));
    let mut renewed = held.follow(109).clone();
    let window = world.subscribe(query, 119).peek(view).unwrap();
    let renewal = Update { from: Epoch(110), ..update(&window) };
    assert_eq!((renewal.method, renewed.offer(world.last(), &renewal)), (Method::Table, Ok(())));
    let moved = held.follow(119).peek(view).unwrap();
    assert!(matches!(renewed.offer(world.last(), &update(&moved)), Err(Rejection::OutOfPlace { .. })));
    let moved = world.subscribe(query, 119).follow(119).peek(view).unwrap();
    assert!(matches!(held.offer(world.last(), &update(&moved)), Err(Rejection::OutOfPlace { .. })));
    renewed.fail_over();
    renewed.catch_up(world.last()).assert_exact();
}

#[test]
fn a_previous_close_needs_no_history_from_the_window_before() {
    const EPOCHS: u64 = 14 * PAGE_EPOCHS;
    let tape = Vec::from_iter((0..EPOCHS).map(|epoch| format!("{epoch} A {} 1", 1 + epoch)));
    let world = World::new(&trades(&tape), EPOCHS);
    let query = "SELECT close, prev_close FROM trades WHERE symbol = 'A' WINDOW 15s EVERY 7s";
    let mut clients = [170, 191, 230].map(|first| world.subscribe(query, first));
    serve_within_retention(&mut StdRng::seed_from_u64(0), &world, &mut clients);
}
