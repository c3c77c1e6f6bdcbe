//! A whole run on one machine, against a cluster of its own.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tickproof_core::FeedFile;
use tickproof_publisher::PublisherFile;

use super::judge::Judge;
use super::ledger::Ledger;
use super::meter::{self, Metered, Role};
use super::report::Report;
use super::run::{Clock, MS, Run};
use super::{disk, faults, history, publish};
use crate::cluster::{self, Cluster, Spec};
use crate::line::{self, Line};
use crate::market::{Market, MarketSpec};
use crate::swarm::{Crowd, Swarm, Visit, issue_certificate};
use crate::threads::joined;
use crate::workload::{Action, Target, Transport, Workload};

/// How long relays may go without fetching another file of the history.
const FILL_PATIENCE: Duration = Duration::from_secs(30);

/// Who subscribes, and how.
#[derive(Clone, Copy, Debug)]
pub struct Audience {
    /// How many in the whole run.
    pub subscribers: u64,
    /// How long before the start they begin to connect. The last third of it is left for first windows.
    pub ramp: Duration,
    /// Threads for their live updates, on each machine.
    pub threads: u64,
    /// Whether they ask for datagrams.
    pub datagrams: bool,
    /// Whether their connections are WebSocket inside TLS. Only a run on one machine can arrange that.
    pub browsers: bool,
}

impl Audience {
    /// One part of it, in a run that starts at `start_ns`.
    pub fn crowd(&self, start_ns: u64, part: u64, parts: u64) -> Crowd {
        let (Self { subscribers, threads, datagrams, browsers, .. }, ramp_ns) =
            (*self, self.ramp.as_nanos() as u64);
        let ramp_ns = start_ns.saturating_sub(ramp_ns)..start_ns.saturating_sub(ramp_ns / 3);
        let transport = browsers.then_some(Transport::Browser).or((!datagrams).then_some(Transport::Stream));
        Crowd { subscribers, part, parts, ramp_ns, threads, transport, certificate: None }
    }
}

/// A finished run.
pub struct Outcome {
    /// What was run.
    pub run: Run,
    /// What each subscriber saw.
    pub visits: Vec<Visit>,
    /// The figures and the verdict.
    pub report: Report,
}

/// Starts the cluster of `spec` in an empty folder, runs the workload, stops the cluster and checks the results.
pub fn run(
    mut workload: Workload,
    mut spec: Spec,
    audience: Audience,
    line: Option<&Line>,
    progress: &dyn Fn(&str),
) -> Result<Outcome> {
    faults::aim(&mut workload, spec.relays)?;
    let lying = workload.fault.iter().filter(|fault| fault.action == Action::Lie);
    spec.liars.extend(lying.flat_map(|fault| &fault.relays).map(|relay| (*relay, None)));
    let keys = tempfile::tempdir()?;
    let (certificate, flags) = (audience.browsers || workload.has_browsers())
        .then(|| issue_certificate(keys.path()))
        .transpose()?
        .unzip();
    spec.relay_args.extend(flags.into_iter().flatten());
    let cores = line.and_then(Line::cores);
    spec.relay_host = line.map_or(spec.relay_host, |_| line::SERVERS);
    spec.relay_launcher.extend(cores.iter().flat_map(|cores| cores.launcher()));
    progress(&format!("writing {:?} of history and starting the cluster", workload.history));
    let (cluster, mut ledger) = start(&workload, &spec)?;
    let feed = cluster.feed_file();
    await_history(&feed)?;

    let run = Run::new(workload, feed, Clock::start().now_ns() + audience.ramp.as_nanos() as u64)?;
    let (crowd, publisher) = (
        Crowd { certificate, ..audience.crowd(run.start_ns, 0, 1) },
        PublisherFile::load(&cluster.publisher_path())?,
    );
    progress(&format!(
        "connecting for {:.1?}, then measuring for {:?}",
        audience.ramp, run.workload.duration
    ));
    let swarm = line::on_far_side(line, || Swarm::start(&spec.program, &spec.dir, &run, &crowd))?;
    let swarm_processes = swarm.metered();
    let processes = || cluster.nodes().into_iter().map(metered).chain(swarm_processes.clone()).collect();
    let (visits, published, hits, usages, busy, syncs) = thread::scope(|scope| {
        let published = scope.spawn(|| publish::publish(&run, &publisher, &run.feed.upstreams, 0));
        let hits = scope.spawn(|| faults::inject(&run, &cluster, spec.exchange, line));
        let usages = scope.spawn(|| meter::measure(run.span(), processes, |_| {}));
        let busy = scope.spawn(|| cores.map(|cores| cores.measure(run.span())).transpose());
        let syncs = scope.spawn(|| disk::measure(&run, &spec.dir));
        (swarm.finish(), joined(published), joined(hits), joined(usages), joined(busy), joined(syncs))
    });
    let died: Vec<_> =
        cluster.exited().iter().map(|(name, status)| format!("{name} died: {status}")).collect();
    let lies: Vec<_> = (0..spec.relays).map(|relay| cluster.lies_told(relay)).collect();
    drop(cluster);
    let explain = |error: anyhow::Error| died.iter().fold(error, |error, death| error.context(death.clone()));
    let (visits, (published, live), hits) = (visits?, published.map_err(explain)?, hits.map_err(explain)?);

    progress("checking every result");
    ledger.append(live);
    let judge = Judge { run: &run, hits: &hits, clock_error_ns: 0 };
    let mut tally = judge.tally(&crowd, &visits);
    judge.check(&ledger, &visits, &mut tally)?;
    let mut report = Report::new(&run, &published, &tally, &usages);
    busy?.inspect(|cores| report.charge(*cores));
    report.disk_ms = Some(syncs?.quantiles());
    report.failures.extend(died);
    for (place, (fault, tally)) in run.workload.fault.iter().zip(&tally.faults).enumerate() {
        let unnoticed = match fault.target {
            Target::Relay | Target::Region => tally.longest_waits.count() + tally.left == 0,
            Target::Subscribers => !report.faults[place].delayed_someone(),
            Target::Leader | Target::Follower | Target::Member => false,
        };
        if unnoticed || (fault.action == Action::Lie && fault.relays.iter().all(|relay| lies[*relay] == 0)) {
            report.missed(place);
        }
    }
    Ok(Outcome { run, visits, report })
}

fn start(workload: &Workload, spec: &Spec) -> Result<(Cluster, Ledger)> {
    // The bursts come after the start, which is not known yet.
    let calm = MarketSpec { burst: Vec::new(), ..workload.market.clone() };
    let (market, mut ledger) = (Market::new(&calm, workload.seed)?, Ledger::default());
    let cluster = Cluster::start_with(spec, |dir, mut topology| {
        topology.genesis_ns = Some(history::genesis_ns(workload.history, spec.epoch_ms * MS));
        tickproof_exchange::init_with_history(dir, &topology, |feed, forest, signer| {
            workload.check_queries(feed)?;
            history::write(&market, feed, forest, signer).map(|written| ledger = written)
        })
    })?;
    Ok((cluster, ledger))
}

/// Waits until every relay holds all the history that it means to keep.
#[tokio::main(flavor = "current_thread")]
async fn await_history(feed: &FeedFile) -> Result<()> {
    for relay in &feed.relays {
        let mut progress = (u64::MAX, Instant::now());
        while progress.0 > 0 {
            let report = tickproof_feed::inspect(&feed.feed, relay).await.ok();
            match report.filter(|report| report.newest.is_some()) {
                Some(report) if report.missing_files < progress.0 => {
                    progress = (report.missing_files, Instant::now())
                }
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
            ensure!(progress.1.elapsed() < FILL_PATIENCE, "the relay at {relay} does not fetch the history");
        }
    }
    Ok(())
}

fn metered(node: cluster::NodeInfo) -> Metered {
    let role = if node.role == cluster::Role::Relay { Role::Relay } else { Role::Exchange };
    Metered { role, pid: node.pid, data_dir: Some(node.data_dir) }
}
