//! `tickproof serve`, as programs with no library of ours use it.

mod known_issues;
mod requests;
mod rig;
mod streams;
