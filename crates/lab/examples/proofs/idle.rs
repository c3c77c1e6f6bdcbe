//! What an outage costs: the time to build, sign and store epochs without trades, after a market has traded.

use std::time::Instant;

use anyhow::Result;
use tickproof_forest::Body;
use tickproof_lab::market::{Market, MarketSpec};

use crate::tape::Tape;

pub fn run(symbols: u32, epochs: u64) -> Result<()> {
    let mut tape = Tape::new(Market::new(&MarketSpec { symbols, ..MarketSpec::default() }, 1)?, 100)?;
    tape.forest.flush()?;
    let (before, started) = (tape.forest.archive().bytes_on_disk(), Instant::now());
    for _ in 0..epochs {
        tape.forest.extend(Body::default(), Vec::new(), &tape.signer)?;
    }
    let signed = started.elapsed();
    tape.forest.flush()?;
    let bytes = (tape.forest.archive().bytes_on_disk() - before) / epochs;
    println!(
        "{epochs} empty epochs: signed in {signed:.2?}, stored in {:.2?}, {bytes} B each",
        started.elapsed()
    );
    Ok(())
}
