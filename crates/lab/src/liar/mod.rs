//! Relays that lie.

mod doctor;
mod mode;
mod session;

pub use doctor::{Doctor, Victim};
pub use mode::{Mode, told};
pub use session::{Session, Treatment};
