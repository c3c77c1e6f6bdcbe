//! Tells apart the logs from before and after a restore.
//!
//! Members that go on from old copies write other entries at places that were in use. So their terms leap to a new
//! *generation*, numbered by exchange time, since they cannot know which were used. No two entries then share an id,
//! and Raft replaces a returning member's entries as it does any leader's that were not committed. It never replaces a
//! snapshot, so a member of an earlier generation sets its log aside. `tests/model/generations.rs` checks this.

use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::floor::Survey;
use super::local::Consensus;
use super::mark::Mark;
use super::messages::{Floor, Standing};
use super::types::{Ballot, LogId};
use crate::clock::{Clock, NO_TIME};
use crate::recovery::doubt::Doubt;

/// The bits of a term that count the elections within its generation. All terms then fit a JSON number.
pub(crate) const ELECTION_BITS: u32 = 20;

/// How long a running majority has to show itself. A leader that has lost its own would keep the asker waiting.
const BOOT_TIME: Duration = Duration::from_secs(3);

/// How long the members' clocks have to agree, before the members are surveyed again.
const CLOCKS_TIME: Duration = Duration::from_secs(3);

/// The pause between two surveys of members that are in doubt.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

const RESTORED_WITHOUT: &str = "the other members were restored from before this node joined, and have not gone on yet; \
    their status says what to do";

pub(crate) const FALSE_TERM: &str = "a witness holds a term that no election can have reached, so a signing key was stolen. \
    Run `tickproof recover`";

/// Whether members can have reached this term, however wrong the clock that shows `now_ns`. Raft's terms never fall, so members
/// that went above any other could use them all up, for every later timeline too.
pub(crate) fn is_reachable(term: u64, now_ns: u64) -> bool {
    const CENTURY_S: u64 = 100 * 365 * 86_400;
    term >> ELECTION_BITS <= now_ns / 1_000_000_000 + CENTURY_S
}

pub(super) fn generation(entry: Option<LogId>) -> u64 {
    entry.map_or(0, |entry| entry.leader_id.term >> ELECTION_BITS)
}

/// Whether `own` snapshot may stand for entries that the log of `other` does not have.
pub(super) fn may_conflict(own: &Standing, other: &Standing) -> bool {
    let is_covered = own
        .snapshot
        .0
        .zip(other.snapshot.0)
        .is_none_or(|(own, other)| own.leader_id == other.leader_id && own <= other);
    generation(other.last) > generation(own.last) && !is_covered
}

impl Consensus {
    /// Finds a floor. A node that the members were restored without keeps its log for as long as they are in doubt, since
    /// they can still be restored again beside it.
    pub(super) async fn floor_to_enter_by(&self, survey: &mut Survey<'_>, doubt: &Doubt) -> Floor {
        loop {
            let (floor, own) = (survey.find_floor(doubt).await, self.standing());
            let is_in = |standing: &Standing| standing.members.addresses.contains_key(&self.id);
            let is_left_out = |newest: &Standing| may_conflict(&own, newest) && is_in(&own) && !is_in(newest);
            if !survey.newest().is_some_and(is_left_out) || survey.newest_is_cleared() {
                return floor;
            }
            self.wait_because(Some(RESTORED_WITHOUT.into()));
            sleep(LOOK_AGAIN).await;
        }
    }

    /// Readies the log for the generation that the members are in, or starts the next if a majority may have lost its logs.
    /// Raft must not be running.
    pub(super) async fn enter_generation(
        &self,
        survey: &mut Survey<'_>,
        mut floor: Floor,
        doubt: &Doubt,
    ) -> Result<Floor> {
        if survey.is_forced {
            self.fall_into_doubt(doubt).await?;
        }
        while doubt.is_own() && !survey.is_cold && (survey.is_voter() || survey.successors.is_some()) {
            if let Some(later) = timeout(BOOT_TIME, survey.commit_boot()).await.ok().flatten() {
                (floor, survey.is_binding) = (later, true);
                break;
            }
            if !survey.is_forced && (survey.is_exact || survey.majority_is_sound()) {
                survey.is_binding = true;
                break;
            }
            let members = survey.successors.clone().map(|(_, members)| members);
            let members = members.or_else(|| Some(survey.newest()?.members.clone())).unwrap_or_default();
            if let Ok(now_ns) = timeout(CLOCKS_TIME, Clock::ask(self.dialer.clone(), members)).await {
                if let Some(successors) = survey.successors.take() {
                    floor.last = Some(self.log_members(successors).await?);
                }
                let used = floor.ballot.max(self.ballot()).map_or(0, |it| it.term >> ELECTION_BITS);
                let next = (now_ns / 1_000_000_000).max(used + 1);
                floor.ballot = Some(Ballot { term: next << ELECTION_BITS, node_id: self.id });
                break;
            }
            self.wait_because(Some(NO_TIME.into()));
            floor = self.floor_to_enter_by(survey, doubt).await;
        }
        let own = self.standing();
        // A node that neither log names is sent no entries, so the members' next snapshot would put its log in conflict.
        let is_outside = |newest: &Standing| {
            own.last.is_some()
                && generation(newest.last) > generation(own.last)
                && [&own, newest].iter().all(|it| !it.members.addresses.contains_key(&self.id))
        };
        if let Some(newest) =
            survey.newest().filter(|newest| may_conflict(&own, newest) || is_outside(newest))
        {
            tracing::warn!(
                "the other members have gone on from a recovery without this node, so it keeps its log in \
                 raft/damaged and copies theirs"
            );
            // It has promised nothing in that generation. So once that has signed a page, it has lost nothing that counts.
            let (snapshots, has_signed) =
                (self.snapshots.clone(), generation(newest.snapshot.0) == generation(newest.last));
            if !has_signed {
                self.fall_into_doubt(doubt).await?;
            }
            spawn_blocking(move || snapshots.set_aside()).await??;
            self.log.set_aside().await?;
        }
        Ok(floor)
    }

    async fn fall_into_doubt(&self, doubt: &Doubt) -> Result<()> {
        let mark = Mark(self.snapshots.folder());
        spawn_blocking(move || mark.set()).await??;
        doubt.note_mark();
        Ok(())
    }
}
