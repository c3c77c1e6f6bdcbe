//! Which relay a subscriber settles at, and which it fails over to.

use std::time::Duration;

use tickproof_core::Site;
use tickproof_delivery::Choice;
use tickproof_protocol::RelayList;
use tickproof_sim::judge::{assert_safe, assert_well, quantile};
use tickproof_sim::net::{Line, Paths, REGIONS};
use tickproof_sim::{User, World, ms};

use super::DATAGRAMS;
use crate::support::*;

/// Relays take the regions in turn, as on [`Paths::Regions`], and each run of three is one company's.
fn site(relay: usize) -> Site {
    let [region, company] = [relay % REGIONS, relay / REGIONS].map(|number| number.to_string().parse().ok());
    Site { region, company, ..Site::default() }
}

fn address(relay: usize) -> String {
    Line::address(relay).to_string()
}

/// A crowd that has just joined.
fn placed(paths: Paths, relays: usize, users: usize, site: fn(usize) -> Site) -> World {
    let mut world = World::new(paths, relays, 0);
    let sites = (0..relays).map(|relay| (address(relay), site(relay))).collect();
    world.options.relays = World::listed(0..relays).with_sites(&sites);
    (world.options.datagrams, world.options.choice) = (DATAGRAMS, Choice::Spread);
    world.run(3000);
    for _ in 0..users {
        world.join(&[EVERY_SECOND]);
        world.run(10);
    }
    world.run(2000);
    world
}

fn share(world: &World, is_counted: impl Fn(usize, usize) -> bool) -> f64 {
    let counted =
        world.users.iter().enumerate().filter(|(number, user)| is_counted(*number, user.relay().unwrap()));
    counted.count() as f64 / world.users.len() as f64
}

fn is_near(user: usize, relay: usize) -> bool {
    user % REGIONS == relay % REGIONS
}

fn moves(world: &World) -> usize {
    world.users.iter().map(|user| user.switches().len()).sum()
}

#[test]
#[ignore = "sweep"]
fn a_crowd_finds_its_regions_and_stays_whether_or_not_the_list_names_them() {
    let unnamed_ms = if DATAGRAMS { 300_000 } else { 1_200_000 };
    for (site, milliseconds, least) in
        [(site as fn(_) -> _, 120_000, 0.98), (|_| Site::default(), unnamed_ms, 0.95)]
    {
        let mut world = placed(Paths::Regions, 9, 60, site);
        world.run(milliseconds);
        let (near, moved) = (share(&world, is_near), moves(&world));
        assert!(near >= least && moved <= 66, "{near} are near after {moved} moves");
        world.run(120_000);
        assert_safe(&world);
        assert!(moves(&world) - moved <= 6, "{} more moves", moves(&world) - moved);
    }
}

#[test]
fn a_new_weight_moves_only_the_subscribers_that_it_must() {
    let mut world = placed(Paths::Near, 3, 300, |_| Site::default());
    let sites = [(address(0), Site { weight: 400.try_into().unwrap(), ..Site::default() })].into();
    let (exchange, relays) = (&world.exchange, (0..3).map(address).collect());
    let list = RelayList::sign_with_sites(&exchange.feed, &exchange.root, 2, relays, &sites);
    (0..3).for_each(|relay| world.conduct(relay).list = Some(list.clone()));
    // It would rather keep its subscribers.
    world.conduct(1).list = Some(list.plain());
    world.run(120_000);
    assert_well(&world);
    let heavy = share(&world, |_, relay| relay == 0);
    assert!((0.6..0.73).contains(&heavy), "{heavy}");
    assert!(world.users.iter().flat_map(User::switches).all(|(_, to)| to == 0));
}

#[test]
#[ignore = "sweep"]
fn a_lost_region_or_company_costs_one_move_and_its_crowd_drifts_back() {
    for is_lost in [|relay| relay % REGIONS == 0, |relay| relay < REGIONS] as [fn(usize) -> bool; 2] {
        let mut world = placed(Paths::Regions, 9, 180, site);
        world.run(110_000);
        let (before, moved) =
            (Vec::from_iter(world.users.iter().map(|user| user.relay().unwrap())), moves(&world));
        let displaced = Vec::from_iter((0..180).filter(|user| is_lost(before[*user])));
        (0..9).filter(|relay| is_lost(*relay)).for_each(|relay| world.switch_off(relay));
        let start = world.now();
        world.run(5000);
        let longest = |user: &usize| {
            let results = world.users[*user].results(0).iter().filter(|taken| taken.at > start);
            results.map(|taken| taken.wait()).max().unwrap_or(Duration::MAX)
        };
        let wait = quantile(&Vec::from_iter(displaced.iter().map(longest)), 0.9);
        assert!(wait < ms(350) && moves(&world) - moved <= displaced.len() + 3, "{wait:?}");
        for region in 1..REGIONS {
            let took = share(&world, |user, relay| is_lost(before[user]) && relay % REGIONS == region);
            assert!(took > 0.07, "region {region} took {took}");
        }

        world.run(60_000);
        (0..9).for_each(|relay| world.restart(relay));
        world.run(10_000);
        assert!(
            share(&world, |_, relay| is_lost(relay)) < displaced.len() as f64 / 2.0 / 180.0,
            "they have rushed back"
        );
        world.run(200_000);
        assert_safe(&world);
        assert!(share(&world, |user, relay| relay == before[user]) > 0.95 && never_stale(&world));
    }
}

#[test]
fn a_failover_to_the_standby_takes_one_round_trip() {
    let wait = |one_way_ms| {
        let mut world = started(DATAGRAMS, 2);
        delay(&mut world, 1, one_way_ms);
        join(&mut world, 20, &[VWAP]);
        world.run(100_000);
        world.switch_off(0);
        world.run(3000);
        assert_well(&world);
        longest_wait(&world)
    };
    assert!(wait(100) < wait(0) + ms(210), "{:?}, and {:?} when it is near", wait(100), wait(0));
}

#[test]
fn a_rolling_restart_makes_nothing_stale_and_piles_nobody_up() {
    let mut world = placed(Paths::Far, 6, 300, site);
    for relay in 0..6 {
        let held = share(&world, |_, home| home == relay);
        assert!(held < 0.4, "relay {relay} holds {held}");
        for (act, milliseconds) in
            [(World::drain as fn(&mut _, _), 10_000), (World::kill, 1000), (World::restart, 9000)]
        {
            act(&mut world, relay);
            world.run(milliseconds);
        }
    }
    assert_safe(&world);
    assert!(never_stale(&world));
}

/// Each of them loses the packet with a result about once.
#[test]
fn lost_packets_move_next_to_nobody() {
    let mut world = placed(Paths::Far, 3, 100, site);
    world.run(200_000);
    assert_safe(&world);
    assert!(moves(&world) <= 12, "{} moves", moves(&world));
}

/// It answers pings and nonces, and so draws back those who rank it first.
#[test]
fn a_relay_that_fails_each_subscriber_that_returns_is_tried_ever_less() {
    let mut world = placed(Paths::Near, 3, 30, site);
    world.conduct(0).withholds = Some(ANY);
    world.run(600_000);
    assert_safe(&world);
    let returns = |user: &User| user.switches().iter().filter(|(_, to)| *to == 0).count();
    let most = world.users.iter().map(returns).max().unwrap();
    assert!((1..=2).contains(&most) && never_stale(&world), "{most} returns");
}
