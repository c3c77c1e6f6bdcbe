//! Says when results were late for want of something other than relays.

use serde::Serialize;

use super::meter::{Role, by_second};
use super::recovery::Punctuality;
use super::report::Measured;

/// A hold-up of this length is a large part of the 250 ms in which a result is on time.
pub const HOLD_UP_MS: u64 = 100;
/// Cores that are this busy have work waiting for them.
pub const FULL: f64 = 0.95;
/// Relays that take this much of the cores that they share with the benchmark are themselves the limit.
const MOSTLY_RELAYS: f64 = 0.75;
/// Losing this much of their cores can tip relays over.
const TAKEN: f64 = 0.15;
/// As much as a far path loses. Fewer drops are repaired in time.
const DROPPED: f64 = 0.005;

/// Relays are charged for such programs, so this sign counts even where no result is late.
const INTRUDED: &str = "other programs ran on the relays' cores";

/// A part of the test rig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// The simulated subscribers.
    Swarm,
    /// The network between them and the relays.
    Line,
    /// Its processors or its disk.
    Machine,
}

/// One sign that a part held results up.
#[derive(Clone, Debug, Serialize)]
pub struct Limit {
    /// Which part.
    pub part: Part,
    /// What was seen.
    pub sign: &'static str,
    /// The late seconds of the run in which it was seen, or just after which.
    pub seconds: Vec<usize>,
    /// In a spread run, the machines on which it was seen, by how often.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<String>,
}

/// Whether each second needs an explanation. One with 99% of its results on time does not, unless someone is not held
/// and most late results are in such seconds, as when one small group is always late.
pub(super) fn late_seconds(seconds: &[Punctuality], is_held: bool) -> Vec<bool> {
    let missed =
        |is_late| seconds.iter().filter(move |second| second.is_late() == is_late).map(Punctuality::missed);
    let any_counts = !is_held && missed(false).sum::<u64>() > missed(true).sum();
    seconds.iter().map(|results| results.is_late() || (any_counts && results.missed() > 0)).collect()
}

/// One machine's limits in the `late` seconds. `seconds` are the results of its own subscribers.
pub(super) fn find(seconds: &[Punctuality], late: &[bool], measured: &Measured) -> Vec<Limit> {
    let relay_cores = by_second(&measured.usages, Role::Relay, |[user, kernel]| user + kernel);
    let relay_user = by_second(&measured.usages, Role::Relay, |[user, _]| user);
    let signs = |second: usize| {
        let at = |series: &[f64]| series.get(second).copied().unwrap_or(0.0);
        let results = seconds.get(second).copied().unwrap_or_default();
        let seen = measured.surroundings.get(second).copied().unwrap_or_default();
        let traffic = seen.traffic.unwrap_or_default();
        let many = |drops: u64| drops as f64 > DROPPED * traffic.packets_down.max(traffic.packets_up) as f64;
        let relays_fill =
            seen.servers.is_none() && seen.cores > 0.0 && at(&relay_cores) > MOSTLY_RELAYS * seen.cores;
        let intruded =
            seen.servers.is_some_and(|servers| servers.user - at(&relay_user) > TAKEN * servers.count);
        let sync_ms =
            measured.disk.as_ref().and_then(|disk| disk.longest_ms.get(second).copied()).unwrap_or(0);
        [
            (Part::Swarm, "results waited for its threads", results.queued * 4 > results.late),
            (Part::Swarm, "its sockets dropped datagrams", many(traffic.socket_drops)),
            (Part::Line, "it delivered packets late", seen.line_lag_ms >= HOLD_UP_MS),
            (Part::Line, "its device dropped packets", many(traffic.device_drops + traffic.unsent)),
            (Part::Machine, "its cores were full", seen.busy > FULL && !relays_fill),
            (Part::Machine, INTRUDED, intruded),
            (Part::Machine, "its host took its cores", seen.stolen > TAKEN),
            (Part::Machine, "it stalled", seen.stall_ms >= HOLD_UP_MS),
            (Part::Machine, "its disk was slow", sync_ms >= HOLD_UP_MS + seen.stall_ms),
        ]
    };
    let mut limits = Vec::from(signs(0).map(|(part, sign, _)| Limit {
        part,
        sign,
        seconds: Vec::new(),
        machines: Vec::new(),
    }));
    for (second, is_late) in late.iter().copied().enumerate() {
        // A result belongs to the second in which its window ended, and may be held up in the next.
        for ((limit, (_, sign, now)), (.., next)) in
            limits.iter_mut().zip(signs(second)).zip(signs(second + 1))
        {
            let counts = if is_late { now || next } else { now && sign == INTRUDED };
            limit.seconds.extend(counts.then_some(second));
        }
    }
    limits.retain(|limit| !limit.seconds.is_empty());
    limits
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::counters::Traffic;
    use crate::bench::meter::Usage;
    use crate::bench::surroundings::{Second, ServerCores};

    /// The limits of five seconds on four cores, of which only second 1 is late, when `plant` changes one of them.
    fn found(
        second: usize,
        plant: impl Fn(&mut Punctuality, &mut Second, &mut [f64; 2]),
    ) -> Vec<(Part, Vec<usize>)> {
        let mut results = [Punctuality { owed: 1000, ..Punctuality::default() }; 5];
        results[1].late = 100;
        let mut surroundings = vec![Second { cores: 4.0, busy: 0.5, ..Second::default() }; 5];
        let mut relay = Usage { cpu_s: vec![[0.5, 0.25]; 5], ..Usage::new(Role::Relay) };
        plant(&mut results[second], &mut surroundings[second], &mut relay.cpu_s[second]);
        let measured = Measured { surroundings, usages: vec![relay], ..Measured::default() };
        find(&results, &late_seconds(&results, false), &measured)
            .into_iter()
            .map(|limit| (limit.part, limit.seconds))
            .collect()
    }

    #[test]
    fn each_part_is_named_for_a_late_second_in_which_it_was_short() {
        let drops = |socket_drops, device_drops| {
            Some(Traffic { packets_down: 1000, socket_drops, device_drops, ..Traffic::default() })
        };
        let intruder = Some(ServerCores { count: 1.0, busy: 1.0, user: 0.75 });
        assert_eq!(found(1, |results, _, _| results.queued = 50), [(Part::Swarm, vec![1])]);
        assert_eq!(found(1, |_, seen, _| seen.traffic = drops(10, 0)), [(Part::Swarm, vec![1])]);
        assert_eq!(found(1, |_, seen, _| seen.traffic = drops(1, 10)), [(Part::Line, vec![1])]);
        assert_eq!(found(2, |_, seen, _| seen.line_lag_ms = 300), [(Part::Line, vec![1])]);
        assert_eq!(found(1, |_, seen, _| seen.busy = 1.0), [(Part::Machine, vec![1])]);
        assert_eq!(found(4, |_, seen, _| seen.servers = intruder), [(Part::Machine, vec![4])]);
    }

    #[test]
    fn full_relays_and_strain_that_made_nothing_late_are_no_limits() {
        assert_eq!(found(1, |_, _, _| {}), []);
        assert_eq!(found(1, |_, seen, relay| (seen.busy, *relay) = (1.0, [2.0, 1.5])), []);
        assert_eq!(
            found(1, |_, seen, _| seen.servers = Some(ServerCores { count: 1.0, busy: 1.0, user: 0.5 })),
            []
        );
        assert_eq!(found(3, |_, seen, _| (seen.busy, seen.line_lag_ms) = (1.0, 300)), []);
    }
}
