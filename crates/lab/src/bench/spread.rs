//! A run spread over machines that share a workload, a feed file and a start time.
//!
//! Each writes a [`Part`], and [`merge`] makes one report of them. The only thing that passes between them is
//! the ledger, which the load generator hands to whoever connects.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tickproof_publisher::PublisherFile;

use super::counters::host;
use super::faults;
use super::judge::Judge;
use super::ledger::Ledger;
use super::meter::{self, Metered, Role, Usage};
use super::publish::{self, Published};
use super::report::{Measured, Report};
use super::run::{Clock, Run, SECOND};
use super::surroundings::{self, Second};
use super::tally::{Tally, add_each};
use crate::swarm::{Crowd, Swarm, issue_certificate};
use crate::workload::Target;

/// The version of a part's file.
const VERSION: u32 = 3;
/// The longest ledger taken: hours of one entry a millisecond.
const MAX_LEDGER_BYTES: u64 = 256 << 20;
/// How long a checker keeps asking for the ledger, which takes in the wait for the last acknowledgement.
const LEDGER_PATIENCE: Duration = Duration::from_secs(240);
/// A transfer of the ledger that makes no progress for this long has failed.
const STALL: Duration = Duration::from_secs(20);
/// Transfers at once. Further checkers wait in the listener's queue, or try again.
const SENDERS: usize = 8;

/// One machine's report file.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Part {
    version: u32,
    run: Run,
    usages: Vec<Usage>,
    published: Option<Published>,
    watched: Option<(Crowd, Slack, Tally)>,
    /// A swarm's machine, by its name.
    surroundings: Option<(String, Vec<Second>)>,
}

/// How inexact a run on several machines may be.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slack {
    /// How far from its time in the workload a fault may be injected.
    pub fault: Duration,
    /// How far a checker's clock may be ahead of the exchange's.
    pub clock: Duration,
}

impl Part {
    fn new(run: &Run) -> Self {
        Self {
            version: VERSION,
            run: run.clone(),
            usages: Vec::new(),
            published: None,
            watched: None,
            surroundings: None,
        }
    }

    /// Replaces the file in one step, so that a machine that dies leaves its last whole one.
    fn save(&self, path: &Path) -> Result<()> {
        crate::replace::replace_file(path, serde_json::to_vec(self)?)
    }

    fn load(path: &Path) -> Result<Self> {
        let part: Self = serde_json::from_slice(&fs::read(path)?)?;
        ensure!(part.version == VERSION, "it has version {}, and this program reads {VERSION}", part.version);
        Ok(part)
    }
}

/// Publishes the workload's history, live, and then its measured span, and watches the heads of the exchange's `nodes`.
/// Serves the ledger for `linger` after that.
pub fn load(
    run: &Run,
    file: &PublisherFile,
    nodes: &[String],
    listener: TcpListener,
    linger: Duration,
    out: &Path,
) -> Result<()> {
    Part::new(run).save(out)?;
    let from_ns = run.start_ns.saturating_sub(run.workload.history.as_nanos() as u64);
    let (published, ledger) = publish::publish(run, file, nodes, from_ns)?;
    Part { published: Some(published), ..Part::new(run) }.save(out)?;
    let shared = Arc::new((listener, [&run.start_ns.to_le_bytes()[..], &ledger.to_bytes()].concat()));
    for _ in 0..SENDERS {
        let shared = shared.clone();
        thread::spawn(move || {
            for mut socket in shared.0.incoming().flatten() {
                let _ = socket.set_write_timeout(Some(STALL)).and_then(|()| socket.write_all(&shared.1));
            }
        });
    }
    thread::sleep(linger);
    Ok(())
}

/// Plays a crowd, fetches the ledger from `source`, and checks every result.
///
/// Nothing here delays a packet. `round_trip` is what somebody else has put between this machine and the relays.
pub fn swarm(
    run: &Run,
    crowd: &Crowd,
    round_trip: Duration,
    program: &Path,
    source: &str,
    slack: Slack,
    out: &Path,
) -> Result<()> {
    ensure!(Clock::start().now_ns() < run.start_ns, "the start has passed");
    source.to_socket_addrs().with_context(|| format!("cannot resolve {source}"))?;
    let mut part = Part::new(run);
    part.save(out)?;
    let swarm = Swarm::start(program, &std::env::temp_dir(), run, crowd)?;
    let (span, processes) = (run.span(), swarm.metered());
    let usages = thread::spawn(move || meter::measure(span, || processes.clone(), |_| {}));
    let mut relays = run.feed.relays.iter().flat_map(|relay| relay.to_socket_addrs().into_iter().flatten());
    let (span, net) =
        (run.span(), relays.any(|relay| !relay.ip().is_loopback()).then(|| "/proc/self/net".into()));
    let seconds = thread::spawn(move || surroundings::watch(span, None, net));
    let visits = swarm.finish()?;
    part.surroundings = seconds.join().ok().transpose()?.map(|seconds| (host(), seconds));
    part.usages = usages.join().unwrap_or_default();

    let hits = faults::planned(run, crowd, slack.fault.as_nanos() as u64);
    let judge = Judge {
        run,
        crowd,
        round_trip: Some(round_trip),
        hits: &hits,
        clock_error_ns: slack.clock.as_nanos() as u64,
    };
    let mut tally = judge.tally(&visits);
    // Saved unchecked first, so that the waits survive a failure of the check.
    part.watched = Some((crowd.clone(), slack, tally.clone()));
    part.save(out)?;
    judge.check(&await_ledger(run, source)?, &visits, &mut tally)?;
    Part { watched: Some((crowd.clone(), slack, tally)), ..part }.save(out)
}

/// Writes a certificate for relays into `dir`, and `certificate.der` for swarms. Returns the relays' flags.
pub fn certify(dir: &Path) -> Result<Vec<String>> {
    let (certificate, flags) = issue_certificate(dir)?;
    fs::write(dir.join("certificate.der"), certificate)?;
    Ok(flags)
}

/// Measures processes on this machine through the span, saving each second.
pub fn meter(run: &Run, processes: &[Metered], out: &Path) -> Result<()> {
    for Metered { pid, .. } in processes {
        ensure!(meter::cpu_seconds(*pid).is_some(), "there is no process {pid}");
    }
    let span = run.start_ns.max(Clock::start().now_ns())..run.span().end;
    let missed = ((span.start.min(span.end) - run.start_ns) / SECOND) as usize;
    let save = |usages: &[Usage]| {
        Part { usages: usages.iter().map(|usage| usage.clone().after(missed)).collect(), ..Part::new(run) }
            .save(out)
    };
    save(&[])?;
    save(&meter::measure(span, || processes.to_vec(), |usages| drop(save(usages))))
}

/// One report of all parts of a run. A part that is missing is a failure in it.
pub fn merge(paths: &[PathBuf]) -> Result<Report> {
    let load = |path: &PathBuf| Part::load(path).with_context(|| format!("cannot read {}", path.display()));
    let first = load(paths.first().context("there is nothing to merge")?)?;
    let (run, mut published, mut usages, mut tally) = (first.run, None, Vec::new(), Tally::default());
    let (mut split, mut numbers, mut slack_ns) = (None, BTreeSet::new(), 0);
    let (mut hosts, mut surroundings) = (BTreeSet::new(), Vec::new());
    for path in paths {
        let (part, name) = (load(path)?, path.display());
        ensure!(serde_json::to_value(&part.run)? == serde_json::to_value(&run)?, "{name} is of another run");
        ensure!(published.is_none() || part.published.is_none(), "{name} is a second load generator's");
        published = published.or(part.published);
        usages.extend(part.usages);
        if let Some((host, seconds)) = part.surroundings
            && hosts.insert(host)
        {
            add_each(&mut surroundings, seconds);
        }
        if let Some((crowd, slack, watched)) = part.watched {
            let same =
                *split.get_or_insert((crowd.subscribers, crowd.parts)) == (crowd.subscribers, crowd.parts);
            ensure!(same, "{name} has another --subscribers or --parts");
            ensure!(numbers.insert(crowd.part), "{name} repeats part {}", crowd.part);
            slack_ns = slack_ns.max(slack.fault.as_nanos() as u64);
            tally += watched;
        }
    }
    let measured = Measured {
        published: published.clone().unwrap_or_default(),
        usages,
        surroundings,
        ..Measured::default()
    };
    let mut report = Report::new(&run, &tally, &measured);
    let (subscribers, parts) = split.unwrap_or((0, 1));
    report.subscribers = subscribers;
    let missing: Vec<_> = (0..parts).filter(|number| !numbers.contains(number)).collect();
    report
        .failures
        .extend((!missing.is_empty()).then(|| format!("these swarm parts are missing: {missing:?}")));
    report.failures.extend(published.is_none().then(|| "the load generator's part is missing".into()));
    if measured.usages.iter().filter(|usage| usage.role == Role::Relay).count() < run.feed.relays.len() {
        (report.subscribers_per_core, report.subscribers_per_provisioned_core) = (None, None);
    }
    let silences_ns = published.map(|published| published.findings.silences_ns).unwrap_or_default();
    for (place, (fault, tally)) in run.workload.fault.iter().zip(&tally.faults).enumerate() {
        let noticed = match fault.target {
            Target::Relay | Target::Region => tally.left > 0,
            Target::Subscribers => report.faults[place].delayed_someone(),
            _ => silences_ns
                .iter()
                .any(|ns| ns.abs_diff(run.at(fault.at)) <= slack_ns + run.feed.feed.epoch_ns),
        };
        if !noticed {
            report.missed(place);
        }
    }
    Ok(report)
}

pub(super) fn await_ledger(run: &Run, source: &str) -> Result<Ledger> {
    let began = Instant::now();
    loop {
        match fetch_ledger(run, source) {
            Err(_) if began.elapsed() < LEDGER_PATIENCE => thread::sleep(Duration::from_secs(1)),
            outcome => return outcome.with_context(|| format!("cannot get the ledger from {source}")),
        }
    }
}

fn fetch_ledger(run: &Run, source: &str) -> Result<Ledger> {
    let (socket, mut bytes) = (TcpStream::connect(source)?, Vec::new());
    socket.set_read_timeout(Some(STALL))?;
    socket.take(MAX_LEDGER_BYTES).read_to_end(&mut bytes)?;
    match bytes.strip_prefix(&run.start_ns.to_le_bytes()) {
        Some(ledger) => Ledger::from_bytes(ledger),
        None => bail!("it is of a run with another start"),
    }
}
