//! The untrusted relay: follows the feed, and answers subscribers' queries with proofs.
//!
//! The `door` accepts sockets and deals them to the `worker`s, each an event loop that sends its own
//! connections' live updates. Whatever may take long, such as a first window, is proven in the `backlog`.
//! A relay keeps nothing about a subscriber that a cursor cannot restore.

mod admission;
mod backlog;
mod budget;
mod certificate;
mod config;
mod congestion;
mod connection;
mod datagram;
mod disk;
mod door;
mod health;
mod link;
mod load;
mod mail;
mod metrics;
mod pace;
mod quota;
mod relay;
mod upkeep;
pub mod websocket;
mod worker;

pub use certificate::Certificate;
pub use config::{Config, Limits, MAX_LINGER};
pub use relay::Relay;
