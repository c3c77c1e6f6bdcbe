//! Checks proofs against a verified head. Nothing here keeps state.

mod directory;
mod table;
mod tree;

pub(crate) use directory::open_lanes;
pub(crate) use table::{Ledger, tables_root};
pub(crate) use tree::{Finding, Found, Walk};
