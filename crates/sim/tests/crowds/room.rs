//! A relay that has room refuses nobody, whatever passes while joiners wait for their seats.

use std::ops::Range;

use tickproof_sim::Transport::Datagram;
use tickproof_sim::cases::Bottleneck::*;
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{Score, Waits, quantile};
use tickproof_sim::net::Paths::{Far, Mixed};
use tickproof_sim::net::{Link, Unit};
use tickproof_sim::{World, ms};

use crate::runs::{each, judge, judge_with, on};

const ONE_RELAY: Setup = Setup { relays: 1, ..Setup::USUAL };

/// None of them is refused, and each has its first result within so many milliseconds.
fn admitted(crowd: &Crowd, score: &mut Score, joiners: Range<usize>, most_ms: u64) {
    score.none("refused", crowd.refused(joiners.clone()));
    score.within("longest first wait", quantile(&crowd.first_waits(joiners), 1.0), most_ms);
}

/// 3,000 come within 3 s to a nearly empty relay that would hold ten times as many. After 1 s, `stall` strikes.
fn stall_while_joining(stall: fn(&mut World, usize)) {
    judge(&each(Setup { subscribers: 10, ..ONE_RELAY }, [Nothing; 4]), |crowd, score| {
        let link = crowd.world.net.add_link(Link::queueing(Unit::Packets, 200e3, ms(1000)));
        for turn in 0..300 {
            if turn == 100 {
                stall(&mut crowd.world, link);
            }
            crowd.join(10, 10).for_each(|user| crowd.world.net.accesses[user].link = Some(link));
            crowd.settled().for_each(|user| crowd.world.net.accesses[user].link = Some(link));
        }
        crowd.world.run(25_000);
        // A mixed network's jitter looks like load, so seats come more slowly there.
        let most_ms = if crowd.setup.paths == Far { 10_000 } else { 25_000 };
        admitted(crowd, score, crowd.setup.subscribers..crowd.world.users.len(), most_ms);
    });
}

#[test]
#[ignore = "sweep"]
fn the_relay_stalls_while_a_crowd_joins() {
    stall_while_joining(|world, _| {
        let now = world.now();
        world.relays[0].processor.stall(ms(300), now);
    });
}

#[test]
#[ignore = "sweep"]
fn the_subscribers_machine_stalls_while_a_crowd_joins() {
    stall_while_joining(|world, link| {
        let now = world.now();
        world.net.links[link].stall(ms(300), now);
    });
}

/// 3,000 come within 9 s to a nearly empty relay, which often falls behind for a moment.
#[test]
#[ignore = "sweep"]
fn a_crowd_joins_a_relay_that_keeps_stalling() {
    judge(&each(Setup { subscribers: 10, ..ONE_RELAY }, [Nothing; 4]), |crowd, score| {
        crowd.world.relays[0].processor.cores = if crowd.setup.transport == Datagram { 0.3 } else { 0.6 };
        for _ in 0..12 {
            crowd.join(250, 730);
            let now = crowd.world.now();
            crowd.world.relays[0].processor.stall(ms(150), now);
        }
        crowd.world.run(10_000);
        let joiners = crowd.setup.subscribers..crowd.world.users.len();
        let most_ms = if crowd.setup.paths == Far { 2500 } else { 5000 };
        score.within("first wait p99", quantile(&crowd.first_waits(joiners.clone()), 0.99), most_ms);
        admitted(crowd, score, joiners, 10_000);
    });
}

#[test]
#[ignore = "sweep"]
fn joiners_come_during_a_burst() {
    judge(
        &each(
            Setup { subscribers: 1500, load: 0.4, has_burst: true, ..ONE_RELAY },
            [Bytes, Processor, Bytes, Processor],
        ),
        |crowd, score| {
            let joiners = crowd.join(300, 3000);
            crowd.world.run(5000);
            admitted(crowd, score, joiners, 5000);
        },
    );
}

/// Among relays with room, one is too slow even for the few that it holds. A few join each second, through a cut too.
#[test]
#[ignore = "sweep"]
fn one_weak_relay_among_many_refuses_nobody() {
    judge(&each(Setup { subscribers: 1200, relays: 6, ..Setup::USUAL }, [Nothing; 4]), |crowd, score| {
        let needed = crowd.demand.core_s / 6.0;
        crowd.world.relays[0].processor.cores = needed / 20.0;
        let first = crowd.join(200, 40_000).start;
        for (is_cut, joiners, milliseconds) in [(true, 25, 5000), (false, 50, 10_000)] {
            for _ in 0..joiners {
                crowd.join(1, 1);
                crowd.set_cut(is_cut, is_cut);
                crowd.world.run(milliseconds / joiners - 1);
            }
        }
        crowd.world.run(10_000);
        // An even share of the joiners is 46.
        let at_weak = crowd.world.users[first..].iter().filter(|user| user.relay() == Some(0)).count();
        // The kernel turns connections away, and the relay does not count those.
        let has_ignored = crowd.world.relays[0].stats().ignored > 0 || crowd.setup.transport != Datagram;
        assert!(at_weak < 10 && has_ignored, "the weak relay had room");
        admitted(crowd, score, first..crowd.world.users.len(), 25_000);
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mute {
    All,
    NineInTen,
}

/// They come slowly, so the need for a higher rate keeps growing.
#[test]
#[ignore = "sweep"]
fn subscribers_that_never_echo_leave_the_rate_alone() {
    let runs =
        on(Setup { subscribers: 0, ..ONE_RELAY }, [(Far, Datagram, Nothing), (Mixed, Datagram, Nothing)]);
    judge_with(&runs, &[Mute::All, Mute::NineInTen], |crowd, score, mute| {
        for user in 0..1500 {
            crowd.join(1, 1);
            crowd.world.users[user].is_mute = mute == Mute::All || user % 10 > 0;
            crowd.world.run(9);
        }
        let span = crowd.watch(10_000);
        admitted(crowd, score, 0..1500, 10_000);
        score.few_late("share late", &Waits::of(&crowd.world, span, 0..1500));
        score.at_most("share of the rate in use", crowd.world.relays[0].stats().link.usage, 0.1);
    });
}
