//! Trains of datagrams that wait to leave together.

use std::ops::Range;

use crate::Ends;

#[derive(Default)]
pub(crate) struct Queue {
    pub bytes: Vec<u8>,
    pub trains: Vec<Train>,
}

/// Datagrams of `segment` bytes each, but for the last.
#[derive(Clone)]
pub(crate) struct Train {
    pub ends: Ends,
    pub bytes: Range<usize>,
    pub segment: usize,
}

impl Train {
    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.segment)
    }

    /// Itself, as trains of at most so many `datagrams`.
    pub fn cut(&self, datagrams: usize) -> impl Iterator<Item = Self> {
        let step = datagrams * self.segment;
        let part = move |start: usize| Self { bytes: start..self.bytes.end.min(start + step), ..*self };
        self.bytes.clone().step_by(step).map(part)
    }
}
