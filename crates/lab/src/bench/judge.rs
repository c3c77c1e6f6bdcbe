//! Turns what subscribers saw into waits, displacements and broken promises.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::Result;
use tickproof_core::Epoch;

use super::faults::Hit;
use super::ledger::Ledger;
use super::recovery::{Punctuality, TICK_NS};
use super::report::MAX_SHOWN;
use super::run::{MS, Run, SECOND};
use super::tally::{Cost, Tally};
use super::unprompted::Unprompted;
use super::waits::FOR_EVER_NS;
use crate::oracle::{Delivery, Oracle};
use crate::swarm::{Arrival, Crowd, Stint, Track, Visit};

/// A class is held while its 99th percentile wait is within this.
pub const HELD_NS: u64 = 250 * MS;
/// The promised bound on a fresh result's age. It is also how long a subscriber may go unserved.
const FRESH_NS: u64 = 2 * SECOND;
/// A later result is no service, even if it is fresh. It is what a failover may take across a continent.
const SERVED_NS: u64 = 750 * MS;

/// What the judge must know besides the record.
pub struct Judge<'a> {
    /// The run.
    pub run: &'a Run,
    /// Its faults.
    pub hits: &'a [Hit],
    /// How far this machine's clock may be ahead of the exchange's.
    pub clock_error_ns: u64,
}

/// A result after the first that was owed within the measured span, delivered or not.
#[derive(Clone, Copy)]
struct Owed {
    end_ns: u64,
    wait_ns: u64,
}

/// What went wrong for one subscriber.
#[derive(Default)]
struct Fate {
    refused: bool,
    unserved: bool,
    /// It missed a result, or never caught up after a fault.
    dropped: bool,
}

impl Fate {
    fn cause(&self) -> Option<&'static str> {
        let causes = [(self.refused, "refused"), (self.unserved, "unserved"), (self.dropped, "behind")];
        causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
    }
}

impl Judge<'_> {
    /// Everything but the comparison with the oracle.
    pub fn tally(&self, crowd: &Crowd, visits: &[Visit]) -> Tally {
        let workload = &self.run.workload;
        let mut tally = Tally {
            groups: vec![Default::default(); workload.subscribers.len()],
            faults: vec![Default::default(); workload.fault.len()],
            by_relay: vec![0; self.run.feed.relays.len()],
            late_by_second: vec![0; workload.duration.as_secs_f64().ceil() as usize],
            punctuality: vec![
                Default::default();
                (workload.duration.as_nanos() as u64).div_ceil(TICK_NS) as usize
            ],
            ..Tally::default()
        };
        let [mut refused, mut unserved, mut dropped, mut joined] = [(); 4].map(|()| HashSet::new());
        for visit in visits {
            let fate = self.visit(visit, &mut tally);
            if tally.not_held.len() < MAX_SHOWN {
                tally.not_held.extend(fate.cause().map(|cause| self.story(cause, visit)));
            }
            joined.insert(visit.seat);
            refused.extend(fate.refused.then_some(visit.seat));
            unserved.extend(fate.unserved.then_some(visit.seat));
            dropped.extend(fate.dropped.then_some(visit.seat));
        }
        for seat in crowd.seats() {
            let group = &mut tally.groups[workload.group_of(seat, crowd.subscribers)];
            let failed = [&refused, &unserved, &dropped].iter().any(|seats| seats.contains(&seat));
            group.subscribers += 1;
            group.sound += u64::from(joined.contains(&seat) && !failed);
        }
        (tally.counts.refused, tally.counts.unserved) = (refused.len() as u64, unserved.len() as u64);
        tally
    }

    /// Compares every result with what follows from the seed and the acknowledgements.
    ///
    /// The oracle does not say whose result was bad, so one is enough for nobody here to count as held.
    pub fn check(&self, ledger: &Ledger, visits: &[Visit], tally: &mut Tally) -> Result<()> {
        let feed = &self.run.feed.feed;
        let oracle = Oracle::new(feed);
        ledger.replay(&self.run.market()?, feed, |_, trades| oracle.record(trades.iter().copied()));
        let tracks = visits.iter().flat_map(|visit| &visit.tracks);
        let deliveries: Vec<_> =
            tracks.map(|track| Delivery { query: &track.query, results: &track.seen }).collect();
        let verdict = oracle.check(&deliveries)?;
        let counts = &mut tally.counts;
        (counts.checked, counts.wrong, counts.repeated) = (verdict.checked, verdict.wrong, verdict.repeated);
        counts.skipped += verdict.skipped;
        if verdict.wrong + verdict.skipped + verdict.repeated > 0 {
            tally.groups.iter_mut().for_each(|group| group.sound = 0);
        }
        tally.examples.extend(verdict.examples);
        Ok(())
    }

    fn visit(&self, visit: &Visit, tally: &mut Tally) -> Fate {
        tally.counts.rejections += visit.rejections;
        tally.counts.refusals += visit.refusals_ns.len() as u64;
        tally.counts.switches += visit.stints.len().saturating_sub(1) as u64;
        for complaint in &visit.complaints {
            *tally.complaints.entry(complaint.clone()).or_default() += 1;
        }
        tally.unprompted += Unprompted::of(&visit.unprompted_ns, self.run.span());
        if visit.until_ns == self.run.span().end {
            let last = visit.stints.iter().rfind(|stint| stint.since_ns < visit.until_ns);
            last.and_then(|stint| tally.by_relay.get_mut(stint.relay))
                .into_iter()
                .for_each(|count| *count += 1);
            self.without_service_ns(visit).inspect(|span_ns| tally.without_service.record(*span_ns, 1));
        }
        let troubles = self.troubles(visit, tally);
        let timed = !self.run.workload.subscribers[visit.group].slow_reader;
        let (mut fate, mut longest_ns) = (Fate::default(), vec![None; tally.faults.len()]);
        for track in &visit.tracks {
            self.count(visit, track, timed, tally, &mut fate);
            let mut owed = self.owed(visit, track);
            let missing = owed.iter().filter(|result| result.wait_ns == FOR_EVER_NS).count();
            tally.counts.skipped += missing as u64;
            fate.dropped |= missing > 0;
            if fate.refused && self.was_kept_out(visit, track) {
                // It is not held in any case, and its time outside says nothing of those who were let in.
                owed.drain(..owed.iter().position(|result| result.wait_ns <= HELD_NS).unwrap_or(owed.len()));
            }
            if timed {
                for result in &owed {
                    tally.punctuality[((result.end_ns - self.run.start_ns) / TICK_NS) as usize] +=
                        Punctuality { owed: 1, late: u64::from(result.wait_ns > HELD_NS) };
                }
                let mut disturbed = vec![false; owed.len()];
                for (fault, trouble_ns) in &troubles {
                    let (results, recovered) = episode(&owed, trouble_ns, self.step_ns(track));
                    let longest = owed[results.clone()].iter().map(|result| result.wait_ns).max();
                    longest_ns[*fault] = longest_ns[*fault].max(longest);
                    disturbed[results].fill(true);
                    fate.dropped |= !recovered && !self.is_overtaken(trouble_ns, self.step_ns(track));
                }
                for (result, _) in owed.iter().zip(disturbed).filter(|(_, disturbed)| !disturbed) {
                    tally.groups[visit.group].waits.record(result.wait_ns, 1);
                    let second = (result.end_ns - self.run.start_ns) / SECOND;
                    tally.late_by_second[second as usize] += u64::from(result.wait_ns > HELD_NS);
                }
            }
        }
        for (fault, longest_ns) in tally.faults.iter_mut().zip(&longest_ns) {
            longest_ns.inspect(|wait_ns| fault.longest_waits.record(*wait_ns, 1));
        }
        longest_ns.into_iter().flatten().max().inspect(|wait_ns| tally.failover.record(*wait_ns, 1));
        fate
    }

    /// One line on a subscriber: its stay in seconds of the run, its last relays, and its first query's last waits.
    fn story(&self, cause: &str, visit: &Visit) -> String {
        let at = |ns: &u64| format!("{:.1}", (*ns as i64 - self.run.start_ns as i64) as f64 / SECOND as f64);
        let arrivals = visit.tracks.first().map_or(&[][..], |track| &track.arrivals);
        format!(
            "{cause}, group {}, from {} to {} s; relays [{}]; refusals [{}]; waits [{}] ms",
            visit.group,
            at(&visit.joined_ns),
            at(&visit.until_ns),
            last_few(&visit.stints, |stint| format!("{} at {}", stint.relay, at(&stint.since_ns))),
            last_few(&visit.refusals_ns, at),
            last_few(arrivals, |arrival| (arrival.wait_us / 1000).to_string()),
        )
    }

    /// When each fault was hitting this subscriber's relay or the exchange.
    fn troubles(&self, visit: &Visit, tally: &mut Tally) -> Vec<(usize, Range<u64>)> {
        let mut troubles = Vec::new();
        for Hit { fault, relay, span_ns } in self.hits {
            let ends_ns = visit.stints.iter().skip(1).map(|stint| stint.since_ns).chain([u64::MAX]);
            for (stint, end_ns) in visit.stints.iter().zip(ends_ns) {
                let (from_ns, to_ns) = (stint.since_ns.max(span_ns.start), end_ns.min(span_ns.end));
                if relay.is_none_or(|relay| relay == stint.relay) && from_ns <= to_ns {
                    troubles.push((*fault, from_ns..to_ns));
                    tally.faults[*fault].left += u64::from(relay.is_some() && end_ns < span_ns.end);
                }
            }
        }
        troubles
    }

    /// Whether a fault that hits everyone outlasts this trouble, and began before a subscriber had to have caught up.
    /// Catching up is then judged from the end of that fault.
    fn is_overtaken(&self, trouble_ns: &Range<u64>, step_ns: u64) -> bool {
        let mut everyones = self.hits.iter().filter(|hit| hit.relay.is_none()).map(|hit| &hit.span_ns);
        everyones
            .any(|span_ns| trouble_ns.end < span_ns.end && span_ns.start <= caught_up_by(trouble_ns, step_ns))
    }

    /// From the first fault that struck this subscriber's relay until it had a sound one or the run ended, less what it
    /// was served meanwhile.
    fn without_service_ns(&self, visit: &Visit) -> Option<u64> {
        let stint_at = |at_ns: u64| visit.stints.iter().rposition(|stint| stint.since_ns < at_ns);
        let (struck, place) = self.hits.iter().find_map(|hit| {
            Some(hit).zip(
                stint_at(hit.span_ns.start).filter(|place| hit.relay == Some(visit.stints[*place].relay)),
            )
        })?;
        let is_sound = |stint: &&Stint| {
            !self
                .hits
                .iter()
                .any(|hit| hit.relay == Some(stint.relay) && hit.span_ns.contains(&stint.since_ns))
        };
        let moved_ns =
            visit.stints[place + 1..].iter().find(is_sound).map_or(visit.until_ns, |stint| stint.since_ns);
        let search_ns = struck.span_ns.start..struck.span_ns.end.min(moved_ns);
        let is_service = |result: &&Owed| search_ns.contains(&result.end_ns) && result.wait_ns <= SERVED_NS;
        let served_ns =
            |track| self.owed(visit, track).iter().filter(is_service).count() as u64 * self.step_ns(track);
        Some((search_ns.end - search_ns.start).saturating_sub(visit.tracks.iter().map(served_ns).min()?))
    }

    /// Counts a track's results and their costs, and judges its start and its refusals.
    fn count(&self, visit: &Visit, track: &Track, timed: bool, tally: &mut Tally, fate: &mut Fate) {
        let (span, group) = (self.run.span(), &mut tally.groups[visit.group]);
        let mut arrived_ns = Vec::with_capacity(track.seen.len());
        for (place, (end_ns, arrival)) in self.results(track).enumerate() {
            let wait_ns = u64::from(arrival.wait_us) * 1000;
            tally.counts.results += 1;
            tally.counts.stale += u64::from(!arrival.fresh);
            tally.counts.unmarked_stale +=
                u64::from(arrival.fresh && wait_ns > FRESH_NS + self.clock_error_ns);
            let cost = Cost {
                results: 1,
                bytes: arrival.bytes.into(),
                bare_bytes: arrival.bare_bytes.into(),
                verify_ns: arrival.verify_ns.into(),
            };
            if place == 0 {
                group.first += cost;
            } else if span.contains(&end_ns) {
                group.live += cost;
            }
            arrived_ns.push(end_ns + wait_ns);
        }
        // Whether nothing came for too long after a moment at which the subscriber wanted service.
        let neglected = |since_ns: u64| {
            let deadline_ns = since_ns.max(span.start) + self.step_ns(track) + FRESH_NS;
            match arrived_ns.iter().find(|arrived_ns| **arrived_ns >= since_ns) {
                Some(arrived_ns) => timed && *arrived_ns > deadline_ns,
                None => arrived_ns.is_empty() || deadline_ns < visit.until_ns,
            }
        };
        fate.refused |= visit.refusals_ns.iter().any(|refused_ns| neglected(*refused_ns));
        if visit.joined_ns < span.start {
            // Or else the waits of the results before its first would count nowhere.
            let first_end_ns = self.results(track).next().map_or(u64::MAX, |(end_ns, _)| end_ns);
            fate.unserved |= first_end_ns > span.start + self.step_ns(track) + FRESH_NS;
        } else if timed {
            let wait_ns =
                arrived_ns.first().map_or(FOR_EVER_NS, |first_ns| first_ns.saturating_sub(visit.joined_ns));
            group.first_results.record(wait_ns, 1);
        }
        fate.unserved |= arrived_ns.is_empty();
    }

    /// Whether it was refused before it had any result.
    fn was_kept_out(&self, visit: &Visit, track: &Track) -> bool {
        let first = self.results(track).next();
        let first_ns = first.map_or(u64::MAX, |(end_ns, arrival)| end_ns + u64::from(arrival.wait_us) * 1000);
        visit.refusals_ns.first().is_some_and(|refused_ns| *refused_ns < first_ns)
    }

    fn owed(&self, visit: &Visit, track: &Track) -> Vec<Owed> {
        let delivered =
            |(end_ns, arrival): (u64, Arrival)| Owed { end_ns, wait_ns: u64::from(arrival.wait_us) * 1000 };
        let mut owed: Vec<_> = self.results(track).map(delivered).collect();
        if let Some(last) = owed.last().copied() {
            let ends_ns = (last.end_ns..visit.until_ns).step_by(self.step_ns(track) as usize).skip(1);
            owed.extend(ends_ns.map(|end_ns| Owed { end_ns, wait_ns: FOR_EVER_NS }));
            owed.drain(..usize::from(visit.joined_ns >= self.run.start_ns));
        }
        owed.retain(|result| self.run.span().contains(&result.end_ns));
        owed
    }

    fn results(&self, track: &Track) -> impl Iterator<Item = (u64, Arrival)> {
        let end_ns = |epoch: Epoch| self.run.feed.feed.end_ns(epoch);
        track.seen.iter().zip(&track.arrivals).map(move |(seen, arrival)| (end_ns(seen.epoch), *arrival))
    }

    fn step_ns(&self, track: &Track) -> u64 {
        track.step * self.run.feed.feed.epoch_ns
    }
}

fn last_few<T>(items: &[T], show: impl Fn(&T) -> String) -> String {
    items[items.len().saturating_sub(MAX_SHOWN)..].iter().map(show).collect::<Vec<_>>().join(", ")
}

/// One who leaves before this may not have had the time to catch up.
fn caught_up_by(trouble_ns: &Range<u64>, step_ns: u64) -> u64 {
    trouble_ns.end.saturating_add(step_ns + FRESH_NS)
}

/// The results that a trouble disturbed: from the first that had not arrived when it began, to the first prompt
/// one whose window ended after it. Also whether the subscriber caught up, or left too soon to tell.
fn episode(owed: &[Owed], trouble_ns: &Range<u64>, step_ns: u64) -> (Range<usize>, bool) {
    let first = owed.iter().position(|result| result.end_ns + result.wait_ns >= trouble_ns.start);
    let over_before = |result: &Owed| result.end_ns > caught_up_by(trouble_ns, step_ns);
    let Some(first) = first.filter(|first| !over_before(&owed[*first])) else { return (0..0, true) };
    match owed[first..].iter().position(|result| result.end_ns > trouble_ns.end && result.wait_ns <= HELD_NS)
    {
        Some(caught_up) => (first..first + caught_up + 1, true),
        None => (first..owed.len(), !owed.last().is_some_and(over_before)),
    }
}

#[cfg(test)]
mod tests;
