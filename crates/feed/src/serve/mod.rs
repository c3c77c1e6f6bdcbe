//! The sockets and tasks that serve the feed, the same on an exchange node and on a relay.

mod calls;
mod closed;
mod door;
mod gate;
mod links;
mod queue;
mod receipts;
mod room;
mod stream;
mod yielding;

pub use door::Arrival;
pub(crate) use door::Door;
pub(crate) use links::Links;
pub(crate) use room::Room;
