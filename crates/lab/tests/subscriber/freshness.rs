//! A result is called fresh only if it is, and silence is noticed.

use tickproof_core::{Epoch, Keyring, Rejection};
use tickproof_failover::Start;

use crate::network::{Network, QUERIES, TABLE, TRADES, Taken, VWAP, end_of, ms};

/// One subscriber, which has been served for two seconds by relay 0.
fn served(relays: usize, queries: &[&'static str]) -> Network {
    let mut network = Network::new(relays);
    network.join(queries);
    network.run(2000);
    network.assert_well();
    network
}

fn never_stale(network: &Network) -> bool {
    network.users.iter().all(|user| {
        let fresh = |id| user.stales(id).is_empty() && user.results(id).iter().all(|taken| taken.fresh);
        (0..user.queries.len() as u32).all(fresh)
    })
}

#[test]
fn a_quiet_market_stays_fresh_on_one_connection_with_about_a_nonce_a_minute() {
    let mut network = served(3, &QUERIES);
    network.exchange.busy = 0;
    network.run(300_000);
    network.assert_well();
    assert!(never_stale(&network));
    assert_eq!(network.relays.iter().map(|relay| relay.counts.connections).sum::<usize>(), 1);
    assert!((5..=9).contains(&network.relays[0].counts.nonces));
}

#[test]
fn a_relay_steadily_just_inside_the_bound_is_fresh() {
    let mut network = served(1, &[VWAP]);
    for lag in 1..=17 {
        network.conduct(0).lag = ms(100 * lag);
        network.run(500);
    }
    network.run(20_000);
    network.assert_safe();
    assert!(never_stale(&network));
    assert!(network.users[0].results(0).pop().unwrap().wait() > ms(1700));
}

#[test]
fn a_relay_steadily_just_outside_the_bound_is_never_fresh() {
    let mut network = Network::new(1);
    network.conduct(0).lag = ms(1980);
    network.run(3000);
    network.join(&[VWAP]);
    network.run(20_000);
    network.assert_safe();
    let results = network.users[0].results(0);
    assert!(results.len() > 150 && results.iter().all(|taken| !taken.fresh));
    assert_eq!(network.users[0].stales(0).len(), 1);
}

#[test]
fn a_relay_that_slowly_falls_behind_is_left_before_anything_is_stale() {
    for latency in [0, 80] {
        let mut network = Network::new(2);
        network.conduct(1).latency = ms(latency);
        network.join(&[VWAP]);
        for lag in 0..300 {
            network.conduct(0).lag = ms(10 * lag);
            network.run(200);
        }
        network.assert_well();
        assert!(never_stale(&network));
        assert_eq!(network.users[0].switches(), [(0, 1)]);
    }
}

#[test]
fn with_nowhere_to_go_results_turn_stale_as_they_pass_the_bound() {
    let mut network = served(1, &[VWAP]);
    for lag in 0..300 {
        network.conduct(0).lag = ms(10 * lag);
        network.run(200);
    }
    network.assert_safe();
    let results = network.users[0].results(0);
    assert!(results.iter().all(|taken| taken.fresh || taken.wait() > ms(1800)));
    assert!(!results.last().unwrap().fresh && !network.users[0].stales(0).is_empty());
}

#[test]
fn an_old_genuine_stream_is_not_fresh_to_a_new_subscriber() {
    let mut network = Network::seeded(0, 1);
    network.conduct(0).lag = ms(20_000);
    network.run(30_000);
    network.join(&[VWAP]);
    network.subscribe(0, VWAP, Start::At(Epoch(90)));
    network.run(10_000);
    network.assert_safe();
    let user = &network.users[0];
    assert!(user.results(0).is_empty(), "the relay chose where the query starts");
    assert!(user.results(1).len() > 100 && user.results(1).iter().all(|taken| !taken.fresh));
    assert_eq!([user.stales(0).len(), user.stales(1).len()], [1, 1]);
}

#[test]
fn a_time_proof_for_another_nonce_is_a_lie() {
    let mut network = Network::new(2);
    network.conduct(0).swaps_nonces = true;
    network.join(&[VWAP]);
    network.run(1000);
    network.assert_well();
    assert_eq!(network.users[0].rejections(), [(0, Rejection::WrongNonce)]);
}

#[test]
fn trickling_bytes_and_bare_heads_do_not_hold_a_subscriber() {
    let tricks: [fn(&mut Network); 2] = [
        |network| network.conduct(0).bytes_per_second = Some(300),
        |network| network.conduct(0).withholds = Some(""),
    ];
    for trick in tricks {
        let mut network = served(2, &QUERIES);
        trick(&mut network);
        network.run(3000);
        network.assert_well();
        assert!(never_stale(&network));
        assert_eq!(network.users[0].switches(), [(0, 1)]);
    }
}

#[test]
fn one_starved_query_moves_the_subscriber_or_alone_turns_stale() {
    let mut network = served(2, &[TRADES, TABLE, VWAP]);
    network.conduct(0).withholds = Some("GROUP BY");
    network.run(3000);
    network.assert_well();
    assert!(never_stale(&network));
    assert_eq!(network.users[0].switches(), [(0, 1)]);

    network.conduct(1).withholds = Some("GROUP BY");
    network.run(5000);
    network.assert_safe();
    network.assert_current(0, 0);
    network.assert_current(0, 2);
    assert_eq!([0, 1, 2].map(|id| network.users[0].stales(id).len()), [0, 1, 0]);
}

#[test]
fn the_stale_timer_needs_no_message_and_allows_for_a_long_step() {
    let mut network = Network::new(1);
    network.join(&[VWAP, TABLE, "SELECT count FROM trades WINDOW 1s EVERY 5s"]);
    network.run(12_000);
    assert!(never_stale(&network));
    network.conduct(0).frozen = true;
    network.run(10_000);
    for (id, limit) in [(0, 2000), (1, 2000), (2, 6000)] {
        let (last, stales) = (network.users[0].results(id).pop().unwrap(), network.users[0].stales(id));
        assert_eq!(stales.len(), 1);
        assert!((ms(limit - 200)..=ms(limit)).contains(&(stales[0] - end_of(last.epoch()))));
    }
}

#[test]
fn the_local_clock_may_read_anything_and_drift() {
    let mut network = Network::new(1);
    for (origin, drift) in
        [(0, 0.0), (1_799_150_470_000 - 300_000, 200.0), (1_799_150_470_000 + 300_000, -200.0)]
    {
        let user = network.join(&[]);
        (network.users[user].origin, network.users[user].drift) = (ms(origin), drift);
        network.subscribe(user, TABLE, Start::Now);
    }
    network.run(230_000);
    network.assert_well();
    assert!(never_stale(&network));
    // At the very edge, the slow clock must not make anything look fresh.
    for lag in 1750..2000 {
        network.conduct(0).lag = ms(lag);
        network.run(1000);
    }
    network.assert_safe();
}

#[test]
fn a_result_that_ages_in_the_queue_or_a_stopped_process_is_marked() {
    for stop in [false, true] {
        let mut network = served(2, &[VWAP]);
        (network.users[0].reading, network.users[0].stopped) = (stop, stop);
        network.run(4000);
        (network.users[0].reading, network.users[0].stopped) = (true, false);
        network.run(1000);
        network.assert_well();
        let results = network.users[0].results(0);
        assert!((20..=22).contains(&results.iter().filter(|taken| !taken.fresh).count()));
        assert_eq!(network.users[0].switches(), []);
    }
}

#[test]
fn after_a_long_sleep_nothing_is_fresh_until_a_new_nonce_is_answered() {
    let mut network = served(1, &[TABLE]);
    network.users[0].stopped = true;
    network.run(250_000);
    let woke_at = network.now();
    network.users[0].stopped = false;
    network.run(2000);
    network.assert_well();
    assert!(network.users[0].results(0).iter().all(|taken| taken.at != woke_at || !taken.fresh));
}

#[test]
fn a_held_nonce_does_not_taint_the_next_relay() {
    let mut network = Network::new(2);
    network.conduct(0).holds_nonces = ms(10_000);
    network.kill(1);
    network.join(&[VWAP]);
    network.run(12_000);
    let held = network.users[0].results(0);
    assert!(!held.is_empty() && held.iter().all(|taken| !taken.fresh && taken.wait() < ms(100)));

    network.restart(1);
    network.kill(0);
    network.run(3000);
    network.assert_well();
    let first_fresh = network.users[0].results(0).into_iter().find(|taken| taken.fresh).unwrap();
    let arrival = network.users[0].results(0).into_iter().find(|taken| taken.relay == 1).unwrap();
    assert!(first_fresh.at - arrival.at <= ms(300));
}

#[test]
fn a_held_nonce_does_not_spoil_a_good_bound() {
    let mut network = served(1, &[VWAP]);
    network.conduct(0).holds_nonces = ms(10_000);
    network.run(120_000);
    network.assert_well();
    assert!(never_stale(&network) && network.relays[0].counts.nonces > 2);
}

#[test]
fn a_relay_that_serves_but_holds_nonces_is_left_while_the_old_bound_lasts() {
    let mut network = served(2, &[VWAP]);
    network.conduct(0).holds_nonces = ms(1_000_000);
    network.run(250_000);
    network.assert_well();
    assert!(never_stale(&network));
    assert_eq!(network.users[0].switches(), [(0, 1)]);
}

#[test]
fn a_bound_that_newer_heads_disprove_is_replaced_at_once() {
    // To a subscriber whose clock stood still for a minute, the exchange's seems to have been a minute slow.
    let mut network = served(1, &[VWAP]);
    network.users[0].stopped = true;
    network.run(60_000);
    network.users[0].origin -= ms(60_000);
    (network.users[0].stopped, network.users[0].reading) = (false, false);
    network.run(100);
    network.users[0].reading = true;
    network.run(500);
    let results = network.users[0].results(0);
    assert!(results.len() > 600 && results.iter().all(|taken| !taken.fresh || taken.wait() < ms(2000)));
    assert!(results.last().unwrap().fresh);
}

#[test]
#[ignore = "a measurement: cargo test -p tickproof-lab --test subscriber measure -- --ignored --nocapture"]
fn measure_the_bound() {
    let crowd = |latency| {
        let mut network = Network::new(1);
        network.conduct(0).latency = ms(latency);
        for _ in 0..100 {
            network.join(&[VWAP]);
            network.run(11);
        }
        network
    };
    let count = |network: &Network, wanted: fn(&Taken) -> bool| -> usize {
        network.users.iter().map(|user| user.results(0).into_iter().filter(wanted).count()).sum()
    };
    let report = |name: &str, network: &Network| {
        let falsely_fresh = count(network, |taken| taken.fresh && taken.wait() > ms(2000));
        let needlessly_stale = count(network, |taken| !taken.fresh && taken.wait() <= ms(2000));
        let stale = network.users.iter().flat_map(|user| user.results(0)).filter(|taken| !taken.fresh);
        let (all, youngest) = (count(network, |_| true), stale.map(|taken| taken.wait()).min());
        println!(
            "{name}: of {all}, {falsely_fresh} falsely fresh, {needlessly_stale} needlessly stale, from {youngest:?}"
        );
    };
    for latency in [0, 20] {
        let mut network = crowd(latency);
        for lag in 0..250 {
            network.conduct(0).lag = ms(10 * lag);
            network.run(100);
        }
        report(&format!("falling behind, {latency} ms away"), &network);
    }
    let mut network = Network::new(1);
    network.conduct(0).lag = ms(3000);
    (0..100).for_each(|_| _ = network.join(&[VWAP]));
    network.run(20_000);
    report("3 s behind from the start", &network);

    let mut network = crowd(0);
    network.conduct(0).holds_nonces = ms(10_000);
    network.run(90_000);
    report("nonces held for 10 s", &network);
}

#[test]
fn a_key_rotation_misses_nothing() {
    let mut network = served(2, &QUERIES);
    network.exchange.rotate_key();
    network.run(2000);
    network.assert_well();
    assert!(never_stale(&network));
    assert_eq!((network.users[0].rejections(), network.users[0].subscriber.lowest_serial()), (vec![], 2));
}

#[test]
fn a_retired_key_is_refused_but_a_relay_that_is_merely_late_is_not_shunned() {
    let mut network = Network::new(1);
    network.options.keyring = Keyring::new(network.exchange.feed, 2);
    network.conduct(0).uses_retired_keys = true;
    network.join(&[]);
    network.subscribe(0, VWAP, Start::At(Epoch(40)));
    network.run(3000);
    assert!(network.users[0].results(0).is_empty());
    assert_eq!(network.users[0].rejections()[0], (0, Rejection::RetiredKey(1)));

    let mut network = served(2, &[VWAP]);
    network.conduct(1).lag = ms(700);
    network.run(1000);
    network.exchange.rotate_key();
    network.run(200);
    network.kill(0);
    let due = network.users[0].results(0).pop().unwrap().epoch();
    network.subscribe(0, VWAP, Start::At(Epoch(due.0 - 20)));
    network.run(3000);
    network.assert_safe();
    assert_eq!((network.users[0].rejections(), network.users[0].refusals()[0]), (vec![], 1));
    let results = network.users[0].results(0);
    assert!(results.iter().all(|taken| taken.fresh) && results.last().unwrap().relay == 1);
}

/// One answer may be overtaken by a change of key. No nonce that was made after the change can be.
#[test]
fn a_relay_that_answers_every_nonce_under_a_retired_key_is_left() {
    let mut network = served(2, &[VWAP]);
    network.exchange.rotate_key();
    network.run(1000);
    network.conduct(0).backdates_time = true;
    network.run(250_000);
    network.assert_well();
    assert!(never_stale(&network));
    assert_eq!(network.users[0].switches(), [(0, 1)]);
}

#[test]
fn in_an_exchange_outage_all_turn_stale_nobody_is_shunned_and_all_recover() {
    let mut network = Network::new(3);
    (0..20).for_each(|_| _ = network.join(&QUERIES));
    network.run(2000);
    network.exchange.down = true;
    network.run(15_000);
    network.join(&QUERIES);
    network.run(15_000);
    for user in &network.users {
        assert!((0..4).all(|id| user.stales(id).len() == 1));
        assert_eq!((user.switches(), user.rejections()), (vec![], vec![]));
    }
    let connections: usize = network.relays.iter().map(|relay| relay.counts.connections).sum();
    assert!(connections < 21 * 12, "{connections} connections");
    network.exchange.down = false;
    network.run(2500);
    network.assert_well();
}
