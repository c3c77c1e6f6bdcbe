//! `tickproof serve`, as programs with no library of ours use it.

mod requests;
mod rig;
mod streams;
