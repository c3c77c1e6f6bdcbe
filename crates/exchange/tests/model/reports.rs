//! Which reports of heads a leader may count (`agreement.rs`), when logs can be lost.
//!
//! `heads` takes one committed log as given. Here three members have one each, of one epoch, which each leader would
//! seal with other trades. Any member may lose its disk at any moment, and then has the floor of all. A leader knows of
//! no successor until that one reaches it, and reports stand until they are asked anew.

use rustc_hash::FxHashSet;

const TERMS: u8 = 3;
const LOSSES: u8 = 3;

const STUCK: &str = "a log records a head that cannot be built from it";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    /// A new leader counts the reports that it already has.
    KeepOldReports,
    /// A report counts whomever its sender follows.
    CountAnyFollower,
    /// The same, but a leader records only an epoch for which it has proposed a `Seal`.
    CountAfterOwnSeal,
}

/// Logs compare as in Raft.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    /// The term of its last entry.
    term: u8,
    /// The term that sealed the epoch, which stands for its head.
    seal: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    log: Log,
    floor: Log,
    /// A term, and its leader.
    ballot: (u8, usize),
    leads: bool,
    built: Option<u8>,
    /// The last report from each member that counts.
    reports: [Option<u8>; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 3],
    terms: u8,
    losses: u8,
}

impl State {
    fn change(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn lose_disk(&mut self, i: usize) {
        self.nodes[i] = Node::default();
        let highest = self.nodes.iter().map(|node| node.log).max().unwrap();
        self.nodes[i].floor = highest;
        self.nodes[i].ballot = self.nodes.iter().map(|node| node.ballot).max().unwrap();
        // A floor whose holder has lost it is surveyed again.
        self.nodes.iter_mut().for_each(|node| node.floor = node.floor.min(highest));
        self.losses += 1;
    }

    fn elect(&mut self, rule: Rule, i: usize, voter: usize) {
        self.terms += 1;
        (self.nodes[voter].ballot, self.nodes[voter].leads) = ((self.terms, i), false);
        let leader = &mut self.nodes[i];
        (leader.ballot, leader.leads, leader.log.term) = ((self.terms, i), true, self.terms);
        if rule != Rule::KeepOldReports {
            leader.reports = [None; 3];
        }
    }

    /// Two copies commit the leader's log, and both nodes apply it.
    fn replicate(&mut self, i: usize, follower: usize) {
        let Node { log, ballot, .. } = self.nodes[i];
        self.nodes[i].built = log.seal;
        self.nodes[follower] = Node { log, ballot, leads: false, built: log.seal, ..self.nodes[follower] };
    }
}

/// Whether leader `i` would record a head.
fn records(rule: Rule, node: &Node, i: usize) -> Result<bool, &'static str> {
    let mut heads = node.reports;
    heads[i] = node.built;
    let agreed =
        heads.into_iter().flatten().find(|head| heads.iter().filter(|it| **it == Some(*head)).count() > 1);
    match agreed.filter(|_| rule != Rule::CountAfterOwnSeal || node.log.seal.is_some()) {
        Some(head) if Some(head) != node.log.seal => Err(STUCK),
        agreed => Ok(agreed.is_some()),
    }
}

fn explore(rule: Rule) -> Result<(), &'static str> {
    let (mut seen, mut next, mut has_recorded) = (FxHashSet::default(), vec![State::default()], false);
    while let Some(state) = next.pop() {
        if !seen.insert(state) {
            continue;
        }
        for (i, node) in state.nodes.iter().enumerate() {
            if state.losses < LOSSES {
                next.push(state.change(|it| it.lose_disk(i)));
            }
            if node.leads {
                has_recorded |= records(rule, node, i)? && state.losses == LOSSES;
                next.push(state.change(|it| _ = it.nodes[i].log.seal.get_or_insert(node.ballot.0)));
            }
            for (j, other) in state.nodes.iter().enumerate().filter(|(j, _)| *j != i) {
                if state.terms < TERMS && node.log >= other.log.max(other.floor).max(node.floor) {
                    next.push(state.change(|it| it.elect(rule, i, j)));
                }
                if node.leads && node.ballot >= other.ballot {
                    next.push(state.change(|it| it.replicate(i, j)));
                }
                let counts = other.ballot.1 == i || ![Rule::AsBuilt, Rule::KeepOldReports].contains(&rule);
                next.push(state.change(|it| it.nodes[i].reports[j] = other.built.filter(|_| counts)));
            }
        }
    }
    assert!(has_recorded, "the model never records a head after its losses");
    println!("{rule:?}: {} states", seen.len());
    Ok(())
}

#[test]
fn a_leader_records_only_heads_that_its_own_log_leads_to() {
    explore(Rule::AsBuilt).unwrap();
    for rule in [Rule::KeepOldReports, Rule::CountAnyFollower, Rule::CountAfterOwnSeal] {
        assert_eq!(explore(rule), Err(STUCK), "{rule:?}");
    }
}
