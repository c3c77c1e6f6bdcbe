//! The search copes with firewalls, tunnels and distance.

use tickproof_core::Start;
use tickproof_delivery::Choice;
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::End;
use tickproof_sim::{World, ms};

use crate::support::*;

#[test]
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

#[test]
fn a_failover_from_a_near_relay_soon_reaches_a_far_one() {
    assert!(wait_for_a_far_relay([0, 170], true) < ms(3000), "the control is slow");
    let wait = wait_for_a_far_relay([0, 210], true);
    assert!(wait < ms(3000), "it has ignored the far relay: {wait:?}");
}

#[test]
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

#[test]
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

#[test]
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

#[test]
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

/// The first nonce waits for three handshakes, and by the bound that it gives every result seems late.
#[test]
fn far_browsers_stop_connecting_once_they_are_served() {
    let mut world = started(false, 1);
    world.set_transport(tickproof_sim::Transport::Browser);
    world.options.choice = Choice::Spread;
    delay(&mut world, 0, 100);
    for _ in 0..350 {
        world.join(&[VWAP]);
        world.run(9);
    }
    world.run(15_000);
    assert_well(&world);
    let connections: usize = world.users.iter().map(|user| user.connections).sum();
    assert!(connections < 400, "{connections} connections");
}

#[test]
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

/// Datagrams have just worked, so the silence looks like a cut. But the other relay was silent while home served.
#[test]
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
