//! Trouble ends when its cause does.

use tickproof_sim::Transport::{Datagram, Stream};
use tickproof_sim::cases::Bottleneck::*;
use tickproof_sim::cases::passing::{self, Aftermath, Ways, aftermath};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{Score, Waits, quantile};
use tickproof_sim::net::Paths::{Far, Mixed};
use tickproof_sim::net::{End, Overheard};
use tickproof_sim::{Activity, World, ms};

use crate::runs::{each, judge, judge_with, on, on_links_for_the_directory};

const USUAL: Setup = Setup::USUAL;
const HALF: Setup = Setup { subscribers: 900, ..USUAL };

fn after_a_cut(crowd: &Crowd) -> u64 {
    if crowd.setup.transport == Datagram { 4500 } else { 6000 }
}

pub fn short_cut(crowd: &mut Crowd, score: &mut Score, milliseconds: u64, ways: Ways) {
    passing::cut(crowd, milliseconds, ways).score(score, after_a_cut(crowd));
    score.none("refusals at relays", crowd.refusals());
}

/// Shares out two variants of a case so that each meets both networks and both transports.
fn is_far_datagram_or_mixed_stream(crowd: &Crowd) -> bool {
    matches!((crowd.setup.paths, crowd.setup.transport), (Far, Datagram) | (Mixed, Stream))
}

#[test]
#[ignore = "sweep"]
fn undisturbed_results_wait_little() {
    judge(&each(USUAL, [Processor, Packets, ShortQueue, Bytes]), |crowd, score| {
        let most_ms = if crowd.setup.paths == Far { 150 } else { 250 };
        score.within("wait p99", quantile(&crowd.waits(5000).beyond_lingering, 0.99), most_ms);
    });
}

#[test]
#[ignore = "sweep"]
fn everyone_is_cut_off_for_a_second() {
    judge(&each(USUAL, [Packets, ShortQueue, Bytes, Policer]), |crowd, score| {
        short_cut(crowd, score, 1000, Ways::Both)
    });
}

#[test]
#[ignore = "sweep"]
fn everyone_is_cut_off_for_five_seconds() {
    judge(&each(USUAL, [Processor, Packets, ShortQueue, Bytes]), |crowd, score| {
        short_cut(crowd, score, 5000, Ways::Both)
    });
}

/// Half a minute's results take a quarter of that to send at half of capacity, even merged.
#[test]
#[ignore = "sweep"]
fn everyone_is_cut_off_for_half_a_minute() {
    judge(
        &on_links_for_the_directory(&each(USUAL, [Packets, ShortQueue, Bytes, Policer])),
        |crowd, score| {
            passing::cut(crowd, 30_000, Ways::Both).score(score, 15_000);
            score.none("refusals at relays", crowd.refusals());
        },
    );
}

#[test]
#[ignore = "sweep"]
fn nothing_reaches_the_relays_for_five_seconds() {
    judge(&each(USUAL, [ShortQueue, Bytes, Policer, Processor]), |crowd, score| {
        short_cut(crowd, score, 5000, Ways::Up)
    });
}

#[test]
#[ignore = "sweep"]
fn nothing_reaches_the_subscribers_for_five_seconds() {
    judge(&each(USUAL, [ShortQueue, Bytes, Policer, Processor]), |crowd, score| {
        short_cut(crowd, score, 5000, Ways::Down)
    });
}

#[test]
#[ignore = "sweep"]
fn one_way_is_cut_for_a_second() {
    judge_with(
        &each(HALF, [Packets, ShortQueue, Bytes, Policer]),
        &[Ways::Up, Ways::Down],
        |crowd, score, ways| short_cut(crowd, score, 1000, ways),
    );
}

#[test]
#[ignore = "sweep"]
fn one_way_is_cut_for_half_a_minute() {
    judge(&on_links_for_the_directory(&each(HALF, [Packets, ShortQueue, Bytes, Policer])), |crowd, score| {
        let ways = if is_far_datagram_or_mixed_stream(crowd) { Ways::Up } else { Ways::Down };
        passing::cut(crowd, 30_000, ways).score(score, 15_000);
    });
}

#[test]
#[ignore = "sweep"]
fn a_tenth_are_cut_off_or_behind_a_narrow_link_and_the_others_do_not_notice() {
    judge(&each(USUAL, [Packets, ShortQueue, Bytes, Policer]), |crowd, score| {
        let share = if is_far_datagram_or_mixed_stream(crowd) { 0.0 } else { 1.0 / 3.0 };
        let (aftermath, others) = passing::tenth(crowd, share);
        score.few_late("share late of the others", &others);
        aftermath.score(score, 10_000);
    });
}

#[test]
#[ignore = "sweep"]
fn the_link_carries_a_third_of_the_demand() {
    judge(
        &on_links_for_the_directory(&each(USUAL, [Policer, Packets, ShortQueue, Bytes])),
        |crowd, score| passing::narrow(crowd).score(score, 10_000),
    );
}

#[test]
#[ignore = "sweep"]
fn machines_stall_over_and_over() {
    judge(&each(USUAL, [ShortQueue, Bytes, Policer, Processor]), |crowd, score| {
        passing::stalls(crowd).score(score, 1000)
    });
}

#[test]
#[ignore = "sweep"]
fn the_exchange_halts_for_three_seconds() {
    judge(&each(USUAL, [Processor, Packets, ShortQueue, Bytes]), |crowd, score| {
        passing::halt(crowd, 3000, 0).score(score, 3000)
    });
}

#[test]
#[ignore = "sweep"]
fn the_exchange_halts_for_twenty_seconds() {
    judge(
        &on_links_for_the_directory(&each(USUAL, [Packets, ShortQueue, Bytes, Policer])),
        |crowd, score| passing::halt(crowd, 20_000, 0).score(score, 9000),
    );
}

#[test]
#[ignore = "sweep"]
fn relays_fail_while_the_exchange_halts() {
    judge(&each(USUAL, [Processor, Packets, ShortQueue, Bytes]), |crowd, score| {
        let (halt_ms, most_ms) = if crowd.setup.paths == Far { (20_000, 9000) } else { (3000, 3000) };
        passing::halt(crowd, halt_ms, 3).score(score, most_ms);
    });
}

/// The limits are for a far network and a mixed one, where the farthest need three round trips and turn stale.
pub fn failover(
    crowd: &mut Crowd,
    score: &mut Score,
    count: usize,
    strike: fn(&mut World, usize),
    most_ms: [u64; 2],
) {
    let (most_ms, stale) = if crowd.setup.paths == Far { (most_ms[0], 0.0) } else { (most_ms[1], 0.1) };
    let failover = passing::lose(crowd, count, strike);
    score.within("longest wait p99", failover.p99, most_ms);
    score.at_most("share that turned stale", failover.stale, stale);
}

pub fn lose_one(crowd: &mut Crowd, score: &mut Score) {
    failover(crowd, score, 1, World::switch_off, [500, 1250]);
}

pub fn lose_two(crowd: &mut Crowd, score: &mut Score) {
    let strike = |world: &mut World, relay| {
        if relay == 0 { world.switch_off(0) } else { world.conduct(relay).frozen = true }
    };
    failover(crowd, score, 2, strike, [750, 1500]);
}

/// One in 59 asks the other lost relay first.
#[test]
#[ignore = "sweep"]
fn a_relay_dies_or_freezes_at_the_peak_and_then_a_second() {
    let runs = [(Far, Datagram, ShortQueue), (Mixed, Datagram, Policer), (Mixed, Stream, Processor)];
    // A far stream is among the known issues.
    judge(&on(Setup { has_burst: true, ..USUAL }, runs), lose_two);
}

#[test]
#[ignore = "sweep"]
fn the_subscribers_of_a_lost_relay_wait_half_a_second() {
    let runs = [(Far, Datagram, Policer), (Far, Stream, Processor), (Mixed, Datagram, Packets)];
    // A mixed network by stream is among the known issues.
    judge(&on(Setup { relays: 6, ..USUAL }, runs), lose_one);
}

#[test]
#[ignore = "sweep"]
fn a_relay_that_returns_empty_takes_its_share_again() {
    judge(&each(Setup { subscribers: 600, relays: 6, load: 0.4, ..USUAL }, [Bytes; 4]), |crowd, score| {
        let (share, waits) = passing::return_empty(crowd);
        score.few_late("share late", &waits);
        score.at_most("part of an even share that it lacks", 1.0 - share, 0.6);
    });
}

#[test]
#[ignore = "sweep"]
fn a_crowd_joins_within_two_seconds() {
    judge(
        &on_links_for_the_directory(&each(
            Setup { load: 0.25, ..HALF },
            [Packets, ShortQueue, Bytes, Policer],
        )),
        |crowd, score| {
            let everyone = 0..crowd.join(HALF.subscribers, 2000).end;
            let aftermath = aftermath(crowd, everyone);
            Aftermath { refused: crowd.refused(crowd.settled()), ..aftermath }.score(score, 3000);
        },
    );
}

#[test]
#[ignore = "sweep"]
fn every_address_changes() {
    judge(&each(USUAL, [Processor, Packets, ShortQueue, Bytes]), |crowd, score| {
        crowd.world.net.accesses.iter_mut().for_each(|access| access.change_address());
        aftermath(crowd, crowd.settled()).score(score, after_a_cut(crowd));
        assert!(
            crowd.setup.transport == Stream
                || crowd.world.net.accesses.iter().any(|access| access.dropped > 0)
        );
    });
}

/// So many share the relay that its marks reach few, and the others' bindings live by renewals.
#[test]
#[ignore = "sweep"]
fn a_nat_forgets_only_those_whose_process_was_stopped_and_they_resume() {
    judge(
        &each(Setup { subscribers: 400, relays: 1, symbols: 30, ..USUAL }, [Nothing; 4]),
        |crowd, score| {
            let now = crowd.world.now();
            crowd.world.net.accesses.iter_mut().for_each(|access| access.nat_timeout = Some(ms(30_000)));
            (0..40).for_each(|user| crowd.world.set_activity(user, Activity::Stopped));
            crowd.world.run(40_000);
            (0..40).for_each(|user| crowd.world.set_activity(user, Activity::Reading));
            aftermath(crowd, 0..40).score(score, 1000);
            score.few_late(
                "share late of the others",
                &Waits::of(&crowd.world, now..now + ms(40_000), 40..400),
            );
            let forgotten: Vec<_> =
                crowd.world.net.accesses.iter().map(|access| access.dropped > 0).collect();
            assert_eq!(
                (forgotten[..40].contains(&true), forgotten[40..].contains(&true)),
                (crowd.setup.transport == Datagram, false)
            );
        },
    );
}

#[test]
#[ignore = "sweep"]
fn paths_drop_large_packets_in_silence() {
    judge(
        &each(Setup { symbols: 500, ..USUAL }, [Policer, Processor, Packets, ShortQueue]),
        |crowd, score| {
            crowd.world.net.accesses.iter_mut().for_each(|access| access.mtu = 1280);
            aftermath(crowd, crowd.settled()).score(score, 3000);
            assert_eq!(
                crowd.world.net.accesses.iter().any(|access| access.dropped > 0),
                crowd.setup.transport == Datagram
            );
        },
    );
}

/// They keep the queue of 300 ms nearly full, which makes results late. None may turn stale for it.
#[test]
#[ignore = "sweep"]
fn downloads_share_the_relays_links() {
    judge(&on_links_for_the_directory(&each(Setup { relays: 3, ..USUAL }, [Bytes; 4])), |crowd, score| {
        score.within("wait p99", quantile(&passing::downloads(crowd, 4).all, 0.99), 1000);
    });
}

fn overheard_runs() -> [Setup; 2] {
    on(
        Setup { subscribers: 600, relays: 6, symbols: 500, ..USUAL },
        [(Far, Datagram, Nothing), (Mixed, Datagram, Nothing)],
    )
}

/// Overhears a second in which subscribers ask for repairs, and then sends that again and again, changed by `forge`.
fn replay(crowd: &mut Crowd, score: &mut Score, forge: impl Fn(&mut World, Overheard) -> Option<Overheard>) {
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
    world.run(1000);
    assert!(forged > 1000, "only {forged} were forged");
    let waits = Waits::of(&crowd.world, span, crowd.settled());
    score.few_late("share late", &waits);
    assert!(sent as usize <= waits.all.len() * 105 / 100, "{forged} drew {sent}");
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Forgery {
    Copied,
    Changed,
}

#[test]
#[ignore = "sweep"]
fn requests_are_replayed_and_sent_in_anothers_name() {
    judge_with(&overheard_runs(), &[Forgery::Copied, Forgery::Changed], |crowd, score, forgery| {
        replay(crowd, score, |world, datagram| {
            let another = world.net.accesses[world.random.below(600) as usize].address();
            let address = if forgery == Forgery::Copied { datagram.address } else { another };
            Some(Overheard { address, ..datagram }).filter(|datagram| datagram.to == End::Relay)
        });
    });
}

/// A stranger is off the path, so it cannot know the tag with which each datagram starts.
#[test]
#[ignore = "sweep"]
fn pieces_of_updates_are_forged_by_a_stranger() {
    judge_with(&overheard_runs(), &[Forgery::Copied, Forgery::Changed], |crowd, score, forgery| {
        replay(crowd, score, |world, mut datagram| {
            let (last, guess) = (datagram.bytes.len() - 1, world.random.word());
            datagram.bytes[..8].copy_from_slice(&guess.to_le_bytes());
            datagram.bytes[last] ^= u8::from(forgery == Forgery::Changed);
            Some(datagram).filter(|datagram| datagram.to == End::User)
        });
    });
}
