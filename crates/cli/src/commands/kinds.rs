//! `tickproof kinds`

use anyhow::Result;
use tickproof_exchange::Feature;

use crate::operator_file::OperatorFile;

/// Let a feed from an earlier release take kinds of trade
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let publishers give trades a kind, for good. Upgrade every member and relay first: a relay of 0.3.0 or earlier
    /// stops following the feed at the first such trade
    Enable {
        #[command(flatten)]
        operator: OperatorFile,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let Action::Enable { operator } = args.action;
    operator.load()?.enable(Feature::Kinds).await?;
    outln!("publishers may now give trades a kind")?;
    outln!(
        "a relay of 0.3.0 or earlier stops following the feed at the first such trade, until it is upgraded"
    )?;
    Ok(())
}
