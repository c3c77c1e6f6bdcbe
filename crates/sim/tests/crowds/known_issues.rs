//! What quotes cost a crowd on a narrow link. Each test says what should hold, and is expected to fail.

use tickproof_sim::Transport::{Datagram, Stream};
use tickproof_sim::cases::Bottleneck::*;
use tickproof_sim::cases::passing::{Ways, cut};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::in_parallel;
use tickproof_sim::judge::Score;
use tickproof_sim::net::Paths::Mixed;

use crate::runs::QUOTED_BYTES;
use crate::{overload, passing};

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

fn keep_to_limits_beside_downloads(transport: tickproof_sim::Transport) {
    let setup = Setup {
        paths: Mixed,
        transport,
        bottleneck: Bytes,
        relays: 3,
        load: 0.5 * QUOTED_BYTES,
        ..Setup::USUAL
    };
    keep_to_limits(setup, 5, &[("wait p99", 2.5)], passing::downloads);
}

#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn quotes_by_datagram_wait_at_most_a_second_beside_downloads() {
    keep_to_limits_beside_downloads(Datagram);
}

#[test]
#[ignore = "sweep"]
#[should_panic = "a limit is missed"]
fn so_do_quotes_by_stream() {
    keep_to_limits_beside_downloads(Stream);
}
