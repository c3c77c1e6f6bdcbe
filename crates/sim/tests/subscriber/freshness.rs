//! A result is called fresh only if it is, and silence is noticed.

use tickproof_core::{Epoch, Keyring, Start};
use tickproof_liar::Mode;
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::{Activity, Taken, Trading, World, end_of, ms};

use super::DATAGRAMS;
use crate::support::*;

/// One subscriber, which has been served for two seconds by relay 0.
fn served(relays: usize, queries: &[&str]) -> World {
    let mut world = started(DATAGRAMS, relays);
    world.join(queries);
    world.run(2000);
    assert_well(&world);
    world
}

fn last(world: &World, id: u32) -> Taken {
    *world.users[0].results(id).last().unwrap()
}

fn fall_behind(world: &mut World) {
    for lag in 0..300 {
        world.conduct(0).lag = ms(10 * lag);
        world.run(200);
    }
}

#[test]
fn a_quiet_market_stays_fresh_at_one_relay_with_a_nonce_for_each_renewal() {
    let mut world = served(3, &QUERIES);
    world.exchange.trading = Trading::Few(0);
    world.run(300_000);
    assert_well(&world);
    assert!(never_stale(&world));
    assert_eq!((world.users[0].switches(), admitted(&world)), (vec![], 1));
    assert!((14..=18).contains(&world.relays[0].nonces), "{}", world.relays[0].nonces);
}

#[test]
fn a_relay_steadily_just_inside_the_bound_is_fresh() {
    let mut world = served(1, &[VWAP]);
    for lag in 1..=17 {
        world.conduct(0).lag = ms(100 * lag);
        world.run(500);
    }
    world.run(20_000);
    assert_safe(&world);
    assert!(never_stale(&world));
    assert!(last(&world, 0).wait() > ms(1700));
}

#[test]
fn a_relay_steadily_just_outside_the_bound_is_never_fresh() {
    let mut world = started(DATAGRAMS, 1);
    world.conduct(0).lag = ms(1980);
    world.run(3000);
    world.join(&[VWAP]);
    world.run(20_000);
    assert_safe(&world);
    let results = world.users[0].results(0);
    assert!(results.len() > 150 && results.iter().all(|taken| !taken.fresh), "{}", results.len());
    assert_eq!(world.users[0].stales(0).len(), 1);
}

#[test]
fn a_relay_that_slowly_falls_behind_is_left_before_anything_is_stale() {
    for latency in [0, 80] {
        let mut world = started(DATAGRAMS, 2);
        delay(&mut world, 1, latency);
        world.join(&[VWAP]);
        fall_behind(&mut world);
        assert_well(&world);
        assert!(never_stale(&world));
        assert_eq!(world.users[0].switches(), [(0, 1)]);
    }
}

#[test]
fn with_nowhere_to_go_results_turn_stale_as_they_pass_the_bound() {
    let mut world = served(1, &[VWAP]);
    fall_behind(&mut world);
    assert_safe(&world);
    assert!(world.users[0].results(0).iter().all(|taken| taken.fresh || taken.wait() > ms(1800)));
    assert!(!last(&world, 0).fresh && !world.users[0].stales(0).is_empty());
}

#[test]
fn an_old_genuine_stream_is_not_fresh_to_a_new_subscriber() {
    let mut world = genesis(DATAGRAMS, 1);
    world.conduct(0).lag = ms(20_000);
    world.run(30_000);
    world.options.unconfirmed = true;
    world.join(&[VWAP]);
    world.subscribe(0, VWAP, Start::At(Epoch(90)));
    world.run(10_000);
    assert_safe(&world);
    let user = &world.users[0];
    assert!(user.results(0).is_empty(), "the relay chose where the query starts");
    assert!(user.results(1).len() > 100 && user.results(1).iter().all(|taken| !taken.fresh));
    assert_eq!([user.stales(0).len(), user.stales(1).len()], [1, 1]);
}

#[test]
fn a_time_proof_for_another_nonce_proves_nothing() {
    let mut world = started(DATAGRAMS, 2);
    world.conduct(0).swaps_nonces = true;
    world.join(&[VWAP]);
    world.run(1000);
    assert_well(&world);
    assert!(world.relays[0].nonces > 0 && world.users[0].results(0).iter().all(|taken| taken.relay == 1));

    let mut world = started(DATAGRAMS, 1);
    world.conduct(0).swaps_nonces = true;
    world.options.unconfirmed = true;
    world.join(&[VWAP]);
    world.subscribe(0, VWAP, Start::At(Epoch(50)));
    world.run(10_000);
    let user = &world.users[0];
    assert!(user.results(0).is_empty() && user.results(1).iter().all(|taken| !taken.fresh));
}

#[test]
fn trickling_bytes_and_bare_heads_do_not_hold_a_subscriber() {
    let tricks: [fn(&mut World); 3] = [
        |world| throttle(world, 0, 300),
        |world| world.conduct(0).withholds = Some(ANY),
        |world| world.conduct(0).lie = Some(Mode::Heads),
    ];
    for trick in tricks {
        let mut world = served(2, &QUERIES);
        trick(&mut world);
        world.run(3000);
        assert_well(&world);
        assert!(never_stale(&world));
        assert_eq!(world.users[0].switches(), [(0, 1)]);
    }
}

#[test]
fn one_starved_query_moves_the_subscriber_or_alone_turns_stale() {
    let mut world = served(2, &[TRADES, TABLE, VWAP]);
    world.conduct(0).withholds = Some(GROUPS);
    world.run(3000);
    assert_well(&world);
    assert!(never_stale(&world));
    assert_eq!(world.users[0].switches(), [(0, 1)]);

    world.conduct(1).withholds = Some(GROUPS);
    world.run(5000);
    assert_safe(&world);
    assert_current(&world, 0, 0);
    assert_current(&world, 0, 2);
    assert_eq!([0, 1, 2].map(|id| world.users[0].stales(id).len()), [0, 1, 0]);
}

#[test]
fn the_stale_timer_needs_no_message_and_allows_for_a_long_step() {
    let mut world = started(DATAGRAMS, 1);
    world.join(&[VWAP, TABLE, "SELECT count FROM trades WINDOW 1s EVERY 5s"]);
    world.run(12_000);
    assert!(never_stale(&world));
    freeze(&mut world, [0]);
    world.run(10_000);
    for (id, limit) in [(0, 2000), (1, 2000), (2, 6000)] {
        let stales = world.users[0].stales(id);
        assert_eq!(stales.len(), 1);
        assert!((ms(limit - 200)..=ms(limit)).contains(&(stales[0] - end_of(last(&world, id).epoch()))));
    }
}

#[test]
fn the_local_clock_may_read_anything_and_drift() {
    let mut world = started(DATAGRAMS, 1);
    for (origin, drift) in
        [(0, 0.0), (1_799_150_470_000 - 300_000, 200.0), (1_799_150_470_000 + 300_000, -200.0)]
    {
        let user = world.join(NO_QUERY);
        (world.users[user].origin, world.users[user].drift) = (ms(origin), drift);
        world.subscribe(user, TABLE, Start::Now);
    }
    world.run(230_000);
    assert_well(&world);
    assert!(never_stale(&world));
    // At the very edge, the slow clock must not make anything look fresh.
    for lag in 1750..2000 {
        world.conduct(0).lag = ms(lag);
        world.run(1000);
    }
    assert_safe(&world);
}

#[test]
fn a_result_that_ages_in_the_queue_or_a_stopped_process_is_marked() {
    for activity in [Activity::Busy, Activity::Stopped] {
        let mut world = served(2, &[VWAP]);
        world.set_activity(0, activity);
        world.run(4000);
        world.set_activity(0, Activity::Reading);
        world.run(1000);
        assert_well(&world);
        assert!((20..=22).contains(&world.users[0].results(0).iter().filter(|taken| !taken.fresh).count()));
        assert_eq!(world.users[0].switches(), []);
    }
}

#[test]
fn after_a_long_sleep_nothing_is_fresh_until_a_new_nonce_is_answered() {
    let mut world = served(1, &[TABLE]);
    world.set_activity(0, Activity::Stopped);
    world.run(250_000);
    let woke_at = world.now();
    world.set_activity(0, Activity::Reading);
    world.run(2000);
    assert_well(&world);
    assert!(world.users[0].results(0).iter().all(|taken| taken.at != woke_at || !taken.fresh));
}

#[test]
fn a_held_nonce_does_not_taint_the_next_relay() {
    let mut world = started(DATAGRAMS, 2);
    world.conduct(0).holds_nonces = ms(10_000);
    world.kill(1);
    world.join(&[VWAP]);
    world.run(12_000);
    let held = world.users[0].results(0);
    assert!(!held.is_empty() && held.iter().all(|taken| !taken.fresh && taken.wait() < ms(100)), "{held:?}");

    world.restart(1);
    world.kill(0);
    world.run(3000);
    assert_well(&world);
    let first = |wanted: fn(&&Taken) -> bool| world.users[0].results(0).iter().find(wanted).unwrap().at;
    assert!(first(|taken| taken.fresh) <= first(|taken| taken.relay == 1) + ms(300));
}

/// Home's updates come first, and the other relay's come before its answer to the nonce.
#[test]
fn a_farther_relay_is_heard_out_when_home_holds_nonces() {
    for query in [VWAP, EVERY_SECOND] {
        let mut world = started(DATAGRAMS, 2);
        world.conduct(0).holds_nonces = ms(3000);
        delay(&mut world, 1, 100);
        world.kill(1);
        for _ in 0..8 {
            world.join(&[query]);
            world.run(130);
        }
        world.run(14_000);
        assert!(world.users.iter().all(|user| user.results(0).last().is_some_and(|last| !last.fresh)));
        world.restart(1);
        world.run(10_000);
        assert_well(&world);
    }
}

#[test]
fn a_held_nonce_does_not_spoil_a_good_bound() {
    let mut world = served(1, &[VWAP]);
    world.conduct(0).holds_nonces = ms(10_000);
    world.run(52_000);
    assert_well(&world);
    assert!(never_stale(&world) && world.relays[0].nonces > 2);

    // From the lapse on, the relay cannot be told from one that hides a pause of the clocks.
    world.run(68_000);
    assert_safe(&world);
    assert!(!last(&world, 0).fresh && last(&world, 0).wait() < ms(100));
    assert_eq!(world.users[0].stales(0).len(), 1);
    world.conduct(0).holds_nonces = ms(0);
    // Tries are up to 10 s apart.
    world.run(11_000);
    assert_well(&world);
}

#[test]
fn an_outage_that_outlasts_the_bound_leaves_results_fresh_soon_after_and_a_long_step_alone() {
    for seconds in [56, 59, 62, 65] {
        let mut world = served(1, &[VWAP, &format!("{VWAP} EVERY 1h")]);
        world.exchange.down = true;
        world.run(seconds * 1000);
        world.exchange.down = false;
        let resumed = world.now();
        world.run(12_000);
        assert_safe(&world);
        let last_doubted = world.users[0].results(0).iter().rfind(|taken| !taken.fresh).unwrap();
        assert!(last_doubted.at < resumed + ms(1500), "after {seconds} s: {last_doubted:?}");
        assert_eq!(world.users[0].stales(1), []);
    }
}

#[test]
fn a_far_subscriber_whose_nonce_waited_out_a_halt_asks_again_before_its_bound_lapses() {
    let mut world = started(DATAGRAMS, 1);
    delay(&mut world, 0, 250);
    for _ in 0..10 {
        world.join(&[VWAP]);
        world.run(3000);
    }
    world.run(70_000);
    world.exchange.down = true;
    world.run(20_000);
    world.exchange.down = false;
    let resumed = world.now();
    world.run(40_000);
    assert_safe(&world);
    for user in &world.users {
        let last_doubted = user.results(0).iter().rfind(|taken| !taken.fresh).unwrap();
        assert!(last_doubted.at < resumed + ms(3000), "{last_doubted:?}");
    }
}

/// The relay is as late as the pause was long, so nothing but a new nonce can show it.
#[test]
fn a_pause_of_every_clock_goes_unnoticed_for_under_a_minute() {
    let mut world = served(1, &[VWAP]);
    world.set_activity(0, Activity::Stopped);
    world.conduct(0).lag = ms(10_000);
    world.run(10_000);
    world.users[0].origin -= ms(10_000);
    world.set_activity(0, Activity::Reading);
    let resumed = world.now();
    world.run(120_000);
    let last_fresh = world.users[0].results(0).iter().rfind(|taken| taken.fresh).unwrap();
    assert!(last_fresh.wait() > ms(9000), "the pause was noticed at once: {last_fresh:?}");
    assert!(last_fresh.at < resumed + ms(55_000), "{last_fresh:?}");
    assert!(world.users[0].stales(0).iter().any(|at| (resumed..resumed + ms(55_000)).contains(at)));
}

#[test]
fn a_relay_that_serves_but_holds_nonces_is_left_while_the_old_bound_lasts() {
    let mut world = served(2, &[VWAP]);
    world.conduct(0).lie = Some(Mode::HoldNonces);
    world.run(250_000);
    assert_well(&world);
    assert!(never_stale(&world));
    assert_eq!(world.users[0].switches(), [(0, 1)]);
}

#[test]
fn a_clock_that_stood_still_is_found_out_by_any_newer_head() {
    let mut world = served(1, &[VWAP]);
    world.set_activity(0, Activity::Stopped);
    world.run(60_000);
    world.users[0].origin -= ms(60_000);
    world.set_activity(0, Activity::Busy);
    world.run(1000);
    world.set_activity(0, Activity::Reading);
    world.run(1000);
    assert_well(&world);
    let results = world.users[0].results(0);
    assert!(results.len() > 600);
}

#[test]
fn a_key_rotation_misses_nothing() {
    let mut world = served(2, &QUERIES);
    world.exchange.rotate_key();
    world.run(2000);
    assert_well(&world);
    assert!(never_stale(&world));
    assert_eq!((world.users[0].rejections(), world.users[0].subscriber.lowest_serial()), (vec![], 2));
}

#[test]
fn a_retired_key_gives_no_result_and_a_relay_that_is_merely_late_is_not_shunned() {
    let mut world = started(DATAGRAMS, 1);
    world.options.keyring = Keyring::new(world.exchange.feed, 2);
    world.join(NO_QUERY);
    world.subscribe(0, VWAP, Start::At(Epoch(40)));
    world.run(3000);
    assert!(world.users[0].results(0).is_empty());

    let mut world = served(2, &[VWAP]);
    world.conduct(1).lag = ms(700);
    world.run(1000);
    world.exchange.rotate_key();
    world.run(200);
    world.kill(0);
    world.subscribe(0, VWAP, Start::At(Epoch(last(&world, 0).epoch().0 - 20)));
    world.run(3000);
    assert_safe(&world);
    assert_eq!(world.users[0].rejections(), []);
    assert!(world.users[0].results(0).iter().all(|taken| taken.fresh) && last(&world, 0).relay == 1);
}

/// One answer may be overtaken by a change of key. No nonce that was made after the change can be.
#[test]
fn a_relay_that_answers_every_nonce_under_a_retired_key_is_left() {
    let mut world = served(2, &[VWAP]);
    world.exchange.rotate_key();
    world.run(1000);
    world.conduct(0).backdates_time = true;
    world.run(250_000);
    assert_well(&world);
    assert!(never_stale(&world));
    assert_eq!(world.users[0].switches(), [(0, 1)]);
}

#[test]
fn in_an_exchange_outage_all_turn_stale_nobody_is_shunned_and_all_recover() {
    let mut world = started(DATAGRAMS, 3);
    join(&mut world, 20, &QUERIES);
    world.run(2000);
    world.exchange.down = true;
    world.run(15_000);
    world.join(&QUERIES);
    world.run(15_000);
    for user in &world.users {
        assert!((0..4).all(|id| user.stales(id).len() == 1));
        assert_eq!((user.switches(), user.rejections()), (vec![], vec![]));
    }
    assert!(admitted(&world) < 21 * 12, "{} leases", admitted(&world));
    world.exchange.down = false;
    world.run(2500);
    assert_well(&world);
}
