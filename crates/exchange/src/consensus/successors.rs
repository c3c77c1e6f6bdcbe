//! The members that joined after a node's log ends, as the witnesses' [lineup](crate::recovery::lineup) names them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use openraft::EntryPayload;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use tickproof_feed::wire::Place;
use tokio::task::spawn_blocking;

use super::generation::{ELECTION_BITS, generation};
use super::local::Consensus;
use super::mark::Mark;
use super::messages::{ANSWER_TIME, Message, Standing, Surveyed, ask};
use super::types::{Ballot, Entry, LogId, Membership, Vote};
use crate::member::{Member, Members, NodeId};
use crate::peer::Service;
use crate::refusal::Cause;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LineupSource {
    Relays,
    Operator,
}

fn entry_at(place: Place) -> LogId {
    LogId::new(Ballot { term: place.term, node_id: place.leader }, place.index)
}

pub(super) fn is_replaced(error: &anyhow::Error) -> bool {
    Cause::of(error) == Some(Cause::Replaced)
}

impl Consensus {
    /// Commits an entry, which is later than all that this node's members were changed by.
    pub(crate) async fn commit_place(&self) -> Result<Place> {
        let LogId { leader_id, index } = self.writer()?.write_blank().await?.log_id;
        Ok(Place { term: leader_id.term, leader: leader_id.node_id, index })
    }

    /// Notes who voted as of a committed entry. That replaces the source's last word, which a stolen key may have signed.
    pub(crate) fn note_lineup(
        &self,
        source: LineupSource,
        place: Place,
        addresses: BTreeMap<NodeId, Member>,
    ) {
        let voters = BTreeSet::from_iter(addresses.keys().copied());
        let members = Members { addresses, sets: vec![voters.clone()], voters };
        self.lineups.lock().insert(source, (entry_at(place), members));
    }

    /// A committed entry and the members there, if that is later than `last`.
    pub(super) fn members_after(&self, last: Option<LogId>) -> Option<(LogId, Members)> {
        let lineups = self.lineups.lock();
        lineups.values().max_by_key(|(entry, _)| *entry).filter(|(entry, _)| Some(*entry) > last).cloned()
    }

    /// Whether the backup that this node was restored from is later than that entry, even if its history is another.
    pub(crate) async fn was_restored_past(&self, place: Place) -> bool {
        let snapshots = self.snapshots.clone();
        spawn_blocking(move || Mark(snapshots.folder()).restored_to()).await.ok().flatten()
            >= Some(entry_at(place))
    }

    pub(crate) fn has_floor(&self) -> bool {
        self.raft.get().is_some()
    }

    /// Whether that node has a log in which it is a member, if it answers or has answered that it has none.
    pub(crate) async fn has_own_log(&self, id: NodeId, member: &Member) -> Option<bool> {
        let mut peer = self.dialer.peer(id, member, Service::Consensus);
        let answer = ask::<Surveyed>(&mut peer, Message::Standing, 4 * ANSWER_TIME).await;
        if answer.as_ref().is_err_and(is_replaced) {
            return Some(true);
        }
        let has_log = answer.ok().map(|it| self.note_own_log(id, &it.standing));
        has_log.or(self.has_shown_no_log(id).then_some(false))
    }

    pub(super) fn note_own_log(&self, id: NodeId, standing: &Standing) -> bool {
        let has_log = standing.last.is_some() && standing.members.addresses.contains_key(&id);
        self.own_logs.lock().insert(id, has_log);
        has_log
    }

    pub(super) fn has_shown_no_log(&self, id: NodeId) -> bool {
        self.own_logs.lock().get(&id) == Some(&false)
    }

    /// Ends the log with a change to `members`, as a leader might have before it crashed. Raft must not be running.
    ///
    /// Its term is the last of the generation after the lineup's. No leader has had that, and all that go on from here
    /// leap past it, so the entry outranks none of theirs however late it is written. `tests/model/successors.rs` checks this.
    pub(super) async fn log_members(&self, (named_at, members): (LogId, Members)) -> Result<LogId> {
        let ballot =
            Ballot { term: ((generation(Some(named_at)) + 2) << ELECTION_BITS) - 1, node_id: self.id };
        let log_id = LogId::new(ballot, self.last().context("this node has no log")?.index + 1);
        let membership = Membership::new(members.sets.clone(), members.addresses.clone())?;
        let mut log = self.log.clone();
        if Some(ballot) > self.ballot() {
            log.save_vote(&Vote::new(ballot.term, ballot.node_id)).await?;
        }
        log.blocking_append([Entry { log_id, payload: EntryPayload::Membership(membership) }]).await?;
        tracing::warn!(voters = ?members.voters, "going on with the members that have replaced those in this log");
        self.members.send_replace(members);
        Ok(log_id)
    }
}
