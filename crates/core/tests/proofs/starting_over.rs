//! A query that relays cannot carry on gets its next result as a new subscription would.

use tickproof_core::{Keyring, Start, Verifier};

use crate::history::trades;
use crate::rig::{Exchange, User, end};
use crate::world::World;

#[test]
fn a_running_start_is_given_up_for_the_first_result_that_is_wanted() {
    let mut exchange = Exchange::new(250);
    let verifier = Verifier::new(Keyring::new(exchange.feed, 0), [9; 32], false);
    let mut user = User { verifier, now: end(249), ..User::new(&exchange) };
    let text = "SELECT symbol, count FROM trades WHERE qty > 0 GROUP BY symbol WINDOW 2s EVERY 30s ALIGNED";
    let query = user.subscribe(text, Start::Now);
    user.renew(&mut exchange, end(0));
    let before = user.verifier.progress(query).unwrap();
    assert_eq!(before.cursor.first.0 + 300, before.due.0, "it has a running start");
    assert!(user.verifier.start_over_if_harmless(query) && !user.verifier.start_over(query));
    let due = before.due.0;
    assert_eq!(user.verifier.progress(query).unwrap().cursor.known.0, due + 1 - 20);
    exchange.run(300);
    user.now = end(due);
    user.hear(&exchange, query, due);
    assert_eq!(user.told(), format!("started@{due} {due}"));
}

#[test]
fn a_prefix_leaves_the_board_once_that_lacks_idle_symbols() {
    let copper = (0..20).map(|n| format!("0 CU{n} {} 1", 1 + n));
    let world =
        World::new(&trades(&Vec::from_iter(copper.chain((0..17_000).map(|n| format!("9 X{n} 1 1"))))), 100);
    let text = "SELECT symbol, last FROM trades WHERE symbol LIKE 'CU%' GROUP BY symbol WINDOW 2s EVERY 1s";
    let (mut user, mut restarts) = (User::of(world.feed), 0);
    let query = user.subscribe_at(text, 5);
    for view in world.views[5..].iter().step_by(10) {
        if user.bundle_from(view, query, usize::MAX).is_empty() {
            restarts += u32::from(user.verifier.start_over_if_harmless(query));
        }
        user.receive(&user.bundle_from(view, query, usize::MAX)).unwrap();
    }
    let answers = Vec::from_iter(user.events().into_iter().filter_map(|event| match event {
        tickproof_core::Event::Result { answer, .. } => Some(answer),
        _ => None,
    }));
    world.oracle.assert_exact(text, &answers);
    assert_eq!((answers.len(), restarts), (10, 1));
}

#[test]
fn a_window_is_kept_if_a_new_one_needs_older_history() {
    let exchange = Exchange::new(60);
    for (what, as_last_resort) in [("count", true), ("*", false)] {
        let mut user = User::new(&exchange);
        let query = user.subscribe_at(&format!("SELECT {what} FROM trades WHERE symbol = 'A' WINDOW 1s"), 20);
        user.hear(&exchange, query, 59);
        assert!(!user.verifier.start_over_if_harmless(query));
        assert_eq!(user.verifier.start_over(query), as_last_resort);
    }
}

#[test]
fn a_prefix_has_last_prices_on_a_feed_whose_tables_have_had_two_eras() {
    let tape = Vec::from_iter((0..20).map(|n| format!("0 CU{n} {} 1", 1 + n)));
    let world = World::upgraded(crate::random::feed(), &trades(&tape), 80, 32);
    let text = "SELECT symbol, last FROM trades WHERE symbol LIKE 'CU%' GROUP BY symbol WINDOW 1s";
    world.subscribe(text, 70).follow(79).assert_exact();
}

/// One symbol with the prefix trades at first, and 9,000 more in epoch 20.
fn outgrown_prefix() -> World {
    let later = (0..9000).map(|n| format!("20 CU{n} 1 1"));
    World::new(&trades(&Vec::from_iter(["0 CU 1 1".to_owned()].into_iter().chain(later))), 22)
}

#[test]
fn a_prefix_with_too_many_symbols_for_lanes_takes_the_board() {
    let world = outgrown_prefix();
    let mut user = User::of(world.feed);
    let query = user.subscribe_at(
        "SELECT symbol, last FROM trades WHERE symbol LIKE 'CU%' GROUP BY symbol WINDOW 1s",
        19,
    );
    user.receive(&user.bundle_from(&world.views[19], query, usize::MAX)).unwrap();
    assert!(user.verifier.start_over(query));
    user.receive(&user.bundle_from(&world.views[21], query, usize::MAX)).unwrap();
    assert_eq!(user.told(), "19! 20! 21!");
}

#[test]
fn an_earlier_result_of_a_prefix_is_served_however_many_symbols_gain_it_later() {
    let world = outgrown_prefix();
    let query = "SELECT count FROM trades WHERE symbol LIKE 'CU%' WINDOW 1s EVERY 1h";
    world.subscribe(query, 9).catch_up(world.last()).assert_exact();
}
