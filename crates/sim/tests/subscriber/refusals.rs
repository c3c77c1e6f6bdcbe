//! Relays that decline, drain or leave the list.

use tickproof_core::{QueryId, Refusal, Rejection, RootKey};
use tickproof_liar::Mode;
use tickproof_protocol::{KnownRelays, RelayList};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::Line;
use tickproof_sim::{World, ms};

use super::DATAGRAMS;
use crate::support::*;

fn list(world: &World, serial: u64, relay: usize) -> Option<RelayList> {
    let relays = vec![Line::address(relay).to_string()];
    Some(RelayList::sign(&world.exchange.feed, &world.exchange.root, serial, relays))
}

#[test]
fn one_relays_word_only_sends_a_subscriber_to_the_next() {
    for refusal in [Refusal::Busy, Refusal::HistoryGone, Refusal::OverLimit, Refusal::Invalid] {
        for refused in [ANY, LISTS] {
            let mut world = started(DATAGRAMS, 3);
            refuse(&mut world, 0..2, Some((refused, refusal)));
            world.join(&[VWAP, TRADES]);
            world.run(1500);
            assert_well(&world);
            assert_eq!((world.users[0].relay(), world.users[0].endings()), (Some(2), vec![]));
        }
    }
}

#[test]
fn a_query_that_every_relay_refuses_for_good_ends_and_the_others_go_on() {
    for (refusal, words) in [(Refusal::HistoryGone, "history"), (Refusal::OverLimit, "over the limit")] {
        let mut world = started(DATAGRAMS, 4);
        refuse(&mut world, 0..4, Some((LISTS, refusal)));
        world.join(&[VWAP, TRADES]);
        world.join(&[TRADES]);
        world.run(5000);
        assert_safe(&world);
        assert_current(&world, 0, 0);
        for (user, id) in [(&world.users[0], 1), (&world.users[1], 0)] {
            assert!(
                matches!(&user.endings()[..], [(ended, reason)] if *ended == id && reason.contains(words))
            );
        }
        assert!(world.users[1].subscriber.is_idle());
        assert_eq!(world.users[1].refusals(), [0, 1, 2, 3]);
    }
}

#[test]
fn a_running_query_that_is_refused_asks_as_a_new_one_before_it_ends() {
    for (relays, refuses_new_ones) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut world = started(DATAGRAMS, relays);
        (0..relays).for_each(|relay| delay(&mut world, relay, 5));
        world.join(&[VWAP]);
        world.run(4000);
        refuse(&mut world, 0..relays, Some((ANY, Refusal::HistoryGone)));
        while world.users[0].refusals().len() < relays {
            world.run(1);
        }
        if !refuses_new_ones {
            refuse(&mut world, 0..relays, None);
        }
        world.run(20_000);
        assert_eq!(world.users[0].endings().len(), usize::from(refuses_new_ones && relays > 1));
        if refuses_new_ones { assert_safe(&world) } else { assert_well(&world) }
    }
}

#[test]
fn an_only_relay_can_refuse_a_new_query_but_not_end_a_live_one() {
    for refusal in [Refusal::HistoryGone, Refusal::OverLimit, Refusal::Invalid, Refusal::Unauthorized] {
        let mut world = started(DATAGRAMS, 1);
        world.join(&[VWAP]);
        world.run(2000);
        refuse(&mut world, [0], Some((ANY, refusal)));
        world.join(&[VWAP]);
        world.run(120_000);
        let [live, new] = [0, 1].map(|user| &world.users[user]);
        assert_eq!([live, new].map(|user| user.endings().len()), [0, 1], "{refusal:?}");
        assert!(live.was_stale() && (2..40).contains(&live.refusals().len()), "{:?}", live.refusals());
        refuse(&mut world, [0], None);
        world.run(20_000);
        assert_safe(&world);
        assert_current(&world, 0, 0);
    }
}

#[test]
fn a_query_does_not_end_while_a_relay_that_may_serve_it_is_down_or_busy() {
    let mut world = started(DATAGRAMS, 3);
    refuse(&mut world, [0], Some((ANY, Refusal::HistoryGone)));
    refuse(&mut world, [1], Some((ANY, Refusal::Busy)));
    world.kill(2);
    world.join(&[VWAP]);
    world.run(60_000);
    assert_eq!(world.users[0].endings(), []);
    assert!(world.relays[1].stats().admitted < 20);
    world.restart(2);
    // A joiner's longest pause, for each relay.
    world.run(30_000);
    assert_well(&world);
}

#[test]
fn a_query_that_the_only_relay_is_too_busy_for_is_asked_for_again() {
    let mut world = started(DATAGRAMS, 1);
    refuse(&mut world, [0], Some((LISTS, Refusal::Busy)));
    world.join(&[VWAP, TRADES]);
    world.run(1000);
    assert_current(&world, 0, 0);
    refuse(&mut world, [0], None);
    world.run(2000);
    assert_well(&world);
}

#[test]
fn queries_that_no_one_relay_serves_together_all_make_progress() {
    let mut world = started(DATAGRAMS, 2);
    refuse(&mut world, [0], Some((LISTS, Refusal::OverLimit)));
    refuse(&mut world, [1], Some((AGGREGATES, Refusal::OverLimit)));
    world.join(&[VWAP, TRADES]);
    world.run(30_000);
    assert_safe(&world);
    let user = &world.users[0];
    assert!((0..2).all(|id| user.results(id).len() > 200));
    assert!(user.switches().len() < 60, "{} switches", user.switches().len());
    world.unsubscribe(0, QueryId(1));
    world.run(3000);
    assert_current(&world, 0, 0);
}

#[test]
fn a_draining_relay_is_left_with_no_result_late() {
    let mut world = started(DATAGRAMS, 2);
    (0..40).for_each(|user| _ = world.join(&QUERIES[user % 4..]));
    world.run(1500);
    world.drain(0);
    world.run(1000);
    assert!((1..40).contains(&world.relays[0].stats().leases));
    world.run(2500);
    assert_well(&world);
    assert_eq!(world.relays[0].stats().leases, 0);
    assert!(longest_wait(&world) < ms(60), "{:?}", longest_wait(&world));
}

#[test]
fn subscribers_follow_the_operators_list_and_nobody_elses() {
    let mut world = started(DATAGRAMS, 3);
    world.options.relays = World::listed([0]);
    world.join(&[VWAP]);
    world.options.relays = KnownRelays::fixed([Line::address(0).to_string().into()].into());
    world.join(&[VWAP]);
    world.run(1000);

    (world.conduct(0).list, world.conduct(1).list) = (list(&world, 2, 1), list(&world, 1, 2));
    world.conduct(1).lie = Some(Mode::OldList);
    world.run(3000);
    assert_well(&world);
    assert_eq!([world.users[0].relay(), world.users[1].relay()], [Some(1), Some(0)]);
    assert!(world.relays[1].lies() > 0);

    let relays = vec![Line::address(2).to_string()];
    world.conduct(1).list = Some(RelayList::sign(&world.exchange.feed, &RootKey::new(&[8; 32]), 3, relays));
    world.run(1000);
    assert_eq!(world.users[0].rejections()[0], (1, Rejection::BadSignature));
    assert_eq!(world.relays[2].stats().admitted, 0);
}

#[test]
fn an_old_signed_list_does_not_hide_the_relays_of_a_newer_feed_file() {
    for list_serial in [Some(9), None] {
        let mut world = started(DATAGRAMS, 4);
        world.options.relays = KnownRelays::new(world.options.relays.relays().clone(), list_serial);
        (world.conduct(0).list, world.conduct(0).lie) = (list(&world, 1, 0), Some(Mode::OldList));
        world.join(&[VWAP]);
        world.run(2000);
        freeze(&mut world, [0]);
        world.run(3000);
        assert!(world.relays[0].lies() > 0);
        assert_eq!(world.users[0].switches(), [(0, 1)]);
    }
}

#[test]
fn nor_does_a_list_that_is_newer_than_the_file_but_not_the_newest() {
    for (refusal, is_back) in
        [(Refusal::HistoryGone, true), (Refusal::Busy, true), (Refusal::HistoryGone, false)]
    {
        let mut world = started(DATAGRAMS, 2);
        world.conduct(0).list = list(&world, 1, 0);
        (!is_back).then(|| world.switch_off(1));
        world.join(&[VWAP]);
        world.run(2000);
        refuse(&mut world, [0], Some((ANY, refusal)));
        world.run(5000);
        // A relay that has really gone keeps no query from ending.
        let user = &world.users[0];
        assert_eq!((user.relay() == Some(1), user.endings().is_empty()), (is_back, is_back), "{refusal:?}");
    }
}
