//! Every result comes once and in order, whatever becomes of the relays.

use tickproof_core::{Epoch, QueryId, Refusal, Start};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::{Link, Unit};
use tickproof_sim::{Activity, Trading, World, end_of, ms};

use super::DATAGRAMS;
use crate::support::*;

const LONG_WINDOW: &str = "SELECT * FROM trades WINDOW 20s";

/// A subscriber to twenty seconds of a busy market, on a link that takes ten seconds to carry them.
fn slow_first_window(trades: u64, before: fn(&mut World)) -> World {
    let busy = |relays| {
        let mut world = genesis(DATAGRAMS, relays);
        world.exchange.trading = Trading::Few(trades);
        world.run(21_000);
        world.exchange.trading = Trading::Few(2);
        world.join(&[LONG_WINDOW]);
        world
    };
    let mut trial = busy(1);
    trial.run(1000);
    assert_well(&trial);
    let link = Link::queueing(Unit::Bytes, trial.net.lines[0].bytes as f64 / 10.0, ms(2000));
    let mut world = busy(2);
    world.net.accesses[0].link = Some(world.net.add_link(link));
    before(&mut world);
    world
}

#[test]
fn a_relay_may_die_at_any_point_of_a_first_window_a_catch_up_or_a_message() {
    [true, false].into_iter().for_each(kill_amid_first_windows);
}

fn kill_amid_first_windows(unconfirmed: bool) {
    let mut world = started(DATAGRAMS, 2);
    world.options.unconfirmed = unconfirmed;
    world.exchange.trading = Trading::Few(600);
    world.run(7000);
    for _ in 0..60 {
        let (user, first) = (world.join(NO_QUERY), Epoch(world.exchange.end().0 - 30));
        world.net.accesses[user].link =
            Some(world.net.add_link(Link::queueing(Unit::Bytes, 1500e3, ms(1000))));
        QUERIES.iter().for_each(|query| _ = world.subscribe(user, query, Start::At(first)));
        world.run(5);
    }
    let served = |world: &World| -> Vec<_> {
        world.users.iter().map(|user| (0..4).filter(|id| !user.results(*id).is_empty()).count()).collect()
    };
    // Those who wait for the present start together, once an epoch.
    for _ in 0..100 {
        if !unconfirmed && !served(&world).iter().any(|count| (1..4).contains(count)) {
            world.run(1);
        }
    }
    let served = served(&world);
    assert!(served.contains(&0) && served.iter().any(|count| (1..4).contains(count)), "{served:?}");
    world.kill(0);
    world.run(1500);
    assert_well(&world);
    for (user, served) in world.users.iter().zip(served) {
        let switches = user.switches();
        assert!(switches == [(0, 1)] || (served == 0 && switches.is_empty()), "{served}: {switches:?}");
        assert_eq!(user.relay(), Some(1));
    }
}

#[test]
fn a_relay_may_die_between_the_results_of_a_catch_up() {
    [true, false].into_iter().for_each(kill_amid_catch_ups);
}

fn kill_amid_catch_ups(unconfirmed: bool) {
    let mut world = started(DATAGRAMS, 2);
    world.options.unconfirmed = unconfirmed;
    world.exchange.trading = Trading::Few(4000);
    world.run(6000);
    world.exchange.trading = Trading::Few(2);
    for _ in 0..25 {
        let (user, first) = (world.join(NO_QUERY), Epoch(60));
        world.net.accesses[user].link = Some(world.net.add_link(Link::queueing(Unit::Bytes, 3e6, ms(1000))));
        world.subscribe(user, "SELECT * FROM trades WINDOW 100ms", Start::At(first));
        world.run(20);
    }
    let served: Vec<_> = world.users.iter().map(|user| user.results(0).len()).collect();
    assert!(served.iter().filter(|count| (1..50).contains(*count)).count() >= 3, "{served:?}");
    world.kill(0);
    world.run(1500);
    assert_well(&world);
    assert!(world.users.iter().zip(served).all(|(user, count)| count == 0 || user.switches() == [(0, 1)]));
}

#[test]
fn the_next_relay_may_be_behind_far_ahead_or_not_ready() {
    let mut world = started(DATAGRAMS, 3);
    world.join(&QUERIES);
    world.conduct(1).lag = ms(5000);
    world.run(6000);
    world.kill(0);
    world.run(2000);
    assert_well(&world);
    assert_eq!(world.users[0].relay(), Some(2));

    (0..3).for_each(|relay| world.kill(relay));
    world.run(60_000);
    refuse(&mut world, [0], Some((ANY, Refusal::Busy)));
    world.restart(0);
    world.run(5000);
    refuse(&mut world, [0], None);
    world.run(9000);
    assert_well(&world);
}

#[test]
fn the_old_relay_may_wake_and_keep_sending() {
    let mut world = started(DATAGRAMS, 2);
    delay(&mut world, 1, 30);
    for pause in (300..900).step_by(20) {
        world.join(&QUERIES);
        world.run(1500);
        world.conduct(0).frozen = true;
        world.run(pause);
        world.conduct(0).frozen = false;
    }
    world.run(1500);
    assert_well(&world);
    assert!(world.relays[1].stats().bundles > 0);
}

#[test]
fn the_old_relay_may_wake_and_die_while_the_next_is_on_trial() {
    let mut world = started(DATAGRAMS, 2);
    delay(&mut world, 1, 100);
    join(&mut world, 20, &[VWAP]);
    world.run(1500);
    world.conduct(0).lag = ms(800);
    for _ in 0..500 {
        if world.relays[1].stats().admitted < 10 {
            world.run(10);
        }
    }
    assert!(world.relays[1].stats().admitted >= 10);
    world.kill(0);
    world.run(2000);
    assert_well(&world);
}

#[test]
fn two_failovers_while_the_application_is_not_reading() {
    let mut world = started(DATAGRAMS, 3);
    world.join(&QUERIES);
    world.run(1000);
    world.set_activity(0, Activity::Busy);
    for relay in 0..2 {
        world.kill(relay);
        world.run(3000);
    }
    world.set_activity(0, Activity::Reading);
    world.run(1000);
    assert_well(&world);
    assert_eq!(world.users[0].switches(), [(0, 1), (1, 2)]);
}

#[test]
fn an_application_that_stops_reading_stops_the_subscriber_and_blames_no_relay() {
    let mut world = started(DATAGRAMS, 2);
    world.exchange.trading = Trading::Few(400);
    world.join(&[LONG_WINDOW, VWAP]);
    world.run(1000);
    world.set_activity(0, Activity::Busy);
    world.run(30_000);
    assert!(!world.users[0].subscriber.wants_bytes());
    world.set_activity(0, Activity::Reading);
    world.run(1000);
    assert_well(&world);
    assert_eq!(world.relays[1].stats().admitted, 0);
}

#[test]
fn trades_that_enter_and_expire_during_an_outage_are_all_delivered() {
    let mut world = started(DATAGRAMS, 3);
    world.join(&QUERIES);
    world.run(1000);
    (0..3).for_each(|relay| world.kill(relay));
    world.run(40_000);
    assert!((0..4).all(|id| world.users[0].stales(id).len() == 1));
    world.restart(2);
    // A long search asks a relay every 2 s, give or take a quarter. A stream hears at once that one is dead.
    world.run(if DATAGRAMS { 7500 } else { 2500 });
    assert_well(&world);
    assert_eq!(world.users[0].switches(), [(0, 2)]);
}

#[test]
#[ignore = "sweep"]
fn a_first_window_on_a_slow_link_completes() {
    // One piece, and ten.
    for trades in [400, 4000] {
        let mut world = slow_first_window(trades, |_| {});
        world.run(20_000);
        assert_well(&world);
        let wait = world.users[0].results(0)[0].wait();
        assert!((ms(8000)..ms(14_000)).contains(&wait), "{wait:?}");
    }
}

#[test]
#[ignore = "sweep"]
fn a_failover_does_not_start_a_slow_first_window_over() {
    for freezes in [false, true] {
        let mut world = slow_first_window(4000, |world| world.kill(1));
        world.run(7000);
        assert!(world.users[0].results(0).is_empty());
        world.restart(1);
        if freezes {
            freeze(&mut world, [0])
        } else {
            world.kill(0)
        }
        world.run(15_000);
        assert_well(&world);
        let wait = world.users[0].results(0)[0].wait();
        assert!(wait < ms(15_000), "{wait:?}");
    }
}

#[test]
fn queries_come_and_go_in_one_lease() {
    let mut world = started(DATAGRAMS, 2);
    world.join(&[VWAP]);
    for (index, query) in [TRADES, TABLE, BARS].into_iter().cycle().take(30).enumerate() {
        world.run(370);
        let (added_at, id) = (world.now(), world.subscribe(0, query, Start::Now));
        world.run(150);
        assert!(end_of(world.users[0].results(id.0)[0].epoch()) + ms(50) >= added_at);
        if index > 0 {
            world.set_activity(0, Activity::Busy);
            world.run(300);
            let (gone, taken) = (QueryId(id.0 - 1), world.users[0].results(id.0 - 1).len());
            let notices = world.users[0].events.len();
            world.unsubscribe(0, gone);
            world.set_activity(0, Activity::Reading);
            world.run(300);
            assert_eq!(
                (world.users[0].results(gone.0).len(), world.users[0].stales(gone.0).len()),
                (taken, 0)
            );
            assert!(world.users[0].events[notices..].iter().all(|(_, event)| event.query() != Some(gone)));
        }
    }
    assert_safe(&world);
    assert_current(&world, 0, 0);
    assert_eq!(world.relays[0].stats().admitted, 1);
    // No query waits for a nonce of its own, but one in ten seconds may ride on a request.
    assert!(
        (1..=1 + world.now().as_secs() as usize / 10).contains(&world.relays[0].nonces),
        "{}",
        world.relays[0].nonces
    );

    [0, 30].into_iter().for_each(|id| world.unsubscribe(0, QueryId(id)));
    world.run(100);
    assert!(world.users[0].subscriber.is_idle() && world.relays[0].stats().leases == 0);
}
