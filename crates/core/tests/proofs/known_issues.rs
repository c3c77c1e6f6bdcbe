//! What kinds, sessions and last prices should do, and do not yet. See `docs/known-issues.md`.

use tickproof_core::{Content, Timetable, Trade};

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
#[should_panic(expected = "pooling takes")]
fn a_board_that_pools_the_closes_of_two_kinds_takes_no_more_bytes_than_their_table() {
    let [table, pooled] = ["'odd'", "'odd', 'regular'"].map(|kinds| board_bytes(&kinds::history(), kinds));
    assert!(pooled <= table + table / 10, "pooling takes {pooled} B for {table} B");
}

#[test]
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
#[should_panic(expected = "IdleSymbols")]
fn a_feed_of_the_first_release_gives_every_symbols_last_price() {
    let world = World::upgraded(random::feed(), &busy_history(), EPOCHS, 32);
    world
        .subscribe("SELECT symbol, last FROM trades GROUP BY symbol WINDOW 1s", FIRST)
        .follow(FIRST)
        .assert_exact();
}

#[test]
#[should_panic(expected = "it has no row")]
fn an_earlier_releases_symbol_that_reads_as_a_kinds_lane_stays_on_the_board() {
    let renamed = busy_history().into_iter().map(|trade| Trade { symbol: "\x1fodd\x1fA".into(), ..trade });
    let world = World::new(&Vec::from_iter(renamed), EPOCHS);
    let mut client = world.subscribe("SELECT symbol, count FROM trades GROUP BY symbol WINDOW 1m", FIRST);
    let Content::Rows(rows) = client.catch_up(FIRST).answers[0].content() else { panic!("no rows") };
    assert!(rows.iter().next().is_some(), "it has no row");
}
