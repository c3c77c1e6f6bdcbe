//! When an epoch's result should have come from home.

use tickproof_core::{Clock, Epoch, Nanos};

use crate::tuning::{BEHIND, FIRST_PEAK, LONGEST_WAIT, MARGIN, PEAK_MEMORY, QUICK_STEPS, SHED_WAIT};

/// What home's recent updates have shown. Lateness is kept as local time less exchange time, so that a new bound
/// does not move it.
#[derive(Debug, Default)]
pub struct Deadline {
    /// The greatest recent lateness, and when it last faded.
    peak: Option<(Nanos, Nanos)>,
    /// The lateness of the last result.
    last: Option<Nanos>,
    /// That of the newest epoch in the last update, at whichever try.
    newest: Option<Nanos>,
    /// The least recent lateness, which rises by a quarter of the way to each later result's.
    pub least: Option<Nanos>,
    /// How much later than that home says that it often is. It can only lose its subscriber by that.
    pub spread: Nanos,
    /// Whether home says that it is full, or that it lacks an epoch, and so is late without having lost anything.
    pub is_full: bool,
    pub lacks_epoch: bool,
    /// Whether its last result came after the cap.
    pub was_past_cap: bool,
    /// Since when even the newest epoch of each update has, so that it was late and no catch-up.
    pub lags_since: Option<Nanos>,
    /// Since when the peak has been past the cap, so that another relay should be sought.
    pub slow_since: Option<Nanos>,
    /// When it last made up for results that were past the cap.
    pub caught_up_at: Option<Nanos>,
    /// While it lasts, nothing above puts the deadline off.
    pub probation: Option<Probation>,
}

/// A relay that takes over from a punctual home must at first be as punctual.
///
/// It has won one race, which a slow or lying relay can do by luck. So neither its lateness nor its excuses give it more
/// time, and the next relay is asked as soon as a result is overdue.
#[derive(Clone, Copy, Debug)]
pub struct Probation {
    /// The least lateness of the last punctual home, and what a longer path adds to that.
    least: Nanos,
    until: Nanos,
    /// The steps that have been taken during it, in any number of searches.
    steps: u32,
    /// Whether the home before this one was that punctual home.
    is_first: bool,
}

impl Probation {
    /// Whether an update of home's ends it. If other relays have often been no quicker, asking them only adds to the load.
    #[inline]
    fn is_passed(&self, now: Nanos) -> bool {
        now >= self.until || self.steps > QUICK_STEPS
    }
}

/// The local times that go with epoch 0's result.
#[derive(Clone, Copy)]
pub struct Timetable {
    epoch: Nanos,
    /// When it is overdue, by what is usual for home and what home says.
    deadline: Nanos,
    /// When it is no longer on time.
    cap: Nanos,
    /// The latest deadline, whatever home says or does.
    limit: Nanos,
}

impl Deadline {
    /// There are none without a bound on exchange time. One that `can_hedge` can ask another relay at little cost.
    #[inline]
    pub fn timetable(
        &self,
        clock: &Clock,
        round_trip: Nanos,
        can_hedge: bool,
        now: Nanos,
    ) -> Option<Timetable> {
        let (end, epoch) = (clock.earliest_end(Epoch(0), now)?, clock.span(1));
        // The bound is high by up to an epoch.
        let [expected, cap] = [FIRST_PEAK, BEHIND].map(|lateness| end + epoch + round_trip + lateness);
        let limit = cap.max(end + LONGEST_WAIT);
        let usual =
            self.peak.map(|(peak, _)| peak).max(self.last).unwrap_or(expected).max(self.least.unwrap_or(end));
        // A request costs a relay more than an update, and delays all behind it. So the margin grows along its queue.
        let most = epoch.min(SHED_WAIT / 2);
        let queued = self.last.unwrap_or(end) + most.min(self.queue(clock) / 2);
        let mut usual = usual.max(queued) + MARGIN + if self.is_full { most } else { 0 };
        // A relay with room sends each epoch's updates before the next epoch.
        let has_room =
            !self.is_full && self.caught_up_at.is_none_or(|at| now - at > PEAK_MEMORY) && usual < cap;
        let least = self.probation.map(|it| it.least).or(self.least.filter(|_| can_hedge && has_room));
        if let Some((soonest, least)) = clock.latest_end(Epoch(0)).zip(least) {
            usual = usual.min((soonest + epoch).max(least + MARGIN) + MARGIN);
        }
        let deadline = usual.clamp(if self.lacks_epoch { cap } else { end }, limit);
        Some(Timetable { epoch, deadline, cap, limit })
    }

    /// Whether home has yet to earn the right to hold up a search.
    #[inline]
    pub fn is_on_probation(&self, now: Nanos) -> bool {
        self.probation.is_some_and(|probation| !probation.is_passed(now))
    }

    /// The probation of the next home, whose path is so much `longer`, if it is found by a search that `was_quick`.
    ///
    /// There is none after a late home, a long search or two probations in a row. All relays may be busy then, and a crowd
    /// must not go on moving among them.
    pub fn next_probation(&self, was_quick: bool, longer: Nanos, now: Nanos) -> Option<Probation> {
        let least = match self.probation {
            Some(last) => last.is_first.then_some(last.least),
            None => self.least.filter(|_| was_quick && !self.is_known_late()),
        }?;
        Some(Probation {
            least: least + longer.max(0),
            until: now + PEAK_MEMORY,
            steps: 0,
            is_first: self.probation.is_none(),
        })
    }

    pub fn note_step(&mut self) {
        self.probation.iter_mut().for_each(|it| it.steps = it.steps.saturating_add(1));
    }

    /// Call when an update of home's has verified.
    #[inline]
    pub fn note_service(&mut self, now: Nanos) {
        self.probation.take_if(|probation| probation.is_passed(now));
    }

    /// Whether home has said or shown that it is late, and so has not simply fallen silent.
    pub fn is_known_late(&self) -> bool {
        self.lacks_epoch || self.is_full || self.was_past_cap
    }

    /// Takes in that the result for `epoch` has come from home at the first try. A stream hides its own second tries, so
    /// there it takes two late results in a row to raise the peak.
    pub fn note(&mut self, timetable: Timetable, epoch: Epoch, is_streamed: bool, now: Nanos) {
        let lateness = (now - timetable.start(epoch)).min(timetable.limit);
        let before = self.last.replace(lateness).unwrap_or(lateness);
        let (peak, at) = self.peak.unwrap_or((lateness, now));
        let fade = (now - at) as f64 / (now - at + PEAK_MEMORY) as f64;
        let faded = peak - ((peak - lateness).max(0) as f64 * fade) as Nanos;
        let is_sure = !is_streamed || lateness >= timetable.cap;
        self.peak = Some((faded.max(if is_sure { lateness } else { lateness.min(before) }), now));
        let is_slow = self.peak.is_some_and(|(peak, _)| peak > timetable.cap + MARGIN);
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
    }

    /// Takes in a catch-up from `epoch`, after a trouble that was `noticed_at` some time. A crowd's catch-ups may queue
    /// behind it. If troubles follow each other, their lateness is home's usual one.
    pub fn note_catch_up(&mut self, timetable: Timetable, epoch: Epoch, noticed_at: Nanos, now: Nanos) {
        if self.caught_up_at.is_some_and(|at| (1..PEAK_MEMORY).contains(&(noticed_at - at))) {
            self.note(timetable, epoch, false, now);
        }
        self.peak = self.peak.max(Some((timetable.cap, now)));
        self.caught_up_at = Some(now);
    }

    /// Takes in that an update of home's has reached `to`, at whichever try.
    pub fn note_reach(&mut self, clock: &Clock, to: Epoch, now: Nanos) {
        let lateness = *self.newest.insert(now - clock.span(to.0) + clock.span(1));
        self.least = Some(self.least.map_or(lateness, |least| lateness.min(least + (lateness - least) / 4)));
    }

    /// What a queue on the path seems to add to a round trip.
    pub fn queue(&self, clock: &Clock) -> Nanos {
        self.last.zip(clock.latest_end(Epoch(0))).map_or(0, |(last, soonest)| 2 * (last - soonest).max(0))
    }

    /// How much later than the quickest head home's updates come, at their best.
    pub fn lateness(&self, clock: &Clock) -> Nanos {
        self.least.zip(clock.latest_end(Epoch(0))).map_or(0, |(least, soonest)| least - soonest)
    }

    /// Whether the last update was so late that results turn stale.
    pub fn is_past_limit(&self, clock: &Clock, now: Nanos) -> bool {
        self.newest
            .zip(clock.earliest_end(Epoch(0), now))
            .is_some_and(|(newest, end)| newest > end + LONGEST_WAIT)
    }

    pub fn lags(&self) -> bool {
        self.lags_since.is_some()
    }

    /// Whether the last update was late for a reason that passes: it made up for lost ones, or a queue has just grown.
    pub fn was_late_once(&self, now: Nanos) -> bool {
        self.was_past_cap
            && self
                .lags_since
                .is_none_or(|since| now - since <= if self.is_full { PEAK_MEMORY } else { LONGEST_WAIT })
    }

    /// How much sooner `at` is than home's updates can be counted on to reach `to`.
    pub fn lead(&self, clock: &Clock, to: Epoch, at: Nanos) -> Option<Nanos> {
        Some(self.least? + self.spread + clock.span(to.0) - clock.span(1) - at)
    }
}

impl Timetable {
    /// With the deadline by which another relay could help, however late home usually is.
    #[inline]
    pub fn for_candidates(self) -> Self {
        Self { deadline: self.deadline.min(self.cap), ..self }
    }

    #[inline]
    pub fn deadline(self, epoch: Epoch) -> Nanos {
        self.deadline + self.start(epoch)
    }

    #[inline]
    pub fn cap(self, epoch: Epoch) -> Nanos {
        self.cap + self.start(epoch)
    }

    pub fn limit(self, epoch: Epoch) -> Nanos {
        self.limit + self.start(epoch)
    }

    #[inline]
    fn start(self, epoch: Epoch) -> Nanos {
        epoch.0.cast_signed().saturating_mul(self.epoch).min(tickproof_core::NEVER)
    }
}
