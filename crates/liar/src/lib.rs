//! The lies that a relay can tell. No I/O, so that `tickproof liar` and the simulation tell the same ones.

mod doctor;
mod mode;
mod session;

pub use doctor::{Doctor, Victim};
pub use mode::Mode;
pub use session::{Session, Treatment};
