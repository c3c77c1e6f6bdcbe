//! The replicated exchange: sequences, commits and signs trades.
//!
//! A batch of trades passes through `ingest` (checked), `sequencer` (stamped by the leader), `consensus`
//! (committed), `replica` and `ledger` (numbered, on every node), `sealer` and `agreement` (signed) and `outlet`
//! (offered to relays), and only then does `ingest` acknowledge it. `sealer::Worker::commit` shows that order, and
//! what a crash leaves at each step. [`init`] starts a feed, [`Node`] runs one
//! member, and [`Operator`] looks after a running exchange.

mod access;
mod addresses;
mod admin;
mod agreement;
mod amending;
mod archive;
mod authority;
mod builder;
mod clock;
mod command;
mod consensus;
mod conversation;
mod credentials;
mod custody;
mod features;
mod file_set;
mod files;
mod first_witnesses;
mod halt;
mod holding;
mod host;
mod ingest;
mod init;
mod inventory;
mod kept;
mod keys;
mod kinds;
mod ledger;
mod listings;
mod member;
mod metrics;
mod node;
mod nonce_roots;
mod open_files;
mod operator;
mod orders;
mod outlet;
mod own_keys;
mod peer;
mod recovery;
mod refusal;
mod register;
mod release;
mod replacement;
mod replica;
mod retirement;
mod revocation;
mod sealer;
mod seats;
mod sequencer;
mod server;
mod shared;
mod stops;
mod symbols;
mod topology;
mod vault;
mod warnings;
mod witness_changes;

pub use addresses::{NodeAddresses, check_address, check_relay_address};
pub use admin::NodeStatus;
pub use features::Feature;
pub use file_set::FileSet;
pub use files::{NodeFile, NodeFiles};
pub use host::{Host, RealHost};
pub use init::{ARCHIVE_FILE, DEFAULT_KEY_LIFE, init, init_with_history};
pub use inventory::Inventory;
pub use ledger::{Keeping, ProgressStatus, Witnesses};
pub use member::{Member, NodeId};
pub use node::{Node, Options};
pub use operator::Operator;
pub use recovery::backup::Copied;
pub use recovery::loss::{Epochs, Loss};
pub use recovery::recover::{RecoverOptions, Recovered, UnknownAddress};
pub use recovery::restore::{Restored, restore};
pub use recovery::salvage::{Salvaged, filed_trades, salvaged_trades};
pub use topology::{Openness, Topology};
