//! No clock, nonce or order of calls makes an old result fresh.

use std::time::Duration;

use tickproof_core::{
    Epoch, Event, FRESH_FOR, MS, NEVER, Nanos, Outcome, Rejection, SECOND, Start, Stopwatch, nanos,
};

use crate::rig::{COUNT, Exchange, User, end};

/// How much older than the truth [`User::timed`] takes everything to be: an epoch, and the allowance for drift.
const MARGIN: Nanos = 180 * MS;

#[test]
fn a_result_is_fresh_for_two_seconds_by_the_bound_when_it_is_taken() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 9);
    user.hear(&exchange, query, 10);
    user.now = end(10) + FRESH_FOR - MARGIN;
    assert_eq!(user.verifier.clock().age(Epoch(10), user.now), Some(FRESH_FOR));
    assert!(!user.verifier.clock().is_fresh(Epoch(10), user.now + 1));
    assert_eq!(user.told(), "stale 9! 10 stale");
    assert!(!user.verifier.clock().is_fresh(Epoch(9), 0), "an earlier time counts as the latest");
}

#[test]
fn nothing_is_fresh_before_a_nonce_is_answered_or_after_its_bound_has_lapsed() {
    let mut exchange = Exchange::new(10);
    let mut user = User::new(&exchange);
    let query = user.subscribe_at(COUNT, 9);
    user.now = end(9);
    user.hear(&exchange, query, 9);
    assert_eq!(user.told(), "9!");
    assert!(user.verifier.clock().is_doubtful(user.now));
    assert_eq!(user.renew(&mut exchange, 100 * MS), Outcome::Time { epoch: Epoch(10), made: end(9) });
    let (clock, expiry) = (user.verifier.clock(), end(9) + 55 * SECOND);
    assert_eq!(clock.expiry(), expiry);
    assert!(clock.is_fresh(Epoch(560), expiry - 1) && !clock.is_fresh(Epoch(560), expiry));
    assert!(!clock.is_doubtful(expiry - 1) && clock.is_doubtful(expiry));
    assert_eq!(clock.present(expiry), None);
    assert!(clock.earliest_end(Epoch(560), expiry).is_some(), "results are still expected on time");
}

#[test]
fn a_result_that_beats_the_first_nonce_is_stale_only_if_that_shows_it_old_or_takes_two_seconds() {
    for (newest, is_answered, told) in [(10, true, ""), (10, false, "stale"), (40, true, "stale")] {
        let mut exchange = Exchange::new(newest);
        let mut user = User::new(&exchange);
        user.now = end(newest - 1);
        let query = user.subscribe_at(COUNT, 9);
        user.hear(&exchange, query, 9);
        assert_eq!(user.told(), "9!");
        match is_answered {
            true => _ = user.renew(&mut exchange, 100 * MS),
            false => user.now += FRESH_FOR,
        }
        assert_eq!(user.told(), told);
    }
}

#[test]
fn only_a_nonce_made_after_a_clock_jump_counts() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 10);
    user.hear(&exchange, query, 10);
    assert_eq!(user.told(), "10");
    let before = exchange.answer(user.verifier.nonce(user.now), 1);
    user.verifier.handle_clock_jump(user.now);
    assert_eq!(user.told(), "stale");
    assert_eq!(user.receive(&before), Ok(Outcome::Ignored));
    user.hear(&exchange, query, 11);
    assert_eq!(user.told(), "11!");
    user.renew(&mut exchange, 100 * MS);
    user.hear(&exchange, query, 12);
    assert_eq!(user.told(), "12");
}

#[test]
fn each_of_the_newest_nonces_is_answered_once_and_no_other_is() {
    let mut exchange = Exchange::new(1);
    let (mut user, mut twin) = (User::new(&exchange), User::new(&exchange));
    let answers = Vec::from_iter((1..=17).map(|made| exchange.answer(user.verifier.nonce(made), 1)));
    // The same secret, as in a copy of the process, and another time.
    let theirs = exchange.answer(twin.verifier.nonce(2), 1);
    assert_eq!(twin.receive(&answers[0]), Ok(Outcome::Ignored));
    assert_eq!(user.receive(&theirs), Ok(Outcome::Ignored));
    assert_eq!(user.receive(&answers[0]), Ok(Outcome::Ignored));
    user.now = end(17);
    for made in [17, 2, 5] {
        let answer = &answers[made as usize - 1];
        assert_eq!(user.receive(answer), Ok(Outcome::Time { epoch: Epoch(made as u64), made }));
        assert_eq!(user.receive(answer), Ok(Outcome::Ignored));
        user.now += SECOND;
    }
    assert_ne!(user.verifier.nonce(user.now), user.verifier.nonce(user.now));
}

#[test]
fn a_forged_answer_leaves_the_nonce_outstanding() {
    let mut exchange = Exchange::new(1);
    let mut user = User::new(&exchange);
    let answer = exchange.answer(user.verifier.nonce(0), 1);
    let signature = exchange.views[1].latest().unwrap().head.signature;
    let mut forged = answer.clone();
    forged[answer.windows(64).position(|bytes| bytes == signature).unwrap()] ^= 1;
    assert_eq!(user.receive(&forged), Err(Rejection::BadSignature));
    assert_eq!(user.verifier.clock().age(Epoch(1), 0), None);
    assert!(matches!(user.receive(&answer), Ok(Outcome::Time { .. })));
}

#[test]
fn a_higher_bound_replaces_a_lower_one_only_once_that_has_lapsed() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let lapse = user.verifier.clock().expiry();
    user.now = end(299);
    exchange.run(294);
    user.renew(&mut exchange, SECOND);
    let clock = user.verifier.clock();
    assert_eq!(clock.expiry(), end(299) + 55 * SECOND);
    assert_eq!(clock.age(Epoch(559), lapse - 1), Some(lapse - 1 - end(559) + MARGIN));
    assert!(clock.age(Epoch(559), lapse) > Some(lapse - end(559) + MARGIN + 300 * MS));
}

#[test]
fn a_clock_that_has_gained_is_doubted_and_the_next_nonce_puts_it_right() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 11);
    exchange.run(3);
    for (head, late, doubted) in
        [(11, SECOND - MARGIN, false), (12, SECOND - MARGIN + 1, true), (13, 30 * SECOND, true)]
    {
        user.now = end(head) + late;
        user.hear(&exchange, query, head);
        assert_eq!(user.verifier.clock().is_doubtful(user.now), doubted);
    }
    let waiting = user.subscribe(COUNT, Start::Now);
    assert_eq!(user.verifier.progress(waiting), None, "the present is not 30 s ahead");
    user.renew(&mut exchange, 100 * MS);
    assert!(!user.verifier.clock().is_doubtful(user.now));
    assert_eq!(user.told(), "11 12 13 started@14");
}

#[test]
fn heads_from_beyond_the_bound_raise_it_and_then_disprove_it() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 11);
    exchange.run(10);
    user.now += 20 * MS;
    user.hear(&exchange, query, 12);
    assert!(!user.verifier.clock().is_doubtful(user.now));
    // The clock stands still from here on.
    user.hear(&exchange, query, 17);
    assert_eq!(user.verifier.clock().age(Epoch(17), user.now), Some(0));
    assert!(user.verifier.clock().is_doubtful(user.now));
    // An update that fits nowhere shows it as well as any.
    let mut other = User::new(&exchange);
    let ahead = other.subscribe_at(COUNT, 18);
    assert!(matches!(user.receive(&other.bundle(&exchange, ahead, 18)), Ok(Outcome::OutOfPlace { .. })));
    assert_eq!(user.told(), "11! 12! 13! 14! 15! 16! 17! stale");
}

#[test]
fn an_answer_that_waited_while_the_clock_stood_still_gives_no_bound() {
    let mut exchange = Exchange::new(10);
    let mut user = User::new(&exchange);
    let answer = exchange.answer(user.verifier.nonce(0), 1);
    exchange.run(50);
    let query = user.subscribe_at(COUNT, 60);
    user.hear(&exchange, query, 60);
    assert_eq!(user.receive(&answer), Ok(Outcome::Ignored));
    assert_eq!(user.told(), "60! stale");
}

#[test]
fn a_query_turns_stale_once_on_its_own_timer() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let (quick, slow) = (user.subscribe_at(COUNT, 10), user.subscribe_at(&format!("{COUNT} EVERY 5s"), 10));
    assert_eq!(user.verifier.poll_timeout(), Some(user.now + FRESH_FOR), "a joiner gets two seconds");
    exchange.run(50);
    [quick, slow].into_iter().for_each(|query| _ = user.hear(&exchange, query, 10));
    assert_eq!(user.told(), "10 10");
    for (query, stale_at) in [(quick, end(10) + FRESH_FOR - MARGIN), (slow, end(60) + SECOND - MARGIN)] {
        assert_eq!(user.verifier.poll_timeout(), Some(stale_at));
        assert_eq!(user.verifier.progress(query).unwrap().stale_at, stale_at);
        user.now = stale_at - 1;
        assert_eq!(user.told(), "");
        user.now = stale_at;
        assert_eq!(user.told(), "stale");
    }
    user.hear(&exchange, quick, 11);
    assert_eq!((user.told(), user.verifier.poll_timeout()), ("11!".into(), None));
    user.hear(&exchange, quick, 60);
    assert_eq!(user.verifier.poll_timeout(), Some(end(60) + FRESH_FOR - MARGIN));
}

#[test]
fn a_stopwatch_counts_the_most_that_any_clock_does() {
    let stopwatch = Stopwatch::new([5 * SECOND, 900 * SECOND]);
    let read = |clocks_ms: [Nanos; 2]| stopwatch.read(clocks_ms.map(|ms| ms * MS)) / MS;
    assert_eq!(read([5000, 900_000]), 5000);
    // The first is slewed, then the second is set back, and then the first stands still.
    assert_eq!(read([14_200, 910_000]), 15_000);
    assert_eq!(read([15_200, 1000]), 15_980);
    assert_eq!(read([15_200, 21_000]), 35_960);
    assert_eq!(read([15_200, 20_990]), 35_960);
    // Coarse ticks do not add up.
    let ticking = (1..=10_000).map(|ms| read([15_200 + ms, 21_000 + ms / 16 * 16]));
    assert_eq!(ticking.max(), Some(45_960));
    assert_eq!([nanos(Duration::from_secs(3)), nanos(Duration::MAX)], [3 * SECOND, NEVER]);
}

#[test]
fn a_bound_that_a_head_has_raised_brings_stale_timers_forward_and_yields_to_any_nonce() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let (idle, busy) = (user.subscribe_at(COUNT, 10), user.subscribe_at(COUNT, 10));
    exchange.run(20);
    user.hear(&exchange, idle, 10);
    user.hear(&exchange, busy, 14);
    assert_eq!(user.verifier.clock().latest_end(Epoch(15)), Some(user.now + 100 * MS));
    assert_eq!(user.verifier.progress(idle).unwrap().stale_at, user.now + FRESH_FOR - 400 * MS);
    user.renew(&mut exchange, 100 * MS);
    assert!(!user.verifier.clock().is_doubtful(user.now));
}

#[test]
fn a_head_that_comes_again_casts_no_doubt_and_a_query_turns_stale_only_once() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let (first, second) = (user.subscribe_at(COUNT, 10), user.subscribe_at(COUNT, 10));
    user.hear(&exchange, first, 10);
    user.now = user.verifier.progress(first).unwrap().stale_at;
    user.hear(&exchange, second, 10);
    assert!(!user.verifier.clock().is_doubtful(user.now));
    assert_eq!(user.told(), "10 stale 10 stale");
    // This nonce leaves the bound as it was.
    exchange.run(19);
    user.renew(&mut exchange, 0);
    assert_eq!(user.told(), "");
    let shown = format!("{:?}", user.verifier);
    assert!(shown.contains("Nonces") && !shown.contains("9, 9, 9"), "the seed is secret");
}

#[test]
fn a_head_brings_stale_timers_forward_although_its_update_is_out_of_place() {
    let mut exchange = Exchange::new(10);
    let (mut user, mut other) = (User::timed(&mut exchange), User::new(&exchange));
    let (query, ahead) = (user.subscribe_at(COUNT, 10), other.subscribe_at(COUNT, 14));
    exchange.run(4);
    user.hear(&exchange, query, 10);
    assert!(matches!(user.receive(&other.bundle(&exchange, ahead, 14)), Ok(Outcome::OutOfPlace { .. })));
    assert_eq!(user.verifier.poll_timeout(), Some(user.now + FRESH_FOR - 400 * MS));
}

#[test]
fn a_step_that_outlasts_the_bound_turns_stale_only_when_its_result_is_overdue() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(&format!("{COUNT} EVERY 5m"), 10);
    user.hear(&exchange, query, 10);
    assert_eq!(user.told(), "10");
    exchange.run(1200);
    user.now = end(1210);
    user.renew(&mut exchange, 100 * MS);
    for (epoch, told) in [(2500, "unreachable"), (3015, "unreachable"), (3025, "stale unreachable")] {
        // Only a result that is due needs a bound that still holds.
        if epoch == 3015 {
            exchange.run(1599);
            user.now = end(2810);
            user.renew(&mut exchange, 100 * MS);
        }
        user.now = end(epoch);
        user.verifier.notify(Event::Unreachable { relay: user.relay.clone(), reason: String::new() });
        assert_eq!(user.told(), told, "at epoch {epoch}");
    }
}

#[test]
fn a_long_step_without_a_nonce_is_not_stale_until_a_slow_clock_could_hide_that_its_result_is_due() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(&format!("{COUNT} EVERY 1h"), 10);
    user.hear(&exchange, query, 10);
    assert_eq!(user.told(), "10");
    // A clock that loses 250 parts in a million shows an hour as 3,599.1 s.
    for (millis, told) in [(245_000, ""), (3_598_000, ""), (3_599_100, "stale")] {
        user.now = end(10) + millis * MS;
        assert_eq!(user.told(), told, "after {millis} ms");
    }
}

#[test]
#[should_panic = "marked fresh"]
fn known_issue_an_old_result_is_fresh_if_every_clock_paused_and_the_relay_is_as_late() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 11);
    // Ten seconds pass, of which the subscriber's clocks show a tenth of one.
    exchange.run(100);
    user.now = end(11);
    user.hear(&exchange, query, 11);
    assert!(user.told() != "11", "marked fresh");
}
