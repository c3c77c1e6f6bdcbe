//! `tickproof restore`

use std::path::PathBuf;

use anyhow::Result;
use tickproof_exchange::{Copied, NodeFile};

use crate::exit::bad_input;

/// Make a stopped exchange node's data from a backup. Only for when a majority of the nodes have lost theirs
#[derive(clap::Args)]
pub struct Args {
    /// The node's node.toml. Its data folder must be empty
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A folder that `backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { config, from }: Args) -> Result<()> {
    let node = NodeFile::load(&config).map_err(bad_input)?;
    let Copied { files, missing_files, .. } = tickproof_exchange::restore(&node, &from).await?;
    outln!("{} has the backup's log and {files} history files", node.data_dir.display())?;
    if missing_files > 0 {
        errln!("warning: {missing_files} more are damaged; the node will ask members and relays for them");
    }
    outln!("Start the nodes while the relays run: they hold what was signed after the backup.")?;
    Ok(())
}
