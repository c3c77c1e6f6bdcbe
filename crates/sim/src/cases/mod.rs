//! Troubles that are staged on a crowd with the standard mix of queries. Each checks the promises, and gives figures.

mod crowd;
pub mod overload;
pub mod passing;
pub mod search;
pub mod shaky;
pub mod tipping;

pub use crowd::{Crowd, Limit, Setup};
