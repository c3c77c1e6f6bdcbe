//! Measures the exchange and the operator's relays under a large audience's nonces and listed relays, with no subscriber.
//!
//!     cargo build --release && cargo run --release -p tickproof-lab --example upstreams
//!
//! Members and the operator's relays are real processes. The listed relays are in this process. Some are the product's
//! followers of the feed, which rebuild every epoch and hand in their subscribers' nonces. The rest are stand-ins.

mod stand_ins;

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tickproof_core::{Digest, FeedFile, Keyring, Nonce};
use tickproof_exchange::{NodeAddresses, Topology};
use tickproof_feed::{Config, Credentials, Event, Follower};
use tickproof_lab::bench::meter::{self, Metered, Role, Usage};
use tickproof_lab::bench::run::{Clock, MS, SECOND};
use tickproof_lab::cluster::{Ports, lifeline};
use tickproof_lab::load::offer;
use tickproof_lab::market::{Market, MarketSpec};
use tickproof_publisher::{Publisher, PublisherFile, Start};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A subscriber makes a nonce this often.
const NONCE_EVERY_NS: u64 = 20 * SECOND;
/// Nonces are handed in this often, which is as often as a relay sends a root.
const TICK_NS: u64 = 10 * MS;
/// For the nodes to start, and for the last nonce to be answered.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "target/release/tickproof")]
    program: PathBuf,
    #[arg(long, default_value_t = 5_000_000)]
    subscribers: u64,
    /// Listed relays
    #[arg(long, default_value_t = 264)]
    relays: u64,
    /// Those of them that follow the feed. Each takes 0.02 core, or 0.15 at 400,000 trades a second
    #[arg(long, default_value_t = 11)]
    followers: u64,
    /// The operator's relays. With none, the members feed the listed relays
    #[arg(long, default_value_t = 11)]
    upstreams: u64,
    /// Trades a second
    #[arg(long, default_value_t = 100)]
    rate: u64,
    /// Of steady load. Then every subscriber of a follower hands in a nonce within one second, as after a cut
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
}

/// Starts the members, a witness and the operator's relays. They end with this process.
fn start_nodes(args: &Args, dir: &Path, ports: &mut Ports) -> Result<Vec<(&'static str, Child)>> {
    let mut take = |count| (0..count).map(|_| ports.take()).collect::<Result<Vec<_>>>();
    let topology = Topology {
        exchange: take(3)?
            .into_iter()
            .zip(take(3)?)
            .map(|(own, feed)| NodeAddresses::new(own, feed))
            .collect(),
        witnesses: Some(take(1)?),
        upstreams: take(args.upstreams)?,
        relays: take(args.relays)?,
        ..Topology::default()
    };
    let members = tickproof_exchange::init(dir, &topology)?;
    let members = members.iter().map(|node| ("member", format!("exchange --config={}/node.toml", node.name)));
    let feeds = String::from_iter(topology.exchange.iter().map(|node| format!(" --upstream={}", node.feed)));
    let relay = |role, (number, address)| {
        let name = format!("{role}-{number}");
        (
            role,
            format!(
                "relay --feed=feed.toml --credentials={name}.toml --dir={name} --listen={address}{feeds}"
            ),
        )
    };
    let witnesses = topology.witnesses().iter().enumerate().map(|it| relay("witness", it));
    let upstreams = topology.upstreams.iter().enumerate().map(|it| relay("upstream", it));
    let (program, log) = (args.program.canonicalize().context("--program")?, File::create(dir.join("log"))?);
    let start = |(role, words): (_, String)| {
        let mut command = Command::new(&program);
        command.args(words.split(' ')).current_dir(dir).stdout(log.try_clone()?).stderr(log.try_clone()?);
        Ok((role, lifeline::attach(&mut command).spawn()?))
    };
    members.chain(witnesses).chain(upstreams).map(start).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn publish(dir: &Path, rate: u64) -> Result<()> {
    let file = PublisherFile::load(&dir.join("publisher.toml"))?;
    let (publisher, mut acks) = Publisher::open(&file, "market", Start::New).await?;
    tokio::spawn(async move { while let Ok(Some(_)) = acks.next().await {} });
    let market = Market::new(&MarketSpec { rate, ..MarketSpec::default() }, 1)?;
    Ok(offer(&market, publisher, Instant::now().into(), 0..i64::MAX).await?)
}

/// Has each follower hand in `each` nonces evenly through `span`, checks a proof from each call, and returns their waits.
fn hand_in(file: &FeedFile, followers: &[Follower], each: u64, span: Range<u64>) -> Result<Vec<u64>> {
    let (clock, (done, answers)) = (Clock::start(), mpsc::channel());
    let ticks = (span.end - span.start) / TICK_NS;
    let hand = move || {
        let mut calls = 0;
        for tick in 0..ticks {
            let (due_ns, count) =
                (span.start + tick * TICK_NS, each * (tick + 1) / ticks - each * tick / ticks);
            clock.sleep_until(due_ns);
            for follower in followers.iter().filter(|_| count > 0) {
                let nonces: Vec<Nonce> = (0..count).map(|_| Digest(rand::random())).collect();
                let (place, done) = (rand::random_range(..nonces.len()), done.clone());
                let sample = (place, nonces[place]);
                follower
                    .prove(nonces, move |proofs| _ = done.send((proofs, sample, clock.now_ns() - due_ns)))?;
                calls += 1;
            }
        }
        anyhow::Ok(calls)
    };
    thread::scope(|scope| {
        let (calls, mut waits_ns) = (scope.spawn(hand), Vec::new());
        let mut keyring = Keyring::new(file.feed, 0).sharing(Default::default());
        while let Ok((proofs, (place, nonce), wait_ns)) = answers.recv_timeout(PATIENCE) {
            keyring.admit(proofs.delegation())?;
            proofs.get(place).verify(&mut keyring, nonce)?;
            waits_ns.push(wait_ns);
        }
        ensure!(
            calls.join().expect("it does not panic")? == waits_ns.len(),
            "some nonces were never answered"
        );
        Ok(waits_ns)
    })
}

fn show(what: &str, mut waits_ns: Vec<u64>) {
    waits_ns.sort_unstable();
    let at = |percent: usize| {
        waits_ns.get(waits_ns.len().saturating_sub(1) * percent / 100).map_or(0, |ns| ns / MS)
    };
    println!("{what}: p50 {}, p99 {}, max {} ms", at(50), at(99), at(100));
}

fn main() -> Result<()> {
    let (args, dir, mut ports) = (Args::parse(), tempfile::tempdir()?, Ports::new(None));
    let (nodes, clock) = (start_nodes(&args, dir.path(), &mut ports)?, Clock::start());
    let file: FeedFile = std::fs::read_to_string(dir.path().join("feed.toml"))?.parse()?;
    let (rebuilt, epochs) = mpsc::channel();
    let credentials =
        |number| Credentials::load(&dir.path().join(format!("relay-{number}.toml")), &file.feed);
    let follow = |number| {
        let (path, rebuilt) = (dir.path().join(format!("relay-{number}")), rebuilt.clone());
        let credentials = Some(credentials(number)?);
        let note = move |event| {
            if let Event::View(view, _) = event {
                let _ = rebuilt.send((view.feed().start_ns(view.end()), clock.now_ns()));
            }
        };
        Ok(Follower::start(Config { credentials, ..Config::new(file.clone(), path) }, note)?)
    };
    let followers = (0..args.followers.min(args.relays)).map(follow).collect::<Result<Vec<_>>>()?;
    let (path, began) = (dir.path().to_owned(), Instant::now());
    let publishing = thread::spawn(move || publish(&path, args.rate));
    while let Some(reason) = followers.iter().find_map(|follower| follower.ready().err()) {
        ensure!(began.elapsed() < PATIENCE, "a listed relay is not ready: {reason}");
        thread::sleep(Duration::from_millis(100));
    }

    let others = (args.followers..args.relays).map(|number| Ok((number as usize, credentials(number)?)));
    let (others, roots) = (others.collect::<Result<_>>()?, Arc::<stand_ins::Roots>::default());
    let standing_in = thread::spawn({
        let (file, roots) = (file.clone(), roots.clone());
        move || stand_ins::play(file, others, roots)
    });
    let (start_ns, each) = (clock.now_ns() + 10 * SECOND, args.subscribers / args.relays.max(1));
    let steady = start_ns..start_ns + args.seconds * SECOND;
    let pids =
        nodes.iter().map(|(role, child)| (*role, child.id())).chain([("listed relays", std::process::id())]);
    let metered =
        Vec::from_iter(pids.clone().map(|(_, pid)| Metered { role: Role::Relay, pid, data_dir: None }));
    clock.sleep_until(start_ns);
    let counts = || [&roots.offered, &roots.answered].map(|count| count.load(Relaxed) / args.seconds);
    let before = counts();
    let (usages, waits_ns) = thread::scope(|scope| {
        let usages = scope.spawn(|| meter::measure(steady.clone(), || metered.clone(), |_| {}));
        let waits_ns =
            hand_in(&file, &followers, each * args.seconds * SECOND / NONCE_EVERY_NS, steady.clone());
        (usages.join().expect("it does not panic"), waits_ns)
    });
    let [offered, answered] = [0, 1].map(|at| counts()[at] - before[at]);
    println!("the stand-ins' roots: {offered} offered and {answered} answered a second");
    show("a nonce's proof", waits_ns?);
    let measured = epochs.try_iter().filter(|(end_ns, _)| steady.contains(end_ns));
    show(
        "an epoch at a listed relay",
        measured.map(|(end_ns, came_ns)| came_ns.saturating_sub(end_ns)).collect(),
    );
    let usages = Vec::from_iter(pids.map(|(role, _)| role).zip(usages));
    for role in usages.chunk_by(|a, b| a.0 == b.0) {
        let cores = |(_, usage): &(_, Usage)| (usage.user_s + usage.kernel_s) / args.seconds as f64;
        let (all, most) = (role.iter().map(cores).sum::<f64>(), role.iter().map(cores).fold(0.0, f64::max));
        println!("{} × {}: {all:.2} cores, and {most:.2} for the busiest", role.len(), role[0].0);
    }
    let now_ns = clock.now_ns();
    show(
        "a nonce's proof when all come in one second",
        hand_in(&file, &followers, each, now_ns..now_ns + SECOND)?,
    );
    let mut ended = [publishing, standing_in].into_iter().filter(|thread| thread.is_finished());
    ended.try_for_each(|thread| thread.join().expect("it does not panic"))
}
