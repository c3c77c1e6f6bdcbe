//! `tickproof keys`

use std::time::Duration;

use anyhow::Result;
use tickproof_exchange::DEFAULT_KEY_LIFE;

use crate::operator_file::OperatorFile;

const DAY_S: u64 = 24 * 3600;

/// Change the exchange's signing key
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Switch every node to a new signing key, between two epochs of the live feed
    Rotate {
        #[command(flatten)]
        operator: OperatorFile,
        /// How long the new key may sign. The feed halts if it is not replaced by then
        #[arg(long, default_value_t = DEFAULT_KEY_LIFE.as_secs() / DAY_S, value_parser = clap::value_parser!(u64).range(1..=36_500))]
        days: u64,
        /// Leave feed.toml as it is, so that a new subscriber still accepts the earlier keys. Never do so after a leak
        #[arg(long)]
        no_retire: bool,
        /// Make the feed.toml beside operator.toml refuse all earlier keys, which is the default
        #[arg(long, conflicts_with = "no_retire")]
        retire: bool,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let Action::Rotate { operator, days, no_retire, retire: _ } = args.action;
    let (operator, life) = (operator.load()?, Duration::from_secs(days * DAY_S));
    let serial = operator.rotate_key(life).await?;
    // Before anything is printed, since a closed output ends the command.
    let former = if no_retire { None } else { operator.retire_keys_below(serial)? };
    outln!("key {serial} signs from now on, for up to {days} days")?;
    if let Some(former) = former {
        outln!("feed.toml now refuses earlier keys: hand it to relays and subscribers")?;
        outln!("{} still verifies the recordings that you have from before", former.display())?;
    }
    Ok(())
}
