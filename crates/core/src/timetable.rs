//! Which epochs a query has results for.

use std::ops::Range;

use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{self, TimeZone};

use crate::proof::plan::Plan;
use crate::query::{Anchor, timestamp};
use crate::{Epoch, Feed, Query, QueryError};

const SECOND_NS: u64 = 1_000_000_000;
const MINUTE_NS: u64 = 60 * SECOND_NS;
const DAY_NS: u64 = 24 * 60 * MINUTE_NS;

/// The epochs of a query's results, on one feed.
#[derive(Clone, Debug)]
pub struct Timetable {
    feed: Feed,
    plan: Plan,
    ends: Ends,
}

#[derive(Clone, Debug)]
enum Ends {
    /// One step apart, from the first.
    Regular,
    /// Whenever the zone's clocks show this many nanoseconds past midnight, give or take whole steps.
    Local(u64, TimeZone),
    Once(Epoch),
}

impl Timetable {
    /// Fails if a duration or a time does not fit the feed's epochs, or a zone is unknown.
    pub fn new(feed: &Feed, query: &Query) -> Result<Self, QueryError> {
        let fail = |place, message| QueryError::new(&query.text, place, message);
        let once = query.interval.as_ref().map(|interval| last_epoch(feed, interval));
        let once = once.transpose().map_err(|message| fail(&query.window.place, message))?;
        let plan = Plan::new(feed, query)?;
        let ends = match &query.anchor {
            Some(anchor) => {
                local_ends(feed, plan.step, anchor).map_err(|message| fail(&anchor.place, message))?
            }
            None => once.map_or(Ends::Regular, Ends::Once),
        };
        Ok(Self { feed: *feed, plan, ends })
    }

    /// The usual number of epochs between results.
    pub fn step(&self) -> u64 {
        self.plan.step
    }

    /// The epoch of the result that follows the one for `epoch`, unless that was the last.
    pub fn after(&self, epoch: Epoch) -> Option<Epoch> {
        match self.ends {
            Ends::Regular => Some(Epoch(epoch.0.saturating_add(self.plan.step))),
            _ => self.first_from(Epoch(epoch.0.saturating_add(1))),
        }
    }

    /// The earliest epoch from `epoch` on that can have a result.
    pub fn first_from(&self, epoch: Epoch) -> Option<Epoch> {
        match &self.ends {
            Ends::Regular => Some(self.plan.align(epoch.min(Epoch::MAX))),
            Ends::Once(only) => Some(*only).filter(|only| epoch <= *only),
            Ends::Local(time_ns, zone) => {
                let end_ns =
                    next_shown(*time_ns, self.plan.step * self.feed.epoch_ns, zone, self.feed.end_ns(epoch));
                Some(self.feed.epoch_ending(end_ns).max(epoch))
            }
        }
    }

    /// The latest epoch up to `epoch` that can have a result. A change of clocks puts two less than two steps apart.
    pub fn last_by(&self, epoch: Epoch) -> Option<Epoch> {
        let earlier = self.first_from(Epoch(epoch.0.saturating_sub(2 * self.step())));
        let last = std::iter::successors(earlier, |at| self.after(*at)).take_while(|at| *at <= epoch).last();
        self.first_from(epoch).filter(|first| *first == epoch).or(last)
    }

    pub(crate) fn is_regular(&self) -> bool {
        matches!(self.ends, Ends::Regular)
    }
}

fn last_epoch(feed: &Feed, interval: &Range<u64>) -> Result<Epoch, String> {
    if let Some(time_ns) = [interval.start, interval.end].into_iter().find(|time| time % feed.epoch_ns > 0) {
        let (epoch, nearest) =
            (std::time::Duration::from_nanos(feed.epoch_ns), time_ns - time_ns % feed.epoch_ns);
        Err(format!(
            "this feed's epochs last {epoch:?}, and each end must lie between two, as {} does",
            timestamp(nearest)
        ))
    } else if interval.end <= feed.genesis_ns {
        Err(format!("this feed began later, at {}", timestamp(feed.genesis_ns)))
    } else {
        Ok(feed.epoch_ending(interval.end))
    }
}

fn local_ends(feed: &Feed, step: u64, Anchor { minutes, zone, .. }: &Anchor) -> Result<Ends, String> {
    if !MINUTE_NS.is_multiple_of(feed.epoch_ns) {
        return Err("this feed's epochs do not divide a minute, so it has no ends at a time of day".into());
    } else if !DAY_NS.is_multiple_of(step * feed.epoch_ns) {
        return Err("to align to a time of day, the step must divide 24h, as 5m, 90m and 1d do".into());
    }
    let zone = DateTimeParser::new()
        .parse_time_zone(zone)
        .ok()
        .filter(|zone| {
            !zone.is_unknown() && zone.to_fixed_offset().map_or(true, |offset| offset.seconds() % 60 == 0)
        })
        .ok_or_else(|| {
            let city = format!("/{}", zone.replace(' ', "_").to_lowercase());
            let named = tz::db().available().find(|name| name.as_str().to_lowercase().ends_with(&city));
            let example = named.as_ref().map_or("America/New_York", |name| name.as_str());
            format!("no such time zone; write its full name, as {example}, or an offset, as -05:00")
        })?;
    Ok(Ends::Local(u64::from(*minutes) * MINUTE_NS, zone))
}

/// The first instant from `from_ns` on at which the zone's clocks show `time_ns`, give or take whole steps.
fn next_shown(time_ns: u64, step_ns: u64, zone: &TimeZone, from_ns: u64) -> u64 {
    let from = timestamp(from_ns);
    let shown_ns = i128::from(from_ns) + i128::from(zone.to_offset(from).seconds()) * i128::from(SECOND_NS);
    let next_ns = from_ns.saturating_add((i128::from(time_ns) - shown_ns).rem_euclid(step_ns.into()) as u64);
    match zone.following(from).next().map(|change| change.timestamp().as_nanosecond()) {
        Some(change_ns) if change_ns <= i128::from(next_ns) => {
            next_shown(time_ns, step_ns, zone, change_ns as u64)
        }
        _ => next_ns,
    }
}
