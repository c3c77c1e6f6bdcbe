//! `tickproof progress`

use std::time::Duration;

use anyhow::Result;
use tickproof_exchange::Feature;

use super::status::progress::describe;
use crate::exit::BadInput;
use crate::operator_file::OperatorFile;
use crate::show::harmless;

/// Sign how far the publishers have come, so that a dead one does not look like a quiet market
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Which {
    #[command(flatten)]
    operator: OperatorFile,
    /// The publisher's name. The one that `init` makes is `first`
    name: String,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Have every signature bind the publishers' progress, for good. Upgrade every witness, relay and client to 0.6.0 first:
    /// an earlier witness or relay stops following the feed, and an earlier client is told to upgrade
    Enable {
        #[command(flatten)]
        operator: OperatorFile,
    },
    /// Name a publisher that must report its progress. Results may be incomplete while it is silent or lags
    Require(Which),
    /// Stop waiting for a publisher's progress. Revoking a publisher does not do that
    Retire(Which),
    /// Say how far such a publisher may lag. It is 1 s until you do
    Lag {
        #[command(flatten)]
        operator: OperatorFile,
        /// In seconds, such as 2 or 0.5
        #[arg(value_name = "SECONDS", value_parser = crate::seconds::parse)]
        lag: Duration,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let status = match args.action {
        Action::Enable { operator } => {
            operator.load()?.enable(Feature::Progress).await?;
            return Ok(outln!(
                "the feed signs progress; name each publisher that must report it with `tickproof progress require`"
            )?);
        }
        Action::Require(Which { operator, name }) => operator.load()?.require_progress(&name).await?,
        Action::Retire(Which { operator, name }) => operator.load()?.retire_progress(&name).await?,
        Action::Lag { operator, lag } => {
            let lag_ms = Some((lag.as_secs_f64() * 1e3).round()).filter(|it| (1.0..=3.6e6).contains(it));
            let lag_ms = lag_ms.ok_or(BadInput("the lag must be between 0.001 and 3600 seconds".into()))?;
            operator.load()?.allow_lag(lag_ms as u32).await?
        }
    };
    Ok(outln!("{}", harmless(&describe(&status)))?)
}
