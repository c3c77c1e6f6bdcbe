//! Samples of the rows of a publisher's unnamed streams, by which an edited copy of their input is known.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::streams::MAX_STREAMS;

/// The checksum of each stream's name with its samples, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Samples(VecDeque<(u32, Vec<u64>)>);

impl Samples {
    pub(super) fn add(&mut self, stream: u32, samples: Vec<u64>) {
        self.0.retain(|(other, kept)| (*other, kept) != (stream, &samples));
        self.0.drain(..self.0.len().saturating_sub(MAX_STREAMS - 1));
        self.0.push_back((stream, samples));
    }

    /// The streams that have one of these.
    pub(super) fn sharing(&self, samples: &[u64]) -> impl Iterator<Item = u32> {
        let shares = |(_, kept): &&(u32, Vec<u64>)| samples.iter().any(|sample| kept.contains(sample));
        self.0.iter().filter(shares).map(|(stream, _)| *stream)
    }
}
