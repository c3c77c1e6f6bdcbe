//! Carries signed epochs, history and nonces between exchange nodes and relays.
//!
//! An exchange node runs a [`Server`]. A relay runs a [`Follower`], which rebuilds the feed and serves it
//! onwards in the same way. Every linked node hears of each epoch from its signed head, and a few are pushed
//! the whole epoch, so relays form a tree that any of them can reach around. `docs/feed.md` has the protocol.

mod caller;
mod fill;
mod follow;
mod limits;
mod meters;
mod nonces;
mod pace;
mod report;
mod roster;
mod scrub;
mod search;
mod server;
pub mod wire;

pub use caller::{CallError, inspect, newest_page, offer_relays};
pub use fill::Filler;
pub use follow::{Config, Event, Follower, StartError};
pub use limits::Limits;
pub use nonces::{Busy, Proofs};
pub use report::{Fork, Report};
pub use server::Server;
pub use wire::PREAMBLE;
