//! When a start needs witnesses (`history_guard.rs`), with the real record of runs.
//!
//! Two of three members have signed an epoch, and a witness keeps it. Each member may restart once, after a clean stop
//! or with its disk rolled back to before that epoch. Reports are read one at a time and go stale, so any member may be cut
//! off or paused. Raft, the floor and stop positions are taken as right: a member that catches up, or leads, gets the epoch
//! if a member that it relies on has it.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashSet;

use crate::member::{Members, NodeId};
use crate::runs::{Run, RunId, Runs};

const ALL: [usize; 3] = [0, 1, 2];

const SIGNED_TWICE: &str = "a majority that lacks the epoch signs it again";

/// All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    OneProvenRunIsEnough,
    /// A member that restarts also counts the reports from before it has caught up.
    EarlyReportsCount,
    /// A clean stop carries the proof over, even to a disk that is not as it was left.
    AnyDiskContinues,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Node {
    runs: Runs,
    has_restarted: bool,
    has_caught_up: bool,
    has_epoch: bool,
    continues_proven: bool,
}

type State = [Node; 3];

fn restarted(i: usize) -> Node {
    Node {
        runs: Runs::new(i as NodeId),
        has_restarted: true,
        has_caught_up: false,
        has_epoch: false,
        continues_proven: false,
    }
}

fn step(
    rule: Rule,
    members: &Members,
    state: &State,
    next: &mut VecDeque<State>,
) -> Result<(), &'static str> {
    let mut then = |change: &dyn Fn(&mut State)| {
        let mut state = state.clone();
        change(&mut state);
        next.push_back(state);
    };
    for (i, node) in state.iter().enumerate() {
        if !node.has_restarted {
            let has_epoch = node.has_epoch && rule != Rule::AnyDiskContinues;
            then(&|it| it[i] = restarted(i));
            then(&|it| it[i] = Node { has_epoch, continues_proven: true, ..restarted(i) });
        }
        if !node.has_caught_up {
            then(&|it| {
                it[i].has_epoch = state.iter().any(|node| node.has_epoch);
                it[i].has_caught_up = true;
                it[i].runs.note_caught_up(i as RunId, node.continues_proven);
                for other in (0..3).filter(|id| rule == Rule::EarlyReportsCount && node.runs.is_proven(*id)) {
                    it[i].runs.note_report(members, other, &Run::default());
                }
            });
        }
        // The other two record a later epoch, of which it hears through the log alone.
        let mut others = ALL.into_iter().filter(|j| *j != i);
        if node.has_caught_up && others.clone().all(|j| state[j].runs.is_proven(j as NodeId)) {
            let has_epoch = others.any(|j| state[j].has_epoch);
            then(&|it| {
                it[i].has_epoch = has_epoch;
                it[i].runs.note_later_record();
            });
        }
        for (j, other) in state.iter().enumerate().filter(|(j, _)| *j != i) {
            let mut runs = node.runs.clone();
            runs.note_report(members, j as NodeId, &other.runs.report());
            // A report that can decide nothing later is not kept, which saves most states.
            let is_void = !node.has_caught_up && rule != Rule::EarlyReportsCount;
            if !is_void && !node.runs.is_proven(i as NodeId) {
                then(&|it| it[i].runs = runs.clone());
            }
            // A witness that has more than the leader starts a recovery, which `timelines` models.
            if node.has_epoch && !runs.unproven().is_empty() {
                then(&|it| {
                    it[i].runs = runs.clone();
                    it[i].runs.note_witnessed(runs.unproven());
                });
            }

            // The report brings the other's head too.
            let proven = [i, j].into_iter().filter(|id| runs.is_proven(*id as NodeId)).count();
            let counts = proven >= if rule == Rule::OneProvenRunIsEnough { 1 } else { 2 };
            if counts && [node, other].iter().all(|it| it.has_caught_up && !it.has_epoch) {
                return Err(SIGNED_TWICE);
            }
        }
    }
    Ok(())
}

fn explore(rule: Rule) -> Result<usize, &'static str> {
    let members = Members { sets: vec![ALL.map(|i| i as NodeId).into()], ..Members::default() };
    let mut nodes =
        ALL.map(|i| Node { has_restarted: false, has_caught_up: true, has_epoch: i < 2, ..restarted(i) });
    for Node { runs, .. } in &mut nodes {
        runs.note_witnessed(BTreeSet::new());
        ALL.into_iter().for_each(|other| runs.note_report(&members, other as NodeId, &runs.report()));
    }
    let (mut seen, mut unexplored) = (FxHashSet::default(), VecDeque::from([nodes]));
    while let Some(state) = unexplored.pop_front() {
        if !seen.contains(&state) {
            step(rule, &members, &state, &mut unexplored)?;
            seen.insert(state);
        }
    }
    println!("{rule:?}: {} states", seen.len());
    Ok(seen.len())
}

#[test]
fn disks_that_were_rolled_back_sign_nothing_anew_whoever_has_kept_running() {
    explore(Rule::AsBuilt).unwrap();
    for rule in [Rule::OneProvenRunIsEnough, Rule::EarlyReportsCount, Rule::AnyDiskContinues] {
        assert_eq!(explore(rule), Err(SIGNED_TWICE), "{rule:?}");
    }
}
