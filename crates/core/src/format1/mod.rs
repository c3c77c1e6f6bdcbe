//! What only the first format has: its lanes' labels and its tables.
//!
//! Recordings of that format are checked here. A live subscriber needs only its tables' digests, for a window that starts
//! before its feed was upgraded.

mod directory;
mod label;
mod ledger;
mod table;
mod window;

pub(crate) use directory::open_lanes;
pub use label::LaneLabel;
pub(crate) use table::{COLUMNS, table_hasher};
pub use table::{apply_difference, chain_name, table_digest};
pub(crate) use window::TableWindow;
