//! How an input begins, which stays the same when it grows or is cut short.

use serde::{Deserialize, Serialize};

use crate::Trail;
use crate::protocol::Rows;

/// Checksums of the first 1, 2, 4 and 8 rows, with 0 for those that the rows do not reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Beginning([u32; 4]);

impl Beginning {
    /// The most rows that it covers.
    pub const ROWS: u64 = 8;

    /// From the checksums after rows 1, 2, 4, 8…
    pub fn new(checksums: &[u32]) -> Self {
        Self(std::array::from_fn(|at| checksums.get(at).map_or(0, |checksum| 1.max(*checksum))))
    }

    /// Of the first rows of a stream, which have passed [`Rows::check`].
    pub fn of(first: &Rows) -> Self {
        let mut trail = Trail::default();
        trail.add(first);
        trail.beginning()
    }

    /// That of the first row alone, which sorts before all that are like it.
    pub fn first_row(self) -> Self {
        Self([self.0[0], 0, 0, 0])
    }

    /// Whether both have rows, and agree as far as the shorter reaches.
    pub fn is_like(self, other: Self) -> bool {
        let mut shared =
            self.0.into_iter().zip(other.0).filter(|(own, other)| *own != 0 && *other != 0).peekable();
        shared.peek().is_some() && shared.all(|(own, other)| own == other)
    }
}
