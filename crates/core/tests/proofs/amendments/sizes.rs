//! What amendments add to a subscriber's updates. With `--nocapture` this prints the journal's table.

use tickproof_core::Seq;

use crate::history::trades;
use crate::world::{Amend, World};

const EDGE: u64 = 800;

#[test]
fn a_bust_costs_a_window_only_if_that_nets_it() {
    // `S0` has ten of each epoch's 29 trades.
    let lines = (0..EDGE + 10).flat_map(|epoch| {
        (0..29u64).map(move |n| {
            format!("{epoch} S{} {}.25 {}00 buy", n.saturating_sub(9), 90 + (epoch + n) % 9, 1 + n % 4)
        })
    });
    let trades = trades(&Vec::from_iter(lines));
    let busts = |first: u64, count: u64| {
        Vec::<Amend>::from_iter((0..count).map(|n| (EDGE, Seq((first + n / 10) * 29 + n % 10 + 1), None)))
    };
    let worlds = [vec![], busts(5, 1), busts(500, 1), busts(300, 4096)]
        .map(|all| World::amended(&trades, EDGE + 10, &all));
    let list = Vec::from_iter((0..20).map(|n| format!("'S{n}'"))).join(", ");
    for what in [
        "vwap FROM trades WHERE symbol = 'S0'",
        "open, high, low, close FROM amended_trades WHERE symbol = 'S0'",
        "vwap FROM amended_trades WHERE symbol = 'S0' AND qty >= 200",
        "* FROM amended_trades WHERE symbol = 'S0'",
        &format!("symbol, close FROM amended_trades WHERE symbol IN ({list}) GROUP BY symbol"),
        "symbol, vwap FROM trades GROUP BY symbol",
        "symbol, high, close FROM amended_trades GROUP BY symbol",
    ] {
        let query = format!("SELECT {what} WINDOW 60s EVERY 1s");
        // The first window, the update that tells of the busts, and the next.
        let sizes @ [none, outside, inside, many] = worlds.each_ref().map(|world| {
            let mut client = world.subscribe(&query, EDGE - 11);
            client.follow(world.last()).assert_exact();
            [0, 1, 2].map(|update| client.updates[update].1)
        });
        println!("{sizes:?} {what}");
        let reads_records = what.contains("qty") || what.starts_with('*');
        assert!(
            outside[1] < none[1] + if what.ends_with("trades GROUP BY symbol") { 450 } else { 130 },
            "{what}"
        );
        if what.contains("amended_trades") {
            assert!(inside[1] <= none[0] + 4000, "{what}");
            assert!(many[1] < none[0] + 4096 * if reads_records { 20 } else { 4 }, "{what}");
        } else {
            assert!(many[1] <= outside[1] + 8, "{what}");
        }
    }
}

#[test]
fn netting_last_prices_costs_named_symbols_a_few_bytes() {
    let lines =
        (0..EDGE + 20).flat_map(|epoch| (0..100).map(move |n| format!("{epoch} S{n} {} 1", 90 + epoch % 9)));
    let world = World::amended(&trades(&Vec::from_iter(lines)), EDGE + 20, &[(64, Seq(1), None)]);
    for symbols in ["WHERE symbol IN ('S0', 'S1', 'S2', 'S3', 'S4', 'S5')", ""] {
        // The first window, and the next update.
        let sizes @ [reported, netted] = ["trades", "amended_trades"].map(|table| {
            let query = format!("SELECT symbol, last, prev_close FROM {table} {symbols} GROUP BY symbol SINCE EACH 1m EVERY 1s");
            let mut client = world.subscribe(&query, EDGE);
            client.follow(world.last()).assert_exact();
            [0, 1].map(|update| client.updates[update].1)
        });
        println!("{sizes:?} {symbols}");
        assert!(symbols.is_empty() || netted[0] <= reported[0] + 8 && netted[1] == reported[1]);
    }
}
