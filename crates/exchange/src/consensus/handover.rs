//! A leader gives way when it stops, when it alone is slow or lacks the witnesses, when another member wins a [trial](super::trials), when a
//! publisher cannot [reach](super::reach) it, or when it has lost its majority.
//! Raft would keep it for as long as its heartbeats flow.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use openraft::async_runtime::WatchReceiver;
use tickproof_publisher::protocol::Trial;
use tokio::time::{sleep, timeout};

use super::local::{Consensus, MAX_LOG_BYTES};
use super::machine::Raft;
use super::messages::{Message, Pace, ask};
use super::timing::Timing;
use super::trials::Winner;
use super::types::LogId;
use crate::member::NodeId;
use crate::peer::Service;

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The timers between two looks.
const NAPS: u32 = 5;

/// How long a member's word that it keeps up counts. Over a slow link, few answers get through.
const ANSWER_LIFE: Duration = Duration::from_millis(1500);

/// A stage that is this late makes results late.
const SLOW_MS: u64 = 250;

/// How long a leader must be slow, with the others keeping up, before it gives way. When every disk pauses, they stop
/// and resume at slightly different moments.
const SLOW_FOR: Duration = Duration::from_millis(500);

/// After such a pause, the leader is the last to work the backlog off, since it also serves the publishers that have waited.
const BACKLOG_TIME: Duration = Duration::from_secs(2);

/// Late commits may as well come of a load that no member could carry, so a node gives way for them only this often.
const BLAME_LINK_EVERY: Duration = Duration::from_secs(60);

/// After this much silence any follower has campaigned, and been answered.
fn longest_silence() -> Duration {
    3 * Timing::FARTHEST.lease()
}

/// What a leader needs from beyond the log.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    Time,
    Witnesses,
}

/// Whether a member has lately said that it keeps up.
fn keeps_up((at, pace): &(Instant, Pace)) -> bool {
    pace.keeps_up && at.elapsed() < ANSWER_LIFE
}

/// How long one position in the log has trailed another.
#[derive(Default)]
struct Lag(VecDeque<(Option<LogId>, Instant)>);

impl Lag {
    /// Enough samples to show any lag that matters.
    const SAMPLES: usize = 64;

    fn observe(&mut self, ahead: Option<LogId>, behind: Option<LogId>) -> Duration {
        if self.0.len() == Self::SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back((ahead, Instant::now()));
        while self.0.pop_front_if(|(position, _)| *position <= behind).is_some() {}
        self.0.front().map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }
}

impl Consensus {
    /// Watches how this node keeps up, and as leader acts on it. Never returns.
    pub(super) async fn give_way_when_slow(
        &self,
        raft: &Raft,
        lacks: impl Fn() -> Option<Need>,
    ) -> Result<()> {
        let asking = self.dialer.with_each(self.members(), Service::Consensus, |mut peer| async move {
            loop {
                sleep(2 * LOOK_EVERY).await;
                if raft.is_leader()
                    && let Ok(pace) = ask(&mut peer, Message::KeepsUp, ANSWER_LIFE).await
                {
                    self.paces.lock().insert(peer.id, (Instant::now(), pace));
                }
            }
        });
        tokio::join!(asking, self.watch_own_pace(raft, lacks));
        Ok(())
    }

    async fn watch_own_pace(&self, raft: &Raft, lacks: impl Fn() -> Option<Need>) {
        let (mut applying, mut committing) = (Lag::default(), Lag::default());
        let (mut alone_since, mut blamed_link) = (None, None::<Instant>);
        let (mut timed, mut shared_pause) = (None::<(Option<LogId>, Instant)>, None::<Instant>);
        let slow = Duration::from_millis(SLOW_MS);
        loop {
            // A node that gets too little of a processor is late for every timer. It holds its publishers back,
            // and so shows no backlog of its own.
            let began = Instant::now();
            for _ in 0..NAPS {
                sleep(LOOK_EVERY / NAPS).await;
            }
            let slept = began.elapsed();
            let (committed, applied) = {
                let metrics = raft.metrics();
                let now = metrics.borrow_watched();
                (now.cluster_committed.min(self.last()), now.last_applied)
            };
            // One entry at a time is timed. A quick commit between slow ones lowers the figure only a little.
            if let Some((_, since)) = timed.take_if(|(last, _)| (*last).min(self.last()) <= committed) {
                let mut commit_time = self.commit_time.lock();
                *commit_time = since.elapsed().max(commit_time.mul_f32(0.9));
            }
            timed.get_or_insert_with(|| (self.last(), Instant::now()));
            let signing = (applying.observe(committed, applied) >= slow).then_some("signing");
            // A log that is nearly full has been waiting for history to be stored.
            let disk = self.log.stopwatch.delay() >= slow || self.log.bytes() >= MAX_LOG_BYTES / 8 * 7;
            let own = disk.then_some("disk").or(signing).or((slept >= 3 * LOOK_EVERY).then_some("processor"));
            let need = lacks();
            let own = own
                .or(need
                    .map(|need| if need == Need::Time { "clock readings" } else { "line to the witnesses" }));
            let keeps_up = own.is_none() && slept < 2 * LOOK_EVERY && *self.caught_up.borrow();
            self.keeps_up.store(keeps_up, Ordering::Relaxed);
            let usual = Timing::new(self.dialer.round_trips.usual(&self.members.borrow().voters));
            let link = committing.observe(self.last(), committed) >= usual.allow(SLOW_MS, 3.0)
                && blamed_link.is_none_or(|at| at.elapsed() >= BLAME_LINK_EVERY);

            let cause = own.or(link.then_some("link")).filter(|_| raft.is_leader());
            // A member that hears the witnesses trades even with this one in its majority.
            let is_outdone = need == Some(Need::Witnesses) && self.paces.lock().values().any(self::keeps_up);
            let is_alone = is_outdone || self.others_keep_up();
            shared_pause = (disk && !is_alone).then(Instant::now).or(shared_pause);
            let has_backlog = !disk && shared_pause.is_some_and(|at| at.elapsed() < BACKLOG_TIME);
            if cause.is_none() || !is_alone || has_backlog {
                alone_since = None;
            } else if alone_since.get_or_insert_with(Instant::now).elapsed() >= SLOW_FOR {
                tracing::warn!(cause, "handing over the lead, since this node alone is slow");
                self.giving_way.send_replace(true);
                // A successor must first have the whole log, and over a slow link that takes too long.
                if own.is_none() || !self.hand_over().await {
                    blamed_link = own.map_or(Some(Instant::now()), |_| blamed_link);
                    self.fall_silent(longest_silence()).await;
                }
                self.giving_way.send_replace(false);
                alone_since = None;
            }
            if let Some((Winner { member, publishers }, cause)) = self.judge_lines(raft) {
                tracing::warn!(member, ?publishers, "handing over the lead, since publishers {cause}");
                self.giving_way.send_replace(true);
                self.hand_over_to(raft, member).await;
                self.giving_way.send_replace(false);
            }
        }
    }

    fn judge_lines(&self, raft: &Raft) -> Option<(Winner, &'static str)> {
        let (leads, members, paces) = (raft.is_leader(), self.members.borrow(), self.paces.lock());
        let able = paces.iter().filter(|(id, word)| leads && members.voters.contains(id) && keeps_up(word));
        if let Some((member, publishers)) =
            self.reach.judge(able.clone().map(|(id, (_, pace))| (*id, &pace.waiting)))
        {
            return Some((Winner { member, publishers }, "reach another member, and not this one"));
        }
        let reports = able.map(|(id, (_, pace))| (*id, &pace.padding));
        let winner = self.trials.judge(&reports.collect(), Instant::now())?;
        Some((winner, "are behind and have a wider line to another member"))
    }

    /// What a publisher that is behind should do.
    pub(crate) fn trial(&self) -> Option<Trial> {
        self.trials.offer(&self.members.borrow())
    }

    /// A leader that has lost its majority falls silent now and then, or those who still hear it would vote for no
    /// other. openraft can do so too, but from the moment that the lease ends, which turns every stall into an election.
    /// Never returns.
    pub(super) async fn give_way_without_a_majority(&self, raft: &Raft) -> Result<()> {
        // Counted in looks, since a pause of this node says nothing of the others.
        let (mut looks, mut silence) = (0, Duration::ZERO);
        loop {
            sleep(LOOK_EVERY).await;
            let lease = self.timing().lease();
            looks = if raft.is_leader() && !self.is_followed(raft) { looks + 1 } else { 0 };
            // Followers store a new leader's vote before they answer it.
            let patience = 4 * lease + 2 * self.log.stopwatch.vote_time();
            if looks == 0 {
                silence = Duration::ZERO;
            } else if looks * LOOK_EVERY >= patience {
                // A majority may be about to return. But the others may also be more patient than this node.
                silence = (2 * silence).max(4 * lease).min(longest_silence());
                self.fall_silent(silence).await;
                looks = 0;
            }
        }
    }

    /// Whether there is a majority without this node, in which nobody is slow.
    fn others_keep_up(&self) -> bool {
        self.members.borrow().is_majority(|id| self.has_kept_up(id))
    }

    fn has_kept_up(&self, id: NodeId) -> bool {
        self.paces.lock().get(&id).is_some_and(keeps_up)
    }

    /// If this node leads, makes the most advanced follower that keeps up lead, which spares the feed an election
    /// timeout. False if that has not worked.
    pub(crate) async fn hand_over(&self) -> bool {
        let Ok(raft) = self.raft() else { return true };
        let voters = self.members.borrow().voters.clone();
        let progress = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let followers = progress.into_iter().filter(|(id, _)| *id != self.id && voters.contains(id));
        let Some((successor, _)) = followers.max_by_key(|(id, matched)| (self.has_kept_up(*id), *matched))
        else {
            return true;
        };
        self.hand_over_to(raft, successor).await
    }

    async fn hand_over_to(&self, raft: &Raft, successor: NodeId) -> bool {
        raft.trigger().transfer_leader(successor).await.ok();
        self.successor_within(self.timing().allow(500, 3.0)).await
    }

    /// Acts dead until another leads, or for `limit`.
    async fn fall_silent(&self, limit: Duration) {
        self.brakes.silent.send_replace(true);
        self.successor_within(limit).await;
        self.brakes.silent.send_replace(false);
    }

    async fn successor_within(&self, limit: Duration) -> bool {
        let mut leader = self.leader();
        timeout(limit, leader.wait_for(|leader| leader.is_some_and(|id| id != self.id))).await.is_ok()
    }
}
