//! Carries signed epochs, history and nonces between the operator's machines and each relay.
//!
//! An exchange node runs a [`Server`]. A relay runs a [`Follower`], which rebuilds the feed and serves it onwards
//! in the same way. What the two ends of a link decide is in [`sender`] and [`receiver`], which do no I/O.
//! The crate's README has the protocol.

mod archive;
mod caller;
mod fill;
mod follow;
mod issues;
mod limits;
mod meters;
mod newest;
mod node;
mod nonces;
mod pace;
pub mod receiver;
pub mod register;
mod revocations;
mod roster;
mod scrub;
pub mod sender;
mod serve;
mod server;
mod visit;
pub mod wire;

pub use archive::{ArchiveFile, inspect_archive};
pub use caller::{
    MAX_DATA_BYTES, decode, inspect, is_too_old_to_close, offer_relays, read_epochs, show_credentials,
};
pub use fill::{Filler, Prospect};
pub use follow::{Config, Event, Follower, StartError};
pub use limits::Limits;
pub use nonces::{Busy, Proofs};
pub use roster::{RELAYS_FILE, listed_relays, stored_relays};
pub use serve::Arrival;
pub use server::Server;
pub use visit::{Visit, Visitor};
pub use wire::credentials::{Credentials, CredentialsError, Holder, Revocation};
pub use wire::{CallError, Fork, PREFIX, Report};
