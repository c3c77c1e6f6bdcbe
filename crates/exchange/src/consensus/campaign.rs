//! When a node stands for election, and when it listens to another that does.
//!
//! openraft's own timers are fixed when it starts, so they suit the farthest members and are switched off. These follow
//! the lines and the disk as they are now. They bear only on liveness: nothing is read on the strength of a lease.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, VoteRequest};
use tokio::time::sleep;

use super::local::Consensus;
use super::machine::Raft;
use super::types::{Ballot, LogId, Vote};
use crate::member::NodeId;

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// The most silence that one look counts, since a pause of this node says nothing of the leader.
const LONGEST_LOOK: Duration = Duration::from_millis(50);

/// From a voter's stored vote to the winner's first entry, in the time that storing a vote takes: the winner stores its
/// own again, and may have been waiting for a slower voter.
const VOTE_WRITES: u32 = 3;

/// How often the pause after a ballot doubles while no leader comes of them, as beside a slower disk than this node's.
const DOUBLINGS: u32 = 5;

impl Consensus {
    /// Stands whenever no leader is heard. The log must have reached the floor. Returns only with an error.
    pub(super) async fn campaign(&self, raft: &Raft) -> Result<()> {
        let (mut contact, mut ballot, mut fruitless) = (None, self.ballot(), 0);
        let (mut silence, mut patience) = (Duration::ZERO, self.timing().election_timeout());
        loop {
            let began = Instant::now();
            sleep(LOOK_EVERY).await;
            silence += began.elapsed().min(LONGEST_LOOK);
            let (timing, leads) = (self.timing(), raft.is_leader());
            // Only openraft's timer ends a hand-over that nobody takes up.
            if raft.runtime_config().is_elect_enabled() != leads {
                raft.runtime_config().elect(leads);
            }
            let heard = raft.metrics().borrow_watched().last_leader_contact;
            if leads || heard.is_some() && heard != contact {
                (contact, fruitless) = (heard, 0);
                (silence, patience) = (Duration::ZERO, timing.lease() + timing.election_timeout());
            } else if self.log.is_writing() {
                // The others are waiting for this node's answer.
                silence = Duration::ZERO;
            } else if self.ballot() != ballot && self.log.vote().is_some_and(|vote| !vote.committed) {
                let pause = timing.election_timeout() + VOTE_WRITES * self.log.stopwatch.vote_time();
                (silence, patience) = (Duration::ZERO, pause * (1 << fruitless));
                (ballot, fruitless) = (self.ballot(), DOUBLINGS.min(fruitless + 1));
            } else if silence >= patience {
                self.drop_lease(raft).await?;
                raft.trigger().elect(true).await?;
                (silence, patience) = (Duration::ZERO, timing.election_timeout());
            }
        }
    }

    /// Gives up the lead, and stands in a term after this one. A leader that has lost its majority does not, since the
    /// term may be its successor's.
    pub(crate) async fn campaign_above(&self, term: u64) -> Result<()> {
        let (raft, spell) = (self.raft()?, self.lead().await?.ballot());
        // Raft learns of terms only from other nodes, so this is a request from one that does not exist.
        let (nobody, own) = (Ballot { term, node_id: NodeId::MAX }, Vote::new_committed(spell.0, spell.1));
        let request = VoteRequest::new(Vote::new(term, nobody.node_id), Some(LogId::new(nobody, 0)));
        raft.vote(VoteRequest { leadership_transfer_from: Some(own), ..request }).await?;
        Ok(raft.trigger().elect(false).await?)
    }

    /// Readies Raft for another member's campaign. One that is only `sounding` is refused while a leader is heard.
    pub(super) async fn admit_campaign(&self, raft: &Raft, sounding: bool) -> Result<()> {
        if !self.hears_leader(raft) {
            return self.drop_lease(raft).await;
        }
        ensure!(!sounding, "a leader is in touch");
        Ok(())
    }

    /// Ends openraft's loyalty to the leader that it follows, as a hand-over to some other node does.
    async fn drop_lease(&self, raft: &Raft) -> Result<()> {
        let vote = raft.metrics().borrow_watched().vote;
        let leader = vote.leader_id().node_id;
        if vote.committed && leader != self.id {
            raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None)).await?.ok();
        }
        Ok(())
    }
}
