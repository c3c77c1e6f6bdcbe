//! Backups, restores and cold starts: everything that keeps the exchange on one history when its own logs may be old.

pub(crate) mod backup;
pub(crate) mod backup_folder;
pub(crate) mod doubt;
pub(crate) mod history_guard;
pub(crate) mod lineup;
pub(crate) mod missing_files;
pub(crate) mod own_relays;
pub(crate) mod rebuild_pages;
pub(crate) mod relay_heads;
pub(crate) mod restore;
pub(crate) mod resume;
pub(crate) mod retentions;
pub(crate) mod revocation;
pub(crate) mod salvage;
pub(crate) mod unproven_files;
