//! The subcommands of `tickproof bench`, most of which play one machine's part in a run.

use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;
use tickproof_core::FeedFile;
use tickproof_lab::bench::faults;
use tickproof_lab::bench::meter::{Metered, Role};
use tickproof_lab::bench::run::{Run, SECOND};
use tickproof_lab::bench::spread::{self, Post, Setting, Slack};
use tickproof_lab::workload::{Fault, Target};
use tickproof_lab::{cluster, peers, swarm};
use tickproof_publisher::PublisherFile;

use super::{AudienceArgs, WorkloadArgs};
use crate::exit::{BadInput, bad_input};
use crate::listen::bind;

#[derive(clap::Subcommand)]
pub enum Part {
    /// Find the most subscribers that one relay holds on each number of cores, and print a line of JSON for each
    Most(super::most::Args),
    /// Publish a workload's market to a deployed cluster, then hand the acknowledgements to the swarms
    Load {
        #[command(flatten)]
        run: RunArgs,
        /// The cluster's publisher.toml
        #[arg(long, value_name = "FILE")]
        to: PathBuf,
        /// An exchange node's address for the feed, where its heads are checked. Repeatable [default: the feed file's upstreams]
        #[arg(long, value_name = "ADDR")]
        exchange: Vec<String>,
        /// Where swarms fetch the acknowledgements
        #[arg(long, value_name = "ADDR")]
        listen: String,
        /// How long after the run they may do so
        #[arg(long, value_name = "T", default_value = "2m", value_parser = parse_duration)]
        linger: Duration,
    },
    /// Play one part of a workload's subscribers against a deployed cluster, and check their results
    Swarm {
        #[command(flatten)]
        run: RunArgs,
        #[command(flatten)]
        audience: AudienceArgs,
        /// This machine's part, from 0, or its first and last, such as 10-13
        #[arg(long, value_name = "I[-J]", value_parser = parse_parts)]
        part: RangeInclusive<u64>,
        /// Into how many equal parts the subscribers are split
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=1_000_000))]
        parts: u64,
        /// The --listen address of `bench load`
        #[arg(long, value_name = "ADDR")]
        ledger: String,
        /// The round trip that you have put between this machine and the relays. A workload with paths needs it
        #[arg(long, value_name = "T", value_parser = parse_duration)]
        round_trip: Option<Duration>,
        /// The certificate.der that `bench certificate` wrote. Browsers need it
        #[arg(long, value_name = "FILE")]
        certificate: Option<PathBuf>,
        /// How far from its time in the workload a fault may be injected
        #[arg(long, value_name = "T", default_value = "2s", value_parser = parse_duration)]
        fault_slack: Duration,
        /// How far this clock may be ahead of the exchange's before a fresh result counts as stale
        #[arg(long, value_name = "T", default_value = "100ms", value_parser = parse_duration)]
        clock_slack: Duration,
        /// Cut this machine off when the workload says so, and ask the exchange who leads. It needs root and nft
        #[arg(long)]
        inject: bool,
    },
    /// Run one node through a run, measure it, and inject the workload's faults that hit it
    ///
    /// --feed must be in a copy of the folder that `init` wrote, where the node's data and log go too. It needs root and nft.
    Node {
        #[command(flatten)]
        run: RunArgs,
        #[command(flatten)]
        post: PostArgs,
        /// Make each of its syncs take this much longer. It needs strace
        #[arg(long, value_name = "T", value_parser = parse_duration)]
        slow_disk: Option<Duration>,
        /// More arguments for the node
        #[arg(last = true)]
        args: Vec<String>,
    },
    /// Measure the CPU and memory of this machine's nodes during a run
    Meter {
        #[command(flatten)]
        run: RunArgs,
        /// A relay's process id. Repeatable
        #[arg(long, value_name = "PID", required_unless_present = "exchange")]
        relay: Vec<u32>,
        /// An exchange node's process id. Repeatable
        #[arg(long, value_name = "PID")]
        exchange: Vec<u32>,
        /// The data folder of each --relay, in the same order, to measure its size
        #[arg(long, value_name = "D")]
        relay_dir: Vec<PathBuf>,
    },
    /// Make one report of the files that load, swarm, node and meter wrote
    Merge {
        /// The files
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// End with the report as one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Write a certificate that a swarm's browsers can trust, and print the flags that give it to a relay
    Certificate {
        /// A new folder to write it in
        dir: PathBuf,
    },
    /// One process of a swarm
    #[command(hide = true)]
    Seats { orders: PathBuf },
    /// A peer's server
    #[command(hide = true)]
    Peer { orders: PathBuf },
    /// A peer's publisher and subscribers
    #[command(hide = true)]
    Listeners { orders: PathBuf },
}

/// Which node to run.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct PostArgs {
    /// The relay at this place in the list, from 0
    #[arg(long, value_name = "I")]
    relay: Option<usize>,
    /// The exchange node with this number
    #[arg(long, value_name = "I")]
    member: Option<usize>,
    /// The operator's own relay at this place in `upstreams`
    #[arg(long, value_name = "I")]
    upstream: Option<usize>,
    /// The witness at this place in `witnesses`
    #[arg(long, value_name = "I")]
    witness: Option<usize>,
    /// The archive
    #[arg(long)]
    archive: bool,
}

/// What must be the same on every machine, and where this one's part goes.
#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The cluster's feed.toml
    #[arg(long, value_name = "FILE")]
    feed: PathBuf,
    /// When the measurement starts, in seconds since 1970
    #[arg(long, value_name = "TIME", value_parser = clap::value_parser!(u64).range(..10_000_000_000))]
    start: u64,
    /// The region of the exchange's leader, from 0, for a fault that hits a region and names none
    #[arg(long, value_name = "N")]
    leader_region: Option<usize>,
    /// Where to write this machine's part of the report
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl RunArgs {
    /// The folder of the feed file.
    fn network(&self) -> PathBuf {
        self.feed.with_file_name(".")
    }

    fn load(&self) -> Result<Run> {
        let mut workload = self.workload.load()?;
        for fault in workload.fault.iter_mut().filter(|fault| fault.target == Target::Region) {
            fault.region = fault.region.or(self.leader_region);
        }
        workload.check().map_err(bad_input)?;
        ensure!(workload.bust.is_empty(), bad_input("a workload with [[bust]] runs only on one machine"));
        let read = || anyhow::Ok(fs::read_to_string(&self.feed)?.parse::<FeedFile>()?);
        let feed =
            read().with_context(|| format!("cannot read {}", self.feed.display())).map_err(bad_input)?;
        faults::aim(&mut workload, feed.relays.len()).map_err(bad_input)?;
        ensure!(!workload.closed || feed.closed.is_some(), bad_input("the workload is for a closed feed"));
        Ok(Run::new(workload, feed, self.start * SECOND).map_err(bad_input)?.in_folder(&self.network()))
    }
}

fn parse_parts(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let parts = first.parse()?..=last.parse()?;
    ensure!(!parts.is_empty(), "the last part comes before the first");
    Ok(parts)
}

impl Part {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Most(args) => super::most::run(args),
            Self::Load { run: args, to, exchange, listen, linger } => {
                let (listener, run) = (bind(&listen)?, args.load()?);
                let nodes = if exchange.is_empty() { &run.feed.upstreams } else { &exchange };
                spread::load(&run, &PublisherFile::load(&to)?, nodes, listener, linger, &args.out)
            }
            Self::Swarm { part, parts, .. } if *part.end() >= parts => {
                Err(BadInput("--part counts from 0, and must be less than --parts".into()).into())
            }
            Self::Swarm {
                run: args,
                audience,
                part,
                parts,
                ledger,
                round_trip,
                certificate,
                fault_slack,
                clock_slack,
                inject,
            } => {
                let (run, audience) = (args.load()?, audience.audience(part.clone().count() as u64, parts));
                ensure!(
                    certificate.is_some() || !audience.has_browsers(&run.workload),
                    BadInput("browsers need --certificate, which `tickproof bench certificate` makes".into())
                );
                ensure!(
                    round_trip.is_some() || !run.workload.has_paths(),
                    BadInput("the workload has paths: delay this machine's packets yourself, and say by how much with --round-trip".into())
                );
                let is_aimed = |fault: &Fault| fault.target != Target::Region || fault.region.is_some();
                ensure!(
                    inject || run.workload.fault.iter().all(is_aimed),
                    BadInput(
                        "a fault hits the leader's region: say which with --leader-region, or use --inject"
                            .into()
                    )
                );
                let read = |path: PathBuf| {
                    fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
                };
                let certificate = certificate.map(read).transpose().map_err(bad_input)?;
                let crowd = swarm::Crowd { certificate, ..audience.crowd(run.start_ns, part, parts) };
                let network = inject.then(|| args.network());
                let setting = Setting {
                    round_trip: round_trip.unwrap_or_default(),
                    slack: Slack { fault: fault_slack, clock: clock_slack },
                    network: network.as_deref(),
                };
                spread::swarm(&run, &crowd, setting, &env::current_exe()?, &ledger, &args.out)
            }
            Self::Node { run, post: PostArgs { relay, member, upstream, witness, .. }, slow_disk, args } => {
                let posts = [
                    relay.map(Post::Relay),
                    member.map(Post::Member),
                    upstream.map(Post::Upstream),
                    witness.map(Post::Witness),
                ];
                let post = posts.into_iter().flatten().next().unwrap_or(Post::Archive);
                let mut program = slow_disk.map(cluster::slow_disk).unwrap_or_default();
                program.push(env::current_exe()?.display().to_string());
                spread::node(&run.load()?, post, &program, &run.network(), &args, &run.out)
            }
            Self::Certificate { dir } => {
                fs::DirBuilder::new()
                    .mode(0o700)
                    .create(&dir)
                    .with_context(|| format!("cannot create {}", dir.display()))
                    .map_err(bad_input)?;
                Ok(outln!("{}", spread::certify(&dir)?.join(" "))?)
            }
            Self::Meter { run, relay, exchange, relay_dir } => {
                let mut dirs = relay_dir.into_iter();
                let relays =
                    relay.into_iter().map(|pid| Metered { role: Role::Relay, pid, data_dir: dirs.next() });
                let nodes =
                    exchange.into_iter().map(|pid| Metered { role: Role::Exchange, pid, data_dir: None });
                spread::meter(&run.load()?, &relays.chain(nodes).collect::<Vec<_>>(), &run.out)
            }
            Self::Merge { files, json } => super::print(&spread::merge(&files).map_err(bad_input)?, json),
            Self::Seats { orders } => swarm::serve_orders(&orders),
            Self::Peer { orders } => peers::serve(&orders),
            Self::Listeners { orders } => peers::serve_listeners(&orders),
        }
    }
}
