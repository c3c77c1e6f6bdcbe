//! A relay that has room refuses nobody, whatever passes while joiners wait for their seats.

use std::ops::Range;

use tickproof_sim::cases::{Crowd, Limit, Setup};
use tickproof_sim::judge::Waits;
use tickproof_sim::net::{Link, Paths, Unit};
use tickproof_sim::{World, ms};

use crate::{NO_LIMIT, each};

/// None of them was refused, and each had its first result within so many milliseconds.
#[track_caller]
fn assert_admitted(world: &World, joiners: Range<usize>, most_ms: u64) {
    let joiners = &world.users[joiners];
    let refused = joiners.iter().filter(|user| user.was_refused_since(Crowd::SETTLED_AT)).count();
    let longest = joiners.iter().map(|user| user.queries[0].first_wait()).max().expect("some joined");
    assert!(refused == 0 && longest <= ms(most_ms), "{refused} refused, and the longest wait {longest:?}");
}

/// Puts everybody so far behind this link.
fn share(world: &mut World, link: usize) {
    world.net.accesses.iter_mut().for_each(|access| access.link = Some(link));
}

/// 3,000 come within 3 s to a nearly empty relay that would hold ten times as many. After 1 s, `stall` strikes.
fn stall_while_joining(setup: Setup, stall: fn(&mut World, usize)) {
    let mut crowd = Crowd::settle(Setup { relays: 1, ..setup });
    let link = crowd.world.net.add_link(Link::queueing(Unit::Packets, 200e3, ms(1000)));
    for turn in 0..300 {
        if turn == 100 {
            stall(&mut crowd.world, link);
        }
        crowd.join(10, 10);
        share(&mut crowd.world, link);
    }
    crowd.world.run(25_000);
    // A mixed network's jitter looks like load, so seats come more slowly there.
    let most_ms = if setup.paths == Paths::Far { 10_000 } else { 25_000 };
    assert_admitted(&crowd.world, setup.subscribers..crowd.world.users.len(), most_ms);
}

#[test]
fn the_relay_stalls_while_a_crowd_joins() {
    each(10, NO_LIMIT, |setup| {
        stall_while_joining(setup, |world, _| {
            let now = world.now();
            world.relays[0].processor.stall(ms(300), now);
        });
    });
}

#[test]
fn the_subscribers_machine_stalls_while_a_crowd_joins() {
    each(10, NO_LIMIT, |setup| {
        stall_while_joining(setup, |world, link| {
            let now = world.now();
            world.net.links[link].stall(ms(300), now);
        });
    });
}

#[test]
fn joiners_come_during_a_burst() {
    each(1500, &[Limit::Processor, Limit::Bytes], |setup| {
        let mut crowd = Crowd::settle_before_burst(Setup { relays: 1, load: 0.4, ..setup });
        let joiners = crowd.join(300, 3000);
        crowd.world.run(5000);
        assert_admitted(&crowd.world, joiners, 5000);
    });
}

/// Among relays with room, one is too slow even for the few that it holds. A few join each second, through a cut too.
#[test]
fn one_weak_relay_among_many_refuses_nobody() {
    each(1200, NO_LIMIT, |setup| {
        let mut crowd = Crowd::settle(Setup { relays: 6, ..setup });
        let needed = crowd.demand[2] / 6.0;
        crowd.world.relays[0].processor.cores = needed / 20.0;
        let first = crowd.join(200, 40_000).start;
        for (is_cut, joiners, milliseconds) in [(true, 25, 5000), (false, 50, 10_000)] {
            for _ in 0..joiners {
                crowd.join(1, 1);
                let accesses = crowd.world.net.accesses.iter_mut();
                accesses.for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
                crowd.world.run(milliseconds / joiners - 1);
            }
        }
        crowd.world.run(10_000);
        assert!(crowd.world.relays[0].stats().ignored > 0, "the weak relay had room");
        assert_admitted(&crowd.world, first..crowd.world.users.len(), 25_000);
    });
}

/// All of them, and then all but a tenth. They come slowly, so the need for a higher rate keeps growing.
#[test]
fn subscribers_that_never_echo_leave_the_rate_alone() {
    each(0, NO_LIMIT, |setup| {
        let mut crowd = Crowd::settle(Setup { relays: 1, datagrams: true, ..setup });
        for user in 0..1500 {
            crowd.join(1, 1);
            crowd.world.users[user].is_mute = setup.datagrams || user % 10 > 0;
            crowd.world.run(9);
        }
        let span = crowd.watch(10_000);
        assert_admitted(&crowd.world, 0..1500, 10_000);
        let (waits, stats) = (Waits::of(&crowd.world, span, 0..1500), crowd.world.relays[0].stats());
        assert!(waits.is_normal() && stats.link.usage < 0.1, "late: {:.3}; {stats:?}", waits.late());
    });
}
