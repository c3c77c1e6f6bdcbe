//! The replicated exchange: sequences, commits and signs trades.
//!
//! A batch of trades passes through `ingest` (checked), `sequencer` (stamped by the leader), `consensus`
//! (committed), `replica` and `ledger` (numbered, on every node), `sealer` (signed) and `outlet` (offered
//! to relays), and only then does `ingest` acknowledge it. [`init`] starts a feed, [`Node`] runs one
//! member, and [`Operator`] looks after a running exchange.

mod admin;
mod authority;
mod clock;
mod command;
mod consensus;
mod files;
mod halt;
mod host;
mod ingest;
mod init;
mod ledger;
mod metrics;
mod node;
mod operator;
mod outlet;
mod peer;
mod replica;
mod sealer;
mod sequencer;
mod server;
mod topology;
mod vault;

pub use admin::NodeStatus;
pub use files::{NodeFile, NodeFiles};
pub use host::{Host, RealHost};
pub use init::{DEFAULT_KEY_LIFE, init, init_with_history};
pub use node::{Node, Options};
pub use operator::Operator;
pub use peer::{Member, NodeId};
pub use topology::{NodeAddresses, Topology, check_address};
