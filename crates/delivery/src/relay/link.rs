//! What subscribers' echoes show of the relay's link.

use std::collections::VecDeque;

use tickproof_core::Nanos;

use super::marks::{Awaited, Carrier, Mark};
use super::tuning::{
    BUSY_WAIT, CONGESTED, DOUBTED_MARKS, ECHO_MEMORY, FEW, FULL_AFTER, FULL_LOAD, LOST_PER_CONFIRMED,
    MARKS_PER_SECOND, SETTLING, TICK,
};
use super::{Relay, Source};
use crate::tuning::{LEASE, MARGIN};

#[derive(Default)]
pub(super) struct Link {
    pub awaited: Awaited,
    /// When each recent mark was judged, and its delay unless it was missing. The newest is first.
    judged: VecDeque<(Nanos, Option<Nanos>)>,
    /// When losses were confirmed meanwhile, the newest first.
    confirmed: VecDeque<Nanos>,
    echoed_at: Nanos,
    /// The delay that three in four marks have met. Each path has jitter of its own, and only the link delays them all.
    pub queue: Nanos,
    /// The share of them that were lost, but for two, which may be chance.
    pub loss: f64,
    /// How much the last tick has added to them, from 0 to 1.
    pub news: f64,
    /// Whether all marks go unanswered.
    pub is_silent: bool,
    /// Whether marks have long been too few to say anything, as when all steps are long, and when they last were not.
    pub is_unmeasured: bool,
    measured_at: Nanos,
    /// When it was last silent with no congestion to explain that.
    cut_at: Option<Nanos>,
    /// How sure it is that the link is a limit, from 0 to 1. That takes seconds of congestion, which one burst is not.
    pub certainty: f64,
    /// The ticks in which there were marks enough to judge by.
    pub rounds: u64,
}

impl Link {
    pub fn tick(&mut self, is_processor_full: bool, now: Nanos) {
        self.awaited.forget_old(now);
        self.judged.truncate(MARKS_PER_SECOND / 2);
        while self.judged.pop_back_if(|(at, _)| now - *at > ECHO_MEMORY).is_some() {}
        let mut delays = Vec::from_iter(self.judged.iter().filter_map(|(_, delay)| *delay));
        let since = self.judged.back().map_or(now, |(at, _)| *at);
        while self.confirmed.pop_back_if(|at| *at < since).is_some() {}
        // Any path loses one now and then.
        let most_lost = LOST_PER_CONFIRMED * self.confirmed.len().saturating_sub(1);
        let lost = (self.judged.len() - delays.len()).min(most_lost);
        self.loss = lost.saturating_sub(2) as f64 / self.judged.len().max(1) as f64;
        delays.resize(delays.len().max(FEW), 0);
        delays.sort_unstable();
        self.queue = delays[delays.len() / 4];
        self.news = self.judged.partition_point(|(at, _)| now - at < TICK).min(FEW) as f64 / FEW as f64;
        self.is_silent = now - self.echoed_at > SETTLING
            && !self.awaited.is_empty()
            && (self.is_silent || self.awaited.silent_addresses(self.echoed_at, now) > FEW / 2);
        if self.is_silent && self.certainty < 0.5 {
            self.cut_at = Some(now);
        }
        if self.is_silent || self.judged.len() >= FEW / 2 || is_processor_full {
            self.measured_at = now;
        }
        self.is_unmeasured = now - self.measured_at > ECHO_MEMORY;
        let span = if self.is_congested() { FULL_AFTER / 4 } else { -2 * FULL_AFTER };
        self.certainty = (self.certainty + TICK as f64 / span as f64).clamp(0.0, 1.0);
        self.rounds += u64::from(self.judged.len() >= FEW);
    }

    /// How likely the link is to fill again if merging ends, from 0 to 1. After a cut, subscribers are quick to ask again,
    /// and a link that they have filled is idle only because of the merging.
    pub fn relapse_risk(&self, now: Nanos) -> f64 {
        if self.cut_at.is_some_and(|at| now - at < LEASE) { self.certainty } else { 0.0 }
    }

    /// The share of what is sent that the link loses, and the share that it would take to drain its queue.
    #[inline]
    pub fn excess(&self) -> f64 {
        self.loss + self.queue as f64 / SETTLING as f64
    }

    #[inline]
    pub fn is_congested(&self) -> bool {
        self.excess() > CONGESTED
    }
}

impl<S: Source> Relay<S> {
    /// The link's load. Probes are few, and marks show a deep queue sooner. Loss counts only while joiners come, since a
    /// crowd is then its likely cause.
    pub(super) fn link_share(&self, now: Nanos) -> f64 {
        let excess = match () {
            () if self.is_processor_busy() => 0.0,
            () if self.room.has_joiners() || self.room.seats_per_tick() >= 1.0 => self.link.excess(),
            () => self.link.excess() - self.link.loss,
        };
        (self.probes.busy_time(now) as f64 / self.epoch as f64).max((excess / CONGESTED).powi(2))
    }

    /// If the tick is overdue, this thread has stalled. The echoes that it awaits would show that as the link's delay.
    pub(super) fn forget_stalled_marks(&mut self, now: Nanos) {
        if now - self.ticked_at > TICK + MARGIN {
            self.link.awaited = Awaited::default();
        }
    }

    pub(super) fn read_echo(&mut self, slot: u32, number: u8, now: Nanos) {
        self.forget_stalled_marks(now);
        let lease = &mut self.leases[slot as usize];
        let mark = self.link.awaited.take((slot, lease.birth), number);
        let Some(mark) = mark.filter(|mark| now - mark.sent_at <= ECHO_MEMORY) else { return };
        self.link.echoed_at = now;
        let Some(delay) = lease.marks.echo(now - mark.sent_at, now) else { return };
        (0..self.link.awaited.confirm_losses(&mark)).for_each(|_| self.link.confirmed.push_front(now));
        if mark.carrier != Carrier::Update {
            self.probes.take_in(mark.carrier, delay.min(self.epoch), now);
        } else if let Some(due_at) = mark.due_at.filter(|_| !mark.is_missing) {
            // An early echo shows that its baseline was taken from a packet that TCP had sent again. That speaks against a few
            // marks that are under way, and not against all.
            let mut doubted = DOUBTED_MARKS;
            while let Some(missing) =
                self.link.awaited.next_missing(if doubted > 0 { due_at } else { due_at.min(now) })
            {
                self.judge_mark(missing, None, now);
                doubted = doubted.saturating_sub(1);
            }
            self.judge_mark(mark, Some(delay), now);
        } else if delay < BUSY_WAIT {
            // Its delay may be its own, so it can only show that all is well.
            self.judge_mark(mark, Some(delay.min(self.link.queue)), now);
        }
    }

    fn judge_mark(&mut self, mark: Mark, delay: Option<Nanos>, now: Nanos) {
        if self.lease(mark.lease).is_none() {
            return;
        } else if delay.is_none() {
            self.leases[mark.lease.0 as usize].marks.note_missing(now);
        }
        // A full processor reads its echoes late or never.
        if self.load.processor_share() <= FULL_LOAD
            && self.addresses.hear(mark.user, delay.is_none_or(|delay| delay > BUSY_WAIT), now)
        {
            self.link.judged.push_front((now, delay));
            // TCP turns each loss into a delay, so no echo can confirm one.
            if delay.is_none() && self.leases[mark.lease.0 as usize].is_stream() {
                self.link.confirmed.push_front(now);
            }
        }
    }
}
