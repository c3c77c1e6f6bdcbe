//! Keeps subscribers with much to verify off the threads of those with little. Real ones have a processor each.

/// A result of this size takes a few milliseconds to verify.
const LARGE_BYTES: u64 = 256 << 10;
/// So do rows of this [bare size](super::record::bare_bytes), although their packed proof is smaller still.
const LARGE_BARE_BYTES: u64 = 64 << 10;
/// And one of this size takes tens of them.
const HUGE_BYTES: u64 = 4 << 20;

/// The kind of work that a subscriber has, and that one thread does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Small updates.
    Live,
    /// Handshakes and small first windows.
    Joining,
    /// Any large result.
    Large,
    /// Any huge one.
    Huge,
}

impl Tier {
    /// In the order of their numbers.
    pub const ALL: [Self; 4] = [Self::Live, Self::Joining, Self::Large, Self::Huge];

    /// For a subscriber that has read so many bytes since its last result. A proof is verified once it is whole, and
    /// a turn reads only a little, so the subscriber has moved by then. A board's next rows are as many as its last.
    pub fn of(is_live: bool, bytes: u64, last_bare_bytes: u64) -> Self {
        match bytes {
            HUGE_BYTES.. => Self::Huge,
            LARGE_BYTES.. => Self::Large,
            _ if last_bare_bytes >= LARGE_BARE_BYTES => Self::Large,
            _ if is_live => Self::Live,
            _ => Self::Joining,
        }
    }

    /// By how much its thread lowers its priority.
    pub fn niceness(self) -> i32 {
        match self {
            Self::Live | Self::Joining => 0,
            Self::Large => 5,
            Self::Huge => 19,
        }
    }
}
