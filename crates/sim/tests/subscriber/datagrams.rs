//! Updates by datagram keep every promise, whatever the network does to them.

use std::sync::Arc;
use std::time::Duration;

use tickproof_delivery::Choice;
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::assert_well;
use tickproof_sim::net::{End, Impairment, Overheard, Paths};
use tickproof_sim::{Trading, World, ms};

use crate::support::*;

/// One subscriber for each of a few small queries, all taking datagrams from relay 0.
fn by_datagram(relays: usize) -> World {
    by_datagram_on(relays, 0)
}

fn by_datagram_on(relays: usize, seed: u64) -> World {
    let mut world = World::new(Paths::Near, relays, seed);
    world.options.datagrams = true;
    world.run(5000);
    world.exchange.trading = Trading::Few(3);
    [&[VWAP][..], &[TRADES], &[TABLE], &[VWAP, TABLE]].iter().for_each(|queries| _ = world.join(queries));
    world.run(1500);
    world
}

#[track_caller]
fn assert_undisturbed(world: &World, longest: u64) {
    assert_well(world);
    assert_eq!(movers(world), 0);
    assert!(longest_wait(world) < ms(longest), "{:?}", longest_wait(world));
}

#[test]
fn without_loss_nothing_is_asked_for_twice_and_nobody_connects() {
    let mut world = by_datagram(1);
    world.run(45_000);
    assert_undisturbed(&world, 50);
    assert!(world.relays[0].stats().datagrams > 1000 && world.users.iter().all(|user| user.connections == 0));
    assert_eq!(world.relays[0].stats().repairs, 0);
}

#[test]
fn one_relays_lost_repeated_late_and_damaged_datagrams_cost_under_a_quarter_second() {
    for impairment in [
        Impairment { loss: 0.2, ..Impairment::default() },
        Impairment { loss: 1.0, ..Impairment::default() },
        Impairment { repeats: 0.5, jitter: ms(400), ..Impairment::default() },
        Impairment { damage: 0.5, ..Impairment::default() },
    ] {
        let mut world = by_datagram(2);
        world.net.lines[0].impairment = impairment;
        world.run(30_000);
        assert_well(&world);
        assert!(longest_wait(&world) < ms(250), "{impairment:?}: {:?}", longest_wait(&world));
        assert!(world.relays[0].stats().repairs > 0, "{impairment:?}");
    }
}

#[test]
fn with_no_other_relay_they_make_nothing_stale() {
    for (impairment, longest) in [
        (Impairment { loss: 0.2, ..Impairment::default() }, 250),
        (Impairment { loss: 1.0, ..Impairment::default() }, 400),
        (Impairment { damage: 0.5, ..Impairment::default() }, 400),
        (Impairment { loss: 0.4, request_loss: 0.4, ..Impairment::default() }, 2000),
    ] {
        let mut world = by_datagram(1);
        world.net.lines[0].impairment = impairment;
        world.run(30_000);
        world.net.lines[0].impairment = Impairment::default();
        world.run(1000);
        assert_well(&world);
        assert!(never_stale(&world), "{impairment:?}");
        assert!(longest_wait(&world) < ms(longest), "{impairment:?}: {:?}", longest_wait(&world));
        assert!(world.relays[0].stats().repairs > 0, "{impairment:?}");
    }
}

/// The longest wait depends on chance, so this takes several seeds.
#[test]
fn nor_do_datagrams_that_overtake_each_other_by_four_epochs() {
    for seed in 0..8 {
        let mut world = by_datagram_on(1, seed);
        world.net.lines[0].impairment = Impairment { repeats: 0.5, jitter: ms(400), ..Impairment::default() };
        world.run(30_000);
        world.net.lines[0].impairment = Impairment::default();
        world.run(1000);
        assert_well(&world);
        assert!(never_stale(&world) && longest_wait(&world) < ms(1200), "{seed}: {:?}", longest_wait(&world));
    }
}

#[test]
fn a_damaged_datagram_is_a_loss_wherever_it_is_hit() {
    let mut world = started(true, 1);
    // All join at once, and no probe gives one a second datagram to be hit.
    world.relays[0].limits.admission = false;
    world.kill(0);
    world.restart(0);
    world.run(200);
    join(&mut world, 600, &[VWAP]);
    world.run(1500);
    world.net.lines[0].impairment.damage = 1.0;
    while world.net.lines[0].damaged.len() < 600 {
        world.run(1);
    }
    world.net.lines[0].impairment.damage = 0.0;
    assert!(world.net.lines[0].damaged.values().all(|count| *count == 1));
    world.run(3000);
    assert_undisturbed(&world, 250);
    assert!(world.users.iter().all(|user| user.rejections().is_empty() && user.connections == 0));
}

#[test]
fn a_lossy_network_is_repaired_by_datagram_with_hardly_a_connection() {
    for (request_loss, most) in [(0.0, 20), (0.4, 40)] {
        let mut world = crowd(true, 6, 40, Choice::Spread);
        let lossy = Impairment { loss: 0.4, request_loss, ..Impairment::default() };
        for (impairment, milliseconds) in [(lossy, 30_000), (Impairment::default(), 3000)] {
            world.net.lines.iter_mut().for_each(|line| line.impairment = impairment);
            world.run(milliseconds);
        }
        assert_well(&world);
        let opened: usize = world.users.iter().map(|user| user.connections).sum();
        assert!(opened < most, "{opened} connections");
    }
}

#[test]
fn where_no_datagram_gets_through_no_result_waits_for_one() {
    let mut world = started(true, 1);
    world.join(&[VWAP]);
    world.net.accesses[0].blocks_datagrams = true;
    world.run(60_000);
    assert_undisturbed(&world, 50);
    assert!((3..10).contains(&world.net.accesses[0].dropped), "tries go on, and back off");
}

#[test]
fn where_no_datagram_gets_through_all_goes_by_stream_and_failover_is_as_quick() {
    let mut world = started(true, 4);
    join(&mut world, 40, &[VWAP]);
    world.net.accesses.iter_mut().for_each(|access| access.blocks_datagrams = true);
    world.run(2500);
    assert_well(&world);
    let before: u64 = world.net.accesses.iter().map(|access| access.dropped).sum();
    world.run(60_000);
    let tries = (world.net.accesses.iter().map(|access| access.dropped).sum::<u64>() - before) / 40;
    assert!(tries < 10, "{tries} datagrams in a minute");
    let start = world.now();
    let homes: Vec<_> = (0..4).filter(|relay| world.relays[*relay].stats().leases > 0).take(3).collect();
    freeze(&mut world, homes);
    world.run(2500);
    assert_well(&world);
    let waits = world.users.iter().flat_map(|user| user.results(0)).filter(|taken| taken.at > start);
    let longest = waits.map(|taken| taken.wait()).max().unwrap();
    assert!(longest < ms(900), "{longest:?}");
}

/// With a relay that answers and withholds among them, and without.
#[test]
fn the_only_good_relay_is_found_although_it_takes_no_datagrams() {
    for (relays, withholds, longest) in [(3, true, 7000), (8, false, 3500), (8, true, 9000)] {
        let mut world = crowd(true, relays, 40, Choice::InOrder);
        (1..relays - 1).for_each(|relay| world.kill(relay));
        if withholds {
            world.restart(1);
            world.conduct(1).withholds = Some(ANY);
        }
        world.net.lines[relays - 1].impairment.request_loss = 1.0;
        freeze(&mut world, [0]);
        world.run(30_000);
        assert_well(&world);
        assert!(longest_wait(&world) < ms(longest), "{relays} {withholds}: {:?}", longest_wait(&world));
    }
}

#[test]
fn a_strangers_datagrams_change_nothing() {
    let mut world = by_datagram(1);
    for (length, to) in (0..200).flat_map(|length| [(length, End::User), (length, End::Relay)]) {
        let address = world.net.accesses[0].address();
        world.net.send(Overheard { address, relay: 0, to, bytes: vec![length as u8; length] });
        world.run(10);
    }
    assert_undisturbed(&world, 50);
    assert_eq!(world.relays[0].stats().repairs, 0);
}

/// The first stream is tried at once, and meets a relay that lacks the epoch.
#[test]
fn the_only_named_relay_is_reached_by_stream_within_seconds_of_losing_its_datagrams() {
    let mut world = by_datagram(1);
    world.net.accesses.iter_mut().for_each(|access| access.blocks_datagrams = true);
    world.conduct(0).cut_off_at = Some(world.now());
    world.run(2500);
    world.conduct(0).cut_off_at = None;
    world.run(15_000);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(6000), "{:?}", longest_wait(&world));
}

/// What has passed between the only subscriber and the relays in so many milliseconds: when, to whom, and which relay.
fn overhear(world: &mut World, milliseconds: u64) -> Vec<(Duration, End, usize)> {
    let mut heard = Vec::new();
    for _ in 0..milliseconds {
        world.net.tap = Some(Vec::new());
        world.run(1);
        let tap = world.net.tap.take().unwrap();
        heard.extend(tap.iter().map(|datagram| (world.now(), datagram.to, datagram.relay)));
    }
    heard
}

/// Home or the next relay to be asked ends a long silence, with nothing of use. The first honest relay is three steps on.
#[test]
fn a_relay_that_ends_a_silence_does_not_slow_the_search() {
    const RELAYS: usize = 60;
    let search = |speaker: Option<bool>| {
        let mut world = started(true, RELAYS);
        world.join(&[VWAP]);
        world.run(1500);
        world.net.accesses[0].blocks_connections = true;
        (0..RELAYS).for_each(|relay| world.net.lines[relay].impairment.loss = 1.0);
        let asked = overhear(&mut world, 7000);
        let next = asked.iter().map(|(_, _, relay)| relay + 1).max().unwrap();
        (next + 3..RELAYS).for_each(|relay| world.net.lines[relay].impairment.loss = 0.0);
        let start = world.now();
        if let Some(is_home) = speaker {
            // It is heard, but is never asked for what was missed, or withholds it.
            let relay = if is_home { 0 } else { next };
            world.conduct(relay).withholds = (!is_home).then_some(ANY);
            world.net.lines[relay].impairment.loss = 0.0;
            world.net.lines[0].impairment.request_loss = 1.0;
            let heard = overhear(&mut world, 1500);
            assert!(heard.iter().any(|(_, to, from)| (*to, *from) == (End::User, relay)));
        }
        let heard = overhear(&mut world, 6000);
        assert_well(&world);
        assert_eq!(world.users[0].relay(), Some(next + 3), "the first honest relay's cookie was taken");
        let asked_at = heard.iter().find(|(_, _, relay)| *relay == next + 3).unwrap().0;
        let served_at = world.users[0].results(0).iter().find(|taken| taken.at > start).unwrap().at;
        assert!(served_at < asked_at + ms(50), "{speaker:?}: asked at {asked_at:?}, served at {served_at:?}");
        served_at - start
    };
    let in_silence = search(None);
    for is_home in [false, true] {
        let took = search(Some(is_home));
        // The pauses between steps vary by chance, and a gap draws repairs.
        assert!(took <= in_silence + ms(250), "home {is_home}: {took:?} against {in_silence:?}");
    }
}

/// That silence needs blocked connections, since this is what happens with open ones.
#[test]
fn a_silence_of_every_relay_s_datagrams_is_ended_by_a_stream() {
    let mut world = started(true, 60);
    world.join(&[VWAP]);
    world.run(1500);
    world.net.lines.iter_mut().for_each(|line| line.impairment.loss = 1.0);
    world.run(9000);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(7000), "{:?}", longest_wait(&world));
}

/// Whoever opens a lease elsewhere may be sent the same catch-up twice.
#[test]
fn after_a_cut_relays_of_hundreds_leave_most_catch_ups_to_home() {
    let opened = leases_opened_by_a_cut(crowd(true, 4, 1200, Choice::Spread));
    assert!(opened < 300, "{opened} leases");
}

/// Each first window is a long train, and so is each second's update, which the next epoch's short one follows.
#[test]
fn a_tunnel_that_drops_whole_long_trains_holds_up_nobody_with_several_queries() {
    let count = |price| format!("SELECT count FROM trades WHERE price > {price} WINDOW 1s EVERY 1s");
    let market = Arc::new(Market::new(&MarketSpec { rate: 400, ..MarketSpec::default() }, 0).unwrap());
    for (paths, relays) in [(Paths::Near, 1), (Paths::Far, 3)] {
        let mut world = World::new(paths, relays, 0);
        world.exchange.trading = Trading::Market(market.clone());
        world.run(2000);
        for user in 0..12 {
            let tick = (user % 2 == 0).then(|| VWAP.to_owned());
            world.join(&Vec::from_iter(tick.into_iter().chain((0..2 + user).map(count))));
            (world.net.accesses[user].mtu, world.net.accesses[user].drops_batches) = (1420, true);
        }
        world.run(10_000);
        assert!(world.net.accesses.iter().all(|access| access.dropped > 0), "no train was long");
        assert!(never_stale(&world) && movers(&world) <= 1, "{paths:?}: {} moved", movers(&world));
        assert_well(&world);
    }
}
