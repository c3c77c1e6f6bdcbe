//! Synthetic markets, lying relays, the oracle and benchmarks.

pub mod bench;
pub mod cluster;
pub mod liar;
pub mod line;
pub mod load;
pub mod peers;
mod replace;
pub mod swarm;
mod threads;
mod tokens;
pub mod workload;

pub use {tickproof_market as market, tickproof_oracle as oracle};
