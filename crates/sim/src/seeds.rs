//! Which seeds to run.

use std::ops::Range;

/// Reads `START..END`, which leaves `END` out.
pub fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let seeds = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    seeds
        .filter(|seeds| !seeds.is_empty())
        .ok_or(format!("{text:?} names no seeds; write START..END, as in 100..105"))
}

/// Those in `TICKPROOF_SEEDS`, or else the `usual` ones.
pub fn seeds_or(usual: Range<u64>) -> Range<u64> {
    std::env::var("TICKPROOF_SEEDS")
        .map_or(usual, |text| parse_seeds(&text).unwrap_or_else(|why| panic!("TICKPROOF_SEEDS: {why}")))
}
