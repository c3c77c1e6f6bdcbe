//! A query turns stale by what its application has taken, whatever waits in the queue.

use tickproof_core::{Event, FRESH_FOR, MS};

use crate::rig::{COUNT, Exchange, User, end};

#[test]
fn another_querys_backlog_does_not_hold_back_the_news_that_a_result_is_too_old() {
    for has_more in [false, true] {
        let mut exchange = Exchange::new(10);
        let mut user = User::timed(&mut exchange);
        let (quiet, busy) = (user.subscribe_at(COUNT, 10), user.subscribe_at(COUNT, 10));
        exchange.run(20);
        [quiet, busy].into_iter().for_each(|query| _ = user.hear(&exchange, query, 10));
        assert_eq!(user.told(), "10 10");
        user.now = end(15);
        user.hear(&exchange, busy, 15);
        if has_more {
            user.hear(&exchange, quiet, 15);
        }
        assert!(matches!(user.verifier.poll_event(user.now), Some(Event::Result { fresh: true, .. })));

        user.now = end(10) + FRESH_FOR - 150 * MS;
        assert_eq!(user.verifier.poll_event(user.now), Some(Event::Stale { query: quiet }));
        assert_eq!(user.told(), if has_more { "12 13 14 15 11 12 13 14 15" } else { "12 13 14 15" });
        user.now = end(15) + FRESH_FOR;
        assert_eq!(user.told(), if has_more { "stale stale" } else { "stale" });
    }
}

#[test]
fn an_application_that_lags_behind_a_prompt_relay_is_told_that_it_is_stale() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 10);
    exchange.run(40);
    for epoch in 10..=50 {
        user.now = end(epoch);
        user.hear(&exchange, query, epoch);
    }
    let told = user.told();
    assert!(told.starts_with("stale 10! 11!") && told.matches("stale").count() == 1, "{told}");
}

#[test]
#[ignore = "long"]
fn a_replay_is_stale_only_once_it_has_lost_a_second_on_the_present() {
    for (each, stale_before) in [(50 * MS, &[][..]), (350 * MS, &[14])] {
        let mut exchange = Exchange::new(100);
        let mut user = User::timed(&mut exchange);
        let query = user.subscribe_at(COUNT, 10);
        user.hear(&exchange, query, 100);
        let is_told_first = |_: &u64| {
            user.now += each;
            let is_stale = user.verifier.poll_event(user.now) == Some(Event::Stale { query });
            is_stale && user.verifier.poll_event(user.now).is_some()
        };
        assert_eq!(Vec::from_iter((10..90).filter(is_told_first)), stale_before);
    }
}
