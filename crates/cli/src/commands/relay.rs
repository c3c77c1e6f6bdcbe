//! `tickproof relay`.

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tickproof_ops::{Endpoint, Registry};
use tickproof_relay::{Config, Relay};

use crate::signals;

/// Run a relay: follow a feed, and answer subscribers' queries with proofs
#[derive(clap::Args)]
pub struct Args {
    /// The feed's public file
    #[arg(long, value_name = "FILE")]
    feed: PathBuf,
    /// Where to keep history
    #[arg(long)]
    dir: PathBuf,
    /// Where subscribers and downstream relays connect
    #[arg(long, value_name = "ADDR")]
    pub listen: String,
    /// Take the feed only from these nodes [default: the exchange and the listed relays]
    #[arg(long, value_name = "ADDR")]
    upstream: Vec<String>,
    /// Serve /metrics, /healthz and /readyz here
    #[arg(long, value_name = "ADDR")]
    metrics: Option<String>,
    /// Refuse subscribers past this many [default: what the limit on open files allows]
    #[arg(long, value_name = "N")]
    max_subscribers: Option<usize>,
    /// How long to keep single trades [default: 75m]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    keep_trades: Option<Duration>,
    /// How long to keep the summaries that answer unfiltered aggregates [default: 25h]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    keep_summaries: Option<Duration>,
    /// Threads that send live updates [default: one a core, up to 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,
}

impl Args {
    /// The relay's settings.
    pub fn config(&self) -> Result<Config> {
        let mut config = Config::new(tickproof_client::load_feed(&self.feed)?, self.dir.clone());
        config.upstreams = self.upstream.clone();
        config.keep_trades = self.keep_trades.unwrap_or(config.keep_trades);
        config.keep_summaries = self.keep_summaries.unwrap_or(config.keep_summaries);
        config.threads = self.threads.map_or(config.threads, usize::from);
        config.limits.subscribers = self.max_subscribers.unwrap_or(config.limits.subscribers);
        Ok(config)
    }

    /// Serves the relay's metrics until a signal asks it to stop.
    pub async fn supervise(&self, relay: &Relay) -> Result<()> {
        let stop = signals::stop()?;
        let _endpoint = self.metrics.as_ref().map(|address| serve_metrics(address, relay)).transpose()?;
        stop.await;
        Ok(())
    }
}

fn serve_metrics(address: &str, relay: &Relay) -> Result<Endpoint> {
    let mut registry = Registry::with_prefix("tickproof");
    relay.register(&mut registry);
    Endpoint::start(address, registry, relay.readiness())
        .with_context(|| format!("cannot serve metrics on {address}"))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let config = args.config()?;
    let listener =
        TcpListener::bind(&args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
    let relay = Relay::start(config, listener)?;
    tracing::info!(address = %relay.address(), "relay listening");
    args.supervise(&relay).await
}
