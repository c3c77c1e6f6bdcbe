//! Relays that lie are caught or left, for every kind of query.

use tickproof_core::Rejection;
use tickproof_liar::Mode;
use tickproof_sim::judge::{assert_safe, assert_well};
use tickproof_sim::{Trading, World, ms};

use super::DATAGRAMS;
use crate::support::*;

const FALSIFY: [Mode; 7] =
    [Mode::Drop, Mode::Forge, Mode::Alter, Mode::Replay, Mode::Swap, Mode::Skip, Mode::Garbage];

/// A subscriber for each kind of query, which starts at a liar.
fn deceived(mode: Mode, mut world: World) -> World {
    world.conduct(0).lie = Some(mode);
    QUERIES.iter().for_each(|query| _ = world.join(&[query]));
    world.run(8000);
    assert_well(&world);
    world
}

#[test]
fn every_kind_of_liar_serves_for_a_second_and_is_left_before_anything_is_stale() {
    for mode in Mode::ALL.into_iter().chain([Mode::Full, Mode::Heads]) {
        let mut world = started(DATAGRAMS, 2);
        world.exchange.trading = Trading::Few(40);
        let (joined_at, world) = (world.now(), deceived(mode, world));
        for user in &world.users {
            let (query, rejections) = (&user.queries[0].text, user.rejections());
            assert_eq!(user.switches(), [(0, 1)], "{mode}: {query}");
            assert!(user.stales(0).is_empty(), "{mode}: {query}");
            let moved_at = user.results(0).iter().find(|taken| taken.relay == 1).unwrap().at - joined_at;
            assert!(
                !Mode::ALL.contains(&mode) || (ms(1000)..ms(2500)).contains(&moved_at),
                "{mode}: {moved_at:?}"
            );
            // A network may repeat and lose datagrams, and the subscriber may have left before a second bad one.
            let is_provable =
                FALSIFY.contains(&mode) && !(DATAGRAMS && matches!(mode, Mode::Replay | Mode::Skip));
            assert!(!is_provable || rejections.len() == 1, "{mode}: {query}: {rejections:?}");
            if matches!(mode, Mode::Drop | Mode::Forge | Mode::Alter) {
                // Nothing but the cryptography gives these away.
                assert!(
                    matches!(rejections[0].1, Rejection::WrongRoot | Rejection::BadSignature),
                    "{mode}: {query}"
                );
            }
        }
        assert!(
            !FALSIFY.contains(&mode) || world.users.iter().any(|user| !user.rejections().is_empty()),
            "{mode}"
        );
    }
}

#[test]
fn false_quotes_and_movers_are_caught_by_their_signature() {
    const LIST: &str = "SELECT symbol, last, high FROM trades WHERE symbol IN ('GOLD', 'TIN') GROUP BY symbol \
                        SINCE EACH 1m EVERY 500ms";
    const FAR_ALERT: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9900 WINDOW 3s";
    let lies = [Mode::FalseQuote, Mode::Drop, Mode::Forge, Mode::Alter].map(|mode| (mode, LIST));
    let to_alerts = [(Mode::FalseMovers, TRADES), (Mode::FalseMovers, FAR_ALERT), (Mode::Forge, FAR_ALERT)];
    for (mode, query) in lies.into_iter().chain(to_alerts) {
        let mut world = started(DATAGRAMS, 2);
        (world.exchange.trading, world.conduct(0).lie) = (Trading::Few(40), Some(mode));
        world.join(&[query]);
        world.run(8000);
        assert_well(&world);
        let (user, rejections) = (&world.users[0], world.users[0].rejections());
        assert_eq!(user.switches(), [(0, 1)], "{mode}: {query}");
        let is_caught = matches!(rejections[..], [(0, Rejection::WrongRoot | Rejection::BadSignature)]);
        assert!(is_caught, "{mode}: {query}: {rejections:?}");
    }
}

#[test]
fn in_an_empty_market_nothing_can_be_dropped_or_altered_and_the_other_lies_are_still_told() {
    for mode in FALSIFY {
        let mut world = genesis(DATAGRAMS, 2);
        world.exchange.trading = Trading::Few(0);
        world.run(5000);
        let movers = movers(&deceived(mode, world));
        assert_eq!(
            movers,
            if matches!(mode, Mode::Drop | Mode::Alter) { 0 } else { QUERIES.len() },
            "{mode}"
        );
    }
}

#[test]
fn all_relays_but_one_lie() {
    let modes = Mode::ALL.into_iter().chain([Mode::Full, Mode::Heads, Mode::Late, Mode::Refuse]);
    let mut world = started(DATAGRAMS, modes.clone().count() + 1);
    modes.enumerate().for_each(|(relay, mode)| world.conduct(relay).lie = Some(mode));
    world.join(&QUERIES);
    world.run(30_000);
    assert_well(&world);
    assert_eq!(world.users[0].relay(), Some(world.relays.len() - 1));
}

#[test]
fn a_proven_liar_is_shunned_unless_all_are() {
    let mut world = started(DATAGRAMS, 2);
    world.conduct(0).lie = Some(Mode::Alter);
    world.join(&[VWAP]);
    world.run(3000);
    world.kill(1);
    world.run(20_000);
    // A lie by datagram is proven on a stream.
    assert_eq!(world.relays[0].stats().admitted, 1 + u64::from(DATAGRAMS));

    world.conduct(0).lie = None;
    world.conduct(1).lie = Some(Mode::Alter);
    world.restart(1);
    world.run(6000);
    assert_well(&world);
    assert_eq!(world.users[0].relay(), Some(0));
}

#[test]
fn a_dead_relay_does_not_hide_one_that_once_lied() {
    let mut world = started(DATAGRAMS, 3);
    world.conduct(0).lie = Some(Mode::Garbage);
    world.kill(2);
    world.join(&[VWAP]);
    world.run(3000);
    assert_eq!(world.users[0].relay(), Some(1));
    world.conduct(0).lie = None;
    freeze(&mut world, [1]);
    world.run(45_000);
    assert_well(&world);
}

#[test]
fn a_relay_that_serves_on_time_but_repeats_itself_without_end_is_left() {
    let mut world = started(false, 2);
    world.join(&[VWAP]);
    world.conduct(0).repeats = 10;
    world.run(20_000);
    assert_eq!(world.users[0].switches(), []);
    world.conduct(0).repeats = 200;
    world.run(3000);
    assert_well(&world);
    assert_eq!((world.users[0].switches(), world.users[0].rejections()), (vec![(0, 1)], vec![]));
}

#[test]
fn a_subscriber_that_comes_back_to_the_only_relay_gets_no_second_honest_spell() {
    for mode in [Mode::Lag, Mode::Stall, Mode::Garbage] {
        let mut world = started(DATAGRAMS, 1);
        (world.conduct(0).lie, world.exchange.trading) = (Some(mode), Trading::Few(40));
        world.join(&[VWAP]);
        world.run(20_000);
        assert_safe(&world);
        let user = &world.users[0];
        assert!(world.relays[0].stats().admitted > 1 && !user.stales(0).is_empty(), "{mode}");
        assert!(user.results(0).iter().filter(|taken| taken.fresh).count() <= 10, "{mode}");
    }
}

#[test]
fn a_relay_that_turns_liar_is_caught_by_those_who_have_learnt_how_quick_it_is() {
    for mode in [Mode::Drop, Mode::Forge, Mode::Alter, Mode::Swap, Mode::Garbage] {
        let mut world = started(DATAGRAMS, 2);
        world.exchange.trading = Trading::Few(40);
        QUERIES.iter().for_each(|query| _ = world.join(&[query]));
        world.run(20_000);
        world.conduct(0).lie = Some(mode);
        world.run(4000);
        assert_well(&world);
        assert!(never_stale(&world) && world.users.iter().all(|user| user.rejections().len() == 1), "{mode}");
    }
}
