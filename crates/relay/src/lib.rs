//! The untrusted relay: follows the feed, and answers subscribers' queries with proofs.

mod config;
mod connection;
mod hub;
mod relay;
pub mod websocket;

pub use config::{Config, Limits};
pub use relay::Relay;
