//! `tickproof liar`.

use std::path::PathBuf;

use anyhow::Result;
use tickproof_lab::liar::Liar;

use super::relay;
use crate::listen::bind;

/// Run a relay that lies, to test subscribers with
#[derive(clap::Args)]
#[group(id = "liar")]
pub struct Args {
    /// A file that holds a lying mode or `honest`, and is read again 20 times a second. The count of lies
    /// told is written beside it, with the extension `told`
    #[arg(long, value_name = "FILE")]
    orders: PathBuf,
    #[command(flatten)]
    relay: relay::Args,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(Args { orders, relay }: Args) -> Result<()> {
    let listener = bind(&relay.listen)?;
    let liar = Liar::start(relay.config()?, listener, orders)?;
    tracing::info!(address = %liar.relay().address(), "liar listening");
    relay.supervise(liar.relay()).await
}
