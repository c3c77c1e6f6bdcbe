//! The pages of [outages](crate::outages), which do not count towards the retention.

use std::ops::Range;

use rangemap::RangeSet;
use tickproof_core::codec::{Malformed, Put, Reader};

use super::Kind;

/// When room is short, one in so many of the pages that are kept from before an outage go at a time.
const TRIMMED_SHARE: u64 = 16;

#[derive(Default)]
pub(super) struct Uncounted {
    /// In order.
    outages: Vec<Range<u64>>,
    /// For each kind, the page before which there is no room to spare any.
    floors: [u64; 2],
}

impl Uncounted {
    /// Where a retention begins once so many `pages` are finished, if it would begin at `edge` with all of them counted.
    pub fn extend(&self, edge: u64, pages: u64) -> u64 {
        let passed = self.outages.iter().rev().map(|outage| outage.start.min(pages)..outage.end.min(pages));
        passed.fold(edge, |edge, outage| {
            if edge < outage.end { edge.saturating_sub(outage.end - outage.start) } else { edge }
        })
    }

    pub fn floor(&self, kind: Kind) -> u64 {
        self.floors[kind as usize]
    }

    /// Adds the `other`'s outages, as far as they lie before page `end`.
    pub fn merge(&mut self, other: Self, end: u64) {
        let others = other.outages.into_iter().map(|outage| outage.start..outage.end.min(end));
        self.outages = Self::from_iter(self.outages.drain(..).chain(others)).outages;
    }

    /// How many of `pages` count.
    pub fn counted(&self, pages: Range<u64>) -> u64 {
        let overlap =
            |outage: &Range<u64>| outage.end.min(pages.end).saturating_sub(outage.start.max(pages.start));
        pages.end.saturating_sub(pages.start) - self.outages.iter().map(overlap).sum::<u64>()
    }

    /// Notes that from their start on only `pages` are an outage's, which may be none. Forgets those before `oldest`.
    pub fn note(&mut self, pages: Range<u64>, oldest: u64) {
        self.outages.retain(|earlier| oldest < earlier.end && earlier.start < pages.start);
        match self.outages.last_mut().filter(|last| last.end >= pages.start) {
            Some(last) => last.end = pages.end,
            None => self.outages.extend(Some(pages).filter(|pages| !pages.is_empty())),
        }
    }

    /// Gives up some of the `spared` pages. An outage's own go at once, when all before them have.
    pub fn trim(&mut self, kind: Kind, spared: Range<u64>) {
        let none = spared.end..spared.end;
        let next = self.outages.iter().find(|outage| spared.start < outage.end).unwrap_or(&none);
        let before = next.start.saturating_sub(spared.start);
        let floor = if before > 0 { spared.start + before.div_ceil(TRIMMED_SHARE) } else { next.end };
        self.floors[kind as usize] = floor.min(spared.end);
    }

    /// What is stored once so many `pages` are finished. An outage that may still last has no end, so that it is written
    /// only twice, and covers every file that a crash leaves.
    pub fn stored(&self, pages: u64) -> Vec<u8> {
        let mut out = Vec::new();
        for outage in &self.outages {
            out.put_varint(outage.start);
            out.put_varint(if outage.end < pages { outage.end } else { u64::MAX });
            if outage.end >= pages {
                break;
            }
        }
        out
    }

    pub fn read(stored: &[u8]) -> Result<Self, Malformed> {
        let (mut reader, mut outages) = (Reader::new(stored), Vec::new());
        while !reader.is_empty() {
            outages.push(reader.varint()?..reader.varint()?);
        }
        Ok(Self { outages, ..Self::default() })
    }
}

impl FromIterator<Range<u64>> for Uncounted {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(outages: I) -> Self {
        let joined = RangeSet::from_iter(outages.into_iter().filter(|outage| !outage.is_empty()));
        Self { outages: joined.into_iter().collect(), ..Self::default() }
    }
}
