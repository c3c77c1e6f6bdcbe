//! The untrusted relay: answers subscribers' queries with proofs.

pub mod websocket;
//! The untrusted relay: follows the feed, and answers subscribers' queries with proofs.

mod config;
mod connection;
mod hub;
mod relay;

pub use config::{Config, Limits};
pub use relay::Relay;
