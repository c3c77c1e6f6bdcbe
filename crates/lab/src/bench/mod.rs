//! Runs a workload against a cluster, and reports what it cost and whether every promise held.
//!
//! A run has three parts that share only a [`run::Run`]: the load generator (`publish`, with its `audit` of the
//! exchange), the swarm with its `judge`, and the [`meter`]. [`local`] plays all three against a cluster of its
//! own, and [`spread`] plays one on each machine.

pub mod agenda;
mod audit;
mod busts;
pub(crate) mod counters;
mod disk;
pub mod faults;
pub mod goals;
mod history;
mod inject;
pub(crate) mod judge;
mod ledger;
pub mod limits;
pub mod local;
pub mod meter;
mod other_build;
mod publish;
mod recovery;
pub mod report;
pub mod run;
pub mod spread;
mod surroundings;
mod tally;
mod text;
mod unprompted;
pub(crate) mod waits;
