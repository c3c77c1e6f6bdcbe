//! Relays that lie.

mod mode;

pub use mode::{Mode, told};
