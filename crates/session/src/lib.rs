//! What every client does around its subscriber, without I/O. The command and the Rust, Python and JavaScript
//! libraries share it.

mod changes;
mod cursor;
mod event_json;
mod first;
mod front;
mod harmless;
mod history;
mod incomplete;
mod interval;
mod meaning;
pub mod recording;
mod relays;
mod replays;
mod rewrites;
mod stats;
mod zone;

pub use changes::LastChange;
pub use cursor::{Cursor, CursorError, Overlap, Place};
pub use event_json::write_event_json;
pub use first::{First, FirstError};
pub use front::front_refusal;
pub use harmless::harmless;
pub use history::{History, HistoryError};
pub use incomplete::{EdgeLags, Incomplete};
pub use interval::{IntervalError, query_over};
pub use relays::{RelaysError, check_relay, choose_relays};
pub use replays::Replays;
pub use stats::stats_json;
pub use tickproof_protocol::{Address, AddressError};
