//! The figures and the verdict of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;

use super::counters::Traffic;
use super::disk::Syncs;
use super::goals::{Goal, Level};
use super::judge::HELD_NS;
use super::limits::{self, Limit, Part};
use super::meter::{Role, Usage, by_second};
use super::publish::Published;
use super::recovery::{self, Punctuality, TICK_NS, TICKS, on_time, on_time_after_ms, recovery_ms};
use super::run::{MS, Run};
use super::spread::MachineReport;
use super::surroundings::Second;
use super::tally::{Cost, Counts, GroupTally, RelayTally, Tally, TransportTally};
use super::waits::Quantiles;
use crate::workload::{Action, Fault, Target, Transport};

/// Complaints and examples shown, which is enough to start looking.
pub(super) const MAX_SHOWN: usize = 10;

/// What was measured beside the subscribers.
#[derive(Clone, Debug, Default)]
pub(super) struct Measured {
    pub published: Published,
    pub usages: Vec<Usage>,
    pub surroundings: Vec<Second>,
    pub disk: Option<Syncs>,
    /// Where relays have cores to themselves, how many were busy. Relays are charged that, and not their own time.
    pub busy_cores: Option<f64>,
}

/// What `bench --json` prints. `docs/benchmarking.md` defines each field.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the manual is their one definition")]
pub struct Report {
    pub subscribers: u64,
    pub held: u64,
    pub on_time: Option<f64>,
    pub late_seconds: usize,
    pub limited_by: Vec<Part>,
    pub limits: Vec<Limit>,
    pub duration_s: f64,
    pub epoch_ms: u64,
    pub relays: usize,
    pub trades_per_second: u64,
    pub ack_ms: Quantiles,
    pub ack_gap_ms: u64,
    pub head_ms: Quantiles,
    pub disk_ms: Option<Quantiles>,
    #[serde(flatten)]
    pub counts: Counts,
    pub lost: u64,
    pub signed_twice: u64,
    pub late_signed: u64,
    pub results_per_second: u64,
    pub bytes_per_subscriber_second: Option<f64>,
    pub bare_bytes_per_subscriber_second: Option<f64>,
    pub packets_to_relays: Option<Rate>,
    pub packets_to_subscribers: Option<Rate>,
    pub mbit_to_subscribers: Option<Rate>,
    pub wait_ms: Quantiles,
    pub judged_wait_ms: Quantiles,
    pub first_result_ms: Quantiles,
    pub judged_first_result_ms: Quantiles,
    pub net_first_result_ms: Quantiles,
    pub added_query_ms: Quantiles,
    pub failover_wait_ms: Option<Quantiles>,
    pub without_service_ms: Quantiles,
    pub late_by_second: Vec<u64>,
    pub on_time_by_second: Vec<f64>,
    pub unprompted_burst: f64,
    pub unprompted_by_second: Vec<f64>,
    pub subscribers_by_relay: Vec<u64>,
    pub by_relay: Vec<RelayReport>,
    pub groups: Vec<GroupReport>,
    pub transports: BTreeMap<Transport, TransportReport>,
    pub faults: Vec<FaultReport>,
    pub relay_cores_provisioned: usize,
    pub relay_cpu_cores: f64,
    pub relay_cpu_cores_by_second: Vec<f64>,
    pub relay_process_cores: f64,
    pub relay_kernel_cores: f64,
    pub relay_rss_mb: u64,
    pub relay_rss_mb_by_second: Vec<u64>,
    pub relay_disk_mb_by_second: Vec<u64>,
    pub subscribers_per_core: Option<f64>,
    pub subscribers_per_provisioned_core: Option<f64>,
    pub exchange_cpu_cores: f64,
    pub exchange_rss_mb: u64,
    pub exchange_rss_mb_by_second: Vec<u64>,
    pub exchange_disk_mb_by_second: Vec<u64>,
    pub witness_cpu_cores: f64,
    pub witness_rss_mb: u64,
    pub swarm_cpu_cores: f64,
    pub swarm_rss_mb: u64,
    pub levels: BTreeMap<&'static str, Level>,
    pub cores_provisioned: f64,
    pub cores_used: f64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<MachineReport>,
    pub goals: Vec<Goal>,
    pub shared: &'static str,
    pub complaints: BTreeMap<String, u64>,
    pub not_held: Vec<String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<String, PeerReport>,
    /// Why the run fails. It passes if there is nothing here.
    pub failures: Vec<String>,
}

/// An amount a second.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as for the report")]
pub struct Rate {
    pub mean: f64,
    pub steady: Option<f64>,
    pub peak: f64,
    pub by_second: Vec<f64>,
}

/// The subscribers of one transport.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as for the report")]
pub struct TransportReport {
    pub subscribers: u64,
    pub on_time: Option<f64>,
    pub wait_ms: Quantiles,
    pub failover_wait_ms: Quantiles,
}

/// The results that one relay owed.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as for the report")]
pub struct RelayReport {
    pub relay: usize,
    pub results: u64,
    pub on_time: Option<f64>,
    pub undisturbed_on_time: Option<f64>,
    pub judged_wait_ms: Quantiles,
    pub host: Option<String>,
    pub busy_cores: Option<f64>,
    pub stolen_cores: Option<f64>,
}

/// One `[[subscribers]]`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as for the report")]
pub struct GroupReport {
    pub query: String,
    pub subscribers: u64,
    pub held: u64,
    pub on_time: Option<f64>,
    pub wait_ms: Quantiles,
    pub judged_wait_ms: Quantiles,
    pub unqueued_wait_ms: Quantiles,
    pub first_result_ms: Quantiles,
    pub bytes_per_subscriber_second: Option<f64>,
    pub bytes_per_result: Option<f64>,
    pub bare_bytes_per_result: Option<f64>,
    pub first_result_bytes: Option<f64>,
    pub verify_us: Option<f64>,
}

/// One `[[fault]]`.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as for the report")]
pub struct FaultReport {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub target: Target,
    pub displaced: u64,
    pub left: u64,
    pub failover_wait_ms: Quantiles,
    pub judged_failover_wait_ms: Quantiles,
    pub on_time_after_ms: Option<u64>,
    pub recovery_ms: Option<u64>,
    pub stale: u64,
    pub others_on_time: Option<f64>,
    #[serde(skip)]
    stands_out: bool,
}

/// What it cost a broker to deliver the bare results on the same schedule.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as for the report")]
pub struct PeerReport {
    pub cpu_cores: f64,
    pub rss_mb: u64,
    pub wait_ms: Quantiles,
    pub results_per_second: u64,
    pub bytes_per_subscriber_second: Option<f64>,
}

impl Report {
    /// Works out the figures, and notes every broken promise as a failure.
    pub(super) fn new(run: &Run, tally: &Tally, measured: &Measured) -> Self {
        let Measured { published, usages, surroundings, disk, busy_cores } = measured;
        let (workload, seconds) = (&run.workload, run.workload.duration.as_secs_f64());
        let group =
            |(spec, group): (&crate::workload::Group, _)| GroupReport::new(&spec.query, group, seconds);
        let groups: Vec<_> = workload.subscribers.iter().zip(&tally.groups).map(group).collect();
        let mut all = GroupTally::default();
        tally.groups.iter().for_each(|group| all += group.clone());
        let of = |role| usages.iter().filter(move |usage| usage.role == role);
        let cores =
            |role| rounded(of(role).fold(0.0, |sum, usage| sum + usage.user_s + usage.kernel_s) / seconds);
        let peak_mb = |role| of(role).map(|usage| usage.peak_rss_mb).max().unwrap_or(0);
        let largest = |role, series: fn(&Usage) -> &[u64]| {
            let at = |second| of(role).filter_map(|usage| series(usage).get(second).copied()).max();
            (0..).map_while(at).collect()
        };
        let held = groups.iter().map(|group| group.held).sum();
        let bursts = workload.market.burst.iter().map(|burst| burst.at);
        let troubles = workload.fault.iter().map(|fault| fault.at).chain(bursts);
        let next_trouble =
            |after| troubles.clone().filter(|at| *at > after).fold(workload.duration, Duration::min);
        let rate = |amount: fn(Traffic) -> f64| {
            let whole = surroundings.iter().take(seconds as usize);
            let by_second = whole.map(|second| second.traffic.map(amount)).collect::<Option<_>>()?;
            Rate::new(by_second, next_trouble(Duration::ZERO).as_secs() as usize)
        };
        let relay_cores = busy_cores.map_or(cores(Role::Relay), rounded);
        let relay_cores_by_second = match busy_cores {
            Some(_) => surroundings.iter().filter_map(|second| Some(second.servers?.busy)).collect(),
            None => by_second(usages, Role::Relay, |[user, kernel]| user + kernel),
        };
        let provisioned =
            of(Role::Relay).flat_map(|usage| usage.cores.iter().map(|core| (&usage.host, *core)));
        let provisioned = BTreeSet::from_iter(provisioned).len();
        let results_by_second = recovery::by_second(&tally.punctuality);
        let ticks = |from: Duration, to: Duration| {
            let [from, to] = [from, to].map(|offset| (offset.as_nanos() as u64 / TICK_NS) as usize);
            tally.punctuality.get(from..to).unwrap_or_default()
        };
        let after = |fault: &Fault| {
            let over = fault.at + fault.lasts.unwrap_or_default();
            ticks(over, next_trouble(over))
        };
        let until_next = |fault: &Fault| {
            let later = workload.fault.iter().map(|other| other.at).filter(|at| *at > fault.at);
            ticks(fault.at, later.fold(workload.duration, Duration::min))
        };
        let mean = |amount: fn(&Second) -> f64| {
            ratio(surroundings.iter().map(amount).sum(), surroundings.len() as f64).unwrap_or(0.0)
        };
        let faults = workload.fault.iter().zip(&tally.faults).map(|(fault, tally)| FaultReport {
            at_s: fault.at.as_secs_f64(),
            action: fault.action,
            target: fault.target,
            displaced: tally.longest_waits.count(),
            left: tally.left,
            failover_wait_ms: tally.longest_waits.quantiles(),
            judged_failover_wait_ms: tally.judged_longest_waits.quantiles(),
            on_time_after_ms: on_time_after_ms(after(fault)),
            recovery_ms: recovery_ms(after(fault)),
            stale: Punctuality::sum(until_next(fault)).stale,
            others_on_time: tally.others.share(),
            stands_out: recovery::stands_out(
                ticks(
                    fault.at,
                    fault.lasts.map_or(workload.duration, |lasts| workload.duration.min(fault.at + lasts)),
                ),
                &[ticks(Duration::ZERO, fault.at), after(fault)].concat(),
                fault.share.unwrap_or(1.0),
            ),
        });
        let for_each = |count: &u64| ratio(*count as f64, all.subscribers as f64);
        let mut complaints = Vec::from_iter(tally.complaints.clone());
        complaints.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let mut report = Self {
            subscribers: all.subscribers,
            held,
            on_time: all.punctuality.share(),
            late_seconds: results_by_second.iter().filter(|second| second.is_late()).count(),
            limited_by: Vec::new(),
            limits: Vec::new(),
            duration_s: seconds,
            epoch_ms: run.feed.feed.epoch_ns / MS,
            relays: run.feed.relays.len(),
            trades_per_second: (published.acknowledged as f64 / seconds) as u64,
            ack_ms: published.ack_waits.quantiles(),
            ack_gap_ms: published.ack_gap_ns.div_ceil(MS),
            head_ms: published.findings.head_waits.quantiles(),
            disk_ms: disk.as_ref().map(|disk| disk.waits.quantiles()),
            counts: tally.counts,
            lost: published.findings.lost,
            signed_twice: published.findings.signed_twice,
            late_signed: published.findings.late_signed,
            results_per_second: (all.live.results as f64 / seconds) as u64,
            bytes_per_subscriber_second: ratio(all.live.bytes as f64 / seconds, all.subscribers as f64),
            bare_bytes_per_subscriber_second: ratio(
                all.live.bare_bytes as f64 / seconds,
                all.subscribers as f64,
            ),
            packets_to_relays: rate(|traffic| traffic.packets_up as f64),
            packets_to_subscribers: rate(|traffic| traffic.packets_down as f64),
            mbit_to_subscribers: rate(|traffic| rounded(traffic.bytes_down as f64 * 8e-6)),
            wait_ms: all.waits.quantiles(),
            judged_wait_ms: all.judged_waits.quantiles(),
            added_query_ms: all.added_queries.quantiles(),
            first_result_ms: all.first_results.quantiles(),
            judged_first_result_ms: all.judged_first_results.quantiles(),
            net_first_result_ms: all.net_first_results.quantiles(),
            failover_wait_ms: (!workload.fault.is_empty()).then(|| tally.failover.quantiles()),
            without_service_ms: tally.without_service.quantiles(),
            late_by_second: tally.late_by_second.clone(),
            on_time_by_second: tally.punctuality.chunks(TICKS).map(on_time).map(rounded).collect(),
            unprompted_burst: rounded(tally.unprompted.burst),
            unprompted_by_second: tally.unprompted.by_second.iter().filter_map(for_each).collect(),
            subscribers_by_relay: tally.by_relay.iter().map(|relay| relay.subscribers).collect(),
            by_relay: tally.by_relay.iter().enumerate().map(RelayReport::new).collect(),
            groups,
            faults: faults.collect(),
            transports: tally
                .transports
                .iter()
                .map(|(name, tally)| (*name, TransportReport::new(tally)))
                .collect(),
            relay_cores_provisioned: provisioned,
            relay_cpu_cores: relay_cores,
            relay_cpu_cores_by_second: relay_cores_by_second.into_iter().map(rounded).collect(),
            relay_process_cores: cores(Role::Relay),
            relay_kernel_cores: rounded(
                of(Role::Relay).fold(0.0, |sum, usage| sum + usage.kernel_s) / seconds,
            ),
            relay_rss_mb: peak_mb(Role::Relay),
            relay_rss_mb_by_second: largest(Role::Relay, |usage| &usage.rss_mb),
            relay_disk_mb_by_second: largest(Role::Relay, |usage| &usage.disk_mb),
            subscribers_per_core: ratio(held as f64, relay_cores).map(f64::round),
            subscribers_per_provisioned_core: ratio(held as f64, provisioned as f64).map(f64::round),
            exchange_cpu_cores: cores(Role::Exchange),
            exchange_rss_mb: peak_mb(Role::Exchange),
            exchange_rss_mb_by_second: largest(Role::Exchange, |usage| &usage.rss_mb),
            exchange_disk_mb_by_second: largest(Role::Exchange, |usage| &usage.disk_mb),
            witness_cpu_cores: cores(Role::Witness),
            witness_rss_mb: peak_mb(Role::Witness),
            swarm_cpu_cores: cores(Role::Swarm),
            swarm_rss_mb: peak_mb(Role::Swarm),
            levels: BTreeMap::new(),
            cores_provisioned: mean(|second| second.cores + second.servers.unwrap_or_default().count),
            cores_used: mean(|second| second.busy * second.cores + second.servers.unwrap_or_default().busy),
            machines: Vec::new(),
            goals: Vec::new(),
            shared: crate::swarm::SHARED,
            complaints: complaints.into_iter().take(MAX_SHOWN).collect(),
            not_held: tally.not_held.iter().take(MAX_SHOWN).cloned().collect(),
            peers: BTreeMap::new(),
            failures: Vec::new(),
        };
        let late = limits::late_seconds(&results_by_second, held == all.subscribers);
        report.set_limits(limits::find(&results_by_second, &late, measured));
        report.levels = BTreeMap::from([
            ("relay_rss_mb", Level::new(&report.relay_rss_mb_by_second)),
            ("relay_disk_mb", Level::new(&report.relay_disk_mb_by_second)),
            ("exchange_rss_mb", Level::new(&report.exchange_rss_mb_by_second)),
            ("exchange_disk_mb", Level::new(&report.exchange_disk_mb_by_second)),
        ]);
        report.note_failures();
        if tally.counts.unverified > 0 && workload.fault.iter().all(|fault| fault.action != Action::Lie) {
            let count = tally.counts.unverified;
            report
                .failures
                .push(format!("{count} messages failed verification, though no relay was told to lie"));
        }
        report.failures.extend(tally.examples.iter().take(MAX_SHOWN).cloned());
        report
    }

    /// The `limits` are in the order of their parts.
    pub(super) fn set_limits(&mut self, limits: Vec<Limit>) {
        self.limited_by = limits.chunk_by(|a, b| a.part == b.part).map(|limits| limits[0].part).collect();
        self.limits = limits;
    }

    /// The count of each kind of broken promise.
    pub fn promises(&self) -> [(&'static str, u64); 7] {
        let Counts { wrong, skipped, repeated, unmarked_stale, .. } = self.counts;
        [
            ("wrong", wrong),
            ("skipped", skipped),
            ("repeated", repeated),
            ("unmarked_stale", unmarked_stale),
            ("lost", self.lost),
            ("signed_twice", self.signed_twice),
            ("late_signed", self.late_signed),
        ]
    }

    /// Fails the run because one of its faults, counted from 0, had no effect that could be seen.
    pub fn missed(&mut self, fault: usize) {
        self.failures
            .push(format!("[[fault]] number {} hit nothing, so the run proves nothing of it", fault + 1));
    }

    fn note_failures(&mut self) {
        let broken = self.promises().into_iter().filter(|(_, count)| *count > 0);
        self.failures.extend(broken.map(|(name, count)| format!("a promise is broken: {name} = {count}")));
        let Counts { results, checked, owed, .. } = self.counts;
        self.failures.extend(
            (owed > 0).then(|| format!("{owed} results were still owed when the swarm stopped waiting")),
        );
        if self.subscribers > 0 && results == 0 {
            self.failures.push("no result was delivered".into());
        } else if checked < results {
            self.failures.push(format!("only {checked} of {results} results were checked"));
        }
    }
}

impl Rate {
    /// Nothing had gone wrong in the first `calm` seconds.
    fn new(by_second: Vec<f64>, calm: usize) -> Option<Self> {
        let mean = |seconds: &[f64]| ratio(seconds.iter().sum(), seconds.len() as f64);
        let (steady, peak) =
            (by_second.get(..calm).and_then(mean), by_second.iter().copied().fold(0.0, f64::max));
        Some(Self { mean: mean(&by_second)?, steady, peak, by_second })
    }
}

impl TransportReport {
    fn new(tally: &TransportTally) -> Self {
        Self {
            subscribers: tally.subscribers,
            on_time: tally.punctuality.share(),
            wait_ms: tally.waits.quantiles(),
            failover_wait_ms: tally.failover.quantiles(),
        }
    }
}

impl RelayReport {
    /// Only a merge knows its machine.
    fn new((relay, tally): (usize, &RelayTally)) -> Self {
        Self {
            relay,
            results: tally.punctuality.owed,
            on_time: tally.punctuality.share(),
            undisturbed_on_time: tally.undisturbed.share(),
            judged_wait_ms: tally.judged_waits.quantiles(),
            host: None,
            busy_cores: None,
            stolen_cores: None,
        }
    }
}

impl FaultReport {
    /// Whether it made more results late than the paths do by themselves. A cut must also show in the length of the waits,
    /// since a fault just before it can make as many late.
    pub fn delayed_someone(&self, fault: &Fault) -> bool {
        let cut = fault.lasts.filter(|_| fault.action == Action::Cut).unwrap_or_default();
        self.stands_out
            && self.failover_wait_ms.max > Some((HELD_NS / MS) as f64)
            && self.failover_wait_ms.p99 >= Some(cut.as_millis() as f64 / 2.0)
    }
}

impl GroupReport {
    fn new(query: &str, tally: &GroupTally, seconds: f64) -> Self {
        let mean = |total: u64, cost: Cost| ratio(total as f64, cost.results as f64);
        Self {
            query: query.into(),
            subscribers: tally.subscribers,
            held: if is_prompt(tally.judged_waits.quantiles()) { tally.sound } else { 0 },
            on_time: tally.punctuality.share(),
            judged_wait_ms: tally.judged_waits.quantiles(),
            unqueued_wait_ms: tally.unqueued_waits.quantiles(),
            wait_ms: tally.waits.quantiles(),
            first_result_ms: tally.first_results.quantiles(),
            bytes_per_subscriber_second: ratio(tally.live.bytes as f64 / seconds, tally.subscribers as f64),
            bytes_per_result: mean(tally.live.bytes, tally.live),
            bare_bytes_per_result: mean(tally.live.bare_bytes, tally.live),
            first_result_bytes: mean(tally.first.bytes, tally.first),
            verify_us: mean(tally.live.verify_ns / 1000, tally.live),
        }
    }
}

pub(super) fn is_prompt(waits: Quantiles) -> bool {
    waits.p99.is_none_or(|p99| p99 <= (HELD_NS / MS) as f64)
}

/// To three decimals, or `None` if `whole` is zero.
pub(crate) fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| rounded(part / whole))
}

pub(crate) fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
