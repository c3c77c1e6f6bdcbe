//! Plays a test's runs on several seeds, bounds their packets, and plays more seeds of a run while its verdict is in doubt.

use std::fmt::Debug;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tickproof_sim::Transport::{self, Datagram, Stream};
use tickproof_sim::cases::{Bottleneck, Crowd, Setup};
use tickproof_sim::judge::{Score, busiest_second};
use tickproof_sim::net::Paths::{self, Far, Mixed};
use tickproof_sim::{in_parallel, seeds_or};

use crate::misses::{Known, lines_of};

const SEEDS: Range<u64> = 0..6;
/// A subscriber's packets in the busiest second of an undisturbed crowd, by datagram and by TCP.
const CALM_PACKETS: [f64; 2] = [4.4, 8.4];
/// How many times that the busiest second may have.
const MOST_PACKETS: f64 = 2.5;
/// The largest burst of unprompted packets that a subscriber may send on top of 4 a second.
const MOST_BURST: f64 = 8.0;

/// The share of its bytes that an undisturbed crowd takes with quotes.
pub const QUOTED_BYTES: f64 = 0.54;

/// A case whose traffic is not that of the standard mix takes these figures itself, with limits that suit it.
pub const PACKETS: &str = "packets each in the busiest second";
pub const BURST: &str = "burst of packets";

/// A run for each of these.
pub fn on<const N: usize>(base: Setup, runs: [(Paths, Transport, Bottleneck); N]) -> [Setup; N] {
    runs.map(|(paths, transport, bottleneck)| Setup { paths, transport, bottleneck, ..base })
}

/// Four runs with these bottlenecks: far by datagram, far by stream, mixed by datagram, and mixed by stream.
pub fn each(base: Setup, [first, second, third, fourth]: [Bottleneck; 4]) -> [Setup; 4] {
    on(
        base,
        [(Far, Datagram, first), (Far, Stream, second), (Mixed, Datagram, third), (Mixed, Stream, fourth)],
    )
}

/// These runs, with each on a link of bytes played twice on the link that the crowd would need without quotes: with them
/// and without.
///
/// It is for cases that send catch-ups, first windows or downloads, which quotes do not shrink. On a link that is sized for
/// the quotes alone, those miss their limits: see `known_issues.rs`.
pub fn on_links_for_the_directory(setups: &[Setup]) -> Vec<Setup> {
    let twice = |setup: &Setup| match setup.bottleneck {
        Bottleneck::Bytes | Bottleneck::SharedBytes | Bottleneck::Policer => {
            vec![Setup { load: setup.load * QUOTED_BYTES, ..*setup }, Setup { has_quotes: false, ..*setup }]
        }
        _ => vec![*setup],
    };
    setups.iter().flat_map(twice).collect()
}

/// Fails if `case` misses a limit more often or by more than `known-misses.txt` and luck explain.
#[track_caller]
pub fn judge(setups: &[Setup], case: impl Fn(&mut Crowd, &mut Score) + Sync) {
    judge_with(setups, &[()], |crowd, score, ()| case(crowd, score));
}

/// The same for each of a case's variants. A setup's own seed is added to each of the test's.
#[track_caller]
pub fn judge_with<V: Copy + Debug + Sync>(
    setups: &[Setup],
    variants: &[V],
    case: impl Fn(&mut Crowd, &mut Score, V) + Sync,
) {
    let test = std::thread::current().name().expect("a test's thread has its name").to_owned();
    let runs = Vec::from_iter(
        setups
            .iter()
            .flat_map(|setup| variants.iter().map(move |variant| (name(setup, variant), setup, variant))),
    );
    let play = |run: usize, seed: u64| {
        let (name, setup, variant) = &runs[run];
        let setup = Setup { seed: setup.seed + seed, ..**setup };
        let score = catch_unwind(AssertUnwindSafe(|| {
            setup.play(|crowd, score| {
                case(crowd, score, **variant);
                bound_packets(crowd, score);
            })
        }));
        let score = score.unwrap_or_else(|_| panic!("{name} failed as above, on seed {seed}"));
        println!("{test} | {name} | seed {seed} | {score}");
        score
    };
    let (seeds, known) = (seeds_or(SEEDS), Known::of(&test));
    let (mut scores, mut needed) = (vec![Vec::new(); runs.len()], vec![seeds.clone().count(); runs.len()]);
    while (0..runs.len()).any(|run| scores[run].len() < needed[run]) {
        let jobs =
            (0..runs.len()).flat_map(|run| (scores[run].len()..needed[run]).map(move |turn| (run, turn)));
        for (run, score) in in_parallel(jobs, |(run, turn)| (run, play(run, seeds.start + turn as u64))) {
            scores[run].push(score);
        }
        // Fewer seeds than usual are for looking at those alone.
        for run in (0..runs.len()).filter(|run| scores[*run].len() >= SEEDS.count()) {
            needed[run] = known.verdict(&runs[run].0, &scores[run]).seeds_needed(scores[run].len());
        }
    }

    let mut complaints = known.strays(&Vec::from_iter(runs.iter().map(|(name, ..)| name.as_str())));
    for ((name, ..), scores) in runs.iter().zip(&scores) {
        lines_of(&test, name, scores).iter().for_each(|line| println!("as a line: {line}"));
        complaints.extend(known.verdict(name, scores).complaints);
    }
    assert!(complaints.is_empty(), "\n{}\ndocs/simulation.md says what to do.", complaints.join("\n"));
}

fn name(setup: &Setup, variant: &impl Debug) -> String {
    let Setup { paths, transport, bottleneck, relays, seed, has_quotes, .. } = setup;
    let quotes = if *has_quotes { "" } else { " without quotes" };
    let seeds = if *seed > 0 { format!(" from seed {seed}") } else { String::new() };
    format!("{paths:?} {transport:?} {bottleneck:?} x{relays}{quotes}{seeds} {variant:?}").replace(" ()", "")
}

fn bound_packets(crowd: &Crowd, score: &mut Score) {
    let users = || crowd.world.users.iter();
    if score.get(PACKETS).is_none() {
        let present = users().filter(|user| user.queries.iter().any(|query| query.until.is_none())).count();
        let calm = CALM_PACKETS[usize::from(crowd.setup.transport != Datagram)];
        score.at_most(
            PACKETS,
            busiest_second(&crowd.world, crowd.settled_at) / present as f64,
            MOST_PACKETS * calm,
        );
    }
    if score.get(BURST).is_none() {
        score.at_most(BURST, users().map(|user| user.packets.burst).fold(0.0, f64::max), MOST_BURST);
    }
}
