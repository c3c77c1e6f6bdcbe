//! Ending a restore (`recover.rs`, `branch.rs`), with the real checklist, one check at a time.
//!
//! Three members are restored from one backup, and each of two relays holds some of the epochs after it. Raft is taken as
//! right, so there is one log. The operator may start `recover` at any moment, give a relay up, and start again without
//! doing so. Members get each plan when they like, and may restart. The leader may take history back at any moment.

use rustc_hash::FxHashSet;

use crate::checklist::{Case, Check, Checklist};

const RELAYS: usize = 2;

const OLD_KEY: &str = "an epoch is signed anew in the old timeline";
const DROPPED: &str = "a relay's epochs are dropped, although it was never given up";

/// All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    Without(Check),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    is_cleared: bool,
    /// Whether its plan, if it has one, gives the first relay up.
    plan: Option<bool>,
    heard: [bool; RELAYS],
    /// Its basis is the plan and the log.
    list: Checklist<(Option<bool>, u8)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 3],
    relays: [u8; RELAYS],
    /// The epochs that have been taken back.
    log: u8,
    is_halted: bool,
    was_given_up: bool,
    restarts: u8,
}

impl State {
    fn with(mut self, i: usize, node: Node) -> Self {
        self.nodes[i] = node;
        self
    }

    fn passes(&self, node: &Node, check: Check) -> bool {
        let mut awaited = usize::from(node.plan == Some(true))..RELAYS;
        match check {
            Check::Plan => node.plan.is_some(),
            Check::Answers => awaited.all(|relay| node.heard[relay]),
            Check::Heads => awaited.all(|relay| !node.heard[relay] || self.relays[relay] <= self.log),
            Check::Halt => self.is_halted,
            // `doubt` and `successors` model these.
            Check::Members | Check::Files | Check::Turn => true,
        }
    }
}

/// Adds the states that follow, and says whether a timeline can start from this one.
fn step(rule: Rule, state: State, next: &mut Vec<State>) -> Result<bool, &'static str> {
    let (is_sound, mut branches) = (state.nodes.iter().filter(|node| node.is_cleared).count() >= 2, false);
    if is_sound && !state.is_halted {
        return Err(OLD_KEY);
    }
    next.push(State { is_halted: true, ..state });
    for held in state.relays.into_iter().filter(|held| *held > state.log) {
        next.push(State {
            log: held,
            nodes: state.nodes.map(|node| Node { is_cleared: false, ..node }),
            ..state
        });
    }
    for (i, mut node) in state.nodes.into_iter().enumerate() {
        for gives_up in [false, true] {
            let was_given_up = state.was_given_up || gives_up;
            next.push(State { was_given_up, ..state.with(i, Node { plan: Some(gives_up), ..node }) });
        }
        for relay in 0..RELAYS {
            next.push(
                state
                    .with(i, Node { heard: std::array::from_fn(|it| it == relay || node.heard[it]), ..node }),
            );
        }
        if let Some(restarts) = state.restarts.checked_sub(1) {
            next.push(State {
                restarts,
                ..state.with(i, Node { is_cleared: node.is_cleared, ..Node::default() })
            });
        }
        let case = if node.is_cleared { Case::Branch } else { Case::Restore };
        match node.list.next(case, (node.plan, state.log)) {
            Some(check) => node.list.note(rule == Rule::Without(check) || state.passes(&node, check)),
            None if node.is_cleared => branches |= is_sound,
            None => node.is_cleared = true,
        }
        next.push(state.with(i, node));
    }
    let is_dropped = state.relays[usize::from(state.was_given_up)..].iter().any(|held| *held > state.log);
    if branches && is_dropped { Err(DROPPED) } else { Ok(branches) }
}

fn explore(rule: Rule) -> Result<usize, &'static str> {
    let starts = [[2, 1], [1, 2]].map(|relays| State { relays, restarts: 1, ..State::default() });
    let (mut seen, mut unexplored, mut has_branched) = (FxHashSet::default(), Vec::from(starts), false);
    while let Some(mut state) = unexplored.pop() {
        // A list whose basis has changed starts again at its next use, so doing that now loses no state.
        for node in &mut state.nodes {
            node.list
                .next(if node.is_cleared { Case::Branch } else { Case::Restore }, (node.plan, state.log));
        }
        state.nodes.sort_unstable();
        if seen.insert(state) {
            has_branched |= step(rule, state, &mut unexplored)?;
        }
    }
    assert!(has_branched, "the model never recovers");
    println!("{rule:?}: {} states", seen.len());
    Ok(seen.len())
}

#[test]
fn only_what_the_operator_gives_up_is_signed_anew_and_only_in_a_new_timeline() {
    explore(Rule::AsBuilt).unwrap();
    assert_eq!(explore(Rule::Without(Check::Halt)), Err(OLD_KEY));
    for check in [Check::Answers, Check::Heads] {
        assert_eq!(explore(Rule::Without(check)), Err(DROPPED), "{check:?}");
    }
}
