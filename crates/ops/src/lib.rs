//! Metrics and health checks for long-running nodes.

mod background;
mod endpoint;
mod readings;

pub use background::Background;
pub use endpoint::{Endpoint, Pages};
pub use prometheus_client::registry::Registry;
pub use readings::{counter, gauge, gauges};
