//! `tickproof streams`

use anyhow::Result;
use tickproof_exchange::Feature;

use crate::operator_file::OperatorFile;

/// Let the streams of a feed from an earlier release outlive a restore
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign each stream's name, row count and position with its trades, encrypted, for good. Upgrade every relay first: a
    /// relay of 0.5.0 or earlier stops following the feed at the next trade
    Enable {
        #[command(flatten)]
        operator: OperatorFile,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let Action::Enable { operator } = args.action;
    operator.load()?.enable(Feature::Streams).await?;
    outln!("streams now outlive a restore from any later backup, so make one")?;
    outln!("a relay of 0.5.0 or earlier stops following the feed at the next trade, until it is upgraded")?;
    Ok(())
}
