//! Takes in what subscribers' echoes show of the relay's link.
//!
//! Echoes can lie, and an address may have a bad path of its own. So an address has a say only after several others have.
//! What it says in between counts only for itself: its updates are merged, and its joiners wait.

use std::collections::VecDeque;

use tickproof_core::Nanos;
use tickproof_protocol::Intent;

use super::limits::User;
use super::marks::Sample;
use super::rate::Demand;
use super::tuning::{BUSY_WAIT, CLEAR, ECHO_MEMORY, ECHO_TIME, FEW, FULL_AFTER, FULL_LOAD, ROUND, SETTLING};
use super::{Relay, Source};

/// The addresses whose marks have lately been judged.
#[derive(Default)]
pub(super) struct Addresses {
    /// The last few that had a say.
    heard: VecDeque<User>,
    troubled: Option<Troubled>,
}

/// An address whose marks meet trouble.
struct Troubled {
    user: User,
    /// It rises while over a quarter of them do.
    score: usize,
    since: Nanos,
    heard_at: Nanos,
}

impl Addresses {
    /// Whether the leases that this address already has seem to fill its own link.
    #[inline]
    pub fn is_troubled(&self, user: User, now: Nanos) -> bool {
        self.troubled
            .as_ref()
            .is_some_and(|it| it.score >= ROUND / 2 && it.user == user && now - it.heard_at < ECHO_MEMORY)
    }

    /// Whether that has been so for longer than trouble takes to pass.
    pub fn has_trouble_lasted(&self, now: Nanos) -> bool {
        self.troubled.as_ref().is_some_and(|it| now - it.since > 2 * FULL_AFTER)
    }

    /// Takes in a mark, and says whether it counts for the link.
    fn hear(&mut self, user: User, met_trouble: bool, now: Nanos) -> bool {
        if !self.heard.contains(&user) {
            self.heard.truncate(FEW / 2);
            self.heard.push_front(user);
            return true;
        }
        // A lone lease is marked less often than this, and its trouble is more likely its path than its load.
        self.troubled.take_if(|it| {
            it.score == 0
                || (it.score < ROUND / 2 && now - it.heard_at >= SETTLING)
                || now - it.heard_at >= ECHO_MEMORY
        });
        match &mut self.troubled {
            Some(it) if it.user == user => {
                (it.score, it.heard_at) =
                    (if met_trouble { (it.score + 3).min(16 * ROUND) } else { it.score - 1 }, now);
            }
            other if met_trouble => *other = Some(Troubled { user, score: 1, since: now, heard_at: now }),
            _ => {}
        }
        false
    }
}

impl<S: Source> Relay<S> {
    /// The share of the time for which the link has a queue. Probes are few, and marks show a deep queue sooner.
    pub(super) fn link_share(&self, now: Nanos) -> f64 {
        let queue = if self.is_processor_busy() { 0 } else { self.rate.gauge().queue() };
        self.probes.load(now).max((2.0 * queue as f64 / BUSY_WAIT as f64).powi(2))
    }

    /// Counts as lost the marks whose echoes have not come soon after a request for a repair.
    pub(super) fn settle_doubts(&mut self, now: Nanos) {
        while let Some((at, slot, birth)) = self.doubted.pop_front_if(|(at, ..)| now - *at >= ECHO_TIME) {
            let lease = self.leases.get_mut(slot as usize).filter(|lease| lease.birth == birth);
            if let Some((user, lost)) = lease.and_then(|lease| Some((lease.user, lease.marks.give_up(at)?))) {
                self.steer(user, lost, now);
            }
        }
    }

    pub(super) fn read_echo(&mut self, slot: u32, number: u8, now: Nanos) {
        let user = self.leases[slot as usize].user;
        let state = (self.room.has_crowd(Intent::Join), self.rate.was_limited());
        if self.probes.echo((slot, number), state, self.rate.gauge().loss() > CLEAR, now) {
            return;
        }
        let lease = &mut self.leases[slot as usize];
        let is_stream = lease.is_stream();
        let queue = self.rate.gauge().queue();
        self.rate.note_echo();
        let Some(sample) = lease.marks.echo(number, is_stream, queue, now) else { return };
        if sample.is_lost(queue) {
            lease.marks.note_loss(&mut self.losses, now);
        }
        self.steer(user, sample, now);
    }

    fn steer(&mut self, user: User, sample: Sample, now: Nanos) {
        let met_trouble = sample.delay.is_none_or(|delay| delay > BUSY_WAIT);
        // A full processor reads its echoes late or never, and a lower rate would only add to its backlog.
        if self.load.processor_share() > FULL_LOAD || !self.addresses.hear(user, met_trouble, now) {
            return;
        }
        let demand = Demand {
            leases: self.served(),
            behind: self.queues.behind(now),
            link: self.probes.load(now),
            has_joiners: self.room.is_wanted(),
            has_crowd: self.room.has_crowd(Intent::Join),
        };
        self.rate.take_in(sample, demand, now);
    }
}
