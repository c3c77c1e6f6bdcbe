//! Members that were restored or vouched for sign nothing before they hold what the relays hold.

// Not ported yet: mod custody;
mod files;
mod histories;
mod listed_relays;
mod revocations;
mod salvage;
mod survivors;
mod unlisted_relays;
mod vouching;
mod witnesses;
