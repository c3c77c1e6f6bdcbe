//! A long catch-up behind a slow link of the subscriber's own.

use std::sync::Arc;
use std::time::Duration;

use tickproof_market::{Market, MarketSpec};
use tickproof_sim::Transport::{Browser, Datagram};
use tickproof_sim::judge::assert_safe;
use tickproof_sim::net::{Link, Unit};
use tickproof_sim::{Trading, Transport, World, in_parallel, ms};

use crate::support::*;

/// Ten subscribers of about 8 kB a second, each on a link of its own, who have just been cut off for 50 s.
fn after_a_cut(transport: Transport, relays: usize, bytes_per_second: f64) -> World {
    let market = Market::new(&MarketSpec { rate: 1500, symbols: 1, ..MarketSpec::default() }, 0).unwrap();
    let mut world = genesis(true, relays);
    world.set_transport(transport);
    world.exchange.trading = Trading::Market(Arc::new(market));
    (0..relays).for_each(|relay| delay(&mut world, relay, 40));
    world.run(3000);
    for _ in 0..10 {
        let user = world.join(&["SELECT * FROM trades WINDOW 2s EVERY 1s"]);
        let link = world.net.add_link(Link::queueing(Unit::Bytes, bytes_per_second, ms(300)));
        world.net.accesses[user].link = Some(link);
        world.run(230);
    }
    world.run(15_000);
    for (is_cut, milliseconds) in [(true, 50_000), (false, 0)] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(milliseconds);
    }
    world
}

/// How long the slowest takes to get a fresh result, if that is under 40 s.
fn time_to_catch_up(mut world: World) -> Duration {
    let start = world.now();
    world.run(40_000);
    assert_safe(&world);
    let took = world.users.iter().map(|user| {
        let fresh = user.results(0).iter().find(|taken| taken.at > start && taken.fresh);
        fresh.map_or(Duration::MAX, |taken| taken.at - start)
    });
    took.max().unwrap()
}

/// The link needs about 10 s for it.
#[test]
fn a_catch_up_does_not_share_the_link_with_its_copies() {
    in_parallel([1, 6], |relays| {
        let took = time_to_catch_up(after_a_cut(Browser, relays, 50e3));
        assert!(took < ms(20_000), "{relays} relays: {took:?}");
    });
}

/// Each subscriber gets 12 kB a second from it, which is enough to count as arriving. The catch-up would take 90 s.
#[test]
fn a_relay_that_draws_it_out_holds_the_search_for_a_quarter_of_the_outage() {
    let mut world = after_a_cut(Browser, 2, 2e6);
    throttle(&mut world, 0, 120_000);
    world.conduct(1).frozen = true;
    world.run(2000);
    world.conduct(1).frozen = false;
    let took = time_to_catch_up(world);
    assert!(took < ms(50_000 / 4 + 5000), "{took:?}");
}

/// Trains and a stream race for it, and each voids the other's piece.
#[test]
#[should_panic = "it is still stale"]
fn it_is_as_quick_by_datagram() {
    let took = time_to_catch_up(after_a_cut(Datagram, 6, 50e3));
    assert!(took < ms(20_000), "it is still stale after {took:?}");
}
