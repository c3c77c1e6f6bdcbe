//! What quotes and lingering cost a crowd on a narrow link. Each test says what should hold, and is expected to fail.

use tickproof_sim::Transport::Stream;
use tickproof_sim::cases::Bottleneck::*;
use tickproof_sim::cases::passing::{Ways, cut, downloads};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::in_parallel;
use tickproof_sim::judge::{Score, quantile};
use tickproof_sim::net::Paths::Mixed;

use crate::runs::bound_packets;
use crate::{overload, passing};

/// On each of so many seeds.
fn keep_to_limits(setup: Setup, seeds: u64, case: fn(&mut Crowd, &mut Score)) {
    let worst = Score::worst(&in_parallel(0..seeds, |seed| Setup { seed, ..setup }.play(case)));
    assert!(worst.figures().iter().all(|figure| !figure.is_miss()), "a limit is missed: {worst}");
}

/// Half of such a link is half of what it was without quotes, and a catch-up takes the bytes that it did.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn a_long_cut_passes_on_a_link_that_quotes_half_fill() {
    keep_to_limits(Setup { paths: Mixed, bottleneck: Bytes, ..Setup::USUAL }, 2, |crowd, score| {
        cut(crowd, 30_000, Ways::Both).score(score, 15_000)
    });
}

/// Twice as many fit, and their first windows are no smaller.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn those_who_rush_a_link_for_quotes_are_on_time() {
    keep_to_limits(
        Setup { transport: Stream, bottleneck: SharedBytes, ..overload::NEARLY_EMPTY },
        2,
        overload::rush,
    );
}

/// A result that has lingered has no time left for TCP to send it again. About half of the seeds miss.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn results_that_linger_on_streams_are_on_time_behind_a_short_queue() {
    keep_to_limits(
        Setup { transport: Stream, bottleneck: ShortQueue, ..passing::BEFORE_JOINERS },
        12,
        passing::join,
    );
}

/// Over half of the seeds pass the bound, by up to 3%.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn streams_on_which_results_linger_keep_to_the_bound_on_packets_in_a_cut() {
    keep_to_limits(
        Setup { transport: Stream, bottleneck: ShortQueue, ..passing::HALF },
        8,
        |crowd, score| {
            cut(crowd, 30_000, Ways::Down);
            bound_packets(crowd, score);
        },
    );
}

/// About half of the seeds miss.
#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn results_that_linger_beside_downloads_wait_at_most_a_second() {
    let setup = Setup { paths: Mixed, bottleneck: Bytes, relays: 3, has_quotes: false, ..Setup::USUAL };
    keep_to_limits(setup, 10, |crowd, score| {
        score.within("wait p99", quantile(&downloads(crowd, 4).all, 0.99), 1000)
    });
}
