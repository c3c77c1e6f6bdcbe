//! `tickproof backup`

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use tickproof_exchange::Copied;

use crate::operator_file::OperatorFile;

/// Copy a running exchange's trades and state into a folder. Repeating it copies only what is new
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorFile,
    /// A new folder, or an earlier backup
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { operator, to }: Args) -> Result<()> {
    let operator = operator.load()?;
    let Copied { files, missing, gap, kept_log, fork, unreleased } = operator.backup(&to).await?;
    let kept = kept_log.map(|kept| {
        format!(
            "\nthe earlier log is now {}, since it may hold trades that no history file does, or be needed to mend a fork",
            kept.display()
        )
    });
    // The exit code stands even if nobody reads.
    let printed = outln!(
        "{} has the exchange's log, and {files} more history files{}",
        to.display(),
        kept.unwrap_or_default()
    );
    if !gap.is_empty() {
        errln!("warning: the backup has a gap: no member has {}", gap.describe(operator.feed()));
    }
    if let Some(reason) = unreleased {
        errln!("warning: the members and the witnesses may not delete all that it holds, since {reason}");
    }
    if let Some(reason) = fork {
        bail!("it lacks the trades of another history: {reason}");
    }
    ensure!(
        missing.is_empty(),
        "it lacks {} that no member could give; repeat this when every member serves",
        missing.describe(operator.feed())
    );
    Ok(printed?)
}
