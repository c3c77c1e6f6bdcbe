//! What every client does around its subscriber, without I/O. The command and the Rust, Python and JavaScript
//! libraries share it.

mod cursor;
mod first;
mod relays;

pub use cursor::{Cursor, CursorError, Overlap, Place};
pub use first::{First, FirstError};
pub use relays::{RelaysError, choose_relays};
