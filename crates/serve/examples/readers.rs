//! Measures the delay that `tickproof serve` adds for a crowd of readers, on one core.
//!
//!     cargo build --release && taskset -c 1-3 cargo run --release -p tickproof-serve --example readers -- --core 0
//!
//! A result's added delay runs from when a direct client has verified it until a reader has read it. Every result is
//! compared with that client's. The floor is what bare writes to as many sockets take, on the same schedule and core.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read, Write};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_setaffinity};
use tickproof_client::{Client, Epoch, Event, FeedFile, Start, write_event_json};
use tickproof_lab::bench::meter::cpu_seconds;
use tickproof_lab::cluster::{Cluster, Ports, Spec, lifeline};
use tickproof_ops::Background;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout_at};

/// For the readers to connect, before anything counts.
const WARM_UP: Duration = Duration::from_secs(8);
/// For the last results that count to arrive.
const DRAIN: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Args {
    /// The core that the server runs on
    #[arg(long)]
    core: usize,
    #[arg(long, default_value_t = 5000)]
    readers: usize,
    /// Distinct queries. The nth has 1/n as many readers as the first, and every fourth lists trades
    #[arg(long, default_value_t = 100)]
    queries: usize,
    /// What ends each query
    #[arg(long, default_value = "EVERY 1s")]
    step: String,
    /// Further readers of the whole tape, who read nothing
    #[arg(long, default_value_t = 0)]
    stuck: usize,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long, default_value = "target/release/tickproof")]
    program: String,
}

/// One result, as it arrived.
struct Seen {
    epoch: u64,
    checksum: u32,
    at: Instant,
}

impl Seen {
    /// The checksum leaves out `fresh`, which comes before `relay`.
    fn of(json: &str, at: Instant) -> Option<Self> {
        let (head, rest) = json.strip_prefix(r#"{"event":"result""#)?.split_once(r#""relay""#)?;
        let epoch = head.split_once(r#""epoch":"#)?.1.split_once(',')?.0.parse().ok()?;
        Some(Self { epoch, checksum: crc32fast::hash(rest.trim_end().as_bytes()), at })
    }
}

struct Reader(BufReader<TcpStream>, String);

impl Reader {
    async fn open(address: &str, query: &str) -> Result<Self> {
        let query = String::from_iter(form_urlencoded::byte_serialize(query.as_bytes()));
        let mut socket = TcpStream::connect(address).await?;
        socket
            .write_all(format!("GET /watch?q={query} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes())
            .await?;
        Ok(Self(BufReader::new(socket), String::new()))
    }

    /// Each event is one chunk, so the chunks' lengths are lines of their own.
    async fn result(&mut self) -> Result<Seen> {
        loop {
            self.1.clear();
            ensure!(self.0.read_line(&mut self.1).await? > 0, "a stream ended");
            if let Some(seen) = self.1.strip_prefix("data: ").and_then(|json| Seen::of(json, Instant::now()))
            {
                return Ok(seen);
            }
        }
    }

    async fn results(mut self, until: Instant) -> Result<Vec<Seen>> {
        let mut all = Vec::new();
        while let Ok(seen) = timeout_at(until.into(), self.result()).await {
            all.push(seen?);
        }
        Ok(all)
    }
}

/// Each query's results from its first epoch on, as one client verifies them.
async fn direct(feed: FeedFile, queries: Vec<(String, u64)>, until: Instant) -> Result<Vec<Vec<Seen>>> {
    let (mut client, mut all) = (Client::new(&feed), Vec::new());
    for (query, first) in queries {
        client.subscribe_from(&query, Start::At(Epoch(first)))?;
        all.push(Vec::new());
    }
    while let Ok(Some(event)) = timeout_at(until.into(), client.next()).await {
        if let (Event::Result { query, .. }, at, mut json) = (&event, Instant::now(), Vec::new()) {
            write_event_json(&mut json, &event, None);
            all[query.0 as usize].extend(Seen::of(str::from_utf8(&json)?, at));
        }
    }
    Ok(all)
}

/// What a bare write of a small result takes, in the best of ten rounds over all the sockets.
fn write_time(args: &Args) -> Result<Duration> {
    let (mut cores, listener, mut pairs) =
        (CpuSet::new(), std::net::TcpListener::bind("127.0.0.1:0")?, Vec::new());
    cores.set(args.core);
    sched_setaffinity(None, &cores)?;
    for _ in 0..args.readers {
        pairs.push((std::net::TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0));
    }
    let (mut best, mut bytes) = (Duration::MAX, [0; 200]);
    pairs.iter().try_for_each(|(_, server)| server.set_nodelay(true))?;
    for _ in 0..10 {
        let start = Instant::now();
        pairs.iter_mut().try_for_each(|(_, server)| server.write_all(&bytes))?;
        best = best.min(start.elapsed());
        pairs.iter_mut().try_for_each(|(reader, _)| reader.read_exact(&mut bytes))?;
    }
    Ok(best / args.readers as u32)
}

fn percentiles(mut ms: Vec<f64>) -> String {
    ms.sort_by(f64::total_cmp);
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(|share| ms[((ms.len() - 1) as f64 * share) as usize]);
    format!("p50 {p50:.1} ms, p99 {p99:.1} ms, longest {most:.1} ms")
}

fn spawn(command: &mut Command) -> Result<Child> {
    lifeline::attach(command).spawn().with_context(|| format!("cannot run {command:?}"))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (args, dir, files) = (Args::parse(), tempfile::tempdir()?, getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let (program, mut ports) = (std::fs::canonicalize(&args.program)?, Ports::new(None));
    let (cluster, address) =
        (Cluster::start(&Spec { exchange: 1, relays: 1, ..Spec::new(&program, dir.path()) })?, ports.take()?);
    let _market = spawn(Command::new(&program).args(["generate", "--to"]).arg(cluster.publisher_path()))?;
    let mut serve = Command::new("taskset");
    serve.args(["-c", &args.core.to_string()]).arg(&program);
    let server =
        spawn(serve.args(["serve", "--log=warn", "--listen", &address, "--feed"]).arg(cluster.feed_path()))?;
    sleep(Duration::from_secs(3)).await;

    let symbols = Client::new(&cluster.feed_file()).symbols(drop).await?;
    let query = |(rank, symbol)| {
        let columns = if rank % 4 == 3 { "*" } else { "vwap, volume, high, low" };
        format!("SELECT {columns} FROM trades WHERE symbol = '{symbol}' WINDOW 60s {}", args.step)
    };
    let (mut queries, mut held) = (Vec::new(), Vec::new());
    for query in symbols.iter().take(args.queries).enumerate().map(query) {
        let mut reader = Reader::open(&address, &query).await?;
        queries.push((query, reader.result().await?.epoch));
        held.push(reader);
    }
    let counted = Instant::now() + WARM_UP..Instant::now() + WARM_UP + Duration::from_secs(args.seconds);
    let thread = Background::start("direct")?;
    let direct = thread.handle().spawn(direct(cluster.feed_file(), queries.clone(), counted.end + DRAIN));
    let mut readers = Vec::new();
    for reader in 0..args.readers {
        let rank = ((queries.len() + 1) as f64).powf(reader as f64 / args.readers as f64) as usize - 1;
        let results = Reader::open(&address, &queries[rank].0).await?.results(counted.end + DRAIN);
        readers.push((rank, tokio::spawn(results)));
    }
    held.clear();
    for _ in 0..args.stuck {
        held.push(Reader::open(&address, "SELECT * FROM trades WINDOW 100ms").await?);
    }
    let mut cpu = Vec::new();
    for at in [counted.start, counted.end] {
        tokio::time::sleep_until(at.into()).await;
        cpu.push(cpu_seconds(server.id()).context("the server has ended")?);
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", server.id()))?;

    let (direct, mut delays, mut by_epoch) = (direct.await??, Vec::new(), BTreeMap::<u64, u32>::new());
    for (rank, results) in readers {
        let results = results.await??;
        ensure!(results.is_sorted_by(|a, b| a.epoch < b.epoch), "a result came twice or out of order");
        let results: HashMap<_, _> = results.iter().map(|seen| (seen.epoch, seen)).collect();
        for due in direct[rank].iter().filter(|due| counted.contains(&due.at)) {
            let seen = results.get(&due.epoch).context("a result is missing")?;
            ensure!(seen.checksum == due.checksum, "a result is wrong");
            delays.push(seen.at.saturating_duration_since(due.at).as_secs_f64() * 1e3);
            *by_epoch.entry(due.epoch).or_default() += 1;
        }
    }
    let [user, kernel] = [0, 1].map(|part| (cpu[1][part] - cpu[0][part]) / args.seconds as f64);
    let (count, write_ms) = (delays.len(), write_time(&args)?.as_secs_f64() * 1e3);
    let floor = by_epoch.into_values().flat_map(|due| (1..=due).map(|nth| f64::from(nth) * write_ms));
    println!("{count} results, all right; added delay: {}", percentiles(delays));
    println!("floor, at {:.1} µs a write: {}", write_ms * 1e3, percentiles(floor.collect()));
    let each_us = (user + kernel) * args.seconds as f64 * 1e6 / count as f64;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!(
        "server: {user:.3} cores and {kernel:.3} in the kernel, {each_us:.1} µs a result, {memory} at most"
    );
    Ok(())
}
