//! Crowds on narrow links that miss their limits, most of them only with quotes. Each test says what should hold, and is expected to fail.

use tickproof_sim::Transport::{Browser, Stream};
use tickproof_sim::cases::Bottleneck::*;
use tickproof_sim::cases::audience::AUDIENCE;
use tickproof_sim::cases::passing::{Ways, cut};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::in_parallel;
use tickproof_sim::judge::{Score, Waits};
use tickproof_sim::net::Paths::Mixed;

use crate::{overload, passing, tipping};

/// On each of so many seeds. A figure over its ceiling is no expected failure.
fn keep_to_limits(setup: Setup, seeds: u64, ceilings: &[(&str, f64)], case: fn(&mut Crowd, &mut Score)) {
    let worst = Score::worst(&in_parallel(0..seeds, |seed| Setup { seed, ..setup }.play(case)));
    for figure in worst.figures() {
        let ceiling = ceilings.iter().find(|(name, _)| *name == figure.name).map_or(figure.limit, |it| it.1);
        assert!(figure.value <= ceiling, "it has got worse: {worst}");
    }
    assert!(worst.figures().iter().all(|figure| !figure.is_miss()), "a limit is missed: {worst}");
}

/// Half of such a link is half of what it was without quotes, and a catch-up takes the bytes that it did.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn a_long_cut_passes_on_a_link_that_quotes_half_fill() {
    let setup = Setup { paths: Mixed, bottleneck: Bytes, ..Setup::USUAL };
    keep_to_limits(setup, 2, &[("seconds to recover", 30.0), ("refused", 60.0)], |crowd, score| {
        cut(crowd, 30_000, Ways::Both).score(score, 15_000)
    });
}

/// Twice as many fit, and their first windows are no smaller.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn those_who_rush_a_link_for_quotes_are_on_time() {
    let setup = Setup { transport: Stream, bottleneck: SharedBytes, ..overload::NEARLY_EMPTY };
    keep_to_limits(setup, 2, &[("share late", 0.25), ("share of capacity not held", 0.5)], overload::rush);
}

fn keep_to_limits_at_twice_the_capacity(
    setup: Setup,
    seeds: u64,
    most_late: f64,
    case: fn(&mut Crowd, &mut Score),
) {
    keep_to_limits(setup, seeds, &[("share late of the first", most_late)], case);
}

const POLICED: Setup = Setup { paths: Mixed, bottleneck: Policer, ..overload::FOUR_RELAYS };

#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn twice_a_policers_capacity_for_quotes_comes_slowly() {
    keep_to_limits_at_twice_the_capacity(POLICED, 10, 0.2, |crowd, score| {
        overload::twice(crowd, score, 15_000)
    });
}

#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn it_comes_within_two_seconds() {
    keep_to_limits_at_twice_the_capacity(POLICED, 12, 0.2, |crowd, score| {
        overload::twice(crowd, score, 2000)
    });
}

#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn twice_a_short_queues_capacity_comes_slowly() {
    let setup = Setup { bottleneck: ShortQueue, ..overload::FOUR_RELAYS };
    keep_to_limits_at_twice_the_capacity(setup, 6, 0.4, |crowd, score| overload::twice(crowd, score, 15_000));
}

/// About a quarter of the seeds miss.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn browsers_behind_a_deep_queue_get_clear_of_a_halt() {
    keep_to_limits(tipping::DEEP_QUEUE, 16, &[("seconds to recover", 35.0)], |crowd, score| {
        tipping::jolt(crowd, score, (tipping::Jolt::Halt(3000), 20_000))
    });
}

/// One whose standby is the other lost relay has no time for a lost packet.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn no_far_stream_turns_stale_when_two_relays_are_lost_at_the_peak() {
    let setup = Setup { transport: Stream, bottleneck: Bytes, has_burst: true, ..Setup::USUAL };
    keep_to_limits(
        setup,
        7,
        &[("longest wait p99", 2.0), ("share that turned stale", 0.02)],
        passing::lose_two,
    );
}

/// The queue drops the newest leases' results every second, and the model of TCP then doubles its timeout with each.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn streams_that_have_moved_stay_on_time_behind_a_short_queue() {
    let setup = Setup { paths: Mixed, transport: Stream, bottleneck: ShortQueue, relays: 6, ..Setup::USUAL };
    keep_to_limits(setup, 6, &[("longest wait p99", f64::INFINITY)], passing::lose_one);
}

#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn those_who_were_not_cut_off_stay_on_time_while_the_others_catch_up() {
    let setup = Setup { transport: Browser, load: 0.6, ..AUDIENCE };
    keep_to_limits(setup, 1, &[("share late of the others", 0.1)], |crowd, score| {
        let (cut_off, others): (Vec<_>, Vec<_>) = crowd.settled().partition(|user| user % 5 < 2);
        for (is_cut, milliseconds) in [(true, 30_000), (false, 0)] {
            for user in &cut_off {
                let access = &mut crowd.world.net.accesses[*user];
                (access.cut_up, access.cut_down) = (is_cut, is_cut);
            }
            crowd.run(milliseconds);
        }
        let span = crowd.watch(10_000);
        let stayers = others.into_iter().filter(|user| crowd.world.users[*user].queries[0].until.is_none());
        score.few_late("share late of the others", &Waits::of(&crowd.world, span, stayers));
    });
}
