//! Backups, restores and cold starts: everything that keeps the exchange on one history when its own logs may be old.
//!
//! Start with `checklist`, which decides when a restore or a cold start may end. `checks` gathers its evidence, for a
//! member in `doubt` (`resume`) and for the leader (`history_guard`, `branch`). `recover` is the operator's side.

pub(crate) mod backup;
pub(crate) mod backup_folder;
pub(crate) mod branch;
pub(crate) mod brinks;
pub(crate) mod checklist;
mod checks;
pub(crate) mod doubt;
pub(crate) mod history_guard;
pub(crate) mod issues;
pub(crate) mod known_relays;
pub(crate) mod lineup;
mod linked_trades;
pub(crate) mod loss;
pub(crate) mod lost_streams;
pub(crate) mod missing_files;
mod newest_page;
pub(crate) mod plan;
pub(crate) mod publishers;
pub(crate) mod questions;
mod reach;
mod rebuild_pages;
pub(crate) mod recover;
mod relay_files;
pub(crate) mod relay_heads;
pub(crate) mod reminder;
mod replaced_members;
pub(crate) mod restore;
pub(crate) mod resume;
pub(crate) mod retentions;
pub(crate) mod salvage;
pub(crate) mod state;
pub(crate) mod take_back;
pub(crate) mod unproven_files;
