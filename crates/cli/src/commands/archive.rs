//! `tickproof archive`

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tickproof_exchange::check_address;
use tickproof_feed::wire::endpoint;

use crate::exit::{BadInput, bad_input};
use crate::operator_file::OperatorFile;

/// Choose the archive: the relay of yours that keeps all history, for restores and for queries of past days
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
    /// Do without an archive. A restore then loses the trades that are in no backup and have expired at the relays
    Decline {
        #[command(flatten)]
        operator: OperatorFile,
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
        Action::Decline { operator } => {
            operator.load()?.decline_archive().await?;
            Ok(outln!(
                "feed.toml now names no archive: hand it to subscribers, and stop any archive that runs"
            )?)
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
