//! The lies that a relay can tell. No I/O, so that `tickproof liar` and the simulation tell the same ones.

mod doctor;
mod graft;
mod hiding;
mod liar;
mod misreport;
mod mode;
mod orders;
mod packing;
mod quoted;
mod stock;

pub use doctor::{Doctor, Victim};
pub use liar::Liar;
pub use misreport::Misreport;
pub use mode::Mode;
pub use orders::Orders;
