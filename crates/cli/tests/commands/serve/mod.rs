//! `tickproof serve`, as programs with no library of ours use it.

mod cuts;
mod requests;
pub mod rig;
mod sharing;
mod streams;
