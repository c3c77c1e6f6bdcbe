//! `tickproof restore`

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tickproof_exchange::{NodeFile, Restored};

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
    let Restored { files, missing, gap, relays } = tickproof_exchange::restore(&node, &from).await?;
    if !gap.is_empty() {
        errln!("warning: the backup has a gap: it was made without {}", gap.describe(node.feed()));
    }
    ensure!(
        missing.is_empty(),
        "the backup is not whole: it lacks {}. Erase {} and restore from a whole copy. If there is none, start the \
         node as it is, and it asks the members and relays for them",
        missing.describe(node.feed()),
        node.data_dir.display()
    );
    outln!("{} has the backup's log and {files} history files", node.data_dir.display())?;
    outln!("Relays hold what was signed after the backup. Once started, the node waits for these:")?;
    relays.iter().try_for_each(|relay| outln!("    {relay}"))?;
    outln!("If others were listed since, first give one of these the newest feed.toml.")?;
    Ok(())
}
