//! A board of one side in a large market, whose steps are sent ahead of their results.

use std::sync::Arc;

use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::assert_well;
use tickproof_sim::{Trading, World, ms};

use super::DATAGRAMS;
use crate::support::*;

const BOARD: &str =
    "SELECT symbol, volume FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 15s EVERY 5s";

/// A whole step would take most of a second on either relay's link.
fn watching() -> World {
    let market = Market::new(&MarketSpec { rate: 3000, symbols: 100, ..MarketSpec::default() }, 0).unwrap();
    let mut world = genesis(DATAGRAMS, 2);
    world.exchange.trading = Trading::Market(Arc::new(market));
    world.run(16_000);
    world.join(&[BOARD]);
    world.run(2000);
    (0..2).for_each(|relay| throttle(&mut world, relay, 300_000));
    world
}

#[test]
fn it_is_on_time_on_a_link_that_is_too_slow_for_a_step_at_once() {
    let mut world = watching();
    world.run(31_000);
    assert_well(&world);
    assert!(movers(&world) == 0 && longest_wait(&world) < ms(250), "{:?}", longest_wait(&world));
}

#[test]
fn another_relay_carries_on_in_the_middle_of_a_step() {
    for after_ms in [500, 2500, 4500] {
        let mut world = watching();
        world.run(after_ms);
        world.kill(0);
        world.run(16_000 - after_ms);
        assert_well(&world);
        assert_eq!(movers(&world), 1);
    }
}
