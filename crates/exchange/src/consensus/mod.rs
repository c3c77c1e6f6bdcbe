//! Replication by Raft. No other module names openraft.

mod answers;
mod campaign;
mod cold_start;
mod copied_folder;
mod copy;
mod floor;
mod folder;
mod generation;
mod handover;
mod local;
mod log;
mod machine;
mod mark;
mod membership;
mod messages;
mod network;
mod reach;
mod replication;
mod run;
mod snapshots;
mod successors;
mod timing;
mod trail;
mod trials;
mod types;

pub(crate) use self::copy::LogCopy;
pub(crate) use self::folder::{Folder, unwrap, wrap};
pub(crate) use self::generation::{ELECTION_BITS, FALSE_TERM, is_reachable};
pub(crate) use self::handover::Need;
pub(crate) use self::local::{Consensus, MAX_LOG_BYTES, Term};
pub(crate) use self::mark::Mark;
pub(crate) use self::successors::LineupSource;
pub(crate) use self::trail::Trail;
