//! The file through which a running liar is told which lie to tell.

use std::fs;
use std::path::Path;

use anyhow::Context;
use tickproof_liar::Mode;

/// The mode that a file names, or `None` for `honest`.
pub(super) fn read_orders(orders: &Path) -> anyhow::Result<Option<Mode>> {
    let text = fs::read_to_string(orders).with_context(|| format!("cannot read {}", orders.display()))?;
    (text.trim() != "honest").then(|| text.trim().parse().map_err(anyhow::Error::msg)).transpose()
}

/// How many lies the liar that takes its orders from the file `orders` has told since it started.
pub fn told(orders: &Path) -> u64 {
    fs::read_to_string(orders.with_extension("told"))
        .ok()
        .and_then(|text| text.trim().parse().ok())
        .unwrap_or(0)
}

/// Replaces what [`told`] reads, in one step.
pub(super) fn report(orders: &Path, told: u64) -> anyhow::Result<()> {
    crate::replace::replace_file(&orders.with_extension("told"), told.to_string())
}
