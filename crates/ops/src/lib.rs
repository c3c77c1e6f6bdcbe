//! Metrics and health checks for long-running nodes.

mod background;
mod backlog;
mod effort;
mod endpoint;
mod label;
mod memory;
mod open_files;
mod readings;
mod unread;

pub use background::Background;
pub use backlog::Backlog;
pub use endpoint::{Endpoint, Pages};
pub use label::LabelText;
pub use memory::memory_limit_bytes;
pub use open_files::raise_open_files;
pub use prometheus_client::registry::Registry;
pub use readings::{counter, gauge, gauges};
