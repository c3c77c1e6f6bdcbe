//! The README's known issues of delivery. Each test says what should hold, and is expected to fail.

use std::sync::Arc;

use tickproof_core::Start;
use tickproof_delivery::Choice;
use tickproof_market::{Market, MarketSpec};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::{End, Link, Unit};
use tickproof_sim::{Trading, World, ms};

use crate::support::*;

/// A subscriber's old lease keeps its seat while it opens another.
#[test]
#[should_panic(expected = "were refused")]
fn nobody_is_refused_after_a_cut_by_a_relay_that_held_them_all() {
    let mut world = genesis(false, 1);
    world.relays[0].limits.subscribers = 110;
    world.kill(0);
    world.restart(0);
    world.run(5000);
    join(&mut world, 100, &[EVERY_SECOND]);
    for (is_cut, milliseconds) in [(false, 3000), (true, 8000), (false, 5000)] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(milliseconds);
    }
    let refused = world.users.iter().filter(|user| user.was_refused_since(ms(8000))).count();
    assert_eq!(refused, 0, "they were refused");
}

/// The loss has cut the rate to its floor, and the marks of a few leases raise it slowly.
#[test]
#[should_panic(expected = "the door stays shut")]
fn a_relay_takes_joiners_soon_after_most_packets_were_lost() {
    let first_wait = |loss| {
        let mut world = crowd(true, 1, 40, Choice::InOrder);
        for (loss, milliseconds) in [(0.0, 3000), (loss, 10_000), (0.0, 2000)] {
            world.net.lines[0].impairment.loss = loss;
            world.run(milliseconds);
        }
        let joiner = world.join(&[VWAP]);
        world.run(30_000);
        assert_well(&world);
        world.users[joiner].queries[0].first_wait()
    };
    assert!(first_wait(0.0) < ms(1000), "the control is slow");
    let wait = first_wait(0.6);
    assert!(wait < ms(1000), "the door stays shut: {wait:?}");
}

/// Only a search's first connection is given the time that a far relay takes, since it looks like one into a cut.
#[test]
#[should_panic(expected = "it has hung up on the far relay")]
fn a_far_relay_is_waited_for_after_a_silent_one() {
    let wait = |frozen: &[usize]| {
        let mut world = started(false, 3);
        (1..3).for_each(|relay| delay(&mut world, relay, 400));
        world.join(&[VWAP]);
        world.run(5000);
        freeze(&mut world, frozen.iter().copied());
        world.run(20_000);
        assert_safe(&world);
        assert!(!frozen.contains(&world.users[0].relay().unwrap()), "it has never left");
        longest_wait(&world)
    };
    assert!(wait(&[0, 2]) < ms(4000), "the control is slow");
    let wait = wait(&[0, 1]);
    assert!(wait < ms(4000), "it has hung up on the far relay: {wait:?}");
}

/// Seven others whose marks are well make the proxy look like one party that feigns its losses.
#[test]
#[should_panic(expected = "it has not slowed down")]
fn a_relay_slows_down_for_a_proxys_full_link_beside_seven_others() {
    let usage_of_rate = |others| {
        let mut world = started(true, 1);
        join(&mut world, others, &[VWAP]);
        let link = world.net.add_link(Link::queueing(Unit::Packets, 6000.0, ms(20)));
        for _ in 0..100 {
            let user = world.join(&[VWAP]);
            (world.net.accesses[user].shares_address, world.net.accesses[user].link) = (true, Some(link));
            world.run(50);
        }
        world.run(5000);
        world.net.links[link].rate = 700.0;
        world.run(10_000);
        assert_safe(&world);
        world.relays[0].stats().link.usage
    };
    assert!(usage_of_rate(6) > 0.5, "the control has kept its rate");
    let usage = usage_of_rate(7);
    assert!(usage > 0.5, "it has not slowed down: updates take {usage} of its rate");
}

/// Datagrams have just worked, so the silence looks like a cut, in which connections are tried seldom.
#[test]
#[should_panic(expected = "it was slow to connect")]
fn a_failover_soon_finds_a_relay_whose_firewall_drops_datagrams() {
    let wait = |request_loss| {
        let mut world = started(true, 2);
        world.options.choice = Choice::Spread;
        world.kill(1);
        world.join(&[VWAP]);
        world.run(3000);
        world.restart(1);
        world.net.lines[1].impairment.request_loss = request_loss;
        world.kill(0);
        world.run(30_000);
        assert_well(&world);
        longest_wait(&world)
    };
    assert!(wait(0.0) < ms(2000), "the control is slow");
    let wait = wait(1.0);
    assert!(wait < ms(2000), "it was slow to connect: {wait:?}");
}

/// It looks like a dead relay beside full ones, which connections from all of its subscribers would harm.
#[test]
#[should_panic(expected = "it was slow to connect")]
fn relays_that_have_no_seat_hide_none_whose_firewall_drops_datagrams() {
    let wait = |request_loss| {
        let mut world = started(true, 3);
        world.options.choice = Choice::Spread;
        world.net.lines[0].impairment.request_loss = request_loss;
        (1..3).for_each(|relay| set_full(&mut world, relay, true));
        world.run(3000);
        join(&mut world, 4, &[VWAP]);
        world.run(200_000);
        assert_well(&world);
        world.users.iter().map(|user| user.queries[0].first_wait()).max().unwrap()
    };
    assert!(wait(0.0) < ms(2000), "the control is slow");
    let wait = wait(1.0);
    assert!(wait < ms(8000), "it was slow to connect: {wait:?}");
}

/// After a quick cookie, a slow one looks like a queue on the subscriber's own link.
#[test]
#[should_panic(expected = "it has ignored the far relay")]
fn a_failover_from_a_near_relay_soon_reaches_a_far_one() {
    assert!(wait_for_a_far_relay([0, 170], true) < ms(3000), "the control is slow");
    let wait = wait_for_a_far_relay([0, 210], true);
    assert!(wait < ms(3000), "it has ignored the far relay: {wait:?}");
}

/// Three listed relays so many milliseconds away, whose market fills long datagrams.
fn busy_market(one_way_ms: u64) -> World {
    let market = Market::new(&MarketSpec { rate: 400, ..MarketSpec::default() }, 0).unwrap();
    let mut world = genesis(true, 3);
    (world.options.choice, world.exchange.trading) = (Choice::Spread, Trading::Market(Arc::new(market)));
    (0..3).for_each(|relay| delay(&mut world, relay, one_way_ms));
    world.run(3000);
    world
}

/// Cookies and short datagrams pass, so datagrams seem to work.
#[test]
#[should_panic(expected = "it was slow to connect")]
fn a_joiner_soon_turns_to_a_stream_if_its_path_carries_only_short_datagrams() {
    let is_served = |mtu| {
        let mut world = busy_market(0);
        let user = world.join(&[TABLE]);
        world.net.accesses[user].mtu = mtu;
        world.run(10_000);
        assert_safe(&world);
        !world.users[user].results(0).is_empty()
    };
    assert!(is_served(1280), "the control is slow");
    assert!(is_served(1200), "it was slow to connect");
}

/// Each new home starts with long datagrams, of which this tunnel drops only those that are too long.
#[test]
#[should_panic(expected = "they have changed relays")]
fn a_tunnel_holds_up_no_far_joiner_with_several_queries() {
    let count = |price| format!("SELECT count FROM trades WHERE price > {price} WINDOW 1s EVERY 1s");
    let moves = |one_way_ms| {
        let mut world = busy_market(one_way_ms);
        for _ in 0..4 {
            let user = world.join(&Vec::from_iter([VWAP.to_owned()].into_iter().chain((0..9).map(count))));
            world.net.accesses[user].mtu = 1420;
            world.run(370);
        }
        world.run(10_000);
        assert_safe(&world);
        world.users.iter().map(|user| user.switches().len()).sum::<usize>()
    };
    assert!(moves(20) <= 4, "the control has moved");
    let moves = moves(100);
    assert!(moves <= 4, "they have changed relays {moves} times");
}

/// Its changes take each packet of the budget as it comes, to tell a dead home.
#[test]
#[should_panic(expected = "the failover was slow")]
fn a_subscriber_that_changes_a_query_five_times_a_second_fails_over_in_time() {
    let wait = |every_ms: u64| {
        let mut world = started(true, 3);
        world.options.choice = Choice::Spread;
        world.join(&[VWAP]);
        for turn in 0..20_000 / every_ms {
            if turn == 12_000 / every_ms {
                world.switch_off(world.users[0].relay().unwrap());
            }
            let query = world.subscribe(0, EVERY_SECOND, Start::Now);
            world.run(every_ms);
            world.unsubscribe(0, query);
        }
        assert_safe(&world);
        assert_current(&world, 0, 0);
        longest_wait(&world)
    };
    assert!(wait(500) < ms(1000), "the control is slow");
    let wait = wait(200);
    assert!(wait < ms(1000), "the failover was slow: {wait:?}");
}

/// A connection that fails at once is refunded, although a cookie prompted it and no step paid for it.
#[test]
#[should_panic(expected = "it has not slowed down")]
fn a_search_slows_down_although_connections_are_rejected() {
    let names = Vec::from_iter((0..200).map(|n| format!("'SYM{n}'"))).join(", ");
    let long = format!("SELECT volume FROM trades WHERE symbol IN ({names}) WINDOW 1s");
    let packets_per_second = |rejects: bool| {
        let mut world = started(true, 3);
        world.options.choice = Choice::Spread;
        world.join(&[&long, VWAP]);
        world.run(4000);
        world.net.accesses[0].blocks_connections = !rejects;
        for relay in 0..3 {
            world.net.lines[relay].rejects_connections = rejects;
            world.kill(relay);
            world.restart(relay);
        }
        world.run(60_000);
        let sent =
            |world: &World| world.net.lines.iter().map(|line| line.packets[End::Relay as usize]).sum::<u64>();
        let before = sent(&world);
        world.run(20_000);
        (sent(&world) - before) / 20
    };
    assert!(packets_per_second(false) < 4, "the control has not slowed");
    let packets = packets_per_second(true);
    assert!(packets < 4, "it has not slowed down: {packets} packets a second");
}
