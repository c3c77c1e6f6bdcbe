//! `tickproof amendments`

use anyhow::Result;
use tickproof_exchange::Feature;

use crate::operator_file::OperatorFile;

/// Let a feed from an earlier release take busts and corrections
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let trades be amended, for good. Upgrade every member and relay first: a relay of 0.3.0 or earlier stops following
    /// the feed at the first amendment, and from then on clients of those releases are told to upgrade
    Enable {
        #[command(flatten)]
        operator: OperatorFile,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let Action::Enable { operator } = args.action;
    operator.load()?.enable(Feature::Amendments).await?;
    outln!("publishers that are added with --may-amend may now bust and correct trades")?;
    outln!("relays and clients of 0.3.0 or earlier stop at the first amendment, until they are upgraded")?;
    Ok(())
}
