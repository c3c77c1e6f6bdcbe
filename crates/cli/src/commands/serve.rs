//! `tickproof serve`: verified results over HTTP.

use std::num::NonZeroU32;

use anyhow::Result;
use tickproof_serve::{Config, Guard, Limits, parse_host, parse_origin, serve};
use tokio::runtime::Builder;

use crate::{connect, listen, signals};

/// Verify results once, and give them to any program over HTTP
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tickproof serve --feed D/feed.toml
  curl --get localhost:7200/query -d format=csv --data-urlencode \"q=SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s\"
  curl --get --no-buffer localhost:7200/watch --data-urlencode \"q=SELECT * FROM trades WHERE symbol = 'COPPER' WINDOW 5s\"")]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Where to listen. Any program that can reach this address can read the feed
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7200", value_parser = listen::parse)]
    listen: String,
    /// Answer to this host name, as well as to localhost and IP addresses. Repeatable
    #[arg(long, value_name = "NAME", value_parser = parse_host)]
    allow_host: Vec<String>,
    /// Let web pages of this origin read results, as in https://desk.example.com. Repeatable
    #[arg(long, value_name = "ORIGIN", value_parser = parse_origin)]
    allow_origin: Vec<String>,
    /// The most /watch streams at once
    #[arg(long, value_name = "N", default_value = "10000")]
    max_readers: NonZeroU32,
    /// The most subscriptions at relays. Equal queries share one
    #[arg(long, value_name = "N", default_value = "2000")]
    max_subscriptions: NonZeroU32,
}

pub fn run(args: Args) -> Result<()> {
    // On one core, a scheduler that shares out work only adds to each reader's cost.
    let has_one_core = std::thread::available_parallelism().is_ok_and(|cores| cores.get() == 1);
    let mut runtime = if has_one_core { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    let runtime = runtime.enable_all().build()?;
    runtime.block_on(serve_until_stopped(args))
}

async fn serve_until_stopped(args: Args) -> Result<()> {
    let file = args.connect.feed_file()?;
    let config = Config {
        feed: file.feed,
        new_client: Box::new(args.connect.clients(&file, false)?),
        guard: Guard { hosts: args.allow_host, origins: args.allow_origin },
        limits: Limits {
            readers: args.max_readers.get() as usize,
            subscriptions: args.max_subscriptions.get() as usize,
        },
    };
    let (stop, listener) = (signals::stop()?, listen::bind(&args.listen)?);
    let _logs = crate::logging::detach();
    tracing::info!(address = %listener.local_addr()?, "serving");
    tokio::select! {
        served = serve(config, listener) => match served? {},
        () = stop => Ok(()),
    }
}
