//! Where a cold start begins its stint (`Restart` and `Resume` in `stops.rs`), when members' logs differ.
//!
//! `stints` takes the log as one. Here three members have one each, of one epoch, which each leader would close with other
//! trades. Images of all are taken at one moment, and a member may restart from its disk or from its image. A leader knows
//! of no successor or restart until it is told. No relay shows anything, and only a vouch passes over a silent member.

use rustc_hash::FxHashSet;

const STINTS: u8 = 2;

const MIXED: &str = "one stint signs the epoch two ways";
const TWICE: &str = "the epoch has two heads, although no disk was rolled back";

/// Whether a closed epoch keeps its stint. All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    KeepIfTheLeaderRestarted,
    KeepBesideSilence,
}

/// Logs compare as in Raft.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    term: u8,
    /// The entries of that term.
    entries: u8,
    /// The term and the leader that closed the epoch, which stand for its trades.
    seal: Option<(u8, u8)>,
    stint: u8,
    is_recorded: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    log: Log,
    ballot: u8,
    leads: bool,
    floor: Option<(u8, u8)>,
    is_proven: bool,
    began_with_seal_of: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 3],
    images: Option<[(Log, u8); 3]>,
    /// The trades that each stint has signed.
    signed: [Option<(u8, u8)>; STINTS as usize + 1],
    terms: u8,
    stints: u8,
    restarts: u8,
    has_rolled_back: bool,
}

struct Model {
    rule: Rule,
    terms: u8,
    restarts: u8,
    vouches: bool,
}

impl Node {
    fn supports(&self, log: Log) -> bool {
        log >= self.log && Some((log.term, log.entries)) >= self.floor
    }
}

impl State {
    fn change(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn restart(&mut self, i: usize, (log, ballot): (Log, u8)) {
        let began_with_seal_of =
            log.seal.map(|(term, _)| term).filter(|term| [log.term, ballot] == [*term; 2]);
        self.has_rolled_back |= (log, ballot) != (self.nodes[i].log, self.nodes[i].ballot);
        self.nodes[i] = Node { log, ballot, began_with_seal_of, ..Node::default() };
    }

    /// A vouch is at least right that the `silent` member has stopped.
    fn survey(&mut self, i: usize, silent: Option<usize>) {
        if let Some(stopped) = silent.map(|k| &mut self.nodes[k]) {
            (stopped.leads, stopped.floor, stopped.is_proven) = (false, None, false);
        }
        let heard = Vec::from_iter((0..3).filter(|k| Some(*k) != silent).map(|k| self.nodes[k]));
        self.nodes[i].ballot = heard.iter().map(|it| it.ballot).max().unwrap();
        self.nodes[i].floor = heard.iter().map(|it| (it.log.term, it.log.entries)).max();
    }

    fn elect(&mut self, i: usize, voter: usize) {
        self.terms += 1;
        (self.nodes[voter].ballot, self.nodes[voter].leads) = (self.terms, false);
        let leader = &mut self.nodes[i];
        (leader.ballot, leader.leads, leader.log.term, leader.log.entries) =
            (self.terms, true, self.terms, 0);
    }

    fn write(&mut self, i: usize, entry: impl FnOnce(&mut Log)) {
        entry(&mut self.nodes[i].log);
        self.nodes[i].log.entries += 1;
    }

    /// Two copies commit the leader's log, and a recorded head is signed at once.
    fn replicate(mut self, i: usize, follower: usize) -> Result<Self, &'static str> {
        let Node { log, ballot, .. } = self.nodes[i];
        self.nodes[follower] = Node { log, ballot, leads: false, ..self.nodes[follower] };
        if let Some(seal) = log.seal.filter(|_| log.is_recorded)
            && *self.signed[usize::from(log.stint)].get_or_insert(seal) != seal
        {
            return Err(MIXED);
        }
        (self.has_rolled_back || self.signed.iter().flatten().count() < 2).then_some(self).ok_or(TWICE)
    }
}

impl Model {
    /// Leader `i` and `j` have one log, and have heard the witnesses.
    fn start_from_cold(&self, state: &mut State, [i, j]: [usize; 2], is_third_silent: bool) {
        let keeps = state.nodes[i].log.seal.is_some_and(|(term, writer)| {
            let answers = |k: usize| k == i || k == j || !is_third_silent;
            let had = |k: &usize| {
                *k == usize::from(writer) || answers(*k) && state.nodes[*k].began_with_seal_of == Some(term)
            };
            let majority_had = (0..3).filter(had).count() > 1;
            match self.rule {
                Rule::AsBuilt => is_third_silent && majority_had,
                Rule::KeepIfTheLeaderRestarted => !state.nodes[i].is_proven,
                Rule::KeepBesideSilence => is_third_silent,
            }
        });
        state.stints += 1;
        let stint = state.stints;
        state.write(i, |log| log.stint = if keeps || log.is_recorded { log.stint } else { stint });
        state.nodes[j].log = state.nodes[i].log;
        [i, j].into_iter().for_each(|k| state.nodes[k].is_proven = true);
    }

    fn explore(&self) -> Result<(), &'static str> {
        let running = Node { floor: Some((0, 0)), is_proven: true, ..Node::default() };
        let first = State { nodes: [running; 3], ..State::default() }.change(|it| it.elect(0, 1));
        let (mut seen, mut next) = (FxHashSet::default(), vec![first]);
        while let Some(mut state) = next.pop() {
            state
                .nodes
                .iter_mut()
                .filter(|it| it.supports(it.log))
                .for_each(|it| it.floor = it.floor.and(Some((0, 0))));

            if state.stints > STINTS || !seen.insert(state) {
                continue;
            }
            let disks = state.nodes.map(|node| (node.log, node.ballot));
            if state.restarts == 0 {
                next.push(State { images: state.images.or(Some(disks)), ..state });
            }
            for (i, node) in state.nodes.iter().enumerate() {
                for disks in
                    state.images.into_iter().chain([disks]).filter(|_| state.restarts < self.restarts)
                {
                    next.push(state.change(|it| {
                        it.restart(i, disks[i]);
                        it.restarts += 1;
                        it.images.take_if(|_| it.restarts == self.restarts);
                    }));
                }
                if node.floor.is_none() || !node.supports(node.log) {
                    next.push(state.change(|it| it.survey(i, None)));
                }
                if node.floor.is_none() {
                    let others = (0..3).filter(|other| self.vouches && *other != i);
                    next.extend(others.map(|silent| state.change(|it| it.survey(i, Some(silent)))));
                    continue;
                }
                if node.leads && node.is_proven && node.log.seal.is_none() {
                    next.push(state.change(|it| it.write(i, |log| log.seal = Some((node.ballot, i as u8)))));
                }
                for (j, other) in
                    state.nodes.iter().enumerate().filter(|(j, it)| *j != i && it.floor.is_some())
                {
                    if state.terms < self.terms && node.supports(node.log) && other.supports(node.log) {
                        next.push(state.change(|it| it.elect(i, j)));
                    }
                    if !node.leads || node.ballot < other.ballot {
                        continue;
                    } else if node.log != other.log {
                        next.push(state.replicate(i, j)?);
                    } else if !node.is_proven || !other.is_proven {
                        for is_silent in [false, self.vouches] {
                            next.push(state.change(|it| self.start_from_cold(it, [i, j], is_silent)));
                        }
                    } else if node.log.seal.is_some() && !node.log.is_recorded {
                        next.push(state.change(|it| it.write(i, |log| log.is_recorded = true)));
                    }
                }
            }
        }
        println!("{:?}, {} restarts: {} states", self.rule, self.restarts, seen.len());
        Ok(())
    }
}

fn explore(rule: Rule, terms: u8, restarts: u8, vouches: bool) -> Result<(), &'static str> {
    Model { rule, terms, restarts, vouches }.explore()
}

#[test]
fn a_cold_start_marks_every_epoch_that_another_history_may_have_closed_otherwise() {
    explore(Rule::AsBuilt, 2, 2, false).and(explore(Rule::AsBuilt, 2, 1, true)).unwrap();
    assert_eq!(explore(Rule::KeepBesideSilence, 2, 1, true), Err(MIXED));
}

#[test]
#[ignore = "long"]
fn also_if_a_deposed_leader_is_elected_again() {
    explore(Rule::AsBuilt, 3, 2, false).unwrap();
    assert_eq!(explore(Rule::KeepIfTheLeaderRestarted, 3, 2, false), Err(MIXED));
}

/// See `journal/bugs/deposed-leaders-image-hides-a-branch.md`.
#[test]
#[ignore = "long"]
#[should_panic(expected = "one stint signs the epoch two ways")]
fn known_issue_and_a_false_vouch_then_passes_over_a_silent_member() {
    explore(Rule::AsBuilt, 3, 2, true).unwrap();
}
