//! Subscribers ask the archive for what the relays have deleted, and for nothing else.

use tickproof_core::{Epoch, Event, Refusal};
use tickproof_delivery::{Choice, Start};
use tickproof_sim::World;
use tickproof_sim::judge::assert_well;
use tickproof_sim::net::Line;

use super::DATAGRAMS;
use crate::support::*;

/// So many listed relays, and then the archive.
fn with_archive(listed: usize) -> World {
    let mut world = started(DATAGRAMS, listed + 1);
    world.options.relays = World::listed(0..listed).with_archive(Some(&Line::address(listed).to_string()));
    world
}

#[test]
fn it_serves_what_the_relays_have_deleted_and_is_left_afterwards() {
    for listed in [1, 2, 60] {
        let mut world = with_archive(listed);
        refuse(&mut world, 0..listed, Some((ANY, Refusal::HistoryGone)));
        world.join(&[VWAP]);
        world.run(2000);
        assert_eq!(world.users[0].relay(), Some(listed));
        refuse(&mut world, 0..listed, None);
        world.run(120_000);
        assert!(world.users[0].relay().is_some_and(|relay| relay < listed));
        assert_well(&world);
    }
}

#[test]
fn neither_one_relays_word_nor_the_death_of_all_sends_anybody_there() {
    let mut world = with_archive(4);
    refuse(&mut world, [0], Some((ANY, Refusal::HistoryGone)));
    world.join(&[VWAP]);
    world.run(2000);
    (0..4).for_each(|relay| world.kill(relay));
    world.run(60_000);
    assert_eq!(world.relays[4].stats().admitted, 0);
}

#[test]
fn a_query_for_old_history_ends_only_once_the_archive_has_refused_it_too() {
    for (refusal, ends_without_it) in [(Refusal::HistoryGone, false), (Refusal::OverLimit, true)] {
        let mut world = with_archive(2);
        refuse(&mut world, 0..2, Some((ANY, refusal)));
        world.kill(2);
        world.join(&[VWAP]);
        world.run(10_000);
        assert_eq!(world.users[0].endings().len(), usize::from(ends_without_it));
        world.restart(2);
        refuse(&mut world, [2], Some((ANY, refusal)));
        world.run(60_000);
        assert_eq!(world.users[0].endings().len(), 1);
    }
}

#[test]
fn it_is_soon_reached_if_it_takes_no_datagrams() {
    let mut world = with_archive(7);
    world.options.choice = Choice::Spread;
    refuse(&mut world, 0..7, Some((LISTS, Refusal::HistoryGone)));
    world.net.lines[7].impairment.request_loss = 1.0;
    world.join(&[TRADES]);
    world.join(&[TRADES, VWAP]);
    world.run(3000);
    assert!(world.users.iter().all(|user| !user.results(0).is_empty()));
}

#[test]
fn the_application_is_told_if_it_is_silent() {
    let mut world = with_archive(2);
    refuse(&mut world, 0..2, Some((ANY, Refusal::HistoryGone)));
    world.switch_off(2);
    world.join(&[VWAP]);
    world.run(10_000);
    let names_it =
        |event: &Event| matches!(event, Event::Unreachable { relay, .. } if Line::number_of(relay) == 2);
    assert!(world.users[0].events.iter().any(|(_, event)| names_it(event)));
}

#[test]
fn a_query_of_the_past_gets_there_although_no_relay_can_tell_the_time() {
    for listed in [1, 2, 60] {
        let mut world = with_archive(listed);
        freeze(&mut world, 0..listed);
        let [live, past] = [&[VWAP], NO_QUERY].map(|queries| world.join(queries));
        world.subscribe(past, VWAP, Start::At(Epoch(5)));
        world.run(20_000);
        assert_eq!(
            [live, past].map(|user| world.users[user].results(0).is_empty()),
            [true, false],
            "{listed}"
        );
    }
}
