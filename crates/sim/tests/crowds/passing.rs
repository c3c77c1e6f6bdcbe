//! Trouble ends when its cause does.

use std::time::Duration;

use tickproof_sim::cases::passing::{self, Aftermath, aftermath};
use tickproof_sim::cases::{Crowd, Limit, Setup};
use tickproof_sim::judge::{Waits, quantile};
use tickproof_sim::net::{End, Overheard, Paths};
use tickproof_sim::{Activity, World, ms};

use crate::misses::at_most;
use crate::{LIMITS, LINKS, NO_LIMIT, each};

const CROWD: usize = 1800;
const BOTH_WAYS: (bool, bool) = (true, true);

/// Everyone is on time again within so many milliseconds, none was refused, and all kept to their budget of packets.
#[track_caller]
fn assert_recovers(aftermath: Aftermath, most_ms: u64) {
    let Aftermath { recovery, refused, stuck, burst } = aftermath;
    assert!(refused + stuck == 0 && burst <= 8.0 && recovery < Duration::MAX, "{aftermath:?}");
    at_most("seconds to recover", recovery.as_secs_f64(), ms(most_ms).as_secs_f64());
}

#[track_caller]
fn assert_normal(waits: &Waits) {
    assert!(waits.is_normal(), "late: {:.3?}", waits.late_by_second());
}

fn after_a_cut(setup: Setup) -> u64 {
    if setup.datagrams { 4500 } else { 6000 }
}

/// Shares out two variants of a case so that each meets both networks and both transports. The next seed swaps them.
fn draws_first(setup: Setup) -> bool {
    setup.seed.is_multiple_of(2) == (setup.datagrams == (setup.paths == Paths::Far))
}

#[test]
fn undisturbed_results_wait_little() {
    each(CROWD, LIMITS, |setup| {
        let waits = Crowd::settle(setup).waits(5000);
        let p99 = quantile(&waits.all, 0.99);
        at_most(
            "seconds of the wait",
            p99.as_secs_f64(),
            if setup.paths == Paths::Far { 0.15 } else { 0.25 },
        );
    });
}

#[test]
fn everyone_is_cut_off_for_a_second() {
    each(CROWD, LIMITS, |setup| assert_recovers(passing::cut(setup, 1000, BOTH_WAYS), after_a_cut(setup)));
}

#[test]
fn everyone_is_cut_off_for_five_seconds() {
    each(CROWD, LIMITS, |setup| assert_recovers(passing::cut(setup, 5000, BOTH_WAYS), after_a_cut(setup)));
}

/// Half a minute's results take a quarter of that to send at half of capacity, even merged.
#[test]
fn everyone_is_cut_off_for_half_a_minute() {
    each(CROWD, LIMITS, |setup| assert_recovers(passing::cut(setup, 30_000, BOTH_WAYS), 15_000));
}

#[test]
fn nothing_reaches_the_relays_for_five_seconds() {
    each(CROWD, LIMITS, |setup| {
        assert_recovers(passing::cut(setup, 5000, (true, false)), after_a_cut(setup))
    });
}

#[test]
fn nothing_reaches_the_subscribers_for_five_seconds() {
    each(CROWD, LIMITS, |setup| {
        assert_recovers(passing::cut(setup, 5000, (false, true)), after_a_cut(setup))
    });
}

#[test]
fn one_way_is_cut_for_a_second() {
    each(CROWD / 2, LIMITS, |setup| {
        for ways in [(true, false), (false, true)] {
            assert_recovers(passing::cut(setup, 1000, ways), after_a_cut(setup));
        }
    });
}

#[test]
fn one_way_is_cut_for_half_a_minute() {
    each(CROWD / 2, LIMITS, |setup| {
        let is_up = draws_first(setup);
        assert_recovers(passing::cut(setup, 30_000, (is_up, !is_up)), 15_000);
    });
}

#[test]
fn a_tenth_are_cut_off_or_behind_a_narrow_link_and_the_others_do_not_notice() {
    each(CROWD, LIMITS, |setup| {
        let (aftermath, others) = passing::tenth(setup, if draws_first(setup) { 0.0 } else { 1.0 / 3.0 });
        assert_normal(&others);
        assert_recovers(aftermath, 10_000);
    });
}

#[test]
fn the_link_carries_a_third_of_the_demand() {
    each(CROWD, LINKS, |setup| assert_recovers(passing::narrow(setup), 10_000));
}

#[test]
fn machines_stall_over_and_over() {
    each(CROWD, LIMITS, |setup| assert_recovers(passing::stalls(setup), 1000));
}

#[test]
fn the_exchange_halts_for_three_seconds() {
    each(CROWD, LIMITS, |setup| assert_recovers(passing::halt(setup, 3000, 0), 3000));
}

#[test]
fn the_exchange_halts_for_twenty_seconds() {
    each(CROWD, LIMITS, |setup| assert_recovers(passing::halt(setup, 20_000, 0), 9000));
}

#[test]
fn relays_fail_while_the_exchange_halts() {
    each(CROWD, LIMITS, |setup| {
        let (halt, most) = if setup.paths == Paths::Far { (20_000, 9000) } else { (3000, 3000) };
        assert_recovers(passing::halt(setup, halt, 3), most);
    });
}

#[test]
fn a_relay_dies_or_freezes_at_the_peak_and_then_a_second() {
    each(CROWD, LIMITS, |setup| {
        let strike = |world: &mut World, relay| {
            if relay == 0 { world.switch_off(0) } else { world.conduct(relay).frozen = true }
        };
        let failover = passing::lose(Crowd::settle_before_burst(setup), 2, strike);
        // One in 59 asks the other lost relay first. The farthest need three round trips, and turn stale.
        let (p99, stale) = if setup.paths == Paths::Far { (750, 0.0) } else { (1500, 0.1) };
        assert!(failover.p99 <= ms(p99), "{failover:?}");
        at_most("share that turned stale", failover.stale, stale);
    });
}

#[test]
fn the_subscribers_of_a_lost_relay_wait_half_a_second() {
    each(CROWD, LIMITS, |setup| {
        let failover = passing::lose(Crowd::settle(Setup { relays: 6, ..setup }), 1, World::switch_off);
        let (p99, stale) = if setup.paths == Paths::Far { (500, 0.0) } else { (1250, 0.1) };
        at_most("share that turned stale", failover.stale, stale);
        at_most("seconds of the failover", failover.p99.as_secs_f64(), ms(p99).as_secs_f64());
    });
}

#[test]
fn a_relay_that_returns_empty_takes_its_share_again() {
    each(600, &[Limit::Bytes], |setup| {
        let (share, waits) = passing::return_empty(Setup { relays: 6, load: 0.4, ..setup });
        assert_normal(&waits);
        assert!(share >= 0.4, "{share}");
    });
}

#[test]
fn a_crowd_joins_within_two_seconds() {
    each(CROWD / 2, LIMITS, |setup| {
        let mut crowd = Crowd::settle(Setup { load: 0.25, ..setup });
        let everyone = 0..crowd.join(setup.subscribers, 2000).end;
        let (first, aftermath) = (crowd.settled(), aftermath(&mut crowd, everyone));
        assert_recovers(Aftermath { refused: 0, ..aftermath }, 3000);
        assert!(!crowd.world.users[first].iter().any(|user| user.was_refused_since(Crowd::SETTLED_AT)));
    });
}

#[test]
fn every_address_changes() {
    each(CROWD, LIMITS, |setup| {
        let mut crowd = Crowd::settle(setup);
        crowd.world.net.accesses.iter_mut().for_each(|access| access.change_address());
        let everyone = crowd.settled();
        assert_recovers(aftermath(&mut crowd, everyone), after_a_cut(setup));
        assert!(!setup.datagrams || crowd.world.net.accesses.iter().any(|access| access.dropped > 0));
    });
}

/// So many share the relay that its marks reach few, and the others' bindings live by renewals.
#[test]
fn a_nat_forgets_only_those_whose_process_was_stopped_and_they_resume() {
    each(400, NO_LIMIT, |setup| {
        let mut crowd = Crowd::settle(Setup { relays: 1, symbols: 30, ..setup });
        let now = crowd.world.now();
        crowd.world.net.accesses.iter_mut().for_each(|access| access.nat_timeout = Some(ms(30_000)));
        (0..40).for_each(|user| crowd.world.set_activity(user, Activity::Stopped));
        crowd.world.run(40_000);
        (0..40).for_each(|user| crowd.world.set_activity(user, Activity::Reading));
        assert_recovers(aftermath(&mut crowd, 0..40), 1000);
        assert_normal(&Waits::of(&crowd.world, now..now + ms(40_000), 40..400));
        let forgotten: Vec<_> = crowd.world.net.accesses.iter().map(|access| access.dropped > 0).collect();
        assert_eq!(
            (forgotten[..40].contains(&true), forgotten[40..].contains(&true)),
            (setup.datagrams, false)
        );
    });
}

#[test]
fn paths_drop_large_packets_in_silence() {
    each(CROWD, LIMITS, |setup| {
        let mut crowd = Crowd::settle(Setup { symbols: 500, ..setup });
        crowd.world.net.accesses.iter_mut().for_each(|access| access.mtu = 1280);
        let everyone = crowd.settled();
        assert_recovers(aftermath(&mut crowd, everyone), 3000);
        assert_eq!(crowd.world.net.accesses.iter().any(|access| access.dropped > 0), setup.datagrams);
    });
}

#[test]
fn downloads_share_the_relays_links() {
    each(CROWD, &[Limit::Bytes], |setup| {
        let waits = passing::downloads(Setup { relays: 3, ..setup }, 4);
        // They keep the queue of 300 ms nearly full, which makes results late. None may turn stale for it.
        assert!(quantile(&waits.all, 0.99) <= ms(1000), "{:?}", quantile(&waits.all, 0.99));
    });
}

/// Overhears a second in which subscribers ask for repairs, and then sends that again and again, changed by `forge`.
fn replay(setup: Setup, forge: impl Fn(&mut World, Overheard) -> Option<Overheard>) {
    let mut crowd = Crowd::settle(Setup { datagrams: true, relays: 6, symbols: 500, ..setup });
    let world = &mut crowd.world;
    world.net.tap = Some(Vec::new());
    world.net.lines.iter_mut().for_each(|line| line.impairment.loss = 0.1);
    world.run(1000);
    world.net.lines.iter_mut().for_each(|line| line.impairment.loss = 0.0);
    let overheard = world.net.tap.take().unwrap();
    world.run(2000);
    let bundles = |world: &World| world.relays.iter().map(|relay| relay.stats().bundles).sum::<u64>();
    let (start, before, mut forged) = (world.now(), bundles(world), 0);
    for part in overheard.chunks(overheard.len() / 100).rev().cycle().take(500) {
        for datagram in part {
            forged += forge(world, datagram.clone()).map(|forgery| world.net.send(forgery)).iter().count();
        }
        world.run(10);
    }
    let (span, sent) = (start..world.now(), bundles(world) - before);
    crowd.waits(0);
    let waits = Waits::of(&crowd.world, span, crowd.settled());
    assert_normal(&waits);
    assert!(forged > 1000 && sent as usize <= waits.all.len() * 105 / 100, "{forged} drew {sent}");
}

#[test]
fn requests_are_replayed_and_sent_in_anothers_name() {
    each(600, NO_LIMIT, |setup| {
        replay(setup, |world, datagram| {
            let another = world.net.accesses[world.random.below(600) as usize].address();
            let address = if setup.datagrams { datagram.address } else { another };
            Some(Overheard { address, ..datagram }).filter(|datagram| datagram.to == End::Relay)
        });
    });
}

/// A stranger is off the path, so it cannot know the tag with which each datagram starts.
#[test]
fn pieces_of_updates_are_forged_by_a_stranger() {
    each(600, NO_LIMIT, |setup| {
        replay(setup, |world, mut datagram| {
            let (last, guess) = (datagram.bytes.len() - 1, world.random.word());
            datagram.bytes[..8].copy_from_slice(&guess.to_le_bytes());
            datagram.bytes[last] ^= u8::from(setup.datagrams);
            Some(datagram).filter(|datagram| datagram.to == End::User)
        });
    });
}
