//! A few holders of tokens, and those who have none.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{Epoch, Event, Nanos, SecretKey};
use tickproof_delivery::relay::{Account, Gate, Grant, Rights};
use tickproof_delivery::{Choice, Start};
use tickproof_protocol::{Datagram, Request, Show, Tag, Want};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::{End, Line, Overheard};
use tickproof_sim::{World, ms};
use tickproof_tokens::{Claims, Issuers};

use super::DATAGRAMS;
use crate::issuer::{Closing, DAY, tokens_lasting};
use crate::support::*;

fn closed(relays: usize) -> World {
    let mut world = started(DATAGRAMS, relays);
    world.close();
    world
}

fn checked(world: &World) -> u64 {
    world.relays.iter().map(|relay| relay.stats().tokens).sum()
}

#[track_caller]
fn assert_ended(world: &World, user: usize, words: &str) {
    let endings = world.users[user].endings();
    assert!(matches!(&endings[..], [(_, reason)] if reason.contains(words)), "{endings:?}");
    assert_eq!(world.users[user].rejections(), []);
}

#[test]
fn only_a_holder_gets_results_and_the_others_are_told_why() {
    let mut world = closed(3);
    world.join(&QUERIES);
    world.on_join = None;
    (0..3).for_each(|_| _ = world.join(&[VWAP]));
    world.give_tokens(2, DAY, |claims| claims.exp = 1.into());
    world.give_tokens(3, DAY, |_| {});
    world.users[3].fetch =
        Some(Box::new(|_| Err("the broker said eyJhbGciOiJFZERTQSJ9-eyJzdWIiOiJh_GljZSJ9".into())));
    world.run(5000);
    assert_safe(&world);
    (0..4).for_each(|query| assert_current(&world, 0, query));
    for (user, words) in [(1, "has no token"), (2, "expired at"), (3, "the broker said …")] {
        assert_ended(&world, user, words);
        assert_eq!(world.users[user].results(0), []);
    }
}

#[test]
fn an_open_feed_is_shown_no_token() {
    let packets = |on_join| {
        let mut world = started(DATAGRAMS, 3);
        (world.options.choice, world.on_join) = (Choice::Spread, on_join);
        world.join(&QUERIES);
        world.run(25_000);
        world.switch_off(world.users[0].relay().unwrap());
        world.run(5000);
        (world.net.accesses[0].packets, world.users[0].results(1).to_vec())
    };
    assert_eq!(packets(Some(tokens_lasting::<86_400>)), packets(None));
}

/// Has a crowd lose a relay after so long, and gives the longest wait from then on and the tokens that were checked meanwhile.
fn fail_over(prepare: fn(&mut World), after_ms: u64) -> (Duration, u64) {
    let mut world = started(DATAGRAMS, 3);
    prepare(&mut world);
    (0..3).for_each(|relay| delay(&mut world, relay, 40));
    world.options.choice = Choice::Spread;
    join(&mut world, 30, &[VWAP]);
    world.run(after_ms);
    assert!(world.users.iter().all(|user| user.refusals().is_empty()));
    let (before, since) = (checked(&world) - world.relays[0].stats().tokens, world.now());
    world.switch_off(0);
    world.run(1500);
    assert_well(&world);
    let results = world.users.iter().flat_map(|user| user.results(0)).filter(|result| result.at > since);
    (results.map(|result| result.wait()).max().unwrap(), checked(&world) - before)
}

#[test]
fn a_failover_checks_no_token_and_takes_no_longer() {
    let ((open, _), (closed, checked)) = (fail_over(|_| {}, 100_000), fail_over(World::close, 100_000));
    assert!(open > ms(150) && closed < open + ms(40) && checked == 0, "{open:?}, {closed:?}, {checked}");
}

#[test]
fn short_tokens_are_renewed_at_home_and_at_the_standby_without_a_late_result() {
    let prepare = |world: &mut World| {
        world.close();
        world.on_join = Some(tokens_lasting::<20>);
    };
    for after_ms in [60_000, 64_000, 68_000] {
        let ((open, _), (closed, _)) = (fail_over(|_| {}, after_ms), fail_over(prepare, after_ms));
        assert!(closed < open + ms(40), "{open:?} and {closed:?}");
    }
    let mut world = started(DATAGRAMS, 2);
    prepare(&mut world);
    world.join(&QUERIES);
    world.run(150_000);
    assert!(never_stale(&world) && movers(&world) == 0 && longest_wait(&world) < ms(200));
}

#[test]
fn a_token_that_expires_or_loses_its_issuer_ends_service_within_a_minute() {
    for (is_withdrawn, words) in [(false, "expired at"), (true, "withdrawn")] {
        let mut world = closed(3);
        world.join(&[VWAP]);
        if !is_withdrawn {
            world.give_tokens(0, DAY, |claims| claims.exp = 15.into());
        }
        world.run(10_000);
        assert_current(&world, 0, 0);
        (0..3).for_each(|relay| _ = world.close_relay(relay, !is_withdrawn));
        world.run(30_000);
        assert_ended(&world, 0, words);
        assert!(world.relays.iter().all(|relay| relay.stats().leases == 0));
    }
}

#[test]
fn one_relays_false_refusal_ends_nothing() {
    let mut world = closed(2);
    world.close_relay(0, false);
    world.join(&[VWAP]);
    world.run(3000);
    assert_eq!((world.users[0].relay(), world.users[0].endings()), (Some(1), vec![]));
    world.close_relay(0, true);
    world.close_relay(1, false);
    world.run(30_000);
    assert_eq!((world.users[0].relay(), world.users[0].endings()), (Some(0), vec![]));
    assert_well(&world);
}

#[test]
fn a_token_that_ran_out_while_idle_is_renewed_before_an_only_relay_ends_the_query() {
    let mut world = closed(1);
    world.on_join = Some(tokens_lasting::<10>);
    world.join(&[VWAP]);
    world.run(1000);
    world.unsubscribe(0, tickproof_core::QueryId(0));
    world.run(60_000);
    world.subscribe(0, VWAP, Start::Now);
    world.run(5000);
    assert_current(&world, 0, 1);
}

#[test]
fn closing_a_running_feed_disturbs_no_holder_and_ends_the_others() {
    let mut world = started(DATAGRAMS, 2);
    world.join(&[VWAP]);
    world.on_join = Some(tokens_lasting::<86_400>);
    world.join(&[VWAP]);
    world.run(3000);
    world.close();
    world.run(30_000);
    assert_ended(&world, 0, "no token");
    assert_current(&world, 1, 0);
    assert!(world.users[1].longest_wait(0) < ms(200) && world.users[1].switches().is_empty());
}

#[test]
fn a_holder_follows_a_drain_a_restart_and_a_new_address() {
    let mut world = closed(2);
    (0..2).for_each(|relay| delay(&mut world, relay, 20));
    world.join(&QUERIES);
    world.run(3000);
    world.drain(0);
    world.run(4000);
    assert!(world.users[0].relay() == Some(1) && longest_wait(&world) < ms(400));
    (0..2).for_each(|relay| world.kill(relay));
    world.restart(1);
    world.run(5000);
    if DATAGRAMS {
        world.net.accesses[0].change_address();
        world.run(5000);
    }
    assert_safe(&world);
    (0..4).for_each(|query| assert_current(&world, 0, query));
}

#[test]
fn each_limit_refuses_only_the_query_that_passes_it() {
    type Limit = fn(&mut Claims);
    let limits: [(Limit, _, _, _); 3] = [
        (|it| it.max_queries = Some(1), VWAP, Start::Now, "max_queries is 1"),
        (|it| it.min_step_ms = Some(1000), VWAP, Start::Now, "min_step_ms is 1000"),
        (|it| it.max_history_s = Some(3), EVERY_SECOND, Start::At(Epoch(30)), "max_history_s is 3"),
    ];
    for (limit, query, start, words) in limits {
        let mut world = closed(1);
        world.join(&[EVERY_SECOND]);
        world.give_tokens(0, DAY, limit);
        world.run(2000);
        world.subscribe(0, query, start);
        world.run(15_000);
        assert_ended(&world, 0, words);
        assert_eq!(world.users[0].results(1), []);
        assert_current(&world, 0, 0);
    }
}

#[test]
fn queries_beyond_the_limit_end_although_other_relays_would_take_them_alone() {
    let mut world = closed(3);
    world.join(&[VWAP; 5]);
    world.give_tokens(0, DAY, |it| it.max_queries = Some(3));
    world.run(15_000);
    let ended = Vec::from_iter(world.users[0].endings().into_iter().map(|(query, _)| query));
    assert_eq!((ended.len(), world.users[0].switches()), (2, vec![]));
    (0..5).filter(|query| !ended.contains(query)).for_each(|query| assert_current(&world, 0, query));
}

/// Allows every holder one query, whatever its token says.
struct Stingy(Issuers);

impl Gate for Stingy {
    fn now(&self) -> Nanos {
        self.0.now()
    }

    fn admit(&self, show: &Show<'_>) -> Result<Grant, String> {
        Ok(Grant { rights: Rights { queries: Some(1), ..Rights::default() }, ..self.0.admit(show)? })
    }

    fn lapse(&self, grant: &Grant) -> Option<String> {
        self.0.lapse(grant)
    }

    fn note_refusal(&self, _: &Account, _: &str) {}
}

#[test]
fn one_relay_cannot_end_a_query_within_the_limit() {
    let mut world = closed(2);
    let gate = Stingy(world.gate(0, true));
    world.relays[0].set_gate(Arc::new(gate));
    world.join(&[VWAP; 3]);
    world.give_tokens(0, DAY, |it| it.max_queries = Some(3));
    world.run(15_000);
    assert_eq!((world.users[0].refusals().contains(&0), world.users[0].endings()), (true, vec![]));
    (0..3).for_each(|query| assert_current(&world, 0, query));
}

#[test]
fn a_holders_clients_share_its_queries_and_its_bytes() {
    let mut world = closed(1);
    let limit = |it: &mut Claims| {
        (it.sub, it.max_queries, it.max_bytes_per_s) = ("one".into(), Some(2), 500.try_into().ok())
    };
    for user in 0..3 {
        world.join(&[TRADES]);
        world.give_tokens(user, DAY, limit);
        world.run(1000);
    }
    world.run(10_000);
    let before = world.relays[0].stats().bytes;
    world.run(60_000);
    assert_safe(&world);
    let served = |user: usize| world.users[user].results(0).len();
    assert!(served(0) > 0 && served(1) > 0 && served(2) == 0);
    let is_told = |(_, event): &(_, Event)| matches!(event, Event::Refused { reason, .. } if reason.contains("other clients"));
    assert!(world.users[2].events.iter().any(is_told));
    // The relay's count also has its cookies, challenges and refusals.
    let bytes = world.relays[0].stats().bytes - before;
    assert!((20_000..45_000).contains(&bytes), "{bytes}");
}

#[test]
fn usage_is_what_the_holder_got() {
    let mut world = closed(1);
    let (accounts, dir) = (world.close_relay(0, true), tempfile::tempdir().unwrap());
    world.on_join = Some(tokens_lasting::<20>);
    world.join(&QUERIES);
    world.run(40_000);
    // What is proven in its last moment is counted, and not taken.
    (0..4).for_each(|query| world.unsubscribe(0, tickproof_core::QueryId(query)));
    world.run(10_000);
    accounts.write(&dir.path().join("usage"), Default::default()).unwrap();
    let line: serde_json::Value =
        serde_json::from_slice(&std::fs::read(dir.path().join("usage")).unwrap()).unwrap();
    let (taken, sent) =
        ((0..4).map(|id| world.users[0].results(id).len() as u64).sum(), world.relays[0].stats().bytes);
    let count = |name: &str| line[name].as_f64().unwrap() as u64;
    assert!((taken..=taken + 4).contains(&count("results")), "{line} and {taken}");
    assert!((sent - 200..=sent).contains(&count("bytes")), "{line} and {sent}");
    assert!((39..=40).contains(&count("connected_s")), "{line}");
    assert_eq!((count("queries"), count("queries_started"), &line["holder"]), (0, 4, &"user-0".into()));
}

/// Sends a datagram to the first relay as a subscriber, and returns what comes to that address meanwhile.
fn send_as(
    world: &mut World,
    user: usize,
    request: &Request<'_>,
    tag: Tag,
    milliseconds: u64,
) -> Vec<Vec<u8>> {
    let address = world.net.accesses[user].address();
    world.net.tap = Some(Vec::new());
    world.net.send(Overheard { address, relay: 0, to: End::Relay, bytes: request.to_datagram(tag) });
    world.run(milliseconds);
    let answers =
        world.net.tap.take().unwrap().into_iter().filter(|it| (it.address, it.to) == (address, End::User));
    answers.map(|answer| answer.bytes).collect()
}

#[test]
fn a_listener_gains_nothing_from_a_token_and_its_false_ones_buy_little_work() {
    let mut world = closed(1);
    (world.options.datagrams, world.net.tap) = (true, Some(Vec::new()));
    world.join(&[VWAP]);
    world.run(1000);
    let heard = world.net.tap.take().unwrap();
    let requests = Vec::from_iter(heard.iter().filter_map(|it| Request::from_datagram(&it.bytes).ok()));
    let Some((tag, Request::Show(show))) = requests.iter().find(|it| matches!(it.1, Request::Show(_))) else {
        panic!()
    };
    let Some((_, Request::Want(want))) = requests.iter().rfind(|it| matches!(it.1, Request::Want(_))) else {
        panic!()
    };
    let (thief, tag) = (world.join(NO_QUERY), *tag);
    let steal = |counter, cookie| Request::Want(Want { counter, cookie, ..want.clone() });
    let answer = send_as(&mut world, thief, &steal(100, None), tag, 50);
    let Ok((_, Datagram::Cookie { cookie, .. })) = Datagram::decode(&answer[0]) else { panic!() };
    let (own_key, relay) = (SecretKey::new(&[7; 32]), Line::address(0).to_string());
    let resigned = Show::sign(show.token, &own_key, &world.exchange.feed, &relay, cookie);
    let mut recut = *show;
    recut.cookie = cookie;
    for (show, counter) in [*show, recut, resigned].into_iter().zip(101..) {
        send_as(&mut world, thief, &Request::Show(show), tag, 50);
        let answers = send_as(&mut world, thief, &steal(counter, Some(cookie)), tag, 1000);
        assert!(matches!(&answers[..], [challenge] if challenge.len() < 32));
    }
    world.options.datagrams = DATAGRAMS;
    let before = checked(&world);
    for count in 0..5000 {
        (count == 2500).then(|| world.join(&[VWAP]));
        send_as(&mut world, thief, &Request::Show(resigned), tag, 1);
    }
    assert!(checked(&world) - before <= 602, "{}", checked(&world) - before);
    [0, 2].into_iter().for_each(|user| assert_current(&world, user, 0));
    assert!(world.users[0].longest_wait(0) < ms(200) && world.users[2].queries[0].first_wait() < ms(500));
}
