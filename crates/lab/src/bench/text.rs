//! A report for people.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use super::goals::{Bound, Goal, Level};
use super::limits::Limit;
use super::report::{FaultReport, Rate, Report, is_prompt};
use super::spread::MachineReport;
use super::waits::{FOR_EVER_NS, Quantiles};

/// Machines that are named for one limit. The JSON has them all.
const WORST_SHOWN: usize = 3;
/// A shorter run cannot show whether memory and disk level off.
const LONG_RUN_S: f64 = 600.0;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let counts = &self.counts;
        let mut line = |label: &str, text: String| writeln!(f, "{label:<14}{text}");
        let (held, refused, unserved) = (self.held, counts.refused, counts.unserved);
        line(
            "subscribers",
            format!(
                "{}: {held} held, {refused} refused, {unserved} unserved, {} behind",
                self.subscribers, counts.behind
            ),
        )?;
        let (share, late) = (percent(self.on_time), self.late_seconds);
        line("on time", format!("{share} of all results, faults included; {late} seconds had under 99%"))?;
        for Limit { part, sign, seconds, machines } in &self.limits {
            let (part, count, first) = (lowercase(part), seconds.len(), seconds[0]);
            let mut text =
                format!("the {part}: {sign} in {count} of the run's seconds, first in second {first}");
            if let Some(worst) = machines.chunks(WORST_SHOWN).next() {
                text += &format!(", on {} of the machines, most often {}", machines.len(), worst.join(", "));
            }
            line("LIMIT", text)?;
        }
        let (rate, acks, gap) = (self.trades_per_second, self.ack_ms, self.ack_gap_ms);
        line("trades", format!("{rate}/s, acknowledged in {acks}, at most {gap} ms apart"))?;
        let (results, checked, stale, rate) =
            (counts.results, counts.checked, counts.stale, self.results_per_second);
        line(
            "results",
            format!(
                "{results} ({rate}/s): {checked} checked, {stale} marked stale, {} still owed",
                counts.owed
            ),
        )?;
        line("promises", self.promises().map(|(name, count)| format!("{count} {name}")).join(", "))?;
        line("signed head", self.head_ms.to_string())?;
        if let Some(disk) = self.disk_ms {
            line("bare fsync", disk.to_string())?;
        }
        line("wait", self.wait_ms.to_string())?;
        if self.judged_wait_ms != self.wait_ms {
            line("judged wait", format!("{}, without round trips' part beyond 40 ms", self.judged_wait_ms))?;
        }
        let (first, net) = (self.first_result_ms, self.net_first_result_ms);
        line("first result", format!("{first}; judged as {net}"))?;
        if self.added_query_ms.max.is_some() {
            line("added query", self.added_query_ms.to_string())?;
        }
        for (transport, report) in self.transports.iter().filter(|_| self.transports.len() > 1) {
            let (count, share, wait) = (report.subscribers, percent(report.on_time), report.wait_ms);
            line(&format!("by {}", lowercase(transport)), format!("{count}: {share} on time, wait {wait}"))?;
        }
        for fault in &self.faults {
            let (what, displaced, longest) = (fault.name(), fault.displaced, fault.failover_wait_ms);
            let [recovery, on_time] = [fault.recovery_ms, fault.on_time_after_ms]
                .map(|ms| ms.map_or("not seen".into(), |ms| format!("{ms} ms")));
            let after = format!("recovery {recovery}, first on time {on_time}, {} stale", fault.stale);
            line("fault", format!("{what}: {displaced} displaced, longest wait {longest}, {after}"))?;
        }
        let (cores, kernel, per_core) =
            (self.relay_cpu_cores, self.relay_kernel_cores, self.subscribers_per_core);
        let (provisioned, rss, per_core) =
            (self.relay_cores_provisioned, self.relay_rss_mb, number(per_core));
        line(
            "relays",
            format!(
                "{cores} cores of {provisioned} ({kernel} in the kernel), {rss} MiB, {per_core} subscribers a core"
            ),
        )?;
        let [bytes, bare] =
            [self.bytes_per_subscriber_second, self.bare_bytes_per_subscriber_second].map(number);
        line("bytes", format!("{bytes} a second for each subscriber, for bare results of {bare}"))?;
        let packets = match (&self.packets_to_subscribers, &self.packets_to_relays) {
            (Some(down), Some(up)) => format!("to subscribers {down}; to relays {up}"),
            _ => "not counted on loopback".into(),
        };
        line("packets", packets)?;
        for (name, peer) in &self.peers {
            let (bytes, rate) = (number(peer.bytes_per_subscriber_second), peer.results_per_second);
            line(
                name,
                format!("{} cores, {rate}/s, {bytes} B/s each, wait {}", peer.cpu_cores, peer.wait_ms),
            )?;
        }
        line("exchange", format!("{} cores, {} MiB", self.exchange_cpu_cores, self.exchange_rss_mb))?;
        line("witnesses", format!("{} cores, {} MiB", self.witness_cpu_cores, self.witness_rss_mb))?;
        line("swarm", format!("{} cores, {} MiB; {}", self.swarm_cpu_cores, self.swarm_rss_mb, self.shared))?;
        line("all cores", format!("{} used of {} provisioned", self.cores_used, self.cores_provisioned))?;
        for role in BTreeSet::from_iter(self.machines.iter().map(MachineReport::role)) {
            line("machines", machines(role, &self.machines))?;
        }
        let relays = self.by_relay.iter().map(|it| {
            (format!("relay-{}", it.relay), it.undisturbed_on_time, it.judged_wait_ms, it.stolen_cores)
        });
        let swarms = self
            .machines
            .iter()
            .map(|it| (it.host.clone(), it.undisturbed_on_time, it.judged_wait_ms, Some(it.stolen_cores)));
        for (label, text) in [("by relay", slowest(relays)), ("by swarm", slowest(swarms))] {
            text.into_iter().try_for_each(|text| line(label, text))?;
        }
        for (name, Level { peaks, growth }) in self.levels.iter().filter(|_| self.duration_s >= LONG_RUN_S) {
            line(
                "level",
                format!("{name} peaks at {peaks:?} in each sixth; the last third adds {}", percent(*growth)),
            )?;
        }
        for (complaint, count) in &self.complaints {
            line("complaint", format!("{count} × {complaint}"))?;
        }
        for (number, group) in
            self.groups.iter().enumerate().filter(|(_, group)| !is_prompt(group.judged_wait_ms))
        {
            let [wait, least] = [group.judged_wait_ms.p99, group.unqueued_wait_ms.p99].map(milliseconds);
            line(
                "not held",
                format!(
                    "group {number} waits {wait} ms at p99, and {least} or more without the swarm's own queue"
                ),
            )?;
        }
        for story in &self.not_held {
            line("not held", story.clone())?;
        }
        for Goal { what, measured, bound, met } in &self.goals {
            let bound = match bound {
                Bound::AtLeast(least) => format!("at least {least}"),
                Bound::AtMost(most) => format!("at most {most}"),
            };
            let measured = measured.map_or("not seen".into(), |measured| measured.to_string());
            line(if *met { "goal met" } else { "GOAL MISSED" }, format!("{what}: {measured} ({bound})"))?;
        }
        for failure in &self.failures {
            line("FAILED", failure.clone())?;
        }
        writeln!(f, "\n    held  p99 ms  first p99        B/s   B/result    first B  verify µs  query")?;
        for group in &self.groups {
            let (wait, first) = (milliseconds(group.wait_ms.p99), milliseconds(group.first_result_ms.p99));
            let [rate, bytes, first_bytes, verify] = [
                group.bytes_per_subscriber_second,
                group.bytes_per_result,
                group.first_result_bytes,
                group.verify_us,
            ]
            .map(number);
            let (held, query) = (group.held, group.query.replace(char::is_control, " "));
            writeln!(
                f,
                "{held:>8}{wait:>8}{first:>11}{rate:>11}{bytes:>11}{first_bytes:>11}{verify:>11}  {query}"
            )?;
        }
        Ok(())
    }
}

impl FaultReport {
    /// Such as "kill relay at 31 s".
    pub fn name(&self) -> String {
        format!("{} {} at {} s", lowercase(self.action), lowercase(self.target), self.at_s)
    }
}

/// One line on the median and the slowest of several relays or subscribers' machines. Each comes with its name, its
/// undisturbed results' share on time and their waits, and the cores that its host withheld.
fn slowest(all: impl Iterator<Item = (String, Option<f64>, Quantiles, Option<f64>)>) -> Option<String> {
    let mut all = Vec::from_iter(all.filter(|(_, on_time, ..)| on_time.is_some()));
    all.sort_by(|a, b| b.2.p99.partial_cmp(&a.2.p99).expect("waits are numbers"));
    let show = |(name, on_time, waits, stolen): &(String, _, Quantiles, Option<f64>)| {
        let [p50, p99] = [waits.p50, waits.p99].map(milliseconds);
        let stolen = stolen.map_or(String::new(), |cores| format!(", {cores:.2} cores withheld"));
        format!("{name} ({} on time, p50 {p50}, p99 {p99} ms{stolen})", percent(*on_time))
    };
    let worst = Vec::from_iter(all[..WORST_SHOWN.min(all.len() / 2)].iter().map(show)).join(", ");
    (all.len() > 1).then(|| format!("the median is {}; the slowest: {worst}", show(&all[all.len() / 2])))
}

/// One line on the machines that have a role, of which there is at least one.
fn machines(role: &str, all: &[MachineReport]) -> String {
    let mut machines = Vec::from_iter(all.iter().filter(|machine| machine.role() == role));
    machines.sort_by(|a, b| (b.busy_cores / b.cores).total_cmp(&(a.busy_cores / a.cores)));
    let (used, cores) = machines.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.busy_cores, sum.1 + it.cores));
    let (count, full) = (machines.len(), machines.iter().filter(|it| !it.full_seconds.is_empty()).count());
    let MachineReport { host, busy_cores, peak_busy_cores, other_cores, packets, peak_packets, .. } =
        machines[0];
    format!(
        "{count} {role}: {used:.1} cores of {cores}, {full} ever full; the busiest, {host}, used {busy_cores:.1} (at most \
         {peak_busy_cores:.1}, {other_cores:.1} unmetered) with {packets:.0} packets/s (at most {peak_packets:.0})"
    )
}

impl Display for Quantiles {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [self.p50, self.p99, self.max].map(milliseconds);
        write!(f, "p50 {p50}, p99 {p99}, max {max} ms")
    }
}

impl Display for Rate {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{:.0}/s, at most {:.0}", self.mean, self.peak)
    }
}

fn lowercase(name: impl fmt::Debug) -> String {
    format!("{name:?}").to_lowercase()
}

fn percent(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| format!("{:.3}%", share * 100.0))
}

fn milliseconds(value: Option<f64>) -> String {
    if value.is_some_and(|ms| ms * 1e6 >= FOR_EVER_NS as f64) { "∞".into() } else { number(value) }
}

fn number(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.0$}", usize::from(value < 10.0)))
}
