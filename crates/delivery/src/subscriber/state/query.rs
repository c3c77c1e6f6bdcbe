//! How one query stands with the relays.

use std::sync::Arc;

use tickproof_core::{Epoch, NEVER, Nanos, Progress, QueryId};

use super::deadline::Timetable;
use crate::subscriber::transport::Transport;
use crate::tuning::{CATCH_UP_SPEED, FIRST_WINDOW_SPEED, FIRST_WINDOW_TIME, PIECE_TIME};

#[derive(Debug)]
pub struct Tracked {
    pub id: QueryId,
    /// The length of its text.
    pub text_bytes: usize,
    /// The epoch by which it is owed its next proof, once it has started.
    pub due: Option<Epoch>,
    /// Whether it has yet to have a result.
    pub is_joining: bool,
    /// Whether it is new, and does not carry on from a place.
    pub starts_now: bool,
    /// Whether it starts at a given time, which a relay may have deleted.
    pub is_dated: bool,
    /// Whether it has had a result on time.
    pub was_live: bool,
    /// Whether relays are asked for it without `ON CHANGE`, since a home has been far.
    pub is_eager: bool,
    pub added_at: Nanos,
    pub at_home: AtHome,
    /// Whether home serves it on a stream although datagrams work, and for how long at least.
    pub streamed_until: Option<Nanos>,
    /// Until when its verified steps, or the pieces of its first window, count as too large for a train.
    pub large_until: Nanos,
    /// Whether a train has shown how large its first window is.
    pub was_weighed: bool,
    /// Whether it has just been moved to a stream, which may not open.
    pub tries_stream: bool,
    /// Until when the trains of its first window count as under way, if no stream opens for it.
    pub trains_until: Nanos,
    /// Whether home is known to be past its cursor, or waits to be asked.
    pub has_gap: bool,
    /// The cursor that home's stream was last sent back to. A stream loses nothing, so once is enough.
    pub rewound_to: Option<Epoch>,
    /// When the verifier last changed its cursor by itself. An update for the old one may seem to be for the new.
    pub changed_at: Nanos,
    /// The updates at its cursor that have been worked through in vain, but may be true of another history.
    pub failures: u8,
    /// However late it is, it is not overdue before this while home is active.
    pub grace: Nanos,
    /// When an update of it last verified.
    pub advanced_at: Nanos,
    /// When the first piece of its first window did, until it has the last.
    first_piece_at: Option<Nanos>,
    /// Whether it is set aside.
    pub is_aside: bool,
    /// How often it has been refused since it last had an update, or was in no trouble.
    pub refusals: u32,
    /// The relays among those that have said that waiting will not help.
    pub refused_by: Vec<Arc<str>>,
    /// When it last dropped its window because of those.
    pub started_over_at: Nanos,
    /// Whether a relay has said that it has deleted history which the query needs, until the query has caught up.
    pub needs_old_history: bool,
}

/// What home has of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtHome {
    Unasked,
    Asked(Transport),
    /// It is not asked while the carrier sends the first window.
    Carried,
    /// It has declined since then.
    Declined(Nanos),
}

/// Which queries the search is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// None is set aside.
    All,
    /// Those that are not set aside.
    Others,
    Aside,
}

impl Turn {
    /// Whether the search has to look at `query`.
    #[inline]
    pub fn heeds(self, query: &Tracked) -> bool {
        self != Self::Others || !query.is_aside
    }
}

impl Tracked {
    pub fn new(id: QueryId, text_bytes: usize, starts_now: bool, now: Nanos) -> Self {
        Self {
            id,
            text_bytes,
            due: None,
            is_joining: true,
            starts_now,
            is_dated: !starts_now,
            was_live: false,
            is_eager: false,
            added_at: now,
            at_home: AtHome::Unasked,
            streamed_until: None,
            large_until: 0,
            was_weighed: false,
            tries_stream: false,
            trains_until: 0,
            has_gap: false,
            rewound_to: None,
            changed_at: -NEVER,
            failures: 0,
            grace: 0,
            advanced_at: now,
            first_piece_at: None,
            is_aside: false,
            refusals: 0,
            refused_by: Vec::new(),
            started_over_at: -NEVER,
            needs_old_history: false,
        }
    }

    pub fn follow(&mut self, progress: &Progress) {
        let due = if self.is_eager { progress.proof_due.min(progress.due) } else { progress.proof_due };
        (self.due, self.is_joining) = (Some(due), progress.is_joining());
    }

    /// Takes in an update that covered `span` of the feed. A relay that gains on the feed quickly earns grace faster
    /// than it uses it up, and one that only keeps pace or trickles does not.
    pub fn advance(&mut self, progress: &Progress, span: Nanos, now: Nanos) {
        let earned = match self.is_joining {
            true => (self.grace.max(now - PIECE_TIME) + span / FIRST_WINDOW_SPEED)
                .min(*self.first_piece_at.get_or_insert(now) + FIRST_WINDOW_TIME),
            false => now + (span - (now - self.advanced_at)) / CATCH_UP_SPEED,
        };
        self.follow(progress);
        self.first_piece_at.take_if(|_| !self.is_joining);
        self.grace = earned.min(now + PIECE_TIME).max(if self.is_joining { self.grace } else { 0 });
        (self.advanced_at, self.has_gap, self.rewound_to) = (now, false, None);
        self.failures = 0;
        self.forget_refusals();
    }

    /// Takes in a piece of its logs of amendments. Those earn grace only for a first window, and only for so long.
    pub fn take_piece_of_logs(&mut self, now: Nanos) {
        let last = *self.first_piece_at.get_or_insert(now) + FIRST_WINDOW_TIME;
        if self.is_joining {
            self.grace = self.grace.max(last.min(now + PIECE_TIME));
        }
        (self.advanced_at, self.rewound_to, self.failures) = (now, None, 0);
    }

    pub fn forget_refusals(&mut self) {
        (self.refusals, self.refused_by) = (0, Vec::new());
    }

    /// When its next update is late. Without a bound that is known only from its grace.
    #[inline]
    pub fn late_at(&self, timetable: Option<Timetable>) -> Nanos {
        let Some(due) = self.due else { return NEVER };
        match (self.at_home, timetable) {
            (AtHome::Declined(since), _) => since,
            (_, Some(timetable)) if self.is_joining => {
                self.grace.max(timetable.deadline(due) + PIECE_TIME / 2)
            }
            (_, Some(timetable)) => timetable.deadline(due),
            (_, None) => self.grace.max(self.advanced_at + PIECE_TIME),
        }
    }

    /// When to act on that. Grace ends early if home has been silent since `active_at`.
    #[inline]
    pub fn overdue_at(&self, timetable: Option<Timetable>, active_at: Nanos, timeout: Nanos) -> Nanos {
        match (self.at_home, timetable.zip(self.due)) {
            (AtHome::Declined(_), _) | (_, None) => self.late_at(timetable),
            (_, Some((timetable, due))) if self.is_joining => {
                self.grace.min(active_at + timeout + PIECE_TIME).max(timetable.deadline(due) + PIECE_TIME / 2)
            }
            (_, Some((timetable, due))) => {
                self.grace.min(active_at + 2 * timeout).max(timetable.deadline(due))
            }
        }
    }

    /// Until when a piece of its first window counts as under way on a stream.
    pub fn piece_comes_until(&self) -> Nanos {
        if self.is_joining { self.large_until.max(self.trains_until) } else { -NEVER }
    }
}
