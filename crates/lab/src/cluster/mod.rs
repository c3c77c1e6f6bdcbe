//! A whole network on one machine, each node in its own process.

pub mod lifeline;
