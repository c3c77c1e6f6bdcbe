//! The figures that are known to miss their limits, in `known-misses.txt`.
//!
//! Only a figure of speed or load can be listed. A lack of progress is never excused, and nor is a panic.

use tickproof_sim::judge::{Figure, Score, rounded};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/crowds/known-misses.txt");
/// A figure may pass its listed worst by as much as its seeds differed, within these shares of that worst.
const LEEWAY: [f64; 2] = [0.1, 0.5];
/// How much better than its listed best shows a real change.
const MARGIN: f64 = 1.5;
/// A listed figure has changed once so many seeds agree that luck would do that less often than this.
const LUCK: f64 = 0.002;
/// The most seeds that are played to find that out. A miss that would need more is a rare one.
const MOST_SEEDS: usize = 16;

/// A line of the file.
struct Miss {
    run: String,
    figure: String,
    /// Its best and worst value in the seeds that were recorded.
    best: f64,
    worst: f64,
    /// How many of them missed the limit, and how many there were.
    missed: f64,
    seeds: f64,
}

/// The lines of one test.
pub struct Known(Vec<Miss>);

impl Miss {
    fn parse(line: &str) -> Option<Self> {
        let [_, run, figure, _limit, range, count] = *Vec::from_iter(line.split(" | ")) else { return None };
        let pair = |text: &str, word| {
            text.split_once(word).and_then(|(first, second)| first.parse().ok().zip(second.parse().ok()))
        };
        let ((best, worst), (missed, seeds)) = (pair(range, " to ")?, pair(count, " of ")?);
        Some(Self { run: run.into(), figure: figure.into(), best, worst, missed, seeds })
    }

    /// The most that the line excuses.
    fn ceiling(&self) -> f64 {
        let [least, most] = LEEWAY.map(|share| share * self.worst);
        self.worst + least.max(self.worst - self.best).min(most)
    }

    /// Whether it has stopped missing. One miss is taken off, since the line is only there because it missed.
    fn is_mended(&self, scores: &[Score], more: impl Iterator<Item = Score>) -> bool {
        let passes = |score: &Score| !self.is_in(score);
        let is_far_better =
            |score: &Score| score.get(&self.figure).is_none_or(|it| it.value * MARGIN < self.best);
        scores.iter().all(|score| passes(score) && is_far_better(score))
            || always(passes, 1.0 - (self.missed - 1.0) / self.seeds, scores, more)
    }

    /// Whether it missed on some seeds, and now does on all.
    fn has_spread(&self, scores: &[Score], more: impl Iterator<Item = Score>) -> bool {
        always(|score| self.is_in(score), (self.missed + 1.0) / self.seeds, scores, more)
    }

    fn is_in(&self, score: &Score) -> bool {
        score.get(&self.figure).is_some_and(Figure::is_miss)
    }
}

/// Whether something that had this `chance` holds for `scores`, and for as many of `more` as it takes to rule luck out.
fn always(
    holds: impl Fn(&Score) -> bool,
    chance: f64,
    scores: &[Score],
    more: impl Iterator<Item = Score>,
) -> bool {
    let needed = (1..=MOST_SEEDS).find(|seeds| chance.powi(*seeds as i32) < LUCK);
    scores.iter().all(&holds)
        && needed.is_some_and(|needed| more.take(needed.saturating_sub(scores.len())).all(|it| holds(&it)))
}

/// Whether a miss is a wait that never ended, or a count that must be zero, such as that of the stuck or the refused.
fn is_lack_of_progress(figure: &Figure) -> bool {
    figure.value.is_infinite() || figure.limit == 0.0
}

impl Known {
    pub fn of(test: &str) -> Self {
        Self::parse(&std::fs::read_to_string(FILE).unwrap(), test)
    }

    fn parse(text: &str, test: &str) -> Self {
        let lines = text.lines().filter(|line| is_of(line, test));
        Self(lines.map(|line| Miss::parse(line).unwrap_or_else(|| panic!("cannot read {line:?}"))).collect())
    }

    /// Complains of the lines that name none of these runs.
    pub fn strays(&self, runs: &[&str]) -> Vec<String> {
        let strays = self.0.iter().filter(|miss| !runs.contains(&&*miss.run));
        strays.map(|miss| format!("GONE {}: it is listed, and no longer run", miss.run)).collect()
    }

    /// Says how the `scores` of a run's seeds differ from its limits and the list. It may play some `more` seeds.
    pub fn complaints(
        &self,
        run: &str,
        scores: &[Score],
        mut more: impl Iterator<Item = Score>,
    ) -> Vec<String> {
        let (listed, mut complaints) = (self.0.iter().filter(|miss| miss.run == run), Vec::new());
        for figure in Score::worst(scores).figures().iter().filter(|figure| figure.is_miss()) {
            match listed.clone().find(|miss| miss.figure == figure.name) {
                _ if is_lack_of_progress(figure) => complaints.push(format!("BROKEN {run}: {figure}")),
                None => complaints.push(format!("MISSED {run}: {figure}")),
                Some(miss @ Miss { worst, .. }) if figure.value > miss.ceiling() => {
                    complaints.push(format!("WORSE {run}: {figure}, where {worst} is listed"));
                }
                Some(miss) if miss.has_spread(scores, &mut more) => {
                    complaints.push(format!("WORSE {run}: {figure}, and it now misses on every seed"));
                }
                Some(_) => {}
            }
        }
        let mended = listed.filter(|miss| miss.is_mended(scores, &mut more));
        complaints.extend(mended.map(|miss| format!("MENDED {run}: {} keeps to its limit", miss.figure)));
        complaints
    }
}

/// How the misses in the `scores` of a run would be listed.
pub fn lines_of(test: &str, run: &str, scores: &[Score]) -> Vec<String> {
    let line = |Figure { name, value, limit }: &Figure| {
        let figures = || scores.iter().filter_map(|score| score.get(name));
        let best = figures().map(|figure| figure.value).fold(f64::INFINITY, f64::min);
        let ([limit, best, worst], missed) =
            ([*limit, best, *value].map(rounded), figures().filter(|it| it.is_miss()).count());
        format!("{test} | {run} | {name} | {limit} | {best} to {worst} | {missed} of {}", scores.len())
    };
    Score::worst(scores).figures().iter().filter(|figure| figure.is_miss()).map(line).collect()
}

fn is_of(line: &str, test: &str) -> bool {
    line.split(" | ").next() == Some(test)
}

mod tests {
    use super::*;

    fn score(name: &'static str, value: f64) -> Score {
        let mut score = Score::default();
        score.at_most(name, value, 1.0);
        score
    }

    /// The verdicts on seeds with these `waits`, after others were `recorded`. Further seeds wait `later`.
    fn verdicts(recorded: &[f64], waits: &[f64], later: f64) -> String {
        let scores = |waits: &[f64]| Vec::from_iter(waits.iter().map(|wait| score("wait", *wait)));
        let known = Known::parse(&lines_of("test", "run", &scores(recorded)).join("\n"), "test");
        let complaints = known.complaints("run", &scores(waits), std::iter::repeat(score("wait", later)));
        Vec::from_iter(complaints.iter().filter_map(|it| it.split(' ').next())).join(" ")
    }

    #[test]
    fn the_worst_seed_counts() {
        assert_eq!(verdicts(&[1.0], &[1.0, 1.0, 1.0], 9.0), "");
        assert_eq!(verdicts(&[1.0], &[1.0, 1.01, 1.0], 1.0), "MISSED");
    }

    #[test]
    fn a_listed_miss_fails_when_it_gets_much_worse() {
        for (best, ceiling) in [(4.0, 4.4), (3.0, 5.0), (1.2, 6.0)] {
            assert_eq!(verdicts(&[best, 4.0], &[best, ceiling - 0.01], best), "");
            assert_eq!(verdicts(&[best, 4.0], &[best, ceiling + 0.01], best), "WORSE");
        }
        assert_eq!(verdicts(&[0.9, 0.9, 0.9, 1.2], &[1.2; 3], 1.2), "WORSE");
        assert_eq!(verdicts(&[0.9, 0.9, 0.9, 1.2], &[1.2; 3], 0.9), "");
    }

    #[test]
    fn no_line_excuses_a_lack_of_progress() {
        assert_eq!(verdicts(&[1.2, 2.0], &[f64::INFINITY], 1.2), "BROKEN");
        let (known, mut score) =
            (Known::parse("test | run | stuck | 0 | 1 to 1 | 1 of 1", "test"), Score::default());
        score.none("stuck", 1);
        assert!(known.complaints("run", &[score], std::iter::empty())[0].starts_with("BROKEN"));
    }

    #[test]
    fn a_listed_miss_fails_when_it_passes_unless_that_is_luck() {
        let (usual, rare) = ([0.9, 1.2, 1.2, 1.2], [0.9, 0.9, 0.9, 1.2]);
        assert_eq!(verdicts(&usual, &[0.9; 3], 0.9), "MENDED");
        assert_eq!(verdicts(&usual, &[0.9; 3], 1.2), "");
        assert_eq!(verdicts(&rare, &[0.9; 3], 0.9), "");
        assert_eq!(verdicts(&rare, &[0.5; 3], 1.2), "MENDED");
    }

    #[test]
    fn a_line_excuses_no_other_figure_run_or_test() {
        let line = "test | run | wait | 1 | 2 to 2 | 1 of 1";
        let count = |test, run, name| {
            let scores = [score("wait", 2.0), score(name, 2.0)];
            Known::parse(line, test).complaints(run, &scores, std::iter::empty()).len()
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
