//! How long results waited, from their epoch's end until the application took them.

use std::ops::Range;
use std::time::Duration;

use tickproof_core::Epoch;

use crate::net::Paths;
use crate::{EPOCH, World, end_of, ms};

/// A result is on time after this on a far network, and a longer path adds what it takes more.
const ON_TIME: Duration = ms(250);
const FAR_ROUND_TRIP: Duration = ms(41);
/// Recovery is judged over any run of so many epochs.
const WINDOW_EPOCHS: usize = 10;
/// The end of a run must be good for this long to count as recovered.
const GOOD_TAIL: Duration = ms(3000);

/// The results that fell due in a span, those never delivered included. First results are left out.
pub struct Waits {
    /// Every wait, less what its path takes more than a far one.
    pub all: Vec<Duration>,
    /// The same, with an epoch taken off each that changed nothing and so may have lingered.
    pub beyond_lingering: Vec<Duration>,
    /// The longest of each subscriber that was owed a result.
    pub longest: Vec<Duration>,
    /// How many subscribers were served on time, on average over the span.
    pub held: f64,
    span: Range<Duration>,
    /// For each epoch of the span, its results and the late ones among them.
    epochs: Vec<[u32; 2]>,
    /// The share of late results that counts as normal. Gaps and jitter make some late on a mixed network.
    normal: f64,
}

/// The value that this share of `values` does not exceed. [`Duration::MAX`] stands for never.
#[track_caller]
pub fn quantile(values: &[Duration], share: f64) -> Duration {
    assert!(!values.is_empty(), "nothing was measured");
    let rank = ((values.len() as f64 * share).ceil() as usize).max(1) - 1;
    *values.to_vec().select_nth_unstable(rank).1
}

impl Waits {
    /// Of the subscribers whose numbers are `watched`. The run should have gone on for a second after the span.
    pub fn of(world: &World, span: Range<Duration>, watched: impl IntoIterator<Item = usize>) -> Self {
        let count = (span.end - span.start).div_duration_f64(EPOCH).ceil() as usize;
        let normal = if world.net.paths() == Paths::Mixed { 0.03 } else { 0.01 };
        let mut waits = Self {
            all: Vec::new(),
            beyond_lingering: Vec::new(),
            longest: Vec::new(),
            held: 0.0,
            span,
            epochs: vec![[0; 2]; count],
            normal,
        };
        for number in watched {
            let (user, before) = (&world.users[number], waits.all.len());
            for query in &user.queries {
                let (Some(first), Some(last)) = (query.results.first(), query.results.last()) else {
                    continue;
                };
                let worth = f64::from(query.step) / (count * user.queries.len()) as f64;
                for [before, taken] in
                    query.results.array_windows().filter(|[_, it]| end_of(it.epoch()) > first.at)
                {
                    let distance = world.net.round_trip(number, taken.relay).saturating_sub(FAR_ROUND_TRIP);
                    let may_linger = query.step == 1 && taken.seen.fingerprint == before.seen.fingerprint;
                    waits.note(
                        end_of(taken.epoch()),
                        taken.wait().saturating_sub(distance),
                        worth,
                        may_linger,
                    );
                }
                let until = waits.span.end.min(query.until.unwrap_or(Duration::MAX));
                let owed =
                    (last.epoch().0..).step_by(query.step as usize).skip(1).map(|epoch| end_of(Epoch(epoch)));
                owed.take_while(|due| *due < until)
                    .for_each(|due| waits.note(due, Duration::MAX, worth, false));
            }
            waits.longest.extend(waits.all[before..].iter().max());
        }
        waits
    }

    fn note(&mut self, due: Duration, wait: Duration, worth: f64, may_linger: bool) {
        if self.span.contains(&due) {
            let counts = &mut self.epochs[((due - self.span.start).as_nanos() / EPOCH.as_nanos()) as usize];
            *counts = [counts[0] + 1, counts[1] + u32::from(wait > ON_TIME)];
            self.held += if wait > ON_TIME { 0.0 } else { worth };
            self.all.push(wait);
            self.beyond_lingering.push(wait.saturating_sub(EPOCH * may_linger.into()));
        }
    }

    /// The share of results that were late.
    pub fn late(&self) -> f64 {
        late_share(&self.epochs)
    }

    /// The same for each second.
    pub fn late_by_second(&self) -> Vec<f64> {
        self.epochs.chunks(WINDOW_EPOCHS).map(late_share).collect()
    }

    /// The share of late results that counts as normal.
    pub fn normal(&self) -> f64 {
        self.normal
    }

    /// Whether no more were late than is normal.
    pub fn is_normal(&self) -> bool {
        self.late() <= self.normal
    }

    /// From the span's start until no second has more late results than is normal, or [`Duration::MAX`].
    pub fn recovery(&self) -> Duration {
        let last_bad =
            self.epochs.windows(WINDOW_EPOCHS).rposition(|second| late_share(second) > self.normal);
        let recovery = last_bad.map_or(Duration::ZERO, |place| EPOCH * (place as u32 + 1));
        if self.span.start + recovery + GOOD_TAIL > self.span.end { Duration::MAX } else { recovery }
    }
}

fn late_share(epochs: &[[u32; 2]]) -> f64 {
    let [all, late] = [0, 1].map(|kind| epochs.iter().map(|counts| f64::from(counts[kind])).sum::<f64>());
    late / all.max(1.0)
}
