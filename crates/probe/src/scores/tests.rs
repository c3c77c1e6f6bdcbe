use std::ops::Range;

use super::*;

const EPOCH: Duration = Duration::from_millis(100);

/// A target that is always first, and the one under test.
struct Pair {
    scores: Scores,
    labels: [Arc<Labels>; 2],
    start: Instant,
}

impl Pair {
    /// Both have served for 200 epochs, which is past their grace.
    fn new() -> Self {
        let labels = ["first", "other"].map(|it| Arc::new(Labels { relay: it.into(), ..Labels::default() }));
        let mut scores = Scores::new(EPOCH);
        labels.iter().for_each(|labels| scores.add(labels.clone()));
        let mut pair = Self { scores, labels, start: Instant::now() };
        pair.run(0..200, Some(0));
        pair
    }

    /// The other target is `behind` by so many epochs, or sends nothing.
    fn run(&mut self, epochs: Range<u32>, behind: Option<u32>) {
        for epoch in epochs {
            self.deliver(0, epoch, 0);
            behind.inspect(|behind| self.deliver(1, epoch, *behind));
        }
    }

    fn deliver(&mut self, target: usize, at: u32, behind: u32) {
        let (epoch, now) = (Epoch((at - behind).into()), self.start + EPOCH * at);
        self.scores.note_result(&self.labels[target], epoch, Some(EPOCH * (behind + 1)), now);
    }

    fn trouble(&mut self, trouble: Trouble) {
        self.scores.note_trouble(&self.labels[1], trouble, self.start);
    }

    /// The other target's epochs that were not on time.
    fn failures(&self) -> Vec<(Outcome, u64)> {
        let counts = Outcome::ALL.into_iter().zip(self.scores.all()[1].1.epochs);
        counts.filter(|(outcome, count)| *outcome != Outcome::OnTime && *count > 0).collect()
    }
}

#[test]
fn a_delay_is_late_only_past_the_limit_and_however_long_it_is() {
    for (behind, late) in [(5, 0), (6, 100), (50, 100)] {
        let mut pair = Pair::new();
        pair.run(200..300, Some(behind));
        let before = pair.scores.all()[1].1.epochs;
        pair.run(300..400, Some(behind));
        let after = pair.scores.all()[1].1.epochs;
        assert_eq!(std::array::from_fn(|it| after[it] - before[it]), [100 - late, late, 0, 0, 0, 0]);
    }
}

#[test]
fn each_missed_epoch_is_put_down_to_the_latest_trouble() {
    let refused = Trouble::Refused(tickproof_core::Refusal::Busy);
    for trouble in [Trouble::Silent, Trouble::Unreachable, refused, Trouble::Rejected(Flaw::Malformed)] {
        let mut pair = Pair::new();
        pair.trouble(Trouble::Unreachable);
        pair.trouble(trouble);
        pair.run(200..251, None);
        assert_eq!(pair.failures(), [(trouble.outcome(), 30)]);
    }
}

#[test]
fn an_interruption_blames_no_target_that_stops_sooner_or_returns_later() {
    let mut pair = Pair::new();
    pair.run(200..215, None);
    pair.trouble(Trouble::Unreachable);
    assert!(!pair.scores.sees_feed(pair.start + EPOCH * 230));
    pair.run(800..890, None);
    pair.run(890..1200, Some(0));
    assert_eq!((pair.failures(), pair.scores.interruptions), (vec![], 1));
}

#[test]
fn frequent_interruptions_do_not_hide_a_dead_target() {
    let mut pair = Pair::new();
    (3..13).for_each(|turn| pair.run(turn * 100..turn * 100 + 51, None));
    assert_eq!(pair.failures(), [(Outcome::Silent, 10 * 30 - 100)]);
}

#[test]
fn old_results_do_not_show_that_the_feed_runs() {
    let mut pair = Pair::new();
    (300..600).for_each(|at| pair.deliver(0, at, 50));
    assert!(!pair.scores.sees_feed(pair.start + EPOCH * 600));
    assert_eq!(pair.failures(), []);
}

#[test]
fn a_false_proof_counts_at_once_and_other_flaws_are_none() {
    let mut pair = Pair::new();
    pair.trouble(Trouble::Rejected(Flaw::Malformed));
    pair.trouble(Trouble::Rejected(Flaw::RetiredKey));
    assert_eq!(pair.scores.all()[1].1.false_proof_at, None);
    pair.trouble(Trouble::Rejected(Flaw::FalseProof));
    let score = &pair.scores.all()[1].1;
    assert_eq!((score.rejections, score.false_proof_at), ([1; 3], Some(pair.start)));
}
