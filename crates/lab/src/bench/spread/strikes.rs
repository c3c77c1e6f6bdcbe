//! Carries out one machine's share of a workload's faults, by its own clock.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tickproof_exchange::Operator;

use crate::bench::run::{Clock, Run, SECOND};
use crate::cluster::probe;
use crate::threads::joined;
use crate::workload::{Fault, Target};

/// How long before a fault the machines ask who leads. All must have their answer before the leader is struck.
const LOOK_AHEAD_NS: u64 = 3 * SECOND;
/// How long after the run nodes stay, for the results that are owed and the audit's last epochs.
pub const AFTERWARDS_NS: u64 = 20 * SECOND;

/// A fault that is about to strike.
pub struct Due {
    /// Its place in the workload.
    pub place: usize,
    /// With its `region`, if it hits one.
    pub fault: Fault,
    /// The member that leads, if this machine has asked.
    pub leader: Option<usize>,
    /// When it is undone, or else when nodes stop.
    pub until_ns: u64,
}

/// What one machine did about a fault.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Strike {
    /// The region that it took the fault to hit.
    pub region: Option<usize>,
    /// How long after its time the fault was in force, if it hit this machine.
    pub late: Option<Duration>,
}

/// Blocks until each fault is over. `strike` says whether it hit this machine, and only then is it undone.
/// `network` is the folder that `init` wrote, and `needs_leader` says whether this machine is to ask who leads.
pub fn follow(
    run: &Run,
    network: &Path,
    needs_leader: impl Fn(&Fault) -> bool + Sync,
    strike: impl Fn(&Due) -> Result<bool> + Sync,
    undo: impl Fn(&Fault) -> Result<()> + Sync,
) -> Result<Vec<Strike>> {
    let clock = Clock::start();
    let follow_one = |place, mut fault: Fault| {
        let (at_ns, mut leader) = (run.at(fault.at), None);
        clock.sleep_until(at_ns - LOOK_AHEAD_NS);
        if fault.depends_on_leader() && needs_leader(&fault) {
            let operator = Operator::load(network.join("operator.toml"))?;
            let leader = *leader.insert(probe::leader(&operator)?);
            let region = run.workload.region_of(leader, operator.members().len());
            fault.region = (fault.target == Target::Region).then_some(region);
        }
        let undone_ns = fault.lasts.map(|lasts| run.at(fault.at + lasts).min(run.span().end));
        let due = Due { place, fault, leader, until_ns: undone_ns.unwrap_or(run.span().end + AFTERWARDS_NS) };
        clock.sleep_until(at_ns);
        let late = strike(&due)?.then(|| Duration::from_nanos(clock.now_ns() - at_ns));
        if let Some(undone_ns) = late.and(undone_ns) {
            clock.sleep_until(undone_ns);
            undo(&due.fault)?;
        }
        anyhow::Ok(Strike { region: due.fault.region, late })
    };
    thread::scope(|scope| {
        let faults = run.workload.fault.iter().cloned().enumerate();
        let threads =
            Vec::from_iter(faults.map(|(place, fault)| scope.spawn(move || follow_one(place, fault))));
        let failed = |number| format!("cannot carry out [[fault]] number {number}");
        (1..).zip(threads).map(|(number, thread)| joined(thread).with_context(|| failed(number))).collect()
    })
}
