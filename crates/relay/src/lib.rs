//! The untrusted relay's sockets and threads. What to send, to whom and when is for `tickproof_delivery` to decide.
//!
//! Each `worker` runs one of its state machines, with a UDP socket of its own and the connections that the `listener`
//! deals it. Whatever may take long, such as a first window, is proven in the `backlog`.

mod archive;
mod backlog;
mod certificate;
mod config;
mod connection;
mod disk;
mod files;
mod health;
mod heaviest;
mod listener;
mod mailbox;
mod metrics;
mod priority;
mod prover;
mod relay;
mod shared;
mod tokens;
mod upkeep;
pub mod websocket;
mod worker;

pub use certificate::Certificate;
pub use config::{Config, Limits};
pub use relay::Relay;
pub use tickproof_proving::abort_on_other_panics;
