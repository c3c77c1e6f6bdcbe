//! Judges how each figure is spread over the seeds, against its limit and its line in `known-misses.txt`.
//!
//! Only a figure of speed or load can be listed, or be unlucky. A lack of progress is never excused, and nor is a panic.

use tickproof_sim::judge::{Figure, Score, rounded};

use crate::luck::{Rise, Tally};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/crowds/known-misses.txt");
/// How many seeds a run has been played on after each further turn, while one of its figures is in doubt.
const MORE_SEEDS: [usize; 2] = [20, 60];
/// What a figure that is not listed is held to.
const UNLISTED: Tally = Tally { hits: 0, seeds: 40 };
/// How far a listed figure may grow, since a change that helps elsewhere seldom leaves it exactly as it was.
const LEEWAY: f64 = 1.1;

/// How many times its limit a figure that is not listed may reach on a single seed.
const UNLISTED_CEILING: f64 = 3.0;

/// A line of the file.
struct Miss {
    run: String,
    figure: String,
    median: f64,
    worst: f64,
    /// The recorded seeds on which it missed its limit.
    missed: Tally,
}

/// The lines of one test.
pub struct Known(Vec<Miss>);

/// What the seeds of a run have shown so far.
#[derive(Default)]
pub struct Verdict {
    pub complaints: Vec<String>,
    is_in_doubt: bool,
}

impl Miss {
    fn parse(line: &str) -> Option<Self> {
        let [_, run, figure, _limit, median, worst, count] = *Vec::from_iter(line.split(" | ")) else {
            return None;
        };
        let (hits, seeds) = count.split_once(" of ")?;
        Some(Self {
            run: run.into(),
            figure: figure.into(),
            median: median.parse().ok()?,
            worst: worst.parse().ok()?,
            missed: Tally { hits: hits.parse().ok()?, seeds: seeds.parse().ok()? },
        })
    }

    /// The most that it may reach on a single seed: its worst and as much again as that passed its median, within bounds.
    fn ceiling(&self) -> f64 {
        (2.0 * self.worst - self.median).clamp(LEEWAY * self.worst, 1.5 * self.worst)
    }

    /// Values, each with the most recorded seeds that were over both it and the limit.
    fn bounds(&self) -> [(f64, Tally); 3] {
        let at_most = |hits: usize| Tally { hits: hits.min(self.missed.hits), ..self.missed };
        [
            (0.0, self.missed),
            (LEEWAY * self.median, at_most(self.missed.seeds / 2)),
            (LEEWAY * self.worst, at_most(0)),
        ]
    }
}

impl Verdict {
    /// On how many seeds to play a run that has this verdict after so many.
    pub fn seeds_needed(&self, played: usize) -> usize {
        let more = MORE_SEEDS.into_iter().find(|seeds| *seeds > played);
        more.filter(|_| self.is_in_doubt && self.complaints.is_empty()).unwrap_or(played)
    }

    /// Says whether it has complained.
    fn take(&mut self, rise: Rise, complaint: String) -> bool {
        self.is_in_doubt |= rise == Rise::Perhaps;
        self.complaints.extend((rise == Rise::Yes).then_some(complaint));
        rise == Rise::Yes
    }
}

/// Whether a miss is a wait that never ended, or a count that must be zero, such as that of the stuck or the refused.
fn is_lack_of_progress(figure: &Figure) -> bool {
    figure.is_miss() && (figure.value.is_infinite() || figure.limit == 0.0)
}

/// The seeds on which a figure is over both its limit and `bound`.
fn over(scores: &[Score], name: &str, bound: f64) -> Tally {
    let hits =
        scores.iter().filter_map(|score| score.get(name)).filter(|it| it.is_miss() && it.value > bound);
    Tally { hits: hits.count(), seeds: scores.len() }
}

impl Known {
    pub fn of(test: &str) -> Self {
        Self::parse(&std::fs::read_to_string(FILE).unwrap(), test)
    }

    fn parse(text: &str, test: &str) -> Self {
        let lines = text.lines().filter(|line| line.split(" | ").next() == Some(test));
        Self(lines.map(|line| Miss::parse(line).unwrap_or_else(|| panic!("cannot read {line:?}"))).collect())
    }

    /// Complains of the lines that name none of these runs.
    pub fn strays(&self, runs: &[&str]) -> Vec<String> {
        let strays = self.0.iter().filter(|miss| !runs.contains(&&*miss.run));
        strays.map(|miss| format!("GONE {}: it is listed, and no longer run", miss.run)).collect()
    }

    /// Says how the `scores` of a run's seeds differ from its limits and the list.
    pub fn verdict(&self, run: &str, scores: &[Score]) -> Verdict {
        let (listed, mut verdict) = (self.0.iter().filter(|miss| miss.run == run), Verdict::default());
        for worst in Score::worst(scores).figures().iter().filter(|figure| figure.is_miss()) {
            if is_lack_of_progress(worst) {
                verdict.complaints.push(format!("BROKEN {run}: {worst}"));
                continue;
            }
            let (word, ceiling, bounds) = match listed.clone().find(|miss| miss.figure == worst.name) {
                Some(miss) => ("WORSE", miss.ceiling(), miss.bounds().to_vec()),
                None => ("MISSED", UNLISTED_CEILING * worst.limit, vec![(0.0, UNLISTED)]),
            };
            if worst.value > ceiling {
                verdict
                    .complaints
                    .push(format!("{word} {run}: {worst}, and no seed may pass {}", rounded(ceiling)));
                continue;
            }
            _ = bounds.into_iter().any(|(bound, before)| {
                let (now @ Tally { hits, seeds }, bound) =
                    (over(scores, worst.name, bound), rounded(bound.max(worst.limit)));
                let complaint =
                    format!("{word} {run}: {worst} at worst, and over {bound} on {hits} of {seeds} seeds");
                verdict.take(now.rise_since(before), complaint)
            });
        }
        for miss in listed.filter(|miss| over(scores, &miss.figure, 0.0).hits == 0) {
            let rise = match over(scores, &miss.figure, 0.0).others().rise_since(miss.missed.others()) {
                Rise::Yes if scores.len() < MORE_SEEDS[0] => Rise::Perhaps,
                rise => rise,
            };
            verdict.take(rise, format!("MENDED {run}: {} keeps to its limit", miss.figure));
        }
        verdict
    }
}

/// How the misses in the `scores` of a run would be listed.
pub fn lines_of(test: &str, run: &str, scores: &[Score]) -> Vec<String> {
    let line = |Figure { name, value, limit }: &Figure| {
        let mut values = Vec::from_iter(scores.iter().filter_map(|score| Some(score.get(name)?.value)));
        values.sort_by(f64::total_cmp);
        let [limit, median, worst] = [*limit, values[values.len() / 2], *value].map(rounded);
        let Tally { hits, seeds } = over(scores, name, 0.0);
        format!("{test} | {run} | {name} | {limit} | {median} | {worst} | {hits} of {seeds}")
    };
    Score::worst(scores).figures().iter().filter(|figure| figure.is_miss()).map(line).collect()
}

mod tests {
    use tickproof_market::Random;

    use super::*;

    fn score(name: &'static str, value: f64) -> Score {
        let mut score = Score::default();
        score.at_most(name, value, 1.0);
        score
    }

    /// The first word of the verdict on a wait that is drawn from `now`, when 60 from `before` were recorded.
    fn verdict(before: &mut dyn FnMut() -> f64, now: &mut dyn FnMut() -> f64) -> String {
        let recorded = Vec::from_iter((0..60).map(|_| score("wait", before())));
        let known = Known::parse(&lines_of("test", "run", &recorded).join("\n"), "test");
        let (mut scores, mut seeds) = (Vec::new(), 6);
        loop {
            scores.resize_with(seeds, || score("wait", now()));
            let verdict = known.verdict("run", &scores);
            seeds = verdict.seeds_needed(seeds);
            if seeds == scores.len() {
                return verdict.complaints.concat().split(' ').next().unwrap().into();
            }
        }
    }

    /// The same for waits that repeat.
    fn cycles(before: &[f64], now: &[f64]) -> String {
        let [mut before, mut now] = [before, now].map(|waits| waits.iter().cycle());
        verdict(&mut || *before.next().unwrap(), &mut || *now.next().unwrap())
    }

    /// How many of 2,000 verdicts complain, if waits are spread evenly over a span of 1 that ends so far past the limit.
    fn complaints(before: f64, now: f64) -> usize {
        let [mut first, mut second] = [1, 2].map(|key| Random::keyed(0, key));
        let complains = |_: &i32| {
            !verdict(&mut || before + first.within(0.0, 1.0), &mut || now + second.within(0.0, 1.0))
                .is_empty()
        };
        (0..2000).filter(complains).count()
    }

    #[test]
    fn an_unlisted_figure_fails_if_it_misses_on_a_third_of_the_seeds() {
        assert_eq!(cycles(&[1.0], &[1.0]), "");
        assert_eq!(cycles(&[1.0], &[1.01, 1.0, 1.0]), "MISSED");
        assert_eq!(cycles(&[1.0], &[[1.01].as_slice(), &[1.0; 19]].concat()), "");
    }

    #[test]
    fn a_listed_miss_fails_when_it_spreads_or_its_median_or_its_worst_grows() {
        assert_eq!(cycles(&[0.9, 0.9, 0.9, 1.2], &[0.9, 1.2, 0.9, 0.9]), "");
        assert_eq!(cycles(&[0.9, 0.9, 0.9, 1.2], &[1.2, 1.2, 0.9]), "WORSE");
        assert_eq!(cycles(&[2.0, 2.0, 9.0], &[2.19]), "");
        assert_eq!(cycles(&[2.0, 2.0, 9.0], &[2.21]), "WORSE");
        assert_eq!(cycles(&[2.0, 2.0, 9.0], &[9.89, 2.0, 2.0]), "");
        assert_eq!(cycles(&[2.0, 2.0, 9.0], &[9.91, 2.0, 2.0]), "WORSE");
    }

    #[test]
    fn a_single_seed_over_the_ceiling_fails() {
        let once = |wait: f64, usual: f64| [[wait].as_slice(), &[usual; 59]].concat();
        for (before, ceiling, word) in [
            ([0.9; 3], 3.0, "MISSED"),
            ([4.0; 3], 4.4, "WORSE"),
            ([3.0, 3.0, 4.0], 5.0, "WORSE"),
            ([1.2, 1.2, 4.0], 6.0, "WORSE"),
        ] {
            assert_eq!(cycles(&before, &once(ceiling - 0.01, before[0])), "");
            assert_eq!(cycles(&before, &once(ceiling + 0.01, before[0])), word);
        }
    }

    #[test]
    fn luck_seldom_fails_a_figure_and_a_change_nearly_always_does() {
        assert!([0.02, 0.05, 0.2, 0.5, 0.9].map(|share| complaints(share, share)).iter().sum::<usize>() <= 5);
        // One that misses on 40% of the seeds escapes only by passing all of the first six, 47 times in 1,000.
        assert!(complaints(0.0, 0.4) > 1860);
    }

    #[test]
    fn neither_a_line_nor_luck_excuses_a_lack_of_progress() {
        let once = [[1.2].as_slice(), &[0.9; 18], &[f64::INFINITY]].concat();
        assert_eq!([cycles(&[1.2, 2.0], &[f64::INFINITY, 1.2]), cycles(&[0.9], &once)], ["BROKEN"; 2]);
        let (known, mut score) =
            (Known::parse("test | run | stuck | 0 | 1 | 1 | 1 of 1", "test"), Score::default());
        score.none("stuck", 1);
        assert!(known.verdict("run", &[score]).complaints[0].starts_with("BROKEN"));
    }

    #[test]
    fn a_listed_miss_is_mended_only_if_it_keeps_to_its_limit_on_twenty_seeds() {
        assert_eq!(cycles(&[1.2], &[0.9]), "MENDED");
        assert_eq!(cycles(&[1.2], &[[0.9; 19].as_slice(), &[1.2]].concat()), "");
    }

    #[test]
    fn a_line_excuses_no_other_figure_run_or_test() {
        let line = "test | run | wait | 1 | 2 | 2 | 20 of 20";
        let count = |test, run, name| {
            let mut score = score("wait", 2.0);
            score.at_most(name, 2.0, 1.0);
            Known::parse(line, test).verdict(run, &vec![score; 6]).complaints.len()
        };
        assert_eq!(count("test", "run", "wait"), 0);
        assert_eq!(
            [count("test", "run", "late"), count("test", "other", "wait"), count("tes", "run", "wait")],
            [1; 3]
        );
        assert_eq!(Known::parse(line, "test").strays(&["other"]).len(), 1);
    }

    #[test]
    #[should_panic = "failed as above"]
    fn a_skipped_result_fails_a_run_whose_case_checks_nothing() {
        let setup = tickproof_sim::cases::Setup {
            relays: 1,
            subscribers: 1,
            symbols: 20,
            ..tickproof_sim::cases::Setup::USUAL
        };
        crate::runs::judge(&[setup], |crowd, _| {
            crowd.world.run(2000);
            crowd.world.users[0].queries[0].results.remove(2);
        });
    }
}
