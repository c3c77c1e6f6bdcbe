//! The program's allocator.

use mimalloc::{MiMalloc, option_set, sys};
use tickproof_forest::View;

/// Its huge pages save a relay an eighth of its proving, which is mostly cache and page-table misses.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Five times the most symbols that are expected to trade.
const MANY_LANES: u32 = 50_000;

/// mimalloc's value for using huge pages, and splitting one to give a part of it back.
const SPLIT_HUGE_PAGES: std::ffi::c_long = 1;

/// mimalloc gives back all free memory at four times this interval.
const PURGE_DELAY_MS: std::ffi::c_long = 15_000;

/// Keeps free memory for a minute. What a page's end frees is needed again at the next, and by default the kernel would
/// take it back and zero it in between: see `journal/relay-memory.md`.
pub fn start() {
    option_set(sys::mi_option_purge_delay, PURGE_DELAY_MS);
}

/// Lets huge pages be split once a feed has listed many symbols. Listing scatters what lasts among what is soon freed,
/// so whole pages would keep two thirds more memory. Until then they stay whole, for their speed: see `journal/packs.md`.
/// Also keeps [room](crate::headroom) for a burst.
pub fn suit(view: &View) {
    crate::headroom::keep_for(view);
    if view.latest().is_some_and(|latest| latest.head.head.lanes > MANY_LANES) {
        option_set(sys::mi_option_allow_thp, SPLIT_HUGE_PAGES);
    }
}
