//! A page's stats epoch by epoch, which answer unfiltered aggregates without a hash for each epoch.

use super::stats::{Mark, Scale, Stats};
use crate::codec::{Malformed, Reader};

/// Appends the bar of the epoch at `offset` in its page. `base` comes from the bar before, or is zero.
pub fn put_bar(offset: u8, scale: Scale, stats: &Stats, base: Mark, out: &mut Vec<u8>) {
    out.extend([offset, scale.0]);
    stats.encode(scale, base, out);
}

/// Passes each bar's offset and stats to `each`, oldest first.
pub fn read_bars(label: &[u8], mut each: impl FnMut(u8, &Stats)) -> Result<(), Malformed> {
    let mut reader = Reader::new(label);
    let mut base = Mark::default();
    while !reader.is_empty() {
        let [offset, scale] = reader.array()?;
        let stats = Stats::decode(Scale(scale), base, &mut reader)?;
        base = stats.base();
        each(offset, &stats);
    }
    Ok(())
}
