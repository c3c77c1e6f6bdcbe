//! What a lane carries from page to page: its peaks, and the rungs of the spans that are still to be finished.
//!
//! A page's end is on every result's way, so a page's rungs are merged with earlier ones only during the lane's next.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::ladder::Axis;
use tickproof_core::{Digest, Tag};

use crate::GENUINE;
use crate::ladder::{Rungs, SPAN_HEIGHT};
use crate::span::Peaks;

/// The pages of the lower span with ladders, and the lower spans of the higher.
const SPAN_PARTS: u64 = 1 << SPAN_HEIGHT;

/// A lane's rungs by axis, where they are whole.
pub(super) type Both = [Option<Rungs>; 2];

/// Blobs of rungs, behind their digest. An empty blob, like no bytes at all, says that a page lacked that ladder or
/// that the span has no page yet.
#[derive(Clone, Debug, Default)]
pub(crate) struct Carried(Option<Arc<[u8]>>);

impl Carried {
    pub fn new(blobs: &[u8]) -> Self {
        let carries = blobs.iter().any(|byte| *byte != 0);
        Self(carries.then(|| [&Digest::of(Tag::Carry, blobs).0, blobs].concat().into()))
    }

    fn blobs(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |bytes| &bytes[size_of::<Digest>()..])
    }

    /// Zeros if it holds nothing.
    pub fn digest(&self) -> Digest {
        Digest(self.0.as_ref().and_then(|bytes| bytes.first_chunk().copied()).unwrap_or_default())
    }

    /// Takes the spans' rungs before the lane's page number `pages`, and adds those of that page. Returns the rungs of the
    /// lower and the higher span if they end with it, and what to carry on.
    fn with_page(&self, mut pages: u64, page: Both) -> ([Both; 2], Self) {
        let (mut reader, mut carried) = (Reader::new(self.blobs()), Vec::new());
        let (mut entering, mut finished) = (Some(page), <[Both; 2]>::default());
        for level in &mut finished {
            let before = Axis::ALL.map(|_| reader.blob().unwrap_or_default());
            let Some(mut rungs) = entering.take() else {
                before.iter().for_each(|bytes| carried.put_blob(bytes));
                continue;
            };
            let parts = pages % SPAN_PARTS;
            for ((axis, before), rungs) in Axis::ALL.into_iter().zip(before).zip(&mut rungs) {
                if parts > 0 {
                    *rungs = rungs.take().and_then(|added| read(axis, before)?.merged(&added));
                }
                let start = carried.len();
                rungs.iter().filter(|_| parts + 1 < SPAN_PARTS).for_each(|rungs| _ = rungs.put(&mut carried));
                carried.close_blob(start);
            }
            if parts + 1 == SPAN_PARTS {
                (*level, entering) = (rungs.clone(), Some(rungs));
            }
            pages /= SPAN_PARTS;
        }
        (finished, Self::new(&carried))
    }
}

fn read(axis: Axis, blob: &[u8]) -> Option<Rungs> {
    (!blob.is_empty()).then(|| Rungs::read(axis, blob).expect(GENUINE))
}

impl Encoded for Carried {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_blob(self.blobs());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.blob().map(Self::new)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Past {
    pub peaks: Peaks,
    /// For the lower and the higher span, a blob for each axis.
    pub spans: Carried,
    /// A blob for each axis of the newest page, which the spans lack unless it ended one.
    pub page: Carried,
}

impl Past {
    /// The spans' rungs with those of the newest page.
    pub(super) fn settled(&self) -> Carried {
        let (pages, mut reader) = (self.peaks.pages(), Reader::new(self.page.blobs()));
        if pages.is_multiple_of(SPAN_PARTS) || (self.spans.0.is_none() && self.page.0.is_none()) {
            return self.spans.clone();
        }
        self.spans.with_page(pages - 1, Axis::ALL.map(|axis| read(axis, reader.blob().ok()?))).1
    }

    /// Takes [`Self::settled`], and the rungs of the lane's next page with their blobs. Returns the rungs of the lower and the
    /// higher span if they end with it, and the next [`Self::spans`] and [`Self::page`].
    pub(super) fn add_page(
        &self,
        settled: Carried,
        page: Both,
        blobs: &[u8],
    ) -> ([Both; 2], Carried, Carried) {
        let pages = self.peaks.pages();
        if !(pages + 1).is_multiple_of(SPAN_PARTS) {
            return (Default::default(), settled, Carried::new(blobs));
        }
        let (finished, spans) = settled.with_page(pages, page);
        (finished, spans, Carried::default())
    }
}
