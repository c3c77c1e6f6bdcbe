//! One query's trouble never slows the failover of the subscriber's others.

use std::time::Duration;

use tickproof_core::Refusal;
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::{World, ms};

use super::DATAGRAMS;
use crate::support::*;

/// No datagram holds it.
fn watchlist() -> String {
    let names = Vec::from_iter((0..200).map(|n| format!("'SYM{n}'"))).join(", ");
    format!("SELECT volume FROM trades WHERE symbol IN ({names}) WINDOW 1s")
}

/// Four relays refuse or withhold lists, and a fifth is down, so that those never end.
fn beside_stuck_lists(query: &str, lists: usize, refusal: Option<Refusal>) -> World {
    let mut world = started(DATAGRAMS, 5);
    refuse(&mut world, 0..4, refusal.map(|refusal| (LISTS, refusal)));
    (0..4).for_each(|relay| world.conduct(relay).withholds = Some(LISTS));
    world.kill(4);
    world.join(&[vec![query], vec![TRADES; lists]].concat());
    world.run(60_000);
    world
}

fn failover(mut world: World, strike: fn(&mut World, usize)) -> Duration {
    let (home, before) = (world.users[0].relay().unwrap(), world.users[0].results(0).len());
    strike(&mut world, home);
    world.run(30_000);
    assert_safe(&world);
    assert_current(&world, 0, 0);
    world.users[0].results(0)[before..].iter().map(|taken| taken.wait()).max().unwrap()
}

fn fails_over_at_once(query: &str, lists: usize) {
    for refusal in [Some(Refusal::Busy), Some(Refusal::OverLimit), None] {
        for strike in [World::switch_off, World::kill] {
            let wait = failover(beside_stuck_lists(query, lists, refusal), strike);
            assert!(wait < ms(1000), "{refusal:?}: {wait:?}");
        }
    }
}

#[test]
fn a_stuck_query_slows_no_failover() {
    fails_over_at_once(VWAP, 1);
}

#[test]
fn nor_does_it_hide_a_query_that_fits_no_datagram() {
    fails_over_at_once(&watchlist(), 1);
}

#[test]
fn nor_do_so_many_that_they_fill_one() {
    fails_over_at_once(VWAP, 30);
}

#[test]
fn the_stuck_query_is_still_sought_while_the_other_keeps_losing_packets() {
    let mut world = beside_stuck_lists(VWAP, 1, Some(Refusal::OverLimit));
    world.net.lines.iter_mut().take(4).for_each(|line| line.impairment.loss = 0.1);
    world.restart(4);
    world.run(90_000);
    assert!(!world.users[0].results(1).is_empty());
}

#[test]
fn refusals_of_different_times_do_not_add_up_to_an_end() {
    let mut world = started(DATAGRAMS, 2);
    world.join(&[VWAP, "SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 3s EVERY 1h"]);
    world.run(2000);
    for refusing in [1, 0] {
        refuse(&mut world, [refusing], Some((ANY, Refusal::Unauthorized)));
        world.kill(1 - refusing);
        world.kill(refusing);
        world.restart(refusing);
        world.run(5000);
        world.restart(1 - refusing);
        world.run(20_000);
        refuse(&mut world, [refusing], None);
        world.run(30_000);
    }
    assert_eq!(world.users[0].endings(), []);
    assert_well(&world);
}
