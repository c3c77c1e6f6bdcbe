//! What it costs to get the feed to many relays, and how long faults delay them.
//!
//! Three feed servers and all relays run in this process, over loopback. Delay runs from the moment that an
//! epoch is handed to the servers until a relay has rebuilt it.

#[path = "../tests/network/rig/mod.rs"]
#[allow(dead_code, reason = "the tests share this rig")]
mod rig;

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use clap::Parser;
use parking_lot::Mutex;
use rig::{Fault, Market, Network};
use tickproof_core::codec::Encoded;
use tickproof_core::{Digest, Epoch};
use tickproof_feed::Limits;
use tickproof_forest::Retention;

const NODES: usize = 3;
const NONCE_EVERY: Duration = Duration::from_millis(10);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 120)]
    relays: usize,
    /// Trades a second. All relays rebuild them on this one machine
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    symbols: u32,
    /// Give every relay a slot at the exchange
    #[arg(long)]
    direct: bool,
    /// This many relays take the first slots, and later withhold every epoch
    #[arg(long, default_value_t = 0)]
    liars: usize,
    /// Narrow each node's line to this many bytes a second, and later clog it for half a second
    #[arg(long)]
    line: Option<u64>,
    /// The length of each phase
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// Added by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

struct Run {
    network: Network,
    length: Duration,
    liars: usize,
    /// The first epoch that no phase has covered, so that none hides between two.
    next_epoch: Cell<Epoch>,
    /// The threads of the exchange's servers.
    threads: Vec<PathBuf>,
}

fn main() {
    let args = Args::parse();
    let retention = Retention { trades_epochs: 32, pages_epochs: 32 };
    let market = Market { trades_per_epoch: args.rate / 10, symbols: args.symbols, retention };
    let limits =
        if args.direct { Limits { slots: args.relays, ..Limits::EXCHANGE } } else { Limits::EXCHANGE };
    let mut network = Network::new(NODES, args.relays, [limits, Limits::RELAY], market);
    thread::sleep(Duration::from_millis(200));
    let threads = threads_named("feed");
    let lines = args.line.map(|bytes_per_s| network.front_exchange(Fault::Narrow(bytes_per_s)));
    for index in 0..args.relays {
        if index == args.liars && index > 0 {
            network.relays().for_each(|relay| relay.passes(&network.exchange, 2));
        }
        network.start(index, (index < args.liars).then_some(Fault::None));
    }
    let mut run = Run {
        network,
        length: Duration::from_secs(args.seconds),
        liars: args.liars,
        next_epoch: Cell::default(),
        threads,
    };
    run.phase("joining");
    run.phase("steady");
    if let Some(lines) = lines {
        lines.iter().for_each(|line| line.clog(Duration::from_millis(500)));
        ["lines clog", "after that", "later still"].into_iter().for_each(|name| run.phase(name));
        return;
    }
    if args.liars > 0 {
        (0..args.liars).for_each(|index| run.network.proxy(index).set(Fault::Withhold));
        ["liars withhold", "after that", "later still"].into_iter().for_each(|name| run.phase(name));
        return;
    }
    let busiest = |index: &usize| run.network.relay(*index).metric("followers") as u64;
    let root =
        run.network.at_depth(1).into_iter().max_by_key(busiest).expect("the exchange feeds some relay");
    run.network.kill(root);
    run.phase("a relay dies");
    run.network.exchange.kill(0);
    run.phase("a node dies");
}

impl Run {
    /// Has every relay offer nonces for a while, and prints a line about that time.
    fn phase(&self, name: &str) {
        let (Network { exchange, .. }, relays) = (&self.network, || self.network.relays().skip(self.liars));
        let counts = || {
            let sent = exchange.total("pushed_bytes") + exchange.total("pulled_bytes");
            [
                sent,
                exchange.total("notice_bytes") / 1e6,
                cpu_s(&self.threads),
                exchange.total("nonce_roots_taken"),
            ]
        };
        let (from, before, start) = (self.next_epoch.get(), counts(), Instant::now());
        let nonce_waits = Arc::new(Mutex::new(Vec::new()));
        while start.elapsed() < self.length {
            for relay in relays() {
                let (waits, asked_at) = (nonce_waits.clone(), Instant::now());
                let done = move |_| waits.lock().push(asked_at.elapsed());
                relay.follower.prove(vec![Digest(rand::random())], done).expect("nonces are answered");
            }
            thread::sleep(NONCE_EVERY);
        }
        let (epochs, after, seconds) = (from..exchange.view().end(), counts(), start.elapsed().as_secs_f64());
        let [sent, notices, cpu, roots] = [0, 1, 2, 3].map(|index| (after[index] - before[index]) / seconds);
        self.next_epoch.set(epochs.end);
        relays().for_each(|relay| relay.reaches(epochs.end));
        let mut delays = Vec::new();
        for relay in relays() {
            let seen = relay.seen.lock().epochs.clone();
            let seen = seen.into_iter().filter(|(epoch, _)| epochs.contains(epoch));
            delays.extend(seen.map(|(epoch, at)| at - exchange.published_at(epoch)));
        }
        let epoch_bytes = exchange.view().latest().expect("epochs are signed").to_bytes().len();
        let copies = sent * seconds / (epochs.end.0 - epochs.start.0) as f64 / epoch_bytes as f64;
        let depths = [1, 2, 3, 4].map(|depth| self.network.at_depth(depth).len());
        println!(
            "{name:14} delay {} | nonce {} | exchange {copies:.1} copies + {notices:.2} MB/s, {cpu:.3} core, \
             {roots:.0} roots/s | depths {depths:?}",
            spread(&mut delays),
            spread(&mut nonce_waits.lock()),
        );
    }
}

fn spread(times: &mut [Duration]) -> String {
    times.sort();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
    format!("p50 {:.1} p99 {:.1} max {:.1} ms", at(0.5), at(0.99), at(1.0))
}

fn threads_named(name: &str) -> Vec<PathBuf> {
    let threads =
        fs::read_dir("/proc/self/task").expect("this runs on Linux").flatten().map(|entry| entry.path());
    threads
        .filter(|thread| fs::read_to_string(thread.join("comm")).is_ok_and(|comm| comm.trim() == name))
        .collect()
}

/// The CPU time of those threads that still run.
fn cpu_s(threads: &[PathBuf]) -> f64 {
    let ns = |thread: &PathBuf| {
        fs::read_to_string(thread.join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()
    };
    threads.iter().filter_map(ns).sum::<f64>() / 1e9
}
