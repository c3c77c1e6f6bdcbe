//! Small worlds, and the queries that they ask.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::Refusal;
use tickproof_delivery::Choice;
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{assert_safe, assert_well};
use tickproof_sim::net::{Link, Paths, Unit};
use tickproof_sim::{Pick, Trading, User, World, ms};

pub const TRADES: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 3s";
pub const VWAP: &str = "SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 2s";
pub const TABLE: &str = "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 4s EVERY 1s";
pub const BARS: &str = "SELECT open, high, low, count FROM trades WHERE qty > 1 WINDOW 2500ms EVERY 300ms";
/// One query for each kind of window and proof.
pub const QUERIES: [&str; 4] = [TRADES, VWAP, TABLE, BARS];
pub const EVERY_SECOND: &str = "SELECT vwap FROM trades WHERE symbol = 'GOLD' WINDOW 2s EVERY 1s";
pub const NO_QUERY: &[&str] = &[];

pub const ANY: Pick = |_| true;
pub const LISTS: Pick = |plan| plan.lists_trades;
pub const AGGREGATES: Pick = |plan| !plan.lists_trades;
pub const GROUPS: Pick = |plan| plan.grouped;

/// At the genesis, on a near network.
pub fn genesis(datagrams: bool, relays: usize) -> World {
    let mut world = World::new(Paths::Near, relays, 0);
    world.options.datagrams = datagrams;
    world
}

/// With five seconds of history.
pub fn started(datagrams: bool, relays: usize) -> World {
    let mut world = genesis(datagrams, relays);
    world.run(5000);
    world
}

/// Subscribers who joined over a second. One in five is due every epoch.
pub fn crowd(datagrams: bool, relays: usize, users: usize, choice: Choice) -> World {
    let mut world = started(datagrams, relays);
    world.options.choice = choice;
    for _ in 0..10 {
        for _ in 0..users / 10 {
            world.join(&[if world.users.len().is_multiple_of(5) { VWAP } else { EVERY_SECOND }]);
        }
        world.run(100);
    }
    world.run(1500);
    world
}

pub fn join(world: &mut World, count: usize, queries: &[&str]) {
    (0..count).for_each(|_| _ = world.join(queries));
}

/// Adds so many milliseconds each way.
pub fn delay(world: &mut World, relay: usize, milliseconds: u64) {
    world.net.lines[relay].impairment.delay = ms(milliseconds);
}

/// Gives a relay a link of so many bytes a second, with a queue that drops nothing that a test sends.
pub fn throttle(world: &mut World, relay: usize, bytes_per_second: u32) {
    let link = world.net.add_link(Link::queueing(Unit::Bytes, bytes_per_second.into(), ms(3_600_000)));
    world.net.lines[relay].link = Some(link);
}

/// Starts a relay again, with no seat for anybody or with all of them.
pub fn set_full(world: &mut World, relay: usize, is_full: bool) {
    world.relays[relay].limits.subscribers = if is_full { 0 } else { usize::MAX };
    world.kill(relay);
    world.restart(relay);
}

pub fn refuse(world: &mut World, relays: impl IntoIterator<Item = usize>, refuses: Option<(Pick, Refusal)>) {
    relays.into_iter().for_each(|relay| world.conduct(relay).refuses = refuses);
}

pub fn freeze(world: &mut World, relays: impl IntoIterator<Item = usize>) {
    relays.into_iter().for_each(|relay| world.conduct(relay).frozen = true);
}

pub fn never_stale(world: &World) -> bool {
    !world.users.iter().any(User::was_stale)
}

pub fn longest_wait(world: &World) -> Duration {
    world.users.iter().map(|user| user.longest_wait(0)).max().unwrap()
}

/// How many subscribers have moved.
pub fn movers(world: &World) -> usize {
    world.users.iter().filter(|user| !user.switches().is_empty()).count()
}

/// The leases that have been opened.
pub fn admitted(world: &World) -> u64 {
    world.relays.iter().map(|relay| relay.stats().admitted).sum()
}

/// Cuts everyone off for 5.5 s, checks that all is well 2 s later, and counts the leases that were opened meanwhile.
pub fn leases_opened_by_a_cut(mut world: World) -> u64 {
    let before = admitted(&world);
    for (is_cut, milliseconds) in [(true, 5500), (false, 2000)] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(milliseconds);
    }
    assert_well(&world);
    admitted(&world) - before
}

/// The longest that any of thirty subscribers waits when the first of two relays is dead, or dies after they have joined.
pub fn wait_for_a_far_relay(one_way_ms: [u64; 2], is_failover: bool) -> Duration {
    let mut world = started(true, 2);
    world.options.choice = Choice::Spread;
    (0..2).for_each(|relay| delay(&mut world, relay, one_way_ms[relay]));
    (!is_failover).then(|| world.switch_off(0));
    join(&mut world, 30, &[VWAP]);
    if is_failover {
        world.run(8000);
        world.switch_off(0);
    }
    world.run(60_000);
    assert_safe(&world);
    let is_served = |user: &User| user.results(0).last().is_some_and(|last| last.fresh && last.relay == 1);
    assert!(world.users.iter().all(is_served), "one is not served");
    world.users.iter().map(|user| user.queries[0].first_wait()).fold(longest_wait(&world), Duration::max)
}

/// Three listed relays so many milliseconds away, whose market fills long datagrams.
pub fn busy_market(one_way_ms: u64) -> World {
    let market = Market::new(&MarketSpec { rate: 400, ..MarketSpec::default() }, 0).unwrap();
    let mut world = genesis(true, 3);
    (world.options.choice, world.exchange.trading) = (Choice::Spread, Trading::Market(Arc::new(market)));
    (0..3).for_each(|relay| delay(&mut world, relay, one_way_ms));
    world.run(3000);
    world
}
