//! `tickproof bench`.

mod line;
mod most;
mod spread;
mod witnesses;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use humantime::parse_duration;
use tickproof_lab::bench::local::{self, Audience};
use tickproof_lab::bench::report::Report;
use tickproof_lab::cluster::Spec;
use tickproof_lab::line::{Line, isolate};
use tickproof_lab::peers::Peer;
use tickproof_lab::workload::{Target, Transport, Workload};

use crate::exit::{BadInput, Interrupted, bad_input};
use crate::signals;

/// Subscribers that one relay is given by default, which leaves it room under a limit of 20,000 open files.
const SUBSCRIBERS_PER_RELAY: u64 = 18_000;

/// Run a workload against a local cluster, and check every result
///
/// Exits with 1 if a promise was broken or a fault hit nothing. The subcommands search for a relay's limit, or spread a run over machines.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<spread::Part>,
    #[command(flatten)]
    workload: Option<WorkloadArgs>,
    #[command(flatten)]
    audience: Option<AudienceArgs>,
    /// Run the relays, the exchange and the load from this build of tickproof, under this one's swarm
    #[arg(long, value_name = "PROGRAM", value_parser = |path: &str| fs::canonicalize(path))]
    nodes: Option<PathBuf>,
    /// Relays [default: one for each 18,000 subscribers, and one for each that a fault hits]
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    /// Afterwards, send the bare results on the same schedule through these: floor, datagrams, frames, nats, valkey, nats-wss, uws, uws-json
    #[arg(long, value_name = "PEERS", value_delimiter = ',')]
    against: Vec<Peer>,
    /// Exchange nodes
    #[arg(long, value_name = "N", default_value_t = 3)]
    exchange: usize,
    /// The length of an epoch
    #[arg(long, value_name = "T", default_value = "100ms", value_parser = parse_duration)]
    epoch: Duration,
    /// How long the exchange keeps trades [default: for ever]
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    retention: Option<Duration>,
    /// An argument for every relay, such as --relay-arg=--keep-trades=6m. Repeatable
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    relay_arg: Vec<String>,
    /// Keep the cluster's data and logs in this new folder [default: a temporary one]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// End with the report as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    line: line::LineArgs,
    #[command(flatten)]
    witnesses: witnesses::WitnessArgs,
}

#[derive(clap::Args)]
struct WorkloadArgs {
    /// The workload file
    workload: PathBuf,
    /// How long to measure, in place of the workload's
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    duration: Option<Duration>,
    /// How much feed exists beforehand, in place of the workload's
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    history: Option<Duration>,
    /// Trades a second, in place of the workload's
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// In place of the workload's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

#[derive(clap::Args)]
struct AudienceArgs {
    /// Subscribers in the whole run, each on its own connection
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=100_000_000))]
    subscribers: u64,
    /// How long before the start they begin to connect [default: 3s and 1s for each 2,000, up to 60s]
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    ramp: Option<Duration>,
    /// Threads that verify live updates [default: one for each 100 subscribers up to 8, then for each 1,000]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroU64>,
    /// Have them all use datagrams, whatever the workload says
    #[arg(long, conflicts_with_all = ["no_datagrams", "browsers"])]
    datagrams: bool,
    /// Have them all take every update over TCP
    #[arg(long)]
    no_datagrams: bool,
    /// Have them all use only WebSocket inside TLS, as pages served by HTTPS do
    #[arg(long)]
    browsers: bool,
}

impl WorkloadArgs {
    fn load(&self) -> Result<Workload> {
        let mut workload = Workload::load(&self.workload).map_err(bad_input)?;
        workload.duration = self.duration.unwrap_or(workload.duration);
        workload.history = self.history.unwrap_or(workload.history);
        workload.market.rate = self.rate.unwrap_or(workload.market.rate);
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.check().map_err(bad_input).map(|()| workload)
    }
}

impl AudienceArgs {
    /// For a machine that plays `taken` of the `parts`.
    fn audience(&self, taken: u64, parts: u64) -> Audience {
        let Self { subscribers, datagrams, no_datagrams, browsers, .. } = *self;
        let cores = thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        // A few subscribers may have a hundred queries each, or megabytes to verify.
        let own = subscribers * taken / parts;
        let usual = own.div_ceil(1000).max(own.div_ceil(100).min(8));
        let threads = self.threads.map_or(usual.clamp(1, cores), NonZeroU64::get);
        let ramp = self.ramp.unwrap_or(Duration::from_millis((3000 + subscribers / 2).min(60_000)));
        let flags = [
            (browsers, Transport::Browser),
            (no_datagrams, Transport::Stream),
            (datagrams, Transport::Datagram),
        ];
        let transport = flags.into_iter().find_map(|(is_set, transport)| is_set.then_some(transport));
        Audience { subscribers, ramp, threads, transport, counts_json: false }
    }
}

pub fn run(args: Args) -> Result<()> {
    if let Some(part) = args.part {
        return part.run();
    }
    let (Some(workload), Some(audience)) = (&args.workload, &args.audience) else {
        return Err(BadInput("name a workload and --subscribers".into()).into());
    };
    let counts_json = args.against.contains(&Peer::UwsJson);
    let (mut workload, audience) = (workload.load()?, Audience { counts_json, ..audience.audience(1, 1) });
    args.against.iter().try_for_each(|peer| peer.check_installed()).map_err(bad_input)?;
    let design = args.line.design(&mut workload, audience.subscribers)?;
    if design.is_some() || args.witnesses.witness_round_trip.is_some() {
        isolate()?;
    }
    let temporary = tempfile::Builder::new().prefix("tickproof-bench-").tempdir()?;
    let dir = args.dir.unwrap_or_else(|| temporary.path().join("cluster"));
    if fs::read_dir(&dir).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(BadInput(format!("{} is not empty, and a run needs a new feed", dir.display())).into());
    }
    let mut spec = Spec {
        exchange: args.exchange,
        relays: args.relays.unwrap_or_else(|| relays_for(&workload, audience.subscribers)),
        epoch_ms: args.epoch.as_millis() as u64,
        retention_s: args.retention.map(|retention| retention.as_secs()),
        relay_args: [args.relay_arg, args.line.relay_args()].concat(),
        ..Spec::new(env::current_exe()?, dir)
    };
    let report = until_interrupted(move || {
        let progress = |stage: &str| errln!("{stage}");
        let (program, dir) = (spec.program.clone(), spec.dir.clone());
        let line = design.map(Line::open).transpose()?;
        let _distance = args.witnesses.arrange(&mut spec)?;
        let mut outcome = local::run(workload, spec, args.nodes, audience, line.as_ref(), &progress)?;
        for peer in args.against {
            errln!("measuring {peer}");
            match peer.measure(&program, &dir, &outcome, audience.threads, line.as_ref()) {
                Ok(report) => drop(outcome.report.peers.insert(peer.to_string(), report)),
                Err(error) => outcome.report.failures.push(format!("cannot measure {peer}: {error:#}")),
            }
        }
        Ok(outcome.report)
    })?;
    print(&report, args.json)
}

fn relays_for(workload: &Workload, subscribers: u64) -> usize {
    let on_relays = workload.fault.iter().filter(|fault| fault.target == Target::Relay);
    let hit: usize =
        on_relays.clone().map(|fault| fault.relays.len().max(fault.count as usize)).max().unwrap_or(0);
    let for_good =
        on_relays.clone().filter(|fault| fault.lasts.is_none()).map(|fault| fault.count as usize).sum();
    let named = on_relays.flat_map(|fault| &fault.relays).max().map_or(0, |last| last + 1);
    let sound = subscribers.div_ceil(SUBSCRIBERS_PER_RELAY).max(1) as usize + hit.max(for_good);
    let lost_regions = usize::from(workload.loses_a_region());
    named.max(sound.div_ceil(workload.regions - lost_regions) * workload.regions)
}

/// Returns early at a signal, so that temporary folders are removed. Child processes end with this one.
#[tokio::main(flavor = "current_thread")]
async fn until_interrupted<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (stop, (done, outcome)) = (signals::stop()?, tokio::sync::oneshot::channel());
    thread::spawn(|| done.send(work()));
    tokio::select! {
        outcome = outcome => outcome?,
        () = stop => Err(Interrupted.into()),
    }
}

fn print(report: &Report, json: bool) -> Result<()> {
    if json {
        errln!("{report}");
        outln!("{}", serde_json::to_string(report)?)?;
    } else {
        outln!("{report}")?;
    }
    ensure!(report.failures.is_empty(), "the run failed: {}", report.failures[0]);
    Ok(())
}
