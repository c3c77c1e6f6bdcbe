//! Which of a subscriber's results a fault disturbed.

use std::ops::Range;

use super::{FRESH_NS, Judge, Owed};
use crate::bench::faults::{Hit, Scope};
use crate::bench::run::MS;
use crate::bench::tally::Tally;
use crate::swarm::{Stint, Visit};
use crate::workload::Target;

/// A later result is no service, even if it is fresh. It is what a failover may take across a continent.
const SERVED_NS: u64 = 750 * MS;

/// A time in which a fault was hitting one subscriber's relay or line, or the exchange.
pub struct Trouble {
    pub fault: usize,
    pub span_ns: Range<u64>,
    /// A region's loss delays everyone by way of the exchange, but displaces only those who were on its relays.
    pub displaces: bool,
}

impl Judge<'_> {
    /// Also counts the subscriber for each fault whose relay it left.
    pub(super) fn troubles(&self, visit: &Visit, tally: &mut Tally) -> Vec<Trouble> {
        let mut troubles = Vec::new();
        for hit @ Hit { fault, scope, span_ns } in self.hits {
            let displaces =
                *scope != Scope::Exchange || self.run.workload.fault[*fault].target != Target::Region;
            let ends_ns = visit.stints.iter().skip(1).map(|stint| stint.since_ns).chain([u64::MAX]);
            for (stint, end_ns) in visit.stints.iter().zip(ends_ns) {
                let (from_ns, to_ns) = (stint.since_ns.max(span_ns.start), end_ns.min(span_ns.end));
                let is_on_relay = *scope == Scope::Relay(stint.relay);
                if from_ns <= to_ns && (is_on_relay || self.hits_anywhere(hit, visit)) {
                    troubles.push(Trouble { fault: *fault, span_ns: from_ns..to_ns, displaces });
                    tally.faults[*fault].left += u64::from(is_on_relay && end_ns < span_ns.end);
                }
            }
        }
        troubles
    }

    /// Whether it hits this subscriber whichever relay that uses.
    fn hits_anywhere(&self, hit: &Hit, visit: &Visit) -> bool {
        let workload = &self.run.workload;
        match hit.scope {
            Scope::Relay(_) => false,
            Scope::Exchange | Scope::Line => true,
            Scope::Share => workload.hits_address(hit.fault, workload.address_of(visit.seat)),
        }
    }

    /// Whether a fault that no move escapes outlasts this trouble, and began before a subscriber had to have caught up.
    /// Catching up is then judged from the end of that fault.
    pub(super) fn is_overtaken(&self, visit: &Visit, trouble_ns: &Range<u64>, step_ns: u64) -> bool {
        let mut others =
            self.hits.iter().filter(|hit| self.hits_anywhere(hit, visit)).map(|hit| &hit.span_ns);
        others
            .any(|span_ns| trouble_ns.end < span_ns.end && span_ns.start <= caught_up_by(trouble_ns, step_ns))
    }

    /// From the first fault that struck this subscriber's relay until it had a sound one or the run ended, less what it
    /// was served meanwhile.
    pub(super) fn without_service_ns(&self, visit: &Visit) -> Option<u64> {
        let stint_at = |at_ns: u64| visit.stints.iter().rposition(|stint| stint.since_ns < at_ns);
        let (struck, place) = self.hits.iter().find_map(|hit| {
            Some(hit).zip(
                stint_at(hit.span_ns.start)
                    .filter(|place| hit.scope == Scope::Relay(visit.stints[*place].relay)),
            )
        })?;
        let is_sound = |stint: &&Stint| {
            !self
                .hits
                .iter()
                .any(|hit| hit.scope == Scope::Relay(stint.relay) && hit.span_ns.contains(&stint.since_ns))
        };
        let moved_ns =
            visit.stints[place + 1..].iter().find(is_sound).map_or(visit.until_ns, |stint| stint.since_ns);
        let search_ns = struck.span_ns.start..struck.span_ns.end.min(moved_ns);
        let is_service = |result: &&Owed| search_ns.contains(&result.end_ns) && result.wait_ns <= SERVED_NS;
        let served_ns =
            |track| self.owed(visit, track).iter().filter(is_service).count() as u64 * self.step_ns(track);
        let kept = visit
            .tracks
            .iter()
            .filter(|track| (track.asked_ns, track.until_ns) == (visit.joined_ns, visit.until_ns));
        Some((search_ns.end - search_ns.start).saturating_sub(kept.map(served_ns).min()?))
    }
}

/// One who leaves before this may not have had the time to catch up.
fn caught_up_by(trouble_ns: &Range<u64>, step_ns: u64) -> u64 {
    trouble_ns.end.saturating_add(step_ns + FRESH_NS)
}

/// The results that a trouble disturbed: from the first that had not arrived when it began, to the first prompt
/// one whose window ended after it. Also whether the subscriber caught up, or left too soon to tell.
pub fn episode(owed: &[Owed], trouble_ns: &Range<u64>, step_ns: u64) -> (Range<usize>, bool) {
    let first = owed.iter().position(|result| result.end_ns + result.wait_ns >= trouble_ns.start);
    let over_before = |result: &Owed| result.end_ns > caught_up_by(trouble_ns, step_ns);
    let Some(first) = first.filter(|first| !over_before(&owed[*first])) else { return (0..0, true) };
    match owed[first..].iter().position(|result| result.end_ns > trouble_ns.end && !result.is_late()) {
        Some(caught_up) => (first..first + caught_up + 1, true),
        None => (first..owed.len(), !owed.last().is_some_and(over_before)),
    }
}
