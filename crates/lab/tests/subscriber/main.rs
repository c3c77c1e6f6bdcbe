//! Real subscribers and real proofs, on a simulated network under a fake clock.

mod congestion;
mod datagrams;
mod failover;
mod freshness;
mod network;
mod order;
mod pings;
mod recording;
mod refusals;
mod simulation;
