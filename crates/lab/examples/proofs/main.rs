//! What proofs cost without sockets.
//!
//! `cargo run --release --example proofs -- WORKLOAD [SUBSCRIBERS] [SECONDS] [SEED]` indexes, follows, proves and
//! verifies a workload. `-- sweep SYMBOLS` ranks the shapes of the query language by their proofs' bytes over their
//! answers'. `-- idle SYMBOLS EPOCHS` times epochs without trades. `-- serve WORKLOAD [SUBSCRIBERS] [SECONDS]` times a
//! relay's live threads. `-- stages RATE SYMBOLS EPOCHS [LISTED]` times each stage of an epoch's way to a relay.
//! `-- texts RATE SYMBOLS PERCENT QUERY…` times each query on a market with that percentage of odd lots.
//! `-- account WORKLOAD [SUBSCRIBERS] [SECONDS] [SEED]` counts each group's bytes, sends and packets, with churn.
//! `-- catch-up WORKLOAD [SUBSCRIBERS]` times a crowd that has missed from half a second to a minute.
//! With `SIGN_PROGRESS=1` in the environment, the feed signs its publishers' progress.

mod account;
mod catch_up;
mod idle;
mod mix;
mod seat;
mod serve;
mod stages;
mod sweep;
mod tape;
mod texts;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tickproof_lab::workload::Workload;

/// The program's own, since a page's end is much allocation.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let number = |index: usize, default: u64| args.get(index).map_or(Ok(default), |text| text.parse());
    match args
        .first()
        .context("name a workload file, or account, catch-up, sweep, idle, stages, texts or serve")?
        .as_str()
    {
        "sweep" => sweep::run(number(1, 1000)? as u32),
        "idle" => idle::run(number(1, 10_000)? as u32, number(2, 9000)?),
        "stages" => stages::run(
            number(1, 400_000)?,
            number(2, 1000)? as u32,
            number(3, 320)?,
            args.get(4).map(|listed| listed.parse()).transpose()?,
        ),
        "texts" => texts::run(
            number(1, 0)?,
            number(2, 0)? as u32,
            number(3, 0)?,
            args.get(4..).context("give queries")?,
        ),
        "account" => {
            let mut workload = Workload::load(Path::new(args.get(1).context("name a workload file")?))?;
            workload.duration = Duration::from_secs(number(3, workload.duration.as_secs())?);
            workload.seed = number(4, workload.seed)?;
            account::run(workload, number(2, 2000)?)
        }
        "catch-up" => {
            let workload = Workload::load(Path::new(args.get(1).context("name a workload file")?))?;
            catch_up::run(workload, number(2, 5000)?, &[500, 1000, 2000, 3000, 5000, 10_000, 30_000, 60_000])
        }
        "serve" => {
            let workload = Workload::load(Path::new(args.get(1).context("name a workload file")?))?;
            serve::run(workload, number(2, 18_000)?, number(3, 13)?)
        }
        path => {
            let mut workload = Workload::load(Path::new(path))?;
            workload.seed = number(3, workload.seed)?;
            mix::run(workload, number(1, 2000)?, number(2, 60)?)
        }
    }
}
