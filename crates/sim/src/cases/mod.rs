//! Troubles that are staged on a crowd. [`Setup::play`] runs one, checks the promises, and gives its figures.

pub mod audience;
mod crowd;
pub mod overload;
pub mod passing;
pub mod scale;
pub mod search;
mod setup;
pub mod shaky;
pub mod starved;
pub mod targets;

pub use crowd::{Crowd, Usage};
pub use setup::{Bottleneck, Setup};
