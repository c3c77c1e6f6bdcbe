//! How many more may join. Like a congestion window, it grows with the headroom, and no faster than a joiner's load shows.

use tickproof_core::{NEVER, Nanos, SECOND};
use tickproof_protocol::{Allowance, Intent, TokenBucket};

use super::load::{Load, weight};
use super::share::Share;
use crate::relay::tuning::{
    CROWD, DOOR_MEMORY, FEW, FULL_LOAD, JOIN_COST, QUICKENING, SETTLING, SLACK, WARY_PACE,
};
use crate::tuning::FULL_AFTER;

/// A lower load says nothing of the capacity.
const LEAST_LOAD: f64 = FULL_LOAD / 10.0;

pub(super) struct Room {
    /// Those who may join now. It runs into debt, so that noise in the load admits nobody in the long run.
    seats: f64,
    /// Those that it has while nothing is known of its capacity.
    first_seats: f64,
    /// The seats that come in a second.
    pace: f64,
    /// The leases whose load has had time to show.
    settled: f64,
    /// The load now, and over [`DOOR_MEMORY`]. A joiner cannot be taken back, so the higher counts.
    load: f64,
    usual_load: f64,
    /// Whether the processor or the link is full beyond doubt.
    is_filled: bool,
    /// Whether the link has lately been.
    was_limited: bool,
    noted_at: Nanos,
    /// Since when there has been no room for all who would join.
    short_since: Nanos,
    /// The packets of joiners who have found no seat within [`DOOR_MEMORY`].
    turned_away: f64,
    turned_away_at: Nanos,
    /// Limits the connections that a crowd may open.
    connections: TokenBucket,
    pub share: Share,
}

impl Room {
    pub fn new(first_seats: usize, now: Nanos) -> Self {
        Self {
            seats: first_seats as f64,
            first_seats: first_seats as f64,
            pace: 0.0,
            settled: 0.0,
            load: 0.0,
            usual_load: 0.0,
            is_filled: false,
            was_limited: false,
            noted_at: now,
            short_since: NEVER,
            turned_away: 0.0,
            turned_away_at: -NEVER,
            connections: TokenBucket::default(),
            share: Share::default(),
        }
    }

    /// Takes in that there are so many `leases`, and this `load`, or the `claimed` one if that is higher.
    pub fn note(&mut self, leases: usize, load: &Load, claimed: f64, was_limited: bool, now: Nanos) {
        let (passed, leases) = (now - std::mem::replace(&mut self.noted_at, now), leases as f64);
        let forgotten = weight(passed, DOOR_MEMORY);
        self.load = load.share().max(claimed).clamp(LEAST_LOAD, 1.0);
        (self.is_filled, self.was_limited) = (load.is_filled(was_limited), was_limited);
        self.usual_load += (self.load - self.usual_load) * forgotten;
        self.settled += (leases - self.settled) * weight(passed, SETTLING);
        self.turned_away *= 1.0 - forgotten;
        self.share.age(now);

        let load = self.load.max(self.usual_load);
        let (few, headroom) = (FEW as f64, FULL_LOAD - load);
        let spare = (self.settled + few) * FULL_LOAD / load - few - leases;
        // Joiners may always take the headroom with their first windows. While they want more, the pace quickens
        // for as long as the load allows.
        let quickening = if self.turned_away > 1.0 { QUICKENING * headroom } else { -1.0 };
        let wish = self.pace * (1.0 + quickening * seconds(passed));
        self.pace = wish.min(spare / seconds(SETTLING)).max(spare / seconds(JOIN_COST));
        if self.is_besieged() {
            self.pace = self.pace.min(1.0 + leases * WARY_PACE);
        }
        // Few are saved up, unless the machine is nearly idle.
        let idle = (headroom / (FULL_LOAD - LEAST_LOAD)).max(0.0);
        let most = 1.0 + (self.pace / 10.0).max(self.first_seats * idle.powi(3));
        self.seats = (self.seats + self.pace * seconds(passed)).clamp(self.seats.min(-leases * SLACK), most);

        if spare > self.turned_away.min(leases / 2.0) || (self.seats >= 1.0 && !self.has_crowd()) {
            self.short_since = NEVER;
        } else if self.seats < 1.0 {
            self.short_since = self.short_since.min(now);
        }
    }

    pub fn load(&self) -> f64 {
        self.load
    }

    /// The seats that come in a second.
    pub fn pace(&self) -> f64 {
        self.pace.max(0.0)
    }

    /// Those who resume are kept out only where they would make results late for good.
    pub fn has_seat(&self, intent: Intent) -> bool {
        match intent {
            Intent::Resume => {
                !self.is_full_for_good() || (self.load < 1.0 && self.seats > -2.0 * self.settled * SLACK)
            }
            Intent::Join => self.seats >= 1.0,
            Intent::Race => !self.is_short(),
        }
    }

    pub fn take_seat(&mut self, intent: Intent, is_stream: bool) {
        self.seats -= f64::from(u8::from(intent == Intent::Join || self.is_full_for_good()));
        // The more of a crowd's connections are resumes, the more are taken.
        if is_stream && intent == Intent::Resume {
            self.note_connections(-2.0);
        }
    }

    /// Call for a stranger who gets no lease, with the `packets` that it has cost.
    pub fn note_turned_away(&mut self, intent: Intent, packets: f64) {
        if intent == Intent::Join && !self.has_seat(intent) {
            (self.turned_away, self.turned_away_at) = (self.turned_away + packets, self.noted_at);
        }
    }

    /// Whether joiners wait for seats.
    pub fn is_wanted(&self) -> bool {
        self.is_short() && self.turned_away > 1.0
    }

    /// Whether so many do that they are a burden. Each relay meets an even share of the joiners, however few it holds.
    pub fn has_crowd(&self) -> bool {
        self.turned_away > FEW as f64 / 2.0 + self.settled.max(self.share.even()) * CROWD
    }

    /// Whether they wait at a link that has been found full. Their requests hide what room it has, and one joiner too
    /// many sets the late ones searching, which keeps it full for ten seconds.
    pub fn is_besieged(&self) -> bool {
        self.was_limited && self.has_crowd()
    }

    /// Whether there is no room for all who would join.
    pub fn is_short(&self) -> bool {
        self.short_since < NEVER
    }

    /// Whether they are told so. That sends them away for seconds, so it takes a crowd whose requests would come on top
    /// of a full load, or a shortage that has lasted. A relay that is raced is one of several, so a few joiners will find
    /// another, and if all are full they soon are a crowd.
    pub fn is_full(&self) -> bool {
        (self.has_crowd() && (self.is_filled || self.has_been_short(FULL_AFTER[0])))
            || (self.has_been_short(FULL_AFTER[1]) && !self.share.was_raced())
    }

    /// Whether that is for no trouble that passes: a crowd has filled the relay, or it has outlasted any recovery.
    pub fn is_full_for_good(&self) -> bool {
        (self.is_short() && self.has_crowd() && self.noted_at - self.turned_away_at < SECOND)
            || self.has_been_short(FULL_AFTER[1])
    }

    fn has_been_short(&self, span: Nanos) -> bool {
        self.noted_at - self.short_since >= span
    }

    /// Until when a crowd has had all the connections that it may.
    pub fn closed_until(&self) -> Option<Nanos> {
        self.has_crowd()
            .then(|| self.connections.ready_at(self.allowance(), 0.0))
            .filter(|at| *at > self.noted_at)
    }

    /// Those that gathered in a stall come all at once. Their debt must not outlast the pace by which it was reckoned.
    pub fn note_connections(&mut self, count: f64) {
        let may_owe = self.closed_until().is_none_or(|at| at - self.noted_at < SETTLING / 2);
        if self.has_crowd() && (may_owe || count < 0.0) {
            self.connections.spend(self.allowance(), count, self.noted_at);
        }
    }

    /// As many as seats come, and a few for those who resume or should be told.
    fn allowance(&self) -> Allowance {
        let per_second = self.pace() + 1.0 + self.settled * SLACK;
        Allowance { per_second, burst: per_second / 20.0 }
    }
}

fn seconds(span: Nanos) -> f64 {
    span as f64 / SECOND as f64
}
