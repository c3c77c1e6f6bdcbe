//! What a starting node must learn before it takes part in Raft.
//!
//! Raft relies on every node remembering its votes and its entries, and a node cannot tell that its
//! disk is an old copy. So every start finds a [`Floor`] that covers whatever earlier runs of this node
//! may have promised. The crate's README has the argument, and `tests/model` checks it.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture, join_all};
use tokio::sync::watch;

use super::cold_start::{Fence, Fenced};
use super::generation::generation;
use super::local::Consensus;
use super::messages::{ANSWER_TIME, DISK_TIME, Floor, Message, Standing, Surveyed, ask};
use super::successors::is_replaced;
use super::types::{Ballot, LogId};
use crate::member::{Member, Members, NodeId};
use crate::peer::Peer;
use crate::recovery::doubt::Doubt;
use crate::recovery::plan::Plan;
use crate::register::cold::{Answer, holder};

/// The pause after a round that settled nothing.
const RETRY: Duration = Duration::from_millis(50);

/// A member that the operator has given up still has this long to answer.
const GRACE: Duration = Duration::from_secs(3);

/// How long the usual ways to a floor have before each try to start from cold. The others may be electing a leader.
const WARM_TIME: Duration = Duration::from_millis(500);

/// A node that has lost its log gives members that it does not know of this long to introduce themselves.
const INTRODUCTION_TIME: Duration = Duration::from_secs(2);

/// How long a refusal stands. A member closes a replaced node's connections now and then.
const REFUSAL_LIFE: Duration = Duration::from_secs(3);

/// The standings heard in one round, this node's among them.
type Round = BTreeMap<NodeId, Standing>;

/// The membership in the most advanced log.
fn members(round: &Round) -> Option<&Members> {
    let with_history = round.values().filter(|standing| standing.last.is_some());
    with_history.max_by_key(|standing| standing.last).map(|standing| &standing.members)
}

/// An entry proves its writer's ballot, even if every record of the votes for it is lost.
fn highest(round: &Round) -> Floor {
    let last = round.values().map(|standing| standing.last).max().flatten();
    let voted = round.values().map(|standing| standing.ballot).max().flatten();
    Floor { ballot: voted.max(last.map(|last| last.leader_id)), last }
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

/// Those of the `replaced` nodes that the other nodes' logs no longer concern. Their machines may have gone on with another
/// history, so nothing that they say counts.
fn outsiders(earlier: &Round, round: &Round, replaced: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let mut others = round.clone();
    others.retain(|id, _| !replaced.contains(id));
    &replaced - &members(&others).map(|members| concerned(earlier, &others, members)).unwrap_or_default()
}

fn no_answer(from: &str) -> String {
    format!(
        "no answer from {from}, which may hold trades that this node acknowledged and no longer has. Start it, or \
         go on by `tickproof recover --without ADDRESS`"
    )
}

fn too_few(round: &Round, members: &Members) -> String {
    let silent =
        members.addresses.iter().filter(|(id, _)| members.voters.contains(id) && !round.contains_key(id));
    let silent = Vec::from_iter(silent.map(|(id, member)| format!("exchange-{id} at {}", member.address)));
    format!(
        "even in a recovery a majority of this log's members must run, and there is no answer from {}. If they were \
         replaced since a backup, start most of the present members and a witness that knows of them; or restore the \
         old ones too, with their own node.toml and at those addresses",
        silent.join(", ")
    )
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
        return Err(no_answer(&silent.join(", ")));
    }
    let lost = those(&|id| members.voters.contains(id) && !round[id].whole);
    if lost.len() >= members.beyond_faults() {
        return Err(format!(
            "the disks of {} are empty or damaged, so acknowledged trades may be lost; restore one, \
             or run `tickproof recover` to go on from what is left",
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
    plan: watch::Receiver<Option<Arc<Plan>>>,
    started: Instant,
    peers: BTreeMap<NodeId, Peer>,
    round: Round,
    /// Whether the others said in it that they are in doubt.
    doubts: BTreeMap<NodeId, bool>,
    /// Those that said in it that they lead a majority, or hear a leader.
    in_touch: BTreeSet<NodeId>,
    /// When each node last refused this one for having been replaced.
    refusals: BTreeMap<NodeId, Instant>,
    /// Where each node's log last ended. One that only its own log names is not forgotten for missing a round.
    shown: BTreeMap<NodeId, Option<LogId>>,
    /// The members to go on with, if the last floor was found without a majority of the log's own.
    pub(super) successors: Option<(LogId, Members)>,
    /// Whether the last floor came from a boot id, and so covers this node's promises whatever disks were lost.
    pub(super) is_exact: bool,
    /// Whether it is that of a start from cold.
    pub(super) is_cold: bool,
    /// Whether it rests on the operator's word alone.
    pub(super) is_forced: bool,
    /// Whether this node is in doubt and has started no generation. Only its floor then keeps the places of lost entries
    /// from being used again, so no later survey may lower it.
    pub(super) is_binding: bool,
    /// Who has left for good, by each node's last answer.
    replaced: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl<'a> Survey<'a> {
    /// `seeds` are the members that the node's configuration names; the others are learnt.
    pub(super) fn new(
        consensus: &'a Consensus,
        seeds: &BTreeMap<NodeId, Member>,
        plan: watch::Receiver<Option<Arc<Plan>>>,
    ) -> Self {
        let mut peers = BTreeMap::new();
        consensus.meet(&mut peers, seeds);
        let (round, doubts, refusals, shown, in_touch, successors) = Default::default();
        Self {
            consensus,
            plan,
            started: Instant::now(),
            peers,
            round,
            doubts,
            refusals,
            shown,
            in_touch,
            successors,
            is_exact: false,
            is_cold: false,
            is_forced: false,
            is_binding: false,
            replaced: BTreeMap::new(),
        }
    }

    /// Runs one more round.
    pub(super) async fn next_round(&mut self) -> Result<Floor, String> {
        self.consensus.meet(&mut self.peers, &self.consensus.introduced.lock());
        if let Some(later) = self.later_members() {
            self.consensus.meet(&mut self.peers, &later.addresses);
        }
        let answers = join_all(self.peers.iter_mut().map(|(&id, peer)| async move {
            (id, ask::<Surveyed>(peer, Message::Standing, ANSWER_TIME).await)
        }));
        let (answers, mut round) = (answers.await, Round::new());
        self.doubts.clear();
        self.in_touch.clear();
        self.refusals.retain(|_, at| at.elapsed() <= REFUSAL_LIFE);
        for (id, answer) in answers {
            if answer.as_ref().is_err_and(is_replaced) {
                self.refusals.insert(id, Instant::now());
            }
            let Ok(Surveyed { standing, is_in_doubt, is_in_touch, replaced }) = answer else {
                continue;
            };
            self.replaced.insert(id, replaced);
            self.doubts.insert(id, is_in_doubt);
            self.in_touch.extend(is_in_touch.then_some(id));
            self.consensus.note_own_log(id, &standing);
            round.insert(id, standing);
        }
        round.insert(self.consensus.id, self.consensus.standing());
        for id in outsiders(&self.round, &round, self.replaced()) {
            round.remove(&id);
            self.forget(id);
        }
        let snapshots = round.values().map(|standing| &standing.snapshot.1);
        for members in members(&round).into_iter().chain(snapshots) {
            self.consensus.meet(&mut self.peers, &members.addresses);
        }
        self.shown.extend(round.iter().map(|(id, standing)| (*id, standing.last)));
        let earlier = std::mem::replace(&mut self.round, round);
        if let Some(id) = self.refusals.keys().next() {
            return Err(format!(
                "exchange-{id} runs with a log in which this node has been replaced, so stop this one. After a restore, \
                 restore the present members beside exchange-{id}; or stop that too, to give up its log"
            ));
        }
        let later = self.later_members().unwrap_or_default().addresses;
        let is_heard = |id: NodeId| self.round.contains_key(&id) || self.consensus.has_shown_no_log(id);
        if let Some((id, member)) = later.iter().find(|(id, _)| !is_heard(**id)) {
            return Err(no_answer(&format!("exchange-{id}, at {}", member.address)));
        }
        let floor = floor(&earlier, &self.round)?;
        match self.shown.iter().find(|(_, last)| **last > floor.last) {
            Some((id, _)) => Err(no_answer(&format!("exchange-{id}"))),
            None => Ok(floor),
        }
    }

    /// The other nodes that have left for good, by this node's snapshot or the word of any node that has not left by that.
    fn replaced(&self) -> BTreeSet<NodeId> {
        let own = self.consensus.snapshots.replaced();
        let told = self.replaced.iter().filter(|(by, _)| !own.contains(by)).flat_map(|(_, ids)| ids);
        told.chain(&own).copied().filter(|id| *id != self.consensus.id).collect()
    }

    /// Drops all that a node has said.
    fn forget(&mut self, id: NodeId) {
        self.round.remove(&id);
        self.doubts.remove(&id);
        self.refusals.remove(&id);
        self.shown.remove(&id);
        self.in_touch.remove(&id);
        self.replaced.remove(&id);
    }

    /// The members as of an entry that is later than every log in the last round, if a witness or the operator has shown one.
    fn later_members(&self) -> Option<Members> {
        Some(self.consensus.members_after(highest(&self.round).last)?.1)
    }

    /// Those, if they can take the place of `members` on the operator's word: this node is one, a majority has answered,
    /// and nobody has more of the log than this node.
    fn ready_successors(&self, members: &Members) -> Option<(LogId, Members)> {
        let (id, (named_at, later)) =
            (self.consensus.id, self.consensus.members_after(highest(&self.round).last)?);
        let is_ready = later.voters.contains(&id)
            && members.sets.iter().all(|set| set.len() == later.voters.len())
            && later.is_majority(|id| self.round.contains_key(&id))
            && self.round.get(&id).is_some_and(|own| own.whole && own.last == highest(&self.round).last);
        is_ready.then_some((named_at, later))
    }

    /// Whether none of the newest generation has said that it is in doubt.
    pub(super) fn newest_is_cleared(&self) -> bool {
        let newest = generation(highest(&self.round).last);
        self.doubts.iter().all(|(id, is_in_doubt)| !is_in_doubt || generation(self.round[id].last) < newest)
    }

    /// Whether a majority without this node has said that it is not, and has its logs. Those hold all that was committed.
    pub(super) fn majority_is_sound(&self) -> bool {
        let has_log = |standing: &Standing| standing.whole && standing.last.is_some();
        let is_sound = |id| self.doubts.get(&id) == Some(&false) && has_log(&self.round[&id]);
        members(&self.round).is_some_and(|members| members.is_majority(is_sound))
    }

    /// Whether a recovery is under way that goes on without every member that is silent.
    fn spares_the_silent(&self) -> bool {
        let is_heard = |id: NodeId| self.round.contains_key(&id) || self.consensus.has_shown_no_log(id);
        let spares = |plan: &Arc<Plan>| {
            self.peers.values().all(|it| is_heard(it.id) || plan.spares(it.id, &it.address))
        };
        self.refusals.is_empty() && self.plan.borrow().as_ref().is_some_and(spares)
    }

    /// Finds a floor, however long that takes. Raft must not be running on this node.
    pub(super) async fn find_floor(&mut self, doubt: &Doubt) -> Floor {
        let (started, mut spared_since, mut tried_at, mut obstacle) =
            (self.started, None, self.started, None);
        (self.successors, self.is_exact, self.is_cold, self.is_forced) = (None, false, false, false);
        self.consensus.has_sound_floor.store(false, Ordering::SeqCst);
        self.next_round().await.ok();
        // A boot id may be waiting for members who are themselves surveying, so the rounds go on beside it.
        let mut booting = pin!(Fuse::terminated());
        let exact = loop {
            let round = tokio::select! {
                round = self.next_round() => round,
                Some(floor) = &mut booting => break floor,
            };
            let is_incomplete = round.is_err();
            let mut reason = match round {
                Ok(_) if doubt.is_own() && started.elapsed() < INTRODUCTION_TIME => {
                    "waiting a moment for members that this node's log may not name".into()
                }
                Ok(floor) => return floor,
                Err(reason) => reason,
            };
            if is_incomplete && tried_at.elapsed() > WARM_TIME {
                obstacle = match self.start_from_cold(doubt).await {
                    Some(Ok(floor)) => return floor,
                    tried => tried.and_then(Result::err),
                };
                tried_at = Instant::now();
            }
            if let Some(obstacle) = obstacle.as_ref().filter(|_| is_incomplete) {
                reason = format!("{reason}. It cannot start on the witnesses' word: {obstacle}");
            }
            if booting.is_terminated() {
                booting.set(self.commit_boot().fuse());
            }
            tokio::select! {
                () = tokio::time::sleep(RETRY) => {}
                Some(floor) = &mut booting => break floor,
            }
            spared_since = self.spares_the_silent().then(|| spared_since.unwrap_or_else(Instant::now));
            let Some(members) =
                members(&self.round).filter(|_| spared_since.is_some_and(|at| at.elapsed() > GRACE))
            else {
                self.consensus.wait_because(Some(reason));
                continue;
            };
            let is_majority = members.is_majority(|id| self.round.contains_key(&id));
            self.successors = self.ready_successors(members).filter(|_| !is_majority);
            if is_majority || self.successors.is_some() {
                tracing::warn!(reason, "going on for the recovery");
                self.is_forced = true;
                return highest(&self.round);
            }
            self.consensus.wait_because(Some(too_few(&self.round, members)));
        };
        self.is_exact = true;
        exact
    }

    /// The standing with the most advanced log, in the last round.
    pub(super) fn newest(&self) -> Option<&Standing> {
        self.round.values().max_by_key(|standing| standing.last)
    }

    /// Whether this node votes, by that log or by its own.
    pub(super) fn is_voter(&self) -> bool {
        let id = self.consensus.id;
        self.newest().into_iter().chain(self.round.get(&id)).any(|it| it.members.voters.contains(&id))
    }

    /// Says so if only a node that can no longer lead has that log, which nobody else can then get.
    pub(super) fn deadlock(&self) -> Option<String> {
        let newest = self.newest()?;
        let holders =
            Vec::from_iter(self.round.iter().filter(|(_, it)| it.last == newest.last).map(|(id, _)| *id));
        let old = holders.first().filter(|_| !holders.iter().any(|id| newest.members.voters.contains(id)))?;
        let cause = match newest.members.addresses.contains_key(old) {
            true => {
                "has not finished joining, so it cannot lead. Stop every node, give each member a copy of its data \
                 folder in place of their own, and start them all"
            }
            false => {
                "was replaced, so it cannot lead. After a restore from before that, stop it, keep a copy of its data, \
                 and restore it too"
            }
        };
        Some(format!("only exchange-{old} has the newest log, and it {cause}"))
    }

    /// Whether no member that answered in the last round has a log as long as this.
    pub(super) fn has_lost(&self, last: Option<LogId>) -> bool {
        highest(&self.round).last < last
    }

    /// The floor that a majority and the witnesses give, or why they give none, if the last round shows a start
    /// [from cold](crate::register::cold).
    pub(super) async fn start_from_cold(&mut self, doubt: &Doubt) -> Option<Result<Floor, String>> {
        let Self { consensus, .. } = *self;
        let is_in_doubt = |id| self.doubts.get(&id).copied().unwrap_or_else(|| doubt.is_own());
        let answers = Vec::from_iter(self.round.iter().map(|(&id, it)| Answer {
            id,
            last: it.last,
            has_lost_log: !it.whole || it.last.is_none() || is_in_doubt(id),
            leads: it.leading,
            is_in_touch: self.in_touch.contains(&id),
        }));
        let id = holder(&members(&self.round)?.sets, &answers).filter(|_| self.refusals.is_empty())?;
        let fence = Fence {
            above: highest(&self.round).ballot?.term,
            without: self.plan.borrow().as_ref().map(|plan| plan.without.clone()).unwrap_or_default(),
        };
        let is_sound = !is_in_doubt(id);
        let fenced = match self.peers.get_mut(&id) {
            Some(peer) => ask(peer, Message::Fence(fence), DISK_TIME).await,
            None => consensus.fence(fence).await,
        };
        Some(fenced.map_err(|error| format!("{error:#}")).map(|Fenced { term, last }| {
            tracing::warn!(term, "going on without the silent members, since exchange-{id} has all that the witnesses have recorded");
            self.is_cold = true;
            consensus.has_sound_floor.store(is_sound, Ordering::SeqCst);
            Floor { ballot: Some(Ballot { term, node_id: consensus.id }), last }
        }))
    }

    /// Has a leader commit this run's boot id. This node takes no entries yet, so a majority without it
    /// then holds an entry that is later than anything its earlier runs voted for or stored.
    pub(super) fn commit_boot(&self) -> impl Future<Output = Option<Floor>> + use<> {
        let leaders = self.round.iter().filter(|(_, standing)| standing.leading);
        let leader = leaders.max_by_key(|(_, standing)| standing.ballot);
        let peer = leader.and_then(|(id, _)| self.peers.get(id)).map(Peer::another);
        let message = Message::Boot(self.consensus.boot);
        async move {
            let entry: LogId = ask(&mut peer?, message, DISK_TIME).await.ok()?;
            Some(Floor { ballot: Some(entry.leader_id), last: Some(entry) })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members_of(ids: impl IntoIterator<Item = NodeId>) -> Members {
        let member = Member { address: String::new(), feed: String::new() };
        let addresses: BTreeMap<_, _> = ids.into_iter().map(|id| (id, member.clone())).collect();
        let voters: BTreeSet<_> = addresses.keys().copied().collect();
        Members { sets: vec![voters.clone()], voters, addresses }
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
