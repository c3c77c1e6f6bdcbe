//! Measures the exchange: real node processes and publishers, with no subscriber.
//!
//!     cargo build --release && cargo run --release -p tickproof-lab --example acks -- --rate 400000

mod args;
mod exchange;
mod lines;
mod report;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tickproof_exchange::{Host, RealHost};
use tickproof_lab::bench::meter::{self, Metered};
use tickproof_lab::cluster::Cluster;
use tickproof_lab::load::offer;
use tickproof_lab::market::{Market, MarketSpec};
use tickproof_publisher::{PublishError, Publisher, PublisherFile, Start};

use self::args::Args;
use self::exchange::Exchange;
use self::report::Timed;

const SECOND_NS: u64 = 1_000_000_000;

/// Publishes the market for this long, or until the stream fails.
async fn publish(
    file: PublisherFile,
    market: Market,
    name: String,
    seconds: u64,
) -> Result<(Vec<Timed>, Option<PublishError>)> {
    let (publisher, mut acks) = Publisher::open(&file, &name, Start::New).await?;
    let (market, start, start_ns) = (Arc::new(market), Instant::now().into(), RealHost.wall_ns());
    let offered = market.clone();
    tokio::spawn(async move { offer(&offered, publisher, start, 0..seconds as i64 * 1000).await });
    let (mut timed, mut ms) = (Vec::new(), 0);
    loop {
        let ack = match acks.next().await {
            Ok(Some(ack)) => ack,
            end => return Ok((timed, end.err())),
        };
        while market.count_before(ms + 1) - market.count_before(0) < ack.first_row as i64 {
            ms += 1;
        }
        timed.push(Timed { ack, due_ns: start_ns + ms as u64 * 1_000_000, came_ns: RealHost.wall_ns() });
    }
}

fn measure_costs(cluster: &Cluster, args: &Args) {
    let (nodes, now_ns) = (cluster.nodes(), RealHost.wall_ns());
    let metered = Vec::from_iter(nodes.iter().cloned().map(Metered::from));
    let span = now_ns + args.after * SECOND_NS..now_ns + args.seconds * SECOND_NS;
    report::costs(&nodes, &meter::measure(span, || metered.clone(), |_| {}));
}

fn main() -> Result<()> {
    let args = Args::parse();
    let Args { rate, publishers, symbols, listed, seconds, .. } = args;
    let exchange = Exchange::start(&args)?;
    let (feed, file) =
        (exchange.cluster.feed_file().feed, PublisherFile::load(&exchange.cluster.publisher_path())?);
    let term = || exchange.statuses().iter().map(|status| status.term).max().context("no node answers");
    let spec = MarketSpec { rate: rate / publishers, symbols, listed, ..MarketSpec::default() };
    let markets = (0..publishers).map(|seed| Market::new(&spec, seed)).collect::<Result<Vec<_>>>()?;

    let (first_term, started) = (term()?, Instant::now());
    let streams = Vec::from_iter((0u64..).zip(markets).map(|(seed, market)| {
        exchange.runtime.spawn(publish(file.clone(), market, seed.to_string(), seconds))
    }));
    let until = started + Duration::from_secs(seconds);
    let strikes = args.fault.map(|fault| exchange.strike(fault, until)).transpose()?.unwrap_or_default();
    let slowed_ns = args.slow.map(|slow| exchange.slow_down(slow, &args, until)).transpose()?;
    let backup_ns = args.restore.then(|| exchange.back_up_and_restore(&args)).transpose()?;
    if listed.is_some() {
        measure_costs(&exchange.cluster, &args);
    }
    let mut timed = Vec::new();
    for stream in streams {
        let (acks, failure) = exchange.runtime.block_on(stream)??;
        timed.extend(acks);
        match failure {
            Some(failure) if args.restore => println!("the publisher was told: {failure}"),
            other => other.map_or(Ok(()), Err)?,
        }
    }

    timed.sort_unstable_by_key(|timed| timed.ack.first_seq);
    let follows = |pair: &[Timed]| pair[0].ack.first_seq + pair[0].ack.count == pair[1].ack.first_seq;
    ensure!(timed.windows(2).all(follows), "the acknowledged sequence numbers are not dense");
    let trades: u64 = timed.iter().map(|timed| timed.ack.count).sum();
    if let Some([began_ns, ended_ns]) = backup_ns {
        let kept = exchange.statuses().iter().map(|status| status.trades).min().unwrap_or(0);
        println!("{trades} trades were acknowledged, and the restored nodes have {kept}");
        report::waits("due to acknowledged, before the backup", &timed, ..began_ns);
        report::waits("  during it", &timed, began_ns..ended_ns);
        return Ok(());
    }
    let (rate, elections) = (trades as f64 / started.elapsed().as_secs_f64(), term()? - first_term);
    println!("{rate:.0} trades/s acknowledged, {elections} elections");
    report::waits("due to acknowledged", &timed, ..);
    if let Some(slowed_ns) = slowed_ns {
        report::slowness(&timed, slowed_ns);
        report::handover(&exchange.log()?, slowed_ns);
        for status in exchange.statuses() {
            println!("  exchange-{}'s log: {} MB", status.id, status.log_bytes / 1_000_000);
        }
    }
    report::epochs(&feed, &timed, &strikes);
    if args.fault.is_none() && args.slow.is_none() && args.outage.is_none() {
        report::stages(&exchange.log()?, &timed);
    }
    Ok(())
}
