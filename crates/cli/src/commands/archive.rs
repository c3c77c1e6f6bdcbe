//! `tickproof archive`

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tickproof_core::{Epoch, Feed};
use tickproof_exchange::{Keeping, check_address};
use tickproof_feed::wire::endpoint;
use tickproof_forest::PAGE_EPOCHS;

use crate::exit::{BadInput, bad_input};
use crate::operator_file::OperatorFile;
use crate::show::timestamp;

/// Choose the archive, which is the witness that keeps all history, or let history expire without it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Name the archive in feed.toml, in place of any other, and write its secret file
    Set {
        #[command(flatten)]
        operator: OperatorFile,
        /// The new file, for `relay --credentials`
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Where the archive listens, with `tls://` before it if subscribers are to use TLS
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// Let the members and the witnesses delete history that the archive or a backup may lack, once it is past their
    /// retention. Trades that are nowhere else are then lost. `backup` releases what is safe by itself
    Release {
        #[command(flatten)]
        operator: OperatorFile,
        /// Release the history from before this time, such as 2027-01-05T00:00:00Z
        #[arg(long, value_name = "TIME")]
        before: jiff::Timestamp,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Set { operator, out, address } => {
            check_address(endpoint(&address)).map_err(bad_input)?;
            if out.exists() {
                bail!(BadInput(format!("{} exists already", out.display())));
            }
            operator.load()?.set_archive(&address, &out).await?;
            explain_file(&out, &address)?;
            Ok(outln!(
                "feed.toml now names the archive: hand it to subscribers, who ask there for old history"
            )?)
        }
        Action::Release { operator, before } => {
            let operator = operator.load()?;
            let epoch =
                u64::try_from(before.as_nanosecond()).ok().and_then(|ns| operator.feed().epoch_at(ns));
            let keeping = operator.release(epoch.unwrap_or_default()).await?;
            Ok(outln!("{}", describe_kept(&keeping, operator.feed()))?)
        }
    }
}

/// Says what may be deleted.
pub fn describe_kept(keeping: &Keeping, feed: &Feed) -> String {
    match keeping.page {
        0 => "members and witnesses delete nothing until both the archive and a backup hold it".into(),
        page => {
            let time = timestamp(feed.start_ns(Epoch(page * PAGE_EPOCHS)));
            format!(
                "members and witnesses may delete the history from before {time}, once it is past their retention"
            )
        }
    }
}

/// Says what to do with the archive's file.
pub fn explain_file(path: &Path, address: &str) -> Result<()> {
    let (path, address) = (path.display(), endpoint(address));
    Ok(outln!(
        "{path}\n    secret: move it to {address}, for `tickproof relay --credentials`, which then runs the archive"
    )?)
}
