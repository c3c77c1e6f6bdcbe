//! When and where a workload's faults strike.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::run::Run;
use crate::swarm::Crowd;
use crate::workload::{Target, Workload};

/// A time during which a fault was striking a relay, the exchange or the line.
#[derive(Clone, Debug)]
pub struct Hit {
    /// The fault's place in the workload.
    pub fault: usize,
    /// What it struck.
    pub scope: Scope,
    /// For a relay or the line, all the time that it was unsound. For the exchange, the moment of a stop or of a return.
    pub span_ns: Range<u64>,
}

/// What a fault struck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The relay at this place in the feed file.
    Relay(usize),
    /// The exchange.
    Exchange,
    /// The line of all this machine's subscribers.
    Line,
    /// The line of the addresses in the fault's share.
    Share,
}

/// Gives each fault on relays its `relays`: the next ones round the list, unless it names them itself.
pub fn aim(workload: &mut Workload, relays: usize) -> Result<()> {
    let regions = workload.regions;
    ensure!(regions == 1 || regions <= relays, "there are {regions} regions, and only {relays} relays");
    let mut next = (0..relays).cycle();
    for fault in workload.fault.iter_mut().filter(|fault| fault.target == Target::Relay) {
        if fault.relays.is_empty() {
            let count = fault.count_of(relays);
            ensure!(count <= relays, "a fault hits {count} relays, and there are {relays}");
            fault.relays = next.by_ref().take(count).collect();
        }
        ensure!(
            fault.relays.iter().all(|relay| *relay < relays),
            "a fault names a relay past the last of {relays}"
        );
    }
    Ok(())
}

/// The exchange's nodes, in the order in which the fault at `place` takes its `count` of them.
pub fn members_in_turn(
    workload: &Workload,
    place: usize,
    members: usize,
    leader: Option<usize>,
) -> Vec<usize> {
    let followers = (0..members).filter(|member| Some(*member) != leader);
    match workload.fault[place].target {
        Target::Member => {
            let earlier = workload.fault[..place].iter().filter(|other| other.target == Target::Member);
            (0..members).cycle().skip(earlier.map(|other| other.count as usize).sum()).take(members).collect()
        }
        Target::Leader => leader.into_iter().chain(followers).collect(),
        Target::Follower => followers.collect(),
        Target::Relay | Target::Region | Target::Subscribers => Vec::new(),
    }
}

/// The hits on one machine's crowd of faults that are injected at most `slack_ns` before or after their time.
/// A share of the subscribers is some of each machine's if it `is_even`, and otherwise a run of whole machines.
pub fn planned(run: &Run, crowd: &Crowd, is_even: bool, slack_ns: u64) -> Vec<Hit> {
    let (workload, mut hits) = (&run.workload, Vec::new());
    for (place, fault) in workload.fault.iter().enumerate() {
        let (at_ns, undone_ns) = (run.at(fault.at), fault.lasts.map(|lasts| run.at(fault.at + lasts)));
        let mut hit = |scope, from_ns: u64, to_ns: u64| {
            hits.push(Hit {
                fault: place,
                scope,
                span_ns: from_ns - slack_ns..to_ns.saturating_add(slack_ns),
            });
        };
        // A liar from the start is taken to have lied while subscribers connected.
        let (from_ns, to_ns) =
            (if fault.at.is_zero() { slack_ns } else { at_ns }, undone_ns.unwrap_or(u64::MAX));
        let in_region = |region| workload.in_region(region, run.feed.relays.len());
        for relay in fault.region.map_or_else(|| fault.relays.clone(), in_region) {
            hit(Scope::Relay(relay), from_ns, to_ns);
        }
        match fault.target {
            Target::Subscribers if is_even => hit(Scope::Share, from_ns, to_ns),
            Target::Subscribers if workload.hits_part(place, &crowd.part, crowd.parts) => {
                hit(Scope::Line, from_ns, to_ns)
            }
            Target::Subscribers | Target::Relay => {}
            _ => [at_ns]
                .into_iter()
                .chain(undone_ns)
                .for_each(|moment_ns| hit(Scope::Exchange, moment_ns, moment_ns)),
        }
    }
    hits
}
