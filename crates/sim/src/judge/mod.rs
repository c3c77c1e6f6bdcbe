//! Scores a run by true time and the oracle. It sees only what applications took and what left their machines.

mod packets;
mod promises;
mod score;
mod waits;

pub use packets::{Packets, busiest_second};
pub use promises::{assert_current, assert_safe, assert_well};
pub use score::{Figure, Score, rounded, seconds};
pub use waits::{Waits, quantile};
