//! What a starting node must learn before it takes part in Raft.
//!
//! Raft relies on every node remembering its votes and its entries, and a node cannot tell that its
//! disk is an old copy. So every start finds a [`Floor`] that covers whatever earlier runs of this node
//! may have promised. `docs/exchange-safety.md` has the argument, and `tests/exchange/model` checks it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::Consensus;
use super::network::{Message, ask};
use super::types::{Ballot, LogId};
use crate::member::{Member, Members, NodeId};
use crate::peer::Peer;

/// How long a member has to answer in one round.
pub(super) const ANSWER_TIME: Duration = Duration::from_millis(500);

/// The pause after a round that settled nothing.
const RETRY: Duration = Duration::from_millis(50);

/// A node that was vouched for still gives the others this long to answer.
const VOUCH_GRACE: Duration = Duration::from_secs(3);

/// What a member says about itself, even while it recovers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Standing {
    /// Random, and new at every start.
    pub(super) boot: u64,
    pub(super) ballot: Option<Ballot>,
    pub(super) last: Option<LogId>,
    /// False while it knows that its disk lost something.
    pub(super) whole: bool,
    pub(super) leading: bool,
    pub(super) members: Members,
    /// Where its snapshot ends, and the members there, who are known to be committed.
    pub(super) snapshot: (Option<LogId>, Members),
}

/// The node supports no lower ballot, and votes for no candidate, itself included, whose log ends lower.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Floor {
    pub(super) ballot: Option<Ballot>,
    pub(super) last: Option<LogId>,
}

/// The standings heard in one round, this node's among them.
type Round = BTreeMap<NodeId, Standing>;

/// The membership in the most advanced log.
fn members(round: &Round) -> Option<&Members> {
    let with_history = round.values().filter(|standing| standing.last.is_some());
    with_history.max_by_key(|standing| standing.last).map(|standing| &standing.members)
}

fn highest(round: &Round) -> Floor {
    Floor {
        ballot: round.values().map(|standing| standing.ballot).max().flatten(),
        last: round.values().map(|standing| standing.last).max().flatten(),
    }
}

/// Whoever may lead or campaign on the strength of something that this node has forgotten. While a member is being
/// replaced, those are more than the voters:
///
/// - A learner may have been sent the entry that makes it a voter, which nobody else has kept.
/// - The old member may campaign until its removal is committed, as a snapshot from before this round shows.
/// - If it led, it may commit entries from after its removal until another leader has written.
fn concerned(earlier: &Round, round: &Round, members: &Members) -> BTreeSet<NodeId> {
    let snapshot = earlier.values().map(|standing| &standing.snapshot).max_by_key(|(last, _)| *last);
    let committed = snapshot.into_iter().flat_map(|(_, members)| members.addresses.keys());
    let last_writer = highest(round).last.map(|last| last.leader_id.node_id);
    members.addresses.keys().chain(committed).copied().chain(last_writer).collect()
}

/// The floor that two consecutive rounds establish, or why they do not.
///
/// Every voter must answer: one left out may be the leader, about to commit an entry on the strength
/// of this node's forgotten copy. None may restart between the rounds: that leader could commit and
/// then lose its own disk, all between the answers of a single round.
fn floor(earlier: &Round, round: &Round) -> Result<Floor, String> {
    let members =
        members(round).ok_or("no member that answers has any history, and only `init` starts one")?;
    let concerned = concerned(earlier, round, members);
    let those = |test: &dyn Fn(&NodeId) -> bool| {
        concerned.iter().filter(|id| test(id)).map(|id| format!("exchange-{id}")).collect::<Vec<_>>()
    };
    let silent = those(&|id| !round.contains_key(id));
    if !silent.is_empty() {
        return Err(format!(
            "no answer from {}, which may hold trades that this node acknowledged and no longer has; \
             if that is certainly not so, restart this node with --vouch",
            silent.join(", ")
        ));
    }
    let lost = those(&|id| members.voters.contains(id) && !round[id].whole);
    if lost.len() >= members.majority {
        return Err(format!(
            "the disks of {} are empty or damaged, so acknowledged trades may be lost; restore one, \
             or restart this node with --vouch to go on from what is left",
            lost.join(", ")
        ));
    }
    match those(&|id| earlier.get(id).is_none_or(|before| before.boot != round[id].boot)).is_empty() {
        true => Ok(highest(round)),
        false => Err("asking the other members how far their logs go".into()),
    }
}

/// Asks the members for their standings, round after round.
pub(super) struct Survey<'a> {
    consensus: &'a Consensus,
    peers: BTreeMap<NodeId, Peer>,
    round: Round,
}

impl<'a> Survey<'a> {
    /// `seeds` are the members that the node's configuration names; the others are learnt.
    pub(super) fn new(consensus: &'a Consensus, seeds: &BTreeMap<NodeId, Member>) -> Self {
        let mut peers = BTreeMap::new();
        consensus.meet(&mut peers, seeds);
        Self { consensus, peers, round: Round::new() }
    }

    /// Runs one more round.
    pub(super) async fn next_round(&mut self) -> Result<Floor, String> {
        self.consensus.meet(&mut self.peers, &self.consensus.introduced.lock());
        let answers = join_all(self.peers.iter_mut().map(|(&id, peer)| async move {
            ask(peer, Message::Standing, ANSWER_TIME).await.ok().map(|standing| (id, standing))
        }));
        let mut round: Round = answers.await.into_iter().flatten().collect();
        round.insert(self.consensus.id, self.consensus.standing());
        let snapshots = round.values().map(|standing| &standing.snapshot.1);
        for members in members(&round).into_iter().chain(snapshots) {
            self.consensus.meet(&mut self.peers, &members.addresses);
        }
        let earlier = std::mem::replace(&mut self.round, round);
        floor(&earlier, &self.round)
    }

    /// Finds a floor, however long that takes. Raft must not be running on this node.
    pub(super) async fn first_floor(&mut self, vouched: bool) -> Floor {
        let started = Instant::now();
        self.next_round().await.ok();
        loop {
            let reason = match self.next_round().await {
                Ok(floor) => return floor,
                Err(reason) => reason,
            };
            if let Some(floor) = self.commit_boot().await {
                return floor;
            }
            if vouched && started.elapsed() > VOUCH_GRACE && members(&self.round).is_some() {
                tracing::warn!(reason, "going on only because the operator vouched");
                return highest(&self.round);
            }
            self.consensus.wait_because(Some(reason));
            tokio::time::sleep(RETRY).await;
        }
    }

    /// Has a leader commit this run's boot id. This node takes no entries yet, so a majority without it
    /// then holds an entry that is later than anything its earlier runs voted for or stored.
    async fn commit_boot(&mut self) -> Option<Floor> {
        let leaders = self.round.iter().filter(|(_, standing)| standing.leading);
        let (leader, _) = leaders.max_by_key(|(_, standing)| standing.ballot)?;
        let message = Message::Boot(self.consensus.boot);
        let entry: LogId = ask(self.peers.get_mut(leader)?, message, ANSWER_TIME).await.ok()?;
        Some(Floor { ballot: Some(entry.leader_id), last: Some(entry) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members_of(ids: impl IntoIterator<Item = NodeId>) -> Members {
        let member = Member { address: String::new(), feed: String::new() };
        let addresses: BTreeMap<_, _> = ids.into_iter().map(|id| (id, member.clone())).collect();
        Members { voters: addresses.keys().copied().collect(), majority: 3, addresses }
    }

    /// A round of five members, in which member N's log ends at index N.
    fn round_without(silent: &[NodeId]) -> Round {
        let members = members_of(0..5);
        let standing = |id| {
            let (ballot, last) =
                (Ballot { term: 9 - id, node_id: id }, LogId::new(Ballot { term: 1, node_id: 0 }, id));
            let members = members.clone();
            Standing {
                boot: id,
                ballot: Some(ballot),
                last: Some(last),
                whole: true,
                leading: false,
                snapshot: (None, members.clone()),
                members,
            }
        };
        (0..5).filter(|id| !silent.contains(id)).map(|id| (id, standing(id))).collect()
    }

    #[test]
    fn the_floor_is_the_highest_of_all_answers() {
        let Floor { ballot, last } = floor(&round_without(&[]), &round_without(&[])).unwrap();
        assert_eq!((ballot.unwrap().term, last.unwrap().index), (9, 4));
    }

    #[test]
    fn a_replacement_is_waited_for_at_both_ends() {
        let is_silent = |round: &Round, id| {
            floor(round, round)
                .is_err_and(|reason| reason.starts_with(&format!("no answer from exchange-{id},")))
        };
        let mut round = round_without(&[]);
        round.get_mut(&4).unwrap().members.addresses = members_of(0..6).addresses;
        assert!(is_silent(&round, 5), "the learner");

        let mut round = round_without(&[]);
        round.values_mut().for_each(|standing| standing.snapshot.1 = members_of([0, 1, 2, 3, 7]));
        assert!(is_silent(&round, 7), "the old member, whose removal may not be committed");
        let before = round.clone();
        round.get_mut(&1).unwrap().snapshot = (round[&1].last, members_of(0..5));
        assert!(floor(&before, &round).is_err() && floor(&round, &round).is_ok());

        round.get_mut(&2).unwrap().last = Some(LogId::new(Ballot { term: 2, node_id: 7 }, 9));
        assert!(is_silent(&round, 7), "the old member, which may still lead");
    }

    #[test]
    fn every_voter_must_answer_twice_without_restarting() {
        assert!(floor(&round_without(&[]), &round_without(&[4])).is_err());
        assert!(floor(&round_without(&[4]), &round_without(&[])).is_err());
        let mut restarted = round_without(&[]);
        restarted.get_mut(&4).unwrap().boot += 1;
        assert!(floor(&round_without(&[]), &restarted).is_err());
    }
}
