//! An exchange, relays and subscribers in one thread, on a modelled network. The same seed gives the same run.
//!
//! A [`World`] runs them, [`judge`] scores what the applications were given, and [`cases`] stages the troubles that
//! the tests and the `table` example share.

mod browser;
pub mod cases;
mod exchange;
pub mod judge;
mod mix;
pub mod net;
mod parallel;
mod processor;
mod relay;
mod seeds;
mod trace;
mod trading;
mod user;
mod world;

use std::time::Duration;

pub use exchange::{EPOCH, Exchange, end_of};
pub use mix::Mix;
pub use parallel::in_parallel;
pub use processor::Processor;
pub use relay::{Conduct, Pick, Relay};
pub use seeds::{parse_seeds, seeds_or};
pub use trading::Trading;
pub use user::{Activity, Asked, Taken, User};
pub use world::{Transport, World};

/// So many milliseconds.
pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
