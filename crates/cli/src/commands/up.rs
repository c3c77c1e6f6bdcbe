//! `tickproof up`.

use anyhow::{Result, bail};

/// Run a whole network on this machine, each node in its own process
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args) -> Result<()> {
    bail!("the launcher is not written yet")
}
