//! Queries whose unchanged results are proven together. All times are simulated.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{Event, QueryId, Start};
use tickproof_delivery::Choice;
use tickproof_liar::Mode;
use tickproof_session::Replays;
use tickproof_sim::judge::assert_safe;
use tickproof_sim::{Activity, Taken, User, World, ms};

use super::DATAGRAMS;
use crate::support::*;

/// It changes about every other second.
const PLAIN: &str = "SELECT count, volume FROM trades WHERE symbol = 'COPPER' AND price > 9108 WINDOW 15s";
const SILENT: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9999 WINDOW 3s";

/// Subscribers at every phase, who have settled at the first of two relays.
fn settled(query: &str, clause: &str) -> World {
    let mut world = started(DATAGRAMS, 2);
    world.options.choice = Choice::InOrder;
    for _ in 0..20 {
        world.join(&[format!("{query} {clause}")]);
        world.run(100);
    }
    world.run(10_000);
    world
}

fn changes(user: &User) -> impl Iterator<Item = &Taken> {
    let pairs = user.results(0).windows(2);
    pairs.filter(|pair| pair[0].seen.fingerprint != pair[1].seen.fingerprint).map(|pair| &pair[1])
}

#[track_caller]
fn assert_served(world: &World) {
    assert_safe(world);
    let is_served = |user: &User| user.results(0).last().is_some_and(|last| last.at + ms(600) > world.now());
    assert!(world.users.iter().all(is_served) && never_stale(world));
}

#[test]
fn a_change_comes_at_once_and_the_rest_in_a_third_of_the_packets() {
    let mut world = settled(PLAIN, "ON CHANGE");
    world.run(60_000);
    assert_served(&world);
    for user in &world.users {
        let waits = Vec::from_iter(changes(user).map(Taken::wait));
        assert!(waits.len() > 10 && waits.iter().all(|wait| *wait < ms(50)), "{waits:?}");
        let packets = user.results(0).chunk_by(|a, b| a.at == b.at).count();
        assert!(3 * packets < user.results(0).len() && user.longest_wait(0) < ms(450), "{packets}");
        let counts = user.subscriber.stats(user.clock(world.now())).counts;
        assert_eq!((counts.repairs, counts.moves), (0, 0));
    }
}

#[test]
fn queries_that_start_together_share_their_quiet_packets() {
    let mut world = started(DATAGRAMS, 1);
    world.join(&[PLAIN, SILENT].map(|query| format!("{query} ON CHANGE")));
    world.run(30_000);
    let user = &world.users[0];
    assert!(changes(user).count() > 5);
    assert!(
        user.results(1)[5..].iter().all(|quiet| user.results(0).iter().any(|other| other.at == quiet.at))
    );
}

/// The longest waits through a trouble, without the clause and with it.
fn longest_waits(query: &str, trouble: impl Fn(&mut World)) -> [Duration; 2] {
    ["", "ON CHANGE"].map(|clause| {
        let mut world = settled(query, clause);
        trouble(&mut world);
        world.run(5000);
        assert_served(&world);
        longest_wait(&world)
    })
}

#[test]
fn a_dead_relay_is_noticed_four_epochs_later_and_nobody_turns_stale() {
    let troubles: [(_, fn(&mut World)); _] = [
        ("a frozen relay", |world| freeze(world, [0])),
        ("one that is switched off", |world| world.switch_off(0)),
        ("one that is killed", |world| world.kill(0)),
    ];
    for ((name, trouble), query) in troubles.into_iter().flat_map(|it| [(it, PLAIN), (it, SILENT)]) {
        let [plain, on_change] = longest_waits(query, trouble);
        println!("{name}, datagrams {DATAGRAMS}: {plain:.0?}, and {on_change:.0?} with ON CHANGE");
        assert!(on_change < plain + ms(450), "{name}");
    }
}

/// No next packet soon shows the gap, and the answer to a repair may be lost too.
#[test]
fn a_lost_change_comes_within_a_second() {
    let [plain, on_change] = ["", "ON CHANGE"].map(|clause| {
        let mut world = settled(PLAIN, clause);
        for (is_cut, milliseconds) in [(true, 100), (false, 6200)].repeat(30) {
            world.net.accesses.iter_mut().for_each(|access| access.cut_down = is_cut);
            world.run(milliseconds);
        }
        assert_served(&world);
        let longest = world.users.iter().flat_map(changes).map(Taken::wait).max().unwrap();
        let any = longest_wait(&world);
        println!("a lost change, datagrams {DATAGRAMS}: {longest:.0?}, and any result {any:.0?} {clause}");
        assert!(longest > ms(50) && any < ms(1000));
        longest
    });
    assert!(on_change < plain + ms(450));
}

#[test]
fn a_relay_that_hides_a_change_is_caught() {
    let mut world = settled(PLAIN, "ON CHANGE");
    world.conduct(0).lie = Some(Mode::Drop);
    world.run(20_000);
    assert_served(&world);
    assert!(world.users.iter().all(|user| !user.rejections().is_empty() && user.relay() == Some(1)));
}

#[test]
fn a_draining_relay_is_left_with_no_result_late() {
    let mut world = settled(SILENT, "ON CHANGE");
    world.drain(0);
    world.run(5000);
    assert_served(&world);
    assert!(world.users.iter().all(|user| user.relay() == Some(1)) && longest_wait(&world) < ms(500));
}

/// A driver that has stopped reading would otherwise sleep on.
#[test]
fn a_queue_full_of_unchanged_results_gives_an_event_as_it_gains_room() {
    let mut world = started(DATAGRAMS, 1);
    let (user, now, mut replays) = (world.join(&[SILENT]), world.now(), Replays::default());
    world.set_activity(user, Activity::Busy);
    let (query, feed) =
        (Arc::new(format!("{SILENT} ON CHANGE").parse().unwrap()), *world.options.keyring.feed());
    world.unsubscribe(user, QueryId(0));
    for _ in 0..100 {
        let now = world.users[user].clock(now);
        replays
            .subscribe(&mut world.users[user].subscriber, Arc::clone(&query), Start::Now, &feed, now)
            .unwrap();
    }
    world.run(6000);
    let now = world.users[user].clock(world.now());
    let subscriber = &mut world.users[user].subscriber;
    assert!(!subscriber.wants_bytes());
    let mut last = None;
    while !subscriber.wants_bytes() {
        last = replays.poll_event(subscriber, now);
    }
    assert!(matches!(last, Some(Event::Unchanged { fresh: false, .. })), "{last:?}");
}

#[test]
fn a_far_path_does_not_turn_it_stale_where_a_plain_query_stays_fresh() {
    // By stream alone, this path is too far for either.
    let mut world = started(true, 1);
    delay(&mut world, 0, 700);
    let quiet = "SELECT count FROM trades WHERE symbol = 'NEVER' WINDOW 1s";
    world.join(&[quiet]);
    world.join(&[format!("{quiet} ON CHANGE")]);
    world.run(40_000);
    let turns_stale = |user: usize| world.users[user].stales(0).last() > Some(&ms(30_000));
    assert!(!turns_stale(0));
    assert!(!turns_stale(1), "only the query with ON CHANGE turns stale");
}

#[test]
fn on_a_far_path_a_dead_relay_is_noticed_as_soon_as_without_the_clause() {
    let [plain, on_change] = ["", "on\nChange ; "].map(|clause| {
        let mut world = started(DATAGRAMS, 2);
        (0..2).for_each(|relay| delay(&mut world, relay, 200));
        for _ in 0..10 {
            world.join(&[format!("{SILENT} {clause}")]);
            world.run(100);
        }
        world.run(30_000);
        let failed_at = world.now();
        world.switch_off(0);
        world.run(8000);
        assert_safe(&world);
        assert!(world.users.iter().all(|user| user.relay() == Some(1)));
        let results = world.users.iter().flat_map(|user| user.results(0));
        results.filter(|taken| taken.at > failed_at).map(Taken::wait).max().unwrap()
    });
    assert!(on_change < plain + ms(50), "{on_change:?} against {plain:?}");
}
