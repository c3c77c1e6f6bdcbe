//! Whether stints tell histories apart, with the real [`Stint`] and [`Lineage`].
//!
//! The exchange signs one epoch at a time, once that has ended. Between any two steps it may stop, and go on from any
//! history that it has ever had, as after a rollback or a recovery. A stop outlasts an epoch, and the clocks go on. An election
//! is such a stop: it may drop an epoch that only the former leader's log has closed, and a rollback may bring that back.

use std::collections::{BTreeSet, VecDeque};

use tickproof_core::{Epoch, Lineage, Stint};

const EPOCHS: u64 = 5;
const STOPS: u8 = 3;

const MIXED: &str = "the stints of two histories agree on an epoch that was signed twice";
const OUTSIDE: &str = "an epoch is signed again outside a stop";

/// All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    /// A leader that has kept running goes by the age of the open epoch.
    OnlyLongStopsCount,
    /// A new leader that finds the feed only an epoch behind goes on in its stint.
    ElectionsDoNotCount,
    /// A stint is named by its first epoch, and not by the time too.
    NoTime,
}

/// For each epoch, the run that signed it, and the epoch at which that resumed if it began a stint there.
type History = Vec<(u8, Option<u64>)>;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    now: u64,
    run: u8,
    /// What the next epoch's stint has resumed at, if it begins one.
    resumed: Option<u64>,
    present: History,
    /// What earlier runs had signed when they stopped.
    earlier: BTreeSet<History>,
}

fn stints(history: &History) -> Vec<Stint> {
    let mut stints = Vec::<Stint>::new();
    for (first, (_, resumed)) in (0..).zip(history) {
        let last = stints.last().copied().unwrap_or_default();
        stints.extend(resumed.and_then(|resumed| last.next(Epoch(first), Epoch(resumed)).ok()));
    }
    stints
}

fn check(present: &History, earlier: &History) -> Result<(), &'static str> {
    let lists = [present, earlier].map(stints);
    let [ours, theirs] =
        [0, 1].map(|i| Lineage { stints: &lists[i], end: Epoch([present, earlier][i].len() as u64) });
    let shared = present.iter().zip(earlier).take_while(|(a, b)| a == b).count() as u64;
    if ours.shared(&theirs) != Epoch(shared) {
        return Err(MIXED);
    }
    let in_stop =
        |lineage: &Lineage<'_>, epoch| lineage.stint_at(epoch).is_some_and(|it| epoch < it.resumed());
    let mut twice = (shared..ours.end.min(theirs.end).0).map(Epoch);
    twice.all(|epoch| in_stop(&ours, epoch) || in_stop(&theirs, epoch)).then_some(()).ok_or(OUTSIDE)
}

fn explore(rule: Rule) -> Result<(), &'static str> {
    let (mut seen, mut unexplored) = (BTreeSet::new(), VecDeque::from([State::default()]));
    while let Some(state) = unexplored.pop_front() {
        if state.now > EPOCHS || !seen.insert(state.clone()) {
            continue;
        }
        state.earlier.iter().try_for_each(|earlier| check(&state.present, earlier))?;
        unexplored.push_back(State { now: state.now + 1, ..state.clone() });
        if (state.present.len() as u64) < state.now {
            let present = [&state.present[..], &[(state.run, state.resumed)]].concat();
            unexplored.push_back(State { present, resumed: None, ..state.clone() });
        }
        let (mut earlier, now, run) = (state.earlier, state.now + 1, state.run + 1);
        let elected = History::from(&state.present[..state.present.len().saturating_sub(1)]);
        earlier.insert(state.present);
        for history in earlier.iter().filter(|_| run <= STOPS) {
            for end in 0..=history.len() {
                let resumed = match rule {
                    Rule::AsBuilt => Some(now + 1),
                    Rule::OnlyLongStopsCount => (now > end as u64 + 2).then_some(now + 1),
                    Rule::ElectionsDoNotCount => (history[..end] != elected).then_some(now + 1),
                    Rule::NoTime => Some(end as u64 + 1),
                };
                unexplored.push_back(State {
                    now,
                    run,
                    resumed,
                    present: history[..end].into(),
                    earlier: earlier.clone(),
                });
            }
        }
    }
    println!("{rule:?}: {} states", seen.len());
    Ok(())
}

#[test]
fn stints_show_exactly_where_any_two_histories_part() {
    explore(Rule::AsBuilt).unwrap();
    assert!(explore(Rule::OnlyLongStopsCount) == Err(MIXED) && explore(Rule::NoTime).is_err());
    assert_eq!(explore(Rule::ElectionsDoNotCount), Err(MIXED));
}
