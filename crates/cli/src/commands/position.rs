//! `tickproof position`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::progress;

/// Print where a stream's source is to go on, for `publish --after`
///
/// That is the last position that was published with `--columns position=NAME`. If there is none, this prints an empty line,
/// and the source starts from its beginning. It stops any run that still writes the stream.
#[derive(clap::Args)]
pub struct Args {
    /// The publisher's secret file, which says where the exchange is
    #[arg(long, value_name = "publisher.toml")]
    to: PathBuf,
    /// The stream's name
    #[arg(long, value_name = "NAME")]
    stream: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let file = PublisherFile::load(&args.to)?;
    let opening = Publisher::open(&file, &args.stream, Start::Resume { first_unseen_row: u64::MAX });
    let position = progress::patiently(&file, Duration::from_secs(2), opening).await?.0.position();
    let text = position.as_deref().map(|bytes| {
        let text = str::from_utf8(bytes).ok().filter(|text| !text.is_empty() && !text.contains(char::is_control));
        text.context("the stream's position is not a line of text, so only the Rust and Python clients can resume there")
    });
    outln!("{}", text.transpose()?.unwrap_or_default())?;
    Ok(())
}
