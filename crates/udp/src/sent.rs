//! Counts of datagrams.

/// What became of the datagrams that were given to a [`Port`](crate::Port).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    /// Those that the kernel took.
    pub datagrams: u64,
    /// Of those, the ones that left as raw frames.
    pub frames: u64,
    /// Those that it did not take.
    pub refused: u64,
}
