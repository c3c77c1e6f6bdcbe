//! `tickproof exchange`

use std::path::PathBuf;

use anyhow::Result;
use tickproof_exchange::{Node, NodeFile, Options};

use crate::exit::bad_input;
use crate::{allocator, logging, signals};

/// Run one exchange node
#[derive(clap::Args)]
pub struct Args {
    /// The node's node.toml, from `init`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

// Signing and serving the feed have threads of their own. These replicate and take trades.
#[tokio::main(worker_threads = 4)]
pub async fn run(Args { config }: Args) -> Result<()> {
    let _logs = logging::detach();
    let stop = signals::stop()?;
    let file = NodeFile::load(&config).map_err(bad_input)?;
    file.first_witnesses().map_err(bad_input)?;
    let node =
        Node::start(file, Options { on_view: Box::new(allocator::suit), ..Options::default() }).await?;
    tokio::select! {
        error = node.failure() => return Err(error),
        () = stop => node.stop().await,
    }
    Ok(())
}
