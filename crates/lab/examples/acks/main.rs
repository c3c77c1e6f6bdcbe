//! Measures the exchange alone: real node processes and publishers, with no relay.
//!
//!     cargo build --release && cargo run --release -p tickproof-lab --example acks -- --rate 400000

mod lines;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use tickproof_core::{Epoch, Feed, Price, Qty, Seq, Side, Signer, Submission};
use tickproof_exchange::{Host, NodeAddresses, Operator, RealHost};
use tickproof_forest::{Batch, Forest, PAGE_EPOCHS};
use tickproof_lab::cluster::{Cluster, Node, Spec};
use tickproof_lab::load::offer;
use tickproof_lab::market::{Market, MarketSpec};
use tickproof_publisher::{Ack, Publisher, PublisherFile, Start};
use tokio::time::Instant;

use self::lines::{Distance, Lines};

/// How long a fault lasts, and how long the exchange then runs whole.
const FAULT_TIME: Duration = Duration::from_secs(2);

const LATE_NS: u64 = 500_000_000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "target/release/tickproof")]
    program: PathBuf,
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Trades a second, shared among the publishers
    #[arg(long, default_value_t = 400_000)]
    rate: u64,
    #[arg(long, default_value_t = 1)]
    publishers: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// What to do to the leader, again and again
    #[arg(long)]
    fault: Option<Fault>,
    /// Milliseconds between the nodes, which then run in network namespaces with CUBIC
    #[arg(long)]
    round_trip: Option<u64>,
    /// Percent of packets lost each way
    #[arg(long, default_value_t = 0.0, requires = "round_trip")]
    loss: f64,
    /// Publishers are as far from every node, and not beside them
    #[arg(long, requires = "round_trip")]
    far_publishers: bool,
    /// Slows a follower from --after on; a link needs --round-trip, which may be 0
    #[arg(long, conflicts_with = "fault")]
    slow: Option<Slow>,
    /// Slows the leader instead
    #[arg(long, requires = "slow")]
    leader: bool,
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    after: u64,
    /// The exchange has been stopped for this long when it starts
    #[arg(long, value_name = "SECONDS")]
    outage: Option<u64>,
    /// Symbols that traded before the outage, and trade after it
    #[arg(long, default_value_t = MarketSpec::default().symbols)]
    symbols: u32,
}

#[derive(Clone, Copy, ValueEnum)]
enum Slow {
    /// 6 MB/s each way
    Link,
    /// It runs for 2 ms in 50
    Processor,
    /// It is killed, for comparison
    Dead,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    Kill,
    Pause,
    Wipe,
}

/// An acknowledgement, the time at which its first row was due to be sent, and the time at which it came.
struct Timed {
    ack: Ack,
    due_ns: u64,
    came_ns: u64,
}

async fn publish(file: PublisherFile, market: Market, name: String, seconds: u64) -> Result<Vec<Timed>> {
    let (publisher, mut acks) = Publisher::open(&file, &name, Start::New).await?;
    let (market, start, start_ns) = (Arc::new(market), Instant::now(), RealHost.wall_ns());
    let offered = market.clone();
    let offering =
        tokio::spawn(async move { offer(&offered, publisher, start, 0..seconds as i64 * 1000).await });
    let (mut timed, mut ms) = (Vec::new(), 0);
    while let Some(ack) = acks.next().await? {
        while market.count_before(ms + 1) - market.count_before(0) < ack.first_row as i64 {
            ms += 1;
        }
        timed.push(Timed { ack, due_ns: start_ns + ms as u64 * 1_000_000, came_ns: RealHost.wall_ns() });
    }
    offering.await??;
    Ok(timed)
}

/// A page in each of whose epochs every symbol trades.
fn write_a_page(feed: &Feed, forest: &mut Forest, signer: &Signer, symbols: u32) -> Result<()> {
    for epoch in (0..PAGE_EPOCHS).map(Epoch) {
        let mut batch = Batch::new(Seq(epoch.0 * u64::from(symbols) + 1));
        for number in 0..symbols {
            let (symbol, price) = (&format!("OLD{number}"), Price(i64::from(number) + epoch.0 as i64));
            batch.push(
                feed.start_ns(epoch),
                &Submission { symbol, price, qty: Qty(1), side: Side::Buy, reference: "" },
            );
        }
        forest.backfill(batch.index(feed, epoch), signer)?;
    }
    Ok(())
}

fn wait_until(all_work: &dyn Fn() -> bool) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(300);
    while !all_work() {
        ensure!(Instant::now() < deadline, "a node has not worked for five minutes");
        thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// Returns when each fault struck, and how long each restart took until every node served.
fn strike(
    cluster: &Cluster,
    all_work: &dyn Fn() -> bool,
    fault: Fault,
    until: Instant,
) -> Result<Vec<(u64, u64)>> {
    let mut strikes = Vec::new();
    while Instant::now() + 3 * FAULT_TIME < until {
        // The odd part spreads the faults over the phases of an epoch.
        thread::sleep(FAULT_TIME + Duration::from_millis(rand::random_range(0..100)));
        let (leader, struck_ns) = (cluster.leader()?, RealHost.wall_ns());
        type Act = fn(&Cluster, Node) -> Result<()>;
        let (harm, heal): (Act, Act) = match fault {
            Fault::Kill => (Cluster::kill, Cluster::restart),
            Fault::Pause => (Cluster::pause, Cluster::resume),
            Fault::Wipe => (Cluster::wipe, Cluster::restart),
        };
        harm(cluster, leader)?;
        thread::sleep(FAULT_TIME);
        let healed_ns = RealHost.wall_ns();
        heal(cluster, leader)?;
        wait_until(all_work)?;
        strikes.push((struck_ns, RealHost.wall_ns() - healed_ns));
    }
    Ok(strikes)
}

/// Slows a node until `until`, and returns when that began.
fn slow_down(cluster: &Cluster, lines: Option<&Lines>, args: &Args, until: Instant) -> Result<u64> {
    thread::sleep(Duration::from_secs(args.after));
    let Node::Exchange(leader) = cluster.leader()? else { unreachable!("only exchange nodes lead") };
    let (number, began_ns) = ((leader + usize::from(!args.leader)) % args.nodes, RealHost.wall_ns());
    let node = Node::Exchange(number);
    match args.slow.context("nothing is to be slow")? {
        Slow::Link => lines.context("--slow link needs --round-trip")?.narrow(number, 6e6),
        Slow::Dead => cluster.kill(node)?,
        Slow::Processor => {
            while Instant::now() < until {
                cluster.pause(node)?;
                thread::sleep(Duration::from_millis(48));
                cluster.resume(node)?;
                thread::sleep(Duration::from_millis(2));
            }
        }
    }
    Ok(began_ns)
}

/// Prints quantiles of `(nanoseconds, weight)`.
fn report(name: &str, samples: impl Iterator<Item = (u64, u64)>) {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_unstable();
    let total: u64 = samples.iter().map(|(_, weight)| weight).sum();
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| {
        let mut below = 0;
        let reached = samples.iter().find(|(_, weight)| {
            below += weight;
            below as f64 >= share * total as f64
        });
        reached.map_or(f64::NAN, |(ns, _)| *ns as f64 / 1e6)
    });
    println!("{name}: p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms, of {total}");
}

fn main() -> Result<()> {
    let args = Args::parse();
    let Args { nodes, rate, publishers, seconds, fault, .. } = args;
    let lines = args.round_trip.map(|ms| {
        let (round_trip, loss) = (Duration::from_millis(ms), args.loss / 100.0);
        tickproof_lab::line::isolate()?;
        Lines::open(nodes, Distance { round_trip, loss, of_publishers: args.far_publishers })
    });
    let (lines, dir) = (lines.transpose()?, tempfile::TempDir::new()?);
    let spec = Spec {
        exchange: nodes,
        relays: 0,
        retention_s: args.outage.is_none().then_some(20),
        exchange_launchers: lines
            .iter()
            .flat_map(|lines| (0..nodes).map(|node| lines.launcher(node)))
            .collect(),
        ..Spec::new(args.program.canonicalize().context("--program")?, dir.path())
    };
    let mut launched = Instant::now();
    let cluster = Cluster::start_with(&spec, |dir, mut topology| {
        for (node, addresses) in topology.exchange.iter_mut().enumerate().filter(|_| lines.is_some()) {
            let host = lines::address(node);
            *addresses = NodeAddresses::new(format!("{host}:7000"), format!("{host}:7001"));
        }
        let Some(outage_s) = args.outage else { return tickproof_exchange::init(dir, &topology) };
        topology.genesis_ns = Some(RealHost.wall_ns() - (outage_s + 4) * 1_000_000_000);
        let nodes = tickproof_exchange::init_with_history(dir, &topology, |feed, forest, signer| {
            write_a_page(feed, forest, signer, args.symbols)
        });
        launched = Instant::now();
        nodes
    })?;
    let (feed, file) = (cluster.feed_file().feed, PublisherFile::load(&cluster.publisher_path())?);
    let (runtime, operator) =
        (tokio::runtime::Runtime::new()?, Operator::load(dir.path().join("operator.toml"))?);
    let term =
        || runtime.block_on(operator.status()).into_iter().filter_map(|(_, s)| Some(s.ok()?.term)).max();
    let all_work = || {
        let statuses = runtime.block_on(operator.status());
        statuses.iter().all(|(_, status)| status.as_ref().is_ok_and(|status| status.waiting.is_none()))
    };
    wait_until(&all_work)?;
    if args.outage.is_some() {
        println!("every node was on time {:.1} s after the start", launched.elapsed().as_secs_f64());
    }
    let (first_term, started) = (term().context("no node answers")?, Instant::now());

    let mut streams = Vec::new();
    for seed in 0..publishers {
        let market = Market::new(
            &MarketSpec { rate: rate / publishers, symbols: args.symbols, ..MarketSpec::default() },
            seed,
        )?;
        streams.push(runtime.spawn(publish(file.clone(), market, seed.to_string(), seconds)));
    }
    let until = started + Duration::from_secs(seconds);
    let strikes =
        fault.map(|fault| strike(&cluster, &all_work, fault, until)).transpose()?.unwrap_or_default();
    let slowed_ns = args.slow.map(|_| slow_down(&cluster, lines.as_ref(), &args, until)).transpose()?;
    let mut timed = Vec::new();
    for stream in streams {
        timed.extend(runtime.block_on(stream)??);
    }

    timed.sort_unstable_by_key(|timed| timed.ack.first_seq);
    let follows = |pair: &[Timed]| pair[0].ack.first_seq + pair[0].ack.count == pair[1].ack.first_seq;
    ensure!(timed.windows(2).all(follows), "the acknowledged sequence numbers are not dense");
    let trades: u64 = timed.iter().map(|timed| timed.ack.count).sum();
    let elections = term().context("no node answers")? - first_term;
    println!(
        "{:.0} trades/s acknowledged, {elections} elections",
        trades as f64 / started.elapsed().as_secs_f64()
    );
    report("due to acknowledged", timed.iter().map(|timed| (timed.came_ns - timed.due_ns, timed.ack.count)));
    if let Some(slowed_ns) = slowed_ns {
        let waits = |keep: &dyn Fn(u64) -> bool| {
            let kept = timed.iter().filter(|timed| keep(timed.due_ns));
            Vec::from_iter(kept.map(|timed| (timed.came_ns - timed.due_ns, timed.ack.count))).into_iter()
        };
        report("  before the slowness", waits(&|due_ns| due_ns < slowed_ns));
        report("  since", waits(&|due_ns| due_ns >= slowed_ns));
        let late =
            timed.iter().filter(|timed| timed.came_ns - timed.due_ns > LATE_NS).map(|timed| timed.came_ns);
        let last_s = late.max().map_or(0.0, |came_ns| came_ns.saturating_sub(slowed_ns) as f64 / 1e9);
        println!("  the last acknowledgement that took over 500 ms came {last_s:.1} s after it began");
        for (_, status) in runtime.block_on(operator.status()) {
            status
                .iter()
                .for_each(|it| println!("  exchange-{}'s log: {} MB", it.id, it.log_bytes / 1_000_000));
        }
    }
    let mut first_acks = BTreeMap::new();
    for Timed { ack, came_ns, .. } in &timed {
        let first = first_acks.entry(Epoch(ack.epoch)).or_insert(*came_ns);
        *first = *came_ns.min(first);
    }
    report(
        "epoch's end to acknowledged",
        first_acks.iter().map(|(epoch, came)| (came - feed.end_ns(*epoch), 1)),
    );
    if !strikes.is_empty() {
        // An epoch that ends after the fault cannot have been closed by the old leader.
        let resumed =
            |struck: u64| first_acks.iter().find(|(epoch, _)| feed.end_ns(**epoch) > struck + 10_000_000);
        report("fault to acknowledged", strikes.iter().filter_map(|(at, _)| Some((resumed(*at)?.1 - at, 1))));
        report("return to all serving", strikes.iter().map(|(_, rejoined_ns)| (*rejoined_ns, 1)));
    }
    Ok(())
}
