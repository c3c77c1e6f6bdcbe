//! Measures the delay that `tickproof serve` adds for a crowd of readers, on one core.
//!
//!     cargo build --release && taskset -c 1-3 cargo run --release -p tickproof-serve --example readers -- --core 0
//!
//! A result's added delay runs from when a direct client has verified it until a reader has read it. Every result is
//! compared with that client's. The floor is what bare writes to as many sockets take, on the same schedule and core.
//! It is given twice: computed from the cheapest write, and measured with readers that have to be woken.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read, Write};
use std::net;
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
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout_at};

/// For the readers to connect, before anything counts.
const WARM_UP: Duration = Duration::from_secs(8);
/// For the last results that count to arrive.
const DRAIN: Duration = Duration::from_secs(3);
/// About the size of an aggregate's event.
const RESULT_BYTES: usize = 200;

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

/// Binds this thread to one core.
fn move_to(core: usize) -> Result<()> {
    let mut cores = CpuSet::new();
    cores.set(core);
    Ok(sched_setaffinity(None, &cores)?)
}

/// The readers' and the server's ends of so many connections.
fn connections(count: usize) -> Result<(Vec<net::TcpStream>, Vec<net::TcpStream>)> {
    let listener = net::TcpListener::bind("127.0.0.1:0")?;
    let connect = |_| {
        let (reader, server) = (net::TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
        server.set_nodelay(true)?;
        Ok((reader, server))
    };
    (0..count).map(connect).collect()
}

/// What a bare write of a small result takes if it wakes nobody, in the best of ten rounds over all the sockets.
fn write_time(args: &Args) -> Result<Duration> {
    move_to(args.core)?;
    let ((readers, servers), mut best) = (connections(args.readers)?, Duration::MAX);
    for _ in 0..10 {
        let start = Instant::now();
        servers.iter().try_for_each(|mut server| server.write_all(&[0; RESULT_BYTES]))?;
        best = best.min(start.elapsed());
        readers.iter().try_for_each(|mut reader| reader.read_exact(&mut [0; RESULT_BYTES]))?;
    }
    Ok(best / args.readers as u32)
}

/// The delays in milliseconds under a server that does nothing but write to the readers that are due in each epoch.
async fn bare_server(args: &Args, due: BTreeMap<u64, Vec<usize>>, epoch_ns: u64) -> Result<Vec<f64>> {
    let ((readers, servers), core) = (connections(args.readers)?, args.core);
    let (start, mut tasks) = (Instant::now() + Duration::from_secs(1), Vec::new());
    for socket in readers {
        socket.set_nonblocking(true)?;
        let (mut socket, mut bytes, mut delays) =
            (BufReader::new(TcpStream::from_std(socket)?), [0; RESULT_BYTES], Vec::new());
        tasks.push(tokio::spawn(async move {
            while socket.read_exact(&mut bytes).await.is_ok() {
                let due_at = start + Duration::from_nanos(u64::from_le_bytes(bytes.as_chunks().0[0]));
                delays.push(due_at.elapsed().as_secs_f64() * 1e3);
            }
            delays
        }));
    }
    let write = move || {
        move_to(core)?;
        let (first, mut bytes) = (*due.keys().next().context("no result came")?, [0; RESULT_BYTES]);
        for (epoch, readers) in due {
            let due_ns = (epoch - first) * epoch_ns;
            bytes[..8].copy_from_slice(&due_ns.to_le_bytes());
            std::thread::sleep(start + Duration::from_nanos(due_ns) - Instant::now());
            readers.into_iter().try_for_each(|reader| (&servers[reader]).write_all(&bytes))?;
        }
        anyhow::Ok(())
    };
    tokio::task::spawn_blocking(write).await??;
    Ok(futures_util::future::try_join_all(tasks).await?.concat())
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

    let (direct, mut delays, mut by_epoch) = (direct.await??, Vec::new(), BTreeMap::<u64, Vec<_>>::new());
    for (reader, (rank, results)) in readers.into_iter().enumerate() {
        let results = results.await??;
        ensure!(results.is_sorted_by(|a, b| a.epoch < b.epoch), "a result came twice or out of order");
        let results: HashMap<_, _> = results.iter().map(|seen| (seen.epoch, seen)).collect();
        for due in direct[rank].iter().filter(|due| counted.contains(&due.at)) {
            let seen = results.get(&due.epoch).context("a result is missing")?;
            ensure!(seen.checksum == due.checksum, "a result is wrong");
            delays.push(seen.at.saturating_duration_since(due.at).as_secs_f64() * 1e3);
            by_epoch.entry(due.epoch).or_default().push(reader);
        }
    }
    let [user, kernel] = [0, 1].map(|part| (cpu[1][part] - cpu[0][part]) / args.seconds as f64);
    let bare = bare_server(&args, by_epoch.clone(), cluster.feed_file().feed.epoch_ns).await?;
    let (count, write_ms) = (delays.len(), write_time(&args)?.as_secs_f64() * 1e3);
    let floor = by_epoch.values().flat_map(|due| (1..=due.len()).map(|nth| nth as f64 * write_ms));
    let most_due = by_epoch.values().map(Vec::len).max().unwrap_or(0);
    println!("{count} results, all right; added delay: {}", percentiles(delays));
    println!("a server that only writes, to at most {most_due} readers an epoch: {}", percentiles(bare));
    println!("floor, at {:.1} µs a write: {}", write_ms * 1e3, percentiles(floor.collect()));
    let each_us = (user + kernel) * args.seconds as f64 * 1e6 / count as f64;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!(
        "server: {user:.3} cores and {kernel:.3} in the kernel, {each_us:.1} µs a result, {memory} at most"
    );
    Ok(())
}
