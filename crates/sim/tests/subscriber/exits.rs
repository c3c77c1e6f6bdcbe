//! Every wait has an end, and one query's or relay's trouble holds up no other.

use tickproof_core::{Refusal, Start};
use tickproof_delivery::Choice;
use tickproof_liar::Mode;
use tickproof_protocol::{KnownRelays, RelayList};
use tickproof_sim::judge::{assert_current, assert_safe, assert_well};
use tickproof_sim::net::{End, Impairment, Line};
use tickproof_sim::{Trading, World, ms};

use crate::support::*;

fn list(world: &World, relays: impl IntoIterator<Item = String>) -> Option<RelayList> {
    Some(RelayList::sign(&world.exchange.feed, &world.exchange.root, 1, relays.into_iter().collect()))
}

fn address(relay: usize) -> String {
    Line::address(relay).to_string()
}

#[test]
fn a_refused_query_keeps_nobody_at_a_draining_relay() {
    for datagrams in [true, false] {
        let mut world = started(datagrams, 3);
        refuse(&mut world, 0..2, Some((LISTS, Refusal::HistoryGone)));
        world.kill(2);
        world.join(&[VWAP, TRADES]);
        world.run(10_000);
        let home = world.users[0].relay().unwrap();
        world.drain(home);
        world.run(4000);
        assert_current(&world, 0, 0);
        assert_eq!(world.users[0].relay(), Some(1 - home));
    }
}

/// No other relay can show anything before then, so a search for it only uses up the budget.
#[test]
fn a_declined_query_is_offered_to_home_again_before_its_result_is_due() {
    const SLOW: &str = "SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 3s EVERY 60s";
    let mut world = started(true, 20);
    world.join(&[VWAP, SLOW]);
    world.run(2000);
    refuse(&mut world, 0..20, Some((LISTS, Refusal::Busy)));
    world.kill(0);
    world.run(3000);
    refuse(&mut world, 0..20, None);
    world.run(15_000);
    let before = world.users[0].packets.count;
    world.run(42_000);
    assert_well(&world);
    let (user, sent) = (&world.users[0], world.users[0].packets.count - before);
    assert!(sent < 8 && user.longest_wait(1) < ms(250), "{sent} packets, {:?}", user.longest_wait(1));
}

#[test]
fn a_list_that_fits_no_train_comes_by_stream() {
    let mut world = started(true, 2);
    world.options.relays = World::listed([0]);
    join(&mut world, 5, &[VWAP]);
    world.run(1000);
    // The simulation goes by the last number.
    let long = (0..RelayList::MAX_RELAYS).map(|place| format!("relay-{place:04}.a-company.example.1:7100"));
    world.conduct(0).list = list(&world, long);
    world.run(5000);
    assert_well(&world);
    assert!(world.users.iter().all(|user| user.relay() == Some(1)) && never_stale(&world));
}

#[test]
fn relays_that_answer_and_then_withhold_do_not_slow_the_search() {
    let search = |answer: bool| {
        let mut world = started(true, 40);
        world.join(&[VWAP]);
        world.run(1500);
        (1..21).for_each(|relay| world.conduct(relay).withholds = Some(ANY));
        freeze(&mut world, if answer { 0..1 } else { 0..21 });
        world.run(25_000);
        assert_well(&world);
        assert!(
            world.relays[1..21].iter().all(|relay| relay.stats().leases == 0),
            "a trial still has a seat"
        );
        longest_wait(&world)
    };
    let (silent, withholding) = (search(false), search(true));
    assert!(withholding < silent + ms(500), "{withholding:?} against {silent:?}");
}

/// Ten subscribers that have joined, and then may or may not open connections.
fn joined(relays: usize, connects: bool) -> World {
    let mut world = started(true, relays);
    join(&mut world, 10, &[VWAP]);
    world.run(1500);
    world.net.accesses.iter_mut().for_each(|access| access.blocks_connections = !connects);
    world
}

fn damage(world: &mut World, damage: f64, milliseconds: u64) {
    world.net.lines.iter_mut().for_each(|line| line.impairment = Impairment { damage, ..line.impairment });
    world.run(milliseconds);
    assert_safe(world);
}

fn blames(world: &World) -> usize {
    world.users.iter().map(|user| user.rejections().len()).sum()
}

#[test]
fn damaged_datagrams_blame_no_relay() {
    let outcomes = [(1, 0.05), (1, 1.0), (3, 0.5)].map(|(relays, chance)| {
        let mut world = joined(relays, true);
        damage(&mut world, chance, 20_000);
        (blames(&world), never_stale(&world))
    });
    assert_eq!(outcomes, [(0, true); 3], "an honest relay is blamed, or a result is stale");
}

#[test]
fn nor_without_connections_if_each_is_repaired() {
    let mut world = joined(1, false);
    for _ in 0..300 {
        // For less than a round trip, so that no repair is hit.
        damage(&mut world, 1.0, 1);
        damage(&mut world, 0.0, 332);
    }
    assert!(world.net.lines[0].damaged.values().any(|damaged| *damaged > 1));
    assert_eq!((blames(&world), never_stale(&world)), (0, true));
}

/// The answer to a running subscriber's nonce is held up until the key has changed, and then comes several times.
#[test]
fn nor_for_late_trains_under_a_key_that_has_since_been_retired() {
    let mut world = started(true, 1);
    world.join(&[EVERY_SECOND]);
    world.net.accesses[0].blocks_connections = true;
    world.run(3000);
    let nonces = world.relays[0].nonces;
    while world.relays[0].nonces == nonces {
        world.run(1);
    }
    (world.net.tap, world.net.lines[0].impairment.loss) = (Some(Vec::new()), 1.0);
    world.run(150);
    let late = Vec::from_iter(world.net.tap.take().unwrap().into_iter().filter(|it| it.to == End::User));
    world.net.lines[0].impairment.loss = 0.0;
    world.exchange.rotate_key();
    world.run(3000);
    for _ in 0..5 {
        late.iter().for_each(|datagram| world.net.send(datagram.clone()));
        world.run(100);
    }
    world.run(5000);
    assert_eq!((late.is_empty(), blames(&world)), (false, 0));
    assert_well(&world);
}

#[test]
fn nor_if_the_repairs_are_damaged_too() {
    let mut world = joined(1, false);
    damage(&mut world, 0.3, 5000);
    assert_eq!(blames(&world), 0, "an honest relay is blamed");
    assert!(world.users.iter().all(|it| it.subscriber.stats(it.clock(world.now())).shunned.is_empty()));
}

#[test]
fn a_liar_that_cannot_be_connected_to_is_left_in_time_although_its_datagrams_prove_nothing() {
    for mode in [Mode::Alter, Mode::Garbage] {
        let mut world = joined(2, false);
        world.exchange.trading = Trading::Few(40);
        world.conduct(0).lie = Some(mode);
        world.run(5000);
        assert_well(&world);
        assert!(never_stale(&world), "{mode}");
        for user in &world.users {
            assert!(user.switches() == [(0, 1)] && user.rejections().is_empty(), "{mode}");
        }
    }
}

/// A connection takes two round trips to bring anything here, and four by TLS and WebSocket.
#[test]
fn a_slow_handshake_is_waited_for_when_home_freezes() {
    let mut world = started(false, 3);
    (0..3).for_each(|relay| delay(&mut world, relay, 400));
    world.join(&[VWAP]);
    world.run(20_000);
    let (home, frozen_at) = (world.users[0].relay().unwrap(), world.now());
    freeze(&mut world, [home]);
    world.run(20_000);
    let next = world.users[0].results(0).iter().find(|taken| taken.at > frozen_at && taken.relay != home);
    assert!(next.unwrap().at < frozen_at + ms(4000), "{:?}", next.unwrap().at - frozen_at);
}

#[test]
fn a_far_subscriber_by_stream_returns_to_its_preferred_relay() {
    let mut world = started(false, 2);
    (0..2).for_each(|relay| delay(&mut world, relay, 220));
    (world.options.relays, world.options.prefer) = (World::listed([0]), Some(address(1).into()));
    world.kill(1);
    world.join(&[EVERY_SECOND]);
    world.run(5000);
    world.restart(1);
    world.run(15_000);
    assert_eq!(world.users[0].relay(), Some(1));
}

#[test]
fn a_relay_of_an_undated_file_is_left_once_it_is_off_the_list_and_stays_a_last_resort() {
    for datagrams in [true, false] {
        let mut world = started(datagrams, 3);
        world.options.relays = KnownRelays::new([address(0).into()].into(), None);
        world.options.choice = Choice::Spread;
        join(&mut world, 10, &[EVERY_SECOND]);
        world.run(2000);
        let all_at = |world: &World, relays: &[usize]| {
            world.users.iter().all(|user| relays.contains(&user.relay().unwrap()))
        };
        (0..3).for_each(|relay| world.conduct(relay).list = list(&world, [1, 2].map(address)));
        world.run(5000);
        assert!(all_at(&world, &[1, 2]));
        let admitted = world.relays[0].stats().admitted;
        world.kill(1);
        world.run(120_000);
        assert!(all_at(&world, &[2]) && world.relays[0].stats().admitted == admitted);
        world.kill(2);
        world.run(5000);
        assert!(all_at(&world, &[0]));
        world.restart(2);
        world.run(70_000);
        assert!(all_at(&world, &[2]));
    }
}

#[test]
fn a_joiner_finds_the_one_relay_of_four_that_returns_within_a_round() {
    for datagrams in [true, false] {
        let mut world = started(datagrams, 4);
        world.options.choice = Choice::Spread;
        (0..4).for_each(|relay| world.kill(relay));
        join(&mut world, 40, &[VWAP]);
        world.run(40_000);
        world.restart(2);
        world.run(if datagrams { 15_000 } else { 13_000 });
        assert_well(&world);
    }
}

/// A subscriber with few queries hears of the list from the relays that it races. These race none: one has too many
/// queries, one is at its preferred relay, one waits for that to return, and one for its datagrams to pass.
#[test]
fn a_relay_cannot_hide_a_newer_list() {
    for (datagrams, kind) in [true, false].into_iter().flat_map(|it| (0..4).map(move |kind| (it, kind))) {
        let mut world = started(datagrams, 4);
        (world.options.relays, world.options.choice) = (World::listed([0, 1]), Choice::Spread);
        world.options.prefer = [None, Some(0), Some(3), None][kind].map(|relay| address(relay).into());
        world.kill(3);
        world.join(&[EVERY_SECOND; 20][..if kind == 0 { 20 } else { 1 }]);
        world.net.accesses[0].blocks_datagrams = kind == 3;
        world.run(10_000);
        let home = world.users[0].relay().unwrap();
        world.conduct(1 - home).list = list(&world, [address(2)]);
        world.run(100_000);
        if kind == 1 {
            world.kill(home);
            world.kill(1 - home);
            world.run(2000);
        }
        assert_eq!(world.users[0].relay(), Some(2), "{datagrams}, {kind}: the list is hidden");
    }
}

/// A connection to the others takes 1.6 s to bring anything, and then 3.2 s.
#[test]
fn far_relays_are_waited_for_when_a_near_home_freezes() {
    for (relays, one_way) in [(2, 400), (3, 400), (20, 400), (3, 800)] {
        let mut world = started(false, relays);
        (1..relays).for_each(|relay| delay(&mut world, relay, one_way));
        world.join(&[VWAP]);
        world.run(5000);
        freeze(&mut world, [0]);
        world.run(4 * one_way + 1000);
        assert_ne!(world.users[0].relay(), Some(0), "{relays} at {one_way} ms: it has hung up on them");
    }
}

/// Their old connections hold most seats, and the cut has used up the steps of their searches.
#[test]
fn those_whom_nearly_full_relays_refuse_after_a_long_cut_soon_ask_again() {
    let mut world = genesis(false, 3);
    world.options.choice = Choice::Spread;
    for relay in 0..3 {
        world.relays[relay].limits.subscribers = 108;
        world.kill(relay);
        world.restart(relay);
    }
    world.run(5000);
    join(&mut world, 300, &[EVERY_SECOND]);
    for (is_cut, milliseconds) in [(false, 24_000), (true, 30_000), (false, 6000)] {
        world.net.accesses.iter_mut().for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
        world.run(milliseconds);
    }
    let refused = Vec::from_iter((0..300).filter(|user| world.users[*user].was_refused_since(ms(59_000))));
    assert!(refused.len() > 100, "seats ran out for only {}", refused.len());
    assert_safe(&world);
    refused.into_iter().for_each(|user| assert_current(&world, user, 0));
}

#[test]
fn a_joiner_takes_one_dead_and_one_stalled_relay_for_no_crowd() {
    let mut world = started(false, 2);
    (0..2).for_each(|relay| world.switch_off(relay));
    join(&mut world, 20, &[VWAP]);
    world.run(4000);
    world.restart(1);
    world.run(4000);
    assert_well(&world);
}

/// A refusal on a connection would send each away for four times as long.
#[test]
fn joiners_whom_their_only_relay_refuses_by_datagram_are_soon_back() {
    let mut world = started(true, 1);
    join(&mut world, 100, &[VWAP]);
    world.run(3000);
    let before = world.relays[0].processor.used;
    world.run(2000);
    world.relays[0].processor.cores = (world.relays[0].processor.used - before).as_secs_f64() / 2.0 / 0.95;
    world.run(3000);
    join(&mut world, 20, &[VWAP]);
    while !world.users[100..].iter().all(|user| user.was_refused_since(ms(0))) {
        assert!(world.now() < ms(38_000), "the relay had room");
        world.run(100);
    }
    world.relays[0].processor.cores = 1.0;
    world.run(10_000);
    assert_well(&world);
}

/// Its refusals are datagrams, so the search meets no silence.
#[test]
fn a_relay_that_refuses_a_query_hides_none_whose_firewall_drops_datagrams() {
    for (relays, refusal) in [(2, Refusal::Busy), (3, Refusal::Busy), (2, Refusal::OverLimit)] {
        let mut world = started(true, relays);
        world.options.choice = Choice::Spread;
        world.net.lines[0].impairment.request_loss = 1.0;
        refuse(&mut world, 1..relays, Some((ANY, refusal)));
        join(&mut world, 10, &[VWAP]);
        world.run(8000);
        assert_well(&world);
    }
}

/// Every cookie takes as long, so none has stood in a queue.
#[test]
fn subscribers_who_are_far_from_every_relay_soon_pass_a_dead_one() {
    for (one_way, is_failover) in [(210, false), (210, true), (300, false), (300, true)] {
        let wait = wait_for_a_far_relay([one_way; 2], is_failover);
        assert!(wait < ms(3000), "{wait:?} at {one_way} ms");
    }
}

/// As a screen does that follows a selection. Only a search brings the long query back, and that has gone round twice.
#[test]
fn a_subscriber_that_keeps_changing_one_query_gets_another_back_after_its_stream_was_cut() {
    let names = Vec::from_iter((0..200).map(|n| format!("'SYM{n}'"))).join(", ");
    let long = format!("SELECT volume FROM trades WHERE symbol IN ({names}) WINDOW 1s");
    for every_ms in [1000, 700, 200, 50] {
        let mut world = started(true, 3);
        world.options.choice = Choice::Spread;
        world.join(&[&long, VWAP]);
        for (is_blocked, milliseconds) in [(false, 4000), (true, 60_000), (false, 20_000)] {
            world.net.accesses[0].blocks_connections = is_blocked;
            for relay in (0..3).filter(|_| is_blocked) {
                world.kill(relay);
                world.restart(relay);
            }
            for _ in 0..milliseconds / every_ms {
                let query = world.subscribe(0, EVERY_SECOND, Start::Now);
                world.run(every_ms);
                world.unsubscribe(0, query);
            }
        }
        assert_safe(&world);
        assert_current(&world, 0, 0);
    }
}
