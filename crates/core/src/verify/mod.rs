//! Checks proofs against what the exchange signed. Nothing here keeps state between frames.

mod ladder;
mod lanes;
mod log;
mod quoted;
mod root;
mod stretch;
mod table;
mod tree;
mod words;
mod work;

pub(crate) use lanes::{Lane, Lanes, open_lanes};
pub(crate) use log::Notice;
pub use quoted::Quoted;
pub(crate) use quoted::Restored;
pub(crate) use root::Root;
pub(crate) use stretch::HeldLogs;
pub(crate) use table::{Heading, Hop, Trail};
pub(crate) use tree::{Finding, Found, Walk};
pub(crate) use words::Words;
