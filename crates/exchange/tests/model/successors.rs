//! Going on with the members of a lineup in place of a backup's (`consensus/successors.rs`).
//!
//! Three restored nodes are vouched for, and are shown the same lineup. A survey hears all three in one step, and a node
//! may stall for any time after it, or after reading the clock. One may crash between logging the change and storing the
//! ballot that it leaps to, and then starts again. Raft elects the longer log of a majority.

use rustc_hash::FxHashSet;

const NODES: usize = 3;
const ELECTIONS: u8 = 3;

const OVERWRITTEN: &str = "a leader lacks a committed entry";
const SHORTENED: &str = "a leader lacks the end of the newest backup";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    /// The change is logged under the ballot that the node leaps to.
    OwnBallot,
    /// A node with a shorter log may log it too.
    AnyLog,
}

/// A generation, an election within it, and a node.
type Ballot = (u8, u8, usize);

/// The backups and the lineup are of generation 0.
const BETWEEN: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Surveying,
    /// It has a floor, and whether it is to log the change.
    Surveyed(bool),
    /// It has read the clock too.
    Timed(bool),
    Running,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    phase: Phase,
    ballot: Ballot,
    /// The writer of each entry.
    log: Vec<Ballot>,
    floor: (Ballot, usize),
}

impl Node {
    fn last(&self) -> (Ballot, usize) {
        (self.log[self.log.len() - 1], self.log.len())
    }

    fn has_the_change(&self) -> bool {
        self.last().0.0 > 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    clock: u8,
    committed: Vec<Ballot>,
    elections: u8,
    has_crashed: bool,
}

fn start(rule: Rule, mut state: State, i: usize) -> Option<State> {
    let newest = state.nodes.iter().max_by_key(|node| node.last())?.clone();
    let node = &mut state.nodes[i];
    node.phase = match node.phase {
        Phase::Surveying => {
            let may_log = node.last() == newest.last() || rule == Rule::AnyLog;
            (may_log || newest.has_the_change()).then_some(())?;
            node.floor = newest.last();
            Phase::Surveyed(!newest.has_the_change())
        }
        Phase::Surveyed(logs) => {
            state.clock += 1;
            node.ballot = (state.clock, 0, i);
            Phase::Timed(logs)
        }
        Phase::Timed(logs) => {
            node.log.extend(logs.then_some(if rule == Rule::OwnBallot {
                node.ballot
            } else {
                (BETWEEN, 0, i)
            }));
            node.floor = node.floor.max(node.last());
            Phase::Running
        }
        Phase::Running => return None,
    };
    Some(state)
}

/// The node logs the change, and is left with that entry's ballot.
fn crash(rule: Rule, state: State, i: usize) -> Option<State> {
    (state.nodes[i].phase == Phase::Timed(true) && !state.has_crashed).then_some(())?;
    let mut state = start(rule, state, i)?;
    let node = &mut state.nodes[i];
    (node.phase, node.ballot) = (Phase::Surveying, node.last().0);
    Some(State { has_crashed: true, ..state })
}

/// `leader` is elected with the vote of `voter`, and commits an entry there.
fn elect(mut state: State, [leader, voter]: [usize; 2]) -> Option<State> {
    let (own, other) = (&state.nodes[leader], &state.nodes[voter]);
    let may_lead = own.has_the_change() && own.last() >= own.floor.max(other.floor).max(other.last());
    (may_lead && [own, other].iter().all(|node| node.phase == Phase::Running)).then_some(())?;
    let (generation, election, _) = own.ballot.max(other.ballot);
    let ballot = (generation, election + 1, leader);
    let log = [&own.log[..], &[ballot]].concat();
    for i in [leader, voter] {
        (state.nodes[i].ballot, state.nodes[i].log) = (ballot, log.clone());
    }
    Some(State { committed: log, elections: state.elections.checked_sub(1)?, ..state })
}

/// `backups` has the length of each node's log.
fn explore(rule: Rule, backups: [usize; NODES]) -> Result<(), &'static str> {
    let zero = Ballot::default();
    let node =
        |length| Node { phase: Phase::Surveying, ballot: zero, log: vec![zero; length], floor: (zero, 0) };
    let newest_backup = vec![zero; backups.into_iter().max().unwrap_or(0)];
    let first = State {
        nodes: backups.map(node),
        clock: BETWEEN,
        committed: Vec::new(),
        elections: ELECTIONS,
        has_crashed: false,
    };
    let (mut seen, mut unexplored, mut has_gone_on) = (FxHashSet::default(), vec![first], false);
    while let Some(state) = unexplored.pop() {
        if !seen.insert(state.clone()) {
            continue;
        }
        unexplored.extend((0..NODES).filter_map(|i| start(rule, state.clone(), i)));
        unexplored.extend((0..NODES).filter_map(|i| crash(rule, state.clone(), i)));
        let pairs = (0..NODES).flat_map(|i| (1..NODES).map(move |step| [i, (i + step) % NODES]));
        for next in pairs.filter_map(|pair| elect(state.clone(), pair)) {
            if !next.committed.starts_with(&newest_backup) {
                return Err(SHORTENED);
            } else if !next.committed.starts_with(&state.committed) {
                return Err(OVERWRITTEN);
            }
            has_gone_on |= next.elections == 0;
            unexplored.push(next);
        }
    }
    assert!(has_gone_on, "the model never has its last election");
    Ok(())
}

#[test]
fn a_change_of_members_that_is_logged_late_overwrites_nothing() {
    for backups in [[1, 1, 1], [2, 1, 1], [1, 2, 2], [1, 2, 3]] {
        explore(Rule::AsBuilt, backups).unwrap();
    }
    assert_eq!(explore(Rule::OwnBallot, [1, 1, 1]), Err(OVERWRITTEN));
    assert_eq!(explore(Rule::AnyLog, [1, 1, 2]), Err(SHORTENED));
}
