//! `tickproof generate`.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use tickproof_lab::load;
use tickproof_lab::market::{Market, MarketSpec};
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::exit::BadInput;
use crate::trade_file::Writer;
use crate::{output, progress, signals};

/// Publish a synthetic market, or write it as CSV
///
/// COPPER is its 20th busiest symbol, and moves around 9,100. The same seed gives the same trades.
#[derive(clap::Args)]
pub struct Args {
    /// Publish with this secret file [default: write CSV to standard output]
    #[arg(long, value_name = "publisher.toml")]
    to: Option<PathBuf>,
    /// Trades a second
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    rate: u64,
    /// How many symbols trade
    #[arg(long, value_name = "N", default_value_t = 1000)]
    symbols: u32,
    /// Open by listing this many symbols in random order. Those past --symbols never trade again
    #[arg(long, value_name = "N")]
    listed: Option<u32>,
    /// Change which symbols are busy this often
    #[arg(long, value_name = "T", value_parser = humantime::parse_duration)]
    drift: Option<Duration>,
    /// Give sizes six decimals
    #[arg(long)]
    fractional: bool,
    /// Picks the market
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// How many seconds of trading. As CSV, they are written at once [default: in real time, until interrupted]
    #[arg(long, value_name = "N", value_parser = crate::seconds::parse)]
    seconds: Option<Duration>,
}

pub fn run(args: Args) -> Result<()> {
    let Args { rate, symbols, listed, drift, fractional, .. } = args;
    let spec = MarketSpec { rate, symbols, listed, drift, fractional, ..MarketSpec::default() };
    let market = Market::new(&spec, args.seed).map_err(|error| BadInput(format!("--{error}")))?;
    let span_ms = 0..args.seconds.map_or(i64::MAX, |seconds| seconds.as_millis() as i64);
    match args.to {
        Some(to) => publish(&market, span_ms, &to),
        None => write(&market, span_ms, args.seconds.is_none()),
    }
}

fn write(market: &Market, span_ms: Range<i64>, in_real_time: bool) -> Result<()> {
    let (mut out, mut fills, started) = (Writer::new(output::Stdout)?, Vec::new(), Instant::now());
    for ms in span_ms {
        market.slice(ms, &mut fills);
        fills.drain(..).try_for_each(|fill| out.write(&market.submission(&fill)))?;
        if in_real_time {
            out.flush()?;
            std::thread::sleep(Duration::from_millis(ms as u64).saturating_sub(started.elapsed()));
        }
    }
    Ok(out.flush()?)
}

#[tokio::main(flavor = "current_thread")]
async fn publish(market: &Market, span_ms: Range<i64>, to: &Path) -> Result<()> {
    let stream = format!("generate-{:016x}", rand::random::<u64>());
    let (publisher, mut acks) = Publisher::open(&PublisherFile::load(to)?, &stream, Start::NewTrades).await?;
    let total = (span_ms.end < i64::MAX).then(|| market.count_before(span_ms.end) as u64);
    let (bar, started, stop) = (progress::acknowledged(0, total), Instant::now(), signals::stop_or_exit()?);
    let offering = load::offer(market, publisher, started.into(), span_ms);
    let counting = async {
        while let Some(ack) = acks.next().await? {
            bar.inc(ack.count);
        }
        Ok(())
    };
    tokio::select! {
        outcome = async { tokio::try_join!(offering, counting) } => drop(outcome?),
        () = stop => {}
    }
    bar.finish_and_clear();
    errln!("published {}", progress::summary(bar.position(), started.elapsed()));
    Ok(())
}
