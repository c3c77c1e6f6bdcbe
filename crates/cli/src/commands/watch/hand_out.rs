//! The process that outlives a `watch` whose reader has paused, and may be waiting for it to end.
//!
//! Only something that still holds the pipe can see whether its results are read or die with the reader. This process
//! takes over the cursor, and hands out the rest as `watch` would have. The reader sees the pipe end once that is saved.

use std::env;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tickproof_client::Feed;
use tickproof_lab::cluster::lifeline;

use super::bookmark::Bookmark;
use super::pipe::Pipe;
use crate::signals;

/// Its one line of standard error, once it holds the cursor.
const READY: &str = "ready";

/// Give the reader of an ended `watch` its last results
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    cursor: PathBuf,
}

/// Its standard input.
#[derive(Serialize, Deserialize)]
pub struct Rest {
    pub feed: Feed,
    pub queries: Vec<String>,
    pub pipe: Pipe,
}

/// Starts the process, and returns once it holds the `cursor`, which must have been closed.
pub fn start(cursor: &Path, rest: &Rest) -> Result<()> {
    let mut command = Command::new(env::current_exe()?);
    lifeline::detach(&mut command).args(["hand-out", "--"]).arg(cursor);
    // The reader may read this run's standard error to its end first, so that is not passed on.
    let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let (stdin, stderr) = child.stdin.take().zip(child.stderr.take()).context("it has no pipes")?;
    let mut stdin = BufWriter::new(stdin);
    serde_json::to_writer(&mut stdin, rest)?;
    stdin.flush()?;
    drop(stdin);
    match BufReader::new(stderr).lines().next().transpose()? {
        Some(line) if line == READY => Ok(()),
        other => bail!(other.unwrap_or("it ended at once".into())),
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let stopped = pin!(signals::stop_or_exit()?);
    let Rest { feed, queries, pipe } = serde_json::from_reader(io::stdin().lock())?;
    let mut bookmark = Bookmark::open(&args.cursor, &feed, &queries)?;
    bookmark.take_over(&queries, pipe)?;
    errln!("{READY}");
    let interrupted = tokio::select! {
        biased;
        () = stopped => Ok(true),
        followed = bookmark.follow_reader(|_| None) => followed.map(|()| false),
    };
    bookmark.part_from_reader(interrupted).await?;
    bookmark.close().map(drop)
}
