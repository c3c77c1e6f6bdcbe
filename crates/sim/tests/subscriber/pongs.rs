//! A relay that lies in its pongs, and what pings and standbys may take of a relay.

use tickproof_core::Epoch;
use tickproof_delivery::Choice;
use tickproof_protocol::{MAX_DATAGRAM_BYTES, Pong, Reply, Request, Tag, Train};
use tickproof_sim::judge::assert_well;
use tickproof_sim::net::End;
use tickproof_sim::{World, ms};

use crate::support::*;

/// Its pongs come before its real ones, so it also seems nearer than it is.
#[test]
fn a_relay_that_claims_later_epochs_or_a_newer_list_draws_nobody() {
    for (end, list_serial) in [(Epoch(100_000), 0), (Epoch::MAX, 0), (Epoch(1), u64::MAX)] {
        let (mut world, mut lies) = (crowd(true, 4, 80, Choice::Spread), 0);
        delay(&mut world, 0, 10);
        let before = admitted(&world);
        for _ in 0..150_000 {
            for heard in world.net.tap.replace(Vec::new()).unwrap_or_default() {
                let (0, Ok((tag, Request::Ping(number)))) =
                    (heard.relay, Request::from_datagram(&heard.bytes))
                else {
                    continue;
                };
                let (mut frame, mut datagram) = (Vec::new(), Vec::new());
                Reply::Pong(Pong { number, end, list_serial, cookie: None }).encode(&mut frame);
                Train { number: 0, bytes: &frame, datagram_bytes: MAX_DATAGRAM_BYTES }.encode(
                    tag,
                    1,
                    false,
                    &mut datagram,
                );
                world.net.send_down(0, heard.address, datagram);
                lies += 1;
            }
            world.run(1);
        }
        assert_well(&world);
        let leases = admitted(&world) - before;
        assert!(
            lies > 80 && movers(&world) == 0 && leases < 160,
            "{} moved, in {leases} leases",
            movers(&world)
        );
    }
}

#[test]
fn a_ping_of_any_length_draws_no_more_bytes_than_it_has() {
    let (mut world, ping, mut answered) = (started(true, 1), Request::Ping(1).to_datagram(Tag(1)), 0);
    let user = world.join(NO_QUERY);
    for length in 1..=ping.len() {
        world.net.tap = Some(Vec::new());
        world.net.send_up(user, 0, ping[..length].to_vec());
        world.run(10);
        let answers = world.net.tap.iter().flatten().filter(|heard| heard.to == End::User);
        let bytes: usize = answers.map(|heard| heard.bytes.len()).sum();
        assert!(bytes <= length);
        answered += usize::from(bytes > 0);
    }
    assert_eq!((answered, admitted(&world)), (1, 0));
}

#[test]
fn standbys_take_no_file_that_a_subscriber_needs() {
    let mut world = genesis(false, 2);
    world.relays[1].limits.streams = 100;
    world.kill(1);
    world.restart(1);
    world.run(3000);
    join(&mut world, 120, &[EVERY_SECOND]);
    world.run(30_000);
    assert_eq!(world.relays[1].stats().standbys, 80);
    world.options.relays = World::listed([1]);
    join(&mut world, 96, &[EVERY_SECOND]);
    world.run(5000);
    assert_well(&world);
    let stats = world.relays[1].stats();
    assert!(stats.refused == 0 && stats.leases + stats.standbys <= 100, "{stats:?}");
}

#[test]
fn a_false_alarm_leaves_the_standby_its_connection() {
    let mut world = started(false, 2);
    delay(&mut world, 1, 60);
    join(&mut world, 20, &[VWAP]);
    world.run(6000);
    for (is_frozen, milliseconds) in [(true, 220), (false, 100_000)] {
        world.conduct(0).frozen = is_frozen;
        world.run(milliseconds);
    }
    let stats = world.relays[1].stats();
    assert_eq!((stats.admitted, stats.leases, stats.standbys, movers(&world)), (20, 0, 20, 0));
    world.switch_off(0);
    world.run(1500);
    assert_well(&world);
    assert!(world.users.iter().all(|user| (user.relay(), user.connections) == (Some(1), 2)));
}

#[test]
fn a_standby_that_takes_over_and_then_blames_its_feed_is_left_at_once() {
    let mut world = started(true, 3);
    join(&mut world, 20, &[VWAP]);
    world.run(6000);
    world.switch_off(0);
    world.run(1000);
    world.conduct(1).cut_off_at = Some(world.now());
    world.run(3000);
    assert_well(&world);
    assert!(longest_wait(&world) < ms(300), "{:?}", longest_wait(&world));
}

#[test]
fn a_slow_failover_does_not_lengthen_the_new_homes_deadline() {
    let mut world = started(true, 6);
    join(&mut world, 20, &[EVERY_SECOND]);
    world.run(6500);
    (0..4).for_each(|relay| world.switch_off(relay));
    while world.users.iter().any(|user| user.relay() != Some(4)) {
        assert!(world.now() < ms(13_000));
        world.run(10);
    }
    world.conduct(4).withholds = Some(ANY);
    world.run(3000);
    assert_well(&world);
    let next = world.users.iter().flat_map(|user| user.results(0)).filter(|taken| taken.relay == 5);
    let longest = next.map(|taken| taken.wait()).max().unwrap();
    assert!(longest < ms(400), "{longest:?}");
}

/// The exchange's leader is often lost together with relays.
#[test]
fn a_standby_keeps_its_connection_while_it_waits_for_a_late_epoch() {
    let mut world = started(false, 4);
    join(&mut world, 20, &[VWAP]);
    world.run(6000);
    world.switch_off(0);
    for (is_down, milliseconds) in [(true, 1200), (false, 1500)] {
        world.exchange.down = is_down;
        world.run(milliseconds);
    }
    assert_well(&world);
    assert!(world.users.iter().all(|user| (user.relay(), user.connections) == (Some(1), 2)));
}
