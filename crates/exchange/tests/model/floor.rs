//! Explores every interleaving of a small model of Raft with the recovery of `consensus/floor.rs`.
//!
//! Requests stay deliverable for ever, and so do the votes and acknowledgements of a node's earlier
//! runs. A leader may replicate an entry that its own disk lacks. A node may restart with any older log
//! and vote, as long as only a minority has not caught up from such a loss. One member may be
//! replaced through a joint membership, by a node that is already known to all as a learner. The model allows more than the
//! code does: a leader may write after its own removal, and send a learner what its own disk lacks.
//!
//! A leader may hand over to any node, which then campaigns at once, however late the request comes.
//!
//! In a survey all but one answer at the same instant, and the last at any later one. Spreading the
//! others out would only raise the floor or, with a restart, void the survey.

use rustc_hash::FxHashSet;

use super::roles::{AFTER, Role};
use super::state::{Ballot, Node, State, Survey};

/// What a starting node does. All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    TrustTheDisk,
    NoBallotInTheFloor,
    AskAllButOne,
    OneRound,
    /// Asks only the voters of the newest membership that it hears of.
    AskVoters,
    /// Leaves out a replaced member even if it wrote the newest entry.
    SkipTheOldLeader,
    /// A node that is handed the lead campaigns whatever its floor, as openraft would.
    TakeOverBelowTheFloor,
}

struct Model<const N: usize> {
    rule: Rule,
    ballots: u8,
    restarts: u8,
    /// Whether one of the nodes is to replace another.
    replaces: bool,
}

impl<const N: usize> Model<N> {
    /// The number of states, or the broken promise.
    fn check(&self) -> Result<usize, &'static str> {
        let (ballots, surveys, committed) = Default::default();
        let first = State { nodes: [Node::default(); N], ballots, surveys, surveys_used: 0, committed };
        let mut unexplored = match self.replaces {
            true => vec![first.before_a_replacement(0), first.before_a_replacement(N - 2)],
            false => vec![first],
        };
        let mut seen = FxHashSet::from_iter(unexplored.iter().copied());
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
                (1..=self.ballots).try_for_each(|ballot| self.raft(&state, i, ballot, &mut step))?;
                self.restart(&state, i, &mut step);
                self.recover(&state, i, &mut step);
            }
        }
        Ok(seen.len())
    }

    /// What node `i` can do about `ballot`.
    fn raft(
        &self,
        state: &State<N>,
        i: usize,
        ballot: u8,
        step: &mut impl Step<N>,
    ) -> Result<(), &'static str> {
        let (node, b, bit) = (state.nodes[i], ballot as usize, 1 << ballot);
        let Ballot { proposed, log } = state.ballots[b];
        if node.recovering || node.ballot > ballot {
            return Ok(());
        }
        if node.ballot < ballot && node.started & bit != 0 && log.is_some() {
            return Err("a node could lead twice under one ballot");
        }
        let own = state.log_of(&node);
        let is_handed_the_lead = state.ballots[..b].iter().any(|earlier| earlier.log.is_some());
        let may_campaign =
            own.position() >= node.floor || is_handed_the_lead && self.rule == Rule::TakeOverBelowTheFloor;
        if proposed.is_none() && may_campaign && node.role.votes_in(own.members()) {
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
        if node.running == ballot
            && log.is_none()
            && state.majority(proposed.members(), |voter| voter.voted & bit != 0)
        {
            step(&|next| {
                next.ballots[b].log = Some(proposed.with(ballot));
                next.nodes.iter_mut().for_each(|voter| voter.voted &= !bit);
            });
        }
        let Some(log) = log else { return Ok(()) };
        let is_settled = log.holds(state.committed) && log.members() == state.committed.members();
        if self.replaces && node.running == ballot && is_settled && log.members() < AFTER {
            step(&|next| {
                next.ballots[b].log = Some(log.with_next_members(ballot));
            });
        }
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
        let may_lose = node.lossy
            || state.nodes.iter().filter(|node| node.lossy).count() < (N - usize::from(self.replaces)) / 2;
        // An old disk has the lowest ballot that its log allows, as a higher one would only refuse more.
        let old = (0..=node.disk.len()).filter(|_| may_lose).map(|length| node.disk.prefix(length));
        for (ballot, disk) in old.map(|disk| (disk.position().0, disk)).chain([(node.ballot, node.disk)]) {
            let loses = (ballot, disk) != (node.ballot, node.disk);
            let restart = |next: &mut State<N>| {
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
            };
            step(&restart);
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
            let (log, found) = (state.log_of(&state.nodes[other]), &mut next.surveys[s]);
            found.ballot = found.ballot.max(state.nodes[other].ballot);
            if log.position() > found.last {
                (found.last, found.members) = (log.position(), log.members());
            }
            next.nodes[other].answered |= bit;
        };
        let is_enough = |found: Survey| {
            let own = state.log_of(&node);
            let (last, members) = (own.position(), own.members()).max((found.last, found.members));
            let wrote_last =
                |role| state.nodes.iter().any(|it| it.role == role && it.started & 1 << last.0 != 0);
            found.skipped.is_none_or(|role| {
                !role.votes_in(members) && (self.rule != Rule::AsBuilt || !wrote_last(role))
            })
        };
        let silent = || (0..N).filter(|&other| other != i && state.nodes[other].answered & bit == 0);
        for late in silent() {
            step(&|next| {
                silent().filter(|&other| other != late).for_each(|other| hear(next, other));
                if silent().count() == 1 {
                    if self.rule != Rule::AskAllButOne {
                        hear(next, late);
                    }
                    match is_enough(next.surveys[s]) {
                        true => take_floor(next, next.surveys[s].ballot, next.surveys[s].last),
                        false => next.forget_answers(survey),
                    }
                }
            });
            let role = state.nodes[late].role;
            let may_skip = match self.rule {
                Rule::AskVoters => role != Role::Stays,
                // A snapshot in the first round shows that its removal was committed before any of these answers.
                _ => role == Role::Leaves && state.committed.members() == AFTER,
            };
            if may_skip && silent().count() == N - 1 {
                step(&|next| {
                    next.nodes[late].answered |= bit;
                    next.surveys[s].skipped = Some(role);
                });
            }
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
    // An even number is an odd one and a replacement.
    let outcome = Model::<N> { rule, ballots, restarts, replaces: N.is_multiple_of(2) }.check();
    println!("{rule:?}, {N} nodes, {ballots} ballots, {restarts} restarts: {outcome:?}");
    outcome
}

#[test]
fn recovery_keeps_one_history_on_three_nodes() {
    explore::<3>(Rule::AsBuilt, 2, 1).unwrap();
    explore::<3>(Rule::AsBuilt, 1, 3).unwrap();
}

#[test]
#[ignore = "long"]
fn recovery_keeps_one_history_on_five_nodes() {
    explore::<5>(Rule::AsBuilt, 2, 1).unwrap();
    explore::<5>(Rule::AsBuilt, 1, 2).unwrap();
}

#[test]
#[ignore = "long"]
fn recovery_keeps_one_history_while_a_member_is_replaced() {
    explore::<4>(Rule::AsBuilt, 1, 1).unwrap();
    explore::<4>(Rule::AskVoters, 2, 1).unwrap_err();
    explore::<4>(Rule::SkipTheOldLeader, 1, 2).unwrap_err();
}

#[test]
#[ignore = "long"]
fn every_simpler_rule_breaks_a_promise() {
    explore::<3>(Rule::TrustTheDisk, 1, 1).unwrap_err();
    explore::<3>(Rule::NoBallotInTheFloor, 1, 1).unwrap_err();
    explore::<5>(Rule::AskAllButOne, 1, 1).unwrap_err();
    explore::<5>(Rule::OneRound, 1, 2).unwrap_err();
    explore::<3>(Rule::TakeOverBelowTheFloor, 2, 1).unwrap_err();
}

#[test]
#[ignore = "takes a minute"]
fn recovery_keeps_one_history_with_more_faults() {
    explore::<3>(Rule::AsBuilt, 2, 2).unwrap();
    explore::<3>(Rule::AsBuilt, 3, 1).unwrap();
}

#[test]
#[ignore = "takes many minutes and 18 GB"]
fn recovery_keeps_one_history_with_more_faults_while_a_member_is_replaced() {
    explore::<4>(Rule::AsBuilt, 2, 1).unwrap();
    explore::<4>(Rule::AsBuilt, 1, 2).unwrap();
}
