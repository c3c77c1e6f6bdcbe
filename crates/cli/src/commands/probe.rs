//! `tickproof probe`: every relay's service as metrics.

use anyhow::{Context, Result};
use tickproof_probe::Probe;

use crate::{connect, listen, signals};

/// Subscribe to every listed relay, and export how well each one serves as metrics
#[derive(clap::Args)]
#[command(
    after_help = "Examples:
  tickproof probe --feed D/feed.toml
  curl -s localhost:7300/metrics | grep epochs_total",
    mut_arg("relays", |arg| arg.help(
        "A relay to watch in place of the feed's: HOST:PORT, tls://HOST:PORT or a WebSocket's URL. Repeatable"
    )),
    mut_arg("prefer", |arg| arg.help("A relay, listed or not, from which to learn of changes to the list")),
)]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Serve /metrics, /healthz and /readyz here
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7300", value_parser = listen::parse)]
    metrics: String,
}

#[tokio::main]
pub async fn run(Args { connect, metrics }: Args) -> Result<()> {
    let file = connect.feed_file()?;
    let (guide, stop) = (connect.client(&file, false)?, signals::stop()?);
    let probe = Probe::new(file, !connect.no_datagrams);
    let endpoint = probe.listen(&metrics).with_context(|| format!("cannot listen on {metrics}"))?;
    let _logs = crate::logging::detach();
    tracing::info!(address = %endpoint.address(), "serving");
    tokio::select! {
        failed = probe.run(guide) => match failed? {},
        () = stop => Ok(()),
    }
}
