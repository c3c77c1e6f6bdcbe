//! Synthetic markets, lying relays, the oracle and benchmarks.

pub mod cluster;
pub mod liar;
pub mod load;
pub mod market;
pub mod oracle;
