//! Explores every interleaving of a small model of Raft with the recovery of `consensus/recovery.rs`.
//!
//! Requests stay deliverable for ever, and so do the votes and acknowledgements of a node's earlier
//! runs. A leader may replicate an entry that its own disk lacks. A node may restart with any older log
//! and vote, as long as only a minority has not caught up from such a loss. Membership is fixed.
//!
//! In a survey all but one answer at the same instant, and the last at any later one. Spreading the
//! others out would only raise the floor or, with a restart, void the survey.

use rustc_hash::FxHashSet;

const MAX_BALLOTS: usize = 3;
const MAX_SURVEYS: usize = 3;

/// What a starting node does. All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    TrustTheDisk,
    NoBallotInTheFloor,
    AskAllButOne,
    OneRound,
}

/// Entries, each the ballot that wrote it, in two bits; the last entry is lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log(u16);

/// A log's last ballot and its length, which is how Raft compares logs.
type Position = (u8, u8);

impl Log {
    fn len(self) -> u8 {
        (16 - self.0.leading_zeros()).div_ceil(2) as u8
    }
    fn with(self, ballot: u8) -> Self {
        Self(self.0 << 2 | u16::from(ballot))
    }
    fn prefix(self, length: u8) -> Self {
        Self(self.0 >> (2 * self.len().saturating_sub(length)))
    }
    fn holds(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }
    fn position(self) -> Position {
        (self.0 as u8 & 3, self.len())
    }
}

/// Nodes have no names, so states that differ by a renaming are one state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    ballot: u8,
    disk: Log,
    floor: Position,
    /// The ballot that this run campaigns or leads under, or 0.
    running: u8,
    recovering: bool,
    survey: Option<u8>,
    lossy: bool,
    // What others know of this node, which outlives its disk. Sets are bit masks.
    started: u8,
    voted: u8,
    acknowledged: [u8; MAX_BALLOTS + 1],
    answered: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ballot {
    /// Its candidate's log, once there is one.
    proposed: Option<Log>,
    /// Its leader's log, once elected.
    log: Option<Log>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Survey {
    ballot: u8,
    last: Position,
    /// Where a leader put the boot id.
    boot: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State<const N: usize> {
    nodes: [Node; N],
    ballots: [Ballot; MAX_BALLOTS + 1],
    surveys: [Survey; MAX_SURVEYS],
    surveys_used: u8,
    committed: Log,
}

struct Model<const N: usize> {
    rule: Rule,
    ballots: u8,
    restarts: u8,
}

impl<const N: usize> State<N> {
    fn majority(&self, test: impl Fn(&Node) -> bool) -> bool {
        self.nodes.iter().filter(|node| test(node)).count() > N / 2
    }

    /// The log in a node's memory.
    fn log_of(&self, node: &Node) -> Log {
        self.ballots[node.running as usize].log.unwrap_or(node.disk)
    }

    fn can_commit(&self, (ballot, length): Position) -> bool {
        self.nodes.iter().any(|node| node.running == ballot)
            && self.majority(|node| node.acknowledged[ballot as usize] >= length)
    }

    /// Whether one more ballot could elect a node that lacks a committed entry.
    fn could_forget(&self) -> bool {
        let supports = |voter: &Node, log: Log| {
            !voter.recovering && log.position() >= self.log_of(voter).position().max(voter.floor)
        };
        self.nodes.iter().any(|candidate| {
            let log = self.log_of(candidate);
            !log.holds(self.committed)
                && supports(candidate, log)
                && self.majority(|voter| supports(voter, log))
        })
    }

    fn adopt(&mut self, i: usize, ballot: u8) {
        if ballot > self.nodes[i].ballot {
            // Saving the vote waits for the entries before it.
            let disk = self.log_of(&self.nodes[i]);
            self.nodes[i] = Node { ballot, disk, running: 0, ..self.nodes[i] };
        }
    }

    fn forget_answers(&mut self, survey: u8) {
        self.nodes.iter_mut().for_each(|node| node.answered &= !(1 << survey));
        self.surveys[survey as usize] =
            Survey { boot: self.surveys[survey as usize].boot, ..Survey::default() };
    }

    fn end_survey(&mut self, i: usize) {
        if let Some(survey) = self.nodes[i].survey.take() {
            self.forget_answers(survey);
            self.surveys[survey as usize].boot = None;
        }
    }

    /// Drops what can no longer matter, and sorts the nodes.
    fn normalise(&mut self) {
        let running = self.nodes.iter().fold(0, |ballots, node| ballots | 1 << node.running);
        for node in &mut self.nodes {
            if !node.recovering && node.disk.position() >= node.floor {
                (node.floor, node.lossy) = ((0, 0), false);
            }
            node.voted &= running;
            for (ballot, length) in node.acknowledged.iter_mut().enumerate() {
                *length *= running >> ballot & 1;
            }
        }
        self.nodes.sort_unstable();
    }

    fn start_survey(&mut self, i: usize) {
        self.end_survey(i);
        self.nodes[i].survey = Some(self.surveys_used);
        self.surveys_used += 1;
    }
}

impl<const N: usize> Model<N> {
    /// The number of states, or the broken promise.
    fn check(&self) -> Result<usize, &'static str> {
        let (ballots, surveys, committed) = Default::default();
        let first = State { nodes: [Node::default(); N], ballots, surveys, surveys_used: 0, committed };
        let (mut seen, mut unexplored) = (FxHashSet::from_iter([first]), vec![first]);
        while let Some(state) = unexplored.pop() {
            if state.could_forget() {
                return Err("a committed entry could be lost");
            }
            let mut step = |change: &dyn Fn(&mut State<N>)| {
                let mut next = state;
                change(&mut next);
                next.normalise();
                unexplored.extend(seen.insert(next).then_some(next));
            };
            for i in (0..N).filter(|&i| i == 0 || state.nodes[i] != state.nodes[i - 1]) {
                (1..=self.ballots).try_for_each(|ballot| Self::raft(&state, i, ballot, &mut step))?;
                self.restart(&state, i, &mut step);
                self.recover(&state, i, &mut step);
            }
        }
        Ok(seen.len())
    }

    /// What node `i` can do about `ballot`.
    fn raft(state: &State<N>, i: usize, ballot: u8, step: &mut impl Step<N>) -> Result<(), &'static str> {
        let (node, b, bit) = (state.nodes[i], ballot as usize, 1 << ballot);
        let Ballot { proposed, log } = state.ballots[b];
        if node.recovering || node.ballot > ballot {
            return Ok(());
        }
        if node.ballot < ballot && node.started & bit != 0 && log.is_some() {
            return Err("a node could lead twice under one ballot");
        }
        let own = state.log_of(&node);
        if proposed.is_none() && own.position() >= node.floor {
            step(&|next| {
                next.adopt(i, ballot);
                next.nodes[i] = Node {
                    running: ballot,
                    started: node.started | bit,
                    voted: node.voted | bit,
                    ..next.nodes[i]
                };
                next.ballots[b].proposed = Some(own);
            });
        }
        let Some(proposed) = proposed else { return Ok(()) };
        if proposed.position() >= own.position().max(node.floor) {
            step(&|next| {
                next.adopt(i, ballot);
                next.nodes[i].voted |= if log.is_none() { bit } else { 0 };
            });
        }
        if node.running == ballot && log.is_none() && state.majority(|voter| voter.voted & bit != 0) {
            step(&|next| {
                next.ballots[b].log = Some(proposed.with(ballot));
                next.nodes.iter_mut().for_each(|voter| voter.voted &= !bit);
            });
        }
        let Some(log) = log else { return Ok(()) };
        for entries in (proposed.len() + 1..=log.len()).map(|length| log.prefix(length)) {
            step(&|next| {
                next.adopt(i, ballot);
                let follower = &mut next.nodes[i];
                follower.disk = if follower.disk.holds(entries) { follower.disk } else { entries };
                follower.acknowledged[b] = follower.acknowledged[b].max(entries.len());
            });
            if node.running == ballot
                && state.can_commit(entries.position())
                && !state.committed.holds(entries)
            {
                if !entries.holds(state.committed) {
                    return Err("two histories were committed");
                }
                step(&|next| next.committed = entries);
            }
        }
        Ok(())
    }

    fn restart(&self, state: &State<N>, i: usize, step: &mut impl Step<N>) {
        let node = state.nodes[i];
        if state.surveys_used == self.restarts {
            return;
        }
        if !node.recovering && node.floor > (0, 0) {
            step(&|next| next.start_survey(i));
        }
        let may_lose = node.lossy || state.nodes.iter().filter(|node| node.lossy).count() < N / 2;
        // An old disk has the lowest ballot that its log allows, as a higher one would only refuse more.
        let old = (0..=node.disk.len()).filter(|_| may_lose).map(|length| node.disk.prefix(length));
        for (ballot, disk) in old.map(|disk| (disk.position().0, disk)).chain([(node.ballot, node.disk)]) {
            let loses = (ballot, disk) != (node.ballot, node.disk);
            step(&|next| {
                // The first round only notes boot ids, so a restart before the second answer voids the survey.
                for survey in (0..state.surveys_used).filter(|survey| node.answered & (1 << survey) == 0) {
                    if self.rule != Rule::OneRound {
                        next.forget_answers(survey);
                    }
                }
                next.start_survey(i);
                let (recovering, lossy) = (self.rule != Rule::TrustTheDisk, node.lossy || loses);
                next.nodes[i] =
                    Node { ballot, disk, floor: (0, 0), running: 0, recovering, lossy, ..next.nodes[i] };
            });
        }
    }

    fn recover(&self, state: &State<N>, i: usize, step: &mut impl Step<N>) {
        let node = state.nodes[i];
        let Some(survey) = node.survey else { return };
        let (s, bit, found) = (survey as usize, 1 << survey, state.surveys[survey as usize]);
        let take_floor = |next: &mut State<N>, ballot, floor| {
            // A later survey only replaces the log position.
            if node.recovering && self.rule != Rule::NoBallotInTheFloor {
                next.adopt(i, ballot);
            }
            next.end_survey(i);
            (next.nodes[i].floor, next.nodes[i].recovering) = (floor, false);
        };
        let hear = |next: &mut State<N>, other: usize| {
            let (ballot, last) = (state.nodes[other].ballot, state.log_of(&state.nodes[other]).position());
            let so_far = next.surveys[s];
            next.nodes[other].answered |= bit;
            next.surveys[s] =
                Survey { ballot: so_far.ballot.max(ballot), last: so_far.last.max(last), ..so_far };
        };
        let silent = || (0..N).filter(|&other| other != i && state.nodes[other].answered & bit == 0);
        for late in silent() {
            step(&|next| {
                silent().filter(|&other| other != late).for_each(|other| hear(next, other));
                if silent().count() == 1 {
                    if self.rule != Rule::AskAllButOne {
                        hear(next, late);
                    }
                    take_floor(next, next.surveys[s].ballot, next.surveys[s].last);
                }
            });
        }
        for leader in state.nodes.iter().filter(|_| node.recovering && found.boot.is_none()) {
            let Some(log) = state.ballots[leader.running as usize].log else { continue };
            step(&|next| {
                next.ballots[leader.running as usize].log = Some(log.with(leader.running));
                next.surveys[s].boot = Some(log.with(leader.running).position());
            });
        }
        if let Some(boot) = found.boot.filter(|boot| state.can_commit(*boot)) {
            step(&|next| take_floor(next, boot.0, boot));
        }
    }
}

/// Visits the state that a change leads to.
trait Step<const N: usize>: FnMut(&dyn Fn(&mut State<N>)) {}

impl<const N: usize, F: FnMut(&dyn Fn(&mut State<N>))> Step<N> for F {}

fn explore<const N: usize>(rule: Rule, ballots: u8, restarts: u8) -> Result<usize, &'static str> {
    let outcome = Model::<N> { rule, ballots, restarts }.check();
    println!("{rule:?}, {N} nodes, {ballots} ballots, {restarts} restarts: {outcome:?}");
    outcome
}

#[test]
fn recovery_keeps_one_history_on_three_nodes() {
    explore::<3>(Rule::AsBuilt, 2, 1).unwrap();
    explore::<3>(Rule::AsBuilt, 1, 3).unwrap();
}

#[test]
fn recovery_keeps_one_history_on_five_nodes() {
    explore::<5>(Rule::AsBuilt, 2, 1).unwrap();
    explore::<5>(Rule::AsBuilt, 1, 2).unwrap();
}

#[test]
fn every_simpler_rule_breaks_a_promise() {
    explore::<3>(Rule::TrustTheDisk, 1, 1).unwrap_err();
    explore::<3>(Rule::NoBallotInTheFloor, 1, 1).unwrap_err();
    explore::<5>(Rule::AskAllButOne, 1, 1).unwrap_err();
    explore::<5>(Rule::OneRound, 1, 2).unwrap_err();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn recovery_keeps_one_history_with_more_faults() {
    explore::<3>(Rule::AsBuilt, 2, 2).unwrap();
    explore::<3>(Rule::AsBuilt, 3, 1).unwrap();
}
