//! Scores a run by true time and the oracle. It sees only what applications took and what left their machines.

mod packets;
mod promises;
mod waits;

pub use packets::Packets;
pub use promises::{assert_current, assert_safe, assert_well};
pub use waits::{Waits, quantile};
