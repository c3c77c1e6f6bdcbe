//! The lies that a relay can tell. No I/O, so that `tickproof liar` and the simulation tell the same ones.

mod doctor;
mod graft;
mod liar;
mod mode;
mod orders;

pub use doctor::{Doctor, Victim};
pub use liar::Liar;
pub use mode::Mode;
pub use orders::Orders;
