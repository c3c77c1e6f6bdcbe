//! Does what `tickproof init` does, for a thin feed that has been running for days: one trade a second, in five symbols.
//! `journal/archive.md` measures the archive on it.

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use tickproof_core::{Epoch, Price, Qty, Seq, Side, Submission};
use tickproof_exchange::{Host, RealHost, Topology, init_with_history};
use tickproof_forest::{Batch, PAGE_EPOCHS};

const SYMBOLS: [&str; 5] = ["COPPER", "GOLD", "LEAD", "TIN", "ZINC"];
const UNIT: u64 = 1_000_000_000;
const HOUR_NS: u64 = 3600 * 1_000_000_000;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    topology: PathBuf,
    #[arg(long)]
    dir: PathBuf,
    /// The age of the feed
    #[arg(long)]
    hours: u64,
}

fn main() -> Result<()> {
    let (args, now_ns) = (Args::parse(), RealHost.wall_ns());
    let genesis_ns = Some(now_ns - args.hours * HOUR_NS);
    let topology = Topology { genesis_ns, ..Topology::load(&args.topology)? };
    let epochs_per_s = 1000 / topology.epoch_ms;
    init_with_history(&args.dir, &topology, |feed, forest, signer| {
        let end = feed.epoch_at(now_ns).unwrap_or_default().0 / PAGE_EPOCHS * PAGE_EPOCHS;
        for epoch in (0..end).map(Epoch) {
            let earlier = epoch.0.div_ceil(epochs_per_s);
            let mut batch = Batch::new(Seq(earlier + 1));
            if epoch.0.is_multiple_of(epochs_per_s) {
                let (price, qty) =
                    (Price(((9000 + earlier % 199) * UNIT) as i64), Qty((1 + earlier % 7) * UNIT));
                let symbol = SYMBOLS[earlier as usize % SYMBOLS.len()];
                batch.push(
                    feed.start_ns(epoch),
                    &Submission { symbol, price, qty, side: Side::Buy, reference: "" },
                );
            }
            forest.backfill(batch.index(feed, epoch), signer)?;
        }
        Ok(())
    })
    .map(drop)
}
