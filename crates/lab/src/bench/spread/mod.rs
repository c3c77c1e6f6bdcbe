//! A run spread over machines that share a workload, a feed file and a start time.
//!
//! Each writes a [`Part`], and [`merge`] makes one report of them. The only thing that passes between them is
//! the ledger, which the load generator hands to whoever connects.

mod machines;
mod merge;
mod node;
mod silence;
mod strikes;

use std::collections::HashSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tickproof_publisher::PublisherFile;

pub use self::machines::MachineReport;
use self::machines::Watched;
pub use self::merge::merge;
pub use self::node::{Post, node};
use self::silence::{ALL_PORTS, Silencer};
use self::strikes::{Due, Strike};
use super::counters::{host, local_ports};
use super::faults;
use super::judge::Judge;
use super::ledger::Ledger;
use super::meter::{self, Metered, Usage};
use super::publish::{self, Published};
use super::run::{Clock, Run, SECOND};
use super::surroundings;
use super::tally::Tally;
use crate::swarm::{Crowd, Swarm, issue_certificate};
use crate::threads::joined;
use crate::workload::{Action, Target};

/// The version of a part's file.
const VERSION: u32 = 7;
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
    machine: Option<Watched>,
    /// One for each fault, if this machine injected its own.
    strikes: Vec<Strike>,
    failures: Vec<String>,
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
            machine: None,
            strikes: Vec::new(),
            failures: Vec::new(),
        }
    }

    /// A fault that could not be injected fails the run, but what was measured is kept.
    fn note(&mut self, strikes: Result<Vec<Strike>>) {
        match strikes {
            Ok(strikes) => self.strikes = strikes,
            Err(error) => self.failures.push(format!("{}: {error:#}", host())),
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
    let machine = thread::spawn({
        let run = run.clone();
        move || watch_machine(&run, "load".into())
    });
    let (published, ledger) = publish::publish(run, file, nodes, from_ns)?;
    Part { published: Some(published), machine: machine.join().ok().transpose()?, ..Part::new(run) }
        .save(out)?;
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

/// What is done to a swarm's machine.
#[derive(Clone, Copy, Debug)]
pub struct Setting<'a> {
    /// What somebody else has put between this machine and the relays. Nothing here delays a packet.
    pub round_trip: Duration,
    /// How inexact the run may be.
    pub slack: Slack,
    /// The folder that `init` wrote, if this machine injects its own faults.
    pub network: Option<&'a Path>,
}

/// Plays a crowd, fetches the ledger from `source`, and checks every result.
pub fn swarm(
    run: &Run,
    crowd: &Crowd,
    setting: Setting<'_>,
    program: &Path,
    source: &str,
    out: &Path,
) -> Result<()> {
    let Setting { round_trip, slack, network } = setting;
    ensure!(Clock::start().now_ns() < run.start_ns, "the start has passed");
    source.to_socket_addrs().with_context(|| format!("cannot resolve {source}"))?;
    let mut part = Part::new(run);
    part.save(out)?;
    let silencer = network.map(|_| Silencer::new(&run.feed.relays)).transpose()?;
    let swarm = Swarm::start(program, &std::env::temp_dir(), run, crowd)?;
    let processes = swarm.metered();
    let cut = |due: &Due| {
        let Some(silencer) = silencer.as_ref().filter(|_| due.fault.action == Action::Cut) else {
            return Ok(false);
        };
        let (workload, length) = (&run.workload, Clock::start().until(due.until_ns));
        let hit = crowd
            .seats()
            .map(|seat| workload.address_of(seat))
            .filter(|it| workload.hits_address(due.place, *it));
        let local = local_ports()?;
        let bands: HashSet<_> =
            hit.map(|address| workload.ports_of(address, &local).unwrap_or(ALL_PORTS)).collect();
        bands.into_iter().try_for_each(|ports| silencer.silence(ports, length)).map(|()| true)
    };
    let visits = thread::scope(|scope| {
        let usages = scope.spawn(|| meter::measure(run.span(), || processes.clone(), |_| {}));
        let machine = scope.spawn(|| watch_machine(run, format!("swarm-{}", crowd.part.start())));
        if let Some(network) = network {
            part.note(strikes::follow(run, network, |fault| fault.target == Target::Region, cut, |_| Ok(())));
        }
        (part.usages, part.machine) = (joined(usages), Some(joined(machine)?));
        swarm.finish()
    })?;
    drop(silencer);

    let mut aimed = run.clone();
    aimed
        .workload
        .fault
        .iter_mut()
        .zip(&part.strikes)
        .for_each(|(fault, strike)| fault.region = strike.region);
    let hits = faults::planned(&aimed, crowd, network.is_some(), slack.fault.as_nanos() as u64);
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

/// Blocks through the span, watching this machine for the part of this name.
fn watch_machine(run: &Run, part: String) -> Result<Watched> {
    let mut relays = run.feed.relays.iter().flat_map(|relay| relay.to_socket_addrs().into_iter().flatten());
    let net = relays.any(|relay| !relay.ip().is_loopback()).then(|| "/proc/self/net".into());
    Ok(Watched { host: host(), part, seconds: surroundings::watch(run.span(), None, net)? })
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
