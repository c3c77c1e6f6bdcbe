//! How bytes reach a relay and come back. Nothing here knows of queries, or decides whom to ask.

mod link;
mod outbox;
mod train;
mod transports;

pub use link::{Joining, Link};
pub use outbox::Outbox;
pub use transports::{Transport, Transports};
