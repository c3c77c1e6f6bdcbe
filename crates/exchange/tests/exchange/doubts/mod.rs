//! Members that were restored, or go on without another, sign nothing before they hold what the witnesses hold.

mod files;
mod giving_up;
mod histories;
mod listed_relays;
mod revocations;
mod salvage;
mod survivors;
mod witnesses;
