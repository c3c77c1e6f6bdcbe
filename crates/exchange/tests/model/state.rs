//! The state of the floor's model, and what follows from it.

use super::roles::{Members, Role, majority};

const MAX_BALLOTS: usize = 3;
const MAX_SURVEYS: usize = 3;

/// Entries of four bits: the membership from there on, and the ballot that wrote it. The last entry is lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u32);

/// A log's last ballot and its length, which is how Raft compares logs.
pub type Position = (u8, u8);

impl Log {
    pub fn len(self) -> u8 {
        (32 - self.0.leading_zeros()).div_ceil(4) as u8
    }
    pub fn with(self, ballot: u8) -> Self {
        Self(self.0 << 4 | self.0 & 12 | u32::from(ballot))
    }
    pub fn with_next_members(self, ballot: u8) -> Self {
        Self(self.with(ballot).0 + 4)
    }
    pub fn members(self) -> Members {
        self.0 as u8 >> 2 & 3
    }
    pub fn prefix(self, length: u8) -> Self {
        Self(self.0 >> (4 * self.len().saturating_sub(length)))
    }
    pub fn holds(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }
    pub fn position(self) -> Position {
        (self.0 as u8 & 3, self.len())
    }
}

/// Nodes have no names, so states that differ by a renaming are one state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub role: Role,
    pub ballot: u8,
    pub disk: Log,
    pub floor: Position,
    /// The ballot that this run campaigns or leads under, or 0.
    pub running: u8,
    pub recovering: bool,
    pub survey: Option<u8>,
    pub lossy: bool,
    // What others know of this node, which outlives its disk. Sets are bit masks.
    pub started: u8,
    pub voted: u8,
    pub acknowledged: [u8; MAX_BALLOTS + 1],
    pub answered: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ballot {
    /// Its candidate's log, once there is one.
    pub proposed: Option<Log>,
    /// Its leader's log, once elected.
    pub log: Option<Log>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Survey {
    pub ballot: u8,
    pub last: Position,
    /// Where a leader put the boot id.
    pub boot: Option<Position>,
    /// The membership at `last`.
    pub members: Members,
    /// A node that is left out. The rule decides at the end whether that will do.
    pub skipped: Option<Role>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    pub nodes: [Node; N],
    pub ballots: [Ballot; MAX_BALLOTS + 1],
    pub surveys: [Survey; MAX_SURVEYS],
    pub surveys_used: u8,
    pub committed: Log,
}

impl<const N: usize> State<N> {
    pub fn majority(&self, members: Members, test: impl Fn(&Node) -> bool) -> bool {
        majority(members, self.nodes.iter().map(|node| (node.role, test(node))))
    }

    /// The last node is to replace the one before it. All hold the first entry of `leader`, as they must for that.
    pub fn before_a_replacement(mut self, leader: usize) -> Self {
        let log = Log::default().with(1);
        self.nodes = [Node { ballot: 1, disk: log, acknowledged: [0, 1, 0, 0], ..Node::default() }; N];
        (self.nodes[N - 2].role, self.nodes[N - 1].role) = (Role::Leaves, Role::Joins);
        (self.nodes[leader].running, self.nodes[leader].started) = (1, 1 << 1);
        (self.ballots[1], self.committed) = (Ballot { proposed: Some(Log::default()), log: Some(log) }, log);
        self.normalise();
        self
    }

    /// The log in a node's memory.
    pub fn log_of(&self, node: &Node) -> Log {
        self.ballots[node.running as usize].log.unwrap_or(node.disk)
    }

    pub fn can_commit(&self, (ballot, length): Position) -> bool {
        let members = self.ballots[ballot as usize].log.unwrap_or_default().members();
        self.nodes.iter().any(|node| node.running == ballot)
            && self.majority(members, |node| node.acknowledged[ballot as usize] >= length)
    }

    /// Whether one more ballot could elect a node that lacks a committed entry.
    pub fn could_forget(&self) -> bool {
        let supports = |voter: &Node, log: Log| {
            !voter.recovering && log.position() >= self.log_of(voter).position().max(voter.floor)
        };
        self.nodes.iter().any(|candidate| {
            let log = self.log_of(candidate);
            !log.holds(self.committed)
                && candidate.role.votes_in(log.members())
                && supports(candidate, log)
                && self.majority(log.members(), |voter| supports(voter, log))
        })
    }

    pub fn adopt(&mut self, i: usize, ballot: u8) {
        if ballot > self.nodes[i].ballot {
            // Saving the vote waits for the entries before it.
            let disk = self.log_of(&self.nodes[i]);
            self.nodes[i] = Node { ballot, disk, running: 0, ..self.nodes[i] };
        }
    }

    pub fn forget_answers(&mut self, survey: u8) {
        self.nodes.iter_mut().for_each(|node| node.answered &= !(1 << survey));
        self.surveys[survey as usize] =
            Survey { boot: self.surveys[survey as usize].boot, ..Survey::default() };
    }

    pub fn end_survey(&mut self, i: usize) {
        if let Some(survey) = self.nodes[i].survey.take() {
            self.forget_answers(survey);
            self.surveys[survey as usize].boot = None;
        }
    }

    /// Drops what can no longer matter, and sorts the nodes.
    pub fn normalise(&mut self) {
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

    pub fn start_survey(&mut self, i: usize) {
        self.end_survey(i);
        self.nodes[i].survey = Some(self.surveys_used);
        self.surveys_used += 1;
    }
}
