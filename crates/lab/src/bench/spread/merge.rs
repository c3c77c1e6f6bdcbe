//! Makes one report of the parts that machines wrote.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::Part;
use super::machines::Machine;
use super::strikes::Strike;
use crate::bench::limits::{self, Limit};
use crate::bench::meter::Role;
use crate::bench::recovery::{Punctuality, by_second};
use crate::bench::report::{Measured, Report, rounded};
use crate::bench::run::Run;
use crate::bench::tally::{Tally, add_each};
use crate::workload::Target;

/// One report of all parts of a run. A part that is missing is a failure in it.
pub fn merge(paths: &[PathBuf]) -> Result<Report> {
    let load = |path: &PathBuf| Part::load(path).with_context(|| format!("cannot read {}", path.display()));
    let first = load(paths.first().context("there is nothing to merge")?)?;
    let (run, mut published, mut usages, mut tally) = (first.run, None, Vec::new(), Tally::default());
    let (mut split, mut numbers, mut slack) = (None, BTreeSet::new(), Duration::ZERO);
    let (mut machines, mut strikes, mut failures) = (BTreeMap::<_, Machine>::new(), Vec::new(), Vec::new());
    for path in paths {
        let (part, name) = (load(path)?, path.display());
        ensure!(serde_json::to_value(&part.run)? == serde_json::to_value(&run)?, "{name} is of another run");
        ensure!(published.is_none() || part.published.is_none(), "{name} is a second load generator's");
        published = published.or(part.published);
        if let Some(watched) = part.machine {
            let machine = machines.entry(watched.host).or_default();
            machine.parts.push(watched.part);
            machine.measured.surroundings = watched.seconds;
            machine.measured.usages.extend(part.usages.clone());
            if let Some((.., own)) = &part.watched {
                add_each(&mut machine.results, by_second(&own.punctuality));
                machine.subscribers += own.groups.iter().map(|group| group.subscribers).sum::<u64>();
                own.by_relay.iter().for_each(|relay| machine.served += relay.clone());
            }
        }
        usages.extend(part.usages);
        strikes.push(part.strikes);
        failures.extend(part.failures);
        if let Some((crowd, allowed, watched)) = part.watched {
            let same =
                *split.get_or_insert((crowd.subscribers, crowd.parts)) == (crowd.subscribers, crowd.parts);
            ensure!(same, "{name} has another --subscribers or --parts");
            for number in crowd.part {
                ensure!(numbers.insert(number), "{name} repeats part {number}");
            }
            slack = slack.max(allowed.fault);
            tally += watched;
        }
    }
    let mut measured =
        Measured { published: published.clone().unwrap_or_default(), usages, ..Measured::default() };
    for machine in machines.values().filter(|machine| !machine.results.is_empty()) {
        add_each(&mut measured.surroundings, machine.measured.surroundings.clone());
    }
    let mut report = Report::new(&run, &tally, &measured);
    report.set_limits(limits(&machines, &by_second(&tally.punctuality), report.held == report.subscribers));
    report.machines = machines.iter().map(|(host, machine)| machine.report(host)).collect();
    for relay in &mut report.by_relay {
        let name = format!("relay-{}", relay.relay);
        if let Some(machine) = report.machines.iter().find(|machine| machine.parts.contains(&name)) {
            relay.host = Some(machine.host.clone());
            (relay.busy_cores, relay.stolen_cores) = (Some(machine.busy_cores), Some(machine.stolen_cores));
        }
    }
    report.cores_provisioned = report.machines.iter().map(|machine| machine.cores).sum();
    report.cores_used = rounded(report.machines.iter().map(|machine| machine.busy_cores).sum());
    let (subscribers, parts) = split.unwrap_or((0, 1));
    report.subscribers = subscribers;
    let missing: Vec<_> = (0..parts).filter(|number| !numbers.contains(number)).collect();
    failures.extend((!missing.is_empty()).then(|| format!("these swarm parts are missing: {missing:?}")));
    failures.extend(published.is_none().then(|| "the load generator's part is missing".into()));
    report.failures.extend(failures);
    if measured.usages.iter().filter(|usage| usage.role == Role::Relay).count() < run.feed.relays.len() {
        (report.subscribers_per_core, report.subscribers_per_provisioned_core) = (None, None);
    }
    check_faults(&run, &strikes, &measured.published.findings.silences_ns, slack, &mut report);
    report.judge_goals(&run.workload);
    Ok(report)
}

/// Each machine's limits, in the seconds in which the whole run was late. A swarm's machine explains only its own results.
fn limits(machines: &BTreeMap<String, Machine>, all: &[Punctuality], is_held: bool) -> Vec<Limit> {
    let (mut found, late) = (BTreeMap::<_, (BTreeSet<_>, Vec<_>)>::new(), limits::late_seconds(all, is_held));
    for (host, Machine { parts, measured, results, .. }) in machines {
        let own = if results.is_empty() { late.clone() } else { limits::late_seconds(results, is_held) };
        let both = Vec::from_iter(late.iter().zip(own).map(|(late, own)| *late && own));
        for Limit { part, sign, seconds, .. } in limits::find(results, &both, measured) {
            let (all_seconds, names) = found.entry((part, sign)).or_default();
            names.push((seconds.len(), format!("{host} ({})", parts.join(", "))));
            all_seconds.extend(seconds);
        }
    }
    let limit = |((part, sign), (seconds, mut names)): (_, (_, Vec<(usize, String)>))| {
        names.sort_by_key(|(seconds, _)| std::cmp::Reverse(*seconds));
        let machines = names.into_iter().map(|(_, name)| name).collect();
        Limit { part, sign, seconds: Vec::from_iter(seconds), machines }
    };
    found.into_iter().map(limit).collect()
}

/// Fails the run for each fault that left no trace, came late, or hit different regions on different machines.
fn check_faults(
    run: &Run,
    strikes: &[Vec<Strike>],
    silences_ns: &[u64],
    slack: Duration,
    report: &mut Report,
) {
    for (place, fault) in run.workload.fault.iter().enumerate().take(report.faults.len()) {
        let (number, strikes) = (place + 1, || strikes.iter().filter_map(|strikes| strikes.get(place)));
        let latest = strikes().filter_map(|strike| strike.late).max();
        let is_near =
            |ns: &u64| ns.abs_diff(run.at(fault.at)) <= slack.as_nanos() as u64 + run.feed.feed.epoch_ns;
        let noticed = match fault.target {
            Target::Relay | Target::Region => report.faults[place].left > 0,
            Target::Subscribers => report.faults[place].delayed_someone(fault),
            _ => latest.is_some() || silences_ns.iter().any(is_near),
        };
        if !noticed {
            report.missed(place);
        }
        if let Some(late) = latest.filter(|late| *late > slack) {
            report
                .failures
                .push(format!("[[fault]] number {number} came {late:.1?} late, past --fault-slack"));
        }
        if BTreeSet::from_iter(strikes().filter_map(|strike| strike.region)).len() > 1 {
            report.failures.push(format!("the lead changed while machines aimed [[fault]] number {number}"));
        }
    }
}
