//! Whatever its caller does, a verifier gives each result once and in order.

use rand::prelude::*;
use tickproof_core::evidence::{Bundle, Claim, Place};
use tickproof_core::{Epoch, Event, Keyring, MS, Outcome, Query, QueryId, Rejection, Start, Verifier};

use crate::rig::{COUNT, Exchange, User, end};

#[test]
fn bundles_that_come_late_twice_or_damaged_give_each_result_once_in_order() {
    let exchange = Exchange::new(100);
    for seed in crate::random::seeds(10) {
        let (rng, mut user) = (&mut StdRng::seed_from_u64(seed), User::new(&exchange));
        let queries =
            [COUNT, "SELECT * FROM trades WINDOW 2s EVERY 300ms"].map(|query| user.subscribe_at(query, 9));
        let (mut bundles, mut epochs) = (Vec::new(), [Vec::new(), Vec::new()]);
        for head in (9..100).chain([99; 50]) {
            bundles.extend(queries.map(|query| user.bundle(&exchange, query, head)));
            for _ in 0..4 {
                let mut bundle = bundles[bundles.len().saturating_sub(rng.random_range(1..8))].clone();
                let is_damaged =
                    rng.random_bool(0.2) && bundle.choose_mut(rng).map(|byte| *byte ^= 4).is_some();
                assert!(user.receive(&bundle).is_ok() || is_damaged, "seed {seed}");
            }
            for event in user.events() {
                if let Event::Result { query, answer, .. } = event {
                    epochs[query.0 as usize].push(answer.epoch().0);
                }
            }
        }
        assert_eq!(epochs, [1, 3].map(|step| Vec::from_iter((9..100).step_by(step))), "seed {seed}");
    }
}

#[test]
fn an_update_tells_its_place_and_one_out_of_place_is_not_checked() {
    let exchange = Exchange::new(20);
    let mut user = User::new(&exchange);
    let query = user.subscribe_at(COUNT, 14);
    let mut bundle = user.bundle(&exchange, query, 14);
    let places = Vec::from_iter(Bundle::new(&bundle).map(|claim| claim.unwrap().place()));
    assert_eq!(places, [None, Some(Place { query, from: Epoch(5), to: Epoch(15), head: Epoch(14) })]);
    assert_eq!(user.receive(&bundle), Ok(Outcome::Advanced { results: 1 }));
    *bundle.last_mut().unwrap() ^= 1;
    assert_eq!(user.receive(&bundle), Ok(Outcome::OutOfPlace { known: Epoch(15) }));
    assert_eq!(
        Bundle::new(&bundle[..bundle.len() - 1]).map(|claim| claim.is_ok()).collect::<Vec<_>>(),
        [true, false]
    );
}

#[test]
fn a_head_that_has_verified_is_refused_once_its_key_is_retired() {
    let mut exchange = Exchange::new(10);
    let mut user = User::new(&exchange);
    let [first, second, third] = [(); 3].map(|()| user.subscribe_at(COUNT, 9));
    exchange.rotate_key();
    exchange.run(1);
    user.hear(&exchange, first, 9);
    user.hear(&exchange, second, 10);
    assert_eq!(user.receive(&user.bundle(&exchange, third, 9)), Err(Rejection::RetiredKey(1)));
    assert_eq!(user.verifier.keyring().lowest_serial(), 2);
}

#[test]
fn a_query_that_starts_now_tells_its_place_before_its_first_result() {
    let mut exchange = Exchange::new(10);
    let mut user = User::new(&exchange);
    let query = user.subscribe(&format!("{COUNT} EVERY 6s ALIGNED"), Start::Now);
    assert_eq!(user.verifier.progress(query), None);
    user.now = end(9);
    user.renew(&mut exchange, 100 * MS);
    let first = user.verifier.progress(query).unwrap().due;
    assert_eq!(exchange.feed.end_ns(first) % 6_000_000_000, 0);
    assert_eq!(user.events(), [Event::Started { query, first }]);

    // With the present known, a query needs no nonce. A loose bound or a long silence hides the present.
    user.now = end(29);
    user.subscribe(COUNT, Start::Now);
    user.now = end(30);
    user.subscribe(COUNT, Start::Now);
    assert_eq!(user.told(), "started@30 stale");
    for (round_trip, present) in
        [(500 * MS, Some(Epoch(exchange.views.len() as u64 + 1))), (500 * MS + 1, None)]
    {
        let mut user = User::new(&exchange);
        user.renew(&mut exchange, round_trip);
        assert_eq!(user.verifier.clock().present(user.now), present);
    }
}

#[test]
fn a_relay_spreads_first_results_by_less_than_a_step_and_a_second() {
    for (every, spread, phases) in [("300ms", 255, 3), ("5s", 255, 10), ("5s", 4, 4), ("5s", 0, 1)] {
        let firsts: [_; 60] = std::array::from_fn(|seed| {
            let mut exchange = Exchange::new(10);
            let verifier = Verifier::new(Keyring::new(exchange.feed, 0), [seed as u8; 32], false);
            let mut user = User { verifier, ..User::new(&exchange) };
            let queries = [(); 3].map(|()| user.subscribe(&format!("{COUNT} EVERY {every}"), Start::Now));
            let answer = exchange.answer(user.verifier.nonce(0), spread);
            user.receive(&answer).unwrap();
            let dues = queries.map(|query| user.verifier.progress(query).unwrap().due.0);
            assert_eq!(dues, [dues[0]; 3], "one subscriber's queries fall due together");
            dues[0]
        });
        assert!(std::collections::BTreeSet::from(firsts).into_iter().eq(10..10 + phases), "{every} {spread}");
    }
}

#[test]
fn a_relay_foresees_just_the_cursor_that_a_nonces_answer_gives() {
    const BOARD: &str = "SELECT symbol, count FROM trades WHERE qty > 1 GROUP BY symbol";
    let (mut exchange, rng) = (Exchange::new(40), &mut StdRng::seed_from_u64(0));
    let cases = [
        (format!("{COUNT} EVERY 700ms"), Start::Now, true),
        (format!("{COUNT} EVERY 2s ALIGNED"), Start::Now, true),
        (format!("{BOARD} WINDOW 1h EVERY 1s"), Start::Now, true),
        ("SELECT symbol, close FROM trades GROUP BY symbol SINCE EACH 3s EVERY 1s".into(), Start::Now, true),
        ("SELECT * FROM trades WINDOW 2s".into(), Start::Now, true),
        (format!("{BOARD} WINDOW 5s EVERY 5s ALIGNED"), Start::Now, false),
        (format!("{COUNT} EVERY 1h ALIGNED TO '09:30 America/New_York'"), Start::Now, false),
        (COUNT.into(), Start::Newest, false),
        (COUNT.into(), Start::At(Epoch(3)), false),
    ];
    for _ in 0..40 {
        let verifier = Verifier::new(Keyring::new(exchange.feed, 0), rng.random(), false).confirming(true);
        let mut user = User { verifier, ..User::new(&exchange) };
        let queries = cases.each_ref().map(|(text, start, _)| user.subscribe(text, *start));
        assert_eq!(
            queries.map(|query| user.verifier.is_foreseeable(query)),
            cases.each_ref().map(|case| case.2)
        );
        let [nonce, other] = [(); 2].map(|()| user.verifier.nonce(0));
        let answer = exchange.answer(nonce, rng.random_range(0..15));
        user.receive(&answer).unwrap();
        let Some(Ok(Claim::Time { spread, proof })) = Bundle::new(&answer).last() else { panic!("no time") };
        for (id, _) in queries.into_iter().zip(&cases).filter(|(_, case)| case.2) {
            let (query, cursor) =
                (user.verifier.query(id).unwrap(), user.verifier.progress(id).unwrap().cursor);
            assert_eq!(
                proof.first_cursor(&exchange.feed, query, nonce, spread),
                Some(cursor),
                "{}",
                query.text
            );
            assert_eq!(proof.first_cursor(&exchange.feed, query, other, spread), None);
            assert!(!user.verifier.is_foreseeable(id));
        }
    }
}

#[test]
fn an_ended_query_keeps_its_results_and_an_unsubscribed_one_has_none() {
    let exchange = Exchange::new(12);
    let mut user = User::new(&exchange);
    assert!(user.verifier.is_idle());
    let [ended, dropped] = [(); 2].map(|()| user.subscribe_at(COUNT, 9));
    assert!(!user.verifier.is_idle() && user.verifier.queries().eq([QueryId(0), QueryId(1)]));
    [ended, dropped].into_iter().for_each(|query| _ = user.hear(&exchange, query, 10));
    let late = user.bundle(&exchange, ended, 11);
    user.verifier.end(ended, "why".into());
    user.verifier.end(ended, "again".into());
    user.verifier.unsubscribe(dropped);
    assert_eq!(user.receive(&late), Ok(Outcome::Ignored));
    assert!(!user.verifier.is_idle());
    assert_eq!(user.told(), "9! 10! ended");
    assert!(user.verifier.is_idle() && user.verifier.poll_timeout().is_none());
}

#[test]
fn updates_are_turned_away_from_when_the_queue_is_full_until_half_is_taken() {
    let exchange = Exchange::new(12);
    let mut user = User::new(&exchange);
    let (rows, trades) =
        (user.subscribe_at(COUNT, 9), user.subscribe_at("SELECT * FROM trades WINDOW 700ms", 9));
    // A row and seven trades weigh as much as a notice.
    [rows, trades].into_iter().for_each(|query| _ = user.hear(&exchange, query, 9));
    for _ in 3..4096 {
        assert!(!user.verifier.is_full());
        user.verifier.notify(Event::Unreachable { relay: user.relay.clone(), reason: String::new() });
    }
    for _ in 1..2048 {
        assert!(user.verifier.is_full());
        assert_eq!(user.hear(&exchange, rows, 10), Outcome::Full);
        user.verifier.poll_event(0);
    }
    assert_eq!(user.hear(&exchange, rows, 10), Outcome::Advanced { results: 1 });
}

#[test]
fn a_switch_is_told_ahead_of_the_results_that_caused_it() {
    let exchange = Exchange::new(20);
    let mut user = User::new(&exchange);
    let query = user.subscribe_at(COUNT, 9);
    let switch = |user: &mut User, to: &str| {
        user.verifier.notify(Event::Switched { from: "old".into(), to: to.into(), reason: String::new() })
    };
    user.hear(&exchange, query, 9);
    user.hear(&exchange, query, 11);
    switch(&mut user, "relay");
    switch(&mut user, "relay");
    user.hear(&exchange, query, 12);
    switch(&mut user, "another");
    assert_eq!(user.told(), "9! switched 10! 11! switched 12! switched");
}

#[test]
#[should_panic = "only the verifier"]
fn a_result_cannot_be_queued_again() {
    let exchange = Exchange::new(10);
    let mut user = User::new(&exchange);
    let query = user.subscribe_at(COUNT, 9);
    user.hear(&exchange, query, 9);
    let result = user.events().remove(0);
    user.verifier.notify(result);
}

#[test]
fn symbols_that_have_never_traded_are_named_once_before_the_first_result() {
    let exchange = Exchange::new(20);
    for select in ["*", "count", "high"] {
        let mut user = User::new(&exchange);
        let query = user.subscribe_at(
            &format!("SELECT {select} FROM trades WHERE symbol IN ('a', 'A', 'A*', '!') WINDOW 1s"),
            9,
        );
        user.hear(&exchange, query, 10);
        let symbols = ["!", "A*", "a"].map(Into::into).to_vec();
        assert_eq!(user.verifier.poll_event(0), Some(Event::NeverTraded { query, symbols }));
        user.hear(&exchange, query, 11);
        assert_eq!(user.told(), "9! 10! 11!");
    }
}

/// One that waits for the present, as every client does by default.
fn confirming(exchange: &Exchange) -> User {
    let user = User::new(exchange);
    User { verifier: user.verifier.confirming(true), now: end(exchange.views.len() as u64 - 1), ..user }
}

fn during(exchange: &Exchange, epochs: std::ops::Range<u64>, rest: &str) -> String {
    let [start_ns, end_ns] = [epochs.start, epochs.end].map(|epoch| exchange.feed.start_ns(Epoch(epoch)));
    Query::over(&format!("SELECT close FROM trades WHERE symbol = 'A' {rest}"), start_ns, end_ns)
        .unwrap()
        .text
}

#[test]
fn no_new_query_is_answered_from_a_history_that_has_been_given_up() {
    for serial in [1, 1024] {
        let (lost, mut kept) = (Exchange::new(20), Exchange::new(10));
        kept.signer = crate::world::signer(&kept.feed, serial, Epoch(10), Epoch::MAX);
        (kept.price, kept.resumed) = (2, Some(Epoch(60)));
        kept.run(60);
        let interval = during(&kept, 5..15, "");
        for (text, start) in [
            (&*interval, Start::Now),
            (&*interval, Start::Newest),
            (COUNT, Start::At(Epoch(14))),
            (COUNT, Start::Resume(Epoch(14), None)),
        ] {
            let mut trusting = User::new(&lost);
            let query = trusting.subscribe(text, start);
            let (mut user, bundle) = (confirming(&kept), trusting.bundle(&lost, query, 19));
            user.subscribe(text, start);
            _ = user.receive(&bundle);
            user.renew(&mut kept, 100 * MS);
            _ = user.receive(&bundle);
            assert_eq!(user.told(), "", "{text}");
            user.hear(&kept, query, 69);
            assert!(user.told().starts_with("14!"), "{text}");
        }
    }
}

#[test]
fn nor_from_one_that_was_lost_a_moment_ago() {
    for has_other_query in [false, true] {
        let (mut lost, mut kept) = (Exchange::new(19), Exchange::new(10));
        (kept.price, kept.resumed) = (2, Some(Epoch(22)));
        kept.run(13);
        let mut user = confirming(if has_other_query { &lost } else { &kept });
        if has_other_query {
            // Its bound is from before the rollback, so only an update shows that.
            user.renew(&mut lost, 100 * MS);
            let other = user.subscribe_at(COUNT, 22);
            user.now = end(22);
            user.hear(&kept, other, 22);
            assert_eq!(user.told(), "22");
        } else {
            user.renew(&mut kept, 100 * MS);
        }
        let query = user.subscribe(&during(&kept, 5..15, ""), Start::Now);
        _ = user.receive(&user.bundle(&lost, query, 18));
        assert_eq!(user.told(), "", "{has_other_query}");
        user.hear(&kept, query, 22);
        assert!(user.told().starts_with("14"));
    }
}

#[test]
fn so_a_relay_uses_no_proof_again_from_within_a_stop() {
    let mut exchange = Exchange::new(19);
    exchange.resumed = Some(Epoch(24));
    exchange.run(1);
    let text = during(&exchange, 5..15, "");
    let interval =
        format!("SELECT symbol, count FROM trades GROUP BY symbol {}", &text[text.find("DURING").unwrap()..]);
    for _ in 0..2 {
        let mut user = confirming(&exchange);
        user.renew(&mut exchange, 100 * MS);
        let (query, mut bundle) = (user.subscribe(&interval, Start::Now), Vec::new());
        let (view, mut stream) = (exchange.views.last().unwrap(), user.stream(query).unwrap());
        let packing = tickproof_forest::Packing { budget_bytes: usize::MAX, delegation: true };
        tickproof_forest::Prover::default().bundle_once(view, (query.0, &mut stream), packing, &mut bundle);
        user.receive(&bundle).unwrap();
        assert!(user.told().starts_with("14"));
        exchange.run(5);
    }
}

#[test]
fn the_newest_result_of_an_interval_in_parts_is_the_last_that_has_ended() {
    for (epochs, newest) in [(0..100, 29), (0..10, 9), (50..100, 59)] {
        let mut exchange = Exchange::new(34);
        let mut user = confirming(&exchange);
        let every = if epochs.end == 10 { "EVERY 200ms" } else { "EVERY 1s" };
        user.subscribe(&during(&exchange, epochs, every), Start::Newest);
        user.renew(&mut exchange, 100 * MS);
        assert_eq!(user.told(), format!("started@{newest}"));
    }
}

#[test]
fn an_interval_turns_stale_unless_it_was_long_over_when_it_was_added() {
    let mut exchange = Exchange::new(50);
    let mut user = User::timed(&mut exchange);
    let live = user.subscribe(&during(&exchange, 40..400, "EVERY 1s"), Start::Now);
    user.subscribe(&during(&exchange, 0..20, "EVERY 1s"), Start::Now);
    user.hear(&exchange, live, 50);
    assert_eq!(user.told(), "49");
    user.now = end(75);
    assert_eq!(user.events(), [Event::Stale { query: live }]);
}

#[test]
fn a_replay_is_stale_only_once_it_has_stopped_gaining_on_the_present() {
    let mut exchange = Exchange::new(200);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 0);
    let mut is_stale_at = |head| {
        user.now += 500 * MS;
        user.hear(&exchange, query, head);
        user.told().contains("stale")
    };
    assert_eq!((10..=100).step_by(10).find(|head| is_stale_at(*head)), None);
    assert_eq!((105..200).step_by(5).find(|head| is_stale_at(*head)), Some(120));
}

#[test]
fn stale_is_not_said_again_until_a_fresh_result_has_come() {
    let mut exchange = Exchange::new(10);
    let mut user = User::timed(&mut exchange);
    let query = user.subscribe_at(COUNT, 9);
    user.hear(&exchange, query, 10);
    user.now = end(50);
    user.verifier.handle_timeout(user.now);
    assert_eq!(user.told(), "stale 9! 10!");
}
