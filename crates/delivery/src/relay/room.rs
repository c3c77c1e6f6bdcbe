//! How many more a machine can take, and the queue of those who wait for that.

use std::collections::VecDeque;

use tickproof_core::{Nanos, SECOND};
use tickproof_protocol::Intent;

use super::load::{KEPT, Load};
use super::tuning::{BACKLOG_WAIT, FEW, FULL_AFTER, FULL_LOAD, MERGE_FROM, QUIET, TICK};

/// The least and the most of the spare room that joiners get in a tick. The first pays for a usual join, and with the
/// second their load still shows before the room is gone.
const PACE: [f64; 2] = [1.0 / 60.0, 1.0 - KEPT];
/// What the pace changes by in a tick. On an idle machine it rises three times as fast.
const PACE_STEP: f64 = 0.25;
/// Strangers are a crowd once they are this many for each lease. Fewer gather during any outage.
const CROWD: f64 = 0.25;

/// A lease that waits for a seat: its slot and its birth.
pub(super) type Ticket = (u32, u64);

pub(super) struct Room {
    joiners: Line,
    resumers: Line,
    first_seats: f64,
    /// The seats that joiners get in a tick.
    pace: f64,
    /// The leases whose load has had time to show.
    settled: f64,
    /// The seats that joiners had when this tick began.
    offered: f64,
    /// The connections that may be accepted while the queue is long.
    connections: f64,
}

struct Line {
    /// How many may come in now.
    seats: f64,
    /// How many would fit, given time.
    spare: f64,
    /// Some of these may have gone.
    tickets: VecDeque<Ticket>,
    /// The strangers who have lately got no place.
    turned_away: f64,
    /// For how long there has been no room.
    short_for: Nanos,
}

impl Line {
    fn tick(&mut self, spare: f64, served: f64, is_in_trouble: bool) {
        (self.spare, self.turned_away) =
            (spare.max(0.0), self.turned_away * (1.0 - 2.0 * TICK as f64 / QUIET[1] as f64));
        if spare < 1.0 {
            // A relay in trouble is most likely recovering, and will have room afterwards.
            self.short_for += if is_in_trouble { TICK / 4 } else { TICK };
        } else if spare > self.wanted().min(served * CROWD) {
            self.short_for = 0;
        }
    }

    fn wanted(&self) -> f64 {
        self.tickets.len() as f64 + self.turned_away
    }
}

impl Room {
    pub fn new(first_seats: usize) -> Self {
        let first_seats = first_seats as f64;
        let line = || Line {
            seats: first_seats,
            spare: first_seats,
            tickets: VecDeque::new(),
            turned_away: 0.0,
            short_for: 0,
        };
        Self {
            joiners: line(),
            resumers: line(),
            first_seats,
            pace: 0.0,
            settled: 0.0,
            offered: first_seats,
            connections: first_seats,
        }
    }

    /// Works out the seats of the next tick, now that so many are `served`.
    pub fn tick(&mut self, served: usize, load: &Load, is_congested: bool) {
        let (served, few) = (served as f64, FEW as f64);
        let is_in_trouble = is_congested || load.is_saturated();
        self.settled = served + (self.settled - served) * KEPT;
        let spare = |used: f64| (self.settled + few) / used - few - served;
        let slack = (1.0 - load.backlog() as f64 / BACKLOG_WAIT as f64).max(-1.0);
        // A seat cannot be taken back, so the higher of the present and the usual load counts.
        let ([share, usual_share], demand) = (load.shares(), load.demand().max(load.usual_demand()));

        // Resuming is cheap, so it needs no pace until catch-ups queue. Not every load can be merged, though.
        let for_resumers = spare(demand.max(share.max(usual_share) / MERGE_FROM).max(0.01));
        self.resumers.seats = if slack > 0.5 { for_resumers } else { for_resumers.min(self.pace.max(1.0)) };
        self.resumers.tick(for_resumers, served, is_in_trouble);

        // A very low load says little of the capacity.
        let used = demand.midpoint(load.usual_demand()).max(usual_share).max(load.link_share()) / FULL_LOAD;
        let for_joiners = spare(used.max(0.1));
        // A link shows its load later than a processor does, so the pace eases as it fills.
        let slack = slack.min(1.0 - load.link_share()).max(-1.0);
        let idle = ((1.0 - used).max(0.0) * slack.max(0.0)).powi(3);
        self.set_pace(for_joiners.max(0.0), slack, idle);
        let saved = self.first_seats * idle;
        self.offered =
            (self.joiners.seats + self.pace).min(1.0 + self.pace.max(saved)).min(for_joiners.max(saved));
        self.joiners.seats = self.offered;
        self.joiners.tick(for_joiners, served, is_in_trouble);

        // As many as seats come, and a few for those who resume or should be told.
        let more = self.pace + (few + served) / 300.0;
        self.connections = (self.connections.max(-more) + more).min(1.0 + more);
    }

    /// Joins differ in cost by a hundred times, so the pace follows the `slack` that their first windows leave: 1 if
    /// none waits, and 0 if they wait as long as they may.
    fn set_pace(&mut self, spare: f64, slack: f64, idle: f64) {
        if self.joiners.seats >= 1.0 {
            self.pace = (self.pace * KEPT).max(self.offered - self.joiners.seats);
        }
        let [least, most] = PACE.map(|share| share * spare);
        let wish = self.pace * (1.0 + PACE_STEP * (slack + 2.0 * idle));
        self.pace = wish.clamp(if slack > 0.0 { least } else { least / 5.0 }, most);
    }

    /// The seats that joiners get in a second.
    pub fn seats_per_second(&self) -> f64 {
        self.pace * (SECOND / TICK) as f64
    }

    /// Whether a stranger could come in without waiting.
    pub fn has_seat(&self, intent: Intent) -> bool {
        let line = self.line(intent);
        line.seats >= 1.0 && line.tickets.is_empty() && self.resumers.tickets.is_empty()
    }

    /// Whether a place in the queue would be of use. It costs several packets.
    pub fn has_place(&self, intent: Intent) -> bool {
        let line = self.line(intent);
        (line.tickets.len() as f64) < line.spare + self.crowd()
    }

    fn crowd(&self) -> f64 {
        1.0 + self.settled * CROWD
    }

    /// Whether a connection is worth its handshake.
    pub fn takes_connections(&self) -> bool {
        self.connections >= 1.0 || (self.has_place(Intent::Join) && self.has_place(Intent::Resume))
    }

    pub fn note_connection(&mut self) {
        self.connections -= 1.0;
    }

    pub fn note_turned_away(&mut self, intent: Intent) {
        self.line_mut(intent).turned_away += 1.0;
    }

    pub fn take_seat(&mut self, intent: Intent) {
        self.line_mut(intent).seats -= 1.0;
    }

    pub fn queue(&mut self, intent: Intent, ticket: Ticket) {
        self.line_mut(intent).tickets.push_back(ticket);
    }

    /// Gives a seat to the next who still `waits`.
    pub fn call(&mut self, waits: impl Fn(&Ticket) -> bool) -> Option<Ticket> {
        for line in [&mut self.resumers, &mut self.joiners] {
            while line.tickets.pop_front_if(|ticket| !waits(ticket)).is_some() {}
            if !line.tickets.is_empty() {
                return line.tickets.pop_front_if(|_| line.seats >= 1.0).inspect(|_| line.seats -= 1.0);
            }
        }
        None
    }

    /// Keeps only those who still wait.
    pub fn retain(&mut self, waits: impl Fn(&Ticket) -> bool) {
        self.resumers.tickets.retain(&waits);
        self.joiners.tickets.retain(&waits);
    }

    /// Whether there is no room for all who would join.
    pub fn is_short(&self) -> bool {
        self.joiners.short_for > 0
    }

    /// Whether not all can be served on time, for no trouble that is about to pass.
    pub fn is_overloaded(&self) -> bool {
        self.resumers.short_for > FULL_AFTER / 4 || self.has_crowd(Intent::Join)
    }

    /// Whether there has been no room for such strangers for longer than trouble takes to pass.
    pub fn is_full(&self, intent: Intent) -> bool {
        self.line(intent).short_for >= FULL_AFTER
    }

    /// Whether more would join than fit.
    pub fn is_wanted(&self) -> bool {
        self.joiners.wanted() > self.joiners.spare.max(1.0)
    }

    /// Whether so many such strangers wait, or have been turned away, that they are a burden.
    pub fn has_crowd(&self, intent: Intent) -> bool {
        self.line(intent).wanted() > self.crowd()
    }

    fn line(&self, intent: Intent) -> &Line {
        if intent == Intent::Resume { &self.resumers } else { &self.joiners }
    }

    fn line_mut(&mut self, intent: Intent) -> &mut Line {
        if intent == Intent::Resume { &mut self.resumers } else { &mut self.joiners }
    }
}
