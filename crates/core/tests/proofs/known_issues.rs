//! What kinds, sessions and last prices should do, and do not yet. See `docs/known-issues.md`.

use tickproof_core::{Timetable, Trade};

use crate::history::{EPOCHS, FIRST, busy_history};
use crate::world::{World, take_bundles};
use crate::{kinds, random};

fn board_bytes(trades: &[Trade], kinds: &str) -> usize {
    let world = World::new(trades, EPOCHS);
    let query = format!("SELECT symbol, close FROM trades WHERE kind IN ({kinds}) GROUP BY symbol WINDOW 3s");
    let mut clients = [world.subscribe(&query, FIRST)];
    world.views.iter().map(|view| take_bundles(view, &mut clients, usize::MAX)).sum()
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "pooling takes")]
fn a_board_that_pools_the_closes_of_two_kinds_takes_no_more_bytes_than_their_table() {
    let [table, pooled] = ["'odd'", "'odd', 'regular'"].map(|kinds| board_bytes(&kinds::history(), kinds));
    assert!(pooled <= table + table / 10, "pooling takes {pooled} B for {table} B");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "it pays for other kinds")]
fn a_regular_board_takes_no_bytes_for_other_kinds() {
    let relabelled = |trade: &Trade| Trade { kind: "odd".parse().unwrap(), ..trade.clone() };
    let [idle, odd] = [Vec::new(), busy_history().iter().map(relabelled).collect()];
    assert!(board_bytes(&odd, "'regular'") <= board_bytes(&idle, "'regular'"), "it pays for other kinds");
}

#[test]
#[should_panic(expected = "a window lasts at most 1h")]
fn a_daily_session_takes_a_filter() {
    let query = "SELECT count FROM trades WHERE qty > 5 SINCE '09:30 UTC'".parse().unwrap();
    Timetable::new(&random::feed(), &query).unwrap();
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "IdleSymbols")]
fn a_feed_of_the_first_release_gives_every_symbols_last_price() {
    let world = World::upgraded(random::feed(), &busy_history(), EPOCHS, 32);
    world
        .subscribe("SELECT symbol, last FROM trades GROUP BY symbol WINDOW 1s", FIRST)
        .follow(FIRST)
        .assert_exact();
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "it pays for its market")]
fn a_symbols_odd_lots_take_about_the_bytes_of_its_regular_trades() {
    let world = World::new(&kinds::history(), EPOCHS);
    let [regular, odd] = ["regular", "odd"].map(|kind| {
        let query = format!("SELECT vwap FROM trades WHERE symbol = 'B' AND kind = '{kind}' WINDOW 1s");
        let mut clients = [world.subscribe(&query, FIRST)];
        world.views.iter().map(|view| take_bundles(view, &mut clients, usize::MAX)).sum::<usize>()
    });
    assert!(odd <= regular + regular / 10, "it pays for its market: {odd} B for {regular} B");
}
