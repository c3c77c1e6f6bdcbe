//! Synthetic markets, lying relays, the oracle and benchmarks.

pub mod cluster;
pub mod market;
