//! Bounds on the bytes of updates, which are exact and so can be tested.

use tickproof_core::proof::node::PAGE_EPOCHS;

use crate::history::trades;
use crate::world::World;

#[test]
fn the_leaving_edge_of_a_vwap_is_short_in_every_update_however_long_the_window() {
    /// Of the 1,200 B allowed, what a head and a directory of 1,000 symbols leave.
    const MOST_BYTES: usize = 700;
    const WINDOW: u64 = 70 * PAGE_EPOCHS;
    let line = |n: u64| {
        format!(
            "{} A {}.25 {} {}",
            n / 2,
            9100 + n * 7 % 23,
            1 + n * 13 % 900,
            ["buy", "sell"][n as usize % 2]
        )
    };
    let world = World::new(&trades(&Vec::from_iter((0..4 * WINDOW + 80).map(line))), 2 * WINDOW + 40);
    for step in [1, 10] {
        let query =
            format!("SELECT vwap FROM trades WHERE symbol = 'A' WINDOW {WINDOW}00ms EVERY {step}00ms");
        let mut client = world.subscribe(&query, WINDOW + 7);
        client.follow(world.last()).assert_exact();
        let most = client.updates[1..].iter().map(|(_, bytes)| *bytes).max();
        assert!(most.unwrap() <= MOST_BYTES, "{most:?} B: {query}");
    }
}
