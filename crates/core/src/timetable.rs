//! Which epochs a query has results for.

use std::ops::Range;
use std::sync::LazyLock;

use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{TimeZone, TimeZoneDatabase};

use crate::proof::plan::Plan;
use crate::query::{Anchor, timestamp};
use crate::recording::ZoneRules;
use crate::{Epoch, Feed, Query, QueryError, Start};

const SECOND_NS: u64 = 1_000_000_000;
pub(crate) const MINUTE_NS: u64 = 60 * SECOND_NS;
const DAY_NS: u64 = 24 * 60 * MINUTE_NS;
/// A running start takes a window and a step more, which pays only if they have this long to come.
const LEAST_RUN_NS: u64 = SECOND_NS;
/// Every zone's offset has been a multiple of this since 1979.
pub(crate) const OFFSET_UNIT_NS: u64 = 15 * MINUTE_NS;
/// The most that a zone has put its clocks back in this century.
pub(crate) const LONGEST_CHANGE_NS: u64 = 180 * MINUTE_NS;

/// The rules that are compiled in. A machine's own are never read, since two subscribers would then disagree.
static ZONES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// The epochs of a query's results, on one feed.
#[derive(Clone, Debug)]
pub struct Timetable {
    feed: Feed,
    plan: Plan,
    ends: Ends,
    /// For `SINCE` a time of day, that in nanoseconds past midnight, and its zone.
    daily: Option<(u64, TimeZone)>,
}

#[derive(Clone, Debug)]
enum Ends {
    /// One step apart, from the first.
    Regular,
    /// Whenever the zone's clocks show this many nanoseconds past midnight, give or take whole steps. See [`next_end`].
    Local(u64, TimeZone),
    /// One step apart, from the first of these epochs to the second.
    Parts(Epoch, Epoch),
}

impl Timetable {
    /// Fails if a duration or a time does not fit the feed's epochs, or a zone is unknown.
    pub fn new(feed: &Feed, query: &Query) -> Result<Self, QueryError> {
        let fail = |place, message| QueryError::new(&query.text, place, message);
        let last = query.interval.as_ref().map(|interval| last_epoch(feed, interval));
        let last = last.transpose().map_err(|message| fail(&query.window.place, message))?;
        let plan = Plan::new(feed, query)?;
        let ends = match &query.anchor {
            Some(anchor) => local_ends(feed, plan.step, anchor, query.zone_rules.as_ref())
                .map_err(|message| fail(&anchor.place, message))?,
            None => last.zip(query.interval.as_ref()).map_or(Ends::Regular, |(last, interval)| {
                // Parts that end before the feed began have no result.
                let earlier = ((interval.end - interval.start) / feed.epoch_ns - 1).min(last.0);
                Ends::Parts(Epoch(last.0 - earlier / plan.step * plan.step), last)
            }),
        };
        let daily = match &ends {
            Ends::Local(time_ns, zone) if query.since => Some((*time_ns, zone.clone())),
            _ => None,
        };
        Ok(Self { feed: *feed, ends: if plan.is_aligned() { Ends::Regular } else { ends }, plan, daily })
    }

    /// The usual number of epochs between results.
    pub fn step(&self) -> u64 {
        self.plan.step
    }

    /// How many results it has, if it is over a fixed interval.
    pub fn count(&self) -> Option<u64> {
        if let Ends::Parts(first, last) = self.ends {
            Some((last.0 - first.0) / self.plan.step + 1)
        } else {
            None
        }
    }

    /// The start that `wanted` means. It names an epoch if the present has no bearing on it.
    pub fn start(&self, wanted: Start) -> Start {
        match (self.count(), wanted) {
            (Some(_), Start::Now) | (Some(1), Start::Newest) => Start::At(Epoch(0)),
            _ => wanted,
        }
    }

    /// The epoch of the result that follows the one for `epoch`, unless that was the last.
    pub fn after(&self, epoch: Epoch) -> Option<Epoch> {
        match self.ends {
            Ends::Regular if !self.plan.is_aligned() => Some(Epoch(epoch.0.saturating_add(self.plan.step))),
            _ => self.first_from(Epoch(epoch.0.saturating_add(1))),
        }
    }

    /// The earliest epoch from `epoch` on that can have a result.
    pub fn first_from(&self, epoch: Epoch) -> Option<Epoch> {
        match &self.ends {
            Ends::Regular => Some(self.plan.align(epoch.min(Epoch::MAX))),
            Ends::Parts(first, last) => {
                let from = epoch.max(*first).0;
                last.0.checked_sub(from).map(|left| Epoch(from + left % self.plan.step))
            }
            Ends::Local(time_ns, zone) => {
                let end_ns = next_end(*time_ns, self.step_ns(), zone, self.feed.end_ns(epoch));
                Some(self.feed.epoch_ending(end_ns).max(epoch))
            }
        }
    }

    /// The latest epoch up to `epoch` that can have a result. A change of clocks puts two less than two steps apart.
    pub fn last_by(&self, epoch: Epoch) -> Option<Epoch> {
        let epoch = epoch.min(if let Ends::Parts(_, last) = self.ends { last } else { Epoch::MAX });
        let earlier = self.first_from(Epoch(epoch.0.saturating_sub(2 * self.step())));
        let last = std::iter::successors(earlier, |at| self.after(*at)).take_while(|at| *at <= epoch).last();
        self.first_from(epoch).filter(|first| *first == epoch).or(last)
    }

    /// The latest result up to `epoch` among that for `first` and those that follow it, or else `first`.
    pub fn last_in_step(&self, first: Epoch, epoch: Epoch) -> Epoch {
        match self.ends {
            Ends::Regular => Epoch(first.0 + epoch.0.saturating_sub(first.0) / self.step() * self.step()),
            _ => self.last_by(epoch).map_or(first, |last| last.max(first)),
        }
    }

    /// For a filtered board that would wait for its first result, the epoch of the result before that. No first window
    /// can be [sent ahead](crate::proof::ahead), whereas a step from there can.
    pub(crate) fn running_start(&self, present: Epoch) -> Option<Epoch> {
        let last = (self.plan.may_go_ahead() && self.is_regular()).then(|| self.last_by(present))??;
        let [since_ns, until_ns] =
            [present.0 - last.0, last.0 + self.step() - present.0].map(|epochs| epochs * self.feed.epoch_ns);
        ((1..=MINUTE_NS).contains(&since_ns) && until_ns > LEAST_RUN_NS).then_some(last)
    }

    /// How many epochs the result for `epoch` comes after the one before it. That is one step if these rules give no such result.
    pub fn last_step(&self, epoch: Epoch) -> u64 {
        let Plan { step, longest_step, .. } = self.plan;
        if self.is_regular() || !self.has(epoch) {
            return step;
        }
        let before = epoch.0.checked_sub(1).and_then(|before| self.last_by(Epoch(before)));
        before.map_or(longest_step, |before| longest_step.min(epoch.0 - before.0))
    }

    /// The epoch of the first result for a saved `place`. A zone's rules may have changed since it was saved, and rounding
    /// it forward would then skip a result.
    pub fn resume_at(&self, place: Epoch) -> Option<Epoch> {
        if self.fits_some_rules(place) { Some(place) } else { self.first_from(place) }
    }

    /// Whether `epoch` can have a result.
    pub fn has(&self, epoch: Epoch) -> bool {
        self.first_from(epoch) == Some(epoch)
    }

    /// Whether `epoch` can have a result under these rules for the query's zone, or under any that another release has.
    pub fn fits_some_rules(&self, epoch: Epoch) -> bool {
        let (end_ns, step_ns) = (self.feed.end_ns(epoch), self.step_ns());
        match &self.ends {
            Ends::Local(time_ns, zone) if zone.to_fixed_offset().is_err() => {
                let mut shown =
                    (0..DAY_NS / OFFSET_UNIT_NS).map(|units| end_ns % DAY_NS + units * OFFSET_UNIT_NS);
                let may_be_jump =
                    end_ns.is_multiple_of(OFFSET_UNIT_NS) && !OFFSET_UNIT_NS.is_multiple_of(step_ns);
                shown.any(|it| it % step_ns == time_ns % step_ns) || may_be_jump || self.has(epoch)
            }
            _ => self.has(epoch),
        }
    }

    /// Whether a result is missing between these two, even if a release with other zone rules chose them.
    pub fn is_gap(&self, earlier: Epoch, later: Epoch) -> bool {
        let following = std::iter::successors(self.after(earlier), |at| self.after(*at));
        let longest_ns = (2 * self.step_ns() - 1).min(self.step_ns() + LONGEST_CHANGE_NS);
        let is_too_far = self.feed.end_ns(later) - self.feed.end_ns(earlier) > longest_ns;
        // Releases up to 0.3.0 had no result at a jump.
        following.take_while(|at| *at < later).any(|at| !self.is_jump(at))
            && (is_too_far || self.has(earlier) && self.has(later))
    }

    /// The first instant of the window that ends with `epoch`.
    pub fn start_ns(&self, epoch: Epoch) -> u64 {
        match self.plan.grows {
            true => self.feed.start_ns(Epoch(self.boundary_before(epoch.0 + 1))),
            false => self.feed.end_ns(epoch).saturating_sub(self.plan.window * self.feed.epoch_ns),
        }
    }

    /// For `SINCE` a time of day, the timetable with a result just at each such time.
    pub fn days(&self) -> Option<Self> {
        let ((time_ns, zone), mut plan) = (self.daily.clone()?, self.plan.clone());
        plan.step = DAY_NS / self.feed.epoch_ns;
        Some(Self { feed: self.feed, plan, ends: Ends::Local(time_ns, zone), daily: None })
    }

    /// The first [boundary](crate::periods) after an edge. For a time of day that the clocks jump over, that is the first
    /// result from the jump on.
    pub(crate) fn boundary_after(&self, edge: u64) -> u64 {
        let Some(days) = self.days() else {
            return edge + self.plan.window
                - (edge + self.feed.genesis_ns / self.feed.epoch_ns) % self.plan.window;
        };
        let last = days.first_from(Epoch(edge)).and_then(|last| self.first_from(last));
        last.expect("only an interval has a last result").0.max(edge) + 1
    }

    /// The last boundary before an edge, or the genesis.
    pub(crate) fn boundary_before(&self, edge: u64) -> u64 {
        let earliest = edge.saturating_sub(self.plan.window);
        // The longest window spans little over two days, of which one may show its time twice.
        let boundaries = std::iter::successors(Some(earliest), |at| Some(self.boundary_after(*at))).take(5);
        boundaries.take_while(|at| *at < edge).last().unwrap_or(earliest)
    }

    /// The epochs that end as the clocks of the query's zone change, from the feed's genesis on.
    pub fn clock_changes(&self) -> impl Iterator<Item = Epoch> {
        let zone = if let Ends::Local(_, zone) = &self.ends { Some(zone) } else { None };
        let changes = zone.into_iter().flat_map(|zone| zone.following(timestamp(self.feed.genesis_ns)));
        changes.map_while(|it| Some(self.feed.epoch_ending(it.timestamp().as_nanosecond().try_into().ok()?)))
    }

    /// Whether the result for `epoch` stands for a time that the clocks never showed.
    fn is_jump(&self, epoch: Epoch) -> bool {
        let (Ends::Local(time_ns, zone), end_ns) = (&self.ends, self.feed.end_ns(epoch)) else {
            return false;
        };
        wait_ns(*time_ns, self.step_ns(), end_ns, offset_ns(zone, end_ns)) > 0
    }

    fn step_ns(&self) -> u64 {
        self.plan.step * self.feed.epoch_ns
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

fn local_ends(
    feed: &Feed,
    step: u64,
    Anchor { minutes, zone, .. }: &Anchor,
    recorded: Option<&ZoneRules>,
) -> Result<Ends, String> {
    if !MINUTE_NS.is_multiple_of(feed.epoch_ns) {
        return Err("this feed's epochs do not divide a minute, so it has no ends at a time of day".into());
    } else if !DAY_NS.is_multiple_of(step * feed.epoch_ns) {
        return Err("to align to a time of day, the step must divide 24h, as 5m, 90m and 1d do".into());
    }
    let zone = DateTimeParser::new()
        .parse_time_zone_with(&ZONES, zone)
        .ok()
        .filter(|zone| {
            !zone.is_unknown() && zone.to_fixed_offset().map_or(true, |offset| offset.seconds() % 60 == 0)
        })
        .ok_or_else(|| {
            let city = format!("/{}", zone.replace(' ', "_").to_lowercase());
            let named = ZONES.available().find(|name| name.as_str().to_lowercase().ends_with(&city));
            let example = named.as_ref().map_or("America/New_York", |name| name.as_str());
            format!("no such time zone; write its full name, as {example}, or an offset, as -05:00")
        })?;
    Ok(Ends::Local(u64::from(*minutes) * MINUTE_NS, recorded.map_or(zone, |rules| rules.0.clone())))
}

/// The first instant from `from_ns` on at which the zone's clocks show `time_ns`, give or take whole steps.
///
/// A jump over that time counts too, where two results would otherwise be more than a step apart. Hourly bars need none,
/// and one more would count trades twice.
fn next_end(time_ns: u64, step_ns: u64, zone: &TimeZone, from_ns: u64) -> u64 {
    // A change at `from_ns` itself counts as still to come.
    let before_ns = from_ns.saturating_sub(1);
    let old_offset_ns = offset_ns(zone, before_ns);
    let unchanged_ns = from_ns.saturating_add(wait_ns(time_ns, step_ns, from_ns, old_offset_ns));
    let change = zone.following(timestamp(before_ns)).next();
    let change_ns = change.and_then(|change| u64::try_from(change.timestamp().as_nanosecond()).ok());
    let Some(change_ns) = change_ns.filter(|at| *at <= unchanged_ns) else { return unchanged_ns };
    let new_offset_ns = offset_ns(zone, change_ns);
    let new_wait_ns = wait_ns(time_ns, step_ns, change_ns, new_offset_ns);
    // Clocks that go forward can put a result off only by jumping over its time.
    let is_put_off = new_offset_ns > old_offset_ns && new_wait_ns > unchanged_ns - change_ns;
    if is_put_off || new_wait_ns == 0 { change_ns } else { next_end(time_ns, step_ns, zone, change_ns + 1) }
}

/// How long after `from_ns` a clock with this offset shows `time_ns`, give or take whole steps.
fn wait_ns(time_ns: u64, step_ns: u64, from_ns: u64, offset_ns: i128) -> u64 {
    (i128::from(time_ns) - i128::from(from_ns) - offset_ns).rem_euclid(step_ns.into()) as u64
}

fn offset_ns(zone: &TimeZone, at_ns: u64) -> i128 {
    i128::from(zone.to_offset(timestamp(at_ns)).seconds()) * i128::from(SECOND_NS)
}
